//! A thread's connections, and the [`Responder`] through which its handler reaches them.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use slab::Slab;

use crate::connection::Connection;
use crate::delivery::{SocketProgress, Transmission};
use crate::exchange::Exchange;
use crate::prefetch::prefetch_value;
use crate::schedule::{Class, Schedule};
use crate::server::WorkerStatus;
use crate::session::Session;
use crate::{
    Chunk, ConnectionInfo, JOIN_DURATION, Load, RequestId, Responder, ResponseHead, SendState,
};

/// A joining player needs several round trips before it can play, so the responses to a
/// connection's first requests do not wait for the fan-out scan.
const EXPEDITED_REQUEST_COUNT: usize = 24;
/// A socket can stay full for ever, while each response waits for a limited time.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(2);

pub struct ConnectionTable {
    pub slots: Slab<Slot>,
    pub schedule: Schedule,
    pub timer_deadline: Option<Instant>,
    pub load: Load,
    pub status: Arc<WorkerStatus>,
    /// The time at which the current step of the event loop began.
    pub step_time: Instant,
    /// When the handler last called [`Responder::defer_retry`].
    pub refusal_time: Option<Instant>,
    generation: u64,
    bulk_sequence: NonZeroU64,
}

pub struct Slot {
    /// The slot index in the low [`INDEX_BITS`] bits, and a generation above them.
    pub id: u64,
    pub connection: Connection,
    pub info: ConnectionInfo,
    pub request_count: usize,
    /// When the connection was scheduled, if it is waiting to be served.
    pub ready_time: Option<Instant>,
    /// Until the later of these times, serving the connection is left out of [`Load::established_utilization`].
    join_end_time: Instant,
    seek_end_time: Instant,
    /// The handler's last value for [`Responder::set_media_interval`].
    media_interval: Option<Duration>,
    /// Since when output has been waiting for space in the socket.
    backlog_time: Option<Instant>,
    /// The last write completed a large response, so the client has media to play.
    pub has_received_large_body: bool,
    /// Flow control ended the last write, and no bulk body waits.
    pub awaits_window: bool,
    /// The handler refused the last request.
    pub was_refused: bool,
}

const INDEX_BITS: u32 = 24;
/// The number of slot indexes that a connection identifier can hold.
pub const MAX_SLOT_COUNT: usize = 1 << INDEX_BITS;

impl ConnectionTable {
    pub fn new(status: Arc<WorkerStatus>) -> Self {
        Self {
            slots: Slab::new(),
            schedule: Schedule::default(),
            timer_deadline: None,
            load: Load::default(),
            status,
            step_time: Instant::now(),
            refusal_time: None,
            generation: 0,
            bulk_sequence: NonZeroU64::MIN,
        }
    }

    /// Returns the index of the new slot.
    pub fn insert(&mut self, connection: Connection, info: ConnectionInfo) -> usize {
        self.generation += 1;
        let index = self.slots.vacant_key();
        self.schedule.set_scan_position(index, 0.0);
        let id = self.generation << INDEX_BITS | index as u64;
        self.slots.insert(Slot {
            id,
            connection,
            info,
            request_count: 0,
            ready_time: None,
            join_end_time: self.step_time + JOIN_DURATION,
            seek_end_time: self.step_time,
            media_interval: None,
            backlog_time: None,
            has_received_large_body: false,
            awaits_window: false,
            was_refused: false,
        })
    }

    /// Whether the slot at `index` has waited for `timeout`. Also true if it is not waiting at all,
    /// so that an obsolete entry cannot block a queue.
    pub fn is_overdue(&self, index: usize, timeout: Duration) -> bool {
        let ready_time = self.slots.get(index).and_then(|slot| slot.ready_time);
        ready_time.is_none_or(|ready_time| self.step_time - ready_time >= timeout)
    }

    /// Returns `None` if the connection has closed.
    pub fn read_progress(&self, connection_id: u64) -> Option<SocketProgress> {
        let slot = self.slots.get(connection_id as usize % MAX_SLOT_COUNT);
        SocketProgress::read_from(
            &slot
                .filter(|slot| slot.id == connection_id)?
                .connection
                .socket,
        )
    }

    pub fn prefetch_slot(&self, index: usize) {
        if let Some(slot) = self.slots.get(index) {
            prefetch_value(slot);
        }
    }

