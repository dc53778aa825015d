//! Connects an encoder's MPD to its run. An `availabilityStartTime` that is the start of the encoder
//! identifies the run, and the MPD declares its languages and roles.

use super::{
    state::{Manifest, Run, Section, State},
    timeline::JITTER_US,
};
use crate::declarations::{Declarations, parse_declarations, parse_start_time};

const MAX_MANIFESTS: usize = livetier_timeline::MAX_TRACKS;

impl Manifest {
    pub fn restore(start_time: &str) -> Self {
        Self {
            file: String::new(),
            start_time: Some(start_time.into()),
            opened_us: 0,
            sent_us: 0,
            is_observed: false,
            declarations: Declarations::new(),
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
        for run in &mut self.runs {
            if let Some(manifest) = run.manifests.iter_mut().find(|manifest| {
                is_same(manifest) || (manifest.file.is_empty() && manifest.start_time == start_time)
            }) {
                (manifest.sent_us, manifest.is_observed, run.is_stopped) = (now_us, true, false);
                return run.add_declarations(declarations);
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
            is_observed: true,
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
        let is_starting = |section: &Section| {
            self.now_us - section.opened_us < self.get_wait_us()
                && self.find_sibling_run(section).is_none()
        };
        let since_us = match manifest.start_time {
            Some(_) => manifest.opened_us,
            None => manifest.sent_us - self.get_wait_us(),
        };
        let mut candidates = self.runs.iter().enumerate().filter(|(_, run)| {
            let mut own = run.manifests.iter().filter(|own| own.file == manifest.file);
            run.get_sent_us() + JITTER_US >= since_us
                && run.opened_us <= manifest.sent_us + self.get_wait_us()
                && own.all(|own| {
                    // Every track has gone on without the run's MPD. One alone can be the next encoder's equal audio.
                    (run.tracks.values())
                        .all(|track| track.sent_us - own.sent_us > self.get_expiry_us())
                })
        });
        let (manifest, candidates) = (
            manifest.clone(),
            [candidates.next_back(), candidates.next_back()],
        );
        match candidates.map(|candidate| Some(candidate?.0)) {
            [Some(index), _] if manifest.start_time.is_none() => {
                self.runs[index].add_declarations(manifest.declarations)
            }
            [Some(index), None] if !has_rival && !self.sections.iter().any(is_starting) => {
                let run = &mut self.runs[index];
                self.unclaimed_manifests.pop();
                run.add_declarations(manifest.declarations.clone());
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

    /// Whether an encoder that is not known as a run has announced itself after `time_us`.
    pub fn has_new_manifest_after(&self, time_us: i64) -> bool {
        let mut manifests = self.unclaimed_manifests.iter();
        manifests.any(|manifest| manifest.start_time.is_some() && manifest.opened_us > time_us)
    }
}

impl Run {
    pub fn has_sent_manifest_after(&self, time_us: i64) -> bool {
        self.manifests
            .iter()
            .any(|manifest| manifest.is_observed && manifest.sent_us > time_us)
    }

    /// Returns whether that changes the declarations.
    fn add_declarations(&mut self, declarations: Declarations) -> bool {
        let previous = self.declarations.clone();
        self.declarations
            .retain(|name, _| self.tracks.contains_key(name));
        self.declarations.extend(declarations);
        self.declarations != previous
    }
}
