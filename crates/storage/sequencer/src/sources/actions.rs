//! Applies the actions of a plan. No sequence of them can publish a sample twice, out of order,
//! without its key frame or section, or after its stream's deletion.

use std::{collections::BTreeMap, sync::Arc};

use livetier_timeline::{Record, Segment, Stream, StreamDefinition, TrackDefinition, TrackId};

use super::{
    Action, PeriodStart, SegmentRules, Source, StreamLimits,
    append::validate_time,
    continuation, count_parts,
    publication::{Boundary, Publication, get_next_msn},
    publisher::Publisher,
    run_order::find_run_position_us,
};
use crate::{
    Rejection, RuleVersion,
    editor::{StreamEditor, StreamState},
    parts::validate_size,
};

/// The sources of one stream, and the time after which they must have begun.
pub(super) struct Candidates<'a> {
    pub sources: &'a mut BTreeMap<String, Source>,
    pub deleted_at_us: Option<i64>,
}

impl Candidates<'_> {
    fn get_source(&self, id: &str) -> Result<&Source, Rejection> {
        let source = self.sources.get(id);
        let source = source.filter(|source| Some(source.started_at_us) > self.deleted_at_us);
        source.ok_or_else(|| reject("the source does not exist, or began before a deletion"))
    }
}

impl<'a> StreamEditor<'a> {
    /// Returns the publisher of the selected source.
    pub(super) fn get_publisher<'b>(
        &'b mut self,
        sources: &'b mut BTreeMap<String, Source>,
    ) -> Result<Publisher<'a, 'b>, Rejection> {
        let publication = self.get_publication();
        let source = publication.and_then(|publication| sources.get_mut(&publication.source));
        Ok(Publisher {
            source: source.ok_or_else(|| reject("no source is selected"))?,
            editor: self,
        })
    }

    pub(super) fn apply_action(
        &mut self,
        action: &Action,
        candidates: &mut Candidates,
    ) -> Result<(), Rejection> {
        self.check_not_ended(TrackId(0))?;
        match action {
            Action::CreateStream { .. } => return Err(reject("the stream exists")),
            Action::SetLimits(limits) => self.set_limits(*limits)?,
            Action::PutTrack {
                description,
                from_msn,
            } => self.put_source_track(description, *from_msn)?,
            Action::Select {
                source,
                start,
                rules,
            } => {
                self.select_source(source, candidates.get_source(source)?, start, *rules)?;
            }
            Action::Continue { source, rules } => {
                self.continue_with_source(source, *rules, candidates)?;
            }
            Action::Deselect => {
                let mut publisher = self.get_publisher(candidates.sources)?;
                publisher.get_publication_mut().is_active = false;
            }
            Action::Attach {
                track,
                source_track,
                start_us,
                msn,
            } => {
                let track = self.find_track(track)?;
                let passed_us = self.get_publication().and_then(|current| {
                    find_run_position_us(candidates.sources, &current.source, source_track)
                });
                if Some(*start_us) <= passed_us {
                    return Err(reject("another source of the run has passed the part"));
                }
                let mut publisher = self.get_publisher(candidates.sources)?;
                publisher.attach_track(track, source_track, *start_us, *msn)?;
            }
            Action::Rejoin { track, start_us } => {
                let track = self.find_track(track)?;
                (self.get_publisher(candidates.sources)?).rejoin_track(track, *start_us)?;
            }
            Action::Detach {
                track,
                has_discontinuity,
            } => {
                let track = self.find_track(track)?;
                let mut publisher = self.get_publisher(candidates.sources)?;
                publisher.detach_track(track);
                if *has_discontinuity {
                    publisher.insert_discontinuity(track);
                }
            }
            Action::InsertGaps { track, next_msn } => {
                let track = self.find_track(track)?;
                if *next_msn > self.get_live_msn() {
                    return Err(reject("no track has completed the segments of the gaps"));
                }
                self.get_publisher(candidates.sources)?.detach_track(track);
                self.pad_track(track, *next_msn);
            }
            Action::AppendGap {
                track,
                start_us,
                duration_us,
            } => {
                validate_time("start_us", *start_us)?;
                let track = self.find_track(track)?;
                let mut publisher = self.get_publisher(candidates.sources)?;
                publisher.append_gap(track, *start_us, *duration_us)?;
            }
            Action::ShiftDates { offset_us } => {
                let mut publisher = self.get_publisher(candidates.sources)?;
                let publication = publisher.get_publication_mut();
                let total_us = publication
                    .program_date_offset_us
                    .saturating_add(*offset_us);
                validate_time(
                    "the magnitude of the date offset",
                    total_us.saturating_abs(),
                )?;
                publication.program_date_offset_us = total_us;
                publication.arrival_offset_us = publication
                    .arrival_offset_us
                    .map(|time_us| time_us + offset_us);
                self.state.discontinuity_pending = true;
            }
            Action::SetRules(rules) => {
                validate_rules(*rules)?;
                let mut publisher = self.get_publisher(candidates.sources)?;
                publisher.get_publication_mut().rules = *rules;
            }
        }
        Ok(())
    }

    fn set_limits(&mut self, limits: StreamLimits) -> Result<(), Rejection> {
        let current = self.stream().definition.clone();
        let definition = StreamDefinition {
            target_duration_s: limits.target_duration_s.max(current.target_duration_s),
            part_target_s: (f64::from(limits.part_target_us) / 1e6).max(current.part_target_s),
            segment_duration_us: Some(limits.segment_duration_us),
            ..StreamDefinition::clone(&current)
        };
        definition.validate()?;
        self.recorder.emit_record(Record::DefinitionChanged {
            epoch: self.epoch,
            definition: Arc::new(definition),
            superseded_tracks: self.stream().superseded_tracks.clone(),
        });
        self.state.created_definition.get_or_insert(current);
        Ok(())
    }

    fn put_source_track(
        &mut self,
        description: &TrackDefinition,
        from_msn: Option<u64>,
    ) -> Result<(), Rejection> {
        let writer = self.state.lease.writer.clone().unwrap_or_default();
        self.put_track(description, from_msn, &writer).map(drop)
    }

    fn select_source(
        &mut self,
        id: &str,
        source: &Source,
        start: &PeriodStart,
        rules: SegmentRules,
    ) -> Result<(), Rejection> {
        validate_rules(rules)?;
        validate_time("start_us", start.start_us)?;
        validate_time("captured_at_us", start.captured_at_us.unwrap_or(0))?;
        validate_time("date_us", start.date_us)?;
        validate_time("the stated date", start.stated_date_us.unwrap_or(0))?;
        validate_time(
            "the magnitude of boundary_us",
            start.boundary_us.saturating_abs(),
        )?;
        let previous = self.state.publication.take();
        self.insert_discontinuity(None, None, true, false)?;
        self.take_lease(id);
        let date_us = self.raise_period_date(start.date_us);
        let min_arrival_us =
            (previous.as_ref()).map_or(0, |old| old.get_min_arrival_us(self.stream(), id, source));
        let mut cursors = (previous.as_ref().filter(|_| start.is_same_timeline))
            .map_or_else(BTreeMap::new, |old| old.cursors.clone());
        cursors
            .values_mut()
            .for_each(|cursor| cursor.is_attached = false);
        let first_msn = self.get_next_common_msn();
        self.state.updated_at_ms = self.clock_ms;
        self.state.publication = Some(Publication {
            source: id.into(),
            is_active: true,
            rules,
            first_msn,
            start_us: start.start_us,
            anchor: Boundary {
                msn: first_msn,
                time_us: start.boundary_us,
            },
            date_offset_us: date_us - start.start_us,
            program_date_offset_us: (start.stated_date_us)
                .map_or(0, |stated_us| stated_us - date_us),
            arrival_offset_us: (start.captured_at_us)
                .map(|time_us| time_us + (date_us - start.date_us) - start.start_us),
            cursors,

            published_at_us: previous.as_ref().map_or(0, |old| old.published_at_us),
            min_arrival_us,
            part_count: count_parts(self.stream(), u64::MAX),
            extent: None,
        });
        Ok(())
    }

    fn continue_with_source(
        &mut self,
        id: &str,
        rules: SegmentRules,
        candidates: &Candidates,
    ) -> Result<(), Rejection> {
        validate_rules(rules)?;
        let source = candidates.get_source(id)?;
        let stopped = (self.state.find_deselected(id))
            .or_else(|| (self.state).find_interrupted(self.stream(), id, self.rule_version));
        let publication = match self.get_publication() {
            None if let Some(stopped) = stopped => Some(Publication {
                is_active: true,
                rules,
                ..stopped.clone()
            }),
            Some(current) => (candidates.sources.get(&current.source))
                .filter(|selected| continuation::find_overlap(selected, source).is_some())
                .map(|_| Publication {
                    source: id.into(),
                    rules,
                    extent: None,
                    ..current.clone()
                }),
            None if self.state.publication.is_none() && !self.state.discontinuity_pending => {
                continuation::inherit_publication(self.stream(), id, source, rules)
            }
            None => None,
        };
        let publication = publication.ok_or_else(|| reject("the source has another timeline"))?;
        if publication.cursors.values().any(|cursor| {
            cursor.is_attached
                && find_run_position_us(candidates.sources, id, &cursor.source_track)
                    > Some(cursor.last.last_sample.time_us)
        }) {
            return Err(reject("another source of the run has passed the position"));
        }
        self.state.publication = Some(publication);
        self.take_lease(id);
        Ok(())
    }

    /// No direct writer can have this name.
    fn take_lease(&mut self, id: &str) {
        self.state.lease.writer = Some(format_writer(id));
        self.state.lease.explicit_gaps = true;
    }
}

