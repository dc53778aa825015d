//! Real edges with live media and scanning viewers, behind two shields with saturated links.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use livetier_edge::testing::{ManualEdge, RequestId};
use livetier_relay::{
    Event, Relay, RelayRole, read_clock,
    testing::{ScriptedUpstream, build_definition, build_relay_options, connect_in_memory},
};
use livetier_shield::Shield;
use livetier_timeline::{PartKey, StreamDefinition};
use livetier_wire::{CallerRole, Server};
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};
use tokio::{sync::mpsc, time::sleep};

use crate::path::{Path, PathSpec};

/// The mean length of each track's parts. The live ladder has 4.8 Mbit/s.
const PART_LENGTHS: [usize; 5] = [10_000, 20_000, 35_000, 55_000, 80_000];
const HISTORY_SEGMENT_COUNT: u64 = 150;
const VIEWER_COUNT: u64 = 162;
const OVERLOAD_MS: std::ops::Range<u64> = 5000..17_000;

#[derive(Debug, Default)]
struct Outcome {
    max_live_delay_ms: u64,
    max_refusal_delay_ms: u64,
    /// Of the segments that viewers received whole.
    segment_bytes: usize,
}

#[tokio::test(start_paused = true)]
async fn rewind_overload_keeps_live_parts_and_refusals_within_one_second() {
    for bytes_per_s in [5e6, 3.2e6] {
        let outcome = run_overload(bytes_per_s).await;
        let link_bytes = bytes_per_s * (OVERLOAD_MS.end - OVERLOAD_MS.start) as f64 / 1e3;
        assert!(
            outcome.max_live_delay_ms <= 1000
                && (1..=1000).contains(&outcome.max_refusal_delay_ms)
                && outcome.segment_bytes as f64 >= link_bytes,
            "{outcome:?} at bytes_per_s={bytes_per_s}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn rewinds_from_two_shields_leave_live_parts_their_share_of_the_edges_link() {
    // The live stream has 8 Mbit/s, and the link 11 Mbit/s.
    let origin = ScriptedUpstream::new();
    let epoch = origin.create_stream("replay", build_definition(1));
    let definition = StreamDefinition {
        part_target_s: 0.5,
        ..build_definition(1)
    };
    origin.create_stream("final", definition);
    for length in [vec![66_000; 600], vec![1; 120]].concat() {
        origin.publish_next_part("replay", "v0", Bytes::from(vec![0; length]));
    }
    let path = create_capped_path(1.375e6);
    let shields = [0; 2].map(|_| (start_shield(&origin), path.clone()));
    let (mut edge, mut events) = start_edge(shields, 0);
    let (mut commit_times_ms, mut max_delay_ms) = (BTreeMap::new(), 0);
    let (mut next_msn, mut open_count, mut segment_bytes) = (0, 0, 0);
    let live_viewer = RequestId {
        connection: u64::MAX,
        stream: 1,
    };
    edge.send_request(live_viewer, "/live/final/master.m3u8", read_clock());
    for now_ms in 0..23_000 {
        if now_ms >= 3000 && now_ms % 500 == 0 {
            let key = origin.publish_timed_part("final", "v0", 500_000, vec![0; 500_000].into());
            commit_times_ms.insert(key, now_ms);
        }
        if now_ms >= 3000 && now_ms % 100 == 0 && open_count < 8 {
            let id = RequestId {
                connection: next_msn,
                stream: 1,
            };
            let target = format!("/live/replay/{epoch}/v0/s{}.m4s", next_msn % 100);
            edge.send_request(id, &target, read_clock());
            (next_msn, open_count) = (next_msn + 1, open_count + 1);
        }
        sleep(Duration::from_millis(1)).await;
        while let Ok(event) = events.try_recv() {
            if let Event::HeldEndAdvanced { epoch, end, .. } = event {
                commit_times_ms.retain(|key, _| key.epoch != epoch || key.index >= end);
            }
            edge.handle_event(event, read_clock());
        }
        edge.advance_to(read_clock());
        while let Some((id, response)) = edge.poll_response() {
            if id == live_viewer {
                assert_eq!(response.status, Some(200));
                continue;
            }
            open_count -= 1;
            segment_bytes += response.body.len() * usize::from(response.status == Some(200));
        }
        max_delay_ms = max_delay_ms.max(now_ms - commit_times_ms.values().min().unwrap_or(&now_ms));
    }
    println!("max_delay_ms={max_delay_ms}, segment_bytes={segment_bytes}");
    // A part needs the link for 364 ms, and the link has 7.5 MB to spare.
    assert!(max_delay_ms < 800 && segment_bytes > 3_750_000);
}

async fn run_overload(bytes_per_s: f64) -> Outcome {
    let origin = ScriptedUpstream::new();
    let epoch = origin.create_stream("final", build_definition(PART_LENGTHS.len()));
    (0..6 * HISTORY_SEGMENT_COUNT).for_each(|index| drop(publish_parts(&origin, index, 2)));
    (0..24).for_each(|index| drop(publish_parts(&origin, index, 1)));
    let mut edges = start_edges(&origin, bytes_per_s);
    let (mut random, mut outcome) = (Xoshiro256PlusPlus::seed_from_u64(0), Outcome::default());
    let mut request_times_ms =
        Vec::from_iter((0..VIEWER_COUNT).map(|_| OVERLOAD_MS.start + random.random_range(0..1000)));
    // By edge and part, until that edge holds it.
    let mut commit_times_ms = BTreeMap::new();
    for now_ms in 0..OVERLOAD_MS.end + 2000 {
        if now_ms % 333 == 0 {
            let keys = publish_parts(&origin, now_ms / 333, 1);
            for key in keys.into_iter().filter(|_| now_ms >= OVERLOAD_MS.start) {
                commit_times_ms.extend((0..edges.len()).map(|index| ((index, key), now_ms)));
            }
        }
        for viewer in (0..VIEWER_COUNT).filter(|_| OVERLOAD_MS.contains(&now_ms)) {
            if request_times_ms[viewer as usize] == now_ms {
                let id = RequestId {
                    connection: viewer,
                    stream: now_ms as u32,
                };
                let (track, msn) = (
                    3 + viewer % 2,
                    random.random_range(0..HISTORY_SEGMENT_COUNT - 20),
                );
                let target = format!("/live/final/{epoch}/v{track}/s{msn}.m4s");
                edges[viewer as usize % 3]
                    .0
                    .send_request(id, &target, read_clock());
            }
        }
        sleep(Duration::from_millis(1)).await;
        for (index, (edge, events)) in edges.iter_mut().enumerate() {
            while let Ok(event) = events.try_recv() {
                if let Event::HeldEndAdvanced { track, end, .. } = event {
                    commit_times_ms.retain(|(edge, key), _| {
                        (*edge, key.track) != (index, track) || key.index >= end
                    });
                }
                edge.handle_event(event, read_clock());
            }
            edge.advance_to(read_clock());
            while let Some((id, response)) = edge.poll_response() {
                let request_ms = &mut request_times_ms[id.connection as usize];
                match response.status {
                    Some(200) => outcome.segment_bytes += response.body.len(),
                    Some(_) => {
                        outcome.max_refusal_delay_ms =
                            outcome.max_refusal_delay_ms.max(now_ms - *request_ms)
                    }
                    None => {}
                }
                *request_ms = now_ms + 1000;
            }
        }
        let oldest_ms = commit_times_ms.values().min().unwrap_or(&now_ms);
        outcome.max_live_delay_ms = outcome.max_live_delay_ms.max(now_ms - oldest_ms);
    }
    outcome
}

/// The first part of a segment has twice the mean length.
fn publish_parts(origin: &ScriptedUpstream, index: u64, scale: usize) -> Vec<PartKey> {
    let percentage = if index.is_multiple_of(6) { 200 } else { 80 };
    let publish_part = |(track, length)| {
        let bytes = Bytes::from(vec![0; length * scale * percentage / 100]);
        origin.publish_next_part("final", &format!("v{track}"), bytes)
    };
    Vec::from_iter(PART_LENGTHS.into_iter().enumerate().map(publish_part))
}

fn start_edges(
    origin: &Arc<ScriptedUpstream>,
    bytes_per_s: f64,
) -> [(ManualEdge, mpsc::Receiver<Event>); 3] {
    let shields = [0; 2].map(|_| (start_shield(origin), create_capped_path(bytes_per_s)));
    [0, 1, 0].map(|preferred_index| start_edge(shields.clone(), preferred_index))
}

fn create_capped_path(bytes_per_s: f64) -> Arc<Path> {
    Path::new(PathSpec {
        round_trip_ms: 2,
        bytes_per_s: Some(bytes_per_s),
        ..PathSpec::default()
    })
}

fn start_shield(origin: &Arc<ScriptedUpstream>) -> Arc<Server<Shield>> {
    let options = build_relay_options(RelayRole::Shield, std::slice::from_ref(origin));
    let (relay, _) = Relay::start(options);
    Server::new(Shield::new(relay, None, None), Default::default())
}

fn start_edge(
    shields: [(Arc<Server<Shield>>, Arc<Path>); 2],
    preferred_index: usize,
) -> (ManualEdge, mpsc::Receiver<Event>) {
    let mut options =
        build_relay_options(RelayRole::Edge, &[0; 2].map(|_| ScriptedUpstream::new()));
    let first_name = options.upstreams[0].name.clone();
    options.connector = Arc::new(move |name| {
        let (server, path) = &shields[preferred_index ^ usize::from(name != first_name)];
        let transport = connect_in_memory(server, CallerRole::Edge, Default::default());
        Box::pin(std::future::ready(Ok(path.wrap_transport(transport))))
    });
    let (relay, events) = Relay::start(options);
    (ManualEdge::new(relay, read_clock()), events)
}
