//! Framing and failures that the servers in other tests do not produce.

use proptest::prelude::*;
use proptest::sample::Index;

use super::http1::Http1Client;
use super::http2::Http2Client;
use super::*;
use crate::site::{Sites, create_test_site};

const CHUNKED: &[u8] =
    b"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nTRANSFER-ENCODING: Chunked\r\n\r\n\
    2;name=value\r\nab\r\n1\r\nc\r\n0\r\nTrailer: x\r\n\r\n";

/// The status, body and ending of exchanges 0 and 1.
#[derive(Debug, Default, PartialEq)]
struct Responses([(u16, Vec<u8>, Option<Ending>); 2]);

impl ExchangeHandler for Responses {
    fn start_request(&mut self, _: ExchangeId) -> RequestHead<'_> {
        RequestHead {
            target: "/",
            range: None,
            accepts_compression: false,
        }
    }

    fn handle_head(&mut self, id: ExchangeId, head: ResponseHead) {
        self.0[id].0 = head.status;
    }

    fn handle_data(&mut self, id: ExchangeId, bytes: &[u8]) {
        self.0[id].1.extend(bytes);
    }

    fn handle_end(&mut self, id: ExchangeId, ending: Ending) {
        assert_eq!(
            self.0[id].2.replace(ending),
            None,
            "exchange {id} ended twice"
        );
    }
}

/// Sends one request, receives `input` in chunks, and sees the connection close.
fn receive_http1(input: &[u8], chunk_size: usize) -> (u16, Vec<u8>, Option<Ending>) {
    let (mut client, mut responses) = (Http1Client::default(), Responses::default());
    client.send_request(&create_test_site(&mut Sites::default()), 0, &mut responses);
    let result = input
        .chunks(chunk_size)
        .try_for_each(|chunk| client.handle_input(chunk, &mut responses));
    client.handle_close(result.is_ok(), &mut responses);
    responses.0[0].clone()
}

/// Sends two requests, receives `input` in chunks, and sees the connection close.
fn receive_http2(input: &[u8], chunk_size: usize) -> Responses {
    let (mut client, mut responses) = (Http2Client::new(1024), Responses::default());
    for id in 0..2 {
        client.send_request(&create_test_site(&mut Sites::default()), id, &mut responses);
    }
    let _ = input
        .chunks(chunk_size)
        .try_for_each(|chunk| client.handle_input(chunk, &mut responses));
    client.handle_close(&mut responses);
    responses
}

fn build_frames() -> Vec<u8> {
    let frames: [(u8, u8, u8, &[u8]); 6] = [
        (4, 0x00, 0, b"\0\x01\0\0\0\0"), // SETTINGS: no dynamic table
        (1, 0x28, 1, b"\x01\0\0\0\0\x10\x48\x03\0"), // HEADERS with padding and priority
        (9, 0x04, 1, b"503"),            // CONTINUATION
        (0, 0x08, 1, b"\x02ab\0\0"),     // DATA with padding
        (7, 0x00, 0, b"\0\0\0\x01\0\0\0\0"), // GOAWAY after stream 1
        (0, 0x01, 1, b"cd"),             // DATA with END_STREAM
    ];
    frames
        .map(|(kind, flags, id, payload)| {
            [
                &[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, id],
                payload,
            ]
            .concat()
        })
        .concat()
}

#[test]
fn http1_body_is_complete_only_if_its_framing_is() {
    for input in [CHUNKED, b"HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\nabc"] {
        for length in 1..input.len() {
            assert_eq!(
                receive_http1(input, length),
                (200, b"abc".into(), Some(Ending::Complete))
            );
            assert_eq!(
                receive_http1(&input[..length], 7).2,
                Some(Ending::ConnectionLost)
            );
        }
    }
    assert_eq!(
        receive_http1(b"HTTP/1.0 200 OK\r\n\r\nab", 1),
        (200, b"ab".into(), Some(Ending::Complete))
    );
}

#[test]
fn http2_body_is_complete_only_if_its_framing_is() {
    let input = build_frames();
    let expected = Responses([
        (503, b"abcd".into(), Some(Ending::Complete)),
        (0, Vec::new(), Some(Ending::Unprocessed)),
    ]);
    for length in 1..input.len() {
        assert_eq!(receive_http2(&input, length), expected);
        assert_eq!(
            receive_http2(&input[..length], 7).0[0].2,
            Some(Ending::ConnectionLost)
        );
    }
}

#[test]
fn refused_connection_fails_its_requests_without_starting_tls() {
    // A socket that is bound and does not listen refuses connections.
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    let any_port = std::net::SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    socket.bind(&any_port.into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    let url = format!("https://{address}").parse().unwrap();
    let mut network = Network::new(TlsConfigs::load(None).unwrap(), &[]).unwrap();
    let options = PoolOptions {
        version: HttpVersion::Http2,
        window_bytes: 1024,
        receive_buffer_bytes: None,
        is_shared: true,
    };
    let pool = network.create_pool(Sites::default().intern_site(&url).unwrap(), options);
    let (mut responses, mut events) = (Responses::default(), Events::with_capacity(8));
    for id in 0..2 {
        network.send_request(pool, id, &mut responses);
        network.flush_output(0, &mut responses);
    }
    assert_eq!(network.connections.len(), 1);
    assert!(network.connections[0].is_tls_pending());

    network.wait_for_events(&mut events, 0, 60_000_000).unwrap();
    for event in &events {
        network.handle_event(event, 0, &mut responses);
    }
    let endings = responses.0.map(|response| response.2);
    assert_eq!(endings, [Some(Ending::ConnectionLost); 2]);
}

proptest! {
    #![proptest_config(crate::create_proptest_config())]

    #[test]
    fn damaged_input_ends_every_exchange_once(edits in prop::collection::vec(any::<(Index, u8)>(), 1..4), chunk_size in 1..99usize) {
        let (mut text, mut frames) = (CHUNKED.to_vec(), build_frames());
        for (index, byte) in edits {
            (*index.get_mut(&mut text), *index.get_mut(&mut frames)) = (byte, byte);
        }
        prop_assert!(receive_http1(&text, chunk_size).2.is_some());
        prop_assert!(receive_http2(&frames, chunk_size).0.iter().all(|response| response.2.is_some()));
    }
}