impl StreamState {
    /// Returns the publication of the source `id`, if [`Action::Deselect`] has stopped it, and no
    /// operator or direct writer has closed its segments since.
    pub(super) fn find_deselected(&self, id: &str) -> Option<&Publication> {
        (self.publication.as_ref()).filter(|publication| {
            !publication.is_active
                && publication.source == id
                && self.lease.writer == Some(format_writer(id))
        })
    }

    /// Returns the publication of the source `id`, if a requested discontinuity has closed its segments,
    /// and no direct writer has followed.
    pub(super) fn find_interrupted(
        &self,
        stream: &Stream,
        id: &str,
        rule_version: RuleVersion,
    ) -> Option<&Publication> {
        (self.publication.as_ref()).filter(|publication| {
            rule_version >= RuleVersion::V4
                && !publication.is_active
                && publication.source == id
                && self.lease.writer.is_none()
                && publication.part_count == count_parts(stream, u64::MAX)
        })
    }
}

impl Publisher<'_, '_> {
    fn rejoin_track(&mut self, track: TrackId, start_us: i64) -> Result<(), Rejection> {
        let grid = self.get_grid();
        let find_part = || {
            let source_track = &grid.publication.cursors.get(&track)?.source_track;
            let recording = self.source.tracks.get(source_track)?;
            let part = recording
                .parts
                .get(recording.find_index_after(start_us.checked_sub(1)?))?;
            let is_valid = part.start_us == start_us
                && Some(start_us) > recording.published_until_us
                && grid.can_rejoin(track, part);
            is_valid.then(|| (source_track.clone(), *part))
        };
        let (source_track, part) =
            find_part().ok_or_else(|| reject("no key frame at start_us fits the open segment"))?;
        self.insert_discontinuity(track);
        self.publish_part(track, source_track, part, None)
    }

