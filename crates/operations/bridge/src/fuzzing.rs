//! The entry points of the fuzz target. No input may cause a panic.

use crate::{
    feed::Muxer,
    flv::FlvReader,
    frame::MediaEvent,
    input::Container,
    rtmp::Session,
    run_splitter::{RunEvent, RunSplitter},
    ts::TsReader,
};

const PUBLISH_COMMAND: &[u8] = b"\x03\0\0\0\0\0\x0a\x14\0\0\0\0\x02\0\x07publish";

/// Reads `bytes` as the start of a connection, and as the chunks of one that publishes.
pub fn read_rtmp(bytes: &[u8]) {
    drop(Session::new(Some("key".into())).handle_bytes(bytes));
    let (mut session, mut reader) = (start_session(), FlvReader::default());
    drop(session.handle_bytes(bytes));
    let mut events = Vec::new();
    while let Some(message) = session.poll_media() {
        events.extend(reader.read_tag(message.type_id, message.timestamp_ms, message.payload));
    }
    events.extend(reader.finish());
    write_runs(Container::Flv, events);
}

pub fn read_transport_stream(bytes: &[u8]) {
    let mut reader = TsReader::default();
    let mut events = reader.read_bytes(bytes).unwrap_or_default();
    events.extend(reader.finish());
    write_runs(Container::MpegTs, events);
}

/// Returns a session whose sender may publish.
pub(crate) fn start_session() -> Session {
    let mut session = Session::new(None);
    let bytes = [&[3][..], &[0; 2 * 1536], PUBLISH_COMMAND].concat();
    session
        .handle_bytes(&bytes)
        .expect("the handshake is valid");
    session.take_output();
    session
}

/// Calls `read_bytes` with each prefix of `bytes`, and with several wrong values of each byte.
#[cfg(test)]
pub(crate) fn check_mutations(bytes: &[u8], read_bytes: fn(&[u8])) {
    for index in 0..bytes.len() {
        read_bytes(&bytes[..index]);
        for value in [0, 1, 0x80, 0xff, bytes[index] ^ 0x10, bytes[index] ^ 0x40] {
            read_bytes(&[&bytes[..index], &[value], &bytes[index + 1..]].concat());
        }
    }
}

fn write_runs(container: Container, events: Vec<MediaEvent>) {
    let (mut splitter, mut muxer) = (RunSplitter::new(false), None);
    for event in events {
        splitter.handle_event(event, 0);
    }
    splitter.finish();
    while let Some(event) = splitter.poll_event() {
        match event {
            RunEvent::Start(tracks) => muxer = Some(Muxer::new(container, tracks)),
            RunEvent::Frame(frame, time) => {
                muxer
                    .as_mut()
                    .expect("a start precedes the frames")
                    .write_frame(&frame, time);
            }
        }
    }
}
