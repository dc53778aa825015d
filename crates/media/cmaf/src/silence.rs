//! Fills short dropouts of audio with silent frames. Browsers play audio frames back to back, so each
//! missing one would move the sound ahead of the picture.

use std::ops::Range;

use bytes::Bytes;

use crate::{InitSection, Sample, boxes::find_box, codecs, reader::MIN_AUDIO_HOLE_US};

const AAC_SAMPLE_RATES: [u32; 13] = [
    96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350,
];
// The syntactic elements of ISO/IEC 14496-3, table 4.85.
const SINGLE_CHANNEL: u8 = 0;
const CHANNEL_PAIR: u8 = 1;
const LOW_FREQUENCY: u8 = 3;
const END: u8 = 7;
/// A CELT frame of 20 ms with the silence flag (RFC 6716, section 4.3).
const OPUS_SILENCE: &[u8] = &[0xf8, 0xff, 0xfe];

/// Covers timestamps that were rounded to milliseconds.
const ROUNDING_US: i64 = 1000;
const MIN_DROPOUT_US: i64 = 5000;
/// Timestamps from a wall clock have jitter, although no frame is missing. So a dropout needs this many
/// frames with the exact duration in its request, or the second number after any other frame.
const MIN_REGULAR_FRAMES: i32 = 4;
const MIN_REGULAR_FRAMES_AFTER_JITTER: i32 = 64;

/// A coded audio frame that decodes to silence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SilentFrame {
    pub data: Bytes,
    /// For HE-AAC, that of the AAC-LC core.
    pub sample_rate: u32,
    pub sample_count: u32,
}

/// Depends only on the fragments of one request, so that two gateways produce the same samples.
#[derive(Clone, Debug, Default)]
pub(crate) struct DropoutFiller {
    /// The frames with the exact duration. It is negative after jitter.
    regular_count: i32,
    is_previous_regular: bool,
    end_ticks: Option<i64>,
}

impl SilentFrame {
    /// Returns `None` unless the AudioSpecificConfig `config` is of AAC-LC or HE-AAC in mono, stereo or 5.1.
    pub fn from_aac_config(config: &[u8]) -> Option<Self> {
        let config = u16::from_be_bytes(*config.first_chunk()?);
        let has_short_frames = config & 4 != 0;
        if !matches!((config >> 11, has_short_frames), (2, false) | (5 | 29, _)) {
            return None;
        }
        let elements: &[u8] = match config >> 3 & 0xf {
            1 => &[SINGLE_CHANNEL],
            2 => &[CHANNEL_PAIR],
            6 => &[SINGLE_CHANNEL, CHANNEL_PAIR, CHANNEL_PAIR, LOW_FREQUENCY],
            _ => return None,
        };
        Some(Self {
            data: encode_silence(elements).into(),
            sample_rate: *AAC_SAMPLE_RATES.get(usize::from(config >> 7 & 0xf))?,
            sample_count: 1024,
        })
    }

    /// `children` are the boxes in the sample entry `kind`.
    pub(crate) fn from_sample_entry(kind: &[u8; 4], children: &[u8]) -> Option<Self> {
        match kind {
            b"mp4a" => Self::from_aac_config(codecs::find_audio_config(children).ok()?.1?),
            // Any other channel mapping family has several streams in a packet.
            b"Opus" if find_box(children, "dOps").ok()?.get(10) == Some(&0) => Some(Self {
                data: Bytes::from_static(OPUS_SILENCE),
                sample_rate: 48_000,
                sample_count: 960,
            }),
            _ => None,
        }
    }

    fn get_duration_us(&self) -> i64 {
        i64::from(self.sample_count) * 1_000_000 / i64::from(self.sample_rate)
    }

    /// Counts the frames that fit `ticks`. Both ends are rounded to whole frames from time 0, so the
    /// rounding errors of successive dropouts cancel.
    fn count_frames(&self, ticks: Range<i64>, init: &InitSection) -> i64 {
        let divisor = i128::from(self.sample_count) * i128::from(init.timescale);
        let [start, end] = [ticks.start, ticks.end].map(|time| {
            (i128::from(time) * i128::from(self.sample_rate) + divisor / 2).div_euclid(divisor)
        });
        (end - start) as i64
    }

