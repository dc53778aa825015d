//! The routes of the admin listener.

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Request, State},
    response::{IntoResponse, Response},
    routing::get,
};
use http::{Method, StatusCode, header};
use tower::ServiceExt;

use crate::{
    NodeContext, Permission, build_error_response, metrics::encode_metrics, status::NodeStatus,
};

const MAX_BODY_BYTES: usize = 256 << 10;

pub(crate) fn build_admin_router(context: NodeContext) -> Router {
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .route("/v1/status", get(get_status))
        .fallback(call_role_route)
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(context)
}

async fn get_readiness(State(context): State<NodeContext>) -> (StatusCode, &'static str) {
    context.get_readiness_reply()
}

async fn get_metrics(State(context): State<NodeContext>) -> Response {
    let content_type = [(
        header::CONTENT_TYPE,
        "text/plain; version=0.0.4; charset=utf-8",
    )];
    match encode_metrics(&context) {
        Ok(text) => (content_type, text).into_response(),
        Err(error) => build_error_response(StatusCode::INTERNAL_SERVER_ERROR, error),
    }
}

async fn get_status(State(context): State<NodeContext>) -> Json<NodeStatus> {
    Json(context.collect_status())
}

async fn call_role_route(State(context): State<NodeContext>, request: Request) -> Response {
    if !matches!(*request.method(), Method::GET | Method::HEAD)
        && let Err(error) = context
            .config()
            .authorize_request(request.headers(), Permission::Admin)
    {
        // A Basic challenge would open the browser's password dialog over the dashboard.
        let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
        return (
            challenge,
            build_error_response(StatusCode::UNAUTHORIZED, error),
        )
            .into_response();
    }
    context
        .admin_routes()
        .oneshot(request)
        .await
        .into_response()
}
