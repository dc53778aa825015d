//! Moves one track's fragments to its recording on the origins, one request at a time.
//!
//! Every reply has the same effect, whether or not its append was accepted: samples that the
//! recording holds leave the spool, and the next parts are cut from the first one that it lacks.

use std::{cmp::Ordering, ops::Range};

use bytes::Bytes;
use livetier_cmaf::Fragment;
use livetier_sequencer::sources::{Fingerprint, Numbering, TrackAppend, TrackStatus};

use livetier_timeline::{InitId, MAX_PART_BYTES};

use super::{
    cutter::{Cutter, Grid, Listing, Part, TARGET_MARGIN_US},
    description::Describer,
    signals::append_signals,
    spool::{FragmentId, FragmentInfo, Media, Spool, SpooledFragment},
    track::Track,
    types::{CallError, Context},
};
use crate::declarations::Declaration;

/// A status has the fingerprints of this many parts, so one reply can confirm a whole append.
const MAX_APPEND_PARTS: usize = 16;
/// A larger body is among the first that an origin refuses when it is short of memory.
const MAX_APPEND_BYTES: usize = 2 << 20;
/// This many fragments are read from disk before their upload.
const READ_AHEAD_FRAGMENTS: usize = 32;
const RETRY_INTERVAL_US: i64 = 50_000;
const INVALID_RETRY_INTERVAL_US: i64 = 1_000_000;
/// The longest wait for missing media that may still be on its way.
const MAX_HOLE_WAIT_US: i64 = 3_000_000;
/// A run whose timestamps count from 0 has its first sample before this time.
const MAX_FIRST_SAMPLE_US: i64 = 250_000;
/// The same append is rejected this often only if the recording has other samples at its times.
const MAX_REJECTIONS: u32 = 8;

#[derive(Default)]
pub(crate) struct Uploader {
    /// The latest reply, and the decode time from which it describes the recording.
    status: Option<(TrackStatus, i64)>,
    /// The `pending_from_us` of the request in progress.
    call_from_us: Option<i64>,
    /// In running time.
    retry_at_us: i64,
    /// Why the origins have rejected the latest append.
    pub rejection: Option<String>,
    /// The start and the `previous_end_us` of the latest append.
    attempt: Option<(i64, Option<i64>)>,
    /// How often the same append was sent and rejected before.
    rejection_count: u32,
    /// The head lies inside a stored part, whose bytes are needed to compare its samples.
    needs_part: bool,
    /// The start and the last sample of each part of the latest append.
    sent_parts: Vec<(i64, Fingerprint)>,
    /// The first fragment that arrived after those parts were cut. An overlap can have hidden that it was missing.
    unsent_id: FragmentId,
    describer: Describer,
    /// That after the latest append.
    listing: Listing,
    /// Present if the latest append lay before the recording's end.
    backfill: Option<Backfill>,
}

/// Consecutive appends before the end of a recording that has not grown meanwhile.
#[derive(Clone, Copy)]
struct Backfill {
    recording_end_us: i64,
    /// The reachable time of the first append.
    started_at_us: i64,
    /// The next segment after `recording_end_us` was overdue at the latest append.
    is_overdue: bool,
}

/// What an append depends on, apart from its track.
pub(crate) struct UploadContext<'a> {
    pub context: Context<'a>,
    pub track: &'a str,
    pub grid: Grid,
    pub declaration: Option<&'a Declaration>,
    /// The section of the newest media in the stream's track of the same name.
    pub published_section: Option<InitId>,
    pub is_selected: bool,
    /// A part may not start with a fragment that arrived later.
    pub max_arrival_us: i64,
    /// Whether an open request may still bring the samples of a hole before a fragment.
    pub may_fill_hole: &'a dyn Fn(Range<i64>, &FragmentInfo) -> bool,
}

/// Why the head of a track can never be stored in its recording.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mismatch {
    OtherSamples,
    /// The recording has passed its time, and no longer has the samples there.
    Expired,
    /// The same, but it has never had them.
    ExpiredHole,
    /// The timestamps went back between the two. The order is that of the head to the recording.
    OtherGeneration(Ordering),
}

/// What is known about a head whose decode times are all in the recording.
#[derive(PartialEq, Eq)]
enum Evidence {
    Verified,
    /// A later fragment of its request may verify it.
    Awaited,
    NeedsPart,
}

