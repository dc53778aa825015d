//! The prefix of a stream that an edge lists, in a form that is cheap to copy and to extend.

use std::{
    cmp::Ordering,
    collections::{HashMap, VecDeque},
    ops::Range,
    sync::{Arc, OnceLock},
};

use livetier_timeline::{
    Epoch, Incarnations, ListedEvent, Position, Segment, SegmentHeader, Stream, StreamDefinition,
    Substitute, SupersededTrack, Track, TrackDefinition, TrackId, TrackKind, is_dead_at,
};
use parking_lot::Mutex;

use crate::{
    Clip, Document, Extent,
    dash::RenderedPeriods,
    document::{Fragment, RecentFragments},
    encryption::TrackKeys,
    extent::Boundaries,
};

/// The number of old segments that are rendered and compressed together.
pub(crate) const BLOCK_LENGTH: usize = 64;
/// The number of blocks that are compressed together once a playlist has all of them.
pub(crate) const GROUP_LENGTH: usize = 8;
/// Bounds the memory of one listing's playlists, because a request can name any start.
pub const MAX_CACHED_PLAYLISTS: usize = 2048;

/// One immutable version of a stream's playlists.
#[derive(Debug)]
pub struct StreamListing {
    pub epoch: Epoch,
    pub name: Arc<str>,
    pub definition: Arc<StreamDefinition>,
    pub raised_limits: Option<crate::RaisedLimits>,
    pub(crate) superseded_tracks: Arc<[SupersededTrack]>,
    pub(crate) events: Arc<[ListedEvent]>,
    /// In the order of the definition.
    pub tracks: Vec<Arc<TrackListing>>,
    /// For each track, also for one that lists nothing yet.
    pub incarnations: Vec<Incarnations>,
    /// The stream has ended, and all its parts are listed.
    pub ended: bool,
    /// For each track: the stream has ended, and all parts of that track are listed.
    ended_tracks: Vec<bool>,
    boundaries: Vec<OnceLock<Boundaries>>,
    playlists: Mutex<HashMap<Extent, Arc<OnceLock<Arc<Document>>>>>,
    /// By the manifest's kind of presentation, and by how it prepares for a failure.
    pub(crate) dash_periods: [[OnceLock<Option<RenderedPeriods>>; 3]; 3],
    /// The segments to which [`Self::get_clip_listing`] has restricted the DASH manifest.
    pub(crate) clip: Option<Clip>,
    pub(crate) clip_listings: Mutex<HashMap<Clip, Arc<Self>>>,
}

/// The listed segments of one track. A clone shares them.
#[derive(Clone, Debug, Default)]
pub struct TrackListing {
    /// The numbers of the segments in `history` and `tail`. `None` before the first segment.
    msns: Option<Range<u64>>,
    part_end: u64,
    pub(crate) is_missing_history: bool,
    /// The end of the history that was missing when this listing was built.
    missing_end_msn: Option<u64>,
    /// Old segments. The rewind window starts within the first block.
    pub(crate) history: Arc<[Arc<Block>]>,
    /// The text before and after the whole blocks of long playlists. All versions share it.
    pub(crate) recent_fragments: Arc<RecentFragments>,
    /// The segments after `history`; they cover at least the live window.
    tail: VecDeque<Arc<Segment>>,
    /// The listed prefix of [`Track::period_starts`].
    pub(crate) period_starts: Arc<[SegmentHeader]>,
    pub(crate) keys: Arc<TrackKeys>,
}

/// Exactly [`BLOCK_LENGTH`] closed segments.
#[derive(Debug)]
pub(crate) struct Block {
    entries: Vec<Entry>,
    pub text: BlockText,
    /// The text in which every gap names a substitute, as at the start of a clip.
    pub leading_text: BlockText,
    /// The piece of a DASH timeline that begins in this block, if any, with the offset of its decode times.
    pub timeline_fragment: OnceLock<(i64, Arc<Fragment>)>,
}

