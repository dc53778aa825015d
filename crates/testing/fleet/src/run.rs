//! Runs the threads of one worker process and merges their histories.

use std::sync::{atomic::Ordering, mpsc};
use std::thread;

use anyhow::Context;
use livetier_history::{History, Merge};

use crate::shared::Run;
use crate::spool::spool_histories;
use crate::worker::run_worker;
use crate::{FleetConfig, Progress};

/// Plays `config` to its end, or until `should_stop` returns true, and returns the history.
///
/// Blocks, and calls `report_progress` every second.
pub fn run_fleet(
    config: &FleetConfig,
    should_stop: impl Fn() -> bool,
    report_progress: impl FnMut(&Progress),
) -> anyhow::Result<History> {
    config.validate()?;
    let run = &Run::new(config)?;
    let compact_history = |history: &mut History| {
        if config.shard_count > 1 {
            history.compact_evidence();
        }
    };
    let results: Vec<_> = thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        let spawn_worker = |(index, sender)| {
            scope.spawn(move || {
                run_worker(run, index, sender)
                    .inspect_err(|_| run.is_stopping.store(true, Ordering::Relaxed))
            })
        };
        let senders = std::iter::repeat_n(sender, run.thread_count);
        let workers: Vec<_> = senders.enumerate().map(spawn_worker).collect();
        let spooler = scope.spawn(|| {
            spool_histories(receiver, run.thread_count, compact_history)
                .context("cannot read the evidence back from its temporary file")
        });
        run.supervise_threads(
            || should_stop() || workers.iter().all(|worker| worker.is_finished()),
            report_progress,
        );
        workers
            .into_iter()
            .chain([spooler])
            .map(|worker| {
                worker
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
            .collect()
    });
    let mut history = History::default();
    for result in results {
        history.merge_from(result?);
    }
    compact_history(&mut history);
    run.check_setup(&history)?;
    Ok(history)
}
