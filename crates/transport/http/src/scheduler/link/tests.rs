use super::*;

const WRITE_BYTES: u64 = 100_000;
const CPU_RATE: f64 = 1e9;
const MEAN_RATE: f64 = 1e8;

/// Writes as fast as the pacer allows for `duration_s`, and returns the rate of the last second.
/// `read_progress` takes the rate at which the pacer lets writes pass.
fn measure_rate(duration_s: u32, read_progress: impl Fn(f64) -> SocketProgress) -> f64 {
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
        pacer.poll_probes(now, |_| Some(read_progress(rate)));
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
    let rate = measure_rate(10, |rate| create_progress(rate > 2.0 * MEAN_RATE));
    assert!((1.6..2.05).contains(&(rate / MEAN_RATE)), "rate={rate}");
}

#[test]
fn losses_that_outlast_an_overflow_of_a_full_link_do_not_end_the_pacing() {
    let lossy_count = std::cell::Cell::new(0_u32);
    let rate = measure_rate(10, |rate| {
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
    assert_eq!(measure_rate(10, |_| create_progress(true)), CPU_RATE);
}

#[test]
fn clients_that_have_vanished_stop_the_writes_only_briefly() {
    let rate = measure_rate(10, |_| SocketProgress::default());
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
