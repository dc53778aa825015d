//! The event loop of one worker thread.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use crate::connection::{Buffers, CloseReason, Connection};
use crate::delivery::DeliveryMeter;
use crate::load::{LoadMeter, SAMPLE_INTERVAL};
use crate::prefetch::prefetch_value;
use crate::response::NEW_DOCUMENT_BYTES;
use crate::schedule::Class;
use crate::server::WorkerStatus;
use crate::session::Session;
use crate::table::ConnectionTable;
use crate::throttle::{HandshakeThrottle, STARVATION_DELAY, ThreadState};
use crate::tls::HandshakeConfigs;
use crate::{ConnectionInfo, Handler, Limits, RequestId, Responder, Statistics};

const CLASS_ORDER: [Class; 5] = [
    Class::WindowUpdate,
    Class::Interactive,
    Class::FanOut,
    Class::Handshake,
    Class::Retry,
];
/// The time that a class may use in one turn. A class without work uses none, so slices are
/// shares of a saturated thread.
const TIME_SLICE: Duration = Duration::from_micros(2000);
/// For bulk bodies, and for handshakes until their burst has ended. While clients keep arriving, a
/// whole slice would admit too many before the handler recognizes a surge.
const SHORT_TIME_SLICE: Duration = Duration::from_micros(500);
/// A burst has ended once fewer than this many ClientHellos have arrived within this time.
const BURST_END: (usize, Duration) = (16, Duration::from_millis(30));
/// A ClientHello that has waited this long is dropped, so that its client tries another server.
const MAX_HANDSHAKE_QUEUE_DELAY: Duration = Duration::from_secs(3);
/// The same, while the handler is refusing requests or newer handshakes overtake the oldest.
const OVERLOAD_HANDSHAKE_QUEUE_DELAY: Duration = Duration::from_millis(1400);
/// A thread counts as refusing for this long after a refusal.
const REFUSAL_HOLD_TIME: Duration = Duration::from_secs(1);
/// The longest time for which a refused client's retry yields to all other work.
const MAX_RETRY_DEFERRAL: Duration = Duration::from_millis(400);
/// The same, while new clients wait for their first answer.
const MAX_RETRY_DEFERRAL_FOR_HANDSHAKES: Duration = Duration::from_millis(700);
/// More than the playlists and the audio of one part interval.
const LARGE_WRITE_BYTES: u64 = 16 * 1024;
/// A client that has left looks like one that has closed only its sending side.
const MAX_HALF_CLOSED_CONNECTIONS: usize = 64;
const MAX_EVENTS_PER_TURN: usize = 1024;
const MAX_COMMANDS_PER_TURN: usize = 1024;

/// What other threads send to a worker.
pub enum Command<M> {
    Message(M),
    AddConnection(TcpStream, ConnectionInfo),
    Drain,
    Stop,
}

/// The parts of a worker that are created before its thread.
pub struct WorkerSetup<M> {
    pub poll: Poll,
    pub commands: mpsc::Receiver<Command<M>>,
    pub status: Arc<WorkerStatus>,
    pub handshake_configs: Option<HandshakeConfigs>,
    pub limits: Limits,
}

/// Runs the event loop until [`Command::Stop`].
pub fn run<H: Handler>(setup: WorkerSetup<H::Message>, handler: H) -> io::Result<()> {
    let now = Instant::now();
    let mut worker = Worker {
        table: ConnectionTable::new(setup.status.clone()),
        setup,
        handler,
        handler_states: Vec::new(),
        buffers: Buffers::default(),
        meter: LoadMeter::default(),
        delivery_meter: DeliveryMeter::new(now),
        statistics: Statistics::default(),
        sample_time: now,
        timeout_check_time: now,
        throttle: HandshakeThrottle::default(),
        half_closed_connections: VecDeque::new(),
        has_queued_commands: false,
        is_stopped: false,
    };
    worker.buffers.context.set_date(SystemTime::now());
    worker.handler.handle_timer(&mut worker.table);
    let mut events = Events::with_capacity(MAX_EVENTS_PER_TURN);
    while !worker.is_stopped {
        worker.poll_sockets(&mut events)?;
        worker.handle_commands();
        worker.handle_timers();
        worker.expire_handshakes();
        worker.table.step_time = Instant::now();
        for class in CLASS_ORDER {
            if let Some(time_slice) = worker.claim_slice(class) {
                worker.serve_class(class, time_slice);
            }
        }
        worker.serve_bulk_bodies();
        worker.measure_scan();
    }
    Ok(())
}

