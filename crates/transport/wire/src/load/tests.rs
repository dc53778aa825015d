use std::{
    ops::Range,
    time::{Duration, Instant},
};

use super::{registry::MAX_LOADS_PER_UPDATE, *};

const REPORT_INTERVAL_MS: usize = 200;

/// A shield, and the probe stream of edge 0. Edges from 1000 on are in another region.
struct Fixture {
    registry: LoadRegistry,
    subscriber: LoadSubscriber,
    replica: LoadReplica,
    start: Instant,
    includes_all_regions: bool,
    /// The status and the load of every edge.
    values: [u32; 2],
}

struct Observation {
    elapsed_ms: u64,
    update: LoadUpdate,
    entries: Arc<[LoadEntry]>,
}

impl Fixture {
    fn new() -> Self {
        Self {
            registry: LoadRegistry::default(),
            subscriber: LoadSubscriber::default(),
            replica: LoadReplica::default(),
            start: Instant::now(),
            includes_all_regions: false,
            values: [0; 2],
        }
    }

    /// Lets `edges` report during `period_ms`, and returns each update that edge 0 gets.
    fn collect_updates(&mut self, edges: &[Range<u32>], period_ms: Range<u64>) -> Vec<Observation> {
        let observe = |elapsed_ms| {
            let now = self.start + Duration::from_millis(elapsed_ms);
            for edge in edges.iter().cloned().flatten() {
                let report = LoadReport {
                    region: if edge < 1000 { "near" } else { "far" }.into(),
                    status: [self.values[0], edge].into(),
                    load: [self.values[1], edge].into(),
                    port_offset: None,
                    requests_table: edge == 0,
                    includes_all_regions: self.includes_all_regions,
                };
                (self.registry).record_report(&edge.to_string().into(), report, now);
            }
            let update = (self.registry).create_update("0", &mut self.subscriber, now)?;
            Some(Observation {
                elapsed_ms,
                entries: self.replica.apply_update(update.clone()),
                update,
            })
        };
        (period_ms.step_by(REPORT_INTERVAL_MS).filter_map(observe)).collect()
    }
}

impl Observation {
    fn count_reporting_edges(&self) -> usize {
        let entries = self.entries.iter();
        entries.filter(|entry| entry.status.is_some()).count()
    }
}

#[test]
fn unchanged_edges_cause_empty_updates() {
    let updates = Fixture::new().collect_updates(&[0..1000, 1000..1200], 0..6000);
    assert_eq!(updates[0].elapsed_ms, 3000);
    assert_eq!(updates[0].count_reporting_edges(), 1000);
    assert_eq!(updates.len(), 3000 / REPORT_INTERVAL_MS);
    for later in &updates[1..] {
        assert_eq!(later.update, LoadUpdate::default());
        assert!(Arc::ptr_eq(&later.entries, &updates[0].entries));
    }
}

#[test]
fn silent_edges_lose_their_status_within_a_second_and_their_entry_after_ten() {
    let mut fixture = Fixture::new();
    fixture.collect_updates(&[0..500, 500..1000], 0..4200);
    for update in fixture.collect_updates(&[0..250, 750..1000], 4200..16_000) {
        let expected_count = if update.elapsed_ms < 5000 { 1000 } else { 500 };
        assert_eq!(update.count_reporting_edges(), expected_count);
        assert!(update.elapsed_ms >= 14_000 || update.entries.len() == 1000);
        assert!(update.elapsed_ms < 14_600 || update.entries.len() == 500);
    }
}

#[test]
fn index_that_is_reused_between_updates_gets_the_new_edge() {
    let mut fixture = Fixture::new();
    fixture.collect_updates(&[0..1, 1..4], 0..4000);
    let paused = (
        std::mem::take(&mut fixture.subscriber),
        std::mem::take(&mut fixture.replica),
    );
    fixture.collect_updates(&[0..1, 3..4], 4000..15_000);
    (fixture.subscriber, fixture.replica) = paused;
    let entries = &fixture.collect_updates(&[0..1, 3..4, 7..8], 15_000..15_200)[0].entries;
    let create_entry = |edge: u32| LoadEntry {
        edge: edge.to_string().into(),
        status: Some([0, edge].into()),
        load: [0, edge].into(),
    };
    assert_eq!(**entries, [0, 7, 3].map(create_entry));
}

#[test]
fn changed_loads_take_turns_and_do_not_delay_a_status() {
    let (mut fixture, edges) = (Fixture::new(), [0..500, 500..1000]);
    fixture.collect_updates(&edges, 0..4000);
    let cycle_length = 1000_usize.div_ceil(MAX_LOADS_PER_UPDATE) as u32;
    for round in 1..3 * cycle_length {
        fixture.values = [round, round];
        let time_ms = 4000 + u64::from(round - 1) * REPORT_INTERVAL_MS as u64;
        let update = &fixture.collect_updates(&edges, time_ms..time_ms + 1)[0];
        assert_eq!(update.update.loads.len(), MAX_LOADS_PER_UPDATE);
        for entry in update.entries.iter() {
            assert_eq!(entry.status.as_ref().unwrap()[0], round);
            assert!(entry.load[0] + cycle_length > round);
        }
    }
}

#[test]
fn table_has_other_regions_only_on_request() {
    let (mut fixture, edges) = (Fixture::new(), [0..3, 1000..1002]);
    fixture.collect_updates(&edges, 0..3000);
    for (time_ms, includes_all_regions, expected_count) in
        [(3000, false, 3), (3200, true, 5), (3400, false, 3)]
    {
        fixture.includes_all_regions = includes_all_regions;
        let updates = fixture.collect_updates(&edges, time_ms..time_ms + 1);
        assert_eq!(updates[0].entries.len(), expected_count);
    }
}

#[test]
fn table_is_withheld_after_a_pause_of_the_shield() {
    let (mut fixture, edges) = (Fixture::new(), [0..2, 2..4]);
    fixture.collect_updates(&edges, 0..4200);
    for (period_ms, expected_ms) in [(5000..6200, 6000), (20_000..23_200, 23_000)] {
        let updates = fixture.collect_updates(&edges, period_ms);
        assert_eq!(updates[0].elapsed_ms, expected_ms);
        assert_eq!(updates[0].count_reporting_edges(), 4);
    }
}
