//! Makes ingest failures visible, because ffmpeg ignores the status of its requests.

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

use livetier_node::{NodeContext, status::EncoderStatus};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

use crate::core::{Counts, Failure, FailureReason};

/// The names come from unauthenticated requests too.
const MAX_FAILING_STREAMS: usize = 64;
const MAX_MESSAGE_BYTES: usize = 400;
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// An acknowledged part clears a stream's error once the error has not recurred for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// The error of a stream without a backlog is cleared once it has not recurred for this long.
const IDLE_RECOVERY_TIME: Duration = Duration::from_secs(30);
const ERROR_RETENTION: Duration = Duration::from_secs(600);

/// The gateway's metrics, and the latest failure of each stream.
pub(crate) struct Health {
    pub requests: Counter,
    pub spool_bytes: Gauge,
    pub standby_streams: Gauge,
    periods: Counter,
    acknowledged_parts: Counter,
    discarded_parts: Counter,
    failures: Family<[(&'static str, &'static str); 1], Counter>,
    streams: Mutex<BTreeMap<String, StreamFailures>>,
    log_times: Mutex<HashMap<FailureReason, Instant>>,
}

struct StreamFailures {
    /// The time of the latest failure that an outage of the origins does not explain.
    rejected_at: Option<Instant>,
    count: u64,
    message: Option<String>,
    time: Instant,
}

impl Health {
    pub fn register(context: &NodeContext) -> Self {
        let register_counter = |name, help| context.register_metric(name, help, Counter::default());
        let register_gauge = |name, help| context.register_metric(name, help, Gauge::default());
        let health = Self {
            requests: register_counter("gateway_requests", "Requests from encoders"),
            acknowledged_parts: register_counter(
                "gateway_acknowledged_parts",
                "Fragments whose samples the origins hold",
            ),
            discarded_parts: register_counter(
                "gateway_discarded_parts",
                "Accepted fragments that were unreadable, or conflicted with the origins' recording",
            ),
            spool_bytes: register_gauge(
                "gateway_spool_bytes",
                "The size of the fragments that wait for an acknowledgement",
            ),
            periods: register_counter(
                "gateway_periods",
                "Runs of this gateway that the origins have begun to publish",
            ),
            standby_streams: register_gauge(
                "gateway_standby_streams",
                "Streams for which the origins publish none of this gateway's running encoders",
            ),
            failures: context.register_metric(
                "gateway_failures",
                "Rejected requests and failed uploads",
                Family::default(),
            ),
            streams: Mutex::default(),
            log_times: Mutex::default(),
        };
        // A series must exist at 0 for an alert on its increase to see the first failure.
        for reason in <FailureReason as strum::IntoEnumIterator>::iter() {
            health.count_failures(reason, 0);
        }
        health
    }

    pub fn report_failure(&self, stream: &str, failure: &Failure) {
        let (reason, time) = (failure.reason, Instant::now());
        let message = &failure.message[..failure.message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        self.count_failures(reason, 1);
        let mut log_times = self.log_times.lock();
        if log_times
            .get(&reason)
            .is_none_or(|logged| time - *logged >= LOG_INTERVAL)
        {
            log_times.insert(reason, time);
            tracing::error!(
                stream,
                reason = <&str>::from(reason),
                cause = message,
                "encoder input rejected or not published"
            );
        }
        let mut streams = self.streams.lock();
        let rejected_at = match reason {
            FailureReason::OriginUnavailable | FailureReason::Stalled => (streams
                .get(stream)
                .and_then(|failures| failures.rejected_at))
            .filter(|rejected_at| time - *rejected_at < RECOVERY_TIME),
            _ => Some(time),
        };
        let count = streams.get(stream).map_or(0, |failures| failures.count) + 1;
        streams.insert(
            stream.into(),
            StreamFailures {
                rejected_at,
                count,
                message: Some(message.into()),
                time,
            },
        );
        if streams.len() > MAX_FAILING_STREAMS {
            let oldest_time = streams.values().map(|failures| failures.time).min();
            streams.retain(|_, failures| Some(failures.time) != oldest_time);
        }
    }

    /// Adds the growth of a stream's counts to the metrics.
    pub fn record_counts(&self, stream: &str, previous: Counts, next: Counts) {
        let stored_count = next.stored_fragments - previous.stored_fragments;
        self.acknowledged_parts.inc_by(stored_count);
        (self.discarded_parts).inc_by(next.discarded_fragments - previous.discarded_fragments);
        self.periods.inc_by(next.selections - previous.selections);
        if next.selections > previous.selections {
            tracing::info!(stream, "the origins publish a run of this gateway");
        }
        if stored_count > 0
            && let Some(failures) = self.streams.lock().get_mut(stream)
        {
            failures
                .message
                .take_if(|_| failures.time.elapsed() >= RECOVERY_TIME);
        }
    }

    /// Returns a status for each stream that has had a failure recently.
    pub fn list_failures(
        &self,
        has_backlog: impl Fn(&str) -> bool,
    ) -> BTreeMap<String, EncoderStatus> {
        let mut streams = self.streams.lock();
        streams.retain(|_, failures| failures.time.elapsed() < ERROR_RETENTION);
        let describe_failures = |(stream, failures): (&String, &StreamFailures)| {
            let status = EncoderStatus {
                is_outage: failures.rejected_at.is_none(),
                stream: stream.clone(),
                rejected_requests: failures.count,
                last_error: (failures.message.clone()).filter(|_| {
                    failures.time.elapsed() < IDLE_RECOVERY_TIME || has_backlog(stream)
                }),
                ..EncoderStatus::default()
            };
            (stream.clone(), status)
        };
        streams.iter().map(describe_failures).collect()
    }

    fn count_failures(&self, reason: FailureReason, count: u64) {
        self.failures
            .get_or_create(&[("reason", reason.into())])
            .inc_by(count);
    }
}
