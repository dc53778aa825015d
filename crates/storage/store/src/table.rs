//! The map from checksums to locations, with 26 bytes for each part.
//!
//! The first two bytes of a checksum select a shard, which is a sorted array. Checksums are uniform,
//! so the next bytes predict the position in it, and a lookup reads one or two cache lines. A shard
//! grows by itself, without the pause in which a hash table would move all its entries.

use std::{hint::black_box, mem, ops::Range};

use livetier_timeline::{Checksum, MAX_PART_BYTES};

use crate::{
    bulk::{PARTITION_COUNT, Partitions, have_same_shard, map_in_parallel, sort_by_byte},
    format::{Entry, FileId, Location},
};

pub(crate) const SHARD_COUNT: usize = 1 << 16;
/// Generations are compared modulo this count.
pub(crate) const GENERATION_COUNT: u8 = 64;
/// A shard grows by this fraction of its length, and shrinks when twice as much is unused.
const GROWTH_DIVISOR: usize = 32;

const LENGTH_BITS: u32 = MAX_PART_BYTES.ilog2() + 1;
const UNREADABLE_BIT: u32 = 1 << LENGTH_BITS;
const GENERATION_SHIFT: u32 = LENGTH_BITS + 1;
const _: () = assert!(GENERATION_SHIFT + GENERATION_COUNT.ilog2() <= u32::BITS);

