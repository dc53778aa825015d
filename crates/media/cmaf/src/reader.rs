//! Converts the fragments of an encoder to CMAF chunks that every player accepts.

use bytes::Bytes;

use crate::{
    CmafError, Fragment, InitSection, Result, Sample, fragment::MAX_DURATION_US,
    movie_fragment::MovieFragment, random_access::correct_flags, writer::write_fragment,
};

/// A muxer fills a hole in its input by lengthening the sample before it. A sample spans a hole if it
/// exceeds both this duration and `MIN_HOLE_RATIO` times the regular one.
const MIN_HOLE_US: i64 = 1_000_000;
const MIN_HOLE_RATIO: u32 = 2;
/// A longer step back is a jump of the timestamps, and not jitter.
const MAX_OVERLAP_US: i64 = 1_000_000;
/// Gives the duration of a sample that spans a hole, if the regular duration is unknown.
const DEFAULT_FRAME_RATE: u32 = 50;

/// Reads the consecutive fragments of one request or file.
#[derive(Clone, Debug, Default)]
pub struct FragmentReader {
    /// The end of the previous fragment, unless that was unreadable.
    end_ticks: Option<i64>,
    /// The duration of the latest sample that spans no hole.
    regular_duration: Option<u32>,
}

impl FragmentReader {
    /// Returns a reader for a track whose samples so far lasted `duration_ticks`. It also recognizes a
    /// hole in a request that starts with a fragment of one sample.
    pub fn with_sample_duration(duration_ticks: u32) -> Self {
        Self {
            end_ticks: None,
            regular_duration: Some(duration_ticks),
        }
    }

    /// Returns all samples of the [`Item::Fragment`](crate::Item::Fragment) `bytes`, in fragments that
    /// [`Fragment::parse`] accepts. Sample data never changes. `bytes` is rewritten only if it:
    ///
    /// - has several `traf` boxes, or no `tfdt` box
    /// - has sync flags that contradict its video frames
    /// - starts at a negative decode time
    /// - overlaps the end of the previous fragment by whole samples, but by less than 1 s
    /// - has a sample that spans a hole, which then lies between two fragments
    ///
    /// The result is empty for a fragment without samples. The reader stays usable after an error.
    pub fn read_fragments(&mut self, bytes: Bytes, init: &InitSection) -> Result<Vec<Fragment>> {
        let previous_end_ticks = self.end_ticks.take();
        let parsed = MovieFragment::parse(&bytes, init, previous_end_ticks)?;
        self.end_ticks = (parsed.samples.last().map(Sample::end_time)).or(previous_end_ticks);
        if (parsed.samples.windows(2)).any(|pair| pair[1].decode_time < pair[0].end_time()) {
            return Err(CmafError::OutOfRange("the decode time of a later traf box"));
        }

        let mut samples = parsed.samples.clone();
        self.shorten_samples_at_holes(&mut samples, init);
        // The `tfdt` field is unsigned, but muxers write an encoder's delay into it.
        if !delay_samples(&mut samples, 0) {
            return Err(CmafError::NegativeDecodeTime(samples[0].decode_time));
        }
        if let (Some(end_ticks), Some(first)) = (previous_end_ticks, samples.first())
            && end_ticks - first.decode_time >= first.duration.into()
            && init.convert_to_us(end_ticks - first.decode_time) < MAX_OVERLAP_US
        {
            delay_samples(&mut samples, end_ticks);
        }
        if init.is_video() {
            samples.iter_mut().for_each(correct_flags);
        }
        if parsed.has_cmaf_layout && !samples.is_empty() && samples == parsed.samples {
            return Ok(vec![Fragment::from_samples(bytes, samples, init)?]);
        }
        let groups = samples.chunk_by(|sample, next| {
            sample.end_time() == next.decode_time
                && sample.description_index == next.description_index
                && sample.has_subsamples() == next.has_subsamples()
        });
        let fragments = groups
            .enumerate()
            .map(|(index, group)| write_fragment(&bytes, index == 0, parsed.track_id, group, init));
        fragments.collect()
    }

    fn shorten_samples_at_holes(&mut self, samples: &mut [Sample], init: &InitSection) {
        for index in 0..samples.len() {
            let next_duration = samples.get(index + 1).map(|next| next.duration);
            let regular_duration =
                (self.regular_duration.or(next_duration)).filter(|&duration| duration > 0);
            let sample = &mut samples[index];
            let duration_us = init.convert_to_us(sample.duration.into());
            let spans_hole = regular_duration.map_or(duration_us > MAX_DURATION_US, |regular| {
                duration_us > MIN_HOLE_US && sample.duration / MIN_HOLE_RATIO > regular
            });
            if spans_hole {
                sample.duration =
                    regular_duration.unwrap_or(init.timescale.div_ceil(DEFAULT_FRAME_RATE));
            }
            self.regular_duration = Some(sample.duration);
        }
    }
}

/// Moves the samples before `start_time` to consecutive decode times from it on. Their presentation
/// times and the end of the last sample stay, so no other fragment or track has to move. Changes nothing
/// and returns `false` if the samples end too early for that.
fn delay_samples(samples: &mut [Sample], start_time: i64) -> bool {
    let mut delayed = Vec::new();
    for (decode_time, sample) in (start_time..).zip(&*samples) {
        let delay = decode_time - sample.decode_time;
        if delay <= 0 {
            break;
        }
        let composition_offset = i32::try_from(i64::from(sample.composition_offset) - delay);
        let has_room = delayed.len() + 1 < samples.len() || sample.end_time() > decode_time;
        let (Ok(composition_offset), true) = (composition_offset, has_room) else {
            return false;
        };
        delayed.push(Sample {
            decode_time,
            duration: (sample.end_time() - decode_time).max(1) as u32,
            composition_offset,
            ..sample.clone()
        });
    }
    samples[..delayed.len()].clone_from_slice(&delayed);
    true
}
