//! Silent connections, deleted streams and lost parts, over real HTTP/2 and on Tokio's virtual clock.

use std::{sync::Arc, time::Duration};

use livetier_relay::{
    FillError, PathState, Priority, Relay, RelayOptions, RelayRole, Requester, Transport,
    testing::{ProbeMode, ScriptedUpstream, build_definition, build_relay_options},
};
use livetier_sequencer::Command;
use livetier_timeline::{PartKey, PartLookup};
use livetier_wire::{FetchError, ProbeError, Source};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, split},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

/// Cancelling a token silences one connection. They are in the order of dialling: control, live,
/// bulk, and then the replacements.
type Switches = Arc<Mutex<Vec<CancellationToken>>>;

#[tokio::test(start_paused = true)]
async fn silent_media_connection_is_replaced_by_itself() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        for index in [1, 2] {
            let ([upstream], oldest) = create_replicas(100);
            let (options, switches) = build_switched_options(role, &upstream, usize::MAX);
            let relay = start_relay(options).await;
            switches.lock()[index].cancel();
            let newest = upstream.publish_next_part("final", "v0", "part".into());
            let fill = relay.get_part(oldest, Priority::Rewind);
            sleep(Duration::from_secs(2)).await;
            assert_eq!(
                relay.get_held_end(newest.epoch, newest.track),
                Some(newest.index + 1)
            );
            assert_eq!(fill.get_result(), Some(Ok("part".into())));
            sleep(Duration::from_secs(30)).await;
            assert_eq!(switches.lock().len(), 4, "{role:?}, connection {index}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn live_parts_move_to_quic_after_a_report_of_loss_and_back_when_it_is_silent() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let ([upstream], _) = create_replicas(1);
        let (mut options, tcp_switches) = build_switched_options(role, &upstream, usize::MAX);
        let (quic_options, quic_switches) = build_switched_options(role, &upstream, 1);
        options.quic_connector = quic_options.connector;
        let relay = start_relay(options).await;
        assert_parts_arrive_at_once(&upstream, &relay).await;
        assert_eq!(quic_switches.lock().len(), 0);

        upstream.report_packet_loss();
        assert_parts_arrive_at_once(&upstream, &relay).await;
        tcp_switches.lock()[1].cancel();
        assert_parts_arrive_at_once(&upstream, &relay).await;
        assert_eq!(
            (tcp_switches.lock().len(), quic_switches.lock().len()),
            (3, 1)
        );

        quic_switches.lock()[0].cancel();
        for delay_s in [2, 20] {
            let key = upstream.publish_next_part("final", "v0", "part".into());
            sleep(Duration::from_secs(delay_s)).await;
            assert!(relay.contains_part(key), "{key}");
        }
        assert_parts_arrive_at_once(&upstream, &relay).await;
        assert_eq!(tcp_switches.lock().len(), 4);
        assert!((2..10).contains(&quic_switches.lock().len()));
    }
}

