//! Lists, ends and deletes streams.

use std::{future::ready, time::Duration};

use anyhow::Result;
use livetier_timeline::validate_name;
use reqwest::{Method, Response, StatusCode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use crate::{
    ControlClient,
    replies::{REQUEST_TIMEOUT, copy_revision, require_success},
};

const EPOCH_HEADER: &str = "livetier-epoch";
/// An origin answers an end only when the gateways have published their backlog.
const END_TIMEOUT: Duration = Duration::from_secs(120);

/// The reply to `GET /v1/streams/{stream}`.
#[derive(Debug, Serialize, Deserialize)]
pub struct StreamSummary {
    pub name: String,
    pub epoch: String,
    pub original_epoch: String,
    pub started: bool,
    pub ended: bool,
    pub idle_ms: u64,
    pub window_s: u32,
    pub tracks: Vec<Value>,
    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

impl ControlClient {
    /// Returns the streams that `token` may read, ordered by name.
    pub async fn list_streams(&self, token: &str) -> Result<Vec<StreamSummary>> {
        #[derive(Deserialize)]
        struct StreamList {
            streams: Vec<StreamSummary>,
        }
        Ok(self
            .read_document::<StreamList>("/v1/streams", token)
            .await?
            .streams)
    }

    /// Ends the stream that is called `name` now, and returns its earlier state. `should_force` ends
    /// it even if a gateway may have media of it left.
    pub async fn end_stream(
        &self,
        name: &str,
        should_force: bool,
        ingest_token: &str,
    ) -> Result<StreamSummary> {
        let request = (
            Method::POST,
            &*format!("/end?force={should_force}"),
            END_TIMEOUT,
        );
        let (stream, reply) = self.change_stream(name, request, ingest_token).await?;
        require_success(reply).await.and(Ok(stream))
    }

    /// Deletes the stream that is called `name` now, and returns its last state.
    pub async fn delete_stream(&self, name: &str, admin_token: &str) -> Result<StreamSummary> {
        let request = (Method::DELETE, "", REQUEST_TIMEOUT);
        let (stream, reply) = self.change_stream(name, request, admin_token).await?;
        // These follow an attempt whose reply was lost. The name may have a new stream by then.
        if ![StatusCode::NOT_FOUND, StatusCode::CONFLICT].contains(&reply.status()) {
            require_success(reply).await?;
        }
        Ok(stream)
    }

    /// Every attempt has the epoch of the first read, so none can reach a later stream of the name.
    pub(crate) async fn change_stream(
        &self,
        name: &str,
        (method, suffix, timeout): (Method, &str, Duration),
        token: &str,
    ) -> Result<(StreamSummary, Response)> {
        validate_name("stream name", name)?;
        let path = format!("/v1/streams/{name}");
        let stream: StreamSummary = self.read_document(&path, token).await?;
        let send_request = |read: Response| {
            let request = self
                .http
                .request(method.clone(), format!("{}{suffix}", read.url()));
            let request = request.header(EPOCH_HEADER, &stream.original_epoch);
            let request = copy_revision(&read, request);
            request.bearer_auth(token).timeout(timeout).send()
        };
        let reply = self.call_any_origin(&path, token, send_request).await?;
        Ok((stream, reply))
    }

    async fn read_document<T: DeserializeOwned>(&self, path: &str, token: &str) -> Result<T> {
        let reply = self
            .call_any_origin(path, token, |read| ready(Ok(read)))
            .await?;
        Ok(require_success(reply).await?.json().await?)
    }
}
