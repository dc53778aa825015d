//! What the arrival times of parts and the gateways' watermarks say about a source.

use std::cmp::Ordering;

use super::{Inputs, MAX_SEGMENT_US};
use crate::sources::{
    GatewayReport, Recording, Source, continuation::MIN_EPOCH_TIME_US,
    publication::FRAME_TOLERANCE_US,
};

/// After an outage, a gateway may still be waiting for a failed origin for this long.
const RECONNECTION_US: i64 = 3_000_000;
/// A gateway that has not reported for this long is not awaited.
const REPORT_TIMEOUT_US: i64 = 700_000;
/// A gateway whose watermark trails another's by this much is not awaited either, unless its backlog
/// has shrunk within [`DRAIN_TIMEOUT_US`].
pub(super) const STUCK_BACKLOG_US: i64 = 30_000_000;
const DRAIN_TIMEOUT_US: i64 = 15_000_000;
/// The cluster clocks of two gateways differ by less than this.
const CLOCK_TOLERANCE_US: i64 = 100_000;
const MAX_REQUEST_DELAY_US: i64 = 1_000_000;
/// A gateway that was paused reads all waiting requests within this time.
pub(super) const SIMULTANEOUS_US: i64 = 10_000;
/// A run whose timestamps count from 0 has its first sample before this time.
const MAX_FIRST_SAMPLE_US: i64 = 250_000;
const MAX_BURST_PARTS: usize = 128;
/// The requests that show a capture time are sought among this many parts.
const MAX_SEARCHED_PARTS: usize = 1024;
/// A capture time is estimated from the arrivals of this many parts or requests.
const ESTIMATION_PART_COUNT: usize = 16;

