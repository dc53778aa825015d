//! The rules of [`crate::RuleVersion::V3`] that version 4 has replaced. Stored logs depend on them.

use std::ops::Range;

use livetier_timeline::Cue;

use super::{
    FeedKey, FeedTimeline, MAX_DELAY_US, TextUpload,
    feed::{ActiveFeed, PendingCue, count_cue_bytes},
    placement::{MAX_INHERITED_DELAY_US, MAX_SEGMENT_BYTES},
    retention::{
        FEED_RETENTION_MS, MAX_FEED_BYTES, MAX_FEEDS, MAX_STREAM_BYTES, STANDBY_RETENTION_US,
    },
    schedule::{Schedule, Slot},
};
use crate::{Rejection, Sequencer, parts::validate_size};

/// A track that is added to a running stream gets this many earlier segments.
pub(super) const MAX_EARLIER_SEGMENTS: u64 = 300;

impl Sequencer {
    pub(super) fn find_gateway_arrivals_v3(
        &self,
        name: &str,
        id: &str,
        gateway: &str,
    ) -> Option<Range<i64>> {
        let source = self.get_source(name, id)?;
        let later_starts_us = (self.list_sources(name))
            .filter(|(_, other)| other.started_at_us > source.started_at_us)
            .filter(|(_, other)| other.gateways.contains(gateway))
            .map(|(_, other)| other.started_at_us);
        let arrivals_us = source.started_at_us..later_starts_us.min().unwrap_or(i64::MAX);
        source.gateways.contains(gateway).then_some(arrivals_us)
    }

    pub(super) fn evict_feed_v3(&mut self, name: &str) {
        if let Some(text) = self.text.0.get_mut(name)
            && text.feeds.len() > MAX_FEEDS
            && let Some((oldest, _)) = text.feeds.iter().min_by_key(|(_, feed)| feed.updated_at_ms)
        {
            text.feeds.remove(&oldest.clone());
        }
    }

    pub(super) fn check_text_capacity_v3(
        &self,
        upload: &TextUpload,
        key: &FeedKey,
    ) -> Result<(), Rejection> {
        let text = self.text.0.get(&upload.stream);
        let feeds = || text.into_iter().flat_map(|text| &text.feeds);
        let added_bytes = count_cue_bytes(upload.cues.iter()).max(1);
        let own_feeds = feeds().filter(|(other, _)| *other == key);
        let own_bytes: usize = own_feeds.map(|(_, feed)| feed.count_bytes()).sum();
        let total_bytes: usize = feeds().map(|(_, feed)| feed.count_bytes()).sum();
        validate_size(
            "the size in bytes of the track's unpublished cues",
            (own_bytes + added_bytes) as u64,
            MAX_FEED_BYTES as u64,
        )?;
        validate_size(
            "the size in bytes of the stream's unpublished cues",
            (total_bytes + added_bytes) as u64,
            MAX_STREAM_BYTES as u64,
        )
    }

    pub(super) fn expire_feeds_v3(&mut self, name: &str) {
        let Some(mut text) = self.text.0.remove(name) else {
            return;
        };
        let owner = self
            .timeline
            .find_stream(name)
            .map(|stream| self.get_owner(stream));
        let timelines = (owner.as_ref()).map(|owner| self.list_timelines(name, owner, &text));
        let oldest_us = self.get_cluster_time_us() - STANDBY_RETENTION_US;
        text.feeds.retain(|(timeline, _), feed| {
            let arrivals_us = timelines
                .as_ref()
                .and_then(|timelines| timelines.get(timeline));
            feed.cues.retain(|pending| {
                arrivals_us.is_some_and(|range_us| range_us.contains(&pending.arrived_at_us))
                    || pending.arrived_at_us >= oldest_us
                    || (pending.is_prepared && matches!(timeline, FeedTimeline::Run(_)))
            });
            let retention_ms = match feed.cues.is_empty() {
                true => STANDBY_RETENTION_US as u64 / 1000,
                false => FEED_RETENTION_MS,
            };
            arrivals_us.is_some()
                || (!matches!(timeline, FeedTimeline::Term(_))
                    && self.clock_ms - feed.updated_at_ms <= retention_ms)
        });
        if !text.feeds.is_empty() || !text.tracks.is_empty() {
            self.text.0.insert(name.into(), text);
        }
    }
}

