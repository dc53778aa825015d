//! Puts deliberately faulty proxies in front of a real cluster, and shows that `livetier check`
//! reports each defect from the separate outputs of `publish`, `fleet`, `tap` and `audit`.

use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    body::Bytes,
    extract::State,
    http::{StatusCode, request::Parts},
    response::{IntoResponse, Response},
};
use livetier_checker::run::Run;
use livetier_cluster::{
    PortAllocator, Process, Signal, Topology,
    testing::{TEST_TIMEOUT, TestCluster, wait_until},
};
use livetier_node::Role;
use livetier_synthetic::{UploadEvent, get_unix_time_us, read_upload_events};
use serde_json::Value;
use tokio::{net::TcpListener, process::Command, time::sleep};

const PROGRAM: &str = env!("CARGO_BIN_EXE_livetier");

#[derive(Clone, Copy, Debug)]
enum Defect {
    None,
    CorruptsParts,
    TruncatesParts,
    ShiftsNumbering(u64),
    IgnoresBlockingReloads,
    DeniesParts(StatusCode),
    DelaysParts,
    DelaysPlaylists,
    AcknowledgesUnstoredParts,
}

#[derive(Clone)]
struct Proxy {
    defect: Defect,
    upstream_url: String,
    client: reqwest::Client,
    response_count: Arc<AtomicU8>,
}

