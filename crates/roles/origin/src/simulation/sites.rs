//! Origins in three sites, where the leader proposes the uploads that a follower receives.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use http::{Method, Request, StatusCode, header::AUTHORIZATION};
use livetier_sequencer::Command;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};
use tower::ServiceExt;

use super::{cluster::Cluster, disk::Image, network::Route, schedule::run_in_virtual_time};
use crate::log::Operation;

/// Round trips of 80, 160 and 160 ms.
pub const SITE_DELAYS_MS: [u64; 3] = [20, 20, 60];
const RECEIVER: usize = 0;
const LEADER: usize = 1;
const THIRD: usize = 2;
const STREAM: &str = "first";

/// A cluster whose leader has moved because of the uploads to [`RECEIVER`].
struct Sites {
    cluster: Cluster,
    next_msn: u64,
}

impl Sites {
    fn run_test(run: impl AsyncFnOnce(Self) -> Result<()>) {
        run_in_virtual_time(0, async |schedule| {
            let cluster = schedule.cluster;
            cluster.publishers.killed.cancel();
            *cluster.network.site_delays_ms.lock() = SITE_DELAYS_MS;
            let mut sites = Self {
                cluster,
                next_msn: 0,
            };
            for _ in 0..60 {
                sites.measure_upload().await?;
            }
            ensure!(sites.cluster.find_leader() == Some(LEADER));
            run(sites).await
        })
        .unwrap();
    }

    fn start_upload(&mut self) -> JoinHandle<Option<StatusCode>> {
        let (server, msn) = (
            self.cluster.network.find_server(RECEIVER).unwrap(),
            self.next_msn,
        );
        self.next_msn += 1;
        let uri =
            format!("/v1/streams/{STREAM}/tracks/v0/parts/{msn}/0?duration_us=1000000&last=true");
        let request = Request::put(uri)
            .header(
                AUTHORIZATION,
                format!("Bearer {}", self.cluster.ingest_token),
            )
            .body(Body::from(format!("<part {msn}>")))
            .unwrap();
        let response = server.ingest.oneshot(request);
        (server.process).spawn_task(async move { response.await.unwrap().status() })
    }

    async fn measure_upload(&mut self) -> Result<Duration> {
        let start = Instant::now();
        let status = self.start_upload().await?;
        ensure!(status == Some(StatusCode::CREATED), "{status:?}");
        ensure!(self.count_copies() >= 2, "the part was acknowledged early");
        Ok(start.elapsed())
    }

    /// Counts the synced copies of the latest upload.
    fn count_copies(&self) -> usize {
        let body = format!("<part {}>", self.next_msn - 1);
        let disks = self.cluster.machines.iter().map(|machine| &machine.disk);
        (disks.filter(|disk| disk.lock().has_synced_copy(body.as_bytes()))).count()
    }

    /// Whether any origin has applied the record of the latest upload.
    fn is_committed(&self) -> bool {
        let mut origins = self
            .cluster
            .machines
            .iter()
            .flat_map(|machine| &machine.origin);
        origins.any(|origin| {
            let state = origin.log.read_state();
            let stream = state.sequencer.timeline().find_stream(STREAM);
            stream.is_some_and(|stream| stream.tracks[0].get_segment(self.next_msn - 1).is_some())
        })
    }

    fn cut_writes_to(&self, indices: &[usize]) {
        let create_route = |&to: &usize| Route {
            from: RECEIVER,
            to,
            method: Method::PUT,
        };
        *self.cluster.network.cuts.lock() = indices.iter().map(create_route).collect();
    }

    fn break_store(&self, index: usize) -> Result<()> {
        let origin = self.cluster.machines[index].origin.as_ref().unwrap();
        Ok(std::fs::remove_dir_all(
            origin.context.node().data_dir.join("parts"),
        )?)
    }
}

#[test]
fn upload_is_acknowledged_after_two_round_trips() {
    Sites::run_test(async |mut sites| {
        for _ in 0..50 {
            let duration = sites.measure_upload().await?;
            ensure!(duration < Duration::from_millis(195), "{duration:?}");
        }
        Ok(())
    });
}

