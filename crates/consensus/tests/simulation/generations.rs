//! Two forced recoveries that know nothing of each other, with clocks that order them wrongly.

use livetier_consensus::{
    PeerConflict, Phase,
    ReplicaId::{self, First, Second, Third},
};
use rand::RngExt;

use crate::{cluster::Cluster, machine::Files};

const SEEDS: std::ops::Range<u64> = 0..20;

fn reboot_replica(cluster: &mut Cluster, id: ReplicaId, files: Option<Files>) {
    let machine = &mut cluster.machines[id.index()];
    machine.cut_power(&mut cluster.random);
    if let Some(files) = files {
        machine.files = files;
    }
    machine.start_process(cluster.now_ms, &mut cluster.random);
}

/// Recovers `survivor` with an empty second replica, while the remaining one is cut off.
fn recover_with_empty_replica(cluster: &mut Cluster, survivor: ReplicaId, unix_time_s: u32) {
    let absent = if survivor == First { Third } else { First };
    cluster.machines[Second.index()].cut_power(&mut cluster.random);
    cluster.run_for(10).unwrap();
    cluster.network.is_cut = Default::default();
    cluster.network.cut_replica(absent, true, true);
    reboot_replica(cluster, Second, Some(Files::default()));
    cluster.run_for(300).unwrap();
    let process = cluster.machines[Second.index()].process.as_mut().unwrap();
    process.replica.force_recovery(unix_time_s);
    cluster.measure_requests(&[survivor, Second]).unwrap();
    cluster.run_for(100).unwrap();
}

/// Leaves the first replica cut off, with the log of the first of two recoveries at `unix_times_s`.
fn abandon_first_replica(cluster: &mut Cluster, unix_times_s: [u32; 2]) {
    cluster.run_for(100).unwrap();
    let retained_index = cluster.checker.get_acknowledged_index();
    cluster.network.cut_replica(Third, true, true);
    recover_with_empty_replica(cluster, First, unix_times_s[0]);
    cluster.checker.forget_entries_after(retained_index);
    recover_with_empty_replica(cluster, Third, unix_times_s[1]);
}

fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, 1..=5, 1..=2);
    cluster.run_until_healthy().unwrap();
    cluster
}

/// The checker fails if a replica loses an acknowledged entry.
fn assert_first_replica_is_rejected(cluster: &mut Cluster) {
    cluster.run_for(2000).unwrap();
    let conflict = Some(PeerConflict::OtherRecovery);
    assert_eq!(cluster.get_status(2).conflicts[0], conflict);
    assert!(cluster.get_status(0).has_diverged());
}

fn replace_first_replica(cluster: &mut Cluster) {
    reboot_replica(cluster, First, Some(Files::default()));
    cluster.run_until_healthy().unwrap();
}

#[test]
fn abandoned_log_with_a_higher_generation_is_rejected() {
    for seed in SEEDS {
        let mut cluster = start_cluster(seed);
        abandon_first_replica(&mut cluster, [5000, 1000]);
        for id in ReplicaId::ALL {
            if cluster.random.random() {
                cluster.machines[id.index()].kill_process(&mut cluster.random);
            }
        }
        if seed % 2 == 0 {
            reboot_replica(&mut cluster, First, None);
        }
        cluster.start_processes();
        cluster.network.is_cut = Default::default();
        assert_first_replica_is_rejected(&mut cluster);
        cluster.measure_requests(&[Second, Third]).unwrap();
        replace_first_replica(&mut cluster);
    }
}

#[test]
fn rebooted_or_empty_replica_does_not_adopt_an_abandoned_log() {
    for seed in SEEDS {
        let mut cluster = start_cluster(seed);
        abandon_first_replica(&mut cluster, [5000, 1000]);
        // The second replica has the report of the abandoned log before that of the third replica.
        cluster.network.is_cut = Default::default();
        cluster.network.cut_replica(Third, true, true);
        reboot_replica(&mut cluster, Second, (seed % 2 == 0).then(Files::default));
        cluster.run_for(300).unwrap();
        cluster.network.is_cut = Default::default();
        assert_first_replica_is_rejected(&mut cluster);
        assert_eq!(cluster.get_status(1).phase, Phase::AwaitingPeers);

        // The third recovery is below the abandoned generation too.
        let process = cluster.machines[Second.index()].process.as_mut().unwrap();
        process.replica.force_recovery(1001);
        cluster.measure_requests(&[Second, Third]).unwrap();
        assert_first_replica_is_rejected(&mut cluster);
        replace_first_replica(&mut cluster);
    }
}

#[test]
fn backup_of_an_abandoned_log_is_rejected_after_its_replica_has_rejoined() {
    for seed in SEEDS {
        let mut cluster = start_cluster(seed);
        abandon_first_replica(&mut cluster, [5000, 1000]);
        let backup = cluster.machines[0].files.clone();
        cluster.network.is_cut = Default::default();
        replace_first_replica(&mut cluster);
        cluster.machines[0].cut_power(&mut cluster.random);
        cluster.measure_requests(&[Second, Third]).unwrap();
        reboot_replica(&mut cluster, First, Some(backup));
        assert_first_replica_is_rejected(&mut cluster);
        cluster.measure_requests(&[Second, Third]).unwrap();
    }
}

#[test]
fn abandoned_log_with_a_lower_generation_is_replaced() {
    for seed in SEEDS {
        let mut cluster = start_cluster(seed);
        abandon_first_replica(&mut cluster, [1000, 5000]);
        cluster.network.is_cut = Default::default();
        cluster.run_until_healthy().unwrap();
    }
}

#[test]
fn two_recoveries_after_one_with_a_fast_clock_get_different_generations() {
    let mut cluster = start_cluster(0);
    cluster.network.cut_replica(Third, true, true);
    recover_with_empty_replica(&mut cluster, First, 5000);
    cluster.network.is_cut = Default::default();
    cluster.run_until_healthy().unwrap();
    abandon_first_replica(&mut cluster, [1000, 1001]);
    cluster.network.is_cut = Default::default();
    assert_first_replica_is_rejected(&mut cluster);
}

/// A known issue: these disks equal a current one beside two backups from before a recovery.
#[test]
#[should_panic(expected = "an acknowledged entry is lost")]
fn backup_of_an_abandoned_log_is_rejected_while_its_peers_reboot() {
    let mut cluster = start_cluster(0);
    abandon_first_replica(&mut cluster, [5000, 1000]);
    let backup = cluster.machines[0].files.clone();
    cluster.network.is_cut = Default::default();
    replace_first_replica(&mut cluster);
    reboot_replica(&mut cluster, First, Some(backup));
    for id in [Second, Third] {
        reboot_replica(&mut cluster, id, None);
    }
    cluster
        .run_for(2000)
        .expect("an acknowledged entry is lost");
}
