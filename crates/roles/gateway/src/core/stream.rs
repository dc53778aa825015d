//! One stream's state, and the events that change it.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
};

use bytes::Bytes;
use livetier_sequencer::sources::{SourceState, SourceStatus};

use super::{
    clock::{StoredClock, StreamClock, TimeShift},
    disk::{self, Disk, DiskReply},
    forwarder::{CallKind, Forwarder},
    monitor::Monitor,
    old_spool::OldSpool,
    request::{Request, Target},
    runs::Runs,
    sources::Sources,
    spool::{DiskFailure, FragmentInfo, Spool},
    state_file::StateFile,
    types::{Action, CallError, CallId, Context, RequestId, Settings, Time, Usage},
};
use crate::failure::{Failure, FailureReason};

const CLOCK_FILE: &str = "cluster.clock";
const CLOCK_WRITE_INTERVAL_US: i64 = 10_000_000;
const LOOKUP_INTERVAL_US: i64 = 500_000;
/// Heartbeats end after this many target durations without input and without a backlog.
const IDLE_TARGET_DURATIONS: i64 = 3;

/// Receives one stream from its encoders, and forwards every run to the origins.
///
/// Call [`Self::handle_timeout`] about every 20 ms, and [`Self::poll_action`] after each call until
/// it returns `None`.
pub struct Stream {
    name: String,
    pub settings: Settings,
    clock: StreamClock,
    clock_file: StateFile,
    requests: BTreeMap<RequestId, Request>,
    next_request: RequestId,
    runs: Runs,
    sources: Sources,
    old_spool: OldSpool,
    forwarder: Forwarder,
    monitor: Monitor,
    actions: VecDeque<Action>,
    counts: Counts,
    /// The following are running times.
    input_at_us: Option<i64>,
    clock_write_at_us: i64,
    lookup_at_us: i64,
}

/// Totals since the stream was loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Fragments whose samples the origins hold.
    pub stored_fragments: u64,
    /// Accepted fragments that were unreadable, or that conflicted with the origins' recording.
    pub discarded_fragments: u64,
    /// How often the origins have begun to publish one of this gateway's runs.
    pub selections: u64,
}

/// What an operator can see of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamStatus {
    /// The time since the latest section or fragment.
    pub idle_us: Option<i64>,
    pub pending_fragments: usize,
    /// The time since the arrival of the oldest pending fragment.
    pub pending_age_us: Option<i64>,
    /// The spool does not advance, or a track is silent.
    pub is_degraded: bool,
    /// The origins publish none of this gateway's running encoders.
    pub is_standby: bool,
    /// The stream has a running encoder or a backlog.
    pub is_active: bool,
    pub has_requests: bool,
}

impl Stream {
    /// Loads the stream `name` from `disk`, which may be empty.
    pub fn load(name: &str, settings: Settings, disk: &dyn Disk, time: Time) -> io::Result<Self> {
        disk::load_files(disk, "tmp", |name| disk.remove_file(name))?;
        let (clock_file, stored_clock) = StateFile::load::<StoredClock>(disk, CLOCK_FILE)?;
        let mut runs = Runs::load(disk)?;
        let (mut spool, corrupt_count) = Spool::load(disk)?;
        let (old_spool, unusable_count) =
            OldSpool::load(disk, &settings.gateway, &mut spool, &mut runs)?;
        let sources = Sources::new(spool, &settings.gateway, &stored_clock.shifts);
        let infos = (sources.spool.list_fragments()).map(|(_, next)| &next.info);
        let arrivals = (infos.chain(old_spool.iter_waiting_parts())).map(|info| info.arrived_at_us);
        let latest_us = (arrivals.chain(runs.find_latest_time_us())).fold(0, i64::max);
        let mut stream = Self {
            name: name.into(),
            settings,
            clock: StreamClock::new(&stored_clock, latest_us, time),
            clock_file,
            requests: BTreeMap::new(),
            next_request: 0,
            runs,
            sources,
            old_spool,
            forwarder: Forwarder::default(),
            monitor: Monitor::default(),
            actions: VecDeque::new(),
            counts: Counts::default(),
            input_at_us: None,
            clock_write_at_us: i64::MIN,
            lookup_at_us: i64::MIN,
        };
        // The previous process may have ended without its last heartbeat, or be of a release without any.
        stream.forwarder.is_registered = stored_clock.time_us > 0 || latest_us > 0;
        stream.forwarder.selected_source = stored_clock.selected_source;
        let corrupt_count = corrupt_count + unusable_count;
        if corrupt_count > 0 {
            let message = format!("the fragments of {corrupt_count} corrupt spool files are lost");
            stream.report_failure(FailureReason::Storage.with_message(message));
        }
        if let repaired_count @ 1.. = stream.sources.spool.count_repaired_files() {
            let message = format!(
                "{repaired_count} spool files have a corrupt header, and were read by the copy of their index; check the disk"
            );
            stream.report_failure(FailureReason::Storage.with_message(message));
        }
        stream.handle_timeout(time);
        Ok(stream)
    }

