//! Spools of releases 0.1.0 and 0.2.0.

use livetier_sequencer::{Command, PartUpload};
use livetier_timeline::{Checksum, Epoch, Part, Position};
use serde_json::{Value, json};

use super::{Fixture, TestDisk, build_video, load_stream};
use crate::{
    encoder::START_UNIX_TIME_US,
    media::{AUDIO_FRAME_TICKS, FragmentHeader, SampleId, build_fragment, build_section},
    origins::STREAM_NAME,
};

const PART_FRAMES: usize = 10;
const PART_US: i64 = 333_333;

fn compute_hash(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

/// The header of version 1 suits the values of both versions, and has no hash of its own.
fn write_file(disk: &TestDisk, name: &str, value: Value, payload: &[u8]) {
    let header = json!({"version": 1, "payload_hash": compute_hash(payload), "value": value});
    let content = [format!("{header}\n").as_bytes(), payload].concat();
    disk.files.borrow_mut().insert(name.into(), content.into());
}

/// Spools the parts `indices` of the video of the encoder `run`, whose segments have 6.
fn write_parts(disk: &TestDisk, run: usize, indices: std::ops::Range<usize>, offset_us: i64) {
    for index in indices.clone() {
        let (number, start_us) = (100 * run + index, index as i64 * PART_US);
        let info = json!({
            "track": "video", "period": run, "start_us": start_us, "duration_us": PART_US + 1,
            "received_at_us": START_UNIX_TIME_US - (indices.end - index - 1) as i64 * PART_US,
            "init": (index % 6 == 0).then(|| build_section(true, run as u32)),
            "source": {"offset_us": offset_us},
        });
        let frames = index * PART_FRAMES..(index + 1) * PART_FRAMES;
        let payload = build_video(run, frames, PART_FRAMES).concat();
        write_file(
            disk,
            &format!("{number:020}.part"),
            json!({"info": info}),
            &payload,
        );
    }
    write_file(
        disk,
        "video.init",
        json!("video"),
        &build_section(true, run as u32),
    );
}

/// Returns a gateway that starts on `disk` while the origins are down.
fn start_gateway(disk: TestDisk) -> Fixture {
    let mut fixture = Fixture::start();
    (fixture.disk, fixture.is_reachable) = (disk, false);
    fixture.restart_gateway();
    fixture.advance_time(100_000);
    fixture
}

/// Lets the gateway reach the origins, and returns the end of each source's video in parts.
fn upload_spool(fixture: &mut Fixture) -> Vec<(usize, i64)> {
    fixture.is_reachable = true;
    fixture.advance_time(2_000_000);
    let sources = fixture.origins.sequencer.list_sources(STREAM_NAME);
    let videos = sources.map(|(_, source)| &source.tracks["video"].parts);
    videos
        .map(|parts| (parts.len(), parts.back().unwrap().end_us / PART_US))
        .collect()
}

fn list_old_files(disk: &TestDisk) -> Vec<String> {
    let mut names = Vec::from_iter(disk.files.borrow().keys().cloned());
    names.retain(|name| {
        [".part", ".init", ".period"]
            .iter()
            .any(|suffix| name.ends_with(suffix))
    });
    names
}

#[test]
fn parts_whose_section_only_the_origins_have_are_uploaded() {
    let (disk, section) = (TestDisk::default(), build_section(true, 0));
    write_parts(&disk, 0, 2..6, 0);
    write_parts(&disk, 1, 0..6, 0);
    let hashes = json!({"init_hashes": {"video": compute_hash(&section)}});
    write_file(&disk, "current.period", hashes, &[]);
    let mut fixture = start_gateway(disk);
    fixture.restart_gateway();
    let track =
        json!({"name": "video", "kind": "video", "bandwidth": 1000, "codecs": "avc1.64001e"});
    let definition = json!({"target_duration_s": 2, "part_target_s": 0.342, "tracks": [track]});
    let create_stream = Command::CreateStream {
        stream: STREAM_NAME.into(),
        definition: serde_json::from_value(definition).unwrap(),
        epoch: Epoch(1),
    };
    let put_section = Command::PutInit {
        stream: STREAM_NAME.into(),
        track: "video".into(),
        writer: String::new(),
        bytes: section,
    };
    let upload = PartUpload {
        position: Position { msn: 0, part: 0 },
        part: Part {
            duration_us: 333_333,
            length: 1,
            checksum: Checksum::compute(b"x"),
            independent: true,
            last: false,
        },
        writer: String::new(),
        date_us: None,
        decode_time_us: None,
        received_at_us: START_UNIX_TIME_US,
    };
    let put_part = Command::PutPart {
        stream: STREAM_NAME.into(),
        track: "video".into(),
        upload,
    };
    for command in [create_stream, put_section, put_part] {
        (fixture
            .origins
            .sequencer
            .apply_command(&command, &mut Vec::new()))
        .unwrap();
    }
    assert_eq!(upload_spool(&mut fixture), [(4, 6), (6, 6)]);
    assert_eq!(list_old_files(&fixture.disk), [""; 0]);
}

#[test]
fn spool_on_a_full_disk_is_uploaded() {
    let disk = TestDisk {
        is_full: true,
        ..TestDisk::default()
    };
    write_parts(&disk, 0, 0..12, 0);
    let mut fixture = start_gateway(disk);
    assert_eq!(upload_spool(&mut fixture), [(12, 12)]);
    assert_eq!(list_old_files(&fixture.disk), [""; 0]);
}

#[test]
fn encoder_continues_although_a_crash_has_left_only_some_old_files() {
    let disk = TestDisk::default();
    write_parts(&disk, 0, 0..6, 0);
    let (name, section) = ("audio.init", build_section(false, 0));
    let track = json!({"track": "audio", "announced_at_us": 1, "parts": []});
    write_file(&disk, name, track, &section);
    let remaining = disk.files.borrow()[name].clone();
    let mut fixture = start_gateway(disk);
    upload_spool(&mut fixture);
    fixture
        .disk
        .files
        .borrow_mut()
        .insert(name.into(), remaining);
    fixture.restart_gateway();
    fixture
        .send_file("video/1.m4s", build_video(0, 60..120, PART_FRAMES))
        .unwrap();
    assert_eq!(upload_spool(&mut fixture), [(12, 12)]);
}

#[test]
fn track_keeps_its_shift() {
    let disk = TestDisk::default();
    write_parts(&disk, 0, 6..12, 2_000_000);
    let track = json!({"track": "video", "announced_at_us": 1, "parts": []});
    write_file(&disk, "video.init", track, &build_section(true, 0));
    let mut fixture = start_gateway(disk);
    upload_spool(&mut fixture);
    fixture
        .send_file("video/1.m4s", build_video(0, 60..120, PART_FRAMES))
        .unwrap();
    assert_eq!(upload_spool(&mut fixture), [(12, 18)]);
}

#[test]
fn two_gateways_give_their_encoders_different_sources() {
    let sources = ["gateway", "other"].map(|gateway| {
        let disk = TestDisk::default();
        write_parts(&disk, 0, 0..6, 0);
        let mut fixture = start_gateway(disk.clone());
        let mut settings = load_stream(&TestDisk::default(), fixture.time).settings;
        settings.gateway = gateway.into();
        fixture.stream = super::Stream::load(STREAM_NAME, settings, &disk, fixture.time).unwrap();
        upload_spool(&mut fixture);
        fixture.calls.pop().unwrap().source
    });
    assert_ne!(sources[0], sources[1]);
}

/// Release 0.1.0 stored only the shifted decode times.
#[test]
fn track_with_an_unknown_shift_continues_beside_the_others() {
    const AUDIO_FRAMES: usize = 94;
    let disk = TestDisk::default();
    write_parts(&disk, 0, 54..60, 0);
    let build_segment =
        |index: usize| {
            let samples = Vec::from_iter((index * AUDIO_FRAMES..).take(AUDIO_FRAMES).map(
                |index| SampleId {
                    run: 0,
                    track: 1,
                    index,
                    capture_time_us: 0,
                    is_key_frame: true,
                },
            ));
            let header = FragmentHeader {
                sequence_number: 0,
                start_ticks: samples[0].index as i64 * AUDIO_FRAME_TICKS,
                sample_ticks: AUDIO_FRAME_TICKS,
                has_styp: false,
            };
            build_fragment(&header, &samples)
        };
    let section = build_section(false, 0);
    let info = json!({
        "track": "audio", "period": 0, "start_us": 18_048_000, "duration_us": 2_005_333,
        "received_at_us": START_UNIX_TIME_US, "init": section,
    });
    write_file(
        &disk,
        "00000000000000000099.part",
        json!({"info": info}),
        &build_segment(9),
    );
    write_file(&disk, "audio.init", json!("audio"), &section);
    let mut fixture = start_gateway(disk);
    upload_spool(&mut fixture);
    let audio = fixture.open_request("audio/5.m4s", [build_segment(4)]);
    (fixture.send_file("video/11.m4s", build_video(0, 600..660, PART_FRAMES))).unwrap();
    fixture.advance_time(2_000_000);
    (fixture.send_file("video/12.m4s", build_video(0, 660..720, PART_FRAMES))).unwrap();
    fixture.finish_request(audio).unwrap();
    assert_eq!(upload_spool(&mut fixture), [(18, 72)]);
    let (_, source) = fixture
        .origins
        .sequencer
        .list_sources(STREAM_NAME)
        .next()
        .unwrap();
    let end_us = source.tracks["audio"].parts.back().unwrap().end_us;
    assert!((22_000_000..22_300_000).contains(&end_us), "{end_us}");
}
