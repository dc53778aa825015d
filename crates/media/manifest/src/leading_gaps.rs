//! The substitutes that a clip's playlist names if the clip begins before its track. Players would
//! wait for that track, or skip to its first media. See `journal/bugs/clip-before-added-track.md`.

use livetier_timeline::{DEAD_TRACK_GAP_COUNT, Substitute, TrackId};

use crate::{Clip, ClipEnd, Span, StreamListing};

/// A track that trails further has stopped, and its writer has declared no gaps.
const MAX_TRAILING_SEGMENTS: u64 = 16;

impl StreamListing {
    /// Returns a clip in place of `span`, if the stream has ended and a track was added after the start
    /// of `span`. The result does not depend on how much history is loaded.
    pub fn select_replay_span(&self, span: Span) -> Span {
        let first_msn = span.get_start_msn();
        let is_added = |track: TrackId| {
            let mut runs = self.tracks[usize::from(track)]
                .iter_runs_from(first_msn)
                .peekable();
            let start_msn = runs.peek().map_or(0, |(start, _)| start.msn.max(first_msn));
            runs.find(|(start, _)| start.init.is_some())
                .is_some_and(|(start, _)| {
                    start.msn >= start_msn + DEAD_TRACK_GAP_COUNT
                        && self
                            .find_leading_substitute(track, start.msn - DEAD_TRACK_GAP_COUNT)
                            .is_some()
                })
        };
        match span {
            Span::From(_) | Span::Dvr
                if self.ended && self.definition.media_track_ids().any(is_added) =>
            {
                Span::Clip(Clip {
                    first_msn,
                    end: ClipEnd::Open,
                })
            }
            _ => span,
        }
    }

    /// Returns the first segment in which `track` has media, or else its next one, if `span` is a clip that
    /// begins before the track did. Returns 0 otherwise.
    pub(crate) fn find_leading_end_msn(&self, track: TrackId, span: Span) -> u64 {
        let Span::Clip(clip) = span else { return 0 };
        let listing = &self.tracks[usize::from(track)];
        // Only the gaps before a track's first media have no section.
        let lacks_section = |msn| {
            listing
                .get_entry(msn)
                .is_some_and(|entry| entry.header.init.is_none())
        };
        let window = &self.get_boundaries(track).window;
        let first_msn = clip.get_earliest_msn().max(window.start);
        if self.definition.is_text(track) || !lacks_section(first_msn) {
            return 0;
        }
        let mut runs = listing.iter_runs_from(first_msn);
        let media = runs.find(|(start, _)| start.init.is_some());
        media.map_or(window.end, |(start, _)| start.msn)
    }

    /// Returns the best track that has media in segment `msn`, which is a gap of `track`.
    pub(crate) fn find_leading_substitute(&self, track: TrackId, msn: u64) -> Option<Substitute> {
        let find_substitute = |other: TrackId| {
            let (start, msns) = self.tracks[usize::from(other)].iter_runs_from(msn).next()?;
            let init = start.init.filter(|_| msns.contains(&msn))?;
            Some(Substitute { track: other, init })
        };
        find_substitute(
            self.select_candidate(track, msn, |other| find_substitute(other).is_some())?,
        )
    }

    /// Returns the first leading gap of `track` that cannot be listed yet, because its best substitute
    /// is incomplete.
    pub(crate) fn find_undecided_msn(&self, track: TrackId, span: Span) -> Option<u64> {
        let end_msn = self.find_leading_end_msn(track, span);
        if end_msn == 0 {
            return None;
        }
        let find_next_msn = |other: TrackId| {
            let next = self.tracks[usize::from(other)].next_position();
            let is_running =
                |msn: &u64| !self.has_track_ended(other) && msn + MAX_TRAILING_SEGMENTS >= end_msn;
            next.map(|next| next.msn).filter(is_running)
        };
        let is_undecided = |msn| {
            let is_open = |other| find_next_msn(other).is_some_and(|next_msn| next_msn <= msn);
            let has_media = |other: TrackId| {
                (self.tracks[usize::from(other)].get_entry(msn)).is_some_and(|entry| !entry.is_gap)
            };
            let gap = self.tracks[usize::from(track)].get_entry(msn);
            let best = gap.and_then(|gap| match gap.substitute {
                Some(substitute) => Some(substitute.track),
                None => {
                    self.select_candidate(track, msn, |other| is_open(other) || has_media(other))
                }
            });
            best.is_some_and(is_open)
        };
        let next_msns = self.definition.media_track_ids().filter_map(find_next_msn);
        (next_msns.min()?..end_msn).find(|&msn| is_undecided(msn))
    }

    /// Returns the best substitute for segment `msn` of `track` among those that satisfy `is_candidate`.
    fn select_candidate(
        &self,
        track: TrackId,
        msn: u64,
        is_candidate: impl Fn(TrackId) -> bool,
    ) -> Option<TrackId> {
        let own = self.find_description(track, msn);
        let candidates = (self.definition.track_ids()).filter(|&other| is_candidate(other));
        let ranks = candidates.filter_map(|other| {
            Some((
                own.rank_leading_substitute(self.find_description(other, msn))?,
                other,
            ))
        });
        ranks.min().map(|(_, other)| other)
    }
}
