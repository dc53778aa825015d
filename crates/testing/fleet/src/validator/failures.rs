//! Failed and slow requests: P2d, P3a and the limit on holding a request.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use livetier_history::{FailureKey, FailureKind, Failures, Merge, Predicate, RequestClass};

use super::{Outcome, Validator};
use crate::clock::SECOND_US;
use crate::exchange::Exchange;
use crate::net::Ending;

/// How long after three target durations a request may still be held.
const HOLD_TOLERANCE_US: u64 = 500_000;
/// An unfinished body may make no progress for this long, as at a shield.
const MAX_BODY_PAUSE_US: u64 = 1_500_000;

impl Validator {
    /// Records a response that started too late, or had not started in time or had stalled when it ended.
    pub(super) fn check_timing(&mut self, exchange: &Exchange) {
        let request = &exchange.request;
        let (Some(sent_us), Some(source)) = (exchange.sent_us, &request.source) else {
            return;
        };
        if exchange.first_byte_us.is_some()
            && exchange.ending != Some(Ending::Complete)
            && exchange.end_us > exchange.progress_us + MAX_BODY_PAUSE_US
            && request.is_media()
            && !request.viewer.is_self_limited()
        {
            self.record_failure(exchange, FailureKind::StalledBody);
        }
        let wait_us = exchange.first_byte_us.unwrap_or(exchange.end_us) - sent_us;
        if wait_us <= SECOND_US || request.viewer.is_self_limited() {
            return;
        }
        if request.is_media() && request.class != RequestClass::Hint {
            self.record_failure(exchange, FailureKind::SlowStart);
        }
        if self.tracks[source.track]
            .target_duration_us
            .is_some_and(|target_us| wait_us > 3 * target_us + HOLD_TOLERANCE_US)
        {
            self.record_failure(exchange, FailureKind::HeldTooLong);
        }
    }

    /// Judges an exchange that did not end in a complete 2xx response.
    pub(super) fn check_failure(&mut self, exchange: &Exchange) -> Outcome {
        let kind = match (exchange.get_head(), exchange.ending) {
            (Some(head), _) if !exchange.is_successful() => {
                return match (&head.location, head.status, exchange.request.class) {
                    (Some(location), 300..400, RequestClass::Multivariant)
                    | (Some(location), 307, RequestClass::Steering) => {
                        Outcome::Redirect(location.clone())
                    }
                    _ => self.check_status(exchange, head.status, head.retry_after_s),
                };
            }
            (_, Some(Ending::Cancelled)) => return Outcome::Failed,
            (_, Some(Ending::TimedOut)) => FailureKind::Timeout,
            (_, Some(Ending::ConnectionLost)) => FailureKind::Connection,
            (Some(_), _) => FailureKind::ResetAfterHeaders,
            (None, _) => FailureKind::ResetBeforeHeaders,
        };
        // A server may disconnect a viewer that misbehaves.
        if exchange.request.viewer.misbehaviour.is_none() {
            self.record_failure(exchange, kind);
        }
        Outcome::Failed
    }

