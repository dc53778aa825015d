//! A file that holds the latest version of a small value.

use std::io;

use serde::{Serialize, de::DeserializeOwned};

use super::disk::{self, Disk, DiskOperation, DiskRequest};
use crate::failure::{Failure, FailureReason};

const RETRY_INTERVAL_US: i64 = 200_000;

pub(crate) struct StateFile {
    pub name: &'static str,
    /// Counts the changes of the value.
    version: u64,
    /// The latest version whose write has ended, and the result.
    written: (u64, Result<(), Failure>),
    /// The value has changed in a way that no request waits for.
    needs_refresh: bool,
    operation: Option<Operation>,
    /// In running time.
    retry_at_us: i64,
}

enum Operation {
    Write(u64),
    /// A write of a stored version, which stays valid if the write fails.
    Refresh,
    Remove,
}

impl StateFile {
    /// Returns the file and its value. That is the default if the file is absent or corrupt.
    pub fn load<T: DeserializeOwned + Default>(
        disk: &dyn Disk,
        name: &'static str,
    ) -> io::Result<(Self, T)> {
        let extension = name.rsplit('.').next().unwrap_or(name);
        let mut files = disk::load_files(disk, extension, |name| disk::read_value(disk, name))?;
        let file = Self {
            name,
            version: 0,
            written: (0, Ok(())),
            needs_refresh: false,
            operation: None,
            retry_at_us: i64::MIN,
        };
        let value = files.values.pop().map(|(_, value)| value);
        Ok((file, value.unwrap_or_default()))
    }

    pub fn record_change(&mut self) {
        self.version += 1;
    }

    /// Causes one attempt to write the value, although the stored one is still true.
    pub fn request_refresh(&mut self) {
        self.needs_refresh = true;
    }

    /// Returns a version for [`Self::get_result`] that has all changes so far, and no result from
    /// an earlier failure.
    pub fn request_version(&mut self) -> u64 {
        self.version += u64::from(self.written.1.is_err());
        self.version
    }

    /// Returns whether `version` is stored, or `None` while that is unknown.
    pub fn get_result(&self, version: u64) -> Option<Result<(), Failure>> {
        (self.written.0 >= version).then(|| self.written.1.clone())
    }

    /// Whether a change has had no write attempt yet.
    pub fn is_pending(&self) -> bool {
        self.written.0 < self.version
    }

    /// Starts to write `value`, if it is not stored and no operation is in progress.
    pub fn start_write(&mut self, value: &impl Serialize, running_us: i64) -> Option<DiskRequest> {
        let is_stored = !self.is_pending() && self.written.1.is_ok();
        if (is_stored && !self.needs_refresh)
            || self.operation.is_some()
            || running_us < self.retry_at_us
        {
            return None;
        }
        self.needs_refresh = false;
        self.operation = Some(match is_stored {
            true => Operation::Refresh,
            false => Operation::Write(self.version),
        });
        Some(self.create_request(DiskOperation::Write(disk::encode_file(value, Vec::new()))))
    }

    /// Returns the failure of a write, and the removal that must follow it unless `is_harmless`: after a
    /// restart, the previous value could pair an encoder's media with another's initialization section.
    pub fn handle_reply(
        &mut self,
        result: io::Result<()>,
        is_harmless: bool,
        running_us: i64,
    ) -> Option<(Failure, Option<DiskRequest>)> {
        let Operation::Write(version) = self.operation.take()? else {
            return None;
        };
        let result = result.map_err(|error| {
            FailureReason::Storage.with_message(format!("cannot write {}: {error}", self.name))
        });
        self.written = (version, result.clone());
        let failure = result.err()?;
        self.operation = (!is_harmless).then_some(Operation::Remove);
        self.retry_at_us = running_us + RETRY_INTERVAL_US;
        Some((
            failure,
            (!is_harmless).then(|| self.create_request(DiskOperation::Remove)),
        ))
    }

    fn create_request(&self, operation: DiskOperation) -> DiskRequest {
        let name = self.name.into();
        DiskRequest { name, operation }
    }
}
