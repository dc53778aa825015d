//! Limits the CPU time of processes, by pausing them for a part of each period.

use std::{mem::replace, pin::pin, time::Duration};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use nix::{time::clock_getcpuclockid, unistd::Pid};
use tokio::time::{interval, sleep, timeout};

use super::Injection;
use crate::testbed::Hold;

const THROTTLE_PERIOD: Duration = Duration::from_millis(50);
const QUOTA_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl Injection<'_> {
    pub(super) async fn limit_cpu(&self) -> Result<()> {
        let fault_id = self.record_start();
        if let Some(core_count) = self.spec.cpu_cores {
            let quota = THROTTLE_PERIOD.mul_f64(core_count);
            try_join_all(
                self.targets
                    .iter()
                    .map(|name| self.enforce_quota(name, quota)),
            )
            .await?;
        } else {
            self.enforce_running_time(THROTTLE_PERIOD.mul_f64(self.spec.cpu_share.unwrap_or(1.0)))
                .await?;
        }
        self.record_end(fault_id);
        Ok(())
    }

    /// Pauses the targets in every period, however idle they are. Busy ones delay this task's timer,
    /// and so run for longer than `running_time`.
    async fn enforce_running_time(&self, running_time: Duration) -> Result<()> {
        let mut end = pin!(self.wait_for_end());
        while timeout(running_time, &mut end).await.is_err() {
            self.set_paused(true)?;
            sleep(THROTTLE_PERIOD.saturating_sub(running_time)).await;
            self.set_paused(false)?;
        }
        Ok(())
    }

    /// Pauses `name` whenever it has used `quota` of CPU time in a period, as a control group does.
    /// What it uses before the pause takes effect is deducted from the next period.
    async fn enforce_quota(&self, name: &str, quota: Duration) -> Result<()> {
        let (mut end, mut periods) = (pin!(self.wait_for_end()), interval(THROTTLE_PERIOD));
        let (mut cpu_time, mut used_time) = (self.read_cpu_time(name)?, Duration::ZERO);
        let mut is_paused = false;
        loop {
            let is_new_period = tokio::select! {
                () = &mut end => break,
                _ = periods.tick() => true,
                () = sleep(QUOTA_POLL_INTERVAL), if !is_paused => false,
            };
            let previous_cpu_time = replace(&mut cpu_time, self.read_cpu_time(name)?);
            used_time += cpu_time.saturating_sub(previous_cpu_time);
            if is_new_period {
                used_time = used_time.saturating_sub(quota);
            }
            if is_paused != (used_time >= quota) {
                is_paused = !is_paused;
                self.set_process_paused(name, is_paused)?;
            }
        }
        if is_paused {
            self.set_process_paused(name, false)?;
        }
        Ok(())
    }

    /// Returns zero while another fault has stopped `name`.
    fn read_cpu_time(&self, name: &str) -> Result<Duration> {
        let pid = Pid::from_raw(self.testbed.find_process(name)?.pid().cast_signed());
        match clock_getcpuclockid(pid).and_then(|clock| clock.now()) {
            Err(_) if self.testbed.has_hold(name, &[Hold::Stopped]) => Ok(Duration::ZERO),
            result => result
                .map(Duration::from)
                .with_context(|| format!("cannot read the CPU time of {name}")),
        }
    }
}
