//! The proxies between the gateways and the origins. They write the record that `livetier publish`
//! would, so the checker judges a gateway's stream like any other.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::{
    Router,
    body::{Body, to_bytes},
    extract::{Query, Request, State},
    http::{
        Method, StatusCode,
        header::{AUTHORIZATION, LOCATION},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use livetier_cmaf::{Item, Splitter};
use livetier_node::{Config, Role, tls::NodeTls};
use livetier_synthetic::{
    InitRecord, StreamRecord, TrackRecord, Upload, UploadEvent, UploadRecorder, compute_hash,
    get_unix_time_us,
};
use parking_lot::Mutex;
use serde::Deserialize;

use super::{
    Ingest,
    record::{AcknowledgedPart, IngestRecord, PartKey},
};
use crate::workload::STREAM_NAME;

struct UploadTap {
    origin_url: String,
    client: reqwest::Client,
    recorder: Arc<UploadRecorder>,
    record: Arc<Mutex<IngestRecord>>,
}

#[derive(Deserialize)]
struct Definition {
    target_duration_s: u32,
    part_target_s: f64,
    window_s: u32,
    tracks: Vec<TrackDefinition>,
}

#[derive(Deserialize)]
struct TrackDefinition {
    name: String,
    kind: String,
    bandwidth: u64,
}

#[derive(Deserialize)]
struct PartQuery {
    duration_us: u32,
    #[serde(default)]
    independent: bool,
    #[serde(default)]
    last: bool,
}

/// Returns `config` with the address of a tap in place of each origin's.
pub fn start_upload_taps(ingest: &Ingest, config: &Config) -> Result<Config> {
    let mut tapped_config = config.clone();
    for node in tapped_config
        .nodes
        .iter_mut()
        .filter(|node| node.role == Role::Origin)
    {
        let tap = UploadTap {
            origin_url: node.https_url().unwrap_or_default(),
            client: config.create_client_builder()?.build()?,
            recorder: ingest.recorder.clone(),
            record: ingest.record.clone(),
        };
        let router = Router::new()
            .fallback(handle_request)
            .with_state(Arc::new(tap));
        let tls = NodeTls::load(config, node)?.build_public_config()?;
        let listener = node
            .https
            .as_mut()
            .context("an origin has no https listener")?;
        listener.advertise = Some(ingest.start_server(router, Some(tls))?);
    }
    Ok(tapped_config)
}

/// The reply is recorded even if the gateway dies first.
async fn handle_request(State(tap): State<Arc<UploadTap>>, request: Request) -> Response {
    match tokio::spawn(async move { tap.record_request(request).await }).await {
        Ok(Ok(response)) => response,
        error => (StatusCode::BAD_GATEWAY, format!("{error:?}")).into_response(),
    }
}

impl UploadTap {
    async fn record_request(&self, request: Request) -> Result<Response> {
        let (head, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await?;
        let event = match Vec::from_iter(head.uri.path().split('/').skip(4))[..] {
            [] if head.method == Method::PUT => describe_stream(serde_json::from_slice(&body)?),
            ["tracks", track, "init"] => UploadEvent::Init(InitRecord {
                stream: STREAM_NAME.into(),
                track: track.into(),
                length: body.len() as u32,
                hash: compute_hash(&body),
                sent_us: get_unix_time_us(),
            }),
            ["tracks", track, "parts", msn, part] => {
                let key = PartKey {
                    track: track.trim_start_matches("stream").parse()?,
                    msn: msn.parse()?,
                    part: part.parse()?,
                };
                return self.record_part(key, &head, body).await;
            }
            _ => return self.forward_request(&head, body).await,
        };
        self.recorder.append_event(&event)?;
        self.forward_request(&head, body).await
    }

    async fn record_part(&self, key: PartKey, head: &Parts, body: Bytes) -> Result<Response> {
        let Query(query) = Query::<PartQuery>::try_from_uri(&head.uri)?;
        let fragment_hash = match &Splitter::split_bytes(&body).unwrap_or_default()[..] {
            [Item::Init(_), Item::Fragment(bytes)] => compute_hash(bytes),
            _ => compute_hash(&body),
        };
        let (fragment, now_us) = (
            self.record.lock().fragments.get(&fragment_hash).copied(),
            get_unix_time_us(),
        );
        let mut upload = Upload {
            stream: STREAM_NAME.into(),
            track: format!("stream{}", key.track),
            msn: key.msn,
            part: key.part,
            duration_us: query.duration_us,
            independent: query.independent,
            last: query.last,
            length: body.len() as u32,
            hash: compute_hash(&body),
            origin: self.origin_url.clone(),
            scheduled_us: fragment.map_or(now_us, |fragment| fragment.encoded_us),
            first_byte_us: now_us,
            last_byte_us: Some(now_us),
            ..Upload::default()
        };
        let result = self.forward_request(head, body).await;
        if let Ok(response) = &result {
            let (ack_us, location) = (get_unix_time_us(), response.headers().get(LOCATION));
            upload.status = Some(response.status().as_u16());
            upload.reply_us = Some(ack_us);
            upload.location = location.and_then(|value| Some(value.to_str().ok()?.into()));
            if upload.is_acknowledged() {
                let part = AcknowledgedPart {
                    fragment_hash,
                    ack_us,
                };
                self.record.lock().parts.entry(key).or_insert(part);
            }
        }
        // A gateway abandons a position after a conflict, so it is not a pending part of the stream.
        // The checker rejects any delivery that has no record, and the audit judges the loss.
        if upload.status != Some(StatusCode::CONFLICT.as_u16()) {
            self.recorder.append_event(&UploadEvent::Upload(upload))?;
        }
        result
    }

    async fn forward_request(&self, head: &Parts, body: Bytes) -> Result<Response> {
        let target = head
            .uri
            .path_and_query()
            .context("the request has no path")?;
        let request = self
            .client
            .request(head.method.clone(), format!("{}{target}", self.origin_url));
        let authorization = head
            .headers
            .get(AUTHORIZATION)
            .context("the request has no token")?;
        let response = request
            .header(AUTHORIZATION, authorization)
            .body(body)
            .send()
            .await?;
        Ok(Response::from(response).map(Body::new::<reqwest::Body>))
    }
}

fn describe_stream(definition: Definition) -> UploadEvent {
    let tracks = definition.tracks.into_iter().map(|track| TrackRecord {
        name: track.name,
        is_video: track.kind == "video",
        bandwidth: track.bandwidth,
    });
    UploadEvent::Stream(StreamRecord {
        stream: STREAM_NAME.into(),
        seed: None,
        target_duration_s: definition.target_duration_s,
        part_target_s: definition.part_target_s,
        window_s: definition.window_s,
        tracks: tracks.collect(),
    })
}
