//! Cache prefetching. A thread visits thousands of connections in turn, so the state of each has left
//! the core's caches since its last visit.

use slab::Slab;

const CACHE_LINE_BYTES: usize = 64;
/// Linux maps nothing below it, so a smaller word is a tag or a length.
const MIN_ADDRESS: usize = 4096;

/// Prefetches the entries of a [`Slab`]. Its own accessors would wait for the tag of the entry.
#[derive(Default)]
pub struct SlabPrefetcher {
    start_address: usize,
    entry_bytes: usize,
}

impl SlabPrefetcher {
    /// Call it after each insertion at `index`, which may have moved the entries of `slab`. The tag of
    /// an entry must fit in a niche of `T`, as a debug build checks.
    pub fn new<T>(slab: &Slab<T>, index: usize) -> Self {
        let start_address = std::ptr::from_ref(&slab[index]).addr() - index * size_of::<T>();
        debug_assert!(
            (slab.get(0)).is_none_or(|first| std::ptr::from_ref(first).addr() == start_address)
        );
        Self {
            start_address,
            entry_bytes: size_of::<T>(),
        }
    }

    /// Accepts any `index`.
    #[inline]
    pub fn prefetch_entry(&self, index: usize) {
        let offset = index.wrapping_mul(self.entry_bytes);
        prefetch_range(self.start_address.wrapping_add(offset), self.entry_bytes);
    }
}

/// Starts to load `value` into the cache, without waiting for it. It does nothing on processors
/// other than x86-64.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// Prefetches `length` bytes at each address that `handle` holds, except for `known_address`. This
/// reaches the heap block of a library's type that does not expose it.
#[inline]
pub fn prefetch_pointees<T>(handle: &T, known_address: usize, length: usize) {
    for word in iter_words(handle).filter(|&word| word >= MIN_ADDRESS && word != known_address) {
        prefetch_range(word, length);
    }
}

#[inline]
fn prefetch_range(start: usize, length: usize) {
    for offset in (0..start % CACHE_LINE_BYTES + length).step_by(CACHE_LINE_BYTES) {
        prefetch_address(std::ptr::without_provenance(start.wrapping_add(offset)));
    }
}

/// Iterates over the machine words of `value`. Its padding yields arbitrary bits.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline]
fn iter_words<T>(value: &T) -> impl Iterator<Item = usize> {
    (0..size_of::<T>() / size_of::<usize>()).map(move |index| {
        let word;
        // SAFETY: the word at `index` is within `value`, which is borrowed. Unlike a Rust read, the
        // instruction accepts padding and any alignment, and always yields an initialized integer.
        unsafe {
            std::arch::asm!(
                "mov {word}, [{start} + 8 * {index}]",
                word = lateout(reg) word,
                start = in(reg) std::ptr::from_ref(value),
                index = in(reg) index,
                options(nostack, preserves_flags, readonly),
            );
        }
        word
    })
}

#[cfg(not(target_arch = "x86_64"))]
fn iter_words<T>(_value: &T) -> impl Iterator<Item = usize> {
    std::iter::empty()
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline]
fn prefetch_address(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_address(_address: *const i8) {}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn words_of_a_handle_include_its_pointer() {
        let handle = (1u8, Box::new([0u8; 100]), u32::MAX);
        assert!(iter_words(&handle).any(|word| word == handle.1.as_ptr().addr()));
        assert_eq!(iter_words(&[u8::MAX; 15]).collect::<Vec<_>>(), [usize::MAX]);
        prefetch_pointees(&[usize::MAX, MIN_ADDRESS], 0, 1000);
    }
}
