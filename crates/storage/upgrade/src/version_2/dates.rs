//! The rules for the dates of segments.

use super::{
    definition::TrackKind::{self, Video},
    stream::{PartUpload, Period, StreamReplay},
    timeline::{Segment, SegmentHeader},
};

impl Period {
    pub fn create_header(self, msn: u64, date_us: i64) -> SegmentHeader {
        SegmentHeader {
            msn,
            date_us,
            program_date_offset_us: self.program_date_offset_us,
            discontinuity_sequence: self.discontinuity_sequence,
            ..Default::default()
        }
    }
}

impl StreamReplay<'_> {
    pub fn resolve_period(&mut self, upload: &PartUpload) -> Period {
        let is_pending = std::mem::take(&mut self.state.discontinuity_pending);
        let discontinuity_sequence = match self.state.period {
            Some(period) if !is_pending => return period,
            previous => previous.map_or(0, |period| period.discontinuity_sequence + 1),
        };
        let end_date_us = self.get_end_date().unwrap_or(i64::MIN);
        let date_us = end_date_us.max(upload.date_us.unwrap_or(upload.received_at_us));
        *self.state.period.insert(Period {
            first_msn: upload.position.0,
            date_us,
            program_date_offset_us: upload.date_us.map_or(0, |stated_us| stated_us - date_us),
            discontinuity_sequence,
        })
    }

    pub fn assign_date(&self, index: usize, upload: &PartUpload, period: Period) -> i64 {
        let (msn, kind) = (upload.position.0, self.get_kind(index));
        let neighbor = self.iter_media(msn).min_by_key(|&(other, _)| other != kind);
        if let (Video, Some((Video, segment))) = (kind, neighbor) {
            return segment.header.date_us;
        }
        let neighbor = neighbor.map(|(_, segment)| segment);
        let previous = self.get_newest_segment(index);
        let (expected_us, anchor) = match previous {
            _ if msn == period.first_msn => (period.date_us, neighbor),
            Some(segment) if !segment.is_gap() => (self.continue_date(kind, segment), previous),
            _ => {
                let earlier = self
                    .iter_media(msn.wrapping_sub(1))
                    .map(|(_, segment)| segment);
                let earlier = earlier.max_by_key(|segment| segment.end_date_us());
                let date_us = (neighbor.map(|segment| segment.header.date_us))
                    .or(previous.or(earlier).map(Segment::end_date_us));
                (
                    date_us.unwrap_or(upload.received_at_us),
                    neighbor.or(earlier),
                )
            }
        };
        let earliest_us = match previous {
            Some(segment) if msn == period.first_msn => segment.end_date_us().min(period.date_us),
            _ => previous.map_or(0, |segment| segment.header.date_us + 1),
        };
        let map_decode_time = |anchor: &Segment| {
            let offset_us =
                (upload.decode_time_us?).checked_signed_diff(anchor.header.decode_time_us?)?;
            anchor.header.date_us.checked_add(offset_us)
        };
        (anchor.and_then(map_decode_time))
            .filter(|date_us| {
                date_us.abs_diff(expected_us) <= self.stream.definition.max_segment_us()
            })
            .map_or(expected_us, |date_us| date_us.max(earliest_us))
    }

    pub fn get_end_date(&self) -> Option<i64> {
        let segments = self
            .list_tracks()
            .filter_map(|index| self.get_newest_segment(index));
        segments.map(Segment::end_date_us).max()
    }

    pub fn get_newest_segment(&self, index: usize) -> Option<&Segment> {
        (self.stream.tracks[index].segments.back())
            .or(self.state.tracks[index].last_expired.as_ref())
    }

    fn continue_date(&self, kind: TrackKind, previous: &Segment) -> i64 {
        let get_end_date = |index| {
            let segment = self.find_media(index, previous.header.msn)?;
            let sequence = segment.header.discontinuity_sequence;
            let start_us = (self.find_media(index, previous.header.msn.wrapping_sub(1)))
                .filter(|earlier| earlier.header.discontinuity_sequence == sequence)
                .map_or(i64::MIN, Segment::end_date_us);
            Some(start_us.max(segment.header.date_us) + i64::from(segment.duration_us))
        };
        (self.list_tracks())
            .filter(|&index| [kind, self.get_kind(index)] == [Video; 2])
            .filter_map(get_end_date)
            .fold(previous.end_date_us(), i64::max)
    }

    /// Returns segment `msn` if it is no gap, and is retained or was the last to expire.
    fn find_media(&self, index: usize, msn: u64) -> Option<&Segment> {
        let expired = self.state.tracks[index].last_expired.as_ref();
        (self.stream.tracks[index].get_segment(msn).or(expired))
            .filter(|segment| segment.header.msn == msn && !segment.is_gap())
    }

    fn iter_media(&self, msn: u64) -> impl Iterator<Item = (TrackKind, &Segment)> {
        (self.list_tracks())
            .filter_map(move |index| Some((self.get_kind(index), self.find_media(index, msn)?)))
    }
}
