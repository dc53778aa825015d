use super::*;
use crate::scheduler::TurnKind;
use crate::{HeaderValue, header};

#[test]
fn invalid_frames_are_connection_errors() {
    use ErrorCode::{Compression, FlowControl, FrameSize, Protocol};
    type Case = (&'static str, u8, u8, u32, &'static [u8], ErrorCode);
    #[rustfmt::skip]
    let cases: &[Case] = &[
        ("4.2 oversized frame", kind::DATA, 0, 5, &[0; 16_385], FrameSize),
        ("4.3 invalid block", kind::HEADERS, END_REQUEST, 7, &[0x80], Compression),
        ("5.1 DATA on an idle stream", kind::DATA, 0, 7, &[], Protocol),
        ("5.1 RST_STREAM on an idle stream", kind::RST_STREAM, 0, 7, &[0; 4], Protocol),
        ("5.1 WINDOW_UPDATE on an idle stream", kind::WINDOW_UPDATE, 0, 7, &[1; 4], Protocol),
        ("5.1.1 even identifier", kind::HEADERS, END_REQUEST, 8, GET_BLOCK, Protocol),
        ("5.1.1 decreasing identifier", kind::HEADERS, END_REQUEST, 3, GET_BLOCK, Protocol),
        ("6.1 stream 0", kind::DATA, 0, 0, &[], Protocol),
        ("6.1 excess padding", kind::DATA, flag::PADDED, 5, &[2, 0], Protocol),
        ("6.2 stream 0", kind::HEADERS, END_REQUEST, 0, GET_BLOCK, Protocol),
        ("6.2 excess padding", kind::HEADERS, flag::PADDED, 7, &[1], Protocol),
        ("6.2 short priority", kind::HEADERS, flag::PRIORITY, 7, &[0; 4], FrameSize),
        ("6.3 stream 0", kind::PRIORITY, 0, 0, &[1; 5], Protocol),
        ("6.3 length", kind::PRIORITY, 0, 5, &[0; 4], FrameSize),
        ("6.4 stream 0", kind::RST_STREAM, 0, 0, &[0; 4], Protocol),
        ("6.4 length", kind::RST_STREAM, 0, 5, &[0; 3], FrameSize),
        ("6.5 ACK with a payload", kind::SETTINGS, flag::ACK, 0, &[0; 6], FrameSize),
        ("6.5 on a stream", kind::SETTINGS, 0, 5, &[], Protocol),
        ("6.5 length", kind::SETTINGS, 0, 0, &[0; 5], FrameSize),
        ("6.5.2 ENABLE_PUSH", kind::SETTINGS, 0, 0, &[0, 2, 0, 0, 0, 2], Protocol),
        ("6.5.2 INITIAL_WINDOW_SIZE", kind::SETTINGS, 0, 0, &[0, 4, 128, 0, 0, 0], FlowControl),
        ("6.5.2 small MAX_FRAME_SIZE", kind::SETTINGS, 0, 0, &[0, 5, 0, 0, 63, 255], Protocol),
        ("6.5.2 large MAX_FRAME_SIZE", kind::SETTINGS, 0, 0, &[0, 5, 1, 0, 0, 0], Protocol),
        ("6.7 on a stream", kind::PING, 0, 5, &[0; 8], Protocol),
        ("6.7 length", kind::PING, 0, 0, &[0; 7], FrameSize),
        ("6.8 on a stream", kind::GOAWAY, 0, 5, &[0; 8], Protocol),
        ("6.9 zero increment", kind::WINDOW_UPDATE, 0, 0, &[0; 4], Protocol),
        ("6.9 length", kind::WINDOW_UPDATE, 0, 0, &[1; 3], FrameSize),
        ("6.9.1 overflow", kind::WINDOW_UPDATE, 0, 0, &[127, 255, 255, 255], FlowControl),
        ("6.10 without HEADERS", kind::CONTINUATION, flag::END_HEADERS, 5, &[], Protocol),
        ("8.4 PUSH_PROMISE", kind::PUSH_PROMISE, flag::END_HEADERS, 5, &[0; 4], Protocol),
    ];
    for &(name, kind, flags, stream, payload, code) in cases {
        let mut peer = Peer::connect();
        peer.send_request(5);
        peer.send_frame(kind, flags, stream, payload);
        assert_eq!(peer.read_error(), to_connection_error(code), "{name}");
        assert!(peer.session.is_finished(), "{name}");
        assert_eq!(peer.context.cancelled_streams, [5], "{name}");
    }
}

#[test]
fn connection_must_start_with_the_preface_and_settings() {
    let ping = [&[0, 0, 8, kind::PING][..], &[0; 13]].concat();
    for input in [b"GET / HTTP/1.1\r\n".to_vec(), [PREFACE, &ping].concat()] {
        let mut peer = Peer {
            session: Session::default(),
            context: SessionContext::default(),
        };
        peer.session.receive(&input, &mut peer.context);
        assert_eq!(peer.read_error(), to_connection_error(ErrorCode::Protocol));
    }
}

