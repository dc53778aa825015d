//! Chooses the source that a stream publishes, and the key frame at which it starts.

use std::collections::BTreeSet;

use livetier_timeline::{Stream, Track, TrackId, TrackKind};

use super::{
    Decision, Planner, TRACK_DISCOVERY_US, Target, map_tracks,
    repair::{AUDIO_TOLERANCE_US, release_audio},
};
use crate::{
    dates::DATE_RANGE_US,
    sources::{
        Action, PeriodStart, Recording, Source, SourcePart,
        actions::format_writer,
        continuation::{MIN_EPOCH_TIME_US, Overlap, find_overlap, inherit_publication},
        count_parts,
        publication::{FRAME_TOLERANCE_US, Grid, Publication, Step, get_next_common_msn},
    },
};

/// An interchangeable source replaces the selected one once it has been ahead for this long.
const CONTINUATION_DELAY_US: i64 = 250_000;
/// After an outage, the selected source's gateway may still be waiting for a failed origin.
const RECONNECTION_US: i64 = 3_000_000;
/// A run's first part can reach its gateway this long before the last part of the previous run.
const RESTART_OVERLAP_US: i64 = 1_000_000;
/// A gateway whose watermark stands still for this long no longer delays its newer runs.
const STUCK_BACKLOG_US: i64 = 30_000_000;
/// Decode times from the Unix epoch are used as DASH dates only this close to the leader's clock.
const MAX_EPOCH_OFFSET_US: i64 = 10_000_000;
/// The capture time of a part is estimated from the arrivals of this many parts.
const ESTIMATION_PART_COUNT: usize = 16;

/// The point from which a source can be published.
struct Start<'a> {
    id: &'a str,
    source: &'a Source,
    /// The decode times of the earliest media, and of the first key frame.
    start_us: i64,
    key_frame_us: i64,
    /// The estimated time at which the earliest media began to reach the gateway.
    captured_at_us: i64,
}

impl<'a> Planner<'a> {
    /// Plans for a stream without a selected source.
    pub(super) fn plan_first_selection(&self) -> Option<Decision> {
        if self.state.publication.is_none() && !self.state.discontinuity_pending {
            let mut sources =
                (self.inputs.list_sources()).filter(|(_, source)| source.continues_stream);
            let action = sources.find_map(|(id, source)| {
                let rules = self.derive_rules(source);
                inherit_publication(self.stream, id, source, rules)?;
                Some(Action::Continue {
                    source: id.into(),
                    rules,
                })
            });
            if let Some(action) = action {
                return Some(Decision {
                    actions: vec![action],
                    track_mask: u64::MAX,
                });
            }
        }
        let publication = self.state.publication.as_ref();
        let has_direct_writer = match publication {
            Some(old) => self.state.lease.writer != Some(format_writer(&old.source)),
            None => get_next_common_msn(self.stream) > 0,
        };
        let target_us = self.stream.definition.target_duration_us() as i64;
        let is_awaited =
            |source: &Source| self.get_idle_us() <= target_us + source.get_takeover_delay_us();
        self.plan_selection(Some(&|source| !has_direct_writer || !is_awaited(source)))
    }

    /// Replaces the selected source by an interchangeable one that has what it lacks.
    pub(super) fn plan_continuation(&self, grid: Grid, selected: &Source) -> Option<Decision> {
        let now_us = self.inputs.clocks.now_us;
        let mut others =
            (self.inputs.list_sources()).filter(|(id, _)| *id != grid.publication.source);
        let (id, _) = others.find(|(_, other)| {
            if other.get_last_arrival_us()
                < Some(grid.publication.published_at_us - RESTART_OVERLAP_US)
            {
                return false;
            }
            let (mut is_better, mut is_worse) = (false, false);
            for (&track, cursor) in grid
                .publication
                .cursors
                .iter()
                .filter(|(_, cursor)| cursor.is_attached)
            {
                let own = selected.tracks.get(&cursor.source_track);
                let step = own.and_then(|own| grid.find_next_step(track, own));
                let Some(recording) = other.tracks.get(&cursor.source_track) else {
                    return false;
                };
                match (cursor.find_next_part(recording), step) {
                    (Some((_, true)), Some((_, Step::StopAtBreak))) => is_better = true,
                    (Some((part, true)), None) => {
                        is_better |= now_us - part.arrived_at_us >= CONTINUATION_DELAY_US;
                    }
                    (Some((_, false)), None) => is_worse = true,
                    _ => {}
                }
            }
            is_better && !is_worse && self.is_interchangeable(selected, other)
        })?;
        Some(continue_with(grid, id))
    }

