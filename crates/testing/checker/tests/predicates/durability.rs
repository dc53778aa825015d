use livetier_checker::run::FaultKind;
use livetier_history::Predicate::*;

use crate::fixture::*;

#[test]
fn acknowledgement_needs_two_connected_origins() {
    let mut fixture = Fixture::new();
    fixture.add_fault(FaultKind::Kill, "origin-1", [3000, 9000]);
    fixture.assert_broken(&[]);
    fixture.cut_link("origin-2", "origin-3", [4000, 5000]);
    fixture.assert_broken(&[P4b]);
}

#[test]
fn rebooted_origin_has_no_vote_until_all_origins_have_run() {
    for (reboot, absence_ms, expected) in [
        // One upload may wait, but the later ones must not be acknowledged.
        (true, [3000, 7000], &[P4b]),
        (false, [3000, 7000], &[P4a]),
        (true, [3500, 7000], &[P4a]),
    ] {
        let mut fixture = Fixture::new();
        fixture.uploads[10].reply_us = Some(to_time_us(8000));
        fixture.add_fault(FaultKind::Kill, "origin-1", absence_ms);
        fixture
            .add_fault(FaultKind::Kill, "origin-2", [3000, 3200])
            .reboot = reboot;
        fixture.assert_broken(expected);
    }
}

#[test]
fn ingest_may_stop_only_without_a_quorum() {
    let mut fixture = Fixture::new();
    fixture.uploads[10].reply_us = Some(to_time_us(8000));
    fixture.add_fault(FaultKind::Kill, "origin-1", [3000, 9000]);
    fixture.assert_broken(&[P4a]);
    fixture.add_fault(FaultKind::FullDisk, "origin-2", [3000, 7000]);
    fixture.assert_broken(&[]);
}