pub(crate) struct Upload {
    pub append: TrackAppend,
    pub bodies: Vec<Bytes>,
}

impl Uploader {
    pub fn is_calling(&self) -> bool {
        self.call_from_us.is_some()
    }

    /// Whether the head of `track` has yet to be compared with the recording.
    pub fn awaits_status(&self, track: &Track) -> bool {
        track.get_head().is_some() && self.status.is_none() && self.rejection.is_none()
    }

    /// Whether the recording may have samples of the fragment `info` from this uploader.
    pub fn has_sent(&self, info: &FragmentInfo) -> bool {
        (self.sent_parts.iter()).any(|(start_us, last)| {
            *start_us <= info.last_sample_us && info.start_us <= last.time_us
        })
    }

    /// Returns the recording's end if the track has only had earlier media for longer than a segment.
    /// Its timestamps have then probably gone back, although nothing shows that it is not late.
    pub fn find_passed_time_us(&self) -> Option<i64> {
        let backfill = self.backfill.filter(|backfill| backfill.is_overdue)?;
        Some(backfill.recording_end_us)
    }

    /// Whether the head `info` of `track`, for whose time the recording has other samples, has higher numbers than
    /// a later fragment there, or follows missing media. The gateway can then have missed a step back.
    pub fn may_follow_missed_step(&self, track: &Track, info: &FragmentInfo) -> bool {
        let Some((status, _)) = &self.status else {
            return false;
        };
        let Some(Numbering {
            last, is_unordered, ..
        }) = status.numbering
        else {
            return false;
        };
        let is_newer = !is_unordered
            && info.start_us <= last.start_us
            && last.segment_number.is_some() == info.segment_number.is_some()
            && (last.segment_number, last.sequence_number)
                < (info.segment_number, info.sequence_number);
        is_stored(status, info.start_us)
            && Some(last.shift_us) == info.shift_us
            && info.generation_change != Some(Ordering::Less)
            && (is_newer || track.follows_missing_media(info))
    }

    pub fn handle_reply(&mut self, result: Result<TrackStatus, CallError>, running_us: i64) {
        let from_us = self.call_from_us.take();
        let interval_us = match result {
            Ok(status) => {
                (self.status, self.rejection) = (Some(status).zip(from_us), None);
                return;
            }
            Err(CallError::Unavailable) => RETRY_INTERVAL_US,
            Err(CallError::Invalid(cause)) => {
                self.rejection = Some(cause);
                INVALID_RETRY_INTERVAL_US
            }
        };
        (self.rejection_count, self.retry_at_us) = (0, running_us + interval_us);
    }

    /// Removes the fragments whose samples the recording holds. Returns their number, or why the
    /// remaining head must leave the track.
    pub fn remove_stored_fragments(
        &mut self,
        track: &mut Track,
        spool: &mut Spool,
        running_us: i64,
    ) -> Result<usize, Mismatch> {
        let mut removed_count = 0;
        self.needs_part = false;
        while let Some(head) = track.get_head().and_then(|id| spool.find_fragment_mut(id))
            && let Some(status) = self.get_status(head)
        {
            check_generation(status, &head.info)?;
            let mut holes_us = status.expired_holes_us.iter();
            if holes_us.any(|hole_us| hole_us.contains(&head.info.last_sample_us)) {
                return Err(Mismatch::ExpiredHole);
            }
            if status.expired_until_us >= Some(head.info.end_us) && !self.is_attempted(head) {
                return Err(Mismatch::Expired);
            }
            if !skip_stored_samples(status, head)? {
                check_predecessor(status, head)?;
                if self.rejection_count >= MAX_REJECTIONS
                    && !self.is_calling()
                    && (self.attempt).is_some_and(|(start_us, _)| start_us == head.pending_from_us)
                {
                    self.rejection_count = 0;
                    return Err(Mismatch::OtherSamples);
                }
                break;
            }
            let evidence =
                match track.get_head() < Some(self.unsent_id) && self.has_appended(status, head) {
                    true => Evidence::Verified,
                    false => verify_head(status, track, spool, running_us)?,
                };
            if evidence != Evidence::Verified {
                self.needs_part = evidence == Evidence::NeedsPart;
                break;
            }
            track.remove_stored_head(spool);
            removed_count += 1;
        }
        Ok(removed_count)
    }

