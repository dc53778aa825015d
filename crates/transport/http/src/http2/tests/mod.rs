//! Frame-level tests. Section numbers refer to RFC 9113.

mod compression;
mod floods;
mod protocol;
mod request_bodies;

use bytes::Bytes;

use super::frame::{self, ErrorCode, Header, flag, kind};
use super::{PREFACE, Session, hpack};
use crate::batch::Batch;
use crate::session::{SessionContext, SlowReader};
use crate::{Limits, ResponseHead, StatusCode};

/// `GET /` over https, from the static table.
const GET_BLOCK: &[u8] = &[0x82, 0x84, 0x87];
const END_REQUEST: u8 = flag::END_HEADERS | flag::END_STREAM;

/// A scripted client and its server session.
struct Peer {
    session: Session,
    context: SessionContext,
}

impl Peer {
    fn connect() -> Self {
        let mut peer = Self {
            session: Session::default(),
            context: SessionContext::default(),
        };
        peer.session.receive(PREFACE, &mut peer.context);
        peer.send_frame(kind::SETTINGS, 0, 0, &[]);
        assert_eq!(
            peer.read_outline(),
            [(kind::SETTINGS, 0, 0), (kind::SETTINGS, flag::ACK, 0)]
        );
        peer
    }

    fn send_frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let mut bytes = Vec::new();
        frame::encode_frame(kind, flags, stream, payload, &mut bytes);
        assert_eq!(self.session.receive(&bytes, &mut self.context), bytes.len());
    }

    fn send_request(&mut self, stream: u32) {
        self.send_frame(kind::HEADERS, END_REQUEST, stream, GET_BLOCK);
    }

    fn send_window_update(&mut self, stream: u32, increment: u32) {
        self.send_frame(kind::WINDOW_UPDATE, 0, stream, &increment.to_be_bytes());
    }

    fn set_initial_window(&mut self, size: u32) {
        self.send_frame(
            kind::SETTINGS,
            0,
            0,
            &frame::encode_setting(frame::setting::INITIAL_WINDOW_SIZE, size),
        );
    }

    fn answer_request(&mut self, stream: u32, body_length: usize) {
        let exchange = self.session.get_exchange_mut(stream).unwrap();
        exchange.start(&ResponseHead::new(
            StatusCode::OK,
            [],
            Some(body_length as u64),
        ));
        exchange.push_chunk(&Bytes::from(vec![0; body_length]).into());
        exchange.finish();
    }

    fn advance_seconds(&mut self, count: u32) -> Result<(), SlowReader> {
        (0..count).try_for_each(|_| {
            self.session.advance_time(
                std::time::Duration::from_secs(1),
                &Limits::default(),
                &mut self.context,
            )
        })
    }

    fn read_frames(&mut self) -> Vec<(Header, Vec<u8>)> {
        let mut batch = Batch::default();
        self.session
            .write_output(&mut batch, usize::MAX, &mut self.context);
        crate::fuzzing::split_frames(&batch)
    }

    /// The type, flags and stream of each frame.
    fn read_outline(&mut self) -> Vec<(u8, u8, u32)> {
        self.read_frames()
            .iter()
            .map(|(header, _)| (header.kind, header.flags, header.stream))
            .collect()
    }

    fn read_data_length(&mut self) -> usize {
        self.read_frames()
            .iter()
            .filter(|(header, _)| header.kind == kind::DATA)
            .map(|(header, _)| header.length)
            .sum()
    }

    /// The type and error code of the last GOAWAY or RST_STREAM frame.
    fn read_error(&mut self) -> Option<(u8, u8)> {
        let (header, payload) = self
            .read_frames()
            .into_iter()
            .rfind(|(header, _)| matches!(header.kind, kind::GOAWAY | kind::RST_STREAM))?;
        Some((header.kind, *payload.last()?))
    }
}

fn to_connection_error(code: ErrorCode) -> Option<(u8, u8)> {
    Some((kind::GOAWAY, code as u8))
}

fn to_stream_error(code: ErrorCode) -> Option<(u8, u8)> {
    Some((kind::RST_STREAM, code as u8))
}

fn encode_fields(prefix: &[u8], fields: &[(&str, &str)]) -> Vec<u8> {
    let mut block = prefix.to_vec();
    for (name, value) in fields {
        hpack::encode_field(name, value.as_bytes(), &mut block);
    }
    block
}
