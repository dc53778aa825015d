//! The media of a sender, in one form for both containers.

use std::sync::Arc;

use bytes::Bytes;

/// The unit of all times, which is that of MPEG-TS.
pub(crate) const TICKS_PER_SECOND: i64 = 90_000;

/// One configuration of a track. A run takes only frames whose track equals one of its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Track {
    /// The PID, or FLV's tag type.
    pub id: u16,
    pub is_video: bool,
    /// The name under which the track is published if it is audio. It does not depend on which other tracks have frames.
    pub name: String,
    /// FLV's sequence header, or the stream type and the descriptors of MPEG-TS.
    pub header: Bytes,
    /// What the frames themselves state about their format, such as their sequence parameter sets.
    pub format: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameType {
    /// Decodes by itself, as all audio does.
    Key,
    /// An intra picture of H.264 that is not an IDR picture. It begins a segment, but Chromium's decoder
    /// fails there if later frames name earlier ones.
    OpenKey,
    /// Begins an intra refresh, so a decoder that starts here has whole pictures some frames later.
    Refresh,
    Dependent,
}

#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub track: Arc<Track>,
    pub frame_type: FrameType,
    /// By the sender's clock. A PES packet need not have one.
    pub decode_time: Option<i64>,
    /// The presentation time less the decode time. FLV has it in `payload`.
    pub composition_offset: i64,
    pub payload: Bytes,
}

/// What the reader of a container finds.
#[derive(Debug)]
pub(crate) enum MediaEvent {
    /// The identifiers of the tracks that may have frames from now on, in the sender's order.
    Tracks {
        video: Option<u16>,
        audio: Vec<u16>,
    },
    Frame(Frame),
    /// Data of the track with this identifier is missing.
    Loss(u16),
}

impl Track {
    pub fn describe(&self) -> String {
        let kind = if self.is_video { "video" } else { "audio" };
        format!("{kind} track {}", self.id)
    }
}
