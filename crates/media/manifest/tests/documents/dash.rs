use livetier_manifest::{
    Clip, ClipEnd, Delivery, DurationRequest, MediaFile, Pathway, StreamListing,
    needs_several_periods,
};
use proptest::{prelude::*, test_runner::RngSeed};

use crate::{
    dash_parser::{
        Period, Segment, parse_periods, render_chunks, render_manifest, render_with_duration,
    },
    fixture::Fixture,
};

fn list_periods(fixture: &mut Fixture, is_reload: bool) -> Vec<Period> {
    parse_periods(&fixture.extend_listing(0), is_reload).unwrap()
}

/// Returns each period as `id@start track:first_number+count ...`, with the start in seconds modulo 1000.
fn summarize_periods(periods: &[Period]) -> Vec<String> {
    let summaries = periods.iter().map(|period| {
        let tracks = period.representations.iter().map(|track| {
            format!(
                " {}:{}+{}",
                track.id,
                track.segments[0].msn,
                track.segments.len()
            )
        });
        format!(
            "{}@{}{}",
            period.id,
            period.start_s % 1000.0,
            tracks.collect::<String>()
        )
    });
    summaries.collect()
}

#[test]
fn irregular_segments_have_their_exact_times() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    for part_duration_us in [992_000, 362_667, 1_000_000] {
        fixture.part_duration_us = part_duration_us;
        fixture.publish_parts("v0", 2);
    }
    fixture.publish_parts("v0", 1);
    let periods = list_periods(&mut fixture, false);
    let segments = periods[0].representations[0].segments.iter();
    assert_eq!(
        Vec::from_iter(segments.map(|segment| (segment.time_us, segment.duration_us))),
        [
            (0, 1_984_000),
            (1_984_000, 725_334),
            (2_709_334, 2_000_000),
            (4_709_334, 2_000_000)
        ]
    );
}

