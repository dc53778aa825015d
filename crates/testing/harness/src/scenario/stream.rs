//! The `[stream]` table.

use livetier_checker::document::{KeyError, require, require_range};
use serde::Deserialize;

use super::MAX_SECONDS;

/// The synthetic stream. The defaults are the reference ladder.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Stream {
    /// Multiplies the size of every part.
    pub size_scale: f64,
    /// The history that is written before the run.
    pub prefill_s: f64,
    /// The size scale of that history. The default is `size_scale`.
    pub prefill_size_scale: Option<f64>,
    pub window_s: u32,
    pub first_msn: u64,
    pub video_kbps: Vec<u32>,
    pub audio_kbps: Vec<u32>,
    pub segment_duration_s: f64,
    pub parts_per_segment: u16,
    /// The fraction of parts that get an additional cut, repeated or conflicting upload.
    pub upload_fault_fraction: f64,
    pub bitrate_steps: Vec<BitrateStep>,
    /// When the encoder restarts and inserts a discontinuity.
    pub discontinuities_at_s: Vec<f64>,
}

/// From `at_s` on, the size of the parts is multiplied by `factor`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BitrateStep {
    pub at_s: f64,
    pub factor: f64,
}

impl Stream {
    /// Returns the flags of `livetier publish`, for a run that starts after `lead_s` of live media.
    pub(crate) fn to_arguments(&self, lead_s: f64) -> Vec<String> {
        let join_rates = |rates: &[u32]| match rates {
            [] => "0".to_owned(),
            _ => rates
                .iter()
                .map(u32::to_string)
                .collect::<Vec<_>>()
                .join(","),
        };
        let mut arguments = vec![
            format!("--size-scale={}", self.size_scale),
            format!("--prefill={}", self.prefill_s),
            format!(
                "--prefill-size-scale={}",
                self.prefill_size_scale.unwrap_or(self.size_scale)
            ),
            format!("--window={}", self.window_s),
            format!("--first-msn={}", self.first_msn),
            format!("--video-kbps={}", join_rates(&self.video_kbps)),
            format!("--audio-kbps={}", join_rates(&self.audio_kbps)),
            format!("--segment-duration={}", self.segment_duration_s),
            format!("--parts-per-segment={}", self.parts_per_segment),
            format!("--upload-fault-fraction={}", self.upload_fault_fraction),
        ];
        let steps = self.bitrate_steps.iter();
        arguments.extend(
            steps.map(|step| format!("--bitrate-step={}:{}", lead_s + step.at_s, step.factor)),
        );
        let discontinuities = self.discontinuities_at_s.iter();
        arguments
            .extend(discontinuities.map(|at_s| format!("--discontinuity-at={}", lead_s + at_s)));
        arguments
    }

    pub(super) fn validate(&self) -> Result<(), KeyError> {
        require_range("stream.size_scale", self.size_scale, 1e-4..=100.0)?;
        require_range(
            "stream.prefill_size_scale",
            self.prefill_size_scale,
            1e-4..=100.0,
        )?;
        require_range("stream.window_s", f64::from(self.window_s), 1.0..=86_400.0)?;
        require_range("stream.prefill_s", self.prefill_s, 0.0..=86_400.0)?;
        require_range(
            "stream.segment_duration_s",
            self.segment_duration_s,
            0.1..=30.0,
        )?;
        require_range(
            "stream.parts_per_segment",
            f64::from(self.parts_per_segment),
            1.0..=1500.0,
        )?;
        require_range(
            "stream.upload_fault_fraction",
            self.upload_fault_fraction,
            0.0..=1.0,
        )?;
        let has_track = self
            .video_kbps
            .iter()
            .chain(&self.audio_kbps)
            .any(|&rate| rate > 0);
        require(
            has_track,
            "stream.video_kbps",
            "at least one video or audio track is required",
        )?;
        for (index, step) in self.bitrate_steps.iter().enumerate() {
            require_range(
                format!("stream.bitrate_steps[{index}].at_s"),
                step.at_s,
                0.0..=MAX_SECONDS,
            )?;
            require_range(
                format!("stream.bitrate_steps[{index}].factor"),
                step.factor,
                1e-4..=100.0,
            )?;
        }
        let mut times = self.discontinuities_at_s.iter();
        times.try_for_each(|&at_s| {
            require_range("stream.discontinuities_at_s", at_s, 0.0..=MAX_SECONDS)
        })
    }
}

impl Default for Stream {
    fn default() -> Self {
        Self {
            size_scale: 1.0,
            prefill_s: 10.0,
            prefill_size_scale: None,
            window_s: 7200,
            first_msn: 0,
            video_kbps: vec![400, 800, 1600, 3000, 5000, 8000],
            audio_kbps: vec![128],
            segment_duration_s: 2.0,
            parts_per_segment: 6,
            upload_fault_fraction: 0.0,
            bitrate_steps: Vec::new(),
            discontinuities_at_s: Vec::new(),
        }
    }
}