    /// Returns the next request, if one is due. It must get a reply.
    pub fn start_upload(
        &mut self,
        track: &Track,
        spool: &mut Spool,
        context: &UploadContext,
    ) -> Option<Upload> {
        let (head, running_us) = (track.get_head()?, context.context.running_us);
        if self.status.is_some() {
            read_ahead(track, spool, running_us);
        }
        if self.is_calling() || running_us < self.retry_at_us {
            return None;
        }
        let head = spool.get_fragment(head);
        // A stored head waits for `verify_head`.
        let is_in_range = head.pending_from_us >= head.info.end_us;
        if is_in_range && !self.needs_part {
            return None;
        }
        let from_us = head.pending_from_us.min(head.info.last_sample_us);
        let mut upload = Upload {
            append: TrackAppend {
                track: context.track.into(),
                pending_from_us: Some(from_us),
                include_part: is_in_range,
                ..TrackAppend::default()
            },
            bodies: Vec::new(),
        };
        if is_in_range {
            self.retry_at_us = running_us + RETRY_INTERVAL_US;
        } else if let Some(status) = self.get_status(head) {
            head.media.as_ref()?;
            if !is_stored(status, from_us) {
                self.add_parts(&mut upload, track, spool, context)?;
            }
        }
        self.call_from_us = Some(from_us);
        Some(upload)
    }

    /// Returns the latest status, if it describes the recording at the first pending sample of `head`.
    fn get_status(&self, head: &SpooledFragment) -> Option<&TrackStatus> {
        let (status, from_us) = self.status.as_ref()?;
        (*from_us <= head.pending_from_us).then_some(status)
    }

    /// Whether the latest append has started at or before `head`, which may then have been stored
    /// and deleted since.
    fn is_attempted(&self, head: &SpooledFragment) -> bool {
        (self.attempt).is_some_and(|(start_us, _)| start_us <= head.pending_from_us)
    }

    /// Whether the recording has a part that the latest append has cut from the end of `head`.
    fn has_appended(&self, status: &TrackStatus, head: &SpooledFragment) -> bool {
        self.sent_parts.iter().any(|(start_us, last)| {
            (*start_us..=last.time_us).contains(&head.info.last_sample_us)
                && status.fingerprints.contains(last)
        })
    }

    /// Adds the parts from the head on, which the recording lacks. Returns `None` if none is ready.
    fn add_parts(
        &mut self,
        upload: &mut Upload,
        track: &Track,
        spool: &mut Spool,
        context: &UploadContext,
    ) -> Option<()> {
        let (head, (status, _)) = (spool.get_fragment(track.get_head()?), self.status.as_ref()?);
        let start_us = head.pending_from_us;
        let index = (status.ranges).partition_point(|range| range.start <= start_us);
        let previous_end_us = status.ranges[..index].last().map(|range| range.end);
        let until_us = (status.ranges.get(index)).map_or(i64::MAX, |range| range.start);
        let follows_hole = match previous_end_us {
            Some(end_us) => !is_contiguous(end_us, head),
            None => start_us > MAX_FIRST_SAMPLE_US,
        };
        let hole_us = previous_end_us.unwrap_or(0)..start_us;
        // Later media has been stored already if the head only fills a part of a hole.
        if follows_hole && until_us == i64::MAX && !is_hole_final(hole_us, head, track, context) {
            return None;
        }
        let previous_sample =
            (head.info.previous_sample).filter(|_| follows_hole && start_us == head.info.start_us);
        let position = head.info.find_position();
        let parts = cut_parts(track, spool, (until_us, self.listing), context);
        let (append, (status, _)) = (&mut upload.append, self.status.as_ref()?);
        let mut byte_count = 0;
        for part in parts {
            let section = InitId::compute(&part.init.bytes);
            let is_first_use = !status.section_ids.contains(&section)
                && !append.sections.contains(&part.init.bytes);
            let needs_copy = needs_section_copy(&part, section, is_first_use, track, context);
            let (mut description, bytes) = part.encode(needs_copy);
            byte_count += bytes.len();
            if !append.parts.is_empty() && byte_count > MAX_APPEND_BYTES {
                break;
            }
            // The duration of a last sample can be an estimate, but the ends of stored parts must rise.
            let min_end_us = (append.parts.last().map(|part| part.end_us)).or(previous_end_us);
            description.end_us =
                (description.end_us.min(until_us)).max(min_end_us.map_or(0, |end_us| end_us + 1));
            description.follows_hole = follows_hole && append.parts.is_empty();
            if is_first_use {
                append.sections.push(part.init.bytes.clone());
            }
            self.describer.record_part(&part);
            self.listing = self.listing.add_part(&part, context.grid);
            append_signals(append, &part, section);
            append.parts.push(description);
            upload.bodies.push(bytes);
        }
        append.parts.first()?;
        (append.previous_end_us, append.previous_sample) = (previous_end_us, previous_sample);
        append.position = position;
        let recording_end_us = status.ranges.last().map(|range| range.end);
        self.backfill = (recording_end_us.filter(|_| until_us < i64::MAX))
            .map(|end_us| Backfill::record_append(self.backfill, end_us, &context.context));
        self.sent_parts =
            Vec::from_iter((append.parts.iter()).map(|part| (part.start_us, part.last_sample)));
        self.unsent_id = spool.next_id;
        let stored = Some(&status.description).filter(|_| !status.ranges.is_empty());
        (self.describer.fairplay_key_uri).clone_from(&context.context.settings.fairplay_key_uri);
        append.description =
            (self.describer).update_description(context.track, context.declaration, stored);
        let attempt = Some((start_us, previous_end_us));
        let is_repeated = std::mem::replace(&mut self.attempt, attempt) == attempt;
        self.rejection_count = if is_repeated {
            self.rejection_count + 1
        } else {
            0
        };
        Some(())
    }
}

