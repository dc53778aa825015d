//! Detects a full link behind a proxy that terminates TCP. The proxy acknowledges the start of every write
//! at once, and then closes the receive windows of nearly all connections together.
//!
//! Clients that all read slowly look the same. But only the queue of a shared link disappears when the
//! writes are paced below the rate at which the sockets drained, so each finding is verified that way.

use std::time::{Duration, Instant};

use crate::socket_progress::SocketProgress;
use crate::table::MAX_SLOT_COUNT;

/// A connection is compared with the others for this long after a large write.
const WRITER_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_SAMPLE_SIZE: usize = 64;
/// A socket is blocked if its receive window was closed for half of a measurement.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(50);
const MIN_BLOCKED_COUNT: usize = 6;
/// This share of blocked sockets suggests a full link, and the lower one refutes it under pacing.
const SUSPECT_SHARE: f64 = 0.75;
const REFUTING_SHARE: f64 = 0.5;
/// Once the link's rate is known, any blocked sockets that take this share of it have filled it.
const FULL_RATE_SHARE: f64 = 0.8;
/// Writes stop for at most this time while the sockets drain, since the finding may be wrong.
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// The verification begins after the pause and a settling time, which is twice the drain time of the
/// sockets within these bounds.
const SETTLING_TIMES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
const VERIFICATION_DURATION: Duration = Duration::from_secs(1);
/// A refuted finding suspends the measurements for this time, and a verified rate is kept for as long.
const FINDING_LIFETIME: Duration = Duration::from_secs(60);
/// The share of the measured rate at which writes are paced during the verification. It then rises slowly,
/// since the sockets hide an excess for a while.
const VERIFICATION_GAIN: f64 = 0.85;
const GAIN_INCREASE_PER_S: f64 = 0.02;

#[derive(Default)]
pub struct BackPressureProbes {
    /// The connection and the time of the last large write, by slot index.
    writes: Vec<Option<(u64, Instant)>>,
    measurement: Option<Measurement>,
    next_time: Option<Instant>,
    link: Option<SharedLink>,
}

/// What the writes must do.
#[derive(Debug, PartialEq)]
pub enum Finding {
    Full { bytes_per_s: f64, pause: Duration },
    Refuted,
}

struct Measurement {
    start_time: Instant,
    sockets: Vec<(u64, SocketProgress)>,
    /// The number of writers for each sampled socket.
    scale: f64,
}

#[derive(Clone, Copy)]
struct SharedLink {
    bytes_per_s: f64,
    verification_end_time: Instant,
}

impl BackPressureProbes {
    pub fn record_write(&mut self, connection_id: u64, now: Instant) {
        let index = connection_id as usize % MAX_SLOT_COUNT;
        if self.writes.len() <= index {
            self.writes.resize(index + 1, None);
        }
        self.writes[index] = Some((connection_id, now));
    }

    /// Returns the highest pacing rate that the last finding allows.
    pub fn get_max_rate(&self, now: Instant) -> Option<f64> {
        self.link.map(|link| {
            let age_s = (now - link.verification_end_time).as_secs_f64();
            (VERIFICATION_GAIN + GAIN_INCREASE_PER_S * age_s) * link.bytes_per_s
        })
    }

    /// Sockets that drain slower than `min_bytes_per_s` together have lost their path, and prove nothing.
    pub fn poll_probes(
        &mut self,
        min_bytes_per_s: f64,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) -> Option<Finding> {
        if Some(now) < self.next_time {
            return None;
        }
        self.next_time = Some(now + MEASUREMENT_DURATION);
        (self.link).take_if(|link| now >= link.verification_end_time + FINDING_LIFETIME);
        let finding = (self.measurement.take()).and_then(|measurement| {
            self.finish_measurement(measurement, min_bytes_per_s, now, &read_progress)
        });
        if finding.is_none() {
            self.measurement = self.start_measurement(now, read_progress);
        }
        finding
    }