    fn check_status(
        &mut self,
        exchange: &Exchange,
        status: u16,
        retry_after_s: Option<u32>,
    ) -> Outcome {
        let request = &exchange.request;
        let is_premature = matches!(
            (request.class, status),
            (RequestClass::Hint, 404) | (RequestClass::BlockingReload, 400)
        );
        let may_have_expired =
            request.class == RequestClass::Rewind || request.viewer.is_self_limited();
        let is_missing_media = matches!(status, 404 | 410) && request.is_media();
        let kind = match (request.class, status) {
            (_, 503) if retry_after_s.is_some() => FailureKind::Refused,
            _ if self.contradicts_earlier_response(exchange, status) => {
                FailureKind::ForbiddenStatus(status)
            }
            (RequestClass::Steering, 401 | 403) | (RequestClass::Multivariant, 401 | 403 | 404) => {
                FailureKind::Status(status)
            }
            _ if is_premature || (is_missing_media && may_have_expired) => {
                FailureKind::Status(status)
            }
            _ => FailureKind::ForbiddenStatus(status),
        };
        self.record_failure(exchange, kind);
        if is_missing_media && request.class == RequestClass::Rewind {
            self.record_denied_rewind(exchange);
        }
        if matches!(kind, FailureKind::ForbiddenStatus(_)) {
            let (predicate, message) = match status {
                503 => (Predicate::P2d, "a 503 has no valid Retry-After".to_owned()),
                _ if is_missing_media => (
                    Predicate::P3a,
                    format!("media that a playlist named got status {status}"),
                ),
                _ => (
                    Predicate::P2d,
                    format!("a valid request got status {status} instead of 503 with Retry-After"),
                ),
            };
            self.report_violation(predicate, message, exchange);
        }
        match status {
            503 => Outcome::Refused(retry_after_s),
            _ if is_premature => Outcome::Premature,
            _ => Outcome::Failed,
        }
    }

    /// Whether `status` denies a stream that was opened before, or rejects a reload for the segment
    /// that follows the viewer's playlist.
    fn contradicts_earlier_response(&self, exchange: &Exchange, status: u16) -> bool {
        let request = &exchange.request;
        match (request.class, status) {
            (RequestClass::Multivariant, 404) => self
                .first_opened_us
                .get(request.resource.get_path())
                .is_some_and(|&opened_us| opened_us < exchange.issued_us),
            (RequestClass::BlockingReload, 400) => request
                .previous
                .zip(request.position)
                .is_some_and(|(previous, position)| {
                    position.msn <= previous.last.msn.saturating_add(1)
                }),
            _ => false,
        }
    }

    fn record_denied_rewind(&mut self, exchange: &Exchange) {
        let (request, record) = (&exchange.request, self.build_record(exchange));
        if let Some((source, position)) = request.source.as_ref().zip(request.position) {
            let denials = &mut self.tracks[source.track].denied_rewinds;
            if denials
                .get(&request.site.edge)
                .is_none_or(|(msn, _)| *msn < position.msn)
            {
                denials.insert(request.site.edge, (position.msn, record));
            }
        }
    }

    /// Reports a denied rewind if a later playlist of that edge, which starts at `first_msn`, shows
    /// that the segment had not expired.
    pub(super) fn check_denied_rewind(
        &mut self,
        exchange: &Exchange,
        track: usize,
        first_msn: u64,
    ) {
        if let Entry::Occupied(entry) = self.tracks[track]
            .denied_rewinds
            .entry(exchange.request.site.edge)
            && let (msn, denial) = entry.get()
            && *msn >= first_msn
            && denial.end_us < exchange.issued_us
        {
            let (msn, denial) = entry.remove();
            let message = format!("segment {msn} was denied, but a later playlist still lists it");
            self.report_proof(
                Predicate::P2d,
                message,
                vec![denial, self.build_record(exchange)],
            );
        }
    }

    fn record_failure(&mut self, exchange: &Exchange, kind: FailureKind) {
        let (request, example) = (&exchange.request, self.build_record(exchange));
        // The network's own message for a failed connection names the cause.
        if kind != FailureKind::Connection || self.setup_error.is_none() {
            self.record_setup_error(|| match example.status {
                Some(status) => format!(
                    "GET {} at {} got status {status}",
                    example.url, example.edge
                ),
                None => format!("GET {} at {} got no response", example.url, example.edge),
            });
        }
        let key = FailureKey {
            edge: example.edge.clone(),
            second: exchange.end_us / SECOND_US,
            track: request
                .source
                .as_ref()
                .map(|source| self.tracks[source.track].id.clone()),
            class: request.class,
            kind,
        };
        let failures = Failures {
            count: 1,
            first_end_us: example.end_us,
            last_sent_us: example.sent_us,
            lowest_position: request.position,
            example,
        };
        self.history
            .failures
            .merge_from(BTreeMap::from([(key, failures)]));
    }
}