impl Backfill {
    fn record_append(previous: Option<Self>, recording_end_us: i64, context: &Context) -> Self {
        let previous = previous.filter(|previous| previous.recording_end_us == recording_end_us);
        let started_at_us =
            previous.map_or(context.reachable_us, |previous| previous.started_at_us);
        Self {
            recording_end_us,
            started_at_us,
            is_overdue: context.reachable_us - started_at_us
                > context.get_target_duration_us() + TARGET_MARGIN_US,
        }
    }
}

/// Whether the wait for the samples of `hole_us`, which `head` follows, is over. It counts from the
/// later arrival at either end of the hole, and only while another gateway could deliver them.
fn is_hole_final(
    hole_us: Range<i64>,
    head: &SpooledFragment,
    track: &Track,
    upload_context: &UploadContext,
) -> bool {
    let (context, previous) = (&upload_context.context, track.find_predecessor(hole_us.end));
    let since_us = previous.map_or(0, |previous| previous.reachable_at_us);
    let waited_us = context.reachable_us - since_us.max(head.info.reachable_at_us);
    // A request that has overtaken another arrives before the missing media was due.
    let is_early = previous.is_some_and(|previous| {
        // The rest of the hole is a jump of the timestamps.
        let missing_us = previous.estimate_missing_us(&head.info, context.get_target_duration_us());
        context.now_us - previous.arrived_at_us
            < (hole_us.end - hole_us.start).min(missing_us.unwrap_or(i64::MAX))
    });
    waited_us >= context.settings.reorder_timeout_us
        && (waited_us >= MAX_HOLE_WAIT_US
            || !(is_early || (upload_context.may_fill_hole)(hole_us, &head.info)))
}

/// A player that follows preload hints gets the first part of a new section before any playlist has
/// named that section, and Shaka then fails to decode it. So each part at which the stream may change
/// to `section` starts with a copy of it.
fn needs_section_copy(
    part: &Part,
    section: InitId,
    is_first_use: bool,
    track: &Track,
    context: &UploadContext,
) -> bool {
    let first = &part.pieces[0];
    let may_start_segment = part.init.is_video() || first.starts_segment || !track.has_marks;
    (context.published_section).is_some_and(|published| published != section)
        && first.independent
        && (is_first_use || (may_start_segment && !context.is_selected))
        && part.count_bytes() + part.init.bytes.len() <= MAX_PART_BYTES as usize
}

