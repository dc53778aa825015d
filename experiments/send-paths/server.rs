//! Variants of the roofline loop's write path. It replaces bench/roofline/src/server.rs, and needs the crate `libc`.
//!
//! `VARIANTS` lists them, separated by spaces. They take turns in blocks of 100 viewers, so that the machine's
//! noise affects all alike. Each is a method and any number of options, joined by `+`.
//!
//! | Method or option | Effect |
//! |---|---|
//! | `copy` | One `send` from one buffer |
//! | `pieces64`, `pieces128` | One `send` with MSG_MORE for each 64 or 128 KiB |
//! | `splice` | `vmsplice` from a ring of `RING_MIB`, reused with no proof that the client has read it |
//! | `fresh` | `vmsplice` from a huge page that is replaced before each reuse |
//! | `zerocopy` | MSG_ZEROCOPY from the ring. The completions are read, but not awaited. |
//! | `huge-output`, `huge-source` | Huge pages. The ring always has them. |
//! | `one-source` | All renditions are prefixes of one buffer, which stays in the cache |
//! | `prefetch` | Prefetches the destination of the next record for writing |

#![allow(unsafe_code)]

use std::{
    io::Read,
    mem::ManuallyDrop,
    os::fd::AsRawFd,
    ptr::null_mut,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use aws_lc_rs::aead::Aad;

use crate::workload::{PART_INTERVAL, PARTS_PER_SEGMENT, RECORD_BYTES, REQUEST_BYTES, Viewer};

const WARM_UP_SEGMENTS: usize = 2;
pub const WARM_UP_DURATION: Duration = Duration::from_secs(4);
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MAX_WRITE_BYTES: usize = 700 << 10;
const BLOCK_VIEWERS: usize = 100;

#[derive(Default)]
pub struct Measurement {
    pub cpu_time: Duration,
    pub write_count: usize,
    pub byte_count: usize,
}

struct Variant {
    name: String,
    method: String,
    piece_bytes: usize,
    source: *mut u8,
    source_stride: usize,
    prefetches: bool,
    buffer: *mut u8,
    buffer_bytes: usize,
    offset: usize,
    seal_time: Duration,
    total_time: Duration,
    byte_count: usize,
}

fn allocate_buffer(length: usize, is_huge: bool) -> *mut u8 {
    let layout = std::alloc::Layout::from_size_align(length, HUGE_PAGE_BYTES).unwrap();
    unsafe {
        let pointer = std::alloc::alloc(layout);
        libc::madvise(
            pointer.cast(),
            length,
            if is_huge {
                libc::MADV_HUGEPAGE
            } else {
                libc::MADV_NOHUGEPAGE
            },
        );
        pointer.write_bytes(1, length);
        pointer
    }
}

impl Variant {
    fn new(name: &str) -> Self {
        let method = name.split('+').next().unwrap().to_owned();
        let ring_mib: usize = std::env::var("RING_MIB").map_or(1024, |text| text.parse().unwrap());
        let has_ring = ["splice", "zerocopy"].contains(&method.as_str());
        let buffer_bytes = if has_ring {
            ring_mib << 20
        } else {
            HUGE_PAGE_BYTES
        };
        Self {
            name: name.to_owned(),
            piece_bytes: method
                .strip_prefix("pieces")
                .map_or(MAX_WRITE_BYTES, |kib| kib.parse::<usize>().unwrap() << 10),
            source: allocate_buffer(16 << 20, name.contains("huge-source")),
            source_stride: if name.contains("one-source") { 0 } else { 16 },
            prefetches: name.contains("prefetch"),
            buffer: allocate_buffer(
                buffer_bytes,
                has_ring || method == "fresh" || name.contains("huge-output"),
            ),
            buffer_bytes,
            method,
            offset: 0,
            seal_time: Duration::ZERO,
            total_time: Duration::ZERO,
            byte_count: 0,
        }
    }

    fn send_response(&mut self, viewer: &mut Viewer, size: usize, pipe: [i32; 2]) -> Result<()> {
        let (start, descriptor) = (Instant::now(), viewer.socket.as_raw_fd());
        let media =
            unsafe { std::slice::from_raw_parts(self.source.add(size * self.source_stride), size) };
        let mut pieces = media.chunks(self.piece_bytes).peekable();
        while let Some(piece) = pieces.next() {
            if self.offset + piece.len() + 1024 > self.buffer_bytes {
                if self.method == "fresh" {
                    unsafe {
                        libc::madvise(self.buffer.cast(), self.buffer_bytes, libc::MADV_DONTNEED)
                    };
                }
                self.offset = 0;
            }
            let mut output = ManuallyDrop::new(unsafe {
                Vec::from_raw_parts(self.buffer.add(self.offset), 0, piece.len() + 1024)
            });
            let seal_start = Instant::now();
            for record in piece.chunks(RECORD_BYTES) {
                for line in (0..RECORD_BYTES * usize::from(self.prefetches)).step_by(64) {
                    let pointer = output
                        .as_ptr()
                        .wrapping_add(output.len() + RECORD_BYTES + line);
                    unsafe { std::arch::asm!("prefetchw [{}]", in(reg) pointer) };
                }
                let nonce = viewer.advance_nonce();
                (viewer.key).seal_out_of_place_append(
                    nonce,
                    Aad::empty(),
                    record,
                    &[],
                    &mut output,
                )?;
            }
            self.seal_time += seal_start.elapsed();
            let (pointer, length) = (output.as_mut_ptr().cast(), output.len());
            let count = match self.method.as_str() {
                "zerocopy" => unsafe {
                    let mut control = [0u64; 16];
                    let mut message: libc::msghdr = std::mem::zeroed();
                    (message.msg_control, message.msg_controllen) =
                        (control.as_mut_ptr().cast(), size_of_val(&control));
                    libc::recvmsg(descriptor, &raw mut message, libc::MSG_ERRQUEUE);
                    self.offset += length.next_multiple_of(64);
                    libc::send(descriptor, pointer, length, libc::MSG_ZEROCOPY)
                },
                "splice" | "fresh" => unsafe {
                    libc::vmsplice(
                        pipe[1],
                        &libc::iovec {
                            iov_base: pointer,
                            iov_len: length,
                        },
                        1,
                        0,
                    );
                    self.offset += length.next_multiple_of(64);
                    libc::splice(pipe[0], null_mut(), descriptor, null_mut(), length, 0)
                },
                _ => unsafe {
                    libc::send(
                        descriptor,
                        pointer,
                        length,
                        pieces.peek().map_or(0, |_| libc::MSG_MORE),
                    )
                },
            };
            ensure!(
                count == length as isize,
                "the socket took {count} of {length} bytes"
            );
        }
        self.total_time += start.elapsed();
        self.byte_count += size;
        Ok(())
    }
}

pub fn send_responses(
    mut viewers: Vec<Viewer>,
    start: Instant,
    segment_count: usize,
) -> Result<Measurement> {
    let mut variants: Vec<_> = std::env::var("VARIANTS")?
        .split(' ')
        .map(Variant::new)
        .collect();
    let mut pipe = [0; 2];
    unsafe {
        libc::pipe(pipe.as_mut_ptr());
        libc::fcntl(pipe[0], libc::F_SETPIPE_SZ, 1 << 20);
        for viewer in &viewers {
            for (name, value) in [(libc::SO_SNDBUF, 2 << 20), (libc::SO_ZEROCOPY, 1)] {
                libc::setsockopt(
                    viewer.socket.as_raw_fd(),
                    libc::SOL_SOCKET,
                    name,
                    (&raw const value).cast(),
                    4,
                );
            }
        }
    }
    for interval in 0..(WARM_UP_SEGMENTS + segment_count) * PARTS_PER_SEGMENT {
        if interval == WARM_UP_SEGMENTS * PARTS_PER_SEGMENT {
            for variant in &mut variants {
                (variant.seal_time, variant.total_time, variant.byte_count) = Default::default();
            }
        }
        thread::sleep(
            (start + PART_INTERVAL * interval as u32).saturating_duration_since(Instant::now()),
        );
        for (index, viewer) in viewers.iter_mut().enumerate() {
            (&viewer.socket).read_exact(&mut [0; REQUEST_BYTES])?;
            let variant_index =
                (index / BLOCK_VIEWERS + interval / PARTS_PER_SEGMENT) % variants.len();
            variants[variant_index].send_response(
                viewer,
                viewer.get_response_size(interval),
                pipe,
            )?;
        }
    }
    for viewer in &viewers {
        (&viewer.socket).read_exact(&mut [0; REQUEST_BYTES])?;
    }
    for variant in &variants {
        let [total_us, seal_us] = [variant.total_time, variant.seal_time]
            .map(|time| time.as_secs_f64() * 1e6 * 160_000.0 / variant.byte_count as f64);
        eprintln!(
            "{}: {total_us:.1} µs per 160 kB, of which sealing {seal_us:.1}",
            variant.name
        );
    }
    Ok(Measurement {
        write_count: viewers.len() * segment_count * PARTS_PER_SEGMENT,
        ..Measurement::default()
    })
}
