//! A stream's definition and its validation.

use std::{fmt::Display, ops::RangeInclusive};

use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{
    CaptionService, InbandEventStream, MAX_INBAND_EVENT_STREAMS, Role, TrackId, VideoRange,
};

/// The longest name, in bytes, that [`validate_name`] accepts.
pub const MAX_NAME_LENGTH: usize = 64;
/// The largest number of tracks in one stream.
pub const MAX_TRACKS: usize = 64;
const MAX_LABEL_BYTES: usize = 128;

/// The properties of a stream: the body of `PUT /v1/streams/{stream}`. Only `tracks` can change,
/// and no track is ever removed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamDefinition {
    /// No segment's duration, rounded to the nearest second, exceeds this.
    #[serde(deserialize_with = "deserialize_integer")]
    pub target_duration_s: u32,
    /// No part's duration exceeds this.
    pub part_target_s: f64,
    /// The length of the rewind window.
    #[serde(
        default = "get_default_window_s",
        deserialize_with = "deserialize_integer"
    )]
    pub window_s: u32,
    /// The nominal segment duration of a CMAF stream. Only a stream that has one gets a DASH manifest.
    pub segment_duration_us: Option<u32>,
    pub tracks: Vec<TrackDefinition>,
}

/// One rendition of a stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrackDefinition {
    pub name: String,
    pub kind: TrackKind,
    /// Bits per second.
    #[serde(deserialize_with = "deserialize_integer")]
    pub bandwidth: u64,
    /// An RFC 6381 codec list, such as `avc1.64001e`.
    pub codecs: String,
    /// `WIDTHxHEIGHT` in pixels.
    pub resolution: Option<String>,
    /// An RFC 5646 language tag.
    pub language: Option<String>,
    /// The name that players show to people.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// Frames per second.
    pub frame_rate: Option<f64>,
    /// The number of audio channels.
    pub channels: Option<u16>,
    /// The mean bit rate, in bits per second.
    pub average_bandwidth: Option<u64>,
    #[serde(default)]
    pub roles: Vec<Role>,
    /// Players select this audio or text track unless the viewer prefers another.
    #[serde(default)]
    pub default: bool,
    pub video_range: Option<VideoRange>,
    /// The closed captions that the video carries.
    #[serde(default)]
    pub captions: Vec<CaptionService>,
    /// The URI of the FairPlay `EXT-X-KEY` tag, if the track is encrypted with `cbcs`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fairplay_key_uri: Option<String>,
    /// The kinds of `emsg` boxes that the media carries.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inband_events: Vec<InbandEventStream>,
    /// Frames that precede a key frame in presentation order can depend on the previous segment.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub open_gop: bool,
}

/// An earlier description of a track. It applies to the runs that begin before segment `end_msn`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SupersededTrack {
    pub track: TrackId,
    pub end_msn: u64,
    pub definition: TrackDefinition,
}

/// The media type of a track.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TrackKind {
    #[default]
    #[serde(alias = "Video", alias = "VIDEO")]
    Video,
    #[serde(alias = "Audio", alias = "AUDIO")]
    Audio,
    /// Subtitles.
    #[serde(alias = "Text", alias = "TEXT", alias = "subtitles")]
    Text,
}

/// Names the invalid field, its value and the rule that it breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DefinitionError(pub(crate) String);

impl StreamDefinition {
    /// Checks every limit. All text in a valid definition but the labels is safe without escaping in a
    /// URI path, a header, a quoted playlist attribute and XML.
    pub fn validate(&self) -> Result<(), DefinitionError> {
        let target_duration_s = self.target_duration_s;
        validate_range("target_duration_s", target_duration_s, 1..=30)?;
        validate_range(
            "part_target_s",
            self.part_target_s,
            0.02..=target_duration_s.into(),
        )?;
        validate_range("window_s", self.window_s, 1..=86_400)?;
        if let Some(duration_us) = self.segment_duration_us {
            let range = 100_000..=self.max_segment_duration_us();
            validate_range("segment_duration_us", duration_us.into(), range)?;
        }
        validate_range("the number of tracks", self.tracks.len(), 1..=MAX_TRACKS)?;
        if self.media_track_ids().next().is_none() {
            return Err(DefinitionError("tracks must include audio or video".into()));
        }
        for (index, track) in self.tracks.iter().enumerate() {
            track
                .validate()
                .map_err(|error| DefinitionError(format!("tracks[{index}]: {error}")))?;
            if self.find_track(&track.name).map(usize::from) != Some(index) {
                return Err(DefinitionError(format!(
                    "track name {:?} is repeated",
                    track.name
                )));
            }
        }
        Ok(())
    }

