//! Binds encoder runs to the stream that existed when they began, so that their media enters no
//! later stream of its name.

use livetier_publisher::api::StreamLookup;

use super::Spool;
use crate::{discard::DiscardReason, metadata::TrackMetadata, part::PartHeader};

/// The spool's state when a request for the stream's status was sent.
pub(crate) struct StatusRequest {
    number: u64,
    epoch_change_count: u64,
    run_ids: Vec<(String, u64)>,
}

impl Spool {
    /// Must be called before the request is sent.
    pub fn begin_status_request(&mut self) -> StatusRequest {
        self.sent_request_number += 1;
        let run_ids = self
            .newest_parts
            .iter()
            .map(|(track, part)| (track.clone(), part.info().get_run_id()));
        StatusRequest {
            number: self.sent_request_number,
            epoch_change_count: self.epoch_change_count,
            run_ids: run_ids.collect(),
        }
    }

    /// Binds the encoder runs that began before `request` to the stream, or discards those that are
    /// bound to a deleted one. A later run stays unbound, because it may follow a deletion.
    pub fn apply_status(&mut self, request: StatusRequest, lookup: StreamLookup, now_us: i64) {
        // A concurrent request may have seen a later state.
        if request.number < self.applied_request_number
            || request.epoch_change_count != self.epoch_change_count
        {
            return;
        }
        self.applied_request_number = request.number;
        let is_recovered = (self
            .metadata
            .status
            .as_ref()
            .and_then(|status| status.revision))
        .is_some_and(|revision| lookup.follows_recovery(revision));
        self.is_metadata_changed |= is_recovered;
        // A forced recovery can lose the stream, and bring back an earlier one of its name or that one's deletion.
        let is_lost = lookup.get_deletions().is_none_or(|deletions| {
            is_recovered
                && (self.metadata.epoch.as_ref())
                    .is_none_or(|epoch| !deletions.original_epochs.contains(epoch))
        });
        // The age errs after a slow reply or a clock jump, and the time if this gateway's clock is behind.
        let deleted_at_us = lookup
            .get_deletions()
            .and_then(|deletions| Some(deletions.time_us?.min(now_us - deletions.age_us?)));
        let status = match lookup {
            StreamLookup::Found(status) => Some(status),
            StreamLookup::Deleted { .. } | StreamLookup::Unknown => None,
        };
        let epoch = status.as_ref().map(|status| status.original_epoch.clone());
        let is_first_lookup = !std::mem::replace(&mut self.metadata.has_lookup_result, true);
        self.is_metadata_changed |= is_first_lookup;
        if let Some(time_us) = deleted_at_us
            && is_first_lookup
            && self.metadata.epoch.is_none()
        {
            self.bind_version_1_runs(time_us);
            self.unbind_runs(true);
        }
        if self.metadata.epoch != epoch {
            if let Some(time_us) = deleted_at_us
                && self.get_status().is_some_and(|status| !status.ended)
            {
                self.bind_runs_before(time_us);
            }
            self.metadata.is_earlier_stream =
                is_lost && status.as_ref().is_some_and(|status| status.ended);
            self.metadata.epoch = epoch;
            self.epoch_change_count += 1;
            self.unbind_runs(!is_lost);
        }
        let was_ended = self.get_status().map(|status| status.ended);
        self.metadata.status = status;
        let is_ended = self.get_status().map(|status| status.ended);
        self.is_metadata_changed |= was_ended != is_ended;
        match is_ended {
            // An unbound run may have begun after the end. Its parts wait for the stream's deletion.
            Some(true) => {
                self.discard_runs(&DiscardReason::StreamEnded, |track| track.bound_run_id)
            }
            Some(false) => request
                .run_ids
                .iter()
                .for_each(|(track, run_id)| self.bind_run(track, *run_id)),
            None => {}
        }
    }

    /// The metadata file may be missing or older than the part.
    pub(super) fn restore_binding(&mut self, header: &PartHeader) {
        if self.metadata.epoch.is_none() {
            self.metadata.epoch.clone_from(&header.epoch);
        }
        if header.epoch.is_some() && header.epoch == self.metadata.epoch {
            self.bind_run(&header.info.track, header.info.get_run_id());
        }
    }

    pub(super) fn bind_run(&mut self, track: &str, run_id: u64) {
        let bound_run_id = &mut self.get_track_metadata_mut(track).bound_run_id;
        if *bound_run_id < Some(run_id) {
            *bound_run_id = Some(run_id);
            self.is_metadata_changed = true;
        }
    }

    /// Binds the runs that had begun at `time_us`, when an upload was sent that the stream has taken.
    pub fn bind_started_runs(&mut self, time_us: i64) {
        let parts = self.list_queues().filter_map(|queue| {
            let newest = queue.back()?.info();
            let bound_run_id =
                (self.metadata.tracks.get(&newest.track)).and_then(|track| track.bound_run_id);
            (bound_run_id < Some(newest.get_run_id())).then(|| {
                queue
                    .iter()
                    .rfind(|part| part.info().received_at_us <= time_us)
            })?
        });
        for part in Vec::from_iter(parts.cloned()) {
            self.bind_run(&part.info().track, part.info().get_run_id());
        }
    }

    /// Release 0.1.0 stored no runs, and its origins no deletion times. So its parts precede `time_us`
    /// unless the gateway was upgraded after the origins.
    fn bind_version_1_runs(&mut self, time_us: i64) {
        let heads = self.list_heads().map(|head| head.info());
        let heads = heads.filter(|head| head.get_run_id() == 0 && head.received_at_us < time_us);
        for track in Vec::from_iter(heads.map(|head| head.track.clone())) {
            self.bind_run(&track, 0);
        }
    }

    /// Binds each queued run that had stopped at `time_us`. That time is from another machine's clock,
    /// so it must not exclude a running encoder.
    fn bind_runs_before(&mut self, time_us: i64) {
        let parts = self.list_queues().filter_map(|queue| {
            let later = queue
                .iter()
                .find(|part| part.info().received_at_us >= time_us);
            queue.iter().rfind(|part| {
                later.is_none_or(|later| part.info().get_run_id() < later.info().get_run_id())
            })
        });
        for part in Vec::from_iter(parts.cloned()) {
            self.bind_run(&part.info().track, part.info().get_run_id());
        }
    }

    /// Discards each track's runs up to the one that `get_run_id` returns for it.
    fn discard_runs(
        &mut self,
        reason: &DiscardReason,
        get_run_id: fn(&TrackMetadata) -> Option<u64>,
    ) {
        let tracks = self.metadata.tracks.clone();
        self.discard_parts(reason, |part| {
            Some(part.info().get_run_id()) <= tracks.get(&part.info().track).and_then(get_run_id)
        });
    }

    fn unbind_runs(&mut self, is_deleted: bool) {
        self.is_metadata_changed = true;
        self.clear_published_inits();
        self.retained.clear_parts();
        for track in self.metadata.tracks.values_mut() {
            track.deleted_run_id = track
                .deleted_run_id
                .max(track.bound_run_id.take().filter(|_| is_deleted));
        }
        self.discard_runs(&DiscardReason::StreamDeleted, |track| track.deleted_run_id);
    }
}
