//! Exchanges with a shield over real HTTP/2. Tests without a disk run on Tokio's virtual clock.

mod fixture;
mod links;
mod load;
mod overload;
mod path;
mod rewinds;

use std::time::Duration;

use fixture::{Fixture, fetch_part, open_connection, read_body, read_chunk};
use futures::future::join_all;
use livetier_relay::{
    PartDisk, Priority,
    testing::{ProbeMode, connect_in_memory, wait_until},
};
use livetier_shield::DiskCache;
use livetier_timeline::{Checksum, PartKey};
use livetier_wire::{
    CallerRole, FetchError, FetchRequest, PartHeader, ProbeError, client::Connection,
};
use path::{Path, PathSpec};
use tokio::time::{sleep, timeout};

const PART_LENGTH: usize = 50_000;
/// More than the flow-control window of one stream.
const LARGE_PART_LENGTH: usize = 6 << 20;
const PROMISED_DELAY: Duration = Duration::from_millis(1500);

#[tokio::test(start_paused = true)]
async fn thousand_concurrent_misses_stream_from_one_fetch() {
    let fixture = Fixture::start(3, PART_LENGTH, None).await;
    let script = fixture.origins[0].script_fetch(fixture.key);
    script.send_chunk(fixture.bytes.slice(..1000));
    let connections = join_all((0..20).map(|_| fixture.connect_edge())).await;
    let requests = connections
        .iter()
        .cycle()
        .take(1000)
        .map(|connection| fetch_part(connection, fixture.key, Priority::Live));
    let mut responses: Vec<_> = join_all(requests)
        .await
        .into_iter()
        .map(Result::unwrap)
        .collect();
    for response in &mut responses {
        assert_eq!(read_chunk(response).await, fixture.bytes[..1000]);
    }
    script.send_chunk(fixture.bytes.slice(1000..));
    for response in responses {
        assert_eq!(read_body(response).await.unwrap(), fixture.bytes[1000..]);
    }
    assert_eq!(fixture.count_origin_fetches(), 1);
}

#[tokio::test(start_paused = true)]
async fn fill_outlives_its_first_requester() {
    let fixture = Fixture::start(1, PART_LENGTH, None).await;
    let script = fixture.origins[0].script_fetch(fixture.key);
    script.send_chunk(fixture.bytes.slice(..1000));
    drop(fixture.open_response().await);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let response = fixture.open_response().await;
    script.send_chunk(fixture.bytes.slice(1000..));
    assert_eq!(read_body(response).await.unwrap(), fixture.bytes);
    assert_eq!(fixture.count_origin_fetches(), 1);
}

#[tokio::test(start_paused = true)]
async fn first_requester_that_does_not_read_delays_nobody() {
    let fixture = Fixture::start(1, LARGE_PART_LENGTH, None).await;
    let connection = fixture.connect_edge().await;
    let slow = fetch_part(&connection, fixture.key, Priority::Live)
        .await
        .unwrap();
    let fast = fetch_part(&connection, fixture.key, Priority::Live)
        .await
        .unwrap();
    assert!(read_body(fast).await.unwrap() == fixture.bytes);
    assert!(read_body(slow).await.unwrap() == fixture.bytes);
    assert_eq!(fixture.count_origin_fetches(), 1);
}

#[tokio::test(start_paused = true)]
async fn cut_or_corrupted_body_resets_every_waiter_and_is_not_cached() {
    for wrong_byte_count in [0, PART_LENGTH - 1000] {
        let fixture = Fixture::start(1, PART_LENGTH, None).await;
        let script = fixture.origins[0].script_fetch(fixture.key);
        script.send_chunk(fixture.bytes.slice(..1000));
        let responses = [fixture.open_response().await, fixture.open_response().await];
        match wrong_byte_count {
            0 => fixture.origins[0].set_running(false),
            _ => script.send_chunk(vec![0; wrong_byte_count].into()),
        }
        assert_eq!(join_all(responses.map(read_body)).await, [None, None]);
        assert!(!fixture.relay.contains_part(fixture.key));
        fixture.origins[0].set_running(true);
        assert_eq!(
            read_body(fixture.open_response().await).await.unwrap(),
            fixture.bytes
        );
    }
}

