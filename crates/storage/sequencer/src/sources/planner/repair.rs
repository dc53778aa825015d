//! Resumes the selected source's tracks after holes, and declares gaps in those that are silent.

use std::collections::BTreeMap;

use livetier_timeline::{TrackId, TrackKind};

use super::{Decision, Planner, TRACK_DISCOVERY_US, rejoin::Rejoin};
use crate::sources::{
    Action, Recording, Source, SourcePart,
    publication::{Cursor, FRAME_TOLERANCE_US, Grid, Step, get_next_common_msn, get_next_msn},
};

/// A track gets gaps when the others have continued without it for this long, and for three target
/// durations.
pub(super) const MIN_SILENCE_US: i64 = 6_000_000;
/// A segment becomes a gap only this long after another track's has arrived.
const GAP_DELAY_US: i64 = 200_000;
/// A track that trails by this many segments gets gaps, although it is not silent.
const MAX_TRAILING_SEGMENTS: u64 = 30;
/// A period's audio may start this long before its video, and a run's first audio this long.
pub(super) const AUDIO_TOLERANCE_US: i64 = 100_000;
const MAX_AUDIO_LEAD_US: i64 = 400_000;
/// An audio segment ends within this distance of the video's.
const BOUNDARY_TOLERANCE_US: i64 = 250_000;
const MAX_SEARCHED_PARTS: usize = 2000;

type MappedTracks<'a> = BTreeMap<TrackId, (&'a str, &'a Recording)>;

