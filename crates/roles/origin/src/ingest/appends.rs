//! The request with which a gateway appends to a source, or reads its state.
//!
//! The body is an [`AppendRequest`] as one line of JSON, and then the bytes of its parts in order.

use axum::Json;
use bytes::Bytes;
use jiff::Timestamp;
use livetier_sequencer::{
    Command,
    sources::{AppendRequest, SourceCommand, SourcePart, SourceState, SourceStatus},
};
use livetier_timeline::MAX_PART_BYTES;
use tokio::time::Instant;

use super::{
    error::IngestError,
    parts::commit_after_write,
    request::{IngestRequest, IngestResult},
};
use crate::{
    Origin,
    log::{Operation, Proposal},
    peers::Urgency,
};

/// Holds the largest initialization section, which takes up to four characters for each byte.
const MAX_HEADER_BYTES: usize = 2 << 20;
/// A gateway's clock is ahead of an origin's only after the loss of the newest log entries. A larger
/// lead is invalid input, which would stay in the clock of all streams.
const MAX_CLOCK_LEAD_US: i64 = 365 * 86_400 * 1_000_000;
/// A part that has been at its gateway for longer belongs to a backlog. That of a standby does not show in the stream's timeline.
const MAX_LIVE_AGE_US: i64 = 2_000_000;

/// `GET /v1/streams/{stream}/sources/clock`, by which a gateway dates its subtitles and events.
pub(super) async fn get_cluster_time(mut request: IngestRequest) -> IngestResult<Json<i64>> {
    request.authorize_publisher().await?;
    request.reject_query()?;
    let origin = &request.origin;
    Ok(Json(
        (origin.require_quorum(origin.wait_for_cluster_time_us())).await?,
    ))
}

pub(super) async fn post_append(mut request: IngestRequest) -> IngestResult<Json<SourceStatus>> {
    let stream = request.authorize_publisher().await?;
    request.reject_query()?;
    let min_live_arrival_us = request.origin.read_minimum_time_us() - MAX_LIVE_AGE_US;
    let parse_body = |body| {
        let (append, bodies) = parse_append(body).map_err(IngestError::from_invalid_input)?;
        let is_backlog = list_parts(&append).any(|part| part.arrived_at_us < min_live_arrival_us);
        Ok(((append, bodies), is_backlog))
    };
    let max_bytes = MAX_HEADER_BYTES + MAX_PART_BYTES as usize;
    let (mut append, bodies) = request.read_parsed_body(max_bytes, parse_body).await?;
    let (origin, start) = (&request.origin, Instant::now());
    if append.stream != stream {
        return Err(IngestError::from_invalid_input(format!(
            "stream is {:?}, but the path names stream {stream:?}",
            append.stream
        )));
    }
    let id = origin
        .require_quorum(origin.log.create_proposal_id())
        .await?;
    // `sent_at_us` raises the clock of all streams.
    let may_raise_clock = request.can_publish_all_streams();
    if !(append.is_synchronized() && may_raise_clock) {
        (origin.require_quorum(origin.wait_for_cluster_time_us())).await?;
    }
    check_clock(origin, &append)?;
    if !may_raise_clock {
        append.sent_at_us = append.sent_at_us.min(origin.read_minimum_time_us());
    }
    let command = Command::Source(Box::new(SourceCommand::Append {
        request: append.clone(),
        received_at_us: origin.read_minimum_time_us(),
    }));
    let operation = Operation::Command(command);
    let (proposal, has_parts) = (Proposal { id, operation }, !bodies.is_empty());
    if !has_parts {
        (origin.require_quorum(origin.log.commit_proposal(proposal))).await??;
    } else {
        let staged = origin.stage_parts(bodies, id.expires_at_ms).await;
        let mut parts = list_parts(&append).zip(staged.parts.iter());
        if let Some(index) = parts.position(|(part, (checksum, _))| part.checksum != *checksum) {
            return Err(IngestError::from_invalid_input(format!(
                "the bytes of part {index} do not match its checksum"
            )));
        }
        commit_after_write(origin, &staged, proposal).await??;
        let latency_s = start.elapsed().as_secs_f64();
        origin.metrics.acknowledgement_seconds.observe(latency_s);
    }
    request.record_commit();
    let now_us = origin.read_minimum_time_us();
    let (mut status, requested_part) = {
        let sequencer = &origin.log.read_state().sequencer;
        let status = sequencer.get_source_status(&append, now_us);
        (status, sequencer.find_requested_part(&append))
    };
    // No viewer waits for the uploads of a standby encoder.
    if has_parts && status.state == SourceState::Selected {
        origin.log.record_upload();
    }
    if let Some((track, checksum)) = requested_part {
        let bytes = origin.read_any_copy(checksum, Urgency::Rewind).await;
        status.tracks.entry(track).or_default().part = bytes;
    }
    Ok(Json(status))
}

fn check_clock(origin: &Origin, append: &AppendRequest) -> IngestResult<()> {
    let now_us = origin.read_minimum_time_us();
    // The bound follows the wall clock where it can, so that requests cannot raise it step by step.
    let max_time_us =
        (Timestamp::now().as_microsecond() + MAX_CLOCK_LEAD_US).max(now_us + 1_000_000);
    if append.sent_at_us > max_time_us {
        return Err(IngestError::from_invalid_input(format!(
            "sent_at_us is {}, but the cluster clock is at {now_us}",
            append.sent_at_us
        )));
    }
    Ok(())
}

fn list_parts(append: &AppendRequest) -> impl Iterator<Item = &SourcePart> + Send {
    append.tracks.iter().flat_map(|track| &track.parts)
}

/// Returns the request and the bytes of each of its parts.
fn parse_append(mut body: Bytes) -> Result<(AppendRequest, Vec<Bytes>), String> {
    let length = (body.iter().take(MAX_HEADER_BYTES))
        .position(|&byte| byte == b'\n')
        .ok_or_else(|| {
            format!("the body must begin with a line of JSON of under {MAX_HEADER_BYTES} bytes")
        })?;
    let append: AppendRequest = serde_json::from_slice(&body.split_to(length + 1))
        .map_err(|error| format!("the first line of the body is not an append request: {error}"))?;
    append.validate().map_err(|error| error.to_string())?;
    let lengths = Vec::from_iter(list_parts(&append).map(|part| part.length as usize));
    let expected_bytes: usize = lengths.iter().sum();
    if expected_bytes > MAX_PART_BYTES as usize {
        return Err(format!(
            "the parts of an append have {expected_bytes} bytes, but can have at most {MAX_PART_BYTES}"
        ));
    }
    if expected_bytes != body.len() {
        return Err(format!(
            "the lengths of the parts add up to {expected_bytes}, but {} bytes follow the first line",
            body.len()
        ));
    }
    // A slice would keep the whole body in memory while the cache counts only its own length.
    let copy_part = |length| Bytes::copy_from_slice(&body.split_to(length));
    Ok((append, lengths.into_iter().map(copy_part).collect()))
}
