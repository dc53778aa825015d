//! Plays scripted servers, correct and faulty. Runs end on conditions, so no test depends on speed.

mod behaviours;
mod predicates;
mod sequences;
mod server;
mod stream;
mod subtitles;
mod tags;

use std::cell::Cell;

use livetier_fleet::{FleetConfig, Group, HttpVersion, Progress, run_fleet};
use livetier_history::{Cohort, History};

use server::Server;

const TIMEOUT_S: f64 = 100.0;

/// Returns a small group that uses HTTP/2, and keeps low latency and its edge however slow the
/// machine is.
fn create_group(viewers: u64) -> Group {
    Group {
        viewers,
        ramp_s: 0.2,
        http: HttpVersion::Http2,
        fallback_after_stalls: 0,
        failover: false,
        ..Group::default()
    }
}

fn create_config(servers: &[&Server], group: Group) -> FleetConfig {
    let endpoints = servers
        .iter()
        .map(|server| server.endpoint.clone())
        .collect();
    FleetConfig {
        endpoints,
        groups: vec![group],
        duration_s: TIMEOUT_S,
        threads: 1,
        ..FleetConfig::default()
    }
}

/// Runs the fleet until `condition` holds, which is tested every second.
fn play_until(config: &FleetConfig, mut condition: impl FnMut(&Progress) -> bool) -> History {
    let is_met = Cell::new(false);
    let history = run_fleet(
        config,
        || is_met.get(),
        |progress| is_met.set(condition(progress)),
    )
    .unwrap();
    assert!(
        is_met.get(),
        "the condition did not hold within {TIMEOUT_S} s: {:?}",
        history.violations
    );
    history
}

/// Like [`play_until`], and asserts that no violation was reported. Also returns all viewers.
fn play_without_violations(
    config: &FleetConfig,
    mut condition: impl FnMut(&Progress) -> bool,
) -> (History, Cohort) {
    let history = play_until(config, |progress| {
        progress.violations > 0 || condition(progress)
    });
    if let Some(violation) = history.violations.proofs.values().flatten().next() {
        panic!("unexpected violation {violation}");
    }
    let audience = history.merge_cohorts(|_| true);
    (history, audience)
}