#[test]
fn period_keeps_its_timing_while_the_window_moves() {
    let mut fixture = Fixture::new(&["v0"], 20);
    for (part_count, expected) in [(1, "0-100@0 v0:100+1"), (500, "0-100@0 v0:340+11")] {
        fixture.publish_parts("v0", part_count);
        let periods = list_periods(&mut fixture, false);
        assert_eq!(summarize_periods(&periods), [expected]);
        assert_eq!(periods[0].representations[0].time_offset_us, 0);
    }
    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    let text = render_manifest(&fixture.extend_listing(0), &delivery, false).unwrap();
    for expected in [
        r#"<Period id="0000000000000001-0-100" start="PT1800000000.000S">"#,
        r#"availabilityTimeOffset="1.500" availabilityTimeComplete="false""#,
        r#"<Latency referenceId="1" target="4500" min="3000" max="40000"/>"#,
        "<Location>manifest.mpd?a&amp;b</Location>",
    ] {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
}

#[test]
fn later_period_keeps_its_attributes_when_it_becomes_the_oldest() {
    let mut fixture = Fixture::new(&["v0"], 20);
    fixture.publish_parts("v0", 10);
    fixture.insert_discontinuity();
    for part_count in [2, 100] {
        fixture.publish_parts("v0", part_count);
        fixture.advance_clock(24);
        let last = list_periods(&mut fixture, false).pop().unwrap();
        assert_eq!((&*last.id, last.start_s), ("1-105", 1_800_000_010.0));
    }
    assert_eq!(fixture.stream().tracks[0].period_starts().len(), 1);
}

#[test]
fn ended_stream_is_static_for_new_players_and_keeps_its_timing_for_others() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 3);
    fixture.insert_discontinuity();
    fixture.publish_parts("v0", 2);
    let live_periods = list_periods(&mut fixture, false);
    assert_eq!(live_periods[0].duration_s, Some(3.0));
    fixture.end_stream();
    assert_eq!(list_periods(&mut fixture, true), live_periods);
    let periods = list_periods(&mut fixture, false);
    assert_eq!(
        summarize_periods(&periods),
        ["0-100@0 v0:100+2", "1-102@3 v0:102+1"]
    );
    assert_eq!(periods[0].start_s, 0.0);
    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    let reloaded_text = render_manifest(&fixture.extend_listing(0), &delivery, true).unwrap();
    assert!(
        reloaded_text.contains(r#"type="static""#),
        "{reloaded_text}"
    );
    let text = render_manifest(&fixture.extend_listing(0), &delivery, false).unwrap();
    assert!(
        text.contains(r#"type="static" mediaPresentationDuration="PT5.000S">"#),
        "{text}"
    );
}

#[test]
fn only_a_viewer_who_requests_the_duration_gets_one_that_both_audio_and_video_reach() {
    // A larger difference is media that a viewer would miss.
    for (tracks, shorter_part_us, expected_s) in [
        (["a0", "v0"], 992_000, 1.984),
        (["v0", "a0"], 992_000, 1.984),
        (["v0", "a0"], 800_000, 2.0),
    ] {
        let mut fixture = Fixture::new(&["v0", "a0"], 7200);
        fixture.publish_parts(tracks[0], 2);
        fixture.part_duration_us = shorter_part_us;
        fixture.publish_parts(tracks[1], 2);
        fixture.end_stream();
        let delivery = Delivery::Direct {
            base_url: String::new(),
        };
        for (duration, expected_s) in [
            (DurationRequest::None, 2.0),
            (DurationRequest::First, expected_s),
            (DurationRequest::Repeated, expected_s),
        ] {
            let listing = fixture.extend_listing(0);
            let text = render_with_duration(&listing, &delivery, true, duration).unwrap();
            let end_s = list_periods(&mut fixture, true)[0].start_s + expected_s;
            let expected = format!("mediaPresentationDuration=\"PT{end_s:.3}S\"");
            assert!(text.contains(&expected), "{expected}: {text}");
        }
    }
}

#[test]
fn new_initialization_section_of_any_track_begins_a_period() {
    let mut fixture = Fixture::new(&["v0", "v1"], 7200);
    fixture.publish_segments(&["v0", "v1"], 3);
    fixture.put_init("v1", "second");
    fixture.publish_segments(&["v0", "v1"], 1);
    assert_eq!(
        summarize_periods(&list_periods(&mut fixture, false)),
        ["0-100@0 v0:100+3 v1:100+3", "0-103@6 v0:103+1 v1:103+1"]
    );
}

#[test]
fn silent_first_track_does_not_hide_the_others() {
    let mut fixture = Fixture::new(&["v0", "v1"], 7200);
    for (segment_count, expected) in [(2, "0-100@0 v1:100+2"), (4, "0-100@0 v1:100+6")] {
        fixture.publish_segments(&["v1"], segment_count);
        assert_eq!(
            summarize_periods(&list_periods(&mut fixture, false)),
            [expected]
        );
    }
    fixture.end_stream();
    assert_eq!(
        summarize_periods(&list_periods(&mut fixture, false)),
        ["0-100@0 v1:100+6"]
    );
}

#[test]
fn dead_track_leaves_its_period_only_if_players_can_take_another() {
    for (running, expected, expected_duration_s) in [
        (
            ["v0", "a0"],
            &[
                "0-100@0 v0:100+1 v1:100+1 a0:100+1",
                "0-101@2 v0:101+4 a0:101+4",
            ][..],
            2.0,
        ),
        (["v0", "v1"], &["0-100@0 v0:100+5 v1:100+5 a0:100+1"], 2.25),
    ] {
        let mut fixture = Fixture::new(&["v0", "v1", "a0"], 7200);
        fixture.publish_segments(&["v0", "v1", "a0"], 1);
        fixture.publish_segments(&running, 4);
        fixture.publish_segments(&["v0", "v1", "a0"], 1);
        let periods = list_periods(&mut fixture, false);
        assert_eq!(periods[0].duration_s, Some(expected_duration_s));
        assert_eq!(
            summarize_periods(&periods),
            [expected, &["0-105@10 v0:105+1 v1:105+1 a0:105+1"]].concat()
        );
    }
}

/// Publishes segment `msn`, of which `a0` has only the second half. `a0` has gaps before it.
fn rejoin_audio(fixture: &mut Fixture, other_tracks: &[&str], msn: u64, is_audio_first: bool) {
    fixture.insert_gaps("a0", msn);
    for is_audio in [is_audio_first, !is_audio_first] {
        if is_audio {
            (fixture.decode_offset_us, fixture.parts_per_segment) = (1_000_000, 1);
            fixture.publish_parts("a0", 1);
            (fixture.decode_offset_us, fixture.parts_per_segment) = (0, 2);
        } else {
            fixture.publish_segments(other_tracks, 1);
        }
    }
}

#[test]
fn period_of_audio_that_rejoins_inside_a_segment_starts_with_the_video() {
    for is_audio_first in [false, true] {
        let mut fixture = Fixture::new(&["v0", "a0", "a1"], 20);
        fixture.publish_segments(&["v0", "a0", "a1"], 3);
        fixture.publish_segments(&["v0", "a1"], 1);
        rejoin_audio(&mut fixture, &["v0", "a1"], 104, is_audio_first);
        let periods = list_periods(&mut fixture, true);
        assert_eq!(periods[1].representations[1].segments[0].time_us, 9_000_000);
        // The second count lets the period's first segment expire.
        for segment_count in [0, 60] {
            fixture.publish_segments(&["v0", "a0", "a1"], segment_count);
            let period = list_periods(&mut fixture, true).pop().unwrap();
            assert_eq!((&*period.id, period.start_s), ("0-104", 1_800_000_008.0));
            assert_eq!(period.representations[0].time_offset_us, 8_000_000);
        }
    }
}

#[test]
fn period_of_rejoined_audio_is_listed_only_with_its_final_start() {
    let mut fixture = Fixture::new(&["v0", "a0", "a1"], 7200);
    fixture.publish_segments(&["v0", "a0", "a1"], 3);
    fixture.publish_segments(&["v0", "a1"], 1);
    rejoin_audio(&mut fixture, &["a1"], 104, true);
    fixture.publish_parts("a0", 1);
    let earlier = fixture.extend_listing(0);
    assert_eq!(parse_periods(&earlier, true).unwrap().len(), 1);

    // An edge extends only the listing of the track that has grown.
    fixture.publish_parts("v0", 1);
    let mut tracks = earlier.tracks.clone();
    tracks[0] = fixture.extend_listing(0).tracks[0].clone();
    let periods = parse_periods(&StreamListing::new(fixture.stream(), tracks), true).unwrap();
    assert_eq!(periods[1].start_s, 1_800_000_008.0);
    assert_eq!(periods, list_periods(&mut fixture, true));
}

#[test]
fn period_does_not_move_when_its_video_follows_its_audio() {
    for case in ["start", "discontinuity", "gap"] {
        let names = ["v0", "v1", "a0", "a1"];
        let mut fixture = Fixture::new(&names, 7200);
        match case {
            "discontinuity" => {
                fixture.publish_segments(&names, 2);
                fixture.insert_discontinuity();
            }
            "gap" => {
                fixture.publish_segments(&names, 1);
                fixture.publish_segments(&["v0", "v1", "a1"], 1);
                fixture.insert_gaps("a0", 102);
                fixture.publish_parts("a1", 4);
            }
            _ => {}
        }
        // `a0` has only the second half of its first segment.
        (fixture.decode_offset_us, fixture.parts_per_segment) = (1_000_000, 1);
        fixture.publish_parts("a0", 2);
        (fixture.decode_offset_us, fixture.parts_per_segment) = (0, 2);
        if case == "gap" {
            fixture.insert_gaps("v1", 104);
        }
        let list_timings = |fixture: &mut Fixture| {
            let periods = parse_periods(&fixture.extend_listing(0), true).unwrap_or_default();
            Vec::from_iter(periods.into_iter().map(|period| {
                (
                    period.id,
                    period.start_s,
                    period.representations[0].time_offset_us,
                )
            }))
        };
        let before = list_timings(&mut fixture);
        fixture.publish_parts("v0", 4);
        let after = list_timings(&mut fixture);
        assert_eq!(after.len(), 1 + usize::from(case != "start"), "{case}");
        assert!(after.starts_with(&before), "{case}: {before:?} {after:?}");
    }
}

#[test]
fn period_whose_video_begins_with_a_gap_is_listed_only_with_its_video() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.insert_discontinuity();
    fixture.publish_parts("a0", 3);
    fixture.insert_gaps("v0", 103);
    assert_eq!(list_periods(&mut fixture, true).len(), 1);
    let version = livetier_manifest::get_dash_version(&fixture.extend_listing(0));
    fixture.publish_parts("v0", 1);
    assert_eq!(
        summarize_periods(&list_periods(&mut fixture, true))[1],
        "1-102@4 v0:103+1 a0:102+2"
    );
    assert!(livetier_manifest::get_dash_version(&fixture.extend_listing(0)) > version);
}

