//! Clips whose end is in the future, as a viewer sees them who keeps a blocking reload open.

use livetier_manifest::{Clip, ClipEnd, Encoding, PlaylistRequest, Span, StreamListing};
use livetier_timeline::{Position, TrackId};
use proptest::{prelude::*, test_runner::RngSeed};

use crate::fixture::{Fixture, START_DATE_US, create_request};

const TRACK_NAMES: [&str; 2] = ["v0", "a0"];

/// Follows one track of a clip, whose segments have two parts.
struct Viewer {
    track: TrackId,
    span: Span,
    next_part_index: u64,
    has_ended: bool,
    hinted_index: u64,
}

impl Viewer {
    fn new(track_index: u8, end_ms: u64) -> Self {
        let end = ClipEnd::Scheduled(START_DATE_US as u64 / 1000 + end_ms);
        Self {
            track: TrackId(track_index),
            span: Span::Clip(Clip {
                first_msn: 100,
                end,
            }),
            next_part_index: 2,
            has_ended: false,
            hinted_index: 0,
        }
    }

    /// Reloads until the edge would hold the request.
    fn reload_playlist(&mut self, listing: &StreamListing) {
        while !self.has_ended {
            let next = Position {
                msn: 100 + self.next_part_index / 2,
                part: (self.next_part_index % 2) as u32,
            };
            let is_listed = Some(next) <= listing.tracks[usize::from(self.track)].last_position();
            let request = PlaylistRequest {
                next_position: Some(next),
                ..create_request(self.span, false)
            };
            let extent = (is_listed || listing.has_playlist_ended(self.track, self.span))
                .then(|| listing.find_extent(self.track, request));
            let Some(extent) = extent.flatten() else {
                return;
            };
            let chunks = listing.get_playlist(extent).to_chunks(Encoding::Identity);
            self.read_playlist(&String::from_utf8(chunks.concat()).unwrap());
        }
    }

    fn read_playlist(&mut self, text: &str) {
        let find_last_index = |tag| {
            let line = text.lines().rfind(|line| line.starts_with(tag))?;
            let (_, name) = line.split_once("URI=\"p")?;
            name.split_once('.')?.0.parse::<u64>().ok()
        };
        let part_end = (2 * text.matches("#EXTINF").count() as u64)
            .max(find_last_index("#EXT-X-PART:").map_or(0, |index| index + 1));
        self.has_ended = text.ends_with("#EXT-X-ENDLIST\n");
        match self.has_ended {
            true => assert_eq!(part_end, self.next_part_index, "{text}"),
            false => assert!(part_end > self.next_part_index, "{text}"),
        }
        self.next_part_index = part_end;
        self.hinted_index = find_last_index("#EXT-X-PRELOAD-HINT").unwrap_or(self.hinted_index);
    }
}

#[test]
fn end_follows_the_program_dates_when_they_step_back() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_segments(&["v0"], 5);
    let mut viewer = Viewer::new(0, 14_000);
    fixture.insert_discontinuity();
    fixture.next_date_us = Some(START_DATE_US + 2_000_000);
    for _ in 0..10 {
        fixture.publish_segments(&["v0"], 1);
        viewer.reload_playlist(&fixture.extend_listing(0));
    }
    assert!(viewer.has_ended);
    assert_eq!(viewer.next_part_index, 2 * (5 + 6));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 300, ..Default::default() })]

    /// Each track can lead the other by several parts. The audio's boundaries differ from the video's.
    #[test]
    fn all_tracks_end_with_one_segment_and_after_its_last_part(
        audio_offset_ms in -20..=20i32,
        end_ms in prop_oneof![8_080..8_121u64, 6_000..12_000u64],
        steps in prop::collection::vec((0..2usize, 1..4usize), 12),
    ) {
        let mut fixture = Fixture::new(&TRACK_NAMES, 7200);
        fixture.publish_parts("v0", 2);
        fixture.part_duration_us = (1_000_000 + 500 * audio_offset_ms.min(0)) as u32;
        fixture.publish_parts("a0", 2);
        fixture.part_duration_us = (1_000_000 - 500 * audio_offset_ms.max(0)) as u32;
        fixture.publish_parts("v0", 2);
        fixture.part_duration_us = 1_000_000;
        fixture.publish_parts("a0", 2);
        let mut viewers = [0, 1].map(|track_index| Viewer::new(track_index, end_ms));
        for (track_index, part_count) in steps.into_iter().chain([(0, 10), (1, 10)]) {
            fixture.publish_parts(TRACK_NAMES[track_index], part_count);
            let listing = fixture.extend_listing(0);
            viewers.iter_mut().for_each(|viewer| viewer.reload_playlist(&listing));
        }
        // The track that is behind by the offset needs the most segments.
        let segment_count = (end_ms - 100 + u64::from(audio_offset_ms.unsigned_abs())).div_ceil(2000);
        for viewer in viewers {
            prop_assert!(viewer.has_ended);
            prop_assert_eq!(viewer.next_part_index, 2 * segment_count);
            prop_assert!(viewer.hinted_index < viewer.next_part_index);
        }
    }
}
