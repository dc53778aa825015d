//! The rules for uploads of parts.

use livetier_timeline::{
    MAX_PART_BYTES, PartKey, Position, SegmentHeader, Stream, Track, TrackChange, TrackId,
    validate_name,
};

use crate::{
    Conflict, MAX_TICK_MS, Outcome, PartUpload, Rejection, dates::DATE_RANGE_US,
    editor::StreamEditor,
};

/// The largest media sequence number. The margin keeps arithmetic on future numbers in range.
pub const MAX_MSN: u64 = u64::MAX - 4;

pub(crate) const MAX_PARTS_PER_SEGMENT: u32 = 2000;

/// Returns the lowest position that `track` can still take. `None` before the stream's first part,
/// which may choose any media sequence number.
pub fn get_next_position(stream: &Stream, track: TrackId) -> Option<Position> {
    stream
        .tracks
        .get(usize::from(track))?
        .next_position()
        .or_else(|| {
            let msn = stream.tracks.iter().filter_map(Track::first_msn).min()?;
            Some(Position { msn, part: 0 })
        })
}

impl StreamEditor<'_> {
    pub fn put_part(&mut self, track: &str, upload: &PartUpload) -> Result<Outcome, Rejection> {
        let track = self.find_media_track(track)?;
        validate_upload(upload)?;
        if let Some(key) = self.find_duplicate(track, upload)? {
            return Ok(Outcome::PartDuplicate(key));
        }
        self.check_not_ended(track)?;
        self.check_lease(track, &upload.writer)?;
        let part_target_us = self.stream().definition.part_target_us();
        validate_size(
            "duration_us, which part_target_s limits,",
            upload.part.duration_us.into(),
            part_target_us,
        )?;
        self.check_position(track, upload.position)?;
        let header = if upload.position.part == 0 {
            Some(self.open_segment(track, upload)?)
        } else {
            self.check_continuation(track, upload)?;
            None
        };

        let index = self.get_track(track).part_indices().end;
        self.emit_change(
            track,
            TrackChange::PartAdded {
                index,
                header,
                part: upload.part,
            },
        );
        self.record_activity(track);
        self.add_declared_gaps();
        Ok(Outcome::PartCommitted(PartKey {
            epoch: self.epoch,
            track,
            index,
        }))
    }

    fn find_duplicate(
        &self,
        track: TrackId,
        upload: &PartUpload,
    ) -> Result<Option<PartKey>, Rejection> {
        let segment = self.get_track(track).get_segment(upload.position.msn);
        let committed = segment.and_then(|segment| {
            segment
                .part_indices()
                .zip(&segment.parts)
                .nth(upload.position.part as usize)
        });
        match committed {
            Some((index, part)) if *part == upload.part => Ok(Some(PartKey {
                epoch: self.epoch,
                track,
                index,
            })),
            Some(_) => Err(self.create_rejection(track, Conflict::OtherValue)),
            None => Ok(None),
        }
    }

    fn check_position(&self, track: TrackId, position: Position) -> Result<(), Rejection> {
        let next = get_next_position(self.stream(), track).unwrap_or(Position {
            part: 0,
            ..position
        });
        let starts_segment = position.part == 0
            && (self.get_track(track).next_segment_msn() == Some(position.msn)
                || self.can_rejoin(track, position.msn));
        if position < next {
            Err(self.create_rejection(track, Conflict::PositionPassed))
        } else if position == next || starts_segment {
            Ok(())
        } else {
            Err(self.create_rejection(track, Conflict::PositionAhead))
        }
    }

    fn check_continuation(&self, track: TrackId, upload: &PartUpload) -> Result<(), Rejection> {
        if self.get_state(track).owner != upload.writer {
            return Err(self.create_rejection(track, Conflict::OtherWriter));
        }
        let duration_us = self
            .get_track(track)
            .get_open_segment()
            .map_or(0, |segment| segment.duration_us);
        validate_size(
            "the segment's duration in microseconds, which target_duration_s limits,",
            u64::from(duration_us) + u64::from(upload.part.duration_us),
            self.stream().definition.max_segment_duration_us(),
        )?;
        validate_size(
            "the number of parts in the segment",
            u64::from(upload.position.part) + 1,
            MAX_PARTS_PER_SEGMENT.into(),
        )
    }

    fn open_segment(
        &mut self,
        track: TrackId,
        upload: &PartUpload,
    ) -> Result<SegmentHeader, Rejection> {
        let msn = upload.position.msn;
        if msn >= self.get_next_common_msn() {
            // The count includes the segment that `upload` opens.
            self.check_gap_budget(self.count_missing_segments(msn + 1).saturating_sub(1))?;
        }
        let init = self.select_init(track, &upload.writer)?;
        self.pad_track(track, msn);
        self.get_state_mut(track).declared_msn = 0;
        let period = self.resolve_period(upload);
        self.get_state_mut(track).owner.clone_from(&upload.writer);
        Ok(SegmentHeader {
            msn,
            date_us: self.assign_date(track, upload, period),
            program_date_offset_us: period.program_date_offset_us,
            discontinuity_sequence: period.discontinuity_sequence,
            init: Some(init),
            decode_time_us: upload.decode_time_us,
        })
    }

    pub fn record_activity(&mut self, track: TrackId) {
        // The cap keeps a stall of all tracks from counting as silence of those that resume last.
        let max_interval_ms =
            self.stream().definition.part_target_us() / 1000 + u64::from(MAX_TICK_MS);
        let interval_ms = (self.clock_ms - self.state.updated_at_ms).min(max_interval_ms);
        self.state.updated_at_ms = self.clock_ms;
        for state in &mut self.state.tracks {
            state.silence_ms += interval_ms;
        }
        self.get_state_mut(track).silence_ms = 0;
        self.record_segment_time(track);
    }
}

fn validate_upload(upload: &PartUpload) -> Result<(), Rejection> {
    validate_writer(&upload.writer)?;
    validate_size(
        "the part's size in bytes",
        upload.part.length.into(),
        MAX_PART_BYTES.into(),
    )?;
    if upload.position.msn > MAX_MSN {
        return Err(Rejection::Invalid(format!(
            "msn is {}, but must be at most {MAX_MSN}",
            upload.position.msn
        )));
    }
    match upload.date_us {
        Some(date_us) if !DATE_RANGE_US.contains(&date_us) => Err(Rejection::Invalid(
            "date must be in the years 1970 to 8999".into(),
        )),
        _ => Ok(()),
    }
}

pub(crate) fn validate_writer(writer: &str) -> Result<(), Rejection> {
    if !writer.is_empty() {
        validate_name("writer", writer)?;
    }
    Ok(())
}

pub(crate) fn validate_size(description: &str, value: u64, maximum: u64) -> Result<(), Rejection> {
    if (1..=maximum).contains(&value) {
        return Ok(());
    }
    Err(Rejection::Invalid(format!(
        "{description} is {value}, but must be from 1 to {maximum}"
    )))
}
