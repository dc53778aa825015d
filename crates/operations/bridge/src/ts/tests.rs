use std::sync::Arc;

use bytes::Bytes;

use super::*;
use crate::frame::{Frame, FrameType, MediaEvent, Track};

const H264: u8 = 0x1b;
const HEVC: u8 = 0x24;
const MPEG2: u8 = 0x02;
const AAC: u8 = 0x0f;
const KEY_FRAME: &[u8] = b"\0\0\x01\x09\xf0\0\0\x01\x67A\0\0\x01\x68P\0\0\x01\x65\x88";

/// Returns the tables and the packets of each frame. The only track has the PID 0x100.
fn write_stream(stream_type: u8, payloads: &[&[u8]]) -> Vec<u8> {
    let (header, format) = (vec![stream_type].into(), Bytes::new());
    let track = Arc::new(Track {
        id: 0,
        is_video: stream_type != AAC,
        name: String::new(),
        header,
        format,
    });
    let mut writer = TsWriter::new(vec![track.clone()]);
    Vec::from_iter(payloads.iter().flat_map(|payload| {
        let frame = Frame {
            track: track.clone(),
            frame_type: FrameType::Key,
            decode_time: None,
            composition_offset: 3,
            payload: payload.to_vec().into(),
        };
        writer.write_frame(&frame, Some(TIMESTAMP_MODULUS - 1))
    }))
}

/// Returns a PAT, and the PMT of each program that has streams. A stream is its type and its PID.
fn write_tables(programs: &[&[(u8, u8)]]) -> Vec<u8> {
    let mut writer = TsWriter::new(Vec::new());
    writer.output.clear();
    let pat = (1..=programs.len() as u8).flat_map(|number| [0, number, 0xf0, number]);
    writer.write_section(PAT_PID, (PAT_TABLE_ID, 1), &Vec::from_iter(pat));
    for (number, streams) in (1..)
        .zip(programs)
        .filter(|(_, streams)| !streams.is_empty())
    {
        let entries = streams
            .iter()
            .flat_map(|&(stream_type, pid)| [stream_type, 0xe0, pid, 0xf0, 0]);
        let pmt = Vec::from_iter([0xff, 0xff, 0xf0, 0].into_iter().chain(entries));
        writer.write_section(0x1000 + number, (PMT_TABLE_ID, number), &pmt);
    }
    writer.output
}

fn read_events(bytes: &[u8]) -> Vec<MediaEvent> {
    let mut reader = TsReader::default();
    let mut events = Vec::from_iter(
        bytes
            .chunks(100)
            .flat_map(|chunk| reader.read_bytes(chunk).unwrap()),
    );
    events.extend(reader.finish());
    events
}

fn read_frames(bytes: &[u8]) -> Vec<Option<Frame>> {
    Vec::from_iter(
        read_events(bytes)
            .into_iter()
            .filter_map(|event| match event {
                MediaEvent::Frame(frame) => Some(Some(frame)),
                MediaEvent::Loss(_) => Some(None),
                MediaEvent::Tracks { .. } => None,
            }),
    )
}

fn list_declared_pids(bytes: &[u8]) -> Vec<Vec<u16>> {
    Vec::from_iter(
        read_events(bytes)
            .into_iter()
            .filter_map(|event| match event {
                MediaEvent::Tracks { video, audio } => {
                    Some(video.into_iter().chain(audio).collect())
                }
                _ => None,
            }),
    )
}

#[test]
fn frames_of_each_size_are_read_as_they_were_written() {
    let payloads = Vec::from_iter((1..400).map(|length| vec![7; length]));
    let stream = write_stream(AAC, &Vec::from_iter(payloads.iter().map(Vec::as_slice)));
    let frames = read_frames(&[b"\x47 partial packet", &stream[..]].concat());
    assert_eq!(frames.len(), payloads.len());
    for (frame, payload) in frames.into_iter().flatten().zip(payloads) {
        let times = (frame.decode_time, frame.composition_offset);
        assert_eq!(
            (times, frame.payload),
            ((Some(TIMESTAMP_MODULUS - 1), 3), payload.into())
        );
    }
}

#[test]
fn changed_program_table_declares_its_tracks() {
    let (first, second) = ([(H264, 50), (AAC, 51)], [(H264, 60), (AAC, 61), (AAC, 62)]);
    let tables = [&first[..], &first, &second].map(|streams| write_tables(&[streams]));
    assert_eq!(
        list_declared_pids(&tables.concat()),
        [vec![50, 51], vec![60, 61, 62]]
    );
}

#[test]
fn other_programs_and_data_are_left_out() {
    let (radio, television) = ([(AAC, 40)], [(0x05, 49), (H264, 50), (AAC, 51), (0x86, 52)]);
    assert_eq!(
        list_declared_pids(&write_tables(&[&radio, &television])),
        [[50, 51]]
    );
    let tables = write_tables(&[&[], &radio, &television]).repeat(2);
    assert_eq!(list_declared_pids(&tables), [[50, 51]]);
}

