//! Lost, old, corrupt, full and failing disks, and expiry.

use std::{fs, time::Duration};

use jiff::Timestamp;
use livetier_cluster::testing::{TEST_TIMEOUT, wait_until};
use livetier_harness::disk::{DiskFault, copy_directory, corrupt_files};
use livetier_node::settings::OriginSettings;
use livetier_wire::FetchError;
use rand::{SeedableRng, rngs::StdRng};
use reqwest::{Method, StatusCode};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::time::sleep;

use crate::{
    clock::ClockControl,
    fixture::{Fault, NAMES, Origins, PART_BYTES, STREAM_PATH, send_with_retries},
};

/// The log is compacted every few entries, so that an origin that lags needs a snapshot.
async fn start_with_frequent_snapshots() -> Origins {
    Origins::create(OriginSettings {
        snapshot_log_bytes: 1024,
        ..OriginSettings::default()
    })
    .start_nodes()
    .await
}

pub async fn wait_for_metric(
    origins: &Origins,
    name: &str,
    series: &str,
    is_expected: impl Fn(u64) -> bool,
) {
    let series = format!("livetier_origin_{series}");
    let description = format!("{series} on {name} has the expected value");
    wait_until(&description, async || {
        is_expected(origins.sum_metric(name, &series).await as u64)
    })
    .await;
}

/// Kills the other origins first, so that no part can come from a peer.
async fn assert_first_origin_holds_parts(origins: &Origins, part_count: u64) {
    for name in &NAMES[1..] {
        origins.kill_node(name).await.unwrap();
    }
    origins
        .assert_parts_served(&NAMES[..1], 0..part_count)
        .await;
}

#[tokio::test]
async fn parts_survive_a_crash_of_all_origins() {
    let origins = start_with_frequent_snapshots().await;
    origins.publish_parts(&NAMES, 0..60).await;
    let log_path = origins.node(NAMES[0]).data_dir.join("log/log.v3");
    wait_until("the log is compacted", async || {
        fs::metadata(&log_path).unwrap().len() < 2048
    })
    .await;
    for name in NAMES {
        origins.kill_node(name).await.unwrap();
    }
    origins.restart_origins(&NAMES).await;
    origins.publish_parts(&NAMES, 60..63).await;
    origins.assert_parts_served(&NAMES, 0..63).await;
}

#[tokio::test]
async fn parts_survive_the_loss_of_each_disk_in_turn() {
    let origins = start_with_frequent_snapshots().await;
    origins.publish_parts(&NAMES, 0..30).await;
    for name in NAMES.into_iter().rev() {
        origins.kill_and_wipe(name).await;
        origins.restart_node(name).await;
    }
    assert_first_origin_holds_parts(&origins, 30).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disk_forms_no_quorum_with_an_origin_that_lags() {
    let origins = Origins::start_with_fault_controls().await;
    let [reverted, current, lagging] = NAMES;
    let (data_dir, backup) = (
        &origins.node(reverted).data_dir,
        origins.directory().join("backup"),
    );
    origins.kill_node(reverted).await.unwrap();
    copy_directory(data_dir, &backup).unwrap();
    origins.restart_node(reverted).await;

    origins.inject_fault(lagging, Fault::CutBothWays);
    origins.publish_parts(&[reverted, current], 0..4).await;
    origins.kill_node(current).await.unwrap();
    origins.kill_and_wipe(reverted).await;
    copy_directory(&backup, data_dir).unwrap();
    origins.start_node(reverted).unwrap();
    origins.heal_links();
    wait_until("the reverted origin runs", async || {
        origins.has_state(reverted, "awaiting_peers").await
    })
    .await;
    let response = origins
        .build_upload(lagging, 0)
        .body("a fork")
        .send()
        .await
        .unwrap();
    assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);

    origins.restart_node(current).await;
    origins
        .wait_until_ready(reverted, TEST_TIMEOUT)
        .await
        .unwrap();
    assert_first_origin_holds_parts(&origins, 4).await;
}

#[tokio::test]
async fn corrupt_log_snapshot_and_parts_are_repaired_after_a_restart() {
    let origins = start_with_frequent_snapshots().await;
    origins.publish_parts(&NAMES, 0..30).await;
    origins.kill_node(NAMES[0]).await.unwrap();
    corrupt_files(
        &origins.node(NAMES[0]).data_dir,
        &mut StdRng::seed_from_u64(1),
    )
    .unwrap();
    origins.restart_node(NAMES[0]).await;
    wait_for_metric(&origins, NAMES[0], "repaired_parts_total", |count| {
        count > 0
    })
    .await;
    assert_first_origin_holds_parts(&origins, 30).await;
}

