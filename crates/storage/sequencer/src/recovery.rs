//! Keeps URIs from being reused after the origins have, or may have, lost committed records.

use livetier_timeline::{Checksum, Epoch, Incarnation, IncarnationStart, TrackId};

use crate::{Outcome, RuleVersion, Sequencer};

/// Returns a 64-bit hash of `value` and `seed`. Stored logs depend on it, so it never changes.
pub fn derive_identifier(value: u64, seed: u64) -> u64 {
    let input = [value.to_le_bytes(), seed.to_le_bytes()];
    u128::from_le_bytes(Checksum::compute(input.as_flattened()).0) as u64
}

impl Sequencer {
    /// Gives the later media of each stream new URIs, and keeps its playlist URLs. After a forced
    /// recovery a loss is likely, so the requests that were sent before it become stale too.
    ///
    /// No record describes this change, so the caller must make all followers load a new tail.
    pub fn begin_incarnation(&mut self, id: Incarnation, previous_cluster: u64, is_forced: bool) {
        if is_forced {
            self.names.begin_generation(id.0, self.rule_version);
        }
        self.names.skip_count = 0;
        self.sources.record_recovery();
        self.epoch_salt = id.0;
        self.timeline.begin_incarnation(id, previous_cluster);
        let has_live_stream = self.timeline.streams().any(|stream| !stream.ended);
        self.unconfirmed_incarnation =
            (has_live_stream && self.rule_version >= RuleVersion::V4).then_some(id);
    }

    /// Returns the latest incarnation while nothing shows whether records were lost before it. The
    /// playlists of its live streams could then list a lost part's number with other media.
    pub fn get_unconfirmed_incarnation(&self) -> Option<Incarnation> {
        self.unconfirmed_incarnation
    }

    pub(crate) fn confirm_incarnation(&mut self, incarnation: Incarnation) -> Outcome {
        let confirmed = (self.unconfirmed_incarnation).take_if(|id| *id == incarnation);
        confirmed.map_or(Outcome::Unchanged, |_| Outcome::Applied)
    }

    /// Cancels the names of one track's files from `start` on, which a lost history may have used too.
    ///
    /// No record describes this change, so the caller must make all followers load a new tail.
    pub fn rename_files(&mut self, epoch: Epoch, track: TrackId, start: IncarnationStart) {
        if let Some(track) = self.timeline.get_track_mut(epoch, track) {
            track.begin_incarnation(start);
        }
    }

    /// Continues each stream that has not ended under a new epoch. The previous epoch remains as
    /// a superseded stream, so that the URIs of its intact parts stay valid until those expire.
    ///
    /// No record describes this change, so the caller must make all followers load a new tail.
    pub fn renew_epochs(&mut self, seed: u64) {
        self.names.begin_generation(seed, self.rule_version);
        self.names.skip_count = 0;
        self.sources.record_recovery();
        self.epoch_salt = seed;
        self.timeline.clear_forks();
        self.unconfirmed_incarnation = None;
        let live_streams = self.timeline.streams().filter(|stream| !stream.ended);
        for previous in Vec::from_iter(live_streams.map(|stream| stream.epoch)) {
            let epoch = self.find_unused_epoch(derive_identifier(previous.0, seed));
            self.timeline.renew_epoch(previous, epoch);
            let mut state = self.streams[&previous].clone();
            state.superseded_epochs.push(previous);
            self.streams.insert(epoch, state);
            (self.streams.entry(previous)).and_modify(|state| state.updated_at_ms = self.clock_ms);
        }
    }
}
