//! Publishes the events of an encoder's event track with the media of their run.
//!
//! They wait in a feed, as cues do. An event's date is that of its time in one [`PublishedSpan`], so it
//! is signalled even if it arrives after its run has paused or been replaced.

use std::collections::VecDeque;

use livetier_timeline::{Epoch, Record};

use super::{FeedTimeline, StreamText, TextSection, feed::count_event_bytes};
use crate::{
    Outcome, Rejection, Sequencer,
    sources::{EventUpload, PublishedSpan, SourceEvent},
};

/// An event can be late by this many selections of a source.
const MAX_SPANS: usize = 16;
/// An event that arrives within this many target durations of its time needs no later media.
const PUNCTUAL_TARGETS: i64 = 2;
/// The spans before and after a hole agree within this time, and the one with an event's time gives its date.
const SAME_TIMELINE_US: i64 = 1_000_000;
/// An event is punctual if it is announced for no later than this after the media that arrives with it.
const MAX_EVENT_LEAD_US: i64 = 1_000_000;

impl Sequencer {
    pub(crate) fn put_events(
        &mut self,
        upload: &EventUpload,
        received_at_us: i64,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        let name = &upload.stream;
        let timeline = (upload.run.clone()).map_or_else(
            || FeedTimeline::Gateway(upload.gateway.clone()),
            FeedTimeline::Run,
        );
        let key = (timeline, String::new());
        self.check_text_stream_count(name)?;
        if !upload.events.is_empty() {
            self.check_run_not_excluded(name, &key.0)?;
        }
        if let Ok(editor) = self.edit_stream(name, records) {
            editor.check_event_capacity(upload.events.iter().map(|event| &event.content))?;
        }
        let section_bytes = upload.section.as_ref().map_or(0, TextSection::count_bytes);
        self.reserve_feed_capacity(
            name,
            &key,
            count_event_bytes(upload.events.iter()) + section_bytes,
        )?;
        let feed = (self.text.0.entry(name.clone()).or_default().feeds)
            .entry(key.clone())
            .or_default();
        let arrived_at_us = received_at_us.saturating_sub(upload.age_us.max(0)).max(0);
        feed.updated_at_ms = self.clock_ms;
        if upload.section.is_some() {
            feed.section.clone_from(&upload.section);
        }
        // The copies of an event are told apart by the stream, because two runs can send equal ones.
        (feed.events).extend(
            upload
                .events
                .iter()
                .map(|event| (arrived_at_us, event.clone())),
        );
        self.remove_passed_uploads(name, &key);
        Ok(Outcome::Applied)
    }

    /// Precedes the publication of an append's parts, with which the playlists then gain the events.
    pub(crate) fn publish_announced_events(&mut self, name: &str, records: &mut Vec<Record>) {
        let has_events =
            |text: &StreamText| text.feeds.values().any(|feed| !feed.events.is_empty());
        if let Some(stream) = self
            .timeline
            .find_stream(name)
            .filter(|stream| !stream.ended)
            && self.text.0.get(name).is_some_and(has_events)
            && let Some((key, mut text)) = self.text.0.remove_entry(name)
        {
            self.publish_events((name, stream.epoch), &mut text, false, records);
            self.text.0.insert(key, text);
        }
    }

    /// Adds the events whose span is known. `is_last_command` means that no further media follows.
    pub(super) fn publish_events(
        &mut self,
        (name, epoch): (&str, Epoch),
        text: &mut StreamText,
        is_last_command: bool,
        records: &mut Vec<Record>,
    ) {
        let target_us = self
            .edit_epoch(epoch, records)
            .stream()
            .definition
            .target_duration_us() as i64;
        let spans = &text.spans;
        for ((timeline, _), feed) in text
            .feeds
            .iter_mut()
            .filter(|(_, feed)| !feed.events.is_empty())
        {
            let arrivals = Vec::from_iter(spans.iter().map(|span| {
                let mut arrivals_us = self.find_source_arrivals(name, &span.source, timeline)?;
                // Without a name, a later upload may be of a run that the origins do not know yet.
                if arrivals_us.end == i64::MAX
                    && !is_last_command
                    && matches!(timeline, FeedTimeline::Gateway(_))
                {
                    arrivals_us.end =
                        self.get_source(name, &span.source)?.get_newest_arrival_us() + 1;
                }
                Some(arrivals_us)
            }));
            let mut editor = self.edit_epoch(epoch, records);
            feed.events.retain(|(arrived_at_us, event)| {
                let is_own = |index: usize| {
                    (arrivals[index].as_ref())
                        .is_some_and(|range_us| range_us.contains(arrived_at_us))
                };
                let tolerance_us = if is_last_command {
                    i64::MAX
                } else {
                    PUNCTUAL_TARGETS * target_us
                };
                let Some(index) = find_span(spans, is_own, (*arrived_at_us, event), tolerance_us)
                else {
                    return true;
                };
                let span = &spans[index];
                let was_standing_by = *arrived_at_us < span.first_published_at_us
                    && !index.checked_sub(1).is_some_and(is_own);
                editor.add_source_event(
                    event,
                    span.date_offsets_us,
                    was_standing_by.then_some(span.start_us),
                );
                false
            });
        }
    }
}

impl StreamText {
    /// Extends the newest span to `span`, or begins another.
    pub(super) fn record_span(&mut self, span: PublishedSpan) {
        let get_identity = |span: &PublishedSpan| (span.start_us, span.date_offsets_us.0);
        match self.spans.back_mut() {
            Some(newest)
                if newest.source == span.source && get_identity(newest) == get_identity(&span) =>
            {
                *newest = PublishedSpan {
                    first_published_at_us: newest.first_published_at_us,
                    ..span
                };
            }
            _ => self.spans.push_back(span),
        }
        self.spans
            .drain(..self.spans.len().saturating_sub(MAX_SPANS));
    }
}

/// Returns the index of the span on whose timeline `event` lies. An event that is newer than all published
/// media may precede a jump of the timestamps, so it must agree with the newest span within `tolerance_us`.
fn find_span(
    spans: &VecDeque<PublishedSpan>,
    is_own: impl Fn(usize) -> bool,
    (arrived_at_us, event): (i64, &SourceEvent),
    tolerance_us: i64,
) -> Option<usize> {
    let compute_error_us = |index: &usize| {
        let span = &spans[*index];
        (span.end_us + (arrived_at_us - span.published_at_us) - event.announced_us).abs()
    };
    let newest_index = spans.len().checked_sub(1)?;
    let wait_us = arrived_at_us - spans[newest_index].published_at_us;
    let candidates = (0..spans.len()).filter(|&index| {
        // What a replaced run sends for later media is a standby's.
        let was_current =
            (spans.get(index + 1)).is_none_or(|next| arrived_at_us <= next.first_published_at_us);
        is_own(index) && (was_current || event.announced_us < spans[index].end_us)
    });
    let index = candidates.min_by_key(|index| {
        let span = &spans[*index];
        let has_time = event.time_us >= span.start_us
            && (event.time_us < span.end_us || *index == newest_index);
        compute_error_us(index) - i64::from(has_time) * SAME_TIMELINE_US
    })?;
    // Only the media that follows an early event shows whether the timestamps have jumped before it.
    let span = &spans[index];
    let is_early = index == newest_index
        && event.announced_us > span.end_us
        && event.announced_us - (span.end_us + wait_us) > MAX_EVENT_LEAD_US;
    if is_early && tolerance_us < i64::MAX && -wait_us < tolerance_us {
        return None;
    }
    (wait_us <= 0 || wait_us.max(compute_error_us(&index)) <= tolerance_us).then_some(index)
}
