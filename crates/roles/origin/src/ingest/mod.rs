//! The ingest API, which `docs/ingest-api.md` describes.

mod admission;
mod appends;
mod backlog;
mod batch;
mod body;
mod error;
mod events;
mod excerpts;
mod parts;
mod recordings;
mod recovery;
mod request;
mod scheduler;
mod seniority;
mod streams;
mod text;
mod window;

use std::sync::Arc;

pub(crate) use admission::{StreamAdmission, compute_part_rate};
use axum::{
    Router,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state},
    response::Response,
    routing::{get, post, put},
};
use body::UploadBudget;
use error::ErrorMessage;
use http::{HeaderValue, Method, StatusCode, Uri};
use livetier_node::build_error_response;
pub use recovery::{FORCE_RECOVERY_PATH, RUNNING_ORIGINS_HEADER};
use request::REVISION_HEADER;
use scheduler::UploadScheduler;
pub(crate) use seniority::{StreamRanks, rank_streams};

use crate::Origin;

const LEADER_HEADER: &str = "livetier-leader";

#[derive(Clone)]
struct IngestState {
    origin: Arc<Origin>,
    budget: UploadBudget,
    scheduler: Arc<UploadScheduler>,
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
        .route("/v1/streams/{stream}/events", post(events::post_event))
        .route(
            "/v1/streams/{stream}/sources/events",
            post(events::post_source_events),
        )
        .route(
            "/v1/streams/{stream}/sources/clock",
            get(appends::get_cluster_time),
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
        .route(
            "/v1/streams/{stream}/tracks/{track}/cues",
            post(text::post_cues),
        )
        .route(
            "/v1/streams/{stream}/sources/text",
            post(text::post_source_text).get(text::get_run_sections),
        )
        .route(
            "/v1/streams/{stream}/tracks/{track}/label",
            put(streams::put_label),
        )
        .route("/v1/streams/{stream}/window", put(window::put_window))
        .route("/v1/storage", get(window::get_storage))
        .route("/v1/streams/{stream}/excerpt", get(excerpts::get_excerpt))
        .route(
            "/v1/streams/{stream}/tracks/{track}/segments/{msn}",
            get(excerpts::get_segment),
        )
        .route(FORCE_RECOVERY_PATH, post(recovery::force_recovery))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(from_fn_with_state(origin.clone(), record_response))
        .with_state(IngestState {
            origin,
            budget: UploadBudget::default(),
            scheduler: Arc::new(UploadScheduler::new(body::MAX_WAITING_BYTES)),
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

/// Returns the name of the leader if it is another origin of this site. An upload to it saves the round
/// trip of the proposal. A distant leader gets a delegated proposal, which saves the same.
fn find_near_leader(origin: &Origin) -> Option<HeaderValue> {
    let status = origin.log.get_status();
    let leader = status.leader.filter(|&id| id != origin.peers.local_id)?;
    let is_near = status.is_reachable[leader.index()] && !status.is_distant[leader.index()];
    HeaderValue::from_str(is_near.then(|| origin.peers.get_name(leader))?).ok()
}

async fn record_response(
    State(origin): State<Arc<Origin>>,
    request: Request,
    next: Next,
) -> Response {
    let uri = request.uri().clone();
    let is_from_encoder = [Method::PUT, Method::POST].contains(request.method());
    let mut response = next.run(request).await;
    let revision = origin.log.read_state().sequencer.revision();
    response
        .headers_mut()
        .insert(REVISION_HEADER, revision.into());
    if response.status().is_success()
        && let Some(name) = find_near_leader(&origin)
    {
        response.headers_mut().insert(LEADER_HEADER, name);
    }
    origin.metrics.record_response(response.status());
    if let Some(ErrorMessage(message)) = response.extensions_mut().remove()
        && is_from_encoder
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
