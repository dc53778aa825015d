//! One client connection: joins its socket, its TLS state and its HTTP session.

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr};
use std::time::{Duration, Instant};

use mio::net::TcpStream;

use crate::burst::{BurstSizer, BurstSocket};
use crate::exchange::MIN_PROGRESS_BYTES;
use crate::proxy_protocol::ProxyHeader;
use crate::scheduler::LARGE_WRITE_BYTES;
use crate::session::{MAX_HEAD_BYTES, Session, SessionContext, SlowReader};
use crate::socket_progress::SocketProgress;
use crate::tls::{Alert, Handshake, HandshakeConfigs, KeyState, PeerState, RecordLayer, TlsError};
use crate::writer::{WriteBuffers, Writer};
use crate::{Limits, http1, http2};

/// Holds a partial TLS record and at least as many new bytes. It bounds the work of one read.
const READ_BUFFER_BYTES: usize = 36 * 1024;
/// A connection yields to the others after writing this much.
const MAX_FLUSH_BYTES: usize = 1024 * 1024;
/// After our FIN, the connection stays open until the client has been silent for this time. Closing
/// earlier could send a TCP reset, which discards responses that the client has yet to read.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LINGER_BYTES: usize = 1024 * 1024;

pub struct Connection {
    pub session: Session,
    pub socket: TcpStream,
    security: Security,
    writer: Writer,
    burst_sizer: BurstSizer,
    /// The start of an incomplete TLS record, or unprocessed handshake records.
    unread_ciphertext: Vec<u8>,
    /// The start of an incomplete frame or request head, or pipelined requests.
    unread_plaintext: Vec<u8>,
    /// The socket may hold data. Readiness is edge-triggered, so only a short read clears this.
    is_readable: bool,
    /// The client has closed its side, so a short read does not show that the socket is drained.
    has_pending_eof: bool,
    /// How the client has ended its input. It may still read.
    input_end: Option<CloseReason>,
    has_socket_error: bool,
    /// The input begins with a header of the PROXY protocol, which has not been read yet.
    pub awaits_proxy_header: bool,
    /// The client's address in that header.
    pub proxied_address: Option<Box<SocketAddr>>,
    timers: Timers,
}

/// The buffers that all connections of a thread share.
pub struct Buffers {
    pub context: SessionContext,
    pub write: WriteBuffers,
    received: Box<[u8]>,
    plaintext: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The client closed or reset the connection, or it timed out.
    Ended,
    /// The client ended the TLS session.
    CloseNotify,
    TlsError,
    SlowReader,
}

enum Security {
    Cleartext,
    Handshaking(Box<Handshake>),
    Established(RecordLayer),
    /// All output is encoded, and input is discarded.
    Closing {
        is_fin_sent: bool,
        discarded_bytes: usize,
    },
}

/// The time spent in each state that has a timeout. Counting intervals, instead of comparing with
/// the clock, keeps a pause of the server from disconnecting its clients.
#[derive(Default)]
struct Timers {
    idle: Duration,
    incomplete_input: Duration,
    blocked: Duration,
    /// What the client had acknowledged when that last counted as progress.
    acknowledged_bytes: u64,
}

impl Default for Buffers {
    fn default() -> Self {
        Self {
            context: SessionContext::default(),
            write: WriteBuffers::default(),
            received: vec![0; READ_BUFFER_BYTES].into(),
            plaintext: Vec::new(),
        }
    }
}

impl Connection {
    pub fn new(socket: TcpStream, is_tls: bool) -> Self {
        Self {
            session: Session::Undetected,
            socket,
            security: if is_tls {
                Security::Handshaking(Box::default())
            } else {
                Security::Cleartext
            },
            writer: Writer::default(),
            burst_sizer: BurstSizer::new(Instant::now()),
            unread_ciphertext: Vec::new(),
            unread_plaintext: Vec::new(),
            is_readable: false,
            has_pending_eof: false,
            input_end: None,
            has_socket_error: false,
            awaits_proxy_header: false,
            proxied_address: None,
            timers: Timers::default(),
        }
    }

    pub fn is_handshaking(&self) -> bool {
        matches!(self.security, Security::Handshaking(_))
    }

    /// Whether no TLS work has been spent on this connection yet.
    pub fn awaits_client_hello(&self) -> bool {
        matches!(&self.security, Security::Handshaking(handshake) if !handshake.has_started())
    }