pub(crate) struct PartTable {
    shards: Vec<Vec<Slot>>,
    entry_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IndexedPart {
    pub location: Location,
    /// The latest garbage collection that must keep the part is the one after this.
    pub generation: u8,
    /// The latest read failed with an I/O error, which may be transient.
    pub is_unreadable: bool,
}

#[derive(Clone, Copy)]
#[repr(C, packed(2))]
struct Slot {
    /// The last 14 bytes of the checksum, as numbers.
    high: u64,
    middle: u32,
    low: u16,
    file: u32,
    offset: u32,
    /// The length, then the flag and the generation.
    bits: u32,
}

impl Default for PartTable {
    fn default() -> Self {
        Self {
            shards: vec![Vec::new(); SHARD_COUNT],
            entry_count: 0,
        }
    }
}

impl PartTable {
    /// Returns a table with the first copy of each part of `inputs`, and all later copies in the
    /// order of the files.
    pub fn from_partitions(
        mut inputs: Vec<Partitions<Location>>,
        thread_count: usize,
    ) -> (Self, Vec<Entry>) {
        let mut table = Self::default();
        let shards = table.shards.chunks_mut(SHARD_COUNT / PARTITION_COUNT);
        let mut partitions = Vec::from_iter(shards.enumerate().map(|(index, shards)| {
            let entries = inputs
                .iter_mut()
                .map(|input| mem::take(&mut input.0[index]));
            (shards, Vec::from_iter(entries))
        }));
        let later_copies = map_in_parallel(&mut partitions, thread_count, |partitions| {
            let (mut later_copies, mut presorted, mut sorted) =
                (Vec::new(), [Vec::new()], Vec::new());
            for (shards, entries) in partitions {
                sort_by_byte(&mem::take(entries), 2, &mut presorted[0]);
                sort_by_byte(&presorted, 1, &mut sorted);
                fill_shards(shards, &mut sorted, &mut later_copies);
            }
            later_copies
        });
        let mut later_copies = later_copies.concat();
        later_copies.sort_unstable_by_key(|&(_, location)| location);
        table.entry_count = table.shards.iter().map(Vec::len).sum();
        (table, later_copies)
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn find_part(&self, checksum: Checksum) -> Option<IndexedPart> {
        let shard = &self.shards[select_shard(checksum)];
        Some(shard[search_shard(shard, checksum).ok()?].to_part())
    }

    /// Applies `update` to the entry of `checksum`, and returns whether there is one.
    pub fn update_part(
        &mut self,
        checksum: Checksum,
        update: impl FnOnce(&mut IndexedPart),
    ) -> bool {
        let shard = &mut self.shards[select_shard(checksum)];
        let Ok(index) = search_shard(shard, checksum) else {
            return false;
        };
        let mut part = shard[index].to_part();
        update(&mut part);
        shard[index] = Slot::new(checksum, part);
        true
    }

    /// Adds an entry, or replaces that of `checksum`.
    pub fn insert_part(&mut self, checksum: Checksum, part: IndexedPart) {
        let shard = &mut self.shards[select_shard(checksum)];
        match search_shard(shard, checksum) {
            Ok(index) => shard[index] = Slot::new(checksum, part),
            Err(index) => {
                if shard.len() == shard.capacity() {
                    shard.reserve_exact(shard.len() / GROWTH_DIVISOR + 2);
                }
                shard.insert(index, Slot::new(checksum, part));
                self.entry_count += 1;
            }
        }
    }

    pub fn remove_part(&mut self, checksum: Checksum) {
        let shard = &mut self.shards[select_shard(checksum)];
        if let Ok(index) = search_shard(shard, checksum) {
            shard.remove(index);
            self.entry_count -= 1;
        }
    }

    /// Reads each cache line of the shard of `checksum`, if `lookup_count` lookups would read a large
    /// share of them. These reads do not depend on each other, so the processor overlaps their misses.
    pub fn prefetch_shard(&self, checksum: Checksum, lookup_count: usize) {
        let shard = &self.shards[select_shard(checksum)];
        if 32 * lookup_count >= shard.len() {
            black_box(shard.iter().step_by(2).fold(0, |sum, slot| sum ^ slot.bits));
        }
    }

    /// Visits whole shards from `first_shard` on, until it has seen `min_entry_count` entries, and
    /// removes the entries that are not `is_kept`. Returns the shards that it has visited.
    pub fn retain_parts(
        &mut self,
        first_shard: usize,
        min_entry_count: usize,
        mut is_kept: impl FnMut(Checksum, IndexedPart) -> bool,
    ) -> Range<usize> {
        let (mut visited, mut visited_count) = (first_shard..first_shard, 0);
        for shard in &mut self.shards[first_shard..] {
            let (shard_index, length) = (visited.end, shard.len());
            visited.end += 1;
            if length == 0 {
                continue;
            }
            shard.retain(|slot| is_kept(slot.to_checksum(shard_index), slot.to_part()));
            self.entry_count -= length - shard.len();
            if shard.capacity() - shard.len() > 2 * (shard.len() / GROWTH_DIVISOR + 1) {
                shard.shrink_to_fit();
            }
            visited_count += length;
            if visited_count >= min_entry_count {
                break;
            }
        }
        visited
    }
}

impl IndexedPart {
    pub fn new(location: Location, generation: u8) -> Self {
        Self {
            location,
            generation,
            is_unreadable: false,
        }
    }
}

impl Slot {
    fn new(checksum: Checksum, part: IndexedPart) -> Self {
        let key = u128::from_be_bytes(checksum.0);
        Self {
            high: (key >> 48) as u64,
            middle: (key >> 16) as u32,
            low: key as u16,
            file: part.location.file.0,
            offset: part.location.offset,
            bits: part.location.length
                | (u32::from(part.is_unreadable) * UNREADABLE_BIT)
                | (u32::from(part.generation) << GENERATION_SHIFT),
        }
    }

    fn to_part(self) -> IndexedPart {
        IndexedPart {
            location: Location {
                file: FileId(self.file),
                offset: self.offset,
                length: self.bits % UNREADABLE_BIT,
            },
            generation: (self.bits >> GENERATION_SHIFT) as u8,
            is_unreadable: self.bits & UNREADABLE_BIT != 0,
        }
    }

    fn to_checksum(self, shard_index: usize) -> Checksum {
        Checksum((((shard_index as u128) << 112) | self.to_key()).to_be_bytes())
    }

