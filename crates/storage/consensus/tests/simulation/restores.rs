//! Random schedules in which any number of disks are restored or emptied at once, clocks are wrong,
//! and an operator forces recoveries.
//!
//! Acknowledged entries are then lost, so two weaker properties are checked. A branch and an index
//! name one entry for all time. And an acknowledged entry stays on some disk, unless a fault removes
//! its last copy or the operator gives it up.

use std::{collections::HashSet, panic::catch_unwind};

use livetier_consensus::{PeerConflict, Phase, ReplicaId};
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    checker::Violation,
    cluster::Cluster,
    machine::Files,
    schedule::{
        FAULT_WEIGHTS, Fault, heal_faults, inject_fault, read_seeds, run_clients, stop_machine,
    },
};

const FAULT_COUNT: usize = 80;
/// Longer than the delay of a message, and than the permission to force a recovery.
const SETTLING_TIME_MS: u64 = 3000;

#[derive(Clone, Copy)]
enum Event {
    Fault(Fault),
    RestoreDisks,
    RecoverWithoutOne,
    /// The operator does what the status asks for.
    ResolveOutage,
}

/// What a schedule has exercised.
#[derive(Default)]
struct Coverage {
    branch_count: usize,
    discard_count: usize,
}

fn run_schedule(seed: u64) -> Result<Coverage, Violation> {
    let mut cluster = Cluster::start(seed, 1..=5, 1..=2);
    (cluster.step_ms, cluster.checker.allows_histories) = (5, true);
    let faults = (FAULT_WEIGHTS.into_iter())
        .filter(|(fault, _)| !matches!(fault, Fault::LoseDisk))
        .map(|(fault, weight)| (Event::Fault(fault), weight));
    let mut weights: Vec<_> = faults
        .chain([(Event::RecoverWithoutOne, 3), (Event::ResolveOutage, 2)])
        .map(|(event, weight)| (event, weight * cluster.random.random_range(0..3)))
        .collect();
    weights.extend([(Event::Fault(Fault::Heal), 12), (Event::RestoreDisks, 6)]);
    let mut coverage = Coverage::default();
    for _ in 0..FAULT_COUNT {
        run_clients(&mut cluster, None)?;
        check_stored_entries(&cluster)?;
        let chosen = weights.choose_weighted(&mut cluster.random, |(_, weight)| *weight);
        match chosen.unwrap().0 {
            Event::Fault(fault) => inject_fault(&mut cluster, fault, None),
            Event::RestoreDisks => restore_disks(&mut cluster),
            Event::RecoverWithoutOne => recover_without_one(&mut cluster)?,
            Event::ResolveOutage => resolve_outage(&mut cluster, &mut coverage)?,
        }
    }
    // A majority can be lost beside the history that the operator keeps.
    for _ in 0..2 {
        resolve_outage(&mut cluster, &mut coverage)?;
    }
    cluster.run_until_healthy()?;
    check_stored_entries(&cluster)?;
    coverage.branch_count = cluster.machines[0].process.as_ref().unwrap().branches.len();
    Ok(coverage)
}

fn list_stored_states(cluster: &Cluster, ids: &[ReplicaId]) -> HashSet<u64> {
    ids.iter()
        .flat_map(|id| (cluster.machines[id.index()].files).list_states(&cluster.checker))
        .collect()
}

fn check_stored_entries(cluster: &Cluster) -> Result<(), Violation> {
    let stored = list_stored_states(cluster, &ReplicaId::ALL);
    cluster.checker.check_protected_states(&stored)
}

/// Accepts the loss of every entry that none of `ids` has.
fn retain_entries_of(cluster: &mut Cluster, ids: &[ReplicaId]) {
    let stored = list_stored_states(cluster, ids);
    (cluster.checker.protected_states).retain(|state| stored.contains(state));
}

