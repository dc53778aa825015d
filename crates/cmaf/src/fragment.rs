//! Reads the timing and the samples of a fragment.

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

/// One `moof` and `mdat` pair: a CMAF chunk.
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
    /// The number in the `mfhd` box, or 0 without one.
    pub sequence_number: u32,
}

#[derive(Default)]
struct SampleTotals {
    count: u64,
    duration_ticks: u64,
    first_entry: Option<SampleEntry>,
}

/// One entry of a `trun` box, with the defaults applied.
#[derive(Clone, Copy)]
pub(crate) struct SampleEntry {
    pub duration: u32,
    pub size: u32,
    pub flags: u32,
    pub composition_offset: i32,
}

/// The fields of a `tfhd` box.
pub(crate) struct FragmentHeader {
    pub track_id: u32,
    pub sample_description_index: Option<u32>,
    pub defaults: SampleEntry,
}

/// Reads the entries of a `trun` box.
pub(crate) struct RunReader<'a> {
    pub sample_count: u32,
    pub data_offset: Option<u32>,
    flags: u32,
    first_sample_flags: Option<u32>,
    entries: &'a [u8],
}

impl Fragment {
    /// Parses the bytes of an [`Item::Fragment`](crate::Item::Fragment) of the track `init`.
    pub fn parse(bytes: Bytes, init: &InitSection) -> Result<Self> {
        Self::parse_with_limit(bytes, init, MAX_DURATION_US)
    }

    pub(crate) fn parse_with_limit(
        bytes: Bytes,
        init: &InitSection,
        max_duration_us: i64,
    ) -> Result<Self> {
        let traf = find_box(&bytes, "moof/traf")?;
        let defaults = FragmentHeader::parse(traf, init)?.defaults;
        let mut totals = SampleTotals::default();
        for trun in filter_boxes(traf, "trun") {
            totals.add_run(trun, defaults)?;
        }
        let start_ticks = i128::from(read_decode_time(traf)?);
        let start_us = convert_to_us(start_ticks, init.timescale)?;
        let end_us = convert_to_us(
            start_ticks + i128::from(totals.duration_ticks),
            init.timescale,
        )?;
        if !(1..=max_duration_us).contains(&(end_us - start_us)) {
            return Err(CmafError::OutOfRange(
                "a fragment's duration (above 0, at most 30 s)",
            ));
        }
        let is_sync = totals.first_entry.is_some_and(|entry| entry.is_sync());
        let sequence_number = find_full_box(&bytes, "moof/mfhd")
            .and_then(|(_, _, mut content)| Ok(content.try_get_u32()?));
        Ok(Self {
            start_us,
            end_us,
            duration_ticks: totals.duration_ticks,
            sample_count: totals.count,
            independent: is_sync || !init.is_video(),
            starts_segment: find_box(&bytes, "styp").is_ok(),
            sequence_number: sequence_number.unwrap_or(0),
            bytes,
        })
    }

    /// The duration in microseconds.
    pub fn duration_us(&self) -> i64 {
        self.end_us - self.start_us
    }
}

impl SampleTotals {
    fn add_run(&mut self, trun: &[u8], defaults: SampleEntry) -> Result<()> {
        let mut reader = RunReader::new(trun)?;
        // Without per-sample durations the first sample represents all, so the work is bounded by
        // the size of the input and not by `sample_count`.
        let (iteration_count, multiplier) = match reader.flags & 0x100 {
            0 => (reader.sample_count.min(1), reader.sample_count),
            _ => (reader.sample_count, 1),
        };
        for _ in 0..iteration_count {
            let entry = reader.read_entry(defaults)?;
            self.first_entry.get_or_insert(entry);
            let ticks = u64::from(entry.duration) * u64::from(multiplier);
            self.duration_ticks = self.duration_ticks.saturating_add(ticks);
        }
        self.count += u64::from(reader.sample_count);
        Ok(())
    }
}

impl SampleEntry {
    pub fn is_sync(&self) -> bool {
        self.flags & SAMPLE_IS_NON_SYNC == 0
    }
}

impl FragmentHeader {
    pub fn parse(traf: &[u8], init: &InitSection) -> Result<Self> {
        let (_, flags, mut tfhd) = find_full_box(traf, "tfhd")?;
        if flags & BASE_DATA_OFFSET_PRESENT != 0 {
            return Err(CmafError::AbsoluteOffsets);
        }
        let track_id = tfhd.try_get_u32()?;
        let mut read_field = |flag| read_optional_field(&mut tfhd, flags & flag);
        Ok(Self {
            track_id,
            sample_description_index: read_field(0x2)?,
            defaults: SampleEntry {
                duration: read_field(0x8)?.unwrap_or(init.default_sample_duration),
                size: read_field(0x10)?.unwrap_or(init.default_sample_size),
                flags: read_field(0x20)?.unwrap_or(init.default_sample_flags),
                composition_offset: 0,
            },
        })
    }
}

impl<'a> RunReader<'a> {
    pub fn new(mut trun: &'a [u8]) -> Result<Self> {
        let flags = trun.try_get_u32()?;
        Ok(Self {
            flags,
            sample_count: trun.try_get_u32()?,
            data_offset: read_optional_field(&mut trun, flags & 0x1)?,
            first_sample_flags: read_optional_field(&mut trun, flags & 0x4)?,
            entries: trun,
        })
    }

    pub fn read_entry(&mut self, defaults: SampleEntry) -> Result<SampleEntry> {
        let default_flags = self.first_sample_flags.take().unwrap_or(defaults.flags);
        let mut read_field = |flag| read_optional_field(&mut self.entries, self.flags & flag);
        Ok(SampleEntry {
            duration: read_field(0x100)?.unwrap_or(defaults.duration),
            size: read_field(0x200)?.unwrap_or(defaults.size),
            flags: read_field(0x400)?.unwrap_or(default_flags),
            composition_offset: read_field(0x800)?.unwrap_or(0) as i32,
        })
    }
}

/// Returns the decode time in ticks. Muxers write a negative one in two's complement.
pub(crate) fn read_decode_time(traf: &[u8]) -> Result<i64> {
    let mut field = find_decode_time(traf)?;
    Ok(field.try_get_uint(field.len())? as i64)
}

fn read_optional_field(bytes: &mut &[u8], presence_flag: u32) -> Result<Option<u32>> {
    if presence_flag == 0 {
        return Ok(None);
    }
    Ok(Some(bytes.try_get_u32()?))
}

pub(crate) fn find_decode_time(traf: &[u8]) -> Result<&[u8]> {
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
