//! One media file, assembled from cache fills and sent to any number of readers as it arrives.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    task::{Poll, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use livetier_http::{Chunk, RequestId, Responder, ResponseHead};
use livetier_relay::{Fill, FillError, FillReader};

use super::{refusals::Refusals, text::RenderedFile, tracks::TrackRequest};
use crate::{heads::MediaHeaders, range::ByteRange, refusal::Refusal, rules::MEDIA_START_TIMEOUT};

/// How long a thread keeps its references to a complete file.
const RETENTION: Duration = Duration::from_secs(1);
/// The head of an old segment waits this long for its first missing part, so that a fetch that a
/// shield sheds causes a 503 rather than a reset.
const PART_START_TIMEOUT: Duration = Duration::from_millis(600);
/// A last byte position from this value on asks for the rest of a growing segment (RFC 8673).
const OPEN_ENDED_POSITION: u64 = u32::MAX as u64;

pub struct Assembly {
    headers: MediaHeaders,
    full_head: ResponseHead,
    /// Absent while the segment can grow.
    length: Option<u64>,
    /// Present if the assembly ends here, and has only the parts that a range selects.
    selection_end: Option<u64>,
    chunks: Vec<Chunk>,
    received_length: u64,
    /// The total length of the parts whose checksums have matched.
    verified_length: u64,
    part_count: usize,
    /// The fills of the parts that are not verified yet, in order.
    fills: VecDeque<(Arc<Fill>, FillReader)>,
    waker: Waker,
    refusals: Refusals,
    readers: Vec<Reader>,
    hold_timeout: Duration,
    created_at: Instant,
    progress_at: Instant,
    /// See [`PART_START_TIMEOUT`].
    is_waiting_for_parts: bool,
    /// The file is old, and bytes of its first unverified part have arrived.
    is_receiving: bool,
    /// The file is at the live edge, so its readers may have waited for it to exist.
    pub is_live: bool,
    /// The file is a closed segment or an old part, so its readers are not at the live edge.
    pub is_bulk: bool,
}

struct Reader {
    id: RequestId,
    arrived_at: Instant,
    /// See [`TrackRequest::get_due_time`].
    due_at: Instant,
    range: Option<ByteRange>,
    /// The bytes that are still to be sent. Absent until the head is sent.
    unsent: Option<Range<u64>>,
}

impl Assembly {
    /// `waker` is woken when [`Self::forward_bytes`] is due.
    pub fn new(
        headers: MediaHeaders,
        waker: Waker,
        refusals: Refusals,
        hold_timeout: Duration,
        now: Instant,
    ) -> Self {
        Self {
            headers,
            full_head: headers.create_full_head(None),
            length: None,
            selection_end: None,
            chunks: Vec::new(),
            received_length: 0,
            verified_length: 0,
            part_count: 0,
            fills: VecDeque::new(),
            waker,
            refusals,
            readers: Vec::new(),
            hold_timeout,
            created_at: now,
            progress_at: now,
            is_waiting_for_parts: false,
            is_receiving: false,
            is_live: false,
            is_bulk: false,
        }
    }

    pub fn length(&self) -> Option<u64> {
        self.length
    }

    pub fn part_count(&self) -> usize {
        self.part_count
    }

    pub fn is_complete(&self) -> bool {
        self.selection_end.or(self.length) == Some(self.verified_length)
    }

    /// Makes the empty assembly hold only `bytes` of the file. Its readers' ranges must lie within them.
    pub fn select_bytes(&mut self, bytes: Range<u64>) {
        (self.received_length, self.verified_length) = (bytes.start, bytes.start);
        self.selection_end = Some(bytes.end);
    }

    pub fn has_revoked_chunk(&self) -> bool {
        self.chunks.iter().any(Chunk::is_revoked)
    }

    /// Makes `bytes` the whole file.
    pub fn set_bytes(&mut self, bytes: Bytes) {
        self.append_chunk(bytes.into());
        self.verified_length = self.received_length;
        self.append_parts([], Some(self.received_length));
    }

