//! The event loop of one worker thread.

mod memory;

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use crate::connection::{Buffers, CloseReason, Connection};
use crate::prefetch::prefetch_value;
use crate::scheduler::{LinkClock, SAMPLE_INTERVAL, Turn, TurnKind, TurnReport};
use crate::server::WorkerStatus;
use crate::session::Session;
use crate::table::ConnectionTable;
use crate::tls::HandshakeConfigs;
use crate::{ConnectionInfo, Handler, Limits, Rejection, RequestId, Responder, Statistics};

/// The time between two polls of the sockets on a busy thread.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// A client that has left looks like one that has closed only its sending side.
const MAX_HALF_CLOSED_CONNECTIONS: usize = 64;
/// Enough for the most requests that a connection can have open. Any that stay unread would wait for a second deadline.
const MAX_READS_PER_TURN: usize = 4;
const MAX_EVENTS_PER_TURN: usize = 1024;
const MAX_COMMANDS_PER_TURN: usize = 1024;

/// What other threads send to a worker.
pub enum Command<M> {
    Message(M),
    AddConnection(TcpStream, ConnectionInfo),
    /// The server is near its connection limit.
    EvictConnection,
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
    pub link_clock: LinkClock,
}

/// Runs the event loop until [`Command::Stop`].
pub fn run<H: Handler>(setup: WorkerSetup<H::Message>, handler: H) -> io::Result<()> {
    let now = Instant::now();
    let mut worker = Worker {
        table: ConnectionTable::new(setup.status.clone(), setup.link_clock.clone(), now),
        setup,
        handler,
        handler_states: Vec::new(),
        buffers: Buffers::default(),
        statistics: Statistics::default(),
        sample_time: now,
        timeout_check_time: now,
        half_closed_connections: VecDeque::new(),
        has_queued_commands: false,
        is_stopped: false,
    };
    worker.buffers.context.set_date(SystemTime::now());
    worker.handler.handle_timer(&mut worker.table);
    let mut events = Events::with_capacity(MAX_EVENTS_PER_TURN);
    let mut has_more_turns = false;
    while !worker.is_stopped {
        worker.poll_sockets(&mut events, !has_more_turns && !worker.has_queued_commands)?;
        worker.handle_timers();
        worker.handle_commands();
        has_more_turns = worker.serve_turns();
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
    statistics: Statistics,
    sample_time: Instant,
    timeout_check_time: Instant,
    /// The slot and the identifier of each, oldest first.
    half_closed_connections: VecDeque<(usize, u64)>,
    has_queued_commands: bool,
    is_stopped: bool,
}

impl<H: Handler> Worker<H> {
    fn poll_sockets(&mut self, events: &mut Events, may_sleep: bool) -> io::Result<()> {
        let start = Instant::now();
        let timeout = if may_sleep {
            let deadlines = [
                self.table.timer_deadline,
                self.table.scheduler.get_wake_time(start),
            ];
            let sample_deadline = self.sample_time + SAMPLE_INTERVAL;
            deadlines
                .into_iter()
                .flatten()
                .fold(sample_deadline, Instant::min)
                - start
        } else {
            Duration::ZERO
        };
        match self.setup.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            other => other?,
        }
        self.table.step_time = Instant::now();
        if may_sleep {
            self.table
                .scheduler
                .record_sleep(start, self.table.step_time);
        }
        for event in events.iter() {
            self.table.prefetch_slot(event.token().0);
        }
        for event in events.iter() {
            let Token(index) = event.token();
            if let Some(slot) = self.table.slots.get_mut(index)
                && slot.connection.handle_event(event)
            {
                self.table
                    .scheduler
                    .schedule_input(index, self.table.step_time);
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
                Ok(Command::EvictConnection) => self.evict_connection(),
                Ok(Command::Drain) => self.start_drain(),
                Ok(Command::Stop) => self.is_stopped = true,
                Err(_) => return,
            }
        }
    }

    fn add_connection(&mut self, socket: TcpStream, info: ConnectionInfo) {
        self.statistics.accepted_connections += 1;
        let mut connection = Connection::new(socket, info.is_tls);
        connection.awaits_proxy_header = self.handler.expects_proxy_header(info.peer_address);
        let index = self.table.insert(connection, info);
        if self.handler.expects_connection(info.peer_address) {
            self.table.scheduler.expect_client(index);
        }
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

    fn evict_connection(&mut self) {
        if let Some(index) = (self.table.scheduler).find_evictable_client(self.table.step_time) {
            self.close_connection(index, CloseReason::Ended);
            let refused_connections = &self.setup.status.refused_connections;
            refused_connections.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn start_drain(&mut self) {
        for (index, slot) in &mut self.table.slots {
            slot.connection.session.start_drain();
            self.table
                .scheduler
                .schedule_output(index, self.table.step_time);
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
            self.release_revoked_chunks();
        }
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

    fn publish_statistics(&mut self, now: Instant) {
        self.sample_time = now;
        self.table.scheduler.finish_sample(now);
        self.statistics.shed_connections = self.table.scheduler.count_shed_clients();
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
                Ok(true) => self
                    .table
                    .scheduler
                    .schedule_output(index, self.table.step_time),
                Err(reason) => self.close_connection(index, reason),
            }
        }
    }

    /// Serves turns for one time slice. Returns false if the scheduler has no further one.
    fn serve_turns(&mut self) -> bool {
        self.table.step_time = Instant::now();
        let slice_end = self.table.step_time + TIME_SLICE;
        while self.table.step_time < slice_end {
            self.table.poll_probes();
            let Some(turn) = self.table.scheduler.poll_turn(self.table.step_time) else {
                return false;
            };
            self.serve_turn(turn);
        }
        true
    }

    fn serve_turn(&mut self, turn: Turn) {
        let index = turn.index;
        prefetch_value(&self.handler_states[index]);
        self.table.slots[index].connection.prefetch_state();
        let next_index = self.table.scheduler.predict_next_index();
        if let Some(next_index) = next_index {
            prefetch_value(&self.handler_states[next_index]);
            self.table.prefetch_slot(next_index);
        }
        let sent_bytes_before = self.buffers.write.sent_bytes;
        let mut report = TurnReport::default();
        let result = if self.table.slots[index].connection.is_handshaking() {
            self.serve_handshake(turn, &mut report)
        } else {
            self.serve_connection(turn, &mut report)
        };
        // The next slot has arrived by now, so the state to which it points can follow.
        if let Some(slot) = next_index.and_then(|next_index| self.table.slots.get_mut(next_index)) {
            slot.connection.prefetch_state();
        }
        report.sent_bytes = self.buffers.write.sent_bytes - sent_bytes_before;
        if let Some(state) = &mut self.handler_states[index] {
            self.handler.record_sent_bytes(state, report.sent_bytes);
        }
        self.table.step_time = Instant::now();
        if self.table.scheduler.may_probe_write(report.sent_bytes) {
            self.table.probe_write(index, report.sent_bytes);
        }
        self.table
            .scheduler
            .finish_turn(turn, report, self.table.step_time);
        // After the turn, so that the output with which the handler reacts gets another.
        self.notify_handler(self.table.slots[index].id);
        if let Err(reason) = result {
            self.close_connection(index, reason);
        }
        self.close_excess_half_closed_connection();
        self.limit_document_bytes();
    }

    fn serve_handshake(&mut self, turn: Turn, report: &mut TurnReport) -> Result<(), CloseReason> {
        let configs = self
            .setup
            .handshake_configs
            .as_ref()
            .ok_or(CloseReason::TlsError)?;
        let connection = &mut self.table.slots[turn.index].connection;
        match connection.advance_handshake(configs, &mut self.buffers)? {
            Some(true) => self.statistics.resumed_handshakes += 1,
            Some(false) => self.statistics.full_handshakes += 1,
            None => {
                report.awaits_hello = connection.awaits_client_hello();
                report.has_more_work = connection.has_unread_input();
                return Ok(());
            }
        }
        self.serve_connection(turn, report)
    }

    /// Reads up to [`MAX_READS_PER_TURN`] times, and calls the handler for the new requests.
    fn receive_requests(
        &mut self,
        index: usize,
        report: &mut TurnReport,
    ) -> Result<(), CloseReason> {
        for _ in 0..MAX_READS_PER_TURN {
            let slot = &mut self.table.slots[index];
            let (connection_id, result) = (slot.id, slot.connection.receive(&mut self.buffers));
            let (mut open_count, has_unread_input) = (0, slot.connection.has_unread_input());
            slot.connection.session.visit_exchanges(|_| open_count += 1);
            self.table
                .scheduler
                .record_open_requests(index, open_count, self.table.step_time);
            let request_count = self.buffers.context.requests.len();
            report.request_count += request_count;
            self.dispatch_requests(index);
            self.notify_handler(connection_id);
            if result.is_err() || !has_unread_input || request_count == 0 {
                return result;
            }
        }
        Ok(())
    }

    /// Handles the new requests, and writes what `turn` allows.
    fn serve_connection(&mut self, turn: Turn, report: &mut TurnReport) -> Result<(), CloseReason> {
        let slot = &self.table.slots[turn.index];
        let (connection_id, was_half_closed) = (slot.id, slot.connection.is_half_closed());
        let receive_result = self.receive_requests(turn.index, report);
        if std::mem::take(&mut self.table.slots[turn.index].has_turn_request) {
            self.handler.handle_turn(connection_id, &mut self.table);
        }
        let has_turn_request = self.table.slots[turn.index].has_turn_request;

        let kind = self.table.scheduler.get_write_kind(turn);
        let connection = &mut self.table.slots[turn.index].connection;
        let needs_refusal = self.table.scheduler.needs_refusal(turn.index);
        connection.session.visit_exchanges(|exchange| {
            if needs_refusal && exchange.is_unsent_document() {
                exchange
                    .replace_response(self.buffers.context.reject_request(Rejection::Shed, false));
                report.has_refused = true;
            }
            exchange.start_turn(kind);
        });
        let had_pipelined_input = connection.has_pipelined_input();
        let has_more_output = connection.flush(&mut self.buffers)?;
        report.has_unsent_body = connection.has_unsent_body();
        if report.has_unsent_body {
            // Output that waits for the socket or for flow control continues after their next event.
            let is_writable = !connection.is_blocked();
            connection.session.visit_exchanges(|exchange| {
                report.was_limited |= is_writable && exchange.is_limited();
                report.has_bulk_output |= is_writable && exchange.has_bulk_output();
                report.has_unsent_head |= exchange.has_unsent_head();
            });
        }
        let is_bulk_turn = kind == TurnKind::Bulk;
        report.has_bulk_output |= has_more_output && is_bulk_turn;
        report.has_more_work = (has_more_output && !is_bulk_turn)
            || has_turn_request
            || connection.has_unread_input()
            || (had_pipelined_input && connection.session.is_idle());
        receive_result?;
        connection.check_input_end(had_pipelined_input)?;
        if connection.is_half_closed() && !was_half_closed {
            let (connections, slots) = (&mut self.half_closed_connections, &self.table.slots);
            connections.retain(|&(index, id)| slots.get(index).is_some_and(|slot| slot.id == id));
            connections.push_back((turn.index, connection_id));
        }
        Ok(())
    }

    fn close_excess_half_closed_connection(&mut self) {
        if self.half_closed_connections.len() > MAX_HALF_CLOSED_CONNECTIONS
            && let Some((oldest_index, _)) = self.half_closed_connections.pop_front()
        {
            self.close_connection(oldest_index, CloseReason::Ended);
        }
    }

    fn dispatch_requests(&mut self, index: usize) {
        let context = &mut self.buffers.context;
        let slot = &self.table.slots[index];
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
                if let Some(address) = slot.connection.proxied_address.take() {
                    slot.info.peer_address = *address;
                }
                if slot.info.is_http1 {
                    self.table.scheduler.expect_siblings(index);
                }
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
        let mut slot = self.table.remove(index);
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
