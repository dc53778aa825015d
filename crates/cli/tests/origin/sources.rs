//! Appends to sources, and the storage and download of their recordings.

use std::{fs, ops::Range, time::Duration};

use bytes::Bytes;
use livetier_cluster::testing::wait_until;
use livetier_ingest_client::{IngestClient, IngestError};
use livetier_node::{TokenScope, settings::OriginSettings};
use livetier_sequencer::sources::{
    AppendRequest, Fingerprint, SourcePart, SourceState, SourceStatus, TrackAppend,
};
use livetier_timeline::{Checksum, InitId};
use reqwest::{Method, Response, StatusCode};
use serde_json::{Value, json};

use crate::{
    disks::wait_for_metric,
    fixture::{NAMES, Origins, PART_BYTES, STREAM_PATH, create_part_bytes, send_with_retries},
};

const SECTION: &[u8] = b"section";
const SECOND_US: i64 = 1_000_000;
const RECORDING_PATH: &str = "/v1/streams/test/sources/run-1/tracks/v0";

async fn start_origins() -> Origins {
    let origins = Origins::create(OriginSettings::default());
    origins.restart_origins(&NAMES).await;
    origins
}

fn create_client(origins: &Origins, names: &[&str]) -> IngestClient {
    let urls = Vec::from_iter(names.iter().flat_map(|name| origins.node(name).https_url()));
    IngestClient::new(
        origins.config(),
        &urls,
        origins.read_token(TokenScope::Ingest),
    )
    .unwrap()
}

/// Part `index` lasts from second `index` to the next. None is independent, so none is published.
fn create_append(indices: Range<u64>, previous_end_s: Option<i64>) -> (AppendRequest, Vec<Bytes>) {
    let bodies = Vec::from_iter(indices.clone().map(|index| create_part_bytes(index).into()));
    let parts = indices.zip(&bodies).map(|(index, bytes): (_, &Bytes)| {
        let start_us = index as i64 * SECOND_US;
        SourcePart {
            start_us,
            end_us: start_us + SECOND_US,
            last_sample: Fingerprint::compute(start_us, bytes),
            length: bytes.len() as u32,
            checksum: Checksum::compute(bytes),
            section: InitId::compute(SECTION),
            arrived_at_us: 0,
            fragment_duration_us: SECOND_US as u32,
            presentation_lead_us: 0,
            independent: false,
            starts_segment: false,
            follows_hole: true,
        }
    });
    let description =
        json!({"name": "v0", "kind": "video", "bandwidth": 400_000, "codecs": "avc1.64001e"});
    let request = AppendRequest {
        stream: "test".into(),
        source: "run-1".into(),
        gateway: "gateway-1".into(),
        tracks: vec![TrackAppend {
            position: None,
            keys: Vec::new(),
            events: Vec::new(),
            track: "v0".into(),
            description: serde_json::from_value(description).unwrap(),
            sections: vec![SECTION.into()],
            previous_end_us: previous_end_s.map(|time_s| time_s * SECOND_US),
            parts: parts.collect(),
            pending_from_us: Some(0),
            include_part: false,
            previous_sample: None,
        }],
        ..AppendRequest::default()
    };
    (request, bodies)
}

async fn send_append(
    client: &IngestClient,
    (request, bodies): &(AppendRequest, Vec<Bytes>),
) -> Result<SourceStatus, IngestError> {
    loop {
        match client.append_source(request, bodies).await {
            Err(IngestError::Unavailable(_)) => {}
            result => return result,
        }
    }
}

async fn send_admin_request(origins: &Origins, name: &str, path: &str) -> Response {
    let request = origins.build_anonymous_request(name, Method::GET, path);
    send_with_retries(request.bearer_auth(origins.read_token(TokenScope::Admin))).await
}

async fn assert_recording(
    origins: &Origins,
    name: &str,
    query: &str,
    indices: impl IntoIterator<Item = u64>,
) {
    let response = send_admin_request(origins, name, &format!("{RECORDING_PATH}{query}")).await;
    let body = response.error_for_status().unwrap().bytes().await.unwrap();
    let parts = indices.into_iter().flat_map(create_part_bytes);
    let expected = Vec::from_iter(SECTION.iter().copied().chain(parts));
    assert!(body == expected, "{name} returned {} bytes", body.len());
}

#[tokio::test]
async fn each_origin_returns_a_requested_part() {
    let origins = start_origins().await;
    let client = create_client(&origins, &NAMES);
    let status = send_append(&client, &create_append(0..3, None)).await;
    assert_eq!(status.unwrap().tracks["v0"].part, None);
    let mut query = create_append(0..0, None);
    query.0.tracks[0].pending_from_us = Some(SECOND_US);
    query.0.tracks[0].include_part = true;
    for name in NAMES {
        let status = send_append(&create_client(&origins, &[name]), &query).await;
        assert!(status.unwrap().tracks["v0"].part == Some(create_part_bytes(1).into()));
    }
}

