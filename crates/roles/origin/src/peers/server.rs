//! The replication listener. It admits only the other origins.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{DefaultBodyLimit, Path, Query, State},
    response::IntoResponse,
    routing::{get, post, put},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http::{HeaderMap, StatusCode};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use livetier_consensus::MAX_MESSAGE_BYTES;
use livetier_encoding::protocol::{PROTOCOL_HEADER, SUPPORTED_VERSIONS};
use livetier_node::Role;
use livetier_timeline::{Checksum, MAX_PART_BYTES};
use serde::Deserialize;
use tokio::{
    net::{TcpListener, TcpStream},
    time::Instant,
};
use tokio_util::{codec::LengthDelimitedCodec, io::StreamReader};

use super::{
    CACHED_PARTS_PATH, CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, MESSAGES_PATH, PART_BATCHES_PATH,
    PARTS_PATH, PROPOSALS_PATH, SNAPSHOT_PATH, STREAM_WINDOW_BYTES, Urgency, VERSION_PATH,
    limit_unsent_bytes,
    transfer::{decode_parts, decode_version_3_parts},
};
use crate::{
    Origin,
    parts::{StagedParts, is_disk_full},
    phases::trace_phase,
};

const MAX_STREAMS: u32 = 4096;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

type PeerResult<T> = Result<T, (StatusCode, String)>;

#[derive(Deserialize)]
struct WriteQuery {
    pinned_until_ms: u64,
}

#[derive(Deserialize)]
struct ReadQuery {
    urgency: Urgency,
}

pub(crate) fn build_router(origin: Arc<Origin>) -> Router {
    Router::new()
        .route(VERSION_PATH, get(select_version))
        .route(MESSAGES_PATH, post(receive_messages))
        .route(SNAPSHOT_PATH, get(get_snapshot))
        .route(
            &format!("{PARTS_PATH}/{{checksum}}"),
            get(get_part).put(|state, path, query, body| {
                put_parts(state, path, query, decode_version_3_parts(body))
            }),
        )
        .route(
            &format!("{PART_BATCHES_PATH}/{{checksum}}"),
            put(|state, path, query, body| put_parts(state, path, query, decode_parts(body))),
        )
        .route(PROPOSALS_PATH, put(put_proposal))
        .route(CACHED_PARTS_PATH, put(put_cached_parts))
        .fallback((
            StatusCode::UPGRADE_REQUIRED,
            "no supported protocol version has this path",
        ))
        .layer(DefaultBodyLimit::max(MAX_PART_BYTES as usize))
        .with_state(origin)
}

/// Serves the peers until the origin exits, so that it stays in the quorum while it drains.
pub(crate) async fn serve_peers(origin: Arc<Origin>, listener: TcpListener) {
    let router = build_router(origin.clone());
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                let connection = serve_connection(origin.clone(), socket, router.clone());
                tokio::spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%address, %error, "a replication connection ended");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "accept failed on the replication listener");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(
    origin: Arc<Origin>,
    socket: TcpStream,
    router: Router,
) -> anyhow::Result<()> {
    limit_unsent_bytes(&socket)?;
    let (stream, _) = origin
        .context
        .tls()
        .accept_peer(socket, &[Role::Origin])
        .await?;
    let connection = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .max_concurrent_streams(MAX_STREAMS)
        // After a pause, the socket holds many requests that were cancelled meanwhile.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    Ok(connection.await?)
}

/// A refusal has the supported versions in place of the selected one.
async fn select_version(headers: HeaderMap) -> impl IntoResponse {
    let (status, versions) = match SUPPORTED_VERSIONS.select_version(headers.get(PROTOCOL_HEADER)) {
        Ok(version) => (StatusCode::OK, version.to_string()),
        Err(_) => (StatusCode::UPGRADE_REQUIRED, SUPPORTED_VERSIONS.to_string()),
    };
    (status, [(PROTOCOL_HEADER, versions)])
}

async fn receive_messages(State(origin): State<Arc<Origin>>, body: Body) {
    let reader = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let mut frames = (LengthDelimitedCodec::builder())
        .max_frame_length(MAX_MESSAGE_BYTES)
        .new_read(reader);
    while let Some(Ok(frame)) = frames.next().await {
        match livetier_encoding::decode(&frame) {
            Ok(envelope) => origin.log.deliver_message(envelope).await,
            Err(error) => return tracing::warn!(%error, "a peer's message has an unknown format"),
        }
    }
}

