//! Random fault schedules: safety during the faults, and liveness after them.

use std::{
    ops::{Range, RangeInclusive},
    panic::catch_unwind,
};

use livetier_consensus::ReplicaId;
use rand::{
    RngExt,
    seq::{IndexedMutRandom, IndexedRandom},
};

use crate::{
    Random,
    checker::Violation,
    cluster::Cluster,
    machine::{Files, Machine},
};

const FAULT_COUNT: usize = 120;
const SYNC_TIMES_MS: [RangeInclusive<u64>; 4] = [1..=5, 1..=5, 5..=60, 100..=400];
const DELAYS_MS: [RangeInclusive<u64>; 4] = [1..=2, 1..=2, 1..=20, 20..=80];

/// An assumption of the protocol that a run breaks on purpose, to show that the checker notices.
#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    RecoveryWithOnePeer,
    ConcurrentDiskLosses,
    IneffectiveFsync,
}

#[derive(Clone, Copy)]
pub enum Fault {
    Crash,
    Restart,
    RestartAll,
    LoseDisk,
    Pause,
    BeginShutdown,
    CutLink,
    CutReplica,
    /// Heals the network, and cuts one replica off in both directions.
    MovePartition,
    FailWrites,
    ChangeSyncTime,
    ChangeNetwork,
    Heal,
}

/// Each run scales these weights at random, so that runs differ in kind as well as in order.
pub const FAULT_WEIGHTS: [(Fault, u32); 12] = [
    (Fault::Crash, 1),
    (Fault::Restart, 3),
    (Fault::RestartAll, 1),
    (Fault::LoseDisk, 5),
    (Fault::Pause, 2),
    (Fault::BeginShutdown, 1),
    (Fault::CutLink, 2),
    (Fault::CutReplica, 2),
    (Fault::MovePartition, 5),
    (Fault::FailWrites, 1),
    (Fault::ChangeSyncTime, 2),
    (Fault::ChangeNetwork, 2),
];

/// Returns the number of entries that were acknowledged while faults were being injected.
fn run_schedule(seed: u64, defect: Option<Defect>) -> Result<u64, Violation> {
    let mut cluster = Cluster::start(seed, 1..=5, 1..=2);
    cluster.step_ms = 5;
    let mut weights = Vec::from(
        FAULT_WEIGHTS.map(|(fault, weight)| (fault, weight * cluster.random.random_range(0..3))),
    );
    weights.push((Fault::Heal, 8));
    let mut has_lost_disk = false;
    for _ in 0..FAULT_COUNT {
        run_clients(&mut cluster, defect)?;
        let (fault, _) = weights
            .choose_weighted(&mut cluster.random, |(_, weight)| *weight)
            .unwrap();
        has_lost_disk |= matches!(fault, Fault::LoseDisk);
        inject_fault(&mut cluster, *fault, defect);
    }
    let acknowledged_count = cluster.checker.get_acknowledged_index();
    check_liveness(&mut cluster)?;
    let mut branches = (cluster.machines.iter())
        .flat_map(|machine| &machine.process)
        .flat_map(|process| &process.branches);
    if !has_lost_disk && branches.any(|branch| branch.cause.has_lost_entries) {
        return Err(Violation::FalseLoss);
    }
    Ok(acknowledged_count)
}

/// Runs for a random time. It often stops early when a replica changes its phase, so that the next
/// fault hits an election or a recovery in progress.
pub fn run_clients(cluster: &mut Cluster, defect: Option<Defect>) -> Result<(), Violation> {
    let get_phases = |cluster: &Cluster| cluster.machines.each_ref().map(Machine::get_phase);
    let max_step_count = *[4, 40, 100].choose(&mut cluster.random).unwrap();
    let mut phases = get_phases(cluster);
    for machine in &mut cluster.machines {
        machine.backups.push(machine.files.clone());
        if let (Some(process), Some(Defect::RecoveryWithOnePeer)) = (&mut machine.process, defect) {
            process.replica.force_recovery(&[]);
        }
    }
    for _ in 0..cluster.random.random_range(0..max_step_count) {
        if let Some(&id) = ReplicaId::ALL.get(cluster.random.random_range(0..6)) {
            cluster.submit_requests(id);
        }
        cluster.run_step()?;
        let previous_phases = std::mem::replace(&mut phases, get_phases(cluster));
        if phases != previous_phases && cluster.random.random_bool(0.15) {
            break;
        }
    }
    Ok(())
}

pub fn inject_fault(cluster: &mut Cluster, fault: Fault, defect: Option<Defect>) {
    let leader = cluster
        .find_leader()
        .filter(|_| cluster.random.random_bool(0.3));
    let Cluster {
        machines,
        network,
        random,
        now_ms,
        ..
    } = cluster;
    let id = leader.unwrap_or(*ReplicaId::ALL.choose(random).unwrap());
    let is_peer_damaged = id
        .peers()
        .iter()
        .any(|peer| machines[peer.index()].is_damaged);
    let machine = &mut machines[id.index()];
    match fault {
        Fault::Crash => stop_machine(machine, random),
        Fault::Restart => restart_machine(machine, *now_ms, random, defect),
        Fault::RestartAll => machines
            .iter_mut()
            .for_each(|machine| restart_machine(machine, *now_ms, random, defect)),
        Fault::LoseDisk if is_peer_damaged && defect != Some(Defect::ConcurrentDiskLosses) => {}
        Fault::LoseDisk => {
            stop_machine(machine, random);
            damage_disk(machine, random);
            machine.start_process(*now_ms, random);
        }
        Fault::Pause => machine.is_paused = machine.process.is_some(),
        Fault::BeginShutdown => machine
            .process
            .iter_mut()
            .for_each(|process| process.begin_shutdown()),
        Fault::CutLink => {
            network.is_cut[id.index()][id.peers().choose(random).unwrap().index()] = true
        }
        Fault::CutReplica => network.cut_replica(id, random.random(), random.random()),
        Fault::MovePartition => {
            network.is_cut = Default::default();
            network.cut_replica(id, true, true);
        }
        Fault::FailWrites => machine.is_disk_failing = true,
        Fault::ChangeSyncTime => machine.sync_ms = SYNC_TIMES_MS.choose(random).unwrap().clone(),
        Fault::ChangeNetwork => {
            network.delay_ms = DELAYS_MS.choose(random).unwrap().clone();
            network.fault_probability = *[0.0, 0.02, 0.25].choose(random).unwrap();
        }
        Fault::Heal => heal_faults(cluster),
    }
}

