//! Derives a stream's durations from a source, and revises them when its start proves untypical.

use std::collections::BTreeMap;

use livetier_timeline::{Epoch, StreamDefinition, TrackDefinition, TrackKind};

use super::{
    Decision, Inputs, MAX_SEGMENT_US, Planner, TRACK_DISCOVERY_US, mapping::choose_default_audio,
};
use crate::{
    RuleVersion,
    sources::{
        Action, Recording, SegmentRules, Source, SourcePart, StreamLimits,
        publication::{
            FRAME_TOLERANCE_US, Grid, MAX_DROPPED_FRAMES_US, Step, get_next_common_msn,
            get_start_us,
        },
    },
};

const MIN_SEGMENT_US: i64 = 400_000;

/// The durations of a stream whose first run has stopped within its first segment.
const DEFAULT_SEGMENT_US: i64 = 2_000_000;
const DEFAULT_PART_US: i64 = 342_000;
/// After this time without input, a track's first segment is no longer awaited. While other tracks
/// continue, three fifths of it suffice.
const INPUT_TIMEOUT_US: i64 = 5_000_000;
/// An encoder that has marked no segment for this long does not mark its segments.
const MAX_MARK_INTERVAL_US: i64 = 10_000_000;
const MAX_SAMPLED_PARTS: usize = 400;
const MAX_SAMPLED_INTERVALS: usize = 5;
/// The part target rises if this many segments together are listed too short by over [`MAX_UNLISTED_US`].
const MAX_COMPARED_SEGMENTS: usize = 64;
const MAX_UNLISTED_US: i64 = 1_000_000;
/// Up to this many segments, one that does not fit shows that the first was untypically short.
const PROVISIONAL_SEGMENT_COUNT: u64 = 4;

/// The times between a track's recent candidates for a segment boundary.
struct Cadence {
    /// Newest first.
    intervals_us: Vec<i64>,
    /// The candidates are the encoder's segment marks, not all key frames.
    is_marked: bool,
}

impl Cadence {
    fn measure(recording: &Recording) -> Self {
        let is_video = recording.description.kind == TrackKind::Video;
        let parts = recording.parts.iter().rev().take(MAX_SAMPLED_PARTS);
        let end_us = recording.parts.back().map_or(0, |part| part.end_us);
        let is_marked = (parts.clone())
            .take_while(|part| end_us - part.end_us < MAX_MARK_INTERVAL_US)
            .any(|part| part.independent && part.starts_segment);
        let (mut intervals_us, mut later_us) = (Vec::new(), None::<i64>);
        let mut next_us = end_us;
        for part in parts.take_while(|_| is_video || is_marked) {
            // A jump of the timestamps is no part of an interval.
            let jump_us = std::mem::replace(&mut next_us, part.start_us) - part.end_us;
            later_us = later_us.filter(|_| jump_us <= MAX_DROPPED_FRAMES_US);
            if part.independent && (part.starts_segment || !is_marked) {
                match later_us.map(|later_us| later_us - part.start_us) {
                    Some(..MIN_SEGMENT_US) => continue,
                    // Audio segments vary by a frame around the duration that the encoder aims for.
                    Some(time_us) if !is_video => {
                        intervals_us.push((time_us + 50_000) / 100_000 * 100_000)
                    }
                    interval_us => intervals_us.extend(interval_us),
                }
                later_us = Some(part.start_us);
            }
            if intervals_us.len() == MAX_SAMPLED_INTERVALS {
                break;
            }
            later_us = later_us.filter(|_| !part.follows_hole);
        }
        intervals_us.retain(|&interval_us| interval_us <= MAX_SEGMENT_US);
        Self {
            intervals_us,
            is_marked,
        }
    }

    fn get_median_us(&self) -> Option<i64> {
        get_median(self.intervals_us.clone())
    }

