//! Messages from a replaced machine, and from the disk of another cluster.

use livetier_consensus::{PeerConflict, Phase, ReplicaId};

use crate::{
    cluster::Cluster,
    machine::{Files, Machine},
};

#[test]
fn second_process_of_a_replica_is_ignored_and_reported() {
    let mut cluster = Cluster::start_healthy();
    cluster.run_for(20_000).unwrap();
    let leader = cluster.find_leader().unwrap();
    let [replaced, third] = leader.peers();
    let start_count = cluster.get_status(third.index()).peer_start_count;
    let mut previous = Machine::new(replaced, 2..=2);
    previous.start_process(cluster.now_ms, &mut cluster.random);
    let process = previous.process.as_mut().unwrap();
    for _ in 0..2000 {
        cluster.run_step().unwrap();
        process.advance_time(cluster.now_ms);
        for message in process.replica.take_messages() {
            cluster
                .network
                .send_message(replaced, message, cluster.now_ms, &mut cluster.random);
        }
    }
    let status = cluster.get_status(third.index());
    assert_eq!(
        status.conflicts[replaced.index()],
        Some(PeerConflict::DuplicateProcess)
    );
    assert_eq!(status.peer_start_count, start_count);
    cluster.machines[leader.index()].cut_power(&mut cluster.random);
    assert!(cluster.measure_requests(&leader.peers()).unwrap() <= 250);
}

/// Gives the first replica the longer log of another cluster.
fn start_with_foreign_disk() -> Cluster {
    let (mut cluster, mut other) = (Cluster::start_healthy(), Cluster::start(2, 2..=2, 1..=1));
    (0..3).try_for_each(|_| other.run_until_healthy()).unwrap();
    for machine in &mut cluster.machines {
        machine.kill_process(&mut cluster.random);
        machine.files.cluster = Some(1);
    }
    cluster.machines[0].files = Files {
        cluster: Some(2),
        ..other.machines[0].files.clone()
    };
    cluster.checker.allows_histories = true;
    cluster
}

#[test]
fn disk_of_another_cluster_takes_no_part() {
    let mut cluster = start_with_foreign_disk();
    cluster.start_processes();
    cluster.run_for(3000).unwrap();
    cluster.measure_requests(&ReplicaId::First.peers()).unwrap();
    assert_eq!(cluster.get_status(0).phase, Phase::AwaitingPeers);
    assert!(cluster.get_status(0).has_diverged() && !cluster.get_status(1).has_diverged());
    assert_eq!(
        cluster.get_status(1).conflicts[0],
        Some(PeerConflict::OtherCluster)
    );
}

#[test]
fn empty_replica_does_not_choose_between_two_clusters() {
    let mut cluster = start_with_foreign_disk();
    cluster.machines[1].files = Files::default();
    cluster.start_processes();
    cluster.run_for(3000).unwrap();
    assert!((0..3).all(|index| cluster.get_status(index).phase == Phase::AwaitingPeers));
}

#[test]
fn process_that_resumes_after_its_replacement_commits_nothing() {
    let mut cluster = Cluster::start_healthy();
    let replaced = cluster.find_leader().unwrap().peers()[0];
    let machine = &mut cluster.machines[replaced.index()];
    let mut previous = machine.process.take().unwrap();
    *machine = Machine::new(replaced, 2..=2);
    cluster.start_processes();
    cluster.run_until_healthy().unwrap();
    let expected_index = cluster.checker.get_acknowledged_index();
    previous.submit_proposal("entry".into(), cluster.now_ms);
    for message in previous.replica.take_messages() {
        cluster
            .network
            .send_message(replaced, message, cluster.now_ms, &mut cluster.random);
    }
    cluster.run_for(100).unwrap();
    assert_eq!(cluster.checker.get_acknowledged_index(), expected_index);
}

/// The peer that addresses the old machine again has missed entries that the replacement confirmed.
#[test]
fn replaced_process_forms_no_quorum_with_a_peer_that_has_its_address() {
    let mut cluster = Cluster::start_healthy();
    let previous = std::mem::replace(
        &mut cluster.machines[2],
        Machine::new(ReplicaId::Third, 2..=2),
    );
    cluster.start_processes();
    cluster.run_until_healthy().unwrap();
    cluster.machines[1].kill_process(&mut cluster.random);
    cluster
        .measure_requests(&ReplicaId::Second.peers())
        .unwrap();
    cluster.network.cut_replica(ReplicaId::First, true, true);
    cluster.machines[2] = previous;
    cluster.run_for(10).unwrap();
    cluster.start_processes();
    cluster.submit_requests(ReplicaId::Second);
    cluster.run_for(3000).unwrap();
    assert_eq!(cluster.get_status(2).phase, Phase::AwaitingPeers);
    cluster.network.is_cut = Default::default();
    cluster.run_until_healthy().unwrap();
}
