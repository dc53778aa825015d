//! Turns a group's shares and curves into individual viewers.
//!
//! A group has one slot for each concurrent viewer. A slot's arrival time and behaviours come from
//! low-discrepancy sequences, so every shard and thread gets the configured mix almost exactly.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use url::Url;

use crate::clock::to_microseconds;
use crate::site::{Resource, Site, Sites};
use crate::{Endpoint, FleetConfig, Group};

/// A group, with its endpoints resolved for one thread.
pub struct GroupPlan {
    /// Groups of one class play the same stream over the same kind of connection, and so can share.
    pub connection_class: usize,
    pub config: Group,
    pub entries: Vec<EntryPoint>,
    /// The start of the run.
    pub run_start_us: u64,
    /// Indexes of the entries at which viewers start.
    home_entries: Vec<usize>,
    /// The number of slots in earlier groups, and in all groups.
    first_slot: u64,
    total_slots: u64,
    sample_interval: Option<u64>,
    seed: u64,
    tokens: Arc<[String]>,
}

/// An endpoint, with the playlists that a group opens there.
pub struct EntryPoint {
    pub endpoint: Endpoint,
    pub site: Rc<Site>,
    pub live: Resource,
    pub dvr: Resource,
}

/// The fixed properties of one viewer.
pub struct Viewer {
    /// Unique in the run.
    pub id: u64,
    pub plan: Rc<GroupPlan>,
    /// The slot in the group.
    pub slot: u64,
    /// The number of viewers that had the slot before.
    pub generation: u64,
    /// Seeds the viewer's random choices.
    pub seed: u64,
    /// An index into the plan's entries.
    pub home_entry: usize,
    pub token: Option<String>,
    pub is_sampled: bool,
    /// When the viewer last got a 503, or 0.
    pub refused_us: Cell<u64>,
    /// The viewer's highest rendition, as a fraction of the ladder.
    pub ceiling_fraction: f64,
    pub profile: Profile,
    pub seeking: Option<Seeking>,
    pub misbehaviour: Option<Misbehaviour>,
    pub uses_dvr: bool,
    /// How many segments ago the viewer is taken to have loaded its multivariant playlist.
    pub session_age_segments: u64,
    /// Whether the link rate is a multiple of the ceiling's bitrate.
    pub is_rate_limited: bool,
    pub obeys_retry_after: bool,
    pub drops_msn: bool,
    pub has_subtitles: bool,
}

/// How a player loads media.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    Hints,
    NoHints,
    WholeSegments,
}

/// How a viewer leaves the live edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seeking {
    Rewind,
    Scan,
}

/// How a viewer mistreats the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misbehaviour {
    Freeze,
    Trickle,
    Cancel,
    Vanish,
}

impl GroupPlan {
    /// Resolves group `index` of `config`. `tokens` are the lines of its token file.
    pub fn new(
        config: &FleetConfig,
        index: usize,
        tokens: Arc<[String]>,
        run_start_us: u64,
        sites: &mut Sites,
    ) -> anyhow::Result<Self> {
        let group = &config.groups[index];
        let resolve_entry = |endpoint: &Endpoint| {
            EntryPoint::new(endpoint, group, sites)
                .with_context(|| format!("invalid URL {:?}", endpoint.url))
        };
        let entries: Vec<_> = config
            .endpoints
            .iter()
            .map(resolve_entry)
            .collect::<Result<_, _>>()?;
        let count_slots = |groups: &[Group]| groups.iter().map(|group| group.viewers).sum::<u64>();
        let total_slots = count_slots(&config.groups);
        let is_same_class = |other: &Group| {
            (&other.stream, other.http, other.window_bytes)
                == (&group.stream, group.http, group.window_bytes)
                && other.players_per_connection == group.players_per_connection
        };
        Ok(Self {
            connection_class: config
                .groups
                .iter()
                .position(is_same_class)
                .unwrap_or(index),
            config: group.clone(),
            home_entries: (0..entries.len())
                .filter(|index| group.starts_at(&entries[*index].endpoint))
                .collect(),
            entries,
            run_start_us,
            first_slot: count_slots(&config.groups[..index]),
            total_slots,
            sample_interval: (config.sampled_viewers > 0)
                .then(|| total_slots.div_ceil(config.sampled_viewers)),
            seed: hash_pair(config.seed, index as u64),
            tokens,
        })
    }

