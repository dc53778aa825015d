//! Measures openraft under the faults of `crates/storage/consensus/tests/simulation/failover.rs`, in
//! virtual time. Run it with `cargo run` in this directory. See `journal/consensus.md`.
//!
//! The client finds the leader at no cost, which favours openraft by one round trip.

mod network;
mod storage;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use network::Network;
use openraft::{Config, SnapshotPolicy};
use storage::{LogStore, StateMachine};
use tokio::time::{Instant, sleep, timeout};

openraft::declare_raft_types!(Types: D = u64, R = (), Node = openraft::EmptyNode);

type Raft = openraft::Raft<Types, StateMachine>;

const TRIAL_COUNT: u64 = 40;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum Fault {
    CutBothWays,
    CutIncoming,
    HangDisk,
}

fn main() {
    for timers_ms in [[20, 60, 90], [50, 150, 300]] {
        for (sync_ms, round_trip_ms) in [(2, 2), (5, 2), (50, 2), (200, 2), (2, 40)] {
            for fault in [Fault::CutBothWays, Fault::CutIncoming, Fault::HangDisk] {
                let run_trial = |trial| {
                    let runtime = tokio::runtime::Builder::new_current_thread()
                        .enable_time()
                        .start_paused(true)
                        .build();
                    runtime.unwrap().block_on(measure_gap(
                        timers_ms,
                        sync_ms,
                        round_trip_ms,
                        fault,
                        trial,
                    ))
                };
                let mut gaps: Vec<_> = (0..TRIAL_COUNT).filter_map(run_trial).collect();
                gaps.sort();
                println!(
                    "timers {timers_ms:?}, fsync {sync_ms}, round trip {round_trip_ms}, {fault:?}: median {:?}, maximum {:?}, {} without a commit",
                    gaps.get(gaps.len() / 2),
                    gaps.last(),
                    TRIAL_COUNT as usize - gaps.len(),
                );
            }
        }
    }
}

async fn measure_gap(
    timers_ms: [u64; 3],
    sync_ms: u64,
    round_trip_ms: u64,
    fault: Fault,
    trial: u64,
) -> Option<Duration> {
    let config = Config {
        heartbeat_interval: timers_ms[0],
        election_timeout_min: timers_ms[1],
        election_timeout_max: timers_ms[2],
        enable_pre_vote: Some(true),
        quorum_loss_probe_interval: Some(400.max(3 * timers_ms[2])),
        snapshot_policy: SnapshotPolicy::Never,
        ..Config::default()
    };
    let config = Arc::new(config.validate().unwrap());
    let network = Network::new(Duration::from_millis(round_trip_ms / 2));
    let stores = [(); 3].map(|()| LogStore::default());
    for (id, store) in (0..).zip(stores.clone()) {
        let node = Raft::new(
            id,
            config.clone(),
            network.with_source(id),
            store,
            StateMachine::default(),
        );
        network.add_node(node.await.unwrap());
    }
    network
        .get_node(0)
        .initialize(BTreeSet::from([0, 1, 2]))
        .await
        .unwrap();
    commit_entry(&network, None).await?;
    stores.iter().for_each(|store| store.set_sync_time(sync_ms));
    sleep(Duration::from_millis(1000 + 7 * trial)).await;
    let leader = commit_entry(&network, None).await?;
    match fault {
        Fault::CutBothWays => network.cut_node(leader, true),
        Fault::CutIncoming => network.cut_node(leader, false),
        Fault::HangDisk => stores[leader as usize].set_sync_time(1_000_000),
    }
    let start = Instant::now();
    commit_entry(
        &network,
        Some(leader).filter(|_| !matches!(fault, Fault::HangDisk)),
    )
    .await?;
    Some(start.elapsed())
}

/// Writes to every node except `excluded`, and returns the one that commits.
async fn commit_entry(network: &Network, excluded: Option<u64>) -> Option<u64> {
    let write = |id| {
        Box::pin(async move {
            while network.get_node(id).client_write(1).await.is_err() {
                sleep(Duration::from_millis(1)).await;
            }
            id
        })
    };
    let writes = (0..3).filter(|&id| Some(id) != excluded).map(write);
    Some(
        timeout(PROGRESS_TIMEOUT, futures::future::select_all(writes))
            .await
            .ok()?
            .0,
    )
}
