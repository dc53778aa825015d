//! Maps the next period of spooled media onto the stream's timeline. No I/O.
//!
//! A period starts with a discontinuity request that names a new writer. The origins then refuse
//! every other writer, so all tracks of a segment come from one encoder. The name holds the period's
//! first segment. So the stream's status alone shows which spooled parts are published, even to a
//! gateway with an old disk.

use livetier_publisher::api::StreamStatus;
use livetier_synthetic::compute_hash;

use crate::{
    definition,
    discard::DiscardReason,
    forwarder::ForwarderContext,
    part::SegmentKey,
    spool::{Spool, compute_arrival_offset_us},
    standby::IDLE_RESOLUTION_US,
};

/// A period waits for a track without parts for one segment and this long.
const TRACK_WAIT_MARGIN_US: i64 = 1_000_000;

/// Returns the name under which the gateway `node_name` publishes from `first_segment` on.
pub(crate) fn format_writer(node_name: &str, (period, first_segment): SegmentKey) -> String {
    format!(
        "{}{period:x}.{first_segment}",
        format_writer_prefix(node_name)
    )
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
        first_segment.parse().ok()?,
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

/// Whether a period at `key` must still wait, because it follows a hole inside a backlog. A standby
/// may have that time, and takes over only if the stream pauses, as it would have without the backlog.
pub(crate) fn must_wait_for_standby(
    spool: &Spool,
    status: &StreamStatus,
    key: SegmentKey,
    context: ForwarderContext,
) -> bool {
    let Some((start_time_us, end_date_us)) =
        estimate_start_time_us(spool, key).zip(status.end_date_us)
    else {
        return false;
    };
    let (idle_us, target_us) = (
        status.idle_ms as i64 * 1000,
        definition::get_durations(status).target_us,
    );
    let committed_at_us = context.now_us - idle_us - IDLE_RESOLUTION_US;
    let is_backlog = spool
        .list_heads()
        .any(|part| part.info().received_at_us < committed_at_us);
    let hole_us = start_time_us + context.date_offset_us - end_date_us;
    let takeover_us = target_us + context.takeover_delay_us + IDLE_RESOLUTION_US;
    context.has_other_gateways
        && is_backlog
        && hole_us > target_us
        && idle_us < takeover_us.min(hole_us)
}

/// The hash keeps truncated node names distinct.
fn format_writer_prefix(node_name: &str) -> String {
    format!(
        "{node_name:.16}.{:08x}.",
        compute_hash(node_name.as_bytes()) as u32
    )
}
