//! The parts of one stream that the origins have not acknowledged yet.
//!
//! The spool takes a part only if its position is still open. The forwarder closes a position here
//! before it asks the origins to pass it, and never passes a queued part. So a part that was
//! confirmed to the encoder keeps its position in the stream.

mod binding;

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use livetier_publisher::api::StreamStatus;
use livetier_synthetic::compute_hash;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

#[cfg(test)]
pub(crate) use self::binding::StatusRequest;
pub(crate) use crate::part::SpooledPart;
use crate::{
    completion::compute_checksums,
    discard::DiscardReason,
    files,
    health::{Failure, FailureReason},
    metadata::{LowerBound, SpoolMetadata, TrackMetadata},
    part::{PartHeader, Payload, SegmentKey},
    retention::RetainedParts,
    segmenter::PartInfo,
};

/// Two clocks may drift apart by the elapsed time divided by this.
pub(crate) const CLOCK_DRIFT_DIVISOR: i64 = 1000;
/// Beyond this many tracks, those without parts are forgotten, least recently used first.
const MAX_RETAINED_TRACKS: usize = 128;

/// One queue per track.
pub(crate) struct Spool {
    directory: PathBuf,
    /// No queue is empty.
    queues: BTreeMap<String, VecDeque<Arc<SpooledPart>>>,
    /// The part that each track offered last, whether or not it was queued.
    newest_parts: BTreeMap<String, Arc<SpooledPart>>,
    pub retained: RetainedParts,
    next_sequence: u64,
    metrics: SpoolMetrics,
    own_bytes: i64,
    metadata: SpoolMetadata,
    is_metadata_changed: bool,
    epoch_change_count: u64,
    /// The numbers of the latest status request that was sent, and of the latest that was applied.
    sent_request_number: u64,
    applied_request_number: u64,
    report: SpoolReport,
}

/// Shared by all streams.
#[derive(Clone, Default)]
pub(crate) struct SpoolMetrics {
    pub used_bytes: Gauge,
    pub retained_bytes: Gauge,
    pub acknowledged_parts: Counter,
    pub discarded_parts: Counter,
}

/// What has happened to queued parts since the previous report.
#[derive(Default)]
pub(crate) struct SpoolReport {
    pub failures: Vec<Failure>,
    /// A part was acknowledged, or its media was found on the origins.
    pub has_progress: bool,
}

impl Spool {
    /// Loads the parts and the metadata in `directory`.
    pub fn open(directory: &Path, metrics: SpoolMetrics) -> anyhow::Result<Self> {
        let mut spool = Self {
            directory: directory.into(),
            queues: BTreeMap::new(),
            newest_parts: BTreeMap::new(),
            retained: RetainedParts::new(metrics.retained_bytes.clone()),
            next_sequence: 0,
            metrics,
            own_bytes: 0,
            metadata: SpoolMetadata::load(directory)?,
            is_metadata_changed: false,
            epoch_change_count: 0,
            sent_request_number: 0,
            applied_request_number: 0,
            report: SpoolReport::default(),
        };
        files::load_files(directory, "tmp", |path| std::fs::remove_file(path))?;
        let corrupt_count = Cell::new(0);
        let read_header = |path: &_| {
            files::read_value::<PartHeader>(path)
                .inspect_err(|_| corrupt_count.set(corrupt_count.get() + 1))
        };
        for (path, header) in files::load_files(directory, "part", read_header)? {
            spool.restore_binding(&header);
            let previous = spool.get_newest_part(&header.info.track);
            let part = SpooledPart::new(header, path, Payload::Disk, previous);
            spool.record_newest_part(&part);
            spool.enqueue_part(part);
        }
        // The previous process may have retained the files of covered parts.
        if let Some(LowerBound {
            key,
            reason: DiscardReason::Covered,
        }) = spool.metadata.lower_bound
        {
            spool.close_segments(None, key, &DiscardReason::Covered);
        }
        if corrupt_count.get() > 0 {
            let message = format!(
                "{} spooled parts are lost: their files are corrupt",
                corrupt_count.get()
            );
            spool.add_failure(FailureReason::Storage.with_message(message));
        }
        Ok(spool)
    }

