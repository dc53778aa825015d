//! A fragment and its samples.

use std::ops::Range;

use bytes::{Buf, Bytes};

use crate::{
    CaptionServices, CmafError, InitSection, Item, Result, Splitter,
    boxes::{find_box, find_full_box},
    movie_fragment::MovieFragment,
    sample_encryption::SampleEncryption,
    writer::write_fragment,
};

pub(crate) const MAX_DURATION_US: i64 = 30_000_000;

/// One `moof` and `mdat` pair, whose samples are contiguous in time: a CMAF chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fragment {
    pub bytes: Bytes,
    /// The decode time of the first sample. [`FragmentReader`](crate::FragmentReader) returns no
    /// negative one.
    pub start_us: i64,
    /// Above `start_us`, by at most 30 s. Equals the next fragment's `start_us` exactly.
    pub end_us: i64,
    /// The decode time of the first sample, in the track's timescale.
    pub start_ticks: i64,
    /// The duration in the track's timescale.
    pub duration_ticks: u64,
    pub sample_count: u64,
    /// A decoder can start at the first sample.
    pub independent: bool,
    /// An `styp` box marks the fragment as the first of a segment, and not only as a chunk.
    pub starts_segment: bool,
    /// The number in the `mfhd` box, or 0 without one.
    pub sequence_number: u32,
    /// At least one, in decode order.
    pub samples: Vec<Sample>,
}

/// One video or audio frame. It holds everything that must follow it into a rewritten fragment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    /// In the track's timescale, as are `duration` and `composition_offset`.
    pub decode_time: i64,
    pub duration: u32,
    pub composition_offset: i32,
    /// A decoder that has only the initialization section can start at this sample.
    pub is_independent: bool,
    pub data: Bytes,
    pub(crate) flags: u32,
    pub(crate) description_index: Option<u32>,
    /// Present if the sample entry is an encrypted one.
    pub(crate) encryption: Option<Box<SampleEncryption>>,
}

impl Fragment {
    /// Parses the bytes of an [`Item::Fragment`] of the track `init`, and keeps them unchanged. Use
    /// a [`FragmentReader`](crate::FragmentReader) for the output of an encoder.
    pub fn parse(bytes: Bytes, init: &InitSection) -> Result<Self> {
        let parsed = MovieFragment::parse(&bytes, init, None)?;
        if !parsed.has_cmaf_layout {
            return Err(CmafError::TrackFragmentLayout);
        }
        Self::from_samples(bytes, parsed.samples, init)
    }

    /// Parses the fragments of a part or a segment, and skips any initialization section in it.
    pub fn parse_all(bytes: &[u8], init: &InitSection) -> Result<Vec<Self>> {
        let items = Splitter::split_bytes(bytes)?.into_iter();
        let fragments = items.filter_map(|item| match item {
            Item::Init(_) => None,
            Item::Fragment(bytes) => Some(Self::parse(bytes, init)),
        });
        fragments.collect()
    }

    /// `samples` must be those of `bytes`.
    pub(crate) fn from_samples(
        bytes: Bytes,
        samples: Vec<Sample>,
        init: &InitSection,
    ) -> Result<Self> {
        let start_ticks = samples.first().map_or(0, |sample| sample.decode_time);
        let end_ticks = samples.last().map_or(0, Sample::end_time);
        let [start_us, end_us] = [start_ticks, end_ticks].map(|ticks| init.convert_to_us(ticks));
        if !(1..=MAX_DURATION_US).contains(&(end_us - start_us)) {
            return Err(CmafError::OutOfRange(
                "a fragment's duration (above 0, at most 30 s)",
            ));
        }
        Ok(Self {
            start_us,
            end_us,
            start_ticks,
            duration_ticks: end_ticks.abs_diff(start_ticks),
            sample_count: samples.len() as u64,
            independent: samples[0].is_independent,
            starts_segment: starts_segment(&bytes),
            sequence_number: read_sequence_number(&bytes),
            samples,
            bytes,
        })
    }

    /// The duration in microseconds.
    pub fn duration_us(&self) -> i64 {
        self.end_us - self.start_us
    }

    /// The end of the last sample, in the track's timescale.
    pub fn end_ticks(&self) -> i64 {
        self.start_ticks + self.duration_ticks as i64
    }

    /// Returns a fragment of the samples `indices`, with their data and times unchanged. The range of
    /// all samples returns the same bytes. The boxes before `moof` stay with sample 0, except for
    /// `sidx`. Fails if the samples have no duration.
    pub fn slice_samples(&self, indices: Range<usize>, init: &InitSection) -> Result<Self> {
        if indices == (0..self.samples.len()) {
            return Ok(self.clone());
        }
        let samples = self.samples.get(indices.clone());
        let samples = samples.ok_or(CmafError::OutOfRange("a sample index"))?;
        let track_id = find_full_box(&self.bytes, "moof/traf/tfhd")?
            .2
            .try_get_u32()?;
        write_fragment(&self.bytes, indices.start == 0, track_id, samples, init)
    }

    /// Returns a fragment of the samples whose decode time is in `ticks`, if there are any.
    pub fn slice_time(&self, ticks: Range<i64>, init: &InitSection) -> Result<Option<Self>> {
        let [start, end] = [ticks.start, ticks.end]
            .map(|time| (self.samples).partition_point(|sample| sample.decode_time < time));
        (start < end)
            .then(|| self.slice_samples(start..end, init))
            .transpose()
    }

    /// Returns the caption services that the samples carry.
    pub fn find_captions(&self, init: &InitSection) -> CaptionServices {
        CaptionServices::find_in_samples(init.bitstream, &self.samples)
    }
}

impl Sample {
    /// The decode time of the next sample.
    pub fn end_time(&self) -> i64 {
        self.decode_time + i64::from(self.duration)
    }
}

pub(crate) fn starts_segment(bytes: &[u8]) -> bool {
    find_box(bytes, "styp").is_ok_and(is_segment_type)
}

/// CMAF has the brands `cmfs` for a segment, and `cmff` and `cmfl` for the fragments and chunks in one.
fn is_segment_type(styp: &[u8]) -> bool {
    let has_brand = |brand: &[u8]| styp.chunks(4).any(|word| word == brand);
    has_brand(b"cmfs") || !(has_brand(b"cmff") || has_brand(b"cmfl"))
}

pub(crate) fn read_sequence_number(bytes: &[u8]) -> u32 {
    let mfhd = find_full_box(bytes, "moof/mfhd").ok();
    mfhd.and_then(|(_, _, mut content)| content.try_get_u32().ok())
        .unwrap_or(0)
}
