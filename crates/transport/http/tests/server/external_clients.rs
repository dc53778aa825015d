//! nghttp2 with OpenSSL, and Chromium with BoringSSL. They share no code with the other clients.

use tokio::process::Command;

use crate::fixture::{PATTERN, TIMEOUT, TestServer};

/// Runs `program` with `options` and the URL of `target`, and returns its standard output.
async fn run_client(program: &str, options: &[&str], target: &str) -> Vec<u8> {
    let server = TestServer::start();
    let mut command = Command::new(program);
    command
        .args(options)
        .arg(format!("https://{}{target}", server.get_address(true)))
        .kill_on_drop(true);
    let output = tokio::time::timeout(2 * TIMEOUT, command.output())
        .await
        .unwrap();
    let output = output.unwrap_or_else(|error| {
        panic!("cannot run {program}, which scripts/test installs: {error}")
    });
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

#[tokio::test]
async fn nghttp_receives_the_body_with_unusual_settings() {
    let option_sets: [&[&str]; 4] = [
        &[],
        &["--window-bits=10", "--connection-window-bits=12"],
        &["--header-table-size=0", "--encoder-header-table-size=0"],
        &["--continuation", "--padding=200"],
    ];
    for options in option_sets {
        assert!(
            run_client("nghttp", options, "/chunked?1000000").await == PATTERN[..1_000_000],
            "{options:?}"
        );
    }
}

#[tokio::test]
async fn h2load_completes_every_concurrent_request() {
    let output = run_client(
        "h2load",
        &[
            "--requests=20000",
            "--clients=4",
            "--max-concurrent-streams=500",
        ],
        "/whole?5000",
    )
    .await;
    let output = String::from_utf8(output).unwrap();
    assert!(
        output.contains("20000 succeeded, 0 failed") && output.contains("(100000000) data"),
        "{output}"
    );
}

#[tokio::test]
async fn chromium_receives_bodies_and_sees_a_reset() {
    let profile_directory = tempfile::tempdir().unwrap();
    let profile_option = format!("--user-data-dir={}", profile_directory.path().display());
    let mut options = vec![
        "--headless",
        "--dump-dom",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--no-proxy-server",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--ignore-certificate-errors",
        &profile_option,
    ];
    if rustix::process::geteuid().is_root() {
        options.push("--no-sandbox");
    }
    let page = String::from_utf8(run_client("chromium", &options, "/page").await).unwrap();
    assert!(page.contains("h2 1,3000000,3000000,failed"), "{page}");
}
