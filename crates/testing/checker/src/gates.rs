//! The quantities that a run measures, and the limits that make gates of them.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize, de::IntoDeserializer};

use crate::document::{KeyError, require};

/// A value for each of some metrics.
pub type MetricValues = BTreeMap<Metric, f64>;

/// The `[gates]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Gates {
    /// Default gates that are reported but do not decide the verdict. It may also name D3 and D4,
    /// which takes effect only if a fault stopped ingest or every edge at once.
    pub waive: Vec<String>,
    /// Limits for the whole run. They replace the defaults.
    pub limits: MetricValues,
    /// Limits for single audience groups.
    pub group: BTreeMap<String, MetricValues>,
}

/// Which side of its limit a metric must stay on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    AtLeast,
    AtMost,
}

macro_rules! define_metrics {
    ($($name:ident, $bound:ident, $default:expr, $description:literal;)*) => {
        /// A measured quantity. Any of them can be given a limit.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Metric { $(#[doc = $description] $name,)* }

        impl Metric {
            /// Every metric.
            pub const ALL: &[Self] = &[$(Self::$name),*];

            /// Returns what is measured.
            pub fn description(self) -> &'static str {
                match self { $(Self::$name => $description,)* }
            }

            /// Returns which side of a limit passes.
            pub fn bound(self) -> Bound {
                match self { $(Self::$name => Bound::$bound,)* }
            }

            /// Returns the limit that applies unless the run sets another.
            pub fn default_limit(self) -> Option<f64> {
                match self { $(Self::$name => $default,)* }
            }
        }
    };
}

define_metrics! {
    OnTimePercent, AtLeast, Some(99.9), "Due parts verified within 1 s of their scheduled send, in the worst 10 s";
    StallFreePercent, AtLeast, Some(99.5), "Judged viewers who never stalled, except while their own edge was faulty";
    AllStallFreePercent, AtLeast, None, "All viewers who never stalled, those of faulty edges and of unjudged groups included";
    BitratePercent, AtLeast, Some(97.0), "Bitrate delivered, over the viewers' ceilings";
    JoinP50Ms, AtMost, Some(500.0), "Median time from arrival to playable audio and video";
    JoinP99Ms, AtMost, Some(2000.0), "Time from arrival to playable audio and video, p99";
    AckP99Ms, AtMost, Some(150.0), "Time from a part's first upload to its acknowledgement, p99";
    ResumeAfterErrorP99Ms, AtMost, Some(1000.0), "Time to resume after the viewer's edge crashed or refused, p99";
    ResumeAfterSilenceP99Ms, AtMost, Some(2000.0), "Time to resume after the viewer's edge went silent, p99";
    StalledDisplacedViewers, AtMost, None, "Viewers who stalled during a fault of their own edge";
    AckP50Ms, AtMost, None, "Median time from a part's first upload to its acknowledgement";
    StreamPauseMaxMs, AtMost, None, "Longest time in which a track had no part acknowledged";
    MeanStallMs, AtMost, None, "Total length of the stalls, per judged viewer who stalled";
    AckMaxMs, AtMost, None, "Longest time from a part's first upload to its acknowledgement";
    LagP50Ms, AtMost, None, "Median time from a part's scheduled send to its last verified byte";
    LagP99Ms, AtMost, None, "Time from a part's scheduled send to its last verified byte, p99";
    LagP99RiseMs, AtMost, None, "Lag p99 within 2 s of the start or end of a fault, minus that with no fault";
    FallbackPercent, AtMost, None, "Viewers who fell back from low latency";
    SeekP99Ms, AtMost, None, "Time from a seek to playable audio and video, p99";
    JoinedViewers, AtLeast, None, "Viewers who started playing";
    MovedViewers, AtLeast, None, "Changes of edge without a failure";
    RefusedViewers, AtMost, None, "Viewers who were refused and never played";
    FirstRefusalP50Ms, AtMost, None, "Time from a viewer's arrival to its first 503, p50";
    FirstRefusalP99Ms, AtMost, None, "Time from a viewer's arrival to its first 503, p99";
    RefusalP99Ms, AtMost, None, "Time from a viewer's request to its 503, p99";
    PlaylistTrailParts, AtMost, None, "Most parts by which a playlist trailed the live edge";
    EdgeReadyMs, AtMost, None, "Longest time from an edge's start to its readiness";
    OriginReadyMs, AtMost, None, "Longest time from an origin's start to its readiness, repair included";
    OriginFetchesPerPart, AtMost, None, "Most origin fetches of one part in one shield lifetime, retries included";
    OriginBytesPerMediaByte, AtMost, None, "Most bytes that one shield received from the origins on packet links, over the published media";
    EmptyOriginRequestsPerS, AtMost, None, "Fetches at the origins that carried no media";
    ControlRequestsPerS, AtMost, None, "Requests other than fetches on tapped links";
    ControlMbitPerS, AtMost, None, "Traffic other than media on tapped links";
    OriginMbitPerS, AtMost, None, "Media sent by the origins";
    ShieldMbitPerS, AtMost, None, "Media sent by the shields on tapped links";
    ShieldResponseMaxMs, AtMost, None, "Longest wait for a shield's first byte or 503 in a scheduled overload";
    ShedRequests, AtLeast, None, "Requests that shields refused";
    ShedLiveRequests, AtMost, None, "Live requests that shields refused in a scheduled overload";
    OverloadGoodputMbitPerS, AtLeast, None, "Completed transfers of the overloaded shields";
    OverloadOfferedMbitPerS, AtLeast, None, "Parts requested from the overloaded shields, each once per edge and second";
    OverloadFactor, AtLeast, None, "That offered rate over the goodput";
    RefusalsAfterOverloadMs, AtMost, None, "Time from the end of the last scheduled overload to a shield's last refusal";
    MeanViewers, AtLeast, None, "Concurrent viewers after the warm-up";
    EdgeGbitPerS, AtLeast, None, "Response bodies received by viewers";
    EdgeRequestsPerS, AtLeast, None, "Complete responses received by viewers";
    EdgeCpuCores, AtMost, None, "CPU time of all edges per second, kernel time included";
    EdgePeakCpuPercent, AtLeast, None, "CPU time of the busiest edge in its busiest 2 s, in percent of one core";
    EdgeCpuUsPerViewerSecond, AtMost, None, "Edge CPU time per viewer and second";
    EdgeMemoryKibPerViewer, AtMost, None, "Peak resident memory of all edges, caches included, per viewer";
    EdgeMemoryMib, AtMost, None, "Peak resident memory of any edge";
    ShieldMemoryMib, AtMost, None, "Peak resident memory of any shield";
    OriginMemoryMib, AtMost, None, "Peak resident memory of any origin";
    MemoryGrowthPercent, AtMost, None, "Growth of the nodes' peak memory between the halves of the time with a full window";
    DiskGrowthPercent, AtMost, None, "The same for disk space";
    DescriptorGrowthPercent, AtMost, None, "The same for file descriptors";
    AuditedPercent, AtLeast, None, "Acknowledged parts in the window that the audit requested";
    PeakStealPercent, AtMost, None, "Time that the hypervisor withheld from the CPUs of any process, in its worst second";
    FleetLagP99Ms, AtMost, None, "Scheduling lag of the fleet's slowest thread, p99; over 20 ms voids the run";
}

