//! Cuts a fragment between its samples.

use std::ops::Range;

use bytes::{BufMut, Bytes};

use crate::{
    CaptionServices, CmafError, Fragment, InitSection, Result,
    boxes::{filter_boxes, find_box, find_box_offset, get_offset, iterate_boxes},
    fragment::{FragmentHeader, RunReader, SampleEntry, read_decode_time},
};

/// Above 30 s at 1,000 frames a second.
const MAX_SAMPLES: u64 = 1 << 15;
/// Gives the duration of a lengthened sample that is the first of its fragment.
const DEFAULT_FRAME_RATE: u32 = 50;
const DEFAULT_BASE_IS_MOOF: u32 = 0x2_0000;
const SAMPLE_DESCRIPTION_INDEX_PRESENT: u32 = 0x2;
/// Version 1, with a data offset and all four fields of each sample.
const TRUN_VERSION_AND_FLAGS: u32 = 0x0100_0f01;

/// The samples of one fragment.
pub struct SampleTable<'a> {
    fragment: &'a Fragment,
    init: &'a InitSection,
    header: FragmentHeader,
    start_ticks: i64,
    samples: Vec<Sample<'a>>,
}

struct Sample<'a> {
    entry: SampleEntry,
    /// The decode time, from that of the fragment.
    offset_ticks: i64,
    data: &'a [u8],
}

impl Fragment {
    /// A muxer fills a hole in its input by lengthening the sample before it. Cuts the fragment
    /// `bytes` after each sample that exceeds `max_sample_us`, and gives that sample the duration of a
    /// frame. Returns `None` if there is no such sample, or the samples cannot be read.
    pub fn split_at_holes(
        bytes: &Bytes,
        init: &InitSection,
        max_sample_us: i64,
    ) -> Option<Vec<Self>> {
        let fragment = Self::parse_with_limit(bytes.clone(), init, i64::MAX).ok();
        let fragment = fragment.filter(|fragment| fragment.duration_us() > max_sample_us)?;
        let mut table = SampleTable::parse(&fragment, init).ok()?;
        let (mut pieces, mut start_index) = (Vec::new(), 0);
        let mut frame_ticks = init.timescale.div_ceil(DEFAULT_FRAME_RATE);
        for index in 0..table.count_samples() {
            if table.get_duration_us(index..index + 1) > max_sample_us {
                table.samples[index].entry.duration = frame_ticks;
                pieces.push(table.write_fragment(start_index..index + 1).ok()?);
                start_index = index + 1;
            }
            frame_ticks = table.samples[index].entry.duration.max(1);
        }
        if (1..table.count_samples()).contains(&start_index) {
            pieces.push(
                table
                    .write_fragment(start_index..table.count_samples())
                    .ok()?,
            );
        }
        (start_index > 0).then_some(pieces)
    }
}

impl<'a> SampleTable<'a> {
    /// Fails if a sample lies outside `fragment`, which must have been parsed with `init`.
    pub fn parse(fragment: &'a Fragment, init: &'a InitSection) -> Result<Self> {
        if fragment.sample_count > MAX_SAMPLES {
            return Err(CmafError::OutOfRange("a fragment's sample count"));
        }
        let bytes = &fragment.bytes[..];
        let (traf, moof_offset) = (
            find_box(bytes, "moof/traf")?,
            find_box_offset(bytes, "moof")?,
        );
        let header = FragmentHeader::parse(traf, init)?;
        let mut data_offset = get_offset(bytes, find_box(bytes, "mdat")?);
        let (mut samples, mut offset_ticks) = (Vec::new(), 0);
        for trun in filter_boxes(traf, "trun") {
            let mut reader = RunReader::new(trun)?;
            let run_offset = reader
                .data_offset
                .map_or(data_offset, |offset| moof_offset + offset as usize);
            // Overlapping runs would make the output larger than the input.
            if run_offset < data_offset {
                return Err(CmafError::OutOfRange("a data offset"));
            }
            data_offset = run_offset;
            for _ in 0..reader.sample_count {
                let entry = reader.read_entry(header.defaults)?;
                let data = bytes.get(data_offset..data_offset + entry.size as usize);
                let data = data.ok_or(CmafError::Truncated)?;
                samples.push(Sample {
                    entry,
                    offset_ticks,
                    data,
                });
                data_offset += data.len();
                offset_ticks += i64::from(entry.duration);
            }
        }
        Ok(Self {
            fragment,
            init,
            header,
            start_ticks: read_decode_time(traf)?,
            samples,
        })
    }

