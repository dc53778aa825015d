//! Keeps the index in agreement with the files of the directory.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
};

use crate::{
    Store,
    format::{self, Entry, FileId},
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
        let mut result = fs::metadata(file.to_data_path(&self.directory)).and_then(|metadata| {
            self.index.lock().files.resize_file(file, metadata.len());
            format::load_entries(&self.directory, file, &mut entries)
        });
        for entry in entries {
            if let Err(error) = self.load_entry(entry) {
                result = Err(error);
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

    /// One of two copies may be the replacement of the other, whatever their order. Fails if neither
    /// can be read, so that their files are kept.
    fn load_entry(&self, entry @ (checksum, location): Entry) -> io::Result<()> {
        let indexed_location = self.index.lock().find_location(checksum);
        if indexed_location.is_some_and(|other| other == location || self.has_intact_copy(checksum))
        {
            return Ok(());
        }
        let has_unreadable_copy = self.index.lock().find_location(checksum).is_some();
        if has_unreadable_copy {
            let data = File::open(location.file.to_data_path(&self.directory))?;
            match format::read_part(&data, checksum, location) {
                Err(error) if format::is_corruption(error.kind()) => return Ok(()),
                result => result?,
            };
        }
        self.index.lock().insert_entries(&[entry]);
        Ok(())
    }
}
