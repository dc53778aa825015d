//! Three replicas in three sites, with round trips of 80, 160 and 160 ms.

use livetier_consensus::ReplicaId::{self, First, Second, Third};

use crate::cluster::Cluster;

fn start_sites(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, 2..=2, 1..=1);
    cluster.network.extra_delay_ms = [20, 20, 60];
    cluster.run_until_healthy().unwrap();
    cluster.run_for(2000).unwrap();
    cluster
}

/// Has each of `receivers` take 20 uploads a second. Returns the number of changes of term.
fn run_uploads(cluster: &mut Cluster, receivers: &[ReplicaId], duration_ms: u64) -> usize {
    let get_term = |cluster: &Cluster| cluster.get_status(receivers[0].index()).term;
    let changes_term = |_: &u64| {
        let term = get_term(cluster);
        for &id in receivers {
            cluster.submit_requests(id);
            let process = cluster.machines[id.index()].process.as_mut().unwrap();
            process.replica.record_upload();
        }
        cluster.run_for(50).unwrap();
        get_term(cluster) != term
    };
    (0..duration_ms / 50).filter(changes_term).count()
}

#[test]
fn nearest_peer_of_the_receiver_leads_and_commits_in_two_round_trips() {
    for seed in 0..4 {
        let mut cluster = start_sites(seed);
        for (receiver, expected_leader) in [(First, Second), (Second, First), (First, Second)] {
            assert!(run_uploads(&mut cluster, &[receiver], 10_000) <= 1);
            assert_eq!(cluster.find_leader(), Some(expected_leader));
            assert_eq!(run_uploads(&mut cluster, &[receiver], 20_000), 0);
            let duration_ms = cluster.measure_requests(&[receiver]).unwrap();
            assert!(duration_ms < 180, "{duration_ms} ms");
        }
    }
}

#[test]
fn equally_good_leaders_do_not_take_turns() {
    for receivers in [&[Third][..], &[First, Second], &[First, Second, Third]] {
        let mut cluster = start_sites(1);
        assert!(run_uploads(&mut cluster, receivers, 60_000) <= 1);
    }
}

#[test]
fn alternating_receivers_cause_few_handovers() {
    let mut cluster = start_sites(1);
    let change_count: usize = (0..40)
        .map(|index| run_uploads(&mut cluster, &[[First, Second][index % 2]], 6000))
        .sum();
    assert!(change_count <= 4, "{change_count} changes");
}

#[test]
fn leader_stays_in_one_site_and_avoids_a_slow_disk() {
    let mut cluster = Cluster::start_healthy();
    let leader = cluster.find_leader().unwrap();
    assert_eq!(run_uploads(&mut cluster, &[leader], 10_000), 0);

    let mut cluster = start_sites(1);
    run_uploads(&mut cluster, &[Second], 10_000);
    cluster.machines[Second.index()].sync_ms = 100..=100;
    assert_eq!(run_uploads(&mut cluster, &[First], 20_000), 0);
}

#[test]
fn requests_resume_soon_after_the_loss_of_any_site() {
    for lost in ReplicaId::ALL {
        let mut cluster = start_sites(1);
        run_uploads(&mut cluster, &[First], 10_000);
        cluster.machines[lost.index()].is_paused = true;
        let duration_ms = cluster.measure_requests(&lost.peers()).unwrap();
        println!("{lost:?}: {duration_ms} ms");
        assert!(duration_ms < 1300, "{lost:?}: {duration_ms} ms");
    }
}

/// The follower's disk would otherwise be the only one that shows the quorum.
#[test]
fn follower_commits_nothing_that_the_leader_has_not_committed() {
    let mut cluster = start_sites(1);
    run_uploads(&mut cluster, &[First], 10_000);
    cluster.machines[Third.index()].sync_ms = 600..=600;
    cluster.submit_requests(First);
    cluster.run_for(30).unwrap();
    cluster.network.cut_replica(First, true, false);
    for _ in 0..30 {
        cluster.run_for(10).unwrap();
        assert!(cluster.get_status(0).applied <= cluster.get_status(1).applied);
    }
}

#[test]
fn follower_commits_nothing_that_only_the_leader_has_synced() {
    let mut cluster = start_sites(1);
    run_uploads(&mut cluster, &[First], 10_000);
    cluster.run_for(500).unwrap();
    for follower in [First, Third] {
        cluster.machines[follower.index()].sync_ms = 600..=600;
    }
    let applied = cluster.get_status(0).applied;
    cluster.submit_requests(First);
    cluster.run_for(500).unwrap();
    assert_eq!(cluster.get_status(0).applied, applied);
}
