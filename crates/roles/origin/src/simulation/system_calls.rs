//! Replaces the C library's file functions in the test program, so that a [`Disk`] sees each call.
//!
//! The linker prefers these definitions to the library's. `statvfs`, `fadvise` and `fallocate` do
//! not go through the library, and never fail here.
#![allow(unsafe_code)]

use std::{
    cell::Cell,
    ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void},
    fs,
    mem::ManuallyDrop,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;

use super::disk::Disk;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Call {
    Open,
    Create,
    Read,
    Write,
    Sync,
    Stat,
    Truncate,
    Rename,
    Unlink,
    Lock,
    OpenDirectory,
    ReadDirectory,
    CreateDirectory,
}

thread_local! {
    /// It has no destructor, because a thread calls these functions until its very end.
    static ACTIVE_DISK: Cell<Option<ManuallyDrop<Arc<Mutex<Disk>>>>> = const { Cell::new(None) };
}

/// Directs each file call of `work` to `disk`.
pub fn run_on_disk<T>(disk: &Arc<Mutex<Disk>>, work: impl FnOnce() -> T) -> T {
    disk.lock().errors.begin_job();
    ACTIVE_DISK.set(Some(ManuallyDrop::new(disk.clone())));
    let result = work();
    drop(ACTIVE_DISK.take().map(ManuallyDrop::into_inner));
    result
}

/// Returns `None` if no disk is active. The calls of `work` itself go to the library.
fn access_disk(work: impl FnOnce(&mut Disk) -> bool) -> Option<bool> {
    let disk = ACTIVE_DISK.take()?;
    // SAFETY: the pointer is to this thread's errno.
    let (errno, previous_errno) = unsafe { (libc::__errno_location(), *libc::__errno_location()) };
    let is_successful = work(&mut disk.lock());
    ACTIVE_DISK.set(Some(disk));
    // SAFETY: as above. A caller of readdir64 tells its end from an error by an unchanged errno.
    unsafe {
        *errno = if is_successful {
            previous_errno
        } else {
            libc::EIO
        }
    };
    Some(is_successful)
}

fn get_descriptor_link(descriptor: c_int) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

fn resolve_descriptor(descriptor: c_int) -> Option<PathBuf> {
    fs::read_link(get_descriptor_link(descriptor)).ok()
}

/// # Safety
///
/// `path` must be null or a C string.
unsafe fn resolve_path(path: *const c_char) -> Option<PathBuf> {
    // SAFETY: the caller guarantees it.
    let bytes = (!path.is_null()).then(|| unsafe { CStr::from_ptr(path) }.to_bytes())?;
    (!bytes.is_empty()).then(|| OsStr::from_bytes(bytes).into())
}

/// Defines a function that returns `$failure` if the active disk fails `$call` on `$path`.
macro_rules! intercept_calls {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty = $failure:expr, $call:expr, $path:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $output {
            type Function = unsafe extern "C" fn($($type),*) -> $output;
            static ORIGINAL: OnceLock<Function> = OnceLock::new();
            // SAFETY: the arguments and the signature are those of the library's function.
            unsafe {
                if access_disk(|disk| !disk.errors.should_fail($call, || $path)) == Some(false) {
                    return $failure;
                }
                let original = ORIGINAL.get_or_init(|| {
                    let name = concat!(stringify!($name), "\0").as_ptr().cast();
                    std::mem::transmute::<*mut c_void, Function>(libc::dlsym(libc::RTLD_NEXT, name))
                });
                original($($argument),*)
            }
        }
    )*};
}

intercept_calls! {
    open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int = -1,
        if flags & libc::O_CREAT == 0 { Call::Open } else { Call::Create }, resolve_path(path);
    read(descriptor: c_int, buffer: *mut c_void, length: usize) -> isize = -1,
        Call::Read, resolve_descriptor(descriptor);
    pread64(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize = -1,
        Call::Read, resolve_descriptor(descriptor);
    write(descriptor: c_int, buffer: *const c_void, length: usize) -> isize = -1,
        Call::Write, resolve_descriptor(descriptor);
    pwrite64(descriptor: c_int, buffer: *const c_void, length: usize, offset: i64) -> isize = -1,
        Call::Write, resolve_descriptor(descriptor);
    statx(descriptor: c_int, path: *const c_char, flags: c_int, mask: c_uint, buffer: *mut c_void) -> c_int = -1,
        Call::Stat, resolve_path(path).or_else(|| resolve_descriptor(descriptor));
    ftruncate64(descriptor: c_int, length: i64) -> c_int = -1,
        Call::Truncate, resolve_descriptor(descriptor);
    rename(path: *const c_char, new_path: *const c_char) -> c_int = -1,
        Call::Rename, resolve_path(path);
    unlink(path: *const c_char) -> c_int = -1,
        Call::Unlink, resolve_path(path);
    flock(descriptor: c_int, operation: c_int) -> c_int = -1,
        Call::Lock, resolve_descriptor(descriptor);
    opendir(path: *const c_char) -> *mut libc::DIR = std::ptr::null_mut(),
        Call::OpenDirectory, resolve_path(path);
    readdir64(directory: *mut libc::DIR) -> *mut c_void = std::ptr::null_mut(),
        Call::ReadDirectory, resolve_descriptor(libc::dirfd(directory));
    mkdir(path: *const c_char, mode: c_uint) -> c_int = -1,
        Call::CreateDirectory, resolve_path(path);
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    match access_disk(|disk| disk.sync_path(&get_descriptor_link(descriptor))) {
        Some(false) => -1,
        _ => 0,
    }
}
