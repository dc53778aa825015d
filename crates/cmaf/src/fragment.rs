//! Reads and shifts the timing of a fragment.

use bytes::{Buf, Bytes};

use crate::{
    CmafError, InitSection, Result,
    boxes::{filter_boxes, find_box, find_full_box},
};

/// About 2,000 years. Sums and differences of times in this range cannot overflow.
const MAX_TIME_US: i128 = 1 << 56;
const MAX_DURATION_US: i64 = 30_000_000;
const BASE_DATA_OFFSET_PRESENT: u32 = 0x1;
const SAMPLE_IS_NON_SYNC: u32 = 0x1_0000;

/// One `moof` and `mdat` pair: a CMAF chunk, which becomes one part.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fragment {
    pub bytes: Bytes,
    /// The decode time of the first sample. Encoder delay can make it negative.
    pub start_us: i64,
    /// Above `start_us`, by at most 30 s. Equals the next fragment's `start_us` exactly.
    pub end_us: i64,
    /// The duration in the track's timescale.
    pub duration_ticks: u64,
    pub sample_count: u64,
    /// A decoder can start at the first sample.
    pub independent: bool,
    /// An `styp` box marks the fragment as the first of a segment.
    pub starts_segment: bool,
}

#[derive(Default)]
struct SampleTotals {
    count: u64,
    duration_ticks: u64,
    first_flags: Option<u32>,
}

#[derive(Clone, Copy)]
struct SampleDefaults {
    duration: u32,
    flags: u32,
}

/// Returns a copy of the fragment `bytes` with `ticks` added to its decode time.
pub fn shift_decode_time(bytes: &[u8], ticks: u64) -> Result<Vec<u8>> {
    let field = find_decode_time(find_box(bytes, "moof/traf")?)?;
    let shifted = (&field[..])
        .try_get_uint(field.len())?
        .wrapping_add(ticks)
        .to_be_bytes();
    let (overflow, value) = shifted.split_at(shifted.len() - field.len());
    if overflow.iter().any(|&byte| byte != 0) {
        return Err(CmafError::OutOfRange(
            "the decode time in a 32-bit tfdt box",
        ));
    }
    let offset = field.as_ptr().addr() - bytes.as_ptr().addr();
    let mut output = bytes.to_vec();
    output[offset..][..value.len()].copy_from_slice(value);
    Ok(output)
}

impl Fragment {
    /// Parses the bytes of an [`Item::Fragment`](crate::Item::Fragment) of the track `init`.
    pub fn parse(bytes: Bytes, init: &InitSection) -> Result<Self> {
        let traf = find_box(&bytes, "moof/traf")?;
        let defaults = parse_defaults(traf, init)?;
        let mut totals = SampleTotals::default();
        for trun in filter_boxes(traf, "trun") {
            totals.add_run(trun, defaults)?;
        }
        let mut field = find_decode_time(traf)?;
        // Muxers write a negative decode time in two's complement.
        let start_ticks = i128::from(field.try_get_uint(field.len())? as i64);
        let start_us = convert_to_us(start_ticks, init.timescale)?;
        let end_us = convert_to_us(
            start_ticks + i128::from(totals.duration_ticks),
            init.timescale,
        )?;
        if !(1..=MAX_DURATION_US).contains(&(end_us - start_us)) {
            return Err(CmafError::OutOfRange(
                "a fragment's duration (above 0, at most 30 s)",
            ));
        }
        let is_sync = totals
            .first_flags
            .is_some_and(|flags| flags & SAMPLE_IS_NON_SYNC == 0);
        Ok(Self {
            start_us,
            end_us,
            duration_ticks: totals.duration_ticks,
            sample_count: totals.count,
            independent: is_sync || !init.is_video(),
            starts_segment: find_box(&bytes, "styp").is_ok(),
            bytes,
        })
    }

    /// The duration in microseconds.
    pub fn duration_us(&self) -> i64 {
        self.end_us - self.start_us
    }
}

impl SampleTotals {
    fn add_run(&mut self, mut trun: &[u8], defaults: SampleDefaults) -> Result<()> {
        let (flags, sample_count) = (trun.try_get_u32()?, trun.try_get_u32()?);
        let mut read_field = |flag| read_optional_field(&mut trun, flags & flag);
        let _data_offset = read_field(0x1)?;
        let first_sample_flags = read_field(0x4)?;
        // Without per-sample durations the first sample represents all, so the work is bounded by
        // the size of the input and not by `sample_count`.
        let (iteration_count, multiplier) = match flags & 0x100 {
            0 => (sample_count.min(1), sample_count),
            _ => (sample_count, 1),
        };
        for _ in 0..iteration_count {
            let duration = read_field(0x100)?.unwrap_or(defaults.duration);
            let _size = read_field(0x200)?;
            let sample_flags = read_field(0x400)?.or(first_sample_flags);
            let _composition_offset = read_field(0x800)?;
            self.first_flags
                .get_or_insert(sample_flags.unwrap_or(defaults.flags));
            let ticks = u64::from(duration) * u64::from(multiplier);
            self.duration_ticks = self.duration_ticks.saturating_add(ticks);
        }
        self.count += u64::from(sample_count);
        Ok(())
    }
}

fn parse_defaults(traf: &[u8], init: &InitSection) -> Result<SampleDefaults> {
    let (_, flags, mut tfhd) = find_full_box(traf, "tfhd")?;
    if flags & BASE_DATA_OFFSET_PRESENT != 0 {
        return Err(CmafError::AbsoluteOffsets);
    }
    let _track_id = tfhd.try_get_u32()?;
    let mut read_field = |flag| read_optional_field(&mut tfhd, flags & flag);
    let _sample_description_index = read_field(0x2)?;
    let duration = read_field(0x8)?.unwrap_or(init.default_sample_duration);
    let _sample_size = read_field(0x10)?;
    let flags = read_field(0x20)?.unwrap_or(init.default_sample_flags);
    Ok(SampleDefaults { duration, flags })
}

fn read_optional_field(bytes: &mut &[u8], presence_flag: u32) -> Result<Option<u32>> {
    if presence_flag == 0 {
        return Ok(None);
    }
    Ok(Some(bytes.try_get_u32()?))
}

fn find_decode_time(traf: &[u8]) -> Result<&[u8]> {
    let (version, _, tfdt) = find_full_box(traf, "tfdt")?;
    tfdt.get(..if version == 0 { 4 } else { 8 })
        .ok_or(CmafError::Truncated)
}

fn convert_to_us(ticks: i128, timescale: u32) -> Result<i64> {
    match (ticks * 1_000_000).checked_div_euclid(timescale.into()) {
        Some(time_us) if time_us.abs() <= MAX_TIME_US => Ok(time_us as i64),
        _ => Err(CmafError::OutOfRange("a fragment's decode time")),
    }
}
