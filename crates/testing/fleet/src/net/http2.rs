//! A sans-I/O HTTP/2 client (RFC 9113) for GET requests. DATA passes through without a copy.

use std::{io, mem};

use super::hpack::{Decoder, Encoder};
use super::message::{Ending, ExchangeHandler, ExchangeId};
use super::streams::{Stream, StreamTable};
use crate::site::Site;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADER_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16_384;
const MAX_HEADER_BLOCK_BYTES: usize = 65_536;
const DEFAULT_WINDOW: u32 = 65_535;
/// The limit assumed until the server's SETTINGS arrive.
const INITIAL_STREAM_LIMIT: usize = 100;
const LAST_STREAM_ID: u32 = 0x7fff_fffd;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

const END_STREAM: u8 = 0x01;
const ACK: u8 = 0x01;
const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;

const HEADER_TABLE_SIZE: u16 = 1;
const ENABLE_PUSH: u16 = 2;
const MAX_CONCURRENT_STREAMS: u16 = 3;
const INITIAL_WINDOW_SIZE: u16 = 4;

const REFUSED_STREAM: u32 = 7;
const CANCEL: u32 = 8;

/// The client side of one connection.
pub struct Http2Client {
    /// Bytes to send.
    pub output: Vec<u8>,
    /// Whether `output` holds a frame that the server may be waiting for.
    pub is_output_urgent: bool,
    encoder: Encoder,
    decoder: Decoder,
    streams: StreamTable,
    stream_limit: Option<usize>,
    is_draining: bool,
    window: u32,
    /// DATA bytes since the last WINDOW_UPDATE of the connection.
    consumed_bytes: u32,
    /// Streams that are between their response headers and their end.
    receiving_count: usize,
    /// The start of a frame that has not fully arrived.
    partial_frame: Vec<u8>,
    /// An unpadded DATA frame in progress, with `length` counting the bytes still to come.
    data_frame: Option<FrameHeader>,
    /// A HEADERS frame and its block so far, while CONTINUATION frames are due.
    partial_block: Option<(FrameHeader, Vec<u8>)>,
}

#[derive(Clone, Copy)]
struct FrameHeader {
    length: usize,
    kind: u8,
    flags: u8,
    stream_id: u32,
}

impl Http2Client {
    /// Starts a connection whose streams have a flow-control window of `window` bytes.
    pub fn new(window: u32) -> Self {
        let mut output = PREFACE.to_vec();
        let settings = [(ENABLE_PUSH, 0), (INITIAL_WINDOW_SIZE, window)]
            .map(|(name, value)| [&name.to_be_bytes()[..], &value.to_be_bytes()].concat());
        write_frame(&mut output, SETTINGS, 0, 0, &settings.concat());
        if window > DEFAULT_WINDOW {
            write_frame(
                &mut output,
                WINDOW_UPDATE,
                0,
                0,
                &(window - DEFAULT_WINDOW).to_be_bytes(),
            );
        }
        Self {
            output,
            is_output_urgent: true,
            encoder: Encoder::default(),
            decoder: Decoder::default(),
            streams: StreamTable::new(),
            stream_limit: None,
            is_draining: false,
            window,
            consumed_bytes: 0,
            receiving_count: 0,
            partial_frame: Vec::new(),
            data_frame: None,
            partial_block: None,
        }
    }

    /// Whether the connection can take another request now.
    pub fn has_capacity(&self) -> bool {
        !self.is_draining
            && self.streams.get_open_count() < self.stream_limit.unwrap_or(INITIAL_STREAM_LIMIT)
    }

    /// Whether the connection will never take another request.
    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Whether the connection is draining and has no request in flight.
    pub fn is_finished(&self) -> bool {
        self.is_draining && self.streams.get_open_count() == 0
    }

    /// Whether a response body is in progress.
    pub fn is_receiving(&self) -> bool {
        self.receiving_count > 0
    }

    /// Returns the server's limit on concurrent streams, once it is known.
    pub fn get_stream_limit(&self) -> Option<usize> {
        self.stream_limit
    }

    /// Queues a request, and returns its stream identifier.
    pub fn send_request(
        &mut self,
        site: &Site,
        exchange: ExchangeId,
        handler: &mut impl ExchangeHandler,
    ) -> u32 {
        let stream_id = self.streams.open_stream(exchange);
        self.is_draining |= stream_id >= LAST_STREAM_ID;
        let start = self.output.len();
        write_frame(
            &mut self.output,
            HEADERS,
            END_STREAM | END_HEADERS,
            stream_id,
            &[],
        );
        self.encoder
            .encode_request(site, &handler.start_request(exchange), &mut self.output);
        let length = (self.output.len() - start - HEADER_BYTES) as u32;
        self.output[start..start + 3].copy_from_slice(&length.to_be_bytes()[1..]);
        stream_id
    }

    /// Resets a stream. Its exchange gets no further call.
    pub fn cancel_stream(&mut self, stream_id: u32) {
        if self.remove_stream(stream_id).is_some() {
            write_frame(
                &mut self.output,
                RST_STREAM,
                0,
                stream_id,
                &CANCEL.to_be_bytes(),
            );
        }
    }

