//! One gateway's spool and forwarder, with the requests that they have in flight.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use livetier_publisher::{
    IngestError,
    api::{PartUpload, StreamLookup},
};
use rand::{RngExt, rngs::StdRng};
use tempfile::TempDir;

use super::{
    START_DATE_US, Tag,
    losses::REQUEST_TIMEOUT_US,
    origins::{Origins, STREAM},
};
use crate::{
    forwarder::{Forwarder, ForwarderContext, Request, RequestError},
    health::FailureReason,
    monitor::Monitor,
    segmenter::PartInfo,
    spool::{Spool, SpooledPart, StatusRequest},
};

pub struct Gateway {
    name: String,
    root: TempDir,
    pub has_peer: bool,
    /// The other gateway's publish delay at the latest poll.
    pub writer_delay_us: Option<i64>,
    pub process: Option<Process>,
    /// The error of the gateway's clocks.
    pub clock_offset_us: i64,
    /// The reply to each part, as if it had a request of its own.
    pub replies: Vec<(Tag, Result<(), FailureReason>)>,
    /// Since the start of the event.
    pub arrival_times_us: BTreeMap<Tag, i64>,
    pub failures: Vec<FailureReason>,
}

pub struct Process {
    pub spool: Spool,
    forwarder: Forwarder,
    monitor: Monitor,
    exchanges: Vec<Exchange>,
    unanswered_parts: Vec<(Tag, Arc<SpooledPart>)>,
    is_metadata_changed: bool,
}

/// The state of the path to the origins.
pub struct Link {
    pub delivers_requests: bool,
    pub delivers_replies: bool,
    pub max_delay_us: i64,
}

struct Exchange {
    request: Request,
    status_request: StatusRequest,
    uploads: Vec<PartUpload>,
    /// The time at which the request arrives, and then that of its reply.
    due_at_us: i64,
    reply: Option<Result<Option<StreamLookup>, RequestError>>,
}

impl Gateway {
    pub fn new(index: usize, has_peer: bool) -> Self {
        // A sync on a disk would take most of the simulation's time.
        let root = tempfile::tempdir_in("/dev/shm")
            .or_else(|_| tempfile::tempdir())
            .unwrap();
        let gateway = Self {
            name: format!("gateway-{index}"),
            root,
            has_peer,
            writer_delay_us: None,
            process: None,
            clock_offset_us: 0,
            replies: Vec::new(),
            arrival_times_us: BTreeMap::new(),
            failures: Vec::new(),
        };
        fs::create_dir(gateway.get_directory()).unwrap();
        gateway
    }

    pub fn get_publish_delay_us(&self) -> Option<i64> {
        self.process.as_ref()?.forwarder.get_publish_delay_us()
    }

    pub fn get_directory(&self) -> PathBuf {
        self.root.path().join("spool")
    }

    /// While `is_failed`, a regular file has the directory's name, so every read and write fails.
    pub fn set_disk_failed(&self, is_failed: bool) {
        let (directory, moved) = (self.get_directory(), self.root.path().join("moved"));
        if is_failed {
            fs::rename(&directory, moved).unwrap();
            fs::write(directory, "").unwrap();
        } else {
            fs::remove_file(&directory).unwrap();
            fs::rename(moved, directory).unwrap();
        }
    }

    pub fn start_process(&mut self) {
        self.process = Some(Process {
            spool: Spool::open(&self.get_directory(), Default::default()).unwrap(),
            forwarder: Forwarder::new(&self.name),
            monitor: Monitor::default(),
            exchanges: Vec::new(),
            unanswered_parts: Vec::new(),
            is_metadata_changed: false,
        });
    }

    pub fn push_part(&mut self, tag: Tag, info: PartInfo, now_us: i64) {
        if let Some(process) = &mut self.process {
            self.arrival_times_us.insert(tag, now_us - START_DATE_US);
            let info = PartInfo {
                received_at_us: now_us + self.clock_offset_us,
                ..info
            };
            process
                .unanswered_parts
                .push((tag, process.spool.push_part(info, tag.to_bytes())));
        }
    }

