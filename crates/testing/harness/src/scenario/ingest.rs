//! The `[ingest]` table.

use livetier_checker::document::{KeyError, require, require_range};
use serde::{Deserialize, Serialize};

use super::{MAX_SECONDS, Scenario};

/// Replaces the publisher with ffmpeg processes, each of which sends to its own gateway.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IngestSpec {
    /// The first starts as the active one.
    pub encoders: usize,
    /// Every segment whose number is a multiple of this has half the duration.
    pub short_segment_every: Option<u32>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<IngestFault>,
}

/// One `[[ingest.fault]]` table: a fault, and the effect that it may have on the stream.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IngestFault {
    pub kind: IngestFaultKind,
    pub at_s: f64,
    /// Without it, the fault lasts until the end of the run.
    pub duration_s: Option<f64>,
    /// The number of the encoder and of its gateway. The default is 1.
    pub encoder: Option<usize>,
    /// The index of the affected track, video first. The default is all tracks.
    pub track: Option<usize>,
    pub delay_s: Option<f64>,
    /// The restarted encoder has other initialization sections.
    #[serde(default)]
    pub change_resolution: bool,
    /// Media that is encoded within this time after the start may be missing from the stream.
    #[serde(default)]
    pub max_loss_s: f64,
    /// The exact number of discontinuities that the fault causes.
    #[serde(default)]
    pub discontinuities: u64,
}

/// docs/scenarios.md describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum IngestFaultKind {
    KillEncoder,
    KillGateway,
    PauseGateway,
    Discard,
    Delay,
    EndStream,
}

impl IngestSpec {
    pub(crate) fn list_gateways(&self) -> impl Iterator<Item = String> {
        (1..=self.encoders).map(|number| format!("gateway-{number}"))
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<(), KeyError> {
        let stream = &scenario.stream;
        require_range("ingest.encoders", self.encoders as f64, 1.0..=4.0)?;
        require_range(
            "ingest.short_segment_every",
            self.short_segment_every.map(f64::from),
            2.0..=1e3,
        )?;
        for (key, is_unused) in [
            ("prefill_s", stream.prefill_s == 0.0),
            ("first_msn", stream.first_msn == 0),
            ("upload_fault_fraction", stream.upload_fault_fraction == 0.0),
            ("bitrate_steps", stream.bitrate_steps.is_empty()),
            (
                "discontinuities_at_s",
                stream.discontinuities_at_s.is_empty(),
            ),
        ] {
            require(
                is_unused,
                format!("stream.{key}"),
                "must be 0 or empty with [ingest]",
            )?;
        }
        let mut faults = self.faults.iter().enumerate();
        faults.try_for_each(|(index, fault)| self.validate_fault(scenario, index, fault))
    }

    fn validate_fault(
        &self,
        scenario: &Scenario,
        index: usize,
        fault: &IngestFault,
    ) -> Result<(), KeyError> {
        use IngestFaultKind::*;
        let key = |name: &str| format!("ingest.fault[{index}].{name}");
        let track_count = scenario.stream.video_kbps.len() + scenario.stream.audio_kbps.len();
        let [encoder, track] = [fault.encoder, fault.track].map(|value| Some(value? as f64));
        require_range(key("at_s"), fault.at_s, 0.0..=scenario.duration_s)?;
        require_range(key("duration_s"), fault.duration_s, 0.0..=MAX_SECONDS)?;
        require_range(key("encoder"), encoder, 1.0..=self.encoders as f64)?;
        require_range(key("track"), track, 0.0..=track_count as f64 - 1.0)?;
        require_range(key("delay_s"), fault.delay_s, 0.0..=60.0)?;
        require_range(key("max_loss_s"), fault.max_loss_s, 0.0..=MAX_SECONDS)?;
        require(
            fault.delay_s.is_some() || fault.kind != Delay,
            key("delay_s"),
            "a delay fault needs it",
        )?;
        for (name, is_present, is_allowed) in [
            (
                "track",
                fault.track.is_some(),
                matches!(fault.kind, Discard | Delay),
            ),
            ("delay_s", fault.delay_s.is_some(), fault.kind == Delay),
            (
                "change_resolution",
                fault.change_resolution,
                fault.kind == KillEncoder,
            ),
            (
                "duration_s",
                fault.duration_s.is_some(),
                fault.kind != EndStream,
            ),
        ] {
            require(
                !is_present || is_allowed,
                key(name),
                format!("does not apply to this {} fault", fault.kind),
            )?;
        }
        Ok(())
    }
}

impl IngestFault {
    pub(crate) fn get_encoder_index(&self) -> usize {
        self.encoder.map_or(0, |number| number - 1)
    }

    pub(crate) fn affects_track(&self, track: usize) -> bool {
        self.track.is_none_or(|index| index == track)
    }
}

impl std::fmt::Display for IngestFaultKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
