//! Limits the speed at which the backlog of an outage is published. No I/O.
//!
//! A live playlist spans 30 s. A burst of that length would move it past the stalled viewers before
//! they have retried. The limit is on arrival times, so input faster than real time is not slowed.

/// A pause in the acknowledgements that counts as an outage.
const MIN_OUTAGE_US: i64 = 3_000_000;
/// This much of a backlog is published at once.
const BURST_US: i64 = 4_000_000;
/// The remainder is published this many times faster than it arrived.
const SPEED_FACTOR: i64 = 4;

#[derive(Default)]
pub(crate) struct Pacer {
    acknowledged_at_us: i64,
    /// The arrival and acknowledgement times of the first part after the latest outage.
    anchor: Option<(i64, i64)>,
}

impl Pacer {
    pub fn record_acknowledgement(&mut self, received_at_us: i64, now_us: i64) {
        if now_us - std::mem::replace(&mut self.acknowledged_at_us, now_us) >= MIN_OUTAGE_US {
            self.anchor = Some((received_at_us, now_us));
        }
    }

    pub fn is_due(&self, received_at_us: i64, now_us: i64) -> bool {
        self.anchor
            .is_none_or(|(first_received_us, resumed_at_us)| {
                received_at_us - first_received_us
                    <= BURST_US + SPEED_FACTOR * (now_us - resumed_at_us)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_of_30_s_is_cleared_in_9_s() {
        const SECOND_US: i64 = 1_000_000;
        let (mut pacer, mut next_s, mut backlogs_s) = (Pacer::default(), 0, Vec::new());
        for now_s in 30..41 {
            while next_s <= now_s && pacer.is_due(next_s * SECOND_US, now_s * SECOND_US) {
                pacer.record_acknowledgement(next_s * SECOND_US, now_s * SECOND_US);
                next_s += 1;
            }
            backlogs_s.push(now_s + 1 - next_s);
        }
        assert_eq!(backlogs_s, [26, 23, 20, 17, 14, 11, 8, 5, 2, 0, 0]);
    }
}
