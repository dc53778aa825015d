mod downloads;
mod proxies;

use super::*;
use crate::{Applicant, Round};

const INTERVAL: Duration = Duration::from_millis(333);
const LARGE_BODY: TurnReport = TurnReport {
    sent_bytes: 100_000,
    request_count: 0,
    has_refused: false,
    awaits_hello: false,
    has_more_work: false,
    was_limited: false,
    has_bulk_output: false,
    has_unsent_body: false,
    has_unsent_head: false,
};

struct Thread {
    scheduler: Scheduler,
    now: Instant,
}

impl Thread {
    /// The clients have finished joining, and the last one is the most senior.
    fn with_clients(count: usize) -> Self {
        Self::with_applicants(count, Applicant::New)
    }

    fn with_applicants(count: usize, applicant: Applicant) -> Self {
        let now = Instant::now();
        let scheduler = Scheduler::new(LinkClock::new(now), now);
        let mut thread = Self { scheduler, now };
        let indexes = Vec::from_iter((0..count).map(|_| thread.scheduler.add_client(false, now)));
        for &index in indexes.iter().rev() {
            thread.scheduler.admit_client(index, applicant, thread.now);
            thread.sleep_for(1);
        }
        thread.sleep_for(2000);
        thread
    }

    fn sleep_for(&mut self, duration_ms: u64) {
        let start = self.now;
        self.now += Duration::from_millis(duration_ms);
        self.scheduler.record_sleep(start, self.now);
    }

    /// Passes time in steps that are too short to be pauses.
    fn work_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            self.scheduler.advance_clock(self.now);
        }
    }

    fn add_arrivals(&mut self, count: usize, is_tls: bool) {
        for _ in 0..count {
            let index = self.scheduler.add_client(is_tls, self.now);
            self.scheduler.schedule_input(index, self.now);
        }
    }

    /// Adds a ClientHello that finds too many first requests to be served like one.
    fn add_queued_hello(&mut self) {
        let index = self.scheduler.add_client(true, self.now);
        self.add_arrivals(MAX_EXPECTED_COUNT, false);
        self.scheduler.schedule_input(index, self.now);
        (1..=MAX_EXPECTED_COUNT)
            .rev()
            .for_each(|offset| self.scheduler.remove_client(index + offset));
    }

    /// The first `count` clients take `busy_percent` of the thread for 8 s.
    fn measure_load(&mut self, count: usize, busy_percent: u64) {
        for _ in 0..80 {
            for index in 0..count {
                self.scheduler.schedule_input(index, self.now);
                let turn = self.scheduler.poll_turn(self.now).unwrap();
                self.now += Duration::from_millis(busy_percent) / count as u32;
                (self.scheduler).finish_turn(turn, TurnReport::default(), self.now);
            }
            self.sleep_for(100 - busy_percent);
            self.scheduler.finish_sample(self.now);
        }
    }

    fn start_round(&mut self, spacing_ms: u64, indexes: &[usize]) {
        let round = Round {
            interval: INTERVAL,
            spacing: Duration::from_millis(spacing_ms),
            max_duration: Duration::from_millis(500),
        };
        self.scheduler.start_round(round, self.now);
        (indexes.iter()).for_each(|&index| self.scheduler.schedule_output(index, self.now));
    }

    fn serve_turn(&mut self, report: TurnReport) -> Option<Turn> {
        let turn = self.scheduler.poll_turn(self.now)?;
        self.scheduler.finish_turn(turn, report, self.now);
        Some(turn)
    }

    fn serve_all(&mut self) -> Vec<usize> {
        std::iter::from_fn(|| Some(self.serve_turn(TurnReport::default())?.index)).collect()
    }
}

