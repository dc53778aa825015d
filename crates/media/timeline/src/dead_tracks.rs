//! Tracks that have stopped, and the audio that plays in their place.
//!
//! Browsers show no picture without audio, and no stock player leaves its language by itself. So the
//! gaps of a dead audio track name another track's segments. The choice is made when the gap's record
//! is applied, so it is the same on every node and never changes. See `journal/bugs/dead-tracks.md`.

use serde::{Deserialize, Serialize};

use crate::{
    InitId, Role, SegmentHeader, Stream, StreamDefinition, Track, TrackDefinition, TrackId,
    TrackKind,
};

/// A track with this many gaps in a row is dead. Fewer are what an encoder's restart leaves behind.
pub const DEAD_TRACK_GAP_COUNT: u64 = 3;

/// The track whose segment with the same number plays in place of a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Substitute {
    pub track: TrackId,
    pub init: InitId,
}

/// Whether segment `msn` is at least the [`DEAD_TRACK_GAP_COUNT`]th gap in a row. `period_starts` are
/// those of [`Track::period_starts`].
pub fn is_dead_at(period_starts: &[SegmentHeader], msn: u64) -> bool {
    let begun = period_starts
        .iter()
        .rev()
        .skip_while(|start| start.msn > msn);
    let first_gap = begun.take_while(|start| start.init.is_none()).last();
    first_gap.is_some_and(|first| msn - first.msn >= DEAD_TRACK_GAP_COUNT - 1)
}

impl TrackDefinition {
    /// Of several audio tracks, the one with the lowest rank plays unless the viewer prefers another.
    pub fn get_default_rank(&self) -> impl Ord + use<> {
        let is_special = |role: &Role| !matches!(role, Role::Main | Role::Alternate | Role::Dub);
        (
            !self.default,
            self.roles.iter().any(is_special),
            !self.roles.contains(&Role::Main),
            !self.roles.is_empty(),
        )
    }

    /// Whether the segments of this track can play in the gaps of `dead`.
    fn can_substitute(&self, dead: &Self) -> bool {
        self.kind == TrackKind::Audio && self.kind == dead.kind && self.codecs == dead.codecs
    }
}

impl StreamDefinition {
    /// Returns the tracks that can play in the gaps before the first media of the track `id`, best first.
    pub fn rank_leading_substitutes(&self, id: TrackId) -> Vec<TrackId> {
        let get_track = |id: TrackId| &self.tracks[usize::from(id)];
        let own = get_track(id);
        // The profile and the level of a video codec can change with the initialization section.
        let has_codec = |other: &TrackDefinition| match own.kind {
            TrackKind::Video => other.codecs.split('.').next() == own.codecs.split('.').next(),
            _ => other.codecs == own.codecs,
        };
        let mut ids = Vec::from_iter(self.track_ids());
        ids.retain(|&id| get_track(id).kind == own.kind && has_codec(get_track(id)));
        ids.sort_by_key(|&id| {
            let other = get_track(id);
            let distance = other.bandwidth.abs_diff(own.bandwidth);
            (
                other.language != own.language,
                other.get_default_rank(),
                distance,
            )
        });
        ids
    }
}

impl Stream {
    /// Returns the first segment of the track `id` whose gap must wait, because a possible substitute
    /// is still writing that segment, or `is_running` and will.
    pub fn find_substitute_limit(&self, id: TrackId, is_running: impl Fn(TrackId) -> bool) -> u64 {
        let (index, definitions) = (usize::from(id), &self.definition.tracks);
        let first_msn = self.tracks[index].next_segment_msn().unwrap_or(0);
        let limits = (self.iter_tracks().zip(definitions))
            .filter(|&((other, _), definition)| {
                other != id && definition.can_substitute(&definitions[index])
            })
            .filter_map(|((other, track), _)| {
                let newest = track.segments().back().filter(|newest| !newest.is_gap())?;
                let is_writing = !newest.closed && newest.header.msn >= first_msn;
                (is_writing || is_running(other)).then_some(track.next_position()?.msn)
            });
        limits.min().unwrap_or(u64::MAX)
    }

    /// Selects the substitute for the newest segment of the track `id`, which is the gap `msn`.
    pub(crate) fn select_substitute(&mut self, id: TrackId, msn: u64) {
        let (index, definitions) = (usize::from(id), &self.definition.tracks);
        let dead = &definitions[index];
        if dead.kind != TrackKind::Audio || !is_dead_at(self.tracks[index].period_starts(), msn) {
            return;
        }
        let substitute = (self.iter_tracks().zip(definitions))
            .filter(|(_, other)| other.can_substitute(dead))
            .filter_map(|((id, track), other)| Some((id, find_init(track, msn)?, other)))
            .min_by_key(|(_, _, other)| (other.language != dead.language, other.get_default_rank()))
            .map(|(track, init, _)| Substitute { track, init });
        if let Some(gap) = self.tracks[index].segments.back_mut() {
            gap.substitute = substitute;
        }
    }
}

/// Returns the initialization section of segment `msn`, if that has begun with media. The result does
/// not depend on how much history this node has loaded.
fn find_init(track: &Track, msn: u64) -> Option<InitId> {
    let is_retained = (track.first_listed_msn()?..track.next_segment_msn()?).contains(&msn);
    let start = (track.period_starts().iter()).rfind(|start| start.msn <= msn)?;
    start.init.filter(|_| is_retained)
}
