//! Notices a track that has input but no output.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::frame::TICKS_PER_SECOND;

/// Exceeds what ffmpeg reads before its first output, with the pipe's content.
pub(crate) const OUTPUT_TIMEOUT_S: i64 = 20;

/// Counts the input of one output track.
pub(crate) struct Progress<'a> {
    /// The reader of the output sets it.
    has_output: &'a AtomicBool,
    previous_time: Option<i64>,
    /// The duration of the input since the latest output, without its pauses.
    pending_ticks: i64,
    /// When the latest output was noticed, by the caller's clock.
    output_at_s: u64,
    has_reported: bool,
}

impl<'a> Progress<'a> {
    pub fn new(has_output: &'a AtomicBool) -> Self {
        Self {
            has_output,
            previous_time: None,
            pending_ticks: 0,
            output_at_s: 0,
            has_reported: false,
        }
    }

    /// Notes a frame with `time`. Returns true once for each stall, which must last both in the input and
    /// by `now_s`, because a burst of input can fit in the pipe.
    pub fn detect_stall(&mut self, time: i64, now_s: u64) -> bool {
        if self.has_output.swap(false, Ordering::Relaxed) {
            (self.pending_ticks, self.output_at_s, self.has_reported) = (0, now_s, false);
        }
        let step = time - self.previous_time.replace(time).unwrap_or(time);
        // Timestamps that stand still give no output either.
        self.pending_ticks += step.clamp(TICKS_PER_SECOND / 100, TICKS_PER_SECOND);
        self.pending_ticks > OUTPUT_TIMEOUT_S * TICKS_PER_SECOND
            && now_s - self.output_at_s >= OUTPUT_TIMEOUT_S as u64 / 2
            && !std::mem::replace(&mut self.has_reported, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_without_output_is_reported_once_and_a_pause_is_not() {
        let has_output = AtomicBool::new(false);
        let mut progress = Progress::new(&has_output);
        let stall_times_s = (0..5).chain(100..200).filter(|&time_s| {
            has_output.store((101..=130).contains(&time_s), Ordering::Relaxed);
            progress.detect_stall(time_s * TICKS_PER_SECOND, time_s as u64)
        });
        assert_eq!(Vec::from_iter(stall_times_s), [150]);
    }
}
