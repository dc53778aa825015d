//! Faults of processes and links.

use std::time::Duration;

use livetier_cluster::testing::wait_until;
use livetier_harness::{
    disk::DiskFault,
    link::{Impairment, RateLimiter},
};
use reqwest::{Method, StatusCode};

use crate::fixture::{FAULTS, Fault, NAMES, Origins, STREAM_PATH, list_peers, send_with_retries};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ingest_and_reads_continue_through_each_fault_of_the_leader() {
    let origins = Origins::start_with_fault_controls().await;
    let mut part_count = 0;
    for fault in FAULTS {
        let leader = origins.find_leader().await;
        origins.inject_fault(leader, fault);
        origins
            .publish_parts(&list_peers(leader), part_count..part_count + 4)
            .await;
        part_count += 4;
        origins
            .assert_parts_served(&list_peers(leader), 0..part_count)
            .await;
        origins.heal_fault(leader, fault).await;
        assert_eq!(
            origins.get_stream(leader).await["tracks"][0]["next_msn"],
            part_count,
            "{fault:?}"
        );
    }
    origins.assert_parts_served(&NAMES, 0..part_count).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolated_leader_refuses_uploads_repetitions_and_reads() {
    let origins = Origins::start_with_fault_controls().await;
    origins.publish_parts(&NAMES, 0..1).await;
    let leader = origins.find_leader().await;
    origins.inject_fault(leader, Fault::CutBothWays);
    for request in [
        origins.build_request(leader, Method::GET, STREAM_PATH),
        origins.build_upload(leader, 0),
        origins.build_upload(leader, 1).body("other bytes"),
    ] {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(response.headers()["retry-after"], "1");
    }
    wait_until("the isolated origin is not ready", async || {
        origins
            .fetch_status(leader)
            .await
            .is_some_and(|status| !status.ready)
    })
    .await;
    origins.publish_parts(&list_peers(leader), 1..2).await;
    origins.heal_fault(leader, Fault::CutBothWays).await;
    origins.assert_parts_served(&[leader], 0..2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_origins_serve_while_one_link_is_cut() {
    let origins = Origins::start_with_fault_controls().await;
    let third = list_peers(origins.find_leader().await)[0];
    origins.impair_links(&Impairment::Drop, |from, to| from != third && to != third);
    origins.publish_parts(&NAMES, 0..6).await;
    origins.assert_parts_served(&NAMES, 0..6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failover_succeeds_with_slow_disks_and_slow_links() {
    let origins = Origins::start_with_fault_controls().await;
    origins.set_disk_fault(
        &NAMES,
        Some(DiskFault {
            sync_delay_us: 200_000,
            ..DiskFault::default()
        }),
    );
    origins.impair_links(&Impairment::Delay(Duration::from_millis(40)), |_, _| true);
    origins.publish_parts(&NAMES, 0..2).await;
    let leader = origins.find_leader().await;
    origins.inject_fault(leader, Fault::Kill);
    origins.publish_parts(&list_peers(leader), 2..4).await;
    origins.heal_fault(leader, Fault::Kill).await;
    origins.assert_parts_served(&NAMES, 0..4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn part_that_needs_seconds_to_reach_a_peer_is_acknowledged() {
    let origins = Origins::start_with_fault_controls().await;
    for peer in &NAMES[1..] {
        let impairment = Impairment::RateCap(RateLimiter::new(8.0));
        origins.impair_links(&impairment, |from, to| from == NAMES[0] && to == *peer);
    }
    let upload = origins.build_upload(NAMES[0], 0).body(vec![1; 4_000_000]);
    assert!(send_with_retries(upload).await.status().is_success());
}
