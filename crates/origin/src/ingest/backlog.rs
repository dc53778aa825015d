//! Delays the requests that would keep a stream from publishing media that a gateway has confirmed.

use std::time::Duration;

use livetier_sequencer::{Command, sources::SourceCommand};
use tokio::time::{Instant, sleep};

use super::{error::IngestError, request::IngestResult};
use crate::Origin;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A gateway reports four times a second, and retries at least twice a second after an outage.
const REPORT_TIMEOUT_US: i64 = 2_000_000;
/// Exceeds the planner's wait for a missing track or for a takeover, at usual segment durations.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);

/// Waits until the media of `stream` that has reached a gateway by now is in the log. Fails if that
/// makes no progress, or if a gateway that may have a backlog is silent and `is_forced` is false.
pub(super) async fn wait_for_backlog(
    origin: &Origin,
    stream: &str,
    is_forced: bool,
) -> IngestResult<()> {
    origin.require_current_state().await?;
    let requested_at_us = origin.read_cluster_time_us();
    let (mut previous_at_us, mut progressed_at) = (None, Instant::now());
    loop {
        let now_us = origin.read_cluster_time_us();
        let mut backlogs = Vec::new();
        for (gateway, report) in origin.log.read_state().sequencer.list_backlogs(stream) {
            let is_silent = now_us - report.received_at_us.max(requested_at_us) > REPORT_TIMEOUT_US;
            if report.is_idle || report.complete_at_us >= requested_at_us || is_silent && is_forced
            {
                continue;
            }
            if is_silent {
                return Err(IngestError::Backlog(format!(
                    "{gateway} may have spooled media and does not report; once it is stopped, \
                     `end` with ?force=true leaves that media unpublished"
                )));
            }
            backlogs.push((report.complete_at_us, gateway.to_owned()));
        }
        let Some((complete_at_us, gateway)) = backlogs.into_iter().min() else {
            return Ok(());
        };
        if previous_at_us.replace(complete_at_us) != Some(complete_at_us) {
            progressed_at = Instant::now();
        }
        if progressed_at.elapsed() >= PROGRESS_TIMEOUT {
            return Err(IngestError::Backlog(format!(
                "{gateway} cannot upload its spooled media (see livetier status)"
            )));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the command that gives the later commands of its request their cluster time.
pub(super) fn create_clock_command(origin: &Origin) -> Command {
    let now_us = origin.read_cluster_time_us();
    Command::Source(Box::new(SourceCommand::AdvanceClock { now_us }))
}
