//! Keys and timed events in playlists, deltas and DASH manifests.

use livetier_manifest::{
    DashOptions, Delivery, DurationRequest, Encoding, Span, StreamListing, render_dash_manifest,
};
use livetier_sequencer::{Command, EventRequest};
use livetier_timeline::{EventContent, Scte35Message, SpliceSignal};

use crate::fixture::{Fixture, render_playlist};

const CBCS: &[u8] = include_bytes!("../../../cmaf/tests/clips/h264-cbcs.mp4");
const CENC: &[u8] = include_bytes!("../../../cmaf/tests/clips/hevc-cenc.mp4");

impl Fixture {
    fn put_encrypted_init(&mut self, track: &str, file: &'static [u8]) {
        self.apply_command(Command::PutInit {
            stream: self.stream().name.to_string(),
            track: track.into(),
            writer: String::new(),
            bytes: file.into(),
        });
    }

    /// Adds an event at the end of the media.
    fn add_event(&mut self, id: &str, duration_s: Option<u64>, signal: SpliceSignal) {
        let section = vec![0xfc, 0x0a].into();
        let request = EventRequest {
            id: id.into(),
            program_date_us: None,
            content: EventContent {
                duration_us: duration_s.map(|duration_s| duration_s * 1_000_000),
                scte35: Some(Scte35Message { signal, section }),
                asset_list: None,
            },
        };
        self.apply_command(Command::AddEvent {
            stream: self.stream().name.to_string(),
            request: request.into(),
        });
    }
}

fn list_tags(listing: &StreamListing, span: Span, is_delta: bool, name: &str) -> Vec<String> {
    let text = render_playlist(listing, span, is_delta).unwrap();
    let values = text.lines().filter_map(|line| line.strip_prefix(name));
    values.map(String::from).collect()
}

fn render_mpd(listing: &StreamListing) -> String {
    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    let options = DashOptions {
        delivery: &delivery,
        time_url: "time",
        reload_url: "manifest.mpd",
        is_reload: false,
        has_seen_end: false,
        duration: DurationRequest::None,
        clock_us: 0,
        reads_live_timeline: true,
    };
    let chunks = render_dash_manifest(listing, options)
        .unwrap()
        .to_chunks(Encoding::Identity);
    String::from_utf8(chunks.concat()).unwrap()
}

#[test]
fn every_playlist_and_delta_states_its_first_key_and_each_change() {
    let mut fixture = Fixture::new(&["v"], 7200);
    fixture.put_encrypted_init("v", CBCS);
    fixture.publish_segments(&["v"], 100);
    let mut description = Box::new(fixture.stream().definition.tracks[0].clone());
    description.fairplay_key_uri = Some("skd://{stream}".into());
    // The blocks of old segments are rendered before the change, and must be the same after it.
    render_playlist(&fixture.extend_listing(0), Span::Dvr, false);
    fixture.apply_command(Command::PutTrack {
        stream: "final".into(),
        description,
        from_msn: None,
        writer: String::new(),
    });
    fixture.publish_segments(&["v"], 200);
    let listing = fixture.extend_listing(0);
    let tags = list_tags(&listing, Span::Dvr, false, "#EXT-X-KEY:");
    let formats = tags.iter().map(|tag| tag.split('"').nth(3).unwrap());
    let systems = [
        "org.w3.clearkey",
        "com.microsoft.playready",
        "urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed",
    ];
    let expected = [&systems[..], &["com.apple.streamingkeydelivery"], &systems];
    assert_eq!(Vec::from_iter(formats), expected.concat());
    assert!(tags[3].starts_with("METHOD=SAMPLE-AES,URI=\"skd://final\""));
    for (span, is_delta) in [(Span::Dvr, true), (Span::From(250), false)] {
        assert_eq!(
            list_tags(&listing, span, is_delta, "#EXT-X-KEY:"),
            tags[3..]
        );
    }
    assert_eq!(
        render_playlist(&listing, Span::Dvr, false),
        render_playlist(&fixture.create_listing(fixture.stream()), Span::Dvr, false)
    );
}

#[test]
fn renditions_with_other_keys_are_in_sets_between_which_players_switch() {
    let tracks = ["v0", "v1", "v2", "a"];
    let mut fixture = Fixture::new(&tracks, 60);
    for (track, file) in tracks.into_iter().zip([CBCS, CENC, CBCS]) {
        fixture.put_encrypted_init(track, file);
    }
    fixture.publish_segments(&tracks, 2);
    let text = render_mpd(&fixture.extend_listing(0));
    let mpd = roxmltree::Document::parse(&text).unwrap();
    let sets = (mpd.descendants()).filter(|node| node.has_tag_name("AdaptationSet"));
    let sets = sets.map(|set| {
        let names = [
            "ContentProtection",
            "SupplementalProperty",
            "Representation",
        ];
        let children = (set.children()).filter(|node| names.contains(&node.tag_name().name()));
        Vec::from_iter(children.filter_map(|node| node.attribute("value").or(node.attribute("id"))))
    });
    let expected = [
        &["cbcs", "ClearKey1.0", "1", "v0", "v2"][..],
        &["cenc", "ClearKey1.0", "0", "v1"],
        &["a"],
    ];
    assert_eq!(Vec::from_iter(sets), expected);
}

