use super::chunks::ChunkReader;
use crate::{
    flv::{AUDIO_TAG, VIDEO_TAG},
    fuzzing::{check_mutations, read_rtmp, start_session},
};

/// Returns the chunks of a message, of which the first has a type 0 header.
fn encode_chunks(id: u8, type_id: u8, timestamp_ms: u32, payload: &[u8]) -> Vec<Vec<u8>> {
    let mut header = vec![id];
    header.extend(&timestamp_ms.min(0xff_ffff).to_be_bytes()[1..]);
    header.extend(&(payload.len() as u32).to_be_bytes()[1..]);
    header.extend([type_id, 1, 0, 0, 0]);
    if timestamp_ms >= 0xff_ffff {
        header.extend(timestamp_ms.to_be_bytes());
    }
    let headers = std::iter::once(header).chain(std::iter::repeat(vec![0xc0 | id]));
    Vec::from_iter(
        headers
            .zip(payload.chunks(128))
            .map(|(header, data)| [&header, data].concat()),
    )
}

/// Returns the timestamp and the payload of each media message. The bytes arrive one by one.
fn read_media(bytes: &[u8]) -> Vec<(u32, Vec<u8>)> {
    let mut session = start_session();
    for byte in bytes {
        session.handle_bytes(&[*byte]).unwrap();
    }
    let messages = std::iter::from_fn(|| session.poll_media());
    Vec::from_iter(messages.map(|message| (message.timestamp_ms, message.payload.into())))
}

#[test]
fn interleaved_chunks_keep_their_messages() {
    let [video, audio] = [
        encode_chunks(6, VIDEO_TAG, 5, &[1; 300]),
        encode_chunks(4, AUDIO_TAG, 7, &[2; 200]),
    ];
    let chunks = [&video[0], &audio[0], &video[1], &audio[1], &video[2]].map(Vec::as_slice);
    assert_eq!(
        read_media(&chunks.concat()),
        [(7, vec![2; 200]), (5, vec![1; 300])]
    );
}

#[test]
fn short_headers_continue_the_timestamps() {
    let first = encode_chunks(4, AUDIO_TAG, 100, b"a").concat();
    let bytes = [
        &first[..],
        b"\x44\0\0\x0a\0\0\x02\x08bb",
        b"\x84\0\0\x14cc",
        b"\xc4dd",
    ]
    .concat();
    let timestamps_ms = read_media(&bytes)
        .into_iter()
        .map(|(timestamp_ms, _)| timestamp_ms);
    assert_eq!(Vec::from_iter(timestamps_ms), [100, 110, 130, 150]);
}

#[test]
fn later_chunks_may_repeat_the_extended_timestamp_or_not() {
    for repeated in [&b""[..], b"\x01\0\0\0"] {
        let mut chunks = encode_chunks(6, VIDEO_TAG, 1 << 24, &[9; 129]);
        chunks[1].splice(1..1, repeated.iter().copied());
        assert_eq!(read_media(&chunks.concat()), [(1 << 24, vec![9; 129])]);
    }
}

#[test]
fn later_chunks_may_repeat_the_whole_header() {
    let first = &encode_chunks(6, VIDEO_TAG, 5, &[9; 256])[0];
    assert_eq!(read_media(&first.repeat(2)), [(5, vec![9; 256])]);
}

#[test]
fn metadata_and_commands_with_any_values_are_accepted() {
    let values =
        b"\x02\0\x0aonMetaData\x03\0\x01d\x0b\0\0\0\0\0\0\0\0\0\0\0\x01t\x02\0\x01\xe9\0\0\x09";
    let messages = [
        (18, &values[..]),
        (20, values),
        (20, b"\x05"),
        (AUDIO_TAG, b"a"),
    ];
    let chunks = messages.map(|(type_id, payload)| encode_chunks(3, type_id, 0, payload).concat());
    assert_eq!(read_media(&chunks.concat()), [(0, b"a".into())]);
}

#[test]
fn aggregate_message_is_split() {
    let tags = b"\x08\0\0\x01\0\0\x10\0\0\0\0a\0\0\0\x0c\x09\0\0\x01\0\0\x15\0\0\0\0v\0\0\0\x0c";
    let bytes = encode_chunks(4, 22, 100, tags).concat();
    assert_eq!(read_media(&bytes), [(100, b"a".into()), (105, b"v".into())]);
}

#[test]
fn acknowledgement_has_the_total_of_the_bytes() {
    let (mut session, mut replies) = (start_session(), ChunkReader::default());
    let message = encode_chunks(2, 5, 0, &10_u32.to_be_bytes()).concat();
    let totals = [(); 2].map(|()| {
        session.handle_bytes(&message).unwrap();
        replies.push_bytes(&session.take_output());
        let reply = std::iter::from_fn(|| replies.poll_message().unwrap()).last();
        u32::from_be_bytes(reply.unwrap().payload[..].try_into().unwrap())
    });
    assert_eq!(totals[1] - totals[0], message.len() as u32);
}

#[test]
fn corrupt_connection_causes_no_panic() {
    let key_frame = b"\x17\x01\0\0\0\0\0\0\x04\x67\x42\0\x1e\0\0\0\x02\x68P\0\0\0\x02\x65\x88";
    let messages = [
        (AUDIO_TAG, 0, &b"\xaf\0\x12\x90"[..]),
        (VIDEO_TAG, 0, key_frame),
        (AUDIO_TAG, 0, b"\xaf\x01f"),
        (VIDEO_TAG, 1 << 24, key_frame),
        (AUDIO_TAG, 500, b"\xaf\x01f"),
        (1, 0, b"\0\0\0\x80"),
        (20, 0, b"\x02\0\x0ccreateStream\0\0\0\0\0\0\0\0\0"),
    ];
    let chunks = messages.map(|(type_id, timestamp_ms, payload)| {
        encode_chunks(4, type_id, timestamp_ms, payload).concat()
    });
    check_mutations(&chunks.concat(), read_rtmp);
}
