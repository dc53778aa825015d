//! Uploads the parts of one period: in order within a track, and all tracks concurrently. No I/O.
//!
//! The origins declare no gap in a gateway's period by themselves, because they cannot know what
//! its spool holds.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use livetier_publisher::{
    IngestError,
    api::{PartUpload, StreamStatus, has_recovery_between},
};
use livetier_synthetic::compute_hash;

use crate::{
    acquisition::{estimate_start_time_us, parse_open_claim_us},
    batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_PARTS, describe_upload},
    definition,
    discard::DiscardReason,
    forwarder::{ForwarderContext, POLL_INTERVAL_US, RECOVERY_SKEW_US, Request, RequestError},
    handover::{HandoverPause, get_pause_duration_us},
    health::FailureReason,
    pacing::{BatchSizer, Pacer},
    part::SegmentKey,
    segmenter::{MAX_DROPPED_FRAMES_US, PartInfo},
    spool::{Spool, SpooledPart, compute_arrival_offset_us},
    standby::OVERLAP_TOLERANCE_US,
};

/// A batch of this size is acknowledged about as fast as one part, so its duration is not limited.
const SMALL_BATCH_BYTES: usize = 256 << 10;
/// A backlog without a track stops before each segment for a poll and a request of a standby.
const MAX_BACKLOG_HOLD_US: i64 = 500_000;
/// The time for a standby's poll and for its upload of the rest of a segment.
const COMPLETION_MARGIN_US: i64 = 500_000;
const MIN_SILENCE_US: i64 = 6_000_000;
/// Beyond a part and this long between two acknowledgements, all tracks have stalled.
const MAX_COMMIT_JITTER_US: i64 = 1_000_000;
/// A part is given up once the origins have refused it this often, each time after a new status.
const MAX_REFUSALS: u32 = 5;
/// A part is given up once its file has been absent for this long.
const MISSING_FILE_TIMEOUT_US: i64 = 30_000_000;

pub(crate) struct PeriodForwarder {
    /// The latest status that the forwarder has fetched.
    status: StreamStatus,
    period: u64,
    first_segment: i64,
    /// The segment from which the period's media needs another discontinuity.
    end_segment: i64,
    /// One more than the highest segment of any upload, whether or not it was acknowledged.
    sent_segment_end: i64,
    date_us: Option<i64>,
    /// The period's dates minus this gateway's clock, if this process dated the period.
    pub date_offset_us: Option<i64>,
    /// The period's dates minus its media times, from its first acknowledgement on.
    media_offset_us: Option<i64>,
    /// The latest media time that the origins have acknowledged in any track.
    published_end_us: i64,
    /// The time from the arrival of `published_end_us` in the leading track to that acknowledgement.
    pub publish_delay_us: Option<i64>,
    tracks: BTreeMap<String, TrackProgress>,
    pacer: Pacer,
    acknowledged_at_us: i64,
    /// The latest status that showed parts which this gateway had not uploaded.
    completed_at_us: Option<i64>,
    pause: HandoverPause,
    /// A whole segment fits between the published media and `first_segment`.
    pub follows_hole: bool,
}

#[derive(Default)]
struct TrackProgress {
    /// The segment and part of the track's lowest free position on the origins.
    next_position: (i64, u32),
    /// The first `next_position`. An earlier process has published the positions before it.
    inherited_position: (i64, u32),
    /// Parts that follow `next_position` in its segment are lost.
    is_truncated: bool,
    request_started_at_us: Option<i64>,
    retry_at_us: Option<i64>,
    refusal_count: u32,
    file_missing_since_us: Option<i64>,
    batch_sizer: BatchSizer,
    /// A batch of this segment has failed, so each of its parts gets a reply of its own.
    unbatched_segment: Option<i64>,
    sent_init: Option<Bytes>,
    /// Media time that earlier parts could not declare because of the part target.
    excess_us: i64,
    /// For how long the other tracks have advanced since the part `newest_sequence` left the spool.
    silence_us: i64,
    newest_sequence: Option<u64>,
    /// No standby took over while the other tracks waited for this one. They wait again only after
    /// its next part is published.
    is_skipped: bool,
}