    /// Returns the exchange of `id` if the handler may still act on it, and schedules a write.
    fn modify_exchange(&mut self, id: RequestId) -> Option<&mut Exchange> {
        let index = to_slot_index(id);
        let slot = self
            .slots
            .get_mut(index)
            .filter(|slot| slot.id == id.connection)?;
        let is_expedited = slot.is_expedited();
        let exchange = slot
            .connection
            .session
            .get_exchange_mut(id.stream)
            .filter(|exchange| exchange.is_open())?;
        if slot.ready_time.is_none() {
            slot.ready_time = Some(self.step_time);
            self.schedule.push(
                if is_expedited {
                    Class::Interactive
                } else {
                    Class::FanOut
                },
                index,
            );
        }
        Some(exchange)
    }
}

impl Slot {
    /// The class in which to serve this connection after an event on its socket.
    pub fn classify_event(&self) -> Class {
        if self.connection.awaits_client_hello() {
            Class::Handshake
        } else if self.was_refused {
            Class::Retry
        } else if self.awaits_window && !self.is_expedited() {
            Class::WindowUpdate
        } else if self.has_received_large_body && !self.is_expedited() {
            // Its next requests must not overtake viewers that still wait for the current part.
            // They are read at its next position in the scan, all at once.
            Class::FanOut
        } else {
            Class::Interactive
        }
    }

    /// Records that the socket accepted `byte_count` bytes, and returns them if they are measured.
    pub fn record_write(&mut self, byte_count: u64, now: Instant) -> Option<Transmission> {
        let offer_time = self
            .backlog_time
            .map_or(now, |time| time.max(now - MAX_BACKLOG_AGE));
        let is_backlog_left = self.connection.is_blocked()
            || (self.backlog_time.is_some()
                && self.connection.session.get_bulk_sequence().is_some());
        self.backlog_time = is_backlog_left.then_some(offer_time);
        Some(Transmission {
            connection_id: self.id,
            byte_count,
            offer_time,
            is_expedited: self.is_expedited(),
            media_interval: self.media_interval?,
        })
    }

    /// Whether the connection costs what it will cost from now on.
    pub fn is_established(&self, now: Instant) -> bool {
        now >= self.join_end_time.max(self.seek_end_time) && !self.connection.is_handshaking()
    }

    fn is_expedited(&self) -> bool {
        self.request_count <= EXPEDITED_REQUEST_COUNT
    }
}

impl Responder for ConnectionTable {
    fn respond(&mut self, id: RequestId, head: &ResponseHead, body: &[Chunk]) -> bool {
        let Some(exchange) = self.modify_exchange(id) else {
            return false;
        };
        let is_started = exchange.start(head);
        if is_started {
            for chunk in body {
                exchange.push_chunk(chunk);
            }
            exchange.finish();
        }
        is_started
    }

    fn start_response(&mut self, id: RequestId, head: &ResponseHead) -> bool {
        self.modify_exchange(id)
            .is_some_and(|exchange| exchange.start(head))
    }

    fn send_chunk(&mut self, id: RequestId, chunk: &Chunk) -> SendState {
        self.modify_exchange(id)
            .map_or(SendState::Closed, |exchange| exchange.push_chunk(chunk))
    }

    fn finish_response(&mut self, id: RequestId) {
        if let Some(exchange) = self.modify_exchange(id) {
            exchange.finish();
        }
    }

    fn reset_response(&mut self, id: RequestId) {
        if let Some(exchange) = self.modify_exchange(id) {
            exchange.reset();
        }
    }

    fn is_open(&self, id: RequestId) -> bool {
        let slot = self
            .slots
            .get(to_slot_index(id))
            .filter(|slot| slot.id == id.connection);
        slot.and_then(|slot| slot.connection.session.get_exchange(id.stream))
            .is_some_and(Exchange::is_open)
    }

    fn has_request(&self, connection: u64) -> bool {
        let slot = self.slots.get(to_slot_index(RequestId {
            connection,
            stream: 0,
        }));
        slot.is_some_and(|slot| slot.id == connection && !slot.connection.session.is_idle())
    }

    fn count_queued_bytes(&self, id: RequestId) -> usize {
        let slot = self
            .slots
            .get(to_slot_index(id))
            .filter(|slot| slot.id == id.connection);
        match slot.map(|slot| &slot.connection.session) {
            Some(Session::Http2(session)) => session.count_queued_bytes(),
            _ => 0,
        }
    }

    fn drain_connection(&mut self, id: RequestId) {
        if self.modify_exchange(id).is_some() {
            self.slots[to_slot_index(id)]
                .connection
                .session
                .start_drain();
        }
    }

