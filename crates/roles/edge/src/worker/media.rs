//! One thread's table of the media files that it is serving.
//!
//! The first request for a file reads the timeline and opens the relay's fills. All others find
//! the file here, without a lock. An entry refers to the cache's buffers and copies nothing.

use std::{
    collections::hash_map::Entry,
    ops::Range,
    sync::Arc,
    task::{Wake, Waker},
    time::Instant,
};

use bytes::Bytes;
use foldhash::HashMap;
use livetier_http::Responder;
use livetier_manifest::{MediaFile, MediaName, NameStatus, PART_WINDOW};
use livetier_relay::{FillError, Priority, Relay, Requester};
use livetier_timeline::{
    Epoch, PartKey, PartLookup, Segment, StreamDefinition, TextFormat, Track, TrackId,
};

use super::{
    InboxSender,
    assembly::Assembly,
    refusals::Refusals,
    text::{RenderedFile, render_file},
    tracks::TrackRequest,
    view::StreamView,
};
use crate::{
    heads::{Caching, MediaHeaders},
    range::ByteRange,
    refusal::Refusal,
    rules::MEDIA_START_TIMEOUT,
};

/// The complete files are dropped from the table whenever it has gained this many bytes.
const MAX_TABLE_GROWTH_BYTES: u64 = 64 << 20;
/// A connection with this many unsent bytes starts no rewind fetch. Those bytes stay in memory after
/// their eviction, and count against the limit of all viewers.
const MAX_CONNECTION_QUEUED_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MediaKey {
    epoch: Epoch,
    track: TrackId,
    name: MediaName,
    /// Absent for the whole file.
    selection: Option<Selection>,
}

/// The parts of a closed segment that overlap a byte range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Selection {
    first_part: u32,
    part_count: u32,
}

/// The reason for which a file is not served now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaError {
    /// It has expired, or it is a gap.
    Gone,
    /// This edge's timeline does not have it.
    Unknown,
    /// The timeline has begun an incarnation that this thread's view lacks, or has lost that of the name.
    Cancelled,
    /// Its history or its stream is still loading.
    NotLoaded,
    /// It is not cached, and its connection has too many unsent bytes.
    Backlogged,
}

pub struct MediaStore {
    relay: Relay,
    sender: InboxSender,
    refusals: Refusals,
    assemblies: HashMap<MediaKey, Assembly>,
    /// The segments in `assemblies` whose length is not known yet.
    growing: Vec<MediaKey>,
    table_growth_bytes: u64,
}

/// What a file consists of.
enum Layout {
    Inline(Bytes),
    Rendered(RenderedFile),
    /// `length` is absent while the segment can grow.
    Parts {
        indices: Range<u64>,
        length: Option<u64>,
        /// The position of the parts in the file, unless they are all of it.
        selected_bytes: Option<Range<u64>>,
        priority: Priority,
    },
}

/// Tells a worker that a fill has new bytes.
struct FillWaker {
    sender: InboxSender,
    key: MediaKey,
}

impl MediaStore {
    pub fn new(relay: Relay, sender: InboxSender, refusals: Refusals) -> Self {
        Self {
            relay,
            sender,
            refusals,
            assemblies: HashMap::default(),
            growing: Vec::new(),
            table_growth_bytes: 0,
        }
    }

    /// Sends the file called `name`, at once or as its bytes arrive.
    pub fn serve_file(
        &mut self,
        stream: &StreamView,
        request: &TrackRequest,
        name: MediaName,
        range: Option<ByteRange>,
        responder: &mut dyn Responder,
    ) -> Result<(), MediaError> {
        let mut key = MediaKey {
            epoch: stream.listing.epoch,
            track: request.track,
            name,
            selection: None,
        };
        if let Some(range) = range
            && !(self.assemblies.get(&key)).is_some_and(|file| file.is_live || file.is_complete())
        {
            key.selection = self.find_selection(stream, key, range);
        }
        if let Some(assembly) = self.assemblies.get_mut(&key) {
            assembly.add_reader(request, range, responder);
            return Ok(());
        }
        let assembly = self.create_assembly(stream, key, request, responder)?;
        assembly.add_reader(request, range, responder);
        self.handle_progress(key, responder);
        Ok(())
    }

    /// Passes the new bytes of a file's fills to its readers.
    pub fn handle_progress(&mut self, key: MediaKey, responder: &mut dyn Responder) {
        let Entry::Occupied(mut entry) = self.assemblies.entry(key) else {
            return;
        };
        let refusal = match entry.get_mut().forward_bytes(responder) {
            Ok(()) => return,
            Err(FillError::Gone) => Refusal::NotFound,
            Err(FillError::Unavailable | FillError::Corrupt) => Refusal::UpstreamUnavailable,
        };
        entry.remove().abort_readers(refusal, responder);
    }

