//! A dead track is not offered, and its viewers get another track's audio.

use bytes::Bytes;
use livetier_manifest::{
    Clip, Delivery, Encoding, Span, StreamListing, render_multivariant_playlist,
};
use livetier_timeline::{InitId, TrackId};
use serde_json::json;

use crate::fixture::{Fixture, create_request, render_playlist};

const TRACKS: [&str; 5] = ["a0", "a1", "a2", "v0", "v1"];

/// `a0` is the default, and `a1` a commentary.
fn create_fixture() -> Fixture {
    let fields = [
        json!({"default": true}),
        json!({"language": "de", "roles": ["commentary"]}),
        json!({"language": "es"}),
    ];
    let mut fixture = Fixture::with_track_fields(&TRACKS, 7200, &fields);
    fixture.put_init("a2", "other");
    fixture.publish_segments(&TRACKS, 2);
    fixture
}

/// Publishes `count` segments, which are gaps in `dead_tracks`.
fn publish_without(fixture: &mut Fixture, dead_tracks: &[&str], count: usize) {
    let running = Vec::from_iter(
        TRACKS
            .into_iter()
            .filter(|name| !dead_tracks.contains(name)),
    );
    for _ in 0..count {
        fixture.publish_segments(&running, 1);
        let tracks = fixture.stream().tracks.iter();
        let next_msn = tracks.filter_map(|track| track.next_segment_msn()).max();
        for track in dead_tracks {
            fixture.insert_gaps(track, next_msn.unwrap());
        }
    }
}

/// Returns the names of the offered tracks. The default has `!`, and other automatic choices have `?`.
fn summarize_offer(fixture: &mut Fixture, span: Span) -> String {
    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    let text = render_multivariant_playlist(&fixture.extend_listing(0), span, &delivery);
    assert_eq!(text.contains("mp4a"), text.contains("TYPE=AUDIO"), "{text}");
    let names = text.lines().filter_map(|line| {
        let mark = match line {
            _ if line.contains("DEFAULT=YES") => "!",
            _ if line.contains("AUTOSELECT=YES") => "?",
            _ => "",
        };
        Some(format!("{}{mark}", line.split('/').nth(1)?))
    });
    Vec::from_iter(names).join(" ")
}

#[test]
fn dead_track_is_offered_only_for_rewinds_and_is_not_the_default() {
    let complete = "a0! a1 a2? v0 v1";
    for (dead_tracks, expected_live, expected_dvr) in [
        (&["a0"][..], "a2! a1 v0 v1", "a2! a1 a0 v0 v1"),
        (&["v0", "a2"], "a0! a1 v1", "a0! a1 a2 v0 v1"),
        (&["a0", "a1", "a2"], "v0 v1", "a0! a1 a2 v0 v1"),
        (&["v0", "v1"], complete, complete),
    ] {
        let mut fixture = create_fixture();
        publish_without(&mut fixture, dead_tracks, 2);
        assert_eq!(summarize_offer(&mut fixture, Span::From(0)), complete);
        publish_without(&mut fixture, dead_tracks, 1);
        assert_eq!(summarize_offer(&mut fixture, Span::From(0)), expected_live);
        assert_eq!(summarize_offer(&mut fixture, Span::Dvr), expected_dvr);
        publish_without(&mut fixture, &[], 1);
        assert_eq!(summarize_offer(&mut fixture, Span::From(0)), complete);
        publish_without(&mut fixture, dead_tracks, 3);
        fixture.end_stream();
        assert_eq!(summarize_offer(&mut fixture, Span::From(0)), expected_dvr);
    }
}

