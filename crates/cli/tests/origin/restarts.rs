//! Overlapping losses and restarts of origins, forced recovery, and restores from backups.

use std::{fs, path::Path};

use livetier_cluster::{
    Topology,
    testing::{TEST_TIMEOUT, wait_until},
};
use livetier_harness::disk::copy_directory;
use livetier_node::settings::OriginSettings;
use livetier_origin::find_position_file;
use livetier_wire::FetchError;
use reqwest::{Method, StatusCode};

use crate::fixture::{
    Fault, NAMES, Origins, STREAM_PATH, create_definition, create_part_bytes, list_peers,
    send_with_retries,
};

/// Starts three origins, and stores 6 parts on the two that are not `lost`.
async fn start_with_loss(lost: &str) -> Origins {
    let origins = Origins::create(OriginSettings::default())
        .start_nodes()
        .await;
    sync_all_logs(&origins).await;
    origins.kill_node(lost).await.unwrap();
    origins.publish_parts(&list_peers(lost), 0..6).await;
    origins
}

/// Has each origin take part in a commit, so that its disk has all earlier entries.
async fn sync_all_logs(origins: &Origins) {
    for name in &NAMES[1..] {
        origins.kill_node(name).await.unwrap();
        let path = format!("{STREAM_PATH}/tracks/v0/init?writer={name}");
        let request = origins.build_request(NAMES[0], Method::PUT, &path);
        let response = send_with_retries(request.body(rand::random::<u64>().to_string())).await;
        response.error_for_status().unwrap();
        origins.restart_node(name).await;
    }
}

/// Kills the origin `name`, and discards what its machine would keep only in memory.
async fn stop_machine(origins: &Origins, name: &str) {
    origins.kill_node(name).await.unwrap();
    fs::remove_file(find_position_file(&origins.load_context(name))).unwrap();
}

async fn wait_for_stored_commit(origins: &Origins, name: &str) {
    let read_commit = || fs::read(origins.node(name).data_dir.join("log/commit.v3")).ok();
    // A read makes the origin current, and the next two writes of the file begin after it.
    origins.get_stream(name).await;
    for _ in 0..2 {
        let previous = read_commit();
        wait_until("the commit is stored", async || read_commit() != previous).await;
    }
}

async fn force_recovery(origins: &Origins) {
    let output = origins
        .run_command(&["recover", "--accept-data-loss"])
        .await;
    assert!(output.status.success(), "{output:?}");
}

async fn assert_no_quorum(origins: &Origins, name: &str) {
    let response = origins.build_upload(name, 100).send().await.unwrap();
    assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
}

async fn start_waiting_origin(origins: &Origins, name: &str) {
    origins.start_node(name).unwrap();
    wait_until("the origin waits for its peers", async || {
        origins.has_state(name, "awaiting_peers").await
    })
    .await;
}

#[tokio::test]
async fn ingest_resumes_after_process_restarts_but_not_with_an_old_disk() {
    let (origins, survivors) = (start_with_loss(NAMES[2]).await, &NAMES[..2]);
    let (data_dir, backup) = (
        &origins.node(NAMES[0]).data_dir,
        origins.directory().join("backup"),
    );
    for name in survivors {
        origins.kill_node(name).await.unwrap();
    }
    copy_directory(data_dir, &backup).unwrap();
    origins.restart_origins(survivors).await;
    origins.publish_parts(survivors, 6..9).await;
    origins.assert_parts_served(survivors, 0..9).await;

    origins.kill_and_wipe(NAMES[0]).await;
    copy_directory(&backup, data_dir).unwrap();
    start_waiting_origin(&origins, NAMES[0]).await;
    assert_no_quorum(&origins, NAMES[1]).await;
    assert!(origins.has_state(NAMES[0], "awaiting_peers").await);
    let connection = origins.connect_as_shield(NAMES[0]).await;
    let result = origins.fetch_part(&connection, 0).await;
    assert_eq!(result.err(), Some(FetchError::UNAVAILABLE));
}

#[tokio::test]
async fn rebooted_origins_serve_their_parts_while_they_wait() {
    let (origins, survivors) = (start_with_loss(NAMES[2]).await, &NAMES[..2]);
    for name in survivors {
        wait_for_stored_commit(&origins, name).await;
    }
    for name in survivors {
        stop_machine(&origins, name).await;
        start_waiting_origin(&origins, name).await;
    }
    assert_no_quorum(&origins, NAMES[0]).await;
    origins.assert_parts_served(survivors, 0..6).await;
    let connection = origins.connect_as_shield(NAMES[0]).await;
    assert_eq!(
        origins.fetch_part(&connection, 6).await,
        Err(FetchError::UNAVAILABLE)
    );
}