/// The request's body has the identifiers of the pages that the peer holds.
async fn get_snapshot(State(origin): State<Arc<Origin>>, known_ids: Bytes) -> Body {
    let encode_snapshot = move |origin: &Origin| {
        let known_ids = known_ids.as_chunks().0.iter().copied().collect();
        origin.log.build_snapshot().encode_chunks(known_ids)
    };
    let chunks = origin.run_blocking(encode_snapshot).await;
    Body::from_stream(futures::stream::iter(chunks.map(io::Result::Ok)))
}

async fn get_part(
    State(origin): State<Arc<Origin>>,
    Path(checksum): Path<String>,
    Query(query): Query<ReadQuery>,
) -> PeerResult<Bytes> {
    // After a 404 from both peers, an origin counts the part as lost and reports ready without it.
    let bytes = origin
        .read_local_part(parse_checksum(&checksum)?, query.urgency)
        .await
        .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    bytes.ok_or_else(|| {
        (
            StatusCode::NOT_FOUND,
            format!("part {checksum} is not stored"),
        )
    })
}

async fn put_proposal(State(origin): State<Arc<Origin>>, body: Bytes) -> PeerResult<()> {
    let proposal = livetier_encoding::decode(&body).map_err(|_| {
        let message = "the body is not a delegated proposal";
        (StatusCode::BAD_REQUEST, message.into())
    })?;
    origin.propose_when_synced(proposal).await;
    Ok(())
}

/// The path has the checksum of the first part, so that a hedged upload which arrives before the end
/// of this body is recognized.
async fn put_parts(
    State(origin): State<Arc<Origin>>,
    Path(first_checksum): Path<String>,
    Query(query): Query<WriteQuery>,
    body: impl Future<Output = io::Result<(Vec<Checksum>, Vec<Bytes>)>>,
) -> PeerResult<()> {
    reject_if_diverged(&origin)?;
    (origin.parts).record_announcement(parse_checksum(&first_checksum)?);
    let create_error = || {
        (
            StatusCode::BAD_REQUEST,
            "the parts in the body are corrupt".into(),
        )
    };
    let start = Instant::now();
    let (checksums, bodies) = body.await.map_err(|_| create_error())?;
    trace_phase("receive a copy", bodies.iter().map(Bytes::len).sum(), start);
    let staged = origin.stage_parts(bodies, query.pinned_until_ms).await;
    if staged
        .parts
        .iter()
        .map(|(checksum, _)| checksum)
        .ne(&checksums)
    {
        return Err(create_error());
    }
    write_parts(&origin, staged).await
}

async fn put_cached_parts(
    State(origin): State<Arc<Origin>>,
    Query(query): Query<WriteQuery>,
    body: Bytes,
) -> PeerResult<()> {
    reject_if_diverged(&origin)?;
    let checksums: Vec<Checksum> = livetier_encoding::decode(&body).map_err(|_| {
        (
            StatusCode::BAD_REQUEST,
            "the body is not a list of checksums".into(),
        )
    })?;
    let staged = origin
        .stage_cached_parts(&checksums, query.pinned_until_ms)
        .ok_or_else(|| (StatusCode::NOT_FOUND, "a part is not in the cache".into()))?;
    write_parts(&origin, staged).await
}

fn reject_if_diverged(origin: &Origin) -> PeerResult<()> {
    if origin.log.get_status().has_diverged() {
        let message = "this origin's log is not that of its peers";
        return Err((StatusCode::CONFLICT, message.into()));
    }
    Ok(())
}

async fn write_parts(origin: &Arc<Origin>, staged: StagedParts) -> PeerResult<()> {
    let permit = origin.parts.write_budget.reserve_write(&staged).await;
    origin
        .write_local_parts(staged, permit)
        .await
        .map_err(|error| {
            let status = if is_disk_full(&error) {
                StatusCode::INSUFFICIENT_STORAGE
            } else {
                StatusCode::INTERNAL_SERVER_ERROR
            };
            (status, error.to_string())
        })
}

fn parse_checksum(text: &str) -> PeerResult<Checksum> {
    text.parse().map_err(|_| {
        (
            StatusCode::BAD_REQUEST,
            format!("{text:?} is not a checksum"),
        )
    })
}
