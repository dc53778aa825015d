//! This test changes a limit of its process, so it has a test binary to itself.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use livetier_http::{
    ConnectionInfo, Handler, Limits, Request, Responder, ResponseHead, Server, ServerConfig,
    StatusCode,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

struct NoContent;

impl Handler for NoContent {
    type Message = ();
    type Connection = ();

    fn open_connection(&mut self, _: &ConnectionInfo) {}

    fn handle_request(
        &mut self,
        (): &mut (),
        request: &Request<'_>,
        responder: &mut dyn Responder,
    ) {
        responder.respond(
            request.id,
            &ResponseHead::new(StatusCode::NO_CONTENT, [], None),
            &[],
        );
    }

    fn handle_message(&mut self, (): (), _: &mut dyn Responder) {}
}

#[test]
fn waiting_connection_is_accepted_once_descriptors_are_free() {
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: Some(1000),
            ..getrlimit(Resource::Nofile)
        },
    )
    .unwrap();
    assert_eq!(Limits::default().max_connections, 744);
    let cleartext_address = Some(SocketAddr::from(([127, 0, 0, 1], 0)));
    let server = Server::start(
        ServerConfig {
            cleartext_address,
            ..ServerConfig::default()
        },
        |_, _| NoContent,
    )
    .unwrap();
    let mut socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    let duplicates: Vec<_> = std::iter::from_fn(|| socket.try_clone().ok()).collect();

    socket
        .connect(&server.cleartext_address().unwrap().into())
        .unwrap();
    socket.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    socket
        .set_read_timeout(Some(Duration::from_millis(300)))
        .unwrap();
    assert_eq!(
        socket.read(&mut [0]).unwrap_err().kind(),
        std::io::ErrorKind::WouldBlock
    );

    drop(duplicates);
    socket
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    assert!(
        std::io::read_to_string(socket)
            .unwrap()
            .starts_with("HTTP/1.1 204")
    );
}
