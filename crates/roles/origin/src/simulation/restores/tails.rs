//! Recoveries in which one origin holds a record without knowing whether it was committed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::Method;
use rayon::prelude::*;
use tokio::time::{sleep, timeout};

use super::{ALL, RestoreKind, Run, SETTLING_TIME, run_scenario};
use crate::simulation::{disk::Image, network::Route, sites::SITE_DELAYS_MS};

/// The origins can see each of these losses but the last.
pub const DISK_FAULTS: [DiskFault; 5] = [
    DiskFault::Empty,
    DiskFault::Absent,
    DiskFault::Restore(RestoreKind::CopyAfterReboot),
    DiskFault::Restore(RestoreKind::CopyWithoutReboot),
    DiskFault::Restore(RestoreKind::VolumeSnapshot),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    Empty,
    /// The operator forces a recovery without the origin, which returns with an empty disk.
    Absent,
    /// From the latest backup.
    Restore(RestoreKind),
}

/// Returns all losses of two disks after which the origins can continue.
pub fn list_rival_faults() -> Vec<[DiskFault; 2]> {
    let pairs = DISK_FAULTS.map(|first| DISK_FAULTS.map(|second| [first, second]));
    let mut pairs = pairs.concat();
    pairs.retain(|&pair| pair != [DiskFault::Absent; 2]);
    pairs
}

impl Run {
    /// The leader appends a part's record that no peer receives. The peers commit other bytes in its
    /// place, and then suffer `faults`. Returns the former leader.
    pub(super) async fn lose_rival_part(
        &mut self,
        faults: [DiskFault; 2],
        should_reboot: bool,
    ) -> Result<usize> {
        let (survivor, peers) = self.commit_rival_part().await?;
        if should_reboot {
            self.cut_power(&[survivor]).await;
        }
        // The peers' messages would still reach a process that kept running.
        self.cluster.kill_origin(survivor).await;
        self.inject_faults(&[(peers[0], faults[0]), (peers[1], faults[1])])
            .await?;
        Ok(survivor)
    }

    /// Two origins acknowledge a part that the third has not received, and all three lose power before
    /// a commit file shows it. The one that has replied, or else the other, then suffers `fault`.
    /// Returns the survivor.
    pub(super) async fn lose_acknowledging_disk(
        &mut self,
        fault: Option<DiskFault>,
        is_receiver_leader: bool,
        is_receiver_lost: bool,
    ) -> Result<usize> {
        let [mut receiver, mut peer, lagging] = self.list_leader_first()?;
        if !is_receiver_leader {
            (receiver, peer) = (peer, receiver);
        }
        self.take_backup();
        self.cut_log_messages(lagging);
        self.publish_part(receiver).await?;
        let [lost, survivor] = if is_receiver_lost {
            [receiver, peer]
        } else {
            [peer, receiver]
        };
        if fault == Some(DiskFault::Restore(RestoreKind::CopyWithoutReboot)) {
            self.cluster.machines[lost].process.killed.cancel();
            self.cut_power(&[survivor, lagging]).await;
        } else {
            self.cut_power(&ALL).await;
        }
        self.inject_faults(fault.map(|fault| (lost, fault)).as_slice())
            .await?;
        Ok(survivor)
    }

    async fn commit_rival_part(&mut self) -> Result<(usize, [usize; 2])> {
        let [leader, peers @ ..] = self.list_leader_first()?;
        let (upload, _) = self.create_upload(leader).await?;
        self.take_backup();
        self.cut_log_messages(leader);
        let reply = timeout(Duration::from_secs(1), upload).await;
        ensure!(reply.is_err(), "the isolated leader has answered {reply:?}");
        self.publish_parts(&peers).await?;
        self.acknowledged.clear();
        Ok((leader, peers))
    }

