//! The longest request after each single fault, in virtual time. `--nocapture` prints the figures.

use livetier_consensus::ReplicaId;
use rand::RngExt;

use crate::{checker::Violation, cluster::Cluster};

const TRIAL_COUNT: u64 = 40;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Pause,
    CutBothWays,
    CutOutgoing,
    CutIncoming,
    CutOneLink,
    HangDisk,
    FailDisk,
    Shutdown,
}

const FAULTS: [Fault; 9] = [
    Fault::Crash,
    Fault::Pause,
    Fault::CutBothWays,
    Fault::CutOutgoing,
    Fault::CutIncoming,
    Fault::CutOneLink,
    Fault::HangDisk,
    Fault::FailDisk,
    Fault::Shutdown,
];

#[derive(Clone, Copy, Debug)]
struct Trial {
    fault: Fault,
    hits_leader: bool,
    sync_ms: u64,
    round_trip_ms: u64,
}

impl Trial {
    fn assert_max_gap(self, limit_ms: u64) {
        let measure = |seed| {
            self.measure_gap(seed)
                .unwrap_or_else(|violation| panic!("{self:?}, seed {seed}: {violation:?}"))
        };
        let mut gaps_ms: Vec<_> = (0..TRIAL_COUNT).map(measure).collect();
        gaps_ms.sort_unstable();
        let (median_ms, max_ms) = (gaps_ms[gaps_ms.len() / 2], gaps_ms[gaps_ms.len() - 1]);
        println!("{self:?}: median {median_ms} ms, maximum {max_ms} ms");
        assert!(
            max_ms <= limit_ms,
            "{self:?}: {max_ms} ms exceeds {limit_ms} ms"
        );
    }

    fn measure_gap(self, seed: u64) -> Result<u64, Violation> {
        let delay_ms = self.round_trip_ms / 2;
        let mut cluster = Cluster::start(seed, self.sync_ms..=self.sync_ms, delay_ms..=delay_ms);
        cluster.run_until_healthy()?;
        let offset_ms = cluster.random.random_range(0..100);
        cluster.run_for(offset_ms)?;
        let leader = cluster
            .find_leader()
            .expect("a healthy cluster keeps its leader");
        let target = if self.hits_leader {
            leader
        } else {
            leader.peers()[seed as usize % 2]
        };

        // The fault hits a proposal at any stage of its replication.
        cluster.submit_requests(target);
        let offset_ms = cluster
            .random
            .random_range(0..2 * (self.sync_ms + self.round_trip_ms));
        cluster.run_for(offset_ms)?;
        let survivors = self.inject_fault(&mut cluster, target);
        (0..8).try_fold(0, |max_ms, _| {
            Ok(cluster.measure_requests(&survivors)?.max(max_ms))
        })
    }

    /// Returns the replicas that must go on serving.
    fn inject_fault(self, cluster: &mut Cluster, target: ReplicaId) -> Vec<ReplicaId> {
        let (machine, network) = (&mut cluster.machines[target.index()], &mut cluster.network);
        match self.fault {
            Fault::Crash => machine.cut_power(&mut cluster.random),
            Fault::Pause => machine.is_paused = true,
            Fault::CutBothWays => network.cut_replica(target, true, true),
            Fault::CutOutgoing => network.cut_replica(target, true, false),
            Fault::CutIncoming => network.cut_replica(target, false, true),
            Fault::CutOneLink => {
                let peer = target.peers()[cluster.random.random_range(0..2)];
                network.is_cut[target.index()][peer.index()] = true;
                network.is_cut[peer.index()][target.index()] = cluster.random.random();
                return ReplicaId::ALL.into();
            }
            Fault::HangDisk => machine.sync_ms = 1_000_000..=1_000_000,
            Fault::FailDisk => machine.is_disk_failing = true,
            Fault::Shutdown => machine.process.as_mut().unwrap().begin_shutdown(),
        }
        target.peers().into()
    }
}

fn assert_all_faults(sync_ms: u64, round_trip_ms: u64, limit_ms: u64) {
    for fault in FAULTS {
        for hits_leader in [true, false] {
            Trial {
                fault,
                hits_leader,
                sync_ms,
                round_trip_ms,
            }
            .assert_max_gap(limit_ms);
        }
    }
}

