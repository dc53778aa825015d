//! The options of `livetier publish`.

use std::{ops::RangeInclusive, path::PathBuf};

use clap::{Parser, value_parser};

/// What to publish, and for how long. The default is the reference stream.
#[derive(Parser, Clone, Debug)]
pub struct PublishOptions {
    /// The name of the stream. An existing stream continues after a discontinuity
    #[arg(long, value_name = "NAME")]
    pub stream: String,
    /// Publish this many streams, named NAME-1 to NAME-N
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1024))]
    pub stream_count: Option<u32>,
    /// Stop after this much live media [default: run until SIGINT or SIGTERM]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub duration: Option<f64>,
    /// End the stream on stopping, so that it takes no more parts
    #[arg(long)]
    pub end: bool,
    /// First write this much history, as fast as the origins take it
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0, value_parser = parse_seconds)]
    pub prefill: f64,
    /// The rewind window [default: 7200, or that of the existing stream]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..=86_400))]
    pub window: Option<u32>,
    /// The media sequence number of a new stream's first segment
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub first_msn: u64,
    /// Record every upload in this directory, for `livetier check`
    #[arg(long, value_name = "DIRECTORY")]
    pub output_dir: Option<PathBuf>,

    /// Loop these CMAF files, one per track
    #[arg(long, value_name = "FILE", num_args = 1.., group = "clip", help_heading = "CMAF media")]
    pub cmaf: Vec<PathBuf>,
    /// Loop the built-in clip
    #[arg(long, group = "clip", help_heading = "CMAF media")]
    pub demo: bool,

    /// The bitrate of each video track; 0 for none
    #[arg(
        long,
        value_name = "LIST",
        value_delimiter = ',',
        default_value = "400,800,1600,3000,5000,8000"
    )]
    #[arg(conflicts_with = "clip", help_heading = SYNTHETIC)]
    pub video_kbps: Vec<u32>,
    /// The bitrate of each audio track; 0 for none
    #[arg(
        long,
        value_name = "LIST",
        value_delimiter = ',',
        default_value = "128"
    )]
    #[arg(conflicts_with = "clip", help_heading = SYNTHETIC)]
    pub audio_kbps: Vec<u32>,
    /// The duration of a segment
    #[arg(long, value_name = "SECONDS", default_value_t = 2.0)]
    #[arg(value_parser = |text: &str| parse_number(text, 0.1..=30.0))]
    #[arg(conflicts_with = "clip", help_heading = SYNTHETIC)]
    pub segment_duration: f64,
    /// The number of parts in a segment
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u16).range(1..=1500))]
    #[arg(conflicts_with = "clip", help_heading = SYNTHETIC)]
    pub parts_per_segment: u16,
    /// Multiply the size of every part, but not the declared bitrates. 0.02 is the thin workload
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = parse_factor)]
    #[arg(conflicts_with = "clip", help_heading = SYNTHETIC)]
    pub size_scale: f64,
    /// The size scale of the history [default: --size-scale]
    #[arg(long, value_name = "FACTOR", value_parser = parse_factor)]
    #[arg(conflicts_with = "clip", help_heading = SYNTHETIC)]
    pub prefill_size_scale: Option<f64>,
    /// The seed of the media bytes and of the injected faults [default: random]
    #[arg(long, value_name = "N", help_heading = SYNTHETIC)]
    pub seed: Option<u64>,

    /// Send nothing for a time, then send the backlog at once. AT is seconds of live media
    #[arg(long, value_name = "AT:SECONDS", value_parser = parse_timed_value, help_heading = FAULTS)]
    pub stall: Vec<TimedValue>,
    /// From AT on, multiply the size of the parts
    #[arg(long, value_name = "AT:FACTOR", value_parser = parse_timed_value)]
    #[arg(conflicts_with = "clip", help_heading = FAULTS)]
    pub bitrate_step: Vec<TimedValue>,
    /// Insert a discontinuity, as a restarted encoder does
    #[arg(long, value_name = "AT", value_parser = parse_seconds, help_heading = FAULTS)]
    pub discontinuity_at: Vec<f64>,
    /// The fraction of parts that get an additional cut, repeated or conflicting upload
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, help_heading = FAULTS)]
    #[arg(value_parser = |text: &str| parse_number(text, 0.0..=1.0))]
    pub upload_fault_fraction: f64,
}

/// A value that applies from a time on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TimedValue {
    /// Seconds since the start of the live media.
    pub at_s: f64,
    pub value: f64,
}

const SYNTHETIC: &str = "Synthetic media";
const FAULTS: &str = "Encoder faults";

impl PublishOptions {
    /// Returns the default options for the stream called `stream`.
    pub fn new(stream: &str) -> Self {
        Self::parse_from(["publish", &format!("--stream={stream}")])
    }

    /// Returns the size factor of a part at `live_time_s`, which is `None` for history.
    pub(crate) fn get_size_scale(&self, live_time_s: Option<f64>) -> f64 {
        let Some(live_time_s) = live_time_s else {
            return self.prefill_size_scale.unwrap_or(self.size_scale);
        };
        let steps = self
            .bitrate_step
            .iter()
            .filter(|step| step.at_s <= live_time_s);
        let latest = steps.max_by(|first, second| first.at_s.total_cmp(&second.at_s));
        self.size_scale * latest.map_or(1.0, |step| step.value)
    }

    /// Returns for how long stalls delay the part that is due at `live_time_s`.
    pub(crate) fn get_stall_delay_s(&self, live_time_s: f64) -> f64 {
        let stalls = self.stall.iter().filter(|stall| stall.at_s <= live_time_s);
        stalls
            .map(|stall| stall.at_s + stall.value - live_time_s)
            .fold(0.0, f64::max)
    }
}

pub(crate) fn convert_to_us(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

fn parse_number(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text
        .trim()
        .parse()
        .ok()
        .filter(|number| range.contains(number));
    number.ok_or_else(|| {
        format!(
            "expected a number from {} to {}",
            range.start(),
            range.end()
        )
    })
}

fn parse_seconds(text: &str) -> Result<f64, String> {
    parse_number(text, 0.0..=1e8)
}

fn parse_factor(text: &str) -> Result<f64, String> {
    parse_number(text, 0.0..=1000.0)
}

fn parse_timed_value(text: &str) -> Result<TimedValue, String> {
    let (at, value) = text
        .split_once(':')
        .ok_or("expected two numbers and a colon, such as 10:2.5")?;
    Ok(TimedValue {
        at_s: parse_seconds(at)?,
        value: parse_seconds(value)?,
    })
}
