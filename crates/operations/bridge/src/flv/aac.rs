//! Keeps copied AAC in step with its timestamps. Browsers play audio frames back to back, so each
//! missing frame would move the sound ahead of the picture.

use bytes::Bytes;
use livetier_cmaf::SilentFrame;

use crate::{frame::TICKS_PER_SECOND, jitter::JitterFilter};

const SAMPLES_PER_FRAME: i64 = 1024;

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
        let &[flags @ 0xa0..=0xaf, 0, ref config @ ..] = header else {
            return None;
        };
        let frame = SilentFrame::from_aac_config(config)?;
        Some(Self {
            sample_rate: frame.sample_rate.into(),
            silent_frame: [&[flags, 1], &frame.data[..]].concat(),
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

/// Returns the payload of a tag without the ADTS header that some senders put before its frame.
pub(super) fn remove_adts_header(payload: Bytes) -> Bytes {
    // The lowest bit after the sync word says that the header has no checksum.
    let data_offset = match payload[..] {
        [_, _, 0xff, 0xf1 | 0xf9, ..] => 9,
        [_, _, 0xff, 0xf0 | 0xf8, ..] => 11,
        _ => return payload,
    };
    match payload.get(data_offset..) {
        Some(data) => [&payload[..2], data].concat().into(),
        None => payload,
    }
}