#[test]
fn audio_is_listed_once_the_video_has_gaps() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["a0"], 6);
    assert_eq!(
        summarize_periods(&list_periods(&mut fixture, false)),
        ["0-100@0 a0:100+6"]
    );
}

#[test]
fn idle_stream_keeps_its_period_and_its_version_when_all_media_has_expired() {
    let mut fixture = Fixture::new(&["v0", "a0"], 20);
    assert_eq!(parse_periods(&fixture.extend_listing(0), false), None);
    fixture.publish_segments(&["v0", "a0"], 2);
    let version = livetier_manifest::get_dash_version(&fixture.extend_listing(0));
    for _ in 0..10 {
        fixture.advance_clock(30);
        assert_eq!(
            summarize_periods(&list_periods(&mut fixture, true)),
            ["0-100@0"]
        );
        assert_eq!(
            livetier_manifest::get_dash_version(&fixture.extend_listing(0)),
            version
        );
    }
}

#[test]
fn restart_between_the_first_parts_of_two_tracks_lists_only_the_begun_segment() {
    for (begun_track, expected) in [
        ("v0", "0-100@0 v0:100+3 a0:100+2"),
        ("a0", "0-100@0 v0:100+2 a0:100+3"),
    ] {
        let mut fixture = Fixture::new(&["v0", "a0"], 7200);
        fixture.publish_segments(&["v0", "a0"], 2);
        fixture.publish_parts(begun_track, 1);
        fixture.insert_discontinuity();
        fixture.received_at_us += 6_000_000;
        fixture.publish_segments(&["v0", "a0"], 1);
        let periods = list_periods(&mut fixture, true);
        assert_eq!(
            summarize_periods(&periods),
            [expected, "1-103@6 v0:103+1 a0:103+1"]
        );
        assert_eq!(periods[0].duration_s, Some(4.25));
    }
}