#[tokio::test(start_paused = true)]
async fn body_whose_origin_stalls_is_reset_in_time_and_can_be_resumed() {
    for priority in [Priority::Live, Priority::Join, Priority::Rewind] {
        let fixture = Fixture::start(1, PART_LENGTH, None).await;
        let script = fixture.origins[0].script_fetch(fixture.key);
        script.send_chunk(fixture.bytes.slice(..1000));
        let connection = fixture.connect_edge().await;
        let response = fetch_part(&connection, fixture.key, priority).await;
        let body = timeout(PROMISED_DELAY, read_body(response.unwrap())).await;
        assert_eq!(body, Ok(None), "{priority:?}");
        let request = FetchRequest {
            offset: 1000,
            ..FetchRequest::new(fixture.key, priority)
        };
        let result = timeout(PROMISED_DELAY, connection.fetch_part(request)).await;
        assert_eq!(
            result.unwrap().unwrap().err(),
            Some(FetchError::UNAVAILABLE)
        );
        script.send_chunk(fixture.bytes.slice(1000..));
        let response = connection.fetch_part(request).await.unwrap().unwrap();
        assert_eq!(read_body(response).await, Some(fixture.bytes.slice(1000..)));
        assert_eq!(fixture.count_origin_fetches(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn rewind_turn_is_answered_only_while_the_runtime_for_rewinds_runs() {
    let fixture = Fixture::start(1, 1, None).await;
    let stopped_runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    for (runtime, is_answered) in [
        (tokio::runtime::Handle::current(), true),
        (stopped_runtime.handle().clone(), false),
    ] {
        let shield = livetier_shield::Shield::new(fixture.relay.clone(), None, Some(runtime));
        let server = livetier_wire::Server::new(shield, Default::default());
        let transport = connect_in_memory(&server, CallerRole::Edge, Default::default());
        let connection = open_connection(transport).await;
        let turn = timeout(PROMISED_DELAY, connection.wait_for_rewind_turn()).await;
        assert_eq!(turn.map(Result::unwrap).is_ok(), is_answered);
    }
    stopped_runtime.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn cut_body_resumes_from_its_offset_on_another_origin() {
    let fixture = Fixture::start(2, PART_LENGTH, None).await;
    let script = fixture.origins[0].script_fetch(fixture.key);
    script.send_chunk(fixture.bytes.slice(..1000));
    let response = fixture.open_response().await;
    drop(script);
    assert_eq!(read_body(response).await.unwrap(), fixture.bytes);
    let resumed = fixture.origins[1]
        .get_fetches()
        .into_iter()
        .find(|fetch| fetch.key == fixture.key);
    assert_eq!(resumed.unwrap().offset, 1000);
}

#[tokio::test(start_paused = true)]
async fn rewind_moves_from_a_silent_origin_to_one_without_a_leader() {
    let fixture = Fixture::start(2, PART_LENGTH, None).await;
    fixture.origins[1].set_probe_mode(ProbeMode::Fail(ProbeError::NoLeader));
    tokio::time::sleep(Duration::from_secs(1)).await;
    fixture.origins[0].set_probe_mode(ProbeMode::Hold);
    let _stalled_body = fixture.origins[0].script_fetch(fixture.key);
    let connection = fixture.connect_edge().await;
    let response = timeout(
        Duration::from_millis(500),
        fetch_part(&connection, fixture.key, Priority::Rewind),
    );
    assert_eq!(
        read_body(response.await.unwrap().unwrap()).await.unwrap(),
        fixture.bytes
    );
}

#[tokio::test(start_paused = true)]
async fn fetch_is_held_only_while_probes_confirm_that_its_part_is_uncommitted() {
    let fixture = Fixture::start(1, 1, None).await;
    let (connection, key) = (
        fixture.connect_edge().await,
        PartKey {
            index: u64::MAX,
            ..fixture.key
        },
    );
    let mut request = Box::pin(fetch_part(&connection, key, Priority::Live));
    assert!(
        timeout(Duration::from_secs(60), &mut request)
            .await
            .is_err()
    );
    assert_eq!(fixture.origins[0].count_fetches(key), 0);
    fixture.origins[0].set_probe_mode(ProbeMode::Hold);
    assert_eq!(
        timeout(PROMISED_DELAY, request).await.unwrap().err(),
        Some(FetchError::UNAVAILABLE)
    );
}

#[tokio::test(start_paused = true)]
async fn late_record_does_not_extend_the_time_to_answer_a_held_fetch() {
    let fixture = Fixture::start(1, 1, None).await;
    let (origin, connection) = (&fixture.origins[0], fixture.connect_edge().await);
    let key = PartKey {
        index: 30,
        ..fixture.key
    };
    let _stalled_body = origin.script_fetch(key);
    // As far as the shield can tell, the part may be committed at any time from now on.
    origin.set_probe_mode(ProbeMode::Hold);
    let publish_late = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        origin.publish_next_part("final", "v0", "part 30".into());
    };
    let request = timeout(PROMISED_DELAY, fetch_part(&connection, key, Priority::Live));
    let (result, ()) = tokio::join!(request, publish_late);
    assert_eq!(result.unwrap().err(), Some(FetchError::UNAVAILABLE));
}

#[tokio::test(start_paused = true)]
async fn pause_of_an_idle_shield_does_not_shorten_the_timeout_of_a_rewind() {
    let fixture = Fixture::start(1, 1000, None).await;
    let (connection, script) = (
        fixture.connect_edge().await,
        fixture.origins[0].script_fetch(fixture.key),
    );
    tokio::time::advance(Duration::from_millis(200)).await;
    sleep(Duration::from_millis(10)).await;
    let request = FetchRequest {
        timeout_ms: Some(850),
        ..FetchRequest::new(fixture.key, Priority::Rewind)
    };
    let send_part = async {
        sleep(Duration::from_millis(550)).await;
        script.send_chunk(fixture.bytes.clone());
    };
    let (response, ()) = tokio::join!(connection.fetch_part(request), send_part);
    assert_eq!(
        read_body(response.unwrap().unwrap()).await,
        Some(fixture.bytes.clone())
    );
}

#[tokio::test(start_paused = true)]
async fn saturated_connection_sheds_rewinds_in_time_and_delays_no_other() {
    let fixture = Fixture::start(1, LARGE_PART_LENGTH, None).await;
    read_body(fixture.open_response().await).await.unwrap();
    let path = Path::new(PathSpec {
        bytes_per_s: Some(2e6),
        ..PathSpec::default()
    });
    let transport = connect_in_memory(&fixture.server, CallerRole::Edge, Default::default());
    let connection = open_connection(path.wrap_transport(transport)).await;
    let requests =
        join_all((0..50).map(|_| fetch_part(&connection, fixture.key, Priority::Rewind)));
    let results = timeout(PROMISED_DELAY, requests).await.unwrap();
    // The link carries less than one of them in real time, so only those start that find it idle.
    let is_shed = |result: &&Result<_, _>| matches!(result, Err(FetchError::OVERLOADED));
    assert_eq!(results.iter().filter(is_shed).count(), 48);
    for priority in [Priority::Live, Priority::Rewind] {
        let body = timeout(Duration::from_millis(10), async {
            let connection = fixture.connect_edge().await;
            read_body(
                fetch_part(&connection, fixture.key, priority)
                    .await
                    .unwrap(),
            )
            .await
        });
        assert!(body.await.unwrap().unwrap() == fixture.bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn shutdown_refuses_held_fetches_and_finishes_transfers() {
    let fixture = Fixture::start(1, LARGE_PART_LENGTH, None).await;
    let (connection, response) = (fixture.connect_edge().await, fixture.open_response().await);
    let mut feed = connection.open_feed(&Default::default()).await.unwrap();
    feed.read_message().await.unwrap();
    fixture.shutdown.cancel();
    let held = fetch_part(
        &connection,
        PartKey {
            index: 30,
            ..fixture.key
        },
        Priority::Live,
    );
    assert_eq!(held.await.err(), Some(FetchError::UNAVAILABLE));
    assert!(feed.read_message().await.is_err());
    assert!(read_body(response).await.unwrap() == fixture.bytes);
}

#[tokio::test(start_paused = true)]
async fn shutdown_closes_a_connection_after_its_last_transfer() {
    let fixture = Fixture::start(1, LARGE_PART_LENGTH, None).await;
    let transport = connect_in_memory(&fixture.server, CallerRole::Edge, Default::default());
    let (connection, driver) = Connection::perform_handshake(transport).await.unwrap();
    let driver = tokio::spawn(driver);
    let _feed = connection.open_feed(&Default::default()).await.unwrap();
    let response = fetch_part(&connection, fixture.key, Priority::Live).await;
    fixture.shutdown.cancel();
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(read_body(response.unwrap()).await.unwrap() == fixture.bytes);
    assert!(timeout(Duration::from_millis(100), driver).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn other_protocol_version_is_refused_with_both_versions() {
    let fixture = Fixture::start(1, 1, None).await;
    let transport = connect_in_memory(&fixture.server, CallerRole::Edge, Default::default());
    let (mut client, driver) = h2::client::handshake(transport).await.unwrap();
    tokio::spawn(driver);
    let request = http::Request::post("https://livetier/v1/feed").header("livetier-protocol", "0");
    let mut response = client
        .send_request(request.body(()).unwrap(), true)
        .unwrap()
        .0
        .await
        .unwrap();
    assert_eq!(response.status(), 426);
    let message = response.body_mut().data().await.unwrap().unwrap();
    assert_eq!(
        message,
        "protocol version 3-4 is supported, but the peer states \"0\"; upgrade the older node"
    );
}

#[tokio::test]
async fn evicted_part_is_read_from_disk_until_its_file_is_corrupted() {
    let directory = tempfile::tempdir().unwrap();
    let disk = DiskCache::start(directory.path().into(), None);
    let fixture = Fixture::start(1, PART_LENGTH, Some(disk.clone())).await;
    for (step, expected_fetch_count) in [("miss", 1), ("disk hit", 1), ("corrupt file", 2)] {
        if step == "corrupt file" {
            for entry in std::fs::read_dir(&directory).unwrap().map(Result::unwrap) {
                std::fs::write(
                    entry.path(),
                    vec![7; entry.metadata().unwrap().len() as usize],
                )
                .unwrap();
            }
        }
        assert_eq!(fetch_and_evict(&fixture).await, expected_fetch_count);
        assert_eq!(disk.get_read_error().is_some(), step == "corrupt file");
        wait_for_writes(&disk, step).await;
    }
}

#[tokio::test]
async fn full_disk_raises_a_warning_and_fails_no_request() {
    let directory = tempfile::tempdir().unwrap();
    let disk = DiskCache::start(directory.path().into(), Some(0));
    let fixture = Fixture::start(1, PART_LENGTH, Some(disk.clone())).await;
    wait_until("a write has failed", || disk.get_write_error().is_some()).await;
    assert_eq!(fetch_and_evict(&fixture).await, 1);
}

#[tokio::test(start_paused = true)]
async fn lost_part_is_fetched_again_only_for_a_peer_without_an_origin() {
    for has_origin in [true, false] {
        let fixture = Fixture::start(1, PART_LENGTH, None).await;
        assert_eq!(fetch_and_evict(&fixture).await, 1);
        let peer = fixture.start_peer(has_origin).await;
        if has_origin {
            fixture.origins[0].script_refusal(fixture.key, FetchError::UNAVAILABLE);
        }
        let result = peer
            .get_part(fixture.key, Priority::Rewind)
            .wait_for_result()
            .await;
        assert_eq!(result.ok(), (!has_origin).then(|| fixture.bytes.clone()));
        assert_eq!(fixture.count_origin_fetches(), 2);
    }
}

/// Returns the number of origin fetches so far. It bypasses the shield's real-time limit.
async fn fetch_and_evict(fixture: &Fixture) -> usize {
    let fill = fixture.relay.get_part(fixture.key, Priority::Rewind);
    assert_eq!(fill.wait_for_result().await.unwrap(), fixture.bytes);
    wait_until("the part is cached", || {
        fixture.relay.contains_part(fixture.key)
    })
    .await;
    fixture.relay.evict_cache();
    fixture.count_origin_fetches()
}

/// Writes are in order, so all earlier ones have ended once the unique `marker` is stored.
async fn wait_for_writes(disk: &DiskCache, marker: &'static str) {
    let checksum = Checksum::compute(marker.as_bytes());
    disk.write_part(
        PartHeader {
            length: marker.len() as u32,
            checksum,
        },
        marker.into(),
    );
    wait_until("the marker is stored", || disk.contains(checksum)).await;
}
