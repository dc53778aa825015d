//! Reads what a manifest needs from a `splice_info_section` (SCTE 35, section 9.6).

use crate::bitstream::BitReader;

const TABLE_ID: u8 = 0xfc;
/// The fields up to and including `section_length`.
const HEADER_BYTES: usize = 3;
/// The fields up to and including `splice_command_type`.
const COMMAND_OFFSET: usize = 14;
const CRC_BYTES: usize = 4;
const SPLICE_NULL: u8 = 0x00;
const SPLICE_INSERT: u8 = 0x05;
const TIME_SIGNAL: u8 = 0x06;
const BANDWIDTH_RESERVATION: u8 = 0x07;
const SEGMENTATION_DESCRIPTOR: u8 = 0x02;
/// The `segmentation_type_id` that starts a break, an advertisement, a placement opportunity or an ad
/// block. The next value ends it.
const BREAK_START_TYPES: [u32; 7] = [0x22, 0x30, 0x32, 0x34, 0x36, 0x44, 0x46];

/// The meaning of one SCTE-35 message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Splice {
    /// Starts a break. `event_id` is the `splice_event_id` or the `segmentation_event_id`.
    Out {
        event_id: u32,
        duration_us: Option<u64>,
    },
    /// Ends the break `event_id`.
    In { event_id: u32 },
    /// Withdraws the start `event_id`.
    Cancel { event_id: u32 },
    /// A message that signals nothing.
    Heartbeat,
    /// Any other message, such as a programme boundary or an encrypted one.
    Other,
}

/// The reason for which bytes are not a `splice_info_section`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpliceError {
    #[error("the SCTE-35 message does not start with the table_id 0xFC")]
    TableId,
    #[error("the SCTE-35 message has {0} bytes, which does not match its section_length")]
    Length(usize),
    #[error("the SCTE-35 message has a wrong CRC_32")]
    Checksum,
    #[error("the SCTE-35 message ends inside its command or a descriptor")]
    Truncated,
}

impl Splice {
    /// Returns the message's first start, or else its first end, or else its first meaning.
    pub fn parse(section: &[u8]) -> Result<Self, SpliceError> {
        let splices = Self::parse_all(section)?
            .into_iter()
            .map(|(splice, _)| splice);
        let get_rank = |splice: &Self| {
            (
                !matches!(splice, Self::Out { .. }),
                !matches!(splice, Self::In { .. }),
            )
        };
        Ok(splices.min_by_key(get_rank).unwrap_or(Self::Other))
    }

    /// Returns the meaning of the command with 0, or that of each segmentation descriptor of a `time_signal`
    /// with its `segmentation_type_id`. An end has that of its start, and a cancellation 255.
    ///
    /// The origins' state machine calls this, so stored logs depend on the result.
    pub fn parse_all(section: &[u8]) -> Result<Vec<(Self, u8)>, SpliceError> {
        let [TABLE_ID, high, low, ..] = *section else {
            return Err(SpliceError::TableId);
        };
        let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]) & 0xfff);
        if section.len() != length || length < COMMAND_OFFSET + CRC_BYTES {
            return Err(SpliceError::Length(section.len()));
        }
        if compute_crc(section) != 0 {
            return Err(SpliceError::Checksum);
        }
        let is_encrypted = section[4] & 0x80 != 0;
        let command = &section[COMMAND_OFFSET..length - CRC_BYTES];
        let splice = match section[COMMAND_OFFSET - 1] {
            _ if is_encrypted => Some(vec![(Self::Other, 0)]),
            SPLICE_INSERT => {
                read_splice_insert(BitReader::new(command)).map(|splice| vec![(splice, 0)])
            }
            TIME_SIGNAL => read_time_signal(command),
            SPLICE_NULL | BANDWIDTH_RESERVATION if command == [0, 0] => {
                Some(vec![(Self::Heartbeat, 0)])
            }
            _ => Some(vec![(Self::Other, 0)]),
        };
        splice.ok_or(SpliceError::Truncated)
    }
}

