use super::*;
use crate::http2::{MAX_CONCURRENT_STREAMS, MAX_CREDIT};

#[test]
fn floods_end_the_connection() {
    type SendStep = fn(&mut Peer, u32);
    let floods: [(&str, SendStep); 10] = [
        ("rapid reset", |peer, stream| {
            peer.send_request(stream);
            peer.send_frame(kind::RST_STREAM, 0, stream, &[0; 4]);
        }),
        ("provoked reset", |peer, stream| {
            peer.send_request(stream);
            peer.send_window_update(stream, 0);
        }),
        ("excess streams", Peer::send_request),
        ("PING", |peer, _| peer.send_frame(kind::PING, 0, 0, &[0; 8])),
        ("SETTINGS", |peer, _| {
            peer.send_frame(kind::SETTINGS, 0, 0, &[])
        }),
        ("PRIORITY", |peer, stream| {
            peer.send_frame(kind::PRIORITY, 0, stream, &[0; 5])
        }),
        ("WINDOW_UPDATE", |peer, _| peer.send_window_update(0, 1)),
        ("empty DATA", |peer, _| {
            peer.send_frame(kind::DATA, 0, 1, &[])
        }),
        ("unknown type", |peer, _| peer.send_frame(0xfe, 0, 0, &[])),
        ("empty CONTINUATION", |peer, stream| {
            peer.send_frame(
                if stream == 3 {
                    kind::HEADERS
                } else {
                    kind::CONTINUATION
                },
                0,
                3,
                &[],
            );
        }),
    ];
    for (name, send_step) in floods {
        let mut peer = Peer::connect();
        peer.send_frame(kind::HEADERS, flag::END_HEADERS, 1, GET_BLOCK);
        for step in 1..=MAX_CREDIT + 1 {
            send_step(&mut peer, 2 * step + 1);
        }
        assert_eq!(
            peer.read_error(),
            to_connection_error(ErrorCode::EnhanceYourCalm),
            "{name}"
        );
    }
}

#[test]
fn continuation_frames_are_limited_in_size() {
    let mut peer = Peer::connect();
    peer.send_frame(kind::HEADERS, 0, 1, GET_BLOCK);
    for _ in 0..4 {
        peer.send_frame(kind::CONTINUATION, 0, 1, &[0x90; 16_384]);
    }
    assert_eq!(
        peer.read_error(),
        to_connection_error(ErrorCode::EnhanceYourCalm)
    );
}

#[test]
fn decompression_bomb_gets_431() {
    let mut peer = Peer::connect();
    let large_cookie = [&[0x40 | 32, 0x7f, 0x80, 0x1e][..], &[b'a'; 127 + 3840]].concat();
    peer.send_frame(
        kind::HEADERS,
        END_REQUEST,
        1,
        &[GET_BLOCK, &large_cookie, &[0x80 | 62; 10_000]].concat(),
    );
    assert_eq!(peer.context.requests.len(), 0);
    let fields = loona_hpack::Decoder::new()
        .decode(&peer.read_frames()[0].1)
        .unwrap();
    assert_eq!(fields[0], (b":status".to_vec(), b"431".to_vec()));
}

#[test]
fn client_that_cancels_200_requests_a_second_stays_connected() {
    let mut peer = Peer::connect();
    let mut streams = (1..).step_by(2);
    for _ in 0..120 {
        for stream in streams.by_ref().take(200) {
            peer.send_request(stream);
            peer.send_frame(kind::RST_STREAM, 0, stream, &[0, 0, 0, 8]);
        }
        peer.send_frame(kind::PING, 0, 0, &[0; 8]);
        peer.advance_seconds(1).unwrap();
        assert_eq!(peer.read_outline(), [(kind::PING, flag::ACK, 0)]);
    }
}

#[test]
fn fast_client_with_a_small_window_stays_connected() {
    let mut peer = Peer::connect();
    peer.set_initial_window(256);
    peer.send_request(1);
    peer.answer_request(1, 256 * 20_000);
    for _ in 0..20_000 {
        assert_eq!(peer.read_data_length(), 256);
        peer.send_window_update(0, 256);
        peer.send_window_update(1, 256);
    }
}

#[test]
fn stream_over_the_concurrency_limit_is_refused() {
    let mut peer = Peer::connect();
    (0..=MAX_CONCURRENT_STREAMS as u32).for_each(|index| peer.send_request(2 * index + 1));
    assert_eq!(peer.context.requests.len(), MAX_CONCURRENT_STREAMS);
    assert_eq!(peer.read_error(), to_stream_error(ErrorCode::RefusedStream));
}

#[test]
fn stream_that_reads_one_byte_a_second_is_reset_and_a_held_one_is_not() {
    let mut peer = Peer::connect();
    peer.set_initial_window(0);
    peer.send_request(1);
    peer.send_request(3);
    peer.answer_request(1, 1000);
    for _ in 0..=Limits::default().send_timeout.as_secs() {
        peer.send_window_update(1, 1);
        assert_eq!(peer.read_data_length(), 1);
        peer.advance_seconds(1).unwrap();
    }
    assert_eq!(peer.read_outline(), [(kind::RST_STREAM, 0, 1)]);
}

#[test]
fn zero_window_cannot_reference_more_than_the_byte_limit() {
    let mut peer = Peer::connect();
    peer.set_initial_window(0);
    for stream in [1, 3] {
        peer.send_request(stream);
        peer.answer_request(stream, Limits::default().max_stalled_bytes / 2 + 1);
    }
    assert_eq!(peer.advance_seconds(2), Ok(()));
    assert_eq!(peer.advance_seconds(1), Err(SlowReader));
}

#[test]
fn responses_that_wait_behind_a_progressing_one_are_not_stalled() {
    let mut peer = Peer::connect();
    peer.set_initial_window(1 << 30);
    for stream in [1, 3, 5] {
        peer.send_request(stream);
        peer.answer_request(stream, Limits::default().max_stalled_bytes / 2 + 1);
    }
    for _ in 0..2 * Limits::default().send_timeout.as_secs() {
        peer.send_window_update(0, 100_000);
        assert_eq!(peer.read_error(), None);
        assert_eq!(peer.advance_seconds(1), Ok(()));
    }
}