#[test]
fn dead_audio_track_names_the_segments_of_a_running_one_until_it_returns() {
    let mut fixture = create_fixture();
    publish_without(&mut fixture, &["a0"], 4);
    let text = render_playlist(&fixture.extend_listing(0), Span::Dvr, false).unwrap();
    assert!(!text.contains("PRELOAD-HINT"), "{text}");
    publish_without(&mut fixture, &["a0", "a2"], 1);
    publish_without(&mut fixture, &["a0", "a1", "a2"], 1);
    publish_without(&mut fixture, &[], 1);
    let text = render_playlist(&fixture.extend_listing(0), Span::Dvr, false).unwrap();
    assert!(text.contains("PRELOAD-HINT"), "{text}");
    let [first, other] = ["first", "other"].map(|content| InitId::compute(content.as_bytes()));
    let lines = text.lines().filter_map(|line| match line {
        "#EXT-X-GAP" => Some("gap"),
        _ if !line.starts_with('#') => Some(line),
        _ => line.strip_prefix("#EXT-X-MAP:URI=\"")?.strip_suffix('"'),
    });
    assert_eq!(
        Vec::from_iter(lines).join(" "),
        format!(
            "i{first}.mp4 s100.m4s s101.m4s gap s102.m4s gap s103.m4s \
             ../a2/i{other}.mp4 ../a2/s104.m4s ../a2/s105.m4s ../a1/i{first}.mp4 ../a1/s106.m4s \
             i{first}.mp4 gap s107.m4s s108.m4s"
        )
    );
}

#[test]
fn listed_gap_stays_a_gap_when_another_track_gets_that_segment_later() {
    let mut fixture = create_fixture();
    fixture.publish_parts("v0", 6);
    fixture.insert_gaps("a0", 105);
    fixture.publish_parts("a2", 6);
    let text = render_playlist(&fixture.extend_listing(0), Span::Dvr, false).unwrap();
    assert_eq!(text.matches("#EXT-X-GAP").count(), 3, "{text}");
}

#[test]
fn stalled_track_names_no_substitute_that_has_left_the_window() {
    let mut fixture = Fixture::new(&TRACKS, 40);
    fixture.publish_segments(&TRACKS, 2);
    publish_without(&mut fixture, &["a0"], 6);
    // Without the clock, `a0` gets no further gaps.
    for track in &TRACKS[1..] {
        fixture.publish_parts(track, 36);
    }
    let text = render_playlist(&fixture.extend_listing(0), Span::Dvr, false).unwrap();
    let uris = Vec::from_iter(text.lines().filter(|line| !line.starts_with('#')));
    assert_eq!(uris, ["../a1/s106.m4s", "../a1/s107.m4s"]);
}

#[test]
fn clip_names_other_tracks_before_the_first_media_of_an_added_one() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 300);
    fixture.add_track("v1");
    fixture.publish_segments(&["v0", "a0", "v1"], 300);
    let listing = fixture.extend_listing(0);
    let clip = Span::Clip(Clip::parse(b"clip-100").unwrap());
    // The rewind playlists share the text of old segments with the clips, and keep their gaps.
    for (span, expected_counts) in [
        (Span::Dvr, [300, 0]),
        (clip, [0, 300]),
        (Span::Dvr, [300, 0]),
    ] {
        let request = create_request(span, false);
        let extent = listing.find_extent(TrackId(2), request).unwrap();
        let chunks = (listing.get_playlist(extent)).to_chunks(Encoding::Identity);
        let text = String::from_utf8(chunks.concat()).unwrap();
        let counts = ["#EXT-X-GAP", "0/s"].map(|pattern| text.matches(pattern).count());
        assert_eq!(counts, expected_counts, "{text}");
    }
}

/// Returns the playlist of the third track for the clip `name`.
fn render_added_track(listing: &StreamListing, name: &str) -> Option<Vec<Bytes>> {
    let span = Span::Clip(Clip::parse(name.as_bytes()).unwrap());
    let extent = listing.find_extent(TrackId(2), create_request(span, false))?;
    Some((listing.get_playlist(extent)).to_chunks(Encoding::Identity))
}