/// Gives one to three replicas empty disks, or backups from one instant or from several.
fn restore_disks(cluster: &mut Cluster) {
    let count = cluster.random.random_range(1..=3);
    let restored = Vec::from_iter(ReplicaId::ALL.sample(&mut cluster.random, count).copied());
    let others = Vec::from_iter(
        ReplicaId::ALL
            .into_iter()
            .filter(|id| !restored.contains(id)),
    );
    retain_entries_of(cluster, &others);
    let backup_count = cluster.machines[0].backups.len();
    let max_age = *[3, 10, backup_count].choose(&mut cluster.random).unwrap();
    let backup_indices = backup_count.saturating_sub(max_age)..backup_count;
    let mut backup_index = cluster.random.random_range(backup_indices.clone());
    for id in restored {
        let (machine, random) = (&mut cluster.machines[id.index()], &mut cluster.random);
        stop_machine(machine, random);
        if random.random_bool(0.3) {
            backup_index = random.random_range(backup_indices.clone());
        }
        machine.files = match random.random_bool(0.15) {
            true => Files::default(),
            false => machine.backups[backup_index].clone(),
        };
        machine.start_process(cluster.now_ms, random);
    }
}

/// Forces a recovery while one replica is cut off, and often interrupts it.
fn recover_without_one(cluster: &mut Cluster) -> Result<(), Violation> {
    let absent = *ReplicaId::ALL.choose(&mut cluster.random).unwrap();
    heal_faults(cluster);
    cluster.network.cut_replica(absent, true, true);
    let rebooted = *absent.peers().choose(&mut cluster.random).unwrap();
    cluster.machines[rebooted.index()].cut_power(&mut cluster.random);
    cluster.start_processes();
    cluster.run_for(SETTLING_TIME_MS)?;
    check_stored_entries(cluster)?;
    retain_entries_of(cluster, &absent.peers());
    force_recoveries(cluster, &absent.peers());
    run_clients(cluster, None)?;
    // The restarts end the permission, which would otherwise leave out another replica.
    for id in absent.peers() {
        stop_machine(&mut cluster.machines[id.index()], &mut cluster.random);
    }
    cluster.start_processes();
    Ok(())
}

fn force_recoveries(cluster: &mut Cluster, ids: &[ReplicaId]) {
    for id in ids {
        let process = cluster.machines[id.index()].process.as_mut().unwrap();
        process.replica.force_recovery(&[]);
    }
}

fn resolve_outage(cluster: &mut Cluster, coverage: &mut Coverage) -> Result<(), Violation> {
    heal_faults(cluster);
    cluster.network.fault_probability = 0.0;
    cluster.run_for(SETTLING_TIME_MS)?;
    check_stored_entries(cluster)?;
    let statuses = [0, 1, 2].map(|index| cluster.get_status(index));
    let has_diverged =
        |id: &ReplicaId| (statuses[id.index()].conflicts).contains(&Some(PeerConflict::Diverged));
    if ReplicaId::ALL.iter().any(has_diverged) {
        let mut ids = ReplicaId::ALL;
        ids.shuffle(&mut cluster.random);
        // The command refuses to keep a replica from which none has diverged.
        let mut remaining = Vec::from(ids);
        for kept in ids {
            remaining.retain(|id| {
                let process = cluster.machines[id.index()].process.as_mut().unwrap();
                !process.replica.discard_history(kept)
            });
            if remaining.len() < ids.len() {
                break;
            }
        }
        coverage.discard_count += ids.len() - remaining.len();
        cluster.run_for(SETTLING_TIME_MS)?;
        retain_entries_of(cluster, &remaining);
    } else if statuses
        .iter()
        .all(|status| status.phase != Phase::AwaitingPeers && status.is_reachable == [true; 3])
    {
        force_recoveries(cluster, &ReplicaId::ALL);
        cluster.run_for(SETTLING_TIME_MS)?;
    }
    Ok(())
}

#[test]
fn seeded_restores_reuse_no_position_and_overwrite_no_entry() {
    let (seeds, mut total) = (read_seeds(0..200), Coverage::default());
    for seed in seeds.clone() {
        let coverage = catch_unwind(|| run_schedule(seed))
            .unwrap_or(Err(Violation::Panic))
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        total.branch_count += coverage.branch_count;
        total.discard_count += coverage.discard_count;
    }
    println!(
        "seeds {seeds:?}: {} branches, {} discarded histories",
        total.branch_count, total.discard_count
    );
    assert!(
        total.discard_count > 0 || seeds.count() < 100,
        "no history has diverged"
    );
}
