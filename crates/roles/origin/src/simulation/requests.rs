//! Single requests that must not affect other streams.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use http::{Request, StatusCode};
use livetier_sequencer::Command;
use livetier_timeline::{Checksum, InitId};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::{
    cluster::{Cluster, LIMITED_TOKEN},
    schedule::run_in_virtual_time,
};
use crate::log::Operation;

const TIMEOUT: Duration = Duration::from_secs(3);

/// Returns a gateway's request with `cue_count` cues of 30 kB.
fn create_text_upload(track: &str, cue_count: u32) -> String {
    let create_cue = |index| json!({"s": index, "e": index + 1, "t": "x".repeat(30_000)});
    let upload = json!({
        "sender": {"Run": "first"},
        "track": {"name": track, "kind": "text", "bandwidth": 1, "codecs": "wvtt"},
        "cues": Vec::from_iter((0..cue_count).map(create_cue)),
    });
    upload.to_string()
}

#[test]
fn large_requests_enter_the_log_one_at_a_time_and_oversized_ones_never() {
    const ROUND_TRIP: Duration = Duration::from_millis(40);
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        *cluster.network.site_delays_ms.lock() = [10; 3];
        cluster.run_until(TIMEOUT, |_| false).await?;
        let start = Instant::now();
        let send_cues = async |track, cue_count, expected_status| {
            let request = Request::post("/v1/streams/other/sources/text");
            let upload = create_text_upload(track, cue_count);
            let (status, body) = (cluster.send_request(0, LIMITED_TOKEN, request, upload)).await?;
            ensure!(status == expected_status, "{status}: {body}");
            Ok(start.elapsed())
        };
        ensure!(send_cues("a", 150, StatusCode::BAD_REQUEST).await? < ROUND_TRIP);
        let uploads = ["a", "b", "c", "d"].map(|track| send_cues(track, 10, StatusCode::CREATED));
        let mut times = try_join_all(uploads).await?;
        times.sort();
        let is_serial = (times.windows(2)).all(|pair| pair[1] - pair[0] >= ROUND_TRIP);
        ensure!(is_serial, "{times:?}");
        Ok(())
    })
    .unwrap();
}

#[test]
fn request_that_fits_no_log_message_is_refused_and_stops_no_stream() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        let upload = create_text_upload("english", 300);
        for index in 0..3 {
            let command = Command::PutInit {
                stream: "first".into(),
                track: "v0".into(),
                writer: String::new(),
                bytes: vec![0; 9 << 20].into(),
            };
            let log = &cluster.machines[index].origin.as_ref().context("down")?.log;
            let result =
                timeout(TIMEOUT, log.commit_operation(Operation::Command(command))).await?;
            ensure!(result.is_err_and(|error| error.to_string().contains("in the origins' log")));
            let request = Request::post("/v1/streams/other/sources/text");
            let (status, body) =
                (cluster.send_request(index, LIMITED_TOKEN, request, upload.clone())).await?;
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
fn burst_of_a_new_stream_is_shed_and_running_streams_pass_it() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        *cluster.network.site_delays_ms.lock() = [10; 3];
        cluster.run_until(TIMEOUT, |_| false).await?;
        let put_init = async |stream: &str, token: &str| {
            let request = Request::put(format!("/v1/streams/{stream}/tracks/v0/init"));
            let start = Instant::now();
            let (status, body) = (cluster.send_request(0, token, request, "init".into())).await?;
            anyhow::Ok((status, body, start.elapsed()))
        };
        let burst = try_join_all((0..4000).map(|_| put_init("other", LIMITED_TOKEN)));
        let running_upload = async {
            sleep(Duration::from_millis(100)).await;
            put_init("first", &cluster.ingest_token).await
        };
        let (replies, (status, body, latency)) = tokio::try_join!(burst, running_upload)?;
        ensure!(status.is_success(), "{status}: {body}");
        ensure!(latency < Duration::from_millis(250), "{latency:?}");
        let is_shed = |(status, body, _): &(StatusCode, String, Duration)| {
            *status == StatusCode::SERVICE_UNAVAILABLE && body.contains("over_capacity")
        };
        ensure!(replies.iter().any(is_shed));
        Ok(())
    })
    .unwrap();
}

#[test]
fn backlog_of_a_gateway_delays_no_later_live_upload() {
    run_in_virtual_time(0, async |mut schedule| {
        let cluster = &mut schedule.cluster;
        *cluster.network.site_delays_ms.lock() = [10; 3];
        cluster.run_until(TIMEOUT, |_| false).await?;
        let origin = cluster.machines[0].origin.as_ref().context("down")?;
        let now_us = origin.wait_for_cluster_time_us().await;
        let part = json!({
            "s": 0, "e": 1_000_000, "f": {"t": 0, "h": 0}, "l": 1, "c": Checksum::compute(b"x"),
            "n": InitId::compute(b"init"), "a": 0, "d": 1_000_000,
        });
        let append = json!({
            "stream": "spooled", "source": "standby", "gateway": "gateway-1", "sent_at_us": now_us,
            "tracks": [{"track": "v0", "previous_end_us": -1, "parts": [part]}],
        });
        let backlog = try_join_all((0..2000).map(|_| {
            let request = Request::post("/v1/streams/spooled/sources");
            cluster.send_request(0, &cluster.ingest_token, request, format!("{append}\nx"))
        }));
        let live_upload = async {
            sleep(Duration::from_millis(100)).await;
            let (request, start) = (
                Request::put("/v1/streams/other/tracks/v0/init"),
                Instant::now(),
            );
            let (status, _) =
                (cluster.send_request(0, LIMITED_TOKEN, request, "init".into())).await?;
            anyhow::Ok((status, start.elapsed()))
        };
        let (replies, (status, latency)) = tokio::try_join!(backlog, live_upload)?;
        ensure!(replies[0].0.is_success(), "{:?}", replies[0]);
        ensure!(
            !status.is_server_error() && latency < Duration::from_millis(250),
            "{status} {latency:?}"
        );
        Ok(())
    })
    .unwrap();
}

#[test]
fn wait_during_a_loss_of_the_quorum_is_no_overload() {
    run_in_virtual_time(0, async |mut schedule| {
        *schedule.cluster.network.site_delays_ms.lock() = [10; 3];
        schedule.cluster.run_until(TIMEOUT, |_| false).await?;
        schedule.cut_routes(|_| true);
        schedule.cluster.run_until(TIMEOUT, |_| false).await?;
        let cluster = &schedule.cluster;
        let burst = try_join_all((0..2800).map(|_| {
            let request = Request::put("/v1/streams/first/tracks/v0/init");
            cluster.send_request(0, &cluster.ingest_token, request, "init".into())
        }));
        let end_outage = async {
            sleep(Duration::from_secs(1)).await;
            cluster.network.cuts.lock().clear();
            Ok(())
        };
        let (replies, ()) = tokio::try_join!(burst, end_outage)?;
        let count_replies = |text| {
            replies
                .iter()
                .filter(|(_, body)| body.contains(text))
                .count()
        };
        ensure!(replies.iter().any(|(status, _)| status.is_success()));
        ensure!(count_replies("over_capacity") == 0);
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
