use livetier_manifest::{
    Clip, ClipEnd, ClipError, Delivery, Span, StreamListing, TimeRange, TrackFile,
    render_multivariant_playlist,
};
use proptest::{prelude::*, test_runner::RngSeed};

use crate::{
    dash_parser::{parse_periods, render_manifest},
    fixture::{Fixture, START_DATE_US, render_playlist},
};

const DIRECT: Delivery = Delivery::Direct {
    base_url: String::new(),
};

/// Times are in seconds from the date of segment 100.
fn resolve_clip(
    listing: &StreamListing,
    start_s: f64,
    end_s: Option<f64>,
) -> Result<Clip, ClipError> {
    let convert_time = |seconds: f64| 1_800_000_000_000_000 + (seconds * 1e6) as i64;
    listing.resolve_clip(TimeRange {
        start_us: convert_time(start_s),
        end_us: end_s.map(convert_time),
    })
}

fn list_segment_names(playlist: &str) -> Vec<&str> {
    Vec::from_iter(playlist.lines().filter(|line| !line.starts_with('#')))
}

/// Returns the numbers of each representation's segments.
fn list_dash_msns(listing: &StreamListing, clip: Clip) -> Vec<Vec<u64>> {
    let periods = parse_periods(&listing.get_clip_listing(clip), false).unwrap();
    let representations = periods.iter().flat_map(|period| &period.representations);
    let list_msns = |segments: &[crate::dash_parser::Segment]| {
        Vec::from_iter(segments.iter().map(|segment| segment.msn))
    };
    Vec::from_iter(representations.map(|representation| list_msns(&representation.segments)))
}

#[test]
fn times_select_the_segments_that_overlap_them() {
    let mut fixture = Fixture::new(&["v0", "a0"], 40);
    fixture.publish_segments(&["v0", "a0"], 30);
    let listing = fixture.extend_listing(0);
    for (start_s, end_s, expected) in [
        (30.0, None, Ok("clip-115")),
        (29.9996, Some(34.0004), Ok("clip-115-117")),
        (29.9, Some(34.1), Ok("clip-114-118")),
        (-1000.0, Some(60.0), Ok("clip-110-130")),
        (59.0, Some(61.0), Ok("clip-129-t1800000061000")),
        (60.0, None, Err(ClipError::Pending)),
        (66.0, None, Err(ClipError::NoMedia)),
        (0.0, Some(20.0), Err(ClipError::NoMedia)),
    ] {
        let clip = resolve_clip(&listing, start_s, end_s);
        let expected = expected.map(|text| Clip::parse(text.as_bytes()).unwrap());
        assert_eq!(clip, expected, "{start_s} to {end_s:?}");
    }
    fixture.end_stream();
    let listing = fixture.extend_listing(0);
    assert_eq!(resolve_clip(&listing, 60.0, None), Err(ClipError::NoMedia));
    let clip = resolve_clip(&listing, 59.0, Some(61.0)).unwrap();
    assert_eq!(clip.end, ClipEnd::Msn(130));
}

#[test]
fn start_waits_for_a_track_that_trails() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 5);
    fixture.publish_parts("v0", 2);
    let result = resolve_clip(&fixture.extend_listing(0), 10.0, None);
    assert_eq!(result, Err(ClipError::Pending));
    fixture.publish_parts("a0", 1);
    let listing = fixture.extend_listing(0);
    let clip = resolve_clip(&listing, 10.0, None).unwrap();
    assert_eq!(list_dash_msns(&listing, clip), [[105], [105]]);
}

#[test]
fn clip_begins_with_its_first_video() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.publish_parts("a0", 4);
    fixture.insert_gaps("v0", 104);
    fixture.publish_segments(&["v0", "a0"], 3);
    let listing = fixture.extend_listing(0);
    for (end_s, expected) in [(12.0, "clip-104-106"), (8.0, "clip-102-104")] {
        let clip = resolve_clip(&listing, 4.0, Some(end_s)).unwrap();
        assert_eq!(clip.to_string(), expected);
    }
}