#[tokio::test(flavor = "multi_thread")]
async fn each_defect_of_an_edge_is_reported() {
    let cases = [
        (Defect::None, &[][..]),
        (Defect::CorruptsParts, &["P1a"]),
        (Defect::TruncatesParts, &["P1b"]),
        (Defect::ShiftsNumbering(100), &["P2a"]),
        (Defect::ShiftsNumbering(2), &["P2b"]),
        (Defect::IgnoresBlockingReloads, &["P2c"]),
        (Defect::DeniesParts(StatusCode::TOO_MANY_REQUESTS), &["P2d"]),
        (Defect::DeniesParts(StatusCode::NOT_FOUND), &["P3a", "D5"]),
        (Defect::DelaysParts, &["P3a", "D4"]),
        (Defect::DelaysPlaylists, &["P3b", "D3"]),
    ];
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let publisher = start_publisher(&cluster, &[]).await;
    let start = get_unix_time_s();
    let faults = format!("[[fault]]\nkind = 'kill'\ntarget = 'provider=b'\nstart = {start}\n");
    let build_directory = |defect| cluster.directory().join(format!("{defect:?}"));
    futures::future::join_all(cases.map(async |(defect, _)| {
        let url = start_proxy(&cluster, "edge-1", defect).await + "/live/final/master.m3u8";
        let mut command = Command::new(PROGRAM);
        command.args([
            "fleet",
            &url,
            "--viewers=2",
            "--duration=15",
            "--output-dir",
        ]);
        let output = command
            .arg(build_directory(defect))
            .kill_on_drop(true)
            .output()
            .await
            .unwrap();
        assert_ne!(output.status.code(), Some(2), "{output:?}");
    }))
    .await;
    publisher.terminate(TEST_TIMEOUT).await.unwrap();
    let mut missed = Vec::new();
    for (defect, expected) in cases {
        let directory = build_directory(defect);
        std::os::unix::fs::symlink(build_record_path(&cluster), directory.join("publisher"))
            .unwrap();
        let report = check_directory(&directory, &faults).await;
        let is_missed = |predicate: &&&str| find_result(&report, predicate)["violation_count"] == 0;
        missed.extend(
            expected
                .iter()
                .filter(is_missed)
                .map(|predicate| (defect, predicate)),
        );
        for predicate in ["P1a", "P1b", "P1c", "P2a", "P2b", "P2c"]
            .iter()
            .filter(|_| expected.is_empty())
        {
            assert_eq!(find_result(&report, predicate)["status"], "passed");
        }
    }
    assert!(missed.is_empty(), "not reported: {missed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn origin_that_acknowledges_without_storing_is_reported() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let origin_url = start_proxy(&cluster, "origin-1", Defect::AcknowledgesUnstoredParts).await;
    let publisher = start_publisher(
        &cluster,
        &[
            "--origin",
            &origin_url,
            "--upload-fault-fraction=1",
            "--seed=1",
        ],
    )
    .await;
    let signal_origins =
        |signal| ["origin-2", "origin-3"].map(|name| cluster.signal_node(name, signal).unwrap());
    wait_for_acknowledgement(&cluster, 6, 0).await;
    let start = get_unix_time_s();
    signal_origins(Signal::STOP);
    wait_for_acknowledgement(&cluster, 0, get_unix_time_us() + 500_000).await;
    wait_for_acknowledgement(&cluster, 0, get_unix_time_us() + 500_000).await;
    signal_origins(Signal::CONT);
    let end = get_unix_time_s();
    publisher.terminate(TEST_TIMEOUT).await.unwrap();
    let url = cluster.node("edge-1").http_url().unwrap() + "/live/absent/master.m3u8";
    // A 404 needs an answer from the quorum.
    wait_until("the quorum is back", async || {
        cluster.client().get(&url).send().await.unwrap().status() == 404
    })
    .await;

    let record = build_record_path(&cluster);
    let audit = cluster.run_command(&["audit", &record]).await;
    assert_eq!(audit.status.code(), Some(1), "{audit:?}");
    let faults = format!(
        "[[fault]]\nkind = 'pause'\ntarget = 'origin-2, origin-3'\nstart = {start}\nend = {end}\n"
    );
    let report = check_directory(record.as_ref(), &faults).await;
    for predicate in ["P1c", "P4a", "P4b"] {
        assert_eq!(
            find_result(&report, predicate)["status"],
            "failed",
            "{predicate}"
        );
    }
}

#[tokio::test]
async fn stand_alone_taps_and_audit_supply_their_evidence() {
    let mut ports = PortAllocator::default();
    let cluster = TestCluster::create(PROGRAM, Topology::new(1, 1), |config| {
        for listener in config
            .nodes
            .iter_mut()
            .filter_map(|node| node.internal.as_mut())
        {
            listener.advertise = Some(format!("127.0.0.1:{}", ports.allocate_port().unwrap()));
        }
    });
    let record = build_record_path(&cluster);
    let servers = [Role::Origin, Role::Shield]
        .into_iter()
        .flat_map(|role| cluster.config().nodes_with_role(role));
    let taps = Vec::from_iter(servers.map(|node| {
        let address = node.internal.as_ref().unwrap().advertised_address();
        cluster.spawn_command(&[
            "tap",
            "--name",
            &node.name,
            "--listen",
            &address,
            "--output-dir",
            &record,
        ])
    }));
    cluster.start_all(TEST_TIMEOUT).await.unwrap();
    start_publisher(&cluster, &[])
        .await
        .terminate(TEST_TIMEOUT)
        .await
        .unwrap();
    let audit = cluster.run_command(&["audit", &record]).await;
    assert!(audit.status.success(), "{audit:?}");
    for tap in taps {
        assert!(tap.terminate(TEST_TIMEOUT).await.unwrap().success());
    }
    let report = check_directory(record.as_ref(), "").await;
    for predicate in ["P4a", "P5a", "P5b", "D1"] {
        assert_ne!(
            find_result(&report, predicate)["check_count"],
            0,
            "{predicate}"
        );
    }
}

/// Both fixtures come from the release that wrote version 2: a history, and its report on it.
#[tokio::test]
async fn history_of_version_2_gets_the_same_report() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/history-2");
    let output_directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    command
        .args(["check", "--json", "--output-dir"])
        .arg(output_directory.path())
        .arg(&fixtures);
    let report: Value = serde_json::from_slice(&command.output().await.unwrap().stdout).unwrap();
    let expected: Value =
        serde_json::from_slice(&fs::read(fixtures.join("expected.json")).unwrap()).unwrap();
    assert_eq!(find_result(&report, "P2a"), find_result(&expected, "P2a"));
    for (metric, value) in expected["measurements"].as_object().unwrap() {
        assert_eq!(
            report["measurements"][metric].as_f64(),
            value.as_f64(),
            "{metric}"
        );
    }
}

async fn start_proxy(cluster: &TestCluster, name: &str, defect: Defect) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let upstream_url = cluster.node(name).http_url().unwrap();
    let proxy = Proxy {
        defect,
        upstream_url,
        client: cluster.client().clone(),
        response_count: Arc::default(),
    };
    tokio::spawn(
        axum::serve(
            listener,
            Router::new().fallback(forward_request).with_state(proxy),
        )
        .into_future(),
    );
    url
}

