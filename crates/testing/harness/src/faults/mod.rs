//! Injects the faults of a schedule at their times, and records them for the checker.

mod admin;
mod cpu;
mod disks;
mod links;
mod processes;
mod targets;

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use livetier_checker::{
    run::{Fault, FaultKind},
    selector::Selector,
};
use rand::{prelude::*, rngs::StdRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub use self::targets::resolve_selector;
use crate::{
    scenario::{FaultSpec, Scenario},
    testbed::{Testbed, get_unix_time_s},
};

/// The error for a fault whose turn came after the players had finished.
pub const NOT_INJECTED_MESSAGE: &str = "the run ended before it was injected";

/// One occurrence of a fault, with its targets chosen.
struct Injection<'a> {
    testbed: &'a Testbed,
    spec: &'a FaultSpec,
    targets: Vec<String>,
    /// Cancelled when the players have finished, which ends every fault.
    finished: &'a CancellationToken,
}

/// Runs the faults of `scenario` from `start` (Unix seconds). When it returns, every fault has been
/// undone. A fault that cannot be injected or undone fails the run.
pub async fn run_schedule(
    testbed: &Testbed,
    scenario: &Scenario,
    start: f64,
    finished: &CancellationToken,
) {
    let mut seeds = StdRng::seed_from_u64(!u64::from(scenario.seed));
    let schedule = scenario.build_schedule().into_iter().enumerate();
    let sequences = schedule.map(|(index, sequence)| {
        // A random sequence fills the run, so any delay moves its last fault past the end.
        let is_random = index >= scenario.faults.len();
        let mut rng = StdRng::from_rng(&mut seeds);
        async move {
            for spec in &sequence {
                let delay_s = start + spec.at_s - spec.age_s.unwrap_or(0.0) - get_unix_time_s();
                sleep_unless_finished(Some(delay_s), finished).await;
                if finished.is_cancelled() && is_random {
                    return;
                }
                // A generator of its own keeps later targets independent of this fault's draws.
                let fault_rng = &mut StdRng::from_rng(&mut rng);
                if let Err(error) = inject_fault(testbed, spec, fault_rng, finished).await {
                    testbed.record_failure(format!(
                        "The {} fault at {:.1} s: {error:#}",
                        spec.kind, spec.at_s
                    ));
                }
            }
        }
    });
    join_all(sequences).await;
}

async fn inject_fault(
    testbed: &Testbed,
    spec: &FaultSpec,
    rng: &mut StdRng,
    finished: &CancellationToken,
) -> Result<()> {
    use FaultKind::*;
    ensure!(!finished.is_cancelled(), NOT_INJECTED_MESSAGE);
    let targets = resolve_selector(testbed, &spec.target, spec.count.unwrap_or(1), &[], rng).await;
    ensure!(
        !targets.is_empty() || !spec.kind.needs_target(),
        "target \"{}\" selects no node",
        spec.target
    );
    let injection = Injection {
        testbed,
        spec,
        targets,
        finished,
    };
    match spec.kind {
        Kill if spec.reboot => injection.reboot_targets().await,
        Kill | Stop | Restart => injection.restart_targets(|_| Ok(())).await,
        Pause | EncoderStall => injection.pause_targets().await,
        CpuLimit => injection.limit_cpu().await,
        EmptyDisk => {
            injection
                .restart_targets(|name| testbed.cluster.wipe_data(name))
                .await
        }
        OldDisk => injection.revert_disks().await,
        CorruptFile => injection.corrupt_disks(rng).await,
        SlowDisk | FullDisk | FailingFsync => injection.impair_disks().await,
        Reset | Drop | Loss | Delay | RateCap => injection.impair_links(rng).await,
        EncoderRetry => injection.withhold_acknowledgements().await,
        Evict => injection.evict_caches().await,
        Steer => injection.steer_viewers().await,
        Drain => injection.drain_targets().await,
        Overload | HostStall => {
            let fault_id = injection.record_start();
            injection.wait_for_end().await;
            injection.record_end(fault_id);
            Ok(())
        }
    }
}

impl Injection<'_> {
    /// Records the fault before it takes effect, and returns its identifier.
    fn record_start(&self) -> usize {
        let spec = self.spec;
        let selector = spec.has_run_time_target().then(|| spec.target.to_string());
        self.testbed.record_fault(Fault {
            delay_ms: spec.delay_ms.filter(|_| spec.kind == FaultKind::Delay),
            mbit_per_s: spec.mbit_per_s,
            detail: Vec::from_iter(selector.into_iter().chain(spec.describe_parameters()))
                .join("; "),
            reboot: spec.reboot,
            ..Fault::new(
                spec.kind,
                Selector::from_names(&self.targets),
                get_unix_time_s(),
            )
        })
    }

    /// Records a fault of `kind` that is one step of this one.
    fn record_step(&self, kind: FaultKind) -> usize {
        let step = Fault::new(kind, Selector::from_names(&self.targets), get_unix_time_s());
        self.testbed.record_fault(Fault {
            detail: format!("for {}", self.spec.kind),
            ..step
        })
    }

    /// Records the end of the fault, after it was undone.
    fn record_end(&self, fault_id: usize) {
        self.testbed
            .update_fault(fault_id, |fault| fault.end = Some(get_unix_time_s()));
    }

    async fn wait_for_end(&self) {
        let default_s = self.spec.kind.is_instantaneous().then_some(0.0);
        sleep_unless_finished(self.spec.duration_s.or(default_s), self.finished).await;
    }
}

/// Waits for `duration_s`, or without it until `finished` is cancelled.
pub async fn sleep_unless_finished(duration_s: Option<f64>, finished: &CancellationToken) {
    let duration = duration_s.map_or(Duration::MAX, |seconds| {
        Duration::from_secs_f64(seconds.max(0.0))
    });
    finished.run_until_cancelled(sleep(duration)).await;
}