/// Returns for how long the other tracks must advance before a track without input is silent.
pub(crate) fn get_silence_limit_us(status: &StreamStatus) -> i64 {
    MIN_SILENCE_US.max(3 * definition::get_durations(status).target_us)
}

impl TrackProgress {
    fn is_inherited(&self, info: &PartInfo) -> bool {
        (info.segment, info.part) < self.inherited_position
    }

    /// The first segment that the track has not begun.
    fn get_next_segment(&self) -> i64 {
        self.next_position.0 + i64::from(self.next_position.1 > 0)
    }
}

impl PeriodForwarder {
    /// `first_key` is the segment that the writer of `status` names.
    pub fn new(status: &StreamStatus, first_key: SegmentKey, now_us: i64) -> Self {
        let min_hole_us = definition::get_durations(status).nominal_us - OVERLAP_TOLERANCE_US;
        let follows_hole = parse_open_claim_us(status)
            .is_some_and(|claim_us| status.end_date_us < Some(claim_us - min_hole_us));
        Self {
            status: status.clone(),
            period: first_key.0,
            first_segment: first_key.1,
            end_segment: i64::MAX,
            sent_segment_end: first_key.1,
            date_us: None,
            date_offset_us: None,
            media_offset_us: None,
            published_end_us: i64::MIN,
            publish_delay_us: None,
            tracks: BTreeMap::new(),
            pacer: Pacer::default(),
            acknowledged_at_us: now_us,
            completed_at_us: None,
            pause: HandoverPause::default(),
            follows_hole,
        }
    }

    /// Lets the first segment begin without a pause, unless an outage has just ended.
    pub fn skip_pause(&mut self, now_us: i64) {
        self.pause = HandoverPause::ended_at(now_us);
    }

    /// Must be called when another writer has the lease. Refuses the segments that this period has
    /// passed in a track without input, because the takeover has declared them gaps. A discontinuity
    /// that names no writer is no takeover, so nothing covers the segment that it has interrupted.
    pub fn close_skipped_segments(&self, spool: &mut Spool, status: &StreamStatus) {
        let next_segments = self.tracks.values().map(TrackProgress::get_next_segment);
        let end_segment = next_segments.fold(self.first_segment, i64::max);
        for (name, track) in &self.tracks {
            if status.writer.is_none()
                || (track.get_next_segment() < end_segment
                    && spool.list_parts(name).next().is_none())
            {
                spool.close_segments(Some(name), (self.period, end_segment), &DiscardReason::Late);
            }
        }
    }

    /// Dates the period, once the spool has a part of its first segment.
    pub fn assign_date(&mut self, spool: &Spool, context: ForwarderContext) {
        if self.date_us.is_none()
            && self.find_first_unused_segment() == self.first_segment
            && let Some(time_us) = estimate_start_time_us(spool, (self.period, self.first_segment))
        {
            let end_date_us = self.status.end_date_us.unwrap_or(i64::MIN);
            let date_us = end_date_us.max(time_us + context.date_offset_us);
            (self.date_us, self.date_offset_us) = (Some(date_us), Some(date_us - time_us));
        }
    }

    /// Whether a standby may have taken over while this period waits for it.
    pub fn allows_takeover(&self, context: ForwarderContext) -> bool {
        self.pause.allows_takeover(context)
    }

    /// Whether the next period must wait, because its discontinuity would end a segment that a
    /// standby may be about to complete. A standby that has done so gets the time to take over,
    /// since the spool may start with media that it has just published.
    pub fn awaits_completion(&self, spool: &Spool, context: ForwarderContext) -> bool {
        let end_position = (self.find_first_unused_segment(), 0);
        let is_open = |track: &TrackProgress| track.next_position < end_position;
        let waiting_since_us = (spool.list_heads())
            .map(|head| head.info().received_at_us)
            .fold(self.acknowledged_at_us, i64::max);
        let timeout_us = context.takeover_delay_us + COMPLETION_MARGIN_US;
        let pause_us = get_pause_duration_us(&self.status, context.takeover_delay_us);
        let is_completed =
            (self.completed_at_us).is_some_and(|time_us| context.now_us - time_us < pause_us);
        context.may_have_standby
            && (is_completed
                || (self.tracks.values().any(is_open)
                    && context.now_us - waiting_since_us < timeout_us))
    }

