//! Media responses: P1a, P1b, P1c and P2a.

use livetier_history::{Delivery, Fingerprint, ObjectKey, Position, Predicate};
use livetier_synthetic::{PayloadError, PayloadHeader};

use super::Validator;
use crate::exchange::{Exchange, PayloadRun};
use crate::playlist::Segment;
use crate::site::Resource;

/// A complete media response that a player takes as one entry of its playlist.
pub struct AcceptedMedia<'a> {
    pub exchange: &'a Exchange,
    pub track: usize,
    pub key: ObjectKey,
    /// The duration in the playlist.
    pub duration_us: u64,
    /// If it has an initialization section, that section's header, or `None` unless it is synthetic.
    pub init: Option<Option<&'a PayloadHeader>>,
    /// The synthetic part that the viewer played just before, on the same continuous timeline.
    pub previous: Option<&'a PayloadHeader>,
}

/// The time from which a part's lag counts.
#[derive(Clone, Copy)]
pub struct Publication {
    pub time_us: u64,
    /// Whether it is the publisher's scheduled send, rather than this thread's first sighting.
    pub is_scheduled: bool,
}

/// Returns the key of an initialization section.
pub fn get_init_key(init: &Resource) -> ObjectKey {
    let mut fingerprint = Fingerprint::from_bytes(init.get_path().as_bytes());
    if let Some(range) = init.range {
        fingerprint.append_bytes(format!(" {range}").as_bytes());
    }
    ObjectKey::Init(fingerprint.checksum)
}

impl Validator {
    /// Checks the bytes and framing of a 2xx response, and returns whether they are right.
    pub(super) fn check_body(&mut self, exchange: &Exchange, is_complete: bool) -> bool {
        for (index, truncated) in exchange.request.truncated.iter().enumerate() {
            let prefix = exchange.get_media().prefixes.get(index);
            if !is_complete || prefix == Some(&truncated.get_media().fingerprint) {
                continue;
            }
            let message = "an incomplete response is not a prefix of the complete one".to_owned();
            self.report_proof(
                Predicate::P1b,
                message,
                vec![self.build_record(truncated), self.build_record(exchange)],
            );
        }
        let problem = match exchange.get_media().find_error(is_complete) {
            Some(error @ PayloadError::Truncated { .. }) => Some((
                Predicate::P1b,
                format!("the response is complete, but {error}"),
            )),
            Some(error) if is_complete => Some((Predicate::P1a, error.to_string())),
            Some(error) => Some((
                Predicate::P1b,
                format!("an incomplete response is not a prefix of its object: {error}"),
            )),
            None if is_complete => find_framing_problem(exchange),
            None => None,
        };
        problem
            .map(|(predicate, message)| self.report_violation(predicate, message, exchange))
            .is_none()
    }

    /// Checks that a response is the object that the playlist names, and records the delivery.
    /// Returns `None` if it is not.
    pub fn accept_media(&mut self, media: &AcceptedMedia) -> Option<Publication> {
        let (exchange, key) = (media.exchange, media.key);
        let (body, track) = (
            exchange.get_media().fingerprint,
            &mut self.tracks[media.track],
        );
        let header = exchange.get_media().payloads.as_ref().map(|run| &run.last);
        let object = track.evidence.objects.entry(key).or_default();
        if let Some(delivery) = object
            .deliveries
            .iter_mut()
            .find(|delivery| delivery.body == body)
        {
            delivery.count += 1;
        } else {
            let edge = self.sites.edge_names[exchange.request.site.edge].clone();
            object.deliveries.reserve_exact(1);
            object.deliveries.push(Delivery {
                body,
                count: 1,
                first_end_us: exchange.end_us,
                edge,
            });
            let headers = exchange.get_media().earlier_headers.iter().chain(header);
            for header in headers.filter(|header| !header.init && !header.prefill) {
                let position = Position::new(header.msn, header.part.into());
                track
                    .schedule
                    .insert(position, (header.index, header.scheduled_us));
            }
        }
        let first = &object.deliveries[0];
        let first_named_us = object
            .listings
            .first()
            .map_or(u64::MAX, |listing| listing.first_named_us);
        let publication = Publication {
            time_us: header.map_or(first_named_us.min(first.first_end_us), |header| {
                header.scheduled_us
            }),
            is_scheduled: header.is_some(),
        };
        let disagreement = (first.body != body)
            .then(|| format!("{key} has {body}, but {} sent {}", first.edge, first.body));
        let problems = [
            disagreement.map(|message| (Predicate::P1c, message)),
            find_payload_problem(media),
        ];
        let is_right = problems.iter().all(Option::is_none);
        for (predicate, message) in problems.into_iter().flatten() {
            self.report_violation(
                predicate,
                format!("{}: {message}", self.tracks[media.track].id),
                exchange,
            );
        }
        is_right.then_some(publication)
    }