    /// Whether part of a response is waiting for the socket or for flow control.
    pub fn has_unsent_body(&self) -> bool {
        !self.writer.is_empty() || self.session.has_unsent_body()
    }

    pub fn count_document_bytes(&self) -> usize {
        self.writer.count_document_bytes() + self.session.count_document_bytes()
    }

    /// Resets the responses that hold a revoked chunk, and returns their number. Fails if such a chunk
    /// is framed already.
    pub fn reset_revoked_responses(&mut self) -> Result<u64, CloseReason> {
        if self.writer.has_revoked_chunk() {
            return Err(CloseReason::SlowReader);
        }
        let mut count = 0;
        (self.session).visit_exchanges(|exchange| count += u64::from(exchange.reset_if_revoked()));
        Ok(count)
    }

    pub fn is_half_closed(&self) -> bool {
        self.input_end.is_some()
    }

    /// Whether output is waiting for space in the socket.
    pub fn is_blocked(&self) -> bool {
        self.writer.is_blocked
    }

    /// Prefetches what a turn needs of the state that is stored outside this structure.
    pub fn prefetch_state(&mut self) {
        if let Session::Http2(session) = &mut self.session {
            session.prefetch_state(self.is_readable);
        }
        if let Security::Established(record_layer) = &self.security {
            record_layer.prefetch_keys(self.is_readable);
        }
    }

    /// Prefetches only what a response needs until its turn.
    pub fn prefetch_exchanges(&mut self) {
        if let Session::Http2(session) = &mut self.session {
            session.prefetch_state(false);
        }
    }

    /// Records the socket's readiness. Returns whether the connection now has work to do.
    pub fn handle_event(&mut self, event: &mio::event::Event) -> bool {
        self.has_socket_error |= event.is_error();
        self.has_pending_eof |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.has_pending_eof;
        let is_unblocked = event.is_writable() && std::mem::take(&mut self.writer.is_blocked);
        self.is_readable || is_unblocked
    }

    /// Whether [`Connection::receive`] could make progress without a new event.
    pub fn has_unread_input(&self) -> bool {
        self.is_readable && self.input_end.is_none() && self.unread_plaintext.len() < MAX_HEAD_BYTES
    }

    /// Whether input is waiting for the current HTTP/1.1 response to end.
    pub fn has_pipelined_input(&self) -> bool {
        !self.unread_plaintext.is_empty()
            && matches!(&self.session, Session::Http1(session) if !session.is_idle())
    }

    /// Reads and answers handshake records. Once the handshake is complete, returns whether it
    /// resumed a session.
    pub fn advance_handshake(
        &mut self,
        configs: &HandshakeConfigs,
        buffers: &mut Buffers,
    ) -> Result<Option<bool>, CloseReason> {
        if self.has_pending_eof && self.awaits_client_hello()
            || matches!(self.session, Session::Closed)
        {
            return Err(CloseReason::Ended);
        }
        // Half of the buffer, so that the records after the handshake fit in it later.
        let count = self.read_socket(&mut buffers.received[..READ_BUFFER_BYTES / 2])?;
        self.unread_ciphertext
            .extend_from_slice(&buffers.received[..count]);
        let Security::Handshaking(handshake) = &mut self.security else {
            return Ok(None);
        };
        let outcome = handshake.advance(
            configs,
            &mut self.unread_ciphertext,
            &mut self.writer.encoded,
        );
        let Ok(Some(record_layer)) = outcome else {
            self.writer
                .write_encoded(&mut self.socket, &mut buffers.write)?;
            return Ok(outcome.map(|_| None)?);
        };
        self.session = if record_layer.is_http2 {
            Session::Http2(http2::Session::default())
        } else {
            Session::Http1(http1::Session::default())
        };
        let is_resumed = record_layer.is_resumed;
        self.security = Security::Established(record_layer);
        self.timers = Timers::default();
        Ok(Some(is_resumed))
    }

