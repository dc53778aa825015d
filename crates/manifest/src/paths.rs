//! The names of the files in a track's directory, `/live/{stream}/{epoch}/{track}/`.

use std::fmt;

use livetier_timeline::{Epoch, InitId};

use crate::Span;

/// Returns the playback path of a part, which is the same on every edge.
pub fn format_part_path(stream_name: &str, epoch: Epoch, track_name: &str, index: u64) -> String {
    let file = MediaFile::Part(index);
    format!("/live/{stream_name}/{epoch}/{track_name}/{file}")
}

/// Any file of a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackFile {
    Playlist(Span),
    Media(MediaFile),
}

/// An immutable file of a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MediaFile {
    /// The part with this index.
    Part(u64),
    /// The segment with this media sequence number.
    Segment(u64),
    Init(InitId),
}

impl TrackFile {
    /// Parses the last component of a path.
    #[inline]
    pub fn parse(name: &[u8]) -> Option<Self> {
        let media = match name {
            b"live.m3u8" => return Some(Self::Playlist(Span::From(0))),
            b"dvr.m3u8" => return Some(Self::Playlist(Span::Dvr)),
            [b'l', b'i', b'v', b'e', b'-', rest @ ..] => {
                let msn = parse_decimal(rest.strip_suffix(b".m3u8")?)?;
                return Some(Self::Playlist(Span::From(msn)));
            }
            [b'p', rest @ ..] => MediaFile::Part(parse_decimal(rest.strip_suffix(b".m4s")?)?),
            [b's', rest @ ..] => MediaFile::Segment(parse_decimal(rest.strip_suffix(b".m4s")?)?),
            [b'i', rest @ ..] => {
                MediaFile::Init(InitId(parse_identifier(rest.strip_suffix(b".mp4")?)?))
            }
            _ => return None,
        };
        Some(Self::Media(media))
    }
}

impl fmt::Display for TrackFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Playlist(Span::From(0)) => formatter.write_str("live.m3u8"),
            Self::Playlist(Span::From(msn)) => write!(formatter, "live-{msn}.m3u8"),
            Self::Playlist(Span::Dvr) => formatter.write_str("dvr.m3u8"),
            Self::Media(file) => file.fmt(formatter),
        }
    }
}

impl fmt::Display for MediaFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Part(index) => write!(formatter, "p{index}.m4s"),
            Self::Segment(msn) => write!(formatter, "s{msn}.m4s"),
            Self::Init(id) => write!(formatter, "i{id}.mp4"),
        }
    }
}

/// Parses one or more ASCII digits. Returns `None` for any other byte and on overflow.
#[inline]
pub fn parse_decimal(digits: &[u8]) -> Option<u64> {
    if digits.is_empty() {
        return None;
    }
    digits.iter().try_fold(0u64, |value, byte| {
        let digit = byte.is_ascii_digit().then(|| byte - b'0')?;
        value.checked_mul(10)?.checked_add(digit.into())
    })
}

/// Parses an [`Epoch`] or an [`InitId`]: exactly 16 hexadecimal digits.
#[inline]
pub fn parse_identifier(digits: &[u8]) -> Option<u64> {
    let digits: &[u8; 16] = digits.try_into().ok()?;
    digits.iter().try_fold(0, |value, &byte| {
        Some(value << 4 | u64::from(char::from(byte).to_digit(16)?))
    })
}
