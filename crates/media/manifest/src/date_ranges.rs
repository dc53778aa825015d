//! Timed events as `EXT-X-DATERANGE` tags.

use std::sync::Arc;

use livetier_timeline::{Event, ListedEvent, SpliceSignal, TrackId, TrackKind};

use crate::{Date, Extent, Span, StreamListing, document::Fragment, format::Seconds};

impl StreamListing {
    /// Returns the tags of the playlist `extent`, if there are any. A delta has them all too. Their
    /// text is compressed again only when it changes.
    pub(crate) fn render_date_ranges(&self, extent: Extent) -> Option<Arc<Fragment>> {
        if self.events.is_empty()
            || self.definition.tracks[usize::from(extent.track)].kind == TrackKind::Text
        {
            return None;
        }
        let (track, listing) = (extent.track, &self.tracks[usize::from(extent.track)]);
        let first_date_us = listing.get_entry(extent.first_msn)?.header.date_us;
        let final_msn = match extent.span {
            Span::Clip(clip) => self.find_clip_end(track, clip),
            _ => self
                .has_track_ended(track)
                .then(|| self.find_end_msn(extent)),
        };
        let last = final_msn.and_then(|msn| listing.get_entry(msn.checked_sub(1)?));
        let end_date_us = last.map_or(i64::MAX, |last| {
            last.header.date_us + i64::from(last.duration_us)
        });
        let mut text = String::new();
        for listed @ ListedEvent { event, .. } in self.events.iter() {
            if event.end_date_us() >= first_date_us
                && event.date_us < end_date_us
                && self.is_event_listed(listed, track)
            {
                write_date_range(&mut text, event);
            }
        }
        (!text.is_empty()).then(|| listing.recent_fragments.get_or_insert(text))
    }

    /// Whether the listing of `track` has reached the position at which `listed` was committed.
    pub(crate) fn is_event_listed(&self, listed: &ListedEvent, track: TrackId) -> bool {
        let last = self.tracks[usize::from(track)].find_newest_position();
        self.has_track_ended(track) || listed.is_listed(track, last)
    }
}

/// The end of a break has the `ID` and `START-DATE` of its start (RFC 8216, section 4.3.2.7.1).
fn write_date_range(text: &mut String, event: &Event) {
    let (start, content) = (
        event.break_start.as_deref().unwrap_or(event),
        &event.content,
    );
    let date = Date(start.date_us + start.program_date_offset_us);
    append!(
        text,
        "#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"{date}\"",
        start.id
    );
    let duration = match content.get_signal() {
        Some(SpliceSignal::In(_)) if event.break_start.is_some() => {
            Some(("DURATION", event.date_us.abs_diff(start.date_us)))
        }
        Some(SpliceSignal::Out(_)) => Some("PLANNED-DURATION").zip(content.duration_us),
        _ => Some("DURATION").zip(content.duration_us),
    };
    if let Some((name, duration_us)) = duration {
        append!(text, ",{name}={}", Seconds(duration_us));
    }
    if let Some(url) = &content.asset_list {
        append!(
            text,
            ",CLASS=\"com.apple.hls.interstitial\",X-ASSET-LIST=\"{url}\""
        );
        if let Some(duration_us) = content.duration_us.filter(|&duration_us| duration_us > 0) {
            append!(text, ",X-PLAYOUT-LIMIT={}", Seconds(duration_us));
        }
    }
    if let Some(message) = &content.scte35 {
        text.push_str(match message.signal {
            SpliceSignal::Out(_) => ",SCTE35-OUT=0x",
            SpliceSignal::In(_) => ",SCTE35-IN=0x",
            SpliceSignal::Other => ",SCTE35-CMD=0x",
        });
        let digits = message
            .section
            .iter()
            .flat_map(|byte| [byte >> 4, byte & 0xf]);
        text.extend(digits.map(|digit| char::from(b"0123456789ABCDEF"[usize::from(digit)])));
    }
    text.push('\n');
}
