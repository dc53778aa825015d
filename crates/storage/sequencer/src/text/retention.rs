//! Limits the feeds, and removes them with their runs.

use livetier_timeline::Epoch;

use super::{
    FeedKey, FeedTimeline,
    feed::{Feed, MAX_TRAILING_US, SegmentTimes},
};
use crate::{
    MAX_STREAMS, Rejection, RuleVersion, Sequencer, parts::validate_size, sources::Source,
};

/// Limits the unpublished cues of one sender and track, and of one stream.
pub(super) const MAX_FEED_BYTES: usize = 4 << 20;
pub(super) const MAX_STREAM_BYTES: usize = 32 << 20;
pub(super) const MAX_FEEDS: usize = 256;
/// A standby's cues are kept until the stream has published media that arrived this long after theirs.
pub(super) const STANDBY_RETENTION_US: i64 = 300_000_000;
/// The feed of a run without media is dropped after this time without an upload.
pub(super) const FEED_RETENTION_MS: u64 = 86_400_000;
/// A run without an append for this long is the first to lose its feeds when a stream has too many.
const STOPPED_RUN_US: i64 = 10_000_000;

impl Sequencer {
    pub(super) fn check_text_stream_count(&self, name: &str) -> Result<(), Rejection> {
        let count = self.text.0.len() + usize::from(!self.text.0.contains_key(name));
        validate_size(
            "the number of streams with subtitles",
            count as u64,
            2 * MAX_STREAMS as u64,
        )
    }

    /// Makes room for `added_bytes` in the feed `key`, or changes nothing. Only the feeds of other runs
    /// that are not being published give way, those of stopped runs first.
    pub(super) fn reserve_feed_capacity(
        &mut self,
        name: &str,
        key: &FeedKey,
        added_bytes: usize,
    ) -> Result<(), Rejection> {
        let text = self.text.0.get(name);
        let feeds = || text.into_iter().flat_map(|text| &text.feeds);
        let own = text.and_then(|text| text.feeds.get(key));
        validate_size(
            "the size in bytes of the track's unpublished cues",
            (own.map_or(0, Feed::count_bytes) + added_bytes).max(1) as u64,
            MAX_FEED_BYTES as u64,
        )?;
        let schedules = text.into_iter().flat_map(|text| text.tracks.values());
        let queued_bytes = schedules.map(|(_, schedule)| schedule.count_queued_bytes());
        let mut byte_count = added_bytes
            + queued_bytes
                .chain(feeds().map(|(_, feed)| feed.count_bytes()))
                .sum::<usize>();
        let mut feed_count = feeds().count() + usize::from(own.is_none());
        if byte_count <= MAX_STREAM_BYTES && feed_count <= MAX_FEEDS {
            return Ok(());
        }
        let mut candidates =
            Vec::from_iter(feeds().filter(|((timeline, _), _)| {
                *timeline != key.0 && !self.is_published(name, timeline)
            }));
        candidates.sort_by_cached_key(|((timeline, _), feed)| {
            let sources = self.list_timeline_sources(name, timeline);
            let appended_at_us = sources.map(|source| source.appended_at_us).max();
            let has_stopped = appended_at_us
                .is_some_and(|time_us| time_us + STOPPED_RUN_US < self.get_cluster_time_us());
            (!has_stopped, appended_at_us, feed.updated_at_ms)
        });
        let mut evicted = Vec::new();
        for (key, feed) in candidates {
            if byte_count > MAX_STREAM_BYTES || feed_count > MAX_FEEDS {
                (byte_count, feed_count) = (byte_count - feed.count_bytes(), feed_count - 1);
                evicted.push(key.clone());
            }
        }
        validate_size(
            "the size in bytes of the stream's unpublished cues",
            byte_count.max(1) as u64,
            MAX_STREAM_BYTES as u64,
        )?;
        validate_size(
            "the number of the stream's subtitle senders and tracks",
            feed_count as u64,
            MAX_FEEDS as u64,
        )?;
        (self.text.0.entry(name.into()).or_default().feeds).retain(|key, _| !evicted.contains(key));
        Ok(())
    }

