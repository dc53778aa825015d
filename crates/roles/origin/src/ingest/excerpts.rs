//! The published timeline and media of a stream, for `livetier archive`.

use std::{io::ErrorKind, sync::Arc};

use axum::response::IntoResponse;
use http::header::CONTENT_TYPE;
use livetier_node::Permission;
use livetier_sequencer::Rejection;
use livetier_timeline::Checksum;
use serde::Deserialize;

use super::{
    error::IngestError,
    recordings::{Chunk, stream_chunks},
    request::{IngestRequest, IngestResult},
};
use crate::{Origin, peers::Urgency};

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
    for part in &segment.parts {
        require_copy(&request.origin, part.checksum).await?;
    }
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

/// Finds a lost part before the head is sent, because a cut body looks like a failed connection.
/// The store forgets a corrupt copy when it is read, so that one cuts only the first response.
async fn require_copy(origin: &Arc<Origin>, checksum: Checksum) -> IngestResult<()> {
    if origin.parts.store.contains(checksum) {
        return Ok(());
    }
    match origin.fetch_from_peers(checksum, Urgency::Bulk).await {
        Ok(_) => Ok(()),
        Err(error)
            if error.kind() == ErrorKind::NotFound && !origin.parts.store.may_contain(checksum) =>
        {
            Err(IngestError::LostPart(checksum))
        }
        Err(error) => Err(IngestError::UnreadablePart(checksum, error)),
    }
}
