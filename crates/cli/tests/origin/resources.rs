//! What uploads and rewinds may take from an origin.

use std::{fs, future::poll_fn};

use axum::http::Request;
use livetier_cluster::testing::wait_until;
use livetier_node::{TokenScope, settings::OriginSettings};
use livetier_timeline::{PartKey, TrackId};
use livetier_wire::{FetchRequest, Priority};
use reqwest::{Method, StatusCode};
use tokio::task::JoinSet;

use crate::fixture::{
    NAMES, Origins, STREAM_PATH, create_definition, create_part_bytes, send_with_retries,
};

const MAX_MEMORY_MIB: u64 = 512;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_beyond_the_capacity_is_refused_until_a_running_one_ends() {
    // Each stream has one part a second, and 0.64 Mbit/s.
    for (max_parts_per_s, max_ingest_mbps, key) in
        [(2, 9, "max_parts_per_s"), (9, 1, "max_ingest_mbps")]
    {
        let settings = OriginSettings {
            max_parts_per_s,
            max_ingest_mbps,
            ..OriginSettings::default()
        };
        let origins = Origins::create(settings).start_nodes().await;
        let build_request = |method, stream: &str, path: &str| {
            origins.build_request(NAMES[0], method, &format!("/v1/streams/{stream}{path}"))
        };
        let upload_part = async |stream: &str, msn: u64| {
            let path = format!("/tracks/v0/parts/{msn}/0?duration_us=1000000&last=true");
            send_with_retries(
                build_request(Method::PUT, stream, &path).body(create_part_bytes(msn)),
            )
            .await
        };
        for stream in ["second", "third"] {
            for request in [
                build_request(Method::PUT, stream, "").json(&create_definition(60)),
                build_request(Method::PUT, stream, "/tracks/v0/init").body("init"),
            ] {
                send_with_retries(request).await.error_for_status().unwrap();
            }
        }
        for msn in 0..2 {
            assert!(upload_part("test", msn).await.status().is_success());
            assert!(upload_part("second", msn).await.status().is_success());
            let refusal = upload_part("third", 0).await;
            assert_eq!(refusal.status(), StatusCode::FORBIDDEN);
            let message = refusal.text().await.unwrap();
            assert!(
                message.contains("over_capacity") && message.contains(key),
                "{message}"
            );
        }
        let end = send_with_retries(build_request(Method::POST, "second", "/end")).await;
        end.error_for_status().unwrap();
        assert!(upload_part("third", 0).await.status().is_success());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_frame_of_an_open_segment_does_not_take_the_capacity() {
    let settings = OriginSettings {
        max_ingest_mbps: 1,
        ..OriginSettings::default()
    };
    let origins = Origins::create(settings).start_nodes().await;
    let build_request =
        |path: &str| origins.build_request(NAMES[0], Method::PUT, &format!("/v1/streams/{path}"));
    for request in [
        build_request("test/tracks/v0/parts/0/0?duration_us=100000").body(create_part_bytes(0)),
        build_request("second").json(&create_definition(60)),
        build_request("second/tracks/v0/init").body("init"),
        build_request("second/tracks/v0/parts/0/0?duration_us=100000").body("part"),
    ] {
        send_with_retries(request).await.error_for_status().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_the_largest_uploads_stays_within_the_memory_limit() {
    let origins = Origins::create(Default::default()).start_nodes().await;
    for stream_count in [None, Some(8)] {
        origins.flood_with_uploads(NAMES[0], 64, stream_count).await;
        let peak_mib = origins.read_peak_memory_mib(NAMES[0]);
        assert!(
            peak_mib < MAX_MEMORY_MIB,
            "{peak_mib} MiB with {stream_count:?} streams"
        );
    }
    origins.publish_parts(&NAMES, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_that_wait_for_a_quorum_hold_no_receive_window() {
    let origins = Origins::create(Default::default()).start_nodes().await;
    for name in &NAMES[1..] {
        origins.kill_node(name).await.unwrap();
    }
    let url = origins.node(NAMES[0]).http_url().unwrap() + STREAM_PATH + "/discontinuity";
    let token = origins.read_token(TokenScope::Ingest);
    let address = origins.node(NAMES[0]).http.as_ref().unwrap().bind;
    wait_until("the origin reads the body before it answers", async || {
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let request = Request::post(&url).header("authorization", format!("Bearer {token}"));
        let (response, mut body) = client
            .send_request(request.body(()).unwrap(), false)
            .unwrap();
        let exceed_window = async {
            let mut remaining_bytes = 3 << 20;
            while remaining_bytes > 0 {
                body.reserve_capacity(remaining_bytes);
                let capacity = poll_fn(|context| body.poll_capacity(context)).await?.ok()?;
                body.send_data(vec![1; capacity].into(), false).ok()?;
                remaining_bytes -= capacity;
            }
            Some(())
        };
        tokio::select! {
            biased;
            _ = response => false,
            result = exceed_window => result.is_some(),
        }
    })
    .await;

    let (body, mut requests) = (bytes::Bytes::from(vec![1; 2 << 20]), JoinSet::new());
    for _ in 0..64 {
        let builder = origins.config().create_client_builder().unwrap();
        let client = builder.http2_prior_knowledge().build().unwrap();
        for _ in 0..8 {
            requests.spawn(
                client
                    .post(&url)
                    .bearer_auth(&token)
                    .body(body.clone())
                    .send(),
            );
        }
    }
    let mut responses = requests.join_all().await.into_iter().flatten();
    assert!(responses.any(|response| response.status() == 503));
    let peak_mib = origins.read_peak_memory_mib(NAMES[0]);
    assert!(peak_mib < MAX_MEMORY_MIB, "{peak_mib} MiB");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_rewinds_take_bounded_memory_and_block_no_other_connection() {
    const LARGE_BYTES: usize = 8 << 20;
    let origins = Origins::create(Default::default()).start_nodes().await;
    let upload = origins.build_upload(NAMES[0], 0).body(vec![1; LARGE_BYTES]);
    send_with_retries(upload).await.error_for_status().unwrap();
    // The restart empties the cache, whose copy all responses would share.
    origins.kill_node(NAMES[0]).await.unwrap();
    origins.restart_node(NAMES[0]).await;
    let key = PartKey {
        epoch: origins.epoch,
        track: TrackId(0),
        index: 0,
    };
    let request = FetchRequest::new(key, Priority::Rewind);
    let stalled = origins.connect_as_shield(NAMES[0]).await;
    let fetches = std::iter::repeat_n(stalled, 100);
    let _unread = JoinSet::from_iter(
        fetches.map(|connection| async move { connection.fetch_part(request).await }),
    );
    let count_fetches = || origins.sum_metric(NAMES[0], "livetier_origin_part_fetches_total");
    wait_until("a response is sent", async || count_fetches().await > 0.0).await;

    let connection = origins.connect_as_shield(NAMES[0]).await;
    for _ in 0..20 {
        assert_eq!(
            origins.fetch_part(&connection, 0).await.unwrap().len(),
            LARGE_BYTES
        );
    }
    assert!(origins.read_peak_memory_mib(NAMES[0]) < MAX_MEMORY_MIB);
    assert!(count_low_priority_ticks(origins.process(NAMES[0]).unwrap().pid()) > 0);
}

/// Returns the CPU time of the threads whose nice value is above that of the main thread.
fn count_low_priority_ticks(pid: u32) -> i64 {
    let read_fields = |path: &std::path::Path| {
        let text = fs::read_to_string(path.join("stat")).ok()?;
        let fields = Vec::from_iter(text.rsplit_once(") ")?.1.split(' '));
        Some([11, 12, 16].map(|index| fields[index].parse::<i64>().unwrap()))
    };
    let [.., main_nice] = read_fields(format!("/proc/{pid}").as_ref()).unwrap();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    threads
        .filter_map(|entry| read_fields(&entry.ok()?.path()))
        .filter(|&[.., nice]| nice > main_nice)
        .map(|[user_ticks, system_ticks, _]| user_ticks + system_ticks)
        .sum()
}