/// The playlist text of a [`Block`], which all playlists share.
#[derive(Debug, Default)]
pub(crate) struct BlockText {
    pub fragment: OnceLock<Arc<Fragment>>,
    /// The text of the group that the block begins, if any.
    pub group_fragment: OnceLock<Arc<Fragment>>,
}

/// A segment without its parts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub header: SegmentHeader,
    pub end_us: u64,
    pub duration_us: u32,
    pub is_gap: bool,
    pub closed: bool,
    pub substitute: Option<Substitute>,
}

impl StreamListing {
    /// Combines one listing for each track of `stream`. Nothing is rendered yet.
    pub fn new(stream: &Stream, tracks: Vec<Arc<TrackListing>>) -> Self {
        let ended_tracks: Vec<_> = (stream.tracks.iter().zip(&tracks))
            .map(|(track, listing)| stream.ended && listing.part_end == track.part_indices().end)
            .collect();
        Self {
            epoch: stream.epoch,
            name: stream.name.clone(),
            definition: stream.definition.clone(),
            raised_limits: crate::RaisedLimits::from_stream(stream),
            superseded_tracks: stream.superseded_tracks.clone(),
            events: stream.events.clone(),
            ended: !ended_tracks.contains(&false),
            ended_tracks,
            incarnations: (stream.tracks.iter().map(Track::incarnations).cloned()).collect(),
            boundaries: tracks.iter().map(|_| OnceLock::new()).collect(),
            playlists: Mutex::default(),
            dash_periods: Default::default(),
            clip: None,
            clip_listings: Mutex::default(),
            tracks,
        }
    }

    /// Returns a copy without rendered documents, whose DASH manifest has only the segments of `clip`.
    pub(crate) fn restrict_to_clip(&self, clip: Clip) -> Self {
        Self {
            epoch: self.epoch,
            name: self.name.clone(),
            definition: self.definition.clone(),
            raised_limits: self.raised_limits,
            superseded_tracks: self.superseded_tracks.clone(),
            events: self.events.clone(),
            tracks: self.tracks.clone(),
            incarnations: self.incarnations.clone(),
            ended: self.has_clip_ended(clip),
            ended_tracks: self.ended_tracks.clone(),
            boundaries: self.boundaries.clone(),
            playlists: Mutex::default(),
            dash_periods: Default::default(),
            clip: Some(clip),
            clip_listings: Mutex::default(),
        }
    }

    /// Iterates over the audio and video tracks with their descriptions.
    pub fn iter_media_tracks(&self) -> impl Iterator<Item = (&TrackDefinition, &TrackListing)> {
        let tracks = self
            .definition
            .tracks
            .iter()
            .zip(self.tracks.iter().map(Arc::as_ref));
        tracks.filter(|(definition, _)| definition.kind != TrackKind::Text)
    }

    /// Returns the description of the run of `track` that begins with segment `msn`.
    pub(crate) fn find_description(&self, track: TrackId, msn: u64) -> &TrackDefinition {
        (self.superseded_tracks.iter())
            .find(|earlier| earlier.track == track && msn < earlier.end_msn)
            .map_or(&self.definition.tracks[usize::from(track)], |earlier| {
                &earlier.definition
            })
    }

    /// Whether the playlists of `track` have `EXT-X-ENDLIST`.
    pub fn has_track_ended(&self, track: TrackId) -> bool {
        self.ended_tracks[usize::from(track)]
    }

    /// Whether the stream has recent segments, and each decodes by itself.
    pub(crate) fn has_independent_segments(&self) -> bool {
        let tracks = self.definition.tracks.iter().zip(&self.tracks);
        let flags = tracks.flat_map(|(track, listing)| {
            let msns = listing.find_window(self.definition.live_window_us());
            let first_parts = msns.filter_map(|msn| listing.get_recent_segment(msn)?.parts.first());
            first_parts
                .map(|part| (part.independent && !track.open_gop) || track.kind == TrackKind::Audio)
        });
        flags.min() == Some(true)
    }

    /// Whether any track is encrypted.
    pub fn has_encryption(&self) -> bool {
        self.tracks.iter().any(|track| track.keys.has_encryption())
    }