#[test]
fn outage_of_the_only_audio_lasts_until_it_rejoins() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.publish_segments(&["v0"], 1);
    rejoin_audio(&mut fixture, &["v0"], 103, false);
    let text = render_direct_reload(&mut fixture);
    assert_eq!(text.matches(r#"forecast" t="#).count(), 2, "{text}");
}

#[test]
fn media_time_without_decode_times_survives_expiry_and_the_end() {
    for has_second_period in [false, true] {
        let mut fixture = Fixture::new(&["v0"], 20);
        fixture.has_decode_times = false;
        fixture.publish_segments(&["v0"], 3);
        if has_second_period {
            fixture.put_init("v0", "second");
        }
        fixture.publish_segments(&["v0"], 27);
        fixture.end_stream();
        for is_reload in [true, false] {
            let periods = list_periods(&mut fixture, is_reload);
            let last = *periods[0].representations[0].segments.last().unwrap();
            assert_eq!((last.msn, last.time_us), (129, 58_000_000));
        }
        assert_eq!(
            list_periods(&mut fixture, false)[0].representations[0].time_offset_us,
            40_000_000
        );
    }
}

#[test]
fn track_added_after_expiry_preserves_media_times_without_decode_times() {
    for earlier_segment_count in [0, 2] {
        let mut fixture = Fixture::new(&["v0", "a0"], 20);
        fixture.has_decode_times = false;
        fixture.publish_segments(&["v0", "a0"], earlier_segment_count);
        fixture.insert_discontinuity();
        fixture.publish_segments(&["v0", "a0"], 60);
        let discontinuity_msn = 100 + earlier_segment_count as u64;
        assert!(fixture.stream().tracks[0].first_msn() > Some(discontinuity_msn));
        fixture.add_track("v1");
        for _ in 0..60 {
            fixture.publish_segments(&["v0", "a0", "v1"], 1);
            let periods = list_periods(&mut fixture, true);
            assert_eq!(periods.last().unwrap().representations.len(), 3);
            for track in periods.iter().flat_map(|period| &period.representations) {
                let first = track.segments[0];
                assert_eq!(first.time_us, (first.msn - discontinuity_msn) * 2_000_000);
            }
        }
    }
}

#[test]
fn steered_manifest_has_a_location_and_a_priority_for_each_pathway_in_the_order_of_the_schema() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 1);
    let pathways = ["a", "b"].map(|id| Pathway {
        id: id.into(),
        base_url: format!("https://{id}/"),
    });
    let delivery = Delivery::Steered {
        server_uri: "https://b/steering.json".into(),
        pathways: pathways.into(),
    };
    let text = render_manifest(&fixture.extend_listing(0), &delivery, false).unwrap();
    let document = roxmltree::Document::parse(&text).unwrap();
    let elements = document
        .root_element()
        .children()
        .filter(|node| node.is_element());
    assert_eq!(
        Vec::from_iter(elements.map(|node| node.tag_name().name())).join(" "),
        "BaseURL BaseURL BaseURL Location Location ServiceDescription Period UTCTiming UTCTiming ContentSteering"
    );
    let priorities = document.descendants().filter_map(|node| {
        let priority = node.attribute(("urn:dvb:dash:dash-extensions:2014-1", "priority"))?;
        Some(format!("{priority} {}", node.text()?))
    });
    assert_eq!(
        Vec::from_iter(priorities),
        ["1 https://a/", "2 https://b/", "3 https://a/"]
    );
}

