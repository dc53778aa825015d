//! The audit, against a scripted edge.

use axum::{
    Router,
    http::{StatusCode, Uri},
};
use livetier_checker::publication::Publication;
use livetier_harness::{AuditOptions, audit_publication};
use livetier_history::Predicate;
use livetier_synthetic::{
    InitRecord, StreamRecord, TrackRecord, Upload, UploadEvent, compute_hash, get_unix_time_us,
};
use tokio::net::TcpListener;

/// Two segments, in which every part is `p`. The second part of the first got no reply.
fn build_publication() -> Publication {
    let stream = UploadEvent::Stream(StreamRecord {
        stream: "final".into(),
        window_s: 7200,
        tracks: vec![TrackRecord {
            is_video: true,
            ..TrackRecord::default()
        }],
        ..StreamRecord::default()
    });
    let init = UploadEvent::Init(InitRecord {
        stream: "final".into(),
        length: 1,
        hash: compute_hash(b"i"),
        ..InitRecord::default()
    });
    let uploads =
        [(0, 0, Some(201)), (0, 1, None), (1, 0, Some(201))].map(|(msn, part, status)| {
            UploadEvent::Upload(Upload {
                stream: "final".into(),
                msn,
                part,
                status,
                length: 1,
                hash: compute_hash(b"p"),
                last_byte_us: Some(0),
                reply_us: Some(get_unix_time_us()),
                location: Some("/part".into()),
                ..Upload::default()
            })
        });
    Publication::from_events(&[&[stream, init][..], &uploads].concat())
}

/// Audits an edge that answers `faulty_name` with `reply`, or never. Returns the broken predicates.
async fn audit_edge(
    faulty_name: &'static str,
    reply: Option<(StatusCode, &'static str)>,
) -> Vec<Predicate> {
    let router = Router::new().fallback(async move |uri: Uri| {
        let body = match (uri.path().rsplit('/').next().unwrap(), reply) {
            (name, Some(reply)) if name == faulty_name => return reply,
            (name, None) if name == faulty_name => std::future::pending().await,
            ("dvr.m3u8", _) => "media",
            ("media", _) => "#EXT-X-MAP:URI=\"init\"\nsegment",
            ("init", _) => "i",
            ("segment", _) => "pp",
            _ => "p",
        };
        (StatusCode::OK, body)
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = AuditOptions {
        edge_url: format!("http://{}", listener.local_addr().unwrap())
            .parse()
            .unwrap(),
        max_parts: 10,
    };
    tokio::spawn(axum::serve(listener, router).into_future());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let audit = audit_publication(&client, &build_publication(), &options)
        .await
        .unwrap();
    audit
        .failures
        .iter()
        .map(|failure| failure.predicate)
        .collect()
}

#[tokio::test]
async fn audit_accepts_a_segment_that_ends_with_an_unanswered_upload() {
    assert_eq!(audit_edge("", None).await, []);
}

#[tokio::test]
async fn missing_or_withheld_object_breaks_p4a() {
    for name in ["dvr.m3u8", "media", "init"] {
        assert_eq!(
            audit_edge(name, Some((StatusCode::NOT_FOUND, ""))).await,
            [Predicate::P4a],
            "{name}"
        );
    }
    let audit = tokio::time::timeout(
        std::time::Duration::from_secs(30),
        audit_edge("segment", None),
    );
    assert_eq!(audit.await.unwrap(), [Predicate::P4a]);
}

#[tokio::test]
async fn wrong_initialization_section_breaks_p1a() {
    assert_eq!(
        audit_edge("init", Some((StatusCode::OK, "x"))).await,
        [Predicate::P1a]
    );
}

#[tokio::test]
async fn acknowledged_segment_that_is_declared_a_gap_breaks_p4a() {
    let reply = Some((StatusCode::OK, "#EXT-X-GAP\nsegment"));
    assert_eq!(audit_edge("media", reply).await, [Predicate::P4a]);
}
