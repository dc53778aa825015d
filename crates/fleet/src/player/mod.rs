//! One simulated player: a state machine that touches no socket and reads no clock.
//!
//! Call [`Player::handle_timeout`] at [`Player::get_deadline_us`], [`Player::handle_response`] when
//! one of its exchanges ends, and [`Player::finish_session`] last. Each call leaves [`Command`]s.

mod behaviour;
mod bitrate;
mod cursor;
mod loader;
mod playout;
mod recovery;
mod reloader;
mod router;
mod session;

use std::rc::Rc;

use livetier_history::{Fingerprint, RequestClass};

use crate::audience::Viewer;
use crate::clock::SECOND_US;
use crate::exchange::{Exchange, Exchanges, Request};
use crate::judge::{Judge, Outcome, Presentation};
use crate::net::{Ending, ExchangeId};
use crate::playlist::Route;
use crate::site::{EdgeId, Resource, Site};
use behaviour::Schedule;
use loader::Loader;
use recovery::{Failure, Outage};
use router::{PollResult, Router};
use session::Session;

const MAX_REDIRECT_COUNT: u8 = 5;
/// The target duration assumed until a playlist states one.
const DEFAULT_TARGET_DURATION_US: u64 = 2 * SECOND_US;

/// What a player can use during one call.
pub struct Context<'a> {
    pub now_us: u64,
    /// The end of the warm-up.
    pub measure_from_us: u64,
    /// The player's index in its thread.
    pub owner: usize,
    pub judge: &'a mut Judge,
    pub exchanges: &'a mut Exchanges,
    pub commands: &'a mut Vec<Command>,
}

/// What a player asks of the network.
pub enum Command {
    Send(ExchangeId),
    Abandon(ExchangeId, Ending),
    /// Stop using the connections to a site. If they `have_failed`, no other player takes them over.
    Disconnect {
        site: Rc<Site>,
        have_failed: bool,
    },
    /// Limit reading to this many bytes per second.
    SetReadRate(u64),
    /// Leave for good, and reset every connection.
    Vanish,
}

/// One viewer's player.
pub struct Player {
    session: Session,
    router: Router,
    schedule: Schedule,
    entry: EntryRequest,
    presentation: Option<Presentation>,
    /// The variant, then its separate audio. Empty until there is a presentation.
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

/// The loading of the playlist with which the viewer opens the stream.
#[derive(Default)]
struct EntryRequest {
    exchange: Option<ExchangeId>,
    send_at_us: u64,
    redirect: Option<Resource>,
    redirect_count: u8,
}

impl Context<'_> {
    fn send_request(&mut self, request: Request) -> ExchangeId {
        let id = self.exchanges.create_exchange(self.owner, request);
        self.commands.push(Command::Send(id));
        id
    }

    fn abandon_request(&mut self, exchange: &mut Option<ExchangeId>, ending: Ending) {
        self.commands
            .extend(exchange.take().map(|id| Command::Abandon(id, ending)));
    }

    fn disconnect_site(&mut self, site: Rc<Site>, have_failed: bool) {
        self.commands
            .push(Command::Disconnect { site, have_failed });
    }
}

impl Player {
    /// Creates the player of a viewer that was scheduled to arrive at `arrival_us`.
    pub fn new(viewer: Rc<Viewer>, arrival_us: u64, judge: &mut Judge) -> Self {
        let mut session = Session::new(viewer, arrival_us, judge);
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
        let request_times = self
            .loaders
            .iter()
            .flat_map(|loader| [loader.request_at_us, loader.reloader.reload_at_us]);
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

    /// Serves the timers that are due. An early call is harmless.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.detect_stall(context);
        if self.recovered_at_us <= context.now_us {
            self.recovered_at_us = u64::MAX;
            self.session.set_failed_edge(None, context.judge);
        }
        if self.session.has_joined() {
            self.run_schedule(context);
        }
        self.check_silence(context);
        self.advance_playback(context);
    }

    /// Takes the end of exchange `id`, which the judge found to mean `outcome`.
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

    fn request_entry(&mut self, context: &mut Context) {
        if self.entry.exchange.is_none() && self.entry.send_at_us <= context.now_us {
            let resource = self
                .entry
                .redirect
                .as_ref()
                .unwrap_or(self.session.viewer.get_entry_resource());
            self.entry.exchange = Some(
                context.send_request(
                    self.session
                        .build_request(RequestClass::Multivariant, resource),
                ),
            );
        }
    }

