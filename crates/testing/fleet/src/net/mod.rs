//! The sockets of one thread: connection pools, link rates and coalesced writes.

mod certificates;
mod connection;
mod hpack;
mod http1;
mod http2;
mod message;
mod streams;
#[cfg(test)]
mod tests;
mod tls;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

use crate::HttpVersion;
use crate::site::Site;
use connection::{Client, Connection, ReadOutcome};
pub use message::{Ending, ExchangeHandler, ExchangeId, RequestHead, ResponseHead};
pub use tls::TlsConfigs;

/// Fits the L2 cache, so that decryption and verification read what the kernel just wrote.
const READ_BUFFER_BYTES: usize = 256 * 1024;
/// The longest time that requests wait to share a write with later ones.
const WRITE_DELAY_US: u64 = 5_000;
/// A limited link is read in slices of this duration.
const READ_SLICE_US: u64 = 20_000;

/// Identifies a pool.
pub type PoolId = usize;
type ConnectionId = usize;

/// How the connections of a pool behave.
#[derive(Clone, Copy)]
pub struct PoolOptions {
    pub version: HttpVersion,
    /// The HTTP/2 flow-control window.
    pub window_bytes: u32,
    /// SO_RCVBUF. The default is the kernel's automatic tuning.
    pub receive_buffer_bytes: Option<u32>,
    /// Whether several players use the pool.
    pub is_shared: bool,
}

/// Something that the caller should know and that belongs to no single exchange.
pub enum PoolEvent {
    /// A connection attempt began.
    Connecting(Rc<Site>),
    /// A connection failed.
    Failed(Rc<Site>, io::Error),
    /// Requests of a shared pool are waiting for the server's limit on concurrent streams.
    StreamLimit(Rc<Site>, usize),
}

/// The connections of one thread.
pub struct Network {
    /// Events since the caller last drained them.
    pub pool_events: Vec<PoolEvent>,
    poll: Poll,
    tls: TlsConfigs,
    source_addresses: VecDeque<IpAddr>,
    pools: Slab<Pool>,
    connections: Slab<Connection>,
    /// By exchange, its connection and stream, unless it is still in its pool's queue.
    streams: Vec<Option<(ConnectionId, u32)>>,
    read_buffer: Box<[u8]>,
    dirty: Vec<ConnectionId>,
    /// Deadlines of deferred writes, in ascending order.
    deferred_writes: VecDeque<(u64, ConnectionId)>,
    /// Ordered by due time, then by latest read, so that connections take turns on their link.
    throttled_reads: BinaryHeap<Reverse<(u64, u64, ConnectionId)>>,
}

/// The connections to one site of one player, or of several that share them: one for HTTP/2, or
/// one for each concurrent request for HTTP/1.1.
struct Pool {
    site: Rc<Site>,
    options: PoolOptions,
    connections: Vec<ConnectionId>,
    queue: VecDeque<ExchangeId>,
    /// The link's rate in bytes per second. At 0, nothing is read any more.
    read_rate: Option<u64>,
    next_read_us: u64,
}

impl Network {
    pub fn new(tls: TlsConfigs, source_addresses: &[IpAddr]) -> io::Result<Self> {
        Ok(Self {
            pool_events: Vec::new(),
            poll: Poll::new()?,
            tls,
            source_addresses: source_addresses.iter().copied().collect(),
            pools: Slab::new(),
            connections: Slab::new(),
            streams: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            dirty: Vec::new(),
            deferred_writes: VecDeque::new(),
            throttled_reads: BinaryHeap::new(),
        })
    }

    /// Creates a pool, which connects on its first request.
    pub fn create_pool(&mut self, site: Rc<Site>, options: PoolOptions) -> PoolId {
        let (connections, queue) = Default::default();
        self.pools.insert(Pool {
            site,
            options,
            connections,
            queue,
            read_rate: None,
            next_read_us: 0,
        })
    }

    /// Closes a pool that has no exchange in flight, with a TCP reset if `is_abrupt`.
    pub fn close_pool(&mut self, pool: PoolId, is_abrupt: bool) {
        for id in self.pools.remove(pool).connections {
            let connection = self.connections.remove(id);
            if is_abrupt {
                connection.reset_socket();
            }
        }
    }

    /// Returns when a pool was last read: 0 if never, and `None` if it has no connection.
    pub fn get_last_read_us(&self, pool: PoolId) -> Option<u64> {
        self.pools[pool]
            .connections
            .iter()
            .map(|&id| self.connections[id].last_read_us)
            .max()
    }

    /// Limits a pool's reading to `bytes_per_s`.
    pub fn set_read_rate(&mut self, pool: PoolId, bytes_per_s: Option<u64>) {
        self.pools[pool].read_rate = bytes_per_s;
    }

    /// Queues a request. [`Network::flush_output`] writes it.
    pub fn send_request(
        &mut self,
        pool: PoolId,
        id: ExchangeId,
        handler: &mut impl ExchangeHandler,
    ) {
        if self.streams.len() <= id {
            self.streams.resize(id + 1, None);
        }
        if !(self.pools[pool].queue.is_empty() && self.start_request(pool, id, handler)) {
            self.streams[id] = None;
            self.pools[pool].queue.push_back(id);
            self.dispatch_requests(pool, handler);
        }
    }

