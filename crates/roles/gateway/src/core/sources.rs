//! The encoder runs that have sent media to a stream, and their spooled fragments.

use std::{cmp::Ordering, collections::BTreeMap, ops::Range};

use livetier_cmaf::MAX_FRAGMENT_BYTES;
use livetier_sequencer::sources::{SourceState, format_derived_prefix};

use super::{
    clock::TimeShift,
    cutter::{Grid, MIN_FRAGMENT_US, TARGET_MARGIN_US},
    disk::compute_hash,
    named_runs::NamedRuns,
    spool::{FragmentId, FragmentInfo, Media, Spool, SpooledFragment, WRITE_DELAY_US},
    track::{Relation, Track},
    types::{CallId, Context},
    upload::{Mismatch, Uploader},
};
use crate::failure::{Failure, FailureReason};

const MAX_SOURCES: usize = 1024;
/// Of the sources without spooled fragments, this many are remembered.
const MAX_IDLE_SOURCES: usize = 32;
/// An incomplete part is sent once the next fragment is overdue by this much.
const FLUSH_DELAY_US: i64 = 700_000;

#[derive(Default)]
pub(crate) struct Sources {
    pub spool: Spool,
    pub sources: BTreeMap<String, Source>,
    /// Fragments that have left the spool without reaching the origins.
    pub losses: Vec<(FragmentId, Failure)>,
    /// Faults of accepted media.
    pub warnings: Vec<Failure>,
    /// The source and the track of each fragment that has proved to be another encoder's.
    pub conflicts: Vec<(String, String)>,
    /// Why the origins have rejected the latest heartbeat, and the source that it named.
    pub rejection: Option<(Option<String>, String)>,
}

#[derive(Default)]
pub(crate) struct Source {
    pub started_at_us: i64,
    /// The running time of the latest fragment.
    pub received_at_us: Option<i64>,
    pub tracks: BTreeMap<String, (Track, Uploader)>,
    /// The following fields are from the reply to this call, which is the latest that has one.
    pub status_call: Option<CallId>,
    pub state: SourceState,
    pub deleted_at_us: Option<i64>,
    /// Any reply so far had [`SourceState::Selected`].
    pub was_selected: bool,
    pub boundary_us: Option<i64>,
    /// Why the stream cannot take a track.
    pub refusals: BTreeMap<String, String>,
    /// The decode times of each track's latest gaps in the stream.
    pub gaps_us: BTreeMap<String, Range<i64>>,
}

impl Source {
    /// Whether a recovery has brought back a stream that had ended before this source was published.
    /// The origins record the source, and publish it once that stream is deleted or has expired.
    pub fn follows_restored_stream(&self) -> bool {
        self.was_selected && self.state == SourceState::Ended && self.deleted_at_us.is_none()
    }
}

impl Sources {
    /// Assigns the fragments of a loaded spool to their sources.
    pub fn new(mut spool: Spool, gateway: &str, shifts: &[TimeShift]) -> Self {
        for info in spool.list_infos_mut().filter(|info| !info.is_corrected) {
            if let Some(shift) = shifts.iter().find(|shift| shift.covers(info.arrived_at_us)) {
                shift.apply_to_arrival(&mut info.arrived_at_us);
            }
        }
        let ids = Vec::from_iter(spool.list_fragments().map(|(id, _)| *id));
        let mut sources = Self {
            spool,
            ..Self::default()
        };
        for id in ids {
            sources.attach_fragment(id, gateway);
        }
        sources
    }

    pub fn find_track(&self, source: &str, track: &str) -> Option<&Track> {
        Some(&self.sources.get(source)?.tracks.get(track)?.0)
    }