#[test]
fn outage_is_left_out_of_a_clip() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_segments(&["v0"], 5);
    fixture.insert_discontinuity();
    fixture.received_at_us += 100_000_000;
    fixture.publish_segments(&["v0"], 5);
    let listing = fixture.extend_listing(0);
    let resolve_name =
        |start_s, end_s| resolve_clip(&listing, start_s, Some(end_s)).map(|clip| clip.to_string());
    assert_eq!(resolve_name(6.0, 50.0).unwrap(), "clip-103-105");
    assert_eq!(resolve_name(50.0, 102.0).unwrap(), "clip-105-106");
    assert_eq!(resolve_name(20.0, 50.0), Err(ClipError::NoMedia));

    let clip = resolve_clip(&listing, 6.0, Some(104.0)).unwrap();
    let periods = parse_periods(&listing.get_clip_listing(clip), false).unwrap();
    let starts_s = Vec::from_iter(periods.iter().map(|period| period.start_s));
    assert_eq!(starts_s, [0.0, 4.0]);
    assert_eq!(periods[0].representations[0].time_offset_us, 6_000_000);
    assert_eq!(list_dash_msns(&listing, clip), [[103, 104], [105, 106]]);
}

#[test]
fn scheduled_clip_is_live_until_its_last_segment_is_complete() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 30);
    let clip = resolve_clip(&fixture.extend_listing(0), 56.0, Some(64.0)).unwrap();
    for has_ended in [false, false, false, true, true, true] {
        fixture.publish_parts("v0", 1);
        fixture.publish_parts("a0", 1);
        let listing = fixture.extend_listing(0);
        let playlist = render_playlist(&listing, Span::Clip(clip), false).unwrap();
        let (first_msn, offset_s) = if has_ended { (128, 0) } else { (123, 10) };
        assert!(playlist.contains(&format!("#EXT-X-MEDIA-SEQUENCE:{first_msn}\n")));
        assert!(playlist.contains(&format!("#EXT-X-START:TIME-OFFSET={offset_s}.001\n")));
        assert_eq!(playlist.ends_with("s131.m4s\n#EXT-X-ENDLIST\n"), has_ended);
        assert_eq!(playlist.contains("../a0/clip-128-t"), !has_ended);
        let manifest = render_manifest(&listing.get_clip_listing(clip), &DIRECT, false).unwrap();
        assert_eq!(manifest.contains("Duration=\"PT8.000S\""), has_ended);
        assert!(!manifest.contains("<Latency"));
        assert_eq!(
            manifest.contains(r#"<PlaybackRate min="1" max="1"/>"#),
            !has_ended
        );
    }
}

#[test]
fn live_start_over_lists_five_earlier_segments_and_starts_after_them() {
    let mut fixture = Fixture::new(&["v0"], 40);
    fixture.publish_segments(&["v0"], 10);
    let clip = resolve_clip(&fixture.extend_listing(0), 14.0, None).unwrap();
    for (segment_count, first_name, offset) in [
        (0, "s102.m4s", "10.001"),
        (15, "s105.m4s", "4.001"),
        (2, "s107.m4s", "0.001"),
    ] {
        fixture.publish_segments(&["v0"], segment_count);
        let text = render_playlist(&fixture.extend_listing(0), Span::Clip(clip), false).unwrap();
        assert_eq!(list_segment_names(&text)[0], first_name);
        assert!(text.contains(&format!("#EXT-X-START:TIME-OFFSET={offset}\n")));
    }
}

#[test]
fn clip_whose_audio_begins_late_starts_with_that_audio() {
    for (gap_count, expected_offset) in [(0, "0.001"), (2, "4.001")] {
        let mut fixture = Fixture::new(&["v0", "a0"], 7200);
        fixture.publish_segments(&["v0", "a0"], 1);
        fixture.publish_segments(&["v0"], gap_count);
        fixture.insert_gaps("a0", 101 + gap_count as u64);
        fixture.publish_segments(&["a0", "v0"], 4);
        let listing = fixture.extend_listing(0);
        let clip = resolve_clip(&listing, 2.0, Some(8.0)).unwrap();
        let text = render_playlist(&listing, Span::Clip(clip), false).unwrap();
        assert!(
            text.contains(&format!("TIME-OFFSET={expected_offset}\n")),
            "{text}"
        );
    }
}

