//! Adds the selected source's parts to the timeline.

use livetier_timeline::{Part, Segment, SegmentHeader, TrackChange, TrackId, TrackKind};

use super::{
    Source, SourcePart, count_parts,
    publication::{
        Boundary, Cursor, Grid, MAX_DROPPED_FRAMES_US, Publication, Step, get_next_msn,
        get_start_us,
    },
};
use crate::{
    Rejection, RuleVersion,
    dates::DATE_RANGE_US,
    editor::{Period, StreamEditor},
    parts::validate_size,
};

/// Bounds the work of one command. The next append or tick continues.
const MAX_PARTS_PER_COMMAND: usize = 1024;

/// Changes a stream that has an active publication of `source`.
pub(super) struct Publisher<'a, 'b> {
    pub editor: &'b mut StreamEditor<'a>,
    pub source: &'b mut Source,
}

impl StreamEditor<'_> {
    /// Returns the publication, if a source is selected and the stream has not ended.
    pub(super) fn get_publication(&self) -> Option<&Publication> {
        (self.state.publication.as_ref())
            .filter(|publication| publication.is_active && !self.stream().ended)
    }
}

impl Publisher<'_, '_> {
    pub fn get_grid(&self) -> Grid<'_> {
        Grid {
            stream: self.editor.stream(),
            publication: (self.editor.state.publication.as_ref())
                .expect("a publisher exists only with a publication"),
        }
    }

    pub fn get_publication_mut(&mut self) -> &mut Publication {
        (self.editor.state.publication.as_mut())
            .expect("a publisher exists only with a publication")
    }

    /// Publishes each track up to its first part that needs a decision.
    pub fn publish_parts(&mut self) {
        for _ in 0..MAX_PARTS_PER_COMMAND {
            let Some((track, part, step @ (Step::Continue | Step::BeginSegment))) =
                self.find_next_part()
            else {
                return;
            };
            let cursor = self.get_grid().publication.cursors[&track].clone();
            if part.start_us - cursor.last.end_us > MAX_DROPPED_FRAMES_US {
                self.insert_discontinuity(track);
                // The key frame with which the period must begin is probably late.
                self.get_publication_mut().rules.awaits_video = true;
            }
            let msn =
                (step == Step::BeginSegment).then(|| get_next_msn(self.editor.stream(), track));
            if (self.publish_part(track, cursor.source_track, part, msn)).is_err() {
                self.detach_track(track);
            }
        }
    }

    /// Audio waits for stored video of the same time, whose boundaries it follows.
    fn find_next_part(&self) -> Option<(TrackId, SourcePart, Step)> {
        let grid = self.get_grid();
        let steps = grid.publication.cursors.keys().filter_map(|&track| {
            let (part, step) = grid.find_next_step(track, self.source)?;
            (!matches!(step, Step::StopAtBreak | Step::StopAtBoundary))
                .then_some((track, part, step))
        });
        steps.min_by_key(|(track, part, _)| match grid.get_kind(*track) {
            TrackKind::Video => part.start_us,
            TrackKind::Audio | TrackKind::Text => part.end_us + part.duration_us() / 2,
        })
    }

    /// Makes the first segment that no track has begun start a period, unless `track` has yet to
    /// reach the current one.
    pub fn insert_discontinuity(&mut self, track: TrackId) {
        let next_msn = get_next_msn(self.editor.stream(), track);
        let state = &mut self.editor.state;
        state.discontinuity_pending |= state
            .period
            .is_some_and(|period| period.first_msn < next_msn);
    }

    pub fn detach_track(&mut self, track: TrackId) {
        if self.editor.get_track(track).get_open_segment().is_some() {
            self.editor.emit_change(track, TrackChange::SegmentClosed);
        }
        if let Some(cursor) = self.get_publication_mut().cursors.get_mut(&track) {
            cursor.is_attached = false;
        }
    }

    /// Detaches `track`, and adds a gap that starts at the decode time `start_us`.
    pub fn append_gap(
        &mut self,
        track: TrackId,
        start_us: i64,
        duration_us: u32,
    ) -> Result<(), Rejection> {
        let max_duration_us = self.editor.stream().definition.max_segment_duration_us();
        validate_size("duration_us", duration_us.into(), max_duration_us)?;
        let previous = (self.editor.get_newest_segment(track))
            .filter(|segment| segment.header.msn < crate::MAX_MSN)
            .ok_or_else(|| {
                Rejection::Invalid("the track has no segment that a gap can follow".into())
            })?;
        let mut header = SegmentHeader {
            msn: previous.header.msn + 1,
            date_us: (start_us + self.get_grid().publication.date_offset_us)
                .min(DATE_RANGE_US.end)
                .max(previous.header.date_us + 1),
            decode_time_us: Some(start_us as u64),
            ..previous.header
        };
        (header.discontinuity_sequence, header.program_date_offset_us) =
            self.resolve_period(header.msn, header.date_us, false);
        self.detach_track(track);
        (self.editor).emit_change(
            track,
            TrackChange::GapAdded {
                header,
                duration_us,
            },
        );
        self.editor.record_segment_time(track);
        Ok(())
    }

    /// Adds `part` to the open segment of `track`, or begins segment `msn` with it.
    pub fn publish_part(
        &mut self,
        track: TrackId,
        source_track: String,
        part: SourcePart,
        msn: Option<u64>,
    ) -> Result<(), Rejection> {
        self.publish_events(part.start_us);
        let extent = self.extend_extent(&part);
        let header =
            (msn.map(|msn| self.begin_segment(track, &source_track, &part, msn))).transpose()?;
        let open = (self.editor.get_track(track).get_open_segment()).filter(|_| header.is_none());
        let start_us = open.and_then(get_start_us).unwrap_or(part.start_us);
        let listed_end_us = start_us + open.map_or(0, |segment| i64::from(segment.duration_us));
        let msn = msn.or(open.map(|segment| segment.header.msn)).unwrap_or(0);
        // Later parts of the segment declare what exceeds the part target.
        let part_target_us = self.editor.stream().definition.part_target_us() as i64;
        let change = TrackChange::PartAdded {
            index: self.editor.get_track(track).part_indices().end,
            header,
            part: Part {
                duration_us: (part.end_us - listed_end_us).clamp(1, part_target_us) as u32,
                length: part.length,
                checksum: part.checksum,
                independent: part.independent,
                last: self.get_grid().predict_last(track, msn, start_us, &part),
            },
        };
        self.editor.emit_change(track, change);
        self.editor.record_activity(track);
        if let Some(recording) = self.source.tracks.get_mut(&source_track) {
            recording.published_until_us = Some(part.last_sample.time_us);
        }
        let rotates_keys = self.is_rotating_keys((track, &source_track), &part);
        let part_count = count_parts(self.editor.stream(), u64::MAX);
        let needs_exact_start = self.editor.rule_version >= RuleVersion::V4;
        let publication = self.get_publication_mut();
        (publication.part_count, publication.extent) = (part_count, extent);
        publication.published_at_us = publication.published_at_us.max(part.arrived_at_us);
        let cursor = Cursor {
            source_track,
            last: part,
            is_attached: true,
            is_inherited: false,
            rotates_keys,
            needs_exact_start,
        };
        publication.cursors.insert(track, cursor);
        Ok(())
    }

    fn begin_segment(
        &mut self,
        track: TrackId,
        source_track: &str,
        part: &SourcePart,
        msn: u64,
    ) -> Result<SegmentHeader, Rejection> {
        let section = self.source.tracks[source_track].get_section(part.section);
        let section = section.expect("a recording keeps the sections of its parts");
        if msn > crate::MAX_MSN {
            return Err(Rejection::Invalid(format!("msn {msn} is out of range")));
        }
        let init = self.editor.add_init(track, section.clone())?;
        self.editor.pad_track(track, msn);
        self.publish_key((track, source_track), part, msn);
        self.move_anchor(track, part, msn);
        let grid = self.get_grid();
        let video = (grid
            .iter_video_segments(msn)
            .min_by_key(|segment| segment.is_gap()))
        .filter(|_| grid.get_kind(track) == TrackKind::Video);
        let previous = self.editor.get_newest_segment(track);
        let date_us = video.map_or_else(
            || {
                let earliest_us = previous.map_or(0, |segment| segment.header.date_us + 1);
                let date_us = part.start_us + grid.publication.date_offset_us;
                date_us.min(DATE_RANGE_US.end).max(earliest_us)
            },
            |segment| segment.header.date_us,
        );
        let (discontinuity_sequence, program_date_offset_us) =
            self.resolve_period(msn, date_us, part.independent);
        Ok(SegmentHeader {
            msn,
            date_us,
            program_date_offset_us,
            discontinuity_sequence,
            init: Some(init),
            decode_time_us: Some(part.start_us as u64),
        })
    }

    fn move_anchor(&mut self, track: TrackId, part: &SourcePart, msn: u64) {
        let grid = self.get_grid();
        let is_chosen = match grid.get_kind(track) {
            TrackKind::Video => grid.find_video_boundary(msn).is_none(),
            // Unmarked audio stays on the predicted grid, so that rounding does not accumulate.
            TrackKind::Audio | TrackKind::Text => {
                let distance_us = part.start_us.abs_diff(grid.get_boundary(msn));
                !grid.has_video()
                    && msn > grid.publication.anchor.msn
                    && (part.starts_segment || distance_us > part.duration_us() as u64)
            }
        };
        if is_chosen {
            let time_us = part.start_us;
            self.get_publication_mut().anchor = Boundary { msn, time_us };
        }
    }

    /// Returns the discontinuity sequence and the program date offset of segment `msn`. The first
    /// track that begins it decides them.
    fn resolve_period(&mut self, msn: u64, date_us: i64, is_independent: bool) -> (u64, i64) {
        if let Some((_, Segment { header, .. })) = self.editor.iter_segments(msn).next() {
            return (header.discontinuity_sequence, header.program_date_offset_us);
        }
        let program_date_offset_us = self.get_grid().publication.program_date_offset_us;
        let is_newest = msn >= self.editor.get_next_common_msn();
        let state = &mut self.editor.state;
        let is_pending =
            is_newest && is_independent && std::mem::take(&mut state.discontinuity_pending);
        let period = match state.period {
            Some(period) if !is_pending => period,
            previous => *state.period.insert(Period {
                first_msn: msn,
                date_us,
                program_date_offset_us,
                discontinuity_sequence: previous.map_or(0, |old| old.discontinuity_sequence + 1),
            }),
        };
        (period.discontinuity_sequence, period.program_date_offset_us)
    }
}
