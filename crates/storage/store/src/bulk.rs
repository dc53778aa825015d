//! Prepares millions of checksums for the index by sorting them.
//!
//! A lookup in a large index misses the cache and the TLB, and takes about 500 ns. In sorted order,
//! the lookups read the index from its start to its end. See `journal/many-channels.md`.

use std::{num::NonZero, slice, thread};

use livetier_timeline::Checksum;

/// The first byte of a checksum selects its partition, which fits in the processor's cache.
pub(crate) const PARTITION_COUNT: usize = 256;
/// Handling this many entries takes longer than starting threads.
const MIN_PARALLEL_ENTRIES: usize = 1 << 20;
const MAX_THREAD_COUNT: usize = 4;
/// Lookups are sorted in groups of this size, and take 20 bytes each.
const MAX_GROUP_LOOKUPS: usize = 1 << 22;
/// The index is locked for this many lookups, or about 0.1 ms.
const BATCH_LOOKUPS: usize = 1024;

/// Values with their checksums, by partition.
pub(crate) struct Partitions<T>(pub Vec<Vec<(Checksum, T)>>);

impl<T> Partitions<T> {
    pub fn with_capacity(entry_count: usize) -> Self {
        // The length of a partition has a Poisson distribution.
        let mean = entry_count / PARTITION_COUNT;
        let create_partition = |_| Vec::with_capacity(mean + 5 * mean.isqrt());
        Self((0..PARTITION_COUNT).map(create_partition).collect())
    }

    pub fn add_entry(&mut self, checksum: Checksum, value: T) {
        self.0[usize::from(checksum.0[0])].push((checksum, value));
    }
}

/// Partitions `checksums`, each with its position, and calls `visit` with one group at a time.
pub(crate) fn visit_in_groups(
    checksums: impl IntoIterator<Item = Checksum>,
    estimated_count: usize,
    mut visit: impl FnMut(&mut [Vec<(Checksum, u32)>]),
) {
    let mut checksums = checksums.into_iter().zip(0..).peekable();
    let mut partitions = Partitions::with_capacity(estimated_count.min(MAX_GROUP_LOOKUPS));
    while checksums.peek().is_some() {
        for (checksum, position) in checksums.by_ref().take(MAX_GROUP_LOOKUPS) {
            partitions.add_entry(checksum, position);
        }
        visit(&mut partitions.0);
        partitions.0.iter_mut().for_each(Vec::clear);
    }
}

/// Calls `visit` with the entries of `partitions` in the order of their shards.
pub(crate) fn visit_in_batches(
    partitions: &[Vec<(Checksum, u32)>],
    mut visit: impl FnMut(&[(Checksum, u32)]),
) {
    let mut sorted = Vec::new();
    for partition in partitions {
        sort_by_byte(slice::from_ref(partition), 1, &mut sorted);
        sorted.chunks(BATCH_LOOKUPS).for_each(&mut visit);
    }
}

/// For two entries of one partition.
pub(crate) fn have_same_shard<T>(first: &(Checksum, T), second: &(Checksum, T)) -> bool {
    first.0.0[1] == second.0.0[1]
}

/// Fills `output` with the entries of `inputs`, stably sorted by one byte of their checksums.
pub(crate) fn sort_by_byte<T: Copy>(
    inputs: &[Vec<(Checksum, T)>],
    byte_index: usize,
    output: &mut Vec<(Checksum, T)>,
) {
    let Some(&first) = inputs.iter().flatten().next() else {
        return output.clear();
    };
    let get_digit = |entry: &(Checksum, T)| usize::from(entry.0.0[byte_index]);
    let (mut offsets, mut total_count) = ([0; 256], 0);
    (inputs.iter().flatten()).for_each(|entry| offsets[get_digit(entry)] += 1);
    for offset in &mut offsets {
        (*offset, total_count) = (total_count, total_count + *offset);
    }
    output.resize(total_count, first);
    inputs.iter().flatten().for_each(|entry| {
        let offset = &mut offsets[get_digit(entry)];
        output[*offset] = *entry;
        *offset += 1;
    });
}

/// Returns the number of threads for `entry_count` entries.
pub(crate) fn choose_thread_count(entry_count: usize) -> usize {
    if entry_count < MIN_PARALLEL_ENTRIES {
        return 1;
    }
    (thread::available_parallelism().map_or(1, NonZero::get)).min(MAX_THREAD_COUNT)
}

/// Splits `items` into at most `thread_count` runs, and returns the result of `work` for each. A
/// single run is handled by the calling thread.
pub(crate) fn map_in_parallel<T: Send, R: Send>(
    items: &mut [T],
    thread_count: usize,
    work: impl Fn(&mut [T]) -> R + Sync,
) -> Vec<R> {
    if thread_count == 1 || items.len() < 2 {
        return vec![work(items)];
    }
    let runs = items.chunks_mut(items.len().div_ceil(thread_count));
    thread::scope(|scope| {
        let threads = Vec::from_iter(runs.map(|run| scope.spawn(|| work(run))));
        let results = threads.into_iter().map(|thread| thread.join());
        Vec::from_iter(
            results.map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))),
        )
    })
}
