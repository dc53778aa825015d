//! A relay between scripted upstreams, over real HTTP/2 and on Tokio's virtual clock.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use livetier_relay::{
    FillError, LoadReport, PathState, Priority, Relay, RelayRole, Requester,
    testing::{ProbeMode, ScriptedUpstream, build_definition, build_relay_options, wait_until},
};
use livetier_sequencer::Command;
use livetier_timeline::{PartKey, Timeline, TrackId};
use livetier_wire::{ClusterId, FetchError, ProbeError, Source};
use tokio::time::{sleep, timeout};

#[tokio::test(start_paused = true)]
async fn cold_start_fetches_the_newest_parts_first_and_then_loads_history() {
    let upstream = create_upstream(1, 6 * 1500 + 3);
    let relay = start_warm_edge(&[&upstream]).await;
    let fetches = upstream.get_fetches();
    let list_indices = |priority| {
        fetches
            .iter()
            .filter(|fetch| fetch.priority == priority)
            .map(|fetch| fetch.key.index)
            .collect::<Vec<_>>()
    };
    assert_eq!(list_indices(Priority::Live), [9002, 9003, 9004]);
    assert_eq!(
        list_indices(Priority::Join),
        Vec::from_iter((8994..9002).rev())
    );
    wait_for_timeline(&relay, &upstream).await;
}

#[tokio::test(start_paused = true)]
async fn lost_part_in_the_live_tail_delays_readiness_only_for_some_seconds() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let upstream = create_upstream(1, 5);
        let lost_key = publish_parts(&upstream, 1);
        (0..10_000).for_each(|_| {
            upstream.script_refusal(
                lost_key,
                FetchError::Unavailable {
                    retry_after: Duration::from_secs(1),
                },
            )
        });
        let (relay, _) = Relay::start(build_relay_options(role, &[upstream]));
        sleep(Duration::from_secs(3)).await;
        assert!(!relay.get_state().is_warm);
        sleep(Duration::from_secs(17)).await;
        assert!(relay.get_state().is_warm);
    }
}

#[tokio::test(start_paused = true)]
async fn rewind_leaves_the_region_only_after_its_shields_have_refused_it() {
    let upstreams = [create_upstream(1, 600), create_upstream(1, 600)];
    let last_key = upstreams
        .each_ref()
        .map(|upstream| publish_parts(upstream, 1))[0];
    let mut options = build_relay_options(RelayRole::Edge, &upstreams);
    options.upstreams[1].is_remote = true;
    let (relay, _) = Relay::start(options);
    wait_for_timeline(&relay, &upstreams[0]).await;
    for (index, is_refused) in [(0, false), (1, true)] {
        let key = PartKey { index, ..last_key };
        if is_refused {
            let retry_after = Duration::from_secs(1);
            upstreams[0].script_refusal(key, FetchError::Unavailable { retry_after });
        }
        let fill = relay.get_part(key, Priority::Rewind);
        wait_until("the fill ends", || fill.get_result().is_some()).await;
        assert!(
            relay.get_complete_part(key).is_some(),
            "is_refused={is_refused}"
        );
        assert_eq!(upstreams[1].count_fetches(key), usize::from(is_refused));
    }
}

