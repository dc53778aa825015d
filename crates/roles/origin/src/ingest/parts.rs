//! The uploads of initialization sections and parts.

use std::sync::Arc;

use axum::response::IntoResponse;
use bytes::Bytes;
use http::header::LOCATION;
use jiff::Timestamp;
use livetier_manifest::{MediaName, format_media_path};
use livetier_sequencer::{Command, Conflict, Outcome, PartUpload, Rejection, is_in_final_gap};
use livetier_timeline::{
    Checksum, Epoch, MAX_INIT_BYTES, MAX_PART_BYTES, Part, PartKey, Position, Stream, Track,
    validate_name,
};
use serde::{Deserialize, Deserializer, de::Error};
use tokio::time::Instant;

use super::{
    error::IngestError,
    request::{IngestRequest, IngestResult, Proposer},
    streams::build_creation_response,
};
use crate::{
    Origin,
    log::{Operation, Proposal},
    parts::{CommitError, StagedParts, is_disk_full},
    phases::trace_phase,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InitQuery {
    #[serde(default)]
    writer: String,
}

#[derive(Deserialize)]
pub(super) struct PartPath {
    pub stream: String,
    pub track: String,
    pub msn: u64,
    pub part: u32,
}

/// A misspelt flag would commit the wrong value for good, so unknown parameters are errors.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PartQuery {
    duration_us: u32,
    #[serde(default, deserialize_with = "deserialize_flag")]
    independent: bool,
    #[serde(default, deserialize_with = "deserialize_flag")]
    last: bool,
    #[serde(default, deserialize_with = "deserialize_writer")]
    writer: String,
    #[serde(default, deserialize_with = "deserialize_date")]
    date: Option<Timestamp>,
    decode_time_us: Option<u64>,
}

/// One part of a request.
pub(super) struct PartEntry {
    pub path: PartPath,
    pub query: PartQuery,
    pub bytes: Bytes,
}

pub(super) async fn put_init(mut request: IngestRequest) -> IngestResult {
    request.authorize_publisher().await?;
    let (stream, track) = request.parse_path().await?;
    let InitQuery { writer } = request.parse_query()?;
    let bytes = request.read_body(MAX_INIT_BYTES).await?;
    let command = Command::PutInit {
        stream,
        track,
        writer,
        bytes,
    };
    request
        .commit_request(vec![command])
        .await
        .map(build_creation_response)
}

pub(super) async fn put_part(mut request: IngestRequest) -> IngestResult {
    let head_time = Instant::now();
    request.authorize_publisher().await?;
    let path: PartPath = request.parse_path().await?;
    let query = request.parse_query()?;
    let bytes = request.read_body(MAX_PART_BYTES as usize).await?;
    let (origin, start) = (&request.origin, Instant::now());
    trace_phase("receive the body", bytes.len(), head_time);
    if bytes.is_empty() {
        return Err(IngestError::from_invalid_input(
            "the body of a part must not be empty",
        ));
    }
    let read_incarnations = |epoch: Option<Epoch>, path: &PartPath| {
        let state = origin.log.read_state();
        let timeline = state.sequencer.timeline();
        let stream = epoch.map_or(timeline.find_stream(&path.stream), |epoch| {
            timeline.get_stream(epoch)
        })?;
        let track = usize::from(stream.definition.find_track(&path.track)?);
        Some(stream.tracks[track].incarnations().clone())
    };
    // For a stream that is deleted between the commit and the reply.
    let earlier_incarnations = read_incarnations(None, &path).unwrap_or_default();
    let entries = [PartEntry { path, query, bytes }];
    let (outcome, key) = commit_parts(&request.create_proposer()?, &entries).await?;
    request.record_commit();
    origin
        .metrics
        .acknowledgement_seconds
        .observe(start.elapsed().as_secs_f64());
    trace_phase("whole request", entries[0].bytes.len(), head_time);
    let path = &entries[0].path;
    let incarnations = read_incarnations(Some(key.epoch), path).unwrap_or(earlier_incarnations);
    let name = MediaName::for_part(&incarnations, key.index);
    let location = format_media_path(&path.stream, key.epoch, &path.track, name);
    Ok(([(LOCATION, location)], build_creation_response(outcome)).into_response())
}

