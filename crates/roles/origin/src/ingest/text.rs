//! The uploads of subtitles, by direct writers and by gateways.

use axum::Json;
use jiff::Timestamp;
use livetier_sequencer::{
    Command, Rejection,
    text::{CueClock, TextExtent, TextSection, TextSender, TextUpload},
};
use livetier_subtitles::{MAX_FILE_BYTES, TextInput};
use livetier_timeline::{TrackDefinition, TrackKind};
use serde::Deserialize;

use super::{
    error::IngestError,
    parts::{deserialize_date, deserialize_writer},
    request::{IngestRequest, IngestResult},
    streams::build_creation_response,
};

/// Holds the cues of the largest file, with their JSON syntax.
const MAX_UPLOAD_BYTES: usize = 8 * MAX_FILE_BYTES;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CuesQuery {
    #[serde(default, deserialize_with = "deserialize_writer")]
    writer: String,
    /// The program date of the file's time 0.
    #[serde(default, deserialize_with = "deserialize_date")]
    date: Option<Timestamp>,
    /// The decode time up to which the writer has no further cues.
    end_us: Option<u64>,
}

#[derive(Deserialize)]
struct RunQuery {
    run: String,
}

/// `POST /v1/streams/{stream}/tracks/{track}/cues`.
pub(super) async fn post_cues(mut request: IngestRequest) -> IngestResult {
    request.authorize_publisher().await?;
    let (stream, name): (String, String) = request.parse_path().await?;
    let query: CuesQuery = request.parse_query()?;
    let body = request.read_body(MAX_FILE_BYTES).await?;
    request.origin.require_current_state().await?;
    let (track, section) = {
        let sequencer = &request.origin.log.read_state().sequencer;
        let stream = sequencer.find_incarnation(&stream, request.parse_epoch()?)?;
        let id = (stream.definition.find_track(&name)).ok_or(Rejection::UnknownTrack(name))?;
        let section = sequencer.find_text_section(stream, id, &query.writer);
        (
            stream.definition.tracks[usize::from(id)].clone(),
            section.cloned(),
        )
    };
    if track.kind != TrackKind::Text {
        return Err(IngestError::from_invalid_input(format!(
            "track {:?} takes no cues, because its kind is not \"text\"",
            track.name
        )));
    }
    let input =
        TextInput::parse(&body, section.as_deref()).map_err(IngestError::from_invalid_input)?;
    let end_us = (query
        .end_us
        .map(|time_us| time_us.min(i64::MAX as u64) as i64))
    .or(input.end_us);
    let mut upload = TextUpload {
        stream,
        sender: TextSender::Writer(query.writer),
        track: TrackDefinition {
            codecs: input.format.to_codecs().into(),
            ..track
        },
        definitions: input.definitions,
        clock: CueClock::for_timestamps(input.has_mpeg2_times),
        cues: input.cues,
        extent: end_us.map_or(TextExtent::Unknown, TextExtent::Until),
        age_us: 0,
        arrived_at_us: None,
        section: None,
    };
    if let Some(date) = query.date {
        let cues = upload.cues.into_iter();
        upload.cues = cues
            .map(|cue| cue.shift_time(date.as_microsecond()))
            .collect();
        (upload.clock, upload.extent) = (CueClock::Date, TextExtent::Unknown);
    }
    commit_upload(request, upload).await
}

/// `POST /v1/streams/{stream}/sources/text`, which only gateways send.
pub(super) async fn post_source_text(mut request: IngestRequest) -> IngestResult {
    let stream = request.authorize_publisher().await?;
    request.reject_query()?;
    let body = request.read_body(MAX_UPLOAD_BYTES).await?;
    let upload = serde_json::from_slice(&body).map_err(IngestError::from_invalid_input)?;
    commit_upload(request, TextUpload { stream, ..upload }).await
}

/// `GET /v1/streams/{stream}/sources/text?run=NAME`, which only gateways send.
pub(super) async fn get_run_sections(
    mut request: IngestRequest,
) -> IngestResult<Json<Vec<TextSection>>> {
    let stream = request.authorize_publisher().await?;
    let RunQuery { run } = request.parse_query()?;
    request.origin.require_current_state().await?;
    let state = request.origin.log.read_state();
    Ok(Json(state.sequencer.list_run_sections(&stream, &run)))
}

async fn commit_upload(request: IngestRequest, mut upload: TextUpload) -> IngestResult {
    upload.validate()?;
    upload.validate_total_size()?;
    let origin = &request.origin;
    let received_at_us = (origin.require_quorum(origin.wait_for_cluster_time_us())).await?;
    upload.age_us = compute_age_us(upload.arrived_at_us.take(), upload.age_us, received_at_us);
    let command = Command::PutText {
        upload: Box::new(upload),
        received_at_us,
    };
    (request.commit_command(command).await).map(build_creation_response)
}

/// Returns the age of a gateway's upload at `received_at_us`. Older gateways state only `age_us`.
pub(super) fn compute_age_us(arrived_at_us: Option<i64>, age_us: i64, received_at_us: i64) -> i64 {
    arrived_at_us.map_or(age_us, |time_us| (received_at_us - time_us.max(0)).max(0))
}
