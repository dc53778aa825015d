//! The rules that are special to subtitle renditions.

use livetier_history::Predicate;

use super::Validator;
use crate::exchange::Exchange;

/// The `EXT-X-MEDIA` attributes that a rendition has had.
pub(super) struct KnownTag {
    text: String,
    edge: String,
    /// When it first arrived.
    received_us: u64,
    /// When a request that was sent after that first returned another tag, and the index of that.
    successor: Option<(u64, usize)>,
}

impl Validator {
    /// Compares `text` with the earlier tags of `track`. A description can change. But a multivariant
    /// playlist includes everything that preceded its request, so it never returns to a replaced one.
    pub(super) fn check_subtitle_tag(&mut self, track: usize, text: &str, exchange: &Exchange) {
        let (track, sent_us) = (&mut self.tracks[track], exchange.get_start_us());
        let tags = &mut track.subtitle_tags;
        let index = (tags.iter().position(|tag| tag.text == text)).unwrap_or_else(|| {
            tags.push(KnownTag {
                text: text.into(),
                edge: self.sites.edge_names[exchange.request.site.edge].clone(),
                received_us: exchange.end_us,
                successor: None,
            });
            tags.len() - 1
        });
        for tag in (tags.iter_mut()).filter(|tag| tag.text != text && tag.received_us < sent_us) {
            tag.successor.get_or_insert((exchange.end_us, index));
        }
        if let Some((_, successor)) = tags[index]
            .successor
            .filter(|(end_us, _)| *end_us < sent_us)
        {
            let KnownTag {
                edge, text: other, ..
            } = &tags[successor];
            let message = format!(
                "{} is declared as {text}, but {edge} declared it as {other}",
                track.id
            );
            self.report_violation(Predicate::P2b, message, exchange);
        }
    }
}