    /// Spools a fragment from an encoder, unless it repeats a known one. Returns the identifier of
    /// either. A new fragment is refused if it `may_follow_other_encoder`.
    pub fn accept_fragment(
        &mut self,
        mut info: FragmentInfo,
        media: Media,
        may_follow_other_encoder: bool,
        context: &Context,
    ) -> Result<FragmentId, Failure> {
        self.check_capacity(&info)?;
        let source = get_source(&mut self.sources, &info);
        if source.state == SourceState::Deleted {
            return Err(describe_deletion());
        }
        source.received_at_us = Some(context.running_us);
        let (track, _) = source.tracks.entry(info.track.clone()).or_default();
        track.received_at_us = Some(context.running_us);
        match track.classify_fragment(&info) {
            Relation::Repeats(id) => return Ok(id),
            Relation::Conflicts => {
                track.record_conflict(&info);
                if !track.precedes_history(&info) {
                    (self.conflicts).push((info.source.clone(), info.track.clone()));
                }
                return Err(describe_conflict(&info));
            }
            Relation::New if may_follow_other_encoder => {
                return Err(FailureReason::RunReused.with_message(format!(
                    "run {:?} has had a second section or media of two encoders in track {:?}, and this request begins between key frames, at decode time {} µs; give each start of an encoder a new run name",
                    info.source, info.track, info.start_us
                )));
            }
            Relation::New => {}
        }
        if self.spool.count_bytes() >= context.settings.spool_limit_bytes {
            return Err(FailureReason::Storage.with_message(format!(
                "the stream's share of gateway.spool_limit_mib is full at {} bytes",
                self.spool.count_bytes()
            )));
        }
        track.sample_duration = media.fragment.samples.last().map(|sample| sample.duration);
        let interval_us = track.measure_key_frame_interval(&media);
        if context.limits.is_some()
            && media.init.is_video()
            && interval_us >= context.get_target_duration_us() + TARGET_MARGIN_US
        {
            self.warnings.push(FailureReason::MissingKeyFrame.with_message(format!(
                "track {:?} has no key frame for {} ms, which exceeds the stream's target duration; shorten the key frame interval",
                info.track, interval_us / 1000
            )));
        }
        info.has_marks |= track.has_marks;
        info.key_frame_interval_us = track.key_frame_interval_us;
        info.previous_end_us = (info.previous_end_us).or(track.find_numbered_predecessor(&info));
        let duration_us = info.end_us - info.start_us;
        let grid = Grid {
            limits: context.limits,
            boundary_us: None,
        };
        // A short fragment is uploaded only with the next ones.
        let join_us = match duration_us < MIN_FRAGMENT_US {
            true => grid.get_join_limit_us(),
            false => 0,
        };
        let mut fragment = SpooledFragment::new(info, Some(media));
        fragment.flush_at_us = context.running_us + duration_us + FLUSH_DELAY_US;
        let write_at_us = context.running_us + join_us + WRITE_DELAY_US;
        let id = self.spool.insert_fragment(fragment, write_at_us);
        track.insert_fragment(id, &self.spool.get_fragment(id).info);
        Ok(id)
    }

    /// Returns why the origins do not publish the track, by their latest reply.
    pub fn check_track(&self, source: &str, track: &str) -> Result<(), Failure> {
        let rejection = (self.rejection.as_ref())
            .filter(|(named, _)| named.as_ref().is_none_or(|named| named == source));
        let Some(source) = self.sources.get(source) else {
            return Ok(());
        };
        let uploader = source.tracks.get(track).map(|(_, uploader)| uploader);
        let refusal = (source.refusals.get(track))
            .or(rejection.map(|(_, cause)| cause))
            .or(uploader.and_then(|uploader| uploader.rejection.as_ref()));
        match (source.state, refusal) {
            (SourceState::Deleted, _) => Err(describe_deletion()),
            (SourceState::Ended, _) if !source.follows_restored_stream() => Err(FailureReason::StreamEnded.with_message(
                "the stream has ended, so the media is only recorded; delete the stream and restart the encoder, or use another name",
            )),
            (_, Some(refusal)) => Err(FailureReason::Incompatible.with_message(refusal)),
            _ => Ok(()),
        }
    }

