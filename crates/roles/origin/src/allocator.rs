//! Settings of glibc's allocator. They have no effect with another C library.
#![allow(unsafe_code)]

/// For the start, which frees and allocates large buffers in turn. Their page faults would otherwise
/// take a third of its time.
pub(crate) fn keep_freed_memory() {
    set_thresholds(32 << 20, 128 << 20);
}

/// Has blocks of 1 MiB or more returned to the kernel when they are freed. By default glibc keeps
/// them in each thread's arena, which nearly doubles the peak memory under large uploads.
pub(crate) fn return_freed_memory() {
    set_thresholds(1 << 20, 128 << 10);
    release_free_pages();
}

/// Returns the free pages between allocated blocks to the kernel.
pub(crate) fn release_free_pages() {
    // SAFETY: malloc_trim takes an integer, and works under the allocator's locks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg_attr(not(target_env = "gnu"), allow(unused_variables))]
fn set_thresholds(mapping_bytes: i32, trimming_bytes: i32) {
    // SAFETY: mallopt takes two integers, and changes the setting under the allocator's lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, mapping_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, trimming_bytes);
    }
}
