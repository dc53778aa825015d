//! Real relays behind one inbound link, over a range of part sizes, link rates and round trips.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use livetier_relay::{
    Event, Priority, Relay, RelayOptions, RelayRole,
    testing::{
        ScriptedUpstream, build_definition, build_relay_options, connect_in_memory, wait_until,
    },
};
use livetier_shield::Shield;
use livetier_timeline::{PartKey, StreamDefinition};
use livetier_wire::{CallerRole, FetchError, HistoryRequest, Server, Source};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    fixture::open_connection,
    path::{Path, PathSpec},
};

/// The bytes per second of each track. The ladder has 8 Mbit/s.
const TRACK_RATES: [u64; 3] = [150_000, 300_000, 550_000];
const LADDER_BYTES_PER_S: f64 = 1e6;

/// Replicas of one stream, whose segments last at least 2 s.
struct Ladder {
    upstreams: Vec<Arc<ScriptedUpstream>>,
    part_ms: u64,
    /// Divides [`TRACK_RATES`].
    rate_divisor: u64,
}

/// A relay, and the times at which it came to hold each part.
struct Follower {
    relay: Relay,
    held_ends: Arc<Mutex<Vec<(PartKey, Instant)>>>,
}

#[tokio::test(start_paused = true)]
async fn edge_recovers_from_a_pause_on_any_link_that_carries_the_ladder() {
    let mut failures = Vec::new();
    for case @ (part_ms, rate_divisor, utilization, round_trip_ms) in list_cases() {
        let ladder = Ladder::new(3, part_ms, rate_divisor);
        let path = Path::new(PathSpec {
            pause_ms: 3000..4000,
            ..ladder.build_path(utilization, round_trip_ms)
        });
        let follower = Follower::start(ladder.build_options(RelayRole::Edge, &[&path])).await;
        path.start_clock();
        ladder.publish_for(32_000).await;
        let delay = follower.measure_delay(&ladder, 12_000).await;
        let byte_ratio = path.count_bytes() as f64 / (44.0 * ladder.get_bytes_per_s());
        if delay.as_millis() as u64 > part_ms + round_trip_ms + 100 || byte_ratio > 1.15 {
            failures.push(format!("{case:?}: {delay:?}, bytes x{byte_ratio:.2}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn new_shield_leaves_a_near_origin_that_pauses_while_it_holds_the_first_fetches() {
    let ladder = Ladder::new(2, 333, 100);
    let paths = [0..60_000, 0..0].map(|pause_ms| {
        Path::new(PathSpec {
            round_trip_ms: 4,
            pause_ms,
            ..PathSpec::default()
        })
    });
    let follower =
        Follower::start(ladder.build_options(RelayRole::Shield, &paths.each_ref())).await;
    paths[0].start_clock();
    let delay = follower.measure_delay(&ladder, 333).await;
    assert!(delay < Duration::from_millis(500), "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn shield_fetches_each_part_once_on_any_link_that_carries_the_ladder() {
    let mut failures = Vec::new();
    for case @ (part_ms, rate_divisor, utilization, round_trip_ms) in list_cases() {
        let ladder = Ladder::new(3, part_ms, rate_divisor);
        let path = Path::new(ladder.build_path(utilization, round_trip_ms));
        let _follower = Follower::start(ladder.build_options(RelayRole::Shield, &[&path])).await;
        let parts = ladder.publish_for(12_000).await;
        let repeats = parts
            .iter()
            .filter(|(key, _)| ladder.count_fetches(*key) > 1);
        if let repeat_count @ 1.. = repeats.count() {
            failures.push(format!("{case:?}: {repeat_count} repeated fetches"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn shield_with_a_peer_asks_no_second_origin_during_a_short_overload_of_its_own_link() {
    for utilization in [1.2, 1.3] {
        let ladder = Ladder::new(3, 333, 4);
        let path = Path::new(ladder.build_path(utilization, 2));
        let mut options = ladder.build_options(RelayRole::Shield, &[&path]);
        options.upstreams[2].is_peer = true;
        let _follower = Follower::start(options).await;
        let parts = ladder.publish_for(1000).await;
        sleep(Duration::from_secs(3)).await;
        for (key, _) in parts {
            let origins = ladder.upstreams[..2].iter();
            let fetch_count: usize = origins.map(|origin| origin.count_fetches(key)).sum();
            assert_eq!(fetch_count, 1, "{key}, utilization={utilization}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn upstream_that_is_slower_than_the_ladder_delays_no_part_by_one_second() {
    let mut failures = Vec::new();
    for role in [RelayRole::Edge, RelayRole::Shield] {
        for part_ms in [100, 333, 1000, 4000] {
            for utilization in [3.0, 10.0, 100.0] {
                let ladder = Ladder::new(3, part_ms, 1);
                let slow_path = Path::new(ladder.build_path(utilization, 2));
                let fast_path = Path::new(ladder.build_path(0.01, 2));
                let options = ladder.build_options(role, &[&slow_path, &fast_path]);
                let follower = Follower::start(options).await;
                let delay = follower.measure_delay(&ladder, 12_000).await;
                if delay > Duration::from_secs(1) {
                    failures.push(format!("{role:?}, {part_ms} ms, x{utilization}: {delay:?}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn rewinds_do_not_hide_a_shield_that_is_too_slow_for_live_parts() {
    check_slow_upstream_beside_rewinds(RelayRole::Edge).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "live parts are seconds late: see SL1 in docs/known-issues.md"]
async fn rewinds_do_not_hide_an_origin_that_is_too_slow_for_live_parts() {
    check_slow_upstream_beside_rewinds(RelayRole::Shield).await;
}

async fn check_slow_upstream_beside_rewinds(role: RelayRole) {
    let mut failures = Vec::new();
    for utilization in [0.5, 0.8, 1.2, 1.5, 2.0, 3.0] {
        for is_refused_by_slow_upstream in [false, true] {
            let ladder = Ladder::new(2, 333, 4);
            let keys = ladder.publish_replay(&Bytes::from(vec![0; 25_000]));
            for key in keys[..380].iter().filter(|_| is_refused_by_slow_upstream) {
                ladder.upstreams[0].script_refusal(*key, FetchError::UNAVAILABLE);
            }
            let slow_path = Path::new(ladder.build_path(utilization, 2));
            let fast_path = Path::new(ladder.build_path(0.01, 2));
            let options = ladder.build_options(role, &[&slow_path, &fast_path]);
            let follower = Follower::start(options).await;
            follower.request_streams();
            sleep(Duration::from_secs(3)).await;
            let relay = follower.relay.clone();
            tokio::spawn(async move {
                for key in keys {
                    let fill = relay.get_part(key, Priority::Rewind);
                    tokio::spawn(async move { fill.wait_for_result().await });
                    sleep(Duration::from_millis(30)).await;
                }
            });
            let delay = follower.measure_delay(&ladder, 12_000).await;
            // P3b allows three later parts.
            if delay >= 4 * Duration::from_millis(ladder.part_ms) {
                failures.push(format!(
                    "{role:?}, x{utilization}, {is_refused_by_slow_upstream}: {delay:?}"
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn history_loads_at_the_rate_of_a_slow_link() {
    let ladder = Ladder::with_history();
    let mut history_bytes = None;
    for bytes_per_s in [1e9, 1e6, 3e5] {
        let path = Path::new(PathSpec {
            bytes_per_s: Some(bytes_per_s),
            ..PathSpec::default()
        });
        let duration = ladder.measure_history_load(&[&path]).await;
        let history_bytes = *history_bytes.get_or_insert(path.count_bytes());
        assert!(
            duration.as_secs_f64() < 1.0 + 1.6 * history_bytes as f64 / bytes_per_s,
            "{history_bytes} bytes take {duration:?} at bytes_per_s={bytes_per_s}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn history_leaves_a_slow_upstream() {
    let slow_path = Path::new(PathSpec {
        bytes_per_s: Some(1e5),
        ..PathSpec::default()
    });
    let paths = [&slow_path, &Path::new(PathSpec::default())];
    let duration = Ladder::with_history().measure_history_load(&paths).await;
    assert!(duration < Duration::from_secs(3), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn requested_history_is_loaded_before_that_of_other_streams() {
    let ladder = Ladder::new(1, 333, 1000);
    let publish_stream = |index| {
        let (origin, name) = (&ladder.upstreams[0], format!("stream-{index}"));
        origin.create_stream(&name, build_definition(1));
        (0..240)
            .map(|_| origin.publish_next_part(&name, "v0", "part".into()))
            .max()
    };
    let key = (0..200).filter_map(publish_stream).max().unwrap();
    let path = Path::new(PathSpec {
        round_trip_ms: 160,
        ..PathSpec::default()
    });
    let shield = Follower::start(ladder.build_options(RelayRole::Shield, &[&path])).await;
    let cluster = shield.relay.read_timeline(|cluster, _| cluster).unwrap();
    let server = Server::new(Shield::new(shield.relay, None, None), Default::default());
    let transport = connect_in_memory(&server, CallerRole::Edge, Default::default());
    let (connection, start) = (open_connection(transport).await, Instant::now());
    let request = HistoryRequest {
        cluster,
        epoch: key.epoch,
        track: key.track,
        before_msn: 10,
    };
    let page = connection.fetch_history(request, || {}).await.unwrap();
    assert_eq!(page.len(), 10);
    assert!(start.elapsed() < Duration::from_millis(200));
}

#[tokio::test(start_paused = true)]
async fn cold_edge_lists_within_four_round_trips_and_is_warm_within_a_further_second() {
    for part_ms in [33, 100, 333, 1000] {
        for round_trip_ms in [20, 60, 160] {
            let ladder = Ladder::new(2, part_ms, 10);
            (0..7900 / part_ms).for_each(|_| drop(ladder.publish_parts()));
            let path = Path::new(ladder.build_path(0.001, round_trip_ms));
            let keys = ladder.publish_parts();
            let (relay, _) = Relay::start(ladder.build_options(RelayRole::Edge, &[&path]));
            sleep(Duration::from_millis(4 * round_trip_ms)).await;
            for key in keys {
                assert_eq!(
                    relay.get_held_end(key.epoch, key.track),
                    Some(key.index + 1),
                    "part_ms={part_ms}, round_trip_ms={round_trip_ms}"
                );
            }
            // The longest tail has 128 parts, of which a track fetches one in 12 ms.
            sleep(Duration::from_millis(if part_ms < 100 {
                1600
            } else {
                1000
            }))
            .await;
            assert!(
                relay.get_state().is_warm,
                "part_ms={part_ms}, round_trip_ms={round_trip_ms}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cold_edge_fetches_a_tail_that_exceeds_its_cache_once() {
    for cache_bytes in [1 << 20, 6 << 20, 12 << 20] {
        let ladder = Ladder::new(1, 6000, 1);
        let keys: Vec<_> = (0..5).flat_map(|_| ladder.publish_parts()).collect();
        let path = Path::new(ladder.build_path(0.01, 2));
        let (relay, _) = Relay::start(RelayOptions {
            cache_bytes,
            ..ladder.build_options(RelayRole::Edge, &[&path])
        });
        sleep(Duration::from_secs(1)).await;
        assert!(relay.get_state().is_warm, "cache_bytes={cache_bytes}");
        assert!(keys.iter().all(|key| ladder.count_fetches(*key) <= 1));
    }
}

#[tokio::test(start_paused = true)]
async fn rewinds_leave_live_parts_their_bitrate_on_a_full_link() {
    let mut failures = Vec::new();
    let links = [
        (333, 0.6, 2),
        (333, 0.73, 60),
        (500, 0.73, 2),
        (1000, 0.85, 2),
    ];
    let cases = links.into_iter().flat_map(|link| [(link, 1), (link, 2)]);
    for case @ ((part_ms, utilization, round_trip_ms), upstream_count) in cases {
        let ladder = Ladder::new(upstream_count, part_ms, 1);
        let bytes = Bytes::from(vec![0; 100_000]);
        let keys = ladder.publish_replay(&bytes);
        // With two upstreams, the one that sends the live parts sends no rewinds.
        for key in keys[..380].iter().filter(|_| upstream_count > 1) {
            ladder.upstreams[0].script_refusal(*key, FetchError::UNAVAILABLE);
        }
        let path = Path::new(ladder.build_path(utilization, round_trip_ms));
        let follower = Follower::start(ladder.build_options(RelayRole::Edge, &[&path])).await;
        follower.request_streams();
        sleep(Duration::from_secs(3)).await;
        for keys in keys.chunks(100).map(<[_]>::to_vec) {
            let relay = follower.relay.clone();
            tokio::spawn(async move {
                for key in keys {
                    let fill = relay.get_part(key, Priority::Rewind);
                    while fill.get_result().is_none() {
                        sleep(Duration::from_millis(5)).await;
                    }
                }
            });
        }
        let delay = follower.measure_delay(&ladder, 20_000).await;
        let is_fetched = |key: &&PartKey| follower.relay.get_complete_part(**key).is_some();
        let rewind_bytes = keys[..380].iter().filter(is_fetched).count() * bytes.len();
        let spare_bytes = 20.0 * LADDER_BYTES_PER_S * (1.0 / utilization - 1.0);
        println!(
            "{case:?}: {delay:?}, share of the spare bytes {:.2}",
            rewind_bytes as f64 / spare_bytes
        );
        if delay.as_millis() as u64 > 3 * part_ms || (rewind_bytes as f64) < spare_bytes / 2.0 {
            failures.push(format!("{case:?}: {delay:?}, rewind_bytes={rewind_bytes}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Returns the part duration, the rate divisor, the link's utilization and its round trip.
fn list_cases() -> Vec<(u64, u64, f64, u64)> {
    let mut cases = Vec::new();
    for part_ms in [100, 333, 1000, 4000] {
        for rate_divisor in [1, 4] {
            for utilization in [0.4, 0.73, 0.85] {
                cases.extend([2, 60, 160].map(|ms| (part_ms, rate_divisor, utilization, ms)));
            }
        }
    }
    cases
}

impl Ladder {
    fn new(upstream_count: usize, part_ms: u64, rate_divisor: u64) -> Self {
        let upstreams: Vec<_> = (0..upstream_count)
            .map(|_| ScriptedUpstream::new())
            .collect();
        let definition = StreamDefinition {
            target_duration_s: (part_ms / 1000).max(2) as _,
            part_target_s: part_ms as f64 / 1e3,
            ..build_definition(TRACK_RATES.len())
        };
        for upstream in &upstreams {
            upstream.create_stream("final", definition.clone());
        }
        Self {
            upstreams,
            part_ms,
            rate_divisor,
        }
    }

    /// Ten minutes with one part for each frame.
    fn with_history() -> Self {
        let ladder = Self::new(3, 33, 1000);
        (0..18_000).for_each(|_| drop(ladder.publish_parts()));
        ladder
    }

    fn get_bytes_per_s(&self) -> f64 {
        LADDER_BYTES_PER_S / self.rate_divisor as f64
    }

    fn build_path(&self, utilization: f64, round_trip_ms: u64) -> PathSpec {
        PathSpec {
            round_trip_ms,
            bytes_per_s: Some(self.get_bytes_per_s() / utilization),
            ..PathSpec::default()
        }
    }

    /// Each upstream is behind the element of `paths` with its index, or else behind the last.
    fn build_options(&self, role: RelayRole, paths: &[&Arc<Path>]) -> RelayOptions {
        let mut options = build_relay_options(role, &self.upstreams);
        let paths: Vec<_> = paths.iter().copied().cloned().collect();
        let (connect, specs) = (options.connector, options.upstreams.clone());
        options.connector = Arc::new(move |name| {
            let index = specs.iter().position(|spec| spec.name == name).unwrap();
            let (path, connecting) = (paths[index.min(paths.len() - 1)].clone(), connect(name));
            Box::pin(async move { Ok(path.wrap_transport(connecting.await?)) })
        });
        options
    }

    /// Publishes one part of each track.
    fn publish_parts(&self) -> Vec<PartKey> {
        let publish_part = |(index, rate): (usize, u64)| {
            let length = rate * self.part_ms / 1000 / self.rate_divisor;
            let bytes = Bytes::from(vec![index as u8; length as usize]);
            let keys = self.upstreams.iter().map(|upstream| {
                let (track, duration_us) = (format!("v{index}"), self.part_ms as u32 * 1000);
                upstream.publish_timed_part("final", &track, duration_us, bytes.clone())
            });
            keys.max().unwrap()
        };
        Vec::from_iter(TRACK_RATES.into_iter().enumerate().map(publish_part))
    }

    /// Publishes the stream `replay`, with 400 parts of `bytes`.
    fn publish_replay(&self, bytes: &Bytes) -> Vec<PartKey> {
        let mut keys = Vec::new();
        for upstream in &self.upstreams {
            upstream.create_stream("replay", build_definition(1));
            let publish_part = |_| upstream.publish_next_part("replay", "v0", bytes.clone());
            keys = Vec::from_iter((0..400).map(publish_part));
        }
        keys
    }

    /// Publishes in real time. Returns each part with its commit time.
    async fn publish_for(&self, duration_ms: u64) -> Vec<(PartKey, Instant)> {
        let mut parts = Vec::new();
        for _ in 0..duration_ms / self.part_ms {
            let keys = self.publish_parts();
            parts.extend(keys.into_iter().map(|key| (key, Instant::now())));
            sleep(Duration::from_millis(self.part_ms)).await;
        }
        parts
    }

    fn count_fetches(&self, key: PartKey) -> usize {
        let upstreams = self.upstreams.iter();
        upstreams.map(|upstream| upstream.count_fetches(key)).sum()
    }

    async fn measure_history_load(&self, paths: &[&Arc<Path>]) -> Duration {
        let start = Instant::now();
        let (relay, mut events) = Relay::start(self.build_options(RelayRole::Edge, paths));
        let mut loaded_count = 0;
        wait_until("the history is loaded", || {
            while let Ok(event) = events.try_recv() {
                loaded_count += usize::from(matches!(event, Event::HistoryLoaded { .. }));
            }
            loaded_count >= TRACK_RATES.len()
        })
        .await;
        assert!(
            relay.read_timeline(|_, timeline| timeline.clone())
                == self.upstreams[0].read_timeline(|_, timeline| timeline.clone())
        );
        start.elapsed()
    }
}

impl Follower {
    async fn start(options: RelayOptions) -> Self {
        let (relay, mut events) = Relay::start(options);
        let held_ends = Arc::<Mutex<Vec<_>>>::default();
        let recorded_ends = held_ends.clone();
        tokio::spawn(async move {
            while let Some(event) = events.recv().await {
                if let Event::HeldEndAdvanced { epoch, track, end } = event {
                    let index = end;
                    let key = PartKey {
                        epoch,
                        track,
                        index,
                    };
                    recorded_ends.lock().push((key, Instant::now()));
                }
            }
        });
        sleep(Duration::from_secs(3)).await;
        Self { relay, held_ends }
    }

    fn request_streams(&self) {
        for name in ["final", "replay"] {
            let find_epoch = |_, timeline: &livetier_timeline::Timeline| timeline.find_epoch(name);
            let epoch = self.relay.read_timeline(find_epoch).flatten();
            self.relay.request_stream(epoch.unwrap());
        }
    }

    /// Publishes for `duration_ms`. Returns the longest time until one of those parts was held.
    async fn measure_delay(&self, ladder: &Ladder, duration_ms: u64) -> Duration {
        assert!(self.relay.get_state().is_warm);
        let parts = ladder.publish_for(duration_ms).await;
        sleep(Duration::from_secs(2)).await;
        let held_ends = self.held_ends.lock();
        let delays = parts.into_iter().map(|(key, committed_at)| {
            let held = held_ends
                .iter()
                .find(|(end, _)| end.track == key.track && end.index > key.index);
            held.map_or(Instant::now(), |held| held.1) - committed_at
        });
        delays.max().unwrap()
    }
}