#[test]
fn size_and_aspect_ratio_are_part_of_the_track() {
    let [first, other_picture_set, other_size] =
        [b"SP", b"SQ", b"TQ"].map(|&[sequence, picture]| {
            [
                0, 0, 1, 0x42, sequence, 0, 0, 1, 0x44, picture, 0, 0, 1, 0x26, b'I',
            ]
        });
    let changed_frame = Vec::from_iter(
        KEY_FRAME
            .iter()
            .map(|&byte| if byte == b'A' { b'B' } else { byte }),
    );
    let [wide, faster, narrow] = [b"\x33r", b"\x33R", b"\x23r"]
        .map(|fields| [&b"\0\0\x01\xb3WHS"[..], fields, b"\0\0\x01\0\0\x08"].concat());
    for (stream_type, payloads) in [
        (H264, [KEY_FRAME, KEY_FRAME, &changed_frame]),
        (HEVC, [&first, &other_picture_set, &other_size]),
        (MPEG2, [&wide, &faster, &narrow]),
    ] {
        let frames = Vec::from_iter(
            read_frames(&write_stream(stream_type, &payloads))
                .into_iter()
                .flatten(),
        );
        assert!(
            frames
                .iter()
                .all(|frame| frame.frame_type == FrameType::Key)
        );
        assert_eq!(frames[0].track, frames[1].track);
        assert_ne!(frames[1].track, frames[2].track);
    }
}

#[test]
fn key_frame_gets_the_parameter_sets_that_it_lacks() {
    let stream = write_stream(H264, &[KEY_FRAME, b"\0\0\x01\x09\xf0\0\0\x01\x65\x88"]);
    assert_eq!(read_frames(&stream)[1].as_ref().unwrap().payload, KEY_FRAME);
}

#[test]
fn missing_packet_is_a_loss_and_a_repeated_one_is_not() {
    let stream = write_stream(H264, &[&[KEY_FRAME, &[7; 400]].concat()[..]; 3]);
    let (before, after) = (&stream[..6 * PACKET_BYTES], &stream[7 * PACKET_BYTES..]);
    let list_frames =
        |bytes: Vec<u8>| Vec::from_iter(read_frames(&bytes).iter().map(Option::is_some));
    assert_eq!(list_frames([before, after].concat()), [true, false, true]);
    let without_frame = [&stream[..5 * PACKET_BYTES], &stream[8 * PACKET_BYTES..]].concat();
    assert_eq!(list_frames(without_frame), [true, false, true]);
    assert_eq!(
        list_frames([before, &stream[5 * PACKET_BYTES..]].concat()),
        [true; 3]
    );
}

#[test]
fn other_input_is_refused() {
    let error = TsReader::default()
        .read_bytes(&b"FLV".repeat(100_000))
        .unwrap_err();
    assert!(error.to_string().contains("not MPEG-TS"));
}

#[test]
fn corrupt_stream_causes_no_panic() {
    crate::fuzzing::check_mutations(
        &write_stream(H264, &[KEY_FRAME; 4]),
        crate::fuzzing::read_transport_stream,
    );
}

/// Returns a frame for each of the audio `pids`.
fn write_audio_packets(pids: &[u8]) -> Vec<u8> {
    let stream = write_stream(AAC, &[b"frame"]);
    let packet = &stream[stream.len() - PACKET_BYTES..];
    Vec::from_iter((pids.iter()).flat_map(|&pid| [&[SYNC_BYTE, 0x40, pid], &packet[3..]].concat()))
}

#[test]
fn audio_is_named_by_the_program_table_and_keeps_its_name() {
    let bytes = [
        write_tables(&[&[(AAC, 0x41), (AAC, 0x42), (AAC, 0x43)]]),
        write_audio_packets(&[0x42]),
        write_tables(&[&[(AAC, 0x43), (AAC, 0x44), (AAC, 0x45)]]),
        write_audio_packets(&[0x43, 0x44, 0x45]),
    ];
    let frames = read_frames(&bytes.concat()).into_iter().flatten();
    let names = Vec::from_iter(frames.map(|frame| frame.track.name.clone()));
    assert_eq!(names, ["audio2", "audio3", "audio", "audio4"]);
}

#[test]
fn audio_is_named_by_a_language_of_only_letters() {
    let languages = ["eng", "eng", "a/b", "", "spa"];
    let entries = (0x41..).zip(languages).flat_map(|(pid, language)| {
        let descriptor = match language {
            "" => Vec::new(),
            _ => [&[0x0a, 4], language.as_bytes(), &[0]].concat(),
        };
        [
            vec![AAC, 0xe0, pid, 0xf0, descriptor.len() as u8],
            descriptor,
        ]
        .concat()
    });
    let mut writer = TsWriter::new(Vec::new());
    writer.output = write_tables(&[&[]]);
    let pmt = Vec::from_iter([0xff, 0xff, 0xf0, 0].into_iter().chain(entries));
    writer.write_section(0x1001, (PMT_TABLE_ID, 1), &pmt);
    let bytes = [
        writer.output,
        write_audio_packets(&Vec::from_iter(0x41..=0x45)),
    ];
    let frames = read_frames(&bytes.concat()).into_iter().flatten();
    let names = Vec::from_iter(frames.map(|frame| frame.track.name.clone()));
    assert_eq!(
        names,
        ["audio-eng", "audio-eng2", "audio", "audio4", "audio-spa"]
    );
}

#[test]
fn key_frame_can_continue_in_a_packet_without_a_time() {
    let (start, slice) = KEY_FRAME.split_at(KEY_FRAME.len() - 5);
    let mut stream = write_stream(H264, &[start, slice]);
    // The flags precede the header's length and its two timestamps.
    let flags_index = stream.len() - slice.len() - 12;
    stream[flags_index] = 0;
    let frames = Vec::from_iter(read_frames(&stream).into_iter().flatten());
    assert!(matches!(&frames[..], [frame]
        if frame.frame_type == FrameType::Key && frame.decode_time.is_some() && frame.payload == KEY_FRAME));
}
