//! Media playlist responses: each distinct body is parsed once, and each response checked for P2c.

use std::rc::Rc;

use livetier_history::{Fingerprint, Position, Predicate, RequestRecord};

use super::{Outcome, Source, Validator, decode_document};
use crate::exchange::{Exchange, PlaylistReceipt};
use crate::playlist::{MediaPlaylist, parse_new_text};

/// Covers the full and delta versions of the last few updates.
const CACHED_VERSION_COUNT: usize = 8;

/// A body as it came from the wire, and its meaning.
pub(super) struct CachedPlaylist {
    bytes: Vec<u8>,
    fingerprint: Fingerprint,
    playlist: Rc<MediaPlaylist>,
}

impl Validator {
    /// Judges a complete 2xx response to a reload.
    pub(super) fn check_reload(&mut self, exchange: &Exchange) -> Outcome {
        let Some(source) = &exchange.request.source else {
            return Outcome::Failed;
        };
        let (playlist, body) = match self.load_playlist(source, exchange) {
            Ok(loaded) => loaded,
            Err(error) => {
                self.report_violation(
                    Predicate::P2d,
                    format!("the response is not a valid playlist: {error:#}"),
                    exchange,
                );
                return Outcome::Failed;
            }
        };
        let last = playlist.get_last_position();
        self.check_order(exchange, &playlist, last);
        self.check_denied_rewind(exchange, source.track, playlist.first_msn);
        let receipt = last.map(|last| PlaylistReceipt {
            track: source.track,
            last,
            edge: exchange.request.site.edge,
            class: exchange.request.class,
            sent_us: exchange.get_start_us(),
            end_us: exchange.end_us,
            body,
        });
        if let Some(receipt) = &receipt {
            self.record_receipt(exchange, receipt);
        }
        Outcome::Playlist(playlist, receipt)
    }

    fn load_playlist(
        &mut self,
        source: &Source,
        exchange: &Exchange,
    ) -> anyhow::Result<(Rc<MediaPlaylist>, Fingerprint)> {
        let mut cache = source.cache.borrow_mut();
        if let Some(cached) = cache
            .iter()
            .find(|cached| cached.bytes == exchange.get_document())
        {
            return Ok((cached.playlist.clone(), cached.fingerprint));
        }
        let mut playlist = parse_new_text(
            &decode_document(exchange)?,
            &mut source.known_run.borrow_mut(),
            &mut self.create_resolver(exchange)?,
        )?;
        self.has_playlist = true;
        self.merge_playlist(source.track, &mut playlist, exchange);
        let (playlist, fingerprint) = (
            Rc::new(playlist),
            Fingerprint::from_bytes(exchange.get_document()),
        );
        cache.truncate(CACHED_VERSION_COUNT - 1);
        cache.push_front(CachedPlaylist {
            bytes: exchange.get_document().to_vec(),
            fingerprint,
            playlist: playlist.clone(),
        });
        Ok((playlist, fingerprint))
    }

    fn check_order(
        &mut self,
        exchange: &Exchange,
        playlist: &MediaPlaylist,
        last: Option<Position>,
    ) {
        let request = &exchange.request;
        let is_bound = |previous: &PlaylistReceipt| {
            request
                .position
                .is_none_or(|position| position >= previous.last)
        };
        let newer = request
            .previous
            .filter(|previous| is_bound(previous) && last < Some(previous.last));
        let unmet =
            (request.position).filter(|position| last < Some(*position) && !playlist.is_ended);
        let expectation = match (newer, unmet) {
            (Some(previous), _) => {
                format!("the viewer had already been told of part {}", previous.last)
            }
            (None, Some(position)) => format!("the reload asked for part {position}"),
            (None, None) => return,
        };
        let record = RequestRecord {
            last,
            ..self.build_record(exchange)
        };
        let earlier = newer.map(|previous| RequestRecord {
            edge: self.sites.edge_names[previous.edge].clone(),
            class: previous.class,
            url: request.resource.get_path().to_owned(),
            sent_us: previous.sent_us,
            first_byte_us: None,
            end_us: previous.end_us,
            content_length: None,
            body: previous.body,
            last: Some(previous.last),
            ..record
        });
        let ending = last.map_or("no part".to_owned(), |last| format!("parts up to {last}"));
        let message = format!("a playlist names {ending}, but {expectation}");
        self.report_proof(
            Predicate::P2c,
            message,
            earlier.into_iter().chain([record]).collect(),
        );
    }
}
