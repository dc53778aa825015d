//! Maps the next period of spooled media onto the stream's timeline. No I/O.
//!
//! A period starts with a discontinuity request that names a new writer. The origins then refuse
//! every other writer, so all tracks of a segment come from one encoder. The name holds the period's
//! first segment. So the stream's status alone shows which spooled parts are published, even to a
//! gateway with an old disk.
//!
//! The name also holds the period's *claim*: the date from which it has media in all tracks. Until
//! the period's first part, a gateway with an earlier claim takes over at once.

use livetier_publisher::api::{StreamStatus, validate_name};
use livetier_synthetic::compute_hash;

use crate::{
    definition,
    discard::DiscardReason,
    part::SegmentKey,
    spool::{Spool, compute_arrival_offset_us},
};

/// A period waits for a track without parts for one segment and this long.
const TRACK_WAIT_MARGIN_US: i64 = 1_000_000;
const CLAIM_SEPARATOR: char = '_';
/// Follows the claim of a gateway whose clock agrees with the origins'.
const SYNCHRONIZED_SUFFIX: &str = "s";

/// Returns the name under which the gateway `node_name` publishes from `first_segment` on.
pub(crate) fn format_writer(
    node_name: &str,
    (period, first_segment): SegmentKey,
    claim_us: i64,
    is_synchronized: bool,
) -> String {
    let writer = format!(
        "{}{period:x}.{first_segment}",
        format_writer_prefix(node_name)
    );
    let suffix = if is_synchronized {
        SYNCHRONIZED_SUFFIX
    } else {
        ""
    };
    Some(format!(
        "{writer}{CLAIM_SEPARATOR}{:x}{suffix}",
        claim_us / 1000
    ))
    .filter(|writer| validate_name("writer", writer).is_ok())
    .unwrap_or(writer)
}

/// Returns the claim of the stream's writer, if that is a gateway, and whether its clock agreed with the origins'.
pub(crate) fn parse_claim(status: &StreamStatus) -> Option<(i64, bool)> {
    let (_, suffix) = status.writer.as_deref()?.rsplit_once('.')?;
    let (_, claim) = suffix.split_once(CLAIM_SEPARATOR)?;
    let claim_ms = i64::from_str_radix(claim.trim_end_matches(SYNCHRONIZED_SUFFIX), 16).ok()?;
    Some((
        claim_ms.checked_mul(1000)?,
        claim.ends_with(SYNCHRONIZED_SUFFIX),
    ))
}

/// Returns the claim of the stream's writer, while its period has no part.
pub(crate) fn parse_open_claim_us(status: &StreamStatus) -> Option<i64> {
    let first_position = (status.writer_first_msn?, 0);
    let is_open = (status.definition.tracks.iter())
        .all(|track| (track.next_msn, track.next_part) == first_position);
    Some(parse_claim(status).filter(|_| is_open)?.0)
}

/// Returns the claim of a period that starts at `key`. If a track lacks that segment, the claim is
/// later than that of a complete copy, and earlier than that of the next segment.
pub(crate) fn compute_claim_us(
    spool: &Spool,
    status: &StreamStatus,
    key: SegmentKey,
    date_offset_us: i64,
) -> Option<i64> {
    let penalty_us = i64::from(!has_all_tracks(spool, status, key))
        * definition::get_durations(status).nominal_us
        / 2;
    Some(estimate_start_time_us(spool, key)? + date_offset_us + penalty_us)
}

/// Whether the queue of each track starts in segment `key`.
pub(crate) fn has_all_tracks(spool: &Spool, status: &StreamStatus, key: SegmentKey) -> bool {
    status.definition.tracks.iter().all(|track| {
        let head = spool.list_parts(&track.definition.name).next();
        head.is_some_and(|head| head.get_segment_key() == key)
    })
}

/// Returns the first segment of `writer`, if that is a name of the gateway `node_name`.
pub(crate) fn parse_writer(node_name: &str, spool: &Spool, writer: &str) -> Option<SegmentKey> {
    if let Some(mapping) = &spool.get_metadata().stored_mapping
        && mapping.writer == writer
    {
        return Some((mapping.period, mapping.first_segment));
    }
    let (period, first_segment) = writer
        .strip_prefix(&format_writer_prefix(node_name))?
        .split_once('.')?;
    Some((
        u64::from_str_radix(period, 16).ok()?,
        first_segment.split(CLAIM_SEPARATOR).next()?.parse().ok()?,
    ))
}

/// Leaves a part at the head of each queue that can start a period of the stream with `status`.
pub(crate) fn discard_unusable_segments(spool: &mut Spool, status: Option<&StreamStatus>) {
    loop {
        let unusable = spool.list_heads().find_map(|head| {
            let reason = if head.info().part == 0 {
                DiscardReason::Incompatible(
                    definition::check_part(status?, head.info())
                        .err()?
                        .to_string(),
                )
            } else {
                DiscardReason::MissingPredecessor
            };
            Some((head.clone(), reason))
        });
        let Some((head, reason)) = unusable else {
            return;
        };
        spool.discard_segment(head.info(), &reason);
    }
}

/// Returns the segment at which a new period starts: the oldest that any track has. Returns `None`
/// while a track without parts may still send an older one.
pub(crate) fn plan_period(spool: &Spool, status: &StreamStatus, now_us: i64) -> Option<SegmentKey> {
    let first_arrival_us = spool
        .list_heads()
        .map(|part| part.info().received_at_us)
        .min()?;
    let timeout_us = definition::get_durations(status).nominal_us + TRACK_WAIT_MARGIN_US;
    let is_ready = status.definition.tracks.iter().all(|track| {
        let name = &track.definition.name;
        let last_arrival_us = spool
            .get_newest_part(name)
            .map_or(i64::MIN, |part| part.info().received_at_us);
        // A track whose input the spool keeps refusing must not hold the others for good.
        let waiting_since_us =
            last_arrival_us.clamp(first_arrival_us, first_arrival_us + 3 * timeout_us);
        spool.list_parts(name).next().is_some() || now_us - waiting_since_us >= timeout_us
    });
    spool.find_oldest_segment().filter(|_| is_ready)
}

/// Returns the time at which the encoder began segment `key`, by this gateway's clock. The part
/// that arrived with the least delay gives the best estimate.
pub(crate) fn estimate_start_time_us(spool: &Spool, key: SegmentKey) -> Option<i64> {
    let parts = spool.list_queues().flatten().map(|part| part.info());
    let offset_us = parts
        .filter(|part| part.period == key.0)
        .map(compute_arrival_offset_us)
        .min()?;
    let first_parts = spool
        .list_segment_parts(key)
        .filter(|part| part.info().part == 0);
    Some(first_parts.map(|part| part.info().start_us).max()? + offset_us)
}

/// The hash keeps truncated node names distinct.
fn format_writer_prefix(node_name: &str) -> String {
    format!(
        "{node_name:.16}.{:08x}.",
        compute_hash(node_name.as_bytes()) as u32
    )
}
