//! The published timeline and media of a stream, for `livetier archive`.

use axum::response::IntoResponse;
use http::header::CONTENT_TYPE;
use livetier_node::Permission;
use livetier_sequencer::Rejection;
use serde::Deserialize;

use super::{
    error::IngestError,
    recordings::{Chunk, stream_chunks},
    request::{IngestRequest, IngestResult},
};

/// The number of segments of each track in one reply.
const MAX_SEGMENT_COUNT: u64 = 64;

pub(super) async fn get_excerpt(mut request: IngestRequest) -> IngestResult {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct ExcerptQuery {
        first_msn: Option<u64>,
    }
    request.check_permission(Permission::Admin)?;
    let name = request.parse_stream_name().await?;
    let ExcerptQuery { first_msn } = request.parse_query()?;
    request.discard_body();
    request.origin.require_current_state().await?;
    let excerpt = {
        let sequencer = &request.origin.log.read_state().sequencer;
        (sequencer.find_incarnation(&name, None)?).copy_excerpt(first_msn, MAX_SEGMENT_COUNT)
    };
    let body = livetier_encoding::encode(&excerpt);
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

pub(super) async fn get_segment(mut request: IngestRequest) -> IngestResult {
    request.check_permission(Permission::Admin)?;
    let (name, track, msn): (String, String, u64) = request.parse_path().await?;
    request.reject_query()?;
    request.discard_body();
    request.origin.require_current_state().await?;
    let segment = {
        let sequencer = &request.origin.log.read_state().sequencer;
        let stream = sequencer.find_incarnation(&name, None)?;
        let id = stream.definition.find_track(&track);
        let id = id.ok_or_else(|| Rejection::UnknownTrack(track.clone()))?;
        let segment = stream.tracks[usize::from(id)].get_segment(msn);
        let has_bytes = !stream.definition.is_text(id);
        segment
            .filter(|segment| has_bytes && segment.closed && !segment.is_gap())
            .cloned()
    };
    let segment = segment.ok_or_else(|| {
        IngestError::NotFound(format!("track {track:?} stores no complete segment {msn}"))
    })?;
    let chunks = segment.parts.iter().map(|part| Chunk::Part(part.checksum));
    let subject = format!("segment {msn} of track {track:?} of stream {name:?}");
    let body = stream_chunks(
        request.origin.clone(),
        chunks.collect(),
        segment.length(),
        subject,
    );
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body).into_response())
}
