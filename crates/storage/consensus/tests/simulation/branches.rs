//! Scripted restores and recoveries whose histories diverge.

use livetier_consensus::{PeerConflict, Phase, RecoveryCause, ReplicaId};

use crate::{
    cluster::Cluster,
    machine::Files,
    recovery::{
        assert_phase_persists, create_outdated_backups, force_recovery, has_reported_loss,
        list_later_branches, restart_replica,
    },
};

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start_healthy();
    cluster.checker.allows_histories = true;
    cluster
}

fn stop_machines(cluster: &mut Cluster) {
    for machine in &mut cluster.machines {
        machine.cut_power(&mut cluster.random);
    }
}

/// Empties the second replica, forces a recovery without `absent`, and commits an entry.
fn recover_without(cluster: &mut Cluster, absent: ReplicaId) {
    stop_machines(cluster);
    cluster.machines[1].files = Files::default();
    for id in absent.peers() {
        restart_replica(cluster, id.index(), false);
        force_recovery(cluster, id.index());
    }
    cluster.measure_requests(&absent.peers()).unwrap();
    cluster.run_for(100).unwrap();
}

fn get_last_branch_id(cluster: &Cluster, index: usize) -> u64 {
    let process = cluster.machines[index].process.as_ref().unwrap();
    process.branches.last().unwrap().id
}

fn discard_history(cluster: &mut Cluster, index: usize, kept: ReplicaId) -> bool {
    let process = cluster.machines[index].process.as_mut().unwrap();
    process.replica.discard_history(kept)
}

/// The first replica returns with a history of two recoveries, and so with higher terms than the
/// others, whose only recovery came later.
fn start_with_abandoned_history() -> Cluster {
    let mut cluster = start_cluster();
    recover_without(&mut cluster, ReplicaId::Third);
    recover_without(&mut cluster, ReplicaId::Third);
    recover_without(&mut cluster, ReplicaId::First);
    cluster.start_processes();
    assert_phase_persists(&mut cluster, 0, Phase::Diverged);
    assert!(cluster.get_status(0).term > cluster.get_status(1).term);
    cluster
}

#[test]
fn abandoned_history_with_higher_terms_replaces_nothing() {
    let mut cluster = start_with_abandoned_history();
    let expected_id = get_last_branch_id(&cluster, 1);
    cluster.measure_requests(&ReplicaId::First.peers()).unwrap();
    let status = cluster.get_status(1);
    assert_eq!(status.conflicts[0], Some(PeerConflict::Diverged));
    assert!(status.is_excluded[0] && cluster.get_status(0).has_diverged());

    assert!(!discard_history(&mut cluster, 2, ReplicaId::Second));
    assert!(discard_history(&mut cluster, 0, ReplicaId::Second));
    cluster.run_until_healthy().unwrap();
    assert!((0..3).all(|index| get_last_branch_id(&cluster, index) == expected_id));
}

#[test]
fn operator_can_keep_the_history_of_one_replica_against_two() {
    let mut cluster = start_with_abandoned_history();
    let kept_id = get_last_branch_id(&cluster, 0);
    assert!((1..3).all(|index| discard_history(&mut cluster, index, ReplicaId::First)));
    cluster.run_until_healthy().unwrap();
    let [.., kept, last] = list_later_branches(&cluster) else {
        panic!("no branch follows the kept one");
    };
    assert!(kept.id == kept_id && last.cause.has_lost_entries);
}

#[test]
fn empty_replica_does_not_choose_between_two_histories() {
    let mut cluster = start_with_abandoned_history();
    restart_replica(&mut cluster, 1, true);
    (0..2).for_each(|index| assert_phase_persists(&mut cluster, index, Phase::Diverged));
    assert!(!discard_history(&mut cluster, 1, ReplicaId::Third));
    assert!(discard_history(&mut cluster, 0, ReplicaId::Third));
    cluster.run_until_healthy().unwrap();
}

#[test]
fn later_backup_is_not_overwritten_by_a_branch_that_did_not_exclude_it() {
    let mut cluster = start_cluster();
    let backups = create_outdated_backups(&mut cluster, &ReplicaId::ALL);
    let later_backup = cluster.machines[0].files.clone();
    stop_machines(&mut cluster);
    for (machine, backup) in cluster.machines.iter_mut().zip(backups) {
        machine.files = backup;
    }
    cluster.start_processes();
    cluster.run_until_healthy().unwrap();
    cluster.machines[0].cut_power(&mut cluster.random);
    cluster.machines[0].files = later_backup;
    cluster.start_processes();
    assert_phase_persists(&mut cluster, 0, Phase::Diverged);
    cluster.measure_requests(&ReplicaId::First.peers()).unwrap();
}

#[test]
fn two_backups_of_an_abandoned_branch_do_not_overwrite_the_current_replica() {
    let mut cluster = start_cluster();
    recover_without(&mut cluster, ReplicaId::Third);
    let abandoned = [0, 1].map(|index| cluster.machines[index].files.clone());
    recover_without(&mut cluster, ReplicaId::First);
    let expected_id = get_last_branch_id(&cluster, 2);
    for (machine, backup) in cluster.machines.iter_mut().zip(abandoned) {
        machine.cut_power(&mut cluster.random);
        machine.files = backup;
    }
    cluster.start_processes();
    assert_phase_persists(&mut cluster, 2, Phase::Diverged);
    assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
    assert_eq!(get_last_branch_id(&cluster, 2), expected_id);
}

