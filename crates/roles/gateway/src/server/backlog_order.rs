//! Keeps a stream's spooled media behind its spooled subtitles and events. After an outage, the video
//! would otherwise pass cues that had arrived before it, and the origins would delay or drop them.

use std::{collections::HashMap, time::Duration};

use livetier_sequencer::sources::AppendRequest;
use parking_lot::Mutex;

use super::clock::Clock;

/// Media that arrived more recently is live, and waits for nothing.
const MIN_BACKLOG_AGE_US: i64 = 1_000_000;
/// Subtitles that follow their video this closely still count as punctual.
const ARRIVAL_MARGIN_US: i64 = 500_000;
/// As long as the origins' client repeats a request.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// For each stream whose outbox is being uploaded, the monotonic time at which its oldest upload arrived.
#[derive(Default)]
pub(crate) struct BacklogOrder(Mutex<HashMap<String, i64>>);

impl BacklogOrder {
    /// `None` means that the outbox is empty, or has a fault for which no media may wait.
    pub fn set_oldest_arrival(&self, stream: &str, arrived_at_us: Option<i64>) {
        match arrived_at_us {
            Some(time_us) => self.0.lock().insert(stream.into(), time_us),
            None => self.0.lock().remove(stream),
        };
    }

    /// Waits for the uploads that arrived before the media of `request`. Returns whether they are done.
    pub async fn wait_for_outbox(&self, request: &AppendRequest, clock: &Clock) -> bool {
        let parts = request.tracks.iter().flat_map(|track| &track.parts);
        let ages_us = parts.map(|part| request.sent_at_us - part.arrived_at_us);
        let (Some(newest_age_us), true) = (
            ages_us.clone().min(),
            ages_us.max() >= Some(MIN_BACKLOG_AGE_US),
        ) else {
            return true;
        };
        let limit_us = clock.get_time().monotonic_us - newest_age_us + ARRIVAL_MARGIN_US;
        let wait = async {
            while (self.0.lock().get(&request.stream)).is_some_and(|&time_us| time_us <= limit_us) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(WAIT_TIMEOUT, wait).await.is_ok()
    }
}
