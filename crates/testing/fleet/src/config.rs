//! What a fleet plays, and with which audience.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// One run of one worker process. All shards of a run use the same values, except `shard_index`
/// and the settings of their own machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FleetConfig {
    /// The servers.
    pub endpoints: Vec<Endpoint>,
    /// The audience of all shards together.
    pub groups: Vec<Group>,
    /// The length of the run, warm-up included.
    pub duration_s: f64,
    /// The initial period that rates and lag percentiles leave out.
    pub warm_up_s: f64,
    /// The Unix time at which the run starts. The default is now.
    pub start_at: Option<f64>,
    /// Seeds every random choice.
    pub seed: u64,
    /// This process's shard, from 0.
    pub shard_index: u32,
    /// The number of shards.
    pub shard_count: u32,
    /// The number of threads; 0 for one per 250 viewers, up to the available cores.
    pub threads: usize,
    /// A PEM file of trusted certificates. The default is the system's trust store.
    pub ca_certificate: Option<PathBuf>,
    /// Local addresses to connect from, in turn, for more connections than one address has ports.
    pub source_addresses: Vec<std::net::IpAddr>,
    /// The number of viewers, over all shards, whose every request is kept.
    pub sampled_viewers: u64,
    /// How often old evidence is moved from memory to a temporary file.
    pub spool_interval_s: NonZeroU32,
    /// Ends the run with an error if no viewer has loaded a media playlist this long after the
    /// first one arrived. 0 disables the timeout.
    pub setup_timeout_s: Option<f64>,
}

/// A server that viewers can use.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Endpoint {
    /// The URL of a multivariant or media playlist.
    pub url: String,
    /// The edge's name in the history, also when steering leads to the same socket address under
    /// another host name. The default is `host:port`.
    pub name: String,
    /// Viewers fail over to another provider first.
    pub provider: String,
    /// Viewers fail over within their region first.
    pub region: String,
}

/// Viewers that arrive on one curve and are judged together.
///
/// Each `*_share` is the fraction of the group, from 0 to 1, that has a behaviour. Behaviours are
/// drawn independently, except where stated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    /// The name in results.
    pub name: String,
    /// The number of concurrent viewers.
    pub viewers: u64,
    /// Whether the gates apply. Promises always do.
    pub judged: bool,
    /// Names, providers or regions of the endpoints at which viewers start. Empty means all.
    pub edges: Vec<String>,
    /// Restricts `edges` to one region.
    pub region: Option<String>,
    /// Plays this stream: replaces the last directory in the endpoint's URL.
    pub stream: Option<String>,

    /// When the first viewer arrives.
    pub start_s: f64,
    /// The period over which viewers arrive.
    pub ramp_s: f64,
    /// Relative arrival rates in equal slices of the ramp.
    pub arrival_curve: Vec<f64>,
    /// When all viewers leave. The default is the end of the run.
    pub leave_s: Option<f64>,
    /// The fraction of viewers replaced each second, with full handshakes.
    pub churn_per_s: f64,

    /// Relative numbers of viewers whose ceiling is each rendition, from the lowest bitrate up.
    /// Scaled to the ladder if that has another length.
    pub rendition_weights: Vec<f64>,
    /// Whether viewers change rendition, below their ceiling, by measured throughput.
    pub adaptive: bool,
    /// Draws a new ceiling, and changes to it, at this mean interval.
    pub switch_interval_s: Option<f64>,
    /// Changes edge at random, at this mean interval.
    pub move_interval_s: Option<f64>,

    /// Low-latency players that never request preload hints, like hls.js.
    pub no_hints_share: f64,
    /// Players that use HTTP/1.1 and whole segments. Disjoint from `no_hints_share`.
    pub whole_segment_share: f64,
    /// The HTTP version of low-latency players.
    pub http: HttpVersion,
    /// Players that share one HTTP/2 connection. Those with a link limit or a misbehaviour never share.
    pub players_per_connection: u32,
    /// Viewers on `dvr.m3u8`. Includes those that rewind or scan.
    pub dvr_share: f64,
    /// The others play as if they had joined up to this many segments ago, evenly spread.
    pub joined_over_segments: u32,
    /// Whether viewers load the multivariant playlist with `steering=true`.
    pub steering: bool,
    /// Whether every request carries CMCD.
    pub cmcd: bool,
    /// Whether players ask for delta playlists.
    pub deltas: bool,
    /// Whether players accept compressed playlists.
    pub gzip: bool,
    /// Whether each viewer sends a unique, unsigned token, if there is no `token_file`.
    pub tokens: bool,
    /// A file with one playback token on each line, for a protected stream. Viewers use them in turn.
    pub token_file: Option<PathBuf>,

    /// Whether viewers move to another endpoint or pathway after an error or a silence.
    pub failover: bool,
    /// The silence after which a viewer that has another edge fails over. The default is 2.5 part
    /// targets, and at least 0.8 s.
    pub silence_timeout_s: Option<f64>,
    /// Players that wait for Retry-After before they use that edge again.
    pub obey_retry_after_share: f64,
    /// Players that reload without `_HLS_msn` after an error or a move.
    pub drop_msn_share: f64,
    /// Players that also load a subtitle rendition, if the stream has one.
    pub subtitle_share: f64,
    /// The number of stalls after which a player falls back to whole segments; 0 for never.
    pub fallback_after_stalls: u32,

    /// Viewers that seek back and play on from there.
    pub rewind_share: f64,
    /// Viewers that seek to a random time after every segment. Disjoint from `rewind_share`.
    pub scan_share: f64,
    /// When these viewers first seek, within one second: a surge. The default is soon after joining.
    pub rewind_at_s: Option<f64>,
    /// The mean interval between the seeks of a rewinding viewer.
    pub rewind_interval_s: f64,
    /// The number of popular moments, which 80% of rewinds go to.
    pub rewind_moments: u32,

    /// Viewers whose link carries `limited_rate_factor` times their ceiling's bitrate.
    pub limited_share: f64,
    /// See `limited_share`.
    pub limited_rate_factor: f64,
    /// The link rate of every other viewer.
    pub link_kbit_s: Option<f64>,
    /// A round-trip time added to every request.
    pub link_delay_ms: f64,
    /// The HTTP/2 flow-control window and socket receive buffer, for small-window clients.
    pub window_bytes: Option<u32>,

    /// Viewers that stop reading. The four misbehaviours are disjoint, and their viewers are
    /// recorded in an unjudged group named `NAME/misbehaving`.
    pub frozen_share: f64,
    /// Viewers that read 2 kB a second.
    pub trickle_share: f64,
    /// Viewers that cancel a third of their media requests and send them again.
    pub cancel_share: f64,
    /// Viewers that reset their connections and never return.
    pub vanish_share: f64,
    /// When misbehaviour starts. The default is 2 to 4 s after each viewer's arrival.
    pub misbehave_at_s: Option<f64>,
}

