//! Decides whose media a feed belongs to.

use std::{collections::BTreeMap, ops::Range};

use livetier_timeline::Stream;
use serde::{Deserialize, Serialize};

use super::{
    FeedTimeline, StreamText,
    feed::{Feed, MAX_TRAILING_US},
};
use crate::{RuleVersion, Sequencer, sources::Source};

/// A run's first text can precede its first section by this time, or seem to by the gateway's clocks.
const START_TOLERANCE_US: i64 = 500_000;

/// Who writes a stream's audio and video.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub term: u64,
    pub source: Option<String>,
}

/// Precedes the first owner of a text track. No sender's cues belong to the segments of earlier owners.
pub(super) const NO_OWNER: Owner = Owner {
    term: u64::MAX,
    source: None,
};

/// For each timeline that belongs to an owner, the arrivals that do.
pub(super) type Timelines = BTreeMap<FeedTimeline, Range<i64>>;

impl Sequencer {
    pub(super) fn get_owner(&self, stream: &Stream) -> Owner {
        let lease = &self.streams[&stream.epoch].lease;
        let source = (lease.writer.as_deref()).and_then(|writer| writer.strip_prefix("run="));
        Owner {
            term: lease.writer_term,
            source: source.map(String::from),
        }
    }

    pub(super) fn list_timelines(&self, name: &str, owner: &Owner, text: &StreamText) -> Timelines {
        let timelines = text.feeds.keys().filter_map(|(timeline, _)| {
            Some((timeline.clone(), self.find_arrivals(name, owner, timeline)?))
        });
        timelines.collect()
    }

    /// Returns the arrivals on `timeline` that belong to `owner`, if any do.
    pub(super) fn find_arrivals(
        &self,
        name: &str,
        owner: &Owner,
        timeline: &FeedTimeline,
    ) -> Option<Range<i64>> {
        match timeline {
            FeedTimeline::Dates => Some(i64::MIN..i64::MAX),
            FeedTimeline::Term(term) => (*term == owner.term).then_some(i64::MIN..i64::MAX),
            _ => self.find_source_arrivals(name, owner.source.as_ref()?, timeline),
        }
    }

    /// Returns the arrivals on the `timeline` of a run or a gateway that belong to the source `id`.
    pub(super) fn find_source_arrivals(
        &self,
        name: &str,
        id: &str,
        timeline: &FeedTimeline,
    ) -> Option<Range<i64>> {
        let source = self.get_source(name, id);
        match timeline {
            FeedTimeline::Run(run) => {
                (source.unwrap_or(&Source::default()).belongs_to_run(id, run))
                    .then_some(i64::MIN..i64::MAX)
            }
            FeedTimeline::Gateway(gateway) if self.rule_version() < RuleVersion::V4 => {
                self.find_gateway_arrivals_v3(name, id, gateway)
            }
            FeedTimeline::Gateway(gateway) => {
                let source = source.filter(|source| source.gateways.contains(gateway))?;
                let (previous, next) = self.find_adjacent_sources(name, source, timeline);
                let end_us = next.map_or(i64::MAX, |next| compute_start_us(Some(source), next));
                Some(compute_start_us(previous, source)..end_us)
            }
            FeedTimeline::Dates | FeedTimeline::Term(_) => None,
        }
    }

    /// Lists the sources that have brought the media of the run or the gateway `timeline`.
    pub(super) fn list_timeline_sources<'a>(
        &'a self,
        name: &'a str,
        timeline: &'a FeedTimeline,
    ) -> impl Iterator<Item = &'a Source> {
        let sources = self
            .list_sources(name)
            .filter(move |(id, source)| match timeline {
                FeedTimeline::Run(run) => source.belongs_to_run(id, run),
                FeedTimeline::Gateway(gateway) => source.gateways.contains(gateway),
                FeedTimeline::Dates | FeedTimeline::Term(_) => false,
            });
        sources.map(|(_, source)| source)
    }

    /// Marks the feeds of the published `source`. The first run without a name on a gateway also gets
    /// what has arrived there before it began.
    pub(super) fn claim_feeds(&self, name: &str, owner: &Owner, text: &mut StreamText) {
        let Some(source) = (owner.source.as_ref()).and_then(|id| self.get_source(name, id)) else {
            return;
        };
        for ((timeline, _), feed) in text
            .feeds
            .iter_mut()
            .filter(|(_, feed)| !feed.was_published)
        {
            feed.was_published = self.find_arrivals(name, owner, timeline).is_some();
            if feed.was_published && matches!(timeline, FeedTimeline::Gateway(_)) {
                match self.find_adjacent_sources(name, source, timeline).0 {
                    None => feed.adopt_uploads(source.started_at_us),
                    Some(previous) if self.is_source_excluded(name, previous) => {
                        feed.adopt_files(
                            previous.get_newest_arrival_us() + MAX_TRAILING_US
                                ..source.started_at_us,
                        );
                    }
                    Some(_) => {}
                }
            }
        }
    }

    /// Returns the sources of `timeline` that began just before and just after `source`.
    fn find_adjacent_sources<'a>(
        &'a self,
        name: &'a str,
        source: &Source,
        timeline: &'a FeedTimeline,
    ) -> (Option<&'a Source>, Option<&'a Source>) {
        let get_order = |source: &&Source| (source.started_at_us, source.get_newest_arrival_us());
        let (order, list_sources) = (get_order(&source), || {
            self.list_timeline_sources(name, timeline)
        });
        (
            (list_sources().filter(|other| get_order(other) < order)).max_by_key(get_order),
            (list_sources().filter(|other| get_order(other) > order)).min_by_key(get_order),
        )
    }
}

impl Feed {
    /// Makes all earlier uploads count as having arrived at `start_us`.
    fn adopt_uploads(&mut self, start_us: i64) {
        let arrivals_us = (self
            .cues
            .iter_mut()
            .map(|pending| &mut pending.arrived_at_us))
        .chain(
            self.events
                .iter_mut()
                .map(|(arrived_at_us, _)| arrived_at_us),
        )
        .chain((self.coverage.as_mut()).map(|coverage| &mut coverage.arrived_at_us));
        arrivals_us.for_each(|time_us| *time_us = start_us.max(*time_us));
    }

    /// The same for the prepared files in `arrivals_us`. Other text can be that of a deleted run's encoder.
    fn adopt_files(&mut self, arrivals_us: Range<i64>) {
        for pending in &mut self.cues {
            if pending.is_prepared && arrivals_us.contains(&pending.arrived_at_us) {
                pending.arrived_at_us = arrivals_us.end;
            }
        }
    }
}

/// Returns the first arrival of `source`, which follows `previous` on its gateway.
fn compute_start_us(previous: Option<&Source>, source: &Source) -> i64 {
    let start_us = source.started_at_us;
    match previous {
        // The timestamps have gone back, without a new section.
        Some(previous) if previous.started_at_us == start_us => {
            previous.get_newest_arrival_us() + 1
        }
        Some(previous) => (previous.get_newest_arrival_us().midpoint(start_us))
            .clamp(start_us - START_TOLERANCE_US, start_us),
        None => start_us - START_TOLERANCE_US,
    }
}
