//! The server's side of one RTMP connection that publishes. No I/O.
//!
//! It reads only the values that it needs, so metadata of any form is accepted.

use std::collections::VecDeque;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::{Buf, Bytes};
use rml_rtmp::{
    chunk_io::ChunkSerializer,
    handshake::{Handshake, HandshakeProcessResult, PeerType},
    messages::{PeerBandwidthLimitType, RtmpMessage, UserControlEventType},
    rml_amf0::Amf0Value,
    time::RtmpTimestamp,
};

use super::chunks::{ChunkReader, Message};
use crate::flv::{AUDIO_TAG, VIDEO_TAG};

const USER_CONTROL: u8 = 4;
const WINDOW_SIZE: u8 = 5;
const AMF3_COMMAND: u8 = 17;
const AMF0_COMMAND: u8 = 20;
const AGGREGATE: u8 = 22;
const PING_REQUEST: u16 = 6;
const PEER_BANDWIDTH_BYTES: u32 = 2_500_000;
const REPLY_CHUNK_BYTES: u32 = 4096;
/// What a sender may send before its stream key: 3,073 bytes of handshake, and a few commands.
const MAX_SETUP_BYTES: u64 = 6 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    Connecting,
    Publishing,
    Finished,
}

pub(crate) struct Session {
    expected_key: Option<String>,
    state: State,
    handshake: Option<Handshake>,
    chunks: ChunkReader,
    serializer: ChunkSerializer,
    stream_count: u32,
    received_bytes: u64,
    acknowledged_bytes: u64,
    window_bytes: u32,
    output: Vec<u8>,
    media: VecDeque<Message>,
}

impl Session {
    pub fn new(expected_key: Option<String>) -> Self {
        Self {
            expected_key,
            state: State::Connecting,
            handshake: Some(Handshake::new(PeerType::Server)),
            chunks: ChunkReader::default(),
            serializer: ChunkSerializer::new(),
            stream_count: 0,
            received_bytes: 0,
            acknowledged_bytes: 0,
            window_bytes: PEER_BANDWIDTH_BYTES,
            output: Vec::new(),
            media: VecDeque::new(),
        }
    }