pub fn stop_machine(machine: &mut Machine, random: &mut Random) {
    match random.random() {
        true => machine.cut_power(random),
        false => machine.kill_process(random),
    }
}

fn restart_machine(
    machine: &mut Machine,
    now_ms: u64,
    random: &mut Random,
    defect: Option<Defect>,
) {
    stop_machine(machine, random);
    if defect == Some(Defect::IneffectiveFsync) {
        machine.files = machine.backups.last().unwrap().clone();
    }
    machine.start_process(now_ms, random);
}

fn damage_disk(machine: &mut Machine, random: &mut Random) {
    let max_age = *[1, 4, usize::MAX].choose(random).unwrap();
    let backups = &machine.backups[machine.backups.len().saturating_sub(max_age)..];
    let (files, backup) = (&mut machine.files, backups.choose(random).unwrap().clone());
    match random.random_range(0..8) {
        0 | 1 => *files = Files::default(),
        // The replica returns to a machine on which it ran earlier.
        3 if !machine.previous_hosts.is_empty() => {
            let index = random.random_range(0..machine.previous_hosts.len());
            (*files, machine.disk_position) = machine.previous_hosts.remove(index);
        }
        2 | 3 => *files = backup,
        4 => files.log = backup.log,
        5 => files.snapshot = backup.snapshot,
        6 => corrupt_byte(&mut files.log, random),
        _ => corrupt_byte(&mut files.snapshot, random),
    }
    machine.is_damaged = true;
}

fn corrupt_byte(bytes: &mut [u8], random: &mut Random) {
    if let Some(byte) = bytes.choose_mut(random) {
        *byte ^= random.random_range(1..=u8::MAX);
    }
}

/// Ends every fault except slow disks, slow links and message loss.
pub fn heal_faults(cluster: &mut Cluster) {
    cluster.network.is_cut = Default::default();
    for machine in &mut cluster.machines {
        (machine.is_paused, machine.is_disk_failing) = (false, false);
        if machine
            .process
            .as_ref()
            .is_some_and(|process| process.is_stopping)
        {
            machine.cut_power(&mut cluster.random);
        }
    }
    cluster.start_processes();
}

/// The cluster must recover by itself, and then survive the loss of any replica together with
/// restarts of the other two processes, at any point of their writes and elections.
fn check_liveness(cluster: &mut Cluster) -> Result<(), Violation> {
    heal_faults(cluster);
    cluster.network.fault_probability = 0.0;
    cluster.run_until_healthy()?;
    let lost = *ReplicaId::ALL.choose(&mut cluster.random).unwrap();
    cluster.machines[lost.index()].cut_power(&mut cluster.random);
    cluster.measure_requests(&lost.peers())?;
    for _ in 0..4 {
        let id = *lost.peers().choose(&mut cluster.random).unwrap();
        run_clients(cluster, None)?;
        cluster.machines[id.index()].kill_process(&mut cluster.random);
        cluster.machines[id.index()].start_process(cluster.now_ms, &mut cluster.random);
    }
    cluster.measure_requests(&lost.peers()).map(drop)
}

fn catch_violation(seed: u64, defect: Option<Defect>) -> Result<u64, Violation> {
    catch_unwind(|| run_schedule(seed, defect)).unwrap_or(Err(Violation::Panic))
}

fn assert_schedules_pass(seeds: Range<u64>) {
    let run_seed = |seed| {
        catch_violation(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"))
    };
    let mean_count = seeds.clone().map(run_seed).sum::<u64>() / (seeds.end - seeds.start);
    println!("seeds {seeds:?}: {mean_count} entries per schedule were acknowledged under faults");
    assert!(
        mean_count >= 50,
        "the schedules commit too little to test anything"
    );
}

fn assert_defect_is_detected(defect: Defect) {
    let is_detected = |seed| {
        matches!(
            catch_violation(seed, Some(defect)),
            Err(Violation::Divergence { .. })
        )
    };
    assert!((0..1000).any(is_detected));
}

/// `LIVETIER_SIMULATION_SEEDS=START..END` selects other seeds.
pub fn read_seeds(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("LIVETIER_SIMULATION_SEEDS") else {
        return default_seeds;
    };
    let (start, end) = seeds
        .split_once("..")
        .expect("the seeds have the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn seeded_fault_schedules_lose_nothing_and_recover() {
    assert_schedules_pass(read_seeds(0..2000));
}

#[test]
fn schedule_depends_only_on_its_seed() {
    assert_eq!(run_schedule(7, None), run_schedule(7, None));
    assert_ne!(run_schedule(7, None), run_schedule(8, None));
}

#[test]
fn checker_detects_recovery_with_one_peer() {
    assert_defect_is_detected(Defect::RecoveryWithOnePeer);
}

#[test]
fn checker_detects_concurrent_disk_losses() {
    assert_defect_is_detected(Defect::ConcurrentDiskLosses);
}

#[test]
fn checker_detects_ineffective_fsync() {
    assert_defect_is_detected(Defect::IneffectiveFsync);
}