fn render_direct_reload(fixture: &mut Fixture) -> String {
    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    render_manifest(&fixture.extend_listing(0), &delivery, true).unwrap()
}

#[test]
fn manifest_after_a_gap_has_a_service_location_that_did_not_predict_it() {
    let direct = Delivery::Direct {
        base_url: String::new(),
    };
    let steered = Delivery::Steered {
        server_uri: "https://a/steering.json".into(),
        pathways: vec![Pathway {
            id: "a".into(),
            base_url: "https://a/".into(),
        }],
    };
    for (delivery, expected_url) in [(direct, "./"), (steered, "https://a/")] {
        let mut fixture = Fixture::new(&["v0", "a0"], 7200);
        let [before, after] = [&["v0", "a0"][..], &["v0"]].map(|tracks| {
            fixture.publish_segments(tracks, 4);
            let text = render_manifest(&fixture.extend_listing(0), &delivery, true).unwrap();
            let document = roxmltree::Document::parse(&text).unwrap();
            let last = document
                .descendants()
                .rfind(|node| node.has_tag_name("BaseURL"))
                .unwrap();
            assert_eq!(last.text(), Some(expected_url));
            last.attribute("serviceLocation").map(str::to_owned)
        });
        assert_ne!(before, after);
    }
}

#[test]
fn declared_gap_is_not_predicted() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.publish_parts("v0", 1);
    let predicts_audio =
        |text: String| text.split_once(r#"id="a0""#).unwrap().1.contains("<next:S");
    assert!(predicts_audio(render_direct_reload(&mut fixture)));
    fixture.insert_discontinuity();
    assert!(
        fixture.stream().tracks[1]
            .get_segment(102)
            .unwrap()
            .is_gap()
    );
    assert!(!predicts_audio(render_direct_reload(&mut fixture)));
}

#[test]
fn period_before_an_outage_cannot_be_buffered_to_its_end() {
    for (outage_s, expected_durations_s, expected_unreachable_count) in [
        (1, [Some(4.0), None], 0),
        (10, [Some(4.25), None], 2),
        (24, [Some(4.25), None], 2),
        (45, [Some(4.0), None], 0),
    ] {
        let mut fixture = Fixture::new(&["v0", "a0"], 7200);
        fixture.publish_segments(&["v0", "a0"], 2);
        fixture.insert_discontinuity();
        fixture.received_at_us += (4 + outage_s) * 1_000_000;
        fixture.publish_segments(&["v0", "a0"], 1);
        let periods = list_periods(&mut fixture, true);
        assert_eq!(
            Vec::from_iter(periods.iter().map(|period| period.duration_s)),
            expected_durations_s
        );
        let text = render_direct_reload(&mut fixture);
        assert_eq!(
            text.matches(r#"forecast" t="49250000""#).count(),
            expected_unreachable_count,
            "{text}"
        );
        fixture.end_stream();
        assert!(!render_direct_reload(&mut fixture).contains("<next:S"));
        assert_eq!(list_periods(&mut fixture, true)[1].duration_s, None);
    }
}

#[test]
fn cold_edge_renders_the_whole_window_or_nothing() {
    let parse_from_tail = |fixture: &Fixture| {
        let tail = fixture.sequencer.timeline().to_tail();
        parse_periods(&fixture.create_listing(tail.streams().next()?), false)
    };
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 10);
    let expected = list_periods(&mut fixture, false);
    assert_eq!(parse_from_tail(&fixture), Some(expected));
    fixture.insert_discontinuity();
    fixture.publish_parts("v0", 100);
    fixture.extend_listing(0);
    assert_eq!(parse_from_tail(&fixture), None);
    fixture.end_stream();
    assert_eq!(parse_from_tail(&fixture), None);
}

