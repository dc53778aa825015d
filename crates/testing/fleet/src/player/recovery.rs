//! What a player does when its edge fails it: retries, failover, and the time to resume.

use std::rc::Rc;

use super::session::MIN_UNFINISHED_WAIT_US;
use super::{Context, Player};
use crate::clock::{SECOND_US, to_microseconds};
use crate::exchange::Exchange;
use crate::net::Ending;
use crate::playlist::Route;
use crate::validator::Outcome;

const MIN_RETRY_DELAY_US: u64 = 100_000;
const MAX_RETRY_DELAY_US: u64 = SECOND_US;
const MIN_SILENCE_TIMEOUT_US: u64 = 800_000;
/// Joining and rewinding may wait behind live traffic.
const LOW_PRIORITY_SILENCE_TIMEOUT_US: u64 = 2 * SECOND_US;
/// A request that stalls for three target durations and this margin is sent again.
const REQUEST_TIMEOUT_MARGIN_US: u64 = SECOND_US;
/// A viewer counts with its group again this long after it resumes.
const RECOVERY_PERIOD_US: u64 = 3 * SECOND_US;
/// Progress is visible only once a whole TLS record has arrived.
const TLS_RECORD_BYTES: u64 = 16_384;

/// A failure from which a viewer has not resumed yet.
pub struct Outage {
    since_us: u64,
    is_silence: bool,
    had_joined: bool,
    timeout_count: u32,
    /// How far each loader had got.
    pub loaded_us: [i64; 2],
}

/// How a request failed.
pub enum Failure {
    Error,
    /// 503, perhaps with Retry-After.
    Refusal(Option<u32>),
    /// Nothing has arrived since this time.
    Silence(u64),
}

impl From<Outcome> for Failure {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Refused(retry_after_s) => Self::Refusal(retry_after_s),
            _ => Self::Error,
        }
    }
}

impl Player {
    /// Moves to another edge, or else schedules a retry, and returns the time of the next attempt.
    pub(super) fn handle_failure(&mut self, failure: Failure, context: &mut Context) -> u64 {
        let (now_us, viewer) = (context.now_us, self.session.viewer.clone());
        let is_silence = matches!(failure, Failure::Silence(_));
        let outage = self.begin_outage(&failure, context);
        outage.timeout_count += u32::from(is_silence);
        let mut delay_us =
            ((now_us - outage.since_us) / 2).clamp(MIN_RETRY_DELAY_US, MAX_RETRY_DELAY_US);
        delay_us = self.session.rng.u64(delay_us / 2..=delay_us);
        if let (Failure::Refusal(Some(seconds)), true) = (&failure, viewer.obeys_retry_after) {
            delay_us = delay_us.max(u64::from(*seconds) * SECOND_US);
        }
        self.router.penalize_current(now_us, now_us + delay_us);
        // Neighbouring slots choose alike, so that they can share connections again.
        let salt = viewer.slot / u64::from(viewer.plan.config.players_per_connection);
        let alternative = self
            .router
            .choose_alternative(&viewer, salt, now_us)
            .filter(|_| viewer.plan.config.failover);
        if let Some(route) = alternative.or_else(|| is_silence.then(|| self.router.current.clone()))
        {
            self.move_to(
                route,
                if is_silence {
                    Ending::TimedOut
                } else {
                    Ending::Cancelled
                },
                context,
            );
            delay_us = 0;
        }
        if !self.session.has_joined() {
            for loader in &mut self.loaders {
                loader.reset_position(None, context);
                loader.reloader.reload_at_us = now_us + delay_us;
            }
        }
        now_us + delay_us
    }

    /// Abandons the requests in flight with `ending`, and continues on `route`.
    pub(super) fn move_to(&mut self, route: Route, ending: Ending, context: &mut Context) {
        self.abandon_requests(ending, context);
        let previous = std::mem::replace(&mut self.router.current, route);
        self.session.site = self.router.current.site.clone();
        let is_silent = ending == Ending::TimedOut;
        if is_silent || !self.router.uses_site(&previous.site) {
            context.disconnect_site(previous.site, is_silent);
        }
        let ladder = self.presentation.as_ref().map_or(&[][..], |presentation| {
            presentation.get_ladder(&self.router.current)
        });
        for loader in &mut self.loaders {
            let reloader = &mut loader.reloader;
            (reloader.reload_at_us, reloader.is_next_plain) = (0, self.session.viewer.drops_msn);
            loader.request_at_us = 0;
            // Another pathway may have other paths, and then the old playlist is of no use.
            let source = ladder
                .iter()
                .flat_map(|rendition| rendition.iter_sources().chain(&rendition.subtitles))
                .find(|source| source.track == reloader.source.track);
            if let Some(source) = source.filter(|source| !Rc::ptr_eq(source, &reloader.source)) {
                reloader.switch_source(source.clone(), context);
                if source.is_subtitles {
                    loader.next_source = source.clone();
                }
            }
        }
    }

    /// Fails over if the edge has been silent for too long, and schedules the next check.
    pub(super) fn check_silence(&mut self, context: &mut Context) {
        let (heard_us, oldest_us) = self.find_silence_starts(context);
        let (silence_timeout_us, request_timeout_us) = self.get_timeouts();
        self.check_at_us = (heard_us + silence_timeout_us).min(oldest_us + request_timeout_us);
        if self.check_at_us <= context.now_us {
            self.handle_failure(Failure::Silence(heard_us), context);
            self.check_at_us = context.now_us + silence_timeout_us;
        }
    }