    /// Whether `status` has this period's epoch and tracks.
    pub fn is_same_stream(&self, status: &StreamStatus) -> bool {
        self.get_epoch() == status.original_epoch
            && self.tracks.len() == status.definition.tracks.len()
    }

    /// Whether this period is the current one in `status`.
    pub fn has_lease(&self, status: &StreamStatus) -> bool {
        let own = &self.status;
        (&own.original_epoch, &own.writer, own.writer_term)
            == (&status.original_epoch, &status.writer, status.writer_term)
    }

    /// Adopts the tracks and positions of `status`. They move back after a forced recovery.
    pub fn set_positions(&mut self, status: &StreamStatus, now_us: i64) {
        if (self.status.revision.zip(status.revision))
            .is_some_and(|(earlier, later)| has_recovery_between(earlier, later))
        {
            // The origins refuse every upload that was sent before the recovery.
            self.sent_segment_end = self.first_segment;
        }
        self.status.clone_from(status);
        self.tracks.retain(|name, _| {
            status
                .definition
                .tracks
                .iter()
                .any(|track| track.definition.name == *name)
        });
        for track in &status.definition.tracks {
            let next_position = (self.convert_to_segment(track.next_msn), track.next_part);
            let progress =
                self.tracks
                    .entry(track.definition.name.clone())
                    .or_insert(TrackProgress {
                        next_position,
                        inherited_position: next_position,
                        ..TrackProgress::default()
                    });
            // A failed request may have been committed.
            if next_position > progress.next_position
                && progress.retry_at_us < Some(self.acknowledged_at_us)
                && !track.in_gap
            {
                self.completed_at_us = Some(now_us);
            }
            progress.inherited_position = progress.inherited_position.min(next_position);
            (progress.next_position, progress.sent_init) = (next_position, None);
        }
    }

    pub fn stop_uploads(&mut self) {
        self.end_segment = i64::MIN;
    }

    /// Appends the requests that are due to `requests`. Returns `false` if the period can take none
    /// of the spooled parts, and has no request in flight.
    pub fn poll_requests(
        &mut self,
        spool: &mut Spool,
        context: ForwarderContext,
        recovered_at_us: i64,
        requests: &mut Vec<Request>,
    ) -> bool {
        let now_us = context.now_us;
        spool.discard_parts(&DiscardReason::AlreadyPublished, |part| {
            self.is_published(part)
        });
        loop {
            let unusable = spool
                .list_heads()
                .find_map(|head| Some((head.clone(), self.check_head(head).err()?)));
            let Some((head, reason)) = unusable else {
                break;
            };
            self.discard_segment(spool, head.info(), &reason);
        }
        self.end_version_1_period(spool);
        let held_segment = self.find_held_segment(spool, context, recovered_at_us);
        let mut can_continue = false;
        for name in Vec::from_iter(self.tracks.keys().cloned()) {
            let (gap_end, head) = (
                self.find_gap_end(spool, &name),
                spool.list_parts(&name).next().cloned(),
            );
            let track = &self.tracks[&name];
            let head = head.filter(|head| {
                self.contains_part(head.info()) && head.info().segment <= track.get_next_segment()
            });
            let has_request = track.request_started_at_us.is_some();
            can_continue |= has_request || gap_end.is_some() || head.is_some();
            if has_request || track.retry_at_us > Some(now_us) {
                continue;
            }
            let request = match (gap_end, head) {
                (Some(segment), _) => self.create_gap_request(spool, &name, segment),
                (None, Some(head))
                    if Some(head.info().segment) != held_segment
                        && self.is_due(spool, &head, now_us) =>
                {
                    Request::UploadParts(self.create_batch(spool, &head))
                }
                _ => continue,
            };
            self.get_track_mut(&name).request_started_at_us = Some(now_us);
            requests.push(request);
        }
        can_continue
    }