    fn defer_retry(&mut self, id: RequestId) {
        if self.is_open(id) {
            self.slots[to_slot_index(id)].was_refused = true;
            self.refusal_time = Some(self.step_time);
        }
    }

    fn record_join(&mut self, id: RequestId) {
        if self.is_open(id) {
            self.slots[to_slot_index(id)].join_end_time = self.step_time + JOIN_DURATION;
        }
    }

    fn record_seek(&mut self, id: RequestId) {
        if self.is_open(id) {
            self.slots[to_slot_index(id)].seek_end_time = self.step_time + JOIN_DURATION;
        }
    }

    fn set_media_interval(&mut self, id: RequestId, interval: Duration) {
        if let Some(slot) = self.slots.get_mut(to_slot_index(id))
            && slot.id == id.connection
        {
            slot.media_interval = Some(interval);
        }
    }

    fn set_scan_position(&mut self, id: RequestId, position: f64) {
        if self.is_open(id) {
            self.schedule.set_scan_position(to_slot_index(id), position);
        }
    }

    fn expedite_response(&mut self, id: RequestId) {
        if self.is_open(id) {
            let index = to_slot_index(id);
            self.slots[index].ready_time.get_or_insert(self.step_time);
            self.schedule.push(Class::Interactive, index);
        }
    }

    fn defer_body(&mut self, id: RequestId) {
        if self.is_open(id)
            && self.step_time >= self.slots[to_slot_index(id)].join_end_time
            && let Some(exchange) = self.slots[to_slot_index(id)]
                .connection
                .session
                .get_exchange_mut(id.stream)
        {
            self.bulk_sequence = self.bulk_sequence.saturating_add(1);
            exchange.set_bulk_sequence(self.bulk_sequence);
        }
    }

    fn prefetch_requests(&mut self, ids: &[RequestId]) {
        // Two passes, so that the cache misses of each pass overlap.
        for &id in ids {
            self.prefetch_slot(to_slot_index(id));
        }
        for &id in ids {
            if let Some(slot) = self.slots.get_mut(to_slot_index(id)) {
                slot.connection.prefetch_state();
            }
        }
    }

    fn now(&self) -> Instant {
        Instant::now()
    }

    fn set_timer(&mut self, deadline: Instant) {
        self.timer_deadline = Some(
            self.timer_deadline
                .map_or(deadline, |pending| pending.min(deadline)),
        );
    }

    fn get_load(&self) -> Load {
        Load {
            connection_count: self.slots.len(),
            queued_handshake_count: self.schedule.count_handshakes(),
            ..self.load
        }
    }

    fn set_accepting(&mut self, is_accepting: bool) {
        self.status
            .is_refusing
            .store(!is_accepting, Ordering::Relaxed);
    }
}

fn to_slot_index(id: RequestId) -> usize {
    id.connection as usize % MAX_SLOT_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{StatusCode, session::SessionContext};

    #[test]
    fn window_update_of_an_established_client_does_not_queue_with_joins() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let info = ConnectionInfo {
            peer_address: listener.local_addr().unwrap(),
            is_tls: false,
            is_http1: false,
        };
        let mut table = ConnectionTable::new(Arc::default());
        let socket = mio::net::TcpStream::connect(info.peer_address).unwrap();
        let index = table.insert(Connection::new(socket, false), info);
        let slot = &mut table.slots[index];
        slot.awaits_window = true;
        let joining_class = slot.classify_event();
        slot.request_count = EXPEDITED_REQUEST_COUNT + 1;
        assert_ne!(slot.classify_event(), joining_class);
    }

    #[test]
    fn only_an_expedited_response_bypasses_the_scan() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let info = ConnectionInfo {
            peer_address: listener.local_addr().unwrap(),
            is_tls: false,
            is_http1: true,
        };
        for class in [Class::FanOut, Class::Interactive] {
            let (mut table, mut context) = (
                ConnectionTable::new(Arc::default()),
                SessionContext::default(),
            );
            let socket = mio::net::TcpStream::connect(info.peer_address).unwrap();
            let index = table.insert(Connection::new(socket, false), info);
            let slot = &mut table.slots[index];
            slot.request_count = EXPEDITED_REQUEST_COUNT + 1;
            slot.connection
                .session
                .receive(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n", &mut context);
            let id = context.requests.iter(slot.id).next().unwrap().id;
            if class == Class::Interactive {
                table.expedite_response(id);
            }
            table.respond(id, &ResponseHead::new(StatusCode::OK, [], Some(0)), &[]);
            assert_eq!(table.schedule.pop(class), Some(index));
            assert!(table.schedule.is_empty());
        }
    }
}