#[test]
fn segments_before_a_start_over_belong_to_one_run() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_segments(&["v0"], 10);
    fixture.insert_discontinuity();
    fixture.publish_segments(&["v0"], 10);
    let listing = fixture.extend_listing(0);
    for (start_s, first_name, offset) in [(20.5, "s105.m4s", "10.001"), (24.5, "s110.m4s", "4.001")]
    {
        let clip = resolve_clip(&listing, start_s, None).unwrap();
        let text = render_playlist(&listing, Span::Clip(clip), false).unwrap();
        assert_eq!(list_segment_names(&text)[0], first_name);
        assert!(text.contains(&format!("#EXT-X-START:TIME-OFFSET={offset}\n")));
    }
}

#[test]
fn start_over_from_the_start_of_a_period_has_a_latency_just_below_its_age() {
    let delivery = DIRECT;
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_segments(&["v0"], 10);
    let listing = fixture.extend_listing(0);
    for (start_s, is_reload, has_latency) in
        [(0.0, false, true), (0.0, true, false), (2.5, false, false)]
    {
        let clip = listing.get_clip_listing(resolve_clip(&listing, start_s, None).unwrap());
        let options = livetier_manifest::DashOptions {
            clock_us: START_DATE_US + 20_000_000,
            ..crate::dash_parser::create_options(&delivery, is_reload)
        };
        let document = livetier_manifest::render_dash_manifest(&clip, options).unwrap();
        let text = String::from_utf8(
            document
                .to_chunks(livetier_manifest::Encoding::Identity)
                .concat(),
        )
        .unwrap();
        assert_eq!(
            text.contains(r#"<Latency target="19900"/>"#),
            has_latency,
            "{text}"
        );
    }
}

#[test]
fn clip_has_the_segment_in_which_one_rendition_stopped() {
    let mut fixture = Fixture::new(&["v0", "v1"], 7200);
    fixture.publish_segments(&["v0", "v1"], 4);
    fixture.publish_parts("v0", 1);
    fixture.publish_parts("v1", 6);
    for _ in ["before the padding", "after it"] {
        let listing = fixture.extend_listing(0);
        for (start_s, expected) in [(9.5, "clip-104-105"), (3.0, "clip-101-105")] {
            let clip = resolve_clip(&listing, start_s, Some(9.9)).unwrap();
            assert_eq!(clip.to_string(), expected);
        }
        fixture.insert_gaps("v0", 107);
    }
}

#[test]
fn range_of_a_stream_whose_media_has_expired_has_no_media() {
    let mut fixture = Fixture::new(&["v0"], 20);
    let result = resolve_clip(&fixture.extend_listing(0), 0.0, Some(4.0));
    assert_eq!(result, Err(ClipError::Pending));
    fixture.publish_segments(&["v0"], 5);
    fixture.advance_clock(300);
    let result = resolve_clip(&fixture.extend_listing(0), 0.0, Some(4.0));
    assert_eq!(result, Err(ClipError::NoMedia));
}

#[test]
fn buffer_depth_covers_the_oldest_segment_after_an_outage() {
    let mut fixture = Fixture::new(&["v0"], 60);
    fixture.publish_segments(&["v0"], 10);
    fixture.insert_discontinuity();
    fixture.received_at_us += 100_000_000;
    fixture.publish_segments(&["v0"], 5);
    let listing = fixture.extend_listing(0);
    let read_depth_s = |listing: &StreamListing| -> f64 {
        let text = render_manifest(listing, &DIRECT, false).unwrap();
        let (_, rest) = text.split_once("timeShiftBufferDepth=\"PT").unwrap();
        rest.split_once('S').unwrap().0.parse().unwrap()
    };
    // The first segment begins 110 s before the live edge.
    assert!((107.0..=110.0).contains(&read_depth_s(&listing)));
    let clip = resolve_clip(&listing, 0.0, None).unwrap();
    assert!(read_depth_s(&listing.get_clip_listing(clip)) >= 120.0);
}

#[test]
fn clip_offers_only_tracks_with_media_in_it() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 10);
    fixture.add_track("v1");
    fixture.publish_segments(&["v0", "a0", "v1"], 10);
    let listing = fixture.extend_listing(0);
    for (end_s, has_added_track) in [(10.0, false), (30.0, true)] {
        let span = Span::Clip(resolve_clip(&listing, 0.0, Some(end_s)).unwrap());
        let text = render_multivariant_playlist(&listing, span, &DIRECT);
        assert!(text.contains("/v0/clip-100-") && text.contains("/a0/clip-100-"));
        assert_eq!(text.contains("/v1/"), has_added_track);
    }
}

