//! `PUT` and `POST /v1/cmaf/{stream}/{path}`.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::{ConnectInfo, Request, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use livetier_cmaf::CmafError;
use livetier_node::{InvalidToken, Permission, build_error_response};
use livetier_publisher::api::validate_name;

use crate::{
    declarations::{MAX_MPD_BYTES, parse_declarations, parse_start_time},
    health::{Failure, FailureReason},
    paths,
    reader::MediaReader,
    registry::Registry,
    stream::MAX_OPEN_REQUESTS,
};

const MAX_MANIFEST_BYTES: usize = 16 << 20;
/// Stands for the stream in failures of requests that name no valid one.
const UNKNOWN_STREAM: &str = "(unknown)";

pub(crate) fn build_router(registry: Arc<Registry>) -> Router {
    Router::new().fallback(handle_request).with_state(registry)
}

async fn handle_request(
    State(registry): State<Arc<Registry>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
) -> Response {
    registry.services.health.requests.inc();
    // ffmpeg closes the connection without reading the reply, which cancels this handler.
    let task = registry
        .services
        .writes
        .spawn(serve_request(registry.clone(), peer, request));
    task.await
        .unwrap_or_else(|error| build_error_response(StatusCode::INTERNAL_SERVER_ERROR, error))
}

async fn serve_request(registry: Arc<Registry>, peer: SocketAddr, request: Request) -> Response {
    let full_path = request.uri().path().to_owned();
    let target = full_path
        .strip_prefix("/v1/cmaf/")
        .map(|rest| rest.split_once('/').unwrap_or((rest, "")));
    // With credentials in its URL, ffmpeg first sends each request without them.
    let headers = request.headers();
    let expects_challenge =
        headers.contains_key(header::EXPECT) && !headers.contains_key(header::AUTHORIZATION);
    // A browser or a health check is no encoder.
    let is_read = request.method().is_safe();
    let result = match target {
        Some((stream, path)) => receive_upload(&registry, stream, path, request).await,
        None => Err(FailureReason::UnknownPath
            .with_message("the path must have the form /v1/cmaf/STREAM/FILE")),
    };
    result.unwrap_or_else(|failure| {
        let is_unauthorized = failure.reason == FailureReason::InvalidToken;
        if !(is_read || (is_unauthorized && expects_challenge)) {
            let stream = target
                .map(|(stream, _)| stream)
                .filter(|name| validate_name("stream", name).is_ok());
            let located = failure
                .reason
                .with_message(format!("{failure} ({full_path} from {})", peer.ip()));
            registry
                .services
                .health
                .report_failure(stream.unwrap_or(UNKNOWN_STREAM), &located);
        }
        let response = build_error_response(failure.reason.to_status(), &failure);
        match failure.reason {
            FailureReason::InvalidToken => InvalidToken.into_response(),
            FailureReason::Overloaded | FailureReason::UnknownDefinition => {
                ([(header::RETRY_AFTER, "1")], response).into_response()
            }
            _ => response,
        }
    })
}

async fn receive_upload(
    registry: &Registry,
    stream: &str,
    path: &str,
    request: Request,
) -> Result<Response, Failure> {
    let (request, body) = request.into_parts();
    let authorize = || {
        let config = registry.services.context.config();
        let result = config.authorize_request(&request.headers, Permission::Ingest { stream });
        result.map_err(|error| FailureReason::InvalidToken.with_message(error))
    };
    authorize()?;
    validate_name("stream", stream)
        .map_err(|error| FailureReason::InvalidInput.with_message(error))?;
    match request.method {
        Method::PUT | Method::POST if paths::is_manifest(path) => {
            let bytes = read_manifest(body).await?;
            if let Some(declarations) = parse_declarations(path, &bytes) {
                let stream = registry.open_stream(stream)?;
                if let Some(start_time) = parse_start_time(&bytes) {
                    stream.record_encoder_start_time(start_time);
                }
                stream.state.lock().declarations = declarations;
            }
        }
        Method::PUT | Method::POST => {
            let stream = registry.open_stream(stream)?;
            let _permit = stream.request_permits.try_acquire().map_err(|_| {
                FailureReason::Overloaded
                    .with_message(format!("the stream has {MAX_OPEN_REQUESTS} open requests"))
            })?;
            let reader = MediaReader::new(stream.clone(), path);
            reader.receive_body(body, authorize).await?;
        }
        // The encoder deletes segments that leave its own window. Ours expire on the origins.
        Method::DELETE => {}
        _ => {
            let response = build_error_response(
                StatusCode::METHOD_NOT_ALLOWED,
                "the method must be PUT or POST",
            );
            return Ok(([(header::ALLOW, "PUT, POST, DELETE")], response).into_response());
        }
    }
    Ok(StatusCode::OK.into_response())
}

/// Returns the start of the manifest, up to [`MAX_MPD_BYTES`].
async fn read_manifest(body: Body) -> Result<Vec<u8>, Failure> {
    let mut prefix = Vec::new();
    let (mut chunks, mut total_bytes) = (body.into_data_stream(), 0);
    while let Some(Ok(chunk)) = chunks.next().await {
        prefix.extend(chunk.iter().take(MAX_MPD_BYTES - prefix.len()));
        total_bytes += chunk.len();
        if total_bytes > MAX_MANIFEST_BYTES {
            return Err(CmafError::TooLarge {
                object: "the manifest",
                limit_bytes: MAX_MANIFEST_BYTES,
            }
            .into());
        }
    }
    Ok(prefix)
}
