//! The requests and replies of the ingest API.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use reqwest::{Method, StatusCode};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    IngestError,
    api::{ConflictReason, PartUpload},
};

/// One HTTP exchange, as the upload record needs it. Times are microseconds since the Unix epoch.
pub struct Attempt {
    pub origin: String,
    pub first_byte_us: u64,
    pub last_byte_us: Arc<OnceLock<u64>>,
    pub reply_us: Option<u64>,
    pub status: Option<u16>,
    /// The playback path of each acknowledged part.
    pub locations: Vec<String>,
    /// Called on drop, so that it sees cancelled attempts too.
    pub observer: Option<AttemptObserver>,
}

pub type AttemptObserver = Arc<dyn Fn(&Attempt) + Send + Sync>;

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    /// The path and query after `/v1/streams/`.
    pub target: String,
    pub body: Bytes,
    pub observer: Option<AttemptObserver>,
    /// The request is expected to be slow, so it is hedged late.
    pub is_history: bool,
    /// Aborts the request after this many body bytes.
    pub cut_offset: Option<usize>,
}

pub struct Reply {
    pub status: StatusCode,
    pub location: Option<String>,
    /// The index of the origin that the reply names as a leader in the same site.
    pub near_leader: Option<usize>,
    pub body: Bytes,
}

impl Request {
    pub fn from_upload(upload: &PartUpload) -> Self {
        let PartUpload {
            stream,
            track,
            msn,
            part,
            ..
        } = upload;
        let date = upload
            .date_us
            .and_then(|date_us| jiff::Timestamp::from_microsecond(date_us).ok());
        Self::new(
            Method::PUT,
            format!("{stream}/tracks/{track}/parts/{msn}/{part}"),
            upload.bytes.clone(),
        )
        .add_parameter("duration_us", Some(upload.duration_us))
        .add_parameter("independent", Some(upload.independent))
        .add_parameter("last", Some(upload.last))
        .add_parameter("writer", upload.writer.as_ref())
        .add_parameter("date", date)
        .add_parameter("decode_time_us", upload.decode_time_us)
    }

    /// Returns one request for consecutive parts of one track. `uploads` must not be empty.
    pub fn from_uploads(uploads: &[&PartUpload]) -> Self {
        if let [upload] = uploads {
            return Self::from_upload(upload);
        }
        let target = format!("{}/tracks/{}/parts", uploads[0].stream, uploads[0].track);
        let mut body = Vec::new();
        for upload in uploads {
            let single = Self::from_upload(upload);
            body.extend(
                format!(
                    "{} {}\n",
                    &single.target[target.len() + 1..],
                    single.body.len()
                )
                .bytes(),
            );
            body.extend_from_slice(&single.body);
        }
        Self {
            is_history: true,
            ..Self::new(Method::POST, target, body.into())
        }
    }

    pub fn new(method: Method, target: String, body: Bytes) -> Self {
        Self {
            method,
            target,
            body,
            observer: None,
            is_history: false,
            cut_offset: None,
        }
    }

    pub fn add_parameter(mut self, name: &str, value: Option<impl std::fmt::Display>) -> Self {
        if let Some(value) = value {
            let separator = if self.target.contains('?') { '&' } else { '?' };
            self.target += &format!("{separator}{name}={value}");
        }
        self
    }

    pub fn create_body(&self, last_byte_us: Arc<OnceLock<u64>>) -> reqwest::Body {
        let mut head = self.body.clone();
        let tail = head.split_off(self.cut_offset.unwrap_or(head.len() - 1));
        let is_cut = self.cut_offset.is_some();
        let tail = async move {
            if is_cut {
                // The delay lets the head reach the origin before the reset discards it.
                tokio::time::sleep(Duration::from_millis(5)).await;
                return Err(io::Error::other("injected cut"));
            }
            last_byte_us.get_or_init(get_unix_time_us);
            Ok(tail)
        };
        reqwest::Body::wrap_stream(
            futures::stream::iter([Ok(head)]).chain(futures::stream::once(tail)),
        )
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct ErrorBody {
    pub error: String,

    reason: ConflictReason,
}

impl Reply {
    pub fn check_status(self) -> Result<Self, IngestError> {
        if self.status.is_success() {
            return Ok(self);
        }
        let ErrorBody {
            error: message,
            reason,
            ..
        } = self.parse_error();
        Err(match self.status.as_u16() {
            409 => IngestError::Conflict { reason, message },
            status => IngestError::Rejected { status, message },
        })
    }

    pub fn is_stale(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
            && self.parse_error().reason == ConflictReason::StaleRequest
    }

    pub fn is_shed(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
            && self.parse_error().reason == ConflictReason::OverCapacity
    }

    pub fn list_locations(&self) -> Vec<String> {
        #[derive(Default, Deserialize)]
        struct BatchBody {
            locations: Vec<String>,
        }
        match &self.location {
            Some(location) => vec![location.clone()],
            None => self.parse_json::<BatchBody>().unwrap_or_default().locations,
        }
    }

    pub(crate) fn parse_error(&self) -> ErrorBody {
        serde_json::from_slice(&self.body).unwrap_or_default()
    }

    pub fn parse_json<T: DeserializeOwned>(&self) -> Result<T, IngestError> {
        serde_json::from_slice(&self.body).map_err(|error| IngestError::Rejected {
            status: self.status.as_u16(),
            message: format!("the body is not the expected JSON: {error}"),
        })
    }
}

pub(crate) fn get_unix_time_us() -> u64 {
    jiff::Timestamp::now().as_microsecond() as u64
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if let Some(observer) = &self.observer {
            observer(self);
        }
    }
}
