use bytes::Bytes;

use super::{aac::AacTimeline, writer::write_tag, *};
use crate::frame::{Frame, FrameType, MediaEvent};

const AVC_HEADER: &[u8] = b"\x17\0\0\0\0\x01\x42\0\x1e\xff\xe1\0\x05\x67\x42\0\x1eA\x01\0\x02\x68P";
const IDR_SLICE: &[u8] = b"\x65\x88";
const SECOND_IDR_SLICE: &[u8] = b"\x65\x08";
const INTER_SLICE: &[u8] = b"\x41\x9a";
const SEI: &[u8] = b"\x06\x05";

fn encode_avc(flags: u8, units: &[&[u8]]) -> Vec<u8> {
    let units = units
        .iter()
        .map(|unit| [&(unit.len() as u32).to_be_bytes(), *unit].concat());
    [vec![flags, 1, 0, 0, 0], units.flatten().collect()].concat()
}

fn read_frames(tag_type: u8, tags: Vec<(u32, Vec<u8>)>) -> Vec<Frame> {
    let (mut reader, mut events) = (FlvReader::default(), Vec::new());
    for (timestamp_ms, payload) in tags {
        events.extend(reader.read_tag(tag_type, timestamp_ms, payload.into()));
    }
    let frames = events.into_iter().chain(reader.finish());
    Vec::from_iter(frames.filter_map(|event| match event {
        MediaEvent::Frame(frame) => Some(frame),
        _ => None,
    }))
}

/// A timestamp exceeds 24 bits after 4.7 hours.
#[test]
fn tag_has_the_extended_timestamp() {
    let mut tag = Vec::new();
    write_tag(&mut tag, VIDEO_TAG, 0x0102_0304 * TICKS_PER_MS, b"x");
    assert_eq!(tag, b"\x09\0\0\x01\x02\x03\x04\x01\0\0\0x\0\0\0\x0c");
}

#[test]
fn messages_of_one_picture_become_one_frame() {
    let messages = [
        (0x27, SEI),
        (0x17, IDR_SLICE),
        (0x17, SECOND_IDR_SLICE),
        (0x27, INTER_SLICE),
        (0x27, INTER_SLICE),
    ];
    let tags = messages.map(|(flags, unit)| (0, encode_avc(flags, &[unit])));
    let frames = read_frames(VIDEO_TAG, [&[(0, AVC_HEADER.into())], &tags[..]].concat());
    let inter_frame = (
        FrameType::Dependent,
        Bytes::from(encode_avc(0x27, &[INTER_SLICE])),
    );
    let key_frame = (
        FrameType::Key,
        encode_avc(0x17, &[SEI, IDR_SLICE, SECOND_IDR_SLICE]).into(),
    );
    assert_eq!(
        Vec::from_iter(
            frames
                .into_iter()
                .map(|frame| (frame.frame_type, frame.payload))
        ),
        [key_frame, inter_frame.clone(), inter_frame]
    );
}

#[test]
fn frames_have_only_whole_units_with_their_lengths() {
    let valid = encode_avc(0x17, &[SEI, IDR_SLICE]);
    let start_codes = [&valid[..5], b"\0\0\0\x01", SEI, b"\0\0\x01", IDR_SLICE].concat();
    for messages in [
        vec![encode_avc(0x17, &[SEI, b"", IDR_SLICE, b""])],
        vec![valid.clone(), encode_avc(0x27, &[b""])],
        vec![[&valid[..], b"\0\0"].concat()],
        vec![start_codes],
        vec![valid.clone(), valid[..valid.len() - 1].into()],
    ] {
        let tags = std::iter::once(AVC_HEADER.into()).chain(messages.clone());
        let frames = read_frames(VIDEO_TAG, tags.map(|payload| (0, payload)).collect());
        let payloads = Vec::from_iter(frames.iter().map(|frame| &frame.payload));
        assert_eq!(payloads, [&valid], "{messages:?}");
    }
}

#[test]
fn start_codes_in_the_sequence_header_and_the_frames_are_replaced() {
    for code in [&b"\0\0\0\x01"[..], b"\0\0\x01"] {
        let header = [b"\x17\0\0\0\0", code, b"\x67\x42\0\x1eA", code, b"\x68P"].concat();
        let frame = [b"\x17\x01\0\0\0", code, IDR_SLICE].concat();
        let frames = read_frames(VIDEO_TAG, vec![(0, header), (0, frame)]);
        assert_eq!(frames[0].track.header, AVC_HEADER);
        assert_eq!(frames[0].payload, encode_avc(0x17, &[IDR_SLICE]));
    }
}

/// The length 0x105 looks like a start code and the header of an IDR slice.
#[test]
fn length_that_replaces_a_start_code_is_no_start_code() {
    let header = b"\x17\0\0\0\0\0\0\x01\x67\x42\0\x1eA\0\0\x01\x68P".to_vec();
    let slice = [INTER_SLICE, &[0xaa; 0x103]].concat();
    let frame = [b"\x27\x01\0\0\0\0\0\x01", &slice[..]].concat();
    let frames = read_frames(VIDEO_TAG, vec![(0, header), (0, frame)]);
    assert_eq!(frames[0].frame_type, FrameType::Dependent);
    assert_eq!(frames[0].payload, encode_avc(0x27, &[&slice]));
}