/// Moves `pending_from_us` past the samples that `status` shows as stored, and returns whether that
/// is all of them. A fingerprint among them must match.
fn skip_stored_samples(status: &TrackStatus, head: &mut SpooledFragment) -> Result<bool, Mismatch> {
    let Some(media) = &head.media else {
        return Ok(false);
    };
    let pending_us = head.pending_from_us..=head.info.last_sample_us;
    let mut fingerprints = status.fingerprints.iter();
    if fingerprints.any(|stored| pending_us.contains(&stored.time_us) && !has_sample(media, stored))
    {
        return Err(Mismatch::OtherSamples);
    }
    // Later samples need another request for their fingerprints.
    let checked_until_us = get_fingerprint_limit_us(status);
    let mut indices = media.find_sample(head.pending_from_us)..media.fragment.samples.len();
    let pending_index = indices.find(|&index| {
        let time_us = media.get_time_us(index);
        time_us > checked_until_us || !is_stored(status, time_us)
    });
    head.pending_from_us = pending_index.map_or(head.info.end_us, |index| media.get_time_us(index));
    Ok(pending_index.is_none())
}

/// Fails if a step back separates the fragment `info` from the recording. One that fits neither of two
/// adjacent generations stays in the second that it is tried in.
fn check_generation(status: &TrackStatus, info: &FragmentInfo) -> Result<(), Mismatch> {
    let order = (status.numbering.zip(info.find_position()))
        .map_or(Ordering::Equal, |(numbering, position)| {
            numbering.compare_position(&position)
        });
    match order.is_eq() || info.generation_change == Some(order.reverse()) {
        true => Ok(()),
        false => Err(Mismatch::OtherGeneration(order)),
    }
}

/// Fails if `head` would continue a stored part that another encoder has produced.
fn check_predecessor(status: &TrackStatus, head: &SpooledFragment) -> Result<(), Mismatch> {
    let info = &head.info;
    let mut stored = status.previous_sample.iter().chain(&status.fingerprints);
    let previous = stored.rfind(|stored| stored.time_us < info.start_us);
    let is_adjacent = |range: &Range<i64>| {
        // A status lacks the fingerprints of some parts, but never that of the newest.
        let is_last_sample = Some(range) == status.ranges.last()
            || previous.map(|sample| sample.time_us) >= info.previous_sample.map(|own| own.time_us);
        range.end <= info.start_us
            && head.pending_from_us == info.start_us
            && is_contiguous(range.end, head)
            && is_last_sample
    };
    match previous.is_some_and(|&previous| info.has_other_predecessor(previous))
        && status.ranges.iter().any(is_adjacent)
    {
        true => Err(Mismatch::OtherSamples),
        false => Ok(()),
    }
}

/// Compares a head whose decode times are all in the recording with the samples there.
///
/// A status has only the last sample of each part. It verifies the fragment that contains it, and
/// those before that one in the same request. Any other head needs the part's bytes.
fn verify_head(
    status: &TrackStatus,
    track: &Track,
    spool: &mut Spool,
    running_us: i64,
) -> Result<Evidence, Mismatch> {
    let head = spool.get_fragment(track.get_head().expect("the caller has found it"));
    let (info, media) = (
        &head.info,
        head.media.as_ref().expect("the caller has read it"),
    );
    let mut fingerprints = status.previous_sample.iter().chain(&status.fingerprints);
    if fingerprints.any(|stored| has_sample(media, stored))
        || status.expired_until_us > Some(info.last_sample_us)
    {
        return Ok(Evidence::Verified);
    }
    let mut fingerprints = status.fingerprints.iter();
    let stored = fingerprints.find(|stored| stored.time_us >= info.last_sample_us);
    let stored = stored.ok_or(Mismatch::OtherSamples)?;
    if let Some(part) = (status.part.as_ref()).filter(|_| status.fingerprints[0] == *stored) {
        let fragments = Fragment::parse_all(part, &media.init).unwrap_or_default();
        let mut samples = fragments.iter().flat_map(|fragment| &fragment.samples);
        let last = &media.fragment.samples[media.fragment.samples.len() - 1];
        let is_equal = samples
            .any(|sample| (sample.decode_time, &sample.data) == (last.decode_time, &last.data));
        return (is_equal.then_some(Evidence::Verified)).ok_or(Mismatch::OtherSamples);
    }
    // A fragment inside the previous sample's declared duration can be missing between two adjoining parts.
    if info.previous_end_us > Some(info.last_sample_us) {
        return Ok(Evidence::NeedsPart);
    }
    let mut previous = head;
    for id in track.list_pending().skip(1) {
        let next = spool.get_fragment(id);
        if next.info.previous_end_us != Some(previous.info.end_us)
            || next
                .info
                .has_other_predecessor(previous.info.get_last_sample())
        {
            return Ok(Evidence::NeedsPart);
        }
        if next.info.last_sample_us >= stored.time_us {
            let Some(media) = &next.media else {
                spool.start_read(id, running_us);
                return Ok(Evidence::Awaited);
            };
            let is_equal = has_sample(media, stored);
            return (is_equal.then_some(Evidence::Verified)).ok_or(Mismatch::OtherSamples);
        }
        previous = next;
    }
    Ok(match previous.flush_at_us <= running_us {
        true => Evidence::NeedsPart,
        false => Evidence::Awaited,
    })
}

