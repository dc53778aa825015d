//! Runs a scenario in virtual time: the encoders, the gateways, the network and the origins.

use std::{collections::BTreeMap, rc::Rc};

use bytes::Bytes;
use livetier_gateway::core::{Action, CallError, CallId, DiskReply, DiskRequest, FailureReason};
use livetier_sequencer::{
    Command, Sequencer,
    sources::{AppendRequest, Plan, SourceCommand, SourceStatus, plan_stream},
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::{
    gateway::{Gateway, Process},
    history::{Arrival, History, Operation, OperationKind, Reply},
    media::SECOND_US,
    origins::{Origins, STREAM_NAME},
    random_planner::create_random_plan,
    scenario::{FIRST_SIGNALLING_SEED, FaultKind, Scenario},
    signals::{Signal, list_signals},
};

/// The intervals and timeouts of the real drivers.
const GATEWAY_TIMER_US: i64 = 20_000;
const PLANNER_TIMER_US: i64 = 50_000;
const TICK_US: i64 = 500_000;
const CALL_TIMEOUT_US: i64 = 5 * SECOND_US;
const MAX_RETRY_DELAY_US: i64 = 500_000;
const BACKLOG_TIMEOUT_US: i64 = 15 * SECOND_US;
/// The simulation continues for this long after the encoders have stopped.
const SETTLING_US: i64 = 8 * SECOND_US;

macro_rules! trace {
    ($world:expr, $($argument:tt)*) => {
        if $world.is_traced {
            println!("{:9.6} {}", $world.now_us as f64 / 1e6, format_args!($($argument)*));
        }
    };
}

enum Event {
    Chunk {
        upload: usize,
        index: usize,
    },
    /// It is dropped unless the gateway still has that process.
    Process(ProcessId, ProcessEvent),
    /// A copy of a call is committed. `None` for the caller of a copy whose reply nobody awaits.
    Attempt(Rc<Call>, Option<ProcessId>),
    Signal {
        signal: Signal,
        gateway: usize,
    },
    PlannerTimer,
    /// `is_awaited` if the current leader has proposed it.
    Plan {
        plan: Plan,
        is_awaited: bool,
    },
    Tick,
    Backup {
        fault: usize,
        gateway: usize,
    },
    LogBackup,
    FaultStart(usize),
    FaultEnd(usize),
    /// The cluster time is that at which the origins received the request.
    Operation(Operation, Option<i64>),
}

#[derive(Clone, Copy)]
struct ProcessId {
    gateway: usize,
    id: u64,
}

enum ProcessEvent {
    Timer,
    OriginReply(CallId, Result<SourceStatus, CallError>),
    DiskOperation(DiskRequest),
    DiskReply(DiskReply),
}

struct Call {
    id: CallId,
    request: Box<AppendRequest>,
    bodies: Vec<Bytes>,
    sent_at_us: i64,
}

struct World<'a> {
    scenario: &'a Scenario,
    is_traced: bool,
    random: SmallRng,
    now_us: i64,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(i64, u64), Event>,
    event_count: u64,
    gateways: Vec<Gateway>,
    origins: Origins,
    is_plan_pending: bool,
    /// The state on which a deposed leader still plans.
    stale_sequencer: Option<Sequencer>,
    history: History,
}

pub fn run_scenario(scenario: &Scenario, seed: u64, is_traced: bool) -> History {
    let mut world = World {
        scenario,
        is_traced,
        random: SmallRng::seed_from_u64(!seed),
        now_us: 0,
        events: BTreeMap::new(),
        event_count: 0,
        gateways: Vec::from_iter((0..scenario.gateway_count).map(|_| Gateway::default())),
        origins: Origins::new(is_traced),
        is_plan_pending: false,
        stale_sequencer: None,
        history: History::default(),
    };
    world.schedule_scenario();
    if seed >= FIRST_SIGNALLING_SEED && scenario.has_run_names && !scenario.reuses_run_names {
        world.schedule_signals();
    }
    while let Some(((time_us, _), event)) = world.events.pop_first()
        && time_us < scenario.end_us + SETTLING_US
    {
        world.now_us = time_us;
        world.handle_event(event);
    }
    let processes = world.gateways.iter().flat_map(|gateway| &gateway.process);
    let uploads = processes.flat_map(|process| process.unanswered_uploads.values());
    world.history.unanswered_uploads = uploads.copied().collect();
    world.history.recordings = world.origins.list_recorded_parts();
    // An end completes the text tracks.
    let (sequencer, stream) = (&mut world.origins.sequencer, STREAM_NAME.into());
    let _ = sequencer.apply_command(&Command::EndStream { stream }, &mut Vec::new());
    world.history.stream = sequencer.timeline().find_stream(STREAM_NAME).cloned();
    world.history
}

