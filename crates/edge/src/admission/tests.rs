use super::*;

const PART_TARGET: Duration = Duration::from_millis(334);
const SAMPLES_PER_SECOND: usize = 20;
/// With this cost, 1,800 viewers take [`MAX_UTILIZATION`] and 1,600 take [`BUSY_UTILIZATION`].
const UTILIZATION_PER_VIEWER: f64 = 0.0005;
/// The cost of a viewer's first second, as a multiple of that of a later one.
const JOIN_COST_FACTOR: f64 = 4.0;

/// A model of a worker thread, whose viewers all keep requesting.
struct Thread {
    admission: Admission,
    tickets: Vec<Ticket>,
    utilization_per_viewer: f64,
    /// The cost of a key frame, as a multiple of that of a mean part.
    key_frame_factor: f64,
    /// What refused clients take, whatever their number.
    retry_utilization: f64,
    /// The fields that the model does not compute.
    load: Load,
    media_interval: Duration,
    /// The admissions and the established viewers in each sample of the last second.
    window: VecDeque<(u64, u64)>,
    started_at: Instant,
    now: Instant,
}

impl Thread {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            admission: Admission::new(now),
            tickets: Vec::new(),
            utilization_per_viewer: UTILIZATION_PER_VIEWER,
            key_frame_factor: 1.7,
            retry_utilization: 0.0,
            load: Load::default(),
            media_interval: PART_TARGET,
            window: vec![(0, 0); SAMPLES_PER_SECOND].into(),
            started_at: now,
            now,
        }
    }

    /// Returns a thread whose `viewer_count` viewers have played for 10 s.
    fn with_viewers(viewer_count: usize) -> Self {
        let mut thread = Self::new();
        assert_eq!(
            thread.simulate(10, viewer_count / 10) + thread.simulate(10, 0),
            0
        );
        thread
    }

    /// Returns the number of refusals in `seconds` with `arrival_rate` new viewers each.
    fn simulate(&mut self, seconds: usize, arrival_rate: usize) -> usize {
        let sample_count = seconds * SAMPLES_PER_SECOND;
        (0..sample_count)
            .map(|_| self.simulate_sample(arrival_rate / SAMPLES_PER_SECOND))
            .sum()
    }

    fn simulate_sample(&mut self, arrival_count: usize) -> usize {
        let (admission, previous_count) = (&mut self.admission, self.tickets.len());
        self.tickets
            .resize(previous_count + arrival_count, Ticket::default());
        let earlier_admissions = admission.admission_count;
        let results = self
            .tickets
            .iter_mut()
            .map(|ticket| admission.admit_request(ticket, || false));
        let refusal_count = results.filter(|is_admitted| !is_admitted).count();

        self.window.pop_front();
        let new_count = admission.admission_count - earlier_admissions;
        let joining_count = new_count + self.window.iter().map(|sample| sample.0).sum::<u64>();
        let established_count = u64::from(admission.viewer_count()).saturating_sub(joining_count);
        self.window.push_back((new_count, established_count));
        let viewer_samples: u64 = self.window.iter().map(|sample| sample.1).sum();
        let established =
            viewer_samples as f64 / SAMPLES_PER_SECOND as f64 * self.utilization_per_viewer;
        let total =
            established + joining_count as f64 * JOIN_COST_FACTOR * self.utilization_per_viewer;
        let load = Load {
            utilization: (total + self.retry_utilization).min(1.0),
            established_utilization: established.min(1.0),
            queue_delay: PART_TARGET.mul_f64(total * self.key_frame_factor),
            connection_count: self.tickets.len(),
            ..self.load
        };
        self.now += LOAD_WINDOW / SAMPLES_PER_SECOND as u32;
        admission.record_media_interval(self.media_interval);
        admission.handle_load(load, self.started_at, self.now);
        refusal_count
    }

    fn remove_viewers(&mut self, indexes: Range<usize>) {
        for ticket in self.tickets.drain(indexes) {
            self.admission.release_ticket(ticket);
        }
    }

    #[track_caller]
    fn assert_viewer_count(&self, expected: Range<u32>) {
        let count = self.admission.viewer_count();
        assert!(
            expected.contains(&count),
            "{count} viewers, expected {expected:?}"
        );
    }
}

