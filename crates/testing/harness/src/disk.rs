//! Disk faults. Those on a running node come from a preloaded library, `shim/disk_faults.c`.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::{prelude::*, rngs::StdRng};
use walkdir::WalkDir;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/disk_faults.so"));
const LIBRARY_NAME: &str = "disk_faults.so";
const CORRUPTED_BYTES_PER_FILE: usize = 4;

/// What a disk does wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFault {
    pub sync_delay_us: u32,
    pub read_delay_us: u32,
    pub is_full: bool,
    pub is_sync_failing: bool,
}

/// The control file of one node's disk.
pub struct DiskControl {
    library_path: PathBuf,
    path: PathBuf,
    file: File,
    faults: Mutex<BTreeMap<usize, DiskFault>>,
}

impl DiskControl {
    /// Writes the library and the control file of the node `name` in `directory`.
    pub fn create(directory: &Path, name: &str) -> Result<Self> {
        let (library_path, path) = (
            directory.join(LIBRARY_NAME),
            directory.join(format!("{name}.disk")),
        );
        fs::write(&library_path, LIBRARY)?;
        let control = Self {
            library_path,
            file: File::create(&path)?,
            path,
            faults: Mutex::default(),
        };
        control.set_fault(0, None)?;
        Ok(control)
    }

    /// Returns the variables that put a process under this control.
    pub fn build_environment(&self) -> Vec<(OsString, OsString)> {
        // LD_PRELOAD cannot hold a path with a space, but LD_LIBRARY_PATH can.
        let mut search_path = OsString::from(self.library_path.with_file_name(""));
        if let Some(inherited) = std::env::var_os("LD_LIBRARY_PATH").filter(|path| !path.is_empty())
        {
            search_path.extend([":".into(), inherited]);
        }
        vec![
            ("LD_LIBRARY_PATH".into(), search_path),
            ("LD_PRELOAD".into(), LIBRARY_NAME.into()),
            ("LIVETIER_DISK_CONTROL".into(), self.path.clone().into()),
        ]
    }

    /// Fails unless the process `pid` has loaded the library. The loader only warns if it cannot.
    pub fn check_loaded(&self, pid: u32) -> Result<()> {
        let is_loaded = fs::read_to_string(format!("/proc/{pid}/maps"))?.contains(LIBRARY_NAME);
        ensure!(
            is_loaded,
            "disk faults need a dynamically linked program, and {} on a file system without noexec",
            self.library_path.display()
        );
        Ok(())
    }

    /// Starts the fault `fault_id`, or ends it if `fault` is `None`.
    pub fn set_fault(&self, fault_id: usize, fault: Option<DiskFault>) -> io::Result<()> {
        let mut faults = self.faults.lock();
        faults.remove(&fault_id);
        faults.extend(fault.map(|fault| (fault_id, fault)));
        let fields: [fn(&DiskFault) -> u32; 4] = [
            |fault| fault.sync_delay_us,
            |fault| fault.read_delay_us,
            |fault| fault.is_full.into(),
            |fault| fault.is_sync_failing.into(),
        ];
        let words = fields.map(|read| faults.values().map(read).max().unwrap_or(0).to_ne_bytes());
        self.file.write_all_at(words.as_flattened(), 0)
    }
}

/// Copies the tree at `source` to `destination`.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(path)?;
        } else {
            fs::copy(entry.path(), path)?;
        }
    }
    Ok(())
}

/// Inverts a few random bytes of every file under `directory`.
pub fn corrupt_files(directory: &Path, rng: &mut StdRng) -> Result<()> {
    for (path, _) in list_files(directory) {
        // A running node may delete the file at any time.
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        for _ in 0..CORRUPTED_BYTES_PER_FILE {
            let (offset, mut byte) = (rng.random_range(0..file.metadata()?.len().max(1)), [0]);
            if file.read_at(&mut byte, offset)? == 1 {
                file.write_all_at(&[!byte[0]], offset)?;
            }
        }
    }
    Ok(())
}

/// Returns the space that the files under `directory` occupy.
pub fn measure_disk_usage(directory: &Path) -> u64 {
    list_files(directory)
        .map(|(_, metadata)| metadata.blocks() * 512)
        .sum()
}

fn list_files(directory: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> {
    WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .flatten()
        .filter_map(|entry| {
            let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
            Some((entry.into_path(), metadata))
        })
}

#[cfg(test)]
mod tests {
    use std::{process::Command, time::Instant};

    use super::*;

    /// Writes and syncs a file in another process, and returns its error messages.
    fn write_under_fault(fault: DiskFault) -> String {
        let directory = tempfile::Builder::new()
            .prefix("with space")
            .tempdir()
            .unwrap();
        let control = DiskControl::create(directory.path(), "node").unwrap();
        control.set_fault(1, Some(fault)).unwrap();
        let mut command = Command::new("dd");
        command.args([
            "if=/dev/zero",
            "of=file",
            "count=1",
            "conv=fsync",
            "status=none",
        ]);
        command
            .current_dir(&directory)
            .env("LC_ALL", "C")
            .envs(control.build_environment());
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    }

    #[test]
    fn preloaded_library_injects_each_fault() {
        let healthy = DiskFault::default();
        assert_eq!(write_under_fault(healthy), "");
        assert!(
            write_under_fault(DiskFault {
                is_full: true,
                ..healthy
            })
            .contains("No space left")
        );
        assert!(
            write_under_fault(DiskFault {
                is_sync_failing: true,
                ..healthy
            })
            .contains("Input/output error")
        );
        let start = Instant::now();
        assert_eq!(
            write_under_fault(DiskFault {
                sync_delay_us: 300_000,
                ..healthy
            }),
            ""
        );
        assert!(start.elapsed().as_millis() >= 300);
    }

    #[test]
    fn corruption_changes_the_original_but_not_its_copy() {
        let directory = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| directory.path().join(name));
        fs::create_dir_all(original.join("parts")).unwrap();
        fs::write(original.join("parts/0"), [0; 4096]).unwrap();
        copy_directory(&original, &copy).unwrap();
        corrupt_files(&original, &mut StdRng::seed_from_u64(1)).unwrap();
        assert_eq!(fs::read(copy.join("parts/0")).unwrap(), [0; 4096]);
        assert!(fs::read(original.join("parts/0")).unwrap().contains(&0xff));
    }
}