    /// `next_msn` is `None` if the request has failed.
    pub fn finish_gaps(&mut self, name: &str, next_msn: Option<u64>, now_us: i64) {
        let segment = next_msn.map(|msn| self.convert_to_segment(msn));
        let track = self.get_track_mut(name);
        track.request_started_at_us = None;
        match segment {
            Some(segment) => (track.next_position, track.is_truncated) = ((segment, 0), false),
            None => track.retry_at_us = Some(now_us + POLL_INTERVAL_US),
        }
    }

    pub fn finish_batch(
        &mut self,
        spool: &mut Spool,
        batch: &Batch,
        result: Result<(), RequestError>,
        now_us: i64,
    ) {
        let head = &batch.parts[0].0;
        let track = self.get_track_mut(&head.info().track);
        let started_at_us = track.request_started_at_us.take().unwrap_or(now_us);
        let Err(error) = result else {
            track.batch_sizer.record_upload(now_us - started_at_us);
            (track.refusal_count, track.file_missing_since_us) = (0, None);
            if spool.get_metadata().epoch.as_ref() == Some(&batch.epoch) {
                spool.bind_started_runs(started_at_us);
            }
            for (part, upload) in &batch.parts {
                self.handle_acknowledgement(spool, part, upload, now_us);
            }
            return;
        };
        track.retry_at_us = Some(now_us + POLL_INTERVAL_US);
        let reason = match error {
            RequestError::Origin(IngestError::Unavailable(_)) => return,
            _ if batch.parts.len() > 1 => {
                return track.unbatched_segment = Some(head.info().segment);
            }
            RequestError::Origin(
                error @ (IngestError::Conflict { .. }
                | IngestError::Rejected {
                    status: 400 | 413, ..
                }),
            ) => {
                track.refusal_count += 1;
                if track.refusal_count < MAX_REFUSALS {
                    return;
                }
                DiscardReason::Incompatible(error.to_string())
            }
            RequestError::Origin(_) | RequestError::NoDefinition => return,
            RequestError::Spool(error) => {
                let cause = format!("cannot read {}: {error}", head.path.display());
                let is_missing = error.kind() == io::ErrorKind::NotFound
                    && now_us - *track.file_missing_since_us.get_or_insert(now_us)
                        >= MISSING_FILE_TIMEOUT_US;
                if !is_missing && !crate::files::is_corruption(&error) {
                    return spool.add_failure(FailureReason::Storage.with_message(cause));
                }
                DiscardReason::Corrupt(cause)
            }
        };
        self.discard_segment(spool, head.info(), &reason);
    }

    fn convert_to_segment(&self, msn: u64) -> i64 {
        self.first_segment
            .saturating_add_unsigned(msn.saturating_sub(self.get_first_msn()))
    }

    fn convert_to_msn(&self, segment: i64) -> u64 {
        self.get_first_msn()
            .saturating_add(segment.abs_diff(self.first_segment))
    }

    fn get_epoch(&self) -> &str {
        &self.status.original_epoch
    }

    fn get_first_msn(&self) -> u64 {
        self.status.writer_first_msn.unwrap_or(0)
    }

    fn get_track_mut(&mut self, name: &str) -> &mut TrackProgress {
        self.tracks
            .get_mut(name)
            .expect("requests name only tracks of the definition")
    }

    fn contains_part(&self, info: &PartInfo) -> bool {
        info.period == self.period && info.segment < self.end_segment
    }

    /// A period begins only when the spool has no earlier part, so a loaded one is from an old disk.
    /// A new part at an inherited position is uploaded, so that the origins compare its bytes.
    fn is_published(&self, part: &SpooledPart) -> bool {
        let info = part.info();
        let is_passed = |track: &TrackProgress| {
            (info.segment, info.part) < track.next_position
                && (part.is_loaded || !track.is_inherited(info))
        };
        (info.period < self.period && part.is_loaded)
            || (info.period == self.period && self.tracks.get(&info.track).is_some_and(is_passed))
    }