    /// Identical samples prove one timeline, unless an encoder with a test pattern or a file as its
    /// input has started again from the same decode time.
    fn is_interchangeable(&self, selected: &Source, other: &Source) -> bool {
        let get_start_us = |source: &Source| {
            let recording = source.find_leading_track()?.1;
            Some(recording.parts.front()?.start_us).filter(|_| recording.get_removed_us().is_none())
        };
        match find_overlap(selected, other) {
            None => false,
            Some(Overlap::Epoch) => true,
            Some(Overlap::Sample(part, copy)) => {
                let target_us = self.stream.definition.target_duration_us();
                let is_concurrent = Some(other.started_at_us) < selected.get_last_arrival_us()
                    && part.arrived_at_us.abs_diff(copy.arrived_at_us) <= target_us;
                let min_start_us = get_start_us(selected).unwrap_or(0) + FRAME_TOLERANCE_US;
                is_concurrent || get_start_us(other).is_some_and(|start_us| start_us > min_start_us)
            }
        }
    }

    /// Leaves the selected source once it is overdue, or lacks a track that another has.
    pub(super) fn plan_switch(&self, grid: Grid, selected: &'a Source) -> Option<Decision> {
        let is_other = |source: &Source| !std::ptr::eq(source, selected);
        let is_successor = |source: &Source| is_other(source) && self.is_overdue(selected, source);
        if let Some(decision) = self.plan_selection(Some(&is_successor)) {
            return Some(decision);
        }
        let mut others = self
            .inputs
            .list_sources()
            .filter(|(_, other)| is_other(other));
        let (id, better) = others.find(|(_, other)| self.has_more_tracks(other, selected))?;
        if self.is_interchangeable(selected, better) {
            return Some(continue_with(grid, id));
        }
        // Stopping just before the other source's key frame neither repeats nor skips media.
        let recording = better.find_leading_track()?.1;
        let key_frame = recording.parts.iter().rev().find(|part| part.independent)?;
        let elapsed_us = recording.parts.back()?.end_us - key_frame.start_us;
        let key_frames = recording.parts.iter().rev().filter(|part| part.independent);
        let interval_us = key_frames
            .take(2)
            .last()
            .map(|part| key_frame.start_us - part.start_us)?;
        let is_due = elapsed_us + FRAME_TOLERANCE_US >= interval_us
            && (interval_us > 0 || recording.description.kind == TrackKind::Audio);
        is_due.then(|| Action::Deselect.into())
    }

    /// Whether `selected` has been silent for so long that `successor` should replace it.
    fn is_overdue(&self, selected: &Source, successor: &Source) -> bool {
        let (inputs, now_us) = (&self.inputs, self.inputs.clocks.now_us);
        let timeout_us = selected.get_interval_us() + successor.get_takeover_delay_us();
        let silence_us =
            inputs.get_watermark_us(selected) - selected.get_last_arrival_us().unwrap_or(0);
        // A gateway that forwards both runs reports the backlog of the earlier one.
        let append_timeout_us = match selected.gateways.is_subset(&successor.gateways) {
            true => STUCK_BACKLOG_US,
            false => timeout_us,
        };
        silence_us > timeout_us
            || (now_us - selected.appended_at_us > append_timeout_us
                && now_us - inputs.entry.reachable_at_us > RECONNECTION_US)
    }

