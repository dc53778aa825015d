//! The thread that runs one stream's core, and performs its actions.

use std::{
    collections::HashMap,
    sync::{Arc, mpsc},
    time::Duration,
};

use tokio::{runtime::Handle, sync::oneshot};

use super::{Event, Reply, RequestKey, Shared, Snapshot};
use crate::{
    core::{Action, Counts, RequestId, Stream, Time},
    server::{clock::TICK_INTERVAL, services::Share},
};

/// A stream without input, requests and a backlog only repeats failed writes and its last heartbeat.
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Worker {
    name: String,
    stream: Stream,
    shared: Arc<Shared>,
    runtime: Handle,
    /// The requests without a reply.
    request_ids: HashMap<RequestKey, RequestId>,
    replies: HashMap<RequestId, (RequestKey, oneshot::Sender<Reply>)>,
    /// What the gateway's metrics include of this stream.
    counts: Counts,
    /// That of the latest event.
    time: Time,
    /// The monotonic time of the latest [`Event::Timeout`].
    ticked_at_us: i64,
}

impl Worker {
    /// Must be called within the runtime. `time` is that of the stream's load.
    pub fn new(name: &str, stream: Stream, shared: Arc<Shared>, time: Time) -> Self {
        let mut worker = Self {
            name: name.into(),
            stream,
            shared,
            runtime: Handle::current(),
            request_ids: HashMap::new(),
            replies: HashMap::new(),
            counts: Counts::default(),
            time,
            ticked_at_us: time.monotonic_us,
        };
        worker.handle_event(Event::Timeout, time);
        worker
    }

    /// Returns after [`Event::Stop`].
    pub fn handle_events(mut self, events: &mpsc::Receiver<(Event, Time)>) {
        loop {
            let status = self.shared.snapshot.lock().status;
            let interval = match status.is_active || status.has_requests {
                true => TICK_INTERVAL,
                false => IDLE_TICK_INTERVAL,
            };
            let elapsed_us = (self.time.monotonic_us - self.ticked_at_us) as u64;
            let Some(timeout) = interval.checked_sub(Duration::from_micros(elapsed_us)) else {
                self.handle_event(Event::Timeout, self.time);
                continue;
            };
            match events.recv_timeout(timeout) {
                Ok((Event::Stop, _)) => return,
                Ok((event, time)) => self.handle_event(event, time),
                Err(_) => self.handle_event(Event::Timeout, self.shared.services.clock.get_time()),
            }
        }
    }

    fn handle_event(&mut self, event: Event, time: Time) {
        // Two threads can send their events in another order than they have read the clock.
        if time.monotonic_us > self.time.monotonic_us {
            self.time = Time {
                running_us: time.running_us.max(self.time.running_us),
                ..time
            };
        }
        let (stream, time) = (&mut self.stream, self.time);
        let mut acknowledgement = None;
        match event {
            Event::Open(key, path, sender) => {
                let id = stream.open_request(&path, time);
                self.request_ids.insert(key, id);
                self.replies.insert(id, (key, sender));
            }
            Event::Body(key, bytes, sender) => {
                if let Some(&id) = self.request_ids.get(&key) {
                    stream.handle_body(id, bytes, time);
                }
                acknowledgement = Some(sender);
            }
            Event::Finish(key, result) => {
                if let Some(&id) = self.request_ids.get(&key) {
                    stream.finish_request(id, result, time);
                }
            }
            Event::OriginReply(id, result) => stream.handle_origin_reply(id, *result, time),
            Event::DiskReply(reply) => stream.handle_disk_reply(reply, time),
            Event::Timeout => {
                let share = self.shared.snapshot.lock().share;
                stream.settings = self.shared.services.create_settings(share);
                stream.handle_timeout(time);
                self.ticked_at_us = time.monotonic_us;
            }
            Event::Stop => {}
        }
        self.publish_snapshot();
        while let Some(action) = self.stream.poll_action() {
            self.perform_action(action);
        }
        drop(acknowledgement);
    }

    fn perform_action(&mut self, action: Action) {
        let shared = self.shared.clone();
        match action {
            Action::Reply(id, reply) => {
                if let Some((key, sender)) = self.replies.remove(&id) {
                    self.request_ids.remove(&key);
                    sender.send(reply).ok();
                }
            }
            Action::CallOrigin(id, request, bodies) => {
                self.runtime.spawn(async move {
                    let result = shared.services.call_origins(&request, &bodies).await;
                    shared.send_event(Event::OriginReply(id, Box::new(result)));
                });
            }
            Action::Disk(request) => {
                self.runtime.spawn_blocking(move || {
                    if let Some(directory) = &*shared.directory.read() {
                        shared.send_event(Event::DiskReply(request.execute(directory)));
                    }
                });
            }
            Action::Report(failure) => shared.services.health.report_failure(&self.name, &failure),
        }
    }

    fn publish_snapshot(&mut self) {
        let (stream, services) = (&self.stream, &self.shared.services);
        let (status, counts) = (stream.get_status(self.time), stream.get_counts());
        let snapshot = Snapshot {
            share: Share {
                usage: stream.get_usage(),
                active_count: status.is_active.into(),
            },
            status,
            is_durable: stream.is_durable(),
            latest_use_us: stream.find_latest_use_us(),
        };
        let (health, previous) = (&services.health, *self.shared.snapshot.lock());
        services.replace_share(previous.share, snapshot.share);
        let previous_counts = std::mem::replace(&mut self.counts, counts);
        health.record_counts(&self.name, previous_counts, counts);
        (health.standby_streams)
            .inc_by(i64::from(status.is_standby) - i64::from(previous.status.is_standby));
        *self.shared.snapshot.lock() = snapshot;
    }
}
