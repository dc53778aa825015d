//! Completes the segment at which another writer has stopped, if this gateway has the same bytes. No I/O.
//!
//! A period starts at a key frame, so a takeover skips the rest of the published segment. If both
//! gateways have one encoder, this gateway's parts decode after the published ones. It appends them
//! under the other writer's name, before it takes the lease. The origins compare the bytes at each
//! position, so a writer that resumes meanwhile duplicates nothing.

use std::sync::Arc;

use livetier_publisher::api::{StreamStatus, TrackStatus};
use livetier_timeline::ChecksumHasher;

use crate::{
    batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_PARTS, describe_upload},
    discard::DiscardReason,
    segmenter::PartInfo,
    spool::{Spool, SpooledPart},
};

/// Returns [`crate::part::PartHeader::checksums`].
pub(crate) fn compute_checksums(info: &PartInfo, bytes: &[u8]) -> Vec<String> {
    let prefixes = [&[][..]].into_iter().chain(info.init.as_deref());
    Vec::from_iter(prefixes.map(|prefix| {
        let mut hasher = ChecksumHasher::default();
        hasher.update(prefix);
        hasher.update(bytes);
        hasher.finalize().to_string()
    }))
}

/// Returns the uploads of the retained parts that directly follow the published media. There are none
/// unless all tracks with media end in this gateway's bytes, so that their segments end together.
pub(crate) fn plan_completion(spool: &Spool, status: &StreamStatus) -> Vec<Batch> {
    let mut batches = Vec::new();
    for track in status
        .definition
        .tracks
        .iter()
        .filter(|track| !track.in_gap)
    {
        let parts = spool.retained.get_parts(&track.definition.name);
        let Some(index) = find_published_end(parts.iter(), track) else {
            return Vec::new();
        };
        batches.extend(create_batch(status, track, &parts[index..]));
    }
    batches
}

/// Returns the first part of this gateway's newest segment that the stream has begun, if the newest
/// segment of each track starts with its bytes. The later parts may not have arrived here yet.
pub(crate) fn find_published_segment<'a>(
    spool: &'a Spool,
    status: &'a StreamStatus,
) -> Option<&'a SpooledPart> {
    let mut first_parts = Vec::new();
    for track in status
        .definition
        .tracks
        .iter()
        .filter(|track| !track.in_gap)
    {
        let name = &track.definition.name;
        let mut parts = (spool.retained.get_parts(name).iter()).chain(spool.list_parts(name));
        first_parts
            .push(&**parts.find(|part| part.has_checksum(track.first_part_checksum.as_ref()))?);
    }
    (first_parts.into_iter()).max_by_key(|part| part.get_segment_key())
}

/// Release 0.1.0 stored nothing about its published parts, so only the origins' checksums show that
/// an encoder repeats its last segment after the upgrade.
pub(crate) fn discard_repeated_segments(spool: &mut Spool, status: &StreamStatus) {
    for track in &status.definition.tracks {
        let head = spool.list_parts(&track.definition.name).next().cloned();
        if let Some(head) =
            head.filter(|head| head.has_checksum(track.first_part_checksum.as_ref()))
        {
            spool.discard_segment(head.info(), &DiscardReason::Covered);
        }
    }
}

/// Returns the index in `parts` of the last published part of `track`. Equal dependent frames can
/// follow different key frames, so the first part of its segment must match too.
fn find_published_end<'a>(
    mut parts: impl Iterator<Item = &'a Arc<SpooledPart>>,
    track: &TrackStatus,
) -> Option<usize> {
    let mut matching_key = None;
    parts.position(|part| {
        if part.has_checksum(track.first_part_checksum.as_ref()) {
            matching_key = Some(part.get_segment_key());
        }
        matching_key == Some(part.get_segment_key())
            && part.has_checksum(track.last_part_checksum.as_ref())
    })
}

/// `parts` starts with the last published part of `track`.
fn create_batch(
    status: &StreamStatus,
    track: &TrackStatus,
    parts: &[Arc<SpooledPart>],
) -> Option<Batch> {
    let first = parts.get(1)?.info();
    let msn = track.next_msn + u64::from(first.part == 0 && track.next_part > 0);
    let has_discontinuity = (status.writer_first_msn, 0) == (Some(track.next_msn), track.next_part);
    if has_discontinuity || ![0, track.next_part].contains(&first.part) {
        return None;
    }
    let (mut uploads, mut total_bytes) = (Vec::new(), 0);
    for [previous, part] in parts.array_windows().take(MAX_BATCH_PARTS) {
        let (previous, info) = (previous.info(), part.info());
        let is_consecutive = match info.part {
            0 => (info.segment - 1, part.header.previous_part_count),
            number => (info.segment, Some(number)),
        } == (previous.segment, Some(previous.part + 1));
        total_bytes += part.header.length;
        if !is_consecutive
            || (info.period, info.segment) != (previous.period, first.segment)
            || (total_bytes > MAX_BATCH_BYTES && !uploads.is_empty())
        {
            break;
        }
        uploads.push((part.clone(), describe_upload(status, info, msn)));
    }
    (!uploads.is_empty()).then(|| Batch {
        epoch: status.original_epoch.clone(),
        status_revision: status.revision,
        init: first.init.clone(),
        parts: uploads,
    })
}
