//! Admission control in front of a simulated bottleneck, on a virtual clock.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use livetier_relay::{
    Priority,
    admission::{Admission, Decision, MAX_QUEUE_DELAY, PermitId},
};
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};

const OVERLOAD_MS: Range<u64> = 2000..7000;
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
fn requester_that_never_reads_releases_the_window_after_one_second() {
    let start = Instant::now();
    let mut admission = Admission::new(start);
    for request in 0..2 {
        admission.submit_request(request, &"edge".into(), Priority::Rewind, 16 << 20, start);
        assert!(matches!(
            admission.poll_decision(start),
            Some((_, Decision::Admit(_)))
        ));
    }
    let later = start + Duration::from_millis(700);
    admission.submit_request(2, &"edge".into(), Priority::Rewind, 1, later);
    assert_eq!(admission.poll_decision(later), None);
    assert!(matches!(
        admission.poll_decision(start + Duration::from_secs(1)),
        Some((2, Decision::Admit(_)))
    ));
}

#[test]
fn caller_with_the_least_in_service_is_admitted_first() {
    let now = Instant::now();
    let mut admission = Admission::new(now);
    for caller in ["a", "a", "a", "b"] {
        admission.submit_request(caller, &caller.into(), Priority::Rewind, 16 << 20, now);
    }
    let callers = std::iter::from_fn(|| Some(admission.poll_decision(now)?.0));
    assert_eq!(Vec::from_iter(callers), ["a", "b"]);
}

/// The admitted requests share the capacity equally, as streams share a link or a CPU.
fn simulate_overload(seed: u64) -> Outcome {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let bytes_per_ms = 5e3 * 100f64.powf(random.random());
    let round_trip_ms = *[0, 4, 80, 160].choose(&mut random).unwrap();
    let (start, mut outcome) = (Instant::now(), Outcome::default());
    let mut admission = Admission::new(start);
    let (mut sending, mut propagating) = (Vec::<(PermitId, f64)>::new(), Vec::new());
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
                &"edge".into(),
                priority,
                length,
                now,
            );
            let offered_bytes_per_ms = bytes_per_ms * if is_overloaded { 5.0 } else { 0.5 };
            next_arrival_ms -=
                random.random::<f64>().ln() * f64::from(MEAN_PART_BYTES) / offered_bytes_per_ms;
        }
        for (permit, _) in propagating.extract_if(.., |(_, due_ms)| *due_ms <= now_ms) {
            admission.complete_request(permit, Some(Duration::from_millis(round_trip_ms)), now);
        }
        while let Some(((priority, length, arrived_ms), decision)) = admission.poll_decision(now) {
            outcome.max_wait_ms = outcome.max_wait_ms.max(now_ms - arrived_ms);
            if let Decision::Admit(permit) = decision {
                sending.push((permit, length.into()));
            } else {
                outcome.refusal_times_ms.get_or_insert(now_ms..now_ms).end = now_ms;
                outcome.refused_join_count += u32::from(priority == Priority::Join);
            }
        }
        let share = bytes_per_ms / sending.len() as f64;
        if is_overloaded {
            let sent_bytes: f64 = sending.iter().map(|entry| entry.1.min(share)).sum();
            outcome.goodput_ratio += sent_bytes / bytes_per_ms / OVERLOAD_MS.count() as f64;
        }
        if now_ms >= OVERLOAD_MS.start + 2000 {
            let backlog_bytes: f64 = sending.iter().map(|entry| entry.1).sum();
            outcome.max_backlog_ms = outcome.max_backlog_ms.max(backlog_bytes / bytes_per_ms);
        }
        sending.iter_mut().for_each(|entry| entry.1 -= share);
        propagating.extend(
            sending
                .extract_if(.., |entry| entry.1 <= 0.0)
                .map(|entry| (entry.0, now_ms + round_trip_ms)),
        );
    }
    println!("{bytes_per_ms:.0} bytes/ms, round trip {round_trip_ms} ms: {outcome:.2?}");
    outcome
}