    /// Returns the time `offset_s` seconds into the run.
    pub fn get_run_time_us(&self, offset_s: f64) -> u64 {
        self.run_start_us + to_microseconds(offset_s)
    }

    /// Returns when the first viewer of `slot` arrives.
    pub fn get_arrival_us(&self, slot: u64) -> u64 {
        let Group {
            start_s,
            ramp_s,
            arrival_curve,
            ..
        } = &self.config;
        self.get_run_time_us(
            start_s + ramp_s * invert_weights(arrival_curve, self.draw_fraction(slot, 5)),
        )
    }

    /// Creates the viewer that has `slot` after `generation` others.
    pub fn create_viewer(self: &Rc<Self>, slot: u64, generation: u64) -> Viewer {
        let group = &self.config;
        let id = self.first_slot + slot + generation * self.total_slots;
        let seed = hash_pair(self.seed, id);
        let draw = |prime| self.draw_fraction(slot, prime);
        let profiles = [
            (group.no_hints_share, Profile::NoHints),
            (group.whole_segment_share, Profile::WholeSegments),
        ];
        let seeking = choose_share(
            draw(7),
            [
                (group.rewind_share, Seeking::Rewind),
                (group.scan_share, Seeking::Scan),
            ],
        );
        let misbehaviours = [
            (group.frozen_share, Misbehaviour::Freeze),
            (group.trickle_share, Misbehaviour::Trickle),
            (group.cancel_share, Misbehaviour::Cancel),
            (group.vanish_share, Misbehaviour::Vanish),
        ];
        Viewer {
            id,
            plan: self.clone(),
            slot,
            generation,
            seed,
            home_entry: self.home_entries
                [(slot * self.home_entries.len() as u64 / group.viewers) as usize],
            token: match self.tokens.len() as u64 {
                0 => group
                    .tokens
                    .then(|| format!("1.4000000000.viewer-{id}.{seed:022x}")),
                count => Some(
                    self.tokens[((slot + generation * group.viewers) % count) as usize].clone(),
                ),
            },
            refused_us: Cell::new(0),
            is_sampled: generation == 0
                && self
                    .sample_interval
                    .is_some_and(|interval| id.is_multiple_of(interval)),
            ceiling_fraction: self.choose_ceiling(draw(2)),
            profile: choose_share(draw(3), profiles).unwrap_or(Profile::Hints),
            seeking,
            misbehaviour: choose_share(draw(11), misbehaviours),
            uses_dvr: seeking.is_some() || draw(7) < group.dvr_share,
            session_age_segments: (draw(31) * f64::from(group.joined_over_segments)) as u64,
            is_rate_limited: draw(13) < group.limited_share,
            obeys_retry_after: draw(19) < group.obey_retry_after_share,
            drops_msn: draw(29) < group.drop_msn_share,
            has_subtitles: draw(43) < group.subtitle_share,
        }
    }

    /// Maps a uniform `fraction` to a ceiling by the rendition weights, as a fraction of the ladder.
    pub fn choose_ceiling(&self, fraction: f64) -> f64 {
        let weights = &self.config.rendition_weights;
        ((invert_weights(weights, fraction) * weights.len() as f64).floor() + 0.5)
            / weights.len() as f64
    }

    /// Returns element `slot` of the Weyl sequence of the square root of `prime`.
    fn draw_fraction(&self, slot: u64, prime: u8) -> f64 {
        const SCALE: f64 = u64::MAX as f64;
        let step = (f64::from(prime).sqrt().fract() * SCALE) as u64;
        let bits = slot
            .wrapping_mul(step)
            .wrapping_add(hash_pair(self.seed, prime.into()));
        (bits >> 11 << 11) as f64 / SCALE
    }
}

impl EntryPoint {
    fn new(endpoint: &Endpoint, group: &Group, sites: &mut Sites) -> anyhow::Result<Self> {
        let mut live = Url::parse(&endpoint.url)?;
        let site = sites.intern_site(&live)?;
        if !endpoint.name.is_empty() {
            sites.edge_names[site.edge].clone_from(&endpoint.name);
        }
        if let Some(stream) = &group.stream {
            let file_name = live.path().rsplit('/').next().unwrap_or_default();
            let moved = live.join(&format!("../{stream}/{file_name}"))?;
            live.set_path(moved.path());
        }
        if group.steering {
            live.query_pairs_mut().append_pair("steering", "true");
        }
        let mut dvr = live.clone();
        if let Some(directory) = live
            .path()
            .strip_suffix("/master.m3u8")
            .filter(|path| path.contains("/live/"))
        {
            dvr.set_path(&format!("{directory}/dvr.m3u8"));
        }
        Ok(Self {
            endpoint: endpoint.clone(),
            site,
            live: Resource::from_url(&live)?,
            dvr: Resource::from_url(&dvr)?,
        })
    }
}