    /// Abandons a request that was sent to `pool` and has not ended.
    pub fn cancel_request(&mut self, pool: PoolId, id: ExchangeId) {
        match self.streams[id] {
            Some((connection, stream_id)) => {
                self.connections[connection]
                    .client
                    .cancel_request(stream_id);
                self.mark_dirty(connection);
            }
            None => self.pools[pool].queue.retain(|queued| *queued != id),
        }
    }

    /// Waits for sockets until `deadline_us`.
    pub fn wait_for_events(
        &mut self,
        events: &mut Events,
        now_us: u64,
        deadline_us: u64,
    ) -> io::Result<()> {
        let timeout_us = deadline_us.saturating_sub(now_us);
        // Every ready socket must fit, or a backlog would be hidden from the scheduling lag.
        if events.capacity() < self.connections.len() {
            *events = Events::with_capacity(2 * self.connections.len());
        }
        match self
            .poll
            .poll(events, Some(Duration::from_micros(timeout_us)))
        {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// Serves one ready socket.
    pub fn handle_event(&mut self, event: &Event, now_us: u64, handler: &mut impl ExchangeHandler) {
        let Token(id) = event.token();
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        connection.is_read_closed |= event.is_read_closed() || event.is_error();
        if connection.is_tls_pending() && event.is_writable() && !event.is_error() {
            let pool = &self.pools[connection.pool];
            if let Err(error) = connection.start_tls(&pool.site, pool.options.version, &self.tls) {
                return self.close_connection(id, Some(error), handler);
            }
        }
        let should_read =
            (event.is_readable() || connection.is_read_closed) && !connection.is_throttled;
        self.mark_dirty(id);
        if should_read {
            self.read_connection(id, now_us, handler);
        }
    }

    /// Returns the time of the next deferred write or throttled read.
    pub fn get_deadline_us(&self) -> u64 {
        let write_us = self
            .deferred_writes
            .front()
            .map_or(u64::MAX, |entry| entry.0);
        write_us.min(
            self.throttled_reads
                .peek()
                .map_or(u64::MAX, |entry| entry.0.0),
        )
    }

    /// Serves the next deferred write or throttled read.
    pub fn fire_timer(&mut self, now_us: u64, handler: &mut impl ExchangeHandler) {
        let due_us = self.get_deadline_us();
        if let Some((_, id)) = self.deferred_writes.pop_front_if(|entry| entry.0 == due_us) {
            if self
                .connections
                .get(id)
                .is_some_and(|connection| connection.write_deadline_us == Some(due_us))
            {
                self.write_connection(id, handler);
            }
        } else if let Some(Reverse((_, _, id))) = self.throttled_reads.pop()
            && let Some(connection) = self
                .connections
                .get_mut(id)
                .filter(|connection| connection.is_throttled)
        {
            connection.is_throttled = false;
            self.mark_dirty(id);
            self.read_connection(id, now_us, handler);
        }
    }

    /// Writes new output, or defers it briefly where more is about to follow.
    pub fn flush_output(&mut self, now_us: u64, handler: &mut impl ExchangeHandler) {
        while let Some(id) = self.dirty.pop() {
            let Some(connection) = self.connections.get_mut(id) else {
                continue;
            };
            connection.is_dirty = false;
            if connection.client.is_finished() {
                self.close_connection(id, None, handler);
            } else if !connection.can_defer_output(self.pools[connection.pool].options.is_shared) {
                self.write_connection(id, handler);
            } else if connection.write_deadline_us.is_none() && connection.has_output() {
                connection.write_deadline_us = Some(now_us + WRITE_DELAY_US);
                self.deferred_writes
                    .push_back((now_us + WRITE_DELAY_US, id));
            }
        }
    }

    fn read_connection(
        &mut self,
        id: ConnectionId,
        now_us: u64,
        handler: &mut impl ExchangeHandler,
    ) {
        let connection = &mut self.connections[id];
        let pool_id = connection.pool;
        let pool = &mut self.pools[pool_id];
        while pool.read_rate != Some(0) {
            if pool.next_read_us > now_us {
                connection.is_throttled = true;
                self.throttled_reads.push(Reverse((
                    pool.next_read_us,
                    connection.last_read_us,
                    id,
                )));
                break;
            }
            let limit = pool.read_rate.map_or(usize::MAX, |rate| {
                (rate * READ_SLICE_US / 1_000_000).max(512) as usize
            });
            match connection.read_input(&mut self.read_buffer, limit, handler) {
                Ok(ReadOutcome::Data { length, is_drained }) => {
                    pool.charge_link(length, now_us);
                    connection.last_read_us = now_us;
                    if is_drained {
                        break;
                    }
                }
                Ok(ReadOutcome::Closed) => return self.close_connection(id, None, handler),
                Err(error) => return self.close_connection(id, Some(error), handler),
            }
        }
        self.dispatch_requests(pool_id, handler);
    }

    fn write_connection(&mut self, id: ConnectionId, handler: &mut impl ExchangeHandler) {
        if let Err(error) = self.connections[id].write_output() {
            // Responses, such as a refusal or GOAWAY, may precede the reset in the socket's buffer.
            let _ = self.connections[id].read_input(&mut self.read_buffer, usize::MAX, handler);
            self.close_connection(id, Some(error), handler);
        }
    }

    /// Moves queued requests onto connections, and opens those that the rest need.
    fn dispatch_requests(&mut self, pool_id: PoolId, handler: &mut impl ExchangeHandler) {
        while let Some(&exchange) = self.pools[pool_id].queue.front() {
            if self.start_request(pool_id, exchange, handler) {
                self.pools[pool_id].queue.pop_front();
            } else if !self.needs_connection(pool_id) {
                return;
            } else if let Err(error) = self.open_connection(pool_id) {
                self.pool_events
                    .push(PoolEvent::Failed(self.pools[pool_id].site.clone(), error));
                self.pools[pool_id].fail_queue(handler);
            }
        }
    }

    /// Returns whether a connection of the pool had the capacity for `exchange`.
    fn start_request(
        &mut self,
        pool_id: PoolId,
        exchange: ExchangeId,
        handler: &mut impl ExchangeHandler,
    ) -> bool {
        let pool = &self.pools[pool_id];
        let stream = pool.connections.iter().find_map(|&id| {
            let client = &mut self.connections[id].client;
            Some((id, client.send_request(&pool.site, exchange, handler)?))
        });
        self.streams[exchange] = stream;
        stream.inspect(|(id, _)| self.mark_dirty(*id)).is_some()
    }

    fn needs_connection(&mut self, pool_id: PoolId) -> bool {
        let pool = &self.pools[pool_id];
        let (mut handshake_count, mut is_http1) = (0, pool.options.version == HttpVersion::Http1);
        for &id in &pool.connections {
            match &self.connections[id].client {
                Client::Handshaking => handshake_count += 1,
                Client::Http1(_) => is_http1 = true,
                Client::Http2(client) if client.is_draining() => {}
                Client::Http2(client) => {
                    let limit = client.get_stream_limit().filter(|_| pool.options.is_shared);
                    self.pool_events.extend(
                        limit.map(|limit| PoolEvent::StreamLimit(pool.site.clone(), limit)),
                    );
                    return false;
                }
            }
        }
        handshake_count < if is_http1 { pool.queue.len() } else { 1 }
    }

    fn open_connection(&mut self, pool_id: PoolId) -> io::Result<()> {
        let pool = &mut self.pools[pool_id];
        self.pool_events
            .push(PoolEvent::Connecting(pool.site.clone()));
        let source = self.source_addresses.pop_front();
        self.source_addresses.extend(source);
        let source = source.or_else(|| pool.select_loopback_address(pool_id));
        let mut connection = Connection::open(&pool.site, pool_id, &pool.options, source)?;
        let id = self.connections.vacant_key();
        self.poll.registry().register(
            &mut connection.socket,
            Token(id),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        pool.connections.push(self.connections.insert(connection));
        self.mark_dirty(id);
        Ok(())
    }

    fn close_connection(
        &mut self,
        id: ConnectionId,
        error: Option<io::Error>,
        handler: &mut impl ExchangeHandler,
    ) {
        let mut connection = self.connections.remove(id);
        let pool = &mut self.pools[connection.pool];
        pool.connections.retain(|other| *other != id);
        connection.client.handle_close(error.is_none(), handler);
        if matches!(connection.client, Client::Handshaking) {
            pool.fail_queue(handler);
        }
        self.pool_events
            .extend(error.map(|error| PoolEvent::Failed(pool.site.clone(), error)));
        self.dispatch_requests(connection.pool, handler);
    }

    fn mark_dirty(&mut self, id: ConnectionId) {
        if !std::mem::replace(&mut self.connections[id].is_dirty, true) {
            self.dirty.push(id);
        }
    }
}

impl Pool {
    /// An edge recognizes the further connections of an HTTP/1.1 viewer by their address, so on loopback
    /// each such viewer has its own, as it would on a network.
    fn select_loopback_address(&self, id: PoolId) -> Option<IpAddr> {
        const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
        let is_local = self.site.address?.ip() == Ipv4Addr::LOCALHOST;
        (is_local && self.options.version == HttpVersion::Http1)
            .then(|| Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + id as u32).into())
    }

    fn fail_queue(&mut self, handler: &mut impl ExchangeHandler) {
        for exchange in self.queue.drain(..) {
            handler.handle_end(exchange, Ending::ConnectionLost);
        }
    }

    /// Occupies the link for `length` bytes. A late timer may be made up for by up to one slice.
    fn charge_link(&mut self, length: usize, now_us: u64) {
        if let Some(rate) = self.read_rate {
            let start_us = self.next_read_us.max(now_us - READ_SLICE_US);
            self.next_read_us = start_us + length as u64 * 1_000_000 / rate;
        }
    }
}