impl World<'_> {
    fn schedule_scenario(&mut self) {
        for (index, fault) in self.scenario.faults.iter().enumerate() {
            if let FaultKind::Crash {
                gateway,
                backup_time_us: Some(time_us),
            } = fault.kind
            {
                let fault = index;
                self.schedule_event(time_us, Event::Backup { fault, gateway });
            }
            if let FaultKind::Recovery { backup_time_us } = fault.kind {
                self.schedule_event(backup_time_us, Event::LogBackup);
            }
            self.schedule_event(fault.interval_us.start, Event::FaultStart(index));
            self.schedule_event(fault.interval_us.end, Event::FaultEnd(index));
        }
        (0..self.gateways.len()).for_each(|index| self.start_gateway(index));
        // Requests that are released together arrive in any order.
        for (upload, request) in self.scenario.uploads.iter().enumerate() {
            let time_us = request.get_start_time_us() + self.random.random_range(0..500);
            self.schedule_event(time_us, Event::Chunk { upload, index: 0 });
        }
        self.schedule_event(0, Event::PlannerTimer);
        self.schedule_event(0, Event::Tick);
    }

    fn schedule_event(&mut self, time_us: i64, event: Event) {
        self.event_count += 1;
        (self.events).insert((time_us.max(self.now_us), self.event_count), event);
    }

    /// Schedules `event` after the time that one message or one commit takes.
    fn send_event(&mut self, event: Event) {
        let delay_us = self.random.random_range(200..self.scenario.max_latency_us);
        self.schedule_event(self.now_us + delay_us, event);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Chunk { upload, index } => self.deliver_chunk(upload, index),
            Event::Process(id, event) => self.handle_process_event(id, event),
            Event::Attempt(call, caller) => self.handle_attempt(call, caller),
            Event::Signal { signal, gateway } => self.forward_signal(signal, gateway),
            Event::PlannerTimer => {
                self.schedule_event(self.now_us + PLANNER_TIMER_US, Event::PlannerTimer);
                if self.find_fault_end(FaultKind::Outage).is_none() {
                    self.origins.share_cluster_time(self.now_us);
                }
                self.run_planner();
                self.run_faulty_planners();
            }
            Event::Plan { plan, is_awaited } => self.commit_plan(plan, is_awaited),
            Event::Tick => {
                self.schedule_event(self.now_us + TICK_US, Event::Tick);
                if self.find_fault_end(FaultKind::Outage).is_none() {
                    let elapsed_ms = (TICK_US / 1000) as u32;
                    let tick = Command::Tick { elapsed_ms };
                    (self
                        .origins
                        .commit_command(&tick, self.now_us, &mut self.history))
                    .unwrap();
                    if i64::from(self.scenario.window_s) * SECOND_US < self.now_us {
                        self.origins.observe_expiry(self.now_us, &mut self.history);
                    }
                }
            }
            Event::Backup { fault, gateway } => {
                let gateway = &mut self.gateways[gateway];
                (gateway.backups).insert(fault, gateway.disk.files.borrow().clone());
            }
            Event::LogBackup => self.origins.save_backup(&self.history),
            Event::FaultStart(index) => self.start_fault(index),
            Event::FaultEnd(index) => self.end_fault(index),
            Event::Operation(operation, time_us) => self.poll_operation(operation, time_us),
        }
    }

    /// Returns when the current fault of `kind` ends, if there is one.
    fn find_fault_end(&self, kind: FaultKind) -> Option<i64> {
        let faults = self.scenario.faults.iter();
        let current =
            faults.filter(|fault| fault.kind == kind && fault.interval_us.contains(&self.now_us));
        current.map(|fault| fault.interval_us.end).max()
    }

    fn start_fault(&mut self, index: usize) {
        let fault = &self.scenario.faults[index];
        trace!(self, "START {fault:?}");
        match fault.kind {
            FaultKind::Crash { gateway, .. } => {
                let gateway = &mut self.gateways[gateway];
                gateway.process = None;
                if self.random.random_bool(0.5) {
                    gateway.disk.undo_removals();
                }
                if let Some(files) = gateway.backups.remove(&index) {
                    gateway.disk.files.replace(files);
                }
            }
            FaultKind::Pause { gateway } => {
                let process = self.gateways[gateway].process.as_mut().unwrap();
                process.paused_until_us = fault.interval_us.end;
                process.paused_us += fault.interval_us.end - fault.interval_us.start;
            }
            FaultKind::Recovery { .. } => {
                self.origins
                    .restore_backup(self.random.random(), &mut self.history);
            }
            FaultKind::DelayedProposals => {
                self.stale_sequencer = Some(self.origins.sequencer.clone());
            }
            FaultKind::ClockJump {
                offset_us,
                restarts_origin,
            } => {
                self.origins.wall_offset_us += offset_us;
                if restarts_origin {
                    self.origins.restart_origin();
                }
            }
            FaultKind::Operation(kind) => {
                let operation = Operation {
                    kind,
                    requested_at_us: self.now_us,
                    committed_at_us: self.now_us,
                };
                self.poll_operation(operation, None);
            }
            FaultKind::Partition { .. } | FaultKind::WriteErrors { .. } | FaultKind::Outage => {}
        }
    }

    fn end_fault(&mut self, index: usize) {
        let fault = &self.scenario.faults[index];
        trace!(self, "END {fault:?}");
        match fault.kind {
            FaultKind::Crash { gateway, .. } => self.start_gateway(gateway),
            FaultKind::DelayedProposals => self.stale_sequencer = None,
            FaultKind::Outage => self.origins.restart_all_origins(),
            _ => {}
        }
    }

    /// Follows the origins' handlers, which wait for the backlog before an end.
    fn poll_operation(&mut self, mut operation: Operation, received_at_us: Option<i64>) {
        let (now_us, kind) = (self.now_us, operation.kind);
        if self.find_fault_end(FaultKind::Outage).is_some()
            || now_us - operation.requested_at_us > BACKLOG_TIMEOUT_US
        {
            return;
        }
        let Some(cluster_time_us) = self.origins.read_cluster_time_us(now_us) else {
            let event = Event::Operation(operation, received_at_us);
            return self.schedule_event(now_us + PLANNER_TIMER_US, event);
        };
        let received_at_us = received_at_us.unwrap_or(cluster_time_us);
        let backlog = (self.origins.sequencer).find_backlog(STREAM_NAME, received_at_us);
        if kind == OperationKind::End && backlog.is_some() {
            let event = Event::Operation(operation, Some(received_at_us));
            self.schedule_event(now_us + GATEWAY_TIMER_US, event);
        } else if (self.origins).commit_operation(kind, now_us, &mut self.history) {
            trace!(self, "COMMIT {kind:?}");
            operation.committed_at_us = now_us;
            self.history.operations.push(operation);
        }
    }
}