#[test]
fn burst_that_saturates_the_thread_is_admitted_if_its_viewers_will_fit() {
    for established_count in [0, 200, 800] {
        let mut thread = Thread::with_viewers(established_count);
        let arrival_rate = (1560 - established_count) / 2;
        assert_eq!(thread.simulate(1, arrival_rate), 0);
        thread.load.standing_delay = PART_TARGET;
        assert_eq!(thread.simulate(1, arrival_rate), 0);
        assert!(!thread.admission.was_full_recently());
    }
}

#[test]
fn short_sessions_are_not_refused() {
    let mut thread = Thread::with_viewers(400);
    for _ in 0..10 * SAMPLES_PER_SECOND {
        thread.remove_viewers(380..400);
        assert_eq!(thread.simulate_sample(20), 0);
    }
}

#[test]
fn gradual_growth_stops_before_the_thread_saturates() {
    let mut thread = Thread::with_viewers(1400);
    assert_eq!(thread.simulate(19, 20), 0);
    thread.simulate(20, 20);
    thread.assert_viewer_count(1780..1801);
}

#[test]
fn large_key_frames_lower_the_limit_down_to_the_guaranteed_one() {
    // A delay of 2.4 intervals is reached at 1,714 and at 1,200 viewers.
    for (key_frame_factor, expected) in [(2.8, 1630..1715), (4.0, 1580..1620)] {
        let mut thread = Thread::with_viewers(1400);
        thread.key_frame_factor = key_frame_factor;
        thread.simulate(30, 20);
        thread.assert_viewer_count(expected);
    }
}

#[test]
fn thread_that_falls_behind_admits_nobody_although_each_wait_is_short() {
    for (standing_delay_ms, is_full) in [(200, false), (300, true)] {
        let mut thread = Thread::with_viewers(1400);
        thread.simulate(15, 20);
        thread.load.standing_delay = Duration::from_millis(standing_delay_ms);
        thread.simulate_sample(0);
        assert_eq!(thread.admission.is_full(), is_full);
    }
}

#[test]
fn thread_that_stays_late_admits_nobody_although_its_viewers_seem_to_fit() {
    let mut thread = Thread::with_viewers(1000);
    thread.load.standing_delay = PART_TARGET;
    thread.simulate(3, 20);
    thread.assert_viewer_count(1020..1022);
}

#[test]
fn fast_period_of_a_lasting_overload_admits_nobody() {
    let mut thread = Thread::new();
    thread.key_frame_factor = 2.0;
    thread.simulate(20, 200);
    let admitted_count = thread.admission.viewer_count();
    thread.utilization_per_viewer *= 0.9;
    thread.simulate(5, 0);
    assert_eq!(thread.admission.viewer_count(), admitted_count);
}

#[test]
fn waiting_viewers_enter_gradually_when_the_capacity_jumps() {
    let mut thread = Thread::new();
    thread.simulate(20, 200);
    let admitted_count = thread.admission.viewer_count();
    thread.media_interval = 6 * PART_TARGET;
    thread.utilization_per_viewer *= 0.6;
    thread.simulate(2, 0);
    thread.assert_viewer_count(admitted_count + 1..admitted_count * 5 / 4);
}

#[test]
fn overloaded_thread_keeps_its_limit_after_a_pause() {
    let mut thread = Thread::new();
    thread.simulate(20, 200);
    thread.now += Duration::from_secs(2);
    thread.started_at = thread.now;
    thread.simulate(2, 0);
    thread.assert_viewer_count(1600..1820);
}

#[test]
fn returning_viewer_is_never_refused_and_joins_again() {
    let mut thread = Thread::with_viewers(200);
    let mut ticket = thread.tickets.pop().unwrap();
    thread.simulate(7, 0);
    let (admission, admission_count) = (&mut thread.admission, 200);
    admission.restrict_limit(0);
    assert!(!admission.is_viewer(ticket) && admission.admit_request(&mut ticket, || false));
    assert_eq!(ticket.sequence_number, admission_count + 1);
}

#[test]
fn surge_is_recognized_on_a_cold_thread_and_sooner_if_it_consists_of_new_sessions() {
    for (viewer_count, has_new_sessions, expected) in
        [(0, true, 16), (600, false, 16), (600, true, 5)]
    {
        let mut thread = Thread::with_viewers(viewer_count);
        let first_surge_sample = (1..40).find(|count| {
            thread.load.queued_handshake_count = 50 * count;
            if has_new_sessions {
                thread.admission.record_new_session();
            }
            thread.simulate_sample(1);
            thread.admission.is_in_surge()
        });
        assert_eq!(first_surge_sample, Some(expected));
    }
}

