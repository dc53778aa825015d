//! The store's behaviour across restarts, corruption and garbage collection.

#[path = "store/disk_faults.rs"]
mod disk_faults;

use std::{
    collections::HashSet,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Duration,
};

use livetier_store::{Options, ScanCursor, Store};
use livetier_timeline::Checksum;
use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
use tempfile::tempdir;

const PART_BYTES: usize = 1000;
/// Four parts fill a file.
const OPTIONS: Options = Options {
    sync: false,
    max_bytes: None,
    file_bytes: 4000,
    keeps_file_names: true,
};

fn compute_checksum(seed: u8) -> Checksum {
    Checksum::compute(&[seed; PART_BYTES])
}

fn put_part(store: &Store, seed: u8) -> std::io::Result<()> {
    store.put(compute_checksum(seed), &[seed; PART_BYTES])
}

fn create_store(directory: &Path, part_count: u8) -> Store {
    create_store_with(directory, part_count, OPTIONS)
}

fn create_store_with(directory: &Path, part_count: u8, options: Options) -> Store {
    let store = Store::open(directory, options).unwrap();
    (0..part_count).for_each(|seed| put_part(&store, seed).unwrap());
    store
}

fn assert_stored(store: &Store, seeds: impl IntoIterator<Item = u8>) {
    for seed in seeds {
        let bytes = store.get(compute_checksum(seed)).unwrap();
        assert_eq!(
            bytes.as_deref(),
            Some(&[seed; PART_BYTES][..]),
            "seed {seed}"
        );
    }
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn run_collections(store: &Store, count: usize, live_seeds: &[u8]) {
    for _ in 0..count {
        store
            .collect_garbage(|| live_seeds.iter().copied().map(compute_checksum))
            .unwrap();
    }
}

#[test]
fn concurrent_synced_writes_survive_reopening() {
    let directory = tempdir().unwrap();
    let store = Store::open(
        directory.path(),
        Options {
            sync: true,
            ..OPTIONS
        },
    )
    .unwrap();
    std::thread::scope(|scope| {
        for seed in 0..30 {
            let store = &store;
            scope.spawn(move || put_part(store, seed).unwrap());
        }
    });
    assert_stored(&store, 0..30);
    assert_stored(&create_store(directory.path(), 0), 0..30);
}

#[test]
fn repeated_write_uses_no_space() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 2);
    let usage = store.get_usage();
    put_part(&store, 1).unwrap();
    assert_eq!(store.get_usage(), usage);
}

#[test]
fn torn_write_is_dropped_on_opening() {
    let directory = tempdir().unwrap();
    create_store(directory.path(), 3);
    edit_file(&list_paths(directory.path())[1], |bytes| {
        bytes[2500..].fill(0)
    });
    let store = create_store(directory.path(), 0);
    assert_stored(&store, 0..2);
    assert!(!store.contains(compute_checksum(2)));
    assert_eq!(store.take_scan_corruption_count(), 0);
}

#[test]
fn corrupt_entry_before_an_intact_one_is_counted_on_opening() {
    let directory = tempdir().unwrap();
    create_store(directory.path(), 3);
    edit_file(&list_paths(directory.path())[1], |bytes| bytes[1500] ^= 1);
    let store = create_store(directory.path(), 0);
    assert_stored(&store, [0, 2]);
    assert_eq!(store.take_scan_corruption_count(), 1);
    assert_eq!(store.take_scan_corruption_count(), 0);
}

#[test]
fn corrupt_copy_is_reported_once_and_can_be_replaced() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 2);
    edit_file(&list_paths(directory.path())[1], |bytes| bytes.fill(9));
    assert_eq!(
        store.get(compute_checksum(0)).unwrap_err().kind(),
        ErrorKind::InvalidData
    );
    assert_eq!(store.get(compute_checksum(0)).unwrap(), None);
    (0..2).for_each(|seed| put_part(&store, seed).unwrap());
    assert_stored(&store, 0..2);
}

#[test]
fn collection_deletes_empty_files_and_compacts_sparse_files() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 14);
    let live_seeds = [4, 8, 9, 10, 11];
    run_collections(&store, 6, &live_seeds);
    assert_eq!(store.get_usage().disk_bytes, 5 * 1020);
    let reopened = create_store(directory.path(), 0);
    assert_eq!(reopened.get_usage(), store.get_usage());
    assert_stored(&reopened, live_seeds);
}

