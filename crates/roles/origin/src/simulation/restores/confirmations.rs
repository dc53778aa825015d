//! The probes of caches after a recovery that has no evidence of a loss.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use livetier_wire::{AppliedPrefix, Cursor};
use tokio::time::{Instant, sleep};

use super::{ALL, RestoreKind, Run, run_scenario};

impl Run {
    /// Returns the prefix of a cache that is current.
    async fn read_prefix(&self, is_unconfirmed: bool) -> Result<AppliedPrefix> {
        let origin = self.get_origin(0);
        origin.log.wait_until_current().await;
        let state = origin.log.read_state();
        let cursor = Cursor {
            cluster: state.cluster.context("no cluster")?,
            sequence: state.sequencer.timeline().sequence(),
        };
        Ok(AppliedPrefix {
            cursor,
            newest_part: None,
            is_unconfirmed,
        })
    }

    /// Returns whether a probe with `applied` succeeds.
    async fn send_probe(&self, applied: Option<AppliedPrefix>) -> Result<bool> {
        let (origin, cursor) = (self.get_origin(0), self.read_prefix(false).await?.cursor);
        let (answer, operation) = origin.review_probe(Ok(cursor), applied);
        if let Some(operation) = operation {
            origin.commit_for_probe(operation).await;
        }
        Ok(answer.is_ok())
    }

    /// Sends probes until one succeeds.
    async fn repeat_probe(&self, applied: Option<AppliedPrefix>) -> Result<()> {
        let start = Instant::now();
        while !self.send_probe(applied).await? {
            ensure!(start.elapsed().as_secs() < 6, "no probe succeeds");
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }
}

#[test]
fn unreported_snapshot_renews_the_epoch_before_a_restarted_cache_is_answered() {
    for has_loaded_snapshot in [false, true] {
        let scenario = async |run: &mut Run| {
            let (previous_epoch, prefix) = (run.read_epoch().await?, run.read_prefix(true).await?);
            (run.restore_disks(&ALL, 0, RestoreKind::VolumeSnapshot)).await;
            run.acknowledged.clear();
            run.resume_cluster(0).await?;
            // A restart of the processes leaves the incarnation unconfirmed.
            for index in ALL {
                run.cluster.kill_origin(index).await;
            }
            run.resume_cluster(0).await?;
            (run.repeat_probe(has_loaded_snapshot.then_some(prefix))).await?;
            ensure!(run.read_epoch().await? != previous_epoch);
            run.publish_and_check().await
        };
        run_scenario(1, scenario).unwrap();
    }
}

#[test]
fn cache_that_has_run_through_a_power_cut_keeps_the_epoch() {
    let scenario = async |run: &mut Run| {
        let (expected_epoch, prefix) = (run.read_epoch().await?, run.read_prefix(false).await?);
        run.cut_power(&ALL).await;
        run.resume_cluster(0).await?;
        // The time without any cache does not count.
        for _ in 0..2 {
            ensure!(!run.send_probe(None).await?);
            sleep(Duration::from_secs(60)).await;
        }
        ensure!(run.send_probe(Some(prefix)).await?);
        ensure!(run.send_probe(None).await?);
        ensure!(run.read_epoch().await? == expected_epoch);
        run.publish_and_check().await
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn cache_that_was_cut_off_before_the_last_parts_confirms_nothing() {
    for (missed_part_count, keeps_epoch) in [(3, true), (30, false)] {
        let scenario = async |run: &mut Run| {
            let (previous_epoch, prefix) = (run.read_epoch().await?, run.read_prefix(false).await?);
            for _ in 0..missed_part_count {
                run.publish_part(0).await?;
            }
            run.cut_power(&ALL).await;
            run.resume_cluster(0).await?;
            run.repeat_probe(Some(prefix)).await?;
            ensure!((run.read_epoch().await? == previous_epoch) == keeps_epoch);
            Ok(())
        };
        run_scenario(1, scenario).unwrap();
    }
}

#[test]
fn cache_of_an_abandoned_history_confirms_nothing() {
    let scenario = async |run: &mut Run| {
        run.cut_power(&ALL).await;
        run.resume_cluster(0).await?;
        let (previous_epoch, prefix) = (run.read_epoch().await?, run.read_prefix(false).await?);
        (run.restore_disks(&ALL, 0, RestoreKind::VolumeSnapshot)).await;
        run.resume_cluster(0).await?;
        run.repeat_probe(Some(prefix)).await?;
        ensure!(run.read_epoch().await? != previous_epoch);
        Ok(())
    };
    run_scenario(1, scenario).unwrap();
}
