//! Delays the end of a stream until the media that its gateways have confirmed is published.

use std::time::Duration;

use livetier_node::Role;
use livetier_sequencer::{
    Command,
    sources::{Backlog, GatewayReport, SourceCommand},
};
use tokio::time::{Instant, sleep};

use super::{error::IngestError, request::IngestResult};
use crate::Origin;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A gateway reports four times a second, and retries at least twice a second after an outage.
const REPORT_TIMEOUT_US: i64 = 2_000_000;
/// Exceeds the planner's wait for a missing track or for a takeover, at usual segment durations.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);

/// Waits until the media of `stream` that has reached a gateway by now is published. Fails if that
/// makes no progress, or if a gateway that may have a backlog is silent and `is_forced` is false.
pub(super) async fn wait_for_backlog(
    origin: &Origin,
    stream: &str,
    is_forced: bool,
) -> IngestResult<()> {
    origin.require_current_state().await?;
    let requested_at_us = (origin.require_quorum(origin.wait_for_cluster_time_us())).await?;
    let (mut progress, mut progressed_at) = (i64::MIN, Instant::now());
    while let Some(backlog) = find_backlog(origin, stream, requested_at_us, is_forced)? {
        if backlog.progress > progress {
            (progress, progressed_at) = (backlog.progress, Instant::now());
        }
        if progressed_at.elapsed() >= PROGRESS_TIMEOUT {
            return Err(IngestError::Backlog(match backlog.gateway {
                Some(name) => format!("{name} cannot upload its spool (see livetier status)"),
                None => match (origin.log.read_state().sequencer).describe_plan_failure(stream) {
                    Some(failure) => {
                        format!("{failure}; add ?force=true to end the stream without that media")
                    }
                    None => "the origins have recorded media that they cannot publish yet".into(),
                },
            }));
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn find_backlog(
    origin: &Origin,
    stream: &str,
    requested_at_us: i64,
    is_forced: bool,
) -> IngestResult<Option<Backlog>> {
    let silent_before_us = origin.read_minimum_time_us() - REPORT_TIMEOUT_US;
    let sequencer = &origin.log.read_state().sequencer;
    let is_silent =
        |report: &GatewayReport| report.received_at_us.max(requested_at_us) < silent_before_us;
    let is_awaited = |report: &GatewayReport| !(is_forced && is_silent(report));
    let backlog = sequencer.find_backlog_among(stream, requested_at_us, is_awaited, !is_forced);
    let config = origin.context.config();
    let mut gateways = config.nodes_with_role(Role::Gateway);
    let unreported = gateways.find(|node| sequencer.awaits_first_report(stream, &node.name));
    if let Some(node) = unreported.filter(|_| !is_forced) {
        return match requested_at_us < silent_before_us {
            true => Err(describe_silence(&node.name)),
            false => Ok(Some(Backlog {
                gateway: Some(node.name.clone()),
                progress: 0,
            })),
        };
    }
    let gateway = backlog
        .as_ref()
        .and_then(|backlog| backlog.gateway.as_deref());
    match (sequencer.list_backlogs(stream)).find(|(name, _)| Some(*name) == gateway) {
        Some((name, report)) if is_silent(report) => Err(describe_silence(name)),
        _ => Ok(backlog),
    }
}

fn describe_silence(gateway: &str) -> IngestError {
    IngestError::Backlog(format!(
        "{gateway} may have spooled media and does not report; if that gateway is stopped or \
         has lost its spool, add ?force=true to end the stream without that media"
    ))
}

/// Returns the command that gives the later commands of its request their cluster time.
pub(super) async fn create_clock_command(origin: &Origin) -> IngestResult<Command> {
    let now_us = (origin.require_quorum(origin.wait_for_cluster_time_us())).await?;
    Ok(Command::Source(Box::new(SourceCommand::AdvanceClock {
        now_us,
        wall_us: None,
    })))
}