#[test]
fn reboot_of_two_or_three_replicas_begins_one_branch_without_a_loss() {
    for (reboot_count, restarts_others) in (0..=3).flat_map(|count| [(count, false), (count, true)])
    {
        let mut cluster = Cluster::start_healthy();
        for (index, machine) in cluster.machines.iter_mut().enumerate() {
            match index < reboot_count {
                true => machine.cut_power(&mut cluster.random),
                false if restarts_others => machine.kill_process(&mut cluster.random),
                false => {}
            }
        }
        cluster.start_processes();
        cluster.run_until_healthy().unwrap();
        let causes = Vec::from_iter(
            list_later_branches(&cluster)
                .iter()
                .map(|branch| branch.cause),
        );
        let expected = vec![RecoveryCause::default(); usize::from(reboot_count >= 2)];
        assert_eq!(causes, expected, "reboot_count={reboot_count}");
    }
}

#[test]
fn forced_recovery_reports_a_loss_only_if_a_position_shows_one() {
    for is_survivor_lagging in [false, true] {
        let mut cluster = start_cluster();
        if is_survivor_lagging {
            cluster.network.cut_replica(ReplicaId::First, true, true);
        }
        cluster.measure_requests(&ReplicaId::First.peers()).unwrap();
        cluster.run_for(100).unwrap();
        cluster.machines[2].cut_power(&mut cluster.random);
        cluster.machines[1].kill_process(&mut cluster.random);
        cluster.machines[1].files = Files::default();
        cluster.machines[1].start_process(cluster.now_ms, &mut cluster.random);
        cluster.network.is_cut = Default::default();
        force_recovery(&mut cluster, 1);
        cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
        assert_eq!(has_reported_loss(&cluster), is_survivor_lagging);
    }
}

/// The backup continues a branch in which the lost history has later entries.
#[test]
fn backup_that_arrives_before_a_branch_is_committed_begins_its_own() {
    for delay_ms in (0..200).step_by(5) {
        let mut cluster = start_cluster();
        let backups = create_outdated_backups(&mut cluster, &ReplicaId::ALL);
        for _ in 0..2 {
            stop_machines(&mut cluster);
            cluster.start_processes();
            cluster.run_until_healthy().unwrap();
        }
        cluster.run_for(100).unwrap();
        let [later_backup, ..] = create_outdated_backups(&mut cluster, &ReplicaId::ALL);
        stop_machines(&mut cluster);
        for (machine, backup) in cluster.machines.iter_mut().zip(backups) {
            machine.files = backup;
        }
        cluster.start_processes();
        cluster.run_for(delay_ms).unwrap();
        cluster.machines[0].cut_power(&mut cluster.random);
        cluster.machines[0].files = later_backup;
        cluster.start_processes();
        cluster.run_for(500).unwrap();
        cluster.measure_requests(&ReplicaId::First.peers()).unwrap();
    }
}

#[test]
fn reboot_of_one_replica_waits_for_the_positions_of_slow_peers() {
    let mut cluster = Cluster::start_healthy();
    cluster.machines[0].cut_power(&mut cluster.random);
    for machine in &mut cluster.machines[1..] {
        machine.kill_process(&mut cluster.random);
        machine.sync_ms = 300..=300;
    }
    cluster.start_processes();
    cluster.run_until_healthy().unwrap();
    assert_eq!(list_later_branches(&cluster), []);
}

#[test]
fn position_does_not_prove_a_backup_of_another_branch() {
    let mut cluster = start_cluster();
    let common = create_outdated_backups(&mut cluster, &ReplicaId::ALL);
    let mut abandoned = None;
    for request_count in [10, 0] {
        stop_machines(&mut cluster);
        for (machine, backup) in cluster.machines.iter_mut().zip(common.clone()) {
            machine.files = backup;
        }
        cluster.start_processes();
        cluster.run_until_healthy().unwrap();
        for _ in 0..request_count {
            cluster.measure_requests(&ReplicaId::ALL).unwrap();
        }
        cluster.run_for(100).unwrap();
        abandoned.get_or_insert_with(|| create_outdated_backups(&mut cluster, &ReplicaId::ALL));
    }
    for (machine, backup) in cluster.machines.iter_mut().zip(abandoned.unwrap()) {
        machine.kill_process(&mut cluster.random);
        machine.files = backup;
    }
    cluster.start_processes();
    cluster.run_until_healthy().unwrap();
    assert_eq!(list_later_branches(&cluster).len(), 2);
}

#[test]
fn branch_with_a_payload_counts_as_committed_without_the_commit_file() {
    let mut cluster = start_cluster();
    let earlier_commit = cluster.machines[0].files.commit;
    recover_without(&mut cluster, ReplicaId::Third);
    // With lower terms and no committed branch, the first replica would yield.
    (0..2).for_each(|_| recover_without(&mut cluster, ReplicaId::First));
    cluster.machines[0].files.commit = earlier_commit;
    cluster.start_processes();
    assert_phase_persists(&mut cluster, 0, Phase::Diverged);
}

#[test]
fn leader_that_fails_before_it_commits_its_branch_rejoins() {
    let mut cluster = Cluster::start_healthy();
    stop_machines(&mut cluster);
    cluster.start_processes();
    cluster.network.delay_ms = 10..=10;
    let is_elected = |cluster: &Cluster| cluster.find_leader().is_some();
    cluster
        .run_until("a leader is elected", is_elected)
        .unwrap();
    let leader = cluster.find_leader().unwrap();
    cluster.network.drop_messages();
    cluster.network.cut_replica(leader, true, true);
    cluster.measure_requests(&leader.peers()).unwrap();
    cluster.network.is_cut = Default::default();
    cluster.run_until_healthy().unwrap();
}