    /// Returns `count` silent samples that divide `ticks`, with the other properties of `neighbor`.
    fn create_samples(&self, neighbor: &Sample, ticks: Range<i64>, count: i64) -> Vec<Sample> {
        let get_time = |index| ticks.start + (ticks.end - ticks.start) * index / count;
        let samples = (0..count).map(|index| Sample {
            decode_time: get_time(index),
            duration: (get_time(index + 1) - get_time(index)) as u32,
            data: self.data.clone(),
            ..neighbor.clone()
        });
        samples.collect()
    }
}

impl DropoutFiller {
    /// Adds silence to the next fragment's `samples` after each that a muxer has lengthened over a dropout,
    /// and where they do not adjoin the previous one.
    pub fn fill_dropouts(&mut self, samples: &mut Vec<Sample>, init: &InitSection) {
        let Some((frame, first)) = init.silent_frame.as_ref().zip(samples.first()) else {
            return;
        };
        let frame_us = frame.get_duration_us();
        let get_excess_us = |sample: &Sample| init.convert_to_us(sample.duration.into()) - frame_us;
        let distance_us =
            init.convert_to_us(first.decode_time - self.end_ticks.unwrap_or(first.decode_time));
        let errors_us = samples.iter().map(get_excess_us);
        self.regular_count = match (errors_us.clone().chain([distance_us]))
            .any(|error_us| error_us.abs() > ROUNDING_US && error_us < MIN_DROPOUT_US)
        {
            true => MIN_REGULAR_FRAMES - MIN_REGULAR_FRAMES_AFTER_JITTER,
            false => self.regular_count.saturating_add(
                errors_us
                    .filter(|&error_us| error_us <= ROUNDING_US)
                    .count() as i32,
            ),
        };
        let has_exact_times = self.regular_count >= MIN_REGULAR_FRAMES;
        let is_dropout = |missing_us| {
            has_exact_times && (MIN_DROPOUT_US..=MIN_AUDIO_HOLE_US - frame_us).contains(&missing_us)
        };

        let sample_count = samples.len();
        for (index, mut sample) in std::mem::take(samples).into_iter().enumerate() {
            let (start, end, excess_us) = (
                sample.decode_time,
                sample.end_time(),
                get_excess_us(&sample),
            );
            let previous_end = self.end_ticks.replace(end).unwrap_or(start);
            if is_dropout(init.convert_to_us(start - previous_end)) {
                let count = frame.count_frames(previous_end..start, init);
                samples.extend(frame.create_samples(&sample, previous_end..start, count));
            }
            // The last duration can be an estimate from the previous one, or jitter that the next fragment undoes.
            let is_certain = index + 1 < sample_count
                || (self.is_previous_regular && excess_us >= frame_us - ROUNDING_US);
            self.is_previous_regular = excess_us <= ROUNDING_US;
            let count = match is_certain && is_dropout(excess_us) {
                true => frame.count_frames(start..end, init) - 1,
                false => 0,
            };
            if count > 0 {
                sample.duration = init.convert_to_ticks(frame_us) as u32;
            }
            let silence = frame.create_samples(&sample, sample.end_time()..end, count);
            samples.push(sample);
            samples.extend(silence);
        }
    }
}

/// Returns a `raw_data_block` in which no channel has a scale factor band.
fn encode_silence(elements: &[u8]) -> Vec<u8> {
    /// An `individual_channel_stream` whose fields are all 0.
    const CHANNEL_BITS: usize = 22;
    let mut bits = Vec::new();
    let write_bits = |bits: &mut Vec<u8>, value: u8, count: u8| {
        bits.extend((0..count).rev().map(|shift| value >> shift & 1));
    };
    for (index, &element) in elements.iter().enumerate() {
        let instance_tag = elements[..index]
            .iter()
            .filter(|&&earlier| earlier == element);
        write_bits(&mut bits, element << 4 | instance_tag.count() as u8, 7);
        let zero_count = match element {
            // The first bit is `common_window`.
            CHANNEL_PAIR => 1 + 2 * CHANNEL_BITS,
            _ => CHANNEL_BITS,
        };
        bits.resize(bits.len() + zero_count, 0);
    }
    write_bits(&mut bits, END, 3);
    bits.resize(bits.len().next_multiple_of(8), 0);
    let bytes = bits.chunks(8);
    Vec::from_iter(bytes.map(|bits| bits.iter().fold(0, |byte, bit| byte << 1 | bit)))
}