    /// Checks that `head` can follow its track's published media. If the end of the segment before
    /// it is lost, ends the period there, so that a discontinuity declares the hole.
    fn check_head(&mut self, head: &SpooledPart) -> Result<(), DiscardReason> {
        let (info, track) = (head.info(), self.tracks.get(&head.info().track));
        if !self.contains_part(info)
            || track.is_some_and(|track| track.request_started_at_us.is_some())
        {
            return Ok(());
        }
        definition::check_part(&self.status, info)
            .map_err(|error| DiscardReason::Incompatible(error.to_string()))?;
        let track = &self.tracks[&info.track];
        if track.is_inherited(info) {
            let can_be_repetition = info.segment >= self.first_segment && track.refusal_count == 0;
            return can_be_repetition.then_some(()).ok_or(DiscardReason::Late);
        }
        if info.part > 0 {
            let is_next = (info.segment, info.part) == track.next_position;
            return is_next
                .then_some(())
                .ok_or(DiscardReason::MissingPredecessor);
        }
        let (open_segment, part_count) = track.next_position;
        let is_truncated = track.is_truncated || Some(part_count) < head.header.previous_part_count;
        if part_count > 0 && is_truncated && info.segment == open_segment + 1 {
            // Once another track has begun the segment, only a gap in its stead can declare the hole.
            if self.find_first_unused_segment() > info.segment {
                return Err(DiscardReason::MissingPredecessor);
            }
            self.end_segment = info.segment;
        }
        Ok(())
    }

    /// The origins pad silent tracks in a period that version 1 began, whatever the spool holds. So
    /// that period ends as soon as a track lacks a segment.
    fn end_version_1_period(&mut self, spool: &Spool) {
        if !spool.get_metadata().is_version_1_period(&self.status) {
            return;
        }
        let unused_segment = self.find_first_unused_segment();
        if self
            .status
            .definition
            .tracks
            .iter()
            .any(|track| track.in_gap)
            || spool.list_heads().map(|head| head.info()).any(|head| {
                head.period == self.period
                    && self
                        .tracks
                        .get(&head.track)
                        .is_some_and(|track| head.segment > track.get_next_segment())
            })
        {
            self.end_segment = self.end_segment.min(unused_segment);
        }
    }

    /// Returns the segment that no track may begin yet. A takeover pads each track up to the leading
    /// one, so a segment waits until all tracks can begin it, or until a standby has had its turn.
    fn find_held_segment(
        &mut self,
        spool: &Spool,
        context: ForwarderContext,
        recovered_at_us: i64,
    ) -> Option<i64> {
        let mut pause = std::mem::take(&mut self.pause);
        let key @ (_, segment) = (self.period, self.find_first_unused_segment());
        let arrived_at_us = spool
            .list_heads()
            .filter(|head| head.get_segment_key() == key && self.contains_part(head.info()))
            .map(|head| head.info().received_at_us)
            .min()
            .filter(|_| context.may_have_standby)?;
        let max_lag_us = get_silence_limit_us(&self.status);
        let is_awaited = |(name, track): &(&String, &mut TrackProgress)| {
            let head = spool.list_parts(name).next();
            let is_too_late = head.is_none()
                && spool
                    .get_newest_part(name)
                    .is_some_and(|part| part.info().received_at_us - arrived_at_us >= max_lag_us);
            let is_uploading = head.is_some() && track.request_started_at_us.is_some();
            (is_uploading || !track.is_skipped)
                && !is_too_late
                && head.is_none_or(|head| head.get_segment_key() != key)
        };
        let awaited_tracks = Vec::from_iter(self.tracks.iter_mut().filter(is_awaited));
        if awaited_tracks.is_empty() && !(self.follows_hole && segment == self.first_segment) {
            // A standby may have the skipped track from any later segment of a backlog on.
            let has_backlog = arrived_at_us < self.acknowledged_at_us;
            let hold_us =
                (definition::get_durations(&self.status).nominal_us / 4).min(MAX_BACKLOG_HOLD_US);
            let is_held = has_backlog
                && self.tracks.values().any(|track| track.is_skipped)
                && context.now_us - self.acknowledged_at_us < hold_us;
            return is_held.then_some(segment);
        }
        // A standby replaces a later claim at once, but lets a writer with parts recover first.
        let recovered_at_us =
            recovered_at_us + i64::from(segment > self.first_segment) * RECOVERY_SKEW_US;
        // A request in flight ends by itself, and its duration may be that of an outage.
        if awaited_tracks
            .iter()
            .any(|(_, track)| track.request_started_at_us.is_some())
            || !pause.poll_end(&self.status, recovered_at_us, context)
        {
            self.pause = pause;
            return Some(segment);
        }
        for (_, track) in awaited_tracks {
            track.is_skipped = true;
        }
        None
    }

