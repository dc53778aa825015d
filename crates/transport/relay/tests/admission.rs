//! One admission queue in front of a simulated resource, on a virtual clock. The shield's tests in
//! `load.rs` add HTTP/2 and network paths.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use livetier_relay::{
    Priority,
    admission::{Admission, Decision, Demand, PermitId},
};
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};

const OVERLOAD_MS: Range<u64> = 2000..7000;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(750);
const WINDOW_BYTES: u64 = 256 << 10;
const END_MS: u64 = 11_000;
const MEAN_PART_BYTES: u32 = 120_000;

#[derive(Debug, Default)]
struct Outcome {
    goodput_ratio: f64,
    max_wait_ms: u64,
    refusal_times_ms: Option<Range<u64>>,
    refused_join_count: u32,
    /// The longest time that the bytes in service needed to drain, from 2 s into the overload on.
    max_backlog_ms: f64,
}

#[test]
fn fivefold_overload_is_shed_in_time_and_keeps_goodput() {
    for (seed, outcome) in Vec::from_iter((0..200).map(simulate_overload).enumerate()) {
        let refusals = outcome
            .refusal_times_ms
            .clone()
            .expect("an overload causes refusals");
        assert!(outcome.goodput_ratio >= 0.8, "seed {seed}: {outcome:?}");
        assert!(
            outcome.max_wait_ms <= MAX_QUEUE_DELAY.as_millis() as u64,
            "seed {seed}: {outcome:?}"
        );
        assert!(
            refusals.start >= OVERLOAD_MS.start && refusals.end <= OVERLOAD_MS.end + 2000,
            "seed {seed}: {outcome:?}"
        );
        assert!(
            outcome.refused_join_count == 0 && outcome.max_backlog_ms < 300.0,
            "seed {seed}: {outcome:?}"
        );
    }
}

#[test]
fn cancelled_request_occupies_nothing_and_is_no_evidence_of_overload() {
    let (start, mut admission) = (Instant::now(), Admission::new(1));
    let ids = [0, 1].map(|request| submit_rewind(&mut admission, request, "edge", start));
    assert_eq!(
        admission.poll_decision(start),
        Some((0, Decision::Admit(ids[0])))
    );
    let later = start + MAX_QUEUE_DELAY;
    let id = submit_rewind(&mut admission, 2, "edge", later);
    admission.complete_request(ids[1]);
    assert_eq!(admission.poll_decision(later), None);
    assert!(!admission.is_refusing(&"edge".into(), Priority::Rewind, later));
    admission.complete_request(ids[0]);
    assert_eq!(
        admission.poll_decision(later),
        Some((2, Decision::Admit(id)))
    );
}

#[test]
fn refusal_on_arrival_lasts_from_a_missed_deadline_until_the_queue_is_empty() {
    let (start, mut admission) = (Instant::now(), Admission::new(1));
    let ids = [0, 1].map(|request| submit_rewind(&mut admission, request, "edge", start));
    admission.poll_decision(start);
    let later = start + MAX_QUEUE_DELAY;
    submit_rewind(&mut admission, 2, "edge", later);
    assert_eq!(admission.poll_decision(later), Some((1, Decision::Refuse)));
    submit_rewind(&mut admission, 3, "edge", later);
    assert_eq!(admission.poll_decision(later), Some((3, Decision::Refuse)));
    assert!(!admission.is_refusing(&"other".into(), Priority::Rewind, later));
    admission.complete_request(ids[0]);
    admission.poll_decision(later);
    submit_rewind(&mut admission, 4, "edge", later);
    assert_eq!(admission.poll_decision(later), None);
}

#[test]
fn caller_with_the_least_in_service_is_admitted_first() {
    let (now, mut admission) = (Instant::now(), Admission::new(2));
    for caller in ["a", "a", "a", "b"] {
        submit_rewind(&mut admission, caller, caller, now);
    }
    let callers = std::iter::from_fn(|| Some(admission.poll_decision(now)?.0));
    assert_eq!(Vec::from_iter(callers), ["a", "b"]);
}

fn submit_rewind<T>(
    admission: &mut Admission<T>,
    request: T,
    caller: &str,
    now: Instant,
) -> PermitId {
    admission.submit_request(
        request,
        create_demand(caller, Priority::Rewind, 1, now),
        now,
    )
}

fn create_demand(caller: &str, priority: Priority, cost: u32, now: Instant) -> Demand {
    Demand {
        caller: caller.into(),
        priority,
        cost: cost.into(),
        deadline: now + MAX_QUEUE_DELAY,
    }
}

fn simulate_overload(seed: u64) -> Outcome {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let bytes_per_ms = 5e3 * 100f64.powf(random.random());
    let (start, mut outcome) = (Instant::now(), Outcome::default());
    let mut admission = Admission::new(WINDOW_BYTES);
    let mut sending = VecDeque::<(PermitId, f64)>::new();
    let mut next_arrival_ms = 0.0;
    for now_ms in 0..END_MS {
        let (now, is_overloaded) = (
            start + Duration::from_millis(now_ms),
            OVERLOAD_MS.contains(&now_ms),
        );
        while next_arrival_ms <= now_ms as f64 {
            let priority = if random.random_bool(0.05) {
                Priority::Join
            } else {
                Priority::Rewind
            };
            let length = random.random_range(1..2 * MEAN_PART_BYTES);
            admission.submit_request(
                (priority, length, now_ms),
                create_demand("edge", priority, length, now),
                now,
            );
            let offered_bytes_per_ms = bytes_per_ms * if is_overloaded { 5.0 } else { 0.5 };
            next_arrival_ms -=
                random.random::<f64>().ln() * f64::from(MEAN_PART_BYTES) / offered_bytes_per_ms;
        }
        let mut unused_bytes = bytes_per_ms;
        while unused_bytes > 0.0 {
            while let Some(((priority, length, arrived_ms), decision)) =
                admission.poll_decision(now)
            {
                outcome.max_wait_ms = outcome.max_wait_ms.max(now_ms - arrived_ms);
                if let Decision::Admit(permit) = decision {
                    sending.push_back((permit, length.into()));
                } else {
                    outcome.refusal_times_ms.get_or_insert(now_ms..now_ms).end = now_ms;
                    outcome.refused_join_count += u32::from(priority == Priority::Join);
                }
            }
            let Some((permit, unsent_bytes)) = sending.front_mut() else {
                break;
            };
            let sent_bytes = unused_bytes.min(*unsent_bytes);
            unused_bytes -= sent_bytes;
            *unsent_bytes -= sent_bytes;
            if *unsent_bytes <= 0.0 {
                admission.complete_request(*permit);
                sending.pop_front();
            }
        }
        if is_overloaded {
            outcome.goodput_ratio +=
                (1.0 - unused_bytes / bytes_per_ms) / OVERLOAD_MS.count() as f64;
        }
        if now_ms >= OVERLOAD_MS.start + 2000 {
            let backlog_bytes: f64 = sending.iter().map(|entry| entry.1).sum();
            outcome.max_backlog_ms = outcome.max_backlog_ms.max(backlog_bytes / bytes_per_ms);
        }
    }
    println!("{bytes_per_ms:.0} bytes/ms: {outcome:.2?}");
    outcome
}