/// The HTTP version of a player.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HttpVersion {
    /// HTTP/1.1 for `http` URLs; for `https`, HTTP/2 if the server offers it.
    #[default]
    Auto,
    /// HTTP/1.1.
    Http1,
    /// HTTP/2, with prior knowledge for `http` URLs.
    Http2,
}

impl Default for FleetConfig {
    fn default() -> Self {
        Self {
            endpoints: Vec::new(),
            groups: Vec::new(),
            duration_s: 60.0,
            warm_up_s: 0.0,
            start_at: None,
            seed: 0,
            shard_index: 0,
            shard_count: 1,
            threads: 0,
            ca_certificate: None,
            source_addresses: Vec::new(),
            sampled_viewers: 8,
            spool_interval_s: const { NonZeroU32::new(600).unwrap() },
            setup_timeout_s: None,
        }
    }
}

/// The `steady` workload.
impl Default for Group {
    fn default() -> Self {
        Self {
            name: "viewers".into(),
            viewers: 1,
            judged: true,
            edges: Vec::new(),
            region: None,
            stream: None,
            start_s: 0.0,
            ramp_s: 2.0,
            arrival_curve: vec![1.0],
            leave_s: None,
            churn_per_s: 0.0,
            rendition_weights: vec![5.0, 10.0, 15.0, 30.0, 25.0, 15.0],
            adaptive: false,
            switch_interval_s: None,
            move_interval_s: None,
            no_hints_share: 0.0,
            whole_segment_share: 0.0,
            http: HttpVersion::Auto,
            players_per_connection: 1,
            dvr_share: 0.0,
            joined_over_segments: 0,
            steering: false,
            cmcd: false,
            deltas: true,
            gzip: true,
            tokens: false,
            token_file: None,
            failover: true,
            silence_timeout_s: None,
            obey_retry_after_share: 0.5,
            drop_msn_share: 0.5,
            subtitle_share: 0.25,
            fallback_after_stalls: 3,
            rewind_share: 0.0,
            scan_share: 0.0,
            rewind_at_s: None,
            rewind_interval_s: 30.0,
            rewind_moments: 3,
            limited_share: 0.0,
            limited_rate_factor: 2.0,
            link_kbit_s: None,
            link_delay_ms: 0.0,
            window_bytes: None,
            frozen_share: 0.0,
            trickle_share: 0.0,
            cancel_share: 0.0,
            vanish_share: 0.0,
            misbehave_at_s: None,
        }
    }
}

/// The limit of every time setting: 30 days.
const MAX_SECONDS: f64 = 2_592_000.0;