    /// Fails every exchange in flight.
    pub fn handle_close(&mut self, handler: &mut impl ExchangeHandler) {
        for stream_id in self.streams.list_ids_after(0) {
            self.end_stream(stream_id, Ending::ConnectionLost, handler);
        }
    }

    /// Consumes bytes from the server. After an error the connection must be closed.
    pub fn handle_input(
        &mut self,
        mut input: &[u8],
        handler: &mut impl ExchangeHandler,
    ) -> io::Result<()> {
        self.prefetch_exchanges(input, handler);
        while !input.is_empty() {
            if let Some(frame) = self.data_frame.take() {
                let (bytes, rest) = input.split_at(frame.length.min(input.len()));
                input = rest;
                self.handle_data(frame, bytes, handler)?;
            } else if self.partial_frame.is_empty()
                && let Some(frame) = input.split_off(..count_required_bytes(input)?)
            {
                self.handle_frame(frame, handler)?;
            } else {
                let missing = count_required_bytes(&self.partial_frame)? - self.partial_frame.len();
                let (bytes, rest) = input.split_at(missing.min(input.len()));
                input = rest;
                self.partial_frame.extend_from_slice(bytes);
                if self.partial_frame.len() == count_required_bytes(&self.partial_frame)? {
                    let frame = mem::take(&mut self.partial_frame);
                    self.handle_frame(&frame, handler)?;
                }
            }
        }
        Ok(())
    }

    /// Prefetches the exchanges whose responses start in `input`, so that their cache misses overlap.
    fn prefetch_exchanges(&mut self, input: &[u8], handler: &impl ExchangeHandler) {
        let mut offset = match (self.data_frame, FrameHeader::parse(&self.partial_frame)) {
            (Some(frame), _) => frame.length,
            (None, Some(frame)) => HEADER_BYTES + frame.length - self.partial_frame.len(),
            (None, None) if self.partial_frame.is_empty() => 0,
            (None, None) => return,
        };
        while let Some(frame) = input.get(offset..).and_then(FrameHeader::parse) {
            if frame.kind == HEADERS
                && let Some(stream) = self.streams.find_stream(frame.stream_id)
            {
                handler.prefetch_exchange(stream.exchange);
            }
            offset += HEADER_BYTES + frame.length;
        }
    }

