//! Which streams an edge loads and a shield prefetches, over real HTTP/2 and on Tokio's virtual clock.

#[path = "support/version_3.rs"]
mod version_3;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use livetier_relay::{
    Event, FillError, LoadReport, Priority, Relay, RelayOptions, RelayRole, Transport,
    testing::{
        ProbeMode, ScriptedUpstream, build_definition, build_relay_options, connect_in_memory,
        wait_until,
    },
};
use livetier_sequencer::Command;
use livetier_shield::Shield;
use livetier_timeline::{Epoch, PartKey, Stream, TrackId};
use livetier_wire::{CallerRole, ProbeError, Server, Source};
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};
use tokio::time::sleep;
use tokio_util::{io::InspectReader, sync::CancellationToken};
use version_3::limit_to_version_3;

const PART_INTERVAL: Duration = Duration::from_micros(333_333);
/// More than the time for which a stream stays selected.
const IDLE_PART_COUNT: usize = 96;

#[tokio::test(start_paused = true)]
async fn unwatched_streams_cost_an_edge_no_bytes_and_a_shield_no_fetches() {
    let mut byte_counts = Vec::new();
    for stream_count in [1, 100] {
        let tiers = Tiers::start(stream_count).await;
        let watched = tiers.epochs[0];
        tiers.publish_rounds(IDLE_PART_COUNT, &[watched]).await;
        let fetch_count = tiers.origin.get_fetches().len();
        tiers.received_byte_count.store(0, Ordering::Relaxed);
        tiers.publish_rounds(30, &[watched]).await;
        byte_counts.push(tiers.received_byte_count.load(Ordering::Relaxed));
        let fetches = tiers.origin.get_fetches().split_off(fetch_count);
        assert!(!fetches.is_empty() && fetches.iter().all(|fetch| fetch.key.epoch == watched));
        assert_eq!(list_loaded_streams(&tiers.edge), [watched].into());
    }
    // The cursor still advances with the answers to probes.
    assert!(byte_counts[1] < 2 * byte_counts[0], "{byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn isolated_edge_loads_a_stream_from_a_shield_that_is_behind_it_and_confirms_only_the_current_one()
 {
    let shields = [(); 2].map(|()| ScriptedUpstream::new());
    let [epoch, _] = ["earlier", "final"].map(|stream| {
        let epochs = shields.each_ref().map(|shield| {
            let epoch = shield.create_stream(stream, build_definition(1));
            shield.publish_next_part(stream, "v0", "first".into());
            epoch
        });
        epochs[0]
    });
    let (edge, mut events) = Relay::start(build_relay_options(RelayRole::Edge, &shields));
    sleep(Duration::from_secs(2)).await;
    shields[1].set_probe_mode(ProbeMode::Fail(ProbeError::NoLeader));
    shields[0].publish_next_part("earlier", "v0", "second".into());
    // The second shield never had this stream.
    let newest_epoch = shields[0].create_stream("newest", build_definition(1));
    sleep(Duration::from_secs(1)).await;
    shields[0].set_running(false);
    assert!(!list_loaded_streams(&edge).contains(&epoch));
    edge.request_stream(newest_epoch);
    sleep(Duration::from_millis(10)).await;
    edge.request_stream(epoch);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(edge.get_held_end(epoch, TrackId(0)), None);
    sleep(Duration::from_millis(1500)).await;
    assert_eq!(edge.get_held_end(epoch, TrackId(0)), Some(1));
    let fill = edge.get_part(build_key(epoch, 0), Priority::Rewind);
    assert_eq!(fill.wait_for_result().await, Ok("first".into()));

    while events.try_recv().is_ok() {}
    shields[0].set_running(true);
    while let Some(event) = events.recv().await
        && event != (Event::StreamReplaced { epoch })
    {
        assert!(!matches!(event, Event::Confirmed(_)), "{event:?}");
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(edge.get_held_end(epoch, TrackId(0)), Some(2));
}

#[tokio::test(start_paused = true)]
async fn idle_edge_keeps_the_stream_warm_that_another_edge_watches() {
    let tiers = Tiers::start(5).await;
    let (idle_edge, _) = Relay::start(tiers.build_edge_options());
    for &watched in &tiers.epochs[..2] {
        // The shield keeps a stream for as long again as the last edge did.
        tiers.publish_rounds(2 * IDLE_PART_COUNT, &[watched]).await;
        assert_eq!(list_loaded_streams(&idle_edge), [watched].into());
        let index = idle_edge.get_held_end(watched, TrackId(0)).unwrap() - 1;
        assert!(idle_edge.contains_part(build_key(watched, index)));
    }
}

#[tokio::test(start_paused = true)]
async fn shield_fetches_each_part_once_while_its_streams_come_and_go() {
    let tiers = Tiers::start(3).await;
    for watched in [0, 1, 0].map(|index| tiers.epochs[index]) {
        tiers.publish_rounds(3 * IDLE_PART_COUNT, &[watched]).await;
    }
    // Its held fetches outlast the selection.
    let stopped = tiers.epochs[0];
    for _ in 0..3 * IDLE_PART_COUNT {
        tiers.edge.request_stream(tiers.epochs[1]);
        tiers
            .origin
            .publish_next_part("stream-1", "v0", "part".into());
        sleep(PART_INTERVAL).await;
    }
    tiers.publish_rounds(3, &[stopped]).await;
    let mut keys = BTreeSet::new();
    for fetch in tiers.origin.get_fetches() {
        for index in (fetch.key.index..).take(fetch.part_count.into()) {
            assert!(
                keys.insert((fetch.key.epoch, index)),
                "{fetch:?} is repeated"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn part_of_an_unloaded_stream_is_unavailable_and_of_a_deleted_one_is_gone() {
    let tiers = Tiers::start(2).await;
    let loaded = list_loaded_streams(&tiers.edge);
    let index = tiers
        .epochs
        .iter()
        .position(|epoch| !loaded.contains(epoch))
        .unwrap();
    let (edge, key) = (&tiers.edge, build_key(tiers.epochs[index], 0));
    let result = edge.get_part(key, Priority::Rewind).wait_for_result().await;
    assert_eq!(result, Err(FillError::Unavailable));
    let stream = format!("stream-{index}");
    (tiers.origin.apply_command(Command::DeleteStream { stream })).unwrap();
    sleep(Duration::from_millis(1)).await;
    edge.wait_for_barrier().await;
    let result = edge.get_part(key, Priority::Rewind).wait_for_result().await;
    assert_eq!(result, Err(FillError::Gone));
}

/// Either upstream can deliver a record first, and either can be down.
#[tokio::test(start_paused = true)]
async fn barrier_covers_every_loaded_stream_while_streams_and_upstreams_change() {
    change_streams_and_upstreams(0).await;
}

#[tokio::test(start_paused = true)]
async fn barrier_covers_every_loaded_stream_with_upstreams_of_version_3() {
    change_streams_and_upstreams(1).await;
    change_streams_and_upstreams(2).await;
}

#[tokio::test(start_paused = true)]
async fn load_report_returns_in_the_table_with_version_3() {
    let upstream = [ScriptedUpstream::new()];
    upstream[0].create_stream("stream", build_definition(1));
    let (edge, _) = Relay::start(limit_to_version_3(
        build_relay_options(RelayRole::Edge, &upstream),
        1,
    ));
    let report = LoadReport {
        status: [1, 0, 400, 443, 80].into(),
        load: [300, 70_000, 9].into(),
        ..LoadReport::default()
    };
    edge.set_load_report(report.clone());
    sleep(Duration::from_secs(5)).await;
    let entries = edge.watch_load_table().borrow().clone().unwrap().entries;
    let values = entries.iter().map(|entry| (&entry.status, &entry.load));
    assert!(values.eq([(&Some(report.status), &report.load)]));
}

/// The first `old_count` upstreams have protocol version 3.
async fn change_streams_and_upstreams(old_count: usize) {
    for seed in 0..20 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let upstreams = [0; 2].map(|_| ScriptedUpstream::new());
        let options = build_relay_options(RelayRole::Edge, &upstreams);
        let (edge, _) = Relay::start(limit_to_version_3(options, old_count));
        let mut requested = None;
        for _ in 0..400 {
            let name = format!("stream-{}", random.random_range(0..24));
            let find_epoch =
                || upstreams[0].read_timeline(|_, timeline| timeline.find_epoch(&name));
            let (epoch, choice) = (find_epoch().flatten(), random.random_range(0..100));
            for upstream in &upstreams {
                match (epoch, choice) {
                    (None, _) => drop(upstream.create_stream(&name, build_definition(1))),
                    (Some(_), 0..3) => drop(upstream.apply_command(Command::DeleteStream {
                        stream: name.clone(),
                    })),
                    _ => drop(upstream.publish_next_part(&name, "v0", "part".into())),
                }
                if random.random_bool(0.3) {
                    tokio::task::yield_now().await;
                }
            }
            match (epoch, choice) {
                (Some(epoch), 3..20) => edge.request_stream(*requested.insert(epoch)),
                (_, 20..24) => {
                    upstreams[choice % 2].set_running(true);
                    upstreams[1 - choice % 2].set_running(false);
                }
                (_, 24..30) => {
                    requested = None;
                    sleep(Duration::from_secs(8)).await;
                }
                (_, 30..60) => assert_current(&edge, &upstreams[0], requested).await,
                _ => {}
            }
        }
    }
}

/// Checks after a barrier that `edge` has all names of `upstream`, and the state of its loaded streams.
async fn assert_current(edge: &Relay, upstream: &ScriptedUpstream, requested: Option<Epoch>) {
    edge.wait_for_barrier().await;
    let expected = upstream
        .read_timeline(|_, timeline| timeline.clone())
        .unwrap();
    edge.read_timeline(|_, timeline| {
        let names =
            [timeline, &expected].map(|timeline| BTreeSet::from_iter(timeline.iter_names()));
        assert_eq!(names[0], names[1]);
        for stream in timeline.streams() {
            let expected_tail = expected.get_stream(stream.epoch).map(Stream::to_tail);
            assert_eq!(Some(stream.to_tail()), expected_tail);
        }
    });
    if let Some(epoch) = requested.filter(|&epoch| expected.get_stream(epoch).is_some()) {
        wait_until("the stream is loaded", || {
            list_loaded_streams(edge).contains(&epoch)
        })
        .await;
    }
}

fn list_loaded_streams(relay: &Relay) -> BTreeSet<Epoch> {
    let list =
        relay.read_timeline(|_, timeline| timeline.streams().map(|stream| stream.epoch).collect());
    list.unwrap_or_default()
}

fn build_key(epoch: Epoch, index: u64) -> PartKey {
    let track = TrackId(0);
    PartKey {
        epoch,
        track,
        index,
    }
}

/// An origin with the streams `stream-N`, a real shield and an edge.
struct Tiers {
    origin: Arc<ScriptedUpstream>,
    server: Arc<Server<Shield>>,
    edge: Relay,
    epochs: Vec<Epoch>,
    received_byte_count: Arc<AtomicUsize>,
}

impl Tiers {
    async fn start(stream_count: usize) -> Self {
        let origin = ScriptedUpstream::new();
        let create = |index| origin.create_stream(&format!("stream-{index}"), build_definition(1));
        let epochs = (0..stream_count).map(create).collect();
        let (relay, _) = Relay::start(build_relay_options(
            RelayRole::Shield,
            std::slice::from_ref(&origin),
        ));
        let server = Server::new(Shield::new(relay, None, None), CancellationToken::new());
        let received_byte_count = Arc::<AtomicUsize>::default();
        let (edge, _) = Relay::start(build_edge_options(&server, received_byte_count.clone()));
        let tiers = Self {
            origin,
            server,
            edge,
            epochs,
            received_byte_count,
        };
        tiers.publish_rounds(6, &[]).await;
        tiers
    }

    fn build_edge_options(&self) -> RelayOptions {
        build_edge_options(&self.server, Arc::default())
    }

    /// Publishes `part_count` parts of each stream in real time and out of phase, while the edge's viewers request `watched`.
    async fn publish_rounds(&self, part_count: usize, watched: &[Epoch]) {
        for _ in 0..part_count {
            watched
                .iter()
                .for_each(|&epoch| self.edge.request_stream(epoch));
            let start = tokio::time::Instant::now();
            for (index, number) in (0..self.epochs.len()).zip(1..) {
                let bytes = rand::random::<[u8; 16]>().to_vec().into();
                (self.origin).publish_next_part(&format!("stream-{index}"), "v0", bytes);
                tokio::time::sleep_until(start + PART_INTERVAL * number / self.epochs.len() as u32)
                    .await;
            }
        }
    }
}

fn build_edge_options(server: &Arc<Server<Shield>>, byte_count: Arc<AtomicUsize>) -> RelayOptions {
    let server = server.clone();
    let connect = move || -> Box<dyn Transport> {
        let transport = connect_in_memory(&server, CallerRole::Edge, CancellationToken::new());
        let byte_count = byte_count.clone();
        Box::new(InspectReader::new(transport, move |bytes| {
            byte_count.fetch_add(bytes.len(), Ordering::Relaxed);
        }))
    };
    RelayOptions {
        connector: Arc::new(move |_| Box::pin(std::future::ready(Ok(connect())))),
        ..build_relay_options(RelayRole::Edge, &[ScriptedUpstream::new()])
    }
}