    /// Whether a track lacks retained segments that precede its listed ones.
    pub fn is_missing_history(&self) -> bool {
        self.tracks.iter().any(|track| track.is_missing_history)
    }

    /// Returns a media playlist, which the first caller renders.
    pub fn get_playlist(&self, extent: Extent) -> Arc<Document> {
        let mut playlists = self.playlists.lock();
        if playlists.len() == MAX_CACHED_PLAYLISTS {
            playlists.clear();
        }
        let playlist = playlists.entry(extent).or_default().clone();
        drop(playlists);
        (playlist.get_or_init(|| self.render_playlist(extent).into())).clone()
    }

    #[inline]
    pub(crate) fn get_boundaries(&self, track: TrackId) -> &Boundaries {
        self.boundaries[usize::from(track)].get_or_init(|| self.compute_boundaries(track))
    }
}

impl TrackListing {
    /// Whether the track has had a segment.
    pub fn has_begun(&self) -> bool {
        self.msns.is_some()
    }

    /// The index of the first part that is not listed: the preload hint.
    pub fn part_end(&self) -> u64 {
        self.part_end
    }

    /// The position of the last listed part. A gap counts as its part 0.
    pub fn last_position(&self) -> Option<Position> {
        self.tail.back().map(|segment| Position {
            msn: segment.header.msn,
            part: segment.parts.len().saturating_sub(1) as u32,
        })
    }

    /// Whether the segments before `end_msn` have the part at `position`, or a later one.
    pub(crate) fn lists_part(&self, position: Position, end_msn: u64) -> bool {
        let has_part = |segment: &Segment| (position.part as usize) < segment.parts.len().max(1);
        match position.msn.saturating_add(1).cmp(&end_msn) {
            Ordering::Less => true,
            Ordering::Equal => self.get_recent_segment(position.msn).is_none_or(has_part),
            Ordering::Greater => false,
        }
    }

    /// Like [`Self::last_position`], but it does not fall when the last segment expires.
    pub(crate) fn find_newest_position(&self) -> Option<Position> {
        self.last_position().or_else(|| {
            let msn = self.msns.as_ref()?.end.checked_sub(1)?;
            Some(Position {
                msn,
                part: u32::MAX,
            })
        })
    }

    /// Whether the listed segments end with enough gaps in a row for the track to count as stopped.
    pub(crate) fn is_dead(&self) -> bool {
        (self.find_newest_position())
            .is_some_and(|newest| is_dead_at(&self.period_starts, newest.msn))
    }

    /// Whether another track's segment stands in for the last listed one.
    pub fn is_substituted(&self) -> bool {
        self.tail
            .back()
            .is_some_and(|last| last.substitute.is_some())
    }

    /// Whether the listing starts after segment `msn`.
    pub(crate) fn has_lost_segment(&self, msn: u64) -> bool {
        self.msns.as_ref().is_some_and(|msns| msn < msns.start)
    }

    /// The lowest position that is still free. All segments before its `msn` are complete.
    pub fn next_position(&self) -> Option<Position> {
        match self.tail.back().filter(|segment| !segment.closed) {
            Some(segment) => Some(Position {
                msn: segment.header.msn,
                part: segment.parts.len() as u32,
            }),
            None => Some(Position {
                msn: self.msns.as_ref()?.end,
                part: 0,
            }),
        }
    }

    /// Whether `track` continues this listing with a gap, or only closes its last segment.
    pub fn can_extend_without_parts(&self, track: &Track) -> bool {
        if self.part_end == track.part_indices().end {
            return self.next_position() != track.next_position();
        }
        let next_segment = self
            .last_position()
            .and_then(|last| track.get_segment(last.msn + 1));
        next_segment
            .is_some_and(|segment| segment.is_gap() && segment.first_part_index == self.part_end)
    }

