//! Bit and NAL unit access to samples and decoder configurations.

use bytes::Buf;

use crate::{Sample, boxes::find_box};

/// How the samples of a track are coded, as far as delivery has to look into them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bitstream {
    H264(NalFormat),
    Hevc(NalFormat),
    Av1,
    Vp9,
    /// Audio of which only sync samples decode alone: xHE-AAC.
    PredictiveAudio,
    /// Audio of which every sample is a random access point.
    IndependentAudio,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NalFormat {
    /// The size of the length before each NAL unit.
    pub length_bytes: usize,
    /// The initialization section has no parameter sets, so a key frame needs its own.
    pub needs_parameter_sets: bool,
}

/// Reads bits, the most significant first.
#[derive(Clone)]
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_index: usize,
}

impl Bitstream {
    /// `kind` and `children` are those of the sample entry, and `codecs` is its codec string.
    pub fn from_sample_entry(kind: &[u8; 4], children: &[u8], codecs: &str) -> Self {
        let read_format = |config_kind, length_index: usize, count_mask: u8| {
            let config = find_box(children, config_kind).unwrap_or_default();
            let get_byte = |index: usize| config.get(index).copied();
            NalFormat {
                length_bytes: get_byte(length_index).map_or(4, |byte| usize::from(byte & 3) + 1),
                needs_parameter_sets: get_byte(length_index + 1)
                    .is_some_and(|count| count & count_mask == 0),
            }
        };
        match kind {
            b"avc1" | b"avc3" => Self::H264(read_format("avcC", 4, 0x1f)),
            b"hvc1" | b"hev1" => Self::Hevc(read_format("hvcC", 21, 0xff)),
            b"av01" => Self::Av1,
            b"vp09" => Self::Vp9,
            _ if codecs == "mp4a.40.42" => Self::PredictiveAudio,
            _ => Self::IndependentAudio,
        }
    }
}

impl NalFormat {
    /// Returns the nonempty NAL units of `sample`, each up to its first encrypted byte. Returns `None`
    /// if their lengths do not add up, or if a length or a unit's first byte is encrypted.
    pub fn split_units(self, sample: &Sample) -> Option<Vec<&[u8]>> {
        let (mut data, mut units) = (&sample.data[..], Vec::new());
        let mut protected_ranges = (sample.get_protection().into_iter())
            .flat_map(|encryption| encryption.iter_protected_ranges())
            .peekable();
        while !data.is_empty() {
            let offset = sample.data.len() - data.len();
            while (protected_ranges.next_if(|range| range.end <= offset)).is_some() {}
            let clear_end = (protected_ranges.peek()).map_or(usize::MAX, |range| range.start);
            let clear_bytes =
                (clear_end.checked_sub(offset + self.length_bytes)).filter(|&count| count > 0)?;
            let length = data.try_get_uint(self.length_bytes).ok()? as usize;
            let unit = &data.split_off(..length)?[..length.min(clear_bytes)];
            units.extend(Some(unit).filter(|unit| !unit.is_empty()));
        }
        Some(units)
    }
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            bit_index: 0,
        }
    }

    /// Returns the next `count` bits, at most 32, or `None` at the end of the input.
    pub fn read_bits(&mut self, count: u32) -> Option<u32> {
        (0..count).try_fold(0, |value, _| {
            let bit = self.bytes.get(self.bit_index / 8)? >> (7 - self.bit_index % 8) & 1;
            self.bit_index += 1;
            Some(value << 1 | u32::from(bit))
        })
    }

    pub fn read_flag(&mut self) -> Option<bool> {
        Some(self.read_bits(1)? == 1)
    }

    /// Reads an unsigned Exp-Golomb code.
    pub fn read_exp_golomb(&mut self) -> Option<u32> {
        let zero_count = (0..31).find(|_| self.read_flag() != Some(false))?;
        Some((1 << zero_count) - 1 + self.read_bits(zero_count)?)
    }

    pub fn align_to_byte(&mut self) {
        self.bit_index = self.bit_index.next_multiple_of(8);
    }
}
