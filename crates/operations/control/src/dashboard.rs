//! Serves the dashboard on an origin's admin listener.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{State, rejection::JsonRejection},
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::{MethodRouter, get, put},
};
use bytes::Bytes;
use livetier_node::{NodeContext, build_error_response, extract_token};
use livetier_timeline::SteeringUpdate;
use tokio::{sync::Mutex, time::Instant};

use crate::ControlClient;

/// All open dashboards share one poll of the cluster per interval.
const REPORT_LIFETIME: Duration = Duration::from_millis(900);
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src data:; frame-src http: https:; frame-ancestors 'none'";

/// Adds the dashboard's routes to the admin listener of `context`.
pub fn add_dashboard(context: &NodeContext) -> Result<()> {
    let poller = Poller {
        client: ControlClient::new(context.config())?,
        report: Bytes::new(),
        expiry: Instant::now(),
    };
    let routes = Router::new()
        .route(
            "/",
            serve_asset(
                "text/html",
                include_str!("../../../../web/dashboard/index.html"),
            ),
        )
        .route(
            "/dashboard/style.css",
            serve_asset(
                "text/css",
                include_str!("../../../../web/dashboard/style.css"),
            ),
        )
        .route(
            "/dashboard/main.js",
            serve_asset(
                "text/javascript",
                include_str!("../../../../web/dashboard/main.js"),
            ),
        )
        .route(
            "/dashboard/panels.js",
            serve_asset(
                "text/javascript",
                include_str!("../../../../web/dashboard/panels.js"),
            ),
        )
        .route(
            "/dashboard/elements.js",
            serve_asset(
                "text/javascript",
                include_str!("../../../../web/dashboard/elements.js"),
            ),
        )
        .route("/dashboard/report", get(get_report))
        .route("/dashboard/steering", put(put_steering))
        .with_state(Arc::new(Dashboard {
            context: context.clone(),
            poller: Mutex::new(poller),
        }));
    context.add_admin_routes(routes);
    Ok(())
}

struct Dashboard {
    context: NodeContext,
    poller: Mutex<Poller>,
}

struct Poller {
    client: ControlClient,
    report: Bytes,
    expiry: Instant,
}

impl Dashboard {
    async fn refresh_report(self: Arc<Self>) -> Result<Bytes> {
        let mut poller = self.poller.lock().await;
        if poller.expiry <= Instant::now() {
            let config = self.context.config();
            if !Arc::ptr_eq(&config, &poller.client.config) {
                poller.client = ControlClient::new(config)?;
            }
            let mut report = serde_json::to_value(poller.client.collect_report().await)?;
            report["origin"] = self.context.node().name.as_str().into();
            poller.report = serde_json::to_vec(&report)?.into();
            poller.expiry = Instant::now() + REPORT_LIFETIME;
        }
        Ok(poller.report.clone())
    }
}

async fn get_report(State(dashboard): State<Arc<Dashboard>>) -> Response {
    // The poll is a task, so that clients that disconnect cannot restart it at a higher rate.
    match async { tokio::spawn(dashboard.refresh_report()).await? }.await {
        Ok(report) => ([(header::CONTENT_TYPE, "application/json")], report).into_response(),
        Err(error) => build_error_response(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")),
    }
}

/// The admin listener has checked the token. It is passed on, since origins store only its hash.
async fn put_steering(
    State(dashboard): State<Arc<Dashboard>>,
    headers: HeaderMap,
    body: Result<Json<SteeringUpdate>, JsonRejection>,
) -> Response {
    let update = match body {
        Ok(Json(update)) => update,
        Err(rejection) => return build_error_response(rejection.status(), rejection.body_text()),
    };
    let token = extract_token(&headers).unwrap_or_default();
    match async {
        ControlClient::new(dashboard.context.config())?
            .update_steering(&update, &token)
            .await
    }
    .await
    {
        Ok(()) => StatusCode::NO_CONTENT.into_response(),
        Err(error) => build_error_response(StatusCode::BAD_REQUEST, format!("{error:#}")),
    }
}

fn serve_asset(media_type: &str, text: &'static str) -> MethodRouter<Arc<Dashboard>> {
    let headers = [
        (header::CONTENT_TYPE, format!("{media_type}; charset=utf-8")),
        (
            header::CONTENT_SECURITY_POLICY,
            CONTENT_SECURITY_POLICY.to_owned(),
        ),
    ];
    get((headers, text))
}