#[tokio::test]
async fn recording_has_each_appended_part_once_in_decode_order() {
    let origins = start_origins().await;
    let client = create_client(&origins, &NAMES);
    for (append, expected_ranges_s) in [
        (create_append(0..2, None), &[(0, 2)][..]),
        (create_append(0..2, None), &[(0, 2)]),
        (create_append(1..3, Some(1)), &[(0, 2)]),
        (create_append(5..6, Some(2)), &[(0, 2), (5, 6)]),
        (create_append(2..3, Some(2)), &[(0, 3), (5, 6)]),
    ] {
        let status = send_append(&client, &append).await.unwrap();
        let ranges = status.tracks["v0"].ranges.iter();
        let ranges_s = ranges.map(|range| (range.start / SECOND_US, range.end / SECOND_US));
        assert_eq!(Vec::from_iter(ranges_s), expected_ranges_s);
    }
    for name in NAMES {
        assert_recording(&origins, name, "", [0, 1, 2, 5]).await;
    }
    assert_recording(&origins, NAMES[0], "?start_us=1500000&end_us=5000000", 1..3).await;

    let response = send_admin_request(&origins, NAMES[1], "/v1/streams/test/sources").await;
    let list: Value = response.json().await.unwrap();
    assert_eq!(list["sources"][0]["id"], "run-1");
    assert_eq!(list["gateways"][0]["name"], "gateway-1");
    let track = &list["sources"][0]["tracks"][0];
    assert_eq!(track["bytes"], 4 * PART_BYTES);
    assert_eq!(
        track["ranges"][1],
        json!({"start_us": 5 * SECOND_US, "end_us": 6 * SECOND_US})
    );

    for path in ["/v1/streams/test/sources", RECORDING_PATH] {
        let response = send_with_retries(origins.build_request(NAMES[0], Method::GET, path)).await;
        assert_eq!(response.status(), StatusCode::UNAUTHORIZED, "{path}");
    }
    for path in [
        "/v1/streams/other/sources",
        "/v1/streams/test/sources/run-2/tracks/v0",
        "/v1/streams/test/sources/run-1/tracks/v1",
        &format!("{RECORDING_PATH}?start_us=9000000"),
    ] {
        let response = send_admin_request(&origins, NAMES[0], path).await;
        assert_eq!(response.status(), StatusCode::NOT_FOUND, "{path}");
    }
}

#[tokio::test]
async fn invalid_append_is_refused_with_its_cause_and_stores_nothing() {
    type Edit = fn(&mut (AppendRequest, Vec<Bytes>));
    let origins = start_origins().await;
    let client = create_client(&origins, &NAMES);
    let cases: [(Edit, _); 4] = [
        (|(_, bodies)| bodies.swap(0, 1), "checksum"),
        (|(_, bodies)| bodies[1].truncate(5), "lengths"),
        (|(request, _)| request.source = "a/b".into(), "run name"),
        (|(request, _)| request.sent_at_us = 1 << 52, "sent_at_us"),
    ];
    for (edit, cause) in cases {
        let mut append = create_append(0..2, None);
        edit(&mut append);
        let result = send_append(&client, &append).await;
        assert!(
            matches!(&result, Err(IngestError::Rejected { status: 400, message }) if message.contains(cause)),
            "{result:?}"
        );
    }
    // The token is checked against the stream in the path.
    let (request, _) = create_append(0..0, None);
    let body = serde_json::to_string(&request).unwrap() + "\n";
    let request = origins.build_request(NAMES[0], Method::POST, "/v1/streams/other/sources");
    let response = send_with_retries(request.body(body)).await;
    assert_eq!(response.status(), StatusCode::BAD_REQUEST);

    let response = send_admin_request(&origins, NAMES[0], "/v1/streams/test/sources").await;
    assert_eq!(response.status(), StatusCode::NOT_FOUND);
}

#[tokio::test]
async fn largest_section_and_part_are_accepted() {
    let origins = start_origins().await;
    let section = Bytes::from(vec![0xff; livetier_timeline::MAX_INIT_BYTES]);
    let bytes = Bytes::from(vec![7; livetier_timeline::MAX_PART_BYTES as usize]);
    let (mut request, _) = create_append(0..1, None);
    let track = &mut request.tracks[0];
    track.sections = vec![section.clone()];
    track.parts[0] = SourcePart {
        length: bytes.len() as u32,
        checksum: Checksum::compute(&bytes),
        section: InitId::compute(&section),
        ..track.parts[0]
    };
    let append = (request, vec![bytes.clone()]);
    let client = create_client(&origins, &NAMES[..1]);
    send_append(&client, &append).await.unwrap();
    let response = send_admin_request(&origins, NAMES[1], RECORDING_PATH).await;
    assert!(response.bytes().await.unwrap() == [section, bytes].concat());
}