#[test]
fn stream_errors_leave_other_streams_open() {
    let cases: [(u8, u8, &[u8], ErrorCode); 4] = [
        (kind::DATA, 0, b"body", ErrorCode::StreamClosed),
        (
            kind::HEADERS,
            END_REQUEST,
            GET_BLOCK,
            ErrorCode::StreamClosed,
        ),
        (kind::WINDOW_UPDATE, 0, &[0; 4], ErrorCode::Protocol),
        (
            kind::WINDOW_UPDATE,
            0,
            &[127, 255, 255, 255],
            ErrorCode::FlowControl,
        ),
    ];
    for (kind, flags, payload, code) in cases {
        let mut peer = Peer::connect();
        peer.send_request(1);
        peer.send_request(3);
        peer.send_frame(kind, flags, 1, payload);
        assert_eq!(peer.read_error(), to_stream_error(code));
        assert_eq!(peer.context.cancelled_streams, [1]);
    }
}

#[test]
fn malformed_requests_are_reset_and_never_reach_the_handler() {
    #[rustfmt::skip]
    let invalid_fields = [
        ("Upper", "a"), ("with space", "a"), ("", "a"), (":unknown", "a"), (":status", "200"),
        (":path", "/again"), ("connection", "close"), ("transfer-encoding", "chunked"),
        ("te", "gzip"), ("a", "b\r\nc: d"), ("a", "\0"), ("a", " b"), ("content-length", "1"),
    ];
    let mut blocks = invalid_fields
        .map(|field| encode_fields(GET_BLOCK, &[field]))
        .to_vec();
    blocks.extend([vec![0x82, 0x84], vec![0x82, 0x87], vec![0x84, 0x87], vec![]]);
    blocks.push(encode_fields(&[0x82, 0x87], &[(":path", "")]));
    blocks.push(encode_fields(
        GET_BLOCK,
        &[("a", "b"), (":authority", "late")],
    ));
    for block in blocks {
        let mut peer = Peer::connect();
        peer.send_frame(kind::HEADERS, END_REQUEST, 1, &block);
        assert_eq!(
            peer.read_error(),
            to_stream_error(ErrorCode::Protocol),
            "{}",
            block.escape_ascii()
        );
        assert_eq!(peer.context.requests.len(), 0);
    }
}

#[test]
fn request_survives_padding_priority_continuation_and_any_segmentation() {
    let fields = [
        (":path", "/a?b=c"),
        (":authority", "edge:8443"),
        ("range", "bytes=1-"),
        ("cmcd-object", "br=1"),
        ("cmcd-status", "bs"),
    ];
    let block = [encode_fields(&[0x82, 0x87], &fields), vec![0x90]].concat();
    let mut input = Vec::new();
    frame::encode_frame(0xfe, 0xff, 0, b"unknown type", &mut input);
    frame::encode_frame(kind::PRIORITY, 0, 9, &[0; 5], &mut input);
    let flags = flag::PADDED | flag::PRIORITY | flag::END_STREAM;
    frame::encode_frame(
        kind::HEADERS,
        flags,
        1 | 1 << 31,
        &[&[2, 0, 0, 0, 0, 9], &block[..5], &[0, 0]].concat(),
        &mut input,
    );
    frame::encode_frame(
        kind::CONTINUATION,
        flag::END_HEADERS,
        1,
        &block[5..],
        &mut input,
    );
    for split_index in 0..input.len() {
        let mut peer = Peer::connect();
        let consumed_bytes = peer
            .session
            .receive(&input[..split_index], &mut peer.context);
        peer.session
            .receive(&input[consumed_bytes..], &mut peer.context);
        let request = peer.context.requests.iter(0).next().unwrap();
        assert_eq!(
            (request.path, request.query, request.authority),
            ("/a", "b=c", "edge:8443")
        );
        assert_eq!(
            (request.range, request.accepts_gzip, request.cmcd_headers),
            (Some("bytes=1-"), true, "br=1,bs")
        );
    }
}

#[test]
fn header_block_cannot_be_interrupted() {
    for (kind, stream) in [(kind::PING, 0), (kind::CONTINUATION, 3), (0xfe, 1)] {
        let mut peer = Peer::connect();
        peer.send_frame(kind::HEADERS, 0, 1, GET_BLOCK);
        peer.send_frame(kind, 0, stream, &[0; 8]);
        assert_eq!(peer.read_error(), to_connection_error(ErrorCode::Protocol));
    }
}

#[test]
fn data_respects_both_windows_and_a_negative_window() {
    let mut peer = Peer::connect();
    peer.set_initial_window(10);
    peer.send_request(1);
    peer.answer_request(1, 100_000);
    assert_eq!(peer.read_data_length(), 10);
    peer.set_initial_window(4);
    peer.send_window_update(1, 6);
    assert_eq!(peer.read_data_length(), 0);
    peer.send_window_update(1, 1 << 20);
    assert_eq!(peer.read_data_length(), 65_535 - 10);
    peer.send_window_update(0, 1 << 20);
    assert_eq!(peer.read_data_length(), 100_000 - 65_535);
    assert!(peer.session.is_idle());
}

