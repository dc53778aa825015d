//! Loads a player's audio or video in order, one request at a time, never skipping.

use std::rc::Rc;

use livetier_history::{ObjectKey, RequestClass};
use livetier_synthetic::PayloadHeader;

use super::Context;
use super::bitrate::ThroughputEstimate;
use super::cursor::{Cursor, Lookup};
use super::reloader::Reloader;
use super::session::{MAX_LAG_US, Session};
use crate::audience::Profile;
use crate::exchange::{Exchange, Request};
use crate::net::{Ending, ExchangeId};
use crate::playlist::{MediaEntry, MediaPlaylist};
use crate::site::Resource;
use crate::validator::{AcceptedMedia, Source, get_init_key};

/// Behind the live edge, a player loads at most this many target durations ahead.
const MAX_BUFFER_TARGET_DURATIONS: u64 = 3;

/// The media pipeline of one media type.
pub struct Loader {
    pub reloader: Reloader,
    /// The rendition to change to at the next segment boundary, if it is not the current one.
    pub next_source: Rc<Source>,
    pub cursor: Option<Cursor>,
    /// The media time up to which media is loaded. `i64::MAX` at the end of the stream.
    pub loaded_us: i64,
    pub exchange: Option<ExchangeId>,
    /// No media request is sent before this time.
    pub request_at_us: u64,
    /// The 404 for the hint at the cursor, after which the player waits for the part's name.
    pub denied_hint: Option<Box<Exchange>>,
    /// Whether the latest media request failed.
    pub is_retrying: bool,
    /// A complete response that the playlist has not confirmed yet.
    pub received: Option<Box<Exchange>>,
    /// The incomplete responses to compare with the complete one.
    pub truncated: Vec<Exchange>,
    pub throughput: ThroughputEstimate,
    /// The loaded initialization section, and its header if it is synthetic.
    init: Option<(Resource, Option<PayloadHeader>)>,
    /// The last synthetic part loaded on the current continuous timeline.
    previous: Option<PayloadHeader>,
    /// The scheduled send of the last part that counted for the gates, or would have.
    last_scheduled_us: u64,
    /// The part target, which estimates the schedule of missing parts.
    pub part_duration_us: u64,
}

/// Whether loading can go on without waiting for a response or a timer.
#[derive(PartialEq)]
enum Step {
    Continue,
    Wait,
}

impl Loader {
    pub fn new(source: &Rc<Source>) -> Self {
        Self {
            reloader: Reloader::new(source.clone()),
            next_source: source.clone(),
            cursor: None,
            loaded_us: 0,
            exchange: None,
            request_at_us: 0,
            denied_hint: None,
            is_retrying: false,
            received: None,
            truncated: Vec::new(),
            throughput: ThroughputEstimate::default(),
            init: None,
            previous: None,
            last_scheduled_us: 0,
            part_duration_us: 0,
        }
    }

    /// Empties the buffer and continues at `cursor`, or else at the live edge of a new playlist.
    pub fn reset_position(&mut self, cursor: Option<Cursor>, context: &mut Context) {
        context.abandon_request(&mut self.exchange, Ending::Cancelled);
        (self.cursor, self.loaded_us, self.request_at_us) = (cursor, 0, 0);
        (self.received, self.previous) = (None, None);
        if cursor.is_none() {
            context.abandon_request(&mut self.reloader.exchange, Ending::Cancelled);
            self.reloader.playlist = None;
        }
    }

    /// Takes the media that has arrived, and sends every request that is due.
    pub fn advance_loading(&mut self, session: &mut Session, context: &mut Context) {
        while let Some(playlist) = self.reloader.playlist.clone()
            && self.load_next(&playlist, session, context) == Step::Continue
        {}
        let buffer_ms = self.get_buffer_ms(session, context.now_us);
        self.reloader.send_reload(session, buffer_ms, context);
    }

    /// Returns when a timer must send the next media request. On a shared connection, a player with a full
    /// buffer sends it with its next blocking reload if that comes first, which saves a packet.
    pub fn get_request_timer_us(&self, session: &Session) -> u64 {
        let may_wait = session.is_rewinding
            && session.is_low_latency
            && !self.is_retrying
            && self.request_at_us > 0
            && session.viewer.plan.config.players_per_connection > 1;
        self.request_at_us + u64::from(may_wait) * self.part_duration_us
    }

