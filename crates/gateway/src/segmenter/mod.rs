//! Assigns each fragment a period, a segment number and a part number. No I/O.
//!
//! Numbers come from timestamps, never from URLs. Video tracks set the segment boundaries, and
//! audio tracks cut at the nearest fragment, so one number means one media time in all tracks. A
//! period is media without a hole or a restart; periods are separated by one discontinuity.
//! A track that restarts alone is merged back: its timestamps are shifted to those of the others.

mod session;
mod track;

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use serde::{Deserialize, Serialize};

pub(crate) use self::session::SegmentDurations;
use self::{session::Timing, track::Track};

/// The position and properties of one part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartInfo {
    pub track: String,
    pub period: u64,
    /// Comparable only within the period.
    pub segment: i64,
    pub part: u32,
    pub start_us: i64,
    pub duration_us: i64,
    pub sample_count: u64,
    pub independent: bool,
    /// The segment is known to end with this part. Otherwise the next segment closes it.
    pub last: bool,
    /// By [`crate::clock`].
    pub received_at_us: i64,
    /// The initialization section, in part 0 only.
    pub init: Option<Bytes>,
}

impl PartInfo {
    /// Increases when the track's encoder restarts.
    pub fn get_run_id(&self) -> u64 {
        self.period
    }
}

/// The state of one stream's tracks.
#[derive(Debug, Default)]
pub(crate) struct Segmenter {
    tracks: BTreeMap<String, Track>,
    timing: Timing,
    merged_tracks: Vec<(String, u64)>,
}

impl Segmenter {
    pub fn new(next_period: u64) -> Self {
        Self {
            tracks: BTreeMap::new(),
            timing: Timing::new(next_period),
            merged_tracks: Vec::new(),
        }
    }

    /// Sets the durations of the stream on the origins. `None` if it does not exist there.
    pub fn set_durations(&mut self, durations: Option<SegmentDurations>) {
        self.timing.set_durations(durations);
    }

    pub fn get_init(&self, track: &str) -> Option<&InitSection> {
        Some(&self.tracks.get(track)?.init)
    }

    /// Yields each track's name and the time of its latest usable input.
    pub fn list_tracks(&self) -> impl Iterator<Item = (&str, i64)> {
        self.tracks
            .values()
            .map(|track| (&*track.name, track.updated_at_us))
    }

    pub fn remove_track(&mut self, track: &str) {
        self.tracks.remove(track);
    }

    pub fn handle_init(&mut self, name: &str, init: InitSection, now_us: i64) {
        let track = self
            .tracks
            .entry(name.into())
            .or_insert_with(|| Track::new(name, init.clone()));
        track.handle_init(init, now_us);
    }

    /// Whether a fragment at `start_us` continues the track, or is the first of an encoder run.
    pub fn is_next_fragment(&self, track: &str, start_us: i64) -> bool {
        self.tracks
            .get(track)
            .is_none_or(|track| track.is_next_fragment(start_us))
    }

    /// Returns the parts that `fragment` makes ready. A fragment yields none if it is a repetition,
    /// or if it follows a hole and cannot start a segment.
    pub fn handle_fragment(
        &mut self,
        name: &str,
        fragment: Fragment,
        now_us: i64,
    ) -> Vec<(PartInfo, Bytes)> {
        self.merge_session(name, now_us);
        let has_video = self.tracks.values().any(|track| track.init.is_video());
        let Some(track) = self.tracks.get_mut(name) else {
            return Vec::new();
        };
        track.held_fragments.push((fragment, now_us));
        if has_video && self.timing.get_durations().is_none() && track.needs_video_boundary() {
            track.updated_at_us = now_us;
            return Vec::new();
        }
        let mut parts = self.release_fragments(name);
        if self.timing.get_durations().is_some() {
            let tracks = self.tracks.values_mut();
            parts.extend(tracks.flat_map(|track| track.release_fragments(&mut self.timing)));
        }
        parts
    }

    /// Stops waiting for the video's segment duration, and returns the track's held parts.
    pub fn release_fragments(&mut self, track: &str) -> Vec<(PartInfo, Bytes)> {
        self.tracks.get_mut(track).map_or(Vec::new(), |track| {
            track.release_fragments(&mut self.timing)
        })
    }

    /// Returns each track that was merged since the last call, with the first period of its
    /// restart. The parts that it yielded from that period until the merge must not be published.
    pub fn take_merged_tracks(&mut self) -> Vec<(String, u64)> {
        std::mem::take(&mut self.merged_tracks)
    }

    fn merge_session(&mut self, name: &str, now_us: i64) {
        let session = self.tracks.get(name).and_then(Track::get_session);
        let Some(merge) = session.and_then(|id| self.timing.merge_session(id, now_us)) else {
            return;
        };
        for track in self
            .tracks
            .values_mut()
            .filter(|track| track.get_session() == session)
        {
            track.apply_merge(merge);
            self.merged_tracks.push((track.name.clone(), merge.source));
        }
    }
}

#[cfg(test)]
mod tests;
