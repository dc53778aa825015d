use jiff::{SignedDuration, Timestamp};
use livetier_manifest::{
    Delivery, Encoding, PlaylistRequest, Span, StreamListing, render_multivariant_playlist,
};
use livetier_timeline::{InitId, Position, TrackId};
use proptest::{prelude::*, test_runner::RngSeed};

use crate::fixture::{Fixture, create_request, render_playlist};

#[test]
fn playlist_shows_gap_discontinuity_hint_and_rendition_report() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_parts("v0", 2);
    fixture.publish_parts("a0", 4);
    fixture.insert_discontinuity();
    fixture.put_init("v0", "second");
    fixture.publish_parts("v0", 2);
    let [first_init, second_init] =
        ["first", "second"].map(|content| InitId::compute(content.as_bytes()));
    let expected = format!(
        r#"#EXTM3U
#EXT-X-VERSION:9
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=3.000,CAN-SKIP-UNTIL=12
#EXT-X-PART-INF:PART-TARGET=1.000
#EXT-X-MEDIA-SEQUENCE:100
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-MAP:URI="i{first_init}.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:00.000Z
#EXT-X-PART:DURATION=1.000,URI="p0.m4s",INDEPENDENT=YES
#EXT-X-PART:DURATION=1.000,URI="p1.m4s"
#EXTINF:2.000,
s100.m4s
#EXT-X-GAP
#EXTINF:2.000,
s101.m4s
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="i{second_init}.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:04.250Z
#EXT-X-PART:DURATION=1.000,URI="p2.m4s",INDEPENDENT=YES
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="p3.m4s"
#EXT-X-RENDITION-REPORT:URI="../a0/live.m3u8",LAST-MSN=101,LAST-PART=0
"#
    );
    assert_eq!(
        render_playlist(&fixture.extend_listing(1), Span::From(0), false).unwrap(),
        expected
    );
}

#[test]
fn playlist_starts_at_its_segment_until_that_leaves_the_window() {
    let mut fixture = Fixture::new(&["v0", "a0"], 200);
    fixture.publish_segments(&["v0", "a0"], 170);
    assert_eq!(fixture.extend_listing(0).select_live_span(), Span::From(0));
    // The audio stops, and does not lengthen the playlists of later viewers.
    fixture.publish_segments(&["v0"], 20);
    let span = fixture.extend_listing(0).select_live_span();
    assert_eq!(span, Span::From(256));
    for (segment_count, expected_msn) in [(0, 256), (66, 256), (1, 257), (100, 357)] {
        fixture.publish_segments(&["v0"], segment_count);
        let text = render_playlist(&fixture.extend_listing(0), span, false).unwrap();
        assert!(
            text.contains(&format!("MEDIA-SEQUENCE:{expected_msn}\n")),
            "{text}"
        );
        assert!(text.contains("URI=\"../a0/live-256.m3u8\""), "{text}");
    }
}

#[test]
fn playlist_of_a_trailing_track_keeps_its_start_when_the_track_catches_up() {
    // The audio ends before or just after the start of the video's playlist.
    for segment_count in [152, 158] {
        let mut fixture = Fixture::new(&["v0", "a0"], 7200);
        fixture.publish_segments(&["v0", "a0"], segment_count);
        fixture.publish_parts("v0", 80);
        let listing = fixture.extend_listing(0);
        let delivery = Delivery::Direct {
            base_url: String::new(),
        };
        let text = render_multivariant_playlist(&listing, listing.select_live_span(), &delivery);
        assert!(text.contains("/v0/live-256.m3u8"), "{text}");
        let start_msn = 100 + segment_count as u64 - 15;
        assert!(
            text.contains(&format!("/a0/live-{start_msn}.m3u8")),
            "{text}"
        );
        fixture.publish_parts("a0", 80);
        let request = create_request(Span::From(start_msn), false);
        let extent = fixture.extend_listing(0).find_extent(TrackId(1), request);
        assert_eq!(extent.unwrap().first_msn, start_msn);
    }
}