    /// Fails if the stream has a gap in the place of the track's sample at `time_us`.
    pub fn check_gap(&self, source: &str, track: &str, time_us: i64) -> Result<(), Failure> {
        match (self.sources.get(source)).and_then(|source| source.gaps_us.get(track)) {
            Some(gap_us) if gap_us.contains(&time_us) => {
                Err(FailureReason::TimePassed.with_message(format!(
                    "the stream has continued without track {track:?} from decode time {} to {} µs, so its media for that time is only recorded; send all tracks together",
                    gap_us.start, gap_us.end
                )))
            }
            _ => Ok(()),
        }
    }

    /// Fails if the track's media up to `end_us` is among that which stays behind its recording's end.
    pub fn check_progress(&self, source: &str, track: &str, end_us: i64) -> Result<(), Failure> {
        let entry = (self.sources.get(source)).and_then(|source| source.tracks.get(track));
        match entry.and_then(|(_, uploader)| uploader.find_passed_time_us()) {
            Some(passed_us) if end_us < passed_us => {
                Err(FailureReason::TimePassed.with_message(format!(
                    "track {track:?} of run {source:?} had reached decode time {passed_us} µs, and has since sent only earlier media, which is recorded as late; if its timestamps went back, restart the encoder with a new run name"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Removes the fragments that the origins hold, and those that they can never store in their
    /// source. Returns the number of the former.
    pub fn remove_stored_fragments(&mut self, runs: &mut NamedRuns, context: &Context) -> usize {
        let (mut stored_count, mut mismatches) = (0, Vec::new());
        let mut misplaced = None;
        for source in self.sources.values_mut() {
            for (track, uploader) in source.tracks.values_mut() {
                match uploader.remove_stored_fragments(track, &mut self.spool, context.running_us) {
                    Ok(count) => stored_count += count,
                    Err(Mismatch::OtherGeneration(order)) => {
                        misplaced = track.get_head().map(|id| (id, order));
                    }
                    Err(Mismatch::OtherSamples)
                        if let Some(id) = track.get_head()
                            && let info = &self.spool.get_fragment(id).info
                            && uploader.may_follow_missed_step(track, info)
                            && runs.has_one_encoder(&info.source) =>
                    {
                        misplaced = Some((id, Ordering::Greater));
                    }
                    Err(mismatch) => {
                        let ids = detach_mismatch(track, &self.spool, mismatch);
                        mismatches.push((ids, mismatch, source.deleted_at_us));
                    }
                }
            }
        }
        for (ids, mismatch, deleted_at_us) in mismatches {
            for id in ids {
                self.resolve_mismatch(id, mismatch, deleted_at_us, context);
            }
        }
        if let Some((id, order)) = misplaced {
            self.correct_generation(id, order, runs, &context.settings.gateway);
            stored_count += self.remove_stored_fragments(runs, context);
        }
        stored_count
    }

    /// Moves the fragment `head` to the adjacent generation of its run, in the direction `order`. The
    /// fragments that the gateway has counted from it follow, unless the origins may have them already.
    fn correct_generation(
        &mut self,
        head: FragmentId,
        order: Ordering,
        runs: &mut NamedRuns,
        gateway: &str,
    ) {
        let info = &self.spool.get_fragment(head).info;
        let mut changes = runs.correct_generation(&info.source, &info.track, order);
        // The gateway no longer knows the run, or the source is a fork.
        (changes.entry(info.source.clone()))
            .or_insert_with(|| derive_source_id(&info.source, gateway));
        let mut moved_ids = Vec::new();
        for (old, new) in changes {
            let tracks = self.sources.get_mut(&old).map(|source| &mut source.tracks);
            for (track, uploader) in tracks.into_iter().flat_map(BTreeMap::values_mut) {
                for id in Vec::from_iter(track.list_pending()) {
                    let fragment = self.spool.find_fragment_mut(id);
                    let info = &mut fragment.expect("a pending fragment is spooled").info;
                    if id == head || !uploader.has_sent(info) {
                        track.forget_fragment(id, info);
                        info.source.clone_from(&new);
                        info.generation_change =
                            (id == head).then_some(order).or(info.generation_change);
                        moved_ids.push(id);
                    }
                }
            }
        }
        moved_ids.sort_unstable();
        (moved_ids.into_iter()).for_each(|id| self.attach_fragment(id, gateway));
    }

    /// Removes a fragment that cannot be read.
    pub fn discard_fragment(&mut self, id: FragmentId, failure: Failure) {
        if let Some(SpooledFragment { info, .. }) = self.spool.remove_fragment(id) {
            let source = self.sources.get_mut(&info.source);
            if let Some((track, _)) = source.and_then(|source| source.tracks.get_mut(&info.track)) {
                track.forget_fragment(id, &info);
            }
            self.losses.push((id, failure));
        }
    }

    /// Forgets the least recently used source that has no work, if there are too many.
    pub fn remove_idle_source(&mut self) {
        let idle = self.sources.iter().filter(|(_, source)| {
            let mut tracks = source.tracks.values();
            tracks.all(|(track, uploader)| track.get_head().is_none() && !uploader.is_calling())
        });
        if idle.clone().count() > MAX_IDLE_SOURCES
            && let Some((id, _)) = idle.min_by_key(|(_, source)| source.received_at_us)
        {
            self.sources.remove(&id.clone());
        }
    }

    pub fn shift_times(&mut self, shift: TimeShift) {
        for source in self.sources.values_mut() {
            shift.apply_to(&mut source.started_at_us);
            (source.tracks.values_mut()).for_each(|(track, _)| track.shift_times(shift));
        }
        for info in self.spool.list_infos_mut() {
            shift.apply_to(&mut info.started_at_us);
            shift.apply_to_arrival(&mut info.arrived_at_us);
            info.is_corrected = true;
        }
    }

    /// Replaces the start `old_us` of any source and its fragments by `new_us`.
    pub fn replace_start(&mut self, old_us: i64, new_us: i64) {
        let sources = self
            .sources
            .values_mut()
            .map(|source| &mut source.started_at_us);
        let fragments = self
            .spool
            .list_infos_mut()
            .map(|info| &mut info.started_at_us);
        for time_us in sources
            .chain(fragments)
            .filter(|time_us| **time_us == old_us)
        {
            *time_us = new_us;
        }
    }

    fn check_capacity(&self, info: &FragmentInfo) -> Result<(), Failure> {
        let (max_tracks, max_bytes) = (livetier_timeline::MAX_TRACKS, MAX_FRAGMENT_BYTES);
        if info.length > max_bytes {
            return Err(FailureReason::TooLarge.with_message(format!(
                "a rewritten fragment has {} bytes, but the limit is {max_bytes}",
                info.length
            )));
        }
        match self.sources.get(&info.source) {
            None if self.sources.len() >= MAX_SOURCES => Err(FailureReason::Overloaded
                .with_message(format!("the spool has media of {MAX_SOURCES} runs"))),
            Some(Source { tracks, .. })
                if tracks.len() >= max_tracks && !tracks.contains_key(&info.track) =>
            {
                Err(FailureReason::InvalidInput
                    .with_message(format!("a run can have at most {max_tracks} tracks")))
            }
            _ => Ok(()),
        }
    }

    /// Moves a confirmed fragment that its source cannot store to a source of its own, and discards
    /// any other.
    fn resolve_mismatch(
        &mut self,
        id: FragmentId,
        mismatch: Mismatch,
        deleted_at_us: Option<i64>,
        context: &Context,
    ) {
        let Some(fragment) = self.spool.find_fragment_mut(id) else {
            return;
        };
        let (info, settings) = (&mut fragment.info, context.settings);
        let entry =
            (self.sources.get(&info.source)).and_then(|source| source.tracks.get(&info.track));
        if mismatch == Mismatch::OtherSamples
            && !entry.is_some_and(|(track, _)| track.precedes_history(info))
        {
            (self.conflicts).push((info.source.clone(), info.track.clone()));
        }
        let window_us = i64::from(settings.source.window_s) * 1_000_000;
        let is_deleted = deleted_at_us.is_some();
        let is_obsolete = match mismatch {
            Mismatch::OtherSamples => false,
            Mismatch::Expired if is_deleted => Some(info.arrived_at_us) <= deleted_at_us,
            _ => context.now_us - info.arrived_at_us > window_us,
        };
        if fragment.is_confirmed && !is_obsolete {
            info.source = derive_source_id(&info.source, &settings.gateway);
            // Another gateway may have seen the run before the deletion.
            info.started_at_us =
                deleted_at_us.map_or(info.started_at_us, |at_us| at_us.min(info.started_at_us));
            fragment.pending_from_us = info.start_us;
            return self.attach_fragment(id, &settings.gateway);
        }
        let failure = match is_deleted {
            true => describe_deletion(),
            false => describe_conflict(info),
        };
        self.spool.remove_fragment(id);
        self.losses.push((id, failure));
    }

    /// Adds a spooled fragment to its track, or to a fork of its source if it conflicts there.
    pub fn attach_fragment(&mut self, id: FragmentId, gateway: &str) {
        while let Some(SpooledFragment { info, .. }) = self.spool.find_fragment_mut(id) {
            let tracks = &mut get_source(&mut self.sources, info).tracks;
            let (track, _) = tracks.entry(info.track.clone()).or_default();
            match track.classify_fragment(info) {
                Relation::New => return track.insert_fragment(id, info),
                Relation::Repeats(_) => drop(self.spool.remove_fragment(id)),
                Relation::Conflicts => info.source = derive_source_id(&info.source, gateway),
            }
        }
    }
}

fn get_source<'a>(
    sources: &'a mut BTreeMap<String, Source>,
    info: &FragmentInfo,
) -> &'a mut Source {
    let source = sources.entry(info.source.clone()).or_default();
    // A file that was written before the clock's correction has a lower bound of the same time.
    source.started_at_us = source.started_at_us.max(info.started_at_us);
    source
}

/// Removes the head from `track`, with the fragments that come from the same encoder. Returns them.
fn detach_mismatch(track: &mut Track, spool: &Spool, mismatch: Mismatch) -> Vec<FragmentId> {
    let mut ids: Vec<FragmentId> = Vec::new();
    for id in track.list_pending() {
        let continues_previous = ids.last().is_none_or(|&previous| {
            let [earlier, later] = [previous, id].map(|id| &spool.get_fragment(id).info);
            mismatch == Mismatch::OtherSamples
                && previous < id
                && earlier.end_us == later.start_us
                && !later.has_other_predecessor(earlier.get_last_sample())
        });
        if !continues_previous {
            break;
        }
        ids.push(id);
    }
    for &id in &ids {
        let info = &spool.get_fragment(id).info;
        track.forget_fragment(id, info);
        if mismatch == Mismatch::OtherSamples {
            track.record_conflict(info);
        }
    }
    ids
}

/// Returns the identifier of a source that branches off `source`. It is the same after a restart, so
/// that a fragment is never stored in two of them.
pub(crate) fn derive_source_id(source: &str, suffix: &str) -> String {
    let hash = compute_hash([source.as_bytes(), b"/", suffix.as_bytes()]);
    format!("{}{hash:016x}", format_derived_prefix(source))
}

fn describe_deletion() -> Failure {
    FailureReason::StreamDeleted.with_message(
        "the stream was deleted after this encoder run began, or may have begun; restart the encoder as a new run",
    )
}

fn describe_conflict(info: &FragmentInfo) -> Failure {
    FailureReason::RunReused.with_message(format!(
        "run {:?} has had other media for track {:?} at or before decode time {} µs; give each start of an encoder a new run name",
        info.source, info.track, info.start_us
    ))
}