    /// Reports that `exchange` got 404 for a hint that was then published as `key`.
    pub fn report_denied_hint(&mut self, exchange: &Exchange, key: ObjectKey) {
        self.report_violation(
            Predicate::P2d,
            format!("the hint for {key} got 404 instead of being held"),
            exchange,
        );
    }

    /// Reports that a playlist starts after segment `msn`, which its viewer needs next.
    pub fn report_expiry(&mut self, exchange: &Exchange, msn: u64, first_msn: u64) {
        let message =
            format!("the viewer needs segment {msn} next, but the playlist starts at {first_msn}");
        self.report_violation(Predicate::P2a, message, exchange);
    }
}

/// Compares a complete body with its headers and its request.
fn find_framing_problem(exchange: &Exchange) -> Option<(Predicate, String)> {
    let (head, range) = (exchange.get_head()?, exchange.request.resource.range);
    let length = exchange.get_media().fingerprint.length + exchange.get_document().len() as u64;
    if let Some(range) = range.filter(|range| head.range_start.unwrap_or(0) != range.offset) {
        return Some((
            Predicate::P1a,
            format!(
                "the response to Range: {range} starts at byte {}",
                head.range_start.unwrap_or(0)
            ),
        ));
    }
    let mut expected_lengths = head
        .content_length
        .into_iter()
        .chain(range.map(|range| range.length));
    match expected_lengths.find(|expected| *expected != length) {
        Some(expected) => {
            let predicate = if length < expected {
                Predicate::P1b
            } else {
                Predicate::P1a
            };
            Some((
                predicate,
                format!("the response is complete with {length} bytes instead of {expected}"),
            ))
        }
        None => (length == 0).then(|| {
            (
                Predicate::P1b,
                "the response is complete and empty".to_owned(),
            )
        }),
    }
}

/// Compares synthetic payloads with the playlist's entry, and with the viewer's previous part.
fn find_payload_problem(media: &AcceptedMedia) -> Option<(Predicate, String)> {
    let key = media.key;
    let Some(run @ PayloadRun { last, count, .. }) = &media.exchange.get_media().payloads else {
        return media.init.flatten().map(|_| {
            (
                Predicate::P1a,
                format!("{key} of a synthetic track is not a synthetic payload"),
            )
        });
    };
    if media
        .init
        .is_some_and(|init| init.is_none_or(|init| init.seed != last.seed))
    {
        return Some((
            Predicate::P1a,
            format!(
                "{key} has the seed {}, but its initialization section is from another stream or encoder run",
                last.seed
            ),
        ));
    }
    let is_identical = media
        .init
        .flatten()
        .is_none_or(|init| init.track == last.track)
        && match key {
            ObjectKey::Init(_) => last.init && *count == 1,
            ObjectKey::Part(position) => {
                !last.init
                    && (last.msn, last.part.into(), *count) == (position.msn, position.part, 1)
            }
            ObjectKey::Segment(msn) => {
                !last.init
                    && run.is_contiguous
                    && (last.msn, u32::from(last.part) + 1) == (msn, *count)
            }
        };
    if !is_identical {
        let PayloadHeader {
            track, msn, part, ..
        } = last;
        return Some((
            Predicate::P1a,
            format!(
                "{key} has {count} payloads that end with part {msn}.{part} of the encoder's track {track}"
            ),
        ));
    }
    if matches!(key, ObjectKey::Segment(_))
        && run.duration_us + Segment::DURATION_TOLERANCE_US < media.duration_us
    {
        return Some((
            Predicate::P1b,
            format!(
                "{key} is complete with {} of its {} us",
                run.duration_us, media.duration_us
            ),
        ));
    }
    let previous = media
        .previous
        .filter(|previous| previous.seed == last.seed)?;
    // Indexes count per track, so after a rendition change only the segment's last flag can tell.
    let has_gap = match previous.track == last.track {
        true => last.index > previous.index.saturating_add((*count).into()),
        false => !previous.last,
    };
    has_gap.then(|| {
        (
            Predicate::P2a,
            format!(
                "{key} follows part {}.{}, but the encoder published parts between them",
                previous.msn, previous.part
            ),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::site::ByteRange;

    #[test]
    fn init_key_depends_on_the_byte_range_but_not_on_the_query() {
        let get_key = |target: &str, offset| {
            get_init_key(&Resource {
                site: None,
                target: target.into(),
                range: Some(ByteRange {
                    offset,
                    length: 500,
                }),
            })
        };
        assert_ne!(get_key("/init.mp4", 0), get_key("/init.mp4", 500));
        assert_eq!(get_key("/init.mp4", 0), get_key("/init.mp4?token=1", 0));
    }
}
