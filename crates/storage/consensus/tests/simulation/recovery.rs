//! Scripted losses that are beyond automatic recovery.

use livetier_consensus::{Branch, Phase, ReplicaId};
use rand::RngExt;

use crate::{checker::Violation, cluster::Cluster, machine::Files};

pub fn restart_replica(cluster: &mut Cluster, index: usize, is_wiped: bool) {
    let machine = &mut cluster.machines[index];
    machine.cut_power(&mut cluster.random);
    if is_wiped {
        machine.files = Files::default();
    }
    machine.start_process(cluster.now_ms, &mut cluster.random);
}

pub fn force_recovery(cluster: &mut Cluster, index: usize) {
    cluster.machines[index]
        .process
        .as_mut()
        .unwrap()
        .replica
        .force_recovery(&[]);
}

pub fn assert_phase_persists(cluster: &mut Cluster, index: usize, expected: Phase) {
    cluster.run_for(3000).unwrap();
    assert_eq!(cluster.machines[index].get_phase(), Some(expected));
}

#[test]
fn reboot_while_a_peer_is_lost_waits_for_the_operator() {
    let mut cluster = Cluster::start_healthy();
    cluster.machines[2].cut_power(&mut cluster.random);
    restart_replica(&mut cluster, 0, false);
    assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
    force_recovery(&mut cluster, 0);
    cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
}

#[test]
fn two_empty_replicas_wait_for_the_operator_and_then_copy_the_survivor() {
    let mut cluster = Cluster::start_healthy();
    (0..2).for_each(|index| restart_replica(&mut cluster, index, true));
    (0..2).for_each(|index| assert_phase_persists(&mut cluster, index, Phase::MajorityLost));
    force_recovery(&mut cluster, 0);
    cluster.run_until_healthy().unwrap();
}

#[test]
fn two_empty_replicas_form_no_cluster_even_by_force() {
    let mut cluster = Cluster::start_healthy();
    cluster.network.cut_replica(ReplicaId::Third, true, true);
    for index in 0..2 {
        restart_replica(&mut cluster, index, true);
        force_recovery(&mut cluster, index);
    }
    (0..2).for_each(|index| assert_phase_persists(&mut cluster, index, Phase::AwaitingPeers));
}

#[test]
fn old_or_empty_disk_does_not_vote_after_a_process_restart() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::start_healthy();
        cluster.machines[2].cut_power(&mut cluster.random);
        cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
        let backup = cluster.machines[0].files.clone();
        cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
        let machine = &mut cluster.machines[0];
        machine.kill_process(&mut cluster.random);
        machine.files = if is_wiped { Files::default() } else { backup };
        machine.start_process(cluster.now_ms, &mut cluster.random);
        assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
    }
}

#[test]
fn waiting_replica_applies_what_it_had_committed() {
    let mut cluster = Cluster::start_healthy();
    (0..3).for_each(|index| cluster.machines[index].cut_power(&mut cluster.random));
    restart_replica(&mut cluster, 0, false);
    assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
    let snapshot = cluster.machines[0]
        .process
        .as_ref()
        .unwrap()
        .build_snapshot();
    assert_eq!(
        snapshot.last.index,
        cluster.checker.get_acknowledged_index()
    );
}

#[test]
fn rebooted_replica_is_outdated_until_it_has_the_commits_of_a_peer() {
    for is_disk_old in [false, true] {
        let mut cluster = Cluster::start_healthy();
        let backup = cluster.machines[0].files.clone();
        cluster.machines[2].cut_power(&mut cluster.random);
        cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
        cluster.run_for(100).unwrap();
        cluster.network.cut_replica(ReplicaId::First, true, true);
        cluster.machines[0].cut_power(&mut cluster.random);
        match is_disk_old {
            true => cluster.machines[0].files = backup,
            false => cluster.machines[0].files.commit = backup.commit,
        }
        restart_replica(&mut cluster, 0, false);
        assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
        assert!(cluster.get_status(0).may_be_outdated);
        cluster.network.is_cut = Default::default();
        assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
        let [rebooted, running] = [0, 1].map(|index| cluster.get_status(index));
        assert_eq!(rebooted.may_be_outdated, is_disk_old);
        assert_eq!(rebooted.applied == running.applied, !is_disk_old);
    }
}

