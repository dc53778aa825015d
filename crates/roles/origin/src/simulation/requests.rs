//! Single requests that must not affect other streams.

use std::time::Duration;

use anyhow::{Context, ensure};
use http::{Request, StatusCode};
use serde_json::json;

use super::{
    cluster::{Cluster, LIMITED_TOKEN},
    schedule::run_in_virtual_time,
};

const TIMEOUT: Duration = Duration::from_secs(3);

#[test]
fn request_that_fits_no_log_message_is_refused_and_stops_no_stream() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        let create_cue = |index| json!({"s": index, "e": index + 1, "t": "x".repeat(30_000)});
        let upload = json!({
            "sender": {"Run": "first"},
            "track": {"name": "english", "kind": "text", "bandwidth": 1, "codecs": "wvtt"},
            "cues": Vec::from_iter((0..300).map(create_cue)),
        });
        for index in 0..3 {
            let request = Request::post("/v1/streams/other/sources/text");
            let (status, body) =
                (cluster.send_request(index, LIMITED_TOKEN, request, upload.to_string())).await?;
            ensure!(status == StatusCode::BAD_REQUEST, "{status}: {body}");
            let expected_count = cluster.acknowledged.len() + 10;
            let has_advanced = |cluster: &Cluster| cluster.acknowledged.len() >= expected_count;
            ensure!(cluster.run_until(TIMEOUT, has_advanced).await?);
        }
        Ok(())
    })
    .unwrap();
}

#[test]
fn only_a_token_for_all_streams_raises_the_cluster_clock() {
    const LEAD_US: i64 = 86_400_000_000;
    run_in_virtual_time(0, async |schedule| {
        let cluster = &schedule.cluster;
        let origin = cluster.machines[0].origin.as_ref().context("down")?;
        for (token, expects_step) in [(LIMITED_TOKEN, false), (&cluster.ingest_token, true)] {
            let now_us = origin.wait_for_cluster_time_us().await;
            let append = json!({
                "stream": "other", "source": "run", "gateway": "gateway-1",
                "sent_at_us": now_us + LEAD_US, "complete_at_us": now_us,
            });
            let request = Request::post("/v1/streams/other/sources");
            let (status, body) =
                (cluster.send_request(0, token, request, format!("{append}\n"))).await?;
            ensure!(status == StatusCode::OK, "{status}: {body}");
            let step_us = origin.wait_for_cluster_time_us().await - now_us;
            ensure!((step_us > 1_000_000) == expects_step, "{step_us}");
        }
        Ok(())
    })
    .unwrap();
}