    async fn inject_faults(&mut self, faults: &[(usize, DiskFault)]) -> Result<()> {
        let mut present = ALL.to_vec();
        for &(index, fault) in faults {
            if let DiskFault::Restore(kind) = fault {
                self.restore_disks(&[index], self.backups.len() - 1, kind)
                    .await;
                continue;
            }
            self.cut_power(&[index]).await;
            let disk = &self.cluster.machines[index].disk;
            disk.lock().restore_image(&Image::new());
            present.retain(|&other| other != index || fault == DiskFault::Empty);
        }
        self.cluster.network.cuts.lock().clear();
        if present.len() < ALL.len() {
            self.force_recovery(&present).await?;
        }
        Ok(())
    }

    fn list_leader_first(&self) -> Result<[usize; 3]> {
        let leader = self.cluster.find_leader().context("no leader")?;
        Ok(ALL.map(|offset| (leader + offset) % ALL.len()))
    }

    /// Parts still reach the origin `index`, and leave it.
    fn cut_log_messages(&self, index: usize) {
        for peer in ALL.into_iter().filter(|&peer| peer != index) {
            let routes = [(index, peer), (peer, index)].map(|(from, to)| Route {
                from,
                to,
                method: Method::POST,
            });
            self.cluster.network.cuts.lock().extend(routes);
        }
    }

    async fn count_parts(&self, index: usize) -> Result<u64> {
        Ok(self.read_stream(index).await?.tracks[0].part_indices().end)
    }
}

/// Runs `scenario` with each of `variants` and both values of a flag.
fn run_variants<T: Copy + Send + Sync + std::fmt::Debug>(
    variants: &[T],
    scenario: impl AsyncFn(&mut Run, T, bool) -> Result<()> + Sync,
) {
    let runs = Vec::from_iter(
        variants
            .iter()
            .flat_map(|&variant| [(variant, false), (variant, true)]),
    );
    let errors: Vec<_> = (runs.into_par_iter().enumerate())
        .filter_map(|(seed, (variant, flag))| {
            let result = run_scenario(seed as u64, async |run| scenario(run, variant, flag).await);
            Some(format!("{variant:?}, {flag}: {}", result.err()?))
        })
        .collect();
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}

#[test]
fn uncommitted_record_is_kept_but_does_not_get_the_path_of_its_lost_rival() {
    run_variants(&list_rival_faults(), async |run, faults, should_reboot| {
        let part_count = run.count_parts(0).await?;
        let survivor = run.lose_rival_part(faults, should_reboot).await?;
        run.resume_cluster(survivor).await?;
        ensure!(
            run.count_parts(survivor).await? > part_count,
            "the record is lost"
        );
        run.publish_and_check().await
    });
}

fn check_loss_after_acknowledgement(site_delays_ms: [u64; 3]) {
    let faults = DISK_FAULTS.map(Some).into_iter().chain([None]);
    let variants = Vec::from_iter(faults.flat_map(|fault| [(fault, false), (fault, true)]));
    run_variants(&variants, async |run, variant, is_receiver_lost| {
        let (fault, is_receiver_leader) = variant;
        *run.cluster.network.site_delays_ms.lock() = site_delays_ms;
        sleep(SETTLING_TIME).await;
        let expected_epoch = run.read_epoch().await?;
        let survivor =
            (run.lose_acknowledging_disk(fault, is_receiver_leader, is_receiver_lost)).await?;
        run.resume_cluster(survivor).await?;
        ensure!(
            run.read_epoch().await? == expected_epoch,
            "the epoch has changed"
        );
        run.publish_and_check().await
    });
}

#[test]
fn part_that_two_origins_have_just_acknowledged_keeps_its_path_with_at_most_one_disk_lost() {
    check_loss_after_acknowledgement([0; 3]);
}

/// A follower in another site knows of a quorum one round trip before the leader's disk shows it.
#[test]
fn part_that_two_sites_have_just_acknowledged_keeps_its_path_with_at_most_one_disk_lost() {
    check_loss_after_acknowledgement(SITE_DELAYS_MS);
}
