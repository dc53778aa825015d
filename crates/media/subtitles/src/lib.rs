//! Reads cues from WebVTT files and from CMAF subtitle tracks, and renders the files of a text track
//! from the cues of the timeline. No I/O.

mod imsc;
mod input;
mod output;
mod webvtt;

pub use input::{TextInput, is_webvtt_file, read_fragment, read_section};
use livetier_cmaf::CmafError;
use livetier_timeline::MAX_CUE_BYTES;
pub use output::{render_chunk, render_section, render_webvtt_file};
pub use webvtt::parse_webvtt_file;

/// The size limit of one uploaded file.
pub const MAX_FILE_BYTES: usize = 2 << 20;
/// About 2,000 years, so that no sum of a few times overflows.
const MAX_TIME_US: i64 = 1 << 56;

/// The reason for which input is not usable as subtitles.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    #[error(transparent)]
    Cmaf(#[from] CmafError),
    #[error("the text is not UTF-8: byte {offset} is invalid; save the file as UTF-8")]
    Encoding { offset: usize },
    #[error(
        "the file does not start with WEBVTT; convert SRT with ffmpeg, and send IMSC in CMAF (stpp)"
    )]
    MissingSignature,
    #[error("line {line_number} of the WebVTT file, {line:?}, {cause}")]
    Syntax {
        line_number: usize,
        line: String,
        cause: &'static str,
    },
    #[error("the IMSC document is invalid: {0}")]
    Document(String),
    #[error("a cue or an IMSC document has {0} bytes, but the limit is {MAX_CUE_BYTES}")]
    CueTooLarge(usize),
    #[error("the body has a fragment, but the track has no initialization section")]
    MissingSection,
    #[error("the body has initialization sections of both WebVTT and IMSC")]
    MixedFormats,
}

type Result<T> = std::result::Result<T, TextError>;

/// Returns `bytes` as text, without a byte order mark.
fn decode_utf8(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).map_err(|error| TextError::Encoding {
        offset: error.valid_up_to(),
    })?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text))
}

/// Displays a time as `HH:MM:SS.mmm`, which both formats accept. A negative one becomes 0.
struct ClockTime(i64);

impl std::fmt::Display for ClockTime {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let time_ms = self.0.max(0).saturating_add(500) / 1000;
        let (minutes, seconds) = (time_ms / 60_000, time_ms / 1000 % 60);
        let (hours, minutes, fraction_ms) = (minutes / 60, minutes % 60, time_ms % 1000);
        write!(
            formatter,
            "{hours:02}:{minutes:02}:{seconds:02}.{fraction_ms:03}"
        )
    }
}