impl Inputs<'_> {
    /// Returns the time up to which the gateways have forwarded all that they got of `source`.
    pub(super) fn get_watermark_us(&self, source: &Source) -> i64 {
        let names = source.gateways.iter();
        self.combine_watermarks(names.filter_map(|name| self.entry.gateways.get(name)))
    }

    /// Returns the lowest watermark among the gateways that can be expected to advance theirs.
    pub(super) fn combine_watermarks<'r>(
        &self,
        reports: impl Iterator<Item = &'r GatewayReport> + Clone,
    ) -> i64 {
        let now_us = self.clocks.now_us;
        let get_time_us = |report: &GatewayReport| match report.is_idle {
            true => now_us,
            false => report.complete_at_us,
        };
        let highest_us = reports.clone().map(get_time_us).max().unwrap_or(now_us);
        let awaited = reports.filter(|report| {
            self.is_reporting(report)
                || (self.is_reconnecting()
                    && report.received_at_us >= self.entry.unreachable_at_us - REPORT_TIMEOUT_US)
        });
        let times_us = awaited.map(|report| match report.drain_us {
            Some((time_us, _)) if now_us - time_us <= DRAIN_TIMEOUT_US => get_time_us(report),
            _ => get_time_us(report).max(highest_us - STUCK_BACKLOG_US),
        });
        times_us.min().unwrap_or(highest_us)
    }

    /// Whether the log's time has just stepped, and a gateway of `source` has yet to report whether
    /// its own clock did.
    pub(super) fn awaits_clock_step(&self, source: &Source) -> bool {
        let mut reports = (source.gateways.iter()).filter_map(|name| self.entry.gateways.get(name));
        self.is_reconnecting()
            && reports.any(|report| {
                !report.is_idle
                    && report.received_at_us >= self.entry.unreachable_at_us - REPORT_TIMEOUT_US
                    && report.sent_at_us < self.sequencer.sources.resumed_at_us
            })
    }

    /// Converts the arrival `time_us` of `source` to the clock of the gateways of `other`. The result
    /// is never earlier, since a gateway may not have reported its step yet.
    pub(super) fn convert_arrival(&self, time_us: i64, source: &Source, other: &Source) -> i64 {
        let [step_us, other_step_us] = [source, other].map(|source| {
            let reports = (source.gateways.iter()).filter_map(|name| self.entry.gateways.get(name));
            let steps_us = reports.filter_map(|report| report.clock_step_us);
            let later_us = steps_us.filter(|(from_us, _)| time_us <= *from_us);
            later_us
                .map(|(from_us, to_us)| to_us - from_us)
                .max()
                .unwrap_or(0)
        });
        time_us + (step_us - other_step_us).max(0)
    }

    /// Returns how much too early the recent arrivals of `source` are on the clock of the gateways of `other`.
    pub(super) fn measure_clock_step_us(&self, source: &Source, other: &Source) -> i64 {
        let parts = (source.tracks.values())
            .flat_map(|track| track.parts.iter().rev().take(ESTIMATION_PART_COUNT));
        (parts.map(|part| part.arrived_at_us).min()).map_or(0, |time_us| {
            self.convert_arrival(time_us, source, other) - time_us
        })
    }

    /// Whether a gateway of `source` still sends requests.
    pub(super) fn has_reporting_gateway(&self, source: &Source) -> bool {
        let mut reports = (source.gateways.iter()).filter_map(|name| self.entry.gateways.get(name));
        reports.any(|report| self.is_reporting(report))
    }

    pub(super) fn is_reporting(&self, report: &GatewayReport) -> bool {
        self.clocks.now_us - report.received_at_us <= REPORT_TIMEOUT_US
    }

    /// Whether the origins have only just become reachable for the stream's gateways.
    pub(super) fn is_reconnecting(&self) -> bool {
        self.clocks.now_us - self.entry.reachable_at_us <= RECONNECTION_US
    }

    /// Whether the origins have only just returned, or media that arrived at `time_us` waited out a
    /// partition that has only just ended. A gateway that has never reported the stream may then hold
    /// what precedes it.
    pub(super) fn awaits_unknown_gateway(&self, time_us: i64) -> bool {
        let reachable_at_us = self.entry.reachable_at_us;
        let is_recent = |time_us| self.clocks.now_us - time_us <= REPORT_TIMEOUT_US;
        is_recent(self.sequencer.sources.resumed_at_us)
            || (reachable_at_us - time_us > REPORT_TIMEOUT_US && is_recent(reachable_at_us))
    }

    /// Whether `duration_us` have passed since `time_us` at the gateways of `source`. If they are
    /// silent, the leader's clock decides, after a longer time.
    pub(super) fn has_waited(&self, source: &Source, time_us: i64, duration_us: i64) -> bool {
        self.get_watermark_us(source) - time_us >= duration_us
            || self.clocks.now_us - source.appended_at_us.max(self.entry.reachable_at_us)
                >= 5 * duration_us
    }

    /// Returns the longest expected time between two appends to a track of `source`.
    pub(super) fn get_interval_us(&self, source: &Source) -> i64 {
        let intervals_us = source.tracks.values().map(|track| {
            // The segments of an encoder that has only just started can be longer than the stream's.
            let burst_us = (track.measure_burst_us())
                .filter(|&time_us| time_us > self.max_segment_us && track.list_pauses().len() < 2)
                .map_or(0, |time_us| time_us.min(2 * self.max_segment_us));
            self.get_track_interval_us(track).max(burst_us)
        });
        intervals_us.max().unwrap_or(0)
    }

    /// An encoder may upload a whole segment of short fragments at once. So the interval is the
    /// longest that a recent sample has waited beyond the least delay, or the size of steady bursts.
    pub(super) fn get_track_interval_us(&self, recording: &Recording) -> i64 {
        let end_us = recording.parts.back().map_or(0, |part| part.end_us);
        let parts = (recording.parts.iter().rev())
            .take_while(|part| end_us - part.end_us < 2 * self.max_segment_us);
        let (mut fragment_us, mut longest_us, mut next_us) = (0, 0, end_us);
        let mut least_delay_us = i64::MAX;
        for part in parts {
            if std::mem::replace(&mut next_us, part.start_us) - part.end_us > FRAME_TOLERANCE_US {
                least_delay_us = i64::MAX;
            }
            fragment_us = fragment_us
                .max(part.duration_us())
                .max(part.fragment_duration_us.into());
            least_delay_us = least_delay_us.min(part.arrived_at_us - part.end_us);
            longest_us = longest_us.max(part.arrived_at_us - part.start_us - least_delay_us);
        }
        // Bursts of several segments count if the two latest pauses between them agree.
        let steady_us = (recording.list_pauses().first_chunk())
            .map_or(0, |&[newer_us, older_us]| newer_us.min(older_us));
        (longest_us.min(self.max_segment_us))
            .max(fragment_us)
            .max(steady_us.min(MAX_SEGMENT_US))
    }

    pub(super) fn is_running(&self, source: &Source) -> bool {
        source.get_last_arrival_us()
            >= Some(self.clocks.now_us - self.get_timeout_us(source, source))
    }

    /// Returns how long `source` may be silent before `successor` replaces it.
    pub(super) fn get_timeout_us(&self, source: &Source, successor: &Source) -> i64 {
        self.get_interval_us(source) + successor.get_takeover_delay_us()
    }
}

