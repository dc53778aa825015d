//! Decides which requests publish a stream's spool. No I/O.
//!
//! The stream's status is the only record of what is published. After a start, a refusal or a
//! discontinuity request, the forwarder fetches it and continues from what it shows.

use std::{io, sync::Arc};

use bytes::Bytes;
use livetier_publisher::{
    IngestError,
    api::{PartUpload, StreamStatus},
};
use livetier_synthetic::compute_hash;

use crate::{
    acquisition::{
        discard_unusable_segments, format_writer, must_wait_for_standby, parse_writer, plan_period,
    },
    discard::DiscardReason,
    period::PeriodForwarder,
    spool::{Spool, SpooledPart},
    standby::WriterObserver,
};

/// The interval of status polls and of retries.
pub(crate) const POLL_INTERVAL_US: i64 = 100_000;

/// The clock readings and settings for one call.
#[derive(Clone, Copy)]
pub(crate) struct ForwarderContext {
    /// By [`crate::clock`].
    pub now_us: i64,
    /// The wall clock minus `now_us`.
    pub date_offset_us: i64,
    pub takeover_delay_us: i64,
    pub has_other_gateways: bool,
}

/// Each one must be answered with one call of [`Forwarder::handle_reply`].
pub(crate) enum Request {
    /// The reply must be passed to [`Spool::apply_status`] first.
    FetchStatus,
    /// Succeeds without effect if the spool does not show the definition yet.
    CreateStream,
    BeginPeriod {
        epoch: String,
        request_id: u64,
        writer: String,
    },
    InsertGaps {
        epoch: String,
        writer: String,
        track: String,
        next_msn: u64,
    },
    UploadParts(Batch),
}

/// Consecutive parts of one segment.
#[derive(Clone)]
pub(crate) struct Batch {
    pub epoch: String,
    /// Must be sent before the parts.
    pub init: Option<Bytes>,
    /// The `bytes` of each upload are only those that precede the part's, and `stream` is empty.
    pub parts: Vec<(Arc<SpooledPart>, PartUpload)>,
}

pub(crate) enum RequestError {
    Spool(io::Error),
    Origin(IngestError),
}

pub(crate) struct Forwarder {
    node_name: String,
    /// The period of which this gateway is the writer.
    period: Option<PeriodForwarder>,
    /// Present while the stream is another writer's.
    observer: Option<WriterObserver>,
    /// The stream's dates minus this gateway's clock, in its own latest period.
    own_date_offset_us: Option<i64>,
    status_state: StatusState,
    next_fetch_at_us: i64,
    request_count: usize,
    /// The writer of the latest `BeginPeriod` request, until a status shows it.
    requested_writer: Option<String>,
    /// The number of periods that this forwarder has begun.
    pub period_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StatusState {
    /// No other request is sent before the next status.
    Required,
    /// The status has just arrived. `is_available` if no other writer is active.
    Fresh { is_available: bool },
    /// The period continues, but a new one needs another status.
    Used,
}

impl Batch {
    /// Returns the uploads to `stream`. Blocks if a part is on disk.
    pub fn read_uploads(&self, stream: &str) -> io::Result<Vec<PartUpload>> {
        let read_upload = |(part, upload): &(Arc<SpooledPart>, PartUpload)| {
            let mut bytes = part.read_bytes()?;
            if !upload.bytes.is_empty() {
                bytes = [&upload.bytes[..], &bytes].concat().into();
            }
            Ok(PartUpload {
                stream: stream.into(),
                bytes,
                ..upload.clone()
            })
        };
        self.parts.iter().map(read_upload).collect()
    }
}

impl Forwarder {
    pub fn new(node_name: &str) -> Self {
        Self {
            node_name: node_name.into(),
            period: None,
            observer: None,
            own_date_offset_us: None,
            status_state: StatusState::Required,
            next_fetch_at_us: i64::MIN,
            request_count: 0,
            requested_writer: None,
            period_count: 0,
        }
    }

    /// Whether another writer has advanced the stream since this gateway last was its writer.
    pub fn is_standby(&self) -> bool {
        self.observer
            .as_ref()
            .is_some_and(|observer| observer.has_advanced)
    }

    /// Makes the next request one for the status.
    pub fn require_status(&mut self) {
        self.status_state = StatusState::Required;
    }

    /// Returns the requests to send now. Must be called after each reply and each new part, and
    /// every [`POLL_INTERVAL_US`] while the stream has input.
    pub fn poll_requests(&mut self, spool: &mut Spool, context: ForwarderContext) -> Vec<Request> {
        // A request of the encoder may have fetched a status that shows a deletion or a new track.
        if let Some(period) = &self.period
            && !spool
                .get_status()
                .is_some_and(|status| period.is_same_stream(status))
        {
            self.status_state = StatusState::Required;
        }
        let mut requests = Vec::new();
        if self.status_state != StatusState::Required {
            let status_state = std::mem::replace(&mut self.status_state, StatusState::Used);
            let can_continue = self
                .period
                .as_mut()
                .is_some_and(|period| period.poll_requests(spool, context.now_us, &mut requests));
            if !can_continue {
                requests.extend(self.acquire_period(spool, status_state, context));
            }
        }
        if self.status_state == StatusState::Required
            && self.request_count + requests.len() == 0
            && context.now_us >= self.next_fetch_at_us
        {
            self.next_fetch_at_us = context.now_us + POLL_INTERVAL_US;
            requests.push(Request::FetchStatus);
        }
        self.request_count += requests.len();
        requests
    }

