//! The streams that the edges below a source watch, and the one that idle edges keep warm.

use std::{collections::BTreeMap, sync::Arc};

use livetier_timeline::{Epoch, Stream, Timeline};
use parking_lot::Mutex;

/// An unwatched stream whose media ends this long before the newest media is no standby.
const MAX_STANDBY_LAG_US: i64 = 30_000_000;

/// Clones share the state.
#[derive(Clone, Default)]
pub struct Demand(Arc<Mutex<DemandState>>);

#[derive(Default)]
struct DemandState {
    /// The number of feeds that watch each stream. None is 0.
    feed_counts: BTreeMap<Epoch, usize>,
    standby: Option<Epoch>,
    /// The sequence from which `standby` is selected again.
    expiry_sequence: u64,
}

/// Counts its streams as watched until it is dropped.
pub(crate) struct WatchGuard {
    demand: Demand,
    epochs: Vec<Epoch>,
}

impl Demand {
    /// Returns the streams that some feed watches.
    pub fn list_watched_streams(&self) -> Vec<Epoch> {
        self.0.lock().feed_counts.keys().copied().collect()
    }

    /// Returns the live stream that a node without viewers should keep warm. That is the one with the most
    /// watchers. Without any, it is the previous one while that is published, or else another that is.
    pub fn find_standby_stream(&self, timeline: &Timeline) -> Option<Epoch> {
        let state = &mut *self.0.lock();
        if timeline.sequence() < state.expiry_sequence {
            return state.standby;
        }
        // Each record pays for one stream of the scan.
        state.expiry_sequence = timeline.sequence() + 1 + timeline.streams().len() as u64;
        let live_streams = || timeline.streams().filter(|stream| !stream.ended);
        let newest_date_us = live_streams().filter_map(find_end_date_us).max();
        let min_date_us = newest_date_us.map(|date_us| date_us.saturating_sub(MAX_STANDBY_LAG_US));
        let standby = live_streams().max_by_key(|stream| {
            (
                state.feed_counts.get(&stream.epoch),
                find_end_date_us(stream) >= min_date_us,
                Some(stream.epoch) == state.standby,
            )
        });
        state.standby = standby.map(|stream| stream.epoch);
        state.standby
    }

    /// Call it when the set of live streams has changed.
    pub(crate) fn expire_standby(&self) {
        self.0.lock().expiry_sequence = 0;
    }

    pub(crate) fn watch_streams(&self, epochs: Vec<Epoch>) -> WatchGuard {
        let mut state = self.0.lock();
        for &epoch in &epochs {
            *state.feed_counts.entry(epoch).or_default() += 1;
            state.expiry_sequence = 0;
        }
        WatchGuard {
            demand: self.clone(),
            epochs,
        }
    }
}

impl Drop for WatchGuard {
    fn drop(&mut self) {
        let feed_counts = &mut self.demand.0.lock().feed_counts;
        for epoch in &self.epochs {
            match feed_counts.get_mut(epoch) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(feed_counts.remove(epoch)),
            }
        }
    }
}

/// Returns the program date at which the newest media of `stream` ends.
fn find_end_date_us(stream: &Stream) -> Option<i64> {
    let segments = (stream.tracks.iter()).filter_map(|track| track.segments().back());
    segments.map(|segment| segment.end_date_us()).max()
}
