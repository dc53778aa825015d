//! Reads a track's properties from its initialization section.

use std::sync::Arc;

use bytes::{Buf, Bytes};

use crate::{
    CmafError, Encryption, Result, SilentFrame,
    bitstream::Bitstream,
    boxes::{filter_boxes, find_box, find_full_box, iterate_boxes, skip_bytes},
    codecs,
    encryption::find_original_format,
    movie_fragment::SampleDefaults,
};

/// The fixed fields before the child boxes of a sample entry.
pub(crate) const VISUAL_ENTRY_BYTES: usize = 78;
const AUDIO_ENTRY_BYTES: usize = 28;
/// About 2,000 years.
const MAX_TIME_US: u64 = 1 << 56;
/// Above the Unix time in nanoseconds until the year 2116.
const MAX_TIME_TICKS: u64 = 1 << 62;

/// The initialization section of one track.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InitSection {
    pub bytes: Bytes,
    pub format: MediaFormat,
    /// The RFC 6381 codec string.
    pub codecs: String,
    /// Ticks per second, above 0.
    pub timescale: u32,
    /// The ISO 639-2 code, unless it is `und`.
    pub language: Option<String>,
    /// The highest rate in bits per second that the encoder declared.
    pub bitrate: Option<u32>,
    /// The code of ITU-T H.273, if the sample entry states one.
    pub transfer_characteristics: Option<u8>,
    /// Values of `urn:mpeg:dash:role:2011`.
    pub roles: Vec<String>,
    pub encryption: Option<Arc<Encryption>>,
    pub(crate) bitstream: Bitstream,
    /// `None` for an encrypted track, and for a codec without a known one.
    pub(crate) silent_frame: Option<Arc<SilentFrame>>,
    pub(crate) sample_defaults: SampleDefaults,
}

/// The media type of a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaFormat {
    Video {
        width: u16,
        height: u16,
    },
    Audio {
        channels: u16,
    },
    /// Subtitles, or an event track. Only [`InitSection::parse_text`] returns this.
    Text,
}

