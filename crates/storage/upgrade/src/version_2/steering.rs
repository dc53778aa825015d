//! The steering rules of versions 1 and 2.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{definition::is_valid_name, timeline::Timeline};
use crate::require;

type Shares = BTreeMap<String, u32>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SteeringPolicy {
    weights: Shares,
    shares: Shares,
    drained: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SteeringUpdate {
    weights: Option<Shares>,
    duration_s: u32,
    drain: BTreeSet<String>,
    undrain: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SteeringRamp {
    initial_shares: Shares,
    start_ms: u64,
    duration_ms: u64,
}

impl SteeringRamp {
    pub fn replay_update<S>(
        &mut self,
        update: &SteeringUpdate,
        providers: &BTreeSet<String>,
        clock_ms: u64,
        timeline: &mut Timeline<S>,
    ) -> Option<()> {
        let mut policy = timeline.steering.clone();
        policy.drained = &(&policy.drained | &update.drain) - &update.undrain;
        require(update.drain.iter().all(|name| is_valid_name(name)))?;
        require(policy.drained.len() <= 4096)?;
        if let Some(weights) = &update.weights {
            require(weights.keys().all(|name| is_valid_name(name)))?;
            require(weights.len() <= 64 && weights.values().any(|&weight| weight > 0))?;
            self.initial_shares = match policy.shares.is_empty() {
                true => normalize_weights(
                    weights
                        .keys()
                        .chain(providers)
                        .map(|name| (name.clone(), 1))
                        .collect(),
                ),
                false => policy.shares,
            };
            self.start_ms = clock_ms;
            self.duration_ms = u64::from(update.duration_s) * 1000;
            policy.weights = weights.clone();
        }
        policy.shares = normalize_weights(policy.weights.clone());
        let elapsed_ms = clock_ms - self.start_ms;
        if elapsed_ms < self.duration_ms {
            for name in self.initial_shares.keys() {
                policy.shares.entry(name.clone()).or_default();
            }
            for (name, share) in &mut policy.shares {
                let initial = u64::from(*self.initial_shares.get(name).unwrap_or(&0));
                let sum =
                    initial * (self.duration_ms - elapsed_ms) + u64::from(*share) * elapsed_ms;
                *share = (sum / self.duration_ms) as u32;
            }
        }
        timeline.sequence += u64::from(policy != timeline.steering);
        timeline.steering = policy;
        Some(())
    }

    pub fn advance_shares<S>(&mut self, clock_ms: u64, timeline: &mut Timeline<S>) -> Option<()> {
        self.replay_update(
            &SteeringUpdate::default(),
            &BTreeSet::new(),
            clock_ms,
            timeline,
        )
    }
}

fn normalize_weights(mut weights: Shares) -> Shares {
    let total: u64 = weights.values().copied().map(u64::from).sum();
    for weight in weights.values_mut() {
        *weight = (u64::from(*weight) * 10_000 / total) as u32;
    }
    weights
}
