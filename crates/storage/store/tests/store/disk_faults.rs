//! I/O errors, and files that change under an open store.

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    os::unix::fs::{MetadataExt, symlink},
};

use super::*;

thread_local! {
    /// This thread's reads at this offset fail with EIO.
    static FAILING_OFFSET: Cell<Option<i64>> = const { Cell::new(None) };
    /// This thread's writes fail with ENOSPC.
    static IS_DISK_FULL: Cell<bool> = const { Cell::new(false) };
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    buffer: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    if IS_DISK_FULL.get() {
        // SAFETY: the pointer is to this thread's errno.
        unsafe { *libc::__errno_location() = libc::ENOSPC };
        return -1;
    }
    // SAFETY: the caller passes a buffer of `length` bytes.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset) as isize }
}

// The linker prefers this definition to the C library's.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(
    descriptor: c_int,
    buffer: *mut c_void,
    length: usize,
    offset: i64,
) -> isize {
    if FAILING_OFFSET.get() == Some(offset) {
        // SAFETY: the pointer is to this thread's errno.
        unsafe { *libc::__errno_location() = libc::EIO };
        return -1;
    }
    // SAFETY: the caller passes a buffer of `length` bytes.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, buffer, length, offset) as isize }
}

fn get_data_path(directory: &Path, file_index: u32) -> PathBuf {
    directory.join(format!("{file_index:012}.v3.parts"))
}

/// Makes `open` fail with ELOOP, also for root.
fn replace_with_symlink_loop(path: &Path) {
    fs::remove_file(path).unwrap();
    symlink(path, path).unwrap();
}

#[test]
fn read_error_during_the_scan_discards_no_part() {
    for offset in [0, 20, 1020, 1040, 2040, 2060] {
        let directory = tempdir().unwrap();
        create_store(directory.path(), 3);
        FAILING_OFFSET.set(Some(offset));
        create_store(directory.path(), 0);
        let store = create_store(directory.path(), 0);
        run_collections(&store, 8, &[0, 1, 2]);
        assert!(!store.contains(compute_checksum((offset / 1020) as u8)));
        FAILING_OFFSET.set(None);
        run_collections(&store, 1, &[0, 1, 2]);
        assert_stored(&store, 0..3);
        assert_stored(&create_store(directory.path(), 0), 0..3);
    }
}

#[test]
fn unloadable_file_is_deleted_only_after_its_parts_are_replaced() {
    let directory = tempdir().unwrap();
    create_store(directory.path(), 4);
    let path = get_data_path(directory.path(), 0);
    replace_with_symlink_loop(&path);
    let store = create_store(directory.path(), 1);
    run_collections(&store, 6, &[0, 1]);
    assert!(path.is_symlink());
    put_part(&store, 1).unwrap();
    run_collections(&store, 1, &[0, 1]);
    assert!(!path.is_symlink());
}

#[test]
fn copy_in_an_unopenable_file_does_not_count() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 4);
    replace_with_symlink_loop(&get_data_path(directory.path(), 0));
    store.get(compute_checksum(0)).unwrap_err();
    assert!(!store.contains(compute_checksum(0)));
    assert_eq!(store.get_usage().dropped_count, 1);
}

#[test]
fn unreadable_part_does_not_stop_the_compaction_of_other_files() {
    for keeps_file_names in [false, true] {
        let directory = tempdir().unwrap();
        let store = create_store_with(
            directory.path(),
            8,
            Options {
                keeps_file_names,
                ..OPTIONS
            },
        );
        FAILING_OFFSET.set(Some(20));
        for _ in 0..6 {
            let _ = store.collect_garbage(|| [0, 5].map(compute_checksum));
        }
        FAILING_OFFSET.set(None);
        assert_eq!(
            get_data_path(directory.path(), 1).exists(),
            keeps_file_names
        );
        assert_eq!(store.get_usage().disk_bytes, 5 * 1020);
        assert_stored(&store, [0, 5]);
    }
}

#[test]
fn replacement_of_a_corrupt_copy_survives_reopening() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 0);
    let repair_part =
        |seed| store.put_bulk(&[(compute_checksum(seed), vec![seed; PART_BYTES].into())]);
    repair_part(9).unwrap();
    (0..4).for_each(|seed| put_part(&store, seed).unwrap());
    edit_file(&get_data_path(directory.path(), 1), |bytes| bytes[100] ^= 1);
    store.get(compute_checksum(0)).unwrap_err();
    repair_part(0).unwrap();
    assert_stored(&create_store(directory.path(), 0), 0..4);
}

