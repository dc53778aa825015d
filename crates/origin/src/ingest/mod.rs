//! The ingest API, which `docs/ingest-api.md` describes.

mod appends;
mod backlog;
mod batch;
mod body;
mod error;
mod parts;
mod recordings;
mod recovery;
mod request;
mod revisions;
mod streams;

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state},
    response::Response,
    routing::{get, post, put},
};
use body::UploadBudget;
use error::{ErrorMessage, StaleRequest};
use http::{Method, StatusCode, Uri, Version};
use livetier_node::{CloseConnection, build_error_response};
pub use recovery::FORCE_RECOVERY_PATH;
use request::REVISION_HEADER;
pub(crate) use revisions::prepare_connections;
use revisions::{ConnectionHistory, Observation};

use crate::Origin;

#[derive(Clone)]
struct IngestState {
    origin: Arc<Origin>,
    budget: UploadBudget,
    /// Limits the rendering of stream lists to one thread.
    list_lock: Arc<tokio::sync::Mutex<()>>,
}

pub(crate) fn build_router(origin: Arc<Origin>) -> Router {
    let stream_methods = get(streams::get_stream)
        .put(streams::create_stream)
        .delete(streams::delete_stream);
    Router::new()
        .route("/v1/streams", get(streams::list_streams))
        .route("/v1/streams/{stream}", stream_methods)
        .route(
            "/v1/streams/{stream}/discontinuity",
            post(streams::insert_discontinuity),
        )
        .route("/v1/streams/{stream}/end", post(streams::end_stream))
        .route(
            "/v1/streams/{stream}/tracks/{track}/init",
            put(parts::put_init),
        )
        .route(
            "/v1/streams/{stream}/tracks/{track}/parts/{msn}/{part}",
            put(parts::put_part),
        )
        .route(
            "/v1/streams/{stream}/tracks/{track}/parts",
            post(batch::post_parts),
        )
        .route(
            "/v1/streams/{stream}/tracks/{track}/gaps",
            post(streams::insert_gaps),
        )
        .route(
            "/v1/steering",
            get(streams::get_steering).put(streams::put_steering),
        )
        .route(
            "/v1/streams/{stream}/tracks/{track}",
            put(streams::put_track),
        )
        .route(
            "/v1/streams/{stream}/sources",
            get(recordings::list_sources).post(appends::post_append),
        )
        .route(
            "/v1/streams/{stream}/sources/{source}/tracks/{track}",
            get(recordings::get_recording),
        )
        .route(FORCE_RECOVERY_PATH, post(recovery::force_recovery))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(from_fn_with_state(origin.clone(), record_response))
        .with_state(IngestState {
            origin,
            budget: UploadBudget::default(),
            list_lock: Arc::default(),
        })
}

async fn reject_path(uri: Uri) -> Response {
    build_error_response(
        StatusCode::NOT_FOUND,
        format!("{} is not a path of the ingest API", uri.path()),
    )
}

async fn reject_method(method: Method, uri: Uri) -> Response {
    build_error_response(
        StatusCode::METHOD_NOT_ALLOWED,
        format!("{} does not accept {method}", uri.path()),
    )
}

async fn record_response(
    State(origin): State<Arc<Origin>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (uri, version) = (request.uri().clone(), request.version());
    let is_from_encoder = [Method::PUT, Method::POST].contains(request.method());
    let states_revision = request.headers().contains_key(REVISION_HEADER);
    // A request that has not come through a listener counts as a connection of its own.
    let create_history = || ConnectionHistory::new(Observation::from_origin(&origin));
    let history = request
        .extensions_mut()
        .get_or_insert_with(create_history)
        .clone();
    let mut response = next.run(request).await;
    let observation = Observation::from_origin(&origin);
    response
        .headers_mut()
        .insert(REVISION_HEADER, observation.revision.into());
    history.record_reply(version, observation);
    let is_stale = response.extensions().get::<StaleRequest>().is_some();
    // Only a new connection tells the repetition from the requests that are still on their way.
    if version >= Version::HTTP_2 && !states_revision && is_stale {
        response.extensions_mut().insert(CloseConnection);
    }
    origin.metrics.record_response(response.status());
    if let Some(ErrorMessage(message)) = response.extensions_mut().remove()
        && is_from_encoder
        && !is_stale
        && response.status() != StatusCode::SERVICE_UNAVAILABLE
        && let Some(name) = uri.path().split('/').nth(3)
        && let Some(stream) = origin
            .log
            .read_state()
            .sequencer
            .timeline()
            .find_stream(name)
    {
        origin.encoders.record_rejection(stream.epoch, message);
    }
    response
}
