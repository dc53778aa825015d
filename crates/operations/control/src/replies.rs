//! Reads the replies of nodes.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use http_body_util::{BodyExt, Limited};
use reqwest::{RequestBuilder, Response};
use serde::de::DeserializeOwned;

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

const REVISION_HEADER: &str = "livetier-revision";
/// Edges run at outside providers, so the size of their replies is not trusted.
const MAX_REPLY_BYTES: usize = 1 << 20;

/// Gives `request` the revision of `read`, so that a delayed copy of it cannot undo a later change.
pub(crate) fn copy_revision(read: &Response, request: RequestBuilder) -> RequestBuilder {
    match read.headers().get(REVISION_HEADER) {
        Some(revision) => request.header(REVISION_HEADER, revision),
        None => request,
    }
}

pub(crate) async fn require_success(reply: Response) -> Result<Response> {
    if !reply.status().is_success() {
        bail!(describe_refusal(reply).await);
    }
    Ok(reply)
}

pub(crate) async fn describe_refusal(reply: Response) -> String {
    let prefix = format!("{} answered {}", reply.url(), reply.status());
    let body: serde_json::Value = read_json(reply).await.unwrap_or_default();
    format!(
        "{prefix}: {}",
        body["error"].as_str().unwrap_or("no cause given")
    )
}

pub(crate) async fn read_json<T: DeserializeOwned>(reply: Response) -> Result<T> {
    let body = Limited::new(reqwest::Body::from(reply), MAX_REPLY_BYTES)
        .collect()
        .await;
    serde_json::from_slice(&body.map_err(anyhow::Error::from_boxed)?.to_bytes())
        .context("invalid reply")
}
