//! The proxies between the gateways and the origins. They write the record that `livetier publish`
//! would, so the checker judges a gateway's stream like any other.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::{
    Router,
    body::{Body, to_bytes},
    extract::{Query, Request, State},
    http::{
        Method, StatusCode, Uri,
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
        Ok(Ok(response)) => response.map(Body::from),
        error => (StatusCode::BAD_GATEWAY, format!("{error:?}")).into_response(),
    }
}

impl UploadTap {
    async fn record_request(&self, request: Request) -> Result<Response<Bytes>> {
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
            ["tracks", track, "parts", ..] => {
                let track = track.trim_start_matches("stream").parse()?;
                return self.record_parts(track, &head, body).await;
            }
            _ => return self.forward_request(&head, body).await,
        };
        self.recorder.append_event(&event)?;
        self.forward_request(&head, body).await
    }

    async fn record_parts(
        &self,
        track: usize,
        head: &Parts,
        body: Bytes,
    ) -> Result<Response<Bytes>> {
        let entries = match head.uri.to_string().split_once("/parts/") {
            Some((_, target)) => vec![(target.to_owned(), body.clone())],
            None => split_batch(body.clone()).context("the batch is malformed")?,
        };
        let uploads = entries
            .iter()
            .map(|(target, bytes)| self.describe_upload(track, target, bytes));
        let uploads: Vec<_> = uploads.collect::<Result<_>>()?;
        let result = self.forward_request(head, body).await;
        let (reply_us, response) = (get_unix_time_us(), result.as_ref().ok());
        let status = response.map(Response::status);
        // A gateway abandons a position after a conflict, so it is not a pending part of the stream.
        // The checker rejects any delivery that has no record, and the audit judges the loss.
        if status == Some(StatusCode::CONFLICT) {
            return result;
        }
        let mut locations = response.and_then(list_locations).into_iter().flatten();
        for (mut upload, fragment_hash) in uploads {
            upload.status = status.map(u16::from);
            upload.reply_us = status.map(|_| reply_us);
            upload.location = locations.next();
            if upload.is_acknowledged() {
                let key = PartKey {
                    track,
                    msn: upload.msn,
                    part: upload.part,
                };
                let part = AcknowledgedPart {
                    fragment_hash,
                    ack_us: reply_us,
                };
                self.record.lock().parts.entry(key).or_insert(part);
            }
            self.recorder.append_event(&UploadEvent::Upload(upload))?;
        }
        result
    }

    /// `target` is `MSN/PART?QUERY`. Also returns the hash of the fragment in `bytes`.
    fn describe_upload(&self, track: usize, target: &str, bytes: &[u8]) -> Result<(Upload, u64)> {
        let uri: Uri = format!("/{target}").parse()?;
        let (msn, part) = uri.path()[1..].split_once('/').unwrap_or_default();
        let Query(query) = Query::<PartQuery>::try_from_uri(&uri)?;
        let fragment_hash = match &Splitter::split_bytes(bytes).unwrap_or_default()[..] {
            [Item::Init(_), Item::Fragment(fragment)] => compute_hash(fragment),
            _ => compute_hash(bytes),
        };
        let fragment = self.record.lock().fragments.get(&fragment_hash).copied();
        let now_us = get_unix_time_us();
        let upload = Upload {
            stream: STREAM_NAME.into(),
            track: format!("stream{track}"),
            msn: msn.parse()?,
            part: part.parse()?,
            duration_us: query.duration_us,
            independent: query.independent,
            last: query.last,
            length: bytes.len() as u32,
            hash: compute_hash(bytes),
            origin: self.origin_url.clone(),
            scheduled_us: fragment.map_or(now_us, |fragment| fragment.encoded_us),
            first_byte_us: now_us,
            last_byte_us: Some(now_us),
            ..Upload::default()
        };
        Ok((upload, fragment_hash))
    }

    async fn forward_request(&self, head: &Parts, body: Bytes) -> Result<Response<Bytes>> {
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
        let (head, body) = Response::<reqwest::Body>::from(response).into_parts();
        Ok(Response::from_parts(
            head,
            to_bytes(Body::new(body), usize::MAX).await?,
        ))
    }
}

/// Returns the target and the bytes of each entry.
fn split_batch(mut body: Bytes) -> Option<Vec<(String, Bytes)>> {
    let mut entries = Vec::new();
    while !body.is_empty() {
        let line = body.split_to(body.iter().position(|&byte| byte == b'\n')? + 1);
        let (target, length) = str::from_utf8(&line).ok()?.trim_end().split_once(' ')?;
        let length = length.parse().ok().filter(|&length| length <= body.len())?;
        entries.push((target.to_owned(), body.split_to(length)));
    }
    Some(entries)
}

fn list_locations(response: &Response<Bytes>) -> Option<Vec<String>> {
    if let Some(location) = response.headers().get(LOCATION) {
        return Some(vec![location.to_str().ok()?.into()]);
    }
    let body: serde_json::Value = serde_json::from_slice(response.body()).ok()?;
    Vec::deserialize(&body["locations"]).ok()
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
