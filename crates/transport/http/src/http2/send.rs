//! Turns queued responses into frames.

use super::frame::{ErrorCode, Header, MAX_PAYLOAD_BYTES, flag, kind};
use super::{CREDIT_PER_RESPONSE, SENT_BYTES_PER_CREDIT, Session, Stream};
use crate::batch::{Batch, MAX_RECORD_BYTES};
use crate::exchange::Phase;
use crate::session::SessionContext;

/// Whole cipher blocks that leave room in their TLS record for the next frame's header.
const MAX_DATA_BYTES: usize = MAX_RECORD_BYTES - 16;

/// Bodies up to this size, such as playlists and audio, overtake larger ones. Larger ones leave in
/// the order of their requests, which is the order in which a player needs them.
const SMALL_BODY_BYTES: usize = 16 * 1024;

impl Session {
    pub fn write_output(
        &mut self,
        batch: &mut Batch,
        target_length: usize,
        context: &mut SessionContext,
    ) {
        batch.push_bytes(&std::mem::take(&mut self.control_frames));
        for max_body_bytes in [SMALL_BODY_BYTES, usize::MAX] {
            let mut has_larger_body = false;
            for index in 0..self.streams.len() {
                let stream = &self.streams[index];
                if stream.exchange.phase() == Phase::Held
                    || stream.is_response_sent
                    || stream.request_body.is_some()
                {
                    continue;
                }
                if stream.exchange.count_sendable_bytes() > max_body_bytes {
                    has_larger_body = true;
                } else if batch.len() < target_length {
                    self.write_response(index, batch, target_length, context);
                }
            }
            if !has_larger_body {
                break;
            }
        }
        self.streams.retain(|stream| !stream.is_response_sent);
    }

    fn write_response(
        &mut self,
        index: usize,
        batch: &mut Batch,
        target_length: usize,
        context: &mut SessionContext,
    ) {
        let stream = &mut self.streams[index];
        let mut earned_credit = 0;
        if let Some(head) = stream.exchange.take_head() {
            let block = &mut context.field_buffers.response_block;
            block.clear();
            self.encoder.encode_head(&head, &context.date, block);
            stream.write_header_block(block, batch);
            earned_credit = CREDIT_PER_RESPONSE;
        }
        let window_before = self.send_window;
        stream.write_data(&mut self.send_window, batch, target_length);
        if stream.exchange.phase() == Phase::Reset {
            stream.write_reset(ErrorCode::Internal, batch);
        } else if stream.is_response_sent && !stream.is_request_complete {
            // Section 8.1: tells the client to stop sending its request body.
            stream.write_reset(ErrorCode::NoError, batch);
        } else if stream.exchange.poll_writable() {
            context.writable_streams.push(stream.id);
        }
        let sent_bytes = (window_before - self.send_window) as usize;
        self.progress_bytes += sent_bytes;
        self.add_credit(earned_credit + (sent_bytes / SENT_BYTES_PER_CREDIT) as u32);
    }
}

impl Stream {
    fn write_header_block(&mut self, block: &[u8], batch: &mut Batch) {
        self.is_response_sent = self.exchange.ends_after(0);
        let (mut kind, mut flags) = (kind::HEADERS, self.get_end_flag());
        let mut fragments = block.chunks(MAX_PAYLOAD_BYTES);
        while let Some(fragment) = fragments.next() {
            if fragments.len() == 0 {
                flags |= flag::END_HEADERS;
            }
            self.write_frame_header(kind, flags, fragment.len(), batch);
            batch.push_bytes(fragment);
            (kind, flags) = (kind::CONTINUATION, 0);
        }
    }

    fn write_data(&mut self, connection_window: &mut i32, batch: &mut Batch, target_length: usize) {
        while !self.is_response_sent && batch.len() < target_length {
            let window = self.send_window.min(*connection_window).max(0) as usize;
            let count = self
                .exchange
                .count_writable_bytes()
                .min(window)
                .min(MAX_DATA_BYTES);
            self.is_response_sent = self.exchange.ends_after(count);
            if count == 0 && !self.is_response_sent {
                return;
            }
            self.write_frame_header(kind::DATA, self.get_end_flag(), count, batch);
            self.exchange.write_body(count, batch);
            self.send_window -= count as i32;
            *connection_window -= count as i32;
        }
    }

    fn write_reset(&mut self, code: ErrorCode, batch: &mut Batch) {
        self.is_response_sent = true;
        self.write_frame_header(kind::RST_STREAM, 0, 4, batch);
        batch.push_bytes(&(code as u32).to_be_bytes());
    }

    fn write_frame_header(&self, kind: u8, flags: u8, length: usize, batch: &mut Batch) {
        batch.push_bytes(
            &Header {
                length,
                kind,
                flags,
                stream: self.id,
            }
            .encode(),
        );
    }

    fn get_end_flag(&self) -> u8 {
        if self.is_response_sent {
            flag::END_STREAM
        } else {
            0
        }
    }
}
