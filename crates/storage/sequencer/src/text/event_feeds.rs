//! Publishes the events of an encoder's event track with the media of their run.
//!
//! They wait in a feed, as cues do. An event's date is that of its time in one [`PublishedSpan`], so it
//! is signalled even if it arrives after its run has paused or been replaced.

use livetier_timeline::{Epoch, Record, Stream};

use super::{FeedTimeline, StreamText, TextSection, feed::count_event_bytes};
use crate::{
    Outcome, Rejection, Sequencer,
    events::check_event_capacity,
    sources::{EventUpload, PublishedSpan, Source, SourceEvent, SourceState},
};

/// An event can be late by this many selections of a source.
const MAX_SPANS: usize = 16;
/// An event waits for its media until the stream has published what arrived this many target durations later.
const MEDIA_TIMEOUT_TARGETS: i64 = 2;
/// An event that arrives within this time of its media cannot be for the other side of a step back.
const MAX_PUNCTUAL_US: i64 = 500_000;
/// No media follows an event if none has arrived within this time.
const MAX_SILENCE_US: i64 = 5_000_000;

/// A span of the run that has sent an event.
struct Candidate<'a> {
    index: usize,
    span: &'a PublishedSpan,
    /// `None` once it has expired.
    source: Option<&'a Source>,
    /// The next span is of a run that began after this one's media, which therefore cannot continue.
    has_restarted: bool,
    /// A gateway of the source has forwarded what arrived until some time after the event.
    is_forwarded: bool,
    /// The span still grows.
    is_selected: bool,
    /// The time between the arrivals of the event and of its media, if that is on this span's timeline.
    arrival_error_us: i64,
}

impl Sequencer {
    pub(crate) fn put_events(
        &mut self,
        upload: &EventUpload,
        received_at_us: i64,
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
        if let Some(stream) = self
            .timeline
            .find_stream(name)
            .filter(|_| !upload.events.is_empty())
        {
            // The confirmed events that await the published run's media need their room too.
            let feed = (self.text.0.get(name).and_then(|text| text.feeds.get(&key)))
                .filter(|_| self.is_published(name, &key.0));
            let pending = feed.into_iter().flat_map(|feed| &feed.events);
            let events = pending.map(|(_, event)| event).chain(&upload.events);
            check_event_capacity(
                stream,
                self.rule_version(),
                events.map(|event| &event.content),
            )?;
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
        let spans = &*text.spans.make_contiguous();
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
            feed.events.retain(|(arrived_at_us, event)| {
                let own = spans.iter().enumerate().filter(|(index, _)| {
                    (arrivals[*index].as_ref())
                        .is_some_and(|range_us| range_us.contains(arrived_at_us))
                });
                let candidates = own.map(|(index, _)| {
                    self.create_candidate(name, spans, index, (*arrived_at_us, event))
                });
                let candidates = Vec::from_iter(candidates);
                let offsets_us = self.timeline.get_stream(epoch).and_then(|stream| {
                    find_date_offsets_us(
                        stream,
                        spans,
                        &candidates,
                        (*arrived_at_us, event),
                        is_last_command,
                    )
                });
                if let Some(offsets_us) = offsets_us {
                    self.edit_epoch(epoch, records)
                        .add_source_event(event, offsets_us);
                }
                offsets_us.is_none()
            });
        }
    }
}

impl StreamText {
    /// Extends the newest span to `span`, or begins another.
    pub(super) fn record_span(&mut self, mut span: PublishedSpan) {
        let is_continued = |newest: &mut PublishedSpan| {
            (&newest.source, newest.date_offsets_us.0) == (&span.source, span.date_offsets_us.0)
        };
        if let Some(PublishedSpan { extent, .. }) = self.spans.pop_back_if(is_continued) {
            span.extent.start_us = span.extent.start_us.min(extent.start_us);
            span.extent.end_us = span.extent.end_us.max(extent.end_us);
            span.extent.first_arrival_us = extent.first_arrival_us;
            span.extent.previous_end_us = extent.previous_end_us;
        }
        self.spans.push_back(span);
        self.spans
            .drain(..self.spans.len().saturating_sub(MAX_SPANS));
    }
}

impl Sequencer {
    fn create_candidate<'a>(
        &'a self,
        name: &str,
        spans: &'a [PublishedSpan],
        index: usize,
        (arrived_at_us, event): (i64, &SourceEvent),
    ) -> Candidate<'a> {
        let (span, source) = (&spans[index], self.get_source(name, &spans[index].source));
        let successor = (spans.get(index + 1)).and_then(|next| self.get_source(name, &next.source));
        let time_us = event.announced_us;
        let part = source.and_then(|source| source.find_nearest_part(time_us));
        let media_at_us = match part {
            Some(part) => part.arrived_at_us + time_us - time_us.clamp(part.start_us, part.end_us),
            None => span.extent.last_arrival_us + time_us - span.extent.end_us,
        };
        let mut reports = self
            .list_backlogs(name)
            .filter(|(gateway, _)| source.is_some_and(|source| source.gateways.contains(*gateway)));
        let is_forwarded = reports.any(|(_, report)| {
            report.complete_at_us > arrived_at_us + MAX_SILENCE_US
                || (report.is_idle && report.received_at_us > arrived_at_us)
        });
        Candidate {
            is_forwarded,
            index,
            span,
            source,
            is_selected: index + 1 == spans.len()
                && self.get_source_state(name, &span.source, 0) == SourceState::Selected,
            has_restarted: successor
                .is_some_and(|next| next.started_at_us >= span.extent.last_arrival_us),
            arrival_error_us: (media_at_us - arrived_at_us).abs(),
        }
    }
}