    /// Appends the chunks of `file` that are new.
    pub fn append_rendered(&mut self, file: RenderedFile) {
        for bytes in file.chunks.into_iter().skip(self.chunks.len()) {
            self.append_chunk(bytes.into());
        }
        self.verified_length = self.received_length;
        self.append_parts([], file.is_complete.then_some(self.received_length));
    }

    /// `length` is the length of the whole file, if these are its last parts.
    pub fn append_parts(
        &mut self,
        fills: impl IntoIterator<Item = Arc<Fill>>,
        length: Option<u64>,
    ) {
        for fill in fills {
            let reader = fill.create_reader();
            self.fills.push_back((fill, reader));
            self.part_count += 1;
        }
        if length.is_some() {
            self.length = length;
            self.full_head = self.headers.create_full_head(length);
        }
    }

    #[inline]
    pub fn add_reader(
        &mut self,
        request: &TrackRequest,
        range: Option<ByteRange>,
        responder: &mut dyn Responder,
    ) {
        let id = request.id;
        if self.is_bulk {
            responder.defer_body(id);
        }
        if self.is_complete() && range.is_none() {
            responder.respond(id, &self.full_head, &self.chunks);
            return;
        }
        let mut reader = Reader {
            id,
            arrived_at: request.arrived_at,
            due_at: request.get_due_time(),
            range,
            unsent: None,
        };
        if self.advance_reader(&mut reader, responder) {
            self.readers.push(reader);
        }
    }

    /// Reads what the fills have, and sends it to every reader.
    pub fn forward_bytes(&mut self, responder: &mut dyn Responder) -> Result<(), FillError> {
        while let Some((fill, reader)) = self.fills.front_mut()
            && let Poll::Ready(result) = reader.poll_chunk(&self.waker)
        {
            match result? {
                Some(bytes) => {
                    let chunk = Chunk::from_revocable(bytes, fill.get_revocation_flag());
                    self.append_chunk(chunk);
                }
                None => {
                    self.fills.pop_front();
                    self.verified_length = self.received_length;
                }
            }
            self.progress_at = responder.now();
        }
        let old_fill = self.fills.front().filter(|_| !self.is_live);
        let has_started = old_fill.map(|(fill, _)| fill.get_header().is_some());
        self.is_receiving = has_started == Some(true);
        self.is_waiting_for_parts =
            has_started == Some(false) && responder.now() < self.created_at + PART_START_TIMEOUT;
        let mut readers = std::mem::take(&mut self.readers);
        readers.retain_mut(|reader| self.advance_reader(reader, responder));
        self.readers = readers;
        Ok(())
    }

    /// Resets the responses that have begun, and refuses the others.
    pub fn abort_readers(&mut self, refusal: Refusal, responder: &mut dyn Responder) {
        for reader in self.readers.drain(..) {
            match reader.unsent {
                Some(_) => responder.reset_response(reader.id),
                None => self.refusals.send(refusal, reader.id, responder),
            }
        }
    }

    /// Returns whether the assembly is still of use. The relay times out a fill that has stalled.
    pub fn handle_timeouts(
        &mut self,
        is_stale: bool,
        now: Instant,
        responder: &mut dyn Responder,
    ) -> bool {
        if self.is_complete() {
            return now < self.progress_at + RETENTION;
        }
        if self.is_waiting_for_parts {
            self.waker.wake_by_ref();
        }
        if self.fills.is_empty() && (is_stale || now >= self.progress_at + self.hold_timeout) {
            let refusal = if is_stale {
                Refusal::Stale
            } else {
                Refusal::HoldTimeout
            };
            self.abort_readers(refusal, responder);
        }
        let has_start_timeout = !self.is_live && !self.fills.is_empty();
        self.readers.retain(|reader| {
            if reader.unsent.is_none() {
                if has_start_timeout && now >= reader.due_at + MEDIA_START_TIMEOUT {
                    self.refusals
                        .send(Refusal::UpstreamUnavailable, reader.id, responder);
                } else if now >= reader.arrived_at + self.hold_timeout {
                    self.refusals
                        .send(Refusal::HoldTimeout, reader.id, responder);
                }
            } else if now >= reader.arrived_at + self.hold_timeout
                && responder.is_head_withheld(reader.id)
            {
                responder.reset_response(reader.id);
            }
            responder.is_open(reader.id)
        });
        // The relay cancels the fills that have no reader.
        !self.readers.is_empty()
    }

