//! The clock by which origins and gateways order arrivals and deletions.

use super::SourceCommand;
use crate::Sequencer;

/// Two readings of the cluster clock agree if they differ by at most this.
const AGREEMENT_TOLERANCE_US: i64 = 150_000;
/// The log's time must advance in real time for this long, which replayed entries do not.
const MIN_AGREEMENT_US: i64 = 350_000;
/// The leader commits its time once the log's is this old, and a follower at 1.5 times that age.
const MAX_LOG_TIME_AGE_US: i64 = 400_000;
/// A longer step of the log's time is an outage of the origins.
pub(super) const MIN_OUTAGE_US: i64 = 2 * MAX_LOG_TIME_AGE_US;
/// A leader without a clock waits this long for a node that has one.
const SYNCHRONIZATION_TIMEOUT_US: i64 = 1_500_000;

/// Advances with a process's monotonic clock, and is raised to each value that another node sends.
/// So it never goes back, and an event that causally follows another has a later time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterClock {
    offset_us: Option<i64>,
}

impl ClusterClock {
    /// Returns the cluster time at `monotonic_us`, or `None` before the first [`Self::raise`].
    pub fn get_time_us(&self, monotonic_us: i64) -> Option<i64> {
        Some(self.offset_us?.saturating_add(monotonic_us))
    }

    /// Ensures that the cluster time at `monotonic_us` is at least `time_us`.
    pub fn raise(&mut self, monotonic_us: i64, time_us: i64) {
        self.offset_us = (self.offset_us).max(Some(time_us.saturating_sub(monotonic_us)));
    }
}

/// One reading of a process's own clocks.
#[derive(Clone, Copy, Debug)]
pub struct LocalTime {
    pub monotonic_us: i64,
    /// Since the Unix epoch.
    pub wall_us: i64,
}

/// An origin's cluster clock. After a start it takes the time from the log, to which every origin
/// and gateway with a running clock writes. Only if there is none does the leader's wall clock say
/// for how long the cluster was down.
#[derive(Clone, Copy, Debug, Default)]
pub struct OriginClock {
    clock: ClusterClock,
    is_synchronized: bool,
    /// The log's time at the previous reading.
    log_time_us: Option<i64>,
    /// A monotonic time, and the new log time then, with which later ones must agree.
    reference_us: Option<(i64, i64)>,
    leading_since_us: Option<i64>,
}

impl OriginClock {
    /// Returns the cluster time, which is no earlier than the log's, or `None` while it is unknown.
    pub fn read_time_us(&mut self, sequencer: &Sequencer, time: LocalTime) -> Option<i64> {
        let log_time_us = sequencer.get_cluster_time_us();
        self.clock.raise(time.monotonic_us, log_time_us);
        let previous_us = self.log_time_us.replace(log_time_us);
        if !self.is_synchronized && previous_us.is_some_and(|old_us| old_us < log_time_us) {
            let estimate_us = time.wall_us + sequencer.sources.wall_offset_us;
            let agrees = (estimate_us - log_time_us).abs() <= AGREEMENT_TOLERANCE_US;
            self.is_synchronized =
                agrees || self.agrees_with_reference(time.monotonic_us, log_time_us);
            // The log's time is as old as its commit, so a wall clock that agrees is more exact. Otherwise a
            // run that starts just after a deletion at another origin would seem to precede it.
            if agrees {
                self.clock.raise(time.monotonic_us, estimate_us);
            }
        }
        (self.clock.get_time_us(time.monotonic_us)).filter(|_| self.is_synchronized)
    }

    /// Returns the command that keeps the log's time current, if one is due. Call it about every
    /// 50 ms. `is_leader` must be false until the origin has applied the whole log.
    pub fn poll_command(
        &mut self,
        sequencer: &Sequencer,
        time: LocalTime,
        is_leader: bool,
    ) -> Option<SourceCommand> {
        let (log_time_us, offset_us) = (
            sequencer.get_cluster_time_us(),
            sequencer.sources.wall_offset_us,
        );
        self.leading_since_us =
            is_leader.then(|| self.leading_since_us.unwrap_or(time.monotonic_us));
        if self.read_time_us(sequencer, time).is_none()
            && (time.monotonic_us - self.leading_since_us? >= SYNCHRONIZATION_TIMEOUT_US
                || log_time_us == 0)
        {
            (self.clock).raise(time.monotonic_us, time.wall_us + offset_us);
            self.is_synchronized = true;
        }
        let now_us = self.read_time_us(sequencer, time)?;
        let is_due = match is_leader {
            true => {
                now_us - log_time_us >= MAX_LOG_TIME_AGE_US
                    || (now_us - time.wall_us - offset_us).abs() > AGREEMENT_TOLERANCE_US
            }
            false => now_us - log_time_us >= MAX_LOG_TIME_AGE_US * 3 / 2,
        };
        is_due.then_some(SourceCommand::AdvanceClock {
            now_us,
            wall_us: is_leader.then_some(time.wall_us),
        })
    }

    fn agrees_with_reference(&mut self, monotonic_us: i64, log_time_us: i64) -> bool {
        let reference_us = self.reference_us.get_or_insert((monotonic_us, log_time_us));
        let elapsed_us = monotonic_us - reference_us.0;
        if (log_time_us - reference_us.1 - elapsed_us).abs() > AGREEMENT_TOLERANCE_US {
            *reference_us = (monotonic_us, log_time_us);
            return false;
        }
        elapsed_us >= MIN_AGREEMENT_US
    }
}
