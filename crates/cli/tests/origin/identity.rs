//! Copies of a request that arrive after the request has been repeated elsewhere. An origin cannot
//! tell when a request was sent, so these tests simply send each copy late.

use livetier_node::settings::OriginSettings;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::Value;

use crate::fixture::{
    NAMES, Origins, REVISION_HEADER, STREAM_PATH, create_definition, send_with_retries,
};

const INIT: &str = "/tracks/v0/init";
const REQUESTS: [(Method, &str); 5] = [
    (Method::DELETE, ""),
    (Method::POST, "/end"),
    (Method::POST, "/discontinuity"),
    (Method::PUT, INIT),
    (Method::PUT, "/tracks/v0/parts/9/0?duration_us=5"),
];

async fn start_origins() -> Origins {
    Origins::create(OriginSettings::default())
        .start_nodes()
        .await
}

fn build_request(origins: &Origins, method: Method, suffix: &str) -> RequestBuilder {
    origins.build_request(NAMES[0], method, &format!("{STREAM_PATH}{suffix}"))
}

async fn commit_request(request: RequestBuilder) -> StatusCode {
    send_with_retries(request)
        .await
        .error_for_status()
        .unwrap()
        .status()
}

/// Returns the status and the `reason` of the first reply that has one.
async fn fetch_reason(request: RequestBuilder) -> (u16, Value) {
    loop {
        let response = request.try_clone().unwrap().send().await.unwrap();
        let status = response.status().as_u16();
        let body: Value = response.json().await.unwrap();
        if status == 428 {
            let error = body["error"].as_str().unwrap();
            assert!(
                error.contains("Livetier-Revision") && error.contains("in this or any later reply")
            );
        }
        if status != 503 || body["reason"].is_string() {
            return (status, body["reason"].clone());
        }
    }
}

#[tokio::test]
async fn delayed_copy_does_not_reach_the_next_stream_even_after_a_restart() {
    let mut origins = start_origins().await;
    let read = send_with_retries(build_request(&origins, Method::GET, "")).await;
    let (revision, epoch) = (
        read.headers()[REVISION_HEADER].clone(),
        origins.epoch.to_string(),
    );
    commit_request(build_request(&origins, Method::DELETE, "")).await;
    let create = || build_request(&origins, Method::PUT, "").json(&create_definition(60));
    for (request, status, reason) in [
        (create(), 428, "precondition_required"),
        (
            create().header(REVISION_HEADER, &revision),
            503,
            "stale_request",
        ),
        (
            create().header("Livetier-Epoch", &epoch),
            404,
            "stream_deleted",
        ),
    ] {
        assert_eq!(fetch_reason(request).await, (status, reason.into()));
    }

    origins.create_stream(60).await;
    for name in NAMES {
        origins.kill_node(name).await.unwrap();
    }
    origins.restart_origins(&NAMES).await;
    for (method, suffix) in REQUESTS {
        let copy = || build_request(&origins, method.clone(), suffix).body("old");
        for (request, status, reason) in [
            (copy(), 428, "precondition_required"),
            (
                copy().header(REVISION_HEADER, &revision),
                503,
                "stale_request",
            ),
            (copy().header("Livetier-Epoch", &epoch), 409, "other_epoch"),
            (copy().header("Livetier-Epoch", "latest"), 400, ""),
        ] {
            let (actual_status, actual_reason) = fetch_reason(request).await;
            let actual = (actual_status, actual_reason.as_str().unwrap_or_default());
            assert_eq!(actual, (status, reason), "{method} {suffix}");
        }
    }
    let stream = origins.get_stream(NAMES[0]).await;
    assert!(
        stream["started"] == false && stream["ended"] == false && stream["writer_term"] == 0,
        "{stream}"
    );
    let init = build_request(&origins, Method::PUT, INIT).body("init");
    assert_eq!(commit_request(init).await, StatusCode::OK);
}

#[tokio::test]
async fn delayed_steering_update_undoes_no_later_one() {
    let origins = start_origins().await;
    let steer = |body| {
        origins
            .build_request(NAMES[0], Method::PUT, "/v1/steering")
            .body(body)
    };
    commit_request(steer(r#"{"weights": {"a": 1}}"#)).await;
    let delayed = steer(r#"{"weights": {"b": 1}}"#).header(REVISION_HEADER, 0);
    assert_eq!(fetch_reason(delayed).await, (503, "stale_request".into()));
}

#[tokio::test]
async fn unknown_field_of_a_request_is_named_in_the_error() {
    let origins = start_origins().await;
    let mut definition = create_definition(7200);
    definition["tracks"][0]["langauge"] = "en".into();
    let response =
        send_with_retries(build_request(&origins, Method::PUT, "").json(&definition)).await;
    assert_eq!(response.status(), StatusCode::BAD_REQUEST);
    let text = response.text().await.unwrap();
    assert!(text.contains("unknown field `tracks.0.langauge`"), "{text}");
}