impl InitSection {
    /// Parses the bytes of an [`Item::Init`](crate::Item::Init) of audio or video.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let section = Self::parse_any(bytes)?;
        match section.format {
            MediaFormat::Text => Err(CmafError::UnsupportedCodec(section.codecs)),
            _ => Ok(section),
        }
    }

    pub(crate) fn parse_any(bytes: &[u8]) -> Result<Self> {
        let moov = find_box(bytes, "moov")?;
        match filter_boxes(moov, "trak").count() {
            1 => {}
            track_count => return Err(CmafError::TrackCount(track_count)),
        }
        let trex = find_box(moov, "mvex/trex")?;
        let mdia = find_box(moov, "trak/mdia")?;
        let (timescale, language) = parse_media_header(mdia)?;
        let entries = skip_bytes(find_box(mdia, "minf/stbl/stsd")?, 8)?;
        let (kind, entry) = iterate_boxes(entries).next().ok_or(CmafError::Truncated)?;
        let (format, children) = match skip_bytes(find_box(mdia, "hdlr")?, 8)?.first_chunk() {
            Some(b"vide") => {
                let mut size = skip_bytes(entry, 24)?;
                let (width, height) = (size.try_get_u16()?, size.try_get_u16()?);
                (
                    MediaFormat::Video { width, height },
                    skip_bytes(entry, VISUAL_ENTRY_BYTES)?,
                )
            }
            Some(b"soun") => {
                let children = skip_bytes(entry, AUDIO_ENTRY_BYTES)?;
                let declared_channels = skip_bytes(entry, 16)?.try_get_u16()?;
                let kind = find_original_format(kind, children)?;
                let channels =
                    codecs::count_channels(&kind, children)?.unwrap_or(declared_channels);
                (MediaFormat::Audio { channels }, children)
            }
            _ if crate::is_text_section(bytes) || crate::is_event_section(bytes) => {
                (MediaFormat::Text, &entry[entry.len()..])
            }
            _ => return Err(CmafError::UnsupportedCodec(kind.escape_ascii().to_string())),
        };
        let fixed_bytes = entry.len() - children.len();
        let encryption = Encryption::parse(moov, entries, fixed_bytes)?.map(Arc::new);
        let kind = find_original_format(kind, children)?;
        let codecs = match format {
            MediaFormat::Text if crate::is_event_section(bytes) => {
                crate::events::format_codecs(&kind)?
            }
            MediaFormat::Text => crate::text::format_codecs(&kind, entry)?,
            _ => codecs::format_codecs(&kind, children)?,
        };
        Ok(Self {
            // The copy keeps a long-lived section from retaining its whole receive buffer.
            bytes: Bytes::copy_from_slice(bytes),
            format,
            bitstream: Bitstream::from_sample_entry(&kind, children, &codecs),
            silent_frame: SilentFrame::from_sample_entry(&kind, children)
                .filter(|_| encryption.is_none())
                .map(Arc::new),
            codecs,
            timescale,
            language,
            bitrate: parse_bitrate(children).ok().filter(|&bitrate| bitrate > 0),
            transfer_characteristics: find_transfer_characteristics(children),
            roles: parse_roles(moov),
            encryption,
            sample_defaults: SampleDefaults {
                duration: skip_bytes(trex, 12)?.try_get_u32()?,
                size: skip_bytes(trex, 16)?.try_get_u32()?,
                flags: skip_bytes(trex, 20)?.try_get_u32()?,
            },
        })
    }

    /// Whether the track is video rather than audio.
    pub fn is_video(&self) -> bool {
        matches!(self.format, MediaFormat::Video { .. })
    }

    /// Whether `other` decodes and describes samples in the same way. Muxers also write creation times
    /// and durations into a section, and some upload it again with new ones.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        // A default duration of 0 is of use to no fragment, and Shaka Packager sets it only when it exits.
        let (own, others) = (self.sample_defaults, other.sample_defaults);
        let has_equal_defaults = (own.size, own.flags) == (others.size, others.flags)
            && (own.duration == others.duration || own.duration.min(others.duration) == 0);
        let has_equal_box = |path| find_box(&self.bytes, path) == find_box(&other.bytes, path);
        ["moov/trak/mdia/minf/stbl/stsd", "moov/trak/edts"]
            .into_iter()
            .all(has_equal_box)
            && has_equal_defaults
            && self.encryption == other.encryption
            && (self.timescale, &self.language, &self.roles)
                == (other.timescale, &other.language, &other.roles)
    }

    /// Converts a time in the track's timescale to microseconds, rounded down.
    pub fn convert_to_us(&self, ticks: i64) -> i64 {
        saturate((i128::from(ticks) * 1_000_000).div_euclid(self.timescale.into()))
    }

    /// Converts microseconds to the track's timescale, rounded to the nearest tick.
    pub fn convert_to_ticks(&self, time_us: i64) -> i64 {
        saturate((i128::from(time_us) * i128::from(self.timescale) + 500_000).div_euclid(1_000_000))
    }

    /// Fails if sums of the decode time `ticks` could overflow, in ticks or in microseconds.
    pub(crate) fn check_time(&self, ticks: i64) -> Result<()> {
        if ticks.unsigned_abs() > MAX_TIME_TICKS
            || self.convert_to_us(ticks).unsigned_abs() > MAX_TIME_US
        {
            return Err(CmafError::OutOfRange("a fragment's decode time"));
        }
        Ok(())
    }
}

fn saturate(value: i128) -> i64 {
    value.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

fn parse_media_header(mdia: &[u8]) -> Result<(u32, Option<String>)> {
    let (version, _, mdhd) = find_full_box(mdia, "mdhd")?;
    let time_bytes = if version == 0 { 4 } else { 8 };
    let mut fields = skip_bytes(mdhd, 2 * time_bytes)?;
    let timescale = fields.try_get_u32()?;
    if timescale == 0 {
        return Err(CmafError::OutOfRange("the timescale"));
    }
    let packed = skip_bytes(fields, time_bytes)?.try_get_u16()?;
    let letters = [10, 5, 0].map(|shift| char::from(0x60 + (packed >> shift & 0x1f) as u8));
    let is_defined = letters.iter().all(char::is_ascii_lowercase) && letters != ['u', 'n', 'd'];
    Ok((timescale, is_defined.then(|| letters.iter().collect())))
}

fn parse_bitrate(children: &[u8]) -> Result<u32> {
    let mut rates = skip_bytes(find_box(children, "btrt")?, 4)?;
    Ok(rates.try_get_u32()?.max(rates.try_get_u32()?))
}

fn find_transfer_characteristics(children: &[u8]) -> Option<u8> {
    match find_box(children, "colr") {
        Ok(colr) if colr.starts_with(b"ncl") => colr.get(7).copied(),
        _ => find_box(children, "vpcC").ok()?.get(8).copied(),
    }
}

fn parse_roles(moov: &[u8]) -> Vec<String> {
    let kinds = filter_boxes(find_box(moov, "trak/udta").unwrap_or_default(), "kind");
    let values = kinds.filter_map(|kind| kind.get(4..)?.strip_prefix(b"urn:mpeg:dash:role:2011\0"));
    values
        .map(|value| String::from_utf8_lossy(value).trim_end_matches('\0').into())
        .collect()
}