    /// The number of samples, at least 1.
    pub fn count_samples(&self) -> usize {
        self.samples.len()
    }

    /// Whether a decoder can start at the sample `index`.
    pub fn is_sync_sample(&self, index: usize) -> bool {
        self.samples[index].entry.is_sync()
    }

    /// Returns the caption services that the samples carry.
    pub fn find_captions(&self) -> CaptionServices {
        CaptionServices::find_in_samples(
            &self.init.codecs,
            self.samples.iter().map(|sample| sample.data),
        )
    }

    /// Returns the duration of the samples `indices`, which must not be empty.
    pub fn get_duration_us(&self, indices: Range<usize>) -> i64 {
        let (first, last) = (&self.samples[indices.start], &self.samples[indices.end - 1]);
        let ticks = last.offset_ticks + i64::from(last.entry.duration) - first.offset_ticks;
        ticks * 1_000_000 / i64::from(self.init.timescale)
    }

    /// Returns a fragment of the samples `indices`, which must not be empty. Their data and times
    /// are unchanged. The boxes before `moof` stay with sample 0, except for `sidx`.
    pub fn write_fragment(&self, indices: Range<usize>) -> Result<Fragment> {
        let mut output = Vec::new();
        if indices.start == 0 {
            let prefix =
                iterate_boxes(&self.fragment.bytes).take_while(|(kind, _)| kind != b"moof");
            for (kind, content) in prefix.filter(|(kind, _)| kind != b"sidx") {
                output.extend(build_box(&kind, &[content]));
            }
        }
        let samples = &self.samples[indices];
        let data_offset = self.build_moof(samples, 0).len() + 8;
        output.extend(self.build_moof(samples, data_offset as u32));
        let data = Vec::from_iter(samples.iter().map(|sample| sample.data));
        output.extend(build_box(b"mdat", &data));
        Fragment::parse(output.into(), self.init)
    }

    fn build_moof(&self, samples: &[Sample], data_offset: u32) -> Vec<u8> {
        let (mut tfhd, mut tfdt, mut trun) = (Vec::new(), vec![1, 0, 0, 0], Vec::new());
        let index = self.header.sample_description_index;
        tfhd.put_u32(DEFAULT_BASE_IS_MOOF | index.map_or(0, |_| SAMPLE_DESCRIPTION_INDEX_PRESENT));
        tfhd.put_u32(self.header.track_id);
        tfhd.extend(index.into_iter().flat_map(u32::to_be_bytes));
        tfdt.put_i64(self.start_ticks.wrapping_add(samples[0].offset_ticks));
        for field in [TRUN_VERSION_AND_FLAGS, samples.len() as u32, data_offset] {
            trun.put_u32(field);
        }
        for Sample { entry, .. } in samples {
            for field in [entry.duration, entry.size, entry.flags] {
                trun.put_u32(field);
            }
            trun.put_i32(entry.composition_offset);
        }
        let mfhd = build_box(
            b"mfhd",
            &[&[0; 4], &self.fragment.sequence_number.to_be_bytes()],
        );
        let children = [(b"tfhd", tfhd), (b"tfdt", tfdt), (b"trun", trun)];
        let children = children.map(|(kind, content)| build_box(kind, &[&content]));
        build_box(
            b"moof",
            &[&mfhd, &build_box(b"traf", &[&children.concat()])],
        )
    }
}

fn build_box(kind: &[u8; 4], contents: &[&[u8]]) -> Vec<u8> {
    let content = contents.concat();
    [
        &(content.len() as u32 + 8).to_be_bytes(),
        kind,
        &content[..],
    ]
    .concat()
}