impl Source {
    pub(super) fn get_first_arrival_us(&self) -> Option<i64> {
        let parts = self.tracks.values().filter_map(|track| track.parts.front());
        parts.map(|part| part.arrived_at_us).min()
    }

    pub(super) fn get_last_arrival_us(&self) -> Option<i64> {
        let parts = self.tracks.values().filter_map(|track| track.parts.back());
        parts.map(|part| part.arrived_at_us).max()
    }

    /// Orders two sources of one named run, which no arrival time needs to show.
    pub(super) fn compare_generations(&self, other: &Self) -> Option<Ordering> {
        Some(self.generation.cmp(&other.generation))
            .filter(|order| order.is_ne() && self.run.is_some() && self.run == other.run)
    }

    /// Whether this source has only late requests from before the step back with which `later` begins.
    pub(super) fn has_stepped_back_to(&self, later: &Self) -> bool {
        self.compare_generations(later) == Some(Ordering::Less)
            && self.find_paced_arrival_us() <= later.get_first_arrival_us()
    }

    /// Whether `later`, which follows a step back, shows that the encoder was still running after `other` had
    /// begun. Either its first request has kept the pace of this source's last, or it extends a steady source.
    pub(super) fn has_stepped_back_during(&self, later: &Self, other: &Self) -> bool {
        let find_paced_us = |(name, recording): (&String, &Recording)| {
            let (last, first) = (
                self.tracks.get(name)?.parts.back()?,
                recording.parts.front()?,
            );
            let expected_us = recording.estimate_start_capture(0);
            let paced_us = ((expected_us - last.arrived_at_us).abs() <= CLOCK_TOLERANCE_US)
                .then_some(first.arrived_at_us);
            let parts = recording.parts.iter().take(MAX_SEARCHED_PARTS);
            let end_us = last.end_us + parts.map(|part| part.duration_us()).sum::<i64>();
            paced_us.max(
                self.measure_steady_delay()
                    .map(|delay_us| end_us + delay_us),
            )
        };
        self.compare_generations(later) == Some(Ordering::Less)
            && other.run != later.run
            && later.tracks.iter().filter_map(find_paced_us).max()
                > Some(other.estimate_first_capture().max(other.started_at_us) + CLOCK_TOLERANCE_US)
    }

    fn estimate_first_capture(&self) -> i64 {
        let recordings = self.tracks.values().filter(|track| !track.parts.is_empty());
        let times_us = recordings.map(|track| track.estimate_capture(0, MAX_SEARCHED_PARTS));
        times_us.min().unwrap_or(0)
    }

    /// Orders two runs of one gateway by the majority of their first requests, their first parts and their last parts,
    /// because any one of those can be late. The last parts break a tie.
    pub(super) fn compare_order(&self, other: &Self) -> Ordering {
        if let Some(order) = self.compare_generations(other) {
            return order;
        }
        if self.gateways.is_disjoint(&other.gateways) {
            return self.started_at_us.cmp(&other.started_at_us);
        }
        let [own_us, other_us] = [self, other].map(|source| {
            [Some(source.started_at_us), source.get_first_arrival_us()]
                .map(Option::unwrap_or_default)
        });
        let differences_us = own_us
            .iter()
            .zip(other_us)
            .map(|(own_us, other_us)| own_us - other_us);
        let votes = differences_us
            .filter(|time_us| time_us.abs() > SIMULTANEOUS_US)
            .map(i64::signum);
        (votes.sum::<i64>().cmp(&0))
            .then_with(|| self.get_last_arrival_us().cmp(&other.get_last_arrival_us()))
    }

