//! Keeps tracks aligned when an encoder restarts or one of its tracks goes silent.

use livetier_timeline::{
    Segment, SegmentHeader, Track, TrackChange, TrackId, TrackKind, validate_name,
};

use crate::{
    Conflict, Outcome, Rejection, RuleVersion, WriterLease, editor::StreamEditor, get_next_position,
};

/// A track is padded when the others have committed for this long, and for three target
/// durations, without it.
const MIN_SILENCE_MS: u64 = 6000;
const MAX_DISCONTINUITY_REQUESTS: usize = 1024;
/// The gaps that a stream may cause faster than real time. It bounds the work of one command.
pub(crate) const GAP_BUDGET: u64 = 65_536;
/// Each gap may consult every track, so the product of the two counts is limited as well.
const MAX_GAP_LOOKUPS: u64 = 1 << 20;
/// Each track earns one gap in this time, which is the shortest `segment_duration_us`.
const GAP_INTERVAL_MS: u64 = 100;

/// Whether `track` has segments from `msn` on, and all of them are gaps.
pub fn is_in_final_gap(track: &Track, msn: u64) -> bool {
    let segment = track.get_segment(msn);
    segment.is_some_and(|segment| segment.first_part_index == track.part_indices().end)
}

impl StreamEditor<'_> {
    pub fn insert_discontinuity(
        &mut self,
        request_id: Option<u64>,
        writer: Option<&str>,
        explicit_gaps: bool,
        has_running_source: bool,
    ) -> Result<Outcome, Rejection> {
        writer.map_or(Ok(()), |writer| validate_name("writer", writer))?;
        self.check_not_ended(TrackId(0))?;
        let mut requests = self.state.discontinuity_requests.iter();
        if let Some(&(_, next_msn)) = requests.find(|(id, _)| Some(*id) == request_id) {
            return Ok(Outcome::Discontinuity { next_msn });
        }
        let next_msn = self.get_next_common_msn();
        // A running encoder's segments are not cut short, and it keeps the stream.
        if writer.is_some() || !has_running_source {
            self.stop_tracks(next_msn);
            self.state.lease = WriterLease {
                writer: writer.map(String::from),
                writer_term: self.state.lease.writer_term + 1,
                first_msn: Some(next_msn),
                explicit_gaps,
            };
        }
        self.state.discontinuity_pending = true;
        let requests = &mut self.state.discontinuity_requests;
        requests.extend(request_id.map(|id| (id, next_msn)));
        if requests.len() > MAX_DISCONTINUITY_REQUESTS {
            requests.pop_front();
        }
        Ok(Outcome::Discontinuity { next_msn })
    }

    /// Closes all segments, pads all tracks up to `next_msn`, and deselects the source.
    fn stop_tracks(&mut self, next_msn: u64) {
        for track in self.stream().definition.clone().media_track_ids() {
            if self.get_track(track).get_open_segment().is_some() {
                self.emit_change(track, TrackChange::SegmentClosed);
            }
        }
        for track in self.stream().definition.track_ids() {
            self.pad_track(track, next_msn);
            self.get_state_mut(track).silence_ms = 0;
        }
        if let Some(publication) = &mut self.state.publication {
            publication.is_active = false;
            // The writer that takes the stream has as long for its first part as for any other.
            self.state.updated_at_ms = self.clock_ms;
        }
    }

    pub fn insert_gaps(
        &mut self,
        track: &str,
        next_msn: u64,
        writer: &str,
    ) -> Result<Outcome, Rejection> {
        let track = self.find_media_track(track)?;
        self.check_not_ended(track)?;
        self.check_lease(track, writer)?;
        if next_msn > self.get_live_msn() {
            return Err(self.create_rejection(track, Conflict::PositionAhead));
        }
        if next_msn <= self.get_declared_msn(track) {
            return Ok(Outcome::Unchanged);
        }
        self.declare_gaps(track, next_msn);
        Ok(Outcome::Applied)
    }

    /// Pads `track` up to `next_msn`. A video gap is added only when its times are known.
    pub fn declare_gaps(&mut self, track: TrackId, next_msn: u64) {
        self.get_state_mut(track).declared_msn = next_msn;
        self.add_declared_gaps();
    }

    /// Adds each declared video gap once another rendition has completed that segment, or all of
    /// them lack it. One number then has one date and one duration in all renditions.
    pub fn add_declared_gaps(&mut self) {
        for track in self.stream().definition.track_ids() {
            let mut next_msn = self.get_state(track).declared_msn;
            if next_msn <= self.get_next_segment_msn(track) {
                continue;
            }
            if self.get_kind(track) == TrackKind::Video {
                let renditions = (self.stream().definition.track_ids()).filter(|&other| {
                    other != track
                        && self.get_kind(other) == TrackKind::Video
                        && !self.is_silent(other)
                });
                let completed_msn = (renditions.clone())
                    .filter_map(|other| Some(self.get_track(other).next_position()?.msn))
                    .max();
                let lacking_msn = renditions
                    .map(|other| self.get_state(other).declared_msn)
                    .min();
                next_msn = next_msn.min(
                    lacking_msn
                        .unwrap_or(u64::MAX)
                        .max(completed_msn.unwrap_or(0)),
                );
            }
            self.pad_track(track, next_msn);
        }
    }

    /// Returns the first segment for which `track` cannot get a gap yet, because its substitute is
    /// chosen only once.
    fn find_substitute_limit(&self, track: TrackId) -> u64 {
        if self.rule_version < RuleVersion::V4 {
            return u64::MAX;
        }
        (self.stream()).find_substitute_limit(track, |other| !self.is_silent(other))
    }

    /// Returns the first segment of `track` that has neither begun nor been declared a gap.
    fn get_declared_msn(&self, track: TrackId) -> u64 {
        self.get_next_segment_msn(track)
            .max(self.get_state(track).declared_msn)
    }

    /// Declares a gap in each silent track for every segment that another track has completed, but
    /// no more than `max_gap_count` in one track.
    pub fn pad_silent_tracks(&mut self, elapsed_ms: u64, max_gap_count: u64) {
        let earned_count = self.state.tracks.len() as u64 * elapsed_ms / GAP_INTERVAL_MS;
        self.state.recent_gap_count = self.state.recent_gap_count.saturating_sub(earned_count);
        if self.stream().ended {
            return;
        }
        self.add_declared_gaps();
        if self.state.lease.explicit_gaps {
            return;
        }
        let (silent_tracks, active_tracks): (Vec<_>, Vec<_>) = self
            .stream()
            .definition
            .track_ids()
            .partition(|&track| self.is_silent(track));
        // A video gap waits for the renditions that trail the audio, whose duration it must have.
        let video_msn = (active_tracks.into_iter())
            .filter(|&track| self.get_kind(track) == TrackKind::Video)
            .filter_map(|track| Some(self.get_track(track).next_position()?.msn))
            .max();
        for track in silent_tracks {
            let next_msn = video_msn
                .filter(|_| self.get_kind(track) == TrackKind::Video)
                .unwrap_or_else(|| self.get_live_msn());
            let limit_msn = self
                .get_next_segment_msn(track)
                .saturating_add(max_gap_count)
                .min(self.find_substitute_limit(track));
            self.pad_track(track, next_msn.min(limit_msn));
        }
    }

    /// Returns the number of the first segment that no track has begun; 0 before the first part.
    pub fn get_next_common_msn(&self) -> u64 {
        self.stream()
            .tracks
            .iter()
            .filter_map(Track::next_segment_msn)
            .max()
            .unwrap_or(0)
    }

    /// Counts the gaps with which all tracks would reach segment `next_msn`.
    pub fn count_missing_segments(&self, next_msn: u64) -> u64 {
        (self.stream().definition.media_track_ids())
            .map(|track| next_msn.saturating_sub(self.get_next_segment_msn(track)))
            .sum()
    }

    /// Checks that one later command may add `gap_count` gaps.
    pub fn check_gap_budget(&self, gap_count: u64) -> Result<(), Rejection> {
        let budget = GAP_BUDGET.min(MAX_GAP_LOOKUPS / self.state.tracks.len() as u64);
        let remaining_count = budget.saturating_sub(self.state.recent_gap_count);
        if gap_count <= remaining_count {
            return Ok(());
        }
        Err(Rejection::Invalid(format!(
            "the other tracks lack {gap_count} segments in total, but at most {remaining_count} \
             may be missing; upload all tracks together"
        )))
    }

    /// The track is padded again only after another full period of silence. A writer that repeats
    /// its upload does not catch up, so it gets that period once.
    pub fn resume_track(&mut self, track: &str, msn: u64) -> Result<Outcome, Rejection> {
        let track = self.find_track(track)?;
        if !is_in_final_gap(self.get_track(track), msn) {
            return Ok(Outcome::Unchanged);
        }
        if self.rule_version >= RuleVersion::V4 {
            let resumed_msn = &mut self.get_state_mut(track).resumed_msn;
            if Some(msn) <= *resumed_msn {
                return Ok(Outcome::Unchanged);
            }
            *resumed_msn = Some(msn);
        }
        self.get_state_mut(track).silence_ms = 0;
        Ok(Outcome::Applied)
    }

    /// Whether a track may skip to segment `msn`, before its gaps have been added.
    pub fn can_rejoin(&self, track: TrackId, msn: u64) -> bool {
        (self.is_silent(track) && msn <= self.get_live_msn()) || msn == self.get_declared_msn(track)
    }

    /// Appends gaps to `track` until its next segment is `next_msn`. A text track never has any.
    pub fn pad_track(&mut self, track: TrackId, next_msn: u64) {
        let first_msn = self.get_next_segment_msn(track);
        if first_msn >= next_msn || self.get_kind(track) == TrackKind::Text {
            return;
        }
        let references = self.list_reference_tracks(first_msn);
        for msn in first_msn..next_msn {
            let change = self.create_gap(track, msn, &references);
            self.emit_change(track, change);
            self.record_segment_time(track);
            self.state.recent_gap_count += 1;
        }
    }

    /// Returns the tracks that have media from `first_msn` on. Those that have only gaps there
    /// repeat each other, so only the longest of each kind follows them.
    fn list_reference_tracks(&self, first_msn: u64) -> Vec<TrackId> {
        let (padded, mut references): (Vec<_>, Vec<_>) =
            (self.stream().definition.media_track_ids())
                .filter(|&track| self.get_track(track).next_segment_msn() > Some(first_msn))
                .partition(|&track| is_in_final_gap(self.get_track(track), first_msn));
        for kind in [TrackKind::Video, TrackKind::Audio] {
            let tracks = padded.iter().filter(|&&track| self.get_kind(track) == kind);
            references.extend(tracks.max_by_key(|&&track| self.get_next_segment_msn(track)));
        }
        references
    }

    /// Returns `u64::MAX` before the stream's first part, when no track lacks a segment.
    fn get_next_segment_msn(&self, track: TrackId) -> u64 {
        (self.get_track(track).next_segment_msn())
            .or_else(|| Some(get_next_position(self.stream(), track)?.msn))
            .unwrap_or(u64::MAX)
    }

    /// A gap starts and ends with another track's segment, so that one number keeps meaning one
    /// media time in all renditions. Only a closed segment has its final end.
    fn create_gap(&self, track: TrackId, msn: u64, references: &[TrackId]) -> TrackChange {
        let period = self
            .state
            .period
            .expect("a track is padded only after the first part");
        let (stream, kind) = (self.stream(), self.get_kind(track));
        let definition = &stream.definition;
        // A segment of the same kind ranks highest, and then one with media.
        let references = references
            .iter()
            .map(|&other| usize::from(other))
            .filter_map(|index| {
                let segment = stream.tracks[index].get_segment(msn)?;
                Some((
                    (definition.tracks[index].kind == kind, !segment.is_gap()),
                    segment,
                ))
            });
        let (mut start, mut end) = (None, None);
        for (rank, segment) in references {
            if start.is_none_or(|(start_rank, _)| rank > start_rank) {
                start = Some((rank, segment.header));
            }
            end = end.max(segment.closed.then(|| (rank, segment.end_date_us())));
        }
        let previous = self.get_newest_segment(track);
        // Without a reference, the segment has already expired in the other tracks.
        let mut header = start.map(|(_, header)| header).unwrap_or(SegmentHeader {
            msn,
            date_us: previous.map_or(period.date_us, Segment::end_date_us),
            program_date_offset_us: period.program_date_offset_us,
            discontinuity_sequence: period.discontinuity_sequence,
            init: None,
            decode_time_us: None,
        });
        header.init = self
            .get_track(track)
            .segments()
            .back()
            .and_then(|segment| segment.header.init);
        let nominal_us = definition
            .segment_duration_us
            .map_or(definition.target_duration_us(), u64::from);
        let end_date_us = end.map_or(header.date_us + nominal_us as i64, |(_, date_us)| date_us);
        let max_duration_us = definition.max_segment_duration_us() as i64;
        // Audio segments need not start with the video's, and players expect no jump of dates.
        if let Some(date_us) = previous.map(Segment::end_date_us)
            && kind == TrackKind::Audio
            && msn > period.first_msn
            && (1..=max_duration_us).contains(&(end_date_us - date_us))
        {
            let shift_us = date_us - std::mem::replace(&mut header.date_us, date_us);
            header.decode_time_us = header
                .decode_time_us
                .map(|time_us| time_us.saturating_add_signed(shift_us));
        }
        TrackChange::GapAdded {
            header,
            duration_us: (end_date_us - header.date_us).clamp(1, max_duration_us) as u32,
        }
    }

    fn is_silent(&self, track: TrackId) -> bool {
        let limit_ms = MIN_SILENCE_MS.max(3 * self.stream().definition.target_duration_us() / 1000);
        self.get_state(track).silence_ms >= limit_ms
    }

    /// Returns the number of the first segment that no track has completed.
    pub fn get_live_msn(&self) -> u64 {
        self.stream()
            .tracks
            .iter()
            .filter_map(Track::next_position)
            .max()
            .unwrap_or_default()
            .msn
    }
}
