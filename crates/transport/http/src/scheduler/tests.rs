use super::*;
use crate::Applicant;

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
};

struct Thread {
    scheduler: Scheduler,
    now: Instant,
}

impl Thread {
    /// The clients have finished joining, and the last one is the most senior.
    fn with_clients(count: usize) -> Self {
        let now = Instant::now();
        let scheduler = Scheduler::new(LinkClock::new(now), now);
        let mut thread = Self { scheduler, now };
        let indexes = Vec::from_iter((0..count).map(|_| thread.scheduler.add_client(false, now)));
        for &index in indexes.iter().rev() {
            thread
                .scheduler
                .admit_client(index, Applicant::New, thread.now);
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

    fn start_round(&mut self, max_delay_ms: u64, indexes: &[usize]) {
        let round = Round {
            interval: INTERVAL,
            max_delay: Duration::from_millis(max_delay_ms),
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
fn round_waits_for_the_previous_one_and_then_preempts_it_by_seniority() {
    for (elapsed_ms, expected) in [(99, [1, 0, 2]), (100, [2, 1, 0])] {
        let mut thread = Thread::with_clients(3);
        thread.start_round(0, &[0, 2, 1]);
        assert_eq!(thread.serve_turn(LARGE_BODY).unwrap().index, 2);
        thread.work_for(333);
        thread.start_round(100, &[2]);
        thread.work_for(elapsed_ms);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn input_after_a_large_body_overtakes_nobody_but_a_window_update_does() {
    for (has_unsent_body, expected) in [(false, [0, 1]), (true, [1, 0])] {
        let mut thread = Thread::with_clients(2);
        thread.start_round(0, &[0, 1]);
        thread.serve_turn(TurnReport {
            has_unsent_body,
            ..LARGE_BODY
        });
        thread.scheduler.schedule_input(1, thread.now);
        assert_eq!(thread.serve_all(), expected);
    }
}

#[test]
fn arrivals_follow_admitted_clients_and_long_handshake_queue_is_served_newest_first() {
    let mut thread = Thread::with_clients(1);
    for is_tls in (0..2050).map(|count| count < 2049) {
        let index = thread.scheduler.add_client(is_tls, thread.now);
        thread.scheduler.schedule_input(index, thread.now);
    }
    thread.scheduler.schedule_input(0, thread.now);
    assert_eq!(thread.serve_all()[..5], [0, 2050, 2049, 1, 2]);
}

#[test]
fn surge_of_handshakes_refuses_new_clients_but_not_those_that_resume() {
    let mut thread = Thread::with_clients(0);
    for _ in 0..300 {
        let index = thread.scheduler.add_client(true, thread.now);
        thread.scheduler.schedule_input(index, thread.now);
    }
    thread.serve_all();
    let Thread { scheduler, now } = &mut thread;
    assert_eq!(scheduler.admit_client(0, Applicant::New, *now), None);
    assert!(
        scheduler
            .admit_client(1, Applicant::Resuming, *now)
            .is_some()
    );
    assert!(
        scheduler
            .admit_client(0, Applicant::New, *now + Duration::from_secs(1))
            .is_some()
    );
}

#[test]
fn late_client_is_shed_at_its_second_late_turn_or_at_once_with_a_spare_server() {
    for (has_spare_server, waits_ms) in [(false, &[666, 333][..]), (true, &[500])] {
        let mut thread = Thread::with_clients(1);
        thread.scheduler.has_spare_server = has_spare_server;
        thread.start_round(0, &[0]);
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
    let mut thread = Thread::with_clients(1);
    thread.scheduler.has_spare_server = true;
    for has_refused in [true, false] {
        thread.start_round(0, &[0]);
        thread.work_for(500);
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
fn only_some_clients_of_a_large_shedding_are_retained() {
    let mut thread = Thread::with_clients(1000);
    thread.scheduler.has_spare_server = true;
    thread.start_round(0, &Vec::from_iter(0..500));
    thread.work_for(500);
    thread.serve_all();
    let retained_count = (0..1000)
        .filter(|&index| thread.scheduler.is_retained(index))
        .count();
    assert_eq!(
        (thread.scheduler.count_shed_clients(), retained_count),
        (500, 130)
    );
}

#[test]
fn pause_of_the_thread_makes_nobody_late() {
    let mut thread = Thread::with_clients(1);
    thread.start_round(0, &[0]);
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
    thread.start_round(0, &[0, 1]);
    let report = TurnReport {
        sent_bytes: 1 << 20,
        has_more_work: true,
        has_unsent_body: true,
        ..LARGE_BODY
    };
    let position = (0..100).position(|_| thread.serve_turn(report).unwrap().index == 0);
    assert_eq!(position, Some(9));
}
