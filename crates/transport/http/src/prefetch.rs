//! Cache prefetching. A thread visits thousands of connections in turn, so the state of each has left
//! the core's caches since its last visit.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load `value` into the cache, without waiting for it. It does nothing on processors
/// other than x86-64.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let length = start.addr() % CACHE_LINE_BYTES + size_of_val(value);
    for offset in (0..length).step_by(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(offset));
    }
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
