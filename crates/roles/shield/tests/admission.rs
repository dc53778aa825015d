//! The order in which an admission queue admits requests. The tests in `scripted/load.rs` put it in
//! front of network paths.

use std::time::{Duration, Instant};

use livetier_relay::Priority;
use livetier_shield::admission::{Admission, PermitRequest};

#[test]
fn cancelled_request_occupies_nothing() {
    let (now, mut admission) = (Instant::now(), Admission::new(1));
    let ids = [0, 1, 2].map(|value| admission.submit_request(value, create_request("edge", now)));
    assert_eq!(admission.admit_request(), Some(0));
    admission.complete_request(ids[1]);
    assert_eq!(admission.admit_request(), None);
    admission.complete_request(ids[0]);
    assert_eq!(admission.admit_request(), Some(2));
}

#[test]
fn joins_precede_rewinds_and_then_the_earliest_due_time_goes_first() {
    let (now, mut admission) = (Instant::now(), Admission::new(3));
    for (priority, due_ms) in [
        (Priority::Rewind, 2),
        (Priority::Rewind, 1),
        (Priority::Join, 3),
    ] {
        let request = create_request("edge", now + Duration::from_millis(due_ms));
        admission.submit_request(
            due_ms,
            PermitRequest {
                priority,
                ..request
            },
        );
    }
    let order = std::iter::from_fn(|| admission.admit_request());
    assert_eq!(Vec::from_iter(order), [3, 1, 2]);
}

#[test]
fn caller_with_the_least_in_service_is_admitted_first() {
    let (now, mut admission) = (Instant::now(), Admission::new(2));
    for caller in ["a", "a", "a", "b"] {
        admission.submit_request(caller, create_request(caller, now));
    }
    let callers = std::iter::from_fn(|| admission.admit_request());
    assert_eq!(Vec::from_iter(callers), ["a", "b"]);
}

fn create_request(caller: &str, due_at: Instant) -> PermitRequest {
    PermitRequest {
        caller: caller.into(),
        priority: Priority::Rewind,
        cost: 1,
        due_at,
    }
}
