//! The operator's view of a stream's sources, and the download of their recordings.

use std::{io, ops::Range, sync::Arc};

use axum::{Json, body::Body, response::IntoResponse};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use livetier_node::Permission;
use livetier_sequencer::{
    Rejection, Sequencer,
    sources::{Recording, Source, SourcePart},
};
use livetier_timeline::{Checksum, TrackKind};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    error::IngestError,
    request::{IngestRequest, IngestResult},
};
use crate::{Origin, peers::Urgency};

/// The number of parts that one download reads at a time.
const READ_AHEAD_PARTS: usize = 2;

/// Selects the parts that have a sample within a range of decode times.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RangeQuery {
    start_us: Option<i64>,
    end_us: Option<i64>,
}

pub(super) enum Chunk {
    Section(Bytes),
    Part(Checksum),
}

pub(super) async fn list_sources(mut request: IngestRequest) -> IngestResult<Json<Value>> {
    request.check_permission(Permission::Admin)?;
    let name = request.parse_stream_name().await?;
    request.reject_query()?;
    request.discard_body();
    request.origin.require_current_state().await?;
    let describe = move |origin: &Origin| describe_sources(origin, &name);
    Ok(Json(request.origin.run_blocking(describe).await?))
}

pub(super) async fn get_recording(mut request: IngestRequest) -> IngestResult {
    request.check_permission(Permission::Admin)?;
    let (stream, id, track): (String, String, String) = request.parse_path().await?;
    let RangeQuery { start_us, end_us } = request.parse_query()?;
    request.discard_body();
    let origin = request.origin.clone();
    origin.require_current_state().await?;
    let recording = {
        let sequencer = &origin.log.read_state().sequencer;
        let source = sequencer.get_source(&stream, &id).ok_or_else(|| {
            IngestError::NotFound(format!("stream {stream:?} has no source {id:?}"))
        })?;
        source.tracks.get(&track).cloned()
    };
    let recording = recording
        .ok_or_else(|| IngestError::NotFound(format!("source {id:?} has no track {track:?}")))?;
    let range_us = start_us.unwrap_or(i64::MIN)..end_us.unwrap_or(i64::MAX);
    let (chunks, total_bytes) = list_chunks(&recording, range_us);
    if chunks.is_empty() {
        return Err(IngestError::NotFound(format!(
            "track {track:?} of source {id:?} has no stored sample in the requested range"
        )));
    }
    let content_type = match recording.description.kind {
        TrackKind::Video => "video/mp4",
        TrackKind::Audio => "audio/mp4",
        TrackKind::Text => "application/mp4",
    };
    let subject = format!("track {track:?} of source {id:?} of stream {stream:?}");
    let body = stream_chunks(origin, chunks, total_bytes, subject);
    Ok(([(CONTENT_TYPE, content_type)], body).into_response())
}

/// Reads `chunks` at the lowest priority while they are sent. `subject` names them in the log.
pub(super) fn stream_chunks(
    origin: Arc<Origin>,
    chunks: Vec<Chunk>,
    total_bytes: u64,
    subject: String,
) -> impl IntoResponse {
    let chunks = futures::stream::iter(chunks)
        .map(move |chunk| tokio::spawn(read_chunk(origin.clone(), chunk)))
        .buffered(READ_AHEAD_PARTS)
        .map(|result| result?)
        .inspect_err(move |error| tracing::warn!(%error, "cannot read {subject}"));
    // With a Content-Length, every client notices a body that a failed read has cut short.
    ([(CONTENT_LENGTH, total_bytes)], Body::from_stream(chunks))
}

async fn read_chunk(origin: Arc<Origin>, chunk: Chunk) -> io::Result<Bytes> {
    match chunk {
        Chunk::Section(bytes) => Ok(bytes),
        Chunk::Part(checksum) => (origin.read_any_copy(checksum, Urgency::Bulk).await)
            .ok_or_else(|| io::Error::other(format!("no origin has returned part {checksum}"))),
    }
}

/// Returns the parts within `range_us`, with a section wherever it changes, and their total size.
fn list_chunks(recording: &Recording, range_us: Range<i64>) -> (Vec<Chunk>, u64) {
    let (mut chunks, mut total_bytes, mut previous_section) = (Vec::new(), 0, None);
    let is_selected =
        |part: &&SourcePart| part.end_us > range_us.start && part.start_us < range_us.end;
    for part in recording.parts.iter().filter(is_selected) {
        if previous_section.replace(part.section) != Some(part.section) {
            let section = recording.get_section(part.section);
            let section = section.expect("a recording has the section of each of its parts");
            total_bytes += section.len() as u64;
            chunks.push(Chunk::Section(section.clone()));
        }
        total_bytes += u64::from(part.length);
        chunks.push(Chunk::Part(part.checksum));
    }
    (chunks, total_bytes)
}

/// Takes time in proportion to the window, so it reads copies of the sources without the lock.
fn describe_sources(origin: &Origin, name: &str) -> Result<Value, Rejection> {
    let now_us = origin.read_minimum_time_us();
    let (mut sources, gateways) = {
        let sequencer = &origin.log.read_state().sequencer;
        let copy_source = |(id, source): (&str, &Source)| {
            let state = sequencer.get_source_state(name, id, source.started_at_us);
            (id.to_owned(), state, source.clone())
        };
        let sources = Vec::from_iter(sequencer.list_sources(name).map(copy_source));
        let gateways = describe_gateways(sequencer, name, now_us);
        if sources.is_empty() && gateways.is_empty() {
            sequencer.find_incarnation(name, None)?;
        }
        (sources, gateways)
    };
    sources.sort_by_key(|(_, _, source)| source.started_at_us);
    let sources = sources.iter().map(|(id, state, source)| {
        let tracks = source.tracks.iter();
        json!({
            "id": id,
            "state": state,
            "gateways": source.gateways,
            "age_ms": get_age_ms(now_us, source.started_at_us),
            "idle_ms": get_age_ms(now_us, source.appended_at_us),
            "tracks": Vec::from_iter(tracks.map(|(name, recording)| describe_recording(name, recording))),
        })
    });
    Ok(json!({ "sources": Vec::from_iter(sources), "gateways": gateways }))
}

fn describe_gateways(sequencer: &Sequencer, name: &str, now_us: i64) -> Vec<Value> {
    let reports = sequencer.list_backlogs(name).map(|(gateway, report)| {
        json!({
            "name": gateway,
            "idle": report.is_idle,
            "report_age_ms": get_age_ms(now_us, report.received_at_us),
            "backlog_ms": get_age_ms(report.received_at_us, report.complete_at_us),
        })
    });
    reports.collect()
}

fn describe_recording(name: &str, recording: &Recording) -> Value {
    let mut ranges = Vec::<Range<i64>>::new();
    for part in recording.parts.iter() {
        match ranges.last_mut() {
            Some(range) if !part.follows_hole => range.end = part.end_us,
            _ => ranges.push(part.start_us..part.end_us),
        }
    }
    let ranges =
        (ranges.iter()).map(|range| json!({ "start_us": range.start, "end_us": range.end }));
    json!({
        "name": name,
        "kind": recording.description.kind,
        "codecs": recording.description.codecs,
        "bytes": recording.parts.iter().map(|part| u64::from(part.length)).sum::<u64>(),
        "ranges": Vec::from_iter(ranges),
        "published_until_us": recording.published_until_us,
    })
}

fn get_age_ms(now_us: i64, time_us: i64) -> i64 {
    now_us.saturating_sub(time_us).max(0) / 1000
}