    /// Returns the last 14 bytes of the checksum as one number.
    fn to_key(self) -> u128 {
        (u128::from(self.high) << 48) | (u128::from(self.middle) << 16) | u128::from(self.low)
    }
}

fn select_shard(checksum: Checksum) -> usize {
    usize::from(u16::from_be_bytes([checksum.0[0], checksum.0[1]]))
}

fn predict_index(shard: &[Slot], checksum: Checksum) -> usize {
    (usize::from(u16::from_be_bytes([checksum.0[2], checksum.0[3]])) * shard.len()) >> 16
}

/// Like [`slice::binary_search`]. It scans from the predicted index, which is wrong by about a
/// third of the square root of the length.
fn search_shard(shard: &[Slot], checksum: Checksum) -> Result<usize, usize> {
    let key = u128::from_be_bytes(checksum.0) << 16 >> 16;
    let mut index = predict_index(shard, checksum);
    while index > 0 && shard[index - 1].to_key() >= key {
        index -= 1;
    }
    while index < shard.len() && shard[index].to_key() < key {
        index += 1;
    }
    match shard.get(index) {
        Some(slot) if slot.to_key() == key => Ok(index),
        _ => Err(index),
    }
}

/// Fills the `shards` of one partition, whose `entries` are ordered by their first three bytes.
fn fill_shards(shards: &mut [Vec<Slot>], entries: &mut [Entry], later_copies: &mut Vec<Entry>) {
    for entries in entries.chunk_by_mut(have_same_shard) {
        for run in entries.chunk_by_mut(|first, second| first.0.0[2] == second.0.0[2]) {
            run.sort_unstable_by_key(|&(checksum, location)| {
                (u128::from_be_bytes(checksum.0), location)
            });
        }
        let shard = &mut shards[usize::from(entries[0].0.0[1])];
        shard.reserve_exact(entries.len());
        for copies in entries.chunk_by(|first, second| first.0 == second.0) {
            shard.push(Slot::new(copies[0].0, IndexedPart::new(copies[0].1, 0)));
            later_copies.extend(&copies[1..]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    /// Few shards and few suffixes, so that checksums repeat and shards grow.
    fn generate_entry() -> impl Strategy<Value = Entry> {
        let checksum = (0..2u8, any::<u8>(), 0..2u8).prop_map(|(shard, high, low)| {
            let mut bytes = [shard * u8::MAX; 16];
            (bytes[2], bytes[15]) = (high, low);
            Checksum(bytes)
        });
        let location = (any::<u32>(), any::<u32>(), 1..=MAX_PART_BYTES);
        let location = location.prop_map(|(file, offset, length)| Location {
            file: FileId(file),
            offset,
            length,
        });
        (checksum, location)
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 32, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn table_behaves_like_a_map(
            mut loaded in prop::collection::vec(generate_entry(), 0..400),
            changes in prop::collection::vec((generate_entry(), 0..GENERATION_COUNT, 0..3u8), 0..400),
        ) {
            let mut partitions = [(); 2].map(|()| Partitions::with_capacity(0));
            for (index, &(checksum, location)) in loaded.iter().enumerate() {
                partitions[index % 2].add_entry(checksum, location);
            }
            let (mut table, later_copies) = PartTable::from_partitions(partitions.into(), 3);
            loaded.sort_by_key(|&(_, location)| location);
            let mut expected = BTreeMap::new();
            for &(checksum, location) in &loaded {
                expected.entry(checksum).or_insert(IndexedPart::new(location, 0));
            }
            prop_assert_eq!(later_copies.len() + expected.len(), loaded.len());
            for ((checksum, location), generation, action) in changes {
                let part = IndexedPart { location, generation, is_unreadable: generation % 2 == 0 };
                match action {
                    0 => { table.insert_part(checksum, part); expected.insert(checksum, part); }
                    1 => { table.remove_part(checksum); expected.remove(&checksum); }
                    _ => prop_assert_eq!(
                        table.update_part(checksum, |stored| *stored = part),
                        expected.get_mut(&checksum).map(|stored| *stored = part).is_some()
                    ),
                }
                prop_assert_eq!(table.find_part(checksum), expected.get(&checksum).copied());
            }
            prop_assert_eq!(table.count_entries(), expected.len());
            let (mut visited, mut first_shard) = (Vec::new(), 0);
            while first_shard < SHARD_COUNT {
                first_shard = table.retain_parts(first_shard, 1, |checksum, part| { visited.push((checksum, part)); false }).end;
            }
            prop_assert_eq!((visited, table.count_entries()), (Vec::from_iter(expected), 0));
        }
    }
}