/// Commits between 1 and about 200 entries, so that the logs are compacted in some runs.
fn commit_entries(cluster: &mut Cluster, ids: &[ReplicaId]) -> Result<(), Violation> {
    let max_count = [1, 4, 100][cluster.random.random_range(0..3)];
    (0..cluster.random.random_range(1..=max_count))
        .try_for_each(|_| cluster.measure_requests(ids).map(drop))
}

/// `stale` misses entries and terms. Then one peer is wiped, the other is left out of a forced
/// recovery, and returns with its disk.
fn run_forced_recovery(cluster: &mut Cluster, stale: ReplicaId) -> Result<(), Violation> {
    let [wiped, absent] = stale.peers();
    cluster.run_for(100)?;
    let retained_index = cluster.checker.get_acknowledged_index();
    cluster.network.cut_replica(stale, true, true);
    for _ in 0..cluster.random.random_range(0..4) {
        commit_entries(cluster, &stale.peers())?;
        let machine = &mut cluster.machines[cluster.random.random_range(0..3)];
        machine.kill_process(&mut cluster.random);
        machine.start_process(cluster.now_ms, &mut cluster.random);
    }
    // Messages on a detour would otherwise still reach `stale`.
    cluster.machines[wiped.index()].cut_power(&mut cluster.random);
    cluster.network.cut_replica(absent, true, true);
    cluster.run_for(10)?;
    cluster.network.is_cut = Default::default();
    cluster.network.cut_replica(absent, true, true);
    match cluster.random.random_range(0..3) {
        0 => cluster.machines[absent.index()].cut_power(&mut cluster.random),
        1 => cluster.machines[absent.index()].kill_process(&mut cluster.random),
        _ => {}
    }
    restart_replica(cluster, wiped.index(), true);
    cluster.run_for(50)?;
    cluster.checker.forget_entries_after(retained_index);
    // `livetier recover` forces every origin that waits.
    for id in absent.peers() {
        force_recovery(cluster, id.index());
    }
    commit_entries(cluster, &absent.peers())?;

    cluster.network.is_cut = Default::default();
    cluster.start_processes();
    cluster.submit_requests(absent);
    for id in absent.peers() {
        let duration_ms = cluster.random.random_range(0..200);
        cluster.run_for(duration_ms)?;
        restart_replica(cluster, id.index(), false);
    }
    cluster.run_until_healthy()
}

#[test]
fn replica_that_a_forced_recovery_left_out_is_fenced_and_rejoins() {
    for seed in 0..200 {
        let mut cluster = Cluster::start(seed, 1..=5, 1..=2);
        cluster.run_until_healthy().unwrap();
        for _ in 0..2 {
            let stale = ReplicaId::ALL[cluster.random.random_range(0..3)];
            assert_eq!(
                run_forced_recovery(&mut cluster, stale),
                Ok(()),
                "seed {seed}"
            );
        }
    }
}

/// Returns the branches that the first replica has applied, without the one that began the cluster.
pub fn list_later_branches(cluster: &Cluster) -> &[Branch] {
    &cluster.machines[0].process.as_ref().unwrap().branches[1..]
}

/// Whether the state machine of the first replica has been told of a loss.
pub fn has_reported_loss(cluster: &Cluster) -> bool {
    (list_later_branches(cluster).iter()).any(|branch| branch.cause.has_lost_entries)
}

fn has_forced_branch(cluster: &Cluster) -> bool {
    (list_later_branches(cluster).iter()).any(|branch| branch.cause.is_forced)
}

/// Returns the present files, and then commits further entries on `ids`.
pub fn create_outdated_backups(cluster: &mut Cluster, ids: &[ReplicaId]) -> [Files; 3] {
    let backups = cluster
        .machines
        .each_ref()
        .map(|machine| machine.files.clone());
    let retained_index = cluster.checker.get_acknowledged_index();
    cluster.measure_requests(ids).unwrap();
    cluster.run_for(100).unwrap();
    cluster.checker.forget_entries_after(retained_index);
    backups
}

fn restore_all_disks(cluster: &mut Cluster, backups: [Files; 3]) {
    for (machine, backup) in cluster.machines.iter_mut().zip(backups) {
        machine.kill_process(&mut cluster.random);
        machine.files = backup;
    }
    cluster.start_processes();
}

