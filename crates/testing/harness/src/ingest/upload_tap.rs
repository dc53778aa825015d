//! The proxies between the gateways and the origins. They record each part that a gateway appends.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::{
    Router,
    body::{Body, to_bytes},
    extract::{Request, State},
    http::{StatusCode, header::AUTHORIZATION, request::Parts},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection, Item, Splitter};
use livetier_node::{Config, Role, tls::NodeTls};
use livetier_sequencer::sources::AppendRequest;
use livetier_synthetic::{compute_hash, get_unix_time_us};
use livetier_timeline::{Checksum, InitId};
use parking_lot::Mutex;

use super::{
    Ingest,
    record::{AppendedPart, IngestRecord},
};

struct UploadTap {
    origin_url: String,
    client: reqwest::Client,
    record: Arc<Mutex<IngestRecord>>,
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

fn read_decode_time_us(section: &[u8], part: &[u8]) -> Option<i64> {
    let fragments = Fragment::parse_all(part, &InitSection::parse(section).ok()?).ok()?;
    Some(fragments.first()?.start_us)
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
        // A gateway also reads its stream, to find the nearest origin.
        let checksums = match head.method.is_safe() {
            true => Vec::new(),
            false => self.record_append(body.clone())?,
        };
        let response = self.forward_request(&head, body).await?;
        let mut record = self.record.lock();
        for checksum in checksums.iter().filter(|_| response.status().is_success()) {
            if let Some(part) = record.appended.get_mut(checksum) {
                part.reply_us.get_or_insert(get_unix_time_us());
            }
        }
        Ok(response)
    }

    /// Returns the checksums of the parts in `body`, which follow one line of JSON.
    fn record_append(&self, mut body: Bytes) -> Result<Vec<Checksum>> {
        let line_length = body.iter().position(|&byte| byte == b'\n');
        let line = body.split_to(line_length.context("the append has no newline")? + 1);
        let request: AppendRequest = serde_json::from_slice(&line)?;
        let (mut record, mut checksums) = (self.record.lock(), Vec::new());
        for append in request.tracks {
            for bytes in append.sections {
                record.sections.insert(InitId::compute(&bytes), bytes);
            }
            for part in append.parts {
                let bytes = body.split_to(body.len().min(part.length as usize));
                let fragment_hash = match &Splitter::split_bytes(&bytes).unwrap_or_default()[..] {
                    [Item::Init(_), Item::Fragment(fragment)] => compute_hash(fragment),
                    _ => compute_hash(&bytes),
                };
                let section = record.sections.get(&part.section);
                let decode_time_us =
                    section.and_then(|section| read_decode_time_us(section, &bytes));
                let checksum = Checksum::compute(&bytes);
                record.appended.entry(checksum).or_insert(AppendedPart {
                    hash: compute_hash(&bytes),
                    fragment_hash,
                    length: bytes.len() as u32,
                    decode_time_us,
                    section: part.section,
                    sent_us: get_unix_time_us(),
                    reply_us: None,
                });
                checksums.push(checksum);
            }
        }
        Ok(checksums)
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