    /// Counts the parts whose deadline has passed as missing. Called when parts stop being due.
    pub fn record_overdue_parts(&mut self, session: &Session, context: &mut Context) {
        let Some(from_us) = (session.due_from_us)
            .filter(|_| self.loaded_us != i64::MAX && !self.reloader.source.is_subtitles)
        else {
            return;
        };
        self.last_scheduled_us = self.last_scheduled_us.max(from_us - self.part_duration_us);
        let overdue_us = (context.now_us - MAX_LAG_US).saturating_sub(self.last_scheduled_us);
        self.record_missing_parts(overdue_us, session, context);
    }

    fn load_next(
        &mut self,
        playlist: &MediaPlaylist,
        session: &mut Session,
        context: &mut Context,
    ) -> Step {
        let Some(mut cursor) = self.cursor.or_else(|| self.choose_start(playlist, session)) else {
            return Step::Wait;
        };
        let track = self.reloader.source.track;
        let lookup = cursor.find_entry(playlist, session.uses_parts(), |msn| {
            context.validator.get_known_segment(track, msn)
        });
        self.cursor = Some(cursor);
        let is_switching = !Rc::ptr_eq(&self.next_source, &self.reloader.source);
        match lookup {
            Lookup::Ended => {
                self.loaded_us = i64::MAX;
                context.abandon_request(&mut self.exchange, Ending::Cancelled);
            }
            _ if is_switching && cursor.position.part == 0 && self.received.is_none() => {
                session.get_cohort(context).rendition_switches += 1;
                context.abandon_request(&mut self.exchange, Ending::Cancelled);
                self.reloader
                    .switch_source(self.next_source.clone(), context);
            }
            Lookup::Entry(key, entry, _) if entry.is_gap => {
                let duration_us = self.pass_entry(key, entry.duration_us);
                (self.previous, self.last_scheduled_us) =
                    (None, self.last_scheduled_us + duration_us);
                return Step::Continue;
            }
            Lookup::Entry(key, entry, segment) => {
                self.previous
                    .take_if(|_| segment.starts_discontinuity && cursor.position.part == 0);
                let (entry, init) = (entry.clone(), self.find_missing_init(segment.init.as_ref()));
                if let Some(init) = init {
                    return self.load_init(init, session, context);
                }
                if let Some(exchange) = self.fetch_object(&entry.resource, None, session, context) {
                    self.accept_entry(key, &entry, &exchange, session, context);
                    self.limit_buffer(playlist, session, context.now_us);
                    return Step::Continue;
                }
            }
            Lookup::Skipped if !self.reloader.is_next_plain => {
                context.abandon_request(&mut self.reloader.exchange, Ending::Cancelled);
                (self.reloader.is_next_plain, self.reloader.reload_at_us) = (true, 0);
            }
            Lookup::Skipped => {}
            // A hinted part may turn out to start a segment, so a pending switch waits for its name.
            Lookup::Pending => {
                let uses_hints = session.viewer.profile == Profile::Hints
                    && session.uses_parts()
                    && !is_switching;
                if let Some(hint) = playlist
                    .hint
                    .as_ref()
                    .filter(|_| uses_hints && self.denied_hint.is_none())
                    && self.received.is_none()
                    && playlist.get_next_position() == cursor.position
                {
                    self.fetch_object(hint, Some(RequestClass::Hint), session, context);
                }
            }
        }
        Step::Wait
    }

    /// Chooses where to start from the first playlist that lists any media.
    fn choose_start(&mut self, playlist: &MediaPlaylist, session: &mut Session) -> Option<Cursor> {
        session.is_low_latency &= playlist.part_target_us.is_some();
        session.is_rewinding = playlist.is_ended;
        self.part_duration_us = playlist
            .part_target_us
            .unwrap_or(playlist.target_duration_us);
        let hold_back_us = match session.uses_parts() {
            true => playlist
                .part_hold_back_us
                .unwrap_or(3 * self.part_duration_us),
            false => playlist
                .hold_back_us
                .unwrap_or(3 * playlist.target_duration_us),
        };
        session.min_buffer_us = if session.uses_parts() {
            hold_back_us
        } else {
            playlist.target_duration_us
        } / 2;
        if playlist.is_ended {
            return Some(Cursor::new(playlist.first_msn));
        }
        let (cursor, lead_in_us) =
            Cursor::find_live_start(playlist, session.uses_parts(), hold_back_us)?;
        self.loaded_us = -(lead_in_us as i64);
        Some(cursor)
    }

    fn find_missing_init(&self, init: Option<&Resource>) -> Option<Resource> {
        init.filter(|init| {
            self.init
                .as_ref()
                .is_none_or(|(loaded, _)| !loaded.is_same_object(init))
        })
        .cloned()
    }

