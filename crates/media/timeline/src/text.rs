//! Subtitles. The parts of a text track have no stored bytes: its segments hold cues, from which every
//! edge renders the same files. See `journal/subtitles.md`.

use std::{ops::Range, sync::Arc};

use livetier_encoding::is_default;
use serde::{Deserialize, Serialize};

use crate::{Segment, StreamDefinition, TrackDefinition, TrackId, TrackKind};

/// The size limit of one cue, which for IMSC is one document.
pub const MAX_CUE_BYTES: usize = 32 << 10;

/// Text that is displayed for a range of decode times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cue {
    #[serde(rename = "s")]
    pub start_us: i64,
    #[serde(rename = "e")]
    pub end_us: i64,
    /// The payload of a WebVTT cue, or an IMSC document.
    #[serde(rename = "t")]
    pub text: Arc<str>,
    /// The settings of a WebVTT cue, such as `line:90%`.
    #[serde(rename = "l", default, skip_serializing_if = "is_default")]
    pub settings: Option<Arc<str>>,
    /// Added to the times inside `text`. `start_us` and `end_us` include it.
    #[serde(rename = "o", default, skip_serializing_if = "is_default")]
    pub offset_us: i64,
}

/// The syntax of a text track's cues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextFormat {
    WebVtt,
    Imsc,
}

impl Cue {
    /// Returns this cue, `offset_us` later.
    pub fn shift_time(mut self, offset_us: i64) -> Self {
        for time_us in [&mut self.start_us, &mut self.end_us, &mut self.offset_us] {
            *time_us = time_us.saturating_add(offset_us);
        }
        self
    }

    /// Whether the cue is displayed at some time in `range_us`.
    pub fn overlaps(&self, range_us: &Range<i64>) -> bool {
        self.start_us < range_us.end && range_us.start < self.end_us
    }

    /// Returns the size of the text and the settings.
    pub fn count_bytes(&self) -> usize {
        self.text.len() + self.settings.as_deref().map_or(0, str::len)
    }
}

impl TextFormat {
    /// Returns the format that the RFC 6381 string `codecs` names.
    pub fn from_codecs(codecs: &str) -> Option<Self> {
        match codecs.split('.').next()? {
            "wvtt" => Some(Self::WebVtt),
            "stpp" => Some(Self::Imsc),
            _ => None,
        }
    }

    /// Returns the RFC 6381 string of the tracks that edges render.
    pub fn to_codecs(self) -> &'static str {
        match self {
            Self::WebVtt => "wvtt",
            Self::Imsc => "stpp.ttml.im1t",
        }
    }
}

impl TrackDefinition {
    /// Returns `None` for audio and video.
    #[inline]
    pub fn get_text_format(&self) -> Option<TextFormat> {
        match self.kind {
            TrackKind::Text => TextFormat::from_codecs(&self.codecs),
            TrackKind::Video | TrackKind::Audio => None,
        }
    }
}

impl StreamDefinition {
    /// Whether `track` has subtitles.
    #[inline]
    pub fn is_text(&self, track: TrackId) -> bool {
        self.tracks[usize::from(track)].kind == TrackKind::Text
    }

    /// The identifiers of the audio and video tracks, in the order of the definition.
    pub fn media_track_ids(&self) -> impl Iterator<Item = TrackId> + Clone {
        self.track_ids().filter(|&track| !self.is_text(track))
    }

    /// The identifiers of the text tracks, in the order of the definition.
    pub fn text_track_ids(&self) -> impl Iterator<Item = TrackId> + Clone {
        self.track_ids().filter(|&track| self.is_text(track))
    }
}

impl Segment {
    /// The cues that overlap the parts of a text segment so far, in the order of their publication.
    pub fn cues(&self) -> &[Cue] {
        self.cues.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Iterates over the decode times of each part of a text segment.
    pub fn iter_part_ranges(&self) -> impl Iterator<Item = Range<i64>> {
        let mut end_us = self.header.decode_time_us.unwrap_or(0) as i64;
        self.parts.iter().map(move |part| {
            let start_us = end_us;
            end_us += i64::from(part.duration_us);
            start_us..end_us
        })
    }
}