#[test]
fn date_is_omitted_only_if_summing_the_durations_is_exact() {
    for (part_duration_us, date_count) in [(999_500, 1), (981_333, 5)] {
        let mut fixture = Fixture::new(&["v0"], 7200);
        fixture.part_duration_us = part_duration_us;
        fixture.publish_parts("v0", 10);
        let playlist = render_playlist(&fixture.extend_listing(0), Span::From(0), false).unwrap();
        assert_eq!(playlist.matches("DATE-TIME").count(), date_count);
    }
}

#[test]
fn every_segment_after_a_discontinuity_has_a_date() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 2);
    fixture.insert_discontinuity();
    fixture.publish_parts("v0", 100);
    let playlist = render_playlist(&fixture.extend_listing(0), Span::From(136), false).unwrap();
    assert_eq!(playlist.matches("DATE-TIME").count(), 15);
}

#[test]
fn initialization_section_precedes_the_gaps_of_a_late_track() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["a0"], 5);
    fixture.publish_segments(&["v0", "a0"], 1);
    let playlist = render_playlist(&fixture.extend_listing(0), Span::From(0), false).unwrap();
    assert!(
        playlist.find("#EXT-X-MAP").unwrap() < playlist.find("#EXT-X-GAP").unwrap(),
        "{playlist}"
    );
}

#[test]
fn cold_edge_lists_each_page_of_history_as_it_arrives() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 400);
    let (stream, mut cold) = (fixture.stream(), fixture.sequencer.timeline().to_tail());
    let track = cold.get_track_mut(stream.epoch, TrackId(0)).unwrap();
    let mut listing = livetier_manifest::TrackListing::default();
    listing.extend(track, 400, &stream.definition);
    let end_msn = track.get_missing_history().unwrap().end;
    track.prepend_history(stream.tracks[0].get_history(end_msn, 64));
    assert!(listing.needs_rebuild(track, &stream.definition));
    listing.extend(track, 400, &stream.definition);
    assert!(!listing.needs_rebuild(track, &stream.definition));
}

#[test]
fn end_list_appears_only_when_every_part_is_listed() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    assert_eq!(
        render_playlist(&fixture.extend_listing(0), Span::From(0), false),
        None
    );
    fixture.publish_parts("v0", 3);
    fixture.end_stream();
    assert!(
        !render_playlist(&fixture.extend_listing(1), Span::From(0), false)
            .unwrap()
            .contains("ENDLIST")
    );
    let playlist = render_playlist(&fixture.extend_listing(0), Span::From(0), false).unwrap();
    assert!(
        playlist.ends_with("#EXTINF:1.000,\ns101.m4s\n#EXT-X-ENDLIST\n"),
        "{playlist}"
    );
}

#[test]
fn end_list_does_not_wait_for_the_parts_of_another_track() {
    let mut fixture = Fixture::new(&["v0", "v1"], 7200);
    fixture.publish_parts("v0", 2);
    fixture.extend_listing(0);
    fixture.publish_parts("v1", 2);
    fixture.end_stream();
    let playlist = render_playlist(&fixture.extend_listing(1), Span::From(0), false).unwrap();
    assert!(playlist.ends_with("#EXT-X-ENDLIST\n"), "{playlist}");
}

#[test]
fn discontinuity_sequence_survives_the_expiry_of_all_segments() {
    let mut fixture = Fixture::new(&["v0"], 20);
    fixture.publish_parts("v0", 2);
    fixture.insert_discontinuity();
    fixture.publish_parts("v0", 2);
    fixture.advance_clock(200);
    let playlist = render_playlist(&fixture.extend_listing(0), Span::From(0), false).unwrap();
    assert!(
        playlist.contains("DISCONTINUITY-SEQUENCE:1\n"),
        "{playlist}"
    );
}