    /// Starts an outage if the edge has held the viewer's reloads for `part_count` part targets. A
    /// viewer can stall, or be steered away, before its own timeout, and its edge has still
    /// failed it.
    pub(super) fn detect_silent_edge(&mut self, part_count: u64, context: &mut Context) {
        let (heard_us, _) = self.find_silence_starts(context);
        let is_reloading = self.session.has_joined() && self.session.is_low_latency;
        if is_reloading && context.now_us - heard_us > part_count * self.loaders[0].part_duration_us
        {
            self.begin_outage(&Failure::Silence(heard_us), context);
        }
    }

    /// Ends the outage once every loader has new media, or has all that its new playlist names.
    pub(super) fn detect_resume(&mut self, context: &mut Context) {
        let Some(outage) = &self.outage else { return };
        let has_resumed = self
            .loaders
            .iter()
            .zip(outage.loaded_us)
            .all(|(loader, loaded_us)| {
                let is_up_to_date = loader.reloader.received_us > outage.since_us
                    && loader.exchange.is_none()
                    && !loader.is_retrying;
                loader.loaded_us > loaded_us
                    || loader.loaded_us == i64::MAX
                    || (is_up_to_date && !self.session.uses_parts())
            });
        if has_resumed && self.session.has_joined() {
            self.finish_outage(0, context);
            self.recovered_at_us = context.now_us + RECOVERY_PERIOD_US;
        }
    }

    /// Records an outage that the viewer's departure cuts short.
    pub(super) fn abandon_outage(&mut self, context: &mut Context) {
        self.finish_outage(MIN_UNFINISHED_WAIT_US, context);
    }

    /// Returns since when the edge has sent nothing, and since when its slowest request has got nothing.
    fn find_silence_starts(&self, context: &Context) -> (u64, u64) {
        let exchanges = || {
            self.iter_exchanges()
                .filter_map(|id| context.exchanges.table.get(id).map(Box::as_ref))
        };
        let get_progress_us = |exchange: &Exchange| exchange.progress_us.max(exchange.issued_us);
        let oldest_us = exchanges()
            .map(get_progress_us)
            .min()
            .unwrap_or(context.now_us);
        let heard_us = exchanges()
            .map(|exchange| exchange.progress_us)
            .fold(self.heard_us.max(oldest_us), u64::max);
        (heard_us, oldest_us)
    }

    fn finish_outage(&mut self, min_duration_us: u64, context: &mut Context) {
        let Some(outage) = self.outage.take().filter(|outage| outage.had_joined) else {
            return;
        };
        let duration_us = context.now_us - outage.since_us;
        let cohort = self.session.get_cohort(context);
        match outage.is_silence {
            _ if duration_us < min_duration_us => {}
            true => cohort.resume_after_silence_us.record(duration_us),
            false => cohort.resume_after_error_us.record(duration_us),
        }
    }

    /// Starts an outage unless one is in progress, and returns it.
    fn begin_outage(&mut self, failure: &Failure, context: &mut Context) -> &mut Outage {
        let had_joined = self.session.has_joined();
        let is_refused_join = !had_joined && matches!(failure, Failure::Refusal(_));
        if is_refused_join {
            self.session.record_refused_join(context);
        }
        if self.outage.is_none() && !is_refused_join {
            self.session
                .set_failed_edge(Some(self.session.site.edge), context.validator);
            self.recovered_at_us = u64::MAX;
        }
        let (since_us, is_silence) = match failure {
            Failure::Silence(since_us) => (*since_us, true),
            _ => (context.now_us, false),
        };
        let get_loaded_us = |index: usize| {
            self.loaders
                .get(index)
                .filter(|_| had_joined)
                .map_or(0, |loader| loader.loaded_us)
        };
        let loaded_us = std::array::from_fn(get_loaded_us);
        self.outage.get_or_insert(Outage {
            since_us,
            is_silence,
            had_joined,
            timeout_count: 0,
            loaded_us,
        })
    }

    /// Returns the timeouts for the whole edge and for a single request.
    fn get_timeouts(&self) -> (u64, u64) {
        let (session, group) = (&self.session, &self.session.viewer.plan.config);
        let request_us = 3 * self.target_duration_us + REQUEST_TIMEOUT_MARGIN_US;
        let part_target_us = self
            .loaders
            .first()
            .filter(|_| session.is_low_latency)
            .map_or(0, |loader| loader.part_duration_us);
        let mut silence_us = MIN_SILENCE_TIMEOUT_US.max(part_target_us * 5 / 2);
        if !session.has_joined() || (session.is_rewinding && !session.is_low_latency) {
            silence_us = silence_us.max(LOW_PRIORITY_SILENCE_TIMEOUT_US);
        }
        // When the encoder stalls, every edge is silent, so each further timeout is twice as long.
        let timeout_count = self
            .outage
            .as_ref()
            .map_or(0, |outage| outage.timeout_count);
        silence_us =
            group.silence_timeout_s.map_or(silence_us, to_microseconds) << timeout_count.min(4);
        if !group.failover || !self.router.has_alternative(&session.viewer) {
            silence_us = request_us;
        }
        let record_us = self
            .read_rate
            .map_or(0, |rate| 4 * TLS_RECORD_BYTES * SECOND_US / rate.max(1));
        let allowance_us = 3 * session.viewer.get_link_delay_us();
        (
            silence_us.max(record_us) + allowance_us,
            request_us.max(record_us) + allowance_us,
        )
    }
}