/// The gateways.
impl World<'_> {
    fn start_gateway(&mut self, gateway: usize) {
        let id = self.random.random();
        match self.gateways[gateway].start_process(gateway, id, self.scenario.window_s, self.now_us)
        {
            Ok(()) => self.handle_process_event(ProcessId { gateway, id }, ProcessEvent::Timer),
            Err(error) => (self.history.errors).push(format!("a gateway cannot start: {error}")),
        }
    }

    fn find_process(&mut self, id: ProcessId) -> Option<&mut Process> {
        let process = self.gateways[id.gateway].process.as_mut();
        process.filter(|process| process.id == id.id)
    }

    fn deliver_chunk(&mut self, upload_index: usize, index: usize) {
        let (upload, now_us) = (&self.scenario.uploads[upload_index], self.now_us);
        let Some(process) = &mut self.gateways[upload.gateway].process else {
            return;
        };
        if process.paused_until_us > now_us {
            let time_us = process.paused_until_us + self.random.random_range(0..500);
            let upload = upload_index;
            return self.schedule_event(time_us, Event::Chunk { upload, index });
        }
        let (chunk, time) = (&upload.chunks[index], process.read_clocks(now_us));
        if index == 0 {
            let request = process.stream.open_request(&upload.path, time);
            process.open_requests.insert(upload_index, request);
            process.unanswered_uploads.insert(request, upload_index);
        }
        let Some(&request) = process.open_requests.get(&upload_index) else {
            return;
        };
        let is_last = index + 1 == upload.chunks.len();
        if process.unanswered_uploads.contains_key(&request) {
            (process.stream).handle_body(request, chunk.bytes.clone(), time);
            if is_last {
                let failure =
                    || FailureReason::Interrupted.with_message("the connection was reset");
                let result = upload.is_cut.then(failure).map_or(Ok(()), Err);
                process.stream.finish_request(request, result, time);
            }
        }
        let id = ProcessId {
            gateway: upload.gateway,
            id: process.id,
        };
        if is_last {
            process.open_requests.remove(&upload_index);
        } else {
            let (upload_index, index) = (upload_index, index + 1);
            let event = Event::Chunk {
                upload: upload_index,
                index,
            };
            self.schedule_event(upload.chunks[index].time_us, event);
        }
        trace!(
            self,
            "gateway {} reads {} of run {} (upload {upload_index}): {:?}{}",
            upload.gateway,
            upload.path,
            upload.run,
            chunk.content,
            ["", ", last", "", ", cut"][usize::from(is_last) + 2 * usize::from(upload.is_cut)]
        );
        self.history.arrivals.push(Arrival {
            upload: upload_index,
            content: chunk.content,
            time_us: now_us,
        });
        self.perform_actions(id);
    }

    fn handle_process_event(&mut self, id: ProcessId, event: ProcessEvent) {
        let now_us = self.now_us;
        let Some(process) = self.find_process(id) else {
            return;
        };
        if process.paused_until_us > now_us {
            let time_us = process.paused_until_us + self.random.random_range(0..500);
            return self.schedule_event(time_us, Event::Process(id, event));
        }
        let time = process.read_clocks(now_us);
        match event {
            ProcessEvent::Timer => {
                process.stream.handle_timeout(time);
                self.schedule_event(now_us + GATEWAY_TIMER_US, Event::Process(id, event));
            }
            ProcessEvent::OriginReply(call, result) => {
                process.stream.handle_origin_reply(call, result, time);
            }
            ProcessEvent::DiskOperation(request) => {
                let gateway = id.gateway;
                let is_failing = self
                    .find_fault_end(FaultKind::WriteErrors { gateway })
                    .is_some();
                let disk = &mut self.gateways[gateway].disk;
                disk.fails_writes = is_failing;
                let reply = request.execute(disk);
                self.send_event(Event::Process(id, ProcessEvent::DiskReply(reply)));
            }
            ProcessEvent::DiskReply(reply) => process.stream.handle_disk_reply(reply, time),
        }
        self.perform_actions(id);
    }

    fn perform_actions(&mut self, id: ProcessId) {
        while let Some(process) = self.find_process(id)
            && let Some(action) = process.stream.poll_action()
        {
            match action {
                Action::Reply(request, result) => {
                    let upload = process.unanswered_uploads.remove(&request);
                    let upload = upload.expect("a request is answered once");
                    trace!(
                        self,
                        "gateway {} answers upload {upload}: {result:?}", id.gateway
                    );
                    let time_us = self.now_us;
                    (self.history.replies).insert(upload, Reply { time_us, result });
                }
                Action::CallOrigin(call_id, request, bodies) => {
                    let call = Call {
                        id: call_id,
                        request,
                        bodies,
                        sent_at_us: self.now_us,
                    };
                    self.send_event(Event::Attempt(Rc::new(call), Some(id)));
                }
                Action::Disk(request) => {
                    self.send_event(Event::Process(id, ProcessEvent::DiskOperation(request)));
                }
                Action::Report(failure) => trace!(self, "gateway {} reports {failure}", id.gateway),
            }
        }
    }
}