#[test]
fn date_range_appears_with_the_next_part_in_every_playlist_that_it_overlaps() {
    let mut fixture = Fixture::new(&["v"], 7200);
    fixture.publish_segments(&["v"], 5);
    fixture.add_event("break", Some(30), SpliceSignal::Out(1));
    fixture.publish_parts("v", 1);
    let name = "#EXT-X-DATERANGE:";
    assert!(list_tags(&fixture.extend_listing(1), Span::Dvr, false, name).is_empty());
    assert_eq!(
        list_tags(&fixture.extend_listing(0), Span::Dvr, false, name).len(),
        1
    );
    fixture.publish_parts("v", 19);
    fixture.add_event("return", None, SpliceSignal::In(1));
    fixture.publish_segments(&["v"], 200);

    let expected = [
        "ID=\"break\",START-DATE=\"2027-01-15T08:00:10.000Z\",PLANNED-DURATION=30.000,SCTE35-OUT=0xFC0A",
        "ID=\"break\",START-DATE=\"2027-01-15T08:00:10.000Z\",DURATION=20.000,SCTE35-IN=0xFC0A",
    ];
    let listing = fixture.extend_listing(0);
    let tail = fixture.sequencer.timeline().to_tail();
    let cold_listing = fixture.create_listing(tail.streams().next().unwrap());
    assert!(list_tags(&cold_listing, Span::From(300), false, name).is_empty());
    for is_delta in [false, true] {
        assert_eq!(list_tags(&listing, Span::Dvr, is_delta, name), expected);
        assert_eq!(
            list_tags(&listing, Span::From(110), is_delta, name),
            expected
        );
        assert!(list_tags(&listing, Span::From(121), is_delta, name).is_empty());
    }
}

#[test]
fn event_is_in_the_period_that_has_its_date() {
    let mut fixture = Fixture::new(&["v"], 60);
    for (id, segment_count) in [("first", 2), ("second", 3)] {
        fixture.insert_discontinuity();
        fixture.publish_segments(&["v"], segment_count);
        fixture.add_event(id, Some(1), SpliceSignal::Other);
        fixture.publish_segments(&["v"], 1);
        fixture.received_at_us += 40_000_000;
    }
    let text = render_mpd(&fixture.extend_listing(0));
    let mpd = roxmltree::Document::parse(&text).unwrap();
    let periods = (mpd.descendants()).filter(|node| node.has_tag_name("Period"));
    let times = periods.map(|period| {
        let events = period
            .descendants()
            .filter(|node| node.has_tag_name("Event"));
        Vec::from_iter(events.filter_map(|node| node.attribute("presentationTime")))
    });
    assert_eq!(Vec::from_iter(times), [["4000000"], ["6000000"]]);
}

#[test]
fn delta_that_begins_with_the_first_clear_segment_ends_the_encryption() {
    let mut fixture = Fixture::new(&["v"], 7200);
    fixture.put_encrypted_init("v", CBCS);
    fixture.publish_segments(&["v"], 4);
    fixture.insert_discontinuity();
    fixture.put_init("v", "clear");
    let mut has_skipped_all = false;
    for _ in 0..12 {
        fixture.publish_segments(&["v"], 1);
        let text = render_playlist(&fixture.extend_listing(0), Span::Dvr, true).unwrap();
        if text.contains("SKIPPED-SEGMENTS=4\n") {
            has_skipped_all = true;
            assert!(text.contains("#EXT-X-KEY:METHOD=NONE"), "{text}");
        }
    }
    assert!(has_skipped_all);
}

#[test]
fn start_of_a_break_is_listed_and_retained_until_its_end() {
    for (duration_s, window_s) in [(None, 7200), (Some(2), 7200), (None, 20)] {
        let mut fixture = Fixture::new(&["v"], window_s);
        fixture.publish_segments(&["v"], 2);
        fixture.add_event("break", duration_s, SpliceSignal::Out(1));
        fixture.publish_segments(&["v"], 40);
        fixture.add_event("return", None, SpliceSignal::In(1));
        fixture.publish_segments(&["v"], 4);
        let listing = fixture.extend_listing(0);
        let tags = list_tags(
            &listing,
            Span::From(140),
            false,
            "#EXT-X-DATERANGE:ID=\"break\"",
        );
        assert!(
            matches!(&tags[..], [start, end] if start.contains("-OUT") && end.contains("DURATION=80.000")),
            "{tags:?}"
        );
        assert_eq!(render_mpd(&listing).matches("<Event ").count(), 2);
        fixture.publish_segments(&["v"], 40);
        let listing = fixture.extend_listing(0);
        assert!(list_tags(&listing, Span::From(143), false, "#EXT-X-DATERANGE:").is_empty());
    }
}

#[test]
fn announced_event_keeps_its_program_date_when_the_dates_step_back() {
    let mut fixture = Fixture::new(&["v"], 7200);
    fixture.publish_segments(&["v"], 5);
    let request = EventRequest {
        id: "goal".into(),
        program_date_us: Some(fixture.received_at_us + 20_500_000),
        content: EventContent::default(),
    };
    fixture.apply_command(Command::AddEvent {
        stream: "final".into(),
        request: request.into(),
    });
    fixture.insert_discontinuity();
    fixture.next_date_us = Some(fixture.received_at_us + 8_100_000);
    fixture.publish_segments(&["v"], 12);
    let listing = fixture.extend_listing(0);
    assert_eq!(
        list_tags(&listing, Span::From(111), false, "#EXT-X-DATERANGE:").len(),
        1
    );
    assert!(render_mpd(&listing).contains("<Event id=\"1\" presentationTime=\"12400000\""));
}
