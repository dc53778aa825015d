//! Finds the gateways that have media of a stream, and what its end must wait for.

use super::{PlannerInput, plan_stream};
use crate::{
    Sequencer,
    sources::{
        GatewayReport,
        publication::{Grid, Step},
    },
};

/// Longer than any wait of the planner.
const MAX_WAIT_US: i64 = 3_600_000_000;
/// A gateway reports four times a second, unless one request waits for its timeout of 5 s.
const MAX_REPORT_AGE_US: i64 = 6_000_000;

/// Media that has reached a gateway, and is not published yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// The gateway that may hold it. `None` if it is in the log.
    pub gateway: Option<String>,
    /// Rises as the backlog shrinks. Media that arrives after the request does not raise it.
    pub progress: i64,
}

impl Sequencer {
    /// Counts the gateways that keep reporting an encoder or a backlog of `stream`.
    pub fn count_active_gateways(&self, stream: &str) -> usize {
        let reports = self.list_backlogs(stream).filter(|(_, report)| {
            !report.is_idle && self.sources.clock_us - report.received_at_us < MAX_REPORT_AGE_US
        });
        reports.count()
    }

    /// Returns what an end of `stream` at the cluster time `requested_at_us` must wait for.
    pub fn find_backlog(&self, stream: &str, requested_at_us: i64) -> Option<Backlog> {
        self.find_backlog_among(stream, requested_at_us, |_| true, true)
    }

    /// Like [`Self::find_backlog`], but leaves out the gateways whose report fails `is_awaited`. Without
    /// `awaits_failed_steps`, it also leaves out what a failed step keeps unpublished.
    pub fn find_backlog_among(
        &self,
        stream: &str,
        requested_at_us: i64,
        is_awaited: impl Fn(&GatewayReport) -> bool,
        awaits_failed_steps: bool,
    ) -> Option<Backlog> {
        let reports = self.list_backlogs(stream).filter(|(_, report)| {
            !report.is_idle && report.complete_at_us < requested_at_us && is_awaited(report)
        });
        if let Some((gateway, report)) = reports.min_by_key(|(_, report)| report.complete_at_us) {
            return Some(Backlog {
                gateway: Some(gateway.into()),
                progress: report.complete_at_us,
            });
        }
        let current = self.timeline.find_stream(stream);
        if current.is_some_and(|current| current.ended) {
            return None;
        }
        let input = PlannerInput {
            now_us: self.sources.clock_us + MAX_WAIT_US,
            ..PlannerInput::default()
        };
        let publication =
            current.and_then(|current| self.streams[&current.epoch].publication.as_ref());
        let grid = publication.and_then(|latest| self.find_grid(stream, &latest.source));
        let is_pending = plan_stream(self, stream, &input).is_some()
            || grid.is_some_and(|grid| self.has_deferred_part(grid, requested_at_us))
            || (awaits_failed_steps && self.describe_plan_failure(stream).is_some());
        let published_at_us = publication.map_or(0, |latest| latest.published_at_us);
        is_pending.then(|| Backlog {
            gateway: None,
            progress: requested_at_us + published_at_us.min(requested_at_us),
        })
    }

    /// Whether the last command has left a part that arrived before `time_us` to the next one.
    fn has_deferred_part(&self, grid: Grid, time_us: i64) -> bool {
        let source = self.get_source(&grid.stream.name, &grid.publication.source);
        grid.publication.cursors.keys().any(|&track| {
            matches!(source.and_then(|source| grid.find_next_step(track, source)),
                Some((part, Step::Continue | Step::BeginSegment)) if part.arrived_at_us < time_us)
        })
    }
}