    /// Whether `track` has gained history that this listing lacks, or has lost listed segments.
    pub fn needs_rebuild(&self, track: &Track, definition: &StreamDefinition) -> bool {
        if self.is_missing_history
            && track.get_missing_history().map(|msns| msns.end) != self.missing_end_msn
        {
            return true;
        }
        let Some(last) = self.tail.back() else {
            return false;
        };
        track.get_segment(last.header.msn).is_none()
            || track.first_listed_msn() > Some(self.find_window(definition.window_us()).start)
    }

    /// Extends the listing to everything in `track` that precedes the part with index `part_end`.
    pub fn extend(&mut self, track: &Track, part_end: u64, definition: &StreamDefinition) {
        if self.tail.is_empty() || self.needs_rebuild(track, definition) {
            let has_expired = track.first_listed_msn() == track.next_segment_msn();
            *self = Self {
                msns: track
                    .first_listed_msn()
                    .filter(|_| has_expired)
                    .map(|msn| msn..msn),
                is_missing_history: track.get_missing_history().is_some(),
                missing_end_msn: track.get_missing_history().map(|msns| msns.end),
                ..Self::default()
            };
            self.list_old_segments(track, part_end, definition);
        }
        self.part_end = part_end;
        if let Some(keys) = self.keys.find_update(track) {
            self.keys = keys.into();
        }
        let next_msn = self.next_position().map_or(0, |position| position.msn);
        let next_msn = next_msn.max(track.first_listed_msn().unwrap_or(0));
        let offset = track
            .segments()
            .partition_point(|segment| segment.header.msn < next_msn);
        for segment in track.segments().range(offset..) {
            if segment.first_part_index + u64::from(!segment.is_gap()) > part_end {
                break;
            }
            let mut listed = segment.clone();
            listed
                .parts
                .truncate((part_end - segment.first_part_index) as usize);
            listed.duration_us -= (segment.parts[listed.parts.len()..].iter())
                .map(|part| part.duration_us)
                .sum::<u32>();
            listed.closed &= listed.parts.len() == segment.parts.len();
            self.append_segment(listed);
        }
        self.move_window(definition);
        let (starts, end_msn) = (
            track.period_starts(),
            self.msns.as_ref().map_or(0, |msns| msns.end),
        );
        let starts = &starts[..starts.partition_point(|start| start.msn < end_msn)];
        if *self.period_starts != *starts {
            self.period_starts = starts.into();
        }
    }

    /// Returns the numbers of the segments that overlap the last `duration_us` of media.
    pub(crate) fn find_window(&self, duration_us: u64) -> Range<u64> {
        let start_us = self.end_us().saturating_sub(duration_us);
        let end_msn = self.msns.as_ref().map_or(0, |msns| msns.end);
        self.partition_msns(|entry| entry.end_us <= start_us)..end_msn
    }

    /// Returns the number of the first segment for which `is_before` is false, or else of the next one.
    pub(crate) fn partition_msns(&self, is_before: impl Fn(Entry) -> bool) -> u64 {
        let Range {
            start: mut low,
            end: mut high,
        } = self.msns.clone().unwrap_or_default();
        while low < high {
            let middle = low.midpoint(high);
            match self.get_entry(middle) {
                Some(entry) if is_before(entry) => low = middle + 1,
                _ => high = middle,
            }
        }
        low
    }

    /// The DASH presentation time at which the listed media ends. `None` if it ends with a gap.
    pub fn presentation_end_us(&self) -> Option<i64> {
        let last = self.tail.back().filter(|segment| !segment.is_gap())?;
        Some(last.header.date_us + i64::from(last.duration_us))
    }

    /// Iterates over the runs from the one with segment `msn` on: the first segment of each, and the
    /// numbers of all its segments. The first segment of a run of gaps has no `init`.
    pub(crate) fn iter_runs_from(
        &self,
        msn: u64,
    ) -> impl Iterator<Item = (SegmentHeader, Range<u64>)> {
        let begun_count = self.period_starts.partition_point(|start| start.msn <= msn);
        let starts = &self.period_starts[begun_count.saturating_sub(1)..];
        let ends = starts.iter().skip(1).map(|start| start.msn);
        let ends = ends.chain(self.msns.as_ref().map(|msns| msns.end));
        starts
            .iter()
            .zip(ends)
            .map(|(&start, end)| (start, start.msn..end))
    }