    /// Whether `other` is running, and has every track that `source` still delivers, and more.
    fn has_more_tracks(&self, other: &Source, source: &Source) -> bool {
        let timeout_us = other.get_interval_us() + other.get_takeover_delay_us();
        if other.get_last_arrival_us() < Some(self.inputs.clocks.now_us - timeout_us) {
            return false;
        }
        let (more, fewer) = (
            self.list_live_tracks(other, false),
            self.list_live_tracks(source, true),
        );
        more.len() > fewer.len() && more.is_superset(&fewer)
    }

    /// Lists the stream's tracks that `source` has delivered about as recently as its others.
    /// With `includes_expected`, that includes all tracks while the source is still starting.
    fn list_live_tracks(&self, source: &Source, includes_expected: bool) -> BTreeSet<TrackId> {
        let until_us =
            (self.inputs.get_watermark_us(source)).min(source.get_last_arrival_us().unwrap_or(0));
        let since_us = until_us - source.get_interval_us() - source.get_takeover_delay_us();
        if includes_expected && source.get_first_arrival_us() > Some(since_us) {
            return self.stream.definition.track_ids().collect();
        }
        let tracks = self.list_mapped_tracks(source, None).into_iter();
        let live_tracks = tracks.filter(|(_, (_, recording))| {
            (recording.parts.back()).is_some_and(|part| part.arrived_at_us >= since_us)
        });
        live_tracks.map(|(track, _)| track).collect()
    }

    /// Selects the source that continues the stream soonest, among those that `filter` accepts.
    pub(super) fn plan_selection(
        &self,
        filter: Option<&dyn Fn(&Source) -> bool>,
    ) -> Option<Decision> {
        let selected = self.get_selected();
        let sources = (self.inputs.list_sources()).filter(|(id, source)| {
            let is_previous = self
                .state
                .publication
                .as_ref()
                .is_some_and(|old| old.source == *id);
            (is_previous
                || source.get_last_arrival_us()
                    > Some(self.get_published_at_us(source) - RESTART_OVERLAP_US))
                && filter.is_none_or(|filter| filter(source))
        });
        let starts = sources.filter_map(|(id, source)| self.find_source_start(id, source));
        let start = starts
            .filter(|start| !self.has_better_source(start))
            .min_by_key(|start| start.captured_at_us)?;
        if let Some((grid, selected)) = selected
            && grid.publication.source != start.id
            && self.is_interchangeable(selected, start.source)
        {
            return Some(continue_with(grid, start.id));
        }
        if !self.is_ready(&start) {
            return None;
        }
        Some(
            match selected.filter(|(grid, _)| grid.publication.rules.awaits_video) {
                Some((grid, _)) => release_audio(grid).into(),
                None => self.select_source(&start),
            },
        )
    }

    /// Whether a source with more tracks has been running since before `start`.
    fn has_better_source(&self, start: &Start) -> bool {
        self.inputs.list_sources().any(|(id, other)| {
            id != start.id
                && other.get_first_arrival_us() < Some(start.captured_at_us)
                && self.has_more_tracks(other, start.source)
        })
    }

    /// Whether the gateway has forwarded its earlier runs, and the source's tracks have all begun.
    fn is_ready(&self, start: &Start) -> bool {
        let (inputs, source) = (&self.inputs, start.source);
        let first_at_us = source.get_first_arrival_us().unwrap_or(0);
        let has_gap = |track: &Track| track.segments().back().is_some_and(|last| last.is_gap());
        let mapped = self.list_mapped_tracks(source, None);
        let mut tracks = self.stream.iter_tracks();
        let is_complete = tracks.all(|(id, track)| mapped.contains_key(&id) || has_gap(track));
        let is_forwarded = inputs.get_watermark_us(source) >= first_at_us
            || inputs.clocks.now_us - first_at_us.max(inputs.entry.reachable_at_us)
                > STUCK_BACKLOG_US
                && inputs.entry.sources.values().all(|other| {
                    other.started_at_us >= source.started_at_us
                        || inputs.clocks.now_us - other.appended_at_us > STUCK_BACKLOG_US
                });
        is_forwarded && (is_complete || inputs.has_waited(source, first_at_us, TRACK_DISCOVERY_US))
    }

