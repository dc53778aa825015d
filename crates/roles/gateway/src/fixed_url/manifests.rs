//! Connects an encoder's MPD to its run. An `availabilityStartTime` that is the start of the encoder
//! identifies the run, and the MPD declares its languages and roles.

use serde::{Deserialize, Serialize};

use super::{
    clock::JITTER_US,
    state::{Id, Sender, State},
};
use crate::declarations::{Declarations, parse_declarations, parse_start_time};

const MAX_MANIFESTS: usize = livetier_timeline::MAX_TRACKS;

/// An encoder's MPD.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Empty if an older spool format did not store it.
    file: String,
    start_time: Option<String>,
    opened_us: i64,
    sent_us: i64,
    #[serde(skip)]
    declarations: Declarations,
}

impl Manifest {
    pub fn restore(start_time: &str) -> Self {
        Self {
            start_time: Some(start_time.into()),
            ..Self::default()
        }
    }
}

impl State {
    /// Returns whether a run has changed.
    pub fn handle_manifest(&mut self, file: &str, bytes: &[u8]) -> bool {
        let Some(declarations) = parse_declarations(file, bytes) else {
            return false;
        };
        let (start_time, now_us) = (parse_start_time(bytes), self.now_us);
        let is_same =
            |manifest: &Manifest| manifest.file == file && manifest.start_time == start_time;
        for (&id, run) in &mut self.runs {
            if let Some(manifest) = run.manifests.iter_mut().find(|manifest| {
                is_same(manifest) || (manifest.file.is_empty() && manifest.start_time == start_time)
            }) {
                manifest.sent_us = now_us;
                for sender in (self.senders.values_mut()).filter(|sender| sender.run == Some(id)) {
                    sender.is_stopped = false;
                }
                return self.add_declarations(id, declarations);
            }
        }
        let previous = self.unclaimed_manifests.iter().position(is_same);
        let previous = previous.map(|index| self.unclaimed_manifests.remove(index));
        if self.unclaimed_manifests.len() >= MAX_MANIFESTS {
            self.unclaimed_manifests.remove(0);
        }
        self.unclaimed_manifests.push(Manifest {
            file: file.into(),
            start_time,
            opened_us: previous.map_or(now_us, |manifest| manifest.opened_us),
            sent_us: now_us,
            declarations,
        });
        self.claim_manifest()
    }

    /// Gives the latest unclaimed manifest to its run, if only one run can have sent it. Returns
    /// whether a run has changed.
    pub fn claim_manifest(&mut self) -> bool {
        let Some((manifest, earlier)) = self.unclaimed_manifests.split_last() else {
            return false;
        };
        let has_rival = earlier
            .iter()
            .any(|other| other.file == manifest.file && other.sent_us > manifest.opened_us);
        // The manifest can be that of a sender that has no run yet.
        let is_starting = |sender: &Sender| {
            let has_sibling = (self.runs.iter()).any(|(&id, run)| {
                (run.opened_us - sender.opened_us).abs() <= JITTER_US
                    && self.find_run_track(id, &sender.track).is_none()
            });
            // A refused request counts only after its wait.
            let wait_count = 1 + i64::from(sender.refused_since_us.is_some());
            sender.run.is_none()
                && self.now_us - sender.sent_us < wait_count * self.get_wait_us()
                && !has_sibling
        };
        let since_us = match manifest.start_time {
            Some(_) => manifest.opened_us,
            None => manifest.sent_us - self.get_wait_us(),
        };
        let mut candidates = self.runs.iter().filter(|&(&id, run)| {
            let mut own = run.manifests.iter().filter(|own| own.file == manifest.file);
            self.get_run_sent_us(id) + JITTER_US >= since_us
                && run.opened_us <= manifest.sent_us + self.get_wait_us()
                && own.all(|own| {
                    // Every track has gone on without the run's MPD. One alone can be the next encoder's equal audio.
                    self.list_run_tracks(id)
                        .all(|track| track.sent_us - own.sent_us > self.get_expiry_us())
                })
        });
        let (manifest, candidates) = (
            manifest.clone(),
            [candidates.next_back(), candidates.next_back()],
        );
        match candidates.map(|candidate| Some(*candidate?.0)) {
            [Some(id), _] if manifest.start_time.is_none() => {
                self.add_declarations(id, manifest.declarations)
            }
            [Some(id), None] if !has_rival && !self.senders.values().any(is_starting) => {
                self.unclaimed_manifests.pop();
                self.add_declarations(id, manifest.declarations.clone());
                let run = self.runs.entry(id).or_default();
                run.manifests.retain(|own| own.file != manifest.file);
                run.manifests.truncate(MAX_MANIFESTS - 1);
                run.manifests.push(manifest);
                true
            }
            _ => false,
        }
    }

    /// Returns the declarations for a run whose first section arrived at `opened_us`.
    pub fn list_unclaimed_declarations(&self, opened_us: i64) -> Declarations {
        let recent = self
            .unclaimed_manifests
            .iter()
            .filter(|manifest| manifest.sent_us + JITTER_US >= opened_us);
        recent
            .flat_map(|manifest| manifest.declarations.clone())
            .collect()
    }

    /// Whether an encoder that is not known as a run has sent its MPD after `time_us`.
    pub fn has_new_manifest_after(&self, time_us: i64) -> bool {
        let mut manifests = self.unclaimed_manifests.iter();
        manifests.any(|manifest| manifest.start_time.is_some() && manifest.sent_us > time_us)
    }

    /// Whether the run of `sender` has sent the MPD that identifies it after `time_us`.
    pub fn has_manifest_after(&self, sender: &Sender, time_us: i64) -> bool {
        let mut manifests = sender.run.iter().flat_map(|id| &self.runs[id].manifests);
        manifests.any(|manifest| manifest.sent_us > time_us)
    }

    /// Whether an MPD has arrived after `time_us` that no other sender of the track of `sender` owns.
    pub fn may_have_manifest_after(&self, sender: &Sender, time_us: i64) -> bool {
        let runs = self
            .runs
            .iter()
            .filter(|(id, _)| self.find_run_track(**id, &sender.track).is_none());
        self.has_new_manifest_after(time_us)
            || (runs.flat_map(|(_, run)| &run.manifests)).any(|manifest| manifest.sent_us > time_us)
    }

    /// Returns whether that changes the declarations of the run `id`.
    fn add_declarations(&mut self, id: Id, declarations: Declarations) -> bool {
        let mut merged = self.runs[&id].declarations.clone();
        merged.retain(|track, _| self.find_run_track(id, track).is_some());
        merged.extend(declarations);
        let own = &mut self.runs.entry(id).or_default().declarations;
        std::mem::replace(own, merged) != *own
    }
}
