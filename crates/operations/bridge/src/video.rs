//! Finds the key frames and the parameter sets of coded video.

use bytes::{BufMut, Bytes, BytesMut};
use memchr::memmem;

use crate::frame::FrameType;

const START_CODE: &[u8] = b"\0\0\x01";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum VideoCodec {
    Mpeg2,
    H264,
    Hevc,
}

/// What a NAL unit is, or the data after a start code of MPEG-2.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UnitType {
    Delimiter,
    /// States the size and the format of the pictures.
    SequenceParameters,
    PictureParameters,
    /// A slice of a picture at which a decoder can start.
    KeySlice,
    /// The same, but only after sequence parameters.
    IntraSlice,
    DependentSlice,
    /// Belongs to the previous picture.
    Trailer,
    Other,
}

/// The latest parameter sets of a byte stream, each with its start code.
#[derive(Default)]
pub(crate) struct ParameterSets {
    sequence: Bytes,
    picture: Bytes,
}

impl VideoCodec {
    pub fn classify_unit(self, unit: &[u8]) -> UnitType {
        let [header, rest @ ..] = unit else {
            return UnitType::Other;
        };
        match self {
            Self::Mpeg2 => match (header, rest) {
                (0xb3, _) => UnitType::SequenceParameters,
                (0, [_, flags, ..]) if flags >> 3 & 7 == 1 => UnitType::IntraSlice,
                (0, _) => UnitType::DependentSlice,
                _ => UnitType::Other,
            },
            Self::H264 => match header & 0x1f {
                1 if begins_intra_picture(rest) => UnitType::IntraSlice,
                1..=4 => UnitType::DependentSlice,
                5 => UnitType::KeySlice,
                7 => UnitType::SequenceParameters,
                8 => UnitType::PictureParameters,
                9 => UnitType::Delimiter,
                10..=12 => UnitType::Trailer,
                _ => UnitType::Other,
            },
            Self::Hevc => match header >> 1 & 0x3f {
                16..=23 => UnitType::KeySlice,
                0..=31 => UnitType::DependentSlice,
                32 | 33 => UnitType::SequenceParameters,
                34 => UnitType::PictureParameters,
                35 => UnitType::Delimiter,
                _ => UnitType::Other,
            },
        }
    }

    /// `is_marked` says that the container calls the frame a key frame.
    pub fn classify_frame(self, units: &[&[u8]], is_marked: bool) -> FrameType {
        let mut types = units.iter().map(|unit| self.classify_unit(unit));
        let is_marked = is_marked
            || types
                .clone()
                .any(|kind| kind == UnitType::SequenceParameters);
        match types.find(|kind| kind.is_slice()) {
            Some(UnitType::KeySlice) => FrameType::Key,
            Some(UnitType::IntraSlice) if is_marked && self == Self::H264 => FrameType::OpenKey,
            Some(UnitType::IntraSlice) if is_marked => FrameType::Key,
            Some(_) if is_marked => FrameType::Refresh,
            _ => FrameType::Dependent,
        }
    }

    pub fn has_slice(self, byte_stream: &[u8]) -> bool {
        memmem::find_iter(byte_stream, START_CODE).any(|offset| {
            self.classify_unit(&byte_stream[offset + START_CODE.len()..])
                .is_slice()
        })
    }

    pub fn filter_units<'a>(self, units: &[&'a [u8]], kind: UnitType) -> Vec<&'a [u8]> {
        let units = units.iter().copied();
        Vec::from_iter(units.filter(|unit| self.classify_unit(unit) == kind))
    }
}

impl UnitType {
    pub fn is_slice(self) -> bool {
        matches!(
            self,
            Self::KeySlice | Self::IntraSlice | Self::DependentSlice
        )
    }
}

impl ParameterSets {
    /// Returns the bytes whose change needs a new initialization section.
    pub fn get_format(&self, codec: VideoCodec) -> Bytes {
        match codec {
            // The size, the aspect ratio and the frame rate. The bit rate after them can vary.
            VideoCodec::Mpeg2 => self.sequence.slice(..self.sequence.len().min(8)),
            VideoCodec::H264 | VideoCodec::Hevc => self.sequence.clone(),
        }
    }