#[tokio::test(start_paused = true)]
async fn silent_connections_to_the_only_upstream_delay_a_live_part_by_less_than_its_hold_back() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        for indices in [0..1, 1..2, 0..3] {
            for delay_ms in [1, 150, 330] {
                let ([upstream], _) = create_replicas(1);
                let (options, switches) = build_switched_options(role, &upstream, usize::MAX);
                let relay = start_relay(options).await;
                assert_parts_arrive_at_once(&upstream, &relay).await;
                sleep(Duration::from_millis(delay_ms)).await;
                (switches.lock()[indices.clone()].iter()).for_each(CancellationToken::cancel);
                sleep(Duration::from_millis(333 - delay_ms)).await;
                let key = upstream.publish_next_part("final", "v0", "part".into());
                sleep(Duration::from_millis(600)).await;
                assert_eq!(
                    relay.get_held_end(key.epoch, key.track),
                    Some(key.index + 1),
                    "{role:?}, connections {indices:?}, delay_ms={delay_ms}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rewind_resumes_in_time_when_its_connection_to_every_upstream_is_silent() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        for received_count in [0, 2] {
            let (upstreams, key) = create_replicas::<2>(100);
            let mut options = build_relay_options(role, &upstreams);
            let (connectors, switches): (Vec<_>, Vec<_>) = (upstreams.iter())
                .map(|upstream| build_switched_options(role, upstream, usize::MAX))
                .map(|(options, switches)| ((options.connector, options.upstreams), switches))
                .unzip();
            let specs = options.upstreams.clone();
            options.connector = Arc::new(move |name| {
                let index = specs.iter().position(|spec| spec.name == name).unwrap();
                (connectors[index].0)(connectors[index].1[0].name.clone())
            });
            let relay = start_relay(options).await;
            sleep(Duration::from_secs(1)).await;
            let script = upstreams[0].script_fetch(key);
            script.send_chunk("pa".into());
            if received_count == 0 {
                script.send_chunk("rt".into());
            } else {
                drop(relay.get_part(key, Priority::Rewind));
                sleep(Duration::from_millis(1)).await;
            }
            switches.iter().for_each(|list| list.lock()[2].cancel());
            let fill = relay.get_part(key, Priority::Rewind);
            assert_eq!(fill.count_bytes(), received_count);
            sleep(Duration::from_millis(550)).await;
            assert_eq!(fill.get_result(), Some(Ok("part".into())), "{role:?}");
            assert_eq!(upstreams[1].count_fetches(key), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn live_parts_leave_a_slow_quic_path_and_return_to_it_ever_more_rarely() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let ([upstream], _) = create_replicas(1);
        let mut options = build_relay_options(role, std::slice::from_ref(&upstream));
        let (connect, dial_count) = (options.connector.clone(), Arc::<Mutex<u32>>::default());
        let quic_dial_count = dial_count.clone();
        options.quic_connector = Arc::new(move |name| {
            *dial_count.lock() += 1;
            let connecting = connect(name);
            Box::pin(async move { Ok(limit_response_rate(connecting.await?)) })
        });
        let relay = start_relay(options).await;
        upstream.report_packet_loss();
        for index in 0..120 {
            let key = upstream.publish_next_part("final", "v0", vec![0; 10_000].into());
            sleep(Duration::from_millis(333)).await;
            assert!(index < 60 || relay.contains_part(key), "{role:?}: {key}");
        }
        assert_eq!(*quic_dial_count.lock(), 3, "{role:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn edge_keeps_fetching_from_its_region_while_probe_answers_are_late() {
    let (upstreams, _) = create_replicas::<2>(1);
    let mut options = build_relay_options(RelayRole::Edge, &upstreams);
    options.upstreams[1].is_remote = true;
    let relay = start_relay(options).await;
    upstreams[0].set_probe_mode(ProbeMode::Hold);
    // The remote shield supplies only the records.
    let mut scripts = Vec::new();
    for _ in 0..4 {
        sleep(Duration::from_millis(250)).await;
        let key = upstreams[0].publish_next_part("final", "v0", "part".into());
        scripts.push(upstreams[1].script_fetch(key));
        upstreams[1].publish_next_part("final", "v0", "part".into());
        sleep(Duration::from_millis(1)).await;
        assert!(upstreams[1].count_fetches(key) > 0);
        assert!(relay.contains_part(key), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn hedge_to_another_region_does_not_restart_the_fetch_from_this_one() {
    let (upstreams, _) = create_replicas::<2>(1);
    let mut options = build_relay_options(RelayRole::Edge, &upstreams);
    options.upstreams[1].is_remote = true;
    let relay = start_relay(options).await;
    let publish_part = || {
        (upstreams.each_ref())
            .map(|upstream| upstream.publish_next_part("final", "v0", "part".into()))[0]
    };
    let mut key = publish_part();
    // The fetches of the next two parts are already held.
    key.index += 3;
    let scripts = upstreams
        .each_ref()
        .map(|upstream| upstream.script_fetch(key));
    for _ in 0..3 {
        sleep(Duration::from_millis(333)).await;
        publish_part();
    }
    livetier_relay::testing::wait_until("the fetch is hedged", || {
        upstreams[1].count_fetches(key) > 0
    })
    .await;
    sleep(Duration::from_millis(10)).await;
    assert_eq!(upstreams[0].count_fetches(key), 1);
    scripts[0].send_chunk("part".into());
    sleep(Duration::from_millis(1)).await;
    assert!(relay.contains_part(key));
}

#[tokio::test(start_paused = true)]
async fn idle_silent_connection_is_replaced_before_it_is_needed() {
    for (index, max_delay_ms) in [(1, 1500), (2, 7000)] {
        let ([upstream], _) = create_replicas(1);
        let (options, switches) = build_switched_options(RelayRole::Edge, &upstream, usize::MAX);
        let _relay = start_relay(options).await;
        sleep(Duration::from_secs(10)).await;
        switches.lock()[index].cancel();
        sleep(Duration::from_millis(max_delay_ms)).await;
        assert_eq!(switches.lock().len(), 4);
    }
}

#[tokio::test(start_paused = true)]
async fn state_reports_a_media_connection_that_stays_silent() {
    for index in [1, 2] {
        let ([upstream], _) = create_replicas(1);
        let (options, switches) = build_switched_options(RelayRole::Edge, &upstream, 3);
        let relay = start_relay(options).await;
        assert!(!relay.get_state().is_media_silent);
        switches.lock()[index].cancel();
        sleep(Duration::from_secs(8)).await;
        relay.wait_for_barrier().await;
        assert!(relay.get_state().is_media_silent);
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_ends_the_queued_rewinds_of_its_stream() {
    let ([upstream], oldest) = create_replicas(1000);
    let upstreams = std::slice::from_ref(&upstream);
    let relay = start_relay(build_relay_options(RelayRole::Edge, upstreams)).await;
    let requests = Vec::from_iter((0..900).map(|index| {
        let key = PartKey { index, ..oldest };
        (
            upstream.script_fetch(key),
            relay.get_part(key, Priority::Rewind),
        )
    }));
    sleep(Duration::from_millis(50)).await;
    delete_stream(&upstream).await;
    for (_, fill) in requests {
        assert_eq!(fill.get_result(), Some(Err(FillError::Gone)));
    }
}

#[tokio::test(start_paused = true)]
async fn fill_that_starts_after_the_deletion_of_its_stream_fails_at_once() {
    for role in [RelayRole::Edge, RelayRole::Shield] {
        let (upstreams, key) = create_replicas::<1>(100);
        let relay = start_relay(build_relay_options(role, &upstreams)).await;
        delete_stream(&upstreams[0]).await;
        for priority in [Priority::Live, Priority::Join, Priority::Rewind] {
            let fill = relay.get_part(key, priority);
            sleep(Duration::from_millis(1)).await;
            assert_eq!(fill.get_result(), Some(Err(FillError::Gone)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rewind_of_a_part_that_the_timeline_lacks_times_out() {
    let (upstreams, oldest) = create_replicas::<1>(100);
    let relay = start_relay(build_relay_options(RelayRole::Edge, &upstreams)).await;
    let fill = relay.get_part(
        PartKey {
            index: 500,
            ..oldest
        },
        Priority::Rewind,
    );
    sleep(Duration::from_secs(4)).await;
    assert_eq!(fill.get_result(), Some(Err(FillError::Unavailable)));
}

#[tokio::test(start_paused = true)]
async fn origin_that_is_300_ms_late_causes_no_second_fetch() {
    for priority in [Priority::Live, Priority::Rewind] {
        let (origins, key) = create_replicas::<2>(100);
        let relay = start_relay(build_relay_options(RelayRole::Shield, &origins)).await;
        let (script, fill) = (origins[0].script_fetch(key), relay.get_part(key, priority));
        origins[0].set_probe_mode(ProbeMode::Hold);
        sleep(Duration::from_millis(300)).await;
        origins[0].set_probe_mode(ProbeMode::Answer);
        sleep(Duration::from_millis(200)).await;
        script.send_chunk("part".into());
        assert_eq!(fill.wait_for_result().await.unwrap(), "part");
        assert_eq!(origins[1].count_fetches(key), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn origin_that_sends_other_rewinds_has_not_failed_although_its_probes_are_late() {
    let (origins, oldest) = create_replicas::<2>(100);
    let relay = start_relay(build_relay_options(RelayRole::Shield, &origins)).await;
    let keys = (0..7).map(|index| PartKey { index, ..oldest });
    let requests = Vec::from_iter(keys.clone().map(|key| {
        (
            origins[0].script_fetch(key),
            relay.get_part(key, Priority::Rewind),
        )
    }));
    origins[0].set_probe_mode(ProbeMode::Hold);
    for (script, fill) in requests {
        sleep(Duration::from_millis(200)).await;
        script.send_chunk("part".into());
        fill.wait_for_result().await.unwrap();
    }
    let repeat_count: usize = keys.map(|key| origins[1].count_fetches(key)).sum();
    assert_eq!(repeat_count, 0);
}

#[tokio::test(start_paused = true)]
async fn lost_part_is_refused_to_a_peer_at_once_and_fetched_again_when_no_peer_has_it() {
    let (upstreams, oldest) = create_replicas::<8>(100);
    let mut options = build_relay_options(RelayRole::Shield, &upstreams);
    for spec in &mut options.upstreams[1..] {
        spec.is_peer = true;
    }
    let relay = start_relay(options).await;
    // The refusals of 50 parts exceed the retry budget.
    for key in (0..50).map(|index| PartKey { index, ..oldest }) {
        let fetch_and_evict = async |requester| {
            let fill = relay
                .get_parts(key, 1, Priority::Rewind, requester, None)
                .remove(0);
            let result = timeout(Duration::from_millis(10), fill.wait_for_result()).await;
            sleep(Duration::from_millis(1)).await;
            relay.evict_cache();
            (result.unwrap().err(), upstreams[0].count_fetches(key))
        };
        assert_eq!(fetch_and_evict(Requester::Downstream).await, (None, 1));
        assert_eq!(
            fetch_and_evict(Requester::Peer).await,
            (Some(FillError::Unavailable), 1)
        );
        for peer in &upstreams[1..7] {
            peer.script_refusal(key, FetchError::UNAVAILABLE);
        }
        assert_eq!(fetch_and_evict(Requester::Downstream).await, (None, 1));
        for peer in &upstreams[1..] {
            peer.script_refusal(key, FetchError::UNAVAILABLE);
        }
        assert_eq!(fetch_and_evict(Requester::Downstream).await, (None, 2));
    }
}

#[tokio::test(start_paused = true)]
async fn cold_edge_lists_a_track_whose_newest_part_is_lost_once_it_is_warm() {
    let (upstreams, _) = create_replicas::<1>(100);
    let key = upstreams[0].publish_next_part("final", "v0", "lost".into());
    upstreams[0].remove_bytes(key);
    let relay = start_relay(build_relay_options(RelayRole::Edge, &upstreams)).await;
    assert_eq!(relay.get_held_end(key.epoch, key.track), None);
    let _ = relay.watch_state().wait_for(|state| state.is_warm).await;
    sleep(Duration::from_millis(300)).await;
    assert_eq!(
        relay.get_held_end(key.epoch, key.track),
        Some(key.index + 1)
    );
}

#[tokio::test(start_paused = true)]
async fn tail_of_the_same_cluster_keeps_the_loaded_history() {
    let (upstreams, oldest) = create_replicas::<1>(600);
    let relay = start_relay(build_relay_options(RelayRole::Edge, &upstreams)).await;
    let [upstream] = upstreams;
    let newest = upstream.publish_next_part("final", "v0", "part".into());
    let sequence = upstream.read_timeline(|_, timeline| timeline.sequence());
    upstream.backlog().reset_to(sequence.unwrap());
    sleep(Duration::from_millis(1)).await;
    assert!(has_record(&relay, newest));
    assert!(has_record(&relay, oldest));
}

#[tokio::test(start_paused = true)]
async fn history_is_not_requested_from_silent_upstreams() {
    let (upstreams, oldest) = create_replicas::<7>(600);
    for upstream in &upstreams {
        upstream.set_history_held(true);
    }
    let relay = start_relay(build_relay_options(RelayRole::Edge, &upstreams)).await;
    for upstream in &upstreams[1..] {
        upstream.set_probe_mode(ProbeMode::Hold);
    }
    sleep(Duration::from_secs(3)).await;
    upstreams[0].set_history_held(false);
    sleep(Duration::from_millis(500)).await;
    assert!(has_record(&relay, oldest));
}

#[tokio::test(start_paused = true)]
async fn shield_without_a_quorum_gets_every_rewind_that_its_preferred_origin_lacks() {
    let (origins, oldest) = create_replicas::<2>(500);
    let relay = start_relay(build_relay_options(RelayRole::Shield, &origins)).await;
    for origin in &origins {
        origin.set_probe_mode(ProbeMode::Fail(ProbeError::NoLeader));
    }
    sleep(Duration::from_secs(1)).await;
    for index in 0..400 {
        let key = PartKey { index, ..oldest };
        origins[0].script_refusal(key, FetchError::UNAVAILABLE);
        let fill = relay.get_part(key, Priority::Rewind);
        assert_eq!(fill.wait_for_result().await, Ok("part".into()), "{index}");
        assert_eq!(origins[0].count_fetches(key), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn shield_reports_whether_a_majority_of_the_origins_has_no_leader() {
    for (leaderless_count, expected) in
        [(1, PathState::NoLeader), (2, PathState::NoLeaderAtMajority)]
    {
        let (origins, _) = create_replicas::<3>(1);
        let relay = start_relay(build_relay_options(RelayRole::Shield, &origins)).await;
        for (index, origin) in origins.iter().enumerate() {
            origin.set_probe_mode(match index < leaderless_count {
                true => ProbeMode::Fail(ProbeError::NoLeader),
                false => ProbeMode::Hold,
            });
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(relay.get_state().freshness.path, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn live_parts_open_one_connection_for_each_track_up_to_four() {
    for (track_count, expected_count) in [(1, 3), (3, 5), (7, 6)] {
        let upstream = ScriptedUpstream::new();
        upstream.create_stream("final", build_definition(track_count));
        let (options, switches) = build_switched_options(RelayRole::Edge, &upstream, usize::MAX);
        let _relay = start_relay(options).await;
        assert_eq!(switches.lock().len(), expected_count);
    }
}

fn has_record(relay: &Relay, key: PartKey) -> bool {
    let is_found = relay.read_timeline(|_, timeline| {
        matches!(timeline.find_part(key), Some(PartLookup::Found { .. }))
    });
    is_found == Some(true)
}

/// Also returns the key of the oldest part.
fn create_replicas<const COUNT: usize>(
    part_count: usize,
) -> ([Arc<ScriptedUpstream>; COUNT], PartKey) {
    let (upstreams, mut keys) = ([0; COUNT].map(|_| ScriptedUpstream::new()), Vec::new());
    for upstream in &upstreams {
        upstream.create_stream("final", build_definition(1));
        let publish_part = |_| upstream.publish_next_part("final", "v0", "part".into());
        keys.extend((0..part_count).map(publish_part));
    }
    (upstreams, keys[0])
}

/// Publishes six parts, each of which must arrive through one fetch that was already held.
async fn assert_parts_arrive_at_once(upstream: &ScriptedUpstream, relay: &Relay) {
    for _ in 0..6 {
        sleep(Duration::from_millis(333)).await;
        let key = upstream.publish_next_part("final", "v0", "part".into());
        sleep(Duration::from_millis(1)).await;
        assert!(relay.contains_part(key), "{key}");
        assert_eq!(upstream.count_fetches(key), 1, "{key}");
    }
}

/// Returns once all upstreams are connected and probed.
async fn start_relay(options: RelayOptions) -> Relay {
    let (relay, _) = Relay::start(options);
    sleep(Duration::from_secs(2)).await;
    relay
}

async fn delete_stream(upstream: &ScriptedUpstream) {
    let stream = "final".into();
    upstream
        .apply_command(Command::DeleteStream { stream })
        .unwrap();
    sleep(Duration::from_millis(50)).await;
}

/// Passes 10 kB/s from `server`, without a pause that would make it silent.
fn limit_response_rate(server: Box<dyn Transport>) -> Box<dyn Transport> {
    let (client_end, proxy_end) = tokio::io::duplex(1 << 16);
    let ((mut requests, mut client), (mut responses, mut server)) =
        (split(proxy_end), split(server));
    tokio::spawn(async move { tokio::io::copy(&mut requests, &mut server).await });
    tokio::spawn(async move {
        let mut buffer = [0; 200];
        while let Ok(length @ 1..) = responses.read(&mut buffer).await
            && client.write_all(&buffer[..length]).await.is_ok()
        {
            sleep(Duration::from_millis(20)).await;
        }
    });
    Box::new(client_end)
}

/// Connections after the first `working_count` are silent from their start.
fn build_switched_options(
    role: RelayRole,
    upstream: &Arc<ScriptedUpstream>,
    working_count: usize,
) -> (RelayOptions, Switches) {
    let mut options = build_relay_options(role, std::slice::from_ref(upstream));
    let switches = Switches::default();
    let (connect, dialled) = (options.connector, switches.clone());
    options.connector = Arc::new(move |name| {
        let (connecting, switch) = (connect(name), CancellationToken::new());
        dialled.lock().push(switch.clone());
        if dialled.lock().len() > working_count {
            switch.cancel();
        }
        Box::pin(async move {
            let mut server = connecting.await?;
            let (client_end, mut proxy_end) = tokio::io::duplex(1 << 16);
            tokio::spawn(async move {
                let copying = tokio::io::copy_bidirectional(&mut proxy_end, &mut server);
                switch.run_until_cancelled(copying).await;
                std::future::pending::<()>().await
            });
            Ok(Box::new(client_end) as _)
        })
    });
    (options, switches)
}
