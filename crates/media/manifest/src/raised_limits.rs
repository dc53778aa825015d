//! Gives the media playlists new names when a stream's target duration or part target rises, because
//! HLS forbids a playlist to change either.

use std::fmt;

use livetier_timeline::Stream;

use crate::{Span, StreamListing, TrackFile, parse_decimal};

/// The limits in a playlist's name, as in `t6-400000-dvr.m3u8`. A name without them has the limits with
/// which the stream was created. Later limits compare as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RaisedLimits {
    target_duration_s: u8,
    part_target_us: u32,
}

impl RaisedLimits {
    pub(crate) fn from_stream(stream: &Stream) -> Option<Self> {
        stream.has_raised_limits.then(|| Self {
            target_duration_s: stream.definition.target_duration_s as u8,
            part_target_us: stream.definition.part_target_us() as u32,
        })
    }

    /// Splits a file name into its limits, if it has any, and the rest. Returns `None` if they are
    /// malformed, or precede anything but a playlist.
    #[inline]
    pub fn split_name(name: &str) -> Option<(Option<Self>, &str)> {
        let Some(rest) = name.strip_prefix('t') else {
            return Some((None, name));
        };
        let (target_digits, rest) = rest.split_once('-')?;
        let (part_digits, rest) = rest.split_once('-')?;
        let limits = Self {
            target_duration_s: parse_decimal(target_digits.as_bytes())?.try_into().ok()?,
            part_target_us: parse_decimal(part_digits.as_bytes())?.try_into().ok()?,
        };
        rest.ends_with(".m3u8").then_some((Some(limits), rest))
    }
}

impl StreamListing {
    /// Returns the current name of the media playlist `span` in any track's directory.
    pub fn format_playlist_name(&self, span: Span) -> impl fmt::Display {
        let limits = self.raised_limits;
        fmt::from_fn(move |formatter| {
            if let Some(limits) = limits {
                write!(
                    formatter,
                    "t{}-{}-",
                    limits.target_duration_s, limits.part_target_us
                )?;
            }
            write!(formatter, "{}", TrackFile::Playlist(span))
        })
    }
}