fn has_sample(media: &Media, stored: &Fingerprint) -> bool {
    let indices = media.find_sample(stored.time_us)..media.find_sample(stored.time_us + 1);
    (media.fragment.samples[indices].iter())
        .any(|sample| Fingerprint::compute(stored.time_us, &sample.data) == *stored)
}

/// Returns the decode time up to which `status` has the fingerprint of each part.
fn get_fingerprint_limit_us(status: &TrackStatus) -> i64 {
    (status.fingerprints.get(MAX_APPEND_PARTS - 1)).map_or(i64::MAX, |stored| stored.time_us)
}

/// Whether the recording has a sample for the decode time `time_us`. One that starts after the last
/// sample of a range follows that range, however long its last sample is declared to be.
fn is_stored(status: &TrackStatus, time_us: i64) -> bool {
    let mut ranges = status.ranges.iter();
    ranges
        .rfind(|range| range.start <= time_us)
        .is_some_and(|range| {
            let mut samples = status.previous_sample.iter().chain(&status.fingerprints);
            samples.any(|stored| (time_us..=range.end).contains(&stored.time_us))
                || (time_us > get_fingerprint_limit_us(status) && time_us < range.end)
        })
}

/// Whether no sample is missing between the decode time `end_us` and the pending ones of `fragment`.
fn is_contiguous(end_us: i64, fragment: &SpooledFragment) -> bool {
    let info = &fragment.info;
    // A shorter distance has no room for a sample.
    fragment.pending_from_us - end_us <= (info.end_us - info.last_sample_us).min(20_000) / 2
        || (fragment.pending_from_us == info.start_us && info.previous_end_us == Some(end_us))
}

/// Returns the complete parts from the track's head up to its next hole, or up to `until_us`.
fn cut_parts(
    track: &Track,
    spool: &mut Spool,
    (until_us, listing): (i64, Listing),
    context: &UploadContext,
) -> Vec<Part> {
    let (mut cutter, running_us) = (
        Cutter::new(context.grid, listing),
        context.context.running_us,
    );
    let mut previous: Option<FragmentId> = None;
    for id in track.list_pending() {
        let fragment = spool.get_fragment(id);
        let is_separate = previous.is_some_and(|id| {
            let previous = &spool.get_fragment(id).info;
            !is_contiguous(previous.end_us, fragment)
                || fragment
                    .info
                    .has_other_predecessor(previous.get_last_sample())
        });
        if fragment.pending_from_us >= until_us || is_separate {
            break;
        }
        let byte_count: usize = cutter.parts.iter().map(Part::count_bytes).sum();
        if cutter.parts.len() >= MAX_APPEND_PARTS
            || byte_count >= MAX_APPEND_BYTES
            || (fragment.info.arrived_at_us > context.max_arrival_us
                && (previous.is_none() || !cutter.parts.is_empty()))
        {
            return cutter.parts;
        }
        let Some(media) = &fragment.media else {
            spool.start_read(id, running_us);
            return cutter.parts;
        };
        let times_us = fragment.pending_from_us..until_us;
        cutter.push_fragment(&fragment.info, media, times_us, MAX_APPEND_PARTS);
        previous = Some(id);
    }
    if until_us < i64::MAX
        || previous.is_some_and(|id| spool.get_fragment(id).flush_at_us <= running_us)
    {
        cutter.finish_part();
    }
    cutter.parts
}

fn read_ahead(track: &Track, spool: &mut Spool, running_us: i64) {
    let mut byte_count = 0;
    for id in track.list_pending().take(READ_AHEAD_FRAGMENTS) {
        if byte_count >= 2 * MAX_APPEND_BYTES {
            return;
        }
        byte_count += spool.get_fragment(id).info.length;
        spool.start_read(id, running_us);
    }
}
