use super::*;

const WRITE_BYTES: u64 = 100_000;
const CPU_RATE: f64 = 1e9;
const MEAN_RATE: f64 = 1e8;

/// Writes as fast as the pacer allows for `duration_s`, and returns the rate of the last second.
/// `read_progress` takes the rate at which the pacer lets writes pass, and the elapsed time.
fn measure_rate(duration_s: u32, read_progress: impl Fn(f64, Duration) -> SocketProgress) -> f64 {
    let (start, mut sent_bytes) = (Instant::now(), 0);
    let mut pacer = LinkPacer::new(LinkClock::new(start), start);
    let step = Duration::from_secs_f64(WRITE_BYTES as f64 / CPU_RATE);
    for count in 0..duration_s * 10_000 {
        let now = start + step * count;
        let rate = pacer.limit_estimate(CPU_RATE);
        if count % 1000 == 0 {
            pacer.finish_sample(
                WriteRates {
                    mean_rate: MEAN_RATE,
                    busy_rate: rate,
                },
                now,
            );
        }
        pacer.poll_probes(now, |_| Some(read_progress(rate, now - start)));
        if pacer.get_resume_time(now).is_none() {
            pacer.record_write(WRITE_BYTES, now);
            let progress = SocketProgress {
                written_bytes: WRITE_BYTES,
                ..SocketProgress::default()
            };
            pacer.probe_write(0, WRITE_BYTES, now, || Some(progress));
            sent_bytes += u64::from(count / 10_000 == duration_s - 1) * WRITE_BYTES;
        }
    }
    sent_bytes as f64
}

fn create_progress(is_lossy: bool) -> SocketProgress {
    SocketProgress {
        acknowledged_bytes: WRITE_BYTES,
        retransmitted_bytes: u64::from(is_lossy) * WRITE_BYTES / 10,
        ..SocketProgress::default()
    }
}

#[test]
fn overflows_lower_the_rate_to_that_of_the_link() {
    let rate = measure_rate(10, |rate, _| create_progress(rate > 2.0 * MEAN_RATE));
    assert!((1.6..2.05).contains(&(rate / MEAN_RATE)), "rate={rate}");
}

#[test]
fn losses_that_outlast_an_overflow_of_a_full_link_do_not_end_the_pacing() {
    let lossy_count = std::cell::Cell::new(0_u32);
    let rate = measure_rate(10, |rate, _| {
        let is_overflow = rate > 1.05 * MEAN_RATE;
        lossy_count.set(if is_overflow {
            100
        } else {
            lossy_count.get().saturating_sub(1)
        });
        create_progress(lossy_count.get() > 0)
    });
    assert!(rate < 1.1 * MEAN_RATE, "rate={rate}");
}

#[test]
fn losses_that_pacing_does_not_end_leave_the_rate_unlimited() {
    assert_eq!(measure_rate(10, |_, _| create_progress(true)), CPU_RATE);
}

#[test]
fn losses_in_the_largest_rounds_alone_never_pace_below_the_mean_rate() {
    let rate = measure_rate(40, |rate, elapsed| {
        assert!(rate > MEAN_RATE, "rate={rate}, elapsed={elapsed:?}");
        create_progress(elapsed.as_millis() % 2000 < 60)
    });
    assert_eq!(rate, CPU_RATE);
}

#[test]
fn clients_that_have_vanished_stop_the_writes_only_briefly() {
    let rate = measure_rate(10, |_, _| SocketProgress::default());
    assert!(rate > 0.85 * CPU_RATE, "rate={rate}");
}

#[test]
fn threads_share_a_configured_rate() {
    let now = Instant::now();
    let clock = LinkClock::new(now);
    let resume_times = [0, 1].map(|_| {
        let mut pacer = LinkPacer::new(clock.clone(), now);
        pacer.set_rate(Some(1e6));
        pacer.record_write(250_000, now);
        (pacer.get_resume_time(now).unwrap() - now).as_millis()
    });
    assert_eq!(resume_times, [250, 500]);
}

/// Sockets behind a proxy, whose output waits for a shared link or for the clients' own.
struct Proxy {
    sockets: Vec<SocketProgress>,
    shared_bytes_per_s: f64,
    own_bytes_per_s: f64,
}

impl Proxy {
    const STEP: Duration = Duration::from_millis(1);

    /// Writes [`WRITE_BYTES`] to each socket three times a second, for 8 s. Returns the final estimate,
    /// and the longest time for which the pacer held back the first write of a round.
    fn run(mut self) -> (Option<f64>, Duration) {
        let start = Instant::now();
        let mut pacer = LinkPacer::new(LinkClock::new(start), start);
        let mean_rate = (3 * WRITE_BYTES * self.sockets.len() as u64) as f64;
        let (mut next_index, mut max_delay) = (0, Duration::ZERO);
        for count in 0..8000 {
            let now = start + Self::STEP * count;
            if count % 100 == 0 {
                let mean_rate = mean_rate.min(self.shared_bytes_per_s);
                pacer.finish_sample(
                    WriteRates {
                        mean_rate,
                        busy_rate: CPU_RATE,
                    },
                    now,
                );
            }
            next_index *= usize::from(count % 333 != 0);
            pacer.poll_probes(now, |id| Some(self.sockets[id as usize]));
            while next_index < self.sockets.len() && pacer.get_resume_time(now).is_none() {
                if next_index == 0 {
                    max_delay = max_delay.max(Self::STEP * (count % 333));
                }
                let socket = &mut self.sockets[next_index];
                socket.written_bytes += WRITE_BYTES;
                pacer.record_write(WRITE_BYTES, now);
                pacer.probe_write(next_index as u64, WRITE_BYTES, now, || None);
                next_index += 1;
            }
            self.drain_sockets();
        }
        (pacer.estimated_bytes_per_s, max_delay)
    }

    fn drain_sockets(&mut self) {
        let is_blocked =
            |socket: &&mut SocketProgress| socket.written_bytes > socket.acknowledged_bytes;
        let blocked_sockets = Vec::from_iter(self.sockets.iter_mut().filter(is_blocked));
        let rate =
            (self.shared_bytes_per_s / blocked_sockets.len() as f64).min(self.own_bytes_per_s);
        for socket in blocked_sockets {
            let byte_count = (rate * Self::STEP.as_secs_f64()) as u64;
            socket.acknowledged_bytes =
                (socket.acknowledged_bytes + byte_count).min(socket.written_bytes);
            socket.window_limited_time += Self::STEP;
        }
    }
}

#[test]
fn back_pressure_of_a_shared_link_reveals_its_rate() {
    for shared_bytes_per_s in [2e7, 4e7, 7e7] {
        let proxy = Proxy {
            sockets: vec![SocketProgress::default(); 100],
            shared_bytes_per_s,
            own_bytes_per_s: f64::INFINITY,
        };
        let share = proxy.run().0.unwrap() / shared_bytes_per_s;
        assert!(
            (0.8..1.15).contains(&share),
            "share={share}, shared_bytes_per_s={shared_bytes_per_s}"
        );
    }
}

#[test]
fn back_pressure_of_the_clients_own_links_leaves_the_rate_unlimited() {
    for own_bytes_per_s in [3.3e5, 4e5, 6e5, 1e6, 1.5e6] {
        let proxy = Proxy {
            sockets: vec![SocketProgress::default(); 100],
            shared_bytes_per_s: f64::INFINITY,
            own_bytes_per_s,
        };
        let (estimate, max_delay) = proxy.run();
        assert_eq!(estimate, None, "own_bytes_per_s={own_bytes_per_s}");
        assert!(max_delay < Duration::from_millis(200));
    }
}