    /// Reads from the socket at most once, and passes all buffered input to the session.
    /// `buffers.context` may hold requests even if the result is an error.
    pub fn receive(&mut self, buffers: &mut Buffers) -> Result<(), CloseReason> {
        let Buffers {
            context,
            received,
            plaintext,
            ..
        } = buffers;
        if let Session::Http2(session) = &self.session
            && self.is_readable
        {
            session.prefetch_decoder();
        }
        let start = self.unread_ciphertext.len();
        received[..start].copy_from_slice(&self.unread_ciphertext);
        // Input that was buffered before the end of the stream still counts.
        let read_result = self.read_socket(&mut received[start..]);
        let count = read_result.unwrap_or(0);
        let mut input = &mut received[..start + count];
        self.unread_plaintext.clone_into(plaintext);
        let mut peer_state = PeerState::Open;
        match &mut self.security {
            Security::Established(record_layer) => {
                peer_state = record_layer.open_records(&mut input, plaintext)?;
                self.unread_ciphertext = input.to_vec();
            }
            Security::Cleartext => plaintext.extend_from_slice(input),
            Security::Closing {
                discarded_bytes, ..
            } if *discarded_bytes < MAX_LINGER_BYTES => {
                *discarded_bytes += count;
                if count > 0 {
                    self.timers.idle = Duration::ZERO;
                }
            }
            Security::Closing { .. } | Security::Handshaking(_) => return Err(CloseReason::Ended),
        }
        let consumed_bytes = self.session.receive(plaintext, context);
        self.unread_plaintext = plaintext[consumed_bytes..].to_vec();
        if context.requests.len() > 0 {
            self.timers.idle = Duration::ZERO;
            self.timers.incomplete_input = Duration::ZERO;
        }
        if peer_state != PeerState::Open {
            self.input_end = Some(CloseReason::CloseNotify);
            self.unread_ciphertext = Vec::new();
        }
        self.input_end = self.input_end.or(read_result.err());
        Ok(())
    }

    /// Fails once the input has ended and the client can expect no further response. An HTTP/1.1
    /// client may close its side after its last request (RFC 9112, section 9.6).
    pub fn check_input_end(&self, has_pipelined_input: bool) -> Result<(), CloseReason> {
        let expects_response = !self.has_socket_error
            && !matches!(self.session, Session::Http2(_))
            && (has_pipelined_input || !self.session.is_idle() || !self.writer.is_empty());
        self.input_end
            .filter(|_| !expects_response)
            .map_or(Ok(()), Err)
    }

    /// Writes ready output. Returns true if it stopped only to yield to other connections.
    pub fn flush(&mut self, buffers: &mut Buffers) -> Result<bool, CloseReason> {
        let sent_bytes_before = buffers.write.sent_bytes;
        let (mut has_more_output, mut sent_bytes) = (true, 0);
        while has_more_output && !self.writer.is_blocked {
            has_more_output = self.write_batch(buffers, sent_bytes)?;
            sent_bytes = (buffers.write.sent_bytes - sent_bytes_before) as usize;
            self.writer.record_burst(sent_bytes);
            if sent_bytes > 0 {
                self.timers.blocked = Duration::ZERO;
            }
            if sent_bytes >= MAX_FLUSH_BYTES {
                return Ok(true);
            }
        }
        if matches!(self.session, Session::Closed) && self.writer.is_empty() {
            self.shut_down(buffers)?;
        }
        Ok(false)
    }

    /// Advances the timeouts by `elapsed`. Returns whether that produced output.
    pub fn advance_time(
        &mut self,
        elapsed: Duration,
        limits: &Limits,
        context: &mut SessionContext,
    ) -> Result<bool, CloseReason> {
        // Its ClientHello waits for this server, and the client decides for how long.
        if self.awaits_client_hello() && self.is_readable {
            return match self.has_pending_eof {
                true => Err(CloseReason::Ended),
                false => Ok(false),
            };
        }
        let is_closing = matches!(self.security, Security::Closing { .. });
        let is_idle = self.session.is_idle() && self.writer.is_empty();
        let has_partial_input =
            !self.unread_ciphertext.is_empty() || !self.unread_plaintext.is_empty();
        let awaits_input = self.is_handshaking()
            || self.awaits_proxy_header
            || (is_idle && has_partial_input)
            || self.session.has_partial_head();
        // A full socket reports space only after the client has read much more than the minimum.
        if self.writer.is_blocked
            && let Some(progress) = SocketProgress::read_from(&self.socket)
            && progress.acknowledged_bytes
                >= self.timers.acknowledged_bytes + MIN_PROGRESS_BYTES as u64
        {
            self.timers.acknowledged_bytes = progress.acknowledged_bytes;
            self.timers.blocked = Duration::ZERO;
            self.session.record_progress();
        }
        let advance_timer = |timer: &mut Duration, is_running: bool| {
            *timer = if is_running {
                *timer + elapsed
            } else {
                Duration::ZERO
            };
            *timer
        };
        if advance_timer(
            &mut self.timers.blocked,
            self.writer.is_blocked || is_closing,
        ) > limits.send_timeout
        {
            return Err(CloseReason::SlowReader);
        }
        let idle_time = advance_timer(&mut self.timers.idle, is_idle);
        if advance_timer(&mut self.timers.incomplete_input, awaits_input) > limits.request_timeout
            || (is_closing && idle_time >= LINGER_TIMEOUT)
        {
            return Err(CloseReason::Ended);
        }
        let is_expired = idle_time > limits.idle_timeout;
        if is_expired {
            self.session.start_drain();
        }
        self.session.advance_time(elapsed, limits, context)?;
        Ok(is_expired || self.session.has_control_output())
    }