/// The cues and the events.
impl World<'_> {
    fn schedule_signals(&mut self) {
        for run in &self.scenario.runs {
            for signal in list_signals(run) {
                for &gateway in &run.settings.gateways {
                    let mut crashes = self.scenario.list_crashes(gateway);
                    if !crashes.any(|(times_us, _)| times_us.contains(&signal.due_time_us)) {
                        self.schedule_event(signal.due_time_us, Event::Signal { signal, gateway });
                    }
                }
            }
        }
    }

    fn forward_signal(&mut self, signal: Signal, gateway: usize) {
        let now_us = self.now_us;
        let is_cut_off = self.scenario.faults.iter().any(|fault| {
            (fault.get_gateway() == Some(gateway) || fault.kind == FaultKind::Outage)
                && fault.interval_us.contains(&now_us)
        });
        let Some(cluster_time_us) = (!is_cut_off)
            .then(|| self.origins.read_cluster_time_us(now_us))
            .flatten()
        else {
            return self
                .schedule_event(now_us + GATEWAY_TIMER_US, Event::Signal { signal, gateway });
        };
        let results = (signal.create_commands(gateway, now_us, cluster_time_us)).map(|command| {
            self.origins
                .commit_command(&command, now_us, &mut self.history)
        });
        trace!(self, "SIGNAL {signal:?}: {results:?}");
        if results.iter().all(Result::is_ok) {
            (self.history.signal_times_us.entry(signal.format_label())).or_insert(now_us);
        }
    }
}