#[test]
fn corrupt_copy_does_not_replace_an_unreadable_one_when_reopening() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 0);
    let repair_part =
        |seed| store.put_bulk(&[(compute_checksum(seed), vec![seed; PART_BYTES].into())]);
    repair_part(9).unwrap();
    (0..4).for_each(|seed| put_part(&store, seed).unwrap());
    edit_file(&get_data_path(directory.path(), 1), |bytes| bytes[100] ^= 1);
    store.get(compute_checksum(0)).unwrap_err();
    repair_part(0).unwrap();
    // This seals the replacement's file, which the next start then does not scan.
    create_store(directory.path(), 0);
    FAILING_OFFSET.set(Some(1040));
    let reopened = create_store(directory.path(), 0);
    FAILING_OFFSET.set(None);
    assert_stored(&reopened, 0..4);
}

#[test]
fn known_corrupt_copy_does_not_count_after_reopening() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 4);
    edit_file(&get_data_path(directory.path(), 0), |bytes| {
        bytes[..100].fill(7)
    });
    store.get(compute_checksum(0)).unwrap_err();
    run_collections(&store, 1, &[0, 1, 2, 3]);
    let reopened = create_store(directory.path(), 0);
    assert!(!reopened.contains(compute_checksum(0)));
    assert_stored(&reopened, 1..4);
}

#[test]
fn write_after_the_open_file_has_changed_survives_reopening() {
    let faults: [fn(&Path); 4] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::rename(path, path.with_extension("moved")).unwrap(),
        |path| fs::write(path, b"").unwrap(),
        |path| {
            fs::copy(path, path.with_extension("copy")).unwrap();
            fs::rename(path.with_extension("copy"), path).unwrap();
        },
    ];
    for inject_fault in faults {
        let directory = tempdir().unwrap();
        let store = create_store(directory.path(), 1);
        inject_fault(&get_data_path(directory.path(), 0));
        put_part(&store, 1).unwrap();
        let reopened = create_store(directory.path(), 0);
        assert_stored(&reopened, [1]);
        assert_eq!(store.list_checksums(), reopened.list_checksums());
    }
}

#[test]
fn file_counts_only_while_it_is_in_the_directory() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 4);
    let path = get_data_path(directory.path(), 0);
    fs::rename(&path, path.with_extension("moved")).unwrap();
    run_collections(&store, 1, &[0, 1, 2, 3]);
    assert!(!store.contains(compute_checksum(0)));
    assert_eq!(store.get_usage().dropped_count, 4);
    fs::rename(path.with_extension("moved"), &path).unwrap();
    run_collections(&store, 6, &[0, 1, 2, 3]);
    assert_stored(&store, 0..4);
}

#[test]
fn parts_behind_a_corrupt_header_survive_reopening_after_a_scrub() {
    for (corrupt_range, keeps_file_names) in [
        (16..20, false),
        (0..100, false),
        (16..20, true),
        (0..100, true),
    ] {
        let directory = tempdir().unwrap();
        let store = create_store_with(
            directory.path(),
            3,
            Options {
                keeps_file_names,
                ..OPTIONS
            },
        );
        edit_file(&get_data_path(directory.path(), 0), |bytes| {
            bytes[corrupt_range].fill(0xff)
        });
        let _ = store.get(compute_checksum(0));
        assert_stored(&create_store(directory.path(), 0), 1..3);
        run_collections(&store, 1, &[0, 1, 2]);
        assert_stored(&store, 1..3);
        let path = get_data_path(directory.path(), 0);
        assert_eq!(path.exists(), keeps_file_names);
        if keeps_file_names {
            fs::remove_file(path.with_extension("index")).unwrap();
        }
        assert_stored(&create_store(directory.path(), 0), 1..3);
    }
}

#[test]
fn garbage_is_freed_without_a_free_block() {
    const PART_BYTES: usize = 100_000;
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let parts = Vec::from_iter((1..=10).map(|seed| {
        let bytes = vec![seed; PART_BYTES];
        (Checksum::compute(&bytes), bytes)
    }));
    let store = Store::open(directory.path(), Options::default()).unwrap();
    store.put_all(&parts).unwrap();
    let live = [&parts[2], &parts[7]];
    IS_DISK_FULL.set(true);
    for _ in 0..8 {
        let _ = store.collect_garbage(|| live.map(|(checksum, _)| *checksum));
    }
    IS_DISK_FULL.set(false);
    let path = get_data_path(directory.path(), 0);
    assert!(fs::metadata(&path).unwrap().blocks() * 512 < 3 * PART_BYTES as u64);

    // A full disk has no room for the index file either.
    fs::remove_file(path.with_extension("index")).unwrap();
    let store = Store::open(directory.path(), Options::default()).unwrap();
    for (checksum, bytes) in live {
        assert_eq!(store.get(*checksum).unwrap().unwrap(), bytes[..]);
    }
}