impl FleetConfig {
    /// Checks every value, and names the first that is invalid.
    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(!self.endpoints.is_empty(), "at least one URL is required");
        ensure!(
            !self.groups.is_empty(),
            "at least one audience group is required"
        );
        check_range("duration_s", self.duration_s, 0.1, MAX_SECONDS)?;
        check_range("warm_up_s", self.warm_up_s, 0.0, self.duration_s)?;
        check_range("start_at", self.start_at.unwrap_or(0.0), 0.0, 1e11)?;
        check_range("shard_count", self.shard_count.into(), 1.0, 1e6)?;
        check_range(
            "shard_index",
            self.shard_index.into(),
            0.0,
            f64::from(self.shard_count - 1),
        )?;
        check_range("threads", self.threads as f64, 0.0, 1024.0)?;
        for group in &self.groups {
            group
                .validate()
                .with_context(|| format!("audience group {:?}", group.name))?;
            ensure!(
                self.endpoints
                    .iter()
                    .any(|endpoint| group.starts_at(endpoint)),
                "audience group {:?}: no endpoint matches edges {:?} and region {:?}",
                group.name,
                group.edges,
                group.region,
            );
        }
        Ok(())
    }
}

impl Group {
    /// Returns the audience of the `match` workload.
    pub fn create_match() -> Self {
        Self {
            churn_per_s: 0.005,
            adaptive: true,
            no_hints_share: 0.4,
            whole_segment_share: 0.1,
            dvr_share: 0.3,
            rewind_share: 0.03,
            limited_share: 0.1,
            cmcd: true,
            tokens: true,
            ..Self::default()
        }
    }

    /// Whether viewers of this group may start at `endpoint`.
    pub fn starts_at(&self, endpoint: &Endpoint) -> bool {
        let labels = [&endpoint.name, &endpoint.provider, &endpoint.region];
        self.region
            .as_ref()
            .is_none_or(|region| *region == endpoint.region)
            && (self.edges.is_empty() || self.edges.iter().any(|edge| labels.contains(&edge)))
    }

    /// Checks every value, and names the first that is invalid.
    pub fn validate(&self) -> anyhow::Result<()> {
        macro_rules! check_fields {
            ($minimum:expr, $maximum:expr, $($field:ident),+) => {$(
                if let Some(value) = Option::<f64>::from(self.$field) {
                    check_range(stringify!($field), value, $minimum, $maximum)?;
                }
            )+};
        }
        macro_rules! check_disjoint_shares {
            ($($field:ident),+) => {
                check_fields!(0.0, 1.0, $($field),+);
                let sum = 0.0 $(+ self.$field)+;
                ensure!(sum <= 1.0 + 1e-9, "the sum of {} must be at most 1, not {sum}", stringify!($($field),+));
            };
        }
        check_disjoint_shares!(no_hints_share, whole_segment_share);
        check_disjoint_shares!(rewind_share, scan_share);
        check_disjoint_shares!(frozen_share, trickle_share, cancel_share, vanish_share);
        check_fields!(0.0, 1.0, churn_per_s, dvr_share, limited_share);
        check_fields!(
            0.0,
            1.0,
            obey_retry_after_share,
            drop_msn_share,
            subtitle_share
        );
        check_fields!(
            0.0,
            MAX_SECONDS,
            start_s,
            ramp_s,
            rewind_at_s,
            misbehave_at_s
        );
        check_fields!(self.start_s, MAX_SECONDS, leave_s);
        check_fields!(0.05, MAX_SECONDS, switch_interval_s, move_interval_s);
        check_fields!(0.05, MAX_SECONDS, silence_timeout_s, rewind_interval_s);
        check_fields!(0.01, 1e9, limited_rate_factor, link_kbit_s);
        check_fields!(0.0, 10_000.0, link_delay_ms);
        check_range("viewers", self.viewers as f64, 1.0, 1e9)?;
        check_range(
            "players_per_connection",
            self.players_per_connection.into(),
            1.0,
            10_000.0,
        )?;
        check_range("rewind_moments", self.rewind_moments.into(), 1.0, 1e6)?;
        if let Some(window_bytes) = self.window_bytes {
            check_range("window_bytes", window_bytes.into(), 1024.0, 1e9)?;
        }
        check_weights("arrival_curve", &self.arrival_curve)?;
        check_weights("rendition_weights", &self.rendition_weights)
    }
}

fn check_range(name: &str, value: f64, minimum: f64, maximum: f64) -> anyhow::Result<()> {
    ensure!(
        (minimum..=maximum).contains(&value),
        "{name} must be between {minimum} and {maximum}, not {value}"
    );
    Ok(())
}

fn check_weights(name: &str, weights: &[f64]) -> anyhow::Result<()> {
    ensure!(
        weights.iter().sum::<f64>() > 0.0,
        "{name} needs a positive weight"
    );
    weights
        .iter()
        .try_for_each(|weight| check_range(name, *weight, 0.0, 1e12))
}
