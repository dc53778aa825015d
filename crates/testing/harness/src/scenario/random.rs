//! The `[random]` table: faults drawn from the scenario's seed.

use std::collections::BTreeMap;

use livetier_checker::{
    document::{KeyError, require, require_range},
    run::FaultKind::{self, *},
    selector::Selector,
};
use rand::{prelude::*, rngs::StdRng};
use serde::Deserialize;

use super::{Direction, FaultSpec, MAX_SECONDS};

/// The last faults end this long before the run does, so that recovery is observed too.
const RECOVERY_S: f64 = 3.0;
const MIN_DURATION_S: f64 = 0.2;

/// A kind, a target, and the peers of a link fault.
type Template = (FaultKind, &'static str, Option<&'static str>);

/// Each list is one sequence. So faults of different tiers overlap, but an origin is refilled
/// before the next one can lose data, as P4a assumes.
const TEMPLATES: [&[Template]; 3] = [
    &[
        (Kill, "leader", None),
        (Kill, "random origin", None),
        (Kill, "origins", None),
        (Stop, "leader", None),
        (Pause, "leader", None),
        (Pause, "random origin", None),
        (Pause, "leader, follower", None),
        (EmptyDisk, "random origin", None),
        (OldDisk, "random origin", None),
        (CorruptFile, "random origin", None),
        (SlowDisk, "random origin", None),
        (FullDisk, "random origin", None),
        (FailingFsync, "random origin", None),
        (Drop, "leader", None),
        (Drop, "leader", Some("origins")),
        (Drop, "leader", Some("follower")),
        (Drop, "origins", Some("origins")),
        (Drop, "random origin", Some("shields")),
        (Reset, "random origin", None),
        (Delay, "random origin", None),
        (EncoderStall, "", None),
        (EncoderRetry, "", None),
    ],
    &[
        (Kill, "busiest shield", None),
        (Kill, "random shield", None),
        (Stop, "random shield", None),
        (Pause, "random shield", None),
        (EmptyDisk, "random shield", None),
        (CorruptFile, "random shield", None),
        (SlowDisk, "random shield", None),
        (Evict, "shields", None),
        (Drop, "random shield", None),
        (Drop, "random shield", Some("origins")),
        (Drop, "random shield", Some("edges")),
        (Reset, "random shield", None),
        (Delay, "random shield", None),
    ],
    &[
        (Kill, "random edge", None),
        (Kill, "provider=a", None),
        (Pause, "random edge", None),
        (Evict, "edges", None),
        (Drop, "random edge", None),
        (Drop, "random edge", Some("random shield")),
        (Reset, "random edge", None),
        (Delay, "random edge", None),
        (Steer, "", None),
        (Drain, "random edge", None),
    ],
];

/// How faults are drawn.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RandomFaults {
    /// No fault starts before this.
    pub start_s: f64,
    /// The mean time between two faults of one tier.
    pub mean_gap_s: f64,
    pub max_duration_s: f64,
    /// Restricts the kinds. The default is all that can be drawn.
    pub kinds: Vec<FaultKind>,
}

impl RandomFaults {
    /// Returns one sequence of faults for each tier.
    pub(super) fn draw_sequences(&self, seed: u32, run_duration_s: f64) -> Vec<Vec<FaultSpec>> {
        let mut seeds = StdRng::seed_from_u64(seed.into());
        let draw =
            |templates| self.draw_sequence(templates, StdRng::from_rng(&mut seeds), run_duration_s);
        TEMPLATES.into_iter().map(draw).collect()
    }

    pub(super) fn validate(&self) -> Result<(), KeyError> {
        require_range("random.start_s", self.start_s, 0.0..=MAX_SECONDS)?;
        require_range("random.mean_gap_s", self.mean_gap_s, 0.5..=MAX_SECONDS)?;
        require_range(
            "random.max_duration_s",
            self.max_duration_s,
            MIN_DURATION_S..=MAX_SECONDS,
        )?;
        self.kinds.iter().try_for_each(|kind| {
            let can_be_drawn = TEMPLATES
                .into_iter()
                .flatten()
                .any(|template| template.0 == *kind);
            require(
                can_be_drawn,
                "random.kinds",
                format!("{kind} faults cannot be drawn; use [[fault]]"),
            )
        })
    }

    fn draw_sequence(
        &self,
        templates: &[Template],
        mut rng: StdRng,
        run_duration_s: f64,
    ) -> Vec<FaultSpec> {
        let mut templates = templates.to_vec();
        templates.retain(|template| self.kinds.is_empty() || self.kinds.contains(&template.0));
        let (mut faults, mut time_s) = (Vec::new(), self.start_s);
        while let Some(&(kind, target, peers)) = templates.choose(&mut rng) {
            let gap_s = round_to_tenth(self.mean_gap_s * rng.random_range(0.2..=1.8));
            let duration_s = round_to_tenth(rng.random_range(MIN_DURATION_S..=self.max_duration_s));
            // The fraction varies the fault's phase within a part.
            let mut fault =
                FaultSpec::new(kind, time_s + gap_s + rng.random_range(0.0..0.1), target);
            time_s = fault.at_s + duration_s;
            if time_s + RECOVERY_S > run_duration_s {
                break;
            }
            fault.duration_s = (kind != Evict).then_some(duration_s);
            fault.peers = peers.map(Selector::new);
            fault.age_s = (kind == OldDisk).then_some(gap_s);
            draw_parameters(&mut fault, &mut rng);
            faults.push(fault);
        }
        faults
    }
}

impl Default for RandomFaults {
    fn default() -> Self {
        Self {
            start_s: 3.0,
            mean_gap_s: 4.0,
            max_duration_s: 4.0,
            kinds: Vec::new(),
        }
    }
}

fn draw_parameters(fault: &mut FaultSpec, rng: &mut StdRng) {
    match fault.kind {
        Drop => {
            fault.direction = [Direction::Both, Direction::Inbound, Direction::Outbound]
                .choose(rng)
                .copied()
        }
        Delay => fault.delay_ms = Some(rng.random_range(5..=80).into()),
        SlowDisk => fault.delay_ms = Some(rng.random_range(20..=200).into()),
        Steer => {
            let weight = 50 * rng.random_range(0..=2);
            fault.weights = Some(BTreeMap::from([
                ("a".into(), weight),
                ("b".into(), 100 - weight),
            ]));
        }
        _ => {}
    }
}

fn round_to_tenth(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}