#[test]
fn forced_recovery_with_a_copy_of_the_survivor_begins_a_branch() {
    for restarts_survivor in [false, true] {
        let mut cluster = Cluster::start_healthy();
        cluster.machines[2].cut_power(&mut cluster.random);
        cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
        cluster.machines[0].cut_power(&mut cluster.random);
        cluster.machines[0].files = cluster.machines[1].files.clone();
        restart_replica(&mut cluster, 0, false);
        if restarts_survivor {
            cluster.machines[1].kill_process(&mut cluster.random);
            cluster.machines[1].start_process(cluster.now_ms, &mut cluster.random);
        }
        (0..2).for_each(|index| force_recovery(&mut cluster, index));
        cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
        assert!(has_forced_branch(&cluster) && !has_reported_loss(&cluster));
        assert!((0..2).all(|index| cluster.get_status(index).is_excluded[2]));
        cluster.start_processes();
        cluster.run_until_healthy().unwrap();
        assert!((0..2).all(|index| !cluster.get_status(index).is_excluded[2]));
    }
}

#[test]
fn forced_recovery_of_an_old_disk_and_a_lagging_one_begins_a_branch() {
    let mut cluster = Cluster::start_healthy();
    cluster.network.cut_replica(ReplicaId::Second, true, true);
    cluster
        .measure_requests(&ReplicaId::Second.peers())
        .unwrap();
    let [backup, ..] = create_outdated_backups(&mut cluster, &ReplicaId::Second.peers());
    for index in [0, 2] {
        cluster.machines[index].cut_power(&mut cluster.random);
    }
    cluster.machines[0].files = backup;
    cluster.network.is_cut = Default::default();
    restart_replica(&mut cluster, 0, false);
    force_recovery(&mut cluster, 0);
    cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
    assert!(has_forced_branch(&cluster));
}

#[test]
fn crash_at_any_time_after_a_forced_recovery_does_not_hide_it() {
    for crash_delay_ms in 0..200 {
        let mut cluster = Cluster::start_healthy();
        (0..2).for_each(|index| restart_replica(&mut cluster, index, true));
        cluster.run_for(300).unwrap();
        (0..2).for_each(|index| force_recovery(&mut cluster, index));
        cluster.run_for(crash_delay_ms).unwrap();
        (0..2).for_each(|index| restart_replica(&mut cluster, index, false));
        cluster.run_for(300).unwrap();
        if cluster.get_status(0).phase == Phase::MajorityLost {
            force_recovery(&mut cluster, 0);
        }
        cluster.run_until_healthy().unwrap();
        assert!(has_forced_branch(&cluster), "{crash_delay_ms} ms");
    }
}

#[test]
fn two_old_disks_beside_an_empty_one_wait_for_the_operator() {
    let mut cluster = Cluster::start_healthy();
    let mut backups = create_outdated_backups(&mut cluster, &ReplicaId::ALL);
    backups[2] = Files::default();
    // The second start must find the positions that the first one found.
    for _ in 0..2 {
        restore_all_disks(&mut cluster, backups.clone());
        (0..3).for_each(|index| assert_phase_persists(&mut cluster, index, Phase::MajorityLost));
        assert!(!cluster.get_status(0).are_all_disks_old);
    }
    force_recovery(&mut cluster, 0);
    cluster.run_until_healthy().unwrap();
    assert!(has_reported_loss(&cluster));
}

#[test]
fn second_loss_before_a_replica_has_caught_up_waits_for_the_operator() {
    let mut cluster = Cluster::start_healthy();
    cluster.network.cut_replica(ReplicaId::Third, true, true);
    let [backup, ..] = create_outdated_backups(&mut cluster, &ReplicaId::Third.peers());
    cluster.machines[0].kill_process(&mut cluster.random);
    cluster.machines[0].files = backup;
    // Without a leader, neither of the others gets the entries that only the second has.
    cluster.machines[1]
        .process
        .as_mut()
        .unwrap()
        .begin_shutdown();
    cluster.network.is_cut = Default::default();
    cluster.start_processes();
    assert_phase_persists(&mut cluster, 0, Phase::CatchingUp);
    restart_replica(&mut cluster, 1, true);
    assert_phase_persists(&mut cluster, 0, Phase::MajorityLost);
    force_recovery(&mut cluster, 0);
    cluster.run_until_healthy().unwrap();
    assert!(has_reported_loss(&cluster));
}