    /// Queues a part in memory, or discards it if its position is closed. The caller must run
    /// [`SpooledPart::make_durable`] on the result, which also returns the reason for a refusal.
    pub fn push_part(&mut self, info: PartInfo, bytes: Bytes) -> Arc<SpooledPart> {
        let refusal = self.find_refusal(&info);
        let predecessor = self
            .list_parts(&info.track)
            .next_back()
            .map_or(Weak::new(), Arc::downgrade);
        let header = self.create_header(info, &bytes);
        let path = self.directory.join(format!("{:020}.part", header.sequence));
        let previous = self.get_newest_part(&header.info.track);
        let part = SpooledPart::new(
            header,
            path,
            Payload::Memory { bytes, predecessor },
            previous,
        );
        self.record_newest_part(&part);
        match refusal {
            Some(reason) => self.discard_part(&part, &reason),
            None => self.enqueue_part(part.clone()),
        }
        part
    }

    /// Whether this stream may add a part, if `stream_count` streams share `limit_bytes`. It may
    /// exceed an equal share only while it leaves as much free as it holds. A single stream leaves
    /// an eighth for those that start later.
    pub fn has_capacity(&self, limit_bytes: i64, stream_count: usize) -> bool {
        let free_bytes = limit_bytes - self.metrics.used_bytes.get();
        let share_bytes = (limit_bytes / stream_count.max(1) as i64).min(limit_bytes / 8 * 7);
        free_bytes > 0 && self.own_bytes < share_bytes.max(free_bytes)
    }

    /// Yields the queue of each track that has parts.
    pub fn list_queues(&self) -> impl Iterator<Item = &VecDeque<Arc<SpooledPart>>> + Clone {
        self.queues.values()
    }

    /// Yields the oldest part of each track.
    pub fn list_heads(&self) -> impl Iterator<Item = &Arc<SpooledPart>> + Clone {
        self.list_queues().filter_map(VecDeque::front)
    }

