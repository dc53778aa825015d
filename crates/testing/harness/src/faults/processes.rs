//! Kills, restarts and pauses processes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use livetier_checker::{run::FaultKind, selector::PUBLISHER};
use livetier_cluster::Signal;
use livetier_node::NodeContext;
use livetier_origin::find_position_file;
use tokio::{
    net::TcpStream,
    task::block_in_place,
    time::{Instant, sleep},
};

use super::Injection;
use crate::testbed::{Hold, get_unix_time_s};

/// Long enough for an origin to refill a full window.
const READINESS_TIMEOUT: Duration = Duration::from_secs(300);
const PORT_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Injection<'_> {
    /// Stops the targets, calls `edit_disk` for each, and starts them again when the fault ends.
    pub(super) async fn restart_targets(
        &self,
        mut edit_disk: impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let mut fault_ids = vec![self.record_start()];
        if !self.spec.kind.ends_process() {
            fault_ids.push(self.record_step(FaultKind::Kill));
        }
        try_join_all(self.targets.iter().map(|name| self.stop_node(name))).await?;
        block_in_place(|| self.targets.iter().try_for_each(|name| edit_disk(name)))?;
        self.wait_for_end().await;
        let names: Vec<_> = self
            .targets
            .iter()
            .filter(|name| self.testbed.is_last_hold(name, Hold::Stopped))
            .collect();
        let started = block_in_place(|| {
            names
                .iter()
                .try_for_each(|name| self.testbed.restart_node(name))
        });
        for name in &self.targets {
            self.testbed.release_hold(name, Hold::Stopped);
        }
        started?;
        for name in &names {
            self.wait_until_listening(name).await?;
        }
        fault_ids
            .iter()
            .for_each(|&fault_id| self.record_end(fault_id));
        try_join_all(names.iter().map(|name| self.wait_until_ready(name))).await?;
        for fault_id in fault_ids {
            self.testbed
                .update_fault(fault_id, |fault| fault.ready = Some(get_unix_time_s()));
        }
        Ok(())
    }

    /// Restarts origins without the positions that prove their disks. Unsynced writes survive.
    pub(super) async fn reboot_targets(&self) -> Result<()> {
        let remove_position = |name: &str| {
            let context = NodeContext::load(&self.testbed.cluster.config_path(), name)?;
            std::fs::remove_file(find_position_file(&context))
                .with_context(|| format!("reboot needs an origin, and {name} has no position file"))
        };
        self.restart_targets(remove_position).await
    }

    /// Stops the targets, or the publisher, with SIGSTOP until the fault ends.
    pub(super) async fn pause_targets(&self) -> Result<()> {
        let fault_id = self.record_start();
        self.set_paused(true)?;
        self.wait_for_end().await;
        self.set_paused(false)?;
        self.record_end(fault_id);
        Ok(())
    }

    pub(super) fn set_paused(&self, is_paused: bool) -> Result<()> {
        let publisher = (self.spec.kind == FaultKind::EncoderStall).then_some(PUBLISHER);
        let mut names = self.targets.iter().map(String::as_str).chain(publisher);
        names.try_for_each(|name| self.set_process_paused(name, is_paused))
    }

    pub(super) fn set_process_paused(&self, name: &str, is_paused: bool) -> Result<()> {
        let process = self.testbed.find_process(name)?;
        if is_paused {
            self.testbed.acquire_hold(name, Hold::Paused);
            return process.send_signal(Signal::STOP);
        }
        if self.testbed.is_last_hold(name, Hold::Paused) {
            process.send_signal(Signal::CONT)?;
        }
        self.testbed.release_hold(name, Hold::Paused);
        Ok(())
    }

    async fn stop_node(&self, name: &str) -> Result<()> {
        self.testbed.acquire_hold(name, Hold::Stopped);
        if self.spec.kind != FaultKind::Stop || !self.testbed.is_last_hold(name, Hold::Stopped) {
            return self.testbed.cluster.kill_node(name).await;
        }
        let status = self.testbed.cluster.stop_node(name).await?;
        if !status.success() && self.testbed.is_last_hold(name, Hold::Stopped) {
            self.testbed
                .record_failure(format!("{name} answered SIGTERM with {status}."));
        }
        Ok(())
    }

    async fn wait_until_listening(&self, name: &str) -> Result<()> {
        let address = self.testbed.cluster.config().find_node(name)?.admin.bind;
        let process = self.testbed.cluster.process(name)?;
        let deadline = Instant::now() + READINESS_TIMEOUT;
        while process.try_wait()?.is_none() && TcpStream::connect(address).await.is_err() {
            ensure!(
                Instant::now() < deadline,
                "{name} does not listen on {address}"
            );
            sleep(PORT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Succeeds also if another fault stops the node first.
    async fn wait_until_ready(&self, name: &str) -> Result<()> {
        match self
            .testbed
            .cluster
            .wait_until_ready(name, READINESS_TIMEOUT)
            .await
        {
            Err(_) if self.testbed.has_hold(name, &[Hold::Stopped]) => Ok(()),
            result => result,
        }
    }
}
