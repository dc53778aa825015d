//! Writes the media messages of RTMP as FLV, with one input for each configuration of the codecs.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::{BufMut, Bytes, BytesMut};
use tokio::sync::mpsc;

use crate::input::{Container, Input, InputWriter};

/// Version 1, with audio and video, and the size 0 of a previous tag.
const FILE_HEADER: &[u8] = b"FLV\x01\x05\0\0\0\x09\0\0\0\0";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TagType {
    Audio = 8,
    Video = 9,
}

pub(crate) struct FlvWriter {
    inputs: mpsc::Sender<Input>,
    writer: InputWriter,
    /// The payload of the latest sequence header of each type.
    sequence_headers: BTreeMap<TagType, Bytes>,
    /// A header has changed since the latest frame. The other type's may follow.
    needs_new_input: bool,
}

impl FlvWriter {
    pub async fn start(inputs: mpsc::Sender<Input>) -> Result<Self> {
        Ok(Self {
            writer: start_input(&inputs).await?,
            inputs,
            sequence_headers: BTreeMap::new(),
            needs_new_input: false,
        })
    }

    /// ffmpeg would copy frames that follow a changed header under the previous one.
    pub async fn write_tag(
        &mut self,
        tag_type: TagType,
        timestamp_ms: u32,
        payload: Bytes,
    ) -> Result<()> {
        // ffmpeg sends this empty header while it has not yet seen a frame of AAC.
        if tag_type == TagType::Audio && matches!(payload[..], [0xa0..=0xaf, 0]) {
            return Ok(());
        }
        if is_sequence_header(tag_type, &payload) {
            if let Some(previous) = self.sequence_headers.insert(tag_type, payload.clone()) {
                self.needs_new_input |= previous != payload;
                return Ok(());
            }
        } else if std::mem::take(&mut self.needs_new_input) {
            tracing::info!("the sender has changed a codec's configuration, so a new run starts");
            self.writer = start_input(&self.inputs).await?;
            for (&tag_type, header) in &self.sequence_headers {
                self.writer
                    .write_chunk(encode_tag(tag_type, timestamp_ms, header))
                    .await?;
            }
        }
        self.writer
            .write_chunk(encode_tag(tag_type, timestamp_ms, &payload))
            .await
    }
}

async fn start_input(inputs: &mpsc::Sender<Input>) -> Result<InputWriter> {
    let (mut writer, input) = Input::create(Container::Flv);
    inputs.send(input).await?;
    writer.write_chunk(Bytes::from_static(FILE_HEADER)).await?;
    Ok(writer)
}

fn is_sequence_header(tag_type: TagType, payload: &[u8]) -> bool {
    match (tag_type, payload) {
        // Sound format 10 is AAC.
        (TagType::Audio, [format, 0, ..]) => format >> 4 == 10,
        // Enhanced RTMP sets the highest bit, and has the packet type in the lowest four.
        (TagType::Video, [flags @ 0x80..=0xff, ..]) => flags & 0xf == 0,
        // Codec 7 is H.264.
        (TagType::Video, [flags, 0, ..]) => flags & 0xf == 7,
        _ => false,
    }
}

/// An RTMP message has the payload of an FLV tag, and its length has 24 bits too.
fn encode_tag(tag_type: TagType, timestamp_ms: u32, payload: &[u8]) -> Bytes {
    let mut tag = BytesMut::with_capacity(payload.len() + 15);
    tag.put_u8(tag_type as u8);
    tag.put_uint(payload.len() as u64, 3);
    // The highest byte of the timestamp comes last.
    tag.put_u32(timestamp_ms.rotate_left(8));
    tag.put_uint(0, 3);
    tag.put_slice(payload);
    tag.put_u32(tag.len() as u32);
    tag.freeze()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A timestamp exceeds 24 bits after 4.7 hours.
    #[test]
    fn tag_has_the_extended_timestamp() {
        assert_eq!(
            encode_tag(TagType::Video, 0x0102_0304, b"x"),
            &b"\x09\0\0\x01\x02\x03\x04\x01\0\0\0x\0\0\0\x0c"[..]
        );
    }

    #[tokio::test]
    async fn changed_sequence_header_starts_an_input_with_both_headers() {
        let (sender, mut inputs) = mpsc::channel(4);
        let mut writer = FlvWriter::start(sender).await.unwrap();
        let [video, stereo, mono, frame] = [b"\x17\0v", b"\xaf\0s", b"\xaf\0m", b"\xaf\x01f"];
        for payload in [video, stereo, frame, stereo, frame, mono, frame] {
            let tag_type = if payload == video {
                TagType::Video
            } else {
                TagType::Audio
            };
            writer
                .write_tag(tag_type, 0, Bytes::from_static(payload))
                .await
                .unwrap();
        }
        drop(writer);
        let mut last_bytes = Vec::new();
        while let Some(mut input) = inputs.recv().await {
            assert_eq!(input.chunks.recv().await.unwrap(), FILE_HEADER);
            while let Some(tag) = input.chunks.recv().await {
                last_bytes.push(tag[13]);
            }
            last_bytes.push(b'|');
        }
        assert_eq!(last_bytes, b"vsff|mvf|");
    }
}