    /// Yields the parts of `track`, oldest first.
    pub fn list_parts(
        &self,
        track: &str,
    ) -> impl DoubleEndedIterator<Item = &Arc<SpooledPart>> + use<'_> {
        self.queues.get(track).into_iter().flatten()
    }

    /// Yields the parts of segment `key` in each track whose queue starts with that segment.
    pub fn list_segment_parts(
        &self,
        key: SegmentKey,
    ) -> impl Iterator<Item = &Arc<SpooledPart>> + Clone {
        self.list_queues().flat_map(move |queue| {
            queue
                .iter()
                .take_while(move |part| part.get_segment_key() == key)
        })
    }

    pub fn find_oldest_segment(&self) -> Option<SegmentKey> {
        self.list_heads().map(|part| part.get_segment_key()).min()
    }

    /// Returns the highest period in any stored file.
    pub fn find_newest_period(&self) -> Option<u64> {
        let periods = self.newest_parts.values().map(|part| part.info().period);
        periods
            .chain(self.metadata.lower_bound.as_ref().map(|bound| bound.key.0))
            .chain(
                self.metadata
                    .stored_mapping
                    .as_ref()
                    .map(|mapping| mapping.period),
            )
            .max()
    }

    pub fn get_newest_part(&self, track: &str) -> Option<&Arc<SpooledPart>> {
        self.newest_parts.get(track)
    }

    /// Returns the part of `period` with the latest media time, even if it has left the spool.
    pub fn find_leading_part(&self, period: u64) -> Option<&Arc<SpooledPart>> {
        (self.newest_parts.values())
            .filter(|part| part.info().period == period)
            .max_by_key(|part| {
                let info = part.info();
                (info.start_us + info.duration_us, -info.received_at_us)
            })
    }

    pub fn count_parts(&self) -> usize {
        self.list_queues().map(VecDeque::len).sum()
    }

    /// Removes `part`, which the origins have acknowledged, unless it was discarded meanwhile.
    pub fn acknowledge_part(&mut self, part: &Arc<SpooledPart>) {
        if self
            .pop_head_if(&part.info().track, |head| Arc::ptr_eq(head, part))
            .is_some()
        {
            part.mark_removed(Ok(()));
            self.record_published_init(part.info());
            self.bind_run(&part.info().track, part.info().get_run_id());
            self.retained.clear_parts();
            self.metrics.acknowledged_parts.inc();
            self.report.has_progress = true;
        }
    }

    /// Discards the oldest parts of each track for as long as `predicate` holds.
    pub fn discard_parts(
        &mut self,
        reason: &DiscardReason,
        predicate: impl Fn(&SpooledPart) -> bool,
    ) {
        let heads = self.list_heads().filter(|head| predicate(head));
        for track in Vec::from_iter(heads.map(|head| head.info().track.clone())) {
            while let Some(part) = self.pop_head_if(&track, |head| predicate(head)) {
                self.discard_part(&part, reason);
            }
            match reason.to_result(&track) {
                Ok(()) => self.report.has_progress = true,
                Err(failure) => self.add_failure(failure),
            }
        }
    }

    /// Discards the present and future parts before `key`: those of `track`, or of all tracks.
    pub fn close_segments(&mut self, track: Option<&str>, key: SegmentKey, reason: &DiscardReason) {
        let bound = match track {
            Some(track) => &mut self.get_track_metadata_mut(track).lower_bound,
            None => &mut self.metadata.lower_bound,
        };
        self.is_metadata_changed |= LowerBound::raise_bound(bound, key, reason);
        self.discard_parts(reason, |part| {
            part.get_segment_key() < key && track.is_none_or(|track| part.info().track == track)
        });
    }

    /// Discards `head`, and the present and future parts that follow it in its segment.
    pub fn discard_segment(&mut self, head: &PartInfo, reason: &DiscardReason) {
        self.close_segments(Some(&head.track), (head.period, head.segment + 1), reason);
    }

    /// The stream's status on the origins when it was last fetched. An earlier stream that has ended
    /// only occupies the name, and does not constrain this one's media.
    pub fn get_status(&self) -> Option<&StreamStatus> {
        (self.metadata.status.as_ref()).filter(|_| !self.metadata.is_earlier_stream)
    }

    pub fn get_metadata(&self) -> &SpoolMetadata {
        &self.metadata
    }

    /// Returns whether the metadata has changed since the previous call.
    pub fn take_metadata_change(&mut self) -> bool {
        std::mem::take(&mut self.is_metadata_changed)
    }

    /// Records that the stream's latest initialization sections are another writer's.
    pub fn clear_published_inits(&mut self) {
        for track in self.metadata.tracks.values_mut() {
            self.is_metadata_changed |= track.init_hash.take().is_some();
        }
    }

    pub fn add_failure(&mut self, failure: Failure) {
        self.report.failures.push(failure);
    }

    pub fn take_report(&mut self) -> SpoolReport {
        std::mem::take(&mut self.report)
    }

    /// The only function that drops a part. `part` must not be queued.
    fn discard_part(&mut self, part: &Arc<SpooledPart>, reason: &DiscardReason) {
        match reason {
            DiscardReason::Covered => self.retained.insert_part(part),
            _ => part.mark_removed(reason.to_result(&part.info().track)),
        }
        self.metrics.discarded_parts.inc();
        if *reason == DiscardReason::AlreadyPublished {
            self.record_published_init(part.info());
        }
    }

    fn find_refusal(&self, info: &PartInfo) -> Option<DiscardReason> {
        let track = self.metadata.tracks.get(&info.track);
        if track.is_some_and(|track| Some(info.get_run_id()) <= track.deleted_run_id) {
            return Some(DiscardReason::StreamDeleted);
        }
        if self.get_status().is_some_and(|status| status.ended) {
            return Some(DiscardReason::StreamEnded);
        }
        let track_bound = track.and_then(|track| track.lower_bound.as_ref());
        let mut bounds = track_bound.into_iter().chain(&self.metadata.lower_bound);
        Some(
            bounds
                .find(|bound| (info.period, info.segment) < bound.key)?
                .reason
                .clone(),
        )
    }

    fn create_header(&self, info: PartInfo, bytes: &[u8]) -> PartHeader {
        let previous = self
            .get_newest_part(&info.track)
            .filter(|previous| previous.info().period == info.period);
        let previous_part_count = previous
            .filter(|previous| previous.info().segment + 1 == info.segment)
            .map(|previous| previous.info().part + 1);
        // All tracks of a period share one media clock, so a late track takes the others' offset.
        let max_offset_us = (self.newest_parts.values())
            .filter(|other| other.info().period == info.period)
            .filter_map(|other| {
                let elapsed_us = (info.start_us - other.info().start_us).max(0);
                Some(other.header.clock_offset_us? + elapsed_us / CLOCK_DRIFT_DIVISOR)
            })
            .fold(i64::MAX, i64::min);
        let bound_run_id = self
            .metadata
            .tracks
            .get(&info.track)
            .and_then(|track| track.bound_run_id);
        PartHeader {
            length: bytes.len(),
            checksums: compute_checksums(&info, bytes),
            sequence: self.next_sequence,
            epoch: self
                .metadata
                .epoch
                .clone()
                .filter(|_| Some(info.get_run_id()) <= bound_run_id),
            previous_part_count,
            clock_offset_us: Some(max_offset_us.min(compute_arrival_offset_us(&info))),
            info,
        }
    }

    fn record_newest_part(&mut self, part: &Arc<SpooledPart>) {
        self.next_sequence = part.header.sequence.saturating_add(1);
        self.newest_parts
            .insert(part.info().track.clone(), part.clone());
        if self.newest_parts.len() > MAX_RETAINED_TRACKS {
            let unused = self
                .newest_parts
                .iter()
                .filter(|(track, _)| !self.queues.contains_key(*track));
            if let Some(track) = unused
                .min_by_key(|(_, part)| part.header.sequence)
                .map(|(track, _)| track.clone())
            {
                self.newest_parts.remove(&track);
                self.metadata.tracks.remove(&track);
            }
        }
    }

    fn enqueue_part(&mut self, part: Arc<SpooledPart>) {
        self.own_bytes += part.count_accounted_bytes();
        self.metrics.used_bytes.inc_by(part.count_accounted_bytes());
        self.queues
            .entry(part.info().track.clone())
            .or_default()
            .push_back(part);
    }

    fn pop_head_if(
        &mut self,
        track: &str,
        predicate: impl Fn(&Arc<SpooledPart>) -> bool,
    ) -> Option<Arc<SpooledPart>> {
        let queue = self.queues.get_mut(track)?;
        let part = queue.pop_front_if(|part| predicate(part))?;
        if queue.is_empty() {
            self.queues.remove(track);
        }
        self.own_bytes -= part.count_accounted_bytes();
        self.metrics.used_bytes.dec_by(part.count_accounted_bytes());
        Some(part)
    }

    fn record_published_init(&mut self, info: &PartInfo) {
        if let Some(hash) = info.init.as_deref().map(compute_hash) {
            let previous = self
                .get_track_metadata_mut(&info.track)
                .init_hash
                .replace(hash);
            self.is_metadata_changed |= previous != Some(hash);
        }
    }

    fn get_track_metadata_mut(&mut self, track: &str) -> &mut TrackMetadata {
        self.metadata.tracks.entry(track.into()).or_default()
    }
}

