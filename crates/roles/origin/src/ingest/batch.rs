//! Uploads of many parts of one track in one log entry, for writing history.
//!
//! The body has, for each part, the line `MSN/PART?QUERY LENGTH` and then `LENGTH` bytes.

use axum::{Json, extract::Query, response::IntoResponse};
use bytes::Bytes;
use http::Uri;
use livetier_manifest::format_part_path;
use livetier_timeline::{Epoch, MAX_PART_BYTES, Timeline};

use super::{
    error::IngestError,
    parts::{PartEntry, PartPath, commit_parts},
    request::{IngestRequest, IngestResult},
};

const MAX_BATCH_PARTS: usize = 256;

pub(super) async fn post_parts(mut request: IngestRequest) -> IngestResult {
    request.authorize_publisher().await?;
    let (stream, track): (String, String) = request.parse_path().await?;
    request.reject_query()?;
    let body = request.read_body(MAX_PART_BYTES as usize).await?;
    let entries = parse_batch(&stream, &track, body).map_err(IngestError::from_invalid_input)?;
    let (_, key) = commit_parts(&request.create_proposer()?, &entries).await?;
    request.record_commit();
    let state = request.origin.log.read_state();
    let locations: Vec<_> = entries
        .iter()
        .map(|entry| find_location(state.sequencer.timeline(), key.epoch, &entry.path))
        .collect();
    drop(state);
    Ok(Json(serde_json::json!({ "locations": locations })).into_response())
}

/// Returns `None` if the part has expired or its stream was deleted since the commit.
fn find_location(timeline: &Timeline, epoch: Epoch, path: &PartPath) -> Option<String> {
    let stream = timeline.get_stream(epoch)?;
    let track = stream.definition.find_track(&path.track)?;
    let index = stream.tracks[usize::from(track)]
        .get_segment(path.msn)?
        .part_indices()
        .nth(path.part as usize)?;
    Some(format_part_path(stream, track, index))
}

/// Returns at least one entry.
fn parse_batch(stream: &str, track: &str, mut body: Bytes) -> Result<Vec<PartEntry>, String> {
    let mut entries = Vec::new();
    while entries.len() < MAX_BATCH_PARTS {
        let entry = parse_entry(stream, track, &mut body).ok_or_else(|| {
            format!("entry {} must be the line MSN/PART?QUERY LENGTH with valid parameters, then LENGTH bytes", entries.len())
        })?;
        entries.push(entry);
        if body.is_empty() {
            return Ok(entries);
        }
    }
    Err(format!("a batch can have at most {MAX_BATCH_PARTS} parts"))
}

fn parse_entry(stream: &str, track: &str, body: &mut Bytes) -> Option<PartEntry> {
    let line = body.split_to(body.iter().position(|&byte| byte == b'\n')? + 1);
    let (target, length) = str::from_utf8(&line).ok()?.trim_end().split_once(' ')?;
    let length = length
        .parse()
        .ok()
        .filter(|length| (1..=body.len()).contains(length))?;
    let uri: Uri = format!("/{target}").parse().ok()?;
    let (msn, part) = uri.path().strip_prefix('/')?.split_once('/')?;
    let path = PartPath {
        stream: stream.into(),
        track: track.into(),
        msn: msn.parse().ok()?,
        part: part.parse().ok()?,
    };
    Some(PartEntry {
        path,
        query: Query::try_from_uri(&uri).ok()?.0,
        // A slice would keep the whole body in memory while the cache counts only its own length.
        bytes: Bytes::copy_from_slice(&body.split_to(length)),
    })
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    #[test]
    fn empty_and_oversized_batches_are_refused() {
        for (part_count, is_valid) in [
            (0, false),
            (MAX_BATCH_PARTS, true),
            (MAX_BATCH_PARTS + 1, false),
        ] {
            let body = "7/0?duration_us=1 1\r\nx".repeat(part_count);
            assert_eq!(parse_batch("s", "t", body.into()).is_ok(), is_valid);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn entry_is_parsed_only_when_it_is_complete(msn: u64, part: u32, payload in "(?s).{1,20}", index: prop::sample::Index) {
            let body = Bytes::from(format!("{msn}/{part}?duration_us=5 {}\n{payload}", payload.len()));
            let PartEntry { path, bytes, .. } = parse_batch("s", "t", body.clone()).unwrap().remove(0);
            prop_assert_eq!((path.msn, path.part, bytes), (msn, part, payload.into()));
            prop_assert!(parse_batch("s", "t", body.slice(..index.index(body.len()))).is_err());
        }
    }
}