    /// Returns the newest interval, if the one before it agrees.
    fn get_steady_us(&self) -> Option<i64> {
        let &[newest_us, previous_us] = self.intervals_us.first_chunk()?;
        ((newest_us - previous_us).abs() <= FRAME_TOLERANCE_US).then_some(newest_us)
    }

    /// Returns the duration of segments. Unmarked intervals are grouped up to `current_us`.
    fn group_intervals(&self, interval_us: i64, current_us: i64) -> i64 {
        match self.is_marked {
            true => interval_us,
            false => interval_us * (current_us * 21 / 20 / interval_us).max(1),
        }
    }
}

impl Inputs<'_> {
    /// Creates the stream for the earliest run whose definition the log has not just refused.
    pub(super) fn plan_creation(&self) -> Option<Action> {
        let sources = self.list_sources_around(0);
        let mut candidates = Vec::from_iter(sources.values());
        candidates.sort_by_key(|source| source.started_at_us);
        let mut actions = candidates.into_iter().map_while(|source| {
            Some(Action::CreateStream {
                definition: self.derive_definition(source, &sources)?,
                epoch: Epoch(self.clocks.random),
            })
        });
        actions.find(|action| !self.is_suspended(None, action))
    }

    /// Returns the definition of a new stream for `source`, or `None` if more input is needed first.
    fn derive_definition(
        &self,
        source: &Source,
        sources: &BTreeMap<&str, &Source>,
    ) -> Option<StreamDefinition> {
        let recordings = || {
            source
                .tracks
                .values()
                .filter(|track| !track.parts.is_empty())
        };
        // A run whose gateways have not returned from an outage gets no further track, and another waits.
        let is_abandoned = !self.is_reconnecting()
            && !self.has_reporting_gateway(source)
            && self.has_successor(source);
        // Another run's segments make it needless to wait for the first of this one.
        let others = sources
            .values()
            .filter(|other| !std::ptr::eq(**other, source));
        let other_us = (others
            .filter_map(|other| measure_segment_duration(other, 0, Cadence::get_steady_us)))
        .max();
        let mut intervals_us = Vec::new();
        for recording in recordings() {
            let (first, last) = recording.parts.front().zip(recording.parts.back())?;
            if !is_abandoned && !self.has_waited(source, first.arrived_at_us, TRACK_DISCOVERY_US) {
                return None;
            }
            if !source.is_leading_track(recording) {
                continue;
            }
            let cadence = Cadence::measure(recording);
            let is_short = match cadence.is_marked || recording.description.kind == TrackKind::Video
            {
                true if recording.has_hole() => {
                    recordings().all(|track| track.is_shorter_than(INPUT_TIMEOUT_US))
                }
                true => recording.is_shorter_than(MAX_SEGMENT_US),
                false => recording.is_shorter_than(DEFAULT_SEGMENT_US),
            };
            let timeout_us = INPUT_TIMEOUT_US.max(2 * self.get_track_interval_us(recording));
            match cadence.get_median_us() {
                None if is_short
                    && !self.has_waited(source, last.arrived_at_us, timeout_us)
                    && source.get_last_arrival_us()
                        < Some(last.arrived_at_us + timeout_us * 3 / 5)
                    && !self.has_successor(source)
                    && other_us.is_none() =>
                {
                    return None;
                }
                interval_us => intervals_us.extend(interval_us),
            }
        }
        let all_recordings = sources.values().flat_map(|other| other.tracks.values());
        let part_us = all_recordings.filter_map(measure_part_duration).max()?;
        // The few fragments of an aborted run must not set limits that the next run exceeds.
        let (segment_us, part_us) = match intervals_us.into_iter().max().or(other_us) {
            Some(interval_us) => (interval_us, part_us),
            None if part_us > DEFAULT_PART_US * 5 / 4
                && recordings().all(|track| track.parts.len() == 1) =>
            {
                (
                    DEFAULT_SEGMENT_US.max(part_us),
                    DEFAULT_SEGMENT_US.max(part_us),
                )
            }
            None => (
                DEFAULT_SEGMENT_US.max(part_us),
                DEFAULT_PART_US.max(part_us),
            ),
        };
        let limits = create_limits(segment_us, part_us);
        let mut tracks =
            Vec::from_iter(
                source
                    .tracks
                    .iter()
                    .map(|(name, recording)| TrackDefinition {
                        name: name.clone(),
                        default: false,
                        ..recording.description.clone()
                    }),
            );
        tracks.sort_by_key(|track| (track.kind != TrackKind::Video, track.name.len()));
        choose_default_audio(&mut tracks);
        Some(StreamDefinition {
            target_duration_s: limits.target_duration_s,
            part_target_s: f64::from(limits.part_target_us) / 1e6,
            window_s: source.settings.window_s,
            segment_duration_us: Some(limits.segment_duration_us),
            tracks,
        })
    }

    /// Whether another source has continued for a while after the last part of `source`.
    fn has_successor(&self, source: &Source) -> bool {
        let end_us = source.get_last_arrival_us().unwrap_or(0) + self.get_interval_us(source);
        (self.entry.arrival_index.last())
            .is_some_and(|(time_us, _)| *time_us > end_us + TRACK_DISCOVERY_US)
    }
}

