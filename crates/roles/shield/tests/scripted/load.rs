//! Open-loop rewind traffic through a shield, over modelled paths from its origin and to its edge.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use livetier_relay::{
    Priority, Relay, RelayRole,
    testing::{
        ScriptedUpstream, build_definition, build_relay_options, connect_in_memory, wait_until,
    },
};
use livetier_shield::Shield;
use livetier_timeline::{PartKey, PartLookup, Timeline};
use livetier_wire::{CallerRole, FetchRequest, Server, client::Connection};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    PROMISED_DELAY,
    fixture::open_connection,
    path::{Path, PathSpec},
};

const PARTS_PER_SEGMENT: usize = 6;
const MEAN_PART_BYTES: usize = 40_000;
const SEGMENT_BYTES: usize = PARTS_PER_SEGMENT * MEAN_PART_BYTES;
/// A viewer's named media must start within this time.
const START_LIMIT: Duration = Duration::from_secs(1);
const CAPACITY_BYTES_PER_S: f64 = 4e6;
const OVERLOAD_MS: Range<u64> = 1000..5000;

#[derive(Debug, Default)]
struct Load {
    origin_path: PathSpec,
    edge_path: PathSpec,
    /// When the edge requests one further segment.
    segment_times_ms: Vec<u64>,
    /// The load starts before the shield has its history, so responses may have one part.
    is_cold: bool,
}

/// Times count from the start of the load.
#[derive(Debug)]
struct Transfer {
    priority: Priority,
    sent_at: Duration,
    ended_at: Duration,
    /// The time and the length of each chunk of the complete body. A refusal has none.
    chunks: Vec<(Duration, usize)>,
}