#[test]
fn version_does_not_fall_while_a_track_catches_up() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_parts("v0", 5);
    let versions = [2; 3].map(|part_count| {
        fixture.publish_parts("a0", part_count);
        livetier_manifest::get_dash_version(&fixture.extend_listing(0))
    });
    assert!(versions.is_sorted(), "{versions:?}");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 200, ..Default::default() })]

    #[test]
    fn manifest_addresses_exactly_the_published_media_and_never_moves_it(
        window_s in prop::sample::select(vec![12, 40, 7200]),
        steps in prop::collection::vec((0..8, 0..3usize, 1..9usize), 1..30),
    ) {
        let names = ["v0", "v1", "a0"];
        let mut fixture = Fixture::new(&names, window_s);
        fixture.publish_segments(&names, 1);
        let mut previous = list_periods(&mut fixture, true);
        for (action, index, count) in steps {
            fixture.part_duration_us = 1_000_000 - 70_000 * count as u32;
            match action {
                0 => {
                    fixture.publish_parts(names[index], count % 4);
                    fixture.insert_discontinuity();
                }
                1 => fixture.put_init(names[index], &count.to_string()),
                2 => fixture.advance_clock(2 * count),
                3..6 => fixture.publish_segments(&[names[(index + 1) % 3], names[(index + 2) % 3]], 3 + count),
                _ => {}
            }
            fixture.publish_segments(&names, count);
            let periods = list_periods(&mut fixture, true);
            let stream = fixture.stream();
            for (name, track) in names.iter().zip(&stream.tracks) {
                let media = track.get_window(stream.definition.window_us()).filter(|segment| !segment.is_gap());
                let expected = media.map(|segment| {
                    let (header, duration_us) = (segment.header, segment.duration_us.into());
                    let init_file = MediaFile::Init(header.init.unwrap()).to_string();
                    (init_file, Segment { msn: header.msn, time_us: header.decode_time_us.unwrap(), duration_us })
                });
                let actual = (periods.iter().flat_map(|period| &period.representations))
                    .filter(|track| track.id == *name)
                    .flat_map(|track| track.segments.iter().map(|&segment| (track.init_file.clone(), segment)));
                prop_assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
            }
            let get_timing = |period: &Period| (period.id.clone(), period.start_s, period.representations[0].time_offset_us);
            let previous_end_s = previous.last().unwrap().start_s;
            for period in periods.iter().filter(|period| period.start_s <= previous_end_s) {
                prop_assert!(previous.iter().any(|earlier| get_timing(earlier) == get_timing(period)), "{period:?} has moved");
            }
            previous = periods;
        }
    }
}

#[test]
fn oldest_period_keeps_its_only_audio_track_when_the_window_starts_in_its_gaps() {
    let mut fixture = Fixture::new(&["v0", "a0"], 40);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.publish_segments(&["v0"], 6);
    fixture.insert_gaps("a0", 108);
    let list_track_counts = |fixture: &mut Fixture| {
        let periods = list_periods(fixture, false);
        Vec::from_iter(periods.iter().map(|period| period.representations.len()))
    };
    for _ in 0..16 {
        fixture.publish_segments(&["v0", "a0"], 1);
        assert_eq!(list_track_counts(&mut fixture), [2, 2]);
    }
    let clip = livetier_manifest::Clip::parse(b"clip-105-110").unwrap();
    let listing = fixture.extend_listing(0).get_clip_listing(clip);
    let periods = parse_periods(&listing, false).unwrap();
    assert_eq!(summarize_periods(&periods), ["0-108@0 v0:108+2 a0:108+2"]);
}

#[test]
fn kind_that_returns_just_after_the_other_joins_its_period() {
    for [early, late] in [["a0", "v0"], ["v0", "a0"]] {
        let mut fixture = Fixture::new(&["v0", "a0"], 7200);
        fixture.publish_segments(&["v0", "a0"], 2);
        fixture.publish_segments(&[late], 1);
        fixture.insert_gaps(early, 103);
        fixture.publish_segments(&[early], 1);
        fixture.insert_gaps(late, 104);
        assert_eq!(list_periods(&mut fixture, true).len(), 1);
        fixture.publish_segments(&["v0", "a0"], 2);
        let periods = list_periods(&mut fixture, true);
        let track_counts = periods.iter().map(|period| period.representations.len());
        assert_eq!(
            Vec::from_iter(track_counts),
            [2, 2],
            "{:?}",
            summarize_periods(&periods)
        );
    }
}

