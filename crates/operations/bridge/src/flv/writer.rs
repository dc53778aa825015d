//! Writes the frames of one run as FLV.

use std::sync::Arc;

use bytes::{BufMut, Bytes};

use super::{AUDIO_TAG, TICKS_PER_MS, VIDEO_TAG, aac::AacTimeline};
use crate::frame::{Frame, Track};

/// The length of a tag has 24 bits.
pub(super) const MAX_PAYLOAD_BYTES: usize = 0xff_ffff;

pub(crate) struct FlvWriter {
    /// What precedes the next frame.
    output: Vec<u8>,
    /// The tracks whose sequence header is not yet written.
    new_tracks: Vec<Arc<Track>>,
    aac: Option<AacTimeline>,
}

impl FlvWriter {
    pub fn new(tracks: &[Arc<Track>]) -> Self {
        // ffmpeg waits for each kind of track that the file header announces.
        let flags = tracks
            .iter()
            .map(|track| if track.is_video { 1 } else { 4 });
        let audio = tracks.iter().find(|track| !track.is_video);
        Self {
            output: [b"FLV\x01", &[flags.sum()][..], b"\0\0\0\x09\0\0\0\0"].concat(),
            new_tracks: tracks.to_vec(),
            aac: audio.and_then(|track| AacTimeline::parse(&track.header)),
        }
    }

    /// Whether the audio is written without holes or overlaps, so that it can be copied.
    pub fn fills_audio(&self) -> bool {
        self.aac.is_some()
    }

    /// Returns the frame's tag, and those that must precede it.
    pub fn write_frame(&mut self, frame: &Frame, time: i64) -> Bytes {
        let tag_type = if frame.track.is_video {
            VIDEO_TAG
        } else {
            AUDIO_TAG
        };
        let output = &mut self.output;
        for track in self
            .new_tracks
            .extract_if(.., |track| *track == frame.track)
        {
            if !track.header.is_empty() {
                write_tag(output, tag_type, time, &track.header);
            }
        }
        match self.aac.as_mut().filter(|_| tag_type == AUDIO_TAG) {
            Some(aac) => {
                if let [silent_times @ .., time] = &aac.schedule_frame(time)[..] {
                    for &time in silent_times {
                        write_tag(output, tag_type, time, &aac.silent_frame);
                    }
                    write_tag(output, tag_type, *time, &frame.payload);
                }
            }
            None => write_tag(output, tag_type, time, &frame.payload),
        }
        std::mem::take(output).into()
    }
}

pub(super) fn write_tag(output: &mut Vec<u8>, tag_type: u8, time: i64, payload: &[u8]) {
    output.put_u8(tag_type);
    output.put_uint(payload.len() as u64, 3);
    // The highest byte of the timestamp comes last.
    let time_ms = (time.max(0) + TICKS_PER_MS / 2) / TICKS_PER_MS;
    output.put_u32((time_ms as u32).rotate_left(8));
    output.put_uint(0, 3);
    output.put_slice(payload);
    output.put_u32(11 + payload.len() as u32);
}
