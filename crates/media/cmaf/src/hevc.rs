//! Rewrites the sample entry of HEVC.

use bytes::{Buf, Bytes};

use crate::{
    Result,
    boxes::{find_box, find_box_offset, get_offset, skip_bytes},
    init::VISUAL_ENTRY_BYTES,
};

/// The offset of `numOfArrays` in `hvcC`.
const ARRAY_COUNT_OFFSET: usize = 22;
const ARRAY_COMPLETENESS: u8 = 0x80;
/// The NAL unit types of the video, sequence and picture parameter sets.
const PARAMETER_SET_TYPES: std::ops::RangeInclusive<u8> = 32..=34;

/// Returns a copy of the initialization section `bytes` with the sample entry `hvc1`, or an error
/// unless its sample entry is a valid `hev1`.
pub fn convert_hev1_to_hvc1(bytes: &[u8]) -> Result<Bytes> {
    let entries = skip_bytes(find_box(bytes, "moov/trak/mdia/minf/stbl/stsd")?, 8)?;
    let children = skip_bytes(find_box(entries, "hev1")?, VISUAL_ENTRY_BYTES)?;
    let mut output = bytes.to_vec();
    let type_offset = get_offset(bytes, entries) + find_box_offset(entries, "hev1")? + 4;
    output[type_offset..][..4].copy_from_slice(b"hvc1");
    let mut arrays = skip_bytes(find_box(children, "hvcC")?, ARRAY_COUNT_OFFSET)?;
    for _ in 0..arrays.try_get_u8()? {
        let offset = get_offset(bytes, arrays);
        if PARAMETER_SET_TYPES.contains(&(arrays.try_get_u8()? & 0x3f)) {
            output[offset] |= ARRAY_COMPLETENESS;
        }
        for _ in 0..arrays.try_get_u16()? {
            let length = arrays.try_get_u16()?;
            arrays = skip_bytes(arrays, length.into())?;
        }
    }
    Ok(output.into())
}
