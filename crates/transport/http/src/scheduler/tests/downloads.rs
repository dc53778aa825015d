//! Clients that take whatever time they get.

use super::*;

const UNFINISHED_DOWNLOADS: TurnReport = TurnReport {
    sent_bytes: 1 << 20,
    has_more_work: true,
    has_unsent_body: true,
    ..LARGE_BODY
};

#[test]
fn connection_beyond_its_allowance_yields_in_the_next_period_and_takes_no_capacity() {
    let mut thread = Thread::with_clients(40);
    let (downloader_index, mut first_indexes) = (39, Vec::new());
    for _ in 0..40 {
        thread.start_round(333, &Vec::from_iter(0..40));
        for position in 0..100 {
            let turn = thread.scheduler.poll_turn(thread.now).unwrap();
            (thread.scheduler).record_open_requests(downloader_index, 400, thread.now);
            first_indexes.extend((position == 0).then_some(turn.index));
            let (report, duration_us) = match turn.index == downloader_index {
                true => (UNFINISHED_DOWNLOADS, 1300),
                false => (
                    TurnReport {
                        request_count: 1,
                        ..TurnReport::default()
                    },
                    500,
                ),
            };
            thread.now += Duration::from_micros(duration_us);
            thread.scheduler.finish_turn(turn, report, thread.now);
        }
        thread.scheduler.finish_sample(thread.now);
    }
    assert!(!first_indexes[15..].contains(&downloader_index));
    assert!(!thread.scheduler.get_load(thread.now).is_full);
}

#[test]
fn head_that_a_late_turn_cannot_send_gets_no_further_one_at_once() {
    let mut thread = Thread::with_clients(1);
    let report = TurnReport {
        request_count: 1,
        has_unsent_head: true,
        ..UNFINISHED_DOWNLOADS
    };
    thread.scheduler.schedule_input(0, thread.now);
    thread.work_for(500);
    thread.serve_turn(report);
    thread.work_for(250);
    let kinds = [(); 2].map(|()| thread.serve_turn(report).unwrap().kind);
    assert_eq!(kinds, [TurnKind::Minimal, TurnKind::Normal]);
}

#[test]
fn further_connection_starts_no_second_first_load() {
    let mut thread = Thread::with_clients(1);
    thread.sleep_for(3000);
    let Thread { scheduler, now } = &mut thread;
    let (seniority, index) = (
        scheduler.get_seniority(0).unwrap(),
        scheduler.add_client(false, *now),
    );
    scheduler.admit_client(index, Applicant::Sibling(seniority), *now);
    assert!(scheduler.may_defer_body(index, *now));
}
