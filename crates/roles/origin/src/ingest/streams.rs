//! The requests about whole streams, and the steering policy.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Json,
    extract::State,
    response::{IntoResponse, Response},
};
use http::{StatusCode, header::CONTENT_TYPE};
use livetier_node::Permission;
use livetier_sequencer::{Command, Outcome, Rejection, Sequencer, get_next_position};
use livetier_timeline::{Epoch, Segment, Stream, TrackDefinition, TrackId};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    IngestState,
    backlog::{create_clock_command, wait_for_backlog},
    error::IngestError,
    parts::deserialize_flag,
    request::{IngestRequest, IngestResult},
};
use crate::Origin;

pub(super) async fn create_stream(mut request: IngestRequest) -> IngestResult {
    let stream = request.authorize_publisher().await?;
    request.reject_query()?;
    let definition = request.read_json().await?;
    let command = Command::CreateStream {
        stream,
        definition,
        epoch: Epoch(rand::random()),
    };
    request
        .commit_command(command)
        .await
        .map(build_creation_response)
}

pub(super) async fn get_stream(mut request: IngestRequest) -> IngestResult {
    #[derive(Deserialize)]
    struct StateQuery {
        #[serde(default, deserialize_with = "deserialize_flag")]
        checksums: bool,
    }
    let name = request.parse_stream_name().await?;
    request.check_read_permission(&name)?;
    let StateQuery { checksums } = request.parse_query()?;
    request.discard_body();
    request.origin.require_current_state().await?;
    let sequencer = &request.origin.log.read_state().sequencer;
    let result = (sequencer.find_incarnation(&name, request.parse_epoch()?))
        .map(|stream| Json(describe_stream(sequencer, stream, checksums)))
        .map_err(IngestError::from);
    let time = [("livetier-time", jiff::Timestamp::now().as_microsecond())];
    let deletion_time = (sequencer.get_deletion_time_us(&name))
        .map(|time_us| [("livetier-deletion-time", time_us)]);
    let epochs = Vec::from_iter(
        sequencer
            .list_deleted_epochs(&name)
            .iter()
            .map(Epoch::to_string),
    );
    let epochs = (!epochs.is_empty()).then(|| [("livetier-deleted-epochs", epochs.join(","))]);
    Ok((time, deletion_time, epochs, result).into_response())
}

pub(super) async fn list_streams(
    State(state): State<IngestState>,
    mut request: IngestRequest,
) -> IngestResult {
    request.check_token()?;
    request.discard_body();
    request.origin.require_current_state().await?;
    let mut names: BTreeSet<_> = {
        let sequencer = &request.origin.log.read_state().sequencer;
        sequencer
            .timeline()
            .streams()
            .map(|stream| stream.name.clone())
            .collect()
    };
    names.retain(|name| request.check_read_permission(name).is_ok());
    let guard = state.list_lock.lock_owned().await;
    let body = request.origin.run_blocking(move |origin| {
        let _guard = guard;
        render_stream_list(origin, &names)
    });
    Ok(([(CONTENT_TYPE, "application/json")], body.await).into_response())
}

/// Blocks for a long time at the limits, so it locks the state for one stream at a time.
fn render_stream_list(origin: &Origin, names: &BTreeSet<Arc<str>>) -> String {
    let descriptions = names.iter().filter_map(|name| {
        let sequencer = &origin.log.read_state().sequencer;
        Some(describe_stream(
            sequencer,
            sequencer.timeline().find_stream(name)?,
            false,
        ))
    });
    let texts = Vec::from_iter(descriptions.map(|description| description.to_string()));
    format!(r#"{{"streams":[{}]}}"#, texts.join(","))
}

pub(super) async fn insert_discontinuity(mut request: IngestRequest) -> IngestResult<Json<Value>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct DiscontinuityQuery {
        request_id: Option<u64>,
        writer: Option<String>,
        #[serde(default, deserialize_with = "deserialize_flag")]
        explicit_gaps: bool,
        end_date_us: Option<i64>,
    }
    let stream = request.authorize_publisher().await?;
    let DiscontinuityQuery {
        request_id,
        writer,
        explicit_gaps,
        end_date_us,
    } = request.parse_query()?;
    let mut commands = vec![create_clock_command(&request.origin).await?];
    commands.extend(end_date_us.map(|end_date_us| Command::CheckEndDate {
        stream: stream.clone(),
        end_date_us,
    }));
    commands.push(Command::Discontinuity {
        stream,
        request_id,
        writer,
        explicit_gaps,
    });
    request.commit_request(commands).await.map(describe_outcome)
}

pub(super) async fn put_track(mut request: IngestRequest) -> IngestResult {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct TrackQuery {
        from_msn: Option<u64>,
        #[serde(default)]
        writer: String,
    }
    request.authorize_publisher().await?;
    let (stream, track): (String, String) = request.parse_path().await?;
    let TrackQuery { from_msn, writer } = request.parse_query()?;
    let description: Box<TrackDefinition> = request.read_json().await?;
    if description.name != track {
        let message = format!(
            "name is {:?}, but the path names track {track:?}",
            description.name
        );
        return Err(Rejection::Invalid(message).into());
    }
    request
        .commit_command(Command::PutTrack {
            stream,
            description,
            from_msn,
            writer,
        })
        .await
        .map(build_creation_response)
}