#[test]
fn parameter_sets_inside_a_frame_replace_the_sequence_header() {
    let tags = [b"\x67\x42\0\x1eA", b"\x67\x42\0\x1eB"]
        .map(|sequence_set| (0, encode_avc(0x17, &[sequence_set, b"\x68P", IDR_SLICE])));
    let frames = read_frames(VIDEO_TAG, tags.into());
    let changed_header = AVC_HEADER
        .iter()
        .map(|&byte| if byte == b'A' { b'B' } else { byte });
    assert_eq!(frames[0].track.header, AVC_HEADER);
    assert_eq!(frames[1].track.header, Vec::from_iter(changed_header));
}

#[test]
fn key_frame_gets_the_picture_parameter_set_that_the_header_lacks() {
    let (new_set, old_set): (&[u8], &[u8]) = (b"\x68Q", b"\x68P");
    let (sent, expected): (Vec<_>, Vec<_>) = [
        (0x17, &[new_set, IDR_SLICE][..], &[new_set, IDR_SLICE][..]),
        (0x27, &[INTER_SLICE], &[INTER_SLICE]),
        (0x17, &[SEI, IDR_SLICE], &[new_set, SEI, IDR_SLICE]),
        (0x27, &[old_set, INTER_SLICE], &[old_set, INTER_SLICE]),
        (0x17, &[IDR_SLICE], &[IDR_SLICE]),
    ]
    .into_iter()
    .map(|(flags, sent, expected)| ((0, encode_avc(flags, sent)), encode_avc(flags, expected)))
    .collect();
    let frames = read_frames(VIDEO_TAG, [vec![(0, AVC_HEADER.into())], sent].concat());
    assert!(frames.iter().all(|frame| frame.track == frames[0].track));
    assert_eq!(
        Vec::from_iter(frames.into_iter().map(|frame| frame.payload)),
        expected
    );
}

#[test]
fn only_a_changed_sequence_header_changes_the_track() {
    let [stereo, mono, empty, frame]: [&[u8]; 4] =
        [b"\xaf\0s", b"\xaf\0m", b"\xaf\0", b"\xaf\x01f"];
    let tags = [
        frame, stereo, frame, empty, frame, stereo, frame, mono, frame,
    ];
    let frames = read_frames(AUDIO_TAG, tags.map(|payload| (0, payload.into())).into());
    let headers = Vec::from_iter(frames.iter().map(|frame| &frame.track.header[..]));
    assert_eq!(headers, [stereo, stereo, stereo, mono]);
}

#[test]
fn aac_frames_have_neither_an_adts_header_nor_the_configuration() {
    let tags: [&[u8]; 5] = [
        b"\xaf\0\x12\x10",
        b"\xaf\x01\x12\x10",
        b"\xaf\x01f",
        b"\xaf\x01\xff\xf1\x50\x80\x01\x1f\xfcf",
        b"\xaf\x01\xff\xf0\x50\x80\x01\x5f\xfcCCf",
    ];
    let frames = read_frames(AUDIO_TAG, tags.map(|payload| (0, payload.into())).into());
    let payloads = Vec::from_iter(frames.iter().map(|frame| &frame.payload[..]));
    assert_eq!(payloads, [b"\xaf\x01f"; 3]);
}

#[test]
fn holes_in_aac_are_filled_and_excess_frames_are_dropped() {
    // At 32 kHz a frame lasts 32 ms.
    let header = b"\xaf\0\x12\x90";
    let tags = [0, 40, 384, 416, 448, 480, 512, 512, 512, 512, 608]
        .map(|timestamp_ms| (timestamp_ms, b"\xaf\x01f".into()));
    let frames = read_frames(AUDIO_TAG, [&[(0, header.into())], &tags[..]].concat());
    let mut writer = FlvWriter::new(&[frames[0].track.clone()]);
    assert!(writer.fills_audio());
    let write_frame = |frame: &Frame| writer.write_frame(frame, frame.decode_time.unwrap());
    let output = Vec::from_iter(frames.iter().flat_map(write_frame));

    let mut expected = b"FLV\x01\x04\0\0\0\x09\0\0\0\0".to_vec();
    write_tag(&mut expected, AUDIO_TAG, 0, header);
    for index in 0..20 {
        let payload: &[u8] = match index {
            6..16 => b"\xaf\x01\x20\0\0\0\0\0\x0e",
            _ => b"\xaf\x01f",
        };
        write_tag(&mut expected, AUDIO_TAG, index * 32 * TICKS_PER_MS, payload);
    }
    assert_eq!(output, expected);
}

#[test]
fn aac_that_is_stamped_late_gets_no_silence() {
    let mut timeline = AacTimeline::parse(b"\xaf\0\x12\x90").unwrap();
    for index in 0..100 {
        // Every 20th frame is 300 ms late, and the next ones have queued behind it.
        let delayed_ms = (index >= 20).then(|| index / 20 * 640 + 300 + index % 20);
        let time_ms = (32 * index).max(delayed_ms.unwrap_or(0));
        let times = timeline.schedule_frame(time_ms * TICKS_PER_MS);
        assert_eq!(times, [32 * index * TICKS_PER_MS]);
    }
}

/// The channel configuration 0 refers to a program config element, which Chromium refuses.
#[test]
fn aac_without_a_standard_layout_is_not_copied() {
    assert!(AacTimeline::parse(b"\xaf\0\x11\x80").is_none());
}