#[tokio::test(start_paused = true)]
async fn delay_step_causes_no_refusal() {
    assert_no_refusal_on_either_path(PathSpec {
        delay_step_ms: Some((1000, 320)),
        ..create_path(4)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn jitter_causes_no_refusal() {
    assert_no_refusal_on_either_path(PathSpec {
        jitter_ms: 300,
        ..create_path(4)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn pause_causes_no_refusal() {
    assert_no_refusal_on_either_path(PathSpec {
        pause_ms: 1000..1600,
        ..create_path(160)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn burst_at_a_cold_distant_shield_causes_no_refusal() {
    assert_no_refusal(Load {
        origin_path: create_path(160),
        edge_path: create_path(160),
        segment_times_ms: vec![0; 60],
        is_cold: true,
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn slow_start_causes_no_refusal() {
    assert_no_refusal(Load {
        origin_path: PathSpec {
            has_slow_start: true,
            ..create_path(160)
        },
        edge_path: PathSpec {
            has_slow_start: true,
            ..create_path(4)
        },
        segment_times_ms: vec![0; 16],
        is_cold: false,
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn fivefold_overload_of_the_link_to_edges_is_shed_in_time_and_keeps_goodput() {
    for (origin_round_trip_ms, edge_round_trip_ms) in [(4, 4), (160, 4), (4, 160)] {
        let refused_join_count = assert_orderly_overload(
            create_path(origin_round_trip_ms),
            create_capped_path(edge_round_trip_ms),
        )
        .await;
        assert_eq!(refused_join_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn fivefold_overload_of_the_link_from_origins_is_shed_in_time_and_keeps_goodput() {
    for round_trip_ms in [4, 160] {
        assert_orderly_overload(create_capped_path(round_trip_ms), create_path(4)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn overload_of_the_link_from_origins_refuses_no_join() {
    for round_trip_ms in [4, 160] {
        let overload = assert_orderly_overload(create_capped_path(round_trip_ms), create_path(4));
        assert_eq!(overload.await, 0, "a join was refused");
    }
}

fn create_path(round_trip_ms: u64) -> PathSpec {
    PathSpec {
        round_trip_ms,
        ..PathSpec::default()
    }
}

fn create_capped_path(round_trip_ms: u64) -> PathSpec {
    PathSpec {
        bytes_per_s: Some(CAPACITY_BYTES_PER_S),
        ..create_path(round_trip_ms)
    }
}

fn list_segment_times(interval_ms: Range<u64>, bytes_per_s: f64) -> Vec<u64> {
    Vec::from_iter(interval_ms.step_by((1e3 * SEGMENT_BYTES as f64 / bytes_per_s) as usize))
}

async fn assert_no_refusal_on_either_path(path: PathSpec) {
    for (origin_path, edge_path) in [(path.clone(), create_path(4)), (create_path(4), path)] {
        let segment_times_ms = list_segment_times(0..3000, 12e6);
        assert_no_refusal(Load {
            origin_path,
            edge_path,
            segment_times_ms,
            is_cold: false,
        })
        .await;
    }
}

async fn assert_no_refusal(load: Load) {
    let transfers = run_load(&load).await;
    let refusal_count = transfers
        .iter()
        .filter(|transfer| transfer.chunks.is_empty())
        .count();
    let longest_wait = find_longest_wait(&transfers);
    println!(
        "{:?}, {:?}: {refusal_count} of {} refused, longest wait {longest_wait:?}",
        load.origin_path,
        load.edge_path,
        transfers.len()
    );
    assert_eq!(refusal_count, 0);
    assert!(longest_wait <= START_LIMIT);
}

/// Offers half of the capacity, five times the capacity, and half again. Returns the number of refused joins.
async fn assert_orderly_overload(origin_path: PathSpec, edge_path: PathSpec) -> usize {
    let phases = [
        (0..OVERLOAD_MS.start, 0.5),
        (OVERLOAD_MS, 5.0),
        (OVERLOAD_MS.end..OVERLOAD_MS.end + 3000, 0.5),
    ];
    let times_ms = phases.map(|(interval_ms, factor)| {
        list_segment_times(interval_ms, factor * CAPACITY_BYTES_PER_S)
    });
    let load = Load {
        origin_path,
        edge_path,
        segment_times_ms: times_ms.concat(),
        is_cold: false,
    };
    let transfers = run_load(&load).await;
    let get_end_ms = |transfer: &Transfer| transfer.ended_at.as_millis() as u64;
    let refusals = transfers
        .iter()
        .filter(|transfer| transfer.chunks.is_empty())
        .map(get_end_ms);
    let refusals_ms = refusals.clone().min().unwrap()..refusals.max().unwrap();
    let delivered_bytes: usize = transfers
        .iter()
        .flat_map(|transfer| &transfer.chunks)
        .filter(|(time, _)| OVERLOAD_MS.contains(&(time.as_millis() as u64)))
        .map(|(_, length)| length)
        .sum();
    let goodput_ratio =
        1e3 * delivered_bytes as f64 / OVERLOAD_MS.count() as f64 / CAPACITY_BYTES_PER_S;
    let longest_wait = find_longest_wait(&transfers);
    let longest_pause = transfers
        .iter()
        .flat_map(|transfer| transfer.chunks.windows(2))
        .map(|chunks| chunks[1].0 - chunks[0].0)
        .max()
        .unwrap();
    println!(
        "{:?}, {:?}: goodput {goodput_ratio:.2}, refusals at {refusals_ms:?} ms",
        load.origin_path, load.edge_path
    );
    println!("longest wait {longest_wait:?}, longest pause {longest_pause:?}");
    assert!(longest_wait.max(longest_pause) <= PROMISED_DELAY);
    assert!(refusals_ms.start >= OVERLOAD_MS.start && refusals_ms.end <= OVERLOAD_MS.end + 2000);
    assert!(goodput_ratio >= 0.8);
    let is_refused_join =
        |transfer: &&Transfer| transfer.priority == Priority::Join && transfer.chunks.is_empty();
    transfers.iter().filter(is_refused_join).count()
}

fn find_longest_wait(transfers: &[Transfer]) -> Duration {
    transfers
        .iter()
        .map(|transfer| {
            transfer
                .chunks
                .first()
                .map_or(transfer.ended_at, |chunk| chunk.0)
                - transfer.sent_at
        })
        .max()
        .unwrap()
}

/// Every request is a miss.
async fn run_load(load: &Load) -> Vec<Transfer> {
    let paths = [&load.origin_path, &load.edge_path].map(|spec| Path::new(spec.clone()));
    let (origin, keys) = publish_segments(load.segment_times_ms.len());
    let mut options = build_relay_options(RelayRole::Shield, &[origin]);
    let (connect, origin_path) = (options.connector, paths[0].clone());
    options.connector = Arc::new(move |name| {
        let path = origin_path.clone();
        connect(name)
            .map_ok(move |transport| path.wrap_transport(transport))
            .boxed()
    });
    let (relay, _) = Relay::start(options);
    wait_until("the shield is warm", || relay.get_state().is_warm).await;
    let is_loaded =
        |timeline: &Timeline| timeline.find_part(keys[0]) != Some(PartLookup::NotLoaded);
    wait_until("the history is loaded", || {
        load.is_cold || relay.read_timeline(|_, timeline| is_loaded(timeline)) == Some(true)
    })
    .await;
    let server = Server::new(Shield::new(relay, None, None), Default::default());
    let transport = connect_in_memory(&server, CallerRole::Edge, Default::default());
    let connection = open_connection(paths[1].wrap_transport(transport)).await;

    paths.iter().for_each(|path| path.start_clock());
    let (start, mut transfers) = (Instant::now(), JoinSet::new());
    for (&time_ms, keys) in load
        .segment_times_ms
        .iter()
        .zip(keys.chunks(PARTS_PER_SEGMENT))
    {
        sleep_until(start + Duration::from_millis(time_ms)).await;
        let priority = match transfers.len() % 20 {
            19 => Priority::Join,
            _ => Priority::Rewind,
        };
        transfers.spawn(measure_transfer(
            connection.clone(),
            keys[0],
            priority,
            start,
        ));
    }
    transfers.join_all().await
}

/// Returns the keys of `segment_count` segments that precede the live tail.
fn publish_segments(segment_count: usize) -> (Arc<ScriptedUpstream>, Vec<PartKey>) {
    let origin = ScriptedUpstream::new();
    origin.create_stream("final", build_definition(1));
    let bytes = Bytes::from(vec![7; 2 * MEAN_PART_BYTES]);
    let publish_part = |length| origin.publish_next_part("final", "v0", bytes.slice(..length));
    let keys = Vec::from_iter((0..segment_count * PARTS_PER_SEGMENT).map(|index| {
        match index % PARTS_PER_SEGMENT {
            0 => publish_part(2 * MEAN_PART_BYTES),
            _ => publish_part(MEAN_PART_BYTES * 4 / 5),
        }
    }));
    for _ in 0..5 * PARTS_PER_SEGMENT {
        publish_part(1);
    }
    (origin, keys)
}

/// Requests the rest of the segment after a response with fewer parts, as a relay does.
async fn measure_transfer(
    connection: Connection,
    key: PartKey,
    priority: Priority,
    start: Instant,
) -> Transfer {
    let (sent_at, mut chunks) = (start.elapsed(), Vec::new());
    let mut request = FetchRequest {
        part_count: PARTS_PER_SEGMENT as u16,
        ..FetchRequest::new(key, priority)
    };
    while request.part_count > 0 {
        let Ok(mut response) = connection.fetch_part(request).await.unwrap() else {
            chunks.clear();
            break;
        };
        while let Some(chunk) = response.chunks.try_next().await.unwrap() {
            chunks.push((start.elapsed(), chunk.len()));
        }
        request.key.index += response.headers.len() as u64;
        request.part_count -= response.headers.len() as u16;
    }
    Transfer {
        priority,
        sent_at,
        ended_at: start.elapsed(),
        chunks,
    }
}