    /// Returns the track called `name`.
    pub fn find_track(&self, name: &str) -> Option<TrackId> {
        self.track_ids()
            .find(|&track| self.tracks[usize::from(track)].name == name)
    }

    /// The identifiers of all tracks, in the order of the definition.
    pub fn track_ids(&self) -> impl Iterator<Item = TrackId> + Clone + use<> {
        (0..=u8::MAX).map(TrackId).take(self.tracks.len())
    }

    /// The target duration in microseconds.
    pub fn target_duration_us(&self) -> u64 {
        u64::from(self.target_duration_s) * 1_000_000
    }

    /// The longest duration that still rounds to the target duration.
    pub fn max_segment_duration_us(&self) -> u64 {
        self.target_duration_us() + 499_999
    }

    /// The part target in microseconds.
    pub fn part_target_us(&self) -> u64 {
        (self.part_target_s * 1e6).round() as u64
    }

    /// The rewind window in microseconds. HLS requires at least three target durations.
    pub fn window_us(&self) -> u64 {
        (u64::from(self.window_s) * 1_000_000).max(3 * self.target_duration_us())
    }

    /// The span of the short playlist, and so of the tail from which a cold node starts.
    pub fn live_window_us(&self) -> u64 {
        (7 * self.target_duration_us())
            .max(30_000_000)
            .min(self.window_us())
    }
}

impl TrackDefinition {
    /// Returns the width and height in `resolution`.
    pub fn parse_resolution(&self) -> Option<(u32, u32)> {
        let (width, height) = self.resolution.as_ref()?.split_once(['x', 'X'])?;
        Some((width.parse().ok()?, height.parse().ok()?))
    }

    /// Checks every limit, as [`StreamDefinition::validate`] does.
    pub fn validate(&self) -> Result<(), DefinitionError> {
        validate_name("name", &self.name)?;
        validate_range("bandwidth", self.bandwidth, 1..=10_000_000_000)?;
        validate_text("codecs", &self.codecs, 128, ".,-+_ ")?;
        if self.kind == TrackKind::Text && self.get_text_format().is_none() {
            return Err(DefinitionError(format!(
                "codecs is {:?}, but a text track must have wvtt or stpp.ttml.im1t",
                self.codecs
            )));
        }
        self.label.as_deref().map_or(Ok(()), validate_label)?;
        if let Some(resolution) = &self.resolution
            && self
                .parse_resolution()
                .is_none_or(|(width, height)| width == 0 || height == 0)
        {
            return Err(DefinitionError(format!(
                "resolution {resolution:?} must have the form WIDTHxHEIGHT, such as 640x360"
            )));
        }
        if let Some(language) = &self.language {
            validate_text("language", language, 35, "-")?;
        }
        if let Some(frame_rate) = self.frame_rate {
            validate_range("frame_rate", frame_rate, 0.1..=1000.0)?;
        }
        if let Some(bandwidth) = self.average_bandwidth {
            validate_range("average_bandwidth", bandwidth, 1..=10_000_000_000)?;
        }
        (self.fairplay_key_uri.as_deref()).map_or(Ok(()), crate::validate_key_uri)?;
        let range = 0..=MAX_INBAND_EVENT_STREAMS;
        validate_range(
            "the number of inband_events",
            self.inband_events.len(),
            range,
        )?;
        (self.inband_events.iter()).try_for_each(InbandEventStream::validate)?;
        validate_range("the number of roles", self.roles.len(), 0..=8)?;
        validate_range("the number of captions", self.captions.len(), 0..=67)?;
        self.captions
            .iter()
            .try_for_each(validate_caption_service)?;
        self.channels.map_or(Ok(()), |channels| {
            validate_range("channels", channels, 1..=64)
        })
    }
}

/// Checks the label of a track.
pub fn validate_label(label: &str) -> Result<(), DefinitionError> {
    validate_range(
        "the length in bytes of label",
        label.len(),
        1..=MAX_LABEL_BYTES,
    )?;
    // Parsers end a line at the two separators, and XML cannot have the two noncharacters.
    let is_forbidden = |character: char| {
        character.is_control()
            || matches!(character, '\u{2028}' | '\u{2029}' | '\u{fffe}' | '\u{ffff}')
    };
    if label.contains(is_forbidden) || label.trim().is_empty() {
        return Err(DefinitionError(format!(
            "label {label:?} must be one line of visible text, without control characters"
        )));
    }
    Ok(())
}

