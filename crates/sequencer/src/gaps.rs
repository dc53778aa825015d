//! Keeps tracks aligned when an encoder restarts or one of its tracks goes silent.

use livetier_timeline::{
    Segment, SegmentHeader, Track, TrackChange, TrackId, TrackKind, validate_name,
};

use crate::{Conflict, Outcome, Rejection, WriterLease, editor::StreamEditor, get_next_position};

/// A track is padded when the others have committed for this long, and for three target
/// durations, without it.
const MIN_SILENCE_MS: u64 = 6000;
const MAX_DISCONTINUITY_REQUESTS: usize = 1024;

/// Whether `track` has segments from `msn` on, and all of them are gaps.
pub fn is_in_final_gap(track: &Track, msn: u64) -> bool {
    let gaps = track
        .segments()
        .iter()
        .rev()
        .take_while(|segment| segment.is_gap());
    gaps.map(|gap| gap.header.msn).any(|gap_msn| gap_msn == msn)
}

impl StreamEditor<'_> {
    pub fn insert_discontinuity(
        &mut self,
        request_id: Option<u64>,
        writer: Option<&str>,
        explicit_gaps: bool,
    ) -> Result<Outcome, Rejection> {
        writer.map_or(Ok(()), |writer| validate_name("writer", writer))?;
        self.check_not_ended(TrackId(0))?;
        let mut requests = self.state.discontinuity_requests.iter();
        if let Some(&(_, next_msn)) = requests.find(|(id, _)| Some(*id) == request_id) {
            return Ok(Outcome::Discontinuity { next_msn });
        }
        let next_msn = self
            .stream()
            .tracks
            .iter()
            .filter_map(Track::next_segment_msn)
            .max()
            .unwrap_or(0);
        for track in self.stream().definition.track_ids() {
            self.pad_track(track, next_msn);
            if self.get_track(track).get_open_segment().is_some() {
                self.emit_change(track, TrackChange::SegmentClosed);
            }
            self.get_state_mut(track).silence_ms = 0;
        }
        self.state.discontinuity_pending = true;
        self.state.lease = WriterLease {
            writer: writer.map(String::from),
            writer_term: self.state.lease.writer_term + 1,
            first_msn: Some(next_msn),
            explicit_gaps,
        };
        let requests = &mut self.state.discontinuity_requests;
        requests.extend(request_id.map(|id| (id, next_msn)));
        if requests.len() > MAX_DISCONTINUITY_REQUESTS {
            requests.pop_front();
        }
        Ok(Outcome::Discontinuity { next_msn })
    }

    pub fn insert_gaps(
        &mut self,
        track: &str,
        next_msn: u64,
        writer: &str,
    ) -> Result<Outcome, Rejection> {
        let track = self.find_track(track)?;
        self.check_not_ended(track)?;
        self.check_lease(track, writer)?;
        if next_msn > self.get_live_msn() {
            return Err(self.create_rejection(track, Conflict::PositionAhead));
        }
        let previous_msn = self.get_track(track).next_segment_msn();
        self.pad_track(track, next_msn);
        if self.get_track(track).next_segment_msn() == previous_msn {
            return Ok(Outcome::Unchanged);
        }
        Ok(Outcome::Applied)
    }

    /// Declares a gap in each silent track for every segment that another track has completed.
    pub fn pad_silent_tracks(&mut self) {
        if self.stream().ended || self.state.lease.explicit_gaps {
            return;
        }
        for track in self.stream().definition.track_ids() {
            if self.is_silent(track) {
                self.pad_track(track, self.get_live_msn());
            }
        }
    }

    /// The track is padded again only after another full period of silence.
    pub fn resume_track(&mut self, track: &str, msn: u64) -> Result<Outcome, Rejection> {
        let track = self.find_track(track)?;
        if !is_in_final_gap(self.get_track(track), msn) {
            return Ok(Outcome::Unchanged);
        }
        self.get_state_mut(track).silence_ms = 0;
        Ok(Outcome::Applied)
    }

    /// Whether a silent track may skip to segment `msn`, before the next tick has padded it so far.
    pub fn can_rejoin(&self, track: TrackId, msn: u64) -> bool {
        self.is_silent(track) && msn <= self.get_live_msn()
    }

    /// Appends gaps to `track` until its next segment is `next_msn`.
    pub fn pad_track(&mut self, track: TrackId, next_msn: u64) {
        let Some(next) = get_next_position(self.stream(), track) else {
            return;
        };
        for msn in self.get_track(track).next_segment_msn().unwrap_or(next.msn)..next_msn {
            let change = self.create_gap(track, msn);
            self.emit_change(track, change);
            self.record_segment_time(track);
        }
    }

    /// Returns the date of segment `msn` according to the tracks that have media.
    pub fn find_reference_date(&self, msn: u64) -> Option<i64> {
        self.find_in_reference_track(|track| {
            let start = get_media_segment(track, msn).map(|segment| segment.header.date_us);
            let previous =
                get_media_segment(track, msn.checked_sub(1)?).filter(|segment| segment.closed);
            start.or(previous.map(Segment::end_date_us))
        })
    }

    /// A gap copies the date and duration of another track's segment, so that one number keeps
    /// meaning one media time in all renditions.
    fn create_gap(&self, track: TrackId, msn: u64) -> TrackChange {
        let period = self
            .state
            .period
            .expect("a track is padded only after the first part");
        let previous = self.get_track(track).segments().back();
        let reference = self.find_in_reference_track(|track| get_media_segment(track, msn));
        let (date_us, duration_us) = match reference {
            Some(segment) => (segment.header.date_us, segment.duration_us),
            // The segment has already expired in the other tracks.
            None => (
                previous.map_or(period.date_us, Segment::end_date_us),
                self.stream().definition.target_duration_us() as u32,
            ),
        };
        let header = SegmentHeader {
            msn,
            date_us,
            discontinuity_sequence: period.discontinuity_sequence,
            init: previous.and_then(|segment| segment.header.init),
            decode_time_us: reference.and_then(|segment| segment.header.decode_time_us),
        };
        TrackChange::GapAdded {
            header,
            duration_us,
        }
    }

    /// Returns the first result of `find` among the tracks, video first.
    fn find_in_reference_track<'a, T>(
        &'a self,
        find: impl Fn(&'a Track) -> Option<T>,
    ) -> Option<T> {
        let tracks = self
            .stream()
            .definition
            .tracks
            .iter()
            .zip(&self.stream().tracks);
        let results =
            tracks.filter_map(|(definition, track)| Some((definition.kind, find(track)?)));
        results
            .min_by_key(|(kind, _)| *kind != TrackKind::Video)
            .map(|(_, result)| result)
    }

    fn is_silent(&self, track: TrackId) -> bool {
        let limit_ms = MIN_SILENCE_MS.max(3 * self.stream().definition.target_duration_us() / 1000);
        self.get_state(track).silence_ms >= limit_ms
    }

    /// Returns the number of the first segment that no track has completed.
    fn get_live_msn(&self) -> u64 {
        self.stream()
            .tracks
            .iter()
            .filter_map(Track::next_position)
            .max()
            .unwrap_or_default()
            .msn
    }
}

fn get_media_segment(track: &Track, msn: u64) -> Option<&Segment> {
    track.get_segment(msn).filter(|segment| !segment.is_gap())
}
