//! Chooses the source that a stream publishes, and the key frame at which it starts.

use std::cmp::Ordering;

use livetier_timeline::{Stream, Track, TrackKind};

use super::{
    Decision, Planner, TRACK_DISCOVERY_US, Target, map_tracks,
    mapping::has_same_special_roles,
    repair::{AUDIO_TOLERANCE_US, MIN_SILENCE_US, release_track},
    switching::continue_with,
    timing::{SIMULTANEOUS_US, STUCK_BACKLOG_US},
};
use crate::{
    dates::DATE_RANGE_US,
    sources::{
        Action, PeriodStart, Recording, Source,
        actions::format_writer,
        continuation::{MIN_EPOCH_TIME_US, can_have_published, inherit_publication},
        count_parts,
        publication::{FRAME_TOLERANCE_US, Grid, Publication, Step, get_next_common_msn},
    },
};

/// Decode times from the Unix epoch are used as DASH dates only this close to the leader's clock.
const MAX_EPOCH_OFFSET_US: i64 = 10_000_000;
/// The requests in which an encoder sends one segment of all tracks arrive within this time.
const TRACK_DELAY_US: i64 = 50_000;

/// How a source relates to the published media.
#[derive(Clone, Copy, PartialEq)]
enum Relation {
    /// It continues after the published decode times.
    SameTimeline,
    /// It began after the published media, and is published from its start.
    Restart,
    /// It continues with what was captured after the published media.
    Standby,
}

/// The point from which a source can be published.
struct Start<'a> {
    id: &'a str,
    source: &'a Source,
    relation: Relation,
    /// The decode times of the earliest media, and of the first key frame.
    start_us: i64,
    key_frame_us: i64,
    /// The duration of the first audio part.
    audio_duration_us: i64,
    /// The estimated time at which the earliest media began to reach the gateway.
    captured_at_us: i64,
    /// When the first part of any track arrived.
    arrived_at_us: i64,
}

