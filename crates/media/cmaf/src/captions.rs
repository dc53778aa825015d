//! Finds the closed captions that H.264 and HEVC samples carry.

use crate::{Sample, bitstream::Bitstream};

/// Starts `cc_data` in an SEI message (ATSC A/53, part 4).
const CAPTION_PREFIX: &[u8] = b"\xb5\x00\x31GA94\x03";

/// A set of caption services. Bits 0 to 3 are the CEA-608 channels, and bit 3 + N is CEA-708's
/// service N.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CaptionServices(pub u16);

impl CaptionServices {
    /// Returns the services in the SEI messages of `samples`.
    pub(crate) fn find_in_samples(bitstream: Bitstream, samples: &[Sample]) -> Self {
        let (format, is_sei): (_, fn(u8) -> bool) = match bitstream {
            Bitstream::H264(format) => (format, |header| header & 0x1f == 6),
            Bitstream::Hevc(format) => (format, |header| header >> 1 == 39),
            _ => return Self(0),
        };
        let units = samples
            .iter()
            .filter_map(|sample| format.split_units(sample))
            .flatten();
        let messages = units.filter(|unit| is_sei(unit[0]));
        Self(
            messages
                .filter_map(read_caption_services)
                .fold(0, |all, found| all | found),
        )
    }

    /// Yields the name that HLS gives each service, such as `CC1` or `SERVICE2`.
    pub fn list_names(self) -> impl Iterator<Item = String> {
        let bits = (0..16).filter(move |bit| self.0 >> bit & 1 == 1);
        bits.map(|bit| match bit {
            0..4 => format!("CC{}", bit + 1),
            _ => format!("SERVICE{}", bit - 3),
        })
    }
}

/// `CC1` counts as present from its first padding on, because players read the multivariant
/// playlist only once. The other services need a control code or a service block.
fn read_caption_services(sei: &[u8]) -> Option<u16> {
    let offset = sei
        .windows(CAPTION_PREFIX.len())
        .position(|bytes| bytes == CAPTION_PREFIX)?;
    let ([flags, _], data) = sei[offset + CAPTION_PREFIX.len()..].split_first_chunk()?;
    let triples = data.as_chunks().0.iter().take(usize::from(flags & 0x1f));
    let services =
        triples.map(
            |&[kind, first, second]| match (kind & 7, first & 0x78, second >> 5) {
                (4, 0x18, _) => 0b0011,
                (4, ..) => 0b0001,
                (5, 0x10, _) => 0b0100,
                (5, 0x18, _) => 0b1000,
                (7, _, service @ 1..=6) => 8 << service,
                _ => 0,
            },
        );
    Some(services.fold(0, |all, found| all | found))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caption_data_counts_only_in_an_sei_message() {
        for (unit_type, expected) in [(6, vec!["CC1"]), (1, vec![])] {
            let sample = [
                &[0, 0, 0, 17, unit_type, 4, 14],
                CAPTION_PREFIX,
                b"\xc1\xff\xfc\xc8\x49\xff",
            ]
            .concat();
            let services = CaptionServices::find_in_samples(
                Bitstream::from_sample_entry(b"avc1", &[], "avc1.64001e"),
                &[Sample {
                    data: sample.into(),
                    ..Sample::default()
                }],
            );
            assert_eq!(Vec::from_iter(services.list_names()), expected);
        }
    }
}