    fn attach_track(
        &mut self,
        track: TrackId,
        source_track: &str,
        start_us: i64,
        msn: u64,
    ) -> Result<(), Rejection> {
        let grid = self.get_grid();
        let recording = (self.source.tracks.get(source_track))
            .filter(|recording| recording.description.kind == grid.get_kind(track))
            .ok_or_else(|| reject("the source has no such track of this kind"))?;
        let part = *(recording.get_predecessor(recording.find_index_after(start_us)))
            .filter(|part| part.start_us == start_us && Some(start_us) > recording.get_removed_us())
            .ok_or_else(|| reject("no part starts at start_us"))?;
        let next_msn = get_next_msn(grid.stream, track);
        let cursors = &grid.publication.cursors;
        let cursor = cursors.get(&track);
        let published_us = cursor.map(|cursor| cursor.last.last_sample.time_us);
        let is_continuous =
            cursor.is_some_and(|cursor| cursor.find_next_part(recording) == Some((&part, true)));
        let is_decodable =
            part.independent || (is_continuous && grid.can_chain(track) && msn == next_msn);
        // A detached cursor only marks its track's position, which another ladder may continue.
        let is_misassigned = (cursors.iter())
            .filter(|(_, cursor)| cursor.is_attached || self.editor.rule_version < RuleVersion::V4)
            .any(|(other, cursor)| (*other == track) != (cursor.source_track == source_track));
        if is_misassigned {
            Err(reject(
                "the track or the source's track is assigned otherwise",
            ))
        } else if Some(start_us) <= published_us.max(recording.published_until_us)
            || (!is_continuous
                && cursor.is_some_and(|cursor| cursor.overlaps_part(recording, &part)))
            || part.arrived_at_us < grid.publication.min_arrival_us
        {
            Err(reject("the stream has passed the part"))
        } else if !is_decodable {
            Err(reject("the part would not decode"))
        } else if grid.is_too_long(&part) {
            Err(reject("the part exceeds the part target"))
        } else if !(next_msn..=self.editor.get_next_common_msn()).contains(&msn) {
            Err(reject("the track cannot begin segment msn"))
        } else {
            let newest = self.editor.get_newest_segment(track);
            let has_gap = msn > next_msn || newest.is_some_and(Segment::is_gap);
            if published_us.is_some() && !is_continuous && !has_gap {
                self.insert_discontinuity(track);
            }
            self.publish_part(track, source_track.into(), part, Some(msn))
        }
    }
}

/// Returns the `writer` of a stream whose selected source is `id`.
pub(super) fn format_writer(id: &str) -> String {
    format!("run={id}")
}

fn validate_rules(rules: SegmentRules) -> Result<(), Rejection> {
    validate_size("duration_us", rules.duration_us.into(), 30_499_999)
}

pub(super) fn reject(reason: &str) -> Rejection {
    Rejection::Invalid(format!("the plan is not applicable: {reason}"))
}
