//! Slows, fills, fails, reverts and corrupts disks.

use std::{fs, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use livetier_checker::run::FaultKind;
use rand::rngs::StdRng;
use tokio::{task::block_in_place, time::sleep};
use tokio_util::sync::CancellationToken;

use super::{Injection, sleep_unless_finished};
use crate::{
    disk::{DiskFault, copy_directory, corrupt_files},
    scenario::FaultSpec,
    testbed::Hold,
};

/// The time for every thread of a process to act on SIGSTOP.
const STOP_LATENCY: Duration = Duration::from_millis(20);
/// A node that saw a disk error may still exit this long after the fault's end.
const EXIT_LATENCY: Duration = Duration::from_millis(500);

impl Injection<'_> {
    pub(super) async fn impair_disks(&self) -> Result<()> {
        let to_microseconds = |delay_ms: Option<f64>| (delay_ms.unwrap_or(0.0) * 1e3) as u32;
        let fault = DiskFault {
            sync_delay_us: to_microseconds(self.spec.delay_ms),
            read_delay_us: to_microseconds(self.spec.read_delay_ms),
            is_full: self.spec.kind == FaultKind::FullDisk,
            is_sync_failing: self.spec.kind == FaultKind::FailingFsync,
        };
        let fault_id = self.record_start();
        let set_fault = |fault| {
            self.targets.iter().try_for_each(|name| {
                anyhow::Ok(self.testbed.find_disk(name)?.set_fault(fault_id, fault)?)
            })
        };
        let repaired = CancellationToken::new();
        let failing = self
            .targets
            .iter()
            .filter(|_| self.spec.kind != FaultKind::SlowDisk);
        let supervise = try_join_all(failing.map(|name| self.restart_after_exit(name, &repaired)));
        let impair = async {
            set_fault(Some(fault))?;
            self.wait_for_end().await;
            set_fault(None)?;
            self.record_end(fault_id);
            sleep(EXIT_LATENCY).await;
            repaired.cancel();
            Ok(())
        };
        tokio::try_join!(biased; supervise, impair).map(drop)
    }

    /// Takes a snapshot of the paused targets, and `age_s` later restarts them from it.
    pub(super) async fn revert_disks(&self) -> Result<()> {
        let snapshots = tempfile::tempdir_in(self.testbed.cluster.directory())?;
        let fault_id = self.record_step(FaultKind::Pause);
        self.set_paused(true)?;
        sleep(STOP_LATENCY).await;
        let copied = block_in_place(|| {
            self.targets.iter().try_for_each(|name| {
                copy_directory(
                    &self.testbed.find_data_directory(name)?,
                    &snapshots.path().join(name),
                )
            })
        });
        self.set_paused(false)?;
        self.record_end(fault_id);
        copied?;
        sleep_unless_finished(self.spec.age_s, self.finished).await;
        self.restart_targets(|name| {
            let directory = self.testbed.find_data_directory(name)?;
            fs::remove_dir_all(&directory)?;
            Ok(fs::rename(snapshots.path().join(name), directory)?)
        })
        .await
    }

    /// Corrupts the files of the running targets, or with `duration_s` of the killed ones.
    pub(super) async fn corrupt_disks(&self, rng: &mut StdRng) -> Result<()> {
        let mut corrupt = |name: &str| corrupt_files(&self.testbed.find_data_directory(name)?, rng);
        if self.spec.duration_s.is_some() {
            return self.restart_targets(corrupt).await;
        }
        self.record_start();
        block_in_place(|| self.targets.iter().try_for_each(|name| corrupt(name)))
    }

    /// Exiting is a valid response to a failing disk. Like a service manager, this starts such a
    /// node again once its disk is `repaired`.
    async fn restart_after_exit(&self, name: &str, repaired: &CancellationToken) -> Result<()> {
        let process = self.testbed.cluster.process(name)?;
        self.testbed.acquire_hold(name, Hold::MayExit);
        let mut result = Ok(());
        if repaired.run_until_cancelled(process.wait()).await.is_some() {
            let spec = &FaultSpec::new(FaultKind::Kill, self.spec.at_s, name);
            let exit = Injection {
                spec,
                targets: vec![name.to_owned()],
                finished: repaired,
                ..*self
            };
            result = exit.restart_targets(|_| Ok(())).await;
        }
        self.testbed.release_hold(name, Hold::MayExit);
        result
    }
}