    /// Opens a `PUT` or `POST` to `path`, which follows `/v1/cmaf/STREAM/`.
    pub fn open_request(&mut self, path: &str, time: Time) -> RequestId {
        let id = self.next_request;
        self.next_request += 1;
        let context = create_context(&self.settings, &self.clock, &self.forwarder, time);
        self.requests.insert(id, Request::new(id, path, &context));
        self.advance_requests(id..id + 1, time);
        id
    }

    /// Adds the next bytes of the request's body. Has no effect after the request's reply.
    pub fn handle_body(&mut self, id: RequestId, bytes: Bytes, time: Time) {
        let context = create_context(&self.settings, &self.clock, &self.forwarder, time);
        let Some(request) = self.requests.get_mut(&id) else {
            return;
        };
        if request.push_bytes(&bytes, &context) {
            self.input_at_us = Some(time.running_us);
            self.advance_requests(id..id + 1, time);
            self.start_work(time);
        }
    }

    /// Ends the request's body, with an error if it is incomplete.
    pub fn finish_request(&mut self, id: RequestId, result: Result<(), Failure>, time: Time) {
        if let Some(request) = self.requests.get_mut(&id) {
            request.finish_body(result);
            self.advance_requests(id..id + 1, time);
            self.start_work(time);
        }
    }

    pub fn handle_origin_reply(
        &mut self,
        id: CallId,
        result: Result<SourceStatus, CallError>,
        time: Time,
    ) {
        if let Ok(status) = &result
            && let Some(called_at_us) = self.forwarder.get_call_time_us(id)
            && let Some(shift) = self
                .clock
                .record_reply(called_at_us, status.sent_at_us, time)
        {
            self.shift_times(shift, time);
        }
        let selected_count = self.count_selected_sources();
        let followed_restored_stream = self.follows_restored_stream();
        let status = result.as_ref().map_err(CallError::clone);
        let call = (self.forwarder).handle_reply(id, status, &mut self.sources, time.running_us);
        self.counts.selections += self.count_selected_sources().saturating_sub(selected_count);
        if !followed_restored_stream && self.follows_restored_stream() {
            self.clock_write_at_us = i64::MIN;
        }
        if let Some((call, status)) = call.zip(result.ok())
            && let CallKind::Lookup { run } = call.kind
        {
            if (self.old_spool.iter_waiting_parts()).any(|info| info.source == call.source) {
                let gateway = &self.settings.gateway;
                (self.old_spool).insert_waiting_parts(&status, &mut self.sources, gateway);
            } else {
                (self.runs.named).restore_run(
                    (&run, &call.source),
                    &status,
                    self.clock.get_time_us(time),
                );
            }
        }
        self.handle_timeout(time);
    }

    pub fn handle_disk_reply(&mut self, reply: DiskReply, time: Time) {
        let is_harmless = self.runs.is_old_file_harmless(&reply.name);
        let clock_file = Some(&mut self.clock_file).filter(|file| file.name == reply.name);
        if let Some(file) = clock_file.or(self.runs.find_file(&reply.name)) {
            if let Some((failure, removal)) =
                file.handle_reply(reply.result.map(drop), is_harmless, time.running_us)
            {
                self.actions.extend(removal.map(Action::Disk));
                self.report_failure(failure);
            }
        } else if let Err(failure) = self.sources.spool.handle_reply(reply, time.running_us) {
            self.handle_spool_failure(failure, time);
        }
        self.handle_timeout(time);
    }