    /// Appends the newly released parts of `stream` to its growing segments.
    pub fn extend_segments(&mut self, stream: &StreamView, responder: &mut dyn Responder) {
        let keys: Vec<_> = self
            .growing
            .extract_if(.., |key| key.epoch == stream.listing.epoch)
            .collect();
        for key in keys {
            let layout = self.read_layout(stream, key);
            if matches!(layout, Err(MediaError::Cancelled))
                && let Some(mut assembly) = self.assemblies.remove(&key)
            {
                assembly.abort_readers(Refusal::CancelledName, responder);
            }
            if let (Ok(layout), Some(assembly)) = (layout, self.assemblies.get_mut(&key)) {
                apply_layout(
                    assembly,
                    layout,
                    key,
                    responder.now() + MEDIA_START_TIMEOUT,
                    &self.relay,
                );
                self.growing
                    .extend(assembly.length().is_none().then_some(key));
                self.handle_progress(key, responder);
            }
        }
    }

    /// Iterates over the streams of the growing segments that are in use.
    pub fn iter_growing_streams(&self) -> impl Iterator<Item = Epoch> {
        self.growing.iter().map(|key| key.epoch)
    }

    /// Drops the files that are no longer in use, and fails the readers that can wait no longer.
    pub fn handle_timeouts(&mut self, is_stale: bool, now: Instant, responder: &mut dyn Responder) {
        if self.relay.revoke_evicted_parts(now) {
            let revoked = (self.assemblies).extract_if(|_, assembly| assembly.has_revoked_chunk());
            for (_, mut assembly) in revoked {
                assembly.abort_readers(Refusal::UpstreamUnavailable, responder);
            }
            responder.reset_revoked_responses();
        }
        self.assemblies
            .retain(|_, assembly| assembly.handle_timeouts(is_stale, now, responder));
        self.growing.retain(|key| self.assemblies.contains_key(key));
    }

    fn create_assembly(
        &mut self,
        stream: &StreamView,
        key: MediaKey,
        request: &TrackRequest,
        responder: &dyn Responder,
    ) -> Result<&mut Assembly, MediaError> {
        let start_deadline = request.get_due_time() + MEDIA_START_TIMEOUT;
        let layout = self.read_layout(stream, key)?;
        if responder.count_queued_bytes(request.id) >= MAX_CONNECTION_QUEUED_BYTES
            && self.is_rewind_miss(&layout, key)
        {
            return Err(MediaError::Backlogged);
        }
        if self.table_growth_bytes > MAX_TABLE_GROWTH_BYTES {
            self.assemblies
                .retain(|_, assembly| !assembly.is_complete());
            self.table_growth_bytes = 0;
        }
        let headers = MediaHeaders {
            kind: stream.listing.definition.tracks[usize::from(key.track)].kind,
            is_webvtt: key.name.is_webvtt,
            caching: if stream.is_protected {
                Caching::Private
            } else {
                Caching::Immutable
            },
        };
        let waker = Waker::from(Arc::new(FillWaker {
            sender: self.sender.clone(),
            key,
        }));
        let mut assembly = Assembly::new(
            headers,
            waker,
            self.refusals.clone(),
            stream.limits.hold_timeout,
            responder.now(),
        );
        apply_layout(&mut assembly, layout, key, start_deadline, &self.relay);
        match assembly.length() {
            Some(length) => self.table_growth_bytes += length,
            None if self.growing.contains(&key) => {}
            None => self.growing.push(key),
        }
        Ok(self.assemblies.entry(key).or_insert(assembly))
    }

    /// Returns `None` unless `range` leaves out a part of a closed segment.
    fn find_selection(
        &self,
        stream: &StreamView,
        key: MediaKey,
        range: ByteRange,
    ) -> Option<Selection> {
        let MediaFile::Segment(msn) = key.name.file else {
            return None;
        };
        if stream.listing.definition.is_text(key.track)
            || !stream.has_published(key.track, key.name.file)
        {
            return None;
        }
        self.relay.read_timeline(|_, timeline| {
            let segment = timeline.get_track(key.epoch, key.track)?.get_segment(msn)?;
            let bytes = range.resolve(segment.length()).unwrap_or_default();
            let (mut first_part, mut part_count, mut offset) = (0, 0, 0);
            for part in &segment.parts {
                let start = offset;
                offset += u64::from(part.length);
                first_part += u32::from(offset <= bytes.start);
                part_count += u32::from(offset > bytes.start && start < bytes.end);
            }
            ((part_count as usize) < segment.parts.len()).then_some(Selection {
                first_part,
                part_count,
            })
        })?
    }

