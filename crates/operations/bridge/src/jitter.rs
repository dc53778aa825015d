//! Distinguishes missing audio from late timestamps.
//!
//! A sender that uses the wall clock stamps a delayed frame late. The frames that have queued behind it
//! get almost the same time, so the error is gone before the timestamps advance. After a loss it stays.

use crate::frame::TICKS_PER_SECOND;

/// A smaller error is never corrected.
const MAX_ERROR: i64 = TICKS_PER_SECOND * 80 / 1000;
/// An error is a loss once the timestamps have advanced by this much with it.
const MIN_PERSISTENCE: i64 = TICKS_PER_SECOND / 10;
/// A larger error is corrected at once.
const MAX_DELAY: i64 = TICKS_PER_SECOND;

/// For copied audio. [`format_filter`] applies the same rule to audio that ffmpeg decodes.
#[derive(Default)]
pub(crate) struct JitterFilter {
    /// The time of the first of the consecutive frames that are late.
    late_since: Option<i64>,
}

impl JitterFilter {
    /// Whether to correct the `error` by which a frame's `time` exceeds the end of the earlier samples.
    pub fn should_correct(&mut self, time: i64, error: i64) -> bool {
        self.late_since = (error > MAX_ERROR).then(|| self.late_since.unwrap_or(time));
        let is_persistent = (self.late_since).is_some_and(|start| time - start >= MIN_PERSISTENCE);
        let should_correct = is_persistent || !(-MAX_ERROR..=MAX_DELAY).contains(&error);
        self.late_since.take_if(|_| should_correct);
        should_correct
    }
}

/// Returns a filter of ffmpeg that makes timestamps follow the samples, except for errors to correct.
pub(crate) fn format_filter() -> String {
    let [max_error, min_persistence, max_delay] =
        [MAX_ERROR, MIN_PERSISTENCE, MAX_DELAY].map(|ticks| ticks as f64 / TICKS_PER_SECOND as f64);
    // The variables are the time of the first sample, `late_since` or 0, and the error.
    format!(
        "asetpts='st(2,T-N/SR-ld(0));\
         st(1,gt(ld(2),{max_error})*if(ld(1),ld(1),T));\
         if(not(N)+not(between(ld(2),-{max_error},{max_delay}))+ld(1)*gte(T-ld(1),{min_persistence}),\
         st(0,T-N/SR);st(1,0));\
         round((ld(0)+N/SR)/TB)'"
    )
}