    pub fn handle_reply(
        &mut self,
        spool: &mut Spool,
        request: &Request,
        result: Result<(), RequestError>,
        context: ForwarderContext,
    ) {
        self.request_count -= 1;
        let is_refused = matches!(&result, Err(RequestError::Origin(error)) if !matches!(error, IngestError::Unavailable(_)));
        if is_refused {
            self.status_state = StatusState::Required;
        }
        match (request, &mut self.period) {
            (Request::FetchStatus, _) if result.is_ok() => self.handle_status(spool, context),
            (Request::BeginPeriod { .. }, _) if result.is_ok() => {
                self.next_fetch_at_us = context.now_us
            }
            (
                Request::InsertGaps {
                    track, next_msn, ..
                },
                Some(period),
            ) => {
                period.finish_gaps(track, result.is_ok().then_some(*next_msn), context.now_us);
            }
            (Request::UploadParts(batch), Some(period)) => {
                period.finish_batch(spool, batch, result, context.now_us)
            }
            _ => {}
        }
    }

    fn handle_status(&mut self, spool: &mut Spool, context: ForwarderContext) {
        let (previous, observer) = (self.period.take(), self.observer.take());
        self.status_state = StatusState::Fresh { is_available: true };
        let Some(status) = spool.get_status().filter(|status| !status.ended).cloned() else {
            self.own_date_offset_us = None;
            return;
        };
        let writer = status.writer.as_deref();
        if let Some(first_key) =
            writer.and_then(|writer| parse_writer(&self.node_name, spool, writer))
        {
            if observer.is_some() {
                // The previous writer may have advanced just before the takeover.
                self.follow_writer(spool, observer, &status, context);
                (self.observer, self.status_state) =
                    (None, StatusState::Fresh { is_available: true });
            }
            let is_requested = self
                .requested_writer
                .take_if(|requested| Some(&**requested) == writer)
                .is_some();
            self.period_count += u64::from(is_requested);
            let mut period = previous
                .filter(|period| period.has_lease(&status))
                .unwrap_or_else(|| PeriodForwarder::new(spool, &status, first_key, context));
            period.set_positions(&status);
            self.own_date_offset_us = period.date_offset_us;
            self.period = Some(period);
        } else if writer.is_some() || status.started {
            self.follow_writer(spool, observer, &status, context);
        }
    }

    fn follow_writer(
        &mut self,
        spool: &mut Spool,
        observer: Option<WriterObserver>,
        status: &StreamStatus,
        context: ForwarderContext,
    ) {
        // The other writer continues this gateway's dates, if those have run ahead of the wall clock.
        let date_offset_us = self
            .own_date_offset_us
            .unwrap_or(i64::MIN)
            .max(context.date_offset_us);
        let observer =
            observer.unwrap_or_else(|| WriterObserver::new(status, context.now_us, date_offset_us));
        let observer = self.observer.insert(observer);
        observer.observe_status(spool, status, context.now_us, context.takeover_delay_us);
        self.status_state = StatusState::Fresh {
            is_available: observer.is_overdue,
        };
        observer.discard_covered_segments(spool);
        spool.clear_published_inits();
    }

    /// Returns the request that leads to a period for the oldest spooled part, once it can be sent.
    fn acquire_period(
        &mut self,
        spool: &mut Spool,
        status_state: StatusState,
        context: ForwarderContext,
    ) -> Option<Request> {
        let StatusState::Fresh { is_available } = status_state else {
            let is_planned = spool
                .get_status()
                .and_then(|status| plan_period(spool, status, context.now_us))
                .is_some();
            if is_planned || self.period.is_none() {
                self.status_state = StatusState::Required;
            }
            return None;
        };
        if self.period.is_none() {
            self.status_state = StatusState::Required;
        }
        if !is_available {
            return None;
        }
        let status = spool.get_status().cloned();
        discard_unusable_segments(spool, status.as_ref());
        let Some(status) = status else {
            return (spool.count_parts() > 0).then_some(Request::CreateStream);
        };
        let first_key = plan_period(spool, &status, context.now_us)?;
        if must_wait_for_standby(spool, &status, first_key, context) {
            return None;
        }
        let reason = if self.is_standby() {
            DiscardReason::Covered
        } else {
            DiscardReason::Late
        };
        spool.close_segments(None, first_key, &reason);
        if let Some(period) = &mut self.period {
            // The request may take effect even if it fails.
            period.stop_uploads();
        }
        self.status_state = StatusState::Required;
        let writer = self
            .requested_writer
            .insert(format_writer(&self.node_name, first_key))
            .clone();
        // Gateways that contend for one term send the same identifier, so only the first succeeds.
        let request_id = compute_hash(&status.writer_term.to_le_bytes());
        Some(Request::BeginPeriod {
            epoch: status.original_epoch,
            request_id,
            writer,
        })
    }
}