    fn select_source(&self, start: &Start) -> Decision {
        let (clocks, rules) = (self.inputs.clocks, self.derive_rules(start.source));
        // Audio that starts before the first key frame joins its segment if that has room. Otherwise
        // the video begins with gaps.
        let duration_us = i64::from(rules.duration_us);
        let room_us = (self.stream.definition.max_segment_duration_us() as i64 - duration_us)
            .max(duration_us / 2);
        let gap_count =
            (start.key_frame_us - start.start_us - room_us + duration_us - 1).max(0) / duration_us;
        let date_us = (clocks.wall_us - (clocks.now_us - start.captured_at_us))
            .clamp(0, DATE_RANGE_US.end - 1);
        let stated_date_us = Some(start.start_us).filter(|&time_us| time_us >= MIN_EPOCH_TIME_US);
        let next_msn = get_next_common_msn(self.stream);
        let mut actions = vec![Action::Select {
            source: start.id.into(),
            start: PeriodStart {
                start_us: start.start_us,
                boundary_us: start.key_frame_us - gap_count * duration_us,
                date_us: stated_date_us
                    .filter(|stated_us| (stated_us - date_us).abs() <= MAX_EPOCH_OFFSET_US)
                    .unwrap_or(date_us),
                stated_date_us,
            },
            rules,
        }];
        actions.extend(self.add_tracks(start.source, None, |_| Some(next_msn)));
        Decision {
            actions,
            track_mask: u64::MAX,
        }
    }

