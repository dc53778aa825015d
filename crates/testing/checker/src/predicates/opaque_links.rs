//! P5a on links that no tap decrypts: it limits each shield's bytes instead of its fetches.

use std::collections::BTreeMap;

use livetier_history::Predicate;

use super::{Context, Findings};
use crate::{run::Role, time::convert_to_seconds};

const MAX_BYTES_PER_MEDIA_BYTE: f64 = 1.1;
/// The allowance for one shield's feeds, probes and history pages from all three origins.
const CONTROL_BYTES_PER_S: f64 = 20_000.0;

/// What one shield received from the origins.
pub struct OpaqueLoad<'a> {
    shield: &'a str,
    received_bytes: u64,
    /// The distinct media, once for each lifetime of the shield.
    media_bytes: u64,
}

impl OpaqueLoad<'_> {
    pub fn compute_ratio(&self) -> f64 {
        self.received_bytes as f64 / self.media_bytes.max(1) as f64
    }
}

pub fn list_opaque_loads<'a>(context: &Context<'a>) -> Vec<OpaqueLoad<'a>> {
    let mut received_bytes: BTreeMap<&str, u64> = BTreeMap::new();
    for traffic in &context.evidence.traffic {
        if traffic.is_opaque && context.has_role(&traffic.server, Role::Origin) {
            *received_bytes.entry(&traffic.client).or_default() += traffic.total_bytes;
        }
    }
    let bodies = (context.parts.values()).filter_map(|part| part.part.acknowledged_bodies.first());
    let distinct_bytes: u64 = bodies.map(|body| body.length).sum();
    let create_load = |(shield, received_bytes)| {
        let restarts = (context.availability.list_faults())
            .filter(|fault| fault.fault.kind.ends_process() && fault.targets.contains(shield));
        OpaqueLoad {
            shield,
            received_bytes,
            media_bytes: distinct_bytes * (1 + restarts.count() as u64),
        }
    };
    received_bytes.into_iter().map(create_load).collect()
}

pub fn check_opaque_links(context: &Context, findings: &mut Findings) {
    let control_bytes = CONTROL_BYTES_PER_S * convert_to_seconds(context.span.length_us());
    for load in list_opaque_loads(context) {
        findings.count_checks(Predicate::P5a, 1);
        let max_bytes = load.media_bytes as f64 * MAX_BYTES_PER_MEDIA_BYTE + control_bytes;
        if load.received_bytes as f64 > max_bytes {
            let message = format!(
                "{} received {} bytes from the origins, for {} bytes of media",
                load.shield, load.received_bytes, load.media_bytes
            );
            findings.add_violation(Predicate::P5a, context.span.end_us, message);
        }
    }
}
