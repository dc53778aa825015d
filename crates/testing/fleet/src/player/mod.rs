//! One simulated player: a state machine that touches no socket and reads no clock.
//!
//! Call [`Player::handle_timeout`] at [`Player::get_deadline_us`], [`Player::handle_response`] when
//! one of its exchanges ends, and [`Player::finish_session`] last. Each call leaves [`Command`]s.

mod behaviour;
mod bitrate;
mod context;
mod cursor;
mod loader;
mod opening;
mod playback;
mod playout;
mod recovery;
mod reloader;
mod router;
mod session;
mod steering;

use std::rc::Rc;

use livetier_history::RequestClass;
use livetier_http::prefetch::prefetch_value;

use crate::audience::Viewer;
use crate::clock::SECOND_US;
use crate::exchange::{Exchange, Exchanges};
use crate::net::{Ending, ExchangeHandler, ExchangeId};
use crate::site::EdgeId;
use crate::validator::{Outcome, Presentation, Validator};
use behaviour::Schedule;
pub use context::{Command, Context};
use loader::Loader;
use opening::EntryRequest;
use recovery::Outage;
use router::Router;
use session::Session;

/// The target duration assumed until a playlist states one.
const DEFAULT_TARGET_DURATION_US: u64 = 2 * SECOND_US;

/// One viewer's player.
pub struct Player {
    session: Session,
    router: Router,
    schedule: Schedule,
    entry: EntryRequest,
    presentation: Option<Presentation>,
    /// The variant, then its separate audio, then subtitles. Empty until there is a presentation.
    loaders: Vec<Loader>,
    ceiling_fraction: f64,
    target_duration_us: u64,
    read_rate: Option<u64>,
    outage: Option<Outage>,
    /// When the latest response from the viewer's edge ended.
    heard_us: u64,
    /// When to check for silence.
    check_at_us: u64,
    /// When the viewer counts with its group again.
    recovered_at_us: u64,
}

impl Player {
    /// Creates the player of a viewer that was scheduled to arrive at `arrival_us`.
    pub fn new(viewer: Rc<Viewer>, arrival_us: u64, validator: &mut Validator) -> Self {
        let mut session = Session::new(viewer, arrival_us, validator);
        Self {
            router: Router::new(session.site.clone(), &session.viewer),
            schedule: Schedule::new(&mut session, arrival_us),
            entry: EntryRequest::default(),
            presentation: None,
            loaders: Vec::new(),
            ceiling_fraction: session.viewer.ceiling_fraction,
            target_duration_us: DEFAULT_TARGET_DURATION_US,
            read_rate: None,
            outage: None,
            heard_us: 0,
            check_at_us: 0,
            recovered_at_us: u64::MAX,
            session,
        }
    }

    /// Returns the edge from which the viewer plays, once it has joined.
    pub fn get_edge(&self) -> Option<EdgeId> {
        self.session.has_joined().then_some(self.session.site.edge)
    }

    /// Returns the time of the player's next timer. `now_us` is the time of the latest call.
    pub fn get_deadline_us(&self, now_us: u64) -> u64 {
        let request_times = self.loaders.iter().flat_map(|loader| {
            [
                loader.get_request_timer_us(&self.session),
                loader.reloader.reload_at_us,
            ]
        });
        let request_times = request_times
            .chain([self.entry.send_at_us])
            .filter(|time_us| *time_us > now_us);
        let steering_us = self
            .router
            .steering
            .as_ref()
            .map_or(u64::MAX, |poller| poller.deadline_us);
        let action_us = if self.session.has_joined() {
            self.schedule.get_deadline_us()
        } else {
            u64::MAX
        };
        request_times.fold(
            self.check_at_us
                .min(self.recovered_at_us)
                .min(steering_us)
                .min(action_us),
            u64::min,
        )
    }

    /// Starts to load the loaders into the cache.
    pub fn prefetch_loaders(&self) {
        prefetch_value(&self.loaders[..]);
    }