impl Recording {
    fn is_shorter_than(&self, duration_us: i64) -> bool {
        (self.parts.front().zip(self.parts.back()))
            .is_none_or(|(first, last)| last.end_us - first.start_us < duration_us)
    }
}

impl Planner<'_> {
    /// Returns the rules with which `source` begins.
    pub(super) fn derive_rules(&self, source: &Source) -> SegmentRules {
        let limits = StreamLimits::from(&*self.stream.definition);
        let max_us = self.stream.definition.max_segment_duration_us() as i64;
        let current_us = limits.segment_duration_us.into();
        let duration_us = measure_segment_duration(source, current_us, Cadence::get_steady_us);
        let is_v4 = self.inputs.sequencer.rule_version() >= RuleVersion::V4;
        SegmentRules {
            splits_long_segments: get_next_common_msn(self.stream) >= PROVISIONAL_SEGMENT_COUNT,
            ends_split_segments: is_v4,
            tolerates_overlaps: is_v4,
            ..create_rules(
                source,
                duration_us
                    .filter(|&time_us| time_us <= max_us)
                    .unwrap_or(current_us),
            )
        }
    }

    /// Returns the action that lets the log publish `part`, at which it has stopped.
    pub(super) fn make_room(&self, grid: Grid, part: &SourcePart, step: Step) -> Action {
        let limits = StreamLimits::from(&*self.stream.definition);
        if step == Step::StopAtLongPart {
            let raised = create_limits(limits.segment_duration_us.into(), part.duration_us());
            return Action::SetLimits(raised);
        }
        if grid.publication.anchor.msn >= PROVISIONAL_SEGMENT_COUNT
            || limits.target_duration_s >= 30
        {
            return Action::SetRules(SegmentRules {
                splits_long_segments: true,
                ..grid.publication.rules
            });
        }
        let fragment_s = (part.fragment_duration_us / 1_000_000).min(30);
        Action::SetLimits(StreamLimits {
            target_duration_s: (limits.target_duration_s + 1).max(fragment_s),
            ..limits
        })
    }

    /// Follows the encoder once two consecutive segments or fragments disagree with the limits.
    pub(super) fn plan_limits(&self, grid: Grid, source: &Source) -> Option<Decision> {
        let (rules, limits) = (
            grid.publication.rules,
            StreamLimits::from(&*self.stream.definition),
        );
        let current_us = i64::from(rules.duration_us);
        let segment_us = measure_segment_duration(source, current_us, Cadence::get_steady_us)
            .filter(|time_us| (time_us - current_us).abs() > FRAME_TOLERANCE_US)
            // Without video, the boundaries that the audio has passed are predicted from the current duration.
            .filter(|_| grid.has_attached_video() || !grid.has_video())
            .unwrap_or(current_us);
        // Players hold back three part targets, which must cover the time between two uploads.
        let fragment_us = (source.tracks.values())
            .filter_map(measure_fragment_duration)
            .filter(|&time_us| time_us > 2 * i64::from(limits.part_target_us))
            .chain(measure_unlisted_part_duration(grid, source))
            .max();
        let max_us = self.stream.definition.max_segment_duration_us() as i64;
        let mut required = create_limits(
            segment_us,
            fragment_us.map_or(0, |time_us| time_us.min(segment_us)),
        );
        if segment_us <= max_us && fragment_us.is_none() {
            required.target_duration_s = 0;
        }
        required.target_duration_s = required.target_duration_s.max(limits.target_duration_s);
        required.part_target_us = required.part_target_us.max(limits.part_target_us);
        // A segment that the audio has begun can no longer start the period of the video's new section.
        let mut reports =
            (source.gateways.iter()).filter_map(|name| self.inputs.entry.gateways.get(name));
        let expects_section =
            reports.any(|report| report.has_new_section && self.inputs.is_reporting(report));
        let mut actions =
            Vec::from_iter((required != limits).then_some(Action::SetLimits(required)));
        if segment_us != current_us {
            let splits_long_segments = rules.splits_long_segments;
            actions.push(Action::SetRules(SegmentRules {
                splits_long_segments,
                ends_split_segments: rules.ends_split_segments,
                tolerates_overlaps: rules.tolerates_overlaps,
                ..create_rules(source, segment_us)
            }));
        } else if (rules.awaits_video || expects_section || !rules.follows_scene_cuts)
            && self.inputs.is_running(source)
        {
            let awaits_video = expects_section
                || (rules.awaits_video
                    && (self.state.discontinuity_pending
                        || create_rules(source, segment_us).awaits_video));
            let revised = SegmentRules {
                awaits_video,
                follows_scene_cuts: true,
                ..rules
            };
            actions.extend((revised != rules).then_some(Action::SetRules(revised)));
        }
        Some(actions.into())
    }
}

