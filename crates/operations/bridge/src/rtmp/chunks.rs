//! Joins the chunks of RTMP into messages, as in section 5.3 of its specification.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes, BytesMut};

const SET_CHUNK_SIZE: u8 = 1;
const ABORT: u8 = 2;
const INITIAL_CHUNK_BYTES: usize = 128;
/// A timestamp field with this value is followed by one of 32 bits.
const EXTENDED_TIMESTAMP: u32 = 0xff_ffff;
/// Limits the incomplete messages together.
const MAX_PENDING_BYTES: usize = 64 << 20;

#[derive(Debug, PartialEq)]
pub(crate) struct Message {
    pub type_id: u8,
    pub stream_id: u32,
    pub timestamp_ms: u32,
    pub payload: Bytes,
}

pub(super) struct ChunkReader {
    buffer: BytesMut,
    chunk_bytes: usize,
    /// The latest header and the incomplete message of each chunk stream.
    streams: HashMap<u32, (Header, Vec<u8>)>,
    pending_bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct Header {
    type_id: u8,
    stream_id: u32,
    length: usize,
    timestamp_ms: u32,
    /// The value of the latest timestamp field.
    delta_ms: u32,
    is_extended: bool,
}

struct Chunk<'a> {
    chunk_stream_id: u32,
    header: Header,
    starts_message: bool,
    data: &'a [u8],
}

impl Default for ChunkReader {
    fn default() -> Self {
        Self {
            buffer: BytesMut::new(),
            chunk_bytes: INITIAL_CHUNK_BYTES,
            streams: HashMap::new(),
            pending_bytes: 0,
        }
    }
}

impl ChunkReader {
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Returns the next complete message that is not meant for this layer.
    pub fn poll_message(&mut self) -> Result<Option<Message>> {
        loop {
            let mut rest = &self.buffer[..];
            let Some(chunk) = self.parse_chunk(&mut rest) else {
                return Ok(None);
            };
            let (header, payload) = self.streams.entry(chunk.chunk_stream_id).or_default();
            if chunk.starts_message {
                self.pending_bytes -= std::mem::take(payload).len();
            }
            *header = chunk.header;
            payload.extend_from_slice(chunk.data);
            self.pending_bytes += chunk.data.len();
            self.buffer.advance(self.buffer.len() - rest.len());
            ensure!(
                self.pending_bytes <= MAX_PENDING_BYTES,
                "its incomplete messages exceed {MAX_PENDING_BYTES} bytes"
            );
            if payload.len() < header.length {
                continue;
            }
            self.pending_bytes -= payload.len();
            let message = Message {
                type_id: header.type_id,
                stream_id: header.stream_id,
                timestamp_ms: header.timestamp_ms,
                payload: std::mem::take(payload).into(),
            };
            let argument = (&message.payload[..]).try_get_u32().ok();
            match message.type_id {
                SET_CHUNK_SIZE => {
                    let size = argument.filter(|&size| size > 0);
                    self.chunk_bytes = size.context("it has set an invalid chunk size")? as usize;
                }
                ABORT => {
                    if let Some((_, payload)) = argument.and_then(|id| self.streams.get_mut(&id)) {
                        self.pending_bytes -= std::mem::take(payload).len();
                    }
                }
                _ => return Ok(Some(message)),
            }
        }
    }

    /// Returns `None` if `bytes` ends inside the chunk.
    fn parse_chunk<'a>(&self, bytes: &mut &'a [u8]) -> Option<Chunk<'a>> {
        let first_byte = bytes.try_get_u8().ok()?;
        let (format, chunk_stream_id) = match first_byte & 0x3f {
            0 => (first_byte >> 6, 64 + u32::from(bytes.try_get_u8().ok()?)),
            1 => (
                first_byte >> 6,
                64 + u32::from(bytes.try_get_u16_le().ok()?),
            ),
            id => (first_byte >> 6, id.into()),
        };
        let stream = self.streams.get(&chunk_stream_id);
        let (mut header, received_bytes) = stream
            .map_or_else(Default::default, |(header, payload)| {
                (*header, payload.len())
            });
        let previous = header;
        if format < 3 {
            header.delta_ms = bytes.try_get_uint(3).ok()? as u32;
            header.is_extended = header.delta_ms == EXTENDED_TIMESTAMP;
            if format < 2 {
                header.length = bytes.try_get_uint(3).ok()? as usize;
                header.type_id = bytes.try_get_u8().ok()?;
            }
            if format == 0 {
                (header.stream_id, header.timestamp_ms) = (bytes.try_get_u32_le().ok()?, 0);
            }
            if header.is_extended {
                header.delta_ms = bytes.try_get_u32().ok()?;
            }
        } else if header.is_extended {
            // The specification of 2012 repeats the extended timestamp here, and that of 2009 does not.
            let prefix = &bytes[..bytes.len().min(4)];
            let is_repeated = |value: u32| value.to_be_bytes().starts_with(prefix);
            if is_repeated(header.delta_ms) || is_repeated(header.timestamp_ms) {
                bytes.split_off(..4)?;
            }
        }
        // Some senders repeat the whole header in each chunk of a message.
        let starts_message = received_bytes == 0
            || (header.type_id, header.length) != (previous.type_id, previous.length);
        let mut remaining_bytes = header.length;
        match starts_message {
            true => header.timestamp_ms = header.timestamp_ms.wrapping_add(header.delta_ms),
            false => {
                header.timestamp_ms = previous.timestamp_ms;
                remaining_bytes -= received_bytes;
            }
        }
        Some(Chunk {
            chunk_stream_id,
            header,
            starts_message,
            data: bytes.split_off(..remaining_bytes.min(self.chunk_bytes))?,
        })
    }
}
