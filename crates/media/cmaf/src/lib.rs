//! Splits a CMAF byte stream into initialization sections and fragments, and reads the properties
//! that delivery needs from them. No I/O. Box layouts are those of ISO/IEC 14496-12.

mod audio_config;
mod bitstream;
mod boxes;
mod captions;
mod codecs;
mod decode_time;
mod encryption;
mod events;
mod fragment;
mod hevc;
mod init;
mod movie_fragment;
mod random_access;
mod reader;
mod sample_encryption;
mod scte35;
mod silence;
mod splitter;
mod text;
mod writer;

pub use captions::CaptionServices;
pub use decode_time::shift_decode_time;
pub use encryption::{Encryption, EncryptionScheme, KeyId, MAX_PSSH_BYTES, Pssh};
pub use events::{EventMessage, SCTE35_SCHEME, is_event_section};
pub use fragment::{Fragment, Sample};
pub use hevc::convert_hev1_to_hvc1;
pub use init::{InitSection, MediaFormat};
pub use random_access::has_leading_pictures;
pub use reader::{FragmentReader, MAX_OVERLAP_US};
pub use sample_encryption::FragmentKey;
pub use scte35::{Splice, SpliceError};
pub use silence::SilentFrame;
pub use splitter::{Item, MAX_FRAGMENT_BYTES, MAX_INIT_BYTES, Splitter};
pub use text::{
    CueBox, TextSample, is_text_section, read_cue_boxes, write_cue_boxes, write_imsc_section,
    write_text_fragment, write_webvtt_section,
};

/// The reason for which input is not a usable CMAF track.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CmafError {
    #[error("the input is not fragmented MP4: a box header is invalid")]
    InvalidBoxHeader,
    #[error("the input ends inside a box or a fragment")]
    Truncated,
    #[error("the input is not CMAF: the {0} box is missing")]
    MissingBox(&'static str),
    #[error("the {0} box is out of order: expected ftyp and moov, then pairs of moof and mdat")]
    UnexpectedBox(String),
    #[error("the input has {0} tracks, but CMAF needs one track per file or URL")]
    TrackCount(usize),
    #[error("sample entry {0:?} is not a supported audio or video codec")]
    UnsupportedCodec(String),
    #[error("sample entry {0:?} is not a supported subtitle format; use wvtt, or stpp with text")]
    UnsupportedText(String),
    #[error("sample entry {0:?} is not a supported event track format; use evte or urim")]
    UnsupportedEventTrack(String),
    #[error("encryption scheme {0:?} is not supported; use cenc or cbcs")]
    UnsupportedEncryptionScheme(String),
    #[error("the encryption data in the {0} box is truncated or inconsistent")]
    InvalidEncryptionBox(&'static str),
    #[error("the {0} box is truncated, or has an invalid version, timescale, time or string")]
    InvalidEventBox(&'static str),
    #[error("the codec configuration is empty; with ffmpeg, add -movflags +delay_moov")]
    EmptyCodecConfiguration,
    #[error(
        "a fragment has offsets from the start of the file; with ffmpeg, add -movflags +default_base_moof"
    )]
    AbsoluteOffsets,
    #[error("a fragment does not have exactly one traf box with a tfdt box")]
    TrackFragmentLayout,
    #[error(
        "a fragment lies before time 0, at decode_time={0}; with ffmpeg, delay all tracks alike with -output_ts_offset"
    )]
    NegativeDecodeTime(i64),
    #[error("{0} is out of range")]
    OutOfRange(&'static str),
    #[error("{object} is larger than the limit of {limit_bytes} bytes")]
    TooLarge {
        object: &'static str,
        limit_bytes: usize,
    },
}

impl CmafError {
    /// Whether the cause is a setting of the muxer, so that its other fragments fail too.
    pub fn is_systematic(&self) -> bool {
        matches!(
            self,
            Self::MissingBox(_)
                | Self::TrackCount(_)
                | Self::AbsoluteOffsets
                | Self::TrackFragmentLayout
        )
    }
}

type Result<T> = std::result::Result<T, CmafError>;

impl From<bytes::TryGetError> for CmafError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Truncated
    }
}