#[test]
fn overload_stops_at_capacity_and_ends_when_viewers_leave() {
    let mut thread = Thread::new();
    thread.simulate(20, 200);
    thread.assert_viewer_count(1600..1820);
    assert!(thread.admission.was_full_recently());

    thread.remove_viewers(0..1000);
    thread.simulate(10, 0);
    thread.assert_viewer_count(1400..1820);

    thread.remove_viewers(500..3000);
    assert_eq!(thread.simulate(2, 100), 0);
}

#[test]
fn one_idle_second_of_a_lasting_overload_admits_nobody() {
    let mut thread = Thread::new();
    thread.simulate(20, 200);
    let load = Load {
        utilization: 0.7,
        connection_count: 4000,
        ..Load::default()
    };
    thread
        .admission
        .handle_load(load, thread.started_at, thread.now);
    assert!(thread.admission.is_full());
}

#[test]
fn backlog_that_grows_towards_the_capacity_suspends_admission_until_it_ends() {
    let mut thread = Thread::with_viewers(600);
    for count in 1..=SAMPLES_PER_SECOND {
        thread.load.queued_handshake_count = 50 * count;
        thread.simulate_sample(0);
        assert_eq!(thread.admission.is_in_surge(), count >= 16, "{count}");
    }
    thread.load.queued_handshake_count = 101;
    thread.simulate(2, 100);
    thread.assert_viewer_count(600..601);

    thread.load.queued_handshake_count = 0;
    thread.simulate(1, 0);
    thread.assert_viewer_count(800..801);
}

#[test]
fn backlog_is_no_surge_if_it_is_brief_or_if_its_clients_will_fit() {
    for (queued_handshake_count, sample_count) in [(5000, 10), (1000, 40)] {
        let mut thread = Thread::with_viewers(600);
        thread.load.queued_handshake_count = queued_handshake_count;
        assert!((0..sample_count).all(|_| thread.simulate_sample(1) == 0));
        assert!(!thread.admission.is_in_surge());
    }
}

/// An open bug: the growth of the backlog is extrapolated, although the burst ends.
#[test]
#[should_panic(expected = "a thread with room refused viewers")]
fn burst_that_fits_is_no_surge_while_it_still_grows() {
    let mut thread = Thread::with_viewers(600);
    for sample_count in 1..=20 {
        thread.load.queued_handshake_count = 50 * sample_count;
        assert_eq!(
            thread.simulate_sample(1),
            0,
            "a thread with room refused viewers"
        );
    }
}

#[test]
fn starved_handshakes_are_a_surge_at_any_audience_size() {
    let mut thread = Thread::with_viewers(200);
    thread.load.are_joins_starved = true;
    thread.simulate_sample(0);
    assert_eq!(thread.simulate_sample(1), 1);
}

#[test]
fn full_thread_takes_a_further_connection_of_an_admitted_viewer_until_it_is_shed() {
    let mut admission = Admission::new(Instant::now());
    admission.restrict_limit(0);
    let mut ticket = Ticket::default();
    assert!(!admission.admit_request(&mut ticket, || false));
    assert!(admission.admit_request(&mut ticket, || true));
    admission.shed_viewers(1.0, 0.0);
    assert!(!admission.admit_request(&mut ticket, || true));
}

#[test]
fn shedding_refuses_the_newest_viewers_until_there_is_room() {
    let mut thread = Thread::new();
    thread.simulate(1, 100);
    thread.admission.shed_viewers(0.3, 0.5);
    thread.admission.restrict_limit(0);
    for (index, ticket) in thread.tickets.iter_mut().enumerate() {
        assert_eq!(thread.admission.admit_request(ticket, || false), index < 70);
    }
    thread.simulate(1, 0);
    assert_eq!(thread.admission.viewer_count(), 100);
}