#[test]
fn reply_names_the_leader_only_if_it_is_another_origin_of_the_site() {
    Sites::run_test(async |sites| {
        let cluster = &sites.cluster;
        for (site_delays_ms, expected) in [(SITE_DELAYS_MS, false), ([0; 3], true)] {
            *cluster.network.site_delays_ms.lock() = site_delays_ms;
            sleep(Duration::from_secs(3)).await;
            ensure!(cluster.find_leader() == Some(LEADER));
            for index in [RECEIVER, LEADER, THIRD] {
                let server = cluster.network.find_server(index).unwrap();
                let request = Request::get(format!("/v1/streams/{STREAM}"))
                    .header(AUTHORIZATION, format!("Bearer {}", cluster.ingest_token))
                    .body(Body::empty())?;
                let response = server.ingest.oneshot(request).await?;
                let name = response.headers().get("livetier-leader");
                let expected_name = (expected && index != LEADER).then_some("origin-2");
                ensure!(response.status() == StatusCode::OK);
                ensure!(name.map(|name| name.to_str().unwrap()) == expected_name);
            }
        }
        Ok(())
    });
}

#[test]
fn stalled_transfer_to_the_leader_is_replaced_by_the_third_copy() {
    Sites::run_test(async |mut sites| {
        sites.cut_writes_to(&[LEADER]);
        let duration = sites.measure_upload().await?;
        ensure!(duration < Duration::from_millis(360), "{duration:?}");
        Ok(())
    });
}

#[test]
fn record_with_one_copy_neither_commits_nor_blocks_the_log() {
    for broken_index in [RECEIVER, LEADER] {
        Sites::run_test(async |mut sites| {
            sites.break_store(broken_index)?;
            sites.cut_writes_to(&[THIRD]);
            let upload = sites.start_upload();
            let origin = sites.cluster.machines[RECEIVER].origin.clone().unwrap();
            for _ in 0..10 {
                let operation = Operation::Command(Command::ReportFullDisks);
                let commit = origin.log.commit_operation(operation);
                timeout(Duration::from_millis(195), commit)
                    .await
                    .context("the log is blocked")??;
            }
            // A new leader gets all proposals but the held ones.
            let leader = sites.cluster.machines[LEADER].origin.clone().unwrap();
            leader.log.transfer_leadership().await;
            sleep(Duration::from_millis(500)).await;
            ensure!(!upload.is_finished());
            // The cut connection fails 3 s after the upload's start.
            ensure!(upload.await? == Some(StatusCode::SERVICE_UNAVAILABLE));
            sleep(Duration::from_secs(1)).await;
            ensure!(!sites.is_committed());
            Ok(())
        });
    }
}

#[test]
fn proposal_is_dropped_if_its_sender_loses_its_disk_before_the_leader_has_synced() {
    Sites::run_test(async |mut sites| {
        sites.cut_writes_to(&[THIRD]);
        let leader = sites.cluster.machines[LEADER].origin.clone().unwrap();
        let filler = leader.stage_parts(vec![vec![0; 32 << 20].into()], 0).await;
        let whole_budget = leader.parts.write_budget.reserve_write(&filler).await;
        let _upload = sites.start_upload();
        sleep(Duration::from_millis(100)).await;
        sites.cluster.kill_origin(RECEIVER).await;
        (sites.cluster.machines[RECEIVER].disk.lock()).restore_image(&Image::new());
        sites.cluster.start_origin(RECEIVER).await?;
        sleep(Duration::from_secs(3)).await;
        drop(whole_budget);
        sleep(Duration::from_secs(1)).await;
        ensure!(sites.count_copies() == 1 && !sites.is_committed());
        Ok(())
    });
}

#[test]
fn failed_write_does_not_release_a_delegated_proposal() {
    Sites::run_test(async |sites| {
        sites.break_store(LEADER)?;
        let leader = sites.cluster.machines[LEADER].origin.clone().unwrap();
        let staged = leader.stage_parts(vec!["<part>".into()], u64::MAX).await;
        let permit = leader.parts.write_budget.reserve_write(&staged).await;
        let checksums = staged.list_checksums();
        ensure!(leader.write_local_parts(staged, permit).await.is_err());
        let sync = leader.parts.wait_until_synced(&checksums, u64::MAX);
        ensure!(timeout(Duration::from_secs(1), sync).await.is_err());
        Ok(())
    });
}