    /// Stores the parameter sets of the byte stream `payload`. Returns its type, and the payload with
    /// those that a run needs to begin there.
    pub fn inspect_frame(&mut self, codec: VideoCodec, payload: Bytes) -> (FrameType, Bytes) {
        let units = split_byte_stream(&payload);
        let sequence = codec.filter_units(&units, UnitType::SequenceParameters);
        if !sequence
            .iter()
            .all(|unit| contains_unit(&self.sequence, unit))
        {
            self.sequence = join_units(&sequence);
        }
        let picture = codec.filter_units(&units, UnitType::PictureParameters);
        if !picture.is_empty() {
            self.picture = join_units(&picture);
        }
        match codec.classify_frame(&units, false) {
            _ if self.sequence.is_empty() => (FrameType::Dependent, payload),
            FrameType::Key if sequence.is_empty() => {
                let first = units.first();
                let delimiter =
                    first.filter(|unit| codec.classify_unit(unit) == UnitType::Delimiter);
                let offset = delimiter.map_or(0, |_| {
                    memmem::find_iter(&payload, START_CODE).nth(1).unwrap_or(0)
                });
                let (head, tail) = payload.split_at(offset);
                let pieces = [head, &self.sequence, &self.picture, tail];
                (FrameType::Key, pieces.concat().into())
            }
            frame_type => (frame_type, payload),
        }
    }
}

pub(crate) fn contains_unit(bytes: &[u8], unit: &[u8]) -> bool {
    memmem::find(bytes, unit).is_some()
}

pub(crate) fn begins_with_start_code(bytes: &[u8]) -> bool {
    (bytes.strip_prefix(b"\0").into_iter().chain([bytes])).any(|rest| rest.starts_with(START_CODE))
}

/// Returns the units of an RTMP message, except for empty ones, at which Chromium's demuxer fails. Each should
/// follow a length of `prefix_bytes`, but some senders write start codes. Those can also be valid lengths,
/// so `prefers_start_codes` decides.
pub(crate) fn split_message_units(
    bytes: &[u8],
    prefix_bytes: usize,
    prefers_start_codes: bool,
) -> Option<Vec<&[u8]>> {
    let has_start_code = prefix_bytes == 4 && bytes.starts_with(b"\0\0\0\x01");
    let mut units = match prefers_start_codes && begins_with_start_code(bytes) {
        true => split_byte_stream(bytes),
        false => split_prefixed_units(bytes, prefix_bytes)
            .or_else(|| has_start_code.then(|| split_byte_stream(bytes)))?,
    };
    units.retain(|unit| !unit.is_empty());
    Some(units)
}

pub(crate) fn join_prefixed_units(units: &[&[u8]], prefix_bytes: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    for unit in units {
        bytes.put_uint(unit.len() as u64, prefix_bytes);
        bytes.put_slice(unit);
    }
    bytes
}

/// Returns `None` unless `bytes` consists of units that each follow a length of `prefix_bytes`, and of padding.
pub(crate) fn split_prefixed_units(mut bytes: &[u8], prefix_bytes: usize) -> Option<Vec<&[u8]>> {
    let mut units = Vec::new();
    while let Some(prefix) = bytes.split_off(..prefix_bytes) {
        let length = (prefix.iter()).fold(0, |length, &byte| length << 8 | usize::from(byte));
        units.push(bytes.split_off(..length)?);
    }
    Some(units)
}

/// Returns the units between the start codes, without their trailing zeros.
fn split_byte_stream(bytes: &[u8]) -> Vec<&[u8]> {
    let mut offsets = Vec::from_iter(memmem::find_iter(bytes, START_CODE));
    offsets.push(bytes.len());
    let units = offsets.array_windows().map(|&[start, end]| {
        let unit = &bytes[start + START_CODE.len()..end];
        &unit[..unit
            .iter()
            .rposition(|&byte| byte != 0)
            .map_or(0, |index| index + 1)]
    });
    units.collect()
}

fn join_units(units: &[&[u8]]) -> Bytes {
    BytesMut::from_iter(units.iter().flat_map(|unit| START_CODE.iter().chain(*unit))).freeze()
}

/// Whether an H.264 slice header has `first_mb_in_slice` 0, and the `slice_type` 2 or 7.
fn begins_intra_picture(header: &[u8]) -> bool {
    matches!(header, [0xb0..=0xbf | 0x88, ..])
}