#[tokio::test]
async fn origin_that_a_forced_recovery_left_out_adopts_the_new_history() {
    let [stale, wiped, absent] = NAMES;
    let mut origins = start_with_loss(stale).await;
    let upload = origins.build_upload(absent, 6).body("lost");
    send_with_retries(upload).await.error_for_status().unwrap();
    origins.kill_node(absent).await.unwrap();
    origins.kill_and_wipe(wiped).await;
    start_waiting_origin(&origins, stale).await;
    start_waiting_origin(&origins, wiped).await;
    force_recovery(&origins).await;
    origins.update_epoch(stale).await;
    origins.publish_parts(&[stale, wiped], 0..2).await;

    origins.restart_node(absent).await;
    assert_eq!(origins.get_stream(absent).await["tracks"][0]["next_msn"], 2);
    origins.wait_until_ready(wiped, TEST_TIMEOUT).await.unwrap();
    origins.kill_node(stale).await.unwrap();
    origins.publish_parts(&[wiped, absent], 2..8).await;
    origins.assert_parts_served(&[wiped, absent], 0..8).await;
}

#[tokio::test]
async fn origin_that_a_forced_recovery_left_out_can_take_part_in_the_next() {
    let [stale, wiped, absent] = NAMES;
    let mut origins = start_with_loss(stale).await;
    wait_for_stored_commit(&origins, absent).await;
    origins.kill_node(absent).await.unwrap();
    origins.kill_and_wipe(wiped).await;
    start_waiting_origin(&origins, stale).await;
    start_waiting_origin(&origins, wiped).await;
    force_recovery(&origins).await;
    origins.update_epoch(stale).await;
    origins.publish_parts(&[stale, wiped], 0..2).await;
    wait_for_stored_commit(&origins, stale).await;

    origins.kill_node(wiped).await.unwrap();
    stop_machine(&origins, stale).await;
    start_waiting_origin(&origins, stale).await;
    start_waiting_origin(&origins, absent).await;
    force_recovery(&origins).await;
    origins.update_epoch(stale).await;
    origins.publish_parts(&[stale, absent], 2..8).await;
    origins.assert_parts_served(&[stale, absent], 0..8).await;
}

#[tokio::test]
async fn origin_of_an_earlier_recovery_waits_until_the_operator_keeps_a_history() {
    let [abandoned, wiped, kept] = NAMES;
    let mut origins = start_with_loss(kept).await;
    for (survivor, indices) in [(abandoned, 6..8), (kept, 0..3)] {
        origins.kill_node(abandoned).await.unwrap();
        origins.kill_and_wipe(wiped).await;
        start_waiting_origin(&origins, survivor).await;
        start_waiting_origin(&origins, wiped).await;
        force_recovery(&origins).await;
        origins.update_epoch(survivor).await;
        origins.publish_parts(&[survivor, wiped], indices).await;
    }
    origins.start_node(abandoned).unwrap();
    wait_until("the origin reports the divergence", async || {
        origins.has_state(abandoned, "diverged").await
    })
    .await;
    origins.publish_parts(&[kept, wiped], 3..5).await;
    for (arguments, expected) in [
        (&["--accept-data-loss"][..], "choose one with --keep"),
        (&["--keep", kept], "needs --accept-data-loss"),
        (
            &["--keep", "edge-1", "--accept-data-loss"],
            "must name an origin",
        ),
    ] {
        let output = origins
            .run_command(&[&["recover"], arguments].concat())
            .await;
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(error.contains(expected), "{error}");
    }

    let arguments = ["recover", "--keep", kept, "--accept-data-loss"];
    let output = origins.run_command(&arguments).await;
    assert!(output.status.success(), "{output:?}");
    origins
        .wait_until_ready(abandoned, TEST_TIMEOUT)
        .await
        .unwrap();
    origins.kill_node(kept).await.unwrap();
    origins.publish_parts(&[abandoned, wiped], 5..9).await;
    origins.assert_parts_served(&[abandoned, wiped], 0..9).await;
}

