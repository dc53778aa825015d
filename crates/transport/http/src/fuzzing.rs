//! Entry points for the fuzz targets and the property tests. Each panics on a broken invariant.

mod records;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
pub use records::run_record_script;

use crate::batch::Batch;
use crate::exchange::Exchange;
use crate::http2::fields::{Field, Name};
use crate::http2::frame::{self, Header, kind};
use crate::http2::{self, hpack};
use crate::scheduler::TurnKind;
use crate::session::{Session, SessionContext};
use crate::tls::{Handshake, HandshakeConfigs};
use crate::{Chunk, Limits, ResponseHead, StatusCode, TlsConfig};

/// Interprets `script` as a client's input interleaved with a handler's actions.
///
/// The handler must be told of exactly the requests that end without it, and HTTP/2 output must
/// consist of whole frames within the size limit.
pub fn run_session_script(mut script: &[u8]) {
    let mut run = SessionRun {
        session: Session::Undetected,
        context: SessionContext::default(),
        unread_input: Vec::new(),
        open_streams: BTreeSet::new(),
        next_stream: 1,
    };
    if script.split_off_first().is_some_and(|mode| mode % 4 != 0) {
        run.receive(http2::PREFACE);
        run.receive_frame(kind::SETTINGS, 0, 0, &[]);
    }
    while let Some(&[operation, first, second, third]) = script.split_off(..4) {
        let mut take_bytes = |count: u8| {
            script
                .split_off(..script.len().min(count.into()))
                .unwrap_or_default()
        };
        let stream = u32::from(first) % run.next_stream;
        match operation % 16 {
            0 => run.receive(take_bytes(first)),
            1 => run.receive_frame(operation / 16, second, first.into(), take_bytes(third)),
            2 | 3 => run.receive_request(second),
            4 => run.receive_frame(
                kind::WINDOW_UPDATE,
                0,
                stream * (stream % 2),
                &[0, second % 2, third, 1],
            ),
            5 => run.receive_frame(kind::RST_STREAM, 0, stream | 1, &[0; 4]),
            6 | 7 => {
                let kinds = [
                    TurnKind::Minimal,
                    TurnKind::Normal,
                    TurnKind::DueBulk,
                    TurnKind::Bulk,
                ];
                let kind = kinds[usize::from(second) % kinds.len()];
                run.session
                    .visit_exchanges(|exchange| exchange.start_turn(kind));
                run.write_output(usize::from(first) * 256 + 1)
            }
            8 if second == 0 => run.session.start_drain(),
            8 => {
                _ = run.session.advance_time(
                    Duration::from_millis(200) * first.into(),
                    &LIMITS,
                    &mut run.context,
                )
            }
            _ => run.act_as_handler(operation, first, second, third),
        }
        run.check_open_streams();
    }
    run.session.abort(&mut run.context);
    run.check_open_streams();
}

/// Decodes the length-prefixed header blocks of `input` with this crate and with `loona-hpack`.
/// Each block that this crate accepts must give the same fields.
pub fn compare_hpack_decoders(mut input: &[u8]) {
    let (mut decoder, mut reference) = (hpack::Decoder::default(), loona_hpack::Decoder::new());
    while let Some(block) = input
        .split_off_first()
        .and_then(|&length| input.split_off(..usize::from(length)))
    {
        let mut actual = Vec::new();
        if decoder
            .decode_block(block, &mut Vec::new(), |field| {
                actual.push(format!("{field:?}"))
            })
            .is_err()
        {
            return;
        }
        // The reference rejects a block that ends in a size update, so it gets one more field.
        let mut fields = reference
            .decode(&[block, &[0x82]].concat())
            .expect("the reference accepts the block");
        fields.pop();
        let expected: Vec<_> = fields
            .iter()
            .map(|(name, value)| {
                format!("{:?}", Field::new(Name::classify(name), name.len(), value))
            })
            .collect();
        assert_eq!(actual, expected);
    }
}

/// Returns a function that passes its input to a new TLS handshake, in pieces whose length is set
/// by the first byte.
pub fn build_handshake_runner(config: &TlsConfig) -> impl Fn(&[u8]) + use<> {
    let configs = HandshakeConfigs::new(config).expect("the cipher suites are supported");
    move |input| {
        let Some((&piece_length, input)) = input.split_first() else {
            return;
        };
        let (mut handshake, mut unread_input) = (Handshake::default(), Vec::new());
        for piece in input.chunks(usize::from(piece_length) + 1) {
            unread_input.extend_from_slice(piece);
            match handshake.advance(&configs, &mut unread_input, &mut Vec::new()) {
                Ok(record_layer) => assert!(
                    record_layer.is_none(),
                    "the client never saw the server's key"
                ),
                Err(_) => return,
            }
        }
    }
}

