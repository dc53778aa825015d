//! The rules for discontinuities and gaps.

use super::{
    definition::{TrackKind, is_valid_name},
    stream::{StreamReplay, WriterLease},
    timeline::Segment,
};
use crate::require;

impl StreamReplay<'_> {
    pub fn insert_discontinuity(
        &mut self,
        request_id: Option<u64>,
        writer: &Option<String>,
        explicit_gaps: bool,
    ) -> Option<()> {
        require(writer.as_deref().is_none_or(is_valid_name) && !self.stream.ended)?;
        if self.state.has_request(request_id) {
            return Some(());
        }
        let next_msn = self.get_next_common_msn();
        for track in &mut self.stream.tracks {
            *self.sequence += u64::from(track.close_segment());
        }
        for index in self.list_tracks() {
            self.pad_track(index, next_msn);
            self.state.tracks[index].silence_ms = 0;
        }
        self.state.discontinuity_pending = true;
        self.state.lease = WriterLease {
            writer: writer.clone(),
            writer_term: self.state.lease.writer_term + 1,
            first_msn: Some(next_msn),
            explicit_gaps,
        };
        let requests = &mut self.state.discontinuity_requests;
        requests.extend(request_id.map(|id| (id, next_msn)));
        requests.drain(..requests.len().saturating_sub(1024));
        Some(())
    }

    pub fn insert_gaps(&mut self, track_name: &str, next_msn: u64, writer: &str) -> Option<()> {
        let index = self.find_track(track_name)?;
        (!self.stream.ended && self.state.has_lease(writer) && next_msn <= self.get_live_msn())
            .then(|| self.pad_track(index, next_msn))
    }

    pub fn resume_track(&mut self, track_name: &str, msn: u64) -> Option<()> {
        let index = self.find_track(track_name)?;
        if self.stream.tracks[index].is_in_final_gap(msn) {
            self.state.tracks[index].silence_ms = 0;
        }
        Some(())
    }

    pub fn pad_silent_tracks(&mut self, elapsed_ms: u64, max_gap_count: u64) {
        let earned_count = self.state.tracks.len() as u64 * elapsed_ms / 100;
        self.state.recent_gap_count = self.state.recent_gap_count.saturating_sub(earned_count);
        if self.stream.ended || self.state.lease.explicit_gaps {
            return;
        }
        let (silent, active): (Vec<_>, Vec<_>) =
            self.list_tracks().partition(|&index| self.is_silent(index));
        let video_msn = (active.into_iter())
            .filter(|&index| self.get_kind(index) == TrackKind::Video)
            .filter_map(|index| Some(self.stream.tracks[index].next_position()?.0))
            .max();
        for index in silent {
            let next_msn = video_msn.filter(|_| self.get_kind(index) == TrackKind::Video);
            let limit_msn = self.get_next_msn(index).saturating_add(max_gap_count);
            self.pad_track(
                index,
                next_msn.unwrap_or(self.get_live_msn()).min(limit_msn),
            );
        }
    }

    pub fn count_missing_segments(&self, next_msn: u64) -> u64 {
        (self
            .list_tracks()
            .map(|index| next_msn.saturating_sub(self.get_next_msn(index))))
        .sum()
    }

    pub fn check_gap_budget(&self, gap_count: u64) -> Option<()> {
        let budget = ((1 << 20) / self.state.tracks.len() as u64).min(65_536);
        require(gap_count <= budget.saturating_sub(self.state.recent_gap_count))
    }

    pub fn is_silent(&self, index: usize) -> bool {
        self.state.tracks[index].silence_ms
            >= (3 * self.stream.definition.target_us() / 1000).max(6000)
    }

    pub fn pad_track(&mut self, index: usize, next_msn: u64) {
        let (first_msn, tracks) = (self.get_next_msn(index), &self.stream.tracks);
        let (padded, mut references): (Vec<_>, Vec<_>) = (self.list_tracks())
            .filter(|&other| tracks[other].next_msn() > Some(first_msn))
            .partition(|&other| tracks[other].is_in_final_gap(first_msn));
        for kind in [TrackKind::Video, TrackKind::Audio] {
            let others = padded.iter().filter(|&&other| self.get_kind(other) == kind);
            references.extend(others.max_by_key(|&&other| self.get_next_msn(other)));
        }
        for msn in first_msn..next_msn {
            self.append_gap(index, msn, &references);
            self.state.recent_gap_count += 1;
        }
    }

    fn get_next_msn(&self, index: usize) -> u64 {
        (self.stream.tracks[index]
            .next_msn()
            .or_else(|| self.get_first_msn()))
        .unwrap_or(u64::MAX)
    }

    fn append_gap(&mut self, index: usize, msn: u64, references: &[usize]) {
        let period = self
            .state
            .period
            .expect("a track is padded only after the first part");
        let (definition, kind) = (&self.stream.definition, self.get_kind(index));
        let (mut start, mut end) = (None, None);
        for &other in references {
            if let Some(segment) = self.stream.tracks[other].get_segment(msn) {
                let rank = (self.get_kind(other) == kind, !segment.is_gap());
                if start.is_none_or(|(start_rank, _)| rank > start_rank) {
                    start = Some((rank, segment.header));
                }
                end = end.max(segment.closed.then(|| (rank, segment.end_date_us())));
            }
        }
        let previous_end_us = self.get_newest_segment(index).map(Segment::end_date_us);
        let default_header = period.create_header(msn, previous_end_us.unwrap_or(period.date_us));
        let mut header = start.map_or(default_header, |(_, header)| header);
        header.init =
            (self.stream.tracks[index].segments.back()).and_then(|segment| segment.header.init);
        let nominal_us = (definition.segment_duration_us).map_or(definition.target_us(), u64::from);
        let end_date_us = end.map_or(header.date_us + nominal_us as i64, |(_, date_us)| date_us);
        let max_duration_us = definition.max_segment_us() as i64;
        if let Some(date_us) = previous_end_us
            && kind == TrackKind::Audio
            && msn > period.first_msn
            && (1..=max_duration_us).contains(&(end_date_us - date_us))
        {
            header.move_to_date(date_us);
        }
        let duration_us = (end_date_us - header.date_us).clamp(1, max_duration_us);
        self.append_segment(index, header, Err(duration_us as u32));
    }
}
