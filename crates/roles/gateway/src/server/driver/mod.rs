//! Passes events to one stream's core, which runs on a thread of its own.
//!
//! An event can take milliseconds in a stream with hundreds of open requests. On the runtime's
//! workers, that would keep the connections of all other streams from being read.

mod worker;

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::Duration,
};

use bytes::Bytes;
use livetier_sequencer::sources::SourceStatus;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use self::worker::Worker;
use super::{
    directory::Directory,
    services::{Services, Share},
};
use crate::core::{
    CallError, CallId, DiskReply, Failure, FailureReason, Stream, StreamStatus, Time,
};

/// A quarter of the server's connections, so that one stream's backlog leaves some for the others.
const MAX_OPEN_REQUESTS: usize = 512;
const BUFFER_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BUFFER_ATTEMPTS: u32 = 100;

type Reply = Result<(), Failure>;

/// The handle of one stream. Its thread ends when it is dropped.
pub(crate) struct Driver {
    shared: Arc<Shared>,
    /// One permit for each open request.
    request_permits: Arc<Semaphore>,
    next_request: AtomicU64,
}

/// Identifies a request from before the core has opened it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RequestKey(u64);

/// What the handle, the thread, and the calls and disk operations in progress share.
struct Shared {
    services: Arc<Services>,
    /// Each request, call and disk operation has at most two events here.
    events: mpsc::Sender<(Event, Time)>,
    /// `None` once the stream is removed.
    directory: RwLock<Option<Directory>>,
    snapshot: Mutex<Snapshot>,
}

/// The core's state after its latest event.
#[derive(Clone, Copy, Default)]
struct Snapshot {
    /// What the gateway's totals include of this stream.
    share: Share,
    status: StreamStatus,
    is_durable: bool,
    latest_use_us: Option<i64>,
}

enum Event {
    Open(RequestKey, String, oneshot::Sender<Reply>),
    /// The sender is dropped once the snapshot includes the bytes.
    Body(RequestKey, Bytes, oneshot::Sender<()>),
    Finish(RequestKey, Result<(), Failure>),
    OriginReply(CallId, Box<Result<SourceStatus, CallError>>),
    DiskReply(DiskReply),
    Timeout,
    Stop,
}

impl Driver {
    /// Loads the stream from `directory`, and starts its thread. Blocks.
    pub fn load(name: &str, directory: PathBuf, services: Arc<Services>) -> io::Result<Arc<Self>> {
        let (directory, time) = (Directory(directory), services.clock.get_time());
        let settings = services.create_settings(Share::default());
        let stream = Stream::load(name, settings, &directory, time)?;
        let (events, receiver) = mpsc::channel();
        let shared = Arc::new(Shared {
            services,
            events,
            directory: RwLock::new(Some(directory)),
            snapshot: Mutex::default(),
        });
        let worker = Worker::new(name, stream, shared.clone(), time);
        (std::thread::Builder::new().name("stream".into()))
            .spawn(move || worker.handle_events(&receiver))?;
        Ok(Arc::new(Self {
            shared,
            request_permits: Arc::new(Semaphore::new(MAX_OPEN_REQUESTS)),
            next_request: AtomicU64::new(0),
        }))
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

    /// Deletes the stream's files, and discards its later disk operations. Blocks while one runs.
    pub fn remove_stream(&self) {
        if let Some(directory) = self.shared.directory.write().take() {
            std::fs::remove_dir_all(directory.0).ok();
        }
    }

    /// The request must be finished, unless its reply comes first.
    pub fn open_request(&self, path: &str) -> (RequestKey, oneshot::Receiver<Reply>) {
        let key = RequestKey(self.next_request.fetch_add(1, Ordering::Relaxed));
        let (sender, receiver) = oneshot::channel();
        self.shared
            .send_event(Event::Open(key, path.into(), sender));
        (key, receiver)
    }

    /// Passes `bytes` on once the stream's share of the buffer limit has room for them, and returns
    /// when the core has them.
    pub async fn handle_body(&self, key: RequestKey, bytes: Bytes) -> Result<(), Failure> {
        for _ in 0..MAX_BUFFER_ATTEMPTS {
            let share = self.shared.snapshot.lock().share;
            if self.shared.services.has_buffer_capacity(share, bytes.len()) {
                let (sender, receiver) = oneshot::channel();
                self.shared.send_event(Event::Body(key, bytes, sender));
                receiver.await.ok();
                return Ok(());
            }
            tokio::time::sleep(BUFFER_RETRY_INTERVAL).await;
        }
        Err(FailureReason::Overloaded.with_message(
            "the stream's receive buffers have reached its share of gateway.buffer_limit_mib",
        ))
    }

    pub fn finish_request(&self, key: RequestKey, result: Result<(), Failure>) {
        self.shared.send_event(Event::Finish(key, result));
    }

    pub fn get_status(&self) -> StreamStatus {
        self.shared.snapshot.lock().status
    }

    pub fn find_latest_use_us(&self) -> Option<i64> {
        self.shared.snapshot.lock().latest_use_us
    }

    pub fn is_durable(&self) -> bool {
        self.shared.snapshot.lock().is_durable
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.send_event(Event::Stop);
    }
}

impl Shared {
    /// The event has the time of this call, so that a queue does not look like late input.
    fn send_event(&self, event: Event) {
        self.events
            .send((event, self.services.clock.get_time()))
            .ok();
    }
}
