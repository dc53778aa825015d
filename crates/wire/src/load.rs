//! Edges' load reports, which travel up with probes and return as a table of the region.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// A longer [`LoadReport::payload`] is ignored.
pub const MAX_LOAD_REPORT_BYTES: usize = 64;

const REPORT_LIFETIME: Duration = Duration::from_secs(10);
const MIN_TABLE_INTERVAL: Duration = Duration::from_millis(400);
/// Scales the interval with the table, so that an edge receives at most 100 entries a second.
const TABLE_INTERVAL_PER_ENTRY: Duration = Duration::from_millis(10);

/// One edge's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadReport {
    pub region: Arc<str>,
    /// Opaque to shields.
    pub payload: Arc<[u8]>,
    /// An edge reports to every shield, and requests the table from one.
    pub requests_table: bool,
}

/// The newest report of one edge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadEntry {
    pub edge: Arc<str>,
    /// The time from the report's arrival at the shield to the creation of the table.
    pub age_ms: u16,
    pub payload: Arc<[u8]>,
}

#[derive(Default)]
pub(crate) struct LoadRegistry {
    edges: HashMap<Arc<str>, EdgeState>,
}

struct EdgeState {
    report: LoadReport,
    received_at: Instant,
    next_table_at: Instant,
}

impl LoadRegistry {
    /// Stores `report`, and returns the table of its region if one is requested and due.
    pub(crate) fn exchange_report(
        &mut self,
        edge: &Arc<str>,
        report: LoadReport,
        now: Instant,
    ) -> Option<Vec<LoadEntry>> {
        let next_table_at = self
            .edges
            .get(edge)
            .map_or(now, |state| state.next_table_at);
        let (region, is_due) = (
            report.region.clone(),
            report.requests_table && now >= next_table_at,
        );
        self.edges.insert(
            edge.clone(),
            EdgeState {
                report,
                received_at: now,
                next_table_at,
            },
        );
        if !is_due {
            return None;
        }
        self.edges
            .retain(|_, state| now - state.received_at < REPORT_LIFETIME);
        let table: Vec<_> = self
            .edges
            .iter()
            .filter(|(_, state)| state.report.region == region)
            .map(|(edge, state)| LoadEntry {
                edge: edge.clone(),
                age_ms: (now - state.received_at).as_millis() as u16,
                payload: state.report.payload.clone(),
            })
            .collect();
        let interval = MIN_TABLE_INTERVAL.max(TABLE_INTERVAL_PER_ENTRY * table.len() as u32);
        self.edges.get_mut(edge)?.next_table_at = now + interval;
        Some(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_regional_rate_limited_and_without_expired_reports() {
        let (mut registry, start) = (LoadRegistry::default(), Instant::now());
        let mut exchange_report = |edge: usize, region: &str, requests_table, elapsed_s| {
            let report = LoadReport {
                region: region.into(),
                payload: [1].into(),
                requests_table,
            };
            let now = start + Duration::from_secs(elapsed_s);
            registry
                .exchange_report(&edge.to_string().into(), report, now)
                .map(|table| table.len())
        };
        for edge in 0..500 {
            exchange_report(edge, if edge < 300 { "near" } else { "far" }, false, 0);
        }
        assert_eq!(exchange_report(0, "near", true, 0), Some(300));
        assert_eq!(exchange_report(0, "near", true, 2), None);
        assert_eq!(exchange_report(0, "near", true, 3), Some(300));
        assert_eq!(exchange_report(0, "near", true, 10), Some(1));
    }
}