#[tokio::test]
async fn forced_recovery_without_the_third_origin_counts_the_lost_parts() {
    let [survivor, wiped, absent] = NAMES;
    let origins = start_with_loss(absent).await;
    origins.kill_node(survivor).await.unwrap();
    fs::remove_dir_all(origins.node(survivor).data_dir.join("parts")).unwrap();
    origins.kill_and_wipe(wiped).await;
    start_waiting_origin(&origins, survivor).await;
    start_waiting_origin(&origins, wiped).await;
    force_recovery(&origins).await;
    for name in [survivor, wiped] {
        origins.wait_until_ready(name, TEST_TIMEOUT).await.unwrap();
        assert_eq!(
            origins.sum_metric(name, "livetier_origin_lost_parts").await,
            6.0
        );
    }
    for name in [survivor, wiped] {
        wait_for_stored_commit(&origins, name).await;
        origins.kill_node(name).await.unwrap();
        origins.restart_node(name).await;
        assert_eq!(
            origins.sum_metric(name, "livetier_origin_lost_parts").await,
            6.0
        );
    }
}

#[tokio::test]
async fn publish_command_continues_after_a_recovery_that_lost_its_parts() {
    let [stale, wiped, absent] = NAMES;
    let origins = Origins::create(OriginSettings::default())
        .start_nodes()
        .await;
    let fetch_next_msn = async |name| {
        let request = origins.build_request(name, Method::GET, "/v1/streams/published");
        let status: serde_json::Value = send_with_retries(request).await.json().await.unwrap();
        status["tracks"][0]["next_msn"].as_u64().unwrap_or(0)
    };
    let wait_for_two_segments = async |name| {
        let expected_msn = fetch_next_msn(name).await + 2;
        wait_until("the stream advances", async || {
            fetch_next_msn(name).await >= expected_msn
        })
        .await;
    };
    let lose_parts = async {
        origins.kill_node(absent).await.unwrap();
        wait_for_two_segments(stale).await;
        origins.restart_node(absent).await;
        origins.kill_node(stale).await.unwrap();
        wait_for_two_segments(wiped).await;
        origins.kill_node(absent).await.unwrap();
        origins.kill_and_wipe(wiped).await;
        start_waiting_origin(&origins, stale).await;
        start_waiting_origin(&origins, wiped).await;
        force_recovery(&origins).await;
        wait_for_two_segments(stale).await;
    };
    let arguments =
        "publish --stream published --video-kbps 100 --size-scale 0.1 --segment-duration 1";
    let arguments = Vec::from_iter(arguments.split(' '));
    tokio::select! {
        output = origins.run_command(&arguments) => panic!("publish has exited: {output:?}"),
        () = lose_parts => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recovery_does_not_discard_an_origin_that_runs() {
    let origins = Origins::start_with_fault_controls().await;
    origins.inject_fault(NAMES[0], Fault::CutBothWays);
    origins.kill_and_wipe(NAMES[2]).await;
    start_waiting_origin(&origins, NAMES[2]).await;
    let output = origins
        .run_command(&["recover", "--accept-data-loss"])
        .await;
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(
        error.contains("origin-3 has no answer from a peer"),
        "{error}"
    );
    assert!(origins.has_state(NAMES[2], "awaiting_peers").await);
}

#[tokio::test]
async fn data_directory_of_another_cluster_is_refused() {
    let (origins, other) = tokio::join!(start_with_loss(NAMES[0]), start_with_loss(NAMES[2]));
    other.kill_node(NAMES[0]).await.unwrap();
    assert_directory_is_refused(origins, &other.node(NAMES[0]).data_dir).await;
}

#[tokio::test]
async fn data_directory_of_another_cluster_in_version_1_is_refused() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/stored_formats/0.1.0/origin-1"
    );
    assert_directory_is_refused(start_with_loss(NAMES[0]).await, path.as_ref()).await;
}

/// The first origin must be stopped.
async fn assert_directory_is_refused(origins: Origins, directory: &Path) {
    origins.wipe_data(NAMES[0]).unwrap();
    copy_directory(directory, &origins.node(NAMES[0]).data_dir).unwrap();
    origins.start_node(NAMES[0]).unwrap();
    wait_until("the status names the cause", async || {
        let status = origins.fetch_status(NAMES[0]).await;
        status.is_some_and(|status| status.warnings.concat().contains("another cluster"))
    })
    .await;
    origins.publish_parts(&NAMES[1..], 6..8).await;
    assert!(origins.has_state(NAMES[0], "awaiting_peers").await);
    origins.kill_and_wipe(NAMES[0]).await;
    origins.restart_node(NAMES[0]).await;
}

