//! Makes ingest failures visible, because ffmpeg ignores the status of its requests.

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use livetier_node::{ErrorStreak, NodeContext, status::EncoderStatus};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

use crate::spool::SpoolMetrics;

/// The names come from unauthenticated requests too.
const MAX_FAILING_STREAMS: usize = 64;
const MAX_MESSAGE_BYTES: usize = 400;
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// An acknowledged part clears a stream's error once the error has not recurred for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
const ERROR_RETENTION: Duration = Duration::from_secs(600);

/// Why a request was rejected, or why media did not reach the origins.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct Failure {
    pub reason: FailureReason,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum FailureReason {
    InvalidToken,
    UnknownPath,
    InvalidInput,
    Interrupted,
    MissingInit,
    TooLarge,
    Overloaded,
    Storage,
    /// The media does not fit the stream on the origins.
    Incompatible,
    /// The stream has passed the media's position.
    Late,
    /// Another encoder is sending the same track to this gateway.
    OtherEncoder,
    /// The stream was deleted while the encoder was running.
    StreamDeleted,
    /// The segment is published, but a player cannot start at it.
    MissingKeyFrame,
    OriginUnavailable,
    /// The media is spooled, but the stream may exist with a definition that excludes it.
    UnknownDefinition,
    /// The spool has parts, and has not advanced for a long time.
    Stalled,
    /// A track has no input, while others have.
    SilentTrack,
}

/// The gateway's metrics, and the latest failure of each stream.
pub(crate) struct Health {
    pub requests: Counter,
    pub periods: Counter,
    pub spool: SpoolMetrics,
    pub standby_streams: Gauge,
    failures: Family<[(&'static str, &'static str); 1], Counter>,
    streams: Mutex<BTreeMap<String, StreamFailures>>,
    log_times: Mutex<HashMap<FailureReason, Instant>>,
}

struct StreamFailures {
    /// The time of the latest failure that an outage of the origins does not explain.
    rejected_at: Option<Instant>,
    count: u64,
    message: Option<String>,
    streak: ErrorStreak,
    time: Instant,
}

impl FailureReason {
    pub fn with_message(self, message: impl ToString) -> Failure {
        Failure {
            reason: self,
            message: message.to_string(),
        }
    }

    pub fn to_status(self) -> StatusCode {
        match self {
            Self::InvalidToken => StatusCode::UNAUTHORIZED,
            Self::UnknownPath => StatusCode::NOT_FOUND,
            Self::InvalidInput | Self::Interrupted => StatusCode::BAD_REQUEST,
            Self::MissingInit => StatusCode::PRECONDITION_FAILED,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Overloaded
            | Self::OriginUnavailable
            | Self::UnknownDefinition
            | Self::Stalled => StatusCode::SERVICE_UNAVAILABLE,
            Self::Storage => StatusCode::INSUFFICIENT_STORAGE,
            Self::Incompatible
            | Self::Late
            | Self::OtherEncoder
            | Self::StreamDeleted
            | Self::SilentTrack
            | Self::MissingKeyFrame => StatusCode::CONFLICT,
        }
    }
}

impl Health {
    pub fn register(context: &NodeContext) -> Self {
        let register_counter = |name, help| context.register_metric(name, help, Counter::default());
        let register_gauge = |name, help| context.register_metric(name, help, Gauge::default());
        let health = Self {
            requests: register_counter("gateway_requests", "Requests from encoders"),
            spool: SpoolMetrics {
                retained_bytes: Gauge::default(),
                acknowledged_parts: register_counter(
                    "gateway_acknowledged_parts",
                    "Parts that the origins acknowledged",
                ),
                discarded_parts: register_counter(
                    "gateway_discarded_parts",
                    "Parts that were not published, those of a standby included",
                ),
                used_bytes: register_gauge(
                    "gateway_spool_bytes",
                    "The size of the parts that wait for an acknowledgement",
                ),
            },
            periods: register_counter(
                "gateway_periods",
                "Starts, restarts, outages and takeovers of encoders",
            ),
            standby_streams: register_gauge(
                "gateway_standby_streams",
                "Streams for which another writer is active",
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
            FailureReason::OriginUnavailable
            | FailureReason::UnknownDefinition
            | FailureReason::Stalled => (streams
                .get(stream)
                .and_then(|failures| failures.rejected_at))
            .filter(|rejected_at| time - *rejected_at < RECOVERY_TIME),
            _ => Some(time),
        };
        let count = streams.get(stream).map_or(0, |failures| failures.count) + 1;
        let mut streak = streams
            .get(stream)
            .map(|failures| failures.streak)
            .unwrap_or_default();
        streak.record_error(time);
        streams.insert(
            stream.into(),
            StreamFailures {
                rejected_at,
                count,
                message: Some(message.into()),
                streak,
                time,
            },
        );
        if streams.len() > MAX_FAILING_STREAMS {
            let oldest_time = streams.values().map(|failures| failures.time).min();
            streams.retain(|_, failures| Some(failures.time) != oldest_time);
        }
    }

    /// Records that spooled media of `stream` is on the origins.
    pub fn report_progress(&self, stream: &str) {
        if let Some(failures) = self.streams.lock().get_mut(stream) {
            failures
                .message
                .take_if(|_| failures.time.elapsed() >= RECOVERY_TIME);
        }
    }

    /// Returns a status for each stream that has had a failure recently.
    pub fn list_failures(&self) -> BTreeMap<String, EncoderStatus> {
        let mut streams = self.streams.lock();
        streams.retain(|_, failures| failures.time.elapsed() < ERROR_RETENTION);
        let describe_failures = |(stream, failures): (&String, &StreamFailures)| {
            let status = EncoderStatus {
                is_outage: failures.rejected_at.is_none(),
                stream: stream.clone(),
                rejected_requests: failures.count,
                last_error: failures.message.clone(),
                has_lasting_errors: failures.streak.is_lasting(Instant::now()),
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
