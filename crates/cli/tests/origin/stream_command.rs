//! `livetier stream`.

use livetier_cluster::Signal;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{NAMES, Origins, STREAM_PATH, send_with_retries};

async fn run_stream_command(origins: &Origins, arguments: &[&str]) -> Value {
    let output = origins
        .run_command(&[&["stream"], arguments, &["--json"]].concat())
        .await;
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[tokio::test]
async fn reused_name_with_an_earlier_writer_is_ended_and_deleted_beside_a_paused_origin() {
    let mut origins = Origins::create(Default::default()).start_nodes().await;
    run_stream_command(&origins, &["delete", "test"]).await;
    origins.create_stream(60).await;
    origins.publish_parts(&NAMES, 0..1).await;
    let path = format!("{STREAM_PATH}/discontinuity");
    send_with_retries(origins.build_request(NAMES[0], Method::POST, &path)).await;
    origins.signal_node(NAMES[0], Signal::STOP).unwrap();

    let epoch = origins.epoch.to_string();
    assert_eq!(
        run_stream_command(&origins, &["end", "test"]).await,
        json!({"name": "test", "epoch": epoch, "ended": true})
    );
    let stream = &run_stream_command(&origins, &["list"]).await["streams"][0];
    assert_eq!(
        json!([stream["name"], stream["ended"], stream["writer_term"]]),
        json!(["test", true, 1])
    );
    let table = String::from_utf8(origins.run_command(&["stream", "list"]).await.stdout).unwrap();
    assert!(
        table.contains("test  ended") && table.contains(&epoch),
        "{table}"
    );

    run_stream_command(&origins, &["delete", "test"]).await;
    assert_eq!(
        run_stream_command(&origins, &["list"]).await,
        json!({"streams": []})
    );
    for (name, expected) in [("test", "has been deleted"), ("a/b", "may contain only")] {
        let output = origins.run_command(&["stream", "delete", name]).await;
        assert_eq!(output.status.code(), Some(2));
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
}
