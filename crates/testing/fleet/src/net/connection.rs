//! One TCP connection, with its TLS session and HTTP client.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use mio::net::TcpStream;
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};

use super::http1::Http1Client;
use super::http2::Http2Client;
use super::message::{ExchangeHandler, ExchangeId};
use super::tls::{TlsConfigs, TlsSession};
use super::{PoolId, PoolOptions};
use crate::HttpVersion;
use crate::site::Site;

/// A connection in any state. Cleartext writes before the TCP handshake completes simply block.
pub struct Connection {
    pub socket: TcpStream,
    pub pool: PoolId,
    pub client: Client,
    /// Whether the connection is in the list of those with new output.
    pub is_dirty: bool,
    /// When deferred output must be written.
    pub write_deadline_us: Option<u64>,
    /// Whether a timer will resume reading.
    pub is_throttled: bool,
    pub last_read_us: u64,
    /// Whether the server has closed its side, so that a short read is not the last.
    pub is_read_closed: bool,
    tls: Option<TlsSession>,
    window_bytes: u32,
    /// The start of a TLS record that has not fully arrived.
    unread: Vec<u8>,
    /// Bytes that the socket has not taken yet.
    unsent: Vec<u8>,
}

/// The HTTP state of a connection.
pub enum Client {
    Handshaking,
    Http1(Http1Client),
    Http2(Box<Http2Client>),
}

/// The result of one read.
pub enum ReadOutcome {
    /// This many bytes were consumed. `is_drained` is true if the socket has no more.
    Data { length: usize, is_drained: bool },
    /// The server closed the connection.
    Closed,
}

impl Connection {
    /// Starts to connect to `site`.
    pub fn open(
        site: &Site,
        pool: PoolId,
        options: &PoolOptions,
        source: Option<IpAddr>,
    ) -> io::Result<Self> {
        let address = site
            .address
            .ok_or_else(|| io::Error::other("the host name does not resolve"))?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        if let Some(size) = options.receive_buffer_bytes {
            socket.set_recv_buffer_size(size as usize)?;
        }
        if let Some(source) = source {
            socket.bind(&SocketAddr::new(source, 0).into())?;
        }
        match socket.connect(&address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => {
                return Err(error);
            }
            _ => {}
        }
        let client = if site.is_tls {
            Client::Handshaking
        } else {
            Client::new(options.version, options.window_bytes)
        };
        Ok(Self {
            socket: TcpStream::from_std(socket.into()),
            pool,
            client,
            is_dirty: false,
            write_deadline_us: None,
            is_throttled: false,
            last_read_us: 0,
            is_read_closed: false,
            tls: None,
            window_bytes: options.window_bytes,
            unread: Vec::new(),
            unsent: Vec::new(),
        })
    }

    /// Whether TLS is waiting for the TCP handshake. A refused connection thus costs no key generation.
    pub fn is_tls_pending(&self) -> bool {
        self.tls.is_none() && matches!(self.client, Client::Handshaking)
    }

    /// Queues the ClientHello.
    pub fn start_tls(
        &mut self,
        site: &Site,
        version: HttpVersion,
        configs: &TlsConfigs,
    ) -> io::Result<()> {
        let session = self
            .tls
            .insert(configs.create_session(&site.host, version)?);
        session.process_records(&mut [], &[], &mut self.unsent, |_| Ok(()))?;
        Ok(())
    }