    /// Starts to load what the loaders refer to into the cache.
    pub fn prefetch_requests(&self, exchanges: &Exchanges) {
        for loader in &self.loaders {
            loader.reloader.prefetch_receipts();
            if let Some(id) = loader.exchange {
                exchanges.prefetch_exchange(id);
            }
        }
    }

    /// Serves the timers that are due. An early call is harmless.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.detect_stall(context);
        if self.recovered_at_us <= context.now_us {
            self.recovered_at_us = u64::MAX;
            self.session.set_failed_edge(None, context.validator);
        }
        if self.session.has_joined() {
            self.run_schedule(context);
        }
        self.check_silence(context);
        self.advance_playback(context);
    }

    /// Takes the end of exchange `id`, which the validator found to mean `outcome`.
    pub fn handle_response(
        &mut self,
        id: ExchangeId,
        exchange: Box<Exchange>,
        outcome: Outcome,
        context: &mut Context,
    ) {
        if matches!(outcome, Outcome::Refused(_)) {
            self.session
                .get_cohort(context)
                .refusal_us
                .record(exchange.end_us - exchange.issued_us);
        }
        if exchange.request.class != RequestClass::Steering {
            self.heard_us = self.heard_us.max(exchange.progress_us);
        }
        self.detect_stall(context);
        let index = self
            .loaders
            .iter()
            .position(|loader| [loader.exchange, loader.reloader.exchange].contains(&Some(id)));
        match (index, exchange.request.class) {
            (Some(index), _) if exchange.request.is_media() => {
                self.handle_media(index, exchange, outcome, context)
            }
            (Some(index), _) => self.handle_reload(index, &exchange, outcome, context),
            (None, RequestClass::Steering) => self.handle_steering(&exchange, outcome, context),
            (None, _) => self.handle_entry(&exchange, outcome, context),
        }
        self.advance_playback(context);
    }

    /// Ends the session, and accounts for everything that is unfinished.
    pub fn finish_session(&mut self, context: &mut Context) {
        self.detect_stall(context);
        self.end_due_period(context);
        self.session.abandon_wait(context);
        self.abandon_outage(context);
        self.abandon_requests(Ending::Cancelled, context);
        if let Some(poller) = &mut self.router.steering {
            context.abandon_request(&mut poller.exchange, Ending::Cancelled);
        }
    }

    fn advance_playback(&mut self, context: &mut Context) {
        if self.presentation.is_none() {
            return self.request_entry(context);
        }
        self.select_sources();
        for loader in &mut self.loaders {
            loader.advance_loading(&mut self.session, context);
        }
        let had_joined = self.session.has_joined();
        self.session.try_start(self.get_loaded_us(), context);
        if self.session.has_joined() && !had_joined {
            // A playing viewer has a shorter timeout than a joining one.
            self.check_at_us = context.now_us;
        }
        self.detect_resume(context);
        self.router.poll_steering(&self.session, context);
    }

    fn abandon_requests(&mut self, ending: Ending, context: &mut Context) {
        context.abandon_request(&mut self.entry.exchange, ending);
        for loader in &mut self.loaders {
            context.abandon_request(&mut loader.exchange, ending);
            context.abandon_request(&mut loader.reloader.exchange, ending);
        }
    }

    fn set_read_rate(&mut self, bytes_per_s: u64, context: &mut Context) {
        self.read_rate = Some(bytes_per_s);
        context.commands.push(Command::SetReadRate(bytes_per_s));
    }

    /// Iterates over the exchanges in flight, except a steering poll.
    fn iter_exchanges(&self) -> impl Iterator<Item = ExchangeId> {
        self.loaders
            .iter()
            .flat_map(|loader| [loader.exchange, loader.reloader.exchange])
            .chain([self.entry.exchange])
            .flatten()
    }

    fn get_loaded_us(&self) -> i64 {
        self.loaders
            .iter()
            .filter(|loader| !loader.reloader.source.is_subtitles)
            .map(|loader| loader.loaded_us)
            .min()
            .unwrap_or(0)
    }

    fn get_ceiling_index(&self, rendition_count: usize) -> usize {
        ((self.ceiling_fraction * rendition_count as f64) as usize).min(rendition_count - 1)
    }
}