    /// Returns the first segment for which no track has sent a part.
    fn find_first_unused_segment(&self) -> i64 {
        let next_segments = self.tracks.values().map(TrackProgress::get_next_segment);
        next_segments.fold(self.sent_segment_end, i64::max)
    }

    fn discard_segment(&mut self, spool: &mut Spool, head: &PartInfo, reason: &DiscardReason) {
        let Some(track) = self.tracks.get_mut(&head.track) else {
            return spool.discard_segment(head, reason);
        };
        (track.refusal_count, track.retry_at_us) = (0, None);
        if track.is_inherited(head) {
            // The origins have a part at this position, so the later ones can still follow it.
            return spool.discard_parts(reason, |part| part.info() == head);
        }
        track.is_truncated = true;
        spool.discard_segment(head, reason);
    }

    /// Returns the segment up to which the track `name` needs gaps, if it needs any. A gap copies
    /// its duration from another track, so that track must have completed the segment.
    fn find_gap_end(&mut self, spool: &Spool, name: &str) -> Option<i64> {
        let live_segment = self
            .tracks
            .values()
            .map(|track| track.next_position.0)
            .max()?
            .min(self.end_segment);
        let (period, silence_limit_us) = (self.period, get_silence_limit_us(&self.status));
        let (track, head) = (self.get_track_mut(name), spool.list_parts(name).next());
        // A refused part counts as input, so that a track that trails the others reaches its position.
        let newest_sequence = spool.get_newest_part(name).map(|part| part.header.sequence);
        if head.is_some() || track.newest_sequence != newest_sequence {
            (track.silence_us, track.newest_sequence) = (0, newest_sequence);
        }
        let end_segment = match head.map(|head| head.info()) {
            Some(head) if head.period == period => head.segment.min(live_segment),
            None if track.silence_us < silence_limit_us => return None,
            _ => live_segment,
        };
        (end_segment > track.get_next_segment()).then_some(end_segment)
    }

    fn create_gap_request(&self, spool: &mut Spool, track: &str, end_segment: i64) -> Request {
        if spool.list_parts(track).next().is_none() {
            spool.close_segments(
                Some(track),
                (self.period, end_segment),
                &DiscardReason::Late,
            );
        }
        Request::InsertGaps {
            epoch: self.get_epoch().into(),
            writer: self.status.writer.clone().unwrap_or_default(),
            track: track.into(),
            next_msn: self.convert_to_msn(end_segment),
        }
    }

    /// Loaded files may be corrupt. So no track begins a segment before the loaded parts of earlier
    /// ones are read, and a discontinuity can still precede it.
    fn is_due(&self, spool: &Spool, head: &SpooledPart, now_us: i64) -> bool {
        let is_earlier = |other: &Arc<SpooledPart>| {
            other.is_loaded && other.get_segment_key() < head.get_segment_key()
        };
        self.pacer.is_due(head.info(), now_us)
            && (head.info().part > 0 || !spool.list_heads().any(is_earlier))
    }

    /// Takes the queued parts that can share a commit with `head`. With one part for each commit,
    /// a track would fall behind for as long as a commit takes longer than a part lasts.
    fn create_batch(&mut self, spool: &Spool, head: &Arc<SpooledPart>) -> Batch {
        let first = head.info();
        self.sent_segment_end = self.sent_segment_end.max(first.segment + 1);
        let track = &self.tracks[&first.track];
        let max_count = if track.unbatched_segment == Some(first.segment) {
            1
        } else {
            MAX_BATCH_PARTS
        };
        let max_duration_us = track.batch_sizer.get_batch_duration_us();
        let (mut total_bytes, mut total_us, mut excess_us) = (0, 0, track.excess_us);
        let mut parts = Vec::new();
        for (part, number) in spool
            .list_parts(&first.track)
            .take(max_count)
            .zip(first.part..)
        {
            total_bytes += part.header.length;
            total_us += part.info().duration_us;
            let can_join = total_bytes <= MAX_BATCH_BYTES
                && (total_us <= max_duration_us || total_bytes <= SMALL_BATCH_BYTES)
                && (part.get_segment_key(), part.info().part) == (head.get_segment_key(), number);
            if !can_join && !parts.is_empty() {
                break;
            }
            let upload = self.describe_upload(spool, part.info(), excess_us);
            excess_us += part.info().duration_us - i64::from(upload.duration_us);
            parts.push((part.clone(), upload));
        }
        let init = first.init.clone().filter(|_| first.init != track.sent_init);
        Batch {
            epoch: self.get_epoch().into(),
            status_revision: self.status.revision,
            init,
            parts,
        }
    }

