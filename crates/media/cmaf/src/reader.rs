//! Converts the fragments of an encoder to CMAF chunks that every player accepts.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{
    CmafError, Fragment, InitSection, Result, Sample,
    events::convert_relative_events,
    fragment::{MAX_DURATION_US, starts_segment},
    movie_fragment::MovieFragment,
    random_access::correct_flags,
    silence::DropoutFiller,
    writer::write_fragment,
};

/// A muxer fills a hole in its input by lengthening the sample before it. A sample spans a hole if it
/// exceeds `MIN_HOLE_RATIO` times the regular duration, and the limit of its kind.
///
/// A player needs a key frame after a hole in video, so a frame may last as long as any segment can.
const MIN_VIDEO_HOLE_US: i64 = 2_000_000;
/// A player ignores the duration of an audio frame, and plays the next one that much too early. The
/// longest real frames have 128 ms.
pub(crate) const MIN_AUDIO_HOLE_US: i64 = 130_000;
/// A shorter audio frame has the timestamp of a burst, and the long one after it makes up for that.
const MIN_AUDIO_FRAME_US: i64 = 10_000;
const MIN_BURST_HOLE_US: i64 = 1_000_000;
const MIN_HOLE_RATIO: u32 = 2;
/// A longer step back is a jump of the timestamps, and not jitter.
pub const MAX_OVERLAP_US: i64 = 1_000_000;
/// Gives the duration of a sample that spans a hole, if the regular duration is unknown.
const DEFAULT_FRAME_RATE: u32 = 50;
/// Covers [`MAX_OVERLAP_US`] at the highest frame rates, with one frame in each fragment.
const MAX_RECENT_FRAGMENTS: usize = 512;

/// Reads the consecutive fragments of one request or file.
#[derive(Clone, Debug, Default)]
pub struct FragmentReader {
    /// The end of the previous fragment, unless that was unreadable.
    end_ticks: Option<i64>,
    /// The duration of the latest sample that spans no hole.
    regular_duration: Option<u32>,
    /// From the start to the end of the newest sample that was returned.
    newest_ticks: Option<(i64, i64)>,
    /// The declared time and the data of the first sample of each recent fragment.
    recent_samples: VecDeque<(i64, Bytes)>,
    dropout_filler: DropoutFiller,
    /// The earliest presentation time of the latest fragment that was marked as the first of a segment.
    segment_start_ticks: Option<i64>,
    /// A copy of the key frame before the hole that ended the previous fragment, at the end of that hole.
    repeated_key_frame: Option<Sample>,
}

impl FragmentReader {
    /// Returns a reader for a track whose samples so far lasted `duration_ticks`. It also recognizes a
    /// hole in a request that starts with a fragment of one sample.
    pub fn with_sample_duration(duration_ticks: u32) -> Self {
        Self {
            regular_duration: Some(duration_ticks),
            ..Self::default()
        }
    }

    /// Makes the next fragment follow a sample of another request, which lasts from `start_ticks` to
    /// `end_ticks`.
    pub fn set_previous_sample(&mut self, start_ticks: i64, end_ticks: i64) {
        self.newest_ticks = Some((start_ticks, end_ticks));
    }

    /// Returns all samples of the [`Item::Fragment`](crate::Item::Fragment) `bytes`, in fragments that
    /// [`Fragment::parse`] accepts. Sample data never changes. `bytes` is rewritten only if it:
    ///
    /// - has several `traf` boxes, or no `tfdt` box
    /// - has sync flags that contradict its video frames
    /// - starts at a negative decode time
    /// - overlaps the end of the previous fragment by whole samples, but by less than 1 s
    /// - has a sample that lasts under 1 µs
    /// - has a sample that spans a hole, which then lies between two fragments
    /// - continues a GOP of which only the key frame precedes a hole, so that a copy of that comes first
    /// - has a shorter dropout of AAC or Opus, which then has silent frames
    /// - has an `emsg` box of version 0, which counts from the encoder's segment if that is marked, and
    ///   else from this fragment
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
        if init.is_video() {
            samples.iter_mut().for_each(correct_flags);
        }
        let key_frames = self.shorten_samples_at_holes(&mut samples, init);
        self.dropout_filler.fill_dropouts(&mut samples, init);
        self.remove_overlap(&mut samples, init)?;