/// The network and the origins.
impl World<'_> {
    fn handle_attempt(&mut self, call: Rc<Call>, caller: Option<ProcessId>) {
        let is_partitioned = |loses_only_replies| {
            caller.is_some_and(|ProcessId { gateway, .. }| {
                let kind = FaultKind::Partition {
                    gateway,
                    loses_only_replies,
                };
                self.find_fault_end(kind).is_some()
            })
        };
        let is_reply_lost = is_partitioned(true);
        let is_lost = is_partitioned(false) || self.find_fault_end(FaultKind::Outage).is_some();
        if !is_lost
            && !call.request.is_synchronized()
            && self.origins.read_cluster_time_us(self.now_us).is_none()
        {
            let time_us = self.now_us + PLANNER_TIMER_US;
            return self.schedule_event(time_us, Event::Attempt(call, caller));
        }
        let result = (!is_lost).then(|| self.commit_call(&call));
        let Some(caller) = caller else {
            return;
        };
        if let Some(end_us) = self.find_fault_end(FaultKind::DelayedProposals)
            && self.random.random_bool(0.5)
        {
            let time_us = self.random.random_range(self.now_us..end_us);
            self.schedule_event(time_us, Event::Attempt(call.clone(), None));
        }
        let elapsed_us = self.now_us - call.sent_at_us;
        let result = match result.filter(|_| !is_reply_lost) {
            Some(result) => result,
            None if elapsed_us >= CALL_TIMEOUT_US => Err(CallError::Unavailable),
            None if self.find_process(caller).is_none() => return,
            None => {
                let time_us = self.now_us + (elapsed_us / 8).clamp(20_000, MAX_RETRY_DELAY_US);
                return self.schedule_event(time_us, Event::Attempt(call, Some(caller)));
            }
        };
        let reply = ProcessEvent::OriginReply(call.id, result);
        self.send_event(Event::Process(caller, reply));
    }

    fn commit_call(&mut self, call: &Call) -> Result<SourceStatus, CallError> {
        let (request, history) = (&call.request, &mut self.history);
        let result = (self.origins).commit_append(request, &call.bodies, self.now_us, history);
        trace!(self, "{}", crate::report::describe_append(request, &result));
        self.run_planner();
        result.map_err(|rejection| {
            (self.history.errors).push(format!("the origins rejected an append: {rejection}"));
            CallError::Invalid(rejection.to_string())
        })
    }

    fn run_planner(&mut self) {
        if self.is_plan_pending || self.find_fault_end(FaultKind::Outage).is_some() {
            return;
        }
        let input = (self.origins).create_planner_input(self.now_us, self.random.random());
        if let Some(input) = input
            && let Some(plan) = plan_stream(&self.origins.sequencer, STREAM_NAME, &input)
        {
            self.is_plan_pending = true;
            let is_awaited = true;
            self.send_event(Event::Plan { plan, is_awaited });
        }
    }

    fn run_faulty_planners(&mut self) {
        let is_awaited = false;
        if let Some(sequencer) = &self.stale_sequencer
            && let Some(end_us) = self.find_fault_end(FaultKind::DelayedProposals)
        {
            let input = (self.origins).create_planner_input(self.now_us, self.random.random());
            if let Some(input) = input
                && let Some(plan) = plan_stream(sequencer, STREAM_NAME, &input)
            {
                let time_us = self.random.random_range(self.now_us..end_us);
                self.schedule_event(time_us, Event::Plan { plan, is_awaited });
            }
        }
        if self.scenario.has_random_planner && self.random.random_bool(0.2) {
            let plan = create_random_plan(&self.origins.sequencer, &mut self.random);
            self.send_event(Event::Plan { plan, is_awaited });
        }
    }

    fn commit_plan(&mut self, plan: Plan, is_awaited: bool) {
        if let Some(end_us) = self.find_fault_end(FaultKind::Outage) {
            return self.schedule_event(end_us, Event::Plan { plan, is_awaited });
        }
        let command = Command::Source(Box::new(SourceCommand::Plan(plan)));
        let result = (self.origins).commit_command(&command, self.now_us, &mut self.history);
        trace!(self, "PLAN (awaited: {is_awaited}) {result:?}: {command:?}");
        if is_awaited {
            self.is_plan_pending = false;
            if result.is_ok() {
                self.run_planner();
            }
        }
    }
}
