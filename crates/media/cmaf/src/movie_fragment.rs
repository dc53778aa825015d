//! Reads the samples that a `moof` box describes, as the encoder declared them.

use bytes::{Buf, Bytes};

use crate::{
    CmafError, InitSection, Result, Sample,
    boxes::{filter_boxes, find_box, find_box_offset, find_full_box, get_offset},
    encryption::collect_pssh_boxes,
    random_access::is_independent,
    sample_encryption::read_sample_encryption,
};

/// Above 30 s at 1,000 frames a second.
const MAX_SAMPLES: usize = 1 << 15;
const BASE_DATA_OFFSET_PRESENT: u32 = 0x1;
pub(crate) const SAMPLE_DESCRIPTION_INDEX_PRESENT: u32 = 0x2;
pub(crate) const DEFAULT_BASE_IS_MOOF: u32 = 0x2_0000;
/// The `uuid` box in which Smooth Streaming states the decode time.
const TFXD_UUID: [u8; 16] = 0x6d1d9b05_42d5_44e6_80e2_141daff757b2_u128.to_be_bytes();

/// The samples of all `traf` and `trun` boxes of one `moof` box.
pub(crate) struct MovieFragment {
    pub track_id: u32,
    pub samples: Vec<Sample>,
    /// There is one `traf` box, with a `tfdt` box, as CMAF requires.
    pub has_cmaf_layout: bool,
}

/// The values of samples whose `trun` entry omits a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SampleDefaults {
    pub duration: u32,
    pub size: u32,
    pub flags: u32,
}

/// The fields of a `tfhd` box.
struct TrackFragmentHeader {
    track_id: u32,
    is_relative_to_moof: bool,
    description_index: Option<u32>,
    defaults: SampleDefaults,
}

/// The fields of a `trun` box.
pub(crate) struct TrackRun<'a> {
    pub data_offset: Option<u32>,
    sample_count: u32,
    flags: u32,
    first_sample_flags: Option<u32>,
    entries: &'a [u8],
}

struct Parser<'a> {
    bytes: &'a Bytes,
    init: &'a InitSection,
    /// The offset in `bytes` of the end of the previous sample's data, or of the `mdat` content.
    data_offset: usize,
    /// The end of the previous sample.
    decode_time: Option<i64>,
    samples: Vec<Sample>,
}

impl MovieFragment {
    /// A `traf` box without a decode time continues the previous one, or starts at
    /// `previous_end_ticks` if it is the first.
    pub fn parse(
        bytes: &Bytes,
        init: &InitSection,
        previous_end_ticks: Option<i64>,
    ) -> Result<Self> {
        let (moof, mdat) = (find_box(bytes, "moof")?, find_box(bytes, "mdat")?);
        let first_traf = find_box(moof, "traf")?;
        let track_id = TrackFragmentHeader::parse(first_traf, init)?.track_id;
        let mut parser = Parser {
            bytes,
            init,
            data_offset: get_offset(bytes, mdat),
            decode_time: previous_end_ticks,
            samples: Vec::new(),
        };
        for (index, traf) in filter_boxes(moof, "traf").enumerate() {
            let header = TrackFragmentHeader::parse(traf, init)?;
            if header.track_id != track_id {
                return Err(CmafError::TrackCount(filter_boxes(moof, "traf").count()));
            }
            let base_offset = if index == 0 || header.is_relative_to_moof {
                find_box_offset(bytes, "moof")?
            } else {
                parser.data_offset
            };
            parser.read_track_fragment(traf, &header, base_offset)?;
        }
        if init.encryption.is_some() {
            collect_pssh_boxes(moof)?;
        }
        let mut samples = parser.samples;
        // A single sample that declares no size gets the whole `mdat` box, so that no byte is lost.
        if let [sample] = &mut samples[..]
            && sample.data.is_empty()
        {
            sample.data = bytes.slice_ref(mdat);
        }
        for sample in &mut samples {
            sample.is_independent = is_independent(init.bitstream, sample);
        }
        Ok(Self {
            track_id,
            samples,
            has_cmaf_layout: filter_boxes(moof, "traf").count() == 1
                && find_box(first_traf, "tfdt").is_ok(),
        })
    }
}