        let times = (samples.iter())
            .map(|sample| sample.decode_time + i64::from(sample.composition_offset));
        let start_ticks = times.min();
        if starts_segment(&bytes) {
            self.segment_start_ticks = start_ticks;
        }
        let converted = (self.segment_start_ticks.or(start_ticks))
            .and_then(|ticks| convert_relative_events(&bytes, ticks, init));
        let samples = self.insert_key_frames(samples, key_frames);
        if converted.is_none()
            && parsed.has_cmaf_layout
            && !samples.is_empty()
            && samples == parsed.samples
        {
            return Ok(vec![Fragment::from_samples(bytes, samples, init)?]);
        }
        let bytes = converted.map_or(bytes, Bytes::from);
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

    /// Makes `samples` follow time 0 and the previous fragment, unless they repeat a fragment or their
    /// timestamps have stepped back.
    fn remove_overlap(&mut self, samples: &mut [Sample], init: &InitSection) -> Result<()> {
        let Some((first, last)) = samples.first().zip(samples.last()) else {
            return Ok(());
        };
        let (start_ticks, max_overlap_ticks) =
            (first.decode_time, init.convert_to_ticks(MAX_OVERLAP_US));
        // The `tfdt` field is unsigned, but muxers write an encoder's delay into it.
        if last.end_time() <= -max_overlap_ticks {
            return Err(CmafError::NegativeDecodeTime(start_ticks));
        }
        let (recent, identity) = (&mut self.recent_samples, (start_ticks, first.data.clone()));
        recent.retain(|(ticks, _)| (start_ticks - ticks).abs() < max_overlap_ticks);
        let overlapped = self.newest_ticks.filter(|&(last_ticks, end_ticks)| {
            // Only a fragment that is out of order passes a delay on, since the next may have another reader.
            let has_room = last.decode_time >= end_ticks + samples.len() as i64;
            (start_ticks <= last_ticks || (first.end_time() <= end_ticks && has_room))
                && end_ticks - start_ticks < max_overlap_ticks
        });
        if overlapped.is_some() && recent.contains(&identity) {
            return delay_samples(samples, 0, init);
        }
        if recent.len() == MAX_RECENT_FRAGMENTS {
            recent.pop_front();
        }
        recent.push_back(identity);
        delay_samples(samples, overlapped.map_or(0, |(_, end)| end), init)?;
        self.newest_ticks = samples
            .last()
            .map(|last| (last.decode_time, last.end_time()));
        Ok(())
    }

    /// Puts each of `key_frames` before the sample that begins at its end, if that depends on it.
    fn insert_key_frames(&mut self, samples: Vec<Sample>, key_frames: Vec<Sample>) -> Vec<Sample> {
        let first_time = samples.first().map(|sample| sample.decode_time);
        let previous = (self.repeated_key_frame.take())
            .filter(|key| first_time.is_none_or(|time| time == key.end_time()));
        let mut key_frames = previous.into_iter().chain(key_frames).peekable();
        if key_frames.peek().is_none() {
            return samples;
        }
        let mut output = Vec::new();
        for sample in samples {
            while let Some(key) = key_frames.next_if(|key| key.end_time() <= sample.decode_time) {
                let is_needed = !sample.is_independent
                    && key.end_time() == sample.decode_time
                    && output
                        .last()
                        .is_none_or(|last: &Sample| last.end_time() <= key.decode_time);
                output.extend(is_needed.then_some(key));
            }
            output.push(sample);
        }
        self.repeated_key_frame = key_frames.next_back();
        output
    }

