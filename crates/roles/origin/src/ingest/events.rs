//! The uploads of timed events, by an operator's software and by gateways.

use axum::{Json, response::IntoResponse};
use base64::prelude::{BASE64_STANDARD, Engine};
use http::StatusCode;
use jiff::Timestamp;

use livetier_manifest::Date;
use livetier_sequencer::{
    Command, EventRequest, Outcome, parse_scte35,
    sources::{EventUpload, SourceCommand},
};
use livetier_timeline::EventContent;
use serde::Deserialize;
use serde_json::json;

use super::{
    error::IngestError,
    request::{IngestRequest, IngestResult},
    streams::build_creation_response,
    text::compute_age_us,
};

/// Holds the most and the largest messages of an [`EventUpload`], with their JSON syntax.
const MAX_UPLOAD_BYTES: usize = 2 << 20;

#[derive(Deserialize)]
struct EventBody {
    id: String,
    start_date: Option<String>,
    duration_s: Option<f64>,
    /// Base64, or hexadecimal after `0x`.
    scte35: Option<String>,
    asset_list: Option<String>,
}

/// `POST /v1/streams/{stream}/events`.
pub(super) async fn post_event(mut request: IngestRequest) -> IngestResult {
    let stream = request.authorize_publisher().await?;
    request.reject_query()?;
    let body: EventBody = request.read_json().await?;
    let (id, origin) = (body.id.clone(), request.origin.clone());
    let command = Command::AddEvent {
        stream: stream.clone(),
        request: (body
            .into_request()
            .map_err(IngestError::from_invalid_input)?)
        .into(),
    };
    let status = match request.commit_command(command).await? {
        Outcome::Applied => StatusCode::CREATED,
        _ => StatusCode::OK,
    };
    let timeline = origin.log.read_state();
    let streams = timeline
        .sequencer
        .timeline()
        .find_stream(&stream)
        .into_iter();
    let mut events = streams.flat_map(|stream| stream.events.iter().map(|listed| &listed.event));
    let start_date = (events.find(|event| event.id == id))
        .map(|event| Date(event.date_us + event.program_date_offset_us).to_string());
    Ok((status, Json(json!({"id": id, "start_date": start_date}))).into_response())
}

/// `POST /v1/streams/{stream}/sources/events`, which only gateways send.
pub(super) async fn post_source_events(mut request: IngestRequest) -> IngestResult {
    let stream = request.authorize_publisher().await?;
    request.reject_query()?;
    let body = request.read_body(MAX_UPLOAD_BYTES).await?;
    let upload = serde_json::from_slice(&body).map_err(IngestError::from_invalid_input)?;
    let (mut upload, origin) = (EventUpload { stream, ..upload }, &request.origin);
    upload.validate()?;
    let received_at_us = (origin.require_quorum(origin.wait_for_cluster_time_us())).await?;
    upload.age_us = compute_age_us(upload.arrived_at_us.take(), upload.age_us, received_at_us);
    let command = SourceCommand::AddEvents {
        upload,
        received_at_us,
    };
    (request
        .commit_command(Command::Source(command.into()))
        .await)
        .map(build_creation_response)
}

impl EventBody {
    fn into_request(self) -> Result<EventRequest, String> {
        let program_date_us = self.start_date.map(|text| {
            (text.parse().map(Timestamp::as_microsecond))
                .map_err(|error| format!("start_date {text:?} is not an RFC 3339 date: {error}"))
        });
        let mut content = match self.scte35 {
            Some(text) => parse_scte35(decode_section(&text)?.into())
                .map_err(|error| format!("scte35: {error}"))?
                .ok_or("scte35 is a heartbeat, which signals no event")?,
            None => EventContent::default(),
        };
        match self.duration_s {
            Some(duration_s) if duration_s < 0.0 => {
                return Err(format!(
                    "duration_s is {duration_s}, but must not be negative"
                ));
            }
            Some(duration_s) => content.duration_us = Some((duration_s * 1e6).round() as u64),
            None => {}
        }
        content.asset_list = self.asset_list;
        Ok(EventRequest {
            id: self.id,
            program_date_us: program_date_us.transpose()?,
            content,
        })
    }
}

fn decode_section(text: &str) -> Result<Vec<u8>, String> {
    let bytes = match text.strip_prefix("0x").or(text.strip_prefix("0X")) {
        Some(digits) => hex::decode(digits).ok(),
        None => BASE64_STANDARD.decode(text).ok(),
    };
    bytes.ok_or_else(|| "scte35 must be Base64, or hexadecimal digits after 0x".into())
}
