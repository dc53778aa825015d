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
/// A longer time without any report of a region means that this shield was paused or cut off.
const MAX_REPORT_GAP: Duration = Duration::from_millis(500);
/// After such a gap the table would show working edges as silent. It is withheld for as long as
/// the gap lasted, up to this limit, while the edges reconnect.
const MAX_WARM_UP: Duration = Duration::from_secs(3);

/// One edge's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadReport {
    pub region: Arc<str>,
    /// Opaque to shields.
    pub payload: Arc<[u8]>,
    /// An edge reports to every shield, and requests the table from one.
    pub requests_table: bool,
    /// The edge also steers viewers to other regions, so its table has their edges too.
    pub includes_all_regions: bool,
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
    regions: HashMap<Arc<str>, RegionState>,
}

struct RegionState {
    received_at: Instant,
    complete_at: Instant,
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
        let is_complete = self.record_region_report(&report.region, now);
        let includes_all_regions = report.includes_all_regions;
        let (region, is_due) = (
            report.region.clone(),
            report.requests_table && is_complete && now >= next_table_at,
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
            .filter(|(_, state)| includes_all_regions || state.report.region == region)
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

    /// Returns whether every working edge of `region` has had time to report.
    fn record_region_report(&mut self, region: &Arc<str>, now: Instant) -> bool {
        self.regions
            .retain(|_, state| now - state.received_at < MAX_WARM_UP);
        let state = self.regions.entry(region.clone()).or_insert(RegionState {
            received_at: now,
            complete_at: now + MAX_WARM_UP,
        });
        let gap = now - std::mem::replace(&mut state.received_at, now);
        if gap > MAX_REPORT_GAP {
            state.complete_at = state.complete_at.max(now + gap);
        }
        now >= state.complete_at
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Lets `edges` report every 250 ms during `period_ms`. Those from 300 on are in another region.
    /// Returns the time and the length of each table that edge 0 gets, and edge 1000, which asks for all regions.
    fn collect_tables(
        registry: &mut LoadRegistry,
        start: Instant,
        edges: Range<usize>,
        period_ms: Range<u64>,
    ) -> Vec<(u64, usize)> {
        let mut tables = Vec::new();
        for elapsed_ms in period_ms.step_by(250) {
            for edge in edges.clone() {
                let report = LoadReport {
                    region: if edge < 300 { "near" } else { "far" }.into(),
                    payload: [1].into(),
                    requests_table: edge == 0 || edge == 1000,
                    includes_all_regions: edge == 1000,
                };
                let now = start + Duration::from_millis(elapsed_ms);
                let table = registry.exchange_report(&edge.to_string().into(), report, now);
                tables.extend(table.map(|table| (elapsed_ms, table.len())));
            }
        }
        tables
    }

    #[test]
    fn table_is_regional_rate_limited_and_without_expired_reports() {
        let (registry, start) = (&mut LoadRegistry::default(), Instant::now());
        assert_eq!(
            collect_tables(registry, start, 0..500, 0..7000),
            [(3000, 300), (6000, 300)]
        );
        assert_eq!(
            collect_tables(registry, start, 0..1, 7000..18_250),
            [(9000, 300), (12_000, 300), (15_000, 300), (18_000, 1)]
        );
    }

    #[test]
    fn table_has_all_regions_on_request() {
        let tables = collect_tables(
            &mut LoadRegistry::default(),
            Instant::now(),
            200..1001,
            0..4000,
        );
        assert_eq!(tables, [(3000, 801)]);
    }

    #[test]
    fn table_is_withheld_after_a_pause_of_the_shield() {
        let (registry, start) = (&mut LoadRegistry::default(), Instant::now());
        collect_tables(registry, start, 0..4, 0..4250);
        assert_eq!(
            collect_tables(registry, start, 0..4, 5000..6250),
            [(6000, 4)]
        );
        assert_eq!(
            collect_tables(registry, start, 0..4, 20_000..23_250),
            [(23_000, 4)]
        );
    }
}
