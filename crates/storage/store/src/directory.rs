//! Keeps the index in agreement with the files of the directory.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
};

use crate::{
    Store,
    bulk::{Partitions, choose_thread_count, map_in_parallel},
    format::{self, Entry, FileId},
    table::PartTable,
};

impl Store {
    /// Drops the entries of removed files, loads the files that are not loaded completely, and
    /// removes corrupt copies from index files. Call this every few seconds.
    pub fn reconcile_files(&self) -> io::Result<()> {
        let _guard = self.maintenance.lock();
        let written_files = self.index.read().files.list_written_files();
        let files = match format::list_files(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let mut removed_files = written_files;
        removed_files.retain(|file| files.binary_search(file).is_err());
        if !removed_files.is_empty() {
            tracing::warn!(count = removed_files.len(), "part files have been removed");
            self.drop_entries(|location| removed_files.contains(&location.file));
            let mut index = self.index.write();
            for file in removed_files {
                index.files.remove_file(file);
            }
        }
        for file in files {
            if !self.index.read().files.is_loaded(file) {
                self.load_file(file);
            }
        }
        let stale_files = self.index.write().files.take_stale_indexes();
        for (file, entries) in self.list_entries(&stale_files) {
            format::write_index(&self.directory, file, &entries);
        }
        Ok(())
    }

    /// Whether a file could not be read to its end. It may hold parts that are not indexed.
    pub fn has_unloaded_files(&self) -> bool {
        self.index.read().files.has_unloaded_files()
    }

    /// Returns the number of corrupt ranges that scans of unsealed files found since the last call.
    pub fn take_scan_corruption_count(&self) -> u64 {
        std::mem::take(&mut self.scan_corruption_count.lock())
    }

    /// Fills the empty index. It has the effect of [`Self::load_file`] for each file.
    pub(crate) fn load_directory(&self) -> io::Result<()> {
        let estimate_count = |file| (file, format::estimate_entry_count(&self.directory, file));
        let mut files = Vec::from_iter(
            format::list_files(&self.directory)?
                .into_iter()
                .map(estimate_count),
        );
        let count_entries = |files: &[(FileId, usize)]| files.iter().map(|(_, count)| count).sum();
        let thread_count = choose_thread_count(count_entries(&files));
        let loaded = map_in_parallel(&mut files, thread_count, |files| {
            let (mut partitions, mut results) =
                (Partitions::with_capacity(count_entries(files)), Vec::new());
            for &mut (file, _) in files {
                self.index.write().files.begin_loading(file);
                let (entries, result) = self.read_entries(file);
                (entries.into_iter())
                    .for_each(|(checksum, location)| partitions.add_entry(checksum, location));
                results.push((file, result));
            }
            (partitions, results)
        });
        let (partitions, results): (_, Vec<_>) = loaded.into_iter().unzip();
        let mut results = BTreeMap::from_iter(results.into_iter().flatten());
        let (table, later_copies) = PartTable::from_partitions(partitions, thread_count);
        self.index.write().entries = table;
        for entry @ (_, location) in later_copies {
            if let Err(error) = self.load_entry(entry) {
                results.insert(location.file, Err(error));
            }
        }
        for (file, result) in results {
            self.record_loading_result(file, result, true);
        }
        Ok(())
    }

    fn load_file(&self, file: FileId) {
        let is_first_attempt = self.index.write().files.begin_loading(file);
        let (entries, mut result) = self.read_entries(file);
        for entry in entries {
            if let Err(error) = self.load_entry(entry) {
                result = Err(error);
            }
        }
        self.record_loading_result(file, result, is_first_attempt);
    }

    /// Returns the entries and the result of [`format::load_entries`].
    fn read_entries(&self, file: FileId) -> (Vec<Entry>, io::Result<u64>) {
        let mut entries = Vec::new();
        let result = fs::metadata(file.to_data_path(&self.directory)).and_then(|metadata| {
            self.index.write().files.resize_file(file, metadata.len());
            format::load_entries(&self.directory, file, &mut entries)
        });
        (entries, result)
    }

    fn record_loading_result(&self, file: FileId, result: io::Result<u64>, is_first_attempt: bool) {
        match result {
            Ok(corruption_count) => {
                *self.scan_corruption_count.lock() += corruption_count;
                self.index.write().files.finish_loading(file);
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
        let indexed_location = self.index.read().find_location(checksum);
        if indexed_location.is_some_and(|other| other == location || self.has_intact_copy(checksum))
        {
            return Ok(());
        }
        let has_unreadable_copy = self.index.read().find_location(checksum).is_some();
        if has_unreadable_copy {
            let data = File::open(location.file.to_data_path(&self.directory))?;
            match format::read_part(&data, checksum, location) {
                Err(error) if format::is_corruption(error.kind()) => return Ok(()),
                result => result?,
            };
        }
        self.index.write().insert_entries(&[entry]);
        Ok(())
    }
}
