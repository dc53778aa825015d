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

    /// Returns the rank of `other` for the gaps before this track's first media, if it can play there.
    /// The lowest is best. It uses no measured value, because those change.
    pub fn rank_leading_substitute(&self, other: &Self) -> Option<impl Ord + use<>> {
        // The profile and the level of a video codec can change with the initialization section.
        let has_codec = match self.kind {
            TrackKind::Video => other.codecs.split('.').next() == self.codecs.split('.').next(),
            _ => other.codecs == self.codecs,
        };
        let [height, other_height] =
            [self, other].map(|track| track.parse_resolution().unwrap_or_default().1);
        (other.kind == self.kind && has_codec)
            .then(|| (self.rank_substitute(other), height.abs_diff(other_height)))
    }

    /// Whether the segments of this track can play in the gaps of `dead`.
    fn can_substitute(&self, dead: &Self) -> bool {
        self.kind == TrackKind::Audio && self.kind == dead.kind && self.codecs == dead.codecs
    }

    fn rank_substitute(&self, other: &Self) -> impl Ord + use<> {
        (other.language != self.language, other.get_default_rank())
    }
}

impl StreamDefinition {
    /// Returns the tracks that can play in the gaps before the first media of the track `id`, best first.
    pub fn rank_leading_substitutes(&self, id: TrackId) -> Vec<TrackId> {
        let get_track = |id: TrackId| &self.tracks[usize::from(id)];
        let get_rank = |&other: &TrackId| get_track(id).rank_leading_substitute(get_track(other));
        let mut ids = Vec::from_iter(self.track_ids().filter(|other| get_rank(other).is_some()));
        ids.sort_by_key(get_rank);
        ids
    }
}

impl Stream {
    /// Returns the first segment of the track `id` whose gap must wait, because the best possible
    /// substitute is still writing that segment, or `is_running` and will.
    pub fn find_substitute_limit(&self, id: TrackId, is_running: impl Fn(TrackId) -> bool) -> u64 {
        let (index, definitions) = (usize::from(id), &self.definition.tracks);
        let first_msn = self.tracks[index].next_segment_msn().unwrap_or(0);
        let mut candidates = Vec::from_iter((self.iter_tracks().zip(definitions)).filter(
            |&((other, _), definition)| {
                other != id && definition.can_substitute(&definitions[index])
            },
        ));
        candidates.sort_by_key(|(_, other)| definitions[index].rank_substitute(other));
        // Better candidates have complete media for the gaps before `covered_msn`.
        let (mut limit_msn, mut covered_msn) = (u64::MAX, first_msn);
        for ((other, track), _) in candidates {
            let Some((newest, next)) = track.segments().back().zip(track.next_position()) else {
                continue;
            };
            let is_writing = !newest.closed && newest.header.msn >= first_msn;
            if !newest.is_gap() && (is_writing || is_running(other)) {
                limit_msn = limit_msn.min(next.msn.max(covered_msn));
            }
            if find_init(track, covered_msn).is_some() {
                let mut starts = track.period_starts().iter();
                let gap = starts.find(|start| start.msn > covered_msn && start.init.is_none());
                covered_msn = gap.map_or(next.msn, |gap| gap.msn);
            }
        }
        limit_msn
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
            .min_by_key(|(_, _, other)| dead.rank_substitute(other))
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