async fn forward_request(State(proxy): State<Proxy>, mut request: Parts, body: Bytes) -> Response {
    let (path, mut target) = (request.uri.path(), request.uri.to_string());
    let part = path.strip_suffix(".m4s");
    let upload_msn = path
        .split_once("/parts/")
        .and_then(|(_, rest)| rest.split('/').next()?.parse::<u64>().ok());
    match (proxy.defect, part) {
        (Defect::AcknowledgesUnstoredParts, _) if upload_msn >= Some(6) => {
            return (
                StatusCode::CREATED,
                [("location", format!("/live/final{path}"))],
            )
                .into_response();
        }
        (Defect::DeniesParts(status), Some(_)) => return status.into_response(),
        (Defect::IgnoresBlockingReloads, _) => target = path.to_owned(),
        _ => {}
    }
    request.headers.remove("accept-encoding");
    let upstream_request = proxy
        .client
        .request(request.method, proxy.upstream_url + &target);
    let response = upstream_request
        .headers(request.headers)
        .body(body)
        .send()
        .await
        .unwrap();
    let (status, mut headers) = (response.status(), response.headers().clone());
    headers.remove("content-length");
    let mut body = response.bytes().await.unwrap().to_vec();
    match (proxy.defect, part) {
        _ if !status.is_success() => {}
        (Defect::CorruptsParts, Some(_)) => {
            *body.last_mut().unwrap() ^= proxy.response_count.fetch_add(1, Relaxed)
        }
        (Defect::TruncatesParts, Some(_)) => body.truncate(body.len() - 1),
        (Defect::DelaysParts, Some(_)) => sleep(Duration::from_millis(1200)).await,
        (Defect::DelaysPlaylists, _) if target.contains("_HLS_msn") => {
            sleep(Duration::from_secs(2)).await
        }
        (Defect::ShiftsNumbering(offset), _) if target.contains("_HLS_msn") => {
            body = shift_numbering(&body, offset)
        }
        _ => {}
    }
    (status, headers, body).into_response()
}

/// Anchors the playlist `offset` segments later, like a provider with its own numbering.
fn shift_numbering(playlist: &[u8], offset: u64) -> Vec<u8> {
    const TAG: &str = "#EXT-X-MEDIA-SEQUENCE:";
    let shift_line = |line: &str| match line.strip_prefix(TAG) {
        Some(msn) => format!("{TAG}{}\n", msn.parse::<u64>().unwrap() + offset),
        None => format!("{line}\n"),
    };
    String::from_iter(str::from_utf8(playlist).unwrap().lines().map(shift_line)).into()
}

/// Returns a publisher that has written at least segments 0 to 4 as history, and is live.
async fn start_publisher(cluster: &TestCluster, extra_arguments: &[&str]) -> Process {
    let record = build_record_path(cluster);
    let arguments = [
        "publish",
        "--stream=final",
        "--size-scale=0.02",
        "--prefill=10",
        "--output-dir",
        &record,
    ];
    let publisher = cluster.spawn_command(&[&arguments, extra_arguments].concat());
    wait_for_acknowledgement(cluster, 5, 0).await;
    publisher
}

/// Ignores history, which can extend to any segment on a slow machine, and needs the real origins.
async fn wait_for_acknowledgement(cluster: &TestCluster, lowest_msn: u64, sent_after_us: u64) {
    let is_expected = |event: &UploadEvent| {
        matches!(event, UploadEvent::Upload(upload)
            if upload.is_acknowledged() && !upload.prefill
                && upload.msn >= lowest_msn && upload.first_byte_us > sent_after_us)
    };
    let read_events =
        || read_upload_events(build_record_path(cluster).as_ref()).unwrap_or_default();
    wait_until("a live part is acknowledged", async || {
        read_events().iter().any(is_expected)
    })
    .await;
}

async fn check_directory(directory: &Path, faults: &str) -> Value {
    let nodes = livetier_harness::scenario::Topology::default().list_nodes();
    let run = toml::to_string(&Run {
        nodes,
        ..Run::default()
    })
    .unwrap();
    fs::write(
        directory.join("run.toml"),
        run.replace("fault = []", "") + faults,
    )
    .unwrap();
    let output = Command::new(PROGRAM)
        .args(["check", "--json"])
        .arg(directory)
        .output()
        .await
        .unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

fn find_result<'a>(report: &'a Value, predicate: &str) -> &'a Value {
    report["promises"]
        .as_array()
        .unwrap()
        .iter()
        .find(|result| result["id"] == predicate)
        .unwrap()
}

fn build_record_path(cluster: &TestCluster) -> String {
    cluster.directory().join("record").display().to_string()
}

fn get_unix_time_s() -> f64 {
    get_unix_time_us() as f64 / 1e6
}
