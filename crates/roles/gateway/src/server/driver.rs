//! Passes events to one stream's core, and performs its actions.

use std::{collections::HashMap, io, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    directory::Directory,
    services::{Services, Share},
};
use crate::core::{Action, Counts, Failure, FailureReason, RequestId, Stream, StreamStatus, Time};

/// A quarter of the server's connections, so that one stream's backlog leaves some for the others.
const MAX_OPEN_REQUESTS: usize = 512;
const BUFFER_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BUFFER_ATTEMPTS: u32 = 100;

pub(crate) type Reply = Result<(), Failure>;

pub(crate) struct Driver {
    name: String,
    services: Arc<Services>,
    /// `None` once the stream is removed.
    directory: RwLock<Option<Directory>>,
    /// One permit for each open request.
    request_permits: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    stream: Stream,
    replies: HashMap<RequestId, oneshot::Sender<Reply>>,
    /// What the gateway's totals and metrics include of this stream.
    share: Share,
    counts: Counts,
    status: StreamStatus,
}

impl Driver {
    /// Loads the stream from `directory`. Blocks.
    pub fn load(name: &str, directory: PathBuf, services: Arc<Services>) -> io::Result<Arc<Self>> {
        let (directory, settings) = (
            Directory(directory),
            services.create_settings(Share::default()),
        );
        let stream = Stream::load(name, settings, &directory, services.clock.get_time())?;
        let driver = Arc::new(Self {
            name: name.into(),
            services,
            directory: RwLock::new(Some(directory)),
            request_permits: Arc::new(Semaphore::new(MAX_OPEN_REQUESTS)),
            state: Mutex::new(State {
                stream,
                replies: HashMap::new(),
                share: Share::default(),
                counts: Counts::default(),
                status: StreamStatus::default(),
            }),
        });
        driver.handle_timeout();
        Ok(driver)
    }

    /// Returns the permit that a request must hold until its reply.
    pub fn acquire_permit(&self) -> Result<OwnedSemaphorePermit, Failure> {
        (self.request_permits.clone().try_acquire_owned()).map_err(|_| {
            FailureReason::Overloaded
                .with_message(format!("the stream has {MAX_OPEN_REQUESTS} open requests"))
        })
    }

    pub fn has_acquired_permit(&self) -> bool {
        self.request_permits.available_permits() < MAX_OPEN_REQUESTS
    }

    /// Deletes the stream's files, and discards its later actions. Blocks while a disk operation runs.
    pub fn remove_stream(&self) {
        if let Some(directory) = self.directory.write().take() {
            std::fs::remove_dir_all(directory.0).ok();
        }
    }

    /// The request must be finished, unless its reply comes first.
    pub fn open_request(self: &Arc<Self>, path: &str) -> (RequestId, oneshot::Receiver<Reply>) {
        let (sender, receiver) = oneshot::channel();
        let id = self.update_state(|state, time| {
            let id = state.stream.open_request(path, time);
            state.replies.insert(id, sender);
            id
        });
        (id, receiver)
    }

    /// Passes `bytes` on once the stream's share of the buffer limit has room for them.
    pub async fn handle_body(self: &Arc<Self>, id: RequestId, bytes: Bytes) -> Result<(), Failure> {
        for _ in 0..MAX_BUFFER_ATTEMPTS {
            let share = self.state.lock().share;
            if self.services.has_buffer_capacity(share, bytes.len()) {
                self.update_state(|state, time| state.stream.handle_body(id, bytes, time));
                return Ok(());
            }
            tokio::time::sleep(BUFFER_RETRY_INTERVAL).await;
        }
        Err(FailureReason::Overloaded.with_message(
            "the stream's receive buffers have reached its share of gateway.buffer_limit_mib",
        ))
    }

    pub fn finish_request(self: &Arc<Self>, id: RequestId, result: Result<(), Failure>) {
        self.update_state(|state, time| state.stream.finish_request(id, result, time));
    }

    pub fn handle_timeout(self: &Arc<Self>) {
        self.update_state(|state, time| {
            state.stream.settings = self.services.create_settings(state.share);
            state.stream.handle_timeout(time);
        });
    }

    pub fn get_status(&self) -> StreamStatus {
        self.state.lock().status
    }

    pub fn find_latest_use_us(&self) -> Option<i64> {
        self.state.lock().stream.find_latest_use_us()
    }

    pub fn is_durable(&self) -> bool {
        self.state.lock().stream.is_durable()
    }

    fn update_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut State, Time) -> T) -> T {
        let state = &mut *self.state.lock();
        let time = self.services.clock.get_time();
        let result = update(state, time);
        while let Some(action) = state.stream.poll_action() {
            self.perform_action(state, action);
        }
        self.publish_status(state, time);
        result
    }

    fn perform_action(self: &Arc<Self>, state: &mut State, action: Action) {
        let driver = self.clone();
        match action {
            Action::Reply(id, reply) => {
                (state.replies.remove(&id)).and_then(|sender| sender.send(reply).ok());
            }
            Action::CallOrigin(..) if self.directory.read().is_none() => {}
            Action::CallOrigin(id, request, bodies) => {
                tokio::spawn(async move {
                    let result = driver.services.call_origins(&request, &bodies).await;
                    driver.update_state(|state, time| {
                        state.stream.handle_origin_reply(id, result, time)
                    });
                });
            }
            Action::Disk(request) => {
                tokio::task::spawn_blocking(move || {
                    let reply =
                        (driver.directory.read().as_ref()).map(|disk| request.execute(disk));
                    if let Some(reply) = reply {
                        driver.update_state(|state, time| {
                            state.stream.handle_disk_reply(reply, time)
                        });
                    }
                });
            }
            Action::Report(failure) => self.services.health.report_failure(&self.name, &failure),
        }
    }

    fn publish_status(&self, state: &mut State, time: Time) {
        let (status, counts) = (state.stream.get_status(time), state.stream.get_counts());
        let share = Share {
            usage: state.stream.get_usage(),
            active_count: status.is_active.into(),
        };
        (self.services).replace_share(std::mem::replace(&mut state.share, share), share);
        let health = &self.services.health;
        health.record_counts(
            &self.name,
            std::mem::replace(&mut state.counts, counts),
            counts,
        );
        let was_standby = std::mem::replace(&mut state.status, status).is_standby;
        (health.standby_streams).inc_by(i64::from(status.is_standby) - i64::from(was_standby));
    }
}