    pub(crate) fn get_entry(&self, msn: u64) -> Option<Entry> {
        let offset = usize::try_from(msn.checked_sub(self.msns.as_ref()?.start)?).ok()?;
        match self.history.get(offset / BLOCK_LENGTH) {
            Some(block) => Some(block.entries[offset % BLOCK_LENGTH]),
            None => self.get_recent_segment(msn).map(Entry::from),
        }
    }

    /// Returns the block with segment `msn`, unless that is recent.
    pub(crate) fn find_block(&self, msn: u64) -> Option<&Block> {
        let offset = usize::try_from(msn.checked_sub(self.msns.as_ref()?.start)?).ok()?;
        self.history.get(offset / BLOCK_LENGTH).map(Arc::as_ref)
    }

    /// Returns a segment with its parts. All segments of the live window are recent.
    pub(crate) fn get_recent_segment(&self, msn: u64) -> Option<&Segment> {
        let offset = msn.checked_sub(self.tail.front()?.header.msn)?;
        self.tail
            .get(usize::try_from(offset).ok()?)
            .map(Arc::as_ref)
    }

    /// The duration so far of the segment that is still growing, or 0.
    pub(crate) fn open_duration_us(&self) -> u64 {
        let open_segment = self.tail.back().filter(|segment| !segment.closed);
        open_segment.map_or(0, |segment| segment.duration_us.into())
    }

    fn end_us(&self) -> u64 {
        self.tail.back().map_or(0, |segment| segment.end_us())
    }

    /// Begins an empty listing with the whole blocks that precede the live window. Passing them through
    /// the tail would copy all their parts, for each page of history that the track gains.
    fn list_old_segments(&mut self, track: &Track, part_end: u64, definition: &StreamDefinition) {
        let segments = track.segments();
        let first_msn = track.first_listed_msn().unwrap_or(0);
        let offset = segments.partition_point(|segment| segment.header.msn < first_msn);
        let listed_count = segments.partition_point(|segment| segment.first_part_index < part_end);
        let Some(last) = listed_count.checked_sub(1).map(|index| &segments[index]) else {
            return;
        };
        let live_start_us = last.start_us.saturating_sub(definition.live_window_us());
        let old_count = segments.partition_point(|segment| segment.end_us() < live_start_us);
        let block_count = old_count.saturating_sub(offset) / BLOCK_LENGTH;
        let mut old_segments = segments.range(offset..);
        let create_block =
            |_| Block::new(old_segments.by_ref().take(BLOCK_LENGTH).map(Entry::from));
        self.history = (0..block_count).map(create_block).collect();
        if let Some((first, last)) = self.history.first().zip(self.history.last()) {
            self.msns = Some(first.msns().start..last.msns().end);
        }
    }

    /// Appends `segment`, or replaces the shorter version of it.
    fn append_segment(&mut self, segment: Segment) {
        let header = segment.header;
        self.msns.get_or_insert(header.msn..header.msn).end = header.msn + 1;
        self.tail.pop_back_if(|last| last.header.msn == header.msn);
        self.tail.push_back(Arc::new(segment));
    }

    /// Moves old segments from the tail into blocks, and drops what has left the rewind window.
    fn move_window(&mut self, definition: &StreamDefinition) {
        let Some(tail_msn) = self.tail.front().map(|segment| segment.header.msn) else {
            return;
        };
        let window = self.find_window(definition.window_us());
        let live_msn = self.find_window(definition.live_window_us()).start;
        let new_block_count = live_msn.saturating_sub(tail_msn) as usize / BLOCK_LENGTH;
        let is_expired = |block: &Arc<Block>| block.msns().end <= window.start;
        if new_block_count == 0 && !self.history.first().is_some_and(is_expired) {
            return;
        }
        let mut blocks = self.history.to_vec();
        for _ in 0..new_block_count {
            let segments = self.tail.drain(..BLOCK_LENGTH);
            blocks.push(Block::new(segments.map(|segment| Entry::from(&*segment))));
        }
        blocks.retain(|block| !is_expired(block));
        let segment_count = blocks.len() * BLOCK_LENGTH + self.tail.len();
        self.msns = Some(window.end - segment_count as u64..window.end);
        self.history = blocks.into();
    }
}