#[test]
fn round_follows_the_previous_one_unless_that_waits_for_unprotected_clients() {
    for (delay_count, expected) in [(1.0, [1, 0, 2]), (1.9, [1, 2, 0])] {
        let mut thread = Thread::with_clients(3);
        thread.scheduler.protection.record_delay(delay_count);
        thread.scheduler.finish_sample(thread.now);
        thread.start_round(333, &[0, 2, 1]);
        assert_eq!(thread.serve_turn(LARGE_BODY).unwrap().index, 2);
        thread.work_for(333);
        thread.start_round(333, &[2]);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn round_starts_with_slow_links_and_ends_with_long_reserves() {
    let mut thread = Thread::with_clients(0);
    for (reserve_ms, transfer_ms) in [(300, 0), (100, 0), (300, 900), (0, 0)] {
        let Thread { scheduler, now } = &mut thread;
        let index = scheduler.add_client(false, *now);
        scheduler.admit_client(index, Applicant::New, *now);
        scheduler.set_extra_reserve(index, Duration::from_millis(reserve_ms), *now);
        thread.sleep_for(2000);
        (thread.scheduler).measure_transfer(index, thread.now, || {
            Some(Duration::from_millis(transfer_ms))
        });
    }
    thread.start_round(333, &[0, 1, 2, 3]);
    assert_eq!(thread.serve_all(), [2, 3, 1, 0]);
}

#[test]
fn input_after_a_large_body_overtakes_nobody_but_a_window_update_does() {
    for (has_unsent_body, expected) in [(false, [0, 1]), (true, [1, 0])] {
        let mut thread = Thread::with_clients(2);
        thread.start_round(333, &[0, 1]);
        thread.serve_turn(TurnReport {
            has_unsent_body,
            ..LARGE_BODY
        });
        thread.scheduler.schedule_input(1, thread.now);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn client_that_is_behind_gets_a_further_body_in_the_same_round() {
    for (is_behind, expected) in [(false, [0, 1]), (true, [1, 0])] {
        let mut thread = Thread::with_clients(2);
        thread.start_round(333, &[0, 1]);
        if is_behind {
            thread.scheduler.expect_input(1);
        }
        thread.serve_turn(LARGE_BODY);
        thread.scheduler.schedule_input(1, thread.now);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn arrivals_follow_admitted_clients_and_long_handshake_queue_is_served_newest_first() {
    for (elapsed_ms, expected) in [(300, [0, 3, 1, 2]), (1400, [2, 0, 3, 1])] {
        let mut thread = Thread::with_clients(1);
        thread.add_queued_hello();
        thread.work_for(elapsed_ms);
        thread.add_arrivals(1, true);
        thread.add_arrivals(1, false);
        thread.scheduler.schedule_input(0, thread.now);
        let indexes = std::iter::from_fn(|| {
            let turn = thread.scheduler.poll_turn(thread.now)?;
            thread.now += Duration::from_micros(10);
            (thread.scheduler).finish_turn(turn, TurnReport::default(), thread.now);
            Some(turn.index)
        });
        assert_eq!(Vec::from_iter(indexes), expected);
    }
}

#[test]
fn arrivals_precede_a_round_only_while_that_is_ahead_of_its_pace() {
    for (elapsed_ms, expected) in [(187, [4, 1, 0]), (188, [1, 4, 0])] {
        let mut thread = Thread::with_clients(4);
        thread.start_round(333, &[0, 1, 2, 3]);
        thread.serve_turn(LARGE_BODY);
        thread.serve_turn(LARGE_BODY);
        thread.work_for(elapsed_ms);
        thread.add_arrivals(1, true);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn reaction_to_a_round_precedes_the_next() {
    let mut thread = Thread::with_clients(3);
    thread.start_round(333, &[0]);
    thread.serve_turn(TurnReport::default());
    thread.work_for(333);
    thread.start_round(333, &[1, 2]);
    assert_eq!(thread.serve_turn(LARGE_BODY).unwrap().index, 2);
    thread.work_for(200);
    thread.scheduler.schedule_input(0, thread.now);
    assert_eq!(thread.serve_all(), [0, 1]);
}

#[test]
fn crowd_is_refused_only_if_it_is_new_and_would_exceed_the_limit() {
    for (applicant, arrival_count, is_surge) in [
        (Applicant::New, 1500, true),
        (Applicant::New, 400, false),
        (Applicant::Resuming, 1500, false),
    ] {
        let mut thread = Thread::with_clients(1000);
        thread.measure_load(1000, 25);
        thread.add_arrivals(arrival_count - 1, true);
        for index in 1000..1040 {
            thread.scheduler.admit_client(index, applicant, thread.now);
        }
        thread.add_arrivals(1, true);
        let Thread { scheduler, now } = &mut thread;
        assert_eq!(
            scheduler.admit_client(1040, Applicant::New, *now).is_none(),
            is_surge
        );
        assert!(
            scheduler
                .admit_client(1041, Applicant::Resuming, *now)
                .is_some()
        );
    }
}

#[test]
fn few_costly_connections_leave_room_unless_they_fill_the_thread() {
    for (busy_percent, expected_count) in [(70, 22), (100, 0)] {
        let mut thread = Thread::with_clients(10);
        thread.measure_load(10, busy_percent);
        thread.add_arrivals(40, false);
        let Thread { scheduler, now } = &mut thread;
        let admitted =
            (10..50).filter_map(|index| scheduler.admit_client(index, Applicant::New, *now));
        assert_eq!(admitted.count(), expected_count);
    }
}

#[test]
fn late_client_is_shed_at_its_second_late_turn_or_at_once_if_it_can_move() {
    for (has_spare_server, applicant, waits_ms) in [
        (false, Applicant::New, &[666, 666][..]),
        (false, Applicant::Resuming, &[666, 666]),
        (true, Applicant::New, &[666, 666]),
        (true, Applicant::Resuming, &[666]),
    ] {
        let mut thread = Thread::with_applicants(1, applicant);
        thread.scheduler.has_spare_server = has_spare_server;
        thread.start_round(333, &[0]);
        for &wait_ms in waits_ms {
            assert!(thread.scheduler.get_seniority(0).is_some());
            thread.work_for(wait_ms);
            let turn = thread.serve_turn(TurnReport {
                was_limited: true,
                ..TurnReport::default()
            });
            assert_eq!(turn.unwrap().kind, TurnKind::Minimal);
        }
        assert_eq!(thread.scheduler.count_shed_clients(), 1);
        assert_eq!(
            thread
                .scheduler
                .admit_client(0, Applicant::Resuming, thread.now),
            None
        );
    }
}

#[test]
fn client_that_stays_is_not_told_of_its_next_shedding() {
    let mut thread = Thread::with_applicants(1, Applicant::Resuming);
    thread.scheduler.has_spare_server = true;
    for has_refused in [true, false] {
        thread.start_round(333, &[0]);
        thread.work_for(666);
        if !has_refused {
            // It has nowhere to go, so it is shed only when it is late again.
            thread.serve_turn(TurnReport {
                was_limited: true,
                ..TurnReport::default()
            });
            assert!(thread.scheduler.get_seniority(0).is_some());
            thread.work_for(666);
        }
        let turn = thread.scheduler.poll_turn(thread.now).unwrap();
        assert_eq!(thread.scheduler.get_seniority(0), None);
        assert_eq!(thread.scheduler.needs_refusal(0), has_refused);
        let report = TurnReport {
            has_refused,
            ..TurnReport::default()
        };
        thread.scheduler.finish_turn(turn, report, thread.now);
        thread.sleep_for(2000);
        thread
            .scheduler
            .admit_client(0, Applicant::Resuming, thread.now)
            .unwrap();
    }
}

#[test]
fn response_that_waits_behind_a_full_socket_keeps_the_deadline_of_its_request() {
    let mut thread = Thread::with_clients(1);
    thread.scheduler.schedule_input(0, thread.now);
    thread.work_for(550);
    thread.serve_turn(TurnReport {
        request_count: 1,
        has_unsent_body: true,
        has_unsent_head: true,
        ..LARGE_BODY
    });
    thread.scheduler.schedule_input(0, thread.now);
    thread.work_for(200);
    assert_eq!(
        thread.serve_turn(LARGE_BODY).unwrap().kind,
        TurnKind::Minimal
    );
}

#[test]
fn pause_of_the_thread_makes_nobody_late() {
    let mut thread = Thread::with_clients(1);
    thread.start_round(333, &[0]);
    thread.now += Duration::from_millis(700);
    assert_eq!(
        thread.serve_turn(LARGE_BODY).unwrap().kind,
        TurnKind::Normal
    );
}

#[test]
fn bulk_output_yields_until_its_timeout() {
    for (elapsed_ms, expected) in [(599, (0, TurnKind::Normal)), (600, (1, TurnKind::DueBulk))] {
        let mut thread = Thread::with_clients(2);
        thread.scheduler.schedule_input(1, thread.now);
        thread.serve_turn(TurnReport {
            has_bulk_output: true,
            has_unsent_body: true,
            ..LARGE_BODY
        });
        thread.work_for(elapsed_ms);
        thread.scheduler.schedule_input(0, thread.now);
        let turn = thread.serve_turn(LARGE_BODY).unwrap();
        assert_eq!((turn.index, turn.kind), expected);
    }
}

#[test]
fn senior_client_that_takes_far_more_than_its_share_yields() {
    let mut thread = Thread::with_clients(2);
    thread.start_round(333, &[0, 1]);
    let report = TurnReport {
        sent_bytes: 1 << 20,
        has_more_work: true,
        has_unsent_body: true,
        ..LARGE_BODY
    };
    let position = (0..100).position(|_| thread.serve_turn(report).unwrap().index == 0);
    assert_eq!(position, Some(9));
}

#[test]
fn only_a_client_that_was_promised_nothing_is_evicted() {
    let mut thread = Thread::with_clients(1);
    thread.scheduler.schedule_input(0, thread.now);
    thread.add_queued_hello();
    let expected_index = thread.scheduler.add_client(true, thread.now);
    thread.scheduler.expect_client(expected_index);
    thread.scheduler.schedule_input(expected_index, thread.now);
    assert_eq!(thread.scheduler.find_evictable_client(thread.now), None);
    thread.work_for(400);
    assert_eq!(thread.scheduler.find_evictable_client(thread.now), Some(1));
    thread.scheduler.remove_client(1);
    assert_eq!(thread.scheduler.find_evictable_client(thread.now), None);
}

#[test]
fn round_that_follows_a_late_one_includes_deferred_input() {
    for (spacing_ms, is_input_early, expected) in [
        (333, true, [0, 1]),
        (150, true, [1, 0]),
        (150, false, [1, 0]),
    ] {
        let mut thread = Thread::with_clients(2);
        thread.start_round(333, &[1]);
        thread.serve_turn(LARGE_BODY);
        thread.work_for(150);
        if is_input_early {
            thread.scheduler.schedule_input(1, thread.now);
        }
        thread.start_round(spacing_ms, &[0]);
        thread.scheduler.schedule_input(1, thread.now);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn client_that_is_behind_keeps_its_key_when_a_round_answers_its_reload() {
    for (is_behind, expected) in [(false, [1, 0]), (true, [0, 1])] {
        let mut thread = Thread::with_clients(2);
        thread.start_round(333, &[0]);
        thread.work_for(600);
        if is_behind {
            thread.scheduler.expect_input(0);
        }
        thread.serve_turn(LARGE_BODY);
        thread.work_for(66);
        thread.start_round(333, &[0, 1]);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn new_client_and_its_siblings_load_three_segments_without_deferral() {
    let mut thread = Thread::with_clients(0);
    thread.add_arrivals(3, false);
    let Thread { scheduler, now } = &mut thread;
    let seniority = scheduler.admit_client(0, Applicant::New, *now).unwrap();
    scheduler.admit_client(1, Applicant::Sibling(seniority), *now);
    scheduler.admit_client(2, Applicant::Resuming, *now);
    while thread.serve_turn(LARGE_BODY).is_some() {}
    for (delay_ms, expected) in [(3000, [false, false, true]), (2000, [true; 3])] {
        thread.sleep_for(delay_ms);
        let may_defer = |index| thread.scheduler.may_defer_body(index, thread.now);
        assert_eq!([0, 1, 2].map(may_defer), expected);
    }
}

#[test]
fn full_socket_does_not_postpone_the_timeout_of_bulk_output() {
    let mut thread = Thread::with_clients(2);
    for (has_bulk_output, delay_ms) in [(true, 300), (false, 100), (true, 200)] {
        thread.scheduler.schedule_input(1, thread.now);
        thread.serve_turn(TurnReport {
            has_bulk_output,
            has_unsent_body: true,
            ..LARGE_BODY
        });
        thread.work_for(delay_ms);
    }
    thread.scheduler.schedule_input(0, thread.now);
    let turn = thread.serve_turn(LARGE_BODY).unwrap();
    assert_eq!((turn.index, turn.kind), (1, TurnKind::DueBulk));
}

#[test]
fn shed_client_of_small_bodies_is_established_once_it_has_caught_up() {
    let mut thread = Thread::with_clients(1);
    thread.scheduler.shed_client(0, thread.now);
    thread.sleep_for(2000);
    (thread.scheduler)
        .admit_client(0, Applicant::Resuming, thread.now)
        .unwrap();
    thread.scheduler.expect_input(0);
    for _ in 0..6 {
        thread.scheduler.schedule_input(0, thread.now);
        thread.serve_turn(TurnReport {
            sent_bytes: 5000,
            request_count: 2,
            ..TurnReport::default()
        });
        thread.sleep_for(333);
    }
    assert!(thread.scheduler.clients[0].is_established(thread.now));
}

#[test]
fn reload_that_a_slow_link_has_delayed_waits_less() {
    let mut thread = Thread::with_clients(1);
    thread.scheduler.shed_client(0, thread.now);
    thread.scheduler.schedule_input(0, thread.now);
    thread.serve_turn(LARGE_BODY);
    let turn_time = thread.now;
    thread.sleep_for(300);
    thread.scheduler.schedule_input(0, thread.now);
    let deadline = thread.scheduler.clients[0].compute_deadline();
    assert!(deadline < turn_time + 3 * INTERVAL);
}

#[test]
fn crowd_that_resumes_loses_its_protection_once_it_delays_the_others() {
    for (delay_count, is_protected) in [(1.4, true), (1.6, false)] {
        let mut thread = Thread::with_clients(10);
        thread.add_arrivals(60, false);
        let Thread { scheduler, now } = &mut thread;
        let ranks = Vec::from_iter((10..70).map(|index| {
            scheduler
                .admit_client(index, Applicant::Resuming, *now)
                .unwrap()
                .0
        }));
        scheduler.protection.record_delay(delay_count);
        scheduler.finish_sample(*now);
        assert_eq!(scheduler.protection.is_protected(ranks[0]), is_protected);
        assert!(
            scheduler
                .protection
                .is_protected(scheduler.get_rank(0, *now))
        );
    }
}

#[test]
fn protected_clients_that_are_starved_do_not_raise_the_capacity() {
    let mut thread = Thread::with_clients(40);
    let limits = [(40, 0.0), (10, 2.0)].map(|(served_count, delay_count)| {
        for _ in 0..80 {
            for index in 0..served_count {
                thread.scheduler.schedule_input(39 - index, thread.now);
                let turn = thread.scheduler.poll_turn(thread.now).unwrap();
                thread.now += Duration::from_millis(1);
                (thread.scheduler).finish_turn(
                    turn,
                    TurnReport {
                        request_count: 1,
                        ..TurnReport::default()
                    },
                    thread.now,
                );
            }
            thread.sleep_for(100 - served_count as u64);
            thread.scheduler.protection.record_delay(delay_count);
            thread.scheduler.finish_sample(thread.now);
        }
        thread.scheduler.protection.limit.unwrap()
    });
    assert!(limits[1] < 1.05 * limits[0], "limits={limits:?}");
}