#[test]
fn two_copied_disks_report_a_loss_and_one_does_not() {
    // The second replica is empty in the last case.
    for (backup_count, is_wiped) in [(1, false), (2, false), (3, false), (1, true)] {
        let is_loss_expected = backup_count > 1 || is_wiped;
        let mut cluster = Cluster::start_healthy();
        cluster.network.cut_replica(ReplicaId::Third, true, true);
        cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
        let backups = match is_loss_expected {
            true => create_outdated_backups(&mut cluster, &ReplicaId::Third.peers()),
            false => (cluster.machines.each_ref()).map(|machine| machine.files.clone()),
        };
        for (machine, backup) in cluster.machines.iter_mut().zip(backups).take(backup_count) {
            machine.cut_power(&mut cluster.random);
            machine.files = backup;
            machine.start_process(cluster.now_ms, &mut cluster.random);
            let process = machine.process.as_mut().unwrap();
            assert!(process.replica.mark_copied_disk());
        }
        if is_wiped {
            restart_replica(&mut cluster, 1, true);
        }
        cluster.network.is_cut = Default::default();
        cluster.run_until_healthy().unwrap();
        assert_eq!(has_reported_loss(&cluster), is_loss_expected);
    }
}

#[test]
fn copied_disks_that_reach_their_positions_begin_no_generation() {
    let mut cluster = Cluster::start_healthy();
    for machine in &mut cluster.machines {
        machine.kill_process(&mut cluster.random);
        machine.start_process(cluster.now_ms, &mut cluster.random);
        let process = machine.process.as_mut().unwrap();
        assert!(!process.replica.mark_copied_disk());
    }
    cluster.run_until_healthy().unwrap();
    assert_eq!(list_later_branches(&cluster), []);
}

/// The second time, the positions are of a later generation than all logs. One replica can end its
/// recovery before the others have heard of each other, so they never see three old disks.
#[test]
fn peers_join_the_recovery_of_one_replica_after_each_restore_of_all_disks() {
    let mut cluster = Cluster::start_healthy();
    let retained_index = cluster.checker.get_acknowledged_index();
    let backups = create_outdated_backups(&mut cluster, &ReplicaId::ALL);
    for _ in 0..2 {
        restore_all_disks(&mut cluster, backups.clone());
        cluster.checker.forget_entries_after(retained_index);
        assert_phase_persists(&mut cluster, 0, Phase::MajorityLost);
        force_recovery(&mut cluster, 0);
        cluster.run_until_healthy().unwrap();
        cluster.run_for(100).unwrap();
    }
}

#[test]
fn restore_of_all_disks_is_detected() {
    let mut cluster = Cluster::start_healthy();
    let backups = create_outdated_backups(&mut cluster, &ReplicaId::ALL);
    restore_all_disks(&mut cluster, backups);
    assert_phase_persists(&mut cluster, 0, Phase::MajorityLost);
    assert!(cluster.get_status(0).are_all_disks_old);
    force_recovery(&mut cluster, 0);
    cluster.run_until_healthy().unwrap();
    assert!(has_reported_loss(&cluster));
}

#[test]
fn replica_catches_up_although_the_leader_compacts_during_each_snapshot_transfer() {
    let mut cluster = Cluster::start_healthy();
    cluster.transfer_ms = 3000;
    let leader = cluster.find_leader().unwrap();
    let index = leader.peers()[0].index();
    for step in 0..1000 {
        if step == 300 {
            restart_replica(&mut cluster, index, true);
        }
        cluster.submit_requests(leader);
        cluster.run_for(10).unwrap();
    }
    let lag = cluster.checker.get_acknowledged_index() - cluster.get_status(index).applied.index;
    assert!(lag <= 1, "the replica lacks {lag} entries");
}

#[test]
fn forced_recovery_that_finds_no_peer_expires() {
    let mut cluster = Cluster::start_healthy();
    cluster.machines[2].cut_power(&mut cluster.random);
    cluster.network.cut_replica(ReplicaId::First, true, true);
    restart_replica(&mut cluster, 0, true);
    force_recovery(&mut cluster, 0);
    assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
    cluster.network.is_cut = Default::default();
    assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
}