    /// Tells the client why the connection closes, as far as that is possible without waiting.
    pub fn announce_close(
        &mut self,
        reason: CloseReason,
        buffers: &mut Buffers,
    ) -> Result<(), CloseReason> {
        let alert = match reason {
            CloseReason::Ended => return Ok(()),
            // A reset frees the kernel's send buffer at once. Without one it times out.
            CloseReason::SlowReader => {
                return Ok(socket2::SockRef::from(&self.socket).set_linger(Some(Duration::ZERO))?);
            }
            CloseReason::CloseNotify => Alert::CLOSE_NOTIFY,
            // One alert for every invalid record, so that it reveals nothing about the plaintext.
            CloseReason::TlsError => Alert::BAD_RECORD_MAC,
        };
        if let Security::Established(record_layer) = &mut self.security
            && self.writer.is_empty()
        {
            record_layer.seal_alert(alert, &mut self.writer.encoded)?;
            self.writer
                .write_encoded(&mut self.socket, &mut buffers.write)?;
        }
        Ok(())
    }

    /// Returns the number of bytes read, which is 0 if none are available.
    fn read_socket(&mut self, buffer: &mut [u8]) -> Result<usize, CloseReason> {
        if !self.has_unread_input()
            || (self.awaits_proxy_header && !self.read_proxy_header(buffer)?)
        {
            return Ok(0);
        }
        let count = match self.socket.read(buffer) {
            Ok(0) => return Err(CloseReason::Ended),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            other => other.inspect_err(|_| self.has_socket_error = true)?,
        };
        self.is_readable = count == buffer.len() || (self.has_pending_eof && count > 0);
        Ok(count)
    }

    /// Removes the header from the socket, and returns true, once all of it has arrived.
    #[cold]
    fn read_proxy_header(&mut self, buffer: &mut [u8]) -> Result<bool, CloseReason> {
        let count = match self.socket.peek(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            other => other?,
        };
        match ProxyHeader::parse(&buffer[..count]) {
            ProxyHeader::Complete { length, source } => {
                self.socket.read_exact(&mut buffer[..length])?;
                (self.awaits_proxy_header, self.proxied_address) = (false, source.map(Box::new));
                Ok(true)
            }
            ProxyHeader::Incomplete if count < buffer.len() && !self.has_pending_eof => {
                self.is_readable = false;
                Ok(false)
            }
            _ => Err(CloseReason::Ended),
        }
    }

    /// Returns whether more output may be ready.
    fn write_batch(
        &mut self,
        buffers: &mut Buffers,
        burst_bytes: usize,
    ) -> Result<bool, CloseReason> {
        let mut record_layer = match &mut self.security {
            Security::Established(record_layer) => Some(record_layer),
            _ => None,
        };
        if let Some(record_layer) = &mut record_layer {
            let key_state = record_layer.update_key_if_due(&mut self.writer.encoded)?;
            if key_state == KeyState::Expiring {
                self.session.start_drain();
            }
        }
        let batch = &mut buffers.write.batch;
        let target_length = self.writer.start_batch(batch, burst_bytes);
        if batch.len() < target_length {
            self.session
                .write_output(batch, target_length, &mut buffers.context);
        }
        let is_full = batch.len() >= target_length;
        if burst_bytes == 0
            && batch.len() as u64 >= LARGE_WRITE_BYTES
            && matches!(self.session, Session::Http2(_))
            && self.burst_sizer.has_small_segments()
        {
            // A player's next requests arrive in several packets while this write is in transit. After an
            // idle interval, Linux would acknowledge each by itself. See `journal/request-path.md`.
            socket2::SockRef::from(&self.socket).set_tcp_quickack(false)?;
        }
        let mut socket = BurstSocket {
            socket: &mut self.socket,
            sizer: &mut self.burst_sizer,
        };
        if batch.is_empty() {
            self.writer.write_encoded(&mut socket, &mut buffers.write)?;
        } else {
            self.writer
                .write_batch(&mut socket, record_layer, &mut buffers.write)?;
        }
        Ok(is_full)
    }

