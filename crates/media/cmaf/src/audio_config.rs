//! Reads an AudioSpecificConfig (ISO/IEC 14496-3).

use crate::bitstream::BitReader;

const AAC_LC: u32 = 2;
const SPECTRAL_BAND_REPLICATION: u32 = 5;
const PARAMETRIC_STEREO: u32 = 29;
const SBR_SYNC_WORD: u32 = 0x2b7;
const PARAMETRIC_STEREO_SYNC_WORD: u32 = 0x548;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AudioConfig {
    /// The highest audio object type that the configuration signals: 5 for HE-AAC, and 29 for v2.
    pub object_type: u32,
    /// The decoder's output channels, if the configuration states them.
    pub channel_count: Option<u16>,
}

impl AudioConfig {
    /// Returns `None` if `bytes` ends before the channel configuration.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut bits = BitReader::new(bytes);
        let object_type = read_object_type(&mut bits)?;
        skip_frequency(&mut bits)?;
        let channel_configuration = bits.read_bits(4)?;
        let mut config = Self {
            object_type,
            channel_count: match channel_configuration {
                1..=6 => Some(channel_configuration as u16),
                11 => Some(7),
                7 | 12 | 14 => Some(8),
                13 => Some(24),
                _ => None,
            },
        };
        if object_type == AAC_LC {
            // The extensions are optional, so the end of `bytes` is no error.
            config.read_extensions(&mut bits, channel_configuration == 0);
        }
        if config.object_type == PARAMETRIC_STEREO && config.channel_count == Some(1) {
            config.channel_count = Some(2);
        }
        Some(config)
    }

    /// Reads a GASpecificConfig, and the backward-compatible signalling of HE-AAC that follows it.
    fn read_extensions(&mut self, bits: &mut BitReader, has_program_config: bool) -> Option<()> {
        let _frame_length_flag = bits.read_flag()?;
        skip_optional_field(bits, 14)?;
        let has_extension_flag = bits.read_flag()?;
        if has_program_config {
            self.channel_count = Some(read_program_config(bits)?);
        }
        bits.read_bits(has_extension_flag.into())?;
        if bits.read_bits(11)? == SBR_SYNC_WORD
            && read_object_type(bits)? == SPECTRAL_BAND_REPLICATION
            && bits.read_flag()?
        {
            self.object_type = SPECTRAL_BAND_REPLICATION;
            skip_frequency(bits)?;
            if bits.read_bits(11)? == PARAMETRIC_STEREO_SYNC_WORD && bits.read_flag()? {
                self.object_type = PARAMETRIC_STEREO;
            }
        }
        Some(())
    }
}

/// Reads a program_config_element, and returns its channel count.
fn read_program_config(bits: &mut BitReader) -> Option<u16> {
    let _tag_type_and_frequency = bits.read_bits(10)?;
    let element_count = bits.read_bits(4)? + bits.read_bits(4)? + bits.read_bits(4)?;
    let (lfe_count, data_count) = (bits.read_bits(2)?, bits.read_bits(3)?);
    let coupling_count = bits.read_bits(4)?;
    for mixdown_bit_count in [4, 4, 3] {
        skip_optional_field(bits, mixdown_bit_count)?;
    }
    let mut channel_count = lfe_count;
    for _ in 0..element_count {
        // The high bit marks a channel pair.
        channel_count += 1 + (bits.read_bits(5)? >> 4);
    }
    for _ in 0..4 * (lfe_count + data_count) + 5 * coupling_count {
        bits.read_flag()?;
    }
    bits.align_to_byte();
    for _ in 0..bits.read_bits(8)? {
        bits.read_bits(8)?;
    }
    Some(channel_count as u16)
}

fn read_object_type(bits: &mut BitReader) -> Option<u32> {
    match bits.read_bits(5)? {
        31 => Some(32 + bits.read_bits(6)?),
        object_type => Some(object_type),
    }
}

fn skip_frequency(bits: &mut BitReader) -> Option<u32> {
    let is_explicit = bits.read_bits(4)? == 15;
    bits.read_bits(if is_explicit { 24 } else { 0 })
}

/// Skips a presence flag, and `bit_count` bits if it is set.
fn skip_optional_field(bits: &mut BitReader, bit_count: u32) -> Option<u32> {
    let is_present = bits.read_flag()?;
    bits.read_bits(if is_present { bit_count } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_signalling_gives_the_profile_and_the_output_channels() {
        let sbr = "01010110111 00101 1 0011";
        let quad = "0000 01 0011 0001 0000 0001 00 000 0000 000 10000 10001 0000 00000000";
        for (fields, object_type, channel_count) in [
            ("00010 0011 0010 000".to_owned(), 2, 2),
            ("00010 0011 0001 000 01010110111 00101 0".to_owned(), 2, 1),
            (format!("00010 0110 0010 000 {sbr}"), 5, 2),
            (format!("00010 0110 0001 000 {sbr} 10101001000 0"), 5, 1),
            (format!("00010 0110 0001 000 {sbr} 10101001000 1"), 29, 2),
            ("00101 0110 0010 0011 00010 000".to_owned(), 5, 2),
            ("11101 0110 0001 0011 00010 000".to_owned(), 29, 2),
            ("00010 0011 1100 000".to_owned(), 2, 8),
            (format!("00010 0110 0000 000 {quad} {sbr}"), 5, 4),
            ("11111 001010 0011 0010".to_owned(), 42, 2),
        ] {
            let digits = fields.replace(' ', "").into_bytes();
            let bytes = Vec::from_iter(digits.chunks(8).map(|digits| {
                let value = digits.iter().fold(0, |value, digit| value << 1 | digit & 1);
                value << (8 - digits.len())
            }));
            let expected = AudioConfig {
                object_type,
                channel_count: Some(channel_count),
            };
            assert_eq!(AudioConfig::parse(&bytes), Some(expected), "{fields}");
        }
    }
}
