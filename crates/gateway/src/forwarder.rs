//! Decides which requests publish a stream's spool. No I/O.
//!
//! The stream's status is the only record of what is published. After a start, a refusal or a
//! discontinuity request, the forwarder fetches it and continues from what it shows.

use std::io;

use livetier_publisher::{
    IngestError,
    api::{StreamStatus, TrackStatus},
};
use livetier_synthetic::compute_hash;

use crate::{
    acquisition::{
        compute_claim_us, discard_unusable_segments, format_writer, has_all_tracks, parse_writer,
        plan_period,
    },
    batch::Batch,
    completion::{discard_repeated_segments, plan_completion},
    discard::DiscardReason,
    period::PeriodForwarder,
    spool::Spool,
    standby::{OVERLAP_TOLERANCE_US, WriterObserver},
};

/// The interval of status polls and of retries.
pub(crate) const POLL_INTERVAL_US: i64 = 100_000;
/// After an outage, another gateway's request may take this much longer to fail or to succeed.
pub(crate) const RECOVERY_SKEW_US: i64 = 5_000_000;
/// A status that takes this long may have waited for the end of an outage.
const SLOW_STATUS_US: i64 = 1_000_000;

/// The clock readings and settings for one call.
#[derive(Clone, Copy)]
pub(crate) struct ForwarderContext {
    /// By [`crate::clock`].
    pub now_us: i64,
    /// The wall clock minus `now_us`.
    pub date_offset_us: i64,
    pub takeover_delay_us: i64,
    /// Another gateway may be receiving the stream.
    pub may_have_standby: bool,
    /// The result of [`Forwarder::get_publish_delay_us`] on the writer, if another gateway reports one.
    pub writer_delay_us: Option<i64>,
}

/// Each one must be answered with one call of [`Forwarder::handle_reply`].
pub(crate) enum Request {
    /// The reply must be passed to [`Spool::apply_status`] first.
    FetchStatus,
    CreateStream,
    BeginPeriod {
        epoch: String,
        request_id: u64,
        writer: String,
        /// The request fails unless the stream still ends here, because its writer has then resumed.
        end_date_us: Option<i64>,
    },
    InsertGaps {
        epoch: String,
        writer: String,
        track: String,
        next_msn: u64,
    },
    UploadParts(Batch),
    /// Uploads retained parts into the period that is about to end.
    CompleteSegment(Batch),
}

pub(crate) enum RequestError {
    Spool(io::Error),
    Origin(IngestError),
    /// The spool does not show the stream's definition yet.
    NoDefinition,
}

pub(crate) struct Forwarder {
    node_name: String,
    /// The period of which this gateway is the writer.
    period: Option<PeriodForwarder>,
    /// Present while the stream is another writer's.
    observer: Option<WriterObserver>,
    /// The last `observer`, from a takeover until the first upload.
    replaced_writer: Option<WriterObserver>,
    /// The stream's dates minus this gateway's clock, in its own latest period.
    own_date_offset_us: Option<i64>,
    status_state: StatusState,
    next_fetch_at_us: i64,
    request_count: usize,
    /// This gateway's wall clock agrees with the origins'.
    is_synchronized: bool,
    /// A `CreateStream` request has succeeded, and the stream has had no part since.
    is_creator: bool,
    /// From this time on, the latest outage no longer keeps a standby from taking over.
    recovered_at_us: i64,
    /// The writer of the latest `BeginPeriod` request, until a status shows it.
    requested_writer: Option<String>,
    /// The positions from which a `CompleteSegment` request has failed, until the next status.
    refused_tracks: Option<Vec<TrackStatus>>,
    /// The number of periods that this forwarder has begun.
    pub period_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StatusState {
    /// No other request is sent before the next status.
    Required,
    /// The status has just arrived.
    Fresh,
    /// The period continues, but a new one needs another status.
    Used,
}

impl Forwarder {
    pub fn new(node_name: &str) -> Self {
        Self {
            node_name: node_name.into(),
            period: None,
            observer: None,
            replaced_writer: None,
            own_date_offset_us: None,
            status_state: StatusState::Required,
            next_fetch_at_us: i64::MIN,
            request_count: 0,
            is_synchronized: false,
            is_creator: false,
            recovered_at_us: i64::MIN,
            requested_writer: None,
            refused_tracks: None,
            period_count: 0,
        }
    }