/// Syncs the bytes of `entries` on a quorum, and then commits them in one log entry. All belong to
/// one track, and there is at least one. A repetition takes the same steps, so a 200 promises as
/// much as a 201. Returns the outcome and the key of the last part.
pub(super) async fn commit_parts(
    proposer: &Proposer,
    entries: &[PartEntry],
) -> IngestResult<(Outcome, PartKey)> {
    let origin = &proposer.origin;
    admit_upload(proposer, &entries[0].path).await?;
    let id = origin
        .require_quorum(origin.log.create_proposal_id())
        .await?;
    let bodies = entries.iter().map(|entry| entry.bytes.clone()).collect();
    let staged = origin.stage_parts(bodies, id.expires_at_ms).await;
    let parts = entries.iter().zip(staged.parts.iter());
    let commands = parts
        .map(|(entry, (checksum, _))| entry.to_command(*checksum))
        .collect();
    let result =
        commit_after_write(origin, &staged, proposer.create_proposal(id, commands)).await?;
    if let Err(Rejection::Conflict {
        conflict: Conflict::PositionPassed,
        ..
    }) = result
    {
        resume_padded_track(proposer, &entries[0].path).await?;
    }
    let outcome = result?;
    // A hedged copy says nothing about where the encoder is.
    if matches!(outcome, Outcome::PartCommitted(_)) {
        origin.log.record_upload();
    }
    let (Outcome::PartCommitted(key) | Outcome::PartDuplicate(key)) = outcome else {
        unreachable!("an accepted PutPart command has the key of its part");
    };
    Ok((outcome, key))
}

/// Syncs `staged` on a quorum, and commits `proposal`, which names it.
pub(super) async fn commit_after_write(
    origin: &Arc<Origin>,
    staged: &StagedParts,
    proposal: Proposal,
) -> IngestResult<Result<Outcome, Rejection>> {
    match origin.commit_with_parts(staged, proposal).await {
        Ok(result) => Ok(result),
        Err(CommitError::NoQuorum) => Err(IngestError::NoQuorum),
        Err(CommitError::NotStored(error)) => {
            if is_disk_full(&error) {
                report_full_disks(origin).await;
            }
            Err(IngestError::NotStored(error))
        }
    }
}

/// Lets segments expire although media time stands still. The next upload repeats a failed report.
async fn report_full_disks(origin: &Origin) {
    if origin.log.read_state().sequencer.needs_full_disks_report() {
        let commit = origin
            .log
            .commit_operation(Operation::Command(Command::ReportFullDisks));
        let _ = origin.require_quorum(commit).await;
    }
}