#[tokio::test]
async fn recording_survives_the_loss_of_each_disk_in_turn() {
    let origins = start_origins().await;
    let client = create_client(&origins, &NAMES);
    send_append(&client, &create_append(0..20, None))
        .await
        .unwrap();
    for name in NAMES {
        origins.kill_and_wipe(name).await;
        origins.restart_node(name).await;
    }
    assert_recording(&origins, NAMES[0], "", 0..20).await;
}

#[tokio::test]
async fn running_origin_repairs_a_recorded_part_that_it_could_not_write() {
    let origins = start_origins().await;
    let directory = origins.node(NAMES[2]).data_dir.join("parts");
    fs::remove_dir_all(&directory).unwrap();
    let client = create_client(&origins, &NAMES[..1]);
    send_append(&client, &create_append(0..3, None))
        .await
        .unwrap();
    wait_for_metric(&origins, NAMES[2], "missing_parts", |count| count == 3).await;
    fs::create_dir(&directory).unwrap();
    wait_for_metric(&origins, NAMES[2], "repaired_parts_total", |count| {
        count == 3
    })
    .await;
}

#[tokio::test]
async fn garbage_collection_keeps_a_recording_and_frees_a_rejected_append() {
    let origins = start_origins().await;
    let client = create_client(&origins, &NAMES);
    for append in [create_append(0..4, None), create_append(10..14, Some(10))] {
        send_append(&client, &append).await.unwrap();
    }
    for is_collected in [false, true] {
        for name in NAMES {
            let is_expected = |size| (size < 5 * PART_BYTES) == is_collected;
            wait_for_metric(&origins, name, "stored_bytes", is_expected).await;
        }
    }
    // A restart empties the caches in memory.
    for name in NAMES {
        origins.kill_node(name).await.unwrap();
    }
    origins.restart_origins(&NAMES).await;
    assert_recording(&origins, NAMES[0], "", 0..4).await;
}

#[tokio::test]
async fn each_leader_plans_the_publication_of_a_source() {
    let origins = start_origins().await;
    let client = create_client(&origins, &NAMES);
    for stream in ["first", "second"] {
        let mut append = create_append(0..4, None);
        append.0.stream = stream.into();
        (append.0.tracks[0].parts.iter_mut()).for_each(|part| part.independent = true);
        let mut status = send_append(&client, &append).await.unwrap();
        append.0.tracks.clear();
        append.1.clear();
        wait_until("the source is selected", async || {
            append.0.complete_at_us = status.sent_at_us;
            status = send_append(&client, &append).await.unwrap();
            status.state == SourceState::Selected
        })
        .await;
        wait_until("all parts are published", async || {
            let stream = client.get_stream(stream).await.ok().flatten();
            stream.is_some_and(|stream| stream.definition.tracks[0].next_msn >= 3)
        })
        .await;
        if stream == "first" {
            origins
                .kill_node(origins.find_leader().await)
                .await
                .unwrap();
        }
    }
}

#[tokio::test]
async fn end_waits_for_the_backlog_that_a_gateway_reports() {
    let origins = Origins::create(OriginSettings::default())
        .start_nodes()
        .await;
    let client = create_client(&origins, &NAMES);
    let mut heartbeat = create_append(0..0, None);
    send_append(&client, &heartbeat).await.unwrap();
    let path = format!("{STREAM_PATH}/end");
    let build_end = || origins.build_request(NAMES[0], Method::POST, &path);

    let response = build_end().send().await.unwrap();
    assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(origins.get_stream(NAMES[0]).await["ended"], false);

    let report_progress = async {
        loop {
            let status = send_append(&client, &heartbeat).await.unwrap();
            heartbeat.0.complete_at_us = status.sent_at_us;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        response = send_with_retries(build_end()) => assert!(response.status().is_success()),
        () = report_progress => {}
    }
    assert_eq!(origins.get_stream(NAMES[0]).await["ended"], true);
}

#[tokio::test]
async fn forced_end_leaves_out_a_silent_gateway() {
    let origins = Origins::create(OriginSettings::default())
        .start_nodes()
        .await;
    let client = create_client(&origins, &NAMES);
    send_append(&client, &create_append(0..0, None))
        .await
        .unwrap();
    let path = format!("{STREAM_PATH}/end?force=true");
    send_with_retries(origins.build_request(NAMES[0], Method::POST, &path)).await;
    assert_eq!(origins.get_stream(NAMES[0]).await["ended"], true);
}
