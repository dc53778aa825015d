//! The text tracks of a period.
//!
//! They have the segment timeline of the video, also where they trail it: players never notice a track
//! that joins a period late, and an edge holds the request for a segment that has not begun. They take
//! no part in the division into periods.

use livetier_timeline::{InitId, TrackKind};

use super::periods::{Period, Presentation, TrackRun};
use crate::StreamListing;

pub(super) fn list_text_runs<'a>(
    stream: &'a StreamListing,
    period: &Period<'a>,
) -> Vec<TrackRun<'a>> {
    let runs = period.tracks.iter().filter(|run| !run.is_placeholder);
    let leading = runs.max_by_key(|run| {
        let is_video = run.definition.kind == TrackKind::Video;
        (is_video, run.msns.end, run.msns.end - run.msns.start)
    });
    // GStreamer computes its segment numbers from a clock, and would stop at a held request.
    let Some(leading) =
        leading.filter(|_| period.presentation != Presentation::LiveWithoutTimeline)
    else {
        return Vec::new();
    };
    let runs = stream.definition.text_track_ids().filter_map(|id| {
        let listing = &stream.tracks[usize::from(id)];
        let first_msn = match listing.has_begun() {
            true => listing.find_window(u64::MAX).start,
            false if stream.ended => return None,
            false => leading.listing.last_position()?.msn,
        };
        // The text of a stream that ended under the rules of version 3 can lack the last segment.
        let end_msn = (listing.next_position())
            .filter(|_| stream.has_track_ended(id))
            .map_or(leading.msns.end, |next| next.msn.min(leading.msns.end));
        let msns = leading.msns.start.max(first_msn)..end_msn;
        (!msns.is_empty()).then(|| TrackRun {
            id,
            definition: stream.find_description(id, period.first.msn.max(first_msn)),
            // All sections of a text track are rendered alike.
            init: InitId::compute(&[]),
            msns,
            ..*leading
        })
    });
    runs.collect()
}