    fn append_chunk(&mut self, chunk: Chunk) {
        self.received_length += chunk.len() as u64;
        self.chunks.push(chunk);
    }

    /// Sends `reader` what is available, and returns whether it needs more.
    fn advance_reader(&self, reader: &mut Reader, responder: &mut dyn Responder) -> bool {
        let unsent = match &mut reader.unsent {
            Some(unsent) => unsent,
            None if self.is_waiting_for_parts => return true,
            None => {
                if let Some((range, length)) = reader.range.zip(self.length)
                    && range.resolve(length).is_none()
                {
                    self.refusals
                        .send_unsatisfiable(length, reader.id, responder);
                    return false;
                }
                let Some((head, unsent)) = self.select_response(reader.range) else {
                    return true;
                };
                if !self.is_live {
                    responder.expedite_response(reader.id);
                }
                responder.start_response(reader.id, &head);
                reader.unsent.insert(unsent)
            }
        };
        // The relay withholds the last bytes of an unverified part, but a range can end before them.
        let sendable_end = unsent.end - u64::from(unsent.end > self.verified_length);
        let end = sendable_end.min(self.received_length).max(unsent.start);
        self.send_bytes(reader.id, unsent.start..end, responder);
        unsent.start = end;
        if unsent.is_empty() || self.is_complete() {
            responder.finish_response(reader.id);
        }
        responder.is_open(reader.id)
    }

    /// Returns the head and the selected bytes. Returns `None` until the first of those bytes is
    /// available or the bytes before it are arriving, so that an early failure can still be answered with 503.
    fn select_response(&self, range: Option<ByteRange>) -> Option<(ResponseHead, Range<u64>)> {
        let (headers, available) = (self.headers, self.received_length);
        match (range, self.length) {
            (None, _)
            | (
                Some(ByteRange::From {
                    first: 0,
                    last: None,
                }),
                None,
            ) => (available > 0).then(|| (self.full_head.clone(), 0..u64::MAX)),
            (Some(range), Some(length)) => range
                .resolve(length)
                .filter(|bytes| available > bytes.start || self.is_receiving)
                .map(|bytes| (headers.create_partial_head(&bytes, self.length), bytes)),
            (
                Some(ByteRange::From {
                    first,
                    last: Some(last),
                }),
                None,
            ) if last < available => Some((
                headers.create_partial_head(&(first..last + 1), None),
                first..last + 1,
            )),
            (
                Some(ByteRange::From {
                    first,
                    last: Some(last),
                }),
                None,
            ) if last >= OPEN_ENDED_POSITION => (available > first)
                .then(|| (headers.create_open_ended_head(first, last), first..u64::MAX)),
            (Some(_), None) => None,
        }
    }

    fn send_bytes(&self, id: RequestId, bytes: Range<u64>, responder: &mut dyn Responder) {
        // Most readers need only the newest chunks, so the search starts at the end.
        let (mut index, mut offset) = (self.chunks.len(), self.received_length);
        while offset > bytes.start {
            index -= 1;
            offset -= self.chunks[index].len() as u64;
        }
        for chunk in &self.chunks[index..] {
            let start = bytes.start.saturating_sub(offset) as usize;
            let end = chunk.len().min(bytes.end.saturating_sub(offset) as usize);
            if start < end {
                responder.send_chunk(id, &chunk.slice(start..end));
            }
            offset += chunk.len() as u64;
        }
    }
}