    fn handle_entry(&mut self, exchange: &Exchange, outcome: Outcome, context: &mut Context) {
        let redirect_count = std::mem::take(&mut self.entry).redirect_count + 1;
        let result = match outcome {
            Outcome::Body => self.open_presentation(exchange, context),
            Outcome::Redirect(_) if redirect_count > MAX_REDIRECT_COUNT => {
                Err(anyhow::anyhow!("too many redirects"))
            }
            Outcome::Redirect(location) => {
                context
                    .judge
                    .create_resolver(exchange)
                    .and_then(|mut resolver| {
                        let (site, resource) = resolver.split_uri(&location)?;
                        (self.entry.redirect, self.entry.redirect_count) = (
                            Some(Resource {
                                site: Some(site),
                                ..resource
                            }),
                            redirect_count,
                        );
                        Ok(())
                    })
            }
            _ => return self.entry.send_at_us = self.handle_failure(outcome.into(), context),
        };
        if let Err(error) = result {
            context.judge.record_setup_error(|| {
                format!("{}: {error:#}", exchange.request.resource.get_path())
            });
            self.entry.send_at_us = self.handle_failure(Failure::Error, context);
        }
    }

    fn open_presentation(
        &mut self,
        exchange: &Exchange,
        context: &mut Context,
    ) -> anyhow::Result<()> {
        let viewer = &exchange.request.viewer;
        let (stream, _) = viewer
            .get_entry_resource()
            .get_path()
            .rsplit_once('/')
            .unwrap_or_default();
        let presentation = context.judge.parse_presentation(exchange, stream)?;
        self.router.set_presentation(&presentation);
        let route = self
            .router
            .find_preferred_route(context.now_us)
            .unwrap_or_else(|| presentation.routes[0].clone());
        let ladder = presentation.get_ladder(&route);
        let rendition = &ladder[self.get_ceiling_index(ladder.len())];
        self.move_to(route, Ending::Cancelled, context);
        self.loaders = rendition.iter_sources().map(Loader::new).collect();
        let group = &viewer.plan.config;
        let limited_bit_s = Some(group.limited_rate_factor * rendition.main.bandwidth as f64)
            .filter(|rate| viewer.is_rate_limited && *rate > 0.0);
        if let Some(bit_s) = limited_bit_s.or(group.link_kbit_s.map(|rate| rate * 1e3)) {
            self.set_read_rate((bit_s / 8.0).clamp(1.0, 1e11) as u64, context);
        }
        self.presentation = Some(presentation);
        Ok(())
    }

    fn handle_steering(&mut self, exchange: &Exchange, outcome: Outcome, context: &mut Context) {
        let presentation = self
            .presentation
            .as_ref()
            .filter(|_| matches!(outcome, Outcome::Body));
        let document = Fingerprint::from_bytes(exchange.get_document());
        let result = match presentation {
            Some(_) if self.router.has_applied(document) => PollResult::Unchanged,
            Some(presentation) => context
                .judge
                .parse_steering(exchange, presentation)
                .map_or(PollResult::Failed, |manifest| {
                    PollResult::Changed(manifest, document)
                }),
            None => PollResult::Failed,
        };
        let is_valid = !matches!(result, PollResult::Failed);
        // The polled site may be the one to move to, so its connection is released only afterwards.
        self.router.handle_steering(result, context.now_us);
        self.move_voluntarily(
            self.router
                .find_preferred_route(context.now_us)
                .filter(|_| is_valid),
            context,
        );
        if !self.router.uses_site(&exchange.request.site) {
            context.disconnect_site(exchange.request.site.clone(), !is_valid);
        }
    }

    fn handle_reload(
        &mut self,
        index: usize,
        exchange: &Exchange,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let loader = &mut self.loaders[index];
        loader.reloader.exchange = None;
        let Outcome::Playlist(playlist, receipt) = outcome else {
            let is_next_plain =
                self.session.viewer.drops_msn || matches!(outcome, Outcome::Premature);
            self.loaders[index].reloader.reload_at_us =
                self.handle_failure(outcome.into(), context);
            self.loaders[index].reloader.is_next_plain |= is_next_plain;
            return;
        };
        let first_msn = playlist.first_msn;
        loader
            .reloader
            .handle_playlist(playlist.clone(), receipt, exchange, &self.session);
        self.target_duration_us = playlist.target_duration_us;
        if let Some(cursor) = loader
            .cursor
            .filter(|cursor| cursor.position.msn < first_msn)
        {
            if self.session.has_joined()
                && !self.session.is_rewinding
                && !self.session.viewer.is_self_limited()
            {
                context
                    .judge
                    .report_expiry(exchange, cursor.position.msn, first_msn);
            }
            self.return_to_live(context);
        }
    }