impl Gates {
    /// Returns the limit of `metric` for the whole run, unless it has none.
    pub fn get_limit(&self, metric: Metric) -> Option<f64> {
        self.limits.get(&metric).copied().or(metric.default_limit())
    }

    /// Whether the metric or predicate `name` is waived.
    pub fn is_waived(&self, name: impl fmt::Display) -> bool {
        let name = name.to_string();
        self.waive
            .iter()
            .any(|waived| waived.eq_ignore_ascii_case(&name))
    }

    /// Checks the table, whose key is `gates`.
    pub fn validate(&self) -> Result<(), KeyError> {
        for (index, name) in self.waive.iter().enumerate() {
            let lowercase = name.to_ascii_lowercase();
            let metric: Result<_, serde::de::value::Error> =
                Metric::deserialize(lowercase.as_str().into_deserializer());
            let is_known = metric.is_ok() || ["d3", "d4"].contains(&&*lowercase);
            let message = format!(
                "{name:?} is neither a gate, D3 nor D4; the other predicates cannot be waived"
            );
            require(is_known, format!("gates.waive[{index}]"), message)?;
        }
        let groups = self
            .group
            .iter()
            .map(|(name, limits)| (format!("group.{name}"), limits));
        for (table, limits) in groups.chain([("limits".to_owned(), &self.limits)]) {
            for (metric, limit) in limits {
                let message = format!("must be a finite number of at least 0, not {limit}");
                require(
                    (0.0..f64::MAX).contains(limit),
                    format!("gates.{table}.{metric}"),
                    message,
                )?;
            }
        }
        Ok(())
    }
}

impl Metric {
    /// Whether `value` passes `limit`.
    pub fn meets_limit(self, value: f64, limit: f64) -> bool {
        match self.bound() {
            Bound::AtLeast => value >= limit,
            Bound::AtMost => value <= limit,
        }
    }
}

impl fmt::Display for Metric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::AtLeast { "≥" } else { "≤" })
    }
}