fn read_splice_insert(mut bits: BitReader) -> Option<Splice> {
    let event_id = bits.read_bits(32)?;
    if is_cancellation(&mut bits)? {
        return Some(Splice::Cancel { event_id });
    }
    let flags = bits.read_bits(8)?;
    let [is_out, is_program, has_duration, is_immediate] =
        [0x80, 0x40, 0x20, 0x10].map(|mask| flags & mask != 0);
    let time_count = if is_program { 1 } else { bits.read_bits(8)? };
    for _ in 0..time_count {
        let _component_tag = bits.read_bits(8 * u32::from(!is_program))?;
        if !is_immediate {
            let has_time = bits.read_bits(8)? & 0x80 != 0;
            bits.read_bits(32 * u32::from(has_time))?;
        }
    }
    let duration_us = match has_duration {
        true => Some(
            bits.read_bits(7)
                .and_then(|_| read_duration_us(&mut bits, 33))?,
        ),
        false => None,
    };
    Some(match is_out {
        true => Splice::Out {
            event_id,
            duration_us,
        },
        false => Splice::In { event_id },
    })
}

fn read_time_signal(command: &[u8]) -> Option<Vec<(Splice, u8)>> {
    let time_bytes = if command.first()? & 0x80 == 0 { 1 } else { 5 };
    let (loop_length, rest) = command.get(time_bytes..)?.split_first_chunk()?;
    let mut descriptors = rest.get(..u16::from_be_bytes(*loop_length).into())?;
    let mut splices = Vec::new();
    while let Some((&[tag, length], rest)) = descriptors.split_first_chunk() {
        let content;
        (content, descriptors) = rest.split_at_checked(length.into())?;
        if let (SEGMENTATION_DESCRIPTOR, Some(fields)) = (tag, content.strip_prefix(b"CUEI")) {
            splices.push(read_segmentation(BitReader::new(fields))?);
        }
    }
    Some(splices)
}

fn read_segmentation(mut bits: BitReader) -> Option<(Splice, u8)> {
    let event_id = bits.read_bits(32)?;
    if is_cancellation(&mut bits)? {
        return Some((Splice::Cancel { event_id }, u8::MAX));
    }
    let flags = bits.read_bits(8)?;
    let (is_program, has_duration) = (flags & 0x80 != 0, flags & 0x40 != 0);
    let component_bytes = if is_program {
        0
    } else {
        6 * bits.read_bits(8)?
    };
    skip_bytes(&mut bits, component_bytes)?;
    let duration_us = match has_duration {
        true => Some(read_duration_us(&mut bits, 40)?),
        false => None,
    };
    let upid_bytes = bits.read_bits(16)? & 0xff;
    skip_bytes(&mut bits, upid_bytes)?;
    let kind = bits.read_bits(8)?;
    let splice = match kind % 2 {
        _ if !BREAK_START_TYPES.contains(&(kind & !1)) => Splice::Other,
        0 => Splice::Out {
            event_id,
            duration_us,
        },
        _ => Splice::In { event_id },
    };
    Some((splice, kind as u8 & !1))
}

fn is_cancellation(bits: &mut BitReader) -> Option<bool> {
    Some(bits.read_bits(8)? & 0x80 != 0)
}

/// Reads `bit_count` bits, above 32, of a 90 kHz clock.
fn read_duration_us(bits: &mut BitReader, bit_count: u32) -> Option<u64> {
    let (high, low) = (bits.read_bits(bit_count - 32)?, bits.read_bits(32)?);
    Some((u64::from(high) << 32 | u64::from(low)) * 100 / 9)
}

fn skip_bytes(bits: &mut BitReader, count: u32) -> Option<()> {
    (0..count).try_for_each(|_| bits.read_bits(8).map(drop))
}

/// CRC-32/MPEG-2. It is 0 for bytes that end with their own checksum.
fn compute_crc(bytes: &[u8]) -> u32 {
    bytes.iter().fold(u32::MAX, |crc, &byte| {
        (0..8).fold(crc ^ u32::from(byte) << 24, |crc, _| {
            crc << 1 ^ ((crc >> 31) * 0x04c1_1db7)
        })
    })
}
