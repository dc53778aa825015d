//! A thread's connections, and the [`Responder`] through which its handler reaches them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use slab::Slab;

use crate::connection::Connection;
use crate::exchange::Exchange;
use crate::prefetch::SlabPrefetcher;
use crate::scheduler::{LinkClock, Scheduler};
use crate::server::WorkerStatus;
use crate::session::Session;
use crate::socket_progress::{MAX_CLOCK_LAG, SocketProgress};
use crate::{
    Applicant, Chunk, ConnectionInfo, HeadRewrite, Load, RequestId, Responder, ResponseHead, Round,
    SendState, Seniority,
};

pub struct ConnectionTable {
    pub slots: Slab<Slot>,
    /// Its indexes are those of `slots`.
    pub scheduler: Scheduler,
    pub timer_deadline: Option<Instant>,
    pub status: Arc<WorkerStatus>,
    /// The time at which the current step of the event loop began.
    pub step_time: Instant,
    /// See [`Responder::reset_revoked_responses`].
    pub has_revoked_chunks: bool,
    generation: u64,
    slot_prefetcher: SlabPrefetcher,
}

pub struct Slot {
    /// The slot index in the low [`INDEX_BITS`] bits, and a generation above them.
    pub id: u64,
    pub connection: Connection,
    pub info: ConnectionInfo,
    /// See [`Responder::request_turn`].
    pub has_turn_request: bool,
}

const INDEX_BITS: u32 = 24;
/// The number of slot indexes that a connection identifier can hold.
pub const MAX_SLOT_COUNT: usize = 1 << INDEX_BITS;

impl ConnectionTable {
    pub fn new(status: Arc<WorkerStatus>, link_clock: LinkClock, now: Instant) -> Self {
        Self {
            slots: Slab::new(),
            scheduler: Scheduler::new(link_clock, now),
            timer_deadline: None,
            status,
            step_time: now,
            has_revoked_chunks: false,
            generation: 0,
            slot_prefetcher: SlabPrefetcher::default(),
        }
    }

    /// Returns the index of the new slot.
    pub fn insert(&mut self, connection: Connection, info: ConnectionInfo) -> usize {
        self.generation += 1;
        let index = self.scheduler.add_client(info.is_tls, self.step_time);
        let id = self.generation << INDEX_BITS | index as u64;
        let slot = Slot {
            id,
            connection,
            info,
            has_turn_request: false,
        };
        assert_eq!(self.slots.insert(slot), index);
        self.slot_prefetcher = SlabPrefetcher::new(&self.slots, index);
        index
    }

    pub fn remove(&mut self, index: usize) -> Slot {
        self.scheduler.remove_client(index);
        self.slots.remove(index)
    }

    /// Offers the scheduler a probe of the `byte_count` bytes that the slot at `index` has just written.
    pub fn probe_write(&mut self, index: usize, byte_count: u64) {
        let slot = &self.slots[index];
        let read_progress = || SocketProgress::read_with_queue(&slot.connection.socket);
        (self.scheduler.link).probe_write(slot.id, byte_count, self.step_time, read_progress);
        let read_transfer_time =
            || Some(SocketProgress::read_from(&slot.connection.socket)?.transfer_time);
        (self.scheduler).measure_transfer(index, self.step_time, read_transfer_time);
    }

    pub fn poll_probes(&mut self) {
        self.scheduler.link.poll_probes(self.step_time, |id| {
            let slot = self.slots.get(id as usize % MAX_SLOT_COUNT);
            SocketProgress::read_with_queue(&slot.filter(|slot| slot.id == id)?.connection.socket)
        });
    }

    /// Prefetches the slot at `index`, and the scheduler's state for it.
    pub fn prefetch_slot(&self, index: usize) {
        self.slot_prefetcher.prefetch_entry(index);
        self.scheduler.client_prefetcher.prefetch_entry(index);
    }