#[test]
fn thread_that_slows_down_sheds_its_newest_viewers_until_the_others_fit() {
    let mut thread = Thread::with_viewers(1600);
    thread.utilization_per_viewer *= 2.0;
    let mut delay_s = 0.0_f64;
    for _ in 0..15 * SAMPLES_PER_SECOND {
        let demand = f64::from(thread.admission.viewer_count()) * thread.utilization_per_viewer;
        delay_s = (delay_s + (1.0 - 1.0 / demand) / SAMPLES_PER_SECOND as f64).max(0.0);
        thread.load.standing_delay = Duration::from_secs_f64(delay_s);
        thread.simulate_sample(0);
    }
    assert_eq!(delay_s, 0.0);
    thread.assert_viewer_count(700..1000);
    let is_viewer = |ticket: &Ticket| thread.admission.is_viewer(*ticket);
    assert!(thread.tickets[..700].iter().all(is_viewer));
}

#[test]
fn saturated_thread_sheds_only_if_its_waits_stay_long() {
    for (sample_count, expected) in [
        (SAMPLES_PER_SECOND, 1600..1601),
        (2 * SAMPLES_PER_SECOND, 1280..1281),
    ] {
        let mut thread = Thread::with_viewers(1600);
        thread.utilization_per_viewer *= 1.3;
        thread.load.live_delay = 4 * PART_TARGET;
        for _ in 0..sample_count {
            thread.simulate_sample(0);
        }
        thread.assert_viewer_count(expected);
    }
}

#[test]
fn thread_with_idle_time_sheds_nobody() {
    let mut thread = Thread::with_viewers(1600);
    thread.load.live_delay = 4 * PART_TARGET;
    for _ in 0..4 {
        thread.load.standing_delay += Duration::from_millis(600);
        assert_eq!(thread.simulate(1, 0), 0);
    }
}

#[test]
fn thread_that_catches_up_after_a_stall_or_a_pause_sheds_nobody() {
    for is_pause in [false, true] {
        let mut thread = Thread::with_viewers(1600);
        if is_pause {
            thread.started_at = thread.now;
        }
        thread.utilization_per_viewer *= 1.3;
        for delay_ms in [2000, 1820, 1880, 1500] {
            thread.load.standing_delay = Duration::from_millis(delay_ms);
            assert_eq!(thread.simulate(1, 0), 0);
        }
    }
}

#[test]
fn one_viewer_of_short_parts_causes_no_shedding() {
    let mut thread = Thread::with_viewers(1600);
    thread.utilization_per_viewer *= 1.3;
    thread.load.live_delay = 2 * PART_TARGET;
    for _ in 0..3 * SAMPLES_PER_SECOND {
        (0..400).for_each(|_| thread.admission.record_media_interval(PART_TARGET));
        thread
            .admission
            .record_media_interval(Duration::from_millis(100));
        assert_eq!(thread.simulate_sample(0), 0);
    }
}

#[test]
fn seek_of_half_the_viewers_does_not_raise_the_capacity() {
    let mut thread = Thread::with_viewers(1600);
    (0..800).for_each(|_| thread.admission.record_seek());
    // The server's mean over the last second omits a growing share of their cost.
    for index in 0..SAMPLES_PER_SECOND {
        let omitted_share = 0.5 * index as f64 / SAMPLES_PER_SECOND as f64;
        thread.utilization_per_viewer = UTILIZATION_PER_VIEWER * (1.0 - omitted_share);
        thread.simulate_sample(0);
    }
    let capacity = thread
        .admission
        .capacity
        .predict_viewer_count(MAX_UTILIZATION);
    assert!((1750.0..1830.0).contains(&capacity), "{capacity}");
}

#[test]
fn retries_that_fill_the_thread_do_not_keep_it_closed() {
    let mut thread = Thread::with_viewers(400);
    (thread.retry_utilization, thread.key_frame_factor) = (1.0, 1.0);
    thread.load.are_joins_starved = true;
    thread.simulate(3, 1000);
    thread.assert_viewer_count(400..500);
    thread.load.are_joins_starved = false;
    thread.simulate(30, 0);
    thread.assert_viewer_count(1150..1300);
}

#[test]
fn idle_connections_are_not_viewers() {
    let mut thread = Thread::new();
    thread.simulate(1, 100);
    let idle_tickets = thread.tickets.split_off(40);
    thread.simulate(7, 0);
    assert_eq!(thread.admission.viewer_count(), 40);
    idle_tickets
        .into_iter()
        .for_each(|ticket| thread.admission.release_ticket(ticket));
    assert_eq!(thread.admission.viewer_count(), 40);
}