/// How the origins lose acknowledged parts, and so who can tell.
#[derive(Clone, Copy, PartialEq)]
enum Rollback {
    ForcedRecovery,
    Restore,
    /// Only the stamps show it. The following kinds have none, and so stand for recent snapshots.
    RestoreWithRebootAndNewCaches,
    RestoreWithReboot,
    RestoreWithRebootAndNewShield,
    /// The origins have more records than the edge by the time that it reaches them.
    RestoreWithRebootAndLateShield,
    /// Only the operator's marker files show it.
    MarkedBeforeStart,
    /// Only one marker file shows it, which is created after the recovery.
    MarkedAfterStart,
    /// Nothing shows it, and no cache shows that there was none.
    Unreported,
}

/// When the caches that have stopped start again.
#[derive(Clone, Copy, PartialEq)]
enum CacheStart {
    /// They race with the origins' recovery and with the renewal of the epochs.
    WithOrigins,
    /// Caches that confirm nothing cause a new epoch too, which would hide a failed detection.
    AfterRecovery,
}

/// Returns the first status other than 503 that the edge gives for `path`, and the body.
async fn fetch_from_edge(origins: &Origins, path: &str) -> (StatusCode, Vec<u8>) {
    let url = origins.node("edge-1").http_url().unwrap() + "/live/test/" + path;
    let response = send_with_retries(origins.client().get(url)).await;
    (response.status(), response.bytes().await.unwrap().into())
}

#[tokio::test]
async fn cold_edge_serves_committed_media_while_a_rebooted_origin_waits() {
    let [rebooted, running, lost] = NAMES;
    let origins = Origins::create_with_topology(Topology::new(1, 1), |_| {})
        .start_nodes()
        .await;
    sync_all_logs(&origins).await;
    origins.kill_node(lost).await.unwrap();
    origins.publish_parts(&[rebooted, running], 0..6).await;
    origins.get_stream(running).await;
    stop_machine(&origins, rebooted).await;
    // A power cut can lose the latest writes of this file.
    fs::remove_file(origins.node(rebooted).data_dir.join("log/commit.v3")).unwrap();
    start_waiting_origin(&origins, rebooted).await;
    for name in ["shield-1", "edge-1"] {
        origins.start_node(name).unwrap();
        wait_until("the node runs", async || {
            origins.fetch_status(name).await.is_some()
        })
        .await;
    }

    let directory = format!("{}/v0", origins.epoch);
    for index in 0..6 {
        let (status, body) = fetch_from_edge(&origins, &format!("{directory}/p{index}.m4s")).await;
        assert!(body == create_part_bytes(index), "part {index}: {status}");
    }
    let edge_url = origins.node("edge-1").http_url().unwrap();
    for path in [
        "test/master.m3u8".into(),
        format!("test/{directory}/live.m3u8"),
        format!("test/{directory}/p100.m4s"),
        "unknown/master.m3u8".into(),
    ] {
        let response = origins.client().get(format!("{edge_url}/live/{path}"));
        assert_eq!(response.send().await.unwrap().status(), 503, "{path}");
    }
    let connection = origins.connect_as_shield(rebooted).await;
    wait_until("the rebooted origin serves the last part", async || {
        origins.fetch_part(&connection, 5).await == Ok(create_part_bytes(5))
    })
    .await;
}

fn get_marker_path(origins: &Origins, name: &str) -> std::path::PathBuf {
    origins.node(name).data_dir.join("restored")
}

async fn assert_no_uri_is_reused(rollback: Rollback) {
    check_rollback(rollback, CacheStart::WithOrigins).await;
}