#[test]
fn corrupt_copy_that_a_compaction_drops_is_counted() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 4);
    edit_file(&list_paths(directory.path())[1], |bytes| bytes.fill(9));
    for _ in 0..6 {
        let _ = store.collect_garbage(|| [compute_checksum(0)]);
    }
    assert!(!store.contains(compute_checksum(0)));
    assert_eq!(store.get_usage().dropped_count, 1);
}

#[test]
fn part_that_is_written_again_during_a_collection_is_kept() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 4);
    run_collections(&store, 1, &[]);
    let list_live = || {
        put_part(&store, 2).unwrap();
        HashSet::new()
    };
    store.collect_garbage(list_live).unwrap();
    assert_eq!(store.list_checksums(), [compute_checksum(2)]);
    assert_stored(&store, [2]);
}

#[test]
fn only_live_parts_outlast_many_collections() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 0);
    for seed in 1..200 {
        put_part(&store, 0).and(put_part(&store, seed)).unwrap();
        run_collections(&store, 1, &[1]);
        let stored = (0..200).filter(|&seed| store.contains(compute_checksum(seed)));
        assert_eq!(
            HashSet::from_iter(stored),
            HashSet::<u8>::from([0, 1, seed])
        );
    }
}

#[test]
fn interval_of_collections_grows_with_the_parts_unless_space_is_short() {
    let directory = tempdir().unwrap();
    let options = Options {
        max_bytes: Some(200_000),
        ..OPTIONS
    };
    let store = Store::open(directory.path(), options).unwrap();
    let live_seeds = Vec::from_iter(0..100);
    for (part_count, is_due) in [(10, true), (100, false)] {
        (0..part_count).for_each(|seed| put_part(&store, seed).unwrap());
        run_collections(&store, 1, &live_seeds);
        assert_eq!(store.is_collection_due(Duration::from_micros(400)), is_due);
    }
    (100..150).for_each(|seed| put_part(&store, seed).unwrap());
    assert!(store.is_collection_due(Duration::ZERO));
}

#[test]
fn scan_lists_each_part_once_from_the_newest() {
    let directory = tempdir().unwrap();
    let (store, mut cursor) = (create_store(directory.path(), 50), ScanCursor::default());
    let listed = Vec::from_iter((0..10).flat_map(|_| store.list_older_parts(&mut cursor, 7)));
    let expected = (0..50)
        .rev()
        .map(|seed| (compute_checksum(seed), PART_BYTES as u32));
    assert_eq!(listed, Vec::from_iter(expected));
}

#[test]
fn store_of_a_million_parts_is_loaded_and_searched_by_several_threads() {
    let directory = tempdir().unwrap();
    let options = Options {
        file_bytes: 4 << 20,
        ..OPTIONS
    };
    let create_part = |index: u32| (Checksum::compute(&index.to_le_bytes()), index.to_le_bytes());
    let parts = Vec::from_iter((0..1_200_000).map(create_part));
    let store = Store::open(directory.path(), options).unwrap();
    (parts.chunks(100_000)).for_each(|parts| store.put_all(&parts[1..]).unwrap());
    drop(store);
    let store = Store::open(directory.path(), options).unwrap();
    let missing = store.find_missing_parts(parts.iter().map(|&(checksum, _)| checksum));
    assert_eq!(missing, Vec::from_iter((0..1_200_000).step_by(100_000)));
}

#[test]
fn small_and_large_parts_of_one_write_survive_reopening() {
    let directory = tempdir().unwrap();
    let bodies = [1, 100_000, 2, 3, 50_000, 60_000, 4].map(|length| vec![7; length]);
    let parts = bodies.map(|bytes| (Checksum::compute(&bytes), bytes));
    let open_store = || Store::open(directory.path(), Options::default()).unwrap();
    open_store().put_all(&parts).unwrap();
    let store = open_store();
    for (checksum, bytes) in parts {
        assert_eq!(store.get(checksum).unwrap().unwrap(), bytes);
    }
}

