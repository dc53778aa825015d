//! Connections that carry many clients, and threads whose work is mostly requests.

use super::*;

const SHARED_CLIENT_COUNT: usize = 100;
/// One interval of a connection with [`SHARED_CLIENT_COUNT`] clients of small parts.
const SMALL_PARTS: TurnReport = TurnReport {
    request_count: 4 * SHARED_CLIENT_COUNT,
    ..LARGE_BODY
};

impl Thread {
    /// For 8 s, each of the first `count` connections takes `turn_ms` in every sample, and is behind.
    fn serve_behind(&mut self, count: usize, report: TurnReport, turn_ms: u64) {
        for _ in 0..80 {
            for index in 0..count {
                self.scheduler.schedule_input(index, self.now);
                let turn = self.scheduler.poll_turn(self.now).unwrap();
                (self.scheduler).record_open_requests(index, report.request_count, self.now);
                self.scheduler.expect_input(index);
                self.now += Duration::from_millis(turn_ms);
                self.scheduler.finish_turn(turn, report, self.now);
            }
            self.sleep_for(100 - count as u64 * turn_ms);
            self.scheduler.finish_sample(self.now);
        }
    }

    /// Returns whether a new connection with `open_count` requests is admitted.
    fn apply_for_admission(&mut self, applicant: Applicant, open_count: usize) -> bool {
        let index = self.scheduler.add_client(false, self.now);
        self.scheduler
            .record_open_requests(index, open_count, self.now);
        (self.scheduler.admit_client(index, applicant, self.now)).is_some()
    }
}

#[test]
fn shared_connections_count_for_their_clients_although_some_are_behind() {
    let mut thread = Thread::with_clients(40);
    thread.serve_behind(40, SMALL_PARTS, 2);
    assert_eq!(thread.scheduler.get_load(thread.now).admitted_count, 4000);
    assert!((thread.scheduler.clients.iter()).all(|(_, client)| client.is_established(thread.now)));
    let results = [(); 20].map(|()| thread.apply_for_admission(Applicant::Resuming, 401));
    // They take 80% of the thread, which therefore has room for a quarter more.
    assert!((9..=11).contains(&results.iter().filter(|&&result| result).count()));
}

#[test]
fn saturated_thread_without_established_connections_is_full() {
    for (turn_ms, is_full) in [(1, false), (2, true)] {
        let mut thread = Thread::with_clients(50);
        thread.serve_behind(50, LARGE_BODY, turn_ms);
        assert!(!thread.scheduler.clients[0].is_established(thread.now));
        assert_eq!(thread.apply_for_admission(Applicant::New, 1), !is_full);
    }
}

#[test]
fn input_of_a_shared_connection_is_not_deferred() {
    let mut thread = Thread::with_clients(2);
    thread.scheduler.record_open_requests(1, 400, thread.now);
    thread.start_round(333, &[0, 1]);
    thread.serve_turn(SMALL_PARTS);
    thread.scheduler.schedule_input(1, thread.now);
    assert_eq!(thread.serve_all(), [1, 0]);
}

#[test]
fn shared_connection_beside_single_clients_keeps_its_seniority() {
    let mut thread = Thread::with_clients(400);
    let single_report = TurnReport {
        sent_bytes: 1 << 20,
        ..TurnReport::default()
    };
    for _ in 0..3 {
        thread.start_round(333, &Vec::from_iter(1..400));
        while thread.serve_turn(single_report).is_some() {}
        thread.scheduler.record_open_requests(0, 400, thread.now);
        thread.scheduler.schedule_input(0, thread.now);
        thread.serve_turn(TurnReport {
            sent_bytes: 100 << 20,
            ..single_report
        });
        thread.sleep_for(1000);
        thread.scheduler.finish_sample(thread.now);
    }
    let Scheduler {
        clients, admission, ..
    } = &mut thread.scheduler;
    for (index, is_allowed) in [(0, true), (1, false)] {
        clients[index].usage = 100 << 20;
        assert_eq!(admission.allows_usage(&clients[index]), is_allowed);
    }
}

#[test]
fn shed_connection_is_answered_only_if_that_is_cheaper_than_serving_it() {
    let large_parts = TurnReport {
        sent_bytes: 16_000_000,
        ..SMALL_PARTS
    };
    for (report, is_answered) in [(large_parts, true), (SMALL_PARTS, false)] {
        let mut thread = Thread::with_clients(10);
        thread.serve_behind(10, report, 2);
        thread.scheduler.shed_client(0, thread.now);
        assert_eq!(thread.scheduler.was_shed(0), is_answered);
    }
}

#[test]
fn stop_of_the_thread_during_a_startup_lowers_the_limit() {
    let mut thread = Thread::with_clients(40);
    for _ in 0..80 {
        thread.start_round(333, &Vec::from_iter(0..40));
        while let Some(turn) = thread.scheduler.poll_turn(thread.now) {
            thread.now += Duration::from_micros(500);
            thread.scheduler.finish_turn(turn, LARGE_BODY, thread.now);
        }
        thread.add_arrivals(1, false);
        let turn = thread.scheduler.poll_turn(thread.now).unwrap();
        thread.now += Duration::from_millis(70);
        (thread.scheduler).finish_turn(turn, TurnReport::default(), thread.now);
        thread.scheduler.remove_client(turn.index);
        thread.sleep_for(10);
        thread.scheduler.finish_sample(thread.now);
    }
    let limit = thread.scheduler.get_load(thread.now).admission_limit;
    assert!(limit < Some(50), "limit={limit:?}");
}