/// Part 2 is the first of its segment. The parts after it are served, and then lost.
async fn check_rollback(rollback: Rollback, cache_start: CacheStart) {
    let mut origins = Origins::create_with_topology(Topology::new(1, 1), |_| {})
        .start_nodes()
        .await;
    origins.restart_origins(&["shield-1", "edge-1"]).await;
    let upload_part = async |origins: &Origins, position: &str, index| {
        let path = format!("{STREAM_PATH}/tracks/v0/parts/{position}?duration_us=500000");
        let request = origins.build_request(NAMES[0], Method::PUT, &path);
        let response = send_with_retries(request.body(create_part_bytes(index))).await;
        response.error_for_status().unwrap();
    };
    origins.publish_parts(&NAMES, 0..2).await;
    upload_part(&origins, "2/0", 2).await;
    sync_all_logs(&origins).await;
    let directory = origins.directory().join("backups");
    for name in NAMES {
        // A restarted origin is ready only when it holds every part.
        origins.kill_node(name).await.unwrap();
        origins.restart_node(name).await;
        origins.kill_node(name).await.unwrap();
        copy_directory(&origins.node(name).data_dir, &directory.join(name)).unwrap();
        origins.restart_node(name).await;
    }
    upload_part(&origins, "2/1", 3).await;
    upload_part(&origins, "3/0", 4).await;
    sync_all_logs(&origins).await;
    let previous_epoch = origins.epoch;
    let lost_paths = ["p3.m4s", "s2.m4s", "p4.m4s", "live.m3u8"]
        .map(|file| format!("{previous_epoch}/v0/{file}"));
    for path in &lost_paths {
        assert_eq!(
            fetch_from_edge(&origins, path).await.0,
            StatusCode::OK,
            "{path}"
        );
    }

    // No real backup is restored within the precision of its stamp.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    for name in NAMES {
        match rollback {
            Rollback::ForcedRecovery | Rollback::Restore => origins.kill_node(name).await.unwrap(),
            _ => stop_machine(&origins, name).await,
        }
        origins.wipe_data(name).unwrap();
        if rollback != Rollback::ForcedRecovery || name == NAMES[0] {
            copy_directory(&directory.join(name), &origins.node(name).data_dir).unwrap();
            if rollback != Rollback::RestoreWithRebootAndNewCaches {
                fs::remove_file(origins.node(name).data_dir.join("log/stamp.v2")).unwrap();
            }
        }
        if rollback == Rollback::MarkedBeforeStart {
            fs::write(get_marker_path(&origins, name), "").unwrap();
        }
    }
    let restarted_caches: &[&str] = match rollback {
        Rollback::Restore
        | Rollback::RestoreWithRebootAndNewCaches
        | Rollback::MarkedBeforeStart
        | Rollback::MarkedAfterStart
        | Rollback::Unreported => &["shield-1", "edge-1"],
        Rollback::RestoreWithRebootAndNewShield | Rollback::RestoreWithRebootAndLateShield => {
            &["shield-1"]
        }
        _ => &[],
    };
    for name in restarted_caches {
        origins.kill_node(name).await.unwrap();
    }
    for name in NAMES {
        origins.start_node(name).unwrap();
    }
    if rollback == Rollback::RestoreWithRebootAndLateShield {
        for index in 0..20 {
            let request =
                origins.build_request(NAMES[0], Method::PUT, &format!("/v1/streams/other-{index}"));
            let response = send_with_retries(request.json(&create_definition(7200))).await;
            response.error_for_status().unwrap();
        }
    }
    if rollback == Rollback::ForcedRecovery {
        for name in NAMES {
            wait_until("the loss is reported", async || {
                origins.has_state(name, "majority_lost").await
            })
            .await;
        }
        force_recovery(&origins).await;
    }
    let start_caches = |origins: &Origins| {
        (restarted_caches.iter()).for_each(|name| origins.start_node(name).unwrap());
    };
    if rollback == Rollback::MarkedAfterStart {
        // Running caches would renew the epoch after 5 s, and so race with this assertion.
        origins.update_epoch(NAMES[0]).await;
        assert_eq!(origins.epoch, previous_epoch);
    }
    if cache_start == CacheStart::WithOrigins {
        start_caches(&origins);
    }
    if rollback == Rollback::MarkedAfterStart {
        if cache_start == CacheStart::WithOrigins {
            let path = format!("{previous_epoch}/v0/p0.m4s");
            assert_eq!(fetch_from_edge(&origins, &path).await.0, StatusCode::OK);
        }
        fs::write(get_marker_path(&origins, NAMES[0]), "").unwrap();
    }
    if cache_start == CacheStart::AfterRecovery {
        wait_until("the origins have recovered", async || {
            origins.update_epoch(NAMES[0]).await;
            (origins.epoch == previous_epoch) == (rollback == Rollback::Unreported)
        })
        .await;
        start_caches(&origins);
    }
    wait_until("the markers are removed", async || {
        !NAMES
            .iter()
            .any(|name| get_marker_path(&origins, name).exists())
    })
    .await;
    wait_until("the edge serves a new epoch", async || {
        origins.update_epoch(NAMES[0]).await;
        let (_, playlist) = fetch_from_edge(&origins, "master.m3u8").await;
        origins.epoch != previous_epoch
            && String::from_utf8_lossy(&playlist).contains(&origins.epoch.to_string())
    })
    .await;

    upload_part(&origins, "2/1", 13).await;
    upload_part(&origins, "3/0", 14).await;
    for (epoch, index, expected) in [
        (previous_epoch, 0, 0),
        (previous_epoch, 2, 2),
        (origins.epoch, 0, 0),
        (origins.epoch, 3, 13),
    ] {
        let (status, body) = fetch_from_edge(&origins, &format!("{epoch}/v0/p{index}.m4s")).await;
        assert!(
            body == create_part_bytes(expected),
            "part {index}: {status}"
        );
    }
    for path in &lost_paths {
        assert_eq!(
            fetch_from_edge(&origins, path).await.0,
            StatusCode::NOT_FOUND,
            "{path}"
        );
    }
}