/// Returns the part's arrival time minus the media time of its end.
pub(crate) fn compute_arrival_offset_us(info: &PartInfo) -> i64 {
    info.received_at_us - info.start_us - info.duration_us
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn push_part(spool: &mut Spool, part: u32) -> Arc<SpooledPart> {
        spool.push_part(
            PartInfo {
                part,
                ..PartInfo::default()
            },
            Bytes::from_static(b"media"),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn part_is_confirmed_only_with_the_earlier_parts_whose_write_failed() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("stream");
        let mut spool = Spool::open(&directory, SpoolMetrics::default()).unwrap();
        fs::write(&directory, "").unwrap();
        let first = push_part(&mut spool, 0);
        for _ in 0..2 {
            assert_eq!(
                first.clone().make_durable().await.unwrap_err().reason,
                FailureReason::Storage
            );
        }
        fs::remove_file(&directory).unwrap();
        push_part(&mut spool, 1).make_durable().await.unwrap();
        assert_eq!(
            Spool::open(&directory, SpoolMetrics::default())
                .unwrap()
                .count_parts(),
            2
        );
        first.make_durable().await.unwrap();
    }

    #[test]
    fn one_stream_leaves_capacity_for_the_others() {
        const LIMIT_BYTES: i64 = 64 * (16 << 10);
        let root = tempfile::tempdir().unwrap();
        for (first_stream_count, expected_counts) in [(1, [56, 8]), (2, [32, 32])] {
            let metrics = SpoolMetrics::default();
            let part_counts = [first_stream_count, 2].map(|stream_count| {
                let mut spool = Spool::open(root.path(), metrics.clone()).unwrap();
                while spool.has_capacity(LIMIT_BYTES, stream_count) {
                    push_part(&mut spool, 0);
                }
                spool.count_parts()
            });
            assert_eq!(part_counts, expected_counts);
        }
    }
}