#[tokio::test]
async fn scrub_repairs_corrupt_parts_that_nobody_reads() {
    let origins = Origins::create(OriginSettings::default())
        .start_nodes()
        .await;
    origins.publish_parts(&NAMES, 0..10).await;
    // The first start completes the copy. The second seals its files, which later starts trust.
    for _ in 0..2 {
        origins.kill_node(NAMES[0]).await.unwrap();
        origins.restart_node(NAMES[0]).await;
    }
    origins.kill_node(NAMES[0]).await.unwrap();
    for entry in fs::read_dir(origins.node(NAMES[0]).data_dir.join("parts"))
        .unwrap()
        .flatten()
    {
        if entry.path().extension().unwrap() == "parts" {
            fs::write(
                entry.path(),
                vec![0xff; entry.metadata().unwrap().len() as usize],
            )
            .unwrap();
        }
    }
    origins.restart_node(NAMES[0]).await;
    wait_for_metric(&origins, NAMES[0], "repaired_parts_total", |count| {
        count == 10
    })
    .await;
    assert_first_origin_holds_parts(&origins, 10).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_full_or_failing_disks_acknowledge_nothing_and_lose_nothing() {
    let origins = Origins::start_with_fault_controls().await;
    let cases = [
        (
            DiskFault {
                is_full: true,
                ..DiskFault::default()
            },
            StatusCode::INSUFFICIENT_STORAGE,
        ),
        (
            DiskFault {
                is_sync_failing: true,
                ..DiskFault::default()
            },
            StatusCode::SERVICE_UNAVAILABLE,
        ),
    ];
    for (index, (fault, expected_status)) in (1..).zip(cases) {
        origins.publish_parts(&NAMES, index - 1..index).await;
        origins.assert_parts_served(&NAMES, 0..index).await;
        origins.set_disk_fault(&NAMES[1..], Some(fault));
        wait_until("an upload fails with the disk's error", async || {
            let response = origins
                .build_upload(NAMES[0], index)
                .body("refused")
                .send()
                .await
                .unwrap();
            assert!(response.status().is_server_error());
            response.status() == expected_status
                && response.text().await.unwrap().contains("os error")
        })
        .await;
        origins.assert_parts_served(&NAMES, 0..index).await;
        origins.set_disk_fault(&NAMES, None);
    }
    origins.publish_parts(&NAMES, 2..5).await;
    origins.assert_parts_served(&NAMES, 0..5).await;
}

#[tokio::test]
async fn expiry_frees_a_disk_that_has_reached_its_limit() {
    let settings = OriginSettings {
        max_disk_bytes: Some(5 * PART_BYTES),
        ..OriginSettings::default()
    };
    let mut origins = Origins::create(settings).start_nodes().await;
    send_with_retries(origins.build_request(NAMES[0], Method::DELETE, STREAM_PATH)).await;
    origins.create_stream(6).await;
    origins.publish_parts(&NAMES, 0..1).await;
    let build_large_upload = || {
        origins
            .build_upload(NAMES[0], 1)
            .body(vec![1; 4 * PART_BYTES as usize])
    };
    assert_eq!(
        send_with_retries(build_large_upload()).await.status(),
        StatusCode::INSUFFICIENT_STORAGE
    );

    let connection = origins.connect_as_shield(NAMES[0]).await;
    wait_until("the part expires", async || {
        origins.fetch_part(&connection, 0).await == Err(FetchError::Gone)
    })
    .await;
    for name in NAMES {
        wait_for_metric(&origins, name, "stored_bytes", |size| size == 0).await;
    }
    assert!(
        send_with_retries(build_large_upload())
            .await
            .status()
            .is_success()
    );
}

#[tokio::test]
async fn read_error_of_the_last_copy_counts_as_neither_lost_nor_refilled() {
    let origins = Origins::create(OriginSettings::default())
        .start_nodes()
        .await;
    let [unreadable, emptied, lagging] = NAMES;
    origins.publish_parts(&NAMES, 0..3).await;
    // The first restart completes the copy, and the second empties the cache in memory.
    for _ in 0..2 {
        origins.kill_node(unreadable).await.unwrap();
        origins.restart_node(unreadable).await;
    }
    // A directory can be opened, but each read fails with EISDIR.
    let parts_path = origins.node(unreadable).data_dir.join("parts");
    let other_path = origins.directory().join("other-parts");
    for entry in fs::read_dir(&parts_path).unwrap() {
        fs::create_dir_all(other_path.join(entry.unwrap().file_name())).unwrap();
    }
    let exchange_directories =
        || renameat_with(CWD, &parts_path, CWD, &other_path, RenameFlags::EXCHANGE).unwrap();
    exchange_directories();
    origins.kill_and_wipe(emptied).await;
    origins.kill_node(lagging).await.unwrap();
    fs::remove_dir_all(origins.node(lagging).data_dir.join("parts")).unwrap();
    for name in [emptied, lagging] {
        origins.start_node(name).unwrap();
    }

    // Both peers have then asked for each part more than once.
    wait_for_metric(&origins, unreadable, "corrupt_parts_total", |count| {
        count > 18
    })
    .await;
    let status = origins.fetch_status(emptied).await.unwrap();
    assert!(!status.ready && status.replication.unwrap().missing_parts == 3);
    assert_eq!(
        origins
            .sum_metric(emptied, "livetier_origin_lost_parts")
            .await,
        0.0
    );
    exchange_directories();
    origins
        .wait_until_ready(emptied, TEST_TIMEOUT)
        .await
        .unwrap();
    origins.kill_node(unreadable).await.unwrap();
    origins.assert_parts_served(&[emptied], 0..3).await;
}

#[tokio::test]
async fn clock_jumps_beyond_the_window_delete_nothing() {
    const DAY_S: i64 = 86_400;
    let mut origins = Origins::create(OriginSettings::default());
    let clock = ClockControl::attach_to_nodes(&mut origins.cluster, &NAMES);
    let origins = origins.start_nodes().await;
    origins.publish_parts(&NAMES, 0..1).await;
    for (index, offset_s) in (1..).zip([30 * DAY_S, -DAY_S / 4, 60 * DAY_S]) {
        clock.set_offset(offset_s);
        // Expiry runs every 500 ms.
        sleep(Duration::from_millis(1200)).await;
        origins.publish_parts(&NAMES, index..index + 1).await;
    }
    for name in NAMES {
        origins.kill_node(name).await.unwrap();
    }
    clock.set_offset(90 * DAY_S);
    origins.restart_origins(&NAMES).await;
    sleep(Duration::from_millis(1200)).await;
    origins.assert_parts_served(&NAMES, 0..4).await;

    let log = origins.spec(NAMES[0]).unwrap().read_log_tail();
    let entry: serde_json::Value = serde_json::from_str(log.lines().last().unwrap()).unwrap();
    let logged_at: Timestamp = entry["timestamp"].as_str().unwrap().parse().unwrap();
    assert!(logged_at.as_second() > Timestamp::now().as_second() + 89 * DAY_S);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn origin_is_not_ready_while_it_lacks_parts() {
    let mut origins = Origins::create(OriginSettings::default());
    let mut config = origins.config().clone();
    config.origin.max_disk_bytes = Some(PART_BYTES / 2);
    origins.cluster.set_node_config(NAMES[0], &config).unwrap();
    let origins = origins.start_nodes().await;
    origins.publish_parts(&NAMES, 0..1).await;
    wait_until("the origin with a full disk is not ready", async || {
        let status = origins.fetch_status(NAMES[0]).await;
        status.is_some_and(|status| !status.ready && status.replication.unwrap().leader.is_some())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_local_read_is_answered_by_a_peer() {
    let origins = Origins::start_with_fault_controls().await;
    origins.publish_parts(&NAMES, 0..1).await;
    // The first restart completes the copy, and the second empties the cache in memory.
    for _ in 0..2 {
        origins.kill_node(NAMES[0]).await.unwrap();
        origins.restart_node(NAMES[0]).await;
    }
    let fault = DiskFault {
        read_delay_us: u32::MAX,
        ..DiskFault::default()
    };
    origins.set_disk_fault(&NAMES[..1], Some(fault));
    origins.assert_parts_served(&NAMES[..1], 0..1).await;
}