    pub fn handle_timeout(&mut self, time: Time) {
        self.remove_stored_fragments(time);
        self.advance_requests(0..self.next_request, time);
        self.start_work(time);
        self.sources.remove_idle_source();
        let context = create_context(&self.settings, &self.clock, &self.forwarder, time);
        if let Some(failure) = self.monitor.check_sources(&self.sources, &context) {
            self.report_failure(failure);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        (self.actions.pop_front())
            .or_else(|| self.sources.warnings.pop().map(Action::Report))
            .or_else(|| {
                let request = (self.old_spool).poll_request(&mut self.sources.spool, &self.runs);
                request.map(Action::Disk)
            })
    }

    pub fn get_usage(&self) -> Usage {
        let request_bytes: usize = self.requests.values().map(Request::count_bytes).sum();
        Usage {
            buffer_bytes: request_bytes + self.sources.spool.count_unwritten_bytes(),
            spool_bytes: self.sources.spool.count_bytes(),
        }
    }

    pub fn get_counts(&self) -> Counts {
        self.counts
    }

    pub fn get_status(&self, time: Time) -> StreamStatus {
        let context = create_context(&self.settings, &self.clock, &self.forwarder, time);
        let mut fragments = self.sources.spool.list_fragments();
        let since_us = Some(time.running_us - 2 * context.get_target_duration_us());
        let running = (self.sources.sources.values())
            .filter(|source| source.received_at_us >= since_us && source.status_call.is_some());
        let mut states = running.map(|source| source.state).peekable();
        StreamStatus {
            idle_us: self.input_at_us.map(|at_us| time.running_us - at_us),
            pending_fragments: fragments.len(),
            pending_age_us: (fragments.next())
                .map(|(_, oldest)| context.now_us - oldest.info.arrived_at_us),
            is_degraded: self.monitor.is_degraded,
            is_standby: context.limits.is_some()
                && states.peek().is_some()
                && states.all(|state| state == SourceState::Standby),
            is_active: !self.is_idle(&context),
            has_requests: !self.requests.is_empty(),
        }
    }

    /// Returns the cluster time of the latest known request, which may precede a restart.
    pub fn find_latest_use_us(&self) -> Option<i64> {
        self.runs.find_latest_time_us()
    }

    /// Whether a crash now would lose no accepted section or fragment.
    pub fn is_durable(&self) -> bool {
        self.sources.spool.count_unwritten_bytes() == 0 && !self.runs.has_pending_write()
    }

    fn advance_requests(&mut self, ids: Range<RequestId>, time: Time) {
        let mut target = Target {
            context: create_context(&self.settings, &self.clock, &self.forwarder, time),
            runs: &mut self.runs,
            sources: &mut self.sources,
            reports: Vec::new(),
            video_section: None,
        };
        let mut replies = Vec::new();
        for (&id, request) in self.requests.range_mut(ids) {
            replies.extend(request.advance(&mut target).map(|reply| (id, reply)));
        }
        if let Some(id) = target.video_section {
            self.forwarder.record_video_section(id, &target.context);
        }
        (self.actions).extend(target.reports.into_iter().map(Action::Report));
        for (id, reply) in replies {
            self.requests.remove(&id);
            self.actions.push_back(Action::Reply(id, reply));
        }
    }

    fn remove_stored_fragments(&mut self, time: Time) {
        let context = create_context(&self.settings, &self.clock, &self.forwarder, time);
        let stored_count = (self.sources).remove_stored_fragments(&mut self.runs.named, &context);
        if stored_count > 0 {
            self.counts.stored_fragments += stored_count as u64;
            self.monitor.record_progress();
        }
        let losses = std::mem::take(&mut self.sources.losses);
        self.counts.discarded_fragments += losses.len() as u64;
        for (id, failure) in &losses {
            (self.requests.values_mut()).for_each(|request| request.record_loss(*id, failure));
        }
        if let Some((_, failure)) = losses.into_iter().next() {
            self.report_failure(failure);
        }
    }

    /// Starts the calls and the writes that are due.
    fn start_work(&mut self, time: Time) {
        let is_synchronized = self.clock.is_synchronized();
        if is_synchronized {
            self.remove_stored_fragments(time);
        }
        let context = create_context(&self.settings, &self.clock, &self.forwarder, time);
        let (running_us, is_idle) = (time.running_us, self.is_idle(&context));
        let requests = self.requests.values();
        let waiting_part = self.old_spool.iter_waiting_parts().next();
        self.forwarder.held_since_us = (requests
            .filter_map(|request| request.find_held_arrival_us(&self.runs)))
        .chain(self.runs.fixed.find_waiting_time_us())
        .chain(waiting_part.map(|info| info.arrived_at_us))
        .min();
        (self.forwarder.clock_step_us).clone_from(&self.clock.step_us);
        // A request about a source fixes its start, which needs the cluster clock.
        if is_synchronized && waiting_part.is_none() {
            let may_fill_hole = |hole_us: Range<i64>, next: &FragmentInfo| {
                (self.requests.values()).any(|request| request.may_fill_hole(&hole_us, next))
            };
            let (forwarder, sources) = (&mut self.forwarder, &mut self.sources);
            (self.actions).extend(forwarder.start_uploads(
                &self.name,
                sources,
                &self.runs,
                &may_fill_hole,
                &context,
            ));
        }
        let sources = Some(&self.sources).filter(|_| is_synchronized);
        (self.actions)
            .extend((self.forwarder).start_heartbeat(&self.name, sources, is_idle, &context));
        if is_synchronized && running_us >= self.lookup_at_us {
            let lookups =
                (self.requests.values()).filter_map(|request| request.find_lookup(&self.runs));
            let old_lookup = waiting_part.map(|info| (info.source.as_str(), info.source.clone()));
            for lookup in lookups.chain(old_lookup) {
                self.lookup_at_us = running_us + LOOKUP_INTERVAL_US;
                (self.actions).extend(self.forwarder.start_lookup(&self.name, lookup, &context));
            }
        }

        if let Some(from_us) = self.clock.get_estimated_from_us()
            && let Some(zero) = self.clock.find_zero_time(&self.settings, time)
        {
            for starts in self.runs.borrow_starts() {
                starts.record_estimates(from_us, &zero.boot_id, zero.time_us);
            }
        }
        let stored_clock = (self.clock).to_stored(time, self.forwarder.selected_source.clone());
        if is_idle && !self.forwarder.is_registered {
            self.clock.expire_synchronization(time);
        } else if running_us >= self.clock_write_at_us {
            self.clock_write_at_us = running_us + CLOCK_WRITE_INTERVAL_US;
            self.clock_file.record_change();
        }
        for (source, track) in self.sources.conflicts.drain(..) {
            self.runs.named.record_conflict(&source, &track);
        }
        self.sources.spool.start_write(running_us);
        let writes = (self.runs.start_writes(running_us))
            .chain(self.clock_file.start_write(&stored_clock, running_us));
        self.actions.extend(writes.map(Action::Disk));
    }

    fn is_idle(&self, context: &Context) -> bool {
        let timeout_us = IDLE_TARGET_DURATIONS * context.get_target_duration_us();
        self.sources.spool.list_fragments().len() == 0
            && self.old_spool.iter_waiting_parts().next().is_none()
            && self.input_at_us < Some(context.running_us - timeout_us)
    }

    fn handle_spool_failure(&mut self, failure: DiskFailure, time: Time) {
        match failure {
            DiskFailure::Write(failure) => {
                for request in self.requests.values_mut() {
                    request.record_write_failure(&self.sources, time.running_us, &failure);
                }
                self.report_failure(failure);
            }
            DiskFailure::Read(failure) => self.report_failure(failure),
            DiskFailure::Loss(failure, ids) => {
                (ids.into_iter()).for_each(|id| self.sources.discard_fragment(id, failure.clone()));
            }
        }
    }

    fn shift_times(&mut self, shift: TimeShift, time: Time) {
        self.runs.shift_times(shift);
        self.sources.shift_times(shift);
        if let Some(zero) = self.clock.find_zero_time(&self.settings, time) {
            let corrections = (self.runs.borrow_starts())
                .map(|starts| starts.correct_estimates(shift.from_us, &zero.boot_id, zero.time_us));
            for (old_us, new_us) in corrections.concat() {
                self.sources.replace_start(old_us, new_us);
            }
        }
        let times_us = self.requests.values_mut().flat_map(Request::list_times_mut);
        times_us.for_each(|time_us| shift.apply_to(time_us));
        self.clock_write_at_us = i64::MIN;
    }

    fn count_selected_sources(&self) -> u64 {
        let sources = self.sources.sources.values();
        (sources.filter(|source| source.state == SourceState::Selected)).count() as u64
    }

    fn follows_restored_stream(&self) -> bool {
        (self.sources.sources.values()).any(|source| source.follows_restored_stream())
    }

    fn report_failure(&mut self, failure: Failure) {
        self.actions.push_back(Action::Report(failure));
    }
}

fn create_context<'a>(
    settings: &'a Settings,
    clock: &StreamClock,
    forwarder: &Forwarder,
    time: Time,
) -> Context<'a> {
    Context {
        settings,
        now_us: clock.get_time_us(time),
        is_synchronized: clock.is_synchronized(),
        running_us: time.running_us,
        reachable_us: clock.get_reachable_us(time),
        limits: forwarder.get_limits(),
    }
}