impl Planner<'_> {
    pub(super) fn plan_repairs(&self, grid: Grid, source: &Source) -> Option<Decision> {
        let next_msn = get_next_common_msn(self.stream);
        let tracks = self.list_mapped_tracks(source, Some(grid.publication));
        let has_earlier_media = |(&track, (_, recording)): (&TrackId, &(&str, &Recording))| {
            (self.find_resumption(grid, track, recording)).is_some_and(|(_, msn)| msn < next_msn)
        };
        if next_msn > grid.publication.first_msn
            && (grid.publication.cursors.values()).all(|cursor| !cursor.is_attached)
            && !tracks.iter().any(has_earlier_media)
        {
            return self.plan_selection(&|_| true);
        }
        // Whether one track or all have a hole is known only once each has been detached at its own.
        let (mut breaks, mut decision) = (Decision::default(), Decision::default());
        let mut ids = Vec::from_iter(self.stream.definition.media_track_ids());
        ids.sort_by_key(|&track| grid.get_kind(track) != TrackKind::Video);
        for track in ids {
            let mapped = tracks.get(&track).copied();
            match grid.find_next_step(track, source) {
                Some((_, Step::Continue | Step::BeginSegment)) => {}
                Some((part, Step::StopAtBreak))
                    if self.awaits_copy(source, &part)
                        || self.awaits_copied_source(grid, track, source, &part) => {}
                Some((part, Step::StopAtBreak)) => match self
                    .find_rejoin(grid, track, source, &part)
                {
                    Rejoin::Now(action) => breaks.push_action(track, *action),
                    Rejoin::Later => {}
                    Rejoin::Never => {
                        breaks.push_action(track, self.detach_at_break(grid, track, source, &part));
                    }
                },
                Some((part, Step::StopAtBoundary)) => {
                    let action = release_track(grid, track);
                    if (self.inputs).has_waited(source, part.arrived_at_us, TRACK_DISCOVERY_US)
                        && !self.is_suspended(&action)
                    {
                        // The track may wait for video whose break puts a discontinuity at this boundary.
                        return self.filter_decision(breaks).or(Some(action.into()));
                    }
                }
                Some((part, step)) => {
                    let action = self.make_room(grid, &part, step);
                    if !self.is_suspended(&action) {
                        return Some(action.into());
                    }
                    // The part would hold back every track.
                    let action = Action::Detach {
                        track: self.get_track_name(track),
                        has_discontinuity: true,
                    };
                    breaks.push_action(track, action);
                }
                None if self.is_abandoned(grid, track, source, mapped.map(|(name, _)| name)) => {
                    let action = Action::Detach {
                        track: self.get_track_name(track),
                        has_discontinuity: false,
                    };
                    breaks.push_action(track, action);
                }
                None => {
                    let is_resumed = mapped.is_some_and(|(name, _)| {
                        self.resume_track(grid, track, source, name, &mut decision)
                    });
                    if !is_resumed {
                        self.insert_gaps(grid, track, source, &tracks, &mut decision);
                    }
                }
            }
        }
        (self.filter_decision(breaks))
            .or_else(|| self.filter_decision(decision))
            .or_else(|| self.plan_new_period(grid, source, &tracks))
    }

    /// Whether `track` is still attached to a track of an earlier source, which `source` calls `name` or lacks.
    fn is_abandoned(
        &self,
        grid: Grid,
        track: TrackId,
        source: &Source,
        name: Option<&str>,
    ) -> bool {
        let cursor = grid.publication.cursors.get(&track);
        cursor
            .filter(|cursor| cursor.is_attached)
            .is_some_and(|cursor| match name {
                Some(name) => cursor.source_track != name,
                // The other renditions could resume only at the boundaries of this one.
                None => {
                    let first_at_us = source.get_first_arrival_us().unwrap_or(0);
                    source.tracks.contains_key(&cursor.source_track)
                        || (grid.get_kind(track) == TrackKind::Video
                            && !cursor.is_inherited
                            && source.find_leading_video().is_some()
                            && self
                                .inputs
                                .has_waited(source, first_at_us, TRACK_DISCOVERY_US))
                }
            })
    }

    /// Whether another gateway of the run may still deliver what is missing before `part`.
    fn awaits_copy(&self, source: &Source, part: &SourcePart) -> bool {
        let is_forwarding = source.gateways.len() > 1
            && (self.inputs.get_watermark_us(source) < part.arrived_at_us
                || !(self.inputs).has_waited(source, part.arrived_at_us, GAP_DELAY_US));
        // After a recovery, the log may not know yet which gateways have the run.
        let reports = self.inputs.entry.gateways.values();
        let is_returning = self.inputs.is_reconnecting()
            && reports.len() > 1
            && self.inputs.combine_watermarks(reports) < part.arrived_at_us;
        part.follows_hole
            && (is_forwarding
                || is_returning
                || self.inputs.awaits_unknown_gateway(part.arrived_at_us))
    }

    /// Gaps can declare only whole segments, and no change of section.
    fn detach_at_break(
        &self,
        grid: Grid,
        track: TrackId,
        source: &Source,
        part: &SourcePart,
    ) -> Action {
        let cursor = &grid.publication.cursors[&track];
        let recording = &source.tracks[&cursor.source_track];
        let next_msn = get_next_msn(self.stream, track);
        let tolerance_us = get_tolerance_us(grid.get_kind(track));
        let is_at_boundary =
            |time_us: i64, msn| (time_us - grid.get_boundary(msn)).abs() <= tolerance_us;
        let msn = find_msn(grid, part.start_us + tolerance_us, next_msn);
        let is_continuous = cursor
            .find_next_part(recording)
            .is_some_and(|(_, is_continuous)| is_continuous);
        let has_whole_segments = is_at_boundary(cursor.last.end_us, next_msn)
            && (is_at_boundary(part.start_us, msn) || (!part.independent && !is_continuous))
            && (msn > next_msn || !part.independent);
        Action::Detach {
            track: self.get_track_name(track),
            has_discontinuity: !has_whole_segments || part.section != cursor.last.section,
        }
    }

    /// Returns whether the track has a part with which it can resume, now or later.
    fn resume_track(
        &self,
        grid: Grid,
        track: TrackId,
        source: &Source,
        source_track: &str,
        decision: &mut Decision,
    ) -> bool {
        let recording = &source.tracks[source_track];
        let Some((part, msn)) = self.find_resumption(grid, track, recording) else {
            return false;
        };
        let next_msn = get_next_msn(self.stream, track);
        if msn > next_msn.max(self.get_gap_limit(grid, grid.get_kind(track))) {
            return false;
        }
        // The other tracks may have the same hole in a backlog, or be about to be detached at it.
        let awaits_earlier_copy = |&other: &TrackId| {
            matches!(grid.find_next_step(other, source), Some((next, Step::StopAtBreak))
                if next.start_us < part.start_us && self.awaits_copy(source, &next))
        };
        if next_msn > grid.publication.first_msn
            && (self.inputs.get_watermark_us(source) < part.arrived_at_us
                || grid.publication.cursors.keys().any(awaits_earlier_copy))
        {
            return true;
        }
        // Beyond a hole in all tracks, audio that would overfill the video's first segment waits
        // for a period in which it has its own.
        let room_us = self.inputs.max_segment_us - i64::from(grid.publication.rules.duration_us);
        if grid.get_kind(track) == TrackKind::Audio
            && grid.get_boundary(msn) - part.start_us > room_us
            && self.is_video_behind(grid, part.start_us)
        {
            return false;
        }
        if grid.is_too_long(part) {
            decision.push_action(track, self.make_room(grid, part, Step::StopAtLongPart));
        }
        if recording
            .parts
            .back()
            .is_some_and(|newest| newest.section == part.section)
        {
            decision
                .actions
                .extend(self.correct_description(track, recording));
        }
        let action = Action::Attach {
            track: self.get_track_name(track),
            source_track: source_track.into(),
            start_us: part.start_us,
            msn,
        };
        decision.push_action(track, action);
        true
    }

    /// Whether the newest segment has video, and none of that has passed `time_us`.
    fn is_video_behind(&self, grid: Grid, time_us: i64) -> bool {
        let msn = get_next_common_msn(self.stream).saturating_sub(1);
        let mut cursors = grid.publication.cursors.iter();
        grid.find_video_boundary(msn).is_some()
            && cursors.all(|(&track, cursor)| {
                grid.get_kind(track) != TrackKind::Video || cursor.last.end_us <= time_us
            })
    }

    /// Returns the part at which the detached `track` resumes, and the segment that it begins.
    fn find_resumption<'r>(
        &self,
        grid: Grid,
        track: TrackId,
        recording: &'r Recording,
    ) -> Option<(&'r SourcePart, u64)> {
        let cursor = grid.publication.cursors.get(&track);
        if cursor.is_some_and(|cursor| cursor.is_attached) {
            return None;
        }
        let newest = self.stream.tracks[usize::from(track)].segments().back();
        let is_after_media = cursor.is_some() && newest.is_some_and(|segment| !segment.is_gap());
        let next_msn = get_next_msn(self.stream, track);
        self.find_start(
            grid,
            recording,
            cursor,
            next_msn,
            [is_after_media, grid.can_chain(track)],
        )
    }

    /// Returns the segment at which a track that the stream lacks would start.
    pub(super) fn find_first_msn(&self, grid: Grid, recording: &Recording) -> Option<u64> {
        let limit_msn = self.get_gap_limit(grid, recording.description.kind);
        let first_msn =
            (grid.publication.first_msn).max(limit_msn.saturating_sub(MAX_TRAILING_SEGMENTS));
        let (_, msn) = self.find_start(grid, recording, None, first_msn, [false; 2])?;
        Some(msn.min(limit_msn))
    }

    /// With `is_after_media`, what follows a hole in the track's newest segment begins the next one.
    fn find_start<'r>(
        &self,
        grid: Grid,
        recording: &'r Recording,
        cursor: Option<&Cursor>,
        next_msn: u64,
        [is_after_media, can_chain]: [bool; 2],
    ) -> Option<(&'r SourcePart, u64)> {
        let publication = grid.publication;
        let duration_us = i64::from(publication.rules.duration_us);
        let is_video = recording.description.kind == TrackKind::Video;
        let is_follower = is_video && grid.has_attached_video();
        let is_first = next_msn == publication.first_msn;
        let source = &self.inputs.entry.sources[&publication.source];
        let (name, _) =
            (source.tracks.iter()).find(|(_, other)| std::ptr::eq(*other, recording))?;
        let mut leading_parts = source.find_leading_track()?.1.parts.iter();
        let is_start_of_run = (leading_parts.find(|part| part.independent))
            .is_none_or(|part| part.start_us >= publication.start_us);
        let earliest_us = match recording.parts.front() {
            Some(first)
                if is_start_of_run
                    && publication.start_us - first.start_us <= MAX_AUDIO_LEAD_US =>
            {
                0
            }
            _ => publication.start_us - AUDIO_TOLERANCE_US,
        };
        let passed_us = [
            cursor.map(|cursor| cursor.last.last_sample.time_us),
            recording.published_until_us,
            Some(earliest_us.max(recording.codec_start_us) - 1),
            self.find_failed_attachment_us(&publication.source, name),
            self.find_copy_published_us(&publication.source, source, name),
            (!is_first).then(|| grid.get_boundary(next_msn) - 2 * duration_us),
        ];
        let index = recording.find_index_after(passed_us.into_iter().max().flatten()?);
        // After a dropout, frames decode without a key frame, but must not start a period.
        let continuing =
            (cursor.and_then(|cursor| cursor.find_next_part(recording))).filter(|_| can_chain);
        let parts = recording.parts.range(index..).take(MAX_SEARCHED_PARTS);
        let mut parts = parts.filter(|part| {
            part.arrived_at_us >= publication.min_arrival_us
                && !cursor.is_some_and(|cursor| cursor.overlaps_part(recording, part))
                && (earliest_us == 0 || part.start_us.midpoint(part.end_us) > publication.start_us)
        });
        parts.find_map(|part| {
            let is_key_frame = is_video && part.independent;
            let time_us = match (is_key_frame, is_follower) {
                (true, true) => part.start_us + FRAME_TOLERANCE_US,
                (true, false) => part.start_us + duration_us / 2,
                (false, _) => part.start_us + part.duration_us().min(duration_us) / 2,
            };
            // No track can begin a later segment before one has begun the period's first.
            let msn = match is_first && part.start_us <= publication.start_us {
                true => next_msn,
                false => find_msn(grid, time_us, next_msn.saturating_sub(1)),
            };
            let is_placed = msn >= next_msn || is_first || (is_after_media && !is_follower);
            let is_decodable = part.independent
                || (continuing == Some((part, true))
                    && msn == next_msn
                    && msn < get_next_common_msn(self.stream));
            (is_placed && is_decodable).then_some((part, msn.max(next_msn)))
        })
    }

    /// Returns the start of the newest part in the track `name` of the source `id` at which the log has
    /// refused to resume.
    fn find_failed_attachment_us(&self, id: &str, name: &str) -> Option<i64> {
        let times_us = self
            .list_failed_actions(id)
            .filter_map(|action| match action {
                Action::Attach {
                    source_track,
                    start_us,
                    ..
                } if source_track == name => Some(*start_us),
                _ => None,
            });
        times_us.max()
    }

    /// Returns the first segment for which a track of `kind` cannot get a gap yet. A video gap waits
    /// for the attached renditions, whose times it must have.
    fn get_gap_limit(&self, grid: Grid, kind: TrackKind) -> u64 {
        let is_video_awaited = kind == TrackKind::Video && grid.has_attached_video();
        let tracks = (self.stream.iter_tracks())
            .filter(|(id, _)| !is_video_awaited || grid.is_attached_video(*id));
        let positions = tracks.filter_map(|(_, track)| track.next_position());
        positions.max().unwrap_or_default().msn
    }

    fn insert_gaps(
        &self,
        grid: Grid,
        track: TrackId,
        source: &Source,
        tracks: &MappedTracks,
        decision: &mut Decision,
    ) {
        let cursor = grid.publication.cursors.get(&track);
        let is_attached = cursor.is_some_and(|cursor| cursor.is_attached);
        let next_msn = get_next_msn(self.stream, track);
        let limit_msn = match is_attached {
            true => self.get_gap_limit(grid, TrackKind::Audio),
            false => self.get_gap_limit(grid, grid.get_kind(track)),
        };
        // The track's media for later segments may be in a gateway's spool, or just behind the others'.
        let watermark_us = self.inputs.get_watermark_us(source) - GAP_DELAY_US;
        let recording = tracks.get(&track).map(|(_, recording)| *recording);
        let forwarded_parts = source.tracks.values().filter_map(|other| {
            let lag_us = recording
                .and_then(|own| own.measure_lag_us(other))
                .unwrap_or(0);
            let until_us = watermark_us - lag_us.clamp(0, self.inputs.max_segment_us);
            other.get_predecessor(
                other
                    .parts
                    .partition_point(|part| part.arrived_at_us <= until_us),
            )
        });
        let forwarded_us = forwarded_parts.map(|part| part.end_us).max().unwrap_or(0);
        let limit_msn = limit_msn.min(find_msn(grid, forwarded_us + FRAME_TOLERANCE_US, next_msn));
        if limit_msn <= next_msn {
            return;
        }
        let has_later_media = recording.is_some_and(|recording| {
            let newest = recording.parts.back();
            !is_attached && newest.is_some_and(|part| part.start_us >= grid.get_boundary(limit_msn))
        });
        let is_lost = !is_attached && limit_msn - next_msn > MAX_TRAILING_SEGMENTS;
        if !has_later_media && !is_lost && !self.is_silent(source, recording) {
            return;
        }
        let name = self.get_track_name(track);
        let limit_msn = limit_msn.min(self.stream.find_substitute_limit(track, |other| {
            (grid.publication.cursors.get(&other)).is_some_and(|cursor| cursor.is_attached)
        }));
        let action = match is_attached {
            true => Action::Detach {
                track: name,
                has_discontinuity: false,
            },
            false if limit_msn <= next_msn => return,
            false => Action::InsertGaps {
                track: name,
                next_msn: limit_msn,
            },
        };
        decision.push_action(track, action);
    }

    /// Whether the source's other tracks have continued for long without `recording`.
    fn is_silent(&self, source: &Source, recording: Option<&Recording>) -> bool {
        let newest = recording.and_then(|recording| recording.parts.back());
        let end_us = newest.map_or(i64::MIN, |part| part.end_us);
        let since_us = newest.map_or(0, |part| part.arrived_at_us);
        let watermark_us = self.inputs.get_watermark_us(source);
        let limit_us = MIN_SILENCE_US.max(3 * self.stream.definition.target_duration_us() as i64);
        source.tracks.values().any(|other| {
            let interval_us = self.inputs.get_track_interval_us(other);
            let index = (other
                .parts
                .partition_point(|part| part.arrived_at_us < since_us))
            .max(other.find_index_after(end_us));
            let times_us = (other.parts.range(index..).map(|part| part.arrived_at_us))
                .take_while(|&time_us| time_us <= watermark_us);
            // A stall of all tracks is no silence of one, nor is the first of two long uploads.
            let mut silence_us = interval_us.min(limit_us / 3);
            (times_us.clone().zip(times_us.skip(1))).any(|(earlier_us, later_us)| {
                silence_us += (later_us - earlier_us).clamp(0, interval_us + BOUNDARY_TOLERANCE_US);
                silence_us >= limit_us
            })
        })
    }

    /// Begins a period once every track is either beyond a hole that no other track fills, or silent.
    fn plan_new_period(
        &self,
        grid: Grid,
        source: &Source,
        tracks: &MappedTracks,
    ) -> Option<Decision> {
        let (mut resumed_at_us, mut is_any_pending) = (None::<i64>, false);
        let mut is_adjacent = true;
        for (&track, (_, recording)) in tracks {
            match self.find_resumption(grid, track, recording) {
                Some((part, msn)) => {
                    is_adjacent &= msn <= get_next_common_msn(self.stream)
                        && !grid.publication.cursors.contains_key(&track);
                    resumed_at_us = Some(resumed_at_us.unwrap_or(i64::MAX).min(part.arrived_at_us));
                }
                None => {
                    let cursor = grid.publication.cursors.get(&track);
                    is_any_pending |= cursor.is_some_and(|cursor| cursor.is_attached);
                }
            }
        }
        // An attached track may be about to fill the time, or to reach the same hole.
        let since_us = resumed_at_us?.max(grid.publication.published_at_us);
        let mut timeout_us = self.inputs.get_interval_us(source) + TRACK_DISCOVERY_US;
        // A track that starts late, in the very next segment, shows no hole in the others.
        if is_adjacent {
            timeout_us = timeout_us.max(2 * self.stream.definition.target_duration_us() as i64);
        }
        if is_any_pending && !self.inputs.has_waited(source, since_us, timeout_us) {
            return None;
        }
        self.plan_selection(&|_| true)
    }
}

