//! Rewrites the decode time of a fragment.

use bytes::Buf;

use crate::{
    CmafError, Fragment, InitSection, Result,
    boxes::{filter_boxes, find_box, find_box_offset, get_offset},
    events::shift_event_times,
    movie_fragment::{TrackRun, find_decode_time, read_time_field},
    sample_encryption::list_auxiliary_offset_fields,
};

/// A wrapped 32-bit decode time is recognized within this distance of the expected time.
const MAX_WRAP_DISTANCE_S: i128 = 60;

/// Returns a copy of the fragment `bytes` with `ticks` added to its decode time, modulo 2^64. A
/// 32-bit `tfdt` box is widened if the result does not fit it.
pub fn shift_decode_time(bytes: &[u8], ticks: u64) -> Result<Vec<u8>> {
    let moof = find_box(bytes, "moof")?;
    let traf = find_box(moof, "traf")?;
    let field = find_decode_time(traf)?;
    let shifted = (read_time_field(field) as u64).wrapping_add(ticks);
    let (offset, mut output) = (get_offset(bytes, field), bytes.to_vec());
    if field.len() == 8 || u32::try_from(shifted).is_ok() {
        output[offset..][..field.len()].copy_from_slice(&shifted.to_be_bytes()[8 - field.len()..]);
        return Ok(output);
    }
    for (parent, kind) in [(bytes, "moof"), (moof, "traf"), (traf, "tfdt")] {
        let header_offset = get_offset(bytes, parent) + find_box_offset(parent, kind)?;
        let has_large_size = bytes[header_offset..].starts_with(&[0, 0, 0, 1]);
        add_field_growth(&mut output[header_offset + 12 * usize::from(has_large_size)..])?;
    }
    for trun in filter_boxes(traf, "trun") {
        if TrackRun::parse(trun)?.data_offset.is_some() {
            add_field_growth(&mut output[get_offset(bytes, trun) + 8..])?;
        }
    }
    let moof_offset = find_box_offset(bytes, "moof")?;
    for field in list_auxiliary_offset_fields(traf)? {
        if read_time_field(field) > (offset - moof_offset) as i64 {
            add_field_growth(&mut output[get_offset(bytes, field) + field.len() - 4..])?;
        }
    }
    let version_offset = offset - 4;
    output[version_offset] = 1;
    output.splice(offset..offset + 4, shifted.to_be_bytes());
    Ok(output)
}

impl Fragment {
    /// Adds `offset_us`, rounded to the timescale of `init`, to the decode time and to the times of
    /// the `emsg` boxes.
    pub fn shift_time(self, init: &InitSection, offset_us: i64) -> Result<Self> {
        let mut fragment = self.add_ticks(init, init.convert_to_ticks(offset_us).into())?;
        if offset_us != 0 && find_box(&fragment.bytes, "emsg").is_ok() {
            let mut bytes = fragment.bytes.to_vec();
            shift_event_times(&mut bytes, offset_us);
            fragment = Self::parse(bytes.into(), init)?;
        }
        Ok(fragment)
    }

    /// Restores the high bits of a 32-bit decode time that has wrapped near `expected_us`.
    pub fn extend_wrapped_time(self, init: &InitSection, expected_us: i64) -> Result<Self> {
        let distance_ticks = i128::from(init.convert_to_ticks(expected_us - self.start_us));
        let wrapped_ticks = (distance_ticks + (1 << 31)) >> 32 << 32;
        let has_wrapped = wrapped_ticks > 0
            && (distance_ticks - wrapped_ticks).abs()
                <= MAX_WRAP_DISTANCE_S * i128::from(init.timescale)
            && find_decode_time(find_box(&self.bytes, "moof/traf")?)?.len() == 4;
        self.add_ticks(init, if has_wrapped { wrapped_ticks } else { 0 })
    }

    fn add_ticks(self, init: &InitSection, ticks: i128) -> Result<Self> {
        if ticks == 0 {
            return Ok(self);
        }
        Self::parse(shift_decode_time(&self.bytes, ticks as u64)?.into(), init)
    }
}

/// Adds the 4 bytes by which `tfdt` grows to the 32-bit size or offset at the start of `bytes`.
fn add_field_growth(bytes: &mut [u8]) -> Result<()> {
    let value = (&bytes[..]).try_get_u32()?.checked_add(4);
    let value = value.ok_or(CmafError::OutOfRange("a data offset"))?;
    bytes[..4].copy_from_slice(&value.to_be_bytes());
    Ok(())
}