    fn describe_upload(&self, spool: &Spool, info: &PartInfo, excess_us: i64) -> PartUpload {
        let msn = self.convert_to_msn(info.segment);
        let starts_period = (info.segment, info.part) == (self.first_segment, 0);
        // A player that follows preload hints gets this part before any playlist has named the new
        // section, and Shaka then fails to decode it. So the part carries a copy of the section.
        let published_hash = spool
            .get_metadata()
            .tracks
            .get(&info.track)
            .and_then(|track| track.init_hash);
        let is_new = |init: &Bytes| {
            published_hash.map_or(starts_period && msn > 0, |hash| hash != compute_hash(init))
        };
        PartUpload {
            duration_us: (info.duration_us + excess_us)
                .clamp(1, self.status.definition.part_target_us()) as u32,
            date_us: self.date_us.filter(|_| starts_period),
            bytes: info.init.clone().filter(is_new).unwrap_or_default(),
            ..describe_upload(&self.status, info, msn)
        }
    }

    fn handle_acknowledgement(
        &mut self,
        spool: &mut Spool,
        part: &Arc<SpooledPart>,
        upload: &PartUpload,
        now_us: i64,
    ) {
        let (info, part_target_us) = (part.info(), self.status.definition.part_target_us());
        spool.acknowledge_part(part);
        // The parts that dated the period may have arrived with more delay than later ones.
        if let Some((date_us, clock_offset_us)) = self.date_us.zip(part.header.clock_offset_us) {
            let media_offset_us = *self.media_offset_us.get_or_insert(date_us - info.start_us);
            self.date_offset_us = Some(media_offset_us - clock_offset_us);
        }
        let end_us = info.start_us + info.duration_us;
        if end_us > self.published_end_us {
            self.published_end_us = end_us;
            self.publish_delay_us = spool.find_leading_part(self.period).map(|leading| {
                (now_us - end_us - compute_arrival_offset_us(leading.info())).max(0)
            });
        }
        self.pacer.record_acknowledgement(info, now_us);
        let interval_us =
            (now_us - self.acknowledged_at_us).min(part_target_us + MAX_COMMIT_JITTER_US);
        (self.acknowledged_at_us, self.pause) = (now_us, HandoverPause::default());
        self.tracks
            .values_mut()
            .for_each(|track| track.silence_us += interval_us);

        let track = self.get_track_mut(&info.track);
        let next_position = if info.last {
            (info.segment + 1, 0)
        } else {
            (info.segment, info.part + 1)
        };
        track.next_position = track.next_position.max(next_position);
        (track.silence_us, track.is_truncated, track.is_skipped) = (0, false, false);
        track.sent_init = info.init.clone().or(track.sent_init.take());
        track.excess_us += info.duration_us - i64::from(upload.duration_us);
        if track.excess_us > part_target_us.max(MAX_DROPPED_FRAMES_US) {
            // A discontinuity realigns the declared durations with the media.
            track.excess_us = 0;
            self.end_segment = self.end_segment.min(self.find_first_unused_segment());
            spool.add_failure(FailureReason::Incompatible.with_message(format!(
                "the fragments of track {:?} keep exceeding the stream's part target of {part_target_us} µs",
                info.track
            )));
        }
        if info.part == 0 && !info.independent {
            spool.add_failure(FailureReason::MissingKeyFrame.with_message(format!(
                "track {:?} has no key frame at the start of a segment; set its key frame interval (-g in ffmpeg) to {} ms",
                info.track,
                definition::get_durations(&self.status).nominal_us / 1000
            )));
        }
    }
}