impl<'a> Planner<'a> {
    /// Plans for a stream without a selected source.
    pub(super) fn plan_first_selection(&self) -> Option<Decision> {
        if self.state.publication.is_none() && !self.state.discontinuity_pending {
            let mut sources = (self.list_recent_sources()).filter(|(id, source)| {
                source.continues_stream
                    && !self.has_continuation_failed(id)
                    && can_have_published(self.stream, self.state.lease.writer.as_deref(), source)
            });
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
        self.plan_selection(&|source| !has_direct_writer || !is_awaited(source))
    }

    /// Selects the source that continues the stream soonest, among those that `filter` accepts.
    pub(super) fn plan_selection(&self, filter: &dyn Fn(&Source) -> bool) -> Option<Decision> {
        let selected = self.get_selected();
        let sources = self
            .list_recent_sources()
            .filter(|(_, source)| filter(source));
        let starts = (sources.filter_map(|(id, source)| self.find_source_start(id, source, false)))
            .filter(|start| {
                let mut others = self.list_recent_sources();
                !others.any(|(id, other)| {
                    id != start.id
                        && filter(other)
                        // A run that began later cannot replace the start of this one.
                        && (start.relation != Relation::Restart
                            || other.started_at_us <= start.source.started_at_us)
                        && self.has_more_tracks(other, start.source)
                        && (self.is_key_frame_near(other, self.inputs.max_segment_us)
                            || self.find_source_start(id, other, false).is_some())
                })
            });
        let mut start = starts.min_by(compare_starts)?;
        if let Some((grid, source)) = selected
            && let has_restarted = (start.relation == Relation::Restart
                && !source.gateways.is_disjoint(&start.source.gateways)
                && start.source.is_restart_of(source))
            && let Some(rest) =
                self.find_source_start(&grid.publication.source, source, has_restarted)
            && (has_restarted || Some(rest.arrived_at_us) <= start.source.get_first_arrival_us())
        {
            start = rest;
        }
        // A source whose missing track has returned before the switch loses nothing.
        if let Some(deselected) = self.state.find_deselected(start.id)
            && !self.has_continuation_failed(start.id)
        {
            let (source, rules) = (start.id.into(), deselected.rules);
            return Some(Action::Continue { source, rules }.into());
        }
        if let Some(decision) = self.plan_interrupted_segment(start.id, start.source) {
            return Some(decision);
        }
        let locked = selected.filter(|(grid, _)| {
            grid.publication.source != start.id
                && start.relation == Relation::SameTimeline
                && self.can_continue(*grid, start.id, start.source)
        });
        if locked.is_some() && self.awaits_rendition(start.source, start.key_frame_us) {
            return None;
        }
        if let Some((grid, _)) = locked
            && let Some(decision) =
                (self.plan_locked_switch(grid, (start.id, start.source), start.key_frame_us))
                    .or_else(|| {
                        continues_any_track(grid, start.source)
                            .then(|| continue_with(grid, start.id))
                    })
        {
            return Some(decision);
        }
        if !self.is_ready(&start) {
            return None;
        }
        let release = selected.and_then(|(grid, source)| {
            let mut tracks = grid.publication.cursors.keys();
            let track = tracks.find(|&&track| {
                matches!(
                    grid.find_next_step(track, source),
                    Some((_, Step::StopAtBoundary))
                )
            })?;
            self.filter_decision(release_track(grid, *track).into())
        });
        release.or_else(|| Some(self.select_source(&start)))
    }

    /// Whether the gateways have forwarded the earlier runs, and the source's tracks have all begun.
    fn is_ready(&self, start: &Start) -> bool {
        let (inputs, source) = (&self.inputs, start.source);
        let first_at_us = source.get_first_arrival_us().unwrap_or(0);
        let has_gap = |track: &Track| track.segments().back().is_some_and(|last| last.is_gap());
        let mapped = self.list_mapped_tracks(source, None);
        let mut tracks = self.stream.iter_media_tracks();
        let is_complete = tracks.all(|(id, track)| mapped.contains_key(&id) || has_gap(track));
        // The run may add the kind of track that the stream lacks, and start that one first. Or its next
        // request can bring the resolution or the role that another track seems to have replaced.
        let has_same_descriptions = mapped.iter().all(|(&track, (_, recording))| {
            let (old, new) = (
                &self.stream.definition.tracks[usize::from(track)],
                &recording.description,
            );
            old.resolution == new.resolution && has_same_special_roles(old, new)
        });
        let first_parts = source
            .tracks
            .values()
            .filter_map(|track| track.parts.front());
        let newest_track_at_us = first_parts
            .map(|part| part.arrived_at_us)
            .max()
            .unwrap_or(0);
        let has_both_kinds = [TrackKind::Video, TrackKind::Audio].iter().all(|kind| {
            (source.tracks.values()).any(|recording| recording.description.kind == *kind)
        });
        let is_stuck =
            |earlier: &Source| inputs.clocks.now_us - earlier.appended_at_us > STUCK_BACKLOG_US;
        let mut earlier_sources = (self.recent_sources.values().copied())
            .filter(|other| other.started_at_us < source.started_at_us);
        let is_forwarded = inputs.combine_watermarks(inputs.entry.gateways.values()) >= first_at_us
            || (inputs.clocks.now_us - first_at_us.max(inputs.entry.reachable_at_us)
                > STUCK_BACKLOG_US
                && earlier_sources.all(is_stuck));
        // Only the run that continues shows the order of those that a paused gateway has read at once.
        let last_at_us = source.get_last_arrival_us().unwrap_or(0);
        let is_tied = start.relation == Relation::Restart
            && self.recent_sources.values().any(|&other| {
                !std::ptr::eq(other, source)
                    && other.is_unpublished()
                    && (other.get_last_arrival_us())
                        .is_some_and(|time_us| (time_us - last_at_us).abs() <= SIMULTANEOUS_US)
                    && last_at_us - first_at_us <= SIMULTANEOUS_US
            });
        // A track that the log does not know yet may have media before a hole in the others.
        let has_backlog = self
            .get_previous_source()
            .is_some_and(|previous| std::ptr::eq(previous, source))
            && inputs.get_watermark_us(source) < start.arrived_at_us;
        is_forwarded
            && !has_backlog
            && !self.awaits_language(source)
            && !(self.get_previous_source())
                .is_some_and(|previous| inputs.awaits_clock_step(previous))
            && (!is_tied
                || inputs.has_waited(source, last_at_us, inputs.get_timeout_us(source, source)))
            && !inputs.awaits_unknown_gateway(first_at_us)
            && (is_complete || inputs.has_waited(source, first_at_us, TRACK_DISCOVERY_US))
            && ((has_both_kinds && has_same_descriptions)
                || inputs.has_waited(source, newest_track_at_us, TRACK_DELAY_US))
    }

    fn select_source(&self, start: &Start) -> Decision {
        let (clocks, rules) = (self.inputs.clocks, self.derive_rules(start.source));
        // Audio that starts before the first key frame joins its segment if that has room. Otherwise
        // the video begins with gaps. A part belongs to the segment that has its midpoint.
        let duration_us = i64::from(rules.duration_us);
        let room_us = (self.inputs.max_segment_us - duration_us)
            .max(AUDIO_TOLERANCE_US)
            .max(start.audio_duration_us.min(duration_us) / 2);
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
                stated_date_us: self
                    .find_minimum_date(stated_date_us.unwrap_or(date_us))
                    .or(stated_date_us),
                is_same_timeline: start.relation == Relation::SameTimeline,
                captured_at_us: stated_date_us
                    .is_none()
                    .then_some(start.captured_at_us.max(0)),
            },
            rules,
        }];
        actions.extend(self.add_tracks(start.source, None, |_| Some(next_msn)));
        Decision {
            actions,
            track_mask: u64::MAX,
        }
    }

    /// Returns the HLS date at which the published media ends, if `date_us` would go back from it by
    /// more than the tracks of one segment differ.
    fn find_minimum_date(&self, date_us: i64) -> Option<i64> {
        let newest = self
            .stream
            .tracks
            .iter()
            .filter_map(|track| track.segments().back());
        let end_us = newest
            .map(|segment| segment.end_date_us() + segment.header.program_date_offset_us)
            .max()?;
        (end_us - date_us > self.inputs.max_segment_us).then_some(end_us.min(DATE_RANGE_US.end - 1))
    }

    /// A source that `has_stopped` gets no further key frame.
    fn find_source_start(
        &self,
        id: &'a str,
        source: &'a Source,
        has_stopped: bool,
    ) -> Option<Start<'a>> {
        let relation = self.find_relation(source);
        // Late requests of a run do not interrupt its successor.
        let is_superseded = self.get_previous_source().is_some_and(|previous| {
            !previous.gateways.is_disjoint(&source.gateways)
                && previous.started_at_us > source.started_at_us
                && (previous.is_restart_of(source)
                    || source.precedes_on_epoch_timeline(previous, self.inputs.max_segment_us))
        });
        let has_stepped_back = (self.recent_sources.values())
            .any(|later| !later.is_unpublished() && source.has_stepped_back_to(later));
        if has_stepped_back || (relation == Relation::Standby && is_superseded) {
            return None;
        }
        let publication = (self.state.publication.as_ref()).filter(|old| old.source == id);
        let targets = map_tracks(self.stream, source, publication);
        let find_earliest = |kind| {
            let tracks = source.tracks.iter().filter(|(name, recording)| {
                recording.description.kind == kind
                    && !matches!(targets[name.as_str()], Target::Refused(_))
            });
            let starts = tracks.filter_map(|(name, recording)| {
                let track = (name.as_str(), &targets[name.as_str()]);
                let index = self.find_track_start(id, source, relation, track, recording)?;
                Some((
                    recording.parts[index].start_us,
                    recording.estimate_start_capture(index),
                    recording.parts[index].duration_us(),
                    recording.parts[index].arrived_at_us,
                ))
            });
            starts.min()
        };
        let (video, audio) = (
            find_earliest(TrackKind::Video),
            find_earliest(TrackKind::Audio),
        );
        let (key_frame_us, captured_at_us, _, arrived_at_us) = match video {
            Some(video) => video,
            None if !has_stopped && self.expects_key_frame(source, relation) => return None,
            None => audio?,
        };
        // At a switch between two running encoders, audio without a picture is not worth a gap.
        let audio = audio.filter(|_| relation != Relation::Standby);
        let start_us = audio.map_or(key_frame_us, |(start_us, ..)| start_us.min(key_frame_us));
        Some(Start {
            id,
            source,
            relation,
            start_us,
            key_frame_us,
            audio_duration_us: audio.map_or(0, |(_, _, duration_us, _)| duration_us),
            captured_at_us: captured_at_us - (key_frame_us - start_us),
            arrived_at_us: audio.map_or(arrived_at_us, |(.., at_us)| at_us.min(arrived_at_us)),
        })
    }

    fn find_relation(&self, source: &Source) -> Relation {
        let previous = self.get_previous_source();
        let mut published = self
            .list_recent_sources()
            .filter(|(_, other)| !other.is_unpublished());
        let is_overlapped = |one: &Source| {
            self.recent_sources.values().any(|other| {
                other.has_stepped_back_during(one, source)
                    || one.has_stepped_back_during(other, source)
            })
        };
        // Another run has taken over from this one, which has then stepped back.
        let is_generation = |other: &Source| source.compare_generations(other).is_some();
        let is_interrupted = previous.is_some_and(|previous| !is_generation(previous))
            && (self.recent_sources.values())
                .any(|other| is_generation(other) && !other.is_unpublished());
        let is_shared = |previous: &Source| !previous.gateways.is_disjoint(&source.gateways);
        if previous.is_some_and(|previous| {
            std::ptr::eq(previous, source) || self.is_interchangeable(previous, source)
        }) {
            Relation::SameTimeline
        } else if source.is_unpublished()
            && !is_interrupted
            && (source.started_at_us >= self.get_published_at_us(source)
                || (previous.is_some_and(is_shared)
                    && published
                        .all(|(_, other)| source.is_restart_of(other) && !is_overlapped(other))))
        {
            Relation::Restart
        } else {
            Relation::Standby
        }
    }

    /// Returns the index of the first part with which the source's track `name` can begin a period.
    fn find_track_start(
        &self,
        id: &str,
        source: &Source,
        relation: Relation,
        (name, target): (&str, &Target),
        recording: &Recording,
    ) -> Option<usize> {
        let publication = self.state.publication.as_ref();
        let failed_starts_us = self.list_failed_actions(id).map(|action| match action {
            Action::Select { start, .. } => Some(start.start_us),
            _ => None,
        });
        let mut passed_us = (recording.published_until_us)
            .max(self.find_copy_published_us(id, source, name))
            .max(failed_starts_us.flatten().max())
            .max(Some(recording.codec_start_us - 1));
        let mut cursors = Vec::new();
        if let (Relation::SameTimeline, Some(old)) = (relation, publication) {
            let cursor = match target {
                Target::Existing(track) => old.cursors.get(track),
                Target::New(_) | Target::Refused(_) => None,
            };
            // Another run can have had the same content in a track with another name.
            let is_renamed = old.source != id && !cursor.is_some_and(|cursor| cursor.is_attached);
            let peers = old.cursors.iter().filter(|(track, _)| {
                let kind = self.stream.definition.tracks[usize::from(**track)].kind;
                is_renamed && kind == recording.description.kind
            });
            cursors.extend(peers.map(|(_, cursor)| cursor).chain(cursor));
            let times_us = cursors.iter().map(|cursor| cursor.last.last_sample.time_us);
            passed_us = passed_us
                .max(times_us.max())
                .max(Some(get_passed_us(self.stream, old)));
        }
        let mut min_arrival_us =
            publication.map_or(0, |old| old.get_min_arrival_us(self.stream, id, source));
        let mut min_capture_us = i64::MIN;
        if relation == Relation::Standby {
            let tolerance_us = match recording.description.kind {
                TrackKind::Video => FRAME_TOLERANCE_US,
                TrackKind::Audio | TrackKind::Text => AUDIO_TOLERANCE_US,
            };
            let previous = self.get_previous_source();
            match previous.and_then(|previous| self.find_end_in_backlog_us(previous, recording)) {
                Some(end_us) => passed_us = passed_us.max(Some(end_us - tolerance_us)),
                None => {
                    min_arrival_us = min_arrival_us.max(self.get_published_at_us(source));
                    min_capture_us = self.estimate_published_capture(source) - tolerance_us;
                }
            }
        }
        let first_index = (passed_us.map_or(0, |time_us| recording.find_index_after(time_us))).max(
            recording
                .parts
                .partition_point(|part| part.arrived_at_us < min_arrival_us),
        );
        (first_index..recording.parts.len()).find(|&index| {
            let part = &recording.parts[index];
            part.independent
                && !cursors
                    .iter()
                    .any(|cursor| cursor.overlaps_part(recording, part))
                && part.arrived_at_us >= min_arrival_us
                && recording.estimate_start_capture(index) >= min_capture_us
        })
    }

    /// Whether the source's video is running, so that its audio must not begin a period alone.
    fn expects_key_frame(&self, source: &Source, relation: Relation) -> bool {
        let targets = map_tracks(self.stream, source, None);
        let videos = source.tracks.iter().filter(|(name, track)| {
            track.description.kind == TrackKind::Video
                && !matches!(targets[name.as_str()], Target::Refused(_))
        });
        let newest = videos.filter_map(|(_, track)| track.parts.back());
        let Some(arrived_at_us) = newest.map(|part| part.arrived_at_us).max() else {
            return false;
        };
        match relation {
            Relation::Standby => {
                let watermark_us = self.inputs.get_watermark_us(source);
                source.get_last_arrival_us().min(Some(watermark_us))
                    < Some(arrived_at_us + MIN_SILENCE_US)
            }
            _ => !self.inputs.has_waited(
                source,
                arrived_at_us,
                self.inputs.get_timeout_us(source, source),
            ),
        }
    }

    /// Returns the source whose media is the newest in the stream.
    fn get_previous_source(&self) -> Option<&'a Source> {
        let publication = self
            .state
            .publication
            .as_ref()
            .filter(|_| !self.has_direct_parts())?;
        self.inputs.entry.sources.get(&publication.source)
    }

    /// Returns when the end of the published media arrived.
    fn get_published_at_us(&self, source: &Source) -> i64 {
        if !self.has_direct_parts() {
            // A part inside the published media can have arrived after its end.
            let time_us = (self.state.publication.as_ref()).map_or(0, |old| {
                let times_us = old.cursors.values().map(|cursor| cursor.last.arrived_at_us);
                (times_us.max())
                    .filter(|_| old.cursors.len() == self.stream.iter_media_tracks().count())
                    .unwrap_or(old.published_at_us)
            });
            return (self.get_previous_source()).map_or(time_us, |previous| {
                self.inputs.convert_arrival(time_us, previous, source)
            });
        }
        let time_us = self.inputs.sequencer.sources.clock_us - self.get_idle_us();
        // The replicated clock stood still while the cluster was being upgraded.
        let end_date_us =
            (self.state.get_end_date(self.stream)).filter(|_| source.continues_stream);
        time_us.min(end_date_us.unwrap_or(i64::MAX))
    }

    /// Returns when that end would have arrived, if its encoder did not upload whole segments.
    fn estimate_published_capture(&self, source: &Source) -> i64 {
        let published_at_us = self.get_published_at_us(source);
        let recordings = self
            .get_previous_source()
            .into_iter()
            .flat_map(|previous| previous.tracks.values());
        let times_us = recordings.filter_map(|recording| {
            let count = recording.find_index_after(recording.published_until_us?);
            let last = recording.get_predecessor(count)?;
            let waiting_us = self.inputs.get_track_interval_us(recording) - last.duration_us();
            Some(
                recording
                    .estimate_end_capture(count)?
                    .max(last.arrived_at_us - waiting_us),
            )
        });
        times_us.max().unwrap_or(published_at_us).clamp(
            published_at_us - self.inputs.max_segment_us,
            published_at_us,
        )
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

fn compare_starts(left: &Start, right: &Start) -> Ordering {
    if [left.relation, right.relation] == [Relation::Restart; 2]
        || left.source.compare_generations(right.source).is_some()
    {
        return left.source.compare_order(right.source);
    }
    let get_rank = |start: &Start| match start.relation {
        Relation::SameTimeline if start.start_us >= MIN_EPOCH_TIME_US => (0, start.start_us),
        Relation::Restart if start.source.generation <= 0 => (1, start.source.started_at_us),
        _ => (1, start.captured_at_us),
    };
    get_rank(left).cmp(&get_rank(right))
}

fn continues_any_track(grid: Grid, source: &Source) -> bool {
    let mut cursors = grid.publication.cursors.values();
    cursors.any(|cursor| {
        let recording = source.tracks.get(&cursor.source_track);
        cursor.is_attached
            && matches!(
                recording.and_then(|track| cursor.find_next_part(track)),
                Some((_, true))
            )
    })
}

/// Returns the decode time up to which no track has anything to publish in a further period.
fn get_passed_us(stream: &Stream, publication: &Publication) -> i64 {
    let next_msn = get_next_common_msn(stream);
    let time_us = match next_msn > publication.first_msn {
        true => Grid {
            stream,
            publication,
        }
        .get_boundary(next_msn - 1),
        false => publication.start_us,
    };
    // A predicted boundary can be beyond all published media.
    let ends_us = (publication.cursors.values()).map(|cursor| cursor.last.last_sample.time_us);
    time_us.min(ends_us.max().unwrap_or(time_us)) - AUDIO_TOLERANCE_US
}
