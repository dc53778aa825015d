//! Three machines and their network, in virtual time.

use std::ops::RangeInclusive;

use livetier_consensus::{Phase, ReplicaId, ReplicaStatus};
use rand::{RngExt, SeedableRng};

use crate::{
    Random,
    checker::{Checker, Violation},
    machine::{Machine, Process},
    network::Network,
};

const SNAPSHOT_LOG_BYTES: u64 = 4000;
const PROGRESS_TIMEOUT_MS: u64 = 20_000;

pub struct Cluster {
    pub machines: [Machine; 3],
    pub network: Network,
    pub checker: Checker,
    pub random: Random,
    pub now_ms: u64,
    pub step_ms: u64,
    /// Added to the time that a snapshot from a peer takes.
    pub transfer_ms: u64,
}

impl Cluster {
    /// Starts three empty replicas. `delay_ms` is the one-way delay.
    pub fn start(seed: u64, sync_ms: RangeInclusive<u64>, delay_ms: RangeInclusive<u64>) -> Self {
        let mut cluster = Self {
            machines: ReplicaId::ALL.map(|id| Machine::new(id, sync_ms.clone())),
            network: Network::new(delay_ms),
            checker: Checker::default(),
            random: Random::seed_from_u64(seed),
            now_ms: 0,
            step_ms: 1,
            transfer_ms: 0,
        };
        cluster.start_processes();
        cluster
    }

    /// Starts replicas with fast disks and links, and lets all of them apply the same entries.
    pub fn start_healthy() -> Self {
        let mut cluster = Self::start(1, 2..=2, 1..=1);
        cluster.run_until_healthy().unwrap();
        cluster.run_for(100).unwrap();
        cluster
    }

    /// The replica must be running.
    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.machines[index]
            .process
            .as_ref()
            .unwrap()
            .replica
            .get_status()
    }

    pub fn start_processes(&mut self) {
        for machine in &mut self.machines {
            machine.start_process(self.now_ms, &mut self.random);
        }
    }

    pub fn find_leader(&self) -> Option<ReplicaId> {
        let mut machines = self.machines.iter();
        Some(
            machines
                .find(|machine| machine.get_phase() == Some(Phase::Leader))?
                .id,
        )
    }

    /// Has a client send a proposal and a read to `id`, if it is running.
    pub fn submit_requests(&mut self, id: ReplicaId) {
        if let Some(process) = &mut self.machines[id.index()].process {
            let payload = self.random.random::<[u8; 8]>().to_vec();
            process.submit_proposal(payload.into(), self.now_ms);
            process.submit_read(&self.checker);
        }
    }

    /// Returns the time in which each of `ids` completes a proposal and a read.
    pub fn measure_requests(&mut self, ids: &[ReplicaId]) -> Result<u64, Violation> {
        let start_ms = self.now_ms;
        ids.iter().for_each(|&id| self.submit_requests(id));
        self.run_until("the requests complete", |cluster| {
            let mut processes = ids
                .iter()
                .flat_map(|id| &cluster.machines[id.index()].process);
            !processes.any(Process::has_pending_requests)
        })?;
        Ok(self.now_ms - start_ms)
    }

    /// Runs until all replicas have recovered and serve requests.
    pub fn run_until_healthy(&mut self) -> Result<(), Violation> {
        self.run_until("all replicas recover", |cluster| {
            cluster.machines.iter().all(is_recovered)
        })?;
        self.measure_requests(&ReplicaId::ALL).map(drop)
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Result<(), Violation> {
        (0..duration_ms.div_ceil(self.step_ms)).try_for_each(|_| self.run_step())
    }

    pub fn run_until(
        &mut self,
        description: &'static str,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline_ms = self.now_ms + PROGRESS_TIMEOUT_MS;
        while !condition(self) {
            if self.now_ms > deadline_ms {
                let processes = self.machines.iter().flat_map(|machine| &machine.process);
                let statuses = processes
                    .map(|process| process.replica.get_status())
                    .collect();
                return Err(Violation::NoProgress(description, statuses));
            }
            self.run_step()?;
        }
        Ok(())
    }

    pub fn run_step(&mut self) -> Result<(), Violation> {
        self.now_ms += self.step_ms;
        ReplicaId::ALL
            .into_iter()
            .try_for_each(|id| self.run_machine(id))
    }

    fn run_machine(&mut self, id: ReplicaId) -> Result<(), Violation> {
        let (machine, now_ms) = (&mut self.machines[id.index()], self.now_ms);
        if machine.is_paused {
            return Ok(());
        }
        let received = std::iter::from_fn(|| self.network.receive_message(id, now_ms));
        let Some(process) = &mut machine.process else {
            received.for_each(drop);
            return Ok(());
        };
        process.advance_time(now_ms);
        received.for_each(|envelope| process.replica.handle_message(envelope));
        process.serve_clients(id, now_ms, &mut self.checker)?;
        for message in process.replica.take_messages() {
            self.network
                .send_message(id, message, now_ms, &mut self.random);
        }
        machine.run_disk(now_ms, &mut self.checker, &mut self.random)?;
        machine.is_damaged = machine.is_damaged && !is_recovered(machine);
        self.start_snapshot(id);
        Ok(())
    }

    fn start_snapshot(&mut self, id: ReplicaId) -> Option<()> {
        let status = self.machines[id.index()]
            .process
            .as_ref()?
            .replica
            .get_status();
        let source = status
            .snapshot_source
            .or((status.uncompacted_bytes > SNAPSHOT_LOG_BYTES).then_some(id))?;
        let snapshot = self.machines[source.index()]
            .process
            .as_ref()?
            .build_snapshot();
        if source == id || status.accepts_snapshot(snapshot.last) {
            let transfer_ms = if source == id { 0 } else { self.transfer_ms };
            let due_ms = self.now_ms + transfer_ms + self.random.random_range(1..60);
            let process = self.machines[id.index()].process.as_mut()?;
            if process.snapshot_write.is_none() {
                process.snapshot_write = Some((due_ms, snapshot));
                process.is_replacing_state = status.is_fenced && source != id;
            }
        }
        Some(())
    }
}

fn is_recovered(machine: &Machine) -> bool {
    matches!(
        machine.get_phase(),
        Some(Phase::Follower | Phase::Candidate | Phase::Leader)
    )
}