#[test]
fn cold_listing_of_unlisted_segments_is_rebuilt_when_its_history_arrives() {
    let mut fixture = Fixture::new(&["v0"], 100);
    fixture.publish_parts("v0", 100);
    fixture.advance_clock(120);
    fixture.extend_listing(0);
    let tail = fixture.sequencer.timeline().to_tail();
    let listing = fixture.create_listing(tail.streams().next().unwrap());
    assert_eq!(listing.tracks[0].last_position(), None);
    assert_eq!(render_playlist(&listing, Span::Dvr, false), None);
    let stream = fixture.stream();
    assert!(listing.tracks[0].needs_rebuild(&stream.tracks[0], &stream.definition));
}

#[test]
fn idle_stream_lists_no_segment_before_it_expires_or_after_the_stream_resumes() {
    let mut fixture = Fixture::new(&["v0"], 20);
    fixture.publish_parts("v0", 4);
    fixture.extend_listing(0);
    fixture.advance_clock(30);
    for expected_count in [0, 1] {
        let playlist = render_playlist(&fixture.extend_listing(0), Span::Dvr, false).unwrap();
        assert_eq!(
            playlist.matches("#EXTINF").count(),
            expected_count,
            "{playlist}"
        );
        assert!(playlist.contains("MEDIA-SEQUENCE:102\n"), "{playlist}");
        fixture.publish_parts("v0", 2);
    }
}

#[test]
fn gap_after_an_idle_period_does_not_name_an_expired_initialization_section() {
    let mut fixture = Fixture::new(&["a0", "v0"], 20);
    fixture.publish_segments(&["a0", "v0"], 1);
    fixture.advance_clock(200);
    fixture.insert_discontinuity();
    fixture.put_init("a0", "second");
    fixture.publish_parts("v0", 2);
    fixture.insert_gaps("a0", 102);
    for expected_count in [0, 1] {
        let playlist = render_playlist(&fixture.extend_listing(0), Span::Dvr, false).unwrap();
        let map_tag = format!("#EXT-X-MAP:URI=\"i{}.mp4\"", InitId::compute(b"second"));
        assert!(playlist.contains("#EXT-X-GAP"), "{playlist}");
        for pattern in ["#EXT-X-MAP", &map_tag] {
            assert_eq!(
                playlist.matches(pattern).count(),
                expected_count,
                "{playlist}"
            );
        }
        fixture.publish_parts("a0", 2);
    }
}

#[test]
fn segment_before_gaps_keeps_its_parts_up_to_the_skip_boundary() {
    for (gap_count, expected) in [(3, true), (5, true), (6, false)] {
        let mut fixture = Fixture::new(&["a0", "v0"], 7200);
        fixture.publish_segments(&["a0", "v0"], 2);
        fixture.publish_parts("v0", 2 * gap_count);
        fixture.insert_gaps("a0", 102 + gap_count as u64);
        fixture.publish_parts("a0", 1);
        let playlist = render_playlist(&fixture.extend_listing(0), Span::From(0), true).unwrap();
        let has_part = |index| playlist.contains(&format!("URI=\"p{index}.m4s\""));
        assert_eq!([1, 2].map(has_part), [false, expected], "{playlist}");
    }
}

#[test]
fn update_of_a_two_hour_playlist_reuses_its_compressed_history() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 7300);
    let listing = fixture.extend_listing(0);
    let count_segments = |span| {
        render_playlist(&listing, span, false)
            .unwrap()
            .matches("#EXTINF")
            .count()
    };
    assert_eq!(
        [Span::From(3700), Span::Dvr].map(count_segments),
        [50, 3600]
    );
    fixture.publish_parts("v0", 2);
    let listings = [listing, fixture.extend_listing(0)];
    for (encoding, max_length) in [(Encoding::Gzip, 11_000), (Encoding::Brotli, 7000)] {
        let [before, after] = listings.each_ref().map(|listing| {
            let extent = listing.find_extent(TrackId(0), create_request(Span::Dvr, false));
            listing.get_playlist(extent.unwrap()).to_chunks(encoding)
        });
        let new_chunks =
            (after.iter()).filter(|chunk| before.iter().all(|old| old.as_ptr() != chunk.as_ptr()));
        let new_length: usize = new_chunks.map(|chunk| chunk.len()).sum();
        let length = after.concat().len();
        assert!(
            new_length < 1000 && length < max_length,
            "{encoding:?}: {new_length} of {length}"
        );
    }
}

