//! One simulated machine: a disk of real encoded bytes, and the process that drives a replica.

use std::{
    collections::{HashSet, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

use bytes::Bytes;
use livetier_consensus::{
    Branch, DiskPosition, LogId, LogWrite, Phase, Replica, ReplicaId, Snapshot,
};
use rand::RngExt;

use crate::{
    Random,
    checker::{Checker, Violation, apply_entry},
};

#[derive(Clone, Default)]
pub struct Files {
    pub log: Vec<u8>,
    pub snapshot: Vec<u8>,
    pub commit: LogId,
    pub cluster: Option<u64>,
}

pub struct Machine {
    pub id: ReplicaId,
    /// What has been synced.
    pub files: Files,
    /// Outlives a process, but not a power cut.
    pub disk_position: Option<DiskPosition>,
    /// The disk and the memory of each machine from which the replica has moved away.
    pub previous_hosts: Vec<(Files, Option<DiskPosition>)>,
    /// Earlier contents of `files`.
    pub backups: Vec<Files>,
    pub sync_ms: RangeInclusive<u64>,
    pub is_disk_failing: bool,
    /// The disk is new or has lost data, and no recovery has ended since.
    pub is_damaged: bool,
    pub is_paused: bool,
    pub process: Option<Process>,
}

pub struct Process {
    pub replica: Replica,
    process_id: u64,
    state: u64,
    pub branches: Vec<Branch>,
    last_run_ms: u64,
    /// Each with the time at which it is synced.
    write: Option<(u64, LogWrite)>,
    pub snapshot_write: Option<(u64, Snapshot)>,
    /// `snapshot_write` began while the replica was fenced.
    pub is_replacing_state: bool,
    /// Each read with the index that it must see.
    reads: VecDeque<(u64, u64)>,
    /// A client's unacknowledged payload, and when it was last sent.
    pub proposal: Option<(Bytes, u64)>,
    leader: Option<ReplicaId>,
    pub is_stopping: bool,
}

impl Machine {
    pub fn new(id: ReplicaId, sync_ms: RangeInclusive<u64>) -> Self {
        Self {
            id,
            files: Files::default(),
            disk_position: None,
            previous_hosts: Vec::new(),
            backups: vec![Files::default()],
            sync_ms,
            is_disk_failing: false,
            is_damaged: true,
            is_paused: false,
            process: None,
        }
    }

    /// Starts the process unless it is running.
    pub fn start_process(&mut self, now_ms: u64, random: &mut Random) {
        self.process.get_or_insert_with(|| {
            let snapshot = Snapshot::decode(&self.files.snapshot).unwrap_or_default();
            let process_id = random.random();
            let mut replica = Replica::new(
                self.id,
                process_id,
                &self.files.log,
                snapshot.last,
                &snapshot.branches,
            );
            // Clocks are wrong by any amount.
            replica.set_start_time(random.random());
            replica.restore_commit(self.files.commit);
            replica.set_cluster(self.files.cluster);
            if let Some(position) = self.disk_position {
                replica.prove_disk(position);
            }
            Process {
                replica,
                process_id,
                state: decode_state(&snapshot),
                branches: snapshot.branches,
                last_run_ms: now_ms,
                write: None,
                snapshot_write: None,
                is_replacing_state: false,
                reads: VecDeque::new(),
                proposal: None,
                leader: None,
                is_stopping: false,
            }
        });
    }

    pub fn cut_power(&mut self, random: &mut Random) {
        self.kill_process(random);
        // To the replica, a move to another machine with a copy of its disk looks the same.
        self.previous_hosts
            .push((self.files.clone(), self.disk_position.take()));
    }

    /// Each unsynced write is lost, torn or kept.
    pub fn kill_process(&mut self, random: &mut Random) {
        self.is_paused = false;
        let Some(process) = self.process.take() else {
            return;
        };
        if let Some((_, write)) = process.write {
            self.files.apply_unsynced_write(write, random);
        }
        if let Some((_, snapshot)) = process.snapshot_write.filter(|_| random.random()) {
            self.files.snapshot = snapshot.encode();
        }
    }

    pub fn get_phase(&self) -> Option<Phase> {
        Some(self.process.as_ref()?.replica.get_status().phase)
    }

    /// Finishes the disk writes that are due, and starts the next.
    pub fn run_disk(
        &mut self,
        now_ms: u64,
        checker: &mut Checker,
        random: &mut Random,
    ) -> Result<(), Violation> {
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        if let Some((_, write)) = process.write.take_if(|(due_ms, _)| *due_ms <= now_ms) {
            if self.is_disk_failing {
                self.files.apply_unsynced_write(write, random);
            } else {
                self.files.apply_write(write);
            }
            process.replica.finish_write(!self.is_disk_failing);
        }
        if let Some((_, snapshot)) = process
            .snapshot_write
            .take_if(|(due_ms, _)| *due_ms <= now_ms)
        {
            self.files.snapshot = snapshot.encode();
            let is_fenced = process.is_replacing_state;
            if is_fenced {
                process
                    .replica
                    .replace_state(snapshot.last, &snapshot.branches);
            }
            if is_fenced
                || process.replica.adopt_snapshot(
                    snapshot.last,
                    &snapshot.branches,
                    random.random_range(0..2000),
                )
            {
                process.state = decode_state(&snapshot);
                process.branches = snapshot.branches;
                checker.check_state(snapshot.last.index, process.state)?;
            }
        }
        self.files.commit = process.replica.get_status().applied;
        self.disk_position = process.replica.get_disk_position();
        if let Some(write) = process.replica.take_write() {
            process.write = Some((now_ms + random.random_range(self.sync_ms.clone()), write));
        }
        Ok(())
    }
}

impl Process {
    pub fn advance_time(&mut self, now_ms: u64) {
        self.replica
            .advance_time(Duration::from_millis(now_ms - self.last_run_ms));
        self.last_run_ms = now_ms;
    }

    pub fn begin_shutdown(&mut self) {
        self.is_stopping = true;
        self.replica.begin_shutdown();
    }

    pub fn submit_proposal(&mut self, payload: Bytes, now_ms: u64) {
        self.replica.propose_entry(payload.clone());
        self.proposal = Some((payload, now_ms));
    }

    pub fn submit_read(&mut self, checker: &Checker) {
        self.reads.push_back((
            self.replica.request_read(),
            checker.get_acknowledged_index(),
        ));
    }

    pub fn has_pending_requests(&self) -> bool {
        self.proposal.is_some() || !self.reads.is_empty()
    }

    pub fn build_snapshot(&self) -> Snapshot {
        Snapshot {
            pages: Vec::new(),
            last: self.replica.get_status().applied,
            state: self.state.to_le_bytes().to_vec().into(),
            branches: self.branches.clone(),
        }
    }

    /// Applies committed entries, answers reads, and repeats the proposal as an origin does.
    pub fn serve_clients(
        &mut self,
        id: ReplicaId,
        now_ms: u64,
        checker: &mut Checker,
    ) -> Result<(), Violation> {
        while let Some((entry_id, entry)) = self.replica.take_committed() {
            let previous = self.state;
            self.state = apply_entry(previous, entry_id, &entry);
            self.branches.extend(entry.branch.as_deref());
            checker.record_entry(entry_id.index, &entry, previous, self.state);
            if entry_id.term >> 32 == self.replica.get_status().term >> 32 {
                let branch = self
                    .branches
                    .last()
                    .expect("the first entry begins a branch");
                checker.check_position(branch, entry_id.index, self.state)?;
            }
            checker.check_state(entry_id.index, self.state)?;
            self.proposal
                .take_if(|(proposed, _)| *proposed == entry.payload);
        }
        let (status, completed_id) = (
            self.replica.get_status(),
            self.replica.poll_completed_read(),
        );
        while let Some((_, required_index)) = self.reads.pop_front_if(|(id, _)| *id <= completed_id)
        {
            if status.applied.index < required_index || checker.is_lost(self.state) {
                return Err(Violation::StaleRead {
                    applied_index: status.applied.index,
                    required_index,
                });
            }
        }
        if status.leader == Some(id) {
            checker.check_leader(status.term, id, self.process_id)?;
        }
        let is_new_leader = std::mem::replace(&mut self.leader, status.leader) != status.leader;
        let timeout_ms = status.proposal_timeout.as_millis() as u64;
        if let Some((payload, _)) = self
            .proposal
            .take_if(|(_, sent_ms)| is_new_leader || *sent_ms + timeout_ms <= now_ms)
        {
            self.submit_proposal(payload, now_ms);
        }
        Ok(())
    }
}

impl Files {
    /// Returns the state after each entry that the files hold, committed or not.
    pub fn list_states(&self, checker: &Checker) -> HashSet<u64> {
        let snapshot = Snapshot::decode(&self.snapshot).unwrap_or_default();
        let replica = Replica::new(
            ReplicaId::First,
            0,
            &self.log,
            snapshot.last,
            &snapshot.branches,
        );
        let mut state = decode_state(&snapshot);
        let mut states = HashSet::from_iter(checker.iter_ancestors(state));
        for (index, entry) in (snapshot.last.index + 1..).zip(replica.iter_unapplied()) {
            let term = entry.term;
            state = apply_entry(state, LogId { term, index }, entry);
            states.insert(state);
        }
        states
    }

    fn apply_write(&mut self, write: LogWrite) {
        match write {
            LogWrite::Append(bytes) => self.log.extend(bytes),
            LogWrite::Replace(bytes) => self.log = bytes,
        }
    }

    fn apply_unsynced_write(&mut self, mut write: LogWrite, random: &mut Random) {
        if let LogWrite::Append(bytes) = &mut write {
            let boundary = random.random_range(0..=bytes.len());
            match random.random_range(0..3) {
                0 => bytes.truncate(boundary),
                1 => bytes[..boundary].fill(0),
                _ => {}
            }
        }
        if random.random() {
            self.apply_write(write);
        }
    }
}

fn decode_state(snapshot: &Snapshot) -> u64 {
    snapshot
        .state
        .first_chunk()
        .copied()
        .map_or(0, u64::from_le_bytes)
}