#[test]
fn clip_of_an_added_track_lists_only_complete_substitutes() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 10);
    fixture.publish_parts("a0", 4);
    fixture.add_track("v1");
    fixture.next_position = Some(livetier_timeline::Position { msn: 112, part: 0 });
    fixture.publish_parts("v1", 1);
    for substitute_count in [10, 10, 11, 11, 12] {
        let chunks = render_added_track(&fixture.extend_listing(0), "clip-100").unwrap();
        let text = String::from_utf8(chunks.concat()).unwrap();
        let counts =
            ["../v0/s", "#EXTINF", "#EXT-X-PRELOAD-HINT"].map(|tag| text.matches(tag).count());
        let hint_count = usize::from(substitute_count == 12);
        assert_eq!(
            counts,
            [substitute_count, substitute_count, hint_count],
            "{text}"
        );
        fixture.publish_parts("v0", 1);
    }
}

#[test]
fn clips_of_an_added_track_share_the_text_of_their_substitutes() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 2000);
    fixture.add_track("v1");
    fixture.publish_segments(&["v0", "a0", "v1"], 200);
    let first = render_added_track(&fixture.extend_listing(0), "clip-110").unwrap();
    fixture.publish_segments(&["v0", "a0", "v1"], 1);
    let second = render_added_track(&fixture.extend_listing(0), "clip-120").unwrap();
    let is_new = |chunk: &&Bytes| first.iter().all(|other| other.as_ptr() != chunk.as_ptr());
    let new_bytes: usize = second.iter().filter(is_new).map(Bytes::len).sum();
    let text = String::from_utf8(second.concat()).unwrap();
    assert!(new_bytes < text.len() / 10, "{new_bytes} of {}", text.len());
    let counts = ["#EXT-X-GAP", "../v0/s", "#EXT-X-MAP"].map(|tag| text.matches(tag).count());
    assert_eq!(counts, [0, 1985, 2]);
}

#[test]
fn replay_with_an_added_track_has_the_playlists_of_a_clip() {
    let mut fixture = Fixture::new(&["v0", "a0"], 7200);
    fixture.publish_segments(&["v0", "a0"], 5);
    fixture.add_track("v1");
    fixture.publish_segments(&["v0", "a0", "v1"], 5);
    assert_eq!(
        fixture.extend_listing(0).select_replay_span(Span::Dvr),
        Span::Dvr
    );
    fixture.end_stream();
    let listing = fixture.extend_listing(0);
    assert_eq!(listing.select_replay_span(Span::From(106)), Span::From(106));
    let clip = Clip::parse(b"clip-0").unwrap();
    assert_eq!(listing.select_replay_span(Span::Dvr), Span::Clip(clip));
    let text = String::from_utf8(render_added_track(&listing, "clip-0").unwrap().concat()).unwrap();
    assert_eq!(text.matches("../v0/s").count(), 5, "{text}");
}

#[test]
fn playlist_waits_for_the_history_of_its_first_substitutes() {
    let mut fixture = Fixture::new(&TRACKS, 200);
    fixture.publish_segments(&TRACKS, 2);
    publish_without(&mut fixture, &["a0"], 110);
    for track in &TRACKS[1..] {
        fixture.publish_parts(track, 4);
    }
    let warm = fixture.extend_listing(0);
    let tail = fixture.sequencer.timeline().to_tail();
    let mut tracks = fixture
        .create_listing(tail.streams().next().unwrap())
        .tracks;
    tracks[0] = warm.tracks[0].clone();
    let cold = StreamListing::new(fixture.stream(), tracks);
    assert_eq!(render_playlist(&cold, Span::Dvr, false), None);
    let span = cold.select_live_span();
    assert_eq!(
        render_playlist(&cold, span, false).unwrap(),
        render_playlist(&warm, span, false).unwrap()
    );
}

#[test]
#[ignore = "audio with another codec is no substitute: see DE4 in docs/known-issues.md"]
fn dead_audio_track_has_no_lasting_gaps_beside_another_codec() {
    let fields = [json!({"codecs": "ac-3"})];
    let mut fixture = Fixture::with_track_fields(&TRACKS, 7200, &fields);
    fixture.publish_segments(&TRACKS, 2);
    publish_without(&mut fixture, &["a0"], 6);
    let text = render_playlist(&fixture.extend_listing(0), Span::Dvr, false).unwrap();
    assert_eq!(text.matches("#EXT-X-GAP").count(), 2, "{text}");
}
