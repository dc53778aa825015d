//! Judges the decisions of a shield's real admission queue from outside.

use std::collections::{BTreeMap, BTreeSet};

use livetier_relay::{
    Priority,
    admission::{Admission, Decision, Demand, PermitId},
};

use crate::{checker::Rule, server::FetchId, world::Environment};

const WINDOW: usize = 6;
const MAX_QUEUE_DELAY_MS: u64 = 750;

pub struct JudgedAdmission {
    admission: Admission<FetchId>,
    /// The priority and the deadline of each request without a decision.
    waiting: BTreeMap<FetchId, (Priority, u64)>,
    admitted: BTreeSet<PermitId>,
}

impl JudgedAdmission {
    pub fn new() -> Self {
        Self {
            admission: Admission::new(WINDOW as u64),
            waiting: BTreeMap::new(),
            admitted: BTreeSet::new(),
        }
    }

    pub fn submit_request(&mut self, id: FetchId, priority: Priority, environment: &Environment) {
        let (now, now_ms) = (environment.network.read_clock(), environment.network.now_ms);
        let demand = Demand {
            caller: id.0.client.to_string().into(),
            priority,
            cost: 1,
            deadline: now + std::time::Duration::from_millis(MAX_QUEUE_DELAY_MS),
        };
        self.admission.submit_request(id, demand, now);
        self.waiting
            .insert(id, (priority, now_ms + MAX_QUEUE_DELAY_MS));
    }

    pub fn complete_request(&mut self, permit: PermitId) {
        self.admission.complete_request(permit);
        self.admitted.remove(&permit);
    }

    pub fn poll_decision(
        &mut self,
        Environment {
            checker, network, ..
        }: &mut Environment,
    ) -> Option<(FetchId, Decision)> {
        let result = self.admission.poll_decision(network.read_clock());
        let is_full = self.admitted.len() >= WINDOW;
        let request = result.map(|(id, decision)| (self.waiting.remove(&id).unwrap(), decision));
        let mut waiting = self.waiting.values();
        let (rule, is_kept) = match request {
            Some(((priority, _), Decision::Admit(permit))) => {
                self.admitted.insert(permit);
                (
                    Rule::ShieldAdmitsByPriority,
                    !is_full && waiting.all(|(other, _)| *other >= priority),
                )
            }
            Some(((_, deadline_ms), Decision::Refuse)) => (
                Rule::ShieldShedsOnlyWhenFull,
                is_full || network.now_ms >= deadline_ms,
            ),
            None => (
                Rule::ShieldDecidesInTime,
                waiting.all(|(_, deadline_ms)| is_full && network.now_ms < *deadline_ms),
            ),
        };
        checker.check_rule(rule, is_kept, || {
            format!(
                "{result:?} at {}, with {} waiting",
                network.now_ms,
                self.waiting.len()
            )
        });
        result
    }
}