    /// Refuses the uploads of a run that no stream will publish.
    pub(super) fn check_run_not_excluded(
        &self,
        name: &str,
        timeline: &FeedTimeline,
    ) -> Result<(), Rejection> {
        let sources = self.list_timeline_sources(name, timeline);
        match (timeline, sources.max_by_key(|source| source.started_at_us)) {
            (FeedTimeline::Run(run), Some(source)) if self.is_source_excluded(name, source) => {
                Err(Rejection::Invalid(format!(
                    "the stream was ended or deleted after run {run:?} began; use a new run name"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Removes what the feed `key` has for media that the stream has long passed.
    pub(super) fn remove_passed_uploads(&mut self, name: &str, key: &FeedKey) {
        let stream = self.timeline.find_stream(name);
        let span = stream.and_then(|stream| self.find_published_span(stream.epoch));
        let sources = self.list_timeline_sources(name, &key.0);
        let Some((span, source)) =
            span.zip(sources.max_by_key(|source| source.get_newest_arrival_us()))
        else {
            return;
        };
        let horizon_us = span.extent.last_arrival_us - STANDBY_RETENTION_US;
        let passed_us = source.find_time_at_arrival_us(horizon_us);
        // Without a name, an earlier run has no later use for its uploads either.
        let start_us = (self.find_source_arrivals(name, &span.source, &key.0))
            .map(|arrivals_us| arrivals_us.start);
        let Some(feed) = (self.text.0.get_mut(name)).and_then(|text| text.feeds.get_mut(key))
        else {
            return;
        };
        if let Some(start_us) = start_us.filter(|_| feed.was_published) {
            feed.cues
                .retain(|pending| pending.arrived_at_us >= start_us);
        }
        if let Some(decode_time_us) = passed_us {
            let segment = SegmentTimes {
                decode_time_us,
                ..SegmentTimes::default()
            };
            feed.cues.retain(|pending| {
                pending.arrived_at_us >= horizon_us
                    || pending.cue.end_us + pending.compute_offset_us(segment) >= decode_time_us
            });
            feed.events.retain(|(arrived_at_us, event)| {
                *arrived_at_us >= horizon_us || event.get_end_us() >= decode_time_us
            });
        }
    }

    /// Keeps each feed for as long as its run has a source, or may still get its first.
    pub(super) fn expire_feeds(&mut self, name: &str) {
        let Some(text) = self.text.0.get_mut(name).filter(|text| !text.is_empty()) else {
            self.text.0.remove(name);
            return;
        };
        let mut feeds = std::mem::take(&mut text.feeds);
        feeds.retain(|(timeline, _), feed| {
            let awaits_run = self.clock_ms - feed.updated_at_ms <= FEED_RETENTION_MS;
            let has_source = || self.list_timeline_sources(name, timeline).next().is_some();
            match timeline {
                FeedTimeline::Dates => awaits_run || self.is_published(name, timeline),
                FeedTimeline::Term(_) => self.is_published(name, timeline),
                FeedTimeline::Run(run) => {
                    (awaits_run && !feed.was_published)
                        || self.get_source(name, run).is_some()
                        || has_source()
                }
                FeedTimeline::Gateway(_) => (awaits_run && !feed.was_published) || has_source(),
            }
        });
        self.text.0.entry(name.into()).or_default().feeds = feeds;
    }

    /// Precedes the removal of the stream `epoch`, and keeps only the uploads of later runs.
    pub(crate) fn remove_stream_text(&mut self, epoch: Epoch) {
        let Some(stream) = self.timeline.get_stream(epoch) else {
            return;
        };
        let (name, text) = (&*stream.name, self.text.0.remove(&*stream.name));
        let Some(mut feeds) = text
            .map(|text| text.feeds)
            .filter(|_| self.rule_version() >= RuleVersion::V4)
        else {
            return;
        };
        feeds.retain(|(timeline, _), feed| {
            let removed = (self.list_timeline_sources(name, timeline))
                .filter(|source| !stream.ended || self.is_source_excluded(name, source));
            let was_published = std::mem::take(&mut feed.was_published);
            match (timeline, removed.map(Source::get_newest_arrival_us).max()) {
                (FeedTimeline::Gateway(_), Some(time_us)) => {
                    feed.remove_arrivals_before(time_us + MAX_TRAILING_US);
                    !feed.cues.is_empty() || !feed.events.is_empty()
                }
                (FeedTimeline::Run(_) | FeedTimeline::Gateway(_), None) => !was_published,
                _ => false,
            }
        });
        self.text.0.entry(name.into()).or_default().feeds = feeds;
    }

    pub(super) fn is_published(&self, name: &str, timeline: &FeedTimeline) -> bool {
        (self.timeline.find_stream(name)).is_some_and(|stream| {
            self.find_arrivals(name, &self.get_owner(stream), timeline)
                .is_some()
        })
    }
}