#[test]
fn crowd_that_resumes_is_unprotected_while_some_of_it_is_refused() {
    for (connection_count, is_protected) in [(2, true), (20, false)] {
        let mut thread = Thread::with_clients(40);
        thread.serve_behind(40, SMALL_PARTS, 2);
        for _ in 0..connection_count {
            thread.apply_for_admission(Applicant::Resuming, 400);
        }
        // The refused ones alone show the overload.
        (42..40 + connection_count).for_each(|index| thread.scheduler.remove_client(index));
        thread.sleep_for(1);
        thread.scheduler.finish_sample(thread.now);
        let is_index_protected = |index| {
            let rank = thread.scheduler.get_rank(index, thread.now);
            thread.scheduler.protection.is_protected(rank)
        };
        assert_eq!([0, 40].map(is_index_protected), [true, is_protected]);
    }
}

#[test]
fn unprotected_connection_is_shed_at_its_first_late_turn_if_that_costs_as_much_as_a_normal_one() {
    let large_parts = TurnReport {
        sent_bytes: 16_000_000,
        ..SMALL_PARTS
    };
    for (report, expected_count) in [(large_parts, 0), (SMALL_PARTS, 1)] {
        let mut thread = Thread::with_clients(10);
        thread.serve_behind(10, report, 2);
        let rank = thread.scheduler.get_rank(0, thread.now);
        thread.scheduler.protection.exclude_from(rank);
        thread.scheduler.schedule_input(0, thread.now);
        thread.work_for(670);
        assert_eq!(thread.serve_turn(report).unwrap().kind, TurnKind::Minimal);
        assert_eq!(thread.scheduler.count_shed_clients(), expected_count);
    }
}

#[test]
fn few_downloads_that_saturate_the_thread_refuse_nobody() {
    let mut thread = Thread::with_clients(50);
    (2..50).for_each(|index| thread.scheduler.remove_client(index));
    thread.serve_behind(2, LARGE_BODY, 50);
    assert!((0..20).all(|_| thread.apply_for_admission(Applicant::New, 1)));
}

#[test]
fn downloads_on_short_connections_hardly_lower_the_limit() {
    let mut thread = Thread::with_clients(100);
    for count in 0..80 {
        thread.start_round(333, &Vec::from_iter(0..100));
        while let Some(turn) = thread.scheduler.poll_turn(thread.now) {
            thread.now += Duration::from_micros(200);
            thread.scheduler.finish_turn(turn, LARGE_BODY, thread.now);
        }
        if count % 5 == 0 {
            assert!(thread.apply_for_admission(Applicant::Resuming, 1));
        }
        for _ in 0..40 {
            thread.scheduler.schedule_input(100, thread.now);
            let turn = thread.scheduler.poll_turn(thread.now).unwrap();
            thread.now += Duration::from_millis(2);
            thread.scheduler.finish_turn(turn, LARGE_BODY, thread.now);
        }
        if count % 5 == 4 {
            thread.scheduler.remove_client(100);
        }
        thread.scheduler.finish_sample(thread.now);
    }
    // The established clients take a fifth of the thread.
    assert!(thread.scheduler.get_load(thread.now).admission_limit > Some(400));
}

#[test]
fn single_client_beside_proxies_counts_once_after_a_refusal() {
    let mut thread = Thread::with_clients(40);
    thread.serve_behind(40, SMALL_PARTS, 2);
    while thread.apply_for_admission(Applicant::Resuming, 400) {}
    let last_index = thread.scheduler.clients.len();
    (40..last_index).for_each(|index| thread.scheduler.remove_client(index));
    thread.sleep_for(1);
    thread.scheduler.finish_sample(thread.now);
    assert!((0..100).all(|_| thread.apply_for_admission(Applicant::New, 1)));
}

#[test]
fn first_requests_of_a_connection_refuse_no_new_client() {
    let mut thread = Thread::with_clients(50);
    thread.measure_load(50, 30);
    assert!(thread.apply_for_admission(Applicant::Resuming, 500));
    assert!(thread.apply_for_admission(Applicant::New, 1));
    assert!(!thread.apply_for_admission(Applicant::Resuming, 1));
}

#[test]
fn download_with_many_open_requests_cannot_raise_its_own_allowance() {
    let mut thread = Thread::with_clients(41);
    let download_bytes = 100 << 20;
    for _ in 0..3 {
        thread.start_round(333, &Vec::from_iter(1..41));
        while thread.serve_turn(LARGE_BODY).is_some() {}
        thread.scheduler.record_open_requests(0, 200, thread.now);
        thread.scheduler.clients[0].usage = download_bytes;
        thread.sleep_for(1000);
        thread.scheduler.finish_sample(thread.now);
    }
    thread.scheduler.clients[0].usage = download_bytes / 2;
    assert!(!(thread.scheduler.admission).allows_usage(&thread.scheduler.clients[0]));
}