impl Schedule {
    /// Takes the cues of `slot` from `feeds`, and returns those that its segment lacks. `segment_cues`
    /// is `None` if the slot begins the segment.
    pub(super) fn take_cues_v3(
        &mut self,
        slot: &Slot,
        feeds: &mut [ActiveFeed],
        segment_cues: Option<&[Cue]>,
    ) -> Vec<Cue> {
        self.displayed
            .retain(|cue| cue.end_us > slot.range_us.start);
        (self.recent).retain(|(end_us, _)| end_us + MAX_DELAY_US >= slot.range_us.start);
        let mut cues = segment_cues.map_or_else(|| self.displayed.clone(), |_| Vec::new());
        let mut byte_count = count_cue_bytes(segment_cues.unwrap_or(&cues).iter());
        for active in feeds {
            let get_offset_us = |pending: &PendingCue| {
                (pending.clock).compute_offset_us(pending.cue.start_us, slot.segment)
            };
            let is_due = |pending: &PendingCue| {
                active.arrivals_us.contains(&pending.arrived_at_us)
                    && pending.cue.start_us + get_offset_us(pending) < slot.range_us.end
            };
            let mut due = Vec::from_iter(active.feed.cues.extract_if(.., |cue| is_due(cue)));
            due.sort_by_key(|pending| pending.cue.start_us + get_offset_us(pending));
            for pending in due {
                if byte_count > MAX_SEGMENT_BYTES {
                    active.feed.cues.push(pending);
                } else if let Some(cue) = self.place_cue_v3(&pending, get_offset_us(&pending), slot)
                {
                    byte_count += count_cue_bytes([&cue].into_iter());
                    self.displayed.push(cue.clone());
                    cues.push(cue);
                }
            }
        }
        let published_us = self.published_us.get_or_insert(slot.range_us.clone());
        published_us.end = slot.range_us.end;
        cues
    }

    /// Returns `pending` at the time of its display, or `None` if it is a repetition or has passed.
    fn place_cue_v3(&mut self, pending: &PendingCue, offset_us: i64, slot: &Slot) -> Option<Cue> {
        let cue = pending.cue.clone().shift_time(offset_us);
        let hash = pending.compute_hash();
        if self.recent.iter().any(|(_, other)| *other == hash) {
            return None;
        }
        let published_us = self.published_us.clone().unwrap_or_default();
        let lateness_us = match published_us.contains(&cue.start_us) {
            true => published_us.end - cue.start_us,
            false => 0,
        };
        // The cues after a delayed one keep their order, and each pause reduces the delay.
        let inherited_us = (self.delay_us.min(self.delayed_until_us - cue.start_us))
            .min(lateness_us + MAX_INHERITED_DELAY_US);
        let delay_us = match pending.is_prepared || lateness_us > MAX_DELAY_US {
            true => 0,
            false => lateness_us.max(inherited_us),
        };
        let original_end_us = cue.end_us;
        let mut cue = cue.shift_time(delay_us);
        // An earlier part of the segment must not gain a cue.
        if slot.range_us.start > slot.segment.decode_time_us {
            cue.start_us = cue.start_us.max(slot.range_us.start);
        }
        if cue.end_us <= slot.range_us.start.max(cue.start_us) {
            return None;
        }
        self.recent.push((original_end_us, hash));
        (self.delay_us, self.delayed_until_us) = (delay_us, cue.end_us);
        Some(cue)
    }
}