/// Returns the longest segment duration among the leading tracks, if each of them has one.
fn measure_segment_duration(
    source: &Source,
    current_us: i64,
    get_interval_us: impl Fn(&Cadence) -> Option<i64>,
) -> Option<i64> {
    let recordings = source
        .tracks
        .values()
        .filter(|track| source.is_leading_track(track));
    let durations_us = recordings.map(|recording| {
        let cadence = Cadence::measure(recording);
        Some(cadence.group_intervals(get_interval_us(&cadence)?, current_us))
    });
    durations_us.collect::<Option<Vec<_>>>()?.into_iter().max()
}

/// Returns the longest part of a video track whose segments keep being listed too short: the last two, or
/// several recent ones by much. No part may be listed above the part target, and a frame cannot be cut.
fn measure_unlisted_part_duration(grid: Grid, source: &Source) -> Option<i64> {
    let cursors = grid.publication.cursors.iter();
    let videos = cursors.filter(|(track, _)| grid.is_attached_video(**track));
    let durations_us = videos.filter_map(|(&track, cursor)| {
        let segments = grid.stream.tracks[usize::from(track)].segments().iter();
        let segments = (segments.rev().take(MAX_COMPARED_SEGMENTS))
            .take_while(|segment| segment.header.msn >= grid.publication.first_msn);
        let pairs = segments.clone().zip(segments.skip(1)).enumerate();
        let short_segments = Vec::from_iter(pairs.filter_map(|(age, (next, segment))| {
            let times_us = get_start_us(segment)?..get_start_us(next)?;
            let unlisted_us = times_us.end - times_us.start - i64::from(segment.duration_us);
            let is_short = segment.header.discontinuity_sequence
                == next.header.discontinuity_sequence
                && !segment.is_gap()
                && unlisted_us > FRAME_TOLERANCE_US;
            is_short.then_some((age, unlisted_us, times_us))
        }));
        let unlisted_us: i64 = short_segments.iter().map(|(_, time_us, _)| time_us).sum();
        let &(second_age, ..) = short_segments.get(1)?;
        (second_age == 1 || unlisted_us > MAX_UNLISTED_US).then_some(())?;
        let recording = source.tracks.get(&cursor.source_track)?;
        let parts = short_segments.iter().flat_map(|(.., times_us)| {
            let [start, end] = [times_us.start, times_us.end]
                .map(|time_us| recording.find_index_after(time_us - 1));
            recording.parts.range(start..end.max(start))
        });
        parts.map(SourcePart::duration_us).max()
    });
    let part_target_us = grid.stream.definition.part_target_us() as i64;
    (durations_us.max()).filter(|&time_us| time_us > part_target_us + FRAME_TOLERANCE_US)
}

