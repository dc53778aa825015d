//! Keeps one media playlist current.

use std::rc::Rc;

use livetier_history::{Position, RequestClass};
use livetier_http::prefetch::prefetch_value;

use super::Context;
use super::session::Session;
use crate::exchange::{Exchange, PlaylistReceipt, Request};
use crate::net::{Ending, ExchangeId};
use crate::playlist::MediaPlaylist;
use crate::site::EdgeId;
use crate::validator::Source;

/// The reload loop of a player's audio or video.
pub struct Reloader {
    pub source: Rc<Source>,
    /// The newest version.
    pub playlist: Option<Rc<MediaPlaylist>>,
    /// The edge that sent it.
    pub edge: EdgeId,
    pub exchange: Option<ExchangeId>,
    /// No reload is sent before this time.
    pub reload_at_us: u64,
    /// Whether the next reload has no delivery directives.
    pub is_next_plain: bool,
    /// When the newest version arrived.
    pub received_us: u64,
    /// What the previous rendition's playlist reported about this one.
    reported_position: Option<Position>,
    /// The newest playlist received of each track that the player has used.
    receipts: Vec<PlaylistReceipt>,
}

impl Reloader {
    pub fn new(source: Rc<Source>) -> Self {
        Self {
            source,
            playlist: None,
            edge: 0,
            exchange: None,
            reload_at_us: 0,
            is_next_plain: false,
            received_us: 0,
            reported_position: None,
            receipts: Vec::with_capacity(1),
        }
    }

    /// Starts to load the receipts into the cache.
    pub fn prefetch_receipts(&self) {
        prefetch_value(&self.receipts[..]);
    }

    /// Changes to another rendition, whose first reload blocks on its rendition report.
    pub fn switch_source(&mut self, source: Rc<Source>, context: &mut Context) {
        context.abandon_request(&mut self.exchange, Ending::Cancelled);
        self.reported_position = self
            .playlist
            .take()
            .filter(|playlist| playlist.can_block)
            .and_then(|playlist| {
                let report = playlist
                    .reports
                    .iter()
                    .find(|(resource, _)| resource.is_same_object(&source.resource));
                report
                    .map(|(_, position)| *position)
                    .filter(|position| position.part != Position::LAST_PART)
            });
        (self.source, self.reload_at_us) = (source, 0);
    }

    /// Sends the next reload, if one is due.
    pub fn send_reload(&mut self, session: &Session, buffer_ms: u32, context: &mut Context) {
        let playlist = self.playlist.as_deref();
        let is_final = playlist.is_some_and(|playlist| playlist.is_ended) && !self.is_next_plain;
        if self.exchange.is_some() || context.now_us < self.reload_at_us || is_final {
            return;
        }
        let next_position = playlist
            .filter(|playlist| playlist.can_block)
            .map(MediaPlaylist::get_next_position);
        let position = next_position
            .or(self.reported_position.take())
            .filter(|_| session.is_low_latency && !self.is_next_plain);
        let skip_boundary_us = playlist.and_then(|playlist| playlist.skip_boundary_us);
        let class = if position.is_some() {
            RequestClass::BlockingReload
        } else {
            RequestClass::PlainReload
        };
        self.exchange = Some(
            context.send_request(Request {
                source: Some(self.source.clone()),
                position,
                is_delta: session.viewer.plan.config.deltas
                    && !self.is_next_plain
                    && skip_boundary_us > Some(2 * (context.now_us - self.received_us)),
                previous: self
                    .receipts
                    .iter()
                    .find(|receipt| receipt.track == self.source.track)
                    .copied(),
                buffer_ms,
                ..session.build_request(class, &self.source.resource)
            }),
        );
    }

    /// Takes a playlist, unless it is older than the current one, and schedules the next reload.
    pub fn handle_playlist(
        &mut self,
        playlist: Rc<MediaPlaylist>,
        receipt: Option<PlaylistReceipt>,
        exchange: &Exchange,
        session: &Session,
    ) {
        if let Some(receipt) = receipt {
            match self
                .receipts
                .iter_mut()
                .find(|known| known.track == receipt.track)
            {
                Some(known) if known.last > receipt.last => {}
                Some(known) => *known = receipt,
                None => self.receipts.push(receipt),
            }
        }
        let (next, known_next) = (
            playlist.get_next_position(),
            self.playlist
                .as_deref()
                .map(MediaPlaylist::get_next_position),
        );
        let is_stale =
            Some(next) < known_next || playlist.get_last_position() < exchange.request.position;
        let delay_us = match playlist.part_target_us.filter(|_| session.is_low_latency) {
            Some(_) if playlist.can_block && !is_stale => 0,
            Some(part_target_us) => part_target_us / 2,
            None if known_next.is_some_and(|known| known.msn >= next.msn) => {
                playlist.target_duration_us / 2
            }
            None => playlist.target_duration_us,
        };
        (self.reload_at_us, self.is_next_plain) = (exchange.issued_us + delay_us, false);
        if Some(next) >= known_next {
            (self.playlist, self.edge, self.received_us) =
                (Some(playlist), exchange.request.site.edge, exchange.end_us);
        }
    }
}