#[test]
fn playlists_of_all_starts_compress_only_one_new_text_for_each_part() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 3600);
    let [before, after] = [(); 2].map(|()| {
        fixture.publish_parts("v0", 1);
        let listing = fixture.extend_listing(0);
        [0, 256, 512].map(|msn| {
            let extent = listing.find_extent(TrackId(0), create_request(Span::From(msn), false));
            listing
                .get_playlist(extent.unwrap())
                .to_chunks(Encoding::Brotli)
        })
    });
    // The trailer is short, and is not compressed.
    let mut new_addresses = Vec::from_iter(
        (after.iter().flatten())
            .filter(|chunk| chunk.len() > 100)
            .map(|chunk| chunk.as_ptr())
            .filter(|&address| before.iter().flatten().all(|old| old.as_ptr() != address)),
    );
    new_addresses.dedup();
    assert_eq!(new_addresses.len(), 1);
}

/// Removes each date that equals the previous one plus the durations since, without a discontinuity.
fn remove_implied_dates(playlist: &str) -> String {
    let mut next_date: Option<Timestamp> = None;
    let lines = playlist.split_inclusive('\n').filter(|line| {
        match line.trim_end().split_once(':') {
            Some(("#EXT-X-PROGRAM-DATE-TIME", text)) => {
                let date = text.parse().unwrap();
                return next_date.replace(date) != Some(date);
            }
            Some(("#EXTINF", text)) => {
                let duration: SignedDuration = text.replace(',', "s").parse().unwrap();
                next_date = Some(next_date.expect("the segment has no date") + duration);
            }
            None if *line == "#EXT-X-DISCONTINUITY\n" => next_date = None,
            _ => {}
        }
        true
    });
    lines.collect()
}

/// Replaces `EXT-X-SKIP` in `delta` by the skipped lines of `full`.
fn merge_delta(delta: &str, full: &str) -> String {
    let Some((header, rest)) = delta.split_once("#EXT-X-SKIP:SKIPPED-SEGMENTS=") else {
        return delta.to_owned();
    };
    let (count, kept) = rest.split_once('\n').unwrap();
    assert!(
        kept.matches("#EXTINF").count() >= 6,
        "the delta skips past CAN-SKIP-UNTIL"
    );
    assert!(kept.split("#EXTINF").next().unwrap().contains("DATE-TIME"));
    let skipped = full[header.len()..]
        .split_inclusive(".m4s\n")
        .take(count.parse().unwrap());
    assert_eq!(kept.contains("#EXT-X-MAP"), full.contains("#EXT-X-MAP"));
    let skipped_lines = skipped.clone().flat_map(|text| text.split_inclusive('\n'));
    let repeated_map = skipped_lines
        .filter(|line| line.starts_with("#EXT-X-MAP"))
        .last();
    let kept = repeated_map
        .and_then(|map| kept.strip_prefix(map))
        .unwrap_or(kept);
    [header].into_iter().chain(skipped).chain([kept]).collect()
}

/// Returns whether a viewer who knows `known_part_count` parts of segment 102 gets its parts, and
/// whether it gets the end tag.
fn describe_last_reload(listing: &StreamListing, known_part_count: u32) -> (bool, bool) {
    let request = PlaylistRequest {
        next_position: Some(Position {
            msn: 102,
            part: known_part_count,
        }),
        ..create_request(Span::Dvr, false)
    };
    let extent = listing.find_extent(TrackId(0), request).unwrap();
    (extent.first_msn_with_parts <= 102, extent.has_end_tag)
}