    fn load_init(&mut self, init: Resource, session: &Session, context: &mut Context) -> Step {
        let Some(exchange) = self.fetch_object(&init, None, session, context) else {
            return Step::Wait;
        };
        let (track, key) = (self.reloader.source.track, get_init_key(&init));
        context.validator.accept_media(&AcceptedMedia {
            exchange: &exchange,
            track,
            key,
            duration_us: 0,
            init: None,
            previous: None,
        });
        self.init = Some((init, exchange.get_media().payloads.map(|run| run.last)));
        Step::Continue
    }

    /// Returns the response for `resource` if it has arrived, and otherwise sees that it is requested.
    fn fetch_object(
        &mut self,
        resource: &Resource,
        class: Option<RequestClass>,
        session: &Session,
        context: &mut Context,
    ) -> Option<Box<Exchange>> {
        let is_expected = |exchange: &Exchange| exchange.request.resource.is_same_object(resource);
        if let Some(exchange) = self
            .received
            .take()
            .filter(|exchange| is_expected(exchange))
        {
            return Some(exchange);
        }
        if self
            .exchange
            .is_some_and(|id| !is_expected(&context.exchanges.table[id]))
        {
            context.abandon_request(&mut self.exchange, Ending::Cancelled);
        }
        if self.exchange.is_none() && context.now_us >= self.request_at_us {
            let class = class.unwrap_or(match self.reloader.edge == session.site.edge {
                _ if session.is_rewinding => RequestClass::Rewind,
                true => RequestClass::Named,
                false => RequestClass::NamedElsewhere,
            });
            self.exchange = Some(context.send_request(Request {
                source: Some(self.reloader.source.clone()),
                position: self.cursor.map(|cursor| cursor.position),
                truncated: self.truncated.drain(..).filter(is_expected).collect(),
                buffer_ms: self.get_buffer_ms(session, context.now_us),
                ..session.build_request(class, resource)
            }));
        }
        None
    }

    fn accept_entry(
        &mut self,
        key: ObjectKey,
        entry: &MediaEntry,
        exchange: &Exchange,
        session: &Session,
        context: &mut Context,
    ) {
        let Source {
            track, bandwidth, ..
        } = *self.reloader.source;
        if let Some(hint) = self
            .denied_hint
            .take_if(|hint| hint.request.resource.is_same_object(&entry.resource))
        {
            context.validator.report_denied_hint(&hint, key);
        }
        let publication = context.validator.accept_media(&AcceptedMedia {
            exchange,
            track,
            key,
            duration_us: entry.duration_us,
            init: self.init.as_ref().map(|(_, header)| header.as_ref()),
            previous: self.previous.as_ref(),
        });
        self.previous = exchange.get_media().payloads.map(|run| run.last);
        let new_us = self.pass_entry(key, entry.duration_us);
        if bandwidth > 0 {
            self.throughput.add_response(exchange, entry.duration_us);
            session.record_bitrate(bandwidth, new_us, context);
        }
        match (key, publication) {
            _ if self.reloader.source.is_subtitles => {}
            (ObjectKey::Part(position), Some(publication)) => {
                self.last_scheduled_us = publication.time_us;
                session.record_part(track, position, publication, exchange.end_us, context);
            }
            _ => self.record_missing_parts(new_us + self.part_duration_us / 2, session, context),
        }
    }

    /// Adds the entry at the cursor to the buffer, and returns how much media was new.
    fn pass_entry(&mut self, key: ObjectKey, duration_us: u64) -> u64 {
        let new_us = self
            .cursor
            .as_mut()
            .map_or(0, |cursor| cursor.pass_entry(key, duration_us));
        self.loaded_us = self.loaded_us.saturating_add_unsigned(new_us);
        self.denied_hint = None;
        new_us
    }

    fn limit_buffer(&mut self, playlist: &MediaPlaylist, session: &Session, now_us: u64) {
        if session.is_rewinding {
            let buffer_us = u64::from(self.get_buffer_ms(session, now_us)) * 1000;
            self.request_at_us = now_us
                + buffer_us
                    .saturating_sub(MAX_BUFFER_TARGET_DURATIONS * playlist.target_duration_us);
        }
    }

    /// Counts as missing the parts that fit in the `duration_us` after the last one counted.
    fn record_missing_parts(&mut self, duration_us: u64, session: &Session, context: &mut Context) {
        for _ in 0..duration_us.checked_div(self.part_duration_us).unwrap_or(0) {
            self.last_scheduled_us += self.part_duration_us;
            session.record_missing_part(self.last_scheduled_us, context);
        }
    }

    fn get_buffer_ms(&self, session: &Session, now_us: u64) -> u32 {
        (self
            .loaded_us
            .saturating_sub(session.playout.get_position_us(now_us))
            / 1000)
            .clamp(0, u32::MAX.into()) as u32
    }
}
