//! Runs whose tracks differ from the stream's.

use livetier_sequencer::Command;
use livetier_timeline::{Epoch, Position};

use crate::{
    encoder::{Encoder, SECOND, create_encoder, create_track},
    fixture::{Fixture, STREAM, run_encoders},
    operators::put_part,
};

/// Names the tracks by index, as ffmpeg does. A format is a resolution or a language.
fn create_ladder(id: &'static str, start_ms: i64, formats: &[&str]) -> Encoder {
    let tracks = formats.iter().enumerate().map(|(index, format)| {
        let is_video = format.contains('x');
        let mut track = create_track(if is_video { "v" } else { "a" });
        track.description.name = index.to_string();
        track.description.resolution = is_video.then(|| format.to_string());
        track.description.language = (!is_video).then(|| format.to_string());
        track
    });
    Encoder {
        tracks: tracks.collect(),
        ..create_encoder(id, "g1", start_ms..start_ms + 12_000)
    }
}

#[test]
fn added_rendition_shifts_no_language() {
    let second = create_ladder("B", 13_000, &["640x360", "1280x720", "eng", "spa"]);
    let fixture = run_encoders(
        &[create_ladder("A", 0, &["640x360", "eng", "spa"]), second],
        26,
    );
    assert_eq!(fixture.count_unpublished(), 0);
    assert!(
        fixture
            .describe_track("1-video")
            .starts_with("- - - - - - | B0-20")
    );
    for definition in &fixture.get_stream().definition.tracks {
        for upload in fixture.list_published(&definition.name) {
            assert_eq!(upload.description.language, definition.language);
            assert_eq!(upload.description.resolution, definition.resolution);
        }
    }
}

#[test]
fn removed_language_gets_gaps() {
    let second = create_ladder("B", 13_000, &["640x360", "spa"]);
    let fixture = run_encoders(
        &[create_ladder("A", 0, &["640x360", "eng", "spa"]), second],
        26,
    );
    assert_eq!(fixture.count_unpublished(), 0);
    assert!(fixture.describe_track("1").ends_with("| - - - - - -"));
    assert!(fixture.describe_track("2").contains("| B0-20"));
}

#[test]
fn video_that_is_added_beside_leading_audio_has_the_dates_of_the_other_video() {
    let encoder = create_encoder("A", "g1", 0..20_000)
        .edit_tracks("v", |track| track.delay_us = 800_000)
        .edit_tracks("v1", |track| track.holes.push(0..12 * SECOND));
    let fixture = run_encoders(&[encoder], 21);
    assert_eq!(
        fixture.describe_track("v1"),
        "- - - - - - A120-140 A140-160 A160-180 A180-200"
    );
}

#[test]
fn track_with_another_codec_is_refused_and_recorded() {
    let second = create_encoder("B", "g1", 7000..13_000).edit_tracks("v1", |track| {
        track.description.codecs = "hvc1.1.6.L93.B0".into()
    });
    let mut fixture = run_encoders(&[create_encoder("A", "g1", 0..6000), second], 14);
    let status = fixture.send_request(fixture.create_request("g1", "B"));
    let track = &status.tracks["v1"];
    assert!(
        track
            .refusal
            .as_ref()
            .unwrap()
            .contains("has codec hvc1.1.6.L93.B0, but the stream has avc1")
    );
    assert_eq!(track.ranges.first(), Some(&(0..6 * SECOND)));
    assert_eq!(status.tracks["v0"].refusal, None);
    assert!(!fixture.describe_track("v1").contains('B'));
}

#[test]
fn new_resolution_is_described_from_its_first_segment() {
    let encoders = [
        create_ladder("A", 0, &["640x360"]),
        create_ladder("B", 13_000, &["1280x720"]),
    ];
    let fixture = run_encoders(&encoders, 26);
    let stream = fixture.get_stream();
    assert_eq!(
        stream.definition.tracks[0].resolution.as_deref(),
        Some("1280x720")
    );
    assert_eq!(stream.superseded_tracks[0].end_msn, 6);
}

/// Creates the stream with the track `v0`, and `segment_count` segments of a direct writer.
pub fn create_history(fixture: &mut Fixture, window_s: u32, segment_count: u64) {
    let upload = create_encoder("D", "g1", 0..400).list_uploads(0).remove(0);
    let definition = serde_json::json!({
        "target_duration_s": 2, "part_target_s": 0.4, "segment_duration_us": 2_000_000,
        "window_s": window_s, "tracks": [upload.description],
    });
    let creation = Command::CreateStream {
        stream: STREAM.into(),
        definition: serde_json::from_value(definition).unwrap(),
        epoch: Epoch(1),
    };
    fixture.apply(creation).unwrap();
    for msn in 0..segment_count {
        put_part(fixture, Position { msn, part: 0 }, &upload.part).unwrap();
    }
}

#[test]
fn tracks_are_added_to_a_full_window_of_a_day() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 4000..12_000)]);
    create_history(&mut fixture, 86_400, 43_000);
    fixture.run_until(13 * SECOND);
    assert_eq!(fixture.count_unpublished(), 0);
    assert_eq!(fixture.get_track("v1").segments().len(), 43_004);
}
