//! A passive decoder for one direction of an HTTP/2 connection (RFC 9113).

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BytesMut};

use super::Flow;

const PREFACE_LENGTH: usize = 24;
const FRAME_HEADER_LENGTH: usize = 9;
const MAX_HEADER_BLOCK_LENGTH: usize = 1024 * 1024;

const DATA: u8 = 0x0;
const HEADERS: u8 = 0x1;
const RST_STREAM: u8 = 0x3;
const CONTINUATION: u8 = 0x9;

const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

/// Something that happened on one stream.
#[derive(Debug, PartialEq, Eq)]
pub enum StreamEvent {
    Headers(Vec<(Vec<u8>, Vec<u8>)>),
    Data { length: usize },
    End,
    Reset,
}

/// Turns bytes into stream events.
pub struct FrameDecoder {
    preface_remaining: usize,
    buffer: BytesMut,
    header_block: Vec<u8>,
    header_block_ends_stream: bool,
    hpack: httlib_hpack::Decoder<'static>,
}

impl FrameDecoder {
    /// Returns a decoder for the start of `flow`.
    pub fn new(flow: Flow) -> Self {
        Self {
            preface_remaining: if flow == Flow::ToServer {
                PREFACE_LENGTH
            } else {
                0
            },
            buffer: BytesMut::new(),
            header_block: Vec::new(),
            header_block_ends_stream: false,
            hpack: httlib_hpack::Decoder::default(),
        }
    }

    /// Consumes `bytes` and returns the completed events, each with its stream's identifier.
    pub fn decode_bytes(&mut self, bytes: &[u8]) -> Result<Vec<(u32, StreamEvent)>> {
        let skipped = self.preface_remaining.min(bytes.len());
        self.preface_remaining -= skipped;
        self.buffer.extend_from_slice(&bytes[skipped..]);
        let mut events = Vec::new();
        while let Some(mut header) = self.buffer.get(..FRAME_HEADER_LENGTH) {
            let frame_length = FRAME_HEADER_LENGTH + header.get_uint(3) as usize;
            let (kind, flags) = (header.get_u8(), header.get_u8());
            let stream_id = header.get_u32() & 0x7fff_ffff;
            if self.buffer.len() < frame_length {
                break;
            }
            let frame = self.buffer.split_to(frame_length);
            let emit = |event| events.push((stream_id, event));
            self.decode_frame(kind, flags, &frame[FRAME_HEADER_LENGTH..], emit)?;
        }
        Ok(events)
    }

    fn decode_frame(
        &mut self,
        kind: u8,
        flags: u8,
        payload: &[u8],
        mut emit: impl FnMut(StreamEvent),
    ) -> Result<()> {
        match kind {
            DATA => {
                let length = remove_padding(flags, payload)?.len();
                if length > 0 {
                    emit(StreamEvent::Data { length });
                }
                if flags & END_STREAM != 0 {
                    emit(StreamEvent::End);
                }
            }
            HEADERS => {
                let priority_length = if flags & PRIORITY != 0 { 5 } else { 0 };
                let fragment = remove_padding(flags, payload)?.get(priority_length..);
                self.header_block = fragment.context("HEADERS frame is too short")?.to_vec();
                self.header_block_ends_stream = flags & END_STREAM != 0;
            }
            CONTINUATION => self.header_block.extend_from_slice(payload),
            RST_STREAM => emit(StreamEvent::Reset),
            _ => {}
        }
        ensure!(
            self.header_block.len() <= MAX_HEADER_BLOCK_LENGTH,
            "header block is too long"
        );
        if matches!(kind, HEADERS | CONTINUATION) && flags & END_HEADERS != 0 {
            let mut headers = Vec::new();
            // The decoder panics on a block that ends before a string.
            let decode_block =
                AssertUnwindSafe(|| self.hpack.decode(&mut self.header_block, &mut headers));
            ensure!(
                matches!(catch_unwind(decode_block), Ok(Ok(_))),
                "invalid HPACK"
            );
            let headers = headers.into_iter().map(|(name, value, _)| (name, value));
            emit(StreamEvent::Headers(headers.collect()));
            if self.header_block_ends_stream {
                emit(StreamEvent::End);
            }
        }
        Ok(())
    }
}

fn remove_padding(flags: u8, payload: &[u8]) -> Result<&[u8]> {
    if flags & PADDED == 0 {
        return Ok(payload);
    }
    let (&padding_length, rest) = payload.split_first().context("padded frame is empty")?;
    let length = rest.len().checked_sub(padding_length.into());
    Ok(&rest[..length.context("padding is longer than its frame")?])
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn encode_frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [
            &[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, 1],
            payload,
        ]
        .concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn events_do_not_depend_on_chunk_boundaries(chunk_size in 1..40usize) {
            let bytes = [
                encode_frame(HEADERS, 0, &[]),
                encode_frame(CONTINUATION, END_HEADERS, &[0x88]),
                encode_frame(DATA, PADDED | END_STREAM, &[2, 7, 7, 7, 0, 0]),
            ].concat();
            let mut decoder = FrameDecoder::new(Flow::ToClient);
            let chunks = bytes.chunks(chunk_size);
            let events: Vec<_> = chunks.flat_map(|chunk| decoder.decode_bytes(chunk).unwrap()).collect();
            let headers = StreamEvent::Headers(vec![(b":status".to_vec(), b"200".to_vec())]);
            let expected = [(1, headers), (1, StreamEvent::Data { length: 3 }), (1, StreamEvent::End)];
            prop_assert_eq!(events, expected);
        }

        #[test]
        fn arbitrary_frames_cause_no_panic(
            kind in 0..10u8, flags: u8, payload in prop::collection::vec(any::<u8>(), 0..64),
        ) {
            let result = FrameDecoder::new(Flow::ToClient).decode_bytes(&encode_frame(kind, flags, &payload));
            prop_assert!(result.map_or(true, |events| events.len() <= 2));
        }
    }
}
