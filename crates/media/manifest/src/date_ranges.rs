//! Timed events as `EXT-X-DATERANGE` tags.

use std::{ops::RangeInclusive, sync::Arc};

use livetier_timeline::{Event, ListedEvent, SegmentHeader, SpliceSignal, TrackId, TrackKind};

use crate::{Date, Extent, Span, StreamListing, document::Fragment, format::Seconds};

/// An event, and the dates of the media during which it lasts.
pub(crate) struct DatedEvent<'a> {
    pub event: &'a Event,
    pub dates_us: RangeInclusive<i64>,
    pub is_cancelled: bool,
}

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
        for DatedEvent {
            event, dates_us, ..
        } in self.list_dated_events(&[track])
        {
            if *dates_us.end() >= first_date_us && *dates_us.start() < end_date_us {
                write_date_range(&mut text, event);
            }
        }
        (!text.is_empty()).then(|| listing.recent_fragments.get_or_insert(text))
    }

    /// Returns the events that the listing of one of `tracks` has. A break lasts until its end, and a
    /// cancellation has the date of the break.
    pub(crate) fn list_dated_events(&self, tracks: &[TrackId]) -> Vec<DatedEvent<'_>> {
        let listed = (self.events.iter()).filter(|listed| {
            tracks
                .iter()
                .any(|&track| self.is_event_listed(listed, track))
        });
        let events = Vec::from_iter(listed.map(|listed| &*listed.event));
        let ends = Event::index_break_ends(events.iter().copied());
        let starts = tracks
            .iter()
            .flat_map(|&track| &*self.tracks[usize::from(track)].period_starts);
        let mut starts = Vec::from_iter(starts);
        starts.sort_by_key(|start| start.msn);
        starts.dedup_by_key(|start| start.program_date_offset_us);
        let events = events.iter().map(|&event| {
            let end = ends.get(&event.number).copied();
            let dated = (event
                .break_start
                .as_deref()
                .filter(|_| event.is_cancellation()))
            .unwrap_or(event);
            let (start_us, last_us) = (
                find_date_us(dated, &starts),
                event.compute_last_date_us(end),
            );
            DatedEvent {
                event,
                dates_us: start_us..=match end {
                    _ if event.is_cancellation() => start_us,
                    Some(end) => find_date_us(end, &starts).max(start_us),
                    None => start_us + (last_us - event.date_us),
                },
                is_cancelled: end.is_some_and(Event::is_cancellation),
            }
        });
        events.collect()
    }

    /// Whether the listing of `track` has reached the position at which `listed` was committed.
    fn is_event_listed(&self, listed: &ListedEvent, track: TrackId) -> bool {
        let last = self.tracks[usize::from(track)].find_newest_position();
        self.has_track_ended(track) || listed.is_listed(track, last)
    }
}

/// Returns the date of the media that has the program date of `event`. `starts` are the segments from
/// which the offset between the two differs. It may have changed since the event was announced.
fn find_date_us(event: &Event, starts: &[&SegmentHeader]) -> i64 {
    let program_date_us = event.date_us + event.program_date_offset_us;
    let candidates = starts.iter().enumerate().filter_map(|(index, start)| {
        let date_us = program_date_us - start.program_date_offset_us;
        let has_passed = (starts.get(index + 1)).is_some_and(|next| date_us >= next.date_us);
        let first_us = if index == 0 { i64::MIN } else { start.date_us };
        (!has_passed).then_some((
            date_us.max(first_us),
            date_us < first_us || date_us != event.date_us,
        ))
    });
    // After a step back, two periods can have the date.
    (candidates.min_by_key(|(_, is_moved)| *is_moved)).map_or(event.date_us, |(date_us, _)| date_us)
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
        _ if event.is_cancellation() => Some(("DURATION", 0)),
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