    pub(super) fn get_takeover_delay_us(&self) -> i64 {
        i64::from(self.settings.takeover_delay_ms) * 1000
    }

    /// Returns the difference between arrival and decode time on which the latest requests of a track agree.
    fn measure_steady_delay(&self) -> Option<i64> {
        let tracks = Vec::from_iter(
            self.tracks
                .values()
                .map(|track| track.list_delays(self.started_at_us)),
        );
        let all_delays_us = tracks.iter().flatten().copied();
        let steady_delays_us = tracks.iter().filter_map(|delays_us| {
            delays_us.iter().find_map(|&delay_us| {
                let agrees = |other_us: &&i64| (delay_us - **other_us).abs() <= CLOCK_TOLERANCE_US;
                // A slightly lower delay shows that these requests were late. A much lower one shows a
                // pause of the encoder, unless two late requests agree by chance.
                let is_close = |other_us: &i64| delay_us - other_us <= MAX_REQUEST_DELAY_US;
                let has_pause = (all_delays_us.clone()).any(|other_us| !is_close(&other_us));
                (delays_us.iter().filter(agrees).count() >= 2 + usize::from(has_pause))
                    .then(|| all_delays_us.clone().filter(is_close).min())?
            })
        });
        steady_delays_us.min()
    }

    /// Returns the longest pause that the latest four requests of a track have had between each other.
    pub(super) fn measure_regular_pause_us(&self) -> i64 {
        let pauses_us = self.tracks.values().filter_map(|track| {
            let requests = track.list_requests(self.started_at_us);
            let pauses_us = requests
                .first_chunk::<4>()?
                .array_windows()
                .map(|[a, b]| a.0 - b.0);
            let (shortest_us, longest_us) = (pauses_us.clone().min()?, pauses_us.max()?);
            (longest_us - shortest_us <= 2 * CLOCK_TOLERANCE_US).then_some(longest_us)
        });
        pauses_us.max().unwrap_or(0)
    }

    /// Returns the latest arrival that two more requests have followed at about the pace of their media.
    /// The encoder was running then, even if it is too slow or too fast for a steady delay.
    fn find_paced_arrival_us(&self) -> Option<i64> {
        let times_us = self.tracks.values().filter_map(|track| {
            let requests = track.list_requests(self.started_at_us);
            let is_paced = |later: &(i64, i64), earlier: &(i64, i64)| {
                let duration_us = later.1 - earlier.1;
                (later.0 - earlier.0 - duration_us).abs() <= duration_us / 2
            };
            let mut triples = requests.array_windows();
            let [.., oldest] = triples.find(|[a, b, c]| is_paced(a, b) && is_paced(b, c))?;
            Some(oldest.0)
        });
        times_us.max()
    }

    /// Whether the same decode time arrives over `limit_us` later in this run than in `other`, and a
    /// backlog is not the cause.
    pub(super) fn trails_steadily(&self, other: &Source, limit_us: i64) -> bool {
        let other_delays_us = other
            .tracks
            .values()
            .filter_map(|track| track.measure_delay_us(track.parts.len()));
        let Some((own_us, other_us)) = self.measure_steady_delay().zip(other_delays_us.min())
        else {
            return false;
        };
        let [end_us, other_end_us] = [self, other].map(|source| {
            let newest = source
                .tracks
                .values()
                .filter_map(|track| track.parts.back());
            newest.map(|part| part.end_us).max().unwrap_or(0)
        });
        // Far different delays at nearly the same decode time come from a step of the cluster clock.
        let is_clock_step =
            own_us - other_us > 2 * STUCK_BACKLOG_US && other_end_us - end_us <= limit_us;
        own_us - other_us > limit_us && !is_clock_step
    }

