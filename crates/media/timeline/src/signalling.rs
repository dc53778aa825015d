//! The properties by which players choose between tracks.

use serde::{Deserialize, Serialize};

/// The purpose of a track, with the names of `urn:mpeg:dash:role:2011`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Main,
    Alternate,
    Commentary,
    Dub,
    /// Describes the picture, for viewers who cannot see it.
    Description,
    Sign,
    Emergency,
    Supplementary,
    Subtitle,
    /// Subtitles that also describe the sound, for viewers who cannot hear it.
    Caption,
    /// Subtitles that are displayed even if the viewer has selected none.
    ForcedSubtitle,
}

/// The transfer function of a video track.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VideoRange {
    #[default]
    #[serde(alias = "SDR")]
    Sdr,
    #[serde(alias = "HLG")]
    Hlg,
    #[serde(alias = "PQ")]
    Pq,
}

/// A CEA-608 channel or a CEA-708 service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptionService {
    /// `CC1` to `CC4`, or `SERVICE1` to `SERVICE63`.
    pub instream_id: String,
    pub language: Option<String>,
}