impl Viewer {
    /// Whether the viewer's own link or behaviour can delay responses, so that they prove nothing
    /// about the server's timing.
    pub fn is_self_limited(&self) -> bool {
        let group = &self.plan.config;
        self.is_rate_limited
            || self.misbehaviour.is_some()
            || group.link_kbit_s.is_some()
            || group.window_bytes.is_some()
    }

    /// Returns the playlist with which the viewer opens the stream.
    pub fn get_entry_resource(&self) -> &Resource {
        let entry = &self.plan.entries[self.home_entry];
        if self.uses_dvr {
            &entry.dvr
        } else {
            &entry.live
        }
    }

    /// Returns the simulated round-trip time.
    pub fn get_link_delay_us(&self) -> u64 {
        (self.plan.config.link_delay_ms * 1e3) as u64
    }
}

/// Returns slice `index` of `range`, cut into `count` contiguous slices.
pub fn split_range(range: Range<u64>, index: u64, count: u64) -> Range<u64> {
    let get_boundary = |index| range.start + (range.end - range.start) * index / count;
    get_boundary(index)..get_boundary(index + 1)
}

/// Hashes two integers, in the same way on every machine.
pub fn hash_pair(first: u64, second: u64) -> u64 {
    let mix_bits = |seed| fastrand::Rng::with_seed(seed).u64(..);
    mix_bits(mix_bits(first) ^ second)
}

/// Returns the `fraction` quantile, from 0 to 1, of a density with `weights` in equal slices.
fn invert_weights(weights: &[f64], fraction: f64) -> f64 {
    let mut remainder = fraction * weights.iter().sum::<f64>();
    for (index, weight) in weights.iter().enumerate() {
        if remainder < *weight {
            return (index as f64 + remainder / weight) / weights.len() as f64;
        }
        remainder -= weight;
    }
    1.0
}

/// Returns the option whose share holds `fraction`, when the shares are laid end to end.
fn choose_share<T, const N: usize>(mut fraction: f64, options: [(f64, T); N]) -> Option<T> {
    options.into_iter().find_map(|(share, option)| {
        fraction -= share;
        (fraction < 0.0).then_some(option)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_slice_of_slots_has_the_configured_mix_and_arrival_curve() {
        let group = Group {
            viewers: 3_000_000,
            ramp_s: 10.0,
            arrival_curve: vec![1.0, 3.0],
            ..Group::create_match()
        };
        let endpoint = Endpoint {
            url: "http://a.localhost:1/live/s/master.m3u8".into(),
            ..Endpoint::default()
        };
        let config = FleetConfig {
            endpoints: vec![endpoint],
            groups: vec![group],
            ..FleetConfig::default()
        };
        let plan =
            Rc::new(GroupPlan::new(&config, 0, Arc::default(), 0, &mut Sites::default()).unwrap());
        let viewers: Vec<_> = split_range(0..3_000_000, 1234, 1500)
            .map(|slot| plan.create_viewer(slot, 0))
            .collect();
        let assert_share = |expected: f64, filter: &dyn Fn(&Viewer) -> bool| {
            let share = viewers.iter().filter(|viewer| filter(viewer)).count() as f64 / 2000.0;
            assert!(
                (share - expected).abs() < 0.005,
                "expected a share of {expected}, not {share}"
            );
        };
        for (index, expected) in [0.05, 0.1, 0.15, 0.3, 0.25, 0.15].into_iter().enumerate() {
            assert_share(expected, &|viewer| {
                (viewer.ceiling_fraction * 6.0) as usize == index
            });
        }
        assert_share(0.4, &|viewer| viewer.profile == Profile::NoHints);
        assert_share(0.01, &|viewer| {
            viewer.profile == Profile::WholeSegments && viewer.is_rate_limited
        });
        assert_share(0.3, &|viewer| {
            &*viewer.get_entry_resource().target == "/live/s/dvr.m3u8"
        });
        assert_share(0.03, &|viewer| viewer.seeking.is_some());
        assert_share(0.25, &|viewer| plan.get_arrival_us(viewer.slot) < 5_000_000);
    }
}