    fn read_layout(&self, stream: &StreamView, key: MediaKey) -> Result<Layout, MediaError> {
        let part_end = stream.tracks[usize::from(key.track)]
            .progress
            .released_part_end;
        let layout = self.relay.read_timeline(|_, timeline| {
            if timeline.is_unloaded(key.epoch) {
                return Err(MediaError::NotLoaded);
            }
            let track = timeline
                .get_track(key.epoch, key.track)
                .ok_or(MediaError::Gone)?;
            if key.name.check_incarnation(track.incarnations()) != NameStatus::Valid {
                return Err(MediaError::Cancelled);
            }
            // Lost records may have added parts to this segment, which caches have served.
            if stream.is_superseded
                && let Some(segment) = track.get_open_segment()
                && key.name.file == MediaFile::Segment(segment.header.msn)
            {
                return Err(MediaError::Gone);
            }
            let unloaded = match (key.name.file, track.get_missing_history()) {
                (MediaFile::Segment(msn), Some(missing)) if missing.contains(&msn) => {
                    self.relay.find_unloaded_segment(key.epoch, key.track, msn)
                }
                _ => None,
            };
            let (definition, unloaded) = (&stream.listing.definition, unloaded.as_ref());
            match definition.tracks[usize::from(key.track)].get_text_format() {
                format if key.name.is_webvtt && format != Some(TextFormat::WebVtt) => {
                    Err(MediaError::Gone)
                }
                Some(format) => {
                    render_file(track, unloaded, format, key.name, part_end).map(Layout::Rendered)
                }
                None => find_layout(track, unloaded, definition, key, part_end),
            }
        });
        layout.unwrap_or(Err(MediaError::NotLoaded))
    }

    fn is_rewind_miss(&self, layout: &Layout, key: MediaKey) -> bool {
        matches!(layout, Layout::Parts { indices, priority: Priority::Rewind, .. }
            if (indices.clone()).any(|index| !self.relay.contains_part(key.to_part_key(index))))
    }
}

impl MediaKey {
    fn to_part_key(self, index: u64) -> PartKey {
        PartKey {
            epoch: self.epoch,
            track: self.track,
            index,
        }
    }
}

impl Wake for FillWaker {
    fn wake(self: Arc<Self>) {
        self.sender.send_progress(self.key);
    }
}

/// A segment consists only of its parts before the index `part_end`. `unloaded` is the requested
/// segment, if `track` lacks it.
fn find_layout(
    track: &Track,
    unloaded: Option<&Segment>,
    definition: &StreamDefinition,
    key: MediaKey,
    part_end: u64,
) -> Result<Layout, MediaError> {
    let (file, mut selected_bytes) = (key.name.file, None);
    let (msn, indices, length) = match file {
        MediaFile::Init(id) => {
            return track
                .get_init(id)
                .cloned()
                .map(Layout::Inline)
                .ok_or(MediaError::Unknown);
        }
        MediaFile::Part(index) => match track.find_part(index) {
            PartLookup::Found { position, part } => {
                (position.msn, index..index + 1, Some(part.length.into()))
            }
            PartLookup::Expired => return Err(MediaError::Gone),
            PartLookup::Future | PartLookup::NotLoaded => return Err(MediaError::NotLoaded),
        },
        MediaFile::Segment(msn) => match unloaded.or(track.get_segment(msn)) {
            Some(segment) if let Some(selection) = key.selection => {
                let (first, count) = (selection.first_part as usize, selection.part_count as usize);
                let count_bytes = |part_count| {
                    let parts = segment.parts.iter().take(part_count);
                    parts.map(|part| u64::from(part.length)).sum()
                };
                selected_bytes = Some(count_bytes(first)..count_bytes(first + count));
                let start = segment.first_part_index + first as u64;
                (msn, start..start + count as u64, Some(segment.length()))
            }
            Some(segment) if !segment.is_gap() => {
                let Range { start, end } = segment.part_indices();
                (
                    msn,
                    start..end.min(part_end),
                    (segment.closed && end <= part_end).then(|| segment.length()),
                )
            }
            None if Some(msn) >= track.first_msn() => return Err(MediaError::NotLoaded),
            _ => return Err(MediaError::Gone),
        },
    };
    let age_us = track.end_us() - track.get_segment(msn).map_or(0, Segment::end_us);
    // Every listed part, and the first segment of a player without parts, with one more target
    // duration for the age of the viewer's playlist.
    let priority = if age_us < (PART_WINDOW + 1) * definition.target_duration_us() {
        Priority::Live
    } else if age_us < definition.live_window_us() {
        Priority::Join
    } else {
        Priority::Rewind
    };
    Ok(Layout::Parts {
        indices,
        length,
        selected_bytes,
        priority,
    })
}

fn apply_layout(
    assembly: &mut Assembly,
    layout: Layout,
    key: MediaKey,
    start_deadline: Instant,
    relay: &Relay,
) {
    match layout {
        Layout::Inline(bytes) => assembly.set_bytes(bytes),
        Layout::Rendered(file) => {
            assembly.is_live = true;
            assembly.append_rendered(file);
        }
        Layout::Parts {
            indices,
            length,
            selected_bytes,
            priority,
        } => {
            if let Some(bytes) = selected_bytes {
                assembly.select_bytes(bytes);
            }
            let first_index = indices.start + assembly.part_count() as u64;
            let fills = relay.get_parts(
                key.to_part_key(first_index),
                indices.end.saturating_sub(first_index) as usize,
                priority,
                Requester::Downstream,
                Some(start_deadline),
            );
            assembly.append_parts(fills, length);
            assembly.is_live = priority == Priority::Live;
            assembly.is_bulk = match key.name.file {
                MediaFile::Segment(_) => length.is_some(),
                _ => priority == Priority::Rewind,
            };
        }
    }
}