#[test]
fn small_response_overtakes_a_large_one() {
    let mut peer = Peer::connect();
    for (stream, body_length) in [(1, 30_000), (3, 20_000), (5, 100)] {
        peer.send_request(stream);
        peer.answer_request(stream, body_length);
    }
    let streams: Vec<_> = peer.read_outline().iter().map(|frame| frame.2).collect();
    assert_eq!(streams, [5, 5, 1, 1, 1, 3, 3, 3]);
}

#[test]
fn deferred_body_starts_at_once_and_ends_in_a_bulk_turn() {
    let mut peer = Peer::connect();
    peer.set_initial_window(1 << 20);
    peer.send_window_update(0, 1 << 20);
    peer.send_request(1);
    peer.send_request(3);
    peer.session.get_exchange_mut(1).unwrap().defer_body();
    peer.answer_request(1, 300_000);
    peer.answer_request(3, 200_000);
    assert_eq!(peer.read_data_length(), 65_536 + 200_000);
    assert_eq!(peer.read_data_length(), 0);
    let exchange = peer.session.get_exchange_mut(1).unwrap();
    assert!(exchange.has_bulk_output() && !exchange.is_limited());
    exchange.start_turn(TurnKind::DueBulk);
    assert_eq!(peer.read_data_length(), 150_000);
    (peer.session).visit_exchanges(|exchange| exchange.start_turn(TurnKind::Bulk));
    assert_eq!(peer.read_data_length(), 150_000 - 65_536);
    assert!(peer.session.is_idle());
}

#[test]
fn minimal_turn_completes_small_bodies_and_only_advances_large_ones() {
    let mut peer = Peer::connect();
    peer.send_request(1);
    peer.send_request(3);
    peer.answer_request(1, 50_000);
    peer.answer_request(3, 8000);
    for expected_length in [8000 + 4096, 4096] {
        (peer.session).visit_exchanges(|exchange| exchange.start_turn(TurnKind::Minimal));
        assert_eq!(peer.read_data_length(), expected_length);
        assert!(peer.session.get_exchange(1).unwrap().is_limited());
    }
    (peer.session).visit_exchanges(|exchange| exchange.start_turn(TurnKind::Normal));
    assert_eq!(peer.read_data_length(), 50_000 - 2 * 4096);
}

#[test]
fn large_response_head_uses_continuation() {
    let mut peer = Peer::connect();
    peer.send_request(1);
    let headers = [(
        header::LOCATION,
        HeaderValue::try_from("a".repeat(20_000)).unwrap(),
    )];
    peer.session
        .get_exchange_mut(1)
        .unwrap()
        .start(&ResponseHead::new(StatusCode::NO_CONTENT, headers, None));
    assert_eq!(
        peer.read_outline(),
        [
            (kind::HEADERS, flag::END_STREAM, 1),
            (kind::CONTINUATION, flag::END_HEADERS, 1)
        ]
    );
}

#[test]
fn request_body_is_discarded_and_stopped_after_the_response() {
    let mut peer = Peer::connect();
    peer.send_frame(kind::HEADERS, flag::END_HEADERS, 1, &[0x83, 0x84, 0x87]);
    peer.send_frame(kind::DATA, 0, 1, b"body");
    assert_eq!(peer.read_outline(), [(kind::WINDOW_UPDATE, 0, 0)]);
    peer.answer_request(1, 0);
    assert_eq!(peer.read_error(), to_stream_error(ErrorCode::NoError));
    peer.send_frame(kind::DATA, 0, 1, b"in flight");
    peer.send_frame(
        kind::HEADERS,
        END_REQUEST,
        1,
        &encode_fields(&[], &[("trailer", "a")]),
    );
    assert_eq!(peer.read_error(), None);
}

#[test]
fn drain_accepts_requests_in_flight_and_refuses_later_ones() {
    let mut peer = Peer::connect();
    peer.session.start_drain();
    let ping_payload = peer.read_frames().pop().unwrap().1;
    peer.send_request(1);
    peer.send_frame(kind::PING, flag::ACK, 0, &ping_payload);
    assert_eq!(peer.read_frames()[0].1, [0, 0, 0, 1, 0, 0, 0, 0]);
    peer.send_request(3);
    assert_eq!(peer.read_error(), to_stream_error(ErrorCode::RefusedStream));
    assert!(!peer.session.is_finished());
    peer.answer_request(1, 10);
    assert_eq!(peer.read_data_length(), 10);
    assert!(peer.session.is_finished());
}

#[test]
fn drain_ends_without_a_ping_acknowledgement() {
    let mut peer = Peer::connect();
    peer.session.start_drain();
    peer.advance_seconds(2).unwrap();
    assert_eq!(peer.read_error(), to_connection_error(ErrorCode::NoError));
    assert!(peer.session.is_finished());
}
