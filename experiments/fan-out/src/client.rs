//! A minimal HTTP/2 client. Like a browser, it sends each request in its own write.

use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rustls::pki_types::CertificateDer;

use crate::Arguments;
use crate::server::{AUDIO, PLAYLIST};

pub static RESPONSE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The rendition of each of 20 viewers.
const RENDITIONS: [usize; 20] = [0, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 5, 5, 5];

struct Viewer {
    socket: TcpStream,
    tls: rustls::ClientConnection,
    /// The stream and the object of each open request.
    requests: [(u32, usize); 4],
    next_stream: u32,
    partial_frame: Vec<u8>,
}

pub fn run_viewers(
    arguments: &Arguments,
    address: SocketAddr,
    certificate: CertificateDer<'static>,
) {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_root_certificates(roots)
    .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    let (config, mut poll) = (Arc::new(config), Poll::new().unwrap());
    let blocks: Vec<_> = (0..=PLAYLIST)
        .map(|object| encode_request(object, arguments.query_length))
        .collect();
    let mut viewers = Vec::new();
    for index in 0..arguments.viewers / arguments.client_cpus.len() {
        let mut viewer = Viewer {
            socket: TcpStream::connect(address).unwrap(),
            tls: rustls::ClientConnection::new(config.clone(), "localhost".try_into().unwrap())
                .unwrap(),
            requests: [PLAYLIST, PLAYLIST, AUDIO, RENDITIONS[index % 20]].map(|object| (0, object)),
            next_stream: 1,
            partial_frame: Vec::new(),
        };
        viewer.socket.set_nodelay(true).unwrap();
        poll.registry()
            .register(
                &mut viewer.socket,
                Token(index),
                Interest::READABLE | Interest::WRITABLE,
            )
            .unwrap();
        viewer
            .tls
            .writer()
            .write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
            .unwrap();
        // SETTINGS and WINDOW_UPDATE open both windows to 1 GiB.
        viewer.queue_frame(4, 0, 0, &[0, 4, 64, 0, 0, 0]);
        viewer.queue_frame(8, 0, 0, &[64, 0, 0, 0]);
        (0..4).for_each(|position| viewer.queue_request(position, &blocks));
        viewers.push(viewer);
    }
    let (mut events, mut ciphertext, mut plaintext) =
        (Events::with_capacity(256), vec![0; 1 << 18], Vec::new());
    loop {
        poll.poll(&mut events, None).unwrap();
        for event in &events {
            let viewer = &mut viewers[event.token().0];
            while let Ok(count @ 1..) = viewer.socket.read(&mut ciphertext) {
                viewer.decrypt_records(&ciphertext[..count], &mut plaintext);
                viewer.handle_frames(&plaintext, &blocks);
            }
            viewer.flush();
        }
    }
}

impl Viewer {
    fn decrypt_records(&mut self, mut ciphertext: &[u8], plaintext: &mut Vec<u8>) {
        self.partial_frame.clone_into(plaintext);
        while !ciphertext.is_empty() {
            self.tls.read_tls(&mut ciphertext).unwrap();
            self.tls.process_new_packets().unwrap();
            assert_eq!(
                self.tls.reader().read_to_end(plaintext).unwrap_err().kind(),
                ErrorKind::WouldBlock
            );
        }
    }

    fn handle_frames(&mut self, mut input: &[u8], blocks: &[Vec<u8>]) {
        while let Some(&[_, high, low, kind, flags, ref stream @ ..]) = input.first_chunk::<9>()
            && input
                .split_off(..9 + usize::from(u16::from_be_bytes([high, low])))
                .is_some()
        {
            // DATA with END_STREAM.
            if (kind, flags) == (0, 1) {
                let position = self
                    .requests
                    .iter()
                    .position(|request| request.0 == u32::from_be_bytes(*stream));
                RESPONSE_COUNT.fetch_add(1, Ordering::Relaxed);
                self.queue_request(position.unwrap(), blocks);
                self.flush();
            }
        }
        self.partial_frame = input.to_vec();
    }

    fn queue_request(&mut self, position: usize, blocks: &[Vec<u8>]) {
        self.requests[position].0 = self.next_stream;
        self.queue_frame(1, 5, self.next_stream, &blocks[self.requests[position].1]);
        self.next_stream += 2;
    }

    fn queue_frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        self.tls
            .writer()
            .write_all(&[&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat())
            .unwrap();
    }

    fn flush(&mut self) {
        while self.tls.wants_write() && self.tls.write_tls(&mut self.socket).is_ok() {}
    }
}

fn encode_request(object: usize, query_length: usize) -> Vec<u8> {
    let alphabet = ('a'..='z').chain('A'..='Z').chain('0'..='9');
    let query: String = alphabet.cycle().step_by(23).take(query_length).collect();
    let mut path = Vec::new();
    httlib_huffman::encode(format!("/{object}?{query}").as_bytes(), &mut path).unwrap();
    let length = match path.len().checked_sub(127) {
        None => vec![0x80 | path.len() as u8],
        Some(rest) => vec![0xff, 0x80 | rest as u8, (rest >> 7) as u8],
    };
    [vec![0x82, 0x87, 0x04], length, path].concat()
}