impl Block {
    fn new(entries: impl Iterator<Item = Entry>) -> Arc<Self> {
        Arc::new(Self {
            entries: entries.collect(),
            text: BlockText::default(),
            leading_text: BlockText::default(),
            timeline_fragment: OnceLock::new(),
        })
    }

    /// Returns a number that [`GROUP_LENGTH`] consecutive blocks share.
    pub fn get_group_number(&self) -> u64 {
        self.msns().start / (GROUP_LENGTH * BLOCK_LENGTH) as u64
    }

    pub fn msns(&self) -> Range<u64> {
        let first_msn = self.entries[0].header.msn;
        first_msn..first_msn + BLOCK_LENGTH as u64
    }
}

impl Entry {
    /// Whether this segment's printed date plus its duration is exactly the printed date of `next`.
    /// Dates are printed in milliseconds, so any other duration would add a rounding error that
    /// depends on where the playlist starts. After a discontinuity no date is implied, because Shaka
    /// subtracts the jump of the dates twice from a date that it has derived.
    pub fn implies_date_of(self, next: Self) -> bool {
        self.duration_us.is_multiple_of(1000)
            && self.header.date_us + i64::from(self.duration_us) == next.header.date_us
            && next.header.discontinuity_sequence == 0
    }
}

impl From<&Segment> for Entry {
    fn from(segment: &Segment) -> Self {
        Self {
            header: segment.header,
            end_us: segment.end_us(),
            duration_us: segment.duration_us,
            is_gap: segment.is_gap(),
            closed: segment.closed,
            substitute: segment.substitute,
        }
    }
}

#[cfg(test)]
mod tests {
    use livetier_sequencer::{Command, PartUpload, Sequencer};
    use livetier_timeline::{Checksum, Part};
    use serde_json::json;

    use super::*;

    fn create_part_command(msn: u64) -> Command {
        let upload = PartUpload {
            position: Position { msn, part: 0 },
            part: Part {
                duration_us: 1_000_000,
                length: 1,
                checksum: Checksum([0; 16]),
                independent: true,
                last: true,
            },
            writer: String::new(),
            date_us: None,
            decode_time_us: None,
            received_at_us: 0,
        };
        Command::PutPart {
            stream: "final".into(),
            track: "v0".into(),
            upload,
        }
    }

    #[test]
    fn rebuilt_listing_equals_an_extended_one_and_copies_only_recent_segments() {
        let track = json!({"name": "v0", "kind": "video", "bandwidth": 1, "codecs": "avc1"});
        let definition = json!({"target_duration_s": 1, "part_target_s": 1, "window_s": 7200, "tracks": [track]});
        let creation = Command::CreateStream {
            stream: "final".into(),
            definition: serde_json::from_value(definition).unwrap(),
            epoch: Epoch(1),
        };
        let init = Command::PutInit {
            stream: "final".into(),
            track: "v0".into(),
            writer: String::new(),
            bytes: "init".into(),
        };
        let mut sequencer = Sequencer::default();
        for command in [creation, init]
            .into_iter()
            .chain((0..1000).map(create_part_command))
        {
            sequencer.apply_command(&command, &mut Vec::new()).unwrap();
        }
        let stream = sequencer.timeline().find_stream("final").unwrap();
        let mut extended = TrackListing::default();
        for part_end in 0..=1000 {
            let mut rebuilt = TrackListing::default();
            for listing in [&mut extended, &mut rebuilt] {
                listing.extend(&stream.tracks[0], part_end, &stream.definition);
            }
            assert_eq!(format!("{rebuilt:?}"), format!("{extended:?}"));
            assert!(rebuilt.tail.capacity() <= 4 * BLOCK_LENGTH);
        }
    }
}
