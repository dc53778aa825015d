use super::*;

fn start_request_with_length(length: &str) -> Peer {
    let mut peer = Peer::connect();
    let block = encode_fields(GET_BLOCK, &[("content-length", length)]);
    peer.send_frame(kind::HEADERS, flag::END_HEADERS, 1, &block);
    peer
}

#[test]
fn data_on_a_stream_that_the_client_closed_is_an_error() {
    let mut peer = Peer::connect();
    peer.send_request(1);
    peer.answer_request(1, 10);
    peer.read_frames();
    peer.send_frame(kind::DATA, flag::END_STREAM, 1, b"late");
    assert_eq!(peer.read_error(), to_stream_error(ErrorCode::StreamClosed));
    peer.send_frame(kind::HEADERS, flag::END_HEADERS, 3, GET_BLOCK);
    peer.send_frame(kind::RST_STREAM, 0, 3, &[0, 0, 0, 8]);
    peer.send_frame(kind::DATA, flag::END_STREAM, 3, b"late");
    assert_eq!(peer.read_error(), to_stream_error(ErrorCode::StreamClosed));
}

#[test]
fn response_is_sent_only_if_the_body_has_its_declared_length() {
    let malformed = to_stream_error(ErrorCode::Protocol);
    for (length, expected) in [
        ("1", malformed),
        ("7", malformed),
        ("8", None),
        ("9", malformed),
    ] {
        let mut peer = start_request_with_length(length);
        peer.answer_request(1, 10);
        assert_eq!(peer.read_outline(), []);
        peer.send_frame(kind::DATA, flag::PADDED, 1, b"\x02test\0\0");
        peer.send_frame(kind::DATA, flag::END_STREAM, 1, b"test");
        assert_eq!(peer.read_error(), expected, "content-length: {length}");
        assert!(peer.session.is_idle());
    }
    for length in ["", "+1", "1x", "18446744073709551616"] {
        assert_eq!(
            start_request_with_length(length).read_error(),
            malformed,
            "{length}"
        );
    }
}

#[test]
fn response_does_not_wait_for_a_body_that_cannot_or_does_not_arrive() {
    let mut peer = start_request_with_length("65536");
    peer.answer_request(1, 10);
    assert_eq!(peer.read_data_length(), 10);
    peer = start_request_with_length("1");
    peer.answer_request(1, 0);
    peer.advance_seconds(11).unwrap();
    assert_eq!(peer.read_error(), to_stream_error(ErrorCode::Cancel));
}