    fn handle_frame(&mut self, bytes: &[u8], handler: &mut impl ExchangeHandler) -> io::Result<()> {
        let frame = FrameHeader::parse(bytes).ok_or_else(create_frame_error)?;
        let payload = &bytes[HEADER_BYTES..];
        if self.partial_block.is_some() != (frame.kind == CONTINUATION) {
            return Err(create_frame_error());
        }
        match frame.kind {
            DATA => {
                self.update_windows(frame);
                if frame.flags & PADDED == 0 {
                    return self.handle_data(frame, &[], handler);
                }
                let data = frame
                    .strip_padding(payload)
                    .ok_or_else(create_frame_error)?;
                self.handle_data(
                    FrameHeader {
                        length: data.len(),
                        ..frame
                    },
                    data,
                    handler,
                )?;
            }
            HEADERS => {
                let block = frame
                    .strip_padding(payload)
                    .ok_or_else(create_frame_error)?;
                match frame.flags & END_HEADERS {
                    0 => self.partial_block = Some((frame, block.to_vec())),
                    _ => self.handle_header_block(frame, block, handler)?,
                }
            }
            CONTINUATION => {
                let partial = self
                    .partial_block
                    .take_if(|(_, block)| block.len() < MAX_HEADER_BLOCK_BYTES);
                let (first, mut block) = partial.ok_or_else(create_frame_error)?;
                block.extend_from_slice(payload);
                match frame.flags & END_HEADERS {
                    0 => self.partial_block = Some((first, block)),
                    _ => self.handle_header_block(first, &block, handler)?,
                }
            }
            RST_STREAM => {
                let ending = match read_u32(payload)? {
                    REFUSED_STREAM => Ending::Unprocessed,
                    _ => Ending::Reset,
                };
                self.end_stream(frame.stream_id, ending, handler);
            }
            SETTINGS if frame.flags & ACK == 0 => self.apply_settings(payload)?,
            PING if frame.flags & ACK == 0 => {
                write_frame(&mut self.output, PING, ACK, 0, payload);
                self.is_output_urgent = true;
            }
            GOAWAY => {
                let last_processed = read_u32(payload)? & 0x7fff_ffff;
                self.is_draining = true;
                for stream_id in self.streams.list_ids_after(last_processed) {
                    self.end_stream(stream_id, Ending::Unprocessed, handler);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_settings(&mut self, payload: &[u8]) -> io::Result<()> {
        self.stream_limit.get_or_insert(usize::MAX);
        for setting in payload.chunks_exact(6) {
            let value = read_u32(&setting[2..])?;
            match u16::from_be_bytes([setting[0], setting[1]]) {
                HEADER_TABLE_SIZE => self.encoder.set_table_size(value),
                MAX_CONCURRENT_STREAMS => self.stream_limit = Some(value as usize),
                _ => {}
            }
        }
        write_frame(&mut self.output, SETTINGS, ACK, 0, &[]);
        Ok(())
    }

    fn handle_header_block(
        &mut self,
        frame: FrameHeader,
        block: &[u8],
        handler: &mut impl ExchangeHandler,
    ) -> io::Result<()> {
        // The block of a cancelled stream still changes the dynamic table.
        let head = self
            .decoder
            .decode_response(block)
            .ok_or_else(create_frame_error)?;
        if let Some(stream) = self.streams.find_stream(frame.stream_id)
            && !stream.has_head
            && !(100..200).contains(&head.status)
        {
            stream.has_head = true;
            self.receiving_count += 1;
            handler.handle_head(stream.exchange, head);
        }
        if frame.flags & END_STREAM != 0 {
            self.end_stream(frame.stream_id, Ending::Complete, handler);
        }
        Ok(())
    }

    /// `bytes` are the first of the `frame.length` bytes that remain of a DATA frame.
    fn handle_data(
        &mut self,
        mut frame: FrameHeader,
        bytes: &[u8],
        handler: &mut impl ExchangeHandler,
    ) -> io::Result<()> {
        if !bytes.is_empty()
            && let Some(stream) = self.streams.find_stream(frame.stream_id)
        {
            if !stream.has_head {
                return Err(create_frame_error());
            }
            handler.handle_data(stream.exchange, bytes);
        }
        frame.length -= bytes.len();
        if frame.length > 0 {
            self.data_frame = Some(frame);
        } else if frame.flags & END_STREAM != 0 {
            self.end_stream(frame.stream_id, Ending::Complete, handler);
        }
        Ok(())
    }

    fn update_windows(&mut self, frame: FrameHeader) {
        let stream = self
            .streams
            .find_stream(frame.stream_id)
            .filter(|_| frame.flags & END_STREAM == 0);
        let stream = stream.map(|stream| (frame.stream_id, &mut stream.consumed_bytes));
        for (stream_id, consumed_bytes) in stream.into_iter().chain([(0, &mut self.consumed_bytes)])
        {
            *consumed_bytes += frame.length as u32;
            if *consumed_bytes >= self.window / 2 {
                let increment = mem::take(consumed_bytes).to_be_bytes();
                write_frame(&mut self.output, WINDOW_UPDATE, 0, stream_id, &increment);
                self.is_output_urgent = true;
            }
        }
    }

    fn end_stream(&mut self, stream_id: u32, ending: Ending, handler: &mut impl ExchangeHandler) {
        if let Some(stream) = self.remove_stream(stream_id) {
            handler.handle_end(stream.exchange, ending);
        }
    }

    fn remove_stream(&mut self, stream_id: u32) -> Option<Stream> {
        let stream = self.streams.remove_stream(stream_id)?;
        self.receiving_count -= usize::from(stream.has_head);
        Some(stream)
    }
}

impl FrameHeader {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let &[high, middle, low, kind, flags, ref stream_id @ ..] =
            bytes.first_chunk::<HEADER_BYTES>()?;
        Some(Self {
            length: u32::from_be_bytes([0, high, middle, low]) as usize,
            kind,
            flags,
            stream_id: u32::from_be_bytes(*stream_id) & 0x7fff_ffff,
        })
    }

    /// Removes the padding and priority fields of a DATA or HEADERS payload.
    fn strip_padding(self, mut payload: &[u8]) -> Option<&[u8]> {
        if self.flags & PADDED != 0 {
            let padding = usize::from(*payload.split_off_first()?);
            payload = &payload[..payload.len().checked_sub(padding)?];
        }
        let has_priority = self.kind == HEADERS && self.flags & PRIORITY != 0;
        payload.get(if has_priority { 5 } else { 0 }..)
    }
}

/// Returns how many bytes of the frame that starts with `bytes` must be contiguous.
fn count_required_bytes(bytes: &[u8]) -> io::Result<usize> {
    match FrameHeader::parse(bytes) {
        Some(frame) if frame.length > MAX_FRAME_BYTES => Err(create_frame_error()),
        Some(frame) if frame.kind != DATA || frame.flags & PADDED != 0 => {
            Ok(HEADER_BYTES + frame.length)
        }
        _ => Ok(HEADER_BYTES),
    }
}

fn write_frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    let [_, high, middle, low] = (payload.len() as u32).to_be_bytes();
    output.extend([high, middle, low, kind, flags]);
    output.extend(stream_id.to_be_bytes());
    output.extend_from_slice(payload);
}

fn read_u32(bytes: &[u8]) -> io::Result<u32> {
    bytes
        .first_chunk()
        .map(|chunk| u32::from_be_bytes(*chunk))
        .ok_or_else(create_frame_error)
}

fn create_frame_error() -> io::Error {
    io::Error::other("the server sent a malformed HTTP/2 frame")
}