#[test]
fn full_store_rejects_writes_until_space_is_reclaimed() {
    let directory = tempdir().unwrap();
    let store = Store::open(
        directory.path(),
        Options {
            max_bytes: Some(2500),
            ..OPTIONS
        },
    )
    .unwrap();
    (0..2).for_each(|seed| put_part(&store, seed).unwrap());
    assert_eq!(
        put_part(&store, 2).unwrap_err().kind(),
        ErrorKind::StorageFull
    );
    assert_stored(&store, 0..2);
    run_collections(&store, 3, &[]);
    put_part(&store, 2).unwrap();
}

#[test]
fn full_store_reclaims_garbage_between_live_parts() {
    for garbage_interval in [2, 40] {
        let directory = tempdir().unwrap();
        let options = Options {
            max_bytes: Some(100_000),
            file_bytes: 50_000,
            ..OPTIONS
        };
        let store = Store::open(directory.path(), options).unwrap();
        let seeds = (0..).take_while(|&seed| put_part(&store, seed).is_ok());
        let live_seeds: Vec<_> = seeds.filter(|seed| seed % garbage_interval != 0).collect();
        run_collections(&store, 6, &live_seeds);
        put_part(&store, 200).unwrap();
        assert_stored(&create_store(directory.path(), 0), live_seeds);
    }
}

#[test]
fn file_with_a_minority_of_garbage_is_compacted() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 8);
    let live_seeds = [0, 1, 3, 5, 6, 7];
    run_collections(&store, 6, &live_seeds);
    assert_eq!(store.get_usage().disk_bytes, 6 * 1020);
    assert_stored(&store, live_seeds);
}

#[test]
fn copy_of_the_listed_files_has_all_live_parts_whenever_a_compaction_runs() {
    let live_seeds = [1, 3, 4, 7, 8, 9, 13];
    for (copied_count, is_reversed) in (0..8).flat_map(|count| [(count, false), (count, true)]) {
        let (directory, backup) = (tempdir().unwrap(), tempdir().unwrap());
        let store = create_store(directory.path(), 15);
        let mut paths = list_paths(directory.path());
        if is_reversed {
            paths.reverse();
        }
        for (index, path) in paths.iter().enumerate() {
            if index == copied_count {
                run_collections(&store, 6, &live_seeds);
                assert_eq!(store.get_usage().disk_bytes, 7 * 1020);
            }
            if path.exists() {
                fs::copy(path, backup.path().join(path.file_name().unwrap())).unwrap();
            }
        }
        for _ in 0..2 {
            assert_stored(&create_store(backup.path(), 0), live_seeds);
        }
    }
}

#[test]
fn reads_during_compactions_find_every_live_part() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 240);
    std::thread::scope(|scope| {
        let collector = scope.spawn(|| {
            for first_index in 1..4 {
                let live_seeds = Vec::from_iter((0..240).filter(|seed| seed % 4 >= first_index));
                run_collections(&store, 6, &live_seeds);
            }
        });
        while !collector.is_finished() {
            assert_stored(&store, (3..240).step_by(4));
        }
    });
    let usage = store.get_usage();
    assert_eq!((usage.disk_bytes, usage.dropped_count), (60 * 1020, 0));
}

#[test]
fn parts_leave_the_reserve_of_the_log_free() {
    let directory = tempdir().unwrap();
    let store = create_store(directory.path(), 1);
    store.set_log_reserve(u64::MAX / 2);
    assert_eq!(
        put_part(&store, 1).unwrap_err().kind(),
        ErrorKind::StorageFull
    );
}

#[test]
fn unknown_format_version_is_rejected() {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("000000000000.v2.parts"), b"").unwrap();
    let error = Store::open(directory.path(), OPTIONS).err().unwrap();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn damaged_file_never_yields_other_bytes(file: Index, offset: Index, garbage: Vec<u8>) {
        let directory = tempdir().unwrap();
        create_store(directory.path(), 7);
        edit_file(file.get::<PathBuf>(&list_paths(directory.path())), |bytes| {
            bytes.truncate(offset.index(bytes.len() + 1));
            bytes.extend(garbage);
        });
        let store = create_store(directory.path(), 0);
        for seed in 0..7 {
            if let Ok(Some(bytes)) = store.get(compute_checksum(seed)) {
                prop_assert_eq!(&bytes[..], [seed; PART_BYTES]);
            }
            put_part(&store, seed).unwrap();
        }
        assert_stored(&store, 0..7);
    }
}