impl Parser<'_> {
    fn read_track_fragment(
        &mut self,
        traf: &[u8],
        header: &TrackFragmentHeader,
        base_offset: usize,
    ) -> Result<()> {
        self.decode_time = read_declared_time(traf)?.or(self.decode_time);
        let first_index = self.samples.len();
        for trun in filter_boxes(traf, "trun") {
            let mut run = TrackRun::parse(trun)?;
            if self.samples.len() + run.sample_count as usize > MAX_SAMPLES {
                return Err(CmafError::OutOfRange("a fragment's sample count"));
            }
            let run_offset = run.data_offset.map_or(self.data_offset, |offset| {
                base_offset.saturating_add_signed(offset.cast_signed() as isize)
            });
            // Overlapping runs would make a rewritten fragment larger than its input.
            if run.sample_count > 0 && run_offset < self.data_offset {
                return Err(CmafError::OutOfRange("a data offset"));
            }
            self.data_offset = self.data_offset.max(run_offset);
            for _ in 0..run.sample_count {
                self.read_sample(&mut run, header)?;
            }
        }
        // An entry of `sdtp` has the layout of bits 20 to 27 of the sample flags.
        let dependencies = find_full_box(traf, "sdtp").map_or(&[][..], |(_, _, entries)| entries);
        for (sample, &dependency) in self.samples[first_index..].iter_mut().zip(dependencies) {
            if sample.flags >> 20 & 0xff == 0 {
                sample.flags |= u32::from(dependency) << 20;
            }
        }
        if let Some(encryption) = &self.init.encryption {
            let samples = &mut self.samples[first_index..];
            read_sample_encryption(self.bytes, (traf, base_offset), encryption, samples)?;
        }
        Ok(())
    }

    fn read_sample(&mut self, run: &mut TrackRun, header: &TrackFragmentHeader) -> Result<()> {
        let defaults = header.defaults;
        let default_flags = run.first_sample_flags.take().unwrap_or(defaults.flags);
        let mut read_field = |flag| read_optional_field(&mut run.entries, run.flags & flag);
        let duration = read_field(0x100)?.unwrap_or(defaults.duration);
        let size = read_field(0x200)?.unwrap_or(defaults.size);
        let flags = read_field(0x400)?.unwrap_or(default_flags);
        let composition_offset = read_field(0x800)?.unwrap_or(0).cast_signed();

        let decode_time = self.decode_time.ok_or(CmafError::MissingBox("tfdt"))?;
        self.init.check_time(decode_time)?;
        let data_range = self.data_offset..self.data_offset + size as usize;
        if data_range.end > self.bytes.len() {
            return Err(CmafError::OutOfRange("a sample's offset or size"));
        }
        self.data_offset = data_range.end;
        self.decode_time = Some(decode_time + i64::from(duration));
        self.samples.push(Sample {
            decode_time,
            duration,
            composition_offset,
            is_independent: false,
            data: self.bytes.slice(data_range),
            flags,
            description_index: header.description_index,
            encryption: None,
        });
        Ok(())
    }
}

impl TrackFragmentHeader {
    fn parse(traf: &[u8], init: &InitSection) -> Result<Self> {
        let (_, flags, mut tfhd) = find_full_box(traf, "tfhd")?;
        if flags & BASE_DATA_OFFSET_PRESENT != 0 {
            return Err(CmafError::AbsoluteOffsets);
        }
        let track_id = tfhd.try_get_u32()?;
        let mut read_field = |flag| read_optional_field(&mut tfhd, flags & flag);
        Ok(Self {
            track_id,
            is_relative_to_moof: flags & DEFAULT_BASE_IS_MOOF != 0,
            description_index: read_field(SAMPLE_DESCRIPTION_INDEX_PRESENT)?,
            defaults: SampleDefaults {
                duration: read_field(0x8)?.unwrap_or(init.sample_defaults.duration),
                size: read_field(0x10)?.unwrap_or(init.sample_defaults.size),
                flags: read_field(0x20)?.unwrap_or(init.sample_defaults.flags),
            },
        })
    }
}

impl<'a> TrackRun<'a> {
    pub fn parse(mut trun: &'a [u8]) -> Result<Self> {
        let flags = trun.try_get_u32()?;
        Ok(Self {
            flags,
            sample_count: trun.try_get_u32()?,
            data_offset: read_optional_field(&mut trun, flags & 0x1)?,
            first_sample_flags: read_optional_field(&mut trun, flags & 0x4)?,
            entries: trun,
        })
    }
}

/// Returns the 4 or 8 bytes of the decode time in the `tfdt` box of `traf`.
pub(crate) fn find_decode_time(traf: &[u8]) -> Result<&[u8]> {
    let (version, _, tfdt) = find_full_box(traf, "tfdt")?;
    select_time_field(version, tfdt)
}

/// Returns the value of a decode time field. Muxers write a negative one in two's complement.
pub(crate) fn read_time_field(mut field: &[u8]) -> i64 {
    field.get_uint(field.len()).cast_signed()
}

fn read_declared_time(traf: &[u8]) -> Result<Option<i64>> {
    let tfxd = filter_boxes(traf, "uuid").find_map(|content| content.strip_prefix(&TFXD_UUID));
    let content = filter_boxes(traf, "tfdt").next().or(tfxd);
    let field = content.map(|mut content| {
        let [version, ..] = content.try_get_u32()?.to_be_bytes();
        select_time_field(version, content)
    });
    Ok(field.transpose()?.map(read_time_field))
}

fn select_time_field(version: u8, fields: &[u8]) -> Result<&[u8]> {
    let field = fields.get(..if version == 0 { 4 } else { 8 });
    field.ok_or(CmafError::Truncated)
}

fn read_optional_field(bytes: &mut &[u8], presence_flag: u32) -> Result<Option<u32>> {
    if presence_flag == 0 {
        return Ok(None);
    }
    Ok(Some(bytes.try_get_u32()?))
}