impl Candidate<'_> {
    /// Whether the source has published `duration_us` of media that arrived after `arrived_at_us`, and in no burst.
    fn has_advanced(&self, arrived_at_us: i64, duration_us: i64) -> bool {
        let extent = self.span.extent;
        let part =
            (self.source).and_then(|source| source.find_nearest_part(extent.end_us - duration_us));
        part.is_some_and(|part| {
            (arrived_at_us..=extent.last_arrival_us - duration_us / 4).contains(&part.arrived_at_us)
        })
    }

    /// Whether the source has stored the decode time `time_us` in the part that continues the span.
    fn continues_with(&self, time_us: i64) -> bool {
        let part = self
            .source
            .and_then(|source| source.find_nearest_part(time_us));
        part.is_some_and(|part| {
            (part.start_us..part.end_us).contains(&time_us)
                && (part.start_us..=time_us).contains(&self.span.extent.end_us)
        })
    }
}

/// Returns the date offsets of the span on whose timeline `event` lies, or `None` if that is not known yet.
/// A later period can give a run's times other dates, so an event waits for the media of its announcement.
fn find_date_offsets_us(
    stream: &Stream,
    spans: &[PublishedSpan],
    candidates: &[Candidate],
    (arrived_at_us, event): (i64, &SourceEvent),
    is_last_command: bool,
) -> Option<(i64, i64)> {
    // After a step back, a run has one time twice. The event belongs to the media that arrived with it.
    let nearest = (candidates.iter()).min_by_key(|candidate| candidate.arrival_error_us)?;
    let on_timeline = || {
        (candidates.iter()).filter(|candidate| {
            candidate.arrival_error_us <= nearest.arrival_error_us + MAX_PUNCTUAL_US
        })
    };
    let is_passed = |earlier: &&Candidate| {
        on_timeline().any(|later| {
            later.index > earlier.index && later.span.extent.start_us <= event.announced_us
        })
    };
    let candidate = (on_timeline().filter(|candidate| !is_passed(candidate))).min_by_key(
        |Candidate { span, .. }| {
            (
                span.extent.measure_distance_us(event.time_us) > 0,
                span.extent.measure_distance_us(event.announced_us),
            )
        },
    )?;
    let (extent, next) = (candidate.span.extent, spans.get(candidate.index + 1));
    let waited_us = spans.last()?.extent.last_arrival_us - arrived_at_us;
    // Only the media that follows an event shows whether the timestamps have stepped back before it.
    let has_later_media = waited_us > MAX_PUNCTUAL_US
        || (nearest.source)
            .is_some_and(|source| source.get_newest_arrival_us() > arrived_at_us + MAX_PUNCTUAL_US);
    let is_timeline_known = is_last_command
        || has_later_media
        || nearest.is_forwarded
        || nearest.arrival_error_us <= MAX_PUNCTUAL_US;
    let is_due = if extent.measure_distance_us(event.announced_us) == 0
        || extent.measure_distance_us(event.time_us) == 0
        || (candidate.is_selected && candidate.continues_with(event.announced_us))
    {
        true
    } else if event.get_end_us() < extent.start_us && extent.previous_end_us.is_none() {
        // The stream has no earlier dates, unless another track yet begins earlier.
        let (date_offset_us, program_date_offset_us) = candidate.span.date_offsets_us;
        let date_offset_us = date_offset_us + extent.start_us - event.time_us;
        let is_due =
            event.is_open_ended() && event.is_within_takeover_margin(stream, extent.start_us);
        return (is_timeline_known && is_due).then_some((date_offset_us, program_date_offset_us));
    } else if event.announced_us < extent.start_us {
        on_timeline().any(|earlier| earlier.index + 1 == candidate.index)
            || (event.is_within_takeover_margin(stream, extent.start_us)
                && !(candidate.source).is_some_and(|source| {
                    source.is_event_superseded(
                        event,
                        extent.previous_end_us.min(Some(extent.start_us)),
                    )
                }))
    } else {
        let timeout_us = MEDIA_TIMEOUT_TARGETS * stream.definition.target_duration_us() as i64;
        match next {
            None => {
                let is_stored = (nearest.source)
                    .is_some_and(|source| source.has_media_after(event.announced_us));
                is_last_command || (!is_stored && candidate.has_advanced(arrived_at_us, timeout_us))
            }
            Some(_) if on_timeline().any(|later| later.index == candidate.index + 1) => true,
            // What a replaced run sends for later media is a standby's. That run may yet return with its
            // backlog, so a punctual event that affects no later media awaits its own.
            Some(next) => {
                let affects_later_media =
                    event.is_open_ended() || event.get_end_us() > event.announced_us;
                let lead_us =
                    (event.announced_us - extent.end_us) - (arrived_at_us - extent.last_arrival_us);
                arrived_at_us <= next.extent.first_arrival_us
                    && (affects_later_media || lead_us > MAX_PUNCTUAL_US || candidate.has_restarted)
                    && (is_last_command || waited_us >= timeout_us)
            }
        }
    };
    (is_timeline_known && is_due).then_some(candidate.span.date_offsets_us)
}