#[test]
fn clips_and_versions_share_the_text_of_long_timelines() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    let mut expected = Vec::new();
    let mut chunk_lists = Vec::new();
    for (end_msn, first_msn) in [(1700, 100), (1701, 300), (2049, 512)] {
        for msn in 100 + expected.len() as u64..end_msn {
            fixture.part_duration_us = 990_000 + 2000 * (msn as u32 % 3);
            expected.push(Segment {
                msn,
                time_us: fixture.stream().tracks[0].end_us(),
                duration_us: 2 * u64::from(fixture.part_duration_us),
            });
            fixture.publish_parts("v0", 2);
        }
        let end = ClipEnd::Open;
        let listing = (fixture.extend_listing(0)).get_clip_listing(Clip { first_msn, end });
        let periods = parse_periods(&listing, true).unwrap();
        let segments = &periods[0].representations[0].segments;
        assert!(*segments == expected[first_msn as usize - 100..]);
        let delivery = Delivery::Direct {
            base_url: String::new(),
        };
        chunk_lists.push(render_chunks(&listing, &delivery, true, DurationRequest::None).unwrap());
    }
    for chunks in &chunk_lists[1..] {
        let shared = (chunks.iter().zip(&chunk_lists[0]))
            .filter(|(chunk, first)| chunk.as_ptr() == first.as_ptr());
        assert_eq!(shared.count(), 2);
    }
}

#[test]
fn period_without_audio_gets_a_placeholder_once_the_audio_has_returned() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.insert_discontinuity();
    fixture.publish_segments(&["v0"], 6);
    fixture.insert_gaps("a0", 108);
    let list_segment_counts = |listing: &StreamListing| {
        let periods = parse_periods(listing, false).unwrap().into_iter();
        Vec::from_iter(periods.map(|period| {
            Vec::from_iter((period.representations.iter()).map(|track| track.segments.len()))
        }))
    };
    assert_eq!(
        list_segment_counts(&fixture.extend_listing(0)),
        [&[2, 2][..], &[6]]
    );
    fixture.insert_discontinuity();
    fixture.publish_segments(&["v0", "a0"], 2);
    let listing = fixture.extend_listing(0);
    assert_eq!(list_segment_counts(&listing), [[2, 2], [6, 0], [2, 2]]);
    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    let text = render_manifest(&listing, &delivery, false).unwrap();
    assert_eq!(text.matches("urn:livetier:placeholder").count(), 1);
    let clip = listing.get_clip_listing(Clip::parse(b"clip-104-110").unwrap());
    assert_eq!(list_segment_counts(&clip), [&[4][..], &[2, 2]]);
}

#[test]
fn clip_that_begins_or_ends_in_gaps_of_the_audio_needs_several_periods() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.publish_segments(&["v0"], 6);
    fixture.insert_gaps("a0", 108);
    fixture.publish_segments(&["v0", "a0"], 4);
    let listing = fixture.extend_listing(0);
    for (name, expected) in [
        ("clip-100-105", true),
        ("clip-105-110", true),
        ("clip-108-111", false),
    ] {
        let clip = listing.get_clip_listing(Clip::parse(name.as_bytes()).unwrap());
        assert_eq!(needs_several_periods(&clip), Some(expected), "{name}");
    }
}

#[test]
fn period_of_an_added_rendition_does_not_wait_for_a_dead_track() {
    let mut fixture = Fixture::new(&["v0", "a0", "a1"], 7200);
    fixture.publish_segments(&["v0", "a0", "a1"], 2);
    fixture.publish_segments(&["v0", "a0"], 6);
    fixture.insert_gaps("a1", 108);
    fixture.add_track("v1");
    for track in ["v0", "a0", "v1"] {
        fixture.publish_parts(track, 1);
    }
    let summaries = summarize_periods(&list_periods(&mut fixture, true));
    assert_eq!(
        summaries.last().unwrap(),
        "0-108@16 v0:108+1 v1:108+1 a0:108+1"
    );
}