#[tokio::test(start_paused = true)]
async fn history_is_loaded_within_one_second_although_the_best_upstream_withholds_it() {
    let upstreams = [create_upstream(1, 6 * 3600), create_upstream(1, 6 * 3600)];
    let mut options = build_relay_options(RelayRole::Edge, &upstreams);
    let (connect, best_name) = (options.connector, options.upstreams[0].name.clone());
    let connection_count = AtomicUsize::new(0);
    options.connector = Arc::new(move |name| {
        // The third connection carries the history.
        if name != best_name || connection_count.fetch_add(1, Ordering::Relaxed) != 2 {
            return connect(name);
        }
        let (client_end, mut server_end) = tokio::io::duplex(1 << 16);
        tokio::spawn(async move { tokio::io::copy(&mut server_end, &mut tokio::io::sink()).await });
        Box::pin(async { Ok(Box::new(client_end) as _) })
    });
    let (relay, _) = Relay::start(options);
    let loading = wait_for_timeline(&relay, &upstreams[0]);
    timeout(Duration::from_secs(1), loading).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn shield_sends_rewinds_beyond_32_to_its_second_followed_origin() {
    let upstreams = [0; 3].map(|_| create_upstream(1, 0));
    let [key, ..] = upstreams
        .each_ref()
        .map(|upstream| publish_parts(upstream, 100));
    let relay = start_warm_relay(RelayRole::Shield, &upstreams.each_ref()).await;
    sleep(Duration::from_secs(1)).await;
    let keys = (0..70).map(|index| PartKey { index, ..key });
    for fill in Vec::from_iter(
        keys.clone()
            .map(|key| relay.get_part(key, Priority::Rewind)),
    ) {
        fill.wait_for_result().await.unwrap();
    }
    let fetch_counts: [usize; 3] =
        upstreams.map(|upstream| keys.clone().map(|key| upstream.count_fetches(key)).sum());
    // The parts of a segment stay together.
    assert_eq!(fetch_counts, [36, 34, 0]);
}

#[tokio::test(start_paused = true)]
async fn edges_ask_the_same_shield_for_each_segment_of_a_burst() {
    let upstreams = [0; 4].map(|_| create_upstream(1, 0));
    let [key, ..] = (upstreams.each_ref()).map(|upstream| publish_parts(upstream, 6 * 1010));
    let segment_keys = (0..1000).map(|msn| PartKey {
        index: 6 * msn,
        ..key
    });
    for edge_index in 0..4 {
        let mut options = build_relay_options(RelayRole::Edge, &upstreams);
        options.upstreams.rotate_left(edge_index);
        let (relay, _) = Relay::start(options);
        wait_for_timeline(&relay, &upstreams[0]).await;
        sleep(Duration::from_secs(1)).await;
        let request_segment =
            |key| relay.get_parts(key, 6, Priority::Rewind, Requester::Downstream, None);
        for fill in Vec::from_iter(segment_keys.clone().flat_map(request_segment)) {
            fill.wait_for_result().await.unwrap();
        }
    }
    let segment_counts = upstreams.map(|upstream| {
        (segment_keys.clone())
            .filter(|key| upstream.count_fetches(*key) > 0)
            .count()
    });
    // Each edge sends its first segments to its best shield.
    assert!(
        segment_counts
            .iter()
            .all(|count| (200..300).contains(count)),
        "{segment_counts:?}"
    );
    assert!(
        segment_counts.iter().sum::<usize>() < 1050,
        "{segment_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn live_fetch_is_hedged_to_an_overloaded_shield_only_when_it_stalls() {
    let (upstreams, _relay, mut key) = start_edge_of_overloaded_shields().await;
    key.index += 1;
    let script = upstreams[0].script_fetch(key);
    publish_parts(&upstreams[0], 1);
    for chunk in ["p", "a", "r"] {
        sleep(Duration::from_millis(200)).await;
        script.send_chunk(chunk.into());
    }
    assert_eq!(upstreams[1].count_fetches(key), 0);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(upstreams[1].count_fetches(key), 1);
}

#[tokio::test(start_paused = true)]
async fn shield_waits_longer_for_its_peer_only_while_the_peer_answers() {
    // An idle peer is probed once a second, so the fault begins at several phases of that period.
    let cases = [(ProbeMode::Hold, 1), (ProbeMode::Answer, 0)];
    for (start_ms, (peer_mode, expected_fetch_count)) in
        (3000..4000).step_by(125).zip(cases.into_iter().cycle())
    {
        let upstreams = [0; 4].map(|_| create_upstream(1, 1));
        let [silent_origin, origin, _, peer] = &upstreams;
        let mut options = build_relay_options(RelayRole::Shield, &upstreams);
        options.upstreams[3].is_peer = true;
        let (_relay, _) = Relay::start(options);
        sleep(Duration::from_millis(start_ms)).await;
        silent_origin.set_probe_mode(ProbeMode::Hold);
        peer.set_probe_mode(peer_mode);
        sleep(Duration::from_millis(200)).await;
        let key = publish_parts(origin, 1);
        sleep(Duration::from_millis(200)).await;
        assert_eq!(origin.count_fetches(key), expected_fetch_count);
    }
}

#[tokio::test(start_paused = true)]
async fn shield_asks_one_peer_and_then_a_second_origin_once_its_origin_has_failed() {
    // The peers wait for the same origin, so they lack the part too.
    for (silence_ms, fetch_delay_ms) in [(200, 380), (330, 250), (700, 180)] {
        let upstreams = [0; 7].map(|_| create_upstream(1, 1));
        let [silent_origin, origin, ..] = &upstreams;
        let mut options = build_relay_options(RelayRole::Shield, &upstreams);
        for peer in &mut options.upstreams[3..] {
            peer.is_peer = true;
        }
        let (_relay, _) = Relay::start(options);
        sleep(Duration::from_secs(3)).await;
        silent_origin.set_probe_mode(ProbeMode::Hold);
        sleep(Duration::from_millis(silence_ms)).await;
        let key = publish_parts(origin, 1);
        sleep(Duration::from_millis(fetch_delay_ms - 100)).await;
        assert_eq!(origin.count_fetches(key), 0, "silence_ms={silence_ms}");
        sleep(Duration::from_millis(100)).await;
        assert_eq!(origin.count_fetches(key), 1, "silence_ms={silence_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn starved_shield_leaves_a_silent_origin_promptly_after_a_slow_election() {
    let origins = [0; 3].map(|_| create_upstream(1, 1));
    let _relay = start_warm_relay(RelayRole::Shield, &origins.each_ref()).await;
    sleep(Duration::from_secs(3)).await;
    for origin in &origins {
        origin.set_probe_mode(ProbeMode::Hold);
    }
    sleep(Duration::from_millis(600)).await;
    // The shield's timer fires late.
    tokio::time::advance(Duration::from_millis(100)).await;
    sleep(Duration::from_millis(50)).await;
    origins[1].set_probe_mode(ProbeMode::Answer);
    let key = publish_parts(&origins[1], 1);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(origins[1].count_fetches(key), 0);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(origins[1].count_fetches(key), 1);
}

#[tokio::test(start_paused = true)]
async fn rewinds_are_spread_and_not_hedged_while_a_shield_sheds_load() {
    let (upstreams, relay, key) = start_edge_of_overloaded_shields().await;
    let keys = (504..584).step_by(4).map(|index| PartKey { index, ..key });
    let _stalled_fills = Vec::from_iter(keys.clone().map(|key| {
        let scripts = upstreams
            .each_ref()
            .map(|upstream| upstream.script_fetch(key));
        (scripts, relay.get_part(key, Priority::Rewind))
    }));
    sleep(Duration::from_secs(1)).await;
    let [first_count, second_count]: [usize; 2] =
        upstreams.map(|upstream| keys.clone().map(|key| upstream.count_fetches(key)).sum());
    assert_eq!(first_count + second_count, 20);
    // The hash decides, until one shield has twice as many as the other.
    assert!(first_count.max(second_count) <= 2 * first_count.min(second_count) + 1);
}

#[tokio::test(start_paused = true)]
async fn relay_waits_while_its_event_queue_is_full_and_then_catches_up() {
    let upstream = create_upstream(1, 3);
    let options = build_relay_options(RelayRole::Edge, std::slice::from_ref(&upstream));
    let (relay, mut events) = Relay::start(options);
    while events.capacity() > 0 {
        sleep(Duration::from_secs(1)).await;
    }
    publish_parts(&upstream, 3);
    sleep(Duration::from_secs(1)).await;
    assert!(!has_timeline_of(&relay, &upstream));
    tokio::spawn(async move { while events.recv().await.is_some() {} });
    wait_for_timeline(&relay, &upstream).await;
}

#[tokio::test(start_paused = true)]
async fn next_parts_of_60_requested_streams_are_held_and_fetched_once() {
    let upstream = ScriptedUpstream::new();
    let streams: Vec<_> = (0..60).map(|index| format!("stream-{index}")).collect();
    let relay = start_warm_edge(&[&upstream]).await;
    for stream in &streams {
        relay.request_stream(upstream.create_stream(stream, build_definition(7)));
    }
    wait_until("all fetches are held", || {
        upstream.get_fetches().len() == 60 * 7 * 2
    })
    .await;
    for stream in &streams {
        let key = upstream.publish_next_part(stream, "v6", stream.clone().into());
        wait_until("the part is held", || {
            relay.get_held_end(key.epoch, TrackId(6)) == Some(1)
        })
        .await;
        assert_eq!(
            (upstream.count_fetches(key), relay.get_complete_part(key)),
            (1, Some(stream.clone().into()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn cold_node_beside_1000_idle_streams_prefetches_only_one_and_knows_all() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let (upstream, keys) = create_upstream_with_streams(1000);
        let relay = start_warm_relay(role, &[&upstream]).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(upstream.get_fetches().len(), 3);
        let name_count = relay.read_timeline(|_, timeline| timeline.iter_names().count());
        assert_eq!(name_count, Some(1000));
        keys.iter().for_each(|key| relay.request_stream(key.epoch));
        sleep(Duration::from_secs(1)).await;
        for key in keys {
            assert_eq!(relay.get_held_end(key.epoch, key.track), Some(1));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn edge_prefetches_a_stream_from_its_request_until_its_idle_timeout() {
    let (upstream, keys) = create_upstream_with_streams(10);
    let relay = start_warm_edge(&[&upstream]).await;
    let index = keys
        .iter()
        .position(|&key| !relay.contains_part(key))
        .unwrap();
    let is_next_part_prefetched = async || {
        let key = publish_stream_part(&upstream, index);
        sleep(Duration::from_millis(10)).await;
        let is_prefetched = upstream.count_fetches(key) > 0 && relay.contains_part(key);
        assert_eq!(
            relay.get_held_end(key.epoch, key.track),
            is_prefetched.then_some(key.index + 1)
        );
        is_prefetched
    };
    assert!(!is_next_part_prefetched().await);
    relay.request_stream(keys[index].epoch);
    sleep(Duration::from_secs(29)).await;
    assert!(relay.contains_part(keys[index]));
    assert!(is_next_part_prefetched().await);
    for key in keys.iter().filter(|&&key| key != keys[index]) {
        relay.request_stream(key.epoch);
    }
    sleep(Duration::from_secs(2)).await;
    assert!(!is_next_part_prefetched().await);
    assert!(!relay.contains_part(keys[index]));
}

#[tokio::test(start_paused = true)]
async fn shield_fetches_each_part_once_across_idle_periods() {
    let (upstream, first_keys) = create_upstream_with_streams(10);
    let relay = start_warm_relay(RelayRole::Shield, &[&upstream]).await;
    for _ in 0..2 {
        (first_keys.iter()).for_each(|key| relay.request_stream(key.epoch));
        sleep(Duration::from_secs(40)).await;
        // The fetches that were held when the streams became idle are still open.
        let keys = Vec::from_iter((0..10).map(|index| publish_stream_part(&upstream, index)));
        sleep(Duration::from_secs(1)).await;
        for key in keys {
            assert!(relay.contains_part(key));
            assert_eq!(upstream.count_fetches(key), 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cold_node_performs_its_handshakes_concurrently() {
    let handshake_duration = Duration::from_millis(160);
    let mut options = build_relay_options(RelayRole::Shield, &[create_upstream(1, 3)]);
    let connect = options.connector;
    options.connector = Arc::new(move |name| {
        let connecting = connect(name);
        Box::pin(async move {
            sleep(handshake_duration).await;
            connecting.await
        })
    });
    let (relay, _) = Relay::start(options);
    timeout(handshake_duration * 3 / 2, relay.wait_for_barrier())
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn prefill_is_not_prefetched_except_for_its_live_tail() {
    let upstream = create_upstream(1, 1);
    let relay = start_warm_edge(&[&upstream]).await;
    for _ in 1..3000 {
        publish_parts(&upstream, 1);
        sleep(Duration::from_millis(2)).await;
    }
    let key = publish_parts(&upstream, 1);
    wait_until("the live tail is held", || relay.contains_part(key)).await;
    assert_eq!(relay.get_held_end(key.epoch, key.track), Some(3001));
    // 60 s of media, 180 parts, pass before the prefill is recognized.
    assert!(upstream.get_fetches().len() < 220);
    assert!(
        relay
            .get_part(PartKey { index: 700, ..key }, Priority::Rewind)
            .wait_for_result()
            .await
            .is_ok()
    );
}

#[tokio::test(start_paused = true)]
async fn lagging_upstream_causes_no_step_back() {
    let (ahead, behind) = (create_upstream(1, 20), create_upstream(1, 5));
    behind.set_probe_mode(ProbeMode::Fail(ProbeError::NoPath));
    let relay = start_warm_edge(&[&ahead, &behind]).await;
    ahead.set_running(false);
    sleep(Duration::from_secs(5)).await;
    assert!(has_timeline_of(&relay, &ahead));
    assert_eq!(relay.get_state().freshness.path, PathState::NoPath);
    publish_parts(&behind, 20);
    wait_for_timeline(&relay, &behind).await;
}

#[tokio::test(start_paused = true)]
async fn new_cluster_is_adopted_only_when_the_old_one_answers_no_probe() {
    let (old, new) = (create_upstream(1, 20), create_upstream(2, 0));
    let key = new.publish_next_part("final", "v0", "other bytes".into());
    new.set_running(false);
    let relay = start_warm_edge(&[&old, &new]).await;
    relay
        .get_part(key, Priority::Rewind)
        .wait_for_result()
        .await
        .unwrap();
    new.set_running(true);
    sleep(Duration::from_secs(5)).await;
    assert!(has_timeline_of(&relay, &old));

    old.set_probe_mode(ProbeMode::Fail(ProbeError::NoPath));
    wait_for_timeline(&relay, &new).await;
    old.set_running(true);
    sleep(Duration::from_secs(5)).await;
    assert!(has_timeline_of(&relay, &new));
    assert_eq!(relay.get_complete_part(key).unwrap(), "other bytes");
}

#[tokio::test(start_paused = true)]
async fn fill_in_progress_is_not_reported_gone_when_the_cluster_changes() {
    let (old, new) = (create_upstream(1, 20), create_upstream(2, 30));
    new.set_running(false);
    let relay = start_warm_edge(&[&old, &new]).await;
    let key = PartKey {
        index: 0,
        ..publish_parts(&new, 1)
    };
    let _scripts = [&old, &new].map(|upstream| upstream.script_fetch(key));
    let fill = relay.get_part(key, Priority::Rewind);
    new.set_running(true);
    old.set_probe_mode(ProbeMode::Fail(ProbeError::NoPath));
    wait_for_timeline(&relay, &new).await;
    assert_ne!(fill.wait_for_result().await, Err(FillError::Gone));
}

#[tokio::test(start_paused = true)]
async fn barrier_needs_a_probe_that_is_sent_after_it() {
    let upstream = create_upstream(1, 1);
    let relay = start_warm_edge(&[&upstream]).await;
    upstream.set_probe_mode(ProbeMode::Hold);
    assert!(
        timeout(Duration::from_secs(5), relay.wait_for_barrier())
            .await
            .is_err()
    );
    upstream.set_probe_mode(ProbeMode::Answer);
    publish_parts(&upstream, 3);
    relay.wait_for_barrier().await;
    assert!(has_timeline_of(&relay, &upstream));
}

#[tokio::test(start_paused = true)]
async fn refusals_are_retried_elsewhere_until_the_budget_is_spent() {
    let (first, second) = (create_upstream(1, 999), create_upstream(1, 1000));
    let newest = publish_parts(&first, 1);
    let relay = start_warm_edge(&[&first, &second]).await;
    let keys: Vec<_> = (0..201).map(|index| PartKey { index, ..newest }).collect();
    first.script_refusal(keys[0], FetchError::UNAVAILABLE);
    assert!(
        relay
            .get_part(keys[0], Priority::Rewind)
            .wait_for_result()
            .await
            .is_ok()
    );
    let request_refused_part = |&key: &PartKey| {
        first.script_refusal(key, FetchError::UNAVAILABLE);
        second.script_refusal(key, FetchError::UNAVAILABLE);
        relay.get_part(key, Priority::Rewind)
    };
    for fill in Vec::from_iter(keys[1..].iter().map(request_refused_part)) {
        assert_eq!(fill.wait_for_result().await, Err(FillError::Unavailable));
    }
    let fetch_count: usize = keys[1..]
        .iter()
        .map(|&key| first.count_fetches(key) + second.count_fetches(key))
        .sum();
    assert_eq!(fetch_count, 200 + 100);
}

#[tokio::test(start_paused = true)]
async fn end_cancels_held_fills_and_deletion_drops_cached_parts() {
    let upstream = create_upstream(1, 0);
    let key = publish_parts(&upstream, 1);
    let relay = start_warm_edge(&[&upstream]).await;
    let held_fill = relay.get_part(PartKey { index: 1, ..key }, Priority::Live);
    upstream
        .apply_command(Command::EndStream {
            stream: "final".into(),
        })
        .unwrap();
    assert_eq!(held_fill.wait_for_result().await, Err(FillError::Gone));
    assert!(relay.contains_part(key));
    upstream
        .apply_command(Command::DeleteStream {
            stream: "final".into(),
        })
        .unwrap();
    wait_until("the part is dropped", || !relay.contains_part(key)).await;
}

#[tokio::test(start_paused = true)]
async fn load_report_returns_in_the_table() {
    let relay = start_warm_edge(&[&create_upstream(1, 0)]).await;
    relay.set_load_report(LoadReport {
        status: [1].into(),
        load: [2, 3].into(),
        ..LoadReport::default()
    });
    let table = relay
        .watch_load_table()
        .wait_for(Option::is_some)
        .await
        .unwrap()
        .clone()
        .unwrap();
    assert_eq!(table.entries[0].status.as_deref(), Some(&[1][..]));
    assert_eq!(*table.entries[0].load, [2, 3]);
}

fn create_upstream(cluster: u64, part_count: usize) -> Arc<ScriptedUpstream> {
    let upstream = ScriptedUpstream::with_cluster(ClusterId(cluster));
    upstream.create_stream("final", build_definition(1));
    if part_count > 0 {
        publish_parts(&upstream, part_count);
    }
    upstream
}

/// Also returns the key of the only part of each stream.
fn create_upstream_with_streams(stream_count: usize) -> (Arc<ScriptedUpstream>, Vec<PartKey>) {
    let upstream = ScriptedUpstream::new();
    let create_stream = |index| {
        upstream.create_stream(&format!("stream-{index}"), build_definition(1));
        publish_stream_part(&upstream, index)
    };
    let keys = (0..stream_count).map(create_stream).collect();
    (upstream, keys)
}

fn publish_stream_part(upstream: &ScriptedUpstream, stream_index: usize) -> PartKey {
    upstream.publish_next_part(&format!("stream-{stream_index}"), "v0", "part".into())
}

/// Returns the key of the last part.
fn publish_parts(upstream: &ScriptedUpstream, part_count: usize) -> PartKey {
    (0..part_count)
        .map(|_| upstream.publish_next_part("final", "v0", Bytes::from_static(b"part")))
        .max()
        .unwrap()
}

async fn start_warm_edge(upstreams: &[&Arc<ScriptedUpstream>]) -> Relay {
    start_warm_relay(RelayRole::Edge, upstreams).await
}

async fn start_warm_relay(role: RelayRole, upstreams: &[&Arc<ScriptedUpstream>]) -> Relay {
    let upstreams: Vec<_> = upstreams.iter().copied().cloned().collect();
    let (relay, _) = Relay::start(build_relay_options(role, &upstreams));
    wait_until("the relay is warm", || relay.get_state().is_warm).await;
    relay
}

fn has_timeline_of(relay: &Relay, upstream: &ScriptedUpstream) -> bool {
    let copy_timeline = |cluster, timeline: &Timeline| (cluster, timeline.clone());
    relay.read_timeline(copy_timeline) == upstream.read_timeline(copy_timeline)
}

async fn wait_for_timeline(relay: &Relay, upstream: &ScriptedUpstream) {
    wait_until("the timelines are equal", || {
        has_timeline_of(relay, upstream)
    })
    .await;
}

/// Also returns the newest key.
async fn start_edge_of_overloaded_shields() -> ([Arc<ScriptedUpstream>; 2], Relay, PartKey) {
    let upstreams = [create_upstream(1, 0), create_upstream(1, 0)];
    let [key, _] = upstreams
        .each_ref()
        .map(|upstream| publish_parts(upstream, 600));
    let relay = start_warm_edge(&upstreams.each_ref()).await;
    let _refused_fills = Vec::from_iter((0..500).map(|index| {
        let key = PartKey { index, ..key };
        upstreams[0].script_refusal(key, FetchError::OVERLOADED);
        upstreams[1].script_refusal(key, FetchError::OVERLOADED);
        relay.get_part(key, Priority::Rewind)
    }));
    sleep(Duration::from_millis(100)).await;
    (upstreams, relay, key)
}