    /// Whether all media of this run precedes that of `later` by timestamps from the Unix epoch, and the
    /// starts of both show that their clocks agree within `tolerance_us`.
    pub(super) fn precedes_on_epoch_timeline(&self, later: &Self, tolerance_us: i64) -> bool {
        let [own_us, later_us] = [self, later].map(|source| {
            let (_, recording) = source.find_leading_track()?;
            let (first, last) = recording.parts.front().zip(recording.parts.back())?;
            Some(first.start_us..last.end_us).filter(|_| first.start_us >= MIN_EPOCH_TIME_US)
        });
        own_us.zip(later_us).is_some_and(|(own_us, later_us)| {
            let elapsed_us = later.started_at_us - self.started_at_us;
            own_us.end <= later_us.start
                && (later_us.start - own_us.start - elapsed_us).abs() <= tolerance_us
        })
    }

    /// Whether this run may have begun after `previous` had produced its last sample, as at a restart.
    /// Any request of either run can be late, so only steady arrivals prove an overlap.
    pub(super) fn is_restart_of(&self, previous: &Source) -> bool {
        if let Some(order) = self.compare_generations(previous) {
            return order.is_gt();
        }
        let captured_at_us = self.estimate_first_capture();
        // An encoder can begin with a burst, so only steady arrivals show that its first request was late.
        let is_steady = Some(self.started_at_us) < previous.get_last_arrival_us()
            && self.measure_steady_delay().is_some();
        let started_at_us = self.started_at_us.max(captured_at_us);
        let has_expired_start = self
            .tracks
            .values()
            .any(|track| track.get_removed_us().is_some());
        let began_at_us = if has_expired_start {
            self.started_at_us
        } else if is_steady {
            captured_at_us
        } else {
            started_at_us
        };
        let end_us = (previous.tracks.values())
            .filter_map(|track| Some(track.parts.back()?.end_us))
            .max();
        let steady_at_us = (previous.measure_steady_delay().zip(end_us))
            .map(|(delay_us, end_us)| delay_us + end_us);
        let steady_at_us = steady_at_us.max(previous.find_paced_arrival_us());
        // The requests that were steady may have expired.
        let expired = (previous.tracks.values()).filter_map(|track| track.get_predecessor(0));
        let steady_at_us = steady_at_us.or(expired.map(|part| part.arrived_at_us).max());
        // The request that starts a run can be late too.
        let is_later = started_at_us > previous.started_at_us
            || self.compare_order(previous).is_gt()
            || (started_at_us + MAX_REQUEST_DELAY_US > previous.started_at_us
                && self.get_last_arrival_us() > previous.get_last_arrival_us());
        // Steady requests show that `previous` began no earlier than it seems to have.
        let has_earlier_start = steady_at_us.is_some()
            && self.started_at_us + MAX_REQUEST_DELAY_US < previous.started_at_us;
        let is_later = is_later && !has_earlier_start;
        is_later && Some(began_at_us + CLOCK_TOLERANCE_US) >= steady_at_us
    }
}

impl Recording {
    /// Returns the least difference between arrival and decode time among the last of the first `count` parts.
    fn measure_delay_us(&self, count: usize) -> Option<i64> {
        Some(self.estimate_end_capture(count)? - self.get_predecessor(count)?.end_us)
    }

    /// Returns how much later the newest parts have arrived than those of `other` for the same time.
    pub(super) fn measure_lag_us(&self, other: &Self) -> Option<i64> {
        let count = other.find_index_after(self.parts.back()?.start_us);
        Some(self.measure_delay_us(self.parts.len())? - other.measure_delay_us(count)?)
    }

    /// Lists the two latest pauses between requests, newest first.
    fn list_pauses(&self) -> Vec<i64> {
        let parts = self.parts.iter().rev().take(MAX_BURST_PARTS);
        let pauses_us = (parts.clone().zip(parts.skip(1)))
            .map(|(part, previous)| {
                (
                    part.arrived_at_us - previous.arrived_at_us,
                    part.duration_us(),
                )
            })
            // A late request that has filled a hole is no burst.
            .take_while(|(pause_us, _)| *pause_us >= -CLOCK_TOLERANCE_US)
            .filter_map(|(pause_us, duration_us)| (2 * pause_us > duration_us).then_some(pause_us));
        pauses_us.take(2).collect()
    }

