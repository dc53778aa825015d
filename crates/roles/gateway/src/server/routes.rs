//! `PUT` and `POST /v1/cmaf/{stream}/{path}`.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Json, Router,
    extract::{ConnectInfo, Request, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use livetier_node::{InvalidToken, Permission, build_error_response};
use livetier_timeline::validate_name;

use super::{
    body::BodyReader,
    registry::Registry,
    text::{Detection, Detector, TextRequest, receive_text},
};
use crate::core::{Failure, FailureReason};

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
        .requests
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
        build_failure_response(&failure)
    })
}

fn build_failure_response(failure: &Failure) -> Response {
    let status = StatusCode::from_u16(failure.reason.to_status()).unwrap_or_default();
    let reason: &str = failure.reason.into();
    let response = (
        status,
        Json(serde_json::json!({ "error": failure.message, "reason": reason })),
    );
    match failure.reason {
        FailureReason::InvalidToken => InvalidToken.into_response(),
        FailureReason::Overloaded => ([(header::RETRY_AFTER, "1")], response).into_response(),
        _ => response.into_response(),
    }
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
        Method::PUT | Method::POST => {
            let body = BodyReader::new(&request.headers, body)?;
            let uri = &request.uri;
            forward_body(registry, TextRequest { stream, path, uri }, body, authorize).await?;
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

/// Passes the body to the stream's core, and returns its reply. `authorize` runs before each chunk,
/// so a revoked token ends a long request.
async fn forward_body(
    registry: &Registry,
    request: TextRequest<'_>,
    mut body: BodyReader,
    authorize: impl Fn() -> Result<(), Failure>,
) -> Result<(), Failure> {
    let TextRequest { stream, path, .. } = request;
    let (driver, _permit) = registry.open_stream(stream)?;
    let (id, mut reply) = driver.open_request(path);
    let mut text_prefix = None;
    let read_body = async {
        match Detector::new(&registry.text, request)
            .read_prefix(&mut body)
            .await?
        {
            Detection::Media(bytes) => {
                authorize()?;
                driver.handle_body(id, bytes).await?;
            }
            Detection::Text(bytes) => {
                text_prefix = Some(bytes);
                return Ok(());
            }
        }
        while let Some(chunk) = body.read_chunk().await? {
            authorize()?;
            driver.handle_body(id, chunk).await?;
        }
        Ok(())
    };
    let reply = tokio::select! {
        result = read_body => {
            driver.finish_request(id, result);
            reply.await
        }
        early_reply = &mut reply => early_reply,
    };
    match text_prefix {
        Some(prefix) => receive_text(&registry.text, request, (prefix, body), authorize).await,
        None => reply.expect("the driver keeps the sender until the reply"),
    }
}