fn validate_caption_service(service: &CaptionService) -> Result<(), DefinitionError> {
    let is_in_range = |prefix, maximum: u8| {
        (1..=maximum).any(|number| service.instream_id == format!("{prefix}{number}"))
    };
    if !is_in_range("CC", 4) && !is_in_range("SERVICE", 63) {
        return Err(DefinitionError(format!(
            "instream_id {:?} must be CC1 to CC4 or SERVICE1 to SERVICE63",
            service.instream_id
        )));
    }
    (service.language.iter()).try_for_each(|language| validate_text("language", language, 35, "-"))
}

/// Checks the name of a stream, track or writer. `field` labels it in the error.
pub fn validate_name(field: &str, name: &str) -> Result<(), DefinitionError> {
    validate_text(field, name, MAX_NAME_LENGTH, "-_.")?;
    if name.starts_with('.') {
        return Err(DefinitionError(format!(
            "{field} {name:?} must not start with a dot"
        )));
    }
    Ok(())
}

/// JSON does not distinguish `2.0` from `2`, and clients that compute a value often send the former.
fn deserialize_integer<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + TryFrom<i64>,
{
    if !deserializer.is_human_readable() {
        return T::deserialize(deserializer);
    }
    let number = f64::deserialize(deserializer)?;
    let integer = T::try_from(number as i64)
        .ok()
        .filter(|_| number.fract() == 0.0);
    integer.ok_or_else(|| {
        D::Error::custom(format!(
            "{number} is not a whole number, or is out of range"
        ))
    })
}

fn get_default_window_s() -> u32 {
    7200
}

pub(crate) fn validate_text(
    field: &str,
    text: &str,
    max_length: usize,
    punctuation: &str,
) -> Result<(), DefinitionError> {
    validate_range(
        &format!("the length of {field}"),
        text.len(),
        1..=max_length,
    )?;
    let is_allowed =
        |character: char| character.is_ascii_alphanumeric() || punctuation.contains(character);
    if text.chars().all(is_allowed) {
        return Ok(());
    }
    Err(DefinitionError(format!(
        "{field} {text:?} may contain only ASCII letters, digits and the characters {punctuation:?}"
    )))
}

pub(crate) fn validate_range<T: PartialOrd + Display>(
    field: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), DefinitionError> {
    if range.contains(&value) {
        return Ok(());
    }
    let (minimum, maximum) = range.into_inner();
    Err(DefinitionError(format!(
        "{field} is {value}, but must be from {minimum} to {maximum}"
    )))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn create_definition() -> StreamDefinition {
        serde_json::from_str(
            r#"{"target_duration_s": 2, "part_target_s": 1, "tracks": [{"name": "v0",
                "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e", "resolution": "640x360"}]}"#,
        )
        .unwrap()
    }

    #[test]
    fn window_defaults_to_two_hours() {
        let definition = create_definition();
        assert_eq!(definition.validate(), Ok(()));
        assert_eq!(definition.window_s, 7200);
    }

    #[test]
    fn integer_field_accepts_only_a_zero_fraction() {
        let parse_window = |window_s: f64| {
            let mut json = serde_json::to_value(create_definition()).unwrap();
            json["window_s"] = window_s.into();
            serde_json::from_value::<StreamDefinition>(json)
                .map(|stream| stream.window_s)
                .ok()
        };
        assert_eq!([60.0, 60.5, -1.0].map(parse_window), [Some(60), None, None]);
    }

    #[test]
    fn error_names_the_invalid_field() {
        type Mutation = fn(&mut StreamDefinition);
        let cases: [(&str, Mutation); 7] = [
            ("part_target_s", |stream| stream.part_target_s = f64::NAN),
            ("target_duration_s", |stream| stream.target_duration_s = 0),
            ("number of tracks", |stream| stream.tracks.clear()),
            ("repeated", |stream| stream.tracks.extend_from_within(..)),
            ("codecs", |stream| {
                stream.tracks[0].codecs = "a\"\n#EXT-X-ENDLIST".into()
            }),
            ("dot", |stream| stream.tracks[0].name = "..".into()),
            ("resolution", |stream| {
                stream.tracks[0].resolution = Some("1x1,A=B".into())
            }),
        ];
        for (expected, mutate) in cases {
            let mut definition = create_definition();
            mutate(&mut definition);
            let message = definition.validate().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
