//! Runs whose tracks differ from the stream's.

use livetier_sequencer::Command;
use livetier_timeline::{Epoch, Position, Role, TrackDefinition, TrackKind};

use crate::{
    encoder::{Encoder, SECOND, create_encoder, create_track},
    fixture::{Fixture, ORIGIN_US, STREAM, run_encoders},
    operators::put_part,
    switches::{create_locked_encoder, measure_skip_us},
};

/// Names the tracks by index, as ffmpeg does. A format is a resolution or a language.
pub fn create_ladder(id: &'static str, start_ms: i64, formats: &[&str]) -> Encoder {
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
    assert_formats_match(&fixture);
}

#[test]
fn audio_tracks_of_one_language_keep_their_content_when_their_numbers_shift() {
    let edits: [fn(&mut TrackDefinition); 3] = [
        |description| description.roles = vec![Role::Description],
        |description| description.channels = Some(6),
        |_| {},
    ];
    let [short, long] = [
        &["640x360", "eng", "eng"][..],
        &["640x360", "1280x720", "eng", "eng"],
    ];
    for (edit, (first, second)) in edits
        .iter()
        .flat_map(|edit| [(edit, (short, long)), (edit, (long, short))])
    {
        let encoders = [("A", 0, first), ("B", 13_000, second)].map(|(id, start_ms, formats)| {
            let mut encoder = create_ladder(id, start_ms, formats);
            let description = &mut encoder.tracks.last_mut().unwrap().description;
            description.bandwidth += 1;
            edit(description);
            encoder
        });
        let fixture = run_encoders(&encoders, 26);
        assert_eq!(fixture.count_unpublished(), 0);
        for (index, expected) in [(first.len() - 2, 100_000), (first.len() - 1, 100_001)] {
            let name = index.to_string();
            assert!(fixture.describe_track(&name).contains('B'));
            for upload in fixture.list_published(&name) {
                assert_eq!(upload.description.bandwidth, expected, "{name}");
            }
        }
    }
}

/// The bit rate of each audio track is 100,000 plus its index among the audio tracks.
fn create_audio_ladder(
    id: &'static str,
    start_ms: i64,
    video_count: usize,
    channel_counts: &[u16],
) -> Encoder {
    let videos = &["640x360", "1280x720"][..video_count];
    let formats = [videos, &vec!["eng"; channel_counts.len()]].concat();
    let mut encoder = create_ladder(id, start_ms, &formats);
    for (index, track) in encoder.tracks[video_count..].iter_mut().enumerate() {
        track.description.channels = Some(channel_counts[index]);
        track.description.bandwidth = 100_000 + index as u64;
    }
    encoder
}

/// Checks that the first `track_count` audio tracks have media of B, and only that of their own index.
fn assert_audio_order(fixture: &Fixture, track_count: usize, context: &str) {
    let tracks = fixture.get_stream().definition.tracks.iter();
    let audio = tracks.filter(|track| track.kind == TrackKind::Audio);
    for (track, expected) in audio.take(track_count).zip(100_000..) {
        let description = fixture.describe_track(&track.name);
        assert!(description.contains('B'), "{context}: {description}");
        for upload in fixture.list_published(&track.name) {
            assert_eq!(upload.description.bandwidth, expected, "{context}");
        }
    }
}

#[test]
fn other_channel_counts_move_no_named_audio_track() {
    let changes: [(&[u16], &[u16]); 6] = [
        (&[2, 2], &[6, 2]),
        (&[6, 2], &[2, 2]),
        (&[2, 6], &[6, 2]),
        (&[6, 2], &[2]),
        (&[2, 2], &[6, 2, 2]),
        (&[2, 2, 6], &[6, 2, 6]),
    ];
    for (old, new) in changes {
        for (prefix, is_standby) in [("stream", false), ("audio", false), ("audio", true)] {
            let mut encoders = [
                create_audio_ladder("A", 0, 1, old),
                create_audio_ladder("B", 13_000, 1, new),
            ];
            if is_standby {
                encoders[1] = Encoder {
                    tracks: encoders[1].tracks.clone(),
                    ..create_encoder("B", "g2", 700..25_000)
                };
            }
            for track in (encoders.iter_mut()).flat_map(|encoder| &mut encoder.tracks[1..]) {
                track.description.name.insert_str(0, prefix);
            }
            let context = format!("{old:?} to {new:?}, {prefix}, standby: {is_standby}");
            let fixture = run_encoders(&encoders, 26);
            assert_audio_order(&fixture, old.len().min(new.len()), &context);
        }
    }
}

#[test]
fn audio_track_that_changes_its_channels_or_role_keeps_its_order() {
    let edits: [fn(&mut TrackDefinition); 2] = [
        |description| description.channels = Some(6),
        |description| description.roles = vec![Role::Description],
    ];
    for (edit_index, edit) in edits.into_iter().enumerate() {
        for (old_count, new_count) in [(1, 1), (1, 2), (2, 1)] {
            let mut second = create_audio_ladder("B", 13_000, new_count, &[2, 2]);
            edit(&mut second.tracks[new_count].description);
            let first = create_audio_ladder("A", 0, old_count, &[2, 2]);
            let context = format!("edit {edit_index}, {old_count} to {new_count} renditions");
            assert_audio_order(&run_encoders(&[first, second], 26), 2, &context);
        }
    }
}