    /// Returns the key frames that the samples after the holes may need.
    fn shorten_samples_at_holes(
        &mut self,
        samples: &mut [Sample],
        init: &InitSection,
    ) -> Vec<Sample> {
        let (mut key_frames, mut key_index) = (Vec::new(), None);
        for index in 0..samples.len() {
            let next_duration = samples.get(index + 1).map(|next| next.duration);
            let regular_duration =
                (self.regular_duration.or(next_duration)).filter(|&duration| duration > 0);
            let sample = &mut samples[index];
            if sample.is_independent && init.is_video() {
                key_index = Some(index);
            }
            let duration_us = init.convert_to_us(sample.duration.into());
            let spans_hole = regular_duration.map_or(duration_us > MAX_DURATION_US, |regular| {
                let min_hole_us = match init.convert_to_us(regular.into()) {
                    _ if init.is_video() => MIN_VIDEO_HOLE_US,
                    MIN_AUDIO_FRAME_US.. => MIN_AUDIO_HOLE_US,
                    _ => MIN_BURST_HOLE_US,
                };
                duration_us > min_hole_us && sample.duration / MIN_HOLE_RATIO > regular
            });
            if spans_hole {
                let duration =
                    regular_duration.unwrap_or(init.timescale.div_ceil(DEFAULT_FRAME_RATE));
                let hole_ticks = i64::from(sample.duration) - i64::from(duration);
                sample.duration = duration;
                if let Some(key_index) = key_index.take() {
                    key_frames.extend(move_gop_after_hole(
                        &mut samples[key_index..=index],
                        hole_ticks,
                    ));
                }
            }
            self.regular_duration = Some(samples[index].duration);
        }
        key_frames
    }
}

/// Delays the decode times in `gop` by the `hole_ticks` that follow it, if its dependent frames are all
/// presented after that hole. Presentation times stay. With B-frames, an encoder gives the first frames after a
/// pause decode times from before it, and the later frames depend on them.
///
/// A key frame that is presented before the hole stays, and its delayed copy is returned. That shows the picture
/// that is already on the screen.
fn move_gop_after_hole(gop: &mut [Sample], hole_ticks: i64) -> Option<Sample> {
    let hole_ticks = i32::try_from(hole_ticks).ok().filter(|&ticks| ticks > 0)?;
    // An offset also has the reordering delay, which can be negative.
    let follows_hole = |sample: &Sample| sample.composition_offset > hole_ticks / 2;
    if !gop[1..].iter().all(follows_hole) {
        return None;
    }
    let copy = (!follows_hole(&gop[0])).then(|| Sample {
        decode_time: gop[0].decode_time + i64::from(hole_ticks),
        ..gop[0].clone()
    });
    for sample in &mut gop[usize::from(copy.is_some())..] {
        sample.decode_time += i64::from(hole_ticks);
        sample.composition_offset -= hole_ticks;
    }
    copy
}

/// Delays each sample until `start_time` and the end of the previous one, and makes it last at least
/// 1 µs, so that its time in microseconds identifies it. Presentation times stay, so no other track
/// has to move. Only video is not presented before time 0, where a browser would discard its whole GOP.
fn delay_samples(samples: &mut [Sample], mut start_time: i64, init: &InitSection) -> Result<()> {
    let min_duration = init.timescale.div_ceil(1_000_000);
    for sample in samples {
        let delay = (start_time - sample.decode_time).max(0);
        sample.composition_offset = i32::try_from(i64::from(sample.composition_offset) - delay)
            .map_err(|_| CmafError::OutOfRange("a composition time offset"))?;
        sample.decode_time += delay;
        if init.is_video() && sample.decode_time + i64::from(sample.composition_offset) < 0 {
            sample.composition_offset = 0;
        }
        sample.duration = (i64::from(sample.duration) - delay).max(min_duration.into()) as u32;
        start_time = sample.end_time();
    }
    Ok(())
}