    /// Whether another writer has advanced the stream since this gateway last was its writer.
    pub fn is_standby(&self) -> bool {
        self.observer
            .as_ref()
            .is_some_and(|observer| observer.has_advanced)
    }

    /// Returns for how long this gateway held the newest published media, if it is the writer.
    pub fn get_publish_delay_us(&self) -> Option<i64> {
        self.period.as_ref()?.publish_delay_us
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
            if let Some(writer) = &self.replaced_writer {
                writer.discard_covered_segments(spool);
            }
            let can_continue = self.period.as_mut().is_some_and(|period| {
                period.assign_date(spool, context);
                self.own_date_offset_us = period.date_offset_us;
                period.poll_requests(spool, context, self.recovered_at_us, &mut requests)
            });
            self.replaced_writer.take_if(|_| !requests.is_empty());
            if !can_continue {
                requests.extend(
                    self.acquire_period(spool, status_state, context)
                        .unwrap_or_default(),
                );
            } else if self.request_count + requests.len() == 0
                && self
                    .period
                    .as_ref()
                    .is_some_and(|period| period.allows_takeover(context))
            {
                self.status_state = StatusState::Required;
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
        let fetched_at_us = self.next_fetch_at_us.saturating_sub(POLL_INTERVAL_US);
        if matches!(
            result,
            Err(RequestError::Origin(IngestError::Unavailable(_)))
        ) {
            self.recovered_at_us = context.now_us + RECOVERY_SKEW_US;
        } else if matches!(request, Request::FetchStatus)
            && context.now_us - fetched_at_us >= SLOW_STATUS_US
        {
            self.recovered_at_us = self.recovered_at_us.max(context.now_us);
        }
        match (request, &mut self.period) {
            (Request::FetchStatus, _) if result.is_ok() => self.handle_status(spool, context),
            (Request::CreateStream, _) => self.is_creator = result.is_ok(),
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
            (Request::CompleteSegment(_), _) => match result {
                Ok(()) => self.next_fetch_at_us = context.now_us,
                Err(RequestError::Origin(IngestError::Unavailable(_))) => {}
                Err(_) => {
                    self.refused_tracks =
                        (spool.get_status()).map(|status| status.definition.tracks.clone())
                }
            },
            _ => {}
        }
    }

    fn handle_status(&mut self, spool: &mut Spool, context: ForwarderContext) {
        let (previous, observer) = (self.period.take(), self.observer.take());
        let replaced_writer = self.replaced_writer.take();
        self.status_state = StatusState::Fresh;
        let Some(status) = spool.get_status().filter(|status| !status.ended).cloned() else {
            self.own_date_offset_us = None;
            return;
        };
        // A part of the writer that was in flight can cause a refusal. Any other one would recur.
        if self.refused_tracks.take().as_ref() == Some(&status.definition.tracks) {
            spool.retained.clear_parts();
        }
        self.is_creator &= !status.started;
        let request_times_us = self.next_fetch_at_us - POLL_INTERVAL_US - OVERLAP_TOLERANCE_US
            ..context.now_us + OVERLAP_TOLERANCE_US;
        self.is_synchronized = (status.time_us)
            .is_some_and(|time_us| request_times_us.contains(&(time_us - context.date_offset_us)));
        let writer = status.writer.as_deref();
        if let Some(first_key) =
            writer.and_then(|writer| parse_writer(&self.node_name, spool, writer))
        {
            self.replaced_writer = replaced_writer;
            let is_takeover = observer.is_some();
            if is_takeover {
                // The previous writer may have advanced just before the takeover.
                self.follow_writer(spool, observer, &status, context);
                self.replaced_writer = self.observer.take();
            }
            let is_requested = self
                .requested_writer
                .take_if(|requested| Some(&**requested) == writer)
                .is_some();
            self.period_count += u64::from(is_requested);
            let mut period = previous
                .filter(|period| period.has_lease(&status))
                .unwrap_or_else(|| {
                    let mut period = PeriodForwarder::new(&status, first_key, context.now_us);
                    // The previous writer has had its turn, and the stream's creator had media first.
                    let is_first = self.is_creator
                        && !status.started
                        && has_all_tracks(spool, &status, first_key);
                    if (is_first && !is_takeover) || (is_takeover && !period.follows_hole) {
                        period.skip_pause(context.now_us);
                    }
                    period
                });
            period.set_positions(&status, context.now_us);
            self.period = Some(period);
        } else if writer.is_some() || status.started {
            if let Some(period) = previous.filter(|period| period.is_same_stream(&status)) {
                period.close_skipped_segments(spool, &status);
            }
            self.follow_writer(spool, observer, &status, context);
        }
    }

    /// Returns the stream's dates minus this gateway's clock. Later periods continue this gateway's
    /// dates, if those have run ahead of the wall clock.
    fn get_date_offset_us(&self, context: ForwarderContext) -> i64 {
        match &self.observer {
            Some(observer) => observer.date_offset_us,
            None => context
                .date_offset_us
                .max(self.own_date_offset_us.unwrap_or(i64::MIN)),
        }
    }

    fn follow_writer(
        &mut self,
        spool: &mut Spool,
        observer: Option<WriterObserver>,
        status: &StreamStatus,
        context: ForwarderContext,
    ) {
        let date_offset_us = self.get_date_offset_us(context);
        let observer =
            observer.unwrap_or_else(|| WriterObserver::new(status, context.now_us, date_offset_us));
        let observer = self.observer.insert(observer);
        observer.is_synchronized = self.is_synchronized;
        observer.observe_status(spool, status, self.recovered_at_us, context);
        observer.discard_covered_segments(spool);
        spool.clear_published_inits();
    }

    /// Returns the requests that lead to a period for the oldest spooled part, once they can be sent.
    fn acquire_period(
        &mut self,
        spool: &mut Spool,
        status_state: StatusState,
        context: ForwarderContext,
    ) -> Option<Vec<Request>> {
        if status_state != StatusState::Fresh {
            let is_planned = spool
                .get_status()
                .and_then(|status| plan_period(spool, status, context.now_us))
                .is_some();
            if is_planned || self.period.is_none() {
                self.status_state = StatusState::Required;
            }
            return None;
        }
        if self.period.is_none() {
            self.status_state = StatusState::Required;
        }
        if let Some(observer) = &mut self.observer {
            let batches = observer.close_stalled_segments(spool, context);
            if !batches.is_empty() || !observer.is_replaceable() {
                return Some(batches.into_iter().map(Request::CompleteSegment).collect());
            }
        }
        let status = spool.get_status().cloned();
        if status.as_ref().is_some_and(|status| status.ended)
            || spool.get_metadata().is_earlier_stream
        {
            return None;
        }
        discard_unusable_segments(spool, status.as_ref());
        let Some(status) = status else {
            return (spool.count_parts() > 0).then(|| vec![Request::CreateStream]);
        };
        if spool.get_metadata().is_version_1_period(&status) {
            discard_repeated_segments(spool, &status);
        }
        let first_key = match &self.observer {
            Some(observer) => observer.plan_takeover(spool, context),
            None => plan_period(spool, &status, context.now_us),
        };
        let batches = match &mut self.observer {
            Some(observer) => observer.begin_completion(spool, first_key.is_some(), context.now_us),
            None => first_key.map(|_| plan_completion(spool, &status))?,
        };
        if !batches.is_empty() {
            self.status_state = StatusState::Required;
            return Some(batches.into_iter().map(Request::CompleteSegment).collect());
        }
        let first_key = first_key?;
        if (self.period.as_ref()).is_some_and(|period| period.awaits_completion(spool, context)) {
            return None;
        }
        let claim_us =
            compute_claim_us(spool, &status, first_key, self.get_date_offset_us(context));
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
            .insert(format_writer(
                &self.node_name,
                first_key,
                claim_us.or(status.end_date_us).unwrap_or(0),
                self.is_synchronized,
            ))
            .clone();
        // Gateways that contend for one term send the same identifier, so only the first succeeds.
        let request_id = compute_hash(&status.writer_term.to_le_bytes());
        Some(vec![Request::BeginPeriod {
            epoch: status.original_epoch,
            request_id,
            writer,
            // A gateway without parts takes over from a writer that is known to be running.
            end_date_us: claim_us.map(|_| status.end_date_us.unwrap_or(0)),
        }])
    }
}
