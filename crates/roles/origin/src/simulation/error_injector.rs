//! Decides which file calls of one disk fail with EIO.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use super::system_calls::Call;

/// Identifies a line of the product's code: a call on one kind of file, and the call before it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallSite {
    pub call: Call,
    /// The path under `data_dir`, without the number of a part file or a retained one.
    pub file_kind: String,
    previous_call: Option<(Call, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ErrorDuration {
    /// One call fails.
    Transient,
    /// That call on that file fails until [`ErrorInjector::clear_errors`], also after a restart.
    Lasting,
}

impl ErrorDuration {
    pub const ALL: [Self; 2] = [Self::Transient, Self::Lasting];
}

#[derive(Default)]
pub struct ErrorInjector {
    root: PathBuf,
    /// The sites that were reached. No call fails while this is `None`.
    pub visited_sites: Option<BTreeSet<CallSite>>,
    /// Each error begins at the next call from its site.
    pub pending_errors: Vec<(CallSite, ErrorDuration)>,
    pub error_count: usize,
    lasting_errors: Vec<(Call, PathBuf)>,
    previous_call: Option<(Call, String)>,
}

impl ErrorInjector {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            ..Self::default()
        }
    }

    pub fn begin_job(&mut self) {
        self.previous_call = None;
    }

    pub fn clear_errors(&mut self) {
        self.pending_errors.clear();
        self.lasting_errors.clear();
    }

    pub fn is_readable(&self, path: &Path) -> bool {
        !(self.lasting_errors.iter())
            .any(|(call, other)| matches!(call, Call::Open | Call::Read) && other == path)
    }

    pub fn should_fail(&mut self, call: Call, get_path: impl FnOnce() -> Option<PathBuf>) -> bool {
        let Some(visited_sites) = &mut self.visited_sites else {
            return false;
        };
        let Some(path) = get_path().filter(|path| path.starts_with(&self.root)) else {
            return false;
        };
        let name = path.strip_prefix(&self.root).unwrap().to_string_lossy();
        let file_kind = match name.strip_prefix("parts/") {
            Some(name) if name.starts_with(char::is_numeric) => {
                format!("parts/N{}", name.trim_start_matches(char::is_numeric))
            }
            None if name.starts_with("log/snapshot-") => "log/snapshot-N.v3".into(),
            None if name.starts_with("log/log-") => "log/log-N.v3".into(),
            _ => name.into(),
        };
        let site = CallSite {
            call,
            previous_call: self.previous_call.replace((call, file_kind.clone())),
            file_kind,
        };
        let index = (self.pending_errors.iter()).position(|(other, _)| *other == site);
        let duration = index.map(|index| self.pending_errors.remove(index).1);
        visited_sites.insert(site);
        if duration == Some(ErrorDuration::Lasting) {
            self.lasting_errors.push((call, path.clone()));
        }
        let is_failing = duration.is_some() || self.lasting_errors.contains(&(call, path));
        self.error_count += usize::from(is_failing);
        is_failing
    }
}
