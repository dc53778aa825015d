//! The rules for uploads of parts and initialization sections.

use std::ops::Range;

use bytes::Bytes;
use livetier_timeline::{
    InitId, MAX_INIT_BYTES, MAX_PART_BYTES, PartKey, Position, SegmentHeader, Stream, Track,
    TrackChange, TrackId, validate_name,
};

use crate::{
    Conflict, MAX_TICK_MS, Outcome, PartUpload, Rejection,
    editor::{Period, StreamEditor},
};

/// The largest media sequence number. The margin keeps arithmetic on future numbers in range.
pub const MAX_MSN: u64 = u64::MAX - 4;

const MAX_PARTS_PER_SEGMENT: u32 = 2000;
/// Beyond this many writers of one track, the oldest initialization section is forgotten.
const MAX_WRITERS: usize = 16;
/// Limits the distinct initialization sections of one track within the window.
const MAX_RETAINED_INIT_BYTES: usize = 4 << 20;
/// The years 1970 to 8999.
const DATE_RANGE_US: Range<i64> = 0..221_845_392_000_000_000;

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
    pub fn put_init(
        &mut self,
        track: &str,
        writer: &str,
        bytes: &Bytes,
    ) -> Result<Outcome, Rejection> {
        let track = self.find_track(track)?;
        validate_writer(writer)?;
        validate_size(
            "the initialization section's size in bytes",
            bytes.len() as u64,
            MAX_INIT_BYTES as u64,
        )?;
        if self.find_init(track, writer) == Some(bytes) {
            return Ok(Outcome::Unchanged);
        }
        self.check_not_ended(track)?;
        let inits = &mut self.get_state_mut(track).inits;
        inits.retain(|(name, _)| name != writer);
        inits.push_back((writer.into(), Bytes::copy_from_slice(bytes)));
        if inits.len() > MAX_WRITERS {
            inits.pop_front();
        }
        Ok(Outcome::Applied)
    }

    pub fn put_part(&mut self, track: &str, upload: &PartUpload) -> Result<Outcome, Rejection> {
        let track = self.find_track(track)?;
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
        Ok(Outcome::PartCommitted(PartKey {
            epoch: self.epoch,
            track,
            index,
        }))
    }

    fn find_init(&self, track: TrackId, writer: &str) -> Option<&Bytes> {
        self.get_state(track)
            .inits
            .iter()
            .find_map(|(name, bytes)| (name == writer).then_some(bytes))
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
        let init = self.select_init(track, &upload.writer)?;
        let msn = upload.position.msn;
        self.pad_track(track, msn);
        let period = self.resolve_period(upload);
        self.get_state_mut(track).owner.clone_from(&upload.writer);
        let date_us = match self.get_track(track).segments().back() {
            _ if msn == period.first_msn => period.date_us,
            Some(previous) if !previous.is_gap() => previous.end_date_us(),
            previous => self
                .find_reference_date(msn)
                .or(previous.map(|gap| gap.end_date_us()))
                .unwrap_or(upload.received_at_us),
        };
        Ok(SegmentHeader {
            msn,
            date_us,
            discontinuity_sequence: period.discontinuity_sequence,
            init: Some(init),
            decode_time_us: upload.decode_time_us,
        })
    }

    /// Adds the writer's initialization section to the timeline, unless it is there already. A
    /// writer that has sent none uses the one that was sent without a writer name.
    fn select_init(&mut self, track: TrackId, writer: &str) -> Result<InitId, Rejection> {
        let bytes = self
            .find_init(track, writer)
            .or_else(|| self.find_init(track, ""));
        let bytes = bytes
            .ok_or_else(|| self.create_rejection(track, Conflict::MissingInit))?
            .clone();
        let id = InitId::compute(&bytes);
        if self.get_track(track).get_init(id).is_none() {
            let retained_bytes: usize = self
                .get_track(track)
                .inits()
                .map(|(_, init)| init.len())
                .sum();
            validate_size(
                "the total size in bytes of the track's initialization sections in the window",
                (retained_bytes + bytes.len()) as u64,
                MAX_RETAINED_INIT_BYTES as u64,
            )?;
            self.emit_change(track, TrackChange::InitAdded(bytes));
        }
        Ok(id)
    }

    /// Returns the current period, or begins one at `upload`.
    fn resolve_period(&mut self, upload: &PartUpload) -> Period {
        let is_pending = std::mem::take(&mut self.state.discontinuity_pending);
        let discontinuity_sequence = match self.state.period {
            Some(period) if !is_pending => return period,
            Some(period) => period.discontinuity_sequence + 1,
            None => 0,
        };
        // The default date never precedes earlier media, whatever the origin's clock says.
        let newest_segments = self
            .stream()
            .tracks
            .iter()
            .filter_map(|track| track.segments().back());
        let default_date_us = newest_segments
            .map(|segment| segment.end_date_us())
            .fold(upload.received_at_us, i64::max);
        let date_us = upload.date_us.unwrap_or(default_date_us);
        *self.state.period.insert(Period {
            first_msn: upload.position.msn,
            date_us,
            discontinuity_sequence,
        })
    }

    fn record_activity(&mut self, track: TrackId) {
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

fn validate_writer(writer: &str) -> Result<(), Rejection> {
    if !writer.is_empty() {
        validate_name("writer", writer)?;
    }
    Ok(())
}

fn validate_size(description: &str, value: u64, maximum: u64) -> Result<(), Rejection> {
    if (1..=maximum).contains(&value) {
        return Ok(());
    }
    Err(Rejection::Invalid(format!(
        "{description} is {value}, but must be from 1 to {maximum}"
    )))
}