    /// Returns when the current measurement ends.
    pub fn get_wake_time(&self) -> Option<Instant> {
        self.measurement.as_ref().and(self.next_time)
    }

    /// Returns `None` if too few sockets hold output.
    fn start_measurement(
        &self,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) -> Option<Measurement> {
        let min_time = now - WRITER_TIMEOUT;
        let writes = self.writes.iter().flatten();
        let ids = Vec::from_iter(writes.filter_map(|&(id, time)| (time > min_time).then_some(id)));
        let sample_size = ids.len().min(MAX_SAMPLE_SIZE);
        let min_count = match self.link {
            Some(_) => MIN_BLOCKED_COUNT,
            None => MIN_BLOCKED_COUNT.max((SUSPECT_SHARE * sample_size as f64) as usize),
        };
        let mut spare_count = sample_size.checked_sub(min_count)?;
        let mut sockets = Vec::new();
        for id in (0..sample_size).map(|count| ids[count * ids.len() / sample_size]) {
            let progress = read_progress(id);
            if progress.is_none_or(|progress| progress.written_bytes == progress.acknowledged_bytes)
            {
                spare_count = spare_count.checked_sub(1)?;
            }
            sockets.extend(progress.map(|progress| (id, progress)));
        }
        Some(Measurement {
            start_time: now,
            scale: ids.len() as f64 / sample_size as f64,
            sockets,
        })
    }

    fn finish_measurement(
        &mut self,
        measurement: Measurement,
        min_bytes_per_s: f64,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) -> Option<Finding> {
        let elapsed = now - measurement.start_time;
        let (mut blocked_count, mut blocked_bytes, mut drained_bytes, mut queued_bytes) =
            (0, 0, 0, 0);
        for (id, before) in &measurement.sockets {
            let after = read_progress(*id).unwrap_or(*before);
            let byte_count = after.acknowledged_bytes - before.acknowledged_bytes;
            if after
                .window_limited_time
                .saturating_sub(before.window_limited_time)
                >= elapsed / 2
            {
                blocked_count += 1;
                blocked_bytes += byte_count;
            }
            drained_bytes += byte_count;
            queued_bytes += after.written_bytes - after.acknowledged_bytes;
        }
        let to_rate =
            |byte_count: u64| measurement.scale * byte_count as f64 / elapsed.as_secs_f64();
        let blocked_share = blocked_count as f64 / measurement.sockets.len() as f64;
        // The proxy's buffers can inflate a measurement, but a link that is full carries less than the pace.
        let bytes_per_s =
            to_rate(drained_bytes).min(self.get_max_rate(now).unwrap_or(f64::INFINITY));
        let is_full = match self.link {
            _ if blocked_count < MIN_BLOCKED_COUNT || bytes_per_s <= min_bytes_per_s => false,
            Some(link) if now < link.verification_end_time => {
                return (blocked_share >= REFUTING_SHARE).then(|| {
                    (self.link, self.next_time) = (None, Some(now + FINDING_LIFETIME));
                    Finding::Refuted
                });
            }
            Some(link) if to_rate(blocked_bytes) >= FULL_RATE_SHARE * link.bytes_per_s => true,
            _ => blocked_share >= SUSPECT_SHARE,
        };
        is_full.then(|| {
            let drain_time =
                Duration::from_secs_f64(measurement.scale * queued_bytes as f64 / bytes_per_s);
            let pause = drain_time.min(MAX_PAUSE);
            let settling_time = (2 * drain_time).clamp(SETTLING_TIMES[0], SETTLING_TIMES[1]);
            self.next_time = Some(now + pause + settling_time);
            self.link = Some(SharedLink {
                bytes_per_s,
                verification_end_time: now + pause + settling_time + VERIFICATION_DURATION,
            });
            Finding::Full {
                bytes_per_s: VERIFICATION_GAIN * bytes_per_s,
                pause,
            }
        })
    }
}
