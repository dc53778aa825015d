//! Decides whether a decoder can start at a sample.
//!
//! Muxers omit the sample flags, set only some of them, or mark frames that merely begin a gradual
//! refresh. The coded frame therefore decides, and the flags only where it is unreadable, is
//! encrypted or leaves the question open.

use bytes::Buf;

use crate::{
    Sample,
    bitstream::{BitReader, Bitstream, NalFormat},
};

const IS_NON_SYNC: u32 = 0x1_0000;
const DEPENDS_ON_MASK: u32 = 0x300_0000;
const DEPENDS_ON_OTHERS: u32 = 0x100_0000;
const DEPENDS_ON_NONE: u32 = 0x200_0000;
const RECOVERY_POINT_PAYLOAD: usize = 6;
/// Covers the NAL unit header and the slice type of a picture's first slice.
const SLICE_TYPE_END_BYTES: usize = 2;
const VP9_SYNC_CODE: u32 = 0x49_8342;

/// Whether `sample` decodes with the initialization section alone.
pub(crate) fn is_independent(bitstream: Bitstream, sample: &Sample) -> bool {
    let is_key_frame = match bitstream {
        Bitstream::H264(format) => inspect_h264(format, sample),
        Bitstream::Hevc(format) => inspect_hevc(format, sample),
        Bitstream::Av1 | Bitstream::Vp9 if sample.get_protection().is_some() => None,
        Bitstream::Av1 => inspect_av1(&sample.data),
        Bitstream::Vp9 => inspect_vp9(&sample.data),
        Bitstream::PredictiveAudio => None,
        Bitstream::IndependentAudio => Some(true),
    };
    is_key_frame.unwrap_or(is_declared_independent(sample.flags))
}

/// Whether one of `samples`, which are in decode order, is presented before the key frame that precedes
/// it, as in an open GOP.
pub fn has_leading_pictures<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> bool {
    let mut key_time = i64::MIN;
    samples.into_iter().any(|sample| {
        let time = (sample.decode_time).saturating_add(sample.composition_offset.into());
        if sample.is_independent {
            key_time = time;
        }
        time < key_time
    })
}

/// Makes the flags agree with `is_independent`, because players start and seek by them.
pub(crate) fn correct_flags(sample: &mut Sample) {
    let other_flags = sample.flags & !(IS_NON_SYNC | DEPENDS_ON_MASK);
    if sample.is_independent && !is_declared_independent(sample.flags) {
        sample.flags = other_flags | DEPENDS_ON_NONE;
    } else if !sample.is_independent && sample.flags & IS_NON_SYNC == 0 {
        sample.flags = other_flags | DEPENDS_ON_OTHERS | IS_NON_SYNC;
    }
}

fn is_declared_independent(flags: u32) -> bool {
    flags & IS_NON_SYNC == 0 && flags & DEPENDS_ON_MASK != DEPENDS_ON_OTHERS
}

/// An IDR picture is a key frame. So is the intra picture that starts an open GOP, but later pictures
/// may refer past any other intra picture.
fn inspect_h264(format: NalFormat, sample: &Sample) -> Option<bool> {
    let (units, flags) = (format.split_units(sample)?, sample.flags);
    let filter_units = |kind| units.iter().filter(move |unit| unit[0] & 0x1f == kind);
    let has_parameter_sets = !format.needs_parameter_sets || filter_units(7).next().is_some();
    if filter_units(5).next().is_some() {
        return Some(has_parameter_sets);
    }
    let is_intra_slice = |unit: &&[u8]| {
        let mut bits = BitReader::new(&unit[1..]);
        let _first_macroblock = bits.read_exp_golomb();
        matches!(bits.read_exp_golomb().map(|kind| kind % 5), Some(2 | 4))
    };
    // The second field of an interlaced picture may refer to the first, so the first slice decides,
    // together with the others that start further down the same field.
    let mut slices = filter_units(1);
    let first_slice = slices.next()?;
    if sample.get_protection().is_some() && first_slice.len() < SLICE_TYPE_END_BYTES {
        return None;
    }
    let continues_picture = |unit: &&&[u8]| unit.get(1).is_some_and(|byte| byte & 0x80 == 0);
    let is_intra =
        is_intra_slice(first_slice) && slices.take_while(continues_picture).all(is_intra_slice);
    let is_entry_point = filter_units(6).any(|unit| has_recovery_point(&unit[1..]))
        || flags & (IS_NON_SYNC | DEPENDS_ON_MASK) == DEPENDS_ON_NONE;
    Some(is_intra && is_entry_point && has_parameter_sets && is_declared_independent(flags))
}

fn has_recovery_point(mut messages: &[u8]) -> bool {
    let read_number = |bytes: &mut &[u8]| {
        let prefix_count = bytes.iter().take_while(|&&byte| byte == 0xff).count();
        bytes.advance(prefix_count);
        Some(255 * prefix_count + usize::from(bytes.try_get_u8().ok()?))
    };
    let mut payload_types = std::iter::from_fn(|| {
        let (payload_type, size) = (read_number(&mut messages)?, read_number(&mut messages)?);
        // `size` excludes the emulation prevention byte that follows two zero bytes.
        let mut zero_count = 0;
        for _ in 0..size {
            if zero_count >= 2 && messages.first() == Some(&3) {
                messages.advance(1);
                zero_count = 0;
            }
            zero_count = match messages.try_get_u8().ok()? {
                0 => zero_count + 1,
                _ => 0,
            };
        }
        Some(payload_type)
    });
    payload_types.any(|payload_type| payload_type == RECOVERY_POINT_PAYLOAD)
}

/// The NAL unit types 16 to 23 are intra random access points, and those below 32 are slices.
fn inspect_hevc(format: NalFormat, sample: &Sample) -> Option<bool> {
    let units = format.split_units(sample)?;
    let mut kinds = units.iter().map(|unit| unit[0] >> 1 & 0x3f);
    let has_parameter_sets = !format.needs_parameter_sets || kinds.clone().any(|kind| kind == 33);
    let slice_kind = kinds.find(|&kind| kind < 32)?;
    Some((16..=23).contains(&slice_kind) && has_parameter_sets)
}

/// The first frame header of the temporal unit must be that of a shown key frame.
fn inspect_av1(mut data: &[u8]) -> Option<bool> {
    loop {
        let header = data.try_get_u8().ok()?;
        data.split_off(..usize::from(header >> 2 & 1))?;
        let size = if header & 2 == 0 {
            data.len()
        } else {
            let byte_count = data.iter().take(4).position(|byte| byte & 0x80 == 0)? + 1;
            let bytes = data.split_off(..byte_count)?.iter();
            bytes.rfold(0, |size, byte| size << 7 | usize::from(byte & 0x7f))
        };
        let payload = data.split_off(..size)?;
        if let 3 | 6 = header >> 3 {
            // show_existing_frame=0, frame_type=KEY_FRAME, show_frame=1
            return Some(payload.first()? >> 4 == 0b0001);
        }
    }
}

fn inspect_vp9(data: &[u8]) -> Option<bool> {
    let mut bits = BitReader::new(data);
    let (frame_marker, profile_bits) = (bits.read_bits(2)?, bits.read_bits(2)?);
    bits.read_bits(u32::from(profile_bits == 3))?;
    let (shows_existing_frame, is_inter_frame) = (bits.read_flag()?, bits.read_flag()?);
    (frame_marker == 2).then(|| {
        !shows_existing_frame
            && !is_inter_frame
            && bits.read_bits(2).and_then(|_| bits.read_bits(24)) == Some(VP9_SYNC_CODE)
    })
}
