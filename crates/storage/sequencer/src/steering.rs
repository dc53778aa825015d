//! Applies steering updates, at once or gradually.

use std::collections::{BTreeMap, BTreeSet};

use livetier_timeline::{Record, SHARE_TOTAL, SteeringPolicy, SteeringUpdate, validate_name};
use serde::{Deserialize, Serialize};

use crate::{Outcome, Rejection, editor::Recorder};

const MAX_PROVIDERS: usize = 64;
const MAX_DRAINED_EDGES: usize = 4096;

type Shares = BTreeMap<String, u32>;

/// The latest move of the providers' shares towards the policy's weights.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SteeringRamp {
    pub initial_shares: Shares,
    pub start_ms: u64,
    pub duration_ms: u64,
}

impl SteeringRamp {
    pub fn apply_update(
        &mut self,
        update: &SteeringUpdate,
        providers: &BTreeSet<String>,
        clock_ms: u64,
        recorder: &mut Recorder,
    ) -> Result<Outcome, Rejection> {
        let mut policy = recorder.timeline.steering().clone();
        for edge in &update.drain {
            validate_name("edge name", edge)?;
        }
        policy.drained = &(&policy.drained | &update.drain) - &update.undrain;
        if policy.drained.len() > MAX_DRAINED_EDGES {
            return Err(Rejection::Invalid(format!(
                "at most {MAX_DRAINED_EDGES} edges can be drained"
            )));
        }
        if let Some(weights) = &update.weights {
            validate_weights(weights)?;
            if policy.shares.is_empty() {
                policy.shares = compute_shares(
                    &weights
                        .keys()
                        .chain(providers)
                        .map(|provider| (provider.clone(), 1))
                        .collect(),
                );
            }
            policy.weights = weights.clone();
            *self = Self {
                initial_shares: policy.shares.clone(),
                start_ms: clock_ms,
                duration_ms: u64::from(update.duration_s) * 1000,
            };
        }
        Ok(self.emit_policy(policy, clock_ms, recorder))
    }

    pub fn advance_shares(&self, clock_ms: u64, recorder: &mut Recorder) {
        self.emit_policy(recorder.timeline.steering().clone(), clock_ms, recorder);
    }

    fn emit_policy(
        &self,
        mut policy: SteeringPolicy,
        clock_ms: u64,
        recorder: &mut Recorder,
    ) -> Outcome {
        policy.shares =
            self.interpolate_shares(compute_shares(&policy.weights), clock_ms - self.start_ms);
        if policy == *recorder.timeline.steering() {
            return Outcome::Unchanged;
        }
        recorder.emit_record(Record::SteeringChanged(policy));
        Outcome::Applied
    }

    fn interpolate_shares(&self, target: Shares, elapsed_ms: u64) -> Shares {
        if elapsed_ms >= self.duration_ms {
            return target;
        }
        let interpolate_share = |provider: &String| {
            let [initial, target] = [&self.initial_shares, &target]
                .map(|shares| u64::from(shares.get(provider).copied().unwrap_or(0)));
            let share = (initial * (self.duration_ms - elapsed_ms) + target * elapsed_ms)
                / self.duration_ms;
            (provider.clone(), share as u32)
        };
        self.initial_shares
            .keys()
            .chain(target.keys())
            .map(interpolate_share)
            .collect()
    }
}

fn validate_weights(weights: &Shares) -> Result<(), Rejection> {
    for provider in weights.keys() {
        validate_name("provider name", provider)?;
    }
    if weights.len() > MAX_PROVIDERS || weights.values().all(|&weight| weight == 0) {
        return Err(Rejection::Invalid(format!(
            "weights must name at most {MAX_PROVIDERS} providers, and at least one weight must be above 0"
        )));
    }
    Ok(())
}

fn compute_shares(weights: &Shares) -> Shares {
    let total_weight: u64 = weights.values().copied().map(u64::from).sum();
    let compute_share =
        |weight: u32| (u64::from(weight) * u64::from(SHARE_TOTAL) / total_weight) as u32;
    weights
        .iter()
        .map(|(provider, &weight)| (provider.clone(), compute_share(weight)))
        .collect()
}