#[test]
fn renumbered_audio_without_a_language_continues_its_track() {
    let mut second = create_ladder("B", 13_000, &["640x360", "1280x720", "eng"]);
    second.tracks[2].description.language = None;
    let fixture = run_encoders(&[create_ladder("A", 0, &["640x360", "eng"]), second], 26);
    assert_eq!(fixture.count_unpublished(), 0);
    assert!(fixture.describe_track("1").contains("| B0-"));
}

#[test]
fn renditions_are_added_repeatedly_before_numbered_audio() {
    let encoders = [
        create_ladder("A", 0, &["160x90", "eng", "spa"]),
        create_ladder("B", 13_000, &["160x90", "64x36", "eng", "spa"]),
        create_ladder("C", 26_000, &["160x90", "96x54", "64x36", "eng", "spa"]),
        create_ladder("D", 39_000, &["160x90", "96x54", "64x36", "eng", "spa"]),
    ];
    let fixture = run_encoders(&encoders, 52);
    assert_eq!(fixture.count_unpublished(), 0);
    assert_eq!(fixture.get_stream().definition.tracks.len(), 5);
    assert_formats_match(&fixture);
}

/// Checks that each track has only media of its own format.
fn assert_formats_match(fixture: &Fixture) {
    for definition in &fixture.get_stream().definition.tracks {
        for upload in fixture.list_published(&definition.name) {
            assert_eq!(upload.description.codecs, definition.codecs);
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

#[test]
fn ladder_changes_with_epoch_times() {
    let ladders: [&[&str]; 4] = [
        &["640x360", "320x180", "eng", "spa"],
        &["640x360", "eng", "spa"],
        &["640x360", "spa"],
        &["640x360", "320x180", "eng", "spa"],
    ];
    for pause_ms in [0, 2000] {
        let encoders = (["A", "B", "C", "D"].into_iter().zip(ladders).zip(0..)).map(
            |((id, formats), index)| {
                let start_ms = index * (12_000 + pause_ms);
                Encoder {
                    first_decode_time_us: ORIGIN_US + start_ms * 1000,
                    ..create_ladder(id, start_ms, formats)
                }
            },
        );
        let fixture = run_encoders(&Vec::from_iter(encoders), 56);
        assert_eq!(fixture.count_unpublished(), 0, "{pause_ms}");
        assert_formats_match(&fixture);
    }
}

#[test]
fn locked_standby_with_another_codec_is_refused() {
    let standby = create_locked_encoder("B", "g2", 0..16_000, 0).edit_tracks("v1", |track| {
        track.description.codecs = "hvc1.1.6.L93.B0".into()
    });
    let fixture = run_encoders(&[create_locked_encoder("A", "g1", 0..7000, 0), standby], 17);
    assert!(fixture.describe_track("v0").ends_with("B140-160"));
    assert_formats_match(&fixture);
}

#[test]
fn track_that_changes_its_kind_within_a_run_gets_another_name() {
    let first = create_encoder("A", "g1", 0..16_000).edit_tracks("a0", |track| {
        (track.has_marks, track.section_change_us) = (true, 8 * SECOND)
    });
    let mut fixture = Fixture::new(&[first, create_encoder("B", "g1", 17_000..23_000)]);
    fixture.edit_uploads(|upload| {
        if (upload.encoder.id, &*upload.description.name) == ("A", "a0")
            && upload.part.start_us >= 8 * SECOND
        {
            upload.description.kind = TrackKind::Video;
            upload.description.codecs = "avc1.64001e".into();
        }
    });
    fixture.run_until(24 * SECOND);
    assert_eq!(fixture.count_unpublished(), 0);
    assert_formats_match(&fixture);
}

#[test]
fn refused_video_withholds_no_audio() {
    let second = create_encoder("B", "g1", 7000..30_000).edit_tracks("v", |track| {
        track.description.codecs = "hvc1.1.6.L93.B0".into()
    });
    let fixture = run_encoders(&[create_encoder("A", "g1", 0..6000), second], 12);
    assert!(fixture.describe_track("a0").contains("| B0-20 B20-40"));
}

#[test]
fn video_that_starts_inside_the_first_audio_part_is_published() {
    for delay_ms in (0..13_000).step_by(500) {
        let encoder = create_encoder("A", "g1", 0..36_000).edit_tracks("", |track| {
            (track.has_marks, track.fragment_us) = (true, 6 * SECOND);
            track.key_frame_intervals_us = vec![6 * SECOND];
        });
        let encoder = encoder.edit_tracks("v", |track| {
            if delay_ms > 0 {
                track.key_frame_intervals_us.insert(0, delay_ms * 1000);
                track.dropouts.push(0..delay_ms * 1000);
            }
        });
        let fixture = run_encoders(&[encoder], 50);
        let description = fixture.describe_track("a0");
        assert_eq!(fixture.count_unpublished(), 0, "{delay_ms}: {description}");
    }
}

#[test]
fn standby_with_more_tracks_and_rare_key_frames_stops_nothing() {
    for (interval_s, is_locked) in [(8, false), (1000, false), (8, true), (1000, true)] {
        let [active, mut standby] =
            [("A", "g1", 0), ("B", "g2", 6000)].map(|(id, gateway, ms)| match is_locked {
                true => create_locked_encoder(id, gateway, ms..40_000, 0),
                false => create_encoder(id, gateway, ms..40_000),
            });
        standby.tracks.push(create_track("a1"));
        let standby = standby.edit_tracks("v", |track| {
            track.key_frame_intervals_us = vec![interval_s * SECOND]
        });
        let fixture = run_encoders(&[active, standby], 40);
        let description = fixture.describe_track("v0");
        assert_eq!(description.contains('B'), interval_s == 8, "{description}");
        let max_skip_us = 400_000;
        assert!(
            measure_skip_us(&fixture, "v0") <= max_skip_us,
            "{description}"
        );
        assert!(
            fixture.get_longest_pause_us() <= max_skip_us + 400_000,
            "{description}"
        );
        assert!(fixture.publication_times_us.last() >= Some(&(39 * SECOND)));
    }
}

#[test]
fn language_that_follows_the_first_segment_decides_the_track() {
    for formats in [&["640x360", "spa"][..], &["640x360", "spa", "eng"]] {
        let encoders = [
            create_ladder("A", 0, &["640x360", "eng", "spa"]),
            create_ladder("B", 13_000, formats),
        ];
        let mut fixture = Fixture::new(&encoders.map(|encoder| {
            encoder.edit_tracks("", |track| {
                (track.has_marks, track.fragment_us) = (true, 2 * SECOND)
            })
        }));
        fixture.append_editor = Some(|upload, append| {
            if upload.part.start_us == 0 {
                append.description.as_mut().unwrap().language = None;
            }
        });
        fixture.run_until(26 * SECOND);
        assert_eq!(fixture.count_unpublished(), 0);
        assert_formats_match(&fixture);
    }
}

#[test]
fn other_language_under_the_same_name_is_another_track() {
    let runs = [
        ("A", "eng"),
        ("B", "spa"),
        ("C", "fra"),
        ("D", "spa"),
        ("E", "eng"),
    ];
    let encoders = (runs.into_iter().zip(0..))
        .map(|((id, language), index)| create_ladder(id, index * 13_000, &["640x360", language]));
    let fixture = run_encoders(&Vec::from_iter(encoders), 66);
    let tracks = fixture.get_stream().definition.tracks.iter();
    assert_eq!(
        Vec::from_iter(tracks.map(|track| &track.name)),
        ["0", "1", "1-audio", "1-fra"]
    );
    assert_eq!(fixture.count_unpublished(), 0);
    assert_formats_match(&fixture);
}

#[test]
fn track_that_was_added_under_an_alias_is_continued_under_its_next_name() {
    let encoders = [
        create_ladder("A", 0, &["640x360", "320x180"]),
        create_ladder("B", 13_000, &["640x360", "eng"]),
        create_ladder("C", 26_000, &["640x360", "320x180", "eng"]),
    ];
    let fixture = run_encoders(&encoders, 39);
    assert_eq!(fixture.get_stream().definition.tracks.len(), 3);
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn standby_with_fewer_renditions_replaces_a_run_that_has_lost_its_audio() {
    let active = create_encoder("A", "g1", 0..20_000)
        .edit_tracks("a0", |track| track.holes.push(6 * SECOND..i64::MAX));
    let mut standby = create_encoder("B", "g2", 700..20_000);
    standby.tracks.remove(1);
    let description = run_encoders(&[active, standby], 20).describe_track("v0");
    assert!(description.contains("| B80-100"), "{description}");
}

#[test]
fn open_gop_is_described_without_a_new_period_from_version_4_on() {
    use livetier_sequencer::{RuleVersion, Sequencer};
    for rule_version in [RuleVersion::V3, RuleVersion::V4] {
        let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..8000)]);
        fixture.sequencer = Sequencer::with_rule_version(rule_version);
        fixture.edit_uploads(|upload| {
            upload.description.open_gop =
                upload.description.name == "v0" && upload.part.start_us >= 2 * SECOND;
        });
        fixture.run_until(9 * SECOND);
        let mut tracks = fixture.get_stream().definition.tracks.iter();
        assert_eq!(
            tracks.any(|track| track.open_gop),
            rule_version == RuleVersion::V4
        );
        assert_eq!(fixture.get_track("v0").period_starts().len(), 1);
    }
}