pub(super) async fn put_label(mut request: IngestRequest) -> IngestResult {
    #[derive(Deserialize)]
    struct LabelBody {
        label: String,
    }
    request.authorize_publisher().await?;
    let (stream, track) = request.parse_path().await?;
    request.reject_query()?;
    let LabelBody { label } = request.read_json().await?;
    (request
        .commit_command(Command::PutLabel {
            stream,
            track,
            label,
        })
        .await)
        .map(build_creation_response)
}

pub(super) async fn insert_gaps(mut request: IngestRequest) -> IngestResult<Json<Value>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct GapsQuery {
        next_msn: u64,
        #[serde(default)]
        writer: String,
    }
    request.authorize_publisher().await?;
    let (stream, track) = request.parse_path().await?;
    let GapsQuery { next_msn, writer } = request.parse_query()?;
    request
        .commit_command(Command::InsertGaps {
            stream,
            track,
            next_msn,
            writer,
        })
        .await
        .map(describe_outcome)
}

pub(super) async fn end_stream(mut request: IngestRequest) -> IngestResult<Json<Value>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct EndQuery {
        #[serde(default, deserialize_with = "deserialize_flag")]
        force: bool,
    }
    let stream = request.authorize_publisher().await?;
    let EndQuery { force } = request.parse_query()?;
    request.discard_body();
    wait_for_backlog(&request.origin, &stream, force).await?;
    let clock = create_clock_command(&request.origin).await?;
    request
        .commit_request(vec![clock, Command::EndStream { stream }])
        .await
        .map(describe_outcome)
}

pub(super) async fn delete_stream(mut request: IngestRequest) -> IngestResult<Json<Value>> {
    request.check_permission(Permission::Admin)?;
    let stream = request.parse_stream_name().await?;
    request.reject_query()?;
    let time = Command::RecordDeletionTime {
        stream: stream.clone(),
        time_us: jiff::Timestamp::now().as_microsecond(),
    };
    let clock = create_clock_command(&request.origin).await?;
    request
        .commit_request(vec![clock, time, Command::DeleteStream { stream }])
        .await
        .map(describe_outcome)
}

pub(super) async fn get_steering(mut request: IngestRequest) -> IngestResult {
    request.check_permission(Permission::Admin)?;
    request.discard_body();
    request.origin.require_current_state().await?;
    Ok(build_steering_response(&request.origin))
}

pub(super) async fn put_steering(mut request: IngestRequest) -> IngestResult {
    request.check_permission(Permission::Admin)?;
    request.reject_query()?;
    let (update, origin) = (request.read_json().await?, request.origin.clone());
    let config = origin.context.config();
    let providers = config.iter_providers().cloned().collect();
    request
        .commit_command(Command::Steer { update, providers })
        .await?;
    Ok(build_steering_response(&origin))
}

/// Answers an idempotent PUT.
pub(super) fn build_creation_response(outcome: Outcome) -> Response {
    let status = match outcome {
        Outcome::Applied | Outcome::PartCommitted(_) => StatusCode::CREATED,
        _ => StatusCode::OK,
    };
    (status, describe_outcome(outcome)).into_response()
}

fn build_steering_response(origin: &Origin) -> Response {
    Json(origin.log.read_state().sequencer.timeline().steering()).into_response()
}

fn describe_outcome(outcome: Outcome) -> Json<Value> {
    Json(match outcome {
        Outcome::Discontinuity { next_msn } => json!({ "next_msn": next_msn }),
        _ => json!({}),
    })
}

fn describe_stream(sequencer: &Sequencer, stream: &Stream, has_checksums: bool) -> Value {
    let mut description = json!(stream.definition);
    description["name"] = json!(stream.name);
    description["epoch"] = json!(stream.epoch.to_string());
    description["started"] = json!(get_next_position(stream, TrackId(0)).is_some());
    description["ended"] = json!(stream.ended);
    if let Some(lease) = sequencer.get_writer_lease(stream.epoch) {
        description["writer"] = json!(lease.writer);
        description["writer_term"] = json!(lease.writer_term);
    }
    if let Some(progress) = sequencer.get_progress(stream.epoch) {
        description["original_epoch"] = json!(progress.original_epoch.to_string());
        description["end_date_us"] = json!(progress.end_date_us);
        description["idle_ms"] = json!(progress.idle_ms);
        description["writer_first_msn"] = json!(progress.writer_first_msn);
    }
    for id in stream.definition.track_ids() {
        let next = get_next_position(stream, id).unwrap_or_default();
        let track = &mut description["tracks"][usize::from(id)];
        track["next_msn"] = json!(next.msn);
        track["next_part"] = json!(next.part);
        let newest_segment = stream.tracks[usize::from(id)].segments().back();
        track["in_gap"] = json!(newest_segment.is_some_and(Segment::is_gap));
        let parts = newest_segment
            .filter(|_| has_checksums)
            .map_or(&[][..], |segment| &segment.parts);
        track["first_part_checksum"] = json!(parts.first().map(|part| part.checksum.to_string()));
        track["last_part_checksum"] = json!(parts.last().map(|part| part.checksum.to_string()));
        remove_unset_fields(track, &[Value::Null, json!(false), json!([])]);
    }
    remove_unset_fields(&mut description, &[Value::Null]);
    description
}

fn remove_unset_fields(value: &mut Value, unset_values: &[Value]) {
    if let Value::Object(fields) = value {
        fields.retain(|_, field| !unset_values.contains(field));
    }
}