#[test]
fn no_single_fault_delays_a_request_by_over_250_ms() {
    assert_all_faults(2, 2, 250);
    assert_all_faults(5, 2, 250);
}

#[test]
fn planned_stop_does_not_wait_for_an_election_timeout() {
    Trial {
        fault: Fault::Shutdown,
        hits_leader: true,
        sync_ms: 2,
        round_trip_ms: 2,
    }
    .assert_max_gap(60);
}

#[test]
fn slow_disks_cost_time_but_not_liveness() {
    for sync_ms in [10, 30, 50, 200] {
        assert_all_faults(sync_ms, 2, 250 + 10 * sync_ms);
    }
}

#[test]
fn slow_links_cost_time_but_not_liveness() {
    for round_trip_ms in [40, 80, 400] {
        assert_all_faults(2, round_trip_ms, 250 + 12 * round_trip_ms);
    }
}

#[test]
fn only_electable_replica_wins_although_its_disk_is_the_slowest() {
    let mut cluster = Cluster::start(1, 2..=2, 1..=1);
    cluster.run_until_healthy().unwrap();
    let leader = cluster.find_leader().unwrap();
    let [slow, lagging] = leader.peers();
    cluster.machines[slow.index()].sync_ms = 500..=500;
    cluster.network.cut_replica(lagging, true, true);
    cluster.measure_requests(&[leader]).unwrap();
    cluster.machines[leader.index()].cut_power(&mut cluster.random);
    cluster.network.is_cut = Default::default();
    cluster.measure_requests(&[slow, lagging]).unwrap();
}

#[test]
fn leader_whose_links_slow_down_gradually_is_replaced() {
    let mut cluster = Cluster::start_healthy();
    let leader = cluster.find_leader().unwrap();
    for delay_ms in (0..800).step_by(4) {
        cluster.network.extra_delay_ms[leader.index()] = delay_ms;
        cluster.run_for(50).unwrap();
        let duration_ms = cluster.measure_requests(&leader.peers()).unwrap();
        assert!(
            duration_ms < 300,
            "{duration_ms} ms at a delay of {delay_ms} ms"
        );
    }
}

/// The leader's messages keep arriving, but ever later, as behind the queue of a congested link.
#[test]
fn followers_do_not_wait_for_the_resignation_of_a_congested_leader() {
    for growth_factor in [1, 2, 3] {
        let mut cluster = Cluster::start_healthy();
        cluster.run_for(2000).unwrap();
        let (leader, start_ms) = (cluster.find_leader().unwrap(), cluster.now_ms);
        let has_successor = |cluster: &Cluster| {
            let leader_of = |id: ReplicaId| cluster.get_status(id.index()).leader;
            (leader.peers().into_iter()).all(|id| leader_of(id).is_some_and(|id| id != leader))
        };
        while !has_successor(&cluster) {
            let elapsed_ms = cluster.now_ms - start_ms;
            assert!(elapsed_ms < 1800, "growth_factor {growth_factor}");
            cluster.network.queue_delay_ms[leader.index()] = growth_factor * elapsed_ms;
            cluster.run_step().unwrap();
        }
        assert!(cluster.measure_requests(&leader.peers()).unwrap() < 100);
    }
}

#[test]
fn leader_keeps_its_term_when_all_links_slow_down() {
    let mut cluster = Cluster::start_healthy();
    let term = cluster.get_status(0).term;
    for delay_ms in 0..200 {
        cluster.network.extra_delay_ms = [delay_ms; 3];
        cluster.run_for(50).unwrap();
    }
    assert_eq!(cluster.get_status(0).term, term);
}

#[test]
fn proposal_that_awaits_its_commit_is_not_appended_again() {
    let mut cluster = Cluster::start_healthy();
    let first_index = cluster.checker.get_acknowledged_index();
    for machine in &mut cluster.machines {
        machine.sync_ms = 80..=80;
    }
    for _ in 0..5 {
        for machine in &mut cluster.machines {
            let replica = &mut machine.process.as_mut().unwrap().replica;
            replica.repeat_proposals(vec![format!("{:?}", machine.id).into()]);
        }
        cluster.run_for(10).unwrap();
    }
    cluster.run_for(1000).unwrap();
    assert_eq!(cluster.checker.get_acknowledged_index(), first_index + 3);
}
