//! What the gateway remembers about encoder runs apart from their media, and the files that hold it.

use std::{collections::BTreeMap, io};

use livetier_timeline::MAX_TRACKS;

use super::{
    clock::TimeShift,
    disk::{Disk, DiskRequest},
    named_runs::NamedRuns,
    state_file::StateFile,
    types::Context,
};
use crate::{
    declarations::Declarations,
    failure::{Failure, FailureReason},
    fixed_url::{self, FixedUrlRuns},
    paths,
    start_estimates::Starts,
};

pub(crate) const FIXED_URL_FILE: &str = "runs.fixed";
const NAMED_FILE: &str = "runs.named";
/// How often the positions of the named runs' tracks are stored.
const REFRESH_INTERVAL_US: i64 = 2_000_000;

pub(crate) struct Runs {
    pub named: NamedRuns,
    pub fixed: FixedUrlRuns,
    /// Why the latest section of a track was refused.
    section_failures: BTreeMap<String, Failure>,
    named_file: StateFile,
    fixed_file: StateFile,
    /// In running time.
    refresh_at_us: i64,
}

/// A state of one of the two files that a request waits for.
#[derive(Clone, Copy)]
pub(crate) struct Version {
    is_named: bool,
    number: u64,
}

impl Runs {
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let (named_file, named) = StateFile::load(disk, NAMED_FILE)?;
        let (fixed_file, fixed) = StateFile::load(disk, FIXED_URL_FILE)?;
        Ok(Self {
            named,
            fixed,
            section_failures: BTreeMap::new(),
            named_file,
            fixed_file,
            refresh_at_us: i64::MIN,
        })
    }

    pub fn get_declarations(&self, source: &str) -> Option<&Declarations> {
        (self.named.get_declarations(source)).or_else(|| self.fixed.get_declarations(source))
    }

    /// Returns the highest stored reading of the cluster clock.
    pub fn find_latest_time_us(&self) -> Option<i64> {
        (self.named.find_latest_time_us()).max(self.fixed.find_latest_time_us())
    }

    /// Remembers the `failure` of the section at `file`, or that it had none.
    pub fn record_section_result(&mut self, file: &str, failure: Option<&Failure>) {
        let track = paths::derive_init_track(file);
        self.section_failures.remove(&track);
        if let Some(failure) = failure {
            if self.section_failures.len() >= MAX_TRACKS {
                self.section_failures.pop_first();
            }
            let located = failure.reason.with_message(format!("{failure}, in {file}"));
            self.section_failures.insert(track, located);
        }
    }

    /// Replaces a missing section as the cause of `failure` by the reason for which it was refused.
    /// ffmpeg ignores that first reply, and each later one would hide it from the operator.
    pub fn explain_failure(&self, file: &str, failure: Failure) -> Failure {
        let tracks = [
            paths::derive_segment_track(file),
            paths::derive_init_track(file),
        ];
        let cause = tracks
            .iter()
            .find_map(|track| self.section_failures.get(track));
        cause
            .filter(|_| failure.reason == FailureReason::MissingInit)
            .cloned()
            .unwrap_or(failure)
    }

    /// Returns the version that has all changes so far to the runs with or without a name.
    pub fn request_version(&mut self, is_named: bool) -> Version {
        self.record_changes();
        let number = match is_named {
            true => self.named_file.request_version(),
            false => self.fixed_file.request_version(),
        };
        Version { is_named, number }
    }

    /// Returns whether `version` is stored, or `None` while that is unknown.
    pub fn get_result(&self, version: Version) -> Option<Result<(), Failure>> {
        match version.is_named {
            true => self.named_file.get_result(version.number),
            false => self.fixed_file.get_result(version.number),
        }
    }

    pub fn has_pending_write(&self) -> bool {
        self.named_file.is_pending() || self.fixed_file.is_pending()
    }

    pub fn start_writes(&mut self, running_us: i64) -> impl Iterator<Item = DiskRequest> + use<> {
        self.record_changes();
        if running_us >= self.refresh_at_us && self.named.take_progress() {
            self.refresh_at_us = running_us + REFRESH_INTERVAL_US;
            self.named_file.request_refresh();
        }
        let named = self.named_file.start_write(&self.named, running_us);
        (named.into_iter()).chain(self.fixed_file.start_write(&self.fixed, running_us))
    }

    /// Whether an earlier version of the file `name` has only sections that are still true.
    pub fn is_old_file_harmless(&self, name: &str) -> bool {
        name == NAMED_FILE && !self.named.has_ambiguous_section()
    }

    pub fn find_file(&mut self, name: &str) -> Option<&mut StateFile> {
        let files = [&mut self.named_file, &mut self.fixed_file];
        files.into_iter().find(|file| file.name == name)
    }

    pub fn borrow_starts(&mut self) -> [Starts<'_>; 2] {
        [self.named.borrow_starts(), self.fixed.borrow_starts()]
    }

    pub fn shift_times(&mut self, shift: TimeShift) {
        self.named.shift_times(shift);
        self.fixed.shift_times(shift.from_us, shift.delta_us);
    }

    fn record_changes(&mut self) {
        if self.named.take_change() {
            self.named_file.record_change();
        }
        if self.fixed.take_change() {
            self.fixed_file.record_change();
        }
    }
}

impl Context<'_> {
    pub fn to_fixed_url(self) -> fixed_url::Context {
        fixed_url::Context {
            now_us: self.now_us,
            is_synchronized: self.is_synchronized,
            running_us: self.running_us,
            target_duration_us: self.get_target_duration_us(),
            process_id: self.settings.process_id,
        }
    }
}