/// Lets `track` continue without the tracks for which it waits at a boundary.
pub(super) fn release_track(grid: Grid, track: TrackId) -> Action {
    let mut rules = grid.publication.rules;
    match grid.get_kind(track) {
        TrackKind::Video => rules.follows_scene_cuts = false,
        TrackKind::Audio | TrackKind::Text => rules.awaits_video = false,
    }
    Action::SetRules(rules)
}

fn get_tolerance_us(kind: TrackKind) -> i64 {
    match kind {
        TrackKind::Video => FRAME_TOLERANCE_US,
        TrackKind::Audio | TrackKind::Text => BOUNDARY_TOLERANCE_US,
    }
}

/// Returns the segment that contains `time_us`, or `min_msn` if that is later.
fn find_msn(grid: Grid, time_us: i64, min_msn: u64) -> u64 {
    let newest_msn = get_next_common_msn(grid.stream).max(min_msn);
    let excess_us = time_us - grid.get_boundary(newest_msn);
    if excess_us >= 0 {
        return newest_msn
            .saturating_add(excess_us as u64 / u64::from(grid.publication.rules.duration_us));
    }
    let mut msns = (min_msn..newest_msn).rev();
    msns.find(|&msn| grid.get_boundary(msn) <= time_us)
        .unwrap_or(min_msn)
}
