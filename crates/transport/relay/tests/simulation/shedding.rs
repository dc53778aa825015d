//! A shield's real admission queue, whose decisions are checked from outside.

use std::collections::{BTreeMap, BTreeSet};

use livetier_relay::Priority;
use livetier_shield::admission::{Admission, PermitId, PermitRequest};

use crate::{checker::Rule, server::FetchId, world::Environment};

const WINDOW: usize = 6;
const MAX_QUEUE_DELAY_MS: u64 = 750;

pub struct CheckedAdmission {
    admission: Admission<FetchId>,
    /// The priority, the deadline and the permit of each request without a decision.
    waiting: BTreeMap<FetchId, (Priority, u64, PermitId)>,
    admitted: BTreeSet<PermitId>,
}

impl CheckedAdmission {
    pub fn new() -> Self {
        Self {
            admission: Admission::new(WINDOW as u64),
            waiting: BTreeMap::new(),
            admitted: BTreeSet::new(),
        }
    }

    pub fn submit_request(&mut self, id: FetchId, priority: Priority, environment: &Environment) {
        let request = PermitRequest {
            caller: id.0.client.to_string().into(),
            priority,
            cost: 1,
            due_at: environment.network.read_clock(),
        };
        let permit = self.admission.submit_request(id, request);
        let deadline_ms = environment.network.now_ms + MAX_QUEUE_DELAY_MS;
        self.waiting.insert(id, (priority, deadline_ms, permit));
    }

    pub fn complete_request(&mut self, permit: PermitId) {
        self.admission.complete_request(permit);
        self.admitted.remove(&permit);
    }

    /// Returns the next request that is admitted, with its permit, or refused.
    pub fn poll_decision(
        &mut self,
        Environment {
            checker, network, ..
        }: &mut Environment,
    ) -> Option<(FetchId, Option<PermitId>)> {
        let is_full = self.admitted.len() >= WINDOW;
        let describe = || format!("is_full={is_full} at {}", network.now_ms);
        if let Some(id) = self.admission.admit_request() {
            let (priority, _, permit) = self.waiting.remove(&id).unwrap();
            let is_first = self.waiting.values().all(|other| other.0 >= priority);
            checker.check_rule(Rule::ShieldAdmitsByPriority, !is_full && is_first, describe);
            self.admitted.insert(permit);
            return Some((id, Some(permit)));
        }
        let is_kept = is_full || self.waiting.is_empty();
        checker.check_rule(Rule::ShieldQueuesOnlyWhenFull, is_kept, describe);
        let mut expired = self
            .waiting
            .extract_if(.., |_, request| network.now_ms >= request.1);
        let (id, (_, _, permit)) = expired.next()?;
        self.admission.complete_request(permit);
        Some((id, None))
    }
}
