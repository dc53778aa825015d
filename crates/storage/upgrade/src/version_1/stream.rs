//! The rules for one stream.

use bytes::Bytes;

use super::{
    sequencer::{Period, StreamState},
    timeline::{SegmentHeader, Stream, Track},
    track::{self, get_end_date_us, get_media_segment, get_next_msn, get_next_position},
};
use crate::{
    compute_identifier, require,
    version_2::{
        definition::is_valid_name,
        stream::PartUpload,
        timeline::{InitSection, Position},
    },
};

pub(super) struct StreamReplay<'a> {
    pub stream: &'a mut Stream,
    pub state: &'a mut StreamState,
    /// Counts the records that version 1 emitted.
    pub sequence: &'a mut u64,
    pub clock_ms: u64,
}

impl StreamReplay<'_> {
    pub fn put_init(&mut self, track_name: &str, writer: &str, bytes: &Bytes) -> Option<()> {
        let index = self.find_track(track_name)?;
        require(writer.is_empty() || is_valid_name(writer))?;
        require((1..=256 << 10).contains(&bytes.len()))?;
        if self.find_init(index, writer) != Some(bytes) {
            require(!self.stream.ended)?;
            let inits = &mut self.state.tracks[index].inits;
            inits.retain(|(name, _)| name != writer);
            inits.push_back((writer.into(), bytes.clone()));
            inits.drain(..inits.len().saturating_sub(16));
        }
        Some(())
    }

    pub fn put_part(&mut self, track_name: &str, upload: &PartUpload) -> Option<()> {
        let index = self.find_track(track_name)?;
        let PartUpload { position, part, .. } = *upload;
        require(upload.is_valid())?;
        let track = &self.stream.tracks[index];
        let segment = track::get_segment(track, position.0);
        if let Some(stored) = segment.and_then(|segment| segment.parts.get(position.1 as usize)) {
            return require(*stored == part);
        }
        let lease_writer = self.state.lease_writer.as_ref();
        require(!self.stream.ended && lease_writer.is_none_or(|name| *name == upload.writer))?;
        let part_target_us = self.stream.definition.part_target_us();
        require((1..=part_target_us).contains(&part.duration_us.into()))?;
        let next = self.get_next_position(index);
        if position.1 == 0 {
            let next = next.unwrap_or(position);
            let may_skip = get_next_msn(track) == Some(position.0)
                || self.is_silent(index) && position.0 <= self.get_live_msn();
            require(position == next || position > next && may_skip)?;
            self.open_segment(index, upload)?;
        } else {
            require(next == Some(position) && self.state.tracks[index].owner == upload.writer)?;
            let duration_us = u64::from(segment?.duration_us) + u64::from(part.duration_us);
            require(
                duration_us < self.stream.definition.target_us() + 500_000 && position.1 < 2000,
            )?;
        }
        track::append_part(&mut self.stream.tracks[index], part)?;
        self.record_change(index);

        let interval_ms = self.clock_ms - self.state.updated_at_ms;
        self.state.updated_at_ms = self.clock_ms;
        for state in &mut self.state.tracks {
            state.silence_ms += interval_ms.min(part_target_us / 1000 + 1000);
        }
        self.state.tracks[index].silence_ms = 0;
        Some(())
    }

    pub fn insert_discontinuity(
        &mut self,
        request_id: Option<u64>,
        writer: &Option<String>,
    ) -> Option<()> {
        require(writer.as_deref().is_none_or(is_valid_name) && !self.stream.ended)?;
        let mut requests = self.state.discontinuity_requests.iter();
        if requests.any(|(id, _)| Some(*id) == request_id) {
            return Some(());
        }
        let next_numbers = self.stream.tracks.iter().filter_map(get_next_msn);
        let next_msn = next_numbers.max().unwrap_or(0);
        for index in 0..self.stream.tracks.len() {
            self.pad_track(index, next_msn);
            *self.sequence += u64::from(track::close_segment(&mut self.stream.tracks[index]));
            self.state.tracks[index].silence_ms = 0;
        }
        self.state.discontinuity_pending = true;
        self.state.lease_writer.clone_from(writer);
        self.state.writer_term += 1;
        let requests = &mut self.state.discontinuity_requests;
        requests.extend(request_id.map(|id| (id, next_msn)));
        requests.drain(..requests.len().saturating_sub(16));
        Some(())
    }

    pub fn end_stream(self) {
        if !std::mem::replace(&mut self.stream.ended, true) {
            for track in &mut self.stream.tracks {
                track::close_segment(track);
            }
            self.state.updated_at_ms = self.clock_ms;
            *self.sequence += 1;
        }
    }

    pub fn resume_track(&mut self, track_name: &str, msn: u64) -> Option<()> {
        let index = self.find_track(track_name)?;
        let segments = self.stream.tracks[index].segments.iter().rev();
        let mut gaps = segments.take_while(|segment| segment.parts.is_empty());
        if gaps.any(|gap| gap.header.msn == msn) {
            self.state.tracks[index].silence_ms = 0;
        }
        Some(())
    }

    /// Pads silent tracks and expires segments. Returns false if the whole stream has expired.
    pub fn handle_tick(&mut self) -> bool {
        let (clock_ms, target_us) = (self.clock_ms, self.stream.definition.target_us());
        let retention_us = self.stream.definition.window_us() + 5 * target_us;
        let is_old = |time_ms: &u64| clock_ms - time_ms > retention_us / 1000;
        let is_abandoned = is_old(&self.state.updated_at_ms);
        if is_abandoned && self.stream.ended {
            return false;
        }
        for index in 0..self.stream.tracks.len() {
            if self.is_silent(index) && !self.stream.ended {
                self.pad_track(index, self.get_live_msn());
            }
        }
        for (track, state) in self.stream.tracks.iter_mut().zip(&mut self.state.tracks) {
            let start_us = track.end_us.saturating_sub(retention_us);
            let unlisted_count = track.segments.partition_point(|segment| {
                is_abandoned || segment.start_us + u64::from(segment.duration_us) <= start_us
            });
            let count = unlisted_count.min(state.segment_times_ms.partition_point(is_old));
            *self.sequence += u64::from(track::expire_segments(track, count).is_some());
            state.segment_times_ms.drain(..count);
        }
        true
    }

    fn open_segment(&mut self, index: usize, upload: &PartUpload) -> Option<()> {
        let bytes = self.find_init(index, &upload.writer);
        let bytes = bytes.or(self.find_init(index, ""))?.clone();
        let (init, inits) = (
            compute_identifier(&bytes),
            &mut self.stream.tracks[index].inits,
        );
        if !inits.contains_key(&init) {
            let retained_bytes: usize = inits.values().map(|init| init.bytes.len()).sum();
            require(retained_bytes + bytes.len() <= 4 << 20)?;
            inits.insert(
                init,
                InitSection {
                    bytes,
                    last_msn: u64::MAX,
                },
            );
            *self.sequence += 1;
        }
        let msn = upload.position.0;
        self.pad_track(index, msn);
        let period = self.resolve_period(upload);
        self.state.tracks[index].owner.clone_from(&upload.writer);
        let find_date = |track| {
            let previous = get_media_segment(track, msn.checked_sub(1)?);
            let start = get_media_segment(track, msn).map(|segment| segment.header.date_us);
            start.or(previous
                .filter(|segment| segment.closed)
                .map(get_end_date_us))
        };
        let date_us = match self.stream.tracks[index].segments.back() {
            _ if msn == period.first_msn => period.date_us,
            Some(previous) if !previous.parts.is_empty() => get_end_date_us(previous),
            previous => self
                .find_video_first(find_date)
                .or(previous.map(get_end_date_us))
                .unwrap_or(upload.received_at_us),
        };
        let header = SegmentHeader {
            msn,
            date_us,
            discontinuity_sequence: period.discontinuity_sequence,
            init: Some(init),
            decode_time_us: upload.decode_time_us,
        };
        track::append_segment(&mut self.stream.tracks[index], header, None);
        Some(())
    }

    fn resolve_period(&mut self, upload: &PartUpload) -> Period {
        let previous = self.state.period;
        let is_pending = std::mem::take(&mut self.state.discontinuity_pending);
        if let Some(period) = previous.filter(|_| !is_pending) {
            return period;
        }
        let tracks = self.stream.tracks.iter();
        let end_dates = tracks.filter_map(|track| track.segments.back().map(get_end_date_us));
        let default_date_us = end_dates.fold(upload.received_at_us, i64::max);
        *self.state.period.insert(Period {
            first_msn: upload.position.0,
            date_us: upload.date_us.unwrap_or(default_date_us),
            discontinuity_sequence: previous.map_or(0, |period| period.discontinuity_sequence + 1),
        })
    }

    fn pad_track(&mut self, index: usize, next_msn: u64) {
        let (Some(next), Some(period)) = (self.get_next_position(index), self.state.period) else {
            return;
        };
        for msn in get_next_msn(&self.stream.tracks[index]).unwrap_or(next.0)..next_msn {
            let previous = self.stream.tracks[index].segments.back();
            let mut header = SegmentHeader {
                msn,
                date_us: previous.map_or(period.date_us, get_end_date_us),
                discontinuity_sequence: period.discontinuity_sequence,
                init: previous.and_then(|segment| segment.header.init),
                decode_time_us: None,
            };
            let mut duration_us = self.stream.definition.target_us() as u32;
            if let Some(reference) = self.find_video_first(|track| get_media_segment(track, msn)) {
                header.date_us = reference.header.date_us;
                header.decode_time_us = reference.header.decode_time_us;
                duration_us = reference.duration_us;
            }
            track::append_segment(&mut self.stream.tracks[index], header, Some(duration_us));
            self.record_change(index);
        }
    }

    /// Accounts for a record that has changed the track's newest segment.
    fn record_change(&mut self, index: usize) {
        let times_ms = &mut self.state.tracks[index].segment_times_ms;
        times_ms.truncate(self.stream.tracks[index].segments.len() - 1);
        times_ms.push_back(self.clock_ms);
        *self.sequence += 1;
    }

    fn find_video_first<'a, T>(&'a self, find: impl Fn(&'a Track) -> Option<T>) -> Option<T> {
        let kinds = self.stream.definition.tracks.iter().map(|track| track.kind);
        let results = kinds.zip(self.stream.tracks.iter().map(find));
        let found = results.filter(|(_, result)| result.is_some());
        found.min_by_key(|(kind, _)| *kind)?.1
    }

    fn find_track(&self, name: &str) -> Option<usize> {
        let mut tracks = self.stream.definition.tracks.iter();
        tracks.position(|track| track.name == name)
    }

    fn find_init(&self, index: usize, writer: &str) -> Option<&Bytes> {
        let mut inits = self.state.tracks[index].inits.iter();
        Some(&inits.find(|(name, _)| name == writer)?.1)
    }

    fn get_next_position(&self, index: usize) -> Option<Position> {
        let tracks = &self.stream.tracks;
        let first_msn = tracks.iter().filter_map(|track| track.first_msn).min();
        get_next_position(&tracks[index]).or(first_msn.map(|msn| (msn, 0)))
    }

    fn get_live_msn(&self) -> u64 {
        let positions = self.stream.tracks.iter().filter_map(get_next_position);
        positions.max().unwrap_or_default().0
    }

    fn is_silent(&self, index: usize) -> bool {
        self.state.tracks[index].silence_ms
            >= (3 * self.stream.definition.target_us() / 1000).max(6000)
    }
}
