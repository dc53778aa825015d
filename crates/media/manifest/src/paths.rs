//! The names of the files in a track's directory, `/live/{stream}/{epoch}/{track}/`.

use std::fmt;

use livetier_timeline::{
    Epoch, Incarnation, IncarnationEnd, Incarnations, InitId, Stream, TextFormat, TrackDefinition,
    TrackId,
};

use crate::{Clip, Span};

/// Returns the playback path of a part, which is the same on every edge.
pub fn format_part_path(stream: &Stream, track: TrackId, index: u64) -> String {
    let track = usize::from(track);
    let file = MediaName::for_part(stream.tracks[track].incarnations(), index);
    let track_name = &stream.definition.tracks[track].name;
    format_media_path(&stream.name, stream.epoch, track_name, file)
}

/// Returns the playback path of any media file.
pub fn format_media_path(
    stream_name: &str,
    epoch: Epoch,
    track_name: &str,
    file: MediaName,
) -> String {
    format!("/live/{stream_name}/{epoch}/{track_name}/{file}")
}

/// Any file of a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackFile {
    Playlist(Span),
    Media(MediaName),
}

/// The name of a media file, which has one body for all time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MediaName {
    /// Absent for an initialization section, which is named by its content.
    pub incarnation: Option<Incarnation>,
    pub file: MediaFile,
    /// The file is the plain WebVTT form of a text track's part or segment, and not its CMAF form.
    pub is_webvtt: bool,
}

/// The result of [`MediaName::check_incarnation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameStatus {
    /// It names the track's file with that number, which may not exist yet.
    Valid,
    /// A later incarnation began before the file was complete, and has it under another name.
    Cancelled,
    /// The track does not have the name's incarnation.
    Unknown,
}

/// Formats what precedes the name of a part or a segment in an incarnation.
pub(crate) struct NamePrefix(pub Option<Incarnation>);

/// An immutable file of a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MediaFile {
    /// The part with this index.
    Part(u64),
    /// The segment with this media sequence number.
    Segment(u64),
    Init(InitId),
}

impl MediaName {
    /// Returns the name under which the part with `index` is published.
    pub fn for_part(incarnations: &Incarnations, index: u64) -> Self {
        Self {
            incarnation: incarnations.find_for_part(index),
            file: MediaFile::Part(index),
            is_webvtt: false,
        }
    }

    /// Returns the name under which segment `msn` is published.
    pub fn for_segment(incarnations: &Incarnations, msn: u64) -> Self {
        Self {
            incarnation: incarnations.find_for_segment(msn),
            file: MediaFile::Segment(msn),
            is_webvtt: false,
        }
    }

    /// Returns the name under which the HLS playlists of `track` list this file.
    pub(crate) fn to_hls_name(self, track: &TrackDefinition) -> Self {
        Self {
            is_webvtt: track.get_text_format() == Some(TextFormat::WebVtt),
            ..self
        }
    }

    /// Returns what this name means in a track with `incarnations`.
    #[inline]
    pub fn check_incarnation(self, incarnations: &Incarnations) -> NameStatus {
        match (incarnations.find_end(self.incarnation), self.file) {
            (IncarnationEnd::Unknown, _) => NameStatus::Unknown,
            (IncarnationEnd::Before(next), MediaFile::Part(index)) if index >= next.part_index => {
                NameStatus::Cancelled
            }
            (IncarnationEnd::Before(next), MediaFile::Segment(msn)) if msn >= next.msn => {
                NameStatus::Cancelled
            }
            _ => NameStatus::Valid,
        }
    }
}

impl TrackFile {
    /// Parses the last component of a path.
    #[inline]
    pub fn parse(name: &[u8]) -> Option<Self> {
        let (incarnation, name) = match name.split_at_checked(16) {
            Some((digits, [b'-', rest @ ..])) if matches!(rest, [b'p' | b's', ..]) => {
                (Some(Incarnation(parse_identifier(digits)?)), rest)
            }
            _ => (None, name),
        };
        let is_webvtt = name.ends_with(b".vtt");
        let extension = if is_webvtt { b".vtt" } else { b".m4s" };
        let file = match name {
            b"live.m3u8" => return Some(Self::Playlist(Span::From(0))),
            b"dvr.m3u8" => return Some(Self::Playlist(Span::Dvr)),
            [b'l', b'i', b'v', b'e', b'-', rest @ ..] => {
                let msn = parse_decimal(rest.strip_suffix(b".m3u8")?)?;
                return Some(Self::Playlist(Span::From(msn)));
            }
            [b'c', ..] => {
                let clip = Clip::parse(name.strip_suffix(b".m3u8")?)?;
                return Some(Self::Playlist(Span::Clip(clip)));
            }
            [b'p', rest @ ..] => MediaFile::Part(parse_decimal(rest.strip_suffix(extension)?)?),
            [b's', rest @ ..] => MediaFile::Segment(parse_decimal(rest.strip_suffix(extension)?)?),
            [b'i', rest @ ..] => {
                MediaFile::Init(InitId(parse_identifier(rest.strip_suffix(b".mp4")?)?))
            }
            _ => return None,
        };
        Some(Self::Media(MediaName {
            incarnation,
            file,
            is_webvtt,
        }))
    }
}

impl fmt::Display for TrackFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Playlist(Span::From(0)) => formatter.write_str("live.m3u8"),
            Self::Playlist(Span::From(msn)) => write!(formatter, "live-{msn}.m3u8"),
            Self::Playlist(Span::Dvr) => formatter.write_str("dvr.m3u8"),
            Self::Playlist(Span::Clip(clip)) => write!(formatter, "{clip}.m3u8"),
            Self::Media(name) => name.fmt(formatter),
        }
    }
}

impl fmt::Display for MediaName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = NamePrefix(self.incarnation);
        match (self.is_webvtt, self.file) {
            (true, MediaFile::Part(index)) => write!(formatter, "{prefix}p{index}.vtt"),
            (true, MediaFile::Segment(msn)) => write!(formatter, "{prefix}s{msn}.vtt"),
            (_, file) => write!(formatter, "{prefix}{file}"),
        }
    }
}

impl fmt::Display for NamePrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.map_or(Ok(()), |id| write!(formatter, "{id}-"))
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

/// Parses an epoch, an [`Incarnation`] or an [`InitId`]: exactly 16 hexadecimal digits.
#[inline]
pub fn parse_identifier(digits: &[u8]) -> Option<u64> {
    let digits: &[u8; 16] = digits.try_into().ok()?;
    digits.iter().try_fold(0, |value, &byte| {
        Some(value << 4 | u64::from(char::from(byte).to_digit(16)?))
    })
}