#[test]
fn live_start_over_leaves_out_a_dead_rendition_if_another_has_all_its_segments() {
    for (end_s, has_hole, is_offered) in [
        (None, false, false),
        (None, true, true),
        (Some(18.0), false, true),
    ] {
        let mut fixture = Fixture::new(&["v0", "v1"], 7200);
        fixture.publish_segments(&["v0", "v1"], 2);
        fixture.publish_segments(&["v1"], 1);
        match has_hole {
            true => fixture.insert_gaps("v0", 103),
            false => fixture.publish_segments(&["v0"], 1),
        }
        fixture.publish_segments(&["v0"], 7);
        fixture.insert_gaps("v1", 110);
        let listing = fixture.extend_listing(0);
        let span = Span::Clip(resolve_clip(&listing, 0.0, end_s).unwrap());
        let text = render_multivariant_playlist(&listing, span, &DIRECT);
        assert!(
            text.contains("/v0/") && text.contains("/v1/") == is_offered,
            "{text}"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 8, ..Default::default() })]

    /// The window has segments 200 to 899, in blocks whose text the playlists share.
    #[test]
    fn any_clip_is_a_slice_of_the_whole_window(limits in prop::collection::vec((0..1000u64, 1..800u64), 20)) {
        let mut fixture = Fixture::new(&["v0"], 1400);
        fixture.publish_parts("v0", 1600);
        let listing = fixture.extend_listing(0);
        for (first_msn, count) in limits {
            let clip = Clip { first_msn, end: ClipEnd::Msn(first_msn + count) };
            let file = TrackFile::Playlist(Span::Clip(clip));
            prop_assert_eq!(TrackFile::parse(file.to_string().as_bytes()), Some(file));
            let Some(playlist) = render_playlist(&listing, Span::Clip(clip), false) else {
                prop_assert!(first_msn >= 900);
                continue;
            };
            let msns = Vec::from_iter(first_msn.max(200)..(first_msn + count).min(900));
            let expected = Vec::from_iter(msns.iter().map(|msn| format!("s{msn}.m4s")));
            prop_assert_eq!(list_segment_names(&playlist), expected);
            prop_assert_eq!(playlist.contains("#EXT-X-ENDLIST"), first_msn + count <= 900);
            if !msns.is_empty() {
                prop_assert_eq!(list_dash_msns(&listing, clip), [msns]);
            }
        }
        let cold_listing = fixture.create_listing(fixture.stream());
        prop_assert_eq!(render_playlist(&listing, Span::Dvr, false), render_playlist(&cold_listing, Span::Dvr, false));
    }
}

#[test]
fn listing_retains_a_bounded_number_of_clip_manifests() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 2);
    let listing = fixture.extend_listing(0);
    let create_reference = |first_msn| {
        let end = ClipEnd::Open;
        std::sync::Arc::downgrade(&listing.get_clip_listing(Clip { first_msn, end }))
    };
    let references = Vec::from_iter((0..1000).map(create_reference));
    let retained_count = references.iter().filter_map(|weak| weak.upgrade()).count();
    assert!((1..=32).contains(&retained_count), "{retained_count}");
}
