//! Keeps copied AAC in step with its timestamps. Browsers play audio frames back to back, so each
//! missing frame would move the sound ahead of the picture.

use crate::{frame::TICKS_PER_SECOND, jitter::JitterFilter};

const SAMPLES_PER_FRAME: i64 = 1024;
const SAMPLE_RATES: [i64; 13] = [
    96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350,
];

// The syntactic elements of ISO/IEC 14496-3, table 4.85.
const SINGLE_CHANNEL: u8 = 0;
const CHANNEL_PAIR: u8 = 1;
const LOW_FREQUENCY: u8 = 3;
const END: u8 = 7;

pub(super) struct AacTimeline {
    /// That of the AAC-LC core.
    sample_rate: i64,
    /// The payload of a tag.
    pub silent_frame: Vec<u8>,
    start_time: Option<i64>,
    frame_count: i64,
    jitter: JitterFilter,
}

impl AacTimeline {
    /// Returns `None` unless `header` is that of AAC-LC or HE-AAC with a layout that all browsers play.
    pub fn parse(header: &[u8]) -> Option<Self> {
        let &[flags @ 0xa0..=0xaf, 0, first, second, ..] = header else {
            return None;
        };
        let config = u16::from_be_bytes([first, second]);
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
            sample_rate: *SAMPLE_RATES.get(usize::from(config >> 7 & 0xf))?,
            silent_frame: [&[flags, 1], &encode_silence(elements)[..]].concat(),
            start_time: None,
            frame_count: 0,
            jitter: JitterFilter::default(),
        })
    }

    /// Returns the times of the frames to write for one that has `time`. The last one is that frame, and
    /// the others are silent. The list is empty if the sound trails its timestamps.
    pub fn schedule_frame(&mut self, time: i64) -> Vec<i64> {
        let (start_time, first_index) = (*self.start_time.get_or_insert(time), self.frame_count);
        let to_ticks = |count| count * SAMPLES_PER_FRAME * TICKS_PER_SECOND / self.sample_rate;
        let error = time - start_time - to_ticks(first_index);
        let should_correct = self.jitter.should_correct(time, error);
        if should_correct && error > 0 {
            let scaled_duration = SAMPLES_PER_FRAME * TICKS_PER_SECOND;
            self.frame_count += (error * self.sample_rate + scaled_duration / 2) / scaled_duration;
        }
        self.frame_count += i64::from(!should_correct || error > 0);
        Vec::from_iter((first_index..self.frame_count).map(|index| start_time + to_ticks(index)))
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