/// An upload into a track's final gap shows that the track is late, and not dead.
async fn resume_padded_track(proposer: &Proposer, path: &PartPath) -> IngestResult<()> {
    if read_track(proposer, path, |track| is_in_final_gap(track, path.msn))? {
        let command = Command::ResumeTrack {
            stream: path.stream.clone(),
            track: path.track.clone(),
            msn: path.msn,
        };
        match proposer.commit_request(vec![command]).await {
            // The reply remains the conflict, because earlier parts of the batch may be committed.
            Ok(_) | Err(IngestError::Rejected(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

impl PartEntry {
    fn to_command(&self, checksum: Checksum) -> Command {
        let Self { path, query, bytes } = self;
        let upload = PartUpload {
            position: Position {
                msn: path.msn,
                part: path.part,
            },
            part: Part {
                duration_us: query.duration_us,
                length: bytes.len() as u32,
                checksum,
                independent: query.independent,
                last: query.last,
            },
            writer: query.writer.clone(),
            date_us: query.date.map(Timestamp::as_microsecond),
            decode_time_us: query.decode_time_us,
            received_at_us: Timestamp::now().as_microsecond(),
        };
        Command::PutPart {
            stream: path.stream.clone(),
            track: path.track.clone(),
            upload,
        }
    }
}

/// Keeps uploads to unknown tracks, and those of a stream that exceeds the capacity, off the disks.
async fn admit_upload(proposer: &Proposer, path: &PartPath) -> IngestResult<()> {
    let origin = &proposer.origin;
    let check_upload = || {
        let sequencer = &origin.log.read_state().sequencer;
        let stream = sequencer.find_incarnation(&path.stream, proposer.precondition.epoch)?;
        find_track(stream, path)?;
        Ok((origin.admission).admit_part(sequencer, stream, &origin.context.config().origin)?)
    };
    if check_upload().is_ok() {
        return Ok(());
    }
    origin.require_current_state().await?;
    check_upload()
}

fn find_track<'a>(stream: &'a Stream, path: &PartPath) -> Result<&'a Track, Rejection> {
    let track = stream.definition.find_track(&path.track);
    let track = track.ok_or_else(|| Rejection::UnknownTrack(path.track.clone()))?;
    Ok(&stream.tracks[usize::from(track)])
}

/// The local state may be stale.
fn read_track<T>(
    proposer: &Proposer,
    path: &PartPath,
    read: impl FnOnce(&Track) -> T,
) -> Result<T, Rejection> {
    let state = proposer.origin.log.read_state();
    let stream = state
        .sequencer
        .find_incarnation(&path.stream, proposer.precondition.epoch)?;
    find_track(stream, path).map(read)
}

pub(super) fn deserialize_flag<'a, D: Deserializer<'a>>(deserializer: D) -> Result<bool, D::Error> {
    match String::deserialize(deserializer)?
        .to_ascii_lowercase()
        .as_str()
    {
        "true" | "1" => Ok(true),
        "false" | "0" => Ok(false),
        other => Err(D::Error::custom(format!(
            "{other:?} is neither true nor false"
        ))),
    }
}

/// Checking the name before the proposal bounds the size of a batch's log entry.
pub(super) fn deserialize_writer<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<String, D::Error> {
    let writer = String::deserialize(deserializer)?;
    if !writer.is_empty() {
        validate_name("writer", &writer).map_err(D::Error::custom)?;
    }
    Ok(writer)
}

pub(super) fn deserialize_date<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Option<Timestamp>, D::Error> {
    let text = String::deserialize(deserializer)?;
    // The unescaped plus sign of an offset arrives as a space.
    let date = text.parse().or_else(|_| text.replace(' ', "+").parse());
    date.map(Some)
        .map_err(|_| D::Error::custom(format!("{text:?} is not an RFC 3339 date with an offset")))
}

#[cfg(test)]
mod tests {
    use axum::extract::Query;
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn parse_query(text: &str) -> Result<PartQuery, String> {
        let query = Query::try_from_uri(&format!("/?{text}").parse().unwrap());
        query
            .map(|query| query.0)
            .map_err(|error| error.body_text())
    }

    #[test]
    fn error_names_the_parameter() {
        for (text, name) in [
            ("last=true", "duration_us"),
            ("duration_us=-1", "duration_us"),
            ("duration_us=1&last=maybe", "last"),
            ("duration_us=1&date=today", "date"),
            ("duration_us=1&writer=a%2Fb", "writer"),
            ("duration_us=1&independant=true", "independant"),
        ] {
            let error = parse_query(text).unwrap_err();
            assert!(error.contains(name), "{error}");
        }
    }

    #[test]
    fn letter_case_and_an_unescaped_offset_are_accepted() {
        let query =
            parse_query("duration_us=5&independent=True&date=1970-01-01t01:00:02+01:00").unwrap();
        assert!(query.independent && !query.last);
        assert_eq!(query.date.map(Timestamp::as_second), Some(2));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn arbitrary_date_is_parsed_or_named_in_the_error(date in "[0-9]{4}-[0-9T:+%Z.-]{0,24}") {
            match parse_query(&format!("duration_us=1&date={date}")) {
                Ok(query) => prop_assert!(query.date.is_some()),
                Err(error) => prop_assert!(error.contains("date")),
            }
        }
    }
}