static LIMITS: std::sync::LazyLock<Limits> = std::sync::LazyLock::new(Limits::default);

struct SessionRun {
    session: Session,
    context: SessionContext,
    unread_input: Vec<u8>,
    /// The requests that a handler would believe to be open.
    open_streams: BTreeSet<u32>,
    next_stream: u32,
}

impl SessionRun {
    fn receive(&mut self, input: &[u8]) {
        self.unread_input.extend_from_slice(input);
        let consumed_bytes = self.session.receive(&self.unread_input, &mut self.context);
        self.unread_input.drain(..consumed_bytes);
        for request in self.context.requests.iter(0) {
            assert!(
                [request.path, request.query, request.authority]
                    .concat()
                    .bytes()
                    .all(|byte| byte.is_ascii_graphic())
            );
            assert!(self.open_streams.insert(request.id.stream));
        }
        self.context.requests.clear();
    }

    fn receive_frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        frame::encode_frame(kind, flags, stream, payload, &mut self.unread_input);
        self.receive(&[]);
    }

    fn receive_request(&mut self, flags: u8) {
        if matches!(self.session, Session::Http2(_)) {
            self.receive_frame(
                kind::HEADERS,
                frame::flag::END_HEADERS | (flags % 2),
                self.next_stream,
                &[0x82, 0x84, 0x87],
            );
        } else {
            self.receive(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n");
        }
        self.next_stream += 2;
    }

    fn act_as_handler(&mut self, operation: u8, selector: u8, length: u8, variant: u8) {
        let Some(&stream) = self.open_streams.iter().cycle().nth(selector.into()) else {
            return;
        };
        let exchange = self
            .session
            .get_exchange_mut(stream)
            .expect("the stream is open");
        let length = usize::from(length % 4).pow(10);
        match operation % 16 {
            9 | 10 => {
                if variant % 2 == 1 {
                    exchange.defer_body();
                }
                _ = exchange.start(&ResponseHead::new(
                    StatusCode::OK,
                    [],
                    (variant < 128).then_some(length as u64),
                ))
            }
            11..=13 => _ = exchange.push_chunk(&Chunk::from(Bytes::from(vec![variant; length]))),
            14 => exchange.finish(),
            _ => exchange.reset(),
        }
        if !exchange.is_open() {
            self.open_streams.remove(&stream);
        }
    }

    fn write_output(&mut self, target_length: usize) {
        let is_http2 = matches!(self.session, Session::Http2(_));
        let mut batch = Batch::default();
        self.session
            .write_output(&mut batch, target_length, &mut self.context);
        if is_http2 {
            split_frames(&batch);
        }
    }

    fn check_open_streams(&mut self) {
        for stream in self.context.cancelled_streams.drain(..) {
            assert!(
                self.open_streams.remove(&stream),
                "stream {stream} was cancelled but not open"
            );
        }
        for &stream in &self.open_streams {
            assert!(
                self.session
                    .get_exchange(stream)
                    .is_some_and(Exchange::is_open),
                "stream {stream} ended without a cancellation"
            );
        }
    }
}

/// Parses `batch`, which must hold whole HTTP/2 frames within the size limit.
pub(crate) fn split_frames(batch: &Batch) -> Vec<(Header, Vec<u8>)> {
    let bytes = batch.iter_records().flatten().collect::<Vec<_>>().concat();
    let (mut rest, mut frames) = (bytes.as_slice(), Vec::new());
    while !rest.is_empty() {
        let header = Header::decode(rest.first_chunk().expect("the frame header is complete"));
        assert!(header.length <= frame::MAX_PAYLOAD_BYTES);
        let payload;
        (payload, rest) = rest[frame::HEADER_BYTES..].split_at(header.length);
        frames.push((header, payload.to_vec()));
    }
    frames
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::testing::build_proptest_config())]

        #[test]
        fn arbitrary_script_keeps_the_invariants(script in prop::collection::vec(any::<u8>(), 0..2000)) {
            super::run_session_script(&script);
        }

        #[test]
        fn script_of_valid_frames_keeps_the_invariants(mode: u8, steps in prop::collection::vec((2..16u8, any::<[u8; 3]>()), 0..200)) {
            let steps = steps.into_iter().flat_map(|(operation, arguments)| [operation].into_iter().chain(arguments));
            super::run_session_script(&[mode, 2, 0, 1, 0].into_iter().chain(steps).collect::<Vec<_>>());
        }

        #[test]
        fn arbitrary_header_blocks_decode_like_the_reference(input in prop::collection::vec(prop_oneof![0..8u8, any::<u8>()], 0..100)) {
            super::compare_hpack_decoders(&input);
        }
    }
}