#[tokio::test]
async fn forced_recovery_reuses_no_uri() {
    assert_no_uri_is_reused(Rollback::ForcedRecovery).await;
}

#[tokio::test]
async fn restore_that_only_the_origins_can_detect_reuses_no_uri() {
    assert_no_uri_is_reused(Rollback::Restore).await;
    check_rollback(Rollback::Restore, CacheStart::AfterRecovery).await;
}

#[tokio::test]
async fn restore_that_only_the_caches_can_detect_reuses_no_uri() {
    assert_no_uri_is_reused(Rollback::RestoreWithReboot).await;
}

#[tokio::test]
async fn restore_that_only_an_edge_can_detect_reuses_no_uri() {
    assert_no_uri_is_reused(Rollback::RestoreWithRebootAndNewShield).await;
}

#[tokio::test]
async fn restore_is_detected_after_the_origins_have_passed_the_lost_sequence() {
    assert_no_uri_is_reused(Rollback::RestoreWithRebootAndLateShield).await;
}

#[tokio::test]
async fn restore_that_only_the_stamps_can_detect_reuses_no_uri() {
    assert_no_uri_is_reused(Rollback::RestoreWithRebootAndNewCaches).await;
    check_rollback(
        Rollback::RestoreWithRebootAndNewCaches,
        CacheStart::AfterRecovery,
    )
    .await;
}

#[tokio::test]
async fn restore_that_the_operator_marks_before_the_start_changes_the_playlist_urls() {
    assert_no_uri_is_reused(Rollback::MarkedBeforeStart).await;
    check_rollback(Rollback::MarkedBeforeStart, CacheStart::AfterRecovery).await;
}

#[tokio::test]
async fn restore_that_the_operator_marks_after_the_start_changes_the_playlist_urls() {
    assert_no_uri_is_reused(Rollback::MarkedAfterStart).await;
    check_rollback(Rollback::MarkedAfterStart, CacheStart::AfterRecovery).await;
}

#[tokio::test]
async fn restore_that_nothing_shows_changes_the_playlist_urls() {
    assert_no_uri_is_reused(Rollback::Unreported).await;
    check_rollback(Rollback::Unreported, CacheStart::AfterRecovery).await;
}

#[tokio::test]
async fn reboot_of_all_origins_keeps_the_epoch() {
    let mut origins = Origins::create_with_topology(Topology::new(1, 1), |_| {})
        .start_nodes()
        .await;
    origins.restart_origins(&["shield-1", "edge-1"]).await;
    let expected = origins.epoch;
    let wait_for_segment = async |origins: &Origins, file: &str| {
        wait_until("the playlist lists the segment under its URL", async || {
            let (status, playlist) =
                fetch_from_edge(origins, &format!("{expected}/v0/live.m3u8")).await;
            assert_eq!(status, StatusCode::OK);
            String::from_utf8_lossy(&playlist).contains(file)
        })
        .await;
    };
    origins.publish_parts(&NAMES, 0..2).await;
    wait_for_segment(&origins, "s1.m4s").await;
    for name in NAMES {
        wait_for_stored_commit(&origins, name).await;
    }
    for name in NAMES {
        stop_machine(&origins, name).await;
    }
    origins.restart_origins(&NAMES).await;
    origins.publish_parts(&NAMES, 2..4).await;
    wait_for_segment(&origins, "s3.m4s").await;
    origins.update_epoch(NAMES[0]).await;
    assert_eq!(origins.epoch, expected);
}