    /// Reads at most `limit` bytes through `buffer`, and passes the responses in them to `handler`.
    pub fn read_input(
        &mut self,
        buffer: &mut [u8],
        limit: usize,
        handler: &mut impl ExchangeHandler,
    ) -> io::Result<ReadOutcome> {
        let start = self.unread.len();
        let limit = limit.min(buffer.len() - start);
        let length = match self.socket.read(&mut buffer[start..start + limit]) {
            Ok(0) => return Ok(ReadOutcome::Closed),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Ok(ReadOutcome::Data {
                    length: 0,
                    is_drained: true,
                });
            }
            Err(error) => return Err(error),
        };
        let outcome = ReadOutcome::Data {
            length,
            is_drained: length < limit && !self.is_read_closed,
        };
        let mut input = &mut buffer[..start + length];
        let Some(tls) = &mut self.tls else {
            return self.client.handle_input(input, handler).map(|()| outcome);
        };
        input[..start].copy_from_slice(&self.unread);
        loop {
            let consumed = tls.process_records(input, &[], &mut self.unsent, |bytes| {
                self.client.handle_input(bytes, handler)
            })?;
            input = &mut input[consumed..];
            match (&self.client, tls.get_http_version()) {
                (Client::Handshaking, Some(version)) => {
                    self.client = Client::new(version, self.window_bytes)
                }
                _ => break,
            }
        }
        self.unread = input.to_vec();
        Ok(if tls.is_closed {
            ReadOutcome::Closed
        } else {
            outcome
        })
    }

    /// Whether there are bytes to write.
    pub fn has_output(&mut self) -> bool {
        !self.unsent.is_empty()
            || self
                .client
                .get_output()
                .is_some_and(|output| !output.is_empty())
    }

    /// Whether more requests are likely to follow at once, and nothing in the output is urgent.
    pub fn can_defer_output(&self, is_shared: bool) -> bool {
        matches!(&self.client, Client::Http2(client)
            if self.unsent.is_empty() && !client.is_output_urgent && (is_shared || client.is_receiving()))
    }

    /// Encrypts the client's output, and writes as much as the socket takes.
    pub fn write_output(&mut self) -> io::Result<()> {
        self.write_deadline_us = None;
        if let Client::Http2(client) = &mut self.client {
            client.is_output_urgent = false;
        }
        if let Some(output) = self.client.get_output().filter(|output| !output.is_empty()) {
            if let Some(tls) = &mut self.tls {
                let consumed =
                    tls.process_records(&mut self.unread, output, &mut self.unsent, |_| Ok(()))?;
                self.unread.drain(..consumed);
            } else {
                self.unsent.extend_from_slice(output);
            }
            output.clear();
        }
        while !self.unsent.is_empty() {
            match self.socket.write(&self.unsent) {
                Ok(length) => drop(self.unsent.drain(..length)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Closes the connection with a TCP reset.
    pub fn reset_socket(self) {
        // If this fails, the socket is already disconnected.
        let _ = SockRef::from(&self.socket).set_linger(Some(Duration::ZERO));
    }
}

impl Client {
    fn new(version: HttpVersion, window_bytes: u32) -> Self {
        match version {
            HttpVersion::Http2 => Self::Http2(Box::new(Http2Client::new(window_bytes))),
            HttpVersion::Auto | HttpVersion::Http1 => Self::Http1(Http1Client::default()),
        }
    }

    /// Queues a request if there is capacity, and returns its stream identifier.
    pub fn send_request(
        &mut self,
        site: &Site,
        id: ExchangeId,
        handler: &mut impl ExchangeHandler,
    ) -> Option<u32> {
        match self {
            Self::Http1(client) if client.has_capacity() => {
                client.send_request(site, id, handler);
                Some(0)
            }
            Self::Http2(client) if client.has_capacity() => {
                Some(client.send_request(site, id, handler))
            }
            _ => None,
        }
    }

    /// Abandons a request in flight.
    pub fn cancel_request(&mut self, stream_id: u32) {
        match self {
            Self::Handshaking => {}
            Self::Http1(client) => client.cancel_request(),
            Self::Http2(client) => client.cancel_stream(stream_id),
        }
    }

    /// Whether the connection is idle and cannot be used again.
    pub fn is_finished(&self) -> bool {
        match self {
            Self::Handshaking => false,
            Self::Http1(client) => client.is_finished(),
            Self::Http2(client) => client.is_finished(),
        }
    }

    /// Ends every exchange in flight. `is_clean` is false if the connection ended with an error.
    pub fn handle_close(&mut self, is_clean: bool, handler: &mut impl ExchangeHandler) {
        match self {
            Self::Handshaking => {}
            Self::Http1(client) => client.handle_close(is_clean, handler),
            Self::Http2(client) => client.handle_close(handler),
        }
    }

    fn handle_input(&mut self, input: &[u8], handler: &mut impl ExchangeHandler) -> io::Result<()> {
        match self {
            Self::Handshaking => Err(io::Error::other(
                "the server sent data during the TLS handshake",
            )),
            Self::Http1(client) => client.handle_input(input, handler),
            Self::Http2(client) => client.handle_input(input, handler),
        }
    }

    fn get_output(&mut self) -> Option<&mut Vec<u8>> {
        match self {
            Self::Handshaking => None,
            Self::Http1(client) => Some(&mut client.output),
            Self::Http2(client) => Some(&mut client.output),
        }
    }
}