#[test]
fn end_tag_follows_the_last_part_and_has_no_part_that_outlasts_the_other_kind() {
    for video_part_count in [5, 6] {
        let mut fixture = Fixture::new(&["a0", "v0"], 7200);
        fixture.publish_parts("a0", 6);
        fixture.publish_parts("v0", video_part_count);
        fixture.end_stream();
        let listing = fixture.extend_listing(0);
        let text = render_playlist(&listing, Span::From(0), false).unwrap();
        assert_eq!(
            text.contains("#EXT-X-PART:"),
            video_part_count == 6,
            "{text}"
        );
        assert!(text.ends_with("s102.m4s\n#EXT-X-ENDLIST\n"), "{text}");
        assert_eq!(
            [0, 1, 2].map(|known_part_count| describe_last_reload(&listing, known_part_count)),
            [(true, false), (true, false), (video_part_count == 6, true)]
        );
    }
}

#[test]
fn hint_has_a_duration_only_after_a_full_open_segment() {
    for (durations_us, expected_suffix) in [
        (&[700_000, 700_000][..], "\"p2.m4s\"\n"),
        (&[700_000, 700_000, 600_000], "\"p3.m4s\",DURATION=0.700\n"),
        (&[1_000_000, 1_000_000], "\"p2.m4s\"\n"),
        (&[500_000; 4], "\"p4.m4s\"\n"),
    ] {
        let mut fixture = Fixture::new(&["v0"], 7200);
        fixture.parts_per_segment = 4;
        for &duration_us in durations_us {
            fixture.part_duration_us = duration_us;
            fixture.publish_parts("v0", 1);
        }
        let text = render_playlist(&fixture.extend_listing(0), Span::From(0), false).unwrap();
        assert!(text.ends_with(expected_suffix), "{text}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 100, ..Default::default() })]

    #[test]
    fn running_restarted_and_cold_edges_render_the_same_playlists(
        first_msn in prop::sample::select(vec![0, 100, 1 << 63]),
        window_s in prop::sample::select(vec![1, 20, 600]),
        steps in prop::collection::vec((0..12, 1..200usize, 0..3u64), 1..40),
    ) {
        let mut fixture = Fixture::new(&["v0", "v1"], window_s);
        fixture.first_msn = first_msn;
        let mut spans = vec![(Span::Dvr, 0)];
        for (action, count, withheld_count) in steps {
            match action {
                0 => fixture.insert_discontinuity(),
                1 => fixture.put_init("v0", &count.to_string()),
                2 => fixture.advance_clock(count),
                3 => fixture.publish_parts("v1", count % 8),
                4..8 => fixture.publish_parts("v0", count % 4),
                _ => ["v0", "v1"].iter().for_each(|track| fixture.publish_parts(track, count)),
            }
            let running = fixture.extend_listing(withheld_count);
            let restarted = fixture.create_listing(fixture.stream());
            let cold = fixture.create_listing(fixture.sequencer.timeline().to_tail().streams().next().unwrap());
            spans.push((running.select_live_span(), 0));
            prop_assert!(render_playlist(&cold, cold.select_live_span(), false).is_some() || running.tracks[0].last_position().is_none() || cold.tracks[0].last_position().is_none());
            let recent_index = spans.len().saturating_sub(4).max(1);
            spans.drain(1..recent_index);
            for (span, previous_msn) in &mut spans {
                let span = *span;
                if let Some(extent) = running.find_extent(TrackId(0), create_request(span, false)) {
                    prop_assert!(std::mem::replace(previous_msn, extent.first_msn) <= extent.first_msn);
                }
                let full = render_playlist(&running, span, false);
                prop_assert_eq!(&render_playlist(&restarted, span, false), &full);
                let cold_playlist = render_playlist(&cold, span, false);
                prop_assert!(cold_playlist == full || cold_playlist.is_none());
                if let Some((delta, full)) = render_playlist(&running, span, true).zip(full) {
                    prop_assert_eq!(remove_implied_dates(&merge_delta(&delta, &full)), remove_implied_dates(&full));
                }
            }
        }
    }
}