    /// After a failure, the output and the media up to it are still valid.
    pub fn handle_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.received_bytes += bytes.len() as u64;
        match &mut self.handshake {
            None => self.chunks.push_bytes(bytes),
            Some(handshake) => {
                match (handshake.process_bytes(bytes))
                    .context("it does not speak RTMP without TLS")?
                {
                    HandshakeProcessResult::InProgress { response_bytes } => {
                        self.output.extend(response_bytes);
                    }
                    HandshakeProcessResult::Completed {
                        response_bytes,
                        remaining_bytes,
                    } => {
                        self.handshake = None;
                        self.output.extend(response_bytes);
                        self.chunks.push_bytes(&remaining_bytes);
                    }
                }
            }
        }
        while self.state != State::Finished
            && let Some(message) = self.chunks.poll_message()?
        {
            self.handle_message(message)?;
        }
        ensure!(
            self.state != State::Connecting || self.received_bytes < MAX_SETUP_BYTES,
            "it sent {MAX_SETUP_BYTES} bytes without a stream key"
        );
        if self.received_bytes - self.acknowledged_bytes >= self.window_bytes.into() {
            self.acknowledged_bytes = self.received_bytes;
            let sequence_number = self.received_bytes as u32;
            self.send_message(0, RtmpMessage::Acknowledgement { sequence_number })?;
        }
        Ok(())
    }

    pub fn get_state(&self) -> State {
        self.state
    }

    /// Returns the bytes to send.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// Returns the next audio or video message.
    pub fn poll_media(&mut self) -> Option<Message> {
        self.media.pop_front()
    }

    fn handle_message(&mut self, message: Message) -> Result<()> {
        let mut payload = &message.payload[..];
        let is_publishing = self.state == State::Publishing;
        match message.type_id {
            AUDIO_TAG | VIDEO_TAG if is_publishing => self.media.push_back(message),
            AGGREGATE if is_publishing => {
                (self.split_aggregate(&message)).context("it sent an invalid aggregate message")?;
            }
            WINDOW_SIZE => self.window_bytes = payload.try_get_u32().unwrap_or(self.window_bytes),
            USER_CONTROL if payload.try_get_u16() == Ok(PING_REQUEST) => {
                let timestamp = RtmpTimestamp::new(payload.try_get_u32().unwrap_or(0));
                self.send_event(UserControlEventType::PingResponse, None, Some(timestamp))?;
            }
            // A command of AMF3 begins with a byte 0, and continues in AMF0.
            AMF0_COMMAND | AMF3_COMMAND => {
                self.handle_command(
                    message.stream_id,
                    payload.strip_prefix(&[0]).unwrap_or(payload),
                )?;
            }
            _ => {}
        }
        Ok(())
    }

    /// An aggregate message has FLV tags, whose timestamps are relative to the first.
    fn split_aggregate(&mut self, message: &Message) -> Option<()> {
        let (mut tags, mut first_timestamp_ms) = (&message.payload[..], None);
        while let Some(mut header) = tags.split_off(..11) {
            let (type_id, length) = (header.get_u8(), header.get_uint(3) as usize);
            let timestamp_ms = header.get_u32().rotate_right(8);
            let delta_ms =
                timestamp_ms.wrapping_sub(*first_timestamp_ms.get_or_insert(timestamp_ms));
            let payload = Bytes::copy_from_slice(tags.split_off(..length)?);
            tags = tags.get(4..).unwrap_or_default();
            if [AUDIO_TAG, VIDEO_TAG].contains(&type_id) {
                self.media.push_back(Message {
                    type_id,
                    stream_id: message.stream_id,
                    timestamp_ms: message.timestamp_ms.wrapping_add(delta_ms),
                    payload,
                });
            }
        }
        Some(())
    }

    fn handle_command(&mut self, stream_id: u32, mut values: &[u8]) -> Result<()> {
        let name = read_string(&mut values).unwrap_or_default();
        let transaction_id = read_number(&mut values).unwrap_or_default();
        match (name, self.state) {
            (b"connect", State::Connecting) => self.accept_connection(transaction_id)?,
            (b"createStream", _) => {
                self.stream_count = self.stream_count.wrapping_add(1);
                let values = [Amf0Value::Null, Amf0Value::Number(self.stream_count.into())];
                self.send_command(0, ("_result", transaction_id), values)?;
            }
            (b"publish", State::Connecting) => {
                // The command object is null or undefined.
                let mut arguments = values.get(1..).unwrap_or_default();
                self.authenticate(stream_id, read_string(&mut arguments).unwrap_or_default())?;
            }
            (b"play", State::Connecting) => bail!("it asked to play, not to publish"),
            (b"closeStream" | b"deleteStream", State::Publishing) => self.state = State::Finished,
            _ => {}
        }
        Ok(())
    }

    fn accept_connection(&mut self, transaction_id: f64) -> Result<()> {
        let packet =
            (self.serializer).set_max_chunk_size(REPLY_CHUNK_BYTES, RtmpTimestamp::new(0))?;
        self.output.extend(packet.bytes);
        self.send_message(
            0,
            RtmpMessage::WindowAcknowledgement {
                size: PEER_BANDWIDTH_BYTES,
            },
        )?;
        let (size, limit_type) = (PEER_BANDWIDTH_BYTES, PeerBandwidthLimitType::Dynamic);
        self.send_message(0, RtmpMessage::SetPeerBandwidth { size, limit_type })?;
        self.send_event(UserControlEventType::StreamBegin, Some(0), None)?;
        let server = build_object([
            ("fmsVer", Amf0Value::Utf8String("FMS/3,0,1,1233".into())),
            ("capabilities", Amf0Value::Number(31.0)),
        ]);
        let status = build_status("status", "NetConnection.Connect.Success", "Connected");
        self.send_command(0, ("_result", transaction_id), [server, status])?;
        self.send_command(
            0,
            ("onBWDone", 0.0),
            [Amf0Value::Null, Amf0Value::Number(8192.0)],
        )
    }

    fn authenticate(&mut self, stream_id: u32, stream_key: &[u8]) -> Result<()> {
        let is_equal = |key: &String| verify_slices_are_equal(key.as_bytes(), stream_key).is_ok();
        if !self.expected_key.as_ref().is_none_or(is_equal) {
            let status = build_status("error", "NetStream.Publish.BadName", "Wrong stream key");
            self.send_command(stream_id, ("onStatus", 0.0), [Amf0Value::Null, status])?;
            bail!("its stream key differs from --stream-key");
        }
        self.state = State::Publishing;
        self.send_event(UserControlEventType::StreamBegin, Some(stream_id), None)?;
        let status = build_status("status", "NetStream.Publish.Start", "Publishing");
        self.send_command(stream_id, ("onStatus", 0.0), [Amf0Value::Null, status])
    }

    fn send_command(
        &mut self,
        stream_id: u32,
        (name, transaction_id): (&str, f64),
        [command_object, argument]: [Amf0Value; 2],
    ) -> Result<()> {
        let command = RtmpMessage::Amf0Command {
            command_name: name.into(),
            transaction_id,
            command_object,
            additional_arguments: vec![argument],
        };
        self.send_message(stream_id, command)
    }

    fn send_event(
        &mut self,
        event_type: UserControlEventType,
        stream_id: Option<u32>,
        timestamp: Option<RtmpTimestamp>,
    ) -> Result<()> {
        let event = RtmpMessage::UserControl {
            event_type,
            stream_id,
            buffer_length: None,
            timestamp,
        };
        self.send_message(0, event)
    }

    fn send_message(&mut self, stream_id: u32, message: RtmpMessage) -> Result<()> {
        let payload = message.into_message_payload(RtmpTimestamp::new(0), stream_id)?;
        self.output
            .extend(self.serializer.serialize(&payload, true, false)?.bytes);
        Ok(())
    }
}

fn read_string<'a>(values: &mut &'a [u8]) -> Option<&'a [u8]> {
    *values = values.strip_prefix(&[2])?;
    let length = values.try_get_u16().ok()?;
    values.split_off(..usize::from(length))
}

fn read_number(values: &mut &[u8]) -> Option<f64> {
    *values = values.strip_prefix(&[0])?;
    values.try_get_f64().ok()
}

fn build_status(level: &str, code: &str, description: &str) -> Amf0Value {
    build_object([
        ("level", Amf0Value::Utf8String(level.into())),
        ("code", Amf0Value::Utf8String(code.into())),
        ("description", Amf0Value::Utf8String(description.into())),
        ("objectEncoding", Amf0Value::Number(0.0)),
    ])
}

fn build_object<const N: usize>(properties: [(&str, Amf0Value); N]) -> Amf0Value {
    Amf0Value::Object(properties.map(|(name, value)| (name.into(), value)).into())
}