    /// Returns the duration of the parts that have arrived together with the newest.
    fn measure_burst_us(&self) -> Option<i64> {
        let newest = self.parts.back()?;
        let parts = (self.parts.iter().rev().take(MAX_BURST_PARTS))
            .take_while(|part| newest.arrived_at_us - part.arrived_at_us <= CLOCK_TOLERANCE_US);
        Some(parts.map(|part| part.duration_us()).sum())
    }

    /// Estimates when the first sample of the part at `index` would have arrived without any delay.
    pub(super) fn estimate_start_capture(&self, index: usize) -> i64 {
        self.estimate_capture(index, ESTIMATION_PART_COUNT)
    }

    fn estimate_capture(&self, index: usize, part_count: usize) -> i64 {
        let start_us = self.parts[index].start_us;
        let mut end_us = start_us;
        let parts = self.parts.range(index..).take(part_count);
        // A jump of the decode times need not be a pause.
        let parts = parts.take_while(|part| {
            part.start_us - std::mem::replace(&mut end_us, part.end_us) <= FRAME_TOLERANCE_US
        });
        let times_us = parts.map(|part| part.arrived_at_us - (part.end_us - start_us));
        times_us.min().expect("the part at index passes the filter")
    }

    /// Lists the differences between arrival and decode time of the latest requests, newest first.
    fn list_delays(&self, started_at_us: i64) -> Vec<i64> {
        let requests = self.list_requests(started_at_us).into_iter();
        Vec::from_iter(requests.map(|(arrived_at_us, time_us)| arrived_at_us - time_us))
    }

    /// Lists the arrival and the final decode time of the latest requests, newest first. The one that
    /// started the run at `started_at_us` counts too, if the recording has the run's start.
    fn list_requests(&self, started_at_us: i64) -> Vec<(i64, i64)> {
        let start_us = self
            .parts
            .front()
            .map(|part| part.start_us)
            .filter(|start_us| {
                !(MAX_FIRST_SAMPLE_US..MIN_EPOCH_TIME_US).contains(start_us)
                    && self.get_removed_us().is_none()
                    // A gateway that has crashed without the cluster time knows only a lower bound.
                    && self.estimate_capture(0, MAX_SEARCHED_PARTS) - started_at_us <= MAX_REQUEST_DELAY_US
            });
        let spans = (self.parts.iter().rev())
            .map(|part| (part.arrived_at_us, part.start_us, part.end_us))
            .chain(start_us.map(|start_us| (started_at_us, start_us, start_us)))
            .take(MAX_SEARCHED_PARTS);
        // Times before a jump of the timestamps, which took no time, count as if they had jumped too.
        let (mut later, mut offset_us, mut burst_us) = (None, 0, 0);
        let arrivals = spans.map(|(arrived_at_us, start_us, end_us)| {
            if let Some((later_at_us, later_us)) = later.replace((arrived_at_us, start_us)) {
                let (jump_us, pause_us) = (later_us - end_us, later_at_us - arrived_at_us);
                let is_paced = jump_us > MAX_REQUEST_DELAY_US
                    && (pause_us - burst_us).abs() <= CLOCK_TOLERANCE_US;
                if is_paced || jump_us > pause_us.max(0) + MAX_REQUEST_DELAY_US {
                    offset_us += jump_us;
                }
                burst_us *= i64::from(pause_us <= CLOCK_TOLERANCE_US);
            }
            burst_us += end_us - start_us;
            (arrived_at_us, end_us + offset_us)
        });
        // Of the parts that arrived together, only the last one can have been punctual.
        let mut later_us = i64::MAX;
        let requests = arrivals.filter(|&(arrived_at_us, _)| {
            std::mem::replace(&mut later_us, arrived_at_us) - arrived_at_us > CLOCK_TOLERANCE_US
        });
        requests.take(ESTIMATION_PART_COUNT).collect()
    }

    /// Estimates when the end of the first `count` parts was captured. It is too early if the encoder has
    /// just paused without a jump of its decode times.
    pub(super) fn estimate_end_capture(&self, count: usize) -> Option<i64> {
        let end_us = self.get_predecessor(count)?.end_us;
        let parts = self.parts.range(..count).rev().take(ESTIMATION_PART_COUNT);
        parts
            .map(|part| part.arrived_at_us + (end_us - part.end_us))
            .min()
    }
}