    pub fn run_step(&mut self, origins: &mut Origins, link: &Link, now_us: i64, rng: &mut StdRng) {
        let directory = self.get_directory();
        let Some(process) = &mut self.process else {
            return;
        };
        let context = ForwarderContext {
            now_us: now_us + self.clock_offset_us,
            date_offset_us: 0,
            takeover_delay_us: 700_000,
            may_have_standby: self.has_peer,
            writer_delay_us: self.writer_delay_us,
        };
        for mut exchange in std::mem::take(&mut process.exchanges) {
            if exchange.due_at_us <= now_us && exchange.reply.is_none() {
                exchange.deliver_request(origins, link, now_us);
                let max_delay_us = if link.delivers_replies {
                    link.max_delay_us
                } else {
                    REQUEST_TIMEOUT_US
                };
                exchange.due_at_us += rng.random_range(0..max_delay_us);
            }
            if exchange.due_at_us <= now_us {
                process.deliver_reply(exchange, context);
            } else {
                process.exchanges.push(exchange);
            }
        }
        for request in process.forwarder.poll_requests(&mut process.spool, context) {
            process.send_request(request, now_us + rng.random_range(0..link.max_delay_us));
        }
        if process.spool.take_metadata_change() || process.is_metadata_changed {
            process.is_metadata_changed = process.spool.get_metadata().store(&directory).is_err();
        }
        let is_due = |(_, part): &mut (Tag, Arc<SpooledPart>)| {
            context.now_us - part.info().received_at_us >= 100_000
        };
        for (tag, part) in process.unanswered_parts.extract_if(.., is_due) {
            part.write_files().ok();
            let result = part
                .get_result()
                .map(|result| result.map_err(|failure| failure.reason));
            self.replies
                .push((tag, result.unwrap_or(Err(FailureReason::Storage))));
        }
        let report = process.spool.take_report();
        if report.has_progress {
            process.monitor.record_progress();
        }
        let failures = report
            .failures
            .into_iter()
            .chain(process.monitor.check_spool(&process.spool, context.now_us));
        self.failures.extend(failures.map(|failure| failure.reason));
    }
}

impl Process {
    fn send_request(&mut self, request: Request, due_at_us: i64) {
        let uploads = match &request {
            Request::UploadParts(batch) | Request::CompleteSegment(batch) => {
                batch.read_uploads(STREAM)
            }
            _ => Ok(Vec::new()),
        };
        let (uploads, reply) = match uploads {
            Ok(uploads) => (uploads, None),
            Err(error) => (Vec::new(), Some(Err(RequestError::Spool(error)))),
        };
        let status_request = self.spool.begin_status_request();
        self.exchanges.push(Exchange {
            request,
            status_request,
            uploads,
            due_at_us,
            reply,
        });
    }

    fn deliver_reply(&mut self, exchange: Exchange, context: ForwarderContext) {
        let result = exchange.reply.unwrap().map(|lookup| {
            if let Some(lookup) = lookup {
                self.spool
                    .apply_status(exchange.status_request, lookup, context.now_us);
            }
        });
        self.forwarder
            .handle_reply(&mut self.spool, &exchange.request, result, context);
    }
}

impl Exchange {
    fn deliver_request(&mut self, origins: &mut Origins, link: &Link, now_us: i64) {
        let result = link
            .delivers_requests
            .then(|| origins.handle_request(&self.request, &self.uploads, now_us));
        let result = result
            .filter(|_| link.delivers_replies)
            .unwrap_or(Err(IngestError::Unavailable("timeout".into())));
        let mut lookup =
            matches!(self.request, Request::FetchStatus).then(|| origins.lookup_stream());
        if let Some(StreamLookup::Found(status)) = &mut lookup {
            status.time_us = Some(now_us);
        }
        self.reply = Some(result.map(|()| lookup).map_err(RequestError::Origin));
    }
}
