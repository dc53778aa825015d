//! Scripted losses that are beyond automatic recovery.

use livetier_consensus::{Phase, ReplicaId};

use crate::{cluster::Cluster, machine::Files};

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(1, 2..=2, 1..=1);
    cluster.run_until_healthy().unwrap();
    cluster.run_for(100).unwrap();
    cluster
}

fn restart_replica(cluster: &mut Cluster, index: usize, is_wiped: bool) {
    let machine = &mut cluster.machines[index];
    machine.cut_power(&mut cluster.random);
    if is_wiped {
        machine.files = Files::default();
    }
    machine.start_process(cluster.now_ms, &mut cluster.random);
}

fn force_recovery(cluster: &mut Cluster, index: usize) {
    cluster.machines[index]
        .process
        .as_mut()
        .unwrap()
        .replica
        .force_recovery();
}

fn assert_phase_persists(cluster: &mut Cluster, index: usize, expected: Phase) {
    cluster.run_for(3000).unwrap();
    assert_eq!(cluster.machines[index].get_phase(), Some(expected));
}

#[test]
fn restart_while_a_peer_is_lost_waits_for_the_operator() {
    let mut cluster = start_cluster();
    cluster.machines[2].cut_power(&mut cluster.random);
    restart_replica(&mut cluster, 0, false);
    assert_phase_persists(&mut cluster, 0, Phase::AwaitingPeers);
    force_recovery(&mut cluster, 0);
    cluster.measure_requests(&ReplicaId::Third.peers()).unwrap();
}

#[test]
fn two_empty_replicas_wait_for_the_operator_and_then_copy_the_survivor() {
    let mut cluster = start_cluster();
    (0..2).for_each(|index| restart_replica(&mut cluster, index, true));
    (0..2).for_each(|index| assert_phase_persists(&mut cluster, index, Phase::MajorityLost));
    force_recovery(&mut cluster, 0);
    cluster.run_until_healthy().unwrap();
}

#[test]
fn two_empty_replicas_form_no_cluster_even_by_force() {
    let mut cluster = start_cluster();
    cluster.network.cut_replica(ReplicaId::Third, true, true);
    for index in 0..2 {
        restart_replica(&mut cluster, index, true);
        force_recovery(&mut cluster, index);
    }
    (0..2).for_each(|index| assert_phase_persists(&mut cluster, index, Phase::AwaitingPeers));
}