struct Worker<H: Handler> {
    setup: WorkerSetup<H::Message>,
    table: ConnectionTable,
    handler: H,
    /// The handler's state for each slot, created at the connection's first request.
    handler_states: Vec<Option<H::Connection>>,
    buffers: Buffers,
    meter: LoadMeter,
    delivery_meter: DeliveryMeter,
    statistics: Statistics,
    sample_time: Instant,
    timeout_check_time: Instant,
    throttle: HandshakeThrottle,
    /// The slot and the identifier of each, oldest first.
    half_closed_connections: VecDeque<(usize, u64)>,
    has_queued_commands: bool,
    is_stopped: bool,
}

impl<H: Handler> Worker<H> {
    fn poll_sockets(&mut self, events: &mut Events) -> io::Result<()> {
        let start = Instant::now();
        let is_idle = self.table.schedule.is_empty() && !self.has_queued_commands;
        let sample_deadline = self.sample_time + SAMPLE_INTERVAL;
        let deadline = [
            self.table.timer_deadline,
            self.delivery_meter.get_deadline(),
        ]
        .into_iter()
        .flatten()
        .fold(sample_deadline, Instant::min);
        let timeout = if is_idle {
            deadline - start
        } else {
            Duration::ZERO
        };
        match self.setup.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            other => other?,
        }
        self.table.step_time = Instant::now();
        if is_idle {
            self.meter.record_idle_time(self.table.step_time - start);
        }
        for event in events.iter() {
            let Token(index) = event.token();
            if let Some(slot) = self.table.slots.get_mut(index)
                && slot.connection.handle_event(event)
            {
                slot.ready_time.get_or_insert(self.table.step_time);
                self.table.schedule.push(slot.classify_event(), index);
            }
        }
        Ok(())
    }

    fn handle_commands(&mut self) {
        for _ in 0..MAX_COMMANDS_PER_TURN {
            let command = self.setup.commands.try_recv();
            self.has_queued_commands = command.is_ok();
            match command {
                Ok(Command::Message(message)) => {
                    self.handler.handle_message(message, &mut self.table)
                }
                Ok(Command::AddConnection(socket, info)) => self.add_connection(socket, info),
                Ok(Command::Drain) => self.start_drain(),
                Ok(Command::Stop) => self.is_stopped = true,
                Err(_) => return,
            }
        }
    }

    fn add_connection(&mut self, socket: TcpStream, info: ConnectionInfo) {
        self.statistics.accepted_connections += 1;
        let index = self
            .table
            .insert(Connection::new(socket, info.is_tls), info);
        if self.handler_states.len() <= index {
            self.handler_states.resize_with(index + 1, || None);
        }
        let socket = &mut self.table.slots[index].connection.socket;
        if let Err(error) = self.setup.poll.registry().register(
            socket,
            Token(index),
            Interest::READABLE | Interest::WRITABLE,
        ) {
            tracing::warn!(%error, "cannot register a connection for readiness events");
            self.close_connection(index, CloseReason::Ended);
        }
    }

    fn start_drain(&mut self) {
        for (index, slot) in &mut self.table.slots {
            slot.connection.session.start_drain();
            self.table.schedule.push(Class::FanOut, index);
        }
    }

    fn handle_timers(&mut self) {
        let now = self.table.step_time;
        if self
            .table
            .timer_deadline
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            self.handler.handle_timer(&mut self.table);
        }
        self.delivery_meter
            .poll_probes(now, |id| self.table.read_progress(id));
        if now - self.sample_time >= SAMPLE_INTERVAL {
            self.publish_statistics(now);
            self.buffers.context.set_date(SystemTime::now());
        }
        let check_interval = self.setup.limits.get_check_interval();
        if now - self.timeout_check_time >= check_interval {
            self.timeout_check_time = now;
            self.check_timeouts(check_interval);
        }
    }

    fn measure_scan(&mut self) {
        let schedule = &mut self.table.schedule;
        let delivered_media = match schedule.take_pass_count() {
            0 => Duration::ZERO,
            count => self.handler.get_scan_interval().saturating_mul(count),
        };
        self.meter.record_scan(
            schedule.is_scanning(),
            delivered_media,
            self.table.step_time,
        );
    }

    fn publish_statistics(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        self.meter.finish_sample(elapsed, &mut self.table.load);
        self.table.load.delivery = self.delivery_meter.finish_sample(now);
        self.throttle
            .record_utilization(self.table.load.established_utilization, elapsed);
        self.throttle.record_standing_delay(
            self.table.load.standing_delay,
            self.handler.get_scan_interval(),
        );
        self.table.load.are_joins_starved = self.throttle.is_strict(self.is_refusing())
            && self.get_handshake_delay() > STARVATION_DELAY;
        self.statistics.load = self.table.get_load();
        self.statistics.sent_bytes = self.buffers.write.sent_bytes;
        self.statistics.protocol_errors = self.buffers.context.protocol_error_count;
        self.statistics.rejections = self.buffers.context.rejection_counts;
        self.statistics.refused_connections = self
            .setup
            .status
            .refused_connections
            .load(Ordering::Relaxed);
        *self.setup.status.statistics.lock() = self.statistics;
        self.setup.status.silence_ms.store(0, Ordering::Relaxed);
    }

    fn check_timeouts(&mut self, elapsed: Duration) {
        for index in 0..self.handler_states.len() {
            let Some(slot) = self.table.slots.get_mut(index) else {
                continue;
            };
            let result = slot.connection.advance_time(
                elapsed,
                &self.setup.limits,
                &mut self.buffers.context,
            );
            let connection_id = slot.id;
            self.notify_handler(connection_id);
            match result {
                Ok(false) => {}
                Ok(true) => self.table.schedule.push(Class::FanOut, index),
                Err(reason) => self.close_connection(index, reason),
            }
        }
    }

    /// Closes the connections whose ClientHello has waited too long. It runs in every turn, because
    /// clients that are closed together would also return together.
    fn expire_handshakes(&mut self) {
        let timeout = if self.is_refusing() || self.table.schedule.is_serving_newest_handshakes() {
            OVERLOAD_HANDSHAKE_QUEUE_DELAY
        } else {
            MAX_HANDSHAKE_QUEUE_DELAY
        };
        while let Some(index) = self.table.schedule.peek_oldest_handshake()
            && self.table.is_overdue(index, timeout)
        {
            self.table.schedule.pop_oldest_handshake();
            match self.table.slots.get(index) {
                Some(slot)
                    if slot.ready_time.is_some() && slot.connection.awaits_client_hello() =>
                {
                    let refused_connections = &self.setup.status.refused_connections;
                    refused_connections.fetch_add(1, Ordering::Relaxed);
                    self.close_connection(index, CloseReason::Ended);
                }
                _ => self.table.schedule.push(Class::Interactive, index),
            }
        }
    }

    /// Returns the time that `class` may use in this turn, unless it yields.
    fn claim_slice(&mut self, class: Class) -> Option<Duration> {
        let schedule = &self.table.schedule;
        match class {
            Class::WindowUpdate | Class::Interactive | Class::FanOut => Some(TIME_SLICE),
            Class::Handshake => self.claim_handshake_slice(),
            Class::Retry => {
                let index = schedule.peek_oldest_retry()?;
                let timeout = match schedule.count_handshakes() {
                    0 => MAX_RETRY_DEFERRAL,
                    _ => MAX_RETRY_DEFERRAL_FOR_HANDSHAKES,
                };
                (schedule.has_only_retries() || self.table.is_overdue(index, timeout))
                    .then_some(TIME_SLICE)
            }
        }
    }

    fn claim_handshake_slice(&mut self) -> Option<Duration> {
        let schedule = &self.table.schedule;
        let state = ThreadState {
            queue_delay: self.meter.get_queue_delay(),
            is_scanning: schedule.is_scanning(),
            has_interactive_work: schedule.peek(Class::Interactive).is_some()
                || !schedule.bulk.is_empty(),
            is_refusing: self.is_refusing(),
        };
        let time_slice = match self.has_burst_ended() {
            true => TIME_SLICE,
            false => SHORT_TIME_SLICE,
        };
        self.throttle
            .claim_slice(state, self.table.step_time)
            .then_some(time_slice)
    }

    fn has_burst_ended(&self) -> bool {
        let (count, window) = BURST_END;
        let index = self.table.schedule.peek_recent_handshake(count);
        index.is_some_and(|index| self.table.is_overdue(index, window)) && !self.is_refusing()
    }

    fn is_refusing(&self) -> bool {
        let refusal_time = self.table.refusal_time;
        refusal_time.is_some_and(|time| self.table.step_time - time < REFUSAL_HOLD_TIME)
    }

    /// Returns how long the oldest ClientHello has waited.
    fn get_handshake_delay(&self) -> Duration {
        let oldest = self.table.schedule.peek_oldest_handshake();
        let ready_time = oldest.and_then(|index| self.table.slots.get(index)?.ready_time);
        ready_time.map_or(Duration::ZERO, |time| self.table.step_time - time)
    }

    fn serve_class(&mut self, class: Class, time_slice: Duration) {
        let deadline = self.table.step_time + time_slice;
        while self.table.step_time < deadline
            && let Some(index) = self.table.schedule.pop(class)
        {
            // The connection may have closed, and its slot been reused, since it was scheduled.
            let Some(slot) = self.table.slots.get_mut(index) else {
                continue;
            };
            slot.connection.prefetch_state();
            if let Some(next_index) = self.table.schedule.peek(class) {
                prefetch_value(&self.handler_states[next_index]);
                self.table.prefetch_slot(next_index);
            }
            self.serve_slot(index);
        }
    }

    fn serve_slot(&mut self, index: usize) {
        let start = self.table.step_time;
        let result = if self.table.slots[index].connection.is_handshaking() {
            self.serve_handshake(index)
        } else {
            self.serve_connection(index)
        };
        let is_established = self.table.slots[index].is_established(start);
        if let Err(reason) = result {
            self.close_connection(index, reason);
        }
        self.limit_document_bytes();
        self.table.step_time = Instant::now();
        self.meter
            .record_service(self.table.step_time - start, is_established);
    }

    /// Closes the connections that hold the most unsent documents, until the others are within the limit.
    fn limit_document_bytes(&mut self) {
        let max_bytes = self.setup.limits.max_document_bytes;
        if NEW_DOCUMENT_BYTES.get() < max_bytes / 4 {
            return;
        }
        NEW_DOCUMENT_BYTES.set(0);
        let slots = self.table.slots.iter();
        let mut sizes: Vec<_> = slots
            .map(|(index, slot)| (slot.connection.count_document_bytes(), index))
            .collect();
        sizes.sort_unstable();
        let mut total_bytes = 0;
        for (bytes, index) in sizes {
            total_bytes += bytes;
            if total_bytes > max_bytes {
                self.close_connection(index, CloseReason::SlowReader);
            }
        }
    }

    fn serve_bulk_bodies(&mut self) {
        let deadline = self.table.step_time + SHORT_TIME_SLICE;
        self.buffers.context.is_bulk_turn = true;
        while self.table.step_time < deadline
            && let Some((index, push_time)) = self.table.schedule.bulk.pop()
        {
            let slot = self.table.slots.get(index);
            if slot.is_some_and(|slot| slot.connection.session.get_bulk_sequence().is_some()) {
                self.meter
                    .record_bulk_delay(self.table.step_time - push_time);
                self.serve_slot(index);
            }
        }
        self.buffers.context.is_bulk_turn = false;
    }

    fn serve_handshake(&mut self, index: usize) -> Result<(), CloseReason> {
        let configs = self
            .setup
            .handshake_configs
            .as_ref()
            .ok_or(CloseReason::TlsError)?;
        let slot = &mut self.table.slots[index];
        slot.ready_time = None;
        let connection = &mut slot.connection;
        let awaited_client_hello = connection.awaits_client_hello();
        let outcome = connection.advance_handshake(configs, &mut self.buffers)?;
        if awaited_client_hello && !connection.awaits_client_hello() {
            self.table.load.handshake_cost =
                self.meter.record_handshake(self.table.step_time.elapsed());
        }
        match outcome {
            Some(true) => self.statistics.resumed_handshakes += 1,
            Some(false) => self.statistics.full_handshakes += 1,
            None => {
                if connection.has_unread_input() {
                    self.table.schedule.push(Class::Handshake, index);
                }
                return Ok(());
            }
        }
        self.serve_connection(index)
    }

    /// Reads once, calls the handler for the new requests, and writes everything that is ready.
    fn serve_connection(&mut self, index: usize) -> Result<(), CloseReason> {
        let slot = &mut self.table.slots[index];
        let connection_id = slot.id;
        // While this is set, the handler's responses do not schedule the connection again.
        let ready_time = *slot.ready_time.get_or_insert(self.table.step_time);
        if !slot.was_refused {
            self.meter
                .record_live_delay(self.table.step_time - ready_time);
        }
        let was_half_closed = slot.connection.is_half_closed();
        let receive_result = slot.connection.receive(&mut self.buffers);
        self.dispatch_requests(index);
        self.notify_handler(connection_id);

        let slot = &mut self.table.slots[index];
        slot.ready_time = None;
        let connection = &mut slot.connection;
        let had_pipelined_input = connection.has_pipelined_input();
        let sent_bytes_before = self.buffers.write.sent_bytes;
        let has_more_output = connection.flush(&mut self.buffers)?;
        let sent_bytes = self.buffers.write.sent_bytes - sent_bytes_before;
        let has_unsent_body = connection.has_unsent_body();
        slot.has_received_large_body = sent_bytes >= LARGE_WRITE_BYTES && !has_unsent_body;
        slot.awaits_window = has_unsent_body
            && !connection.is_blocked()
            && connection.session.get_bulk_sequence().is_none();
        // After a bulk turn, the connection returns through the interactive queue if it can write more.
        if has_unsent_body
            && !connection.is_blocked()
            && !self.buffers.context.is_bulk_turn
            && let Some(sequence) = connection.session.get_bulk_sequence()
        {
            self.table
                .schedule
                .bulk
                .push(sequence, index, self.table.step_time);
        }
        if has_more_output
            || connection.has_unread_input()
            || (had_pipelined_input && connection.session.is_idle())
        {
            self.table.schedule.push(Class::Interactive, index);
        }
        if let Some(transmission) = slot.record_write(sent_bytes, self.table.step_time) {
            self.delivery_meter
                .record_transmission(transmission, || self.table.read_progress(connection_id));
        }
        self.notify_handler(connection_id);
        receive_result?;
        let connection = &self.table.slots[index].connection;
        connection.check_input_end(had_pipelined_input)?;
        if connection.is_half_closed() && !was_half_closed {
            self.add_half_closed_connection(index, connection_id);
        }
        Ok(())
    }

    fn add_half_closed_connection(&mut self, index: usize, id: u64) {
        let (connections, slots) = (&mut self.half_closed_connections, &self.table.slots);
        connections.retain(|&(index, id)| slots.get(index).is_some_and(|slot| slot.id == id));
        connections.push_back((index, id));
        if connections.len() > MAX_HALF_CLOSED_CONNECTIONS
            && let Some((oldest_index, _)) = connections.pop_front()
        {
            self.close_connection(oldest_index, CloseReason::Ended);
        }
    }

    fn dispatch_requests(&mut self, index: usize) {
        let context = &mut self.buffers.context;
        let slot = &mut self.table.slots[index];
        slot.request_count = slot.request_count.saturating_add(context.requests.len());
        slot.was_refused &= context.requests.len() == 0;
        self.statistics.requests += context.requests.len() as u64;
        for request in context.requests.iter(slot.id) {
            // The handler never sees a request that was cancelled within the same read.
            if let Some(position) = context
                .cancelled_streams
                .iter()
                .position(|&stream| stream == request.id.stream)
            {
                context.cancelled_streams.remove(position);
                continue;
            }
            let state = self.handler_states[index].get_or_insert_with(|| {
                let slot = &mut self.table.slots[index];
                slot.info.is_http1 = matches!(slot.connection.session, Session::Http1(_));
                self.handler.open_connection(&slot.info)
            });
            self.handler
                .handle_request(state, &request, &mut self.table);
        }
        context.requests.clear();
    }

    /// Reports the streams that the last operation on `connection` cancelled or drained.
    fn notify_handler(&mut self, connection: u64) {
        while let Some(stream) = self.buffers.context.cancelled_streams.pop() {
            self.handler
                .handle_cancel(RequestId { connection, stream }, &mut self.table);
        }
        while let Some(stream) = self.buffers.context.writable_streams.pop() {
            self.handler
                .handle_writable(RequestId { connection, stream }, &mut self.table);
        }
    }

    fn close_connection(&mut self, index: usize, reason: CloseReason) {
        let mut slot = self.table.slots.remove(index);
        self.delivery_meter.forget_connection(slot.id);
        match reason {
            CloseReason::Ended | CloseReason::CloseNotify => {}
            CloseReason::TlsError => self.buffers.context.protocol_error_count += 1,
            CloseReason::SlowReader => self.statistics.slow_reader_disconnects += 1,
        }
        // The connection closes whether or not this succeeds.
        let _ = slot.connection.announce_close(reason, &mut self.buffers);
        slot.connection.session.abort(&mut self.buffers.context);
        self.notify_handler(slot.id);
        if let Some(state) = self.handler_states[index].take() {
            self.handler.close_connection(state);
        }
        self.setup
            .status
            .connection_count
            .fetch_sub(1, Ordering::Relaxed);
    }
}