    /// Returns the exchange of `id` if the handler may still act on it, and schedules a write.
    fn modify_exchange(&mut self, id: RequestId) -> Option<&mut Exchange> {
        let index = to_slot_index(id);
        let slot = self
            .slots
            .get_mut(index)
            .filter(|slot| slot.id == id.connection)?;
        let exchange = slot
            .connection
            .session
            .get_exchange_mut(id.stream)
            .filter(|exchange| exchange.is_open())?;
        self.scheduler.schedule_output(index, self.step_time);
        Some(exchange)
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

    fn request_turn(&mut self, connection: u64) {
        let index = connection as usize % MAX_SLOT_COUNT;
        if let Some(slot) = (self.slots.get_mut(index)).filter(|slot| slot.id == connection) {
            slot.has_turn_request = true;
            self.scheduler.schedule_output(index, self.step_time);
        }
    }

    fn rewrite_head(&mut self, id: RequestId, rewrite: &HeadRewrite) {
        let slot = (self.slots.get_mut(to_slot_index(id))).filter(|slot| slot.id == id.connection);
        if let Some(exchange) =
            slot.and_then(|slot| slot.connection.session.get_exchange_mut(id.stream))
        {
            exchange.rewrite = Some(rewrite.clone());
        }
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

    fn reset_revoked_responses(&mut self) {
        self.has_revoked_chunks = true;
    }

    fn is_open(&self, id: RequestId) -> bool {
        let slot = self
            .slots
            .get(to_slot_index(id))
            .filter(|slot| slot.id == id.connection);
        slot.and_then(|slot| slot.connection.session.get_exchange(id.stream))
            .is_some_and(Exchange::is_open)
    }

    fn is_head_withheld(&self, id: RequestId) -> bool {
        self.is_open(id)
            && matches!(&self.slots[to_slot_index(id)].connection.session,
                Session::Http1(session) if session.is_head_withheld())
    }

    fn has_request(&self, connection: u64) -> bool {
        let slot = self.slots.get(to_slot_index(RequestId {
            connection,
            stream: 0,
        }));
        slot.is_some_and(|slot| slot.id == connection && !slot.connection.session.is_idle())
    }

    fn count_clients(&self, id: RequestId) -> usize {
        match self.is_open(id) {
            true => self.scheduler.count_clients(to_slot_index(id)),
            false => 1,
        }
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

    fn count_earlier_responses(&mut self, id: RequestId, counter: &Arc<AtomicU64>) {
        let slot = (self.slots.get_mut(to_slot_index(id))).filter(|slot| slot.id == id.connection);
        if let Some(Session::Http2(session)) = slot.map(|slot| &mut slot.connection.session) {
            session.count_other_responses(id.stream, counter);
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

    fn get_seniority(&self, id: RequestId) -> Option<Seniority> {
        let index = to_slot_index(id);
        (self.slots.get(index)).filter(|slot| slot.id == id.connection)?;
        self.scheduler.get_seniority(index)
    }

    fn admit_connection(&mut self, id: RequestId, applicant: Applicant) -> Option<Seniority> {
        let index = self.is_open(id).then(|| to_slot_index(id))?;
        self.scheduler
            .admit_client(index, applicant, self.step_time)
    }

    fn was_shed(&self, id: RequestId) -> bool {
        self.is_open(id) && self.scheduler.was_shed(to_slot_index(id))
    }

    fn start_round(&mut self, round: Round) {
        self.scheduler.start_round(round, self.step_time);
    }

    fn had_backlog(&self) -> bool {
        self.scheduler.had_backlog
    }

    fn withdraw_document(&mut self, id: RequestId) -> bool {
        let slot = (self.slots.get_mut(to_slot_index(id))).filter(|slot| slot.id == id.connection);
        slot.and_then(|slot| slot.connection.session.get_exchange_mut(id.stream))
            .is_some_and(Exchange::withdraw_document)
    }

    fn find_arrival_time(&self, id: RequestId) -> Option<Instant> {
        let index = self.is_open(id).then(|| to_slot_index(id))?;
        let ready_time = self.scheduler.get_ready_time(index)?;
        let wait = Some(self.step_time - ready_time).filter(|&wait| wait > MAX_CLOCK_LAG)?;
        let socket = &self.slots[index].connection.socket;
        let idle_time = SocketProgress::read_from(socket)?.input_idle_time;
        Some(Instant::now() - idle_time.min(wait).checked_sub(MAX_CLOCK_LAG)?)
    }

    fn expedite_response(&mut self, id: RequestId) {
        if self.is_open(id) {
            self.scheduler
                .expedite_output(to_slot_index(id), self.step_time);
        }
    }

    fn set_extra_reserve(&mut self, id: RequestId, reserve: Duration) {
        if self.is_open(id) {
            (self.scheduler).set_extra_reserve(to_slot_index(id), reserve, self.step_time);
        }
    }

    fn expect_request(&mut self, id: RequestId) {
        if self.is_open(id) {
            self.scheduler.expect_input(to_slot_index(id));
        }
    }

    fn defer_body(&mut self, id: RequestId) {
        let index = to_slot_index(id);
        if self.is_open(id)
            && self.scheduler.may_defer_body(index, self.step_time)
            && let Some(exchange) = self.slots[index]
                .connection
                .session
                .get_exchange_mut(id.stream)
        {
            exchange.defer_body();
        }
    }

    fn set_spare_server(&mut self, has_spare_server: bool) {
        self.scheduler.has_spare_server = has_spare_server;
    }

    fn set_link_rate(&mut self, bytes_per_s: Option<f64>) {
        self.scheduler.link.set_rate(bytes_per_s);
    }

    fn prefetch_requests(&mut self, ids: &[RequestId]) {
        // Two passes, so that the cache misses of each pass overlap.
        for &id in ids {
            self.prefetch_slot(to_slot_index(id));
        }
        for &id in ids {
            if let Some(slot) = self.slots.get_mut(to_slot_index(id)) {
                slot.connection.prefetch_exchanges();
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
        self.scheduler.get_load(self.step_time)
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
