//! Keeps the index in agreement with the files of the directory.

use std::{
    fs,
    io::{self, ErrorKind},
};

use crate::{
    Store,
    format::{self, FileId},
};

impl Store {
    /// Drops the entries of removed files, loads the files that are not loaded completely, and
    /// removes corrupt copies from index files. Call this every few seconds.
    pub fn reconcile_files(&self) -> io::Result<()> {
        let _guard = self.maintenance.lock();
        let written_files = self.index.lock().files.list_written_files();
        let files = match format::list_files(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let mut removed_files = written_files;
        removed_files.retain(|file| files.binary_search(file).is_err());
        if !removed_files.is_empty() {
            tracing::warn!(count = removed_files.len(), "part files have been removed");
            self.drop_entries(|location| removed_files.contains(&location.file));
            let mut index = self.index.lock();
            for file in removed_files {
                index.files.remove_file(file);
            }
        }
        for file in files {
            if !self.index.lock().files.is_loaded(file) {
                self.load_file(file);
            }
        }
        let stale_files = self.index.lock().files.take_stale_indexes();
        for (file, entries) in self.list_entries(&stale_files) {
            format::write_index(&self.directory, file, &entries);
        }
        Ok(())
    }

    /// Whether a file could not be read to its end. It may hold parts that are not indexed.
    pub fn has_unloaded_files(&self) -> bool {
        self.index.lock().files.has_unloaded_files()
    }

    /// Returns the number of corrupt ranges that scans of unsealed files found since the last call.
    pub fn take_scan_corruption_count(&self) -> u64 {
        std::mem::take(&mut self.scan_corruption_count.lock())
    }

    fn load_file(&self, file: FileId) {
        let is_first_attempt = self.index.lock().files.begin_loading(file);
        let mut entries = Vec::new();
        let result = fs::metadata(file.to_data_path(&self.directory)).and_then(|metadata| {
            self.index.lock().files.resize_file(file, metadata.len());
            format::load_entries(&self.directory, file, &mut entries)
        });
        for entry @ (checksum, location) in entries {
            // One of two copies may be the replacement of the other, whatever their order.
            let indexed_location = self.index.lock().find_location(checksum);
            let is_stored = indexed_location
                .is_some_and(|other| other == location || self.has_intact_copy(checksum));
            if !is_stored {
                self.index.lock().insert_entries(&[entry]);
            }
        }
        match result {
            Ok(corruption_count) => {
                *self.scan_corruption_count.lock() += corruption_count;
                self.index.lock().files.finish_loading(file);
            }
            Err(error) if is_first_attempt => {
                tracing::warn!(%file, %error, "cannot load a part file; retrying");
            }
            Err(_) => {}
        }
    }
}