fn create_rules(source: &Source, duration_us: i64) -> SegmentRules {
    let min_duration_us = (duration_us * 19 / 20)
        .min(duration_us - FRAME_TOLERANCE_US)
        .max(0) as u32;
    let recordings = source
        .tracks
        .values()
        .filter(|track| source.is_leading_track(track));
    let intervals_us =
        Vec::from_iter(recordings.filter_map(|track| Cadence::measure(track).get_steady_us()));
    let (shortest_us, longest_us) = (intervals_us.iter().min(), intervals_us.iter().max());
    let has_common_marks =
        (shortest_us.zip(longest_us)).is_none_or(|(low, high)| high - low < MIN_SEGMENT_US);
    SegmentRules {
        duration_us: duration_us as u32,
        min_duration_us,
        min_marked_duration_us: match has_common_marks {
            true => min_duration_us.min(MIN_SEGMENT_US as u32),
            false => min_duration_us,
        },
        splits_long_segments: false,
        awaits_video: intervals_us.is_empty(),
        follows_scene_cuts: true,
        aligns_renditions: true,
        ends_split_segments: false,
        tolerates_overlaps: false,
    }
}

/// The target duration leaves room for one more audio part, and is at least 2 s so that a short
/// first segment does not limit later ones.
fn create_limits(segment_us: i64, part_us: i64) -> StreamLimits {
    let part_target_us = (part_us.clamp(20_000, MAX_SEGMENT_US) as u32).next_multiple_of(1000);
    let target_duration_s = ((segment_us + 900_000) / 1_000_000).clamp(2, 30) as u32;
    StreamLimits {
        target_duration_s: target_duration_s.max(part_target_us.div_ceil(1_000_000)),
        part_target_us,
        segment_duration_us: segment_us.min(MAX_SEGMENT_US) as u32,
    }
}

/// Returns the duration of the longest part that no long frame has stretched.
fn measure_part_duration(recording: &Recording) -> Option<i64> {
    let parts = recording.parts.iter().take(MAX_SAMPLED_PARTS);
    let median_us = get_median(parts.clone().map(SourcePart::duration_us).collect())?;
    let durations_us = parts.map(
        |part| match part.end_us - part.last_sample.time_us > median_us {
            true => median_us.max(part.last_sample.time_us - part.start_us),
            false => part.duration_us(),
        },
    );
    durations_us.max()
}

/// Returns the duration of the newest fragment, or of the one before it if that is shorter.
fn measure_fragment_duration(recording: &Recording) -> Option<i64> {
    let newest = recording.parts.back()?;
    let start_us = newest.end_us - i64::from(newest.fragment_duration_us);
    let previous =
        recording.get_predecessor(recording.find_index_after(start_us - FRAME_TOLERANCE_US))?;
    Some(
        newest
            .fragment_duration_us
            .min(previous.fragment_duration_us)
            .into(),
    )
}

/// Returns the upper median.
fn get_median(mut values: Vec<i64>) -> Option<i64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