    fn handle_media(
        &mut self,
        index: usize,
        mut exchange: Box<Exchange>,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let loader = &mut self.loaders[index];
        (
            loader.exchange,
            loader.is_retrying,
            exchange.request.truncated,
        ) = (None, false, None);
        match outcome {
            Outcome::Body => loader.received = Some(exchange),
            Outcome::Premature => loader.denied_hint = Some(exchange),
            _ => {
                // A synthetic prefix has already been judged by itself.
                let is_unjudged =
                    exchange.is_successful() && exchange.get_media().find_error(false).is_none();
                (loader.truncated, loader.is_retrying) = (is_unjudged.then_some(exchange), true);
                self.loaders[index].request_at_us = self.handle_failure(outcome.into(), context);
            }
        }
    }

    /// Starts again at the live edge, after the window has passed the viewer.
    fn return_to_live(&mut self, context: &mut Context) {
        let was_due = self.session.due_from_us.is_some();
        self.end_due_period(context);
        self.session.due_from_us = was_due.then_some(context.now_us);
        match self.session.has_joined() {
            true => self.start_seek(|_| None, context),
            false => self
                .loaders
                .iter_mut()
                .for_each(|loader| loader.reset_position(None, context)),
        }
    }

    fn move_voluntarily(&mut self, route: Option<Route>, context: &mut Context) {
        match route {
            Some(route)
                if (&route.site, route.pathway)
                    == (&self.session.site, self.router.current.pathway) =>
            {
                self.router.current = route
            }
            Some(route) => {
                self.session.get_cohort(context).edge_moves += 1;
                self.detect_silent_edge(2, context);
                self.move_to(route, Ending::Cancelled, context);
            }
            None => {}
        }
    }

    /// Chooses the rendition that the loaders use from their next segment on.
    fn select_sources(&mut self) {
        let (Some(presentation), [main, ..]) = (&self.presentation, &self.loaders[..]) else {
            return;
        };
        let ladder = presentation.get_ladder(&self.router.current);
        let allowed = &ladder[..=self.get_ceiling_index(ladder.len())];
        let is_adaptive = self.session.viewer.plan.config.adaptive;
        let rendition = allowed
            .iter()
            .rfind(|rendition| !is_adaptive || main.throughput.can_carry(rendition.main.bandwidth));
        let rendition = rendition.unwrap_or(&ladder[0]);
        // A new ceiling counts once the player has had the chance to change to it.
        if Rc::ptr_eq(&rendition.main, &main.reloader.source) {
            self.session.ceiling_bandwidth = allowed[allowed.len() - 1].main.bandwidth;
        }
        for (loader, source) in self.loaders.iter_mut().zip(rendition.iter_sources()) {
            loader.next_source.clone_from(source);
        }
    }

    fn detect_stall(&mut self, context: &mut Context) {
        if self
            .session
            .playout
            .has_underrun(context.now_us, self.get_loaded_us())
        {
            // A player without hints may have heard of a part that it never received, and then
            // its buffer ends less than two parts after the last byte.
            self.detect_silent_edge(1, context);
        }
        let has_stalled = self.session.detect_stall(self.get_loaded_us(), context);
        if has_stalled
            && self.session.uses_parts()
            && self.session.stall_count == self.session.viewer.plan.config.fallback_after_stalls
        {
            self.end_due_period(context);
            self.session.get_cohort(context).fallback_viewers += 1;
            (self.session.is_low_latency, self.session.min_buffer_us) =
                (false, 2 * self.target_duration_us);
        }
    }

    fn end_due_period(&mut self, context: &mut Context) {
        self.loaders
            .iter_mut()
            .for_each(|loader| loader.record_overdue_parts(&self.session, context));
        self.session.due_from_us = None;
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
            .map(|loader| loader.loaded_us)
            .min()
            .unwrap_or(0)
    }

    fn get_ceiling_index(&self, rendition_count: usize) -> usize {
        ((self.ceiling_fraction * rendition_count as f64) as usize).min(rendition_count - 1)
    }
}