    /// Sends close_notify and then FIN, each once.
    fn shut_down(&mut self, buffers: &mut Buffers) -> Result<(), CloseReason> {
        match &mut self.security {
            Security::Closing {
                is_fin_sent: true, ..
            } => return Ok(()),
            Security::Handshaking(_) => return Err(CloseReason::Ended),
            Security::Established(record_layer) => {
                record_layer.seal_alert(Alert::CLOSE_NOTIFY, &mut self.writer.encoded)?
            }
            Security::Cleartext | Security::Closing { .. } => {}
        }
        self.writer
            .write_encoded(&mut self.socket, &mut buffers.write)?;
        let is_fin_sent = self.writer.is_empty();
        if is_fin_sent {
            self.socket.shutdown(Shutdown::Write)?;
        }
        self.security = Security::Closing {
            is_fin_sent,
            discarded_bytes: 0,
        };
        self.unread_ciphertext = Vec::new();
        self.unread_plaintext = Vec::new();
        self.timers = Timers::default();
        Ok(())
    }
}

impl From<io::Error> for CloseReason {
    fn from(_: io::Error) -> Self {
        Self::Ended
    }
}

impl From<TlsError> for CloseReason {
    fn from(_: TlsError) -> Self {
        Self::TlsError
    }
}

impl From<SlowReader> for CloseReason {
    fn from(_: SlowReader) -> Self {
        Self::SlowReader
    }
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, SockRef, Socket, Type};

    use super::*;
    use crate::{ResponseHead, StatusCode};

    #[test]
    fn large_http2_write_delays_the_next_acknowledgements() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        for (body_bytes, expects_delay) in [(1000, false), (20_000, true)] {
            let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (socket, _) = listener.accept().unwrap();
            let mut connection = Connection::new(TcpStream::from_std(socket), false);
            let mut buffers = Buffers::default();
            let settings = [0, 0, 0, 4, 0, 0, 0, 0, 0];
            let request = [0, 0, 3, 1, 5, 0, 0, 0, 1, 0x82, 0x86, 0x84];
            let input = [http2::PREFACE, &settings, &request].concat();
            connection.session.receive(&input, &mut buffers.context);
            let exchange = connection.session.get_exchange_mut(1).unwrap();
            exchange.start(&ResponseHead::new(StatusCode::OK, [], None));
            exchange.push_chunk(&bytes::Bytes::from(vec![0; body_bytes]).into());
            connection.flush(&mut buffers).unwrap();
            let is_immediate = SockRef::from(&connection.socket).tcp_quickack().unwrap();
            assert_eq!(!is_immediate, expects_delay, "body_bytes: {body_bytes}");
        }
    }

    #[test]
    fn reading_from_a_full_socket_counts_as_progress() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        client.set_recv_buffer_size(4096).unwrap();
        client
            .connect(&listener.local_addr().unwrap().into())
            .unwrap();
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        SockRef::from(&socket)
            .set_send_buffer_size(200_000)
            .unwrap();
        let mut connection = Connection::new(TcpStream::from_std(socket), false);
        let (mut buffers, limits) = (Buffers::default(), Limits::default());
        connection
            .session
            .receive(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n", &mut buffers.context);
        let exchange = connection.session.get_exchange_mut(1).unwrap();
        exchange.start(&ResponseHead::new(StatusCode::OK, [], None));
        exchange.push_chunk(&bytes::Bytes::from(vec![0; 4 << 20]).into());
        while connection.flush(&mut buffers).unwrap() {}

        let mut advance_time =
            || connection.advance_time(limits.send_timeout, &limits, &mut buffers.context);
        for _ in 0..3 {
            client.read_exact(&mut [0; 3 * MIN_PROGRESS_BYTES]).unwrap();
            assert_eq!(advance_time(), Ok(false));
        }
        assert_eq!(advance_time(), Err(CloseReason::SlowReader));
    }
}