    fn find_source_start(&self, id: &'a str, source: &'a Source) -> Option<Start<'a>> {
        let publication = self.state.publication.as_ref();
        let is_previous =
            publication.is_some_and(|old| old.source == id) && !self.has_direct_parts();
        let previous = publication.and_then(|old| self.inputs.entry.sources.get(&old.source));
        let published_at_us = self.get_published_at_us(source);
        // A run that began after the published media repeats nothing, however fast it sends.
        let is_restart = source.started_at_us >= published_at_us
            || (previous.is_some_and(|previous| !previous.gateways.is_disjoint(&source.gateways))
                && source.get_first_arrival_us() >= Some(published_at_us - RESTART_OVERLAP_US));
        let same_timeline = publication.zip(previous).filter(|(_, previous)| {
            !is_previous && !self.has_direct_parts() && self.is_interchangeable(previous, source)
        });
        let min_arrival_us = publication.map_or(0, |old| match old.source == id {
            true => old.min_arrival_us,
            false => old.published_at_us - self.stream.definition.max_segment_duration_us() as i64,
        });
        let targets = map_tracks(self.stream, source, None);
        let mut starts = Vec::new();
        for (name, recording) in &source.tracks {
            let is_video = recording.description.kind == TrackKind::Video;
            let cursors = publication.filter(|_| is_previous || same_timeline.is_some());
            let cursor = cursors.and_then(|old| {
                old.cursors
                    .values()
                    .find(|cursor| cursor.source_track == *name)
            });
            let passed_us = (recording.published_until_us)
                .max(cursor.map(|cursor| cursor.last.last_sample.time_us))
                .max(cursors.map(|old| get_passed_us(self.stream, old)));
            let first_index = passed_us.map_or(0, |time_us| recording.find_index_after(time_us));
            let is_concurrent = cursors.is_none() && !is_restart;
            let earliest_us = if is_concurrent {
                published_at_us
            } else {
                min_arrival_us
            };
            let first_index = first_index.max(
                recording
                    .parts
                    .partition_point(|part| part.arrived_at_us < earliest_us),
            );
            let tolerance_us = if is_video {
                FRAME_TOLERANCE_US
            } else {
                AUDIO_TOLERANCE_US
            };
            let index = (first_index..recording.parts.len()).find(|&index| {
                let part = &recording.parts[index];
                part.independent
                    && part.arrived_at_us >= min_arrival_us
                    && (!is_concurrent
                        || estimate_capture(recording, index) + tolerance_us >= published_at_us)
            });
            if let Some(index) =
                index.filter(|_| !matches!(targets[name.as_str()], Target::Refused(_)))
            {
                starts.push((
                    is_video,
                    &recording.parts[index],
                    estimate_capture(recording, index),
                ));
            }
        }
        let earliest = |is_video| {
            let starts = starts.iter().filter(move |start| start.0 == is_video);
            starts
                .min_by_key(|(_, part, _)| part.start_us)
                .map(|&(_, part, time_us)| (part, time_us))
        };
        let (video, audio) = (earliest(true), earliest(false));
        let is_switch = !is_previous && !is_restart;
        let (leading, captured_at_us) = match video {
            Some(video) => video,
            None if self.expects_key_frame(source) => return None,
            None => audio?,
        };
        // At a switch between two running encoders, audio without a picture is not worth a gap.
        let first: &SourcePart = audio.map_or(leading, |(part, _)| part);
        let start_us = match is_switch {
            true => leading.start_us,
            false => leading.start_us.min(first.start_us),
        };
        Some(Start {
            id,
            source,
            start_us,
            key_frame_us: leading.start_us,
            captured_at_us: captured_at_us - (leading.start_us - start_us),
        })
    }

    /// Whether the source's video is running, so that a key frame will follow.
    fn expects_key_frame(&self, source: &Source) -> bool {
        let tracks = self.list_live_tracks(source, false).into_iter();
        let kinds = tracks.map(|track| self.stream.definition.tracks[usize::from(track)].kind);
        let timeout_us = source.get_interval_us() + source.get_takeover_delay_us();
        kinds.into_iter().any(|kind| kind == TrackKind::Video)
            && !self.inputs.has_waited(
                source,
                source.get_last_arrival_us().unwrap_or(0),
                timeout_us,
            )
    }

    /// Returns when the end of the published media arrived.
    fn get_published_at_us(&self, source: &Source) -> i64 {
        if !self.has_direct_parts() {
            return (self.state.publication.as_ref()).map_or(0, |old| old.published_at_us);
        }
        let time_us = self.inputs.sequencer.sources.clock_us - self.get_idle_us();
        // The replicated clock stood still while the cluster was being upgraded.
        let end_date_us = self
            .state
            .get_end_date(self.stream)
            .filter(|_| source.continues_stream);
        time_us.min(end_date_us.unwrap_or(i64::MAX))
    }

    /// Whether the stream's newest part came through the parts API.
    fn has_direct_parts(&self) -> bool {
        count_parts(self.stream, u64::MAX)
            > self
                .state
                .publication
                .as_ref()
                .map_or(0, |old| old.part_count)
    }

    fn get_idle_us(&self) -> i64 {
        (self.inputs.sequencer.clock_ms - self.state.updated_at_ms) as i64 * 1000
    }
}

fn continue_with(grid: Grid, id: &str) -> Decision {
    Action::Continue {
        source: id.into(),
        rules: grid.publication.rules,
    }
    .into()
}

/// Estimates when the first sample of the part at `index` would have arrived without any delay.
fn estimate_capture(recording: &Recording, index: usize) -> i64 {
    let start_us = recording.parts[index].start_us;
    let mut end_us = start_us;
    let parts = recording.parts.range(index..).take(ESTIMATION_PART_COUNT);
    // A jump of the decode times need not be a pause.
    let parts = parts.take_while(|part| {
        part.start_us - std::mem::replace(&mut end_us, part.end_us) <= FRAME_TOLERANCE_US
    });
    let times_us = parts.map(|part| part.arrived_at_us - (part.end_us - start_us));
    times_us.min().expect("the part at index passes the filter")
}

/// Returns the decode time up to which no track has anything to publish in a further period.
fn get_passed_us(stream: &Stream, publication: &Publication) -> i64 {
    let msn = get_next_common_msn(stream).saturating_sub(1);
    let time_us = match msn >= publication.first_msn && !publication.cursors.is_empty() {
        true => Grid {
            stream,
            publication,
        }
        .get_boundary(msn),
        false => publication.start_us,
    };
    time_us - AUDIO_TOLERANCE_US
}
