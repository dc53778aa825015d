//! Variants of the roofline loop's I/O. It replaces bench/roofline/src/server.rs.
//!
//! | Variable | Effect |
//! |---|---|
//! | `COPY=1` | Copies before it encrypts, as the roofline does |
//! | `GROUP=N` | Encrypts for N viewers, and then writes to all of them |
//! | `URING=1` | Submits a group's reads and writes with one `io_uring_enter` |
//! | `ZERO_COPY=1` | With `URING`, uses `IORING_OP_SEND_ZC` |

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use aws_lc_rs::aead::Aad;
use io_uring::{IoUring, cqueue, opcode, types::Fd};
use rustix::time::{ClockId, clock_gettime};

use crate::workload::{PART_INTERVAL, PARTS_PER_SEGMENT, RECORD_BYTES, REQUEST_BYTES, Viewer};

const WARM_UP_SEGMENTS: usize = 2;
const MSG_WAITALL: i32 = 0x100;

#[derive(Default)]
pub struct Measurement {
    pub cpu_time: Duration,
    pub write_count: usize,
    pub byte_count: usize,
}

pub fn send_responses(
    mut viewers: Vec<Viewer>,
    start: Instant,
    segment_count: usize,
) -> Result<Measurement> {
    let read_variable = |name| std::env::var(name).map_or(0, |text| text.parse::<usize>().unwrap());
    let [copy, group_size, uring, zero_copy] =
        ["COPY", "GROUP", "URING", "ZERO_COPY"].map(read_variable);
    let media = vec![1; 1 << 20];
    let mut outputs = vec![Vec::new(); group_size.max(1)];
    let mut ring = IoUring::builder()
        .setup_single_issuer()
        .setup_defer_taskrun()
        .build(1024)?;
    let mut measurement = Measurement::default();
    for interval in 0..(WARM_UP_SEGMENTS + segment_count) * PARTS_PER_SEGMENT {
        if interval == WARM_UP_SEGMENTS * PARTS_PER_SEGMENT {
            measurement = Measurement::default();
        }
        std::thread::sleep(start + PART_INTERVAL * interval as u32 - Instant::now());
        let initial_cpu_time = clock_gettime(ClockId::ThreadCPUTime);
        for group in viewers.chunks_mut(outputs.len()) {
            for (viewer, output) in group.iter_mut().zip(&mut outputs) {
                encrypt_response(
                    &media[..viewer.get_response_size(interval)],
                    viewer,
                    output,
                    copy == 1,
                )?;
                measurement.byte_count += output.len();
            }
            if uring == 1 {
                submit_group(&mut ring, group, &outputs, zero_copy == 1)?;
                continue;
            }
            for (viewer, output) in group.iter_mut().zip(&outputs) {
                viewer.socket.read_exact(&mut [0; REQUEST_BYTES])?;
                viewer.socket.write_all(output)?;
            }
        }
        measurement.cpu_time +=
            Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - initial_cpu_time)?;
        measurement.write_count += viewers.len();
    }
    viewers
        .iter_mut()
        .try_for_each(|viewer| viewer.socket.read_exact(&mut [0; REQUEST_BYTES]))?;
    Ok(measurement)
}

#[allow(unsafe_code)]
fn submit_group(
    ring: &mut IoUring,
    group: &[Viewer],
    outputs: &[Vec<u8>],
    is_zero_copy: bool,
) -> Result<()> {
    let mut request = [0; REQUEST_BYTES];
    for (viewer, output) in group.iter().zip(outputs) {
        let (socket, length) = (Fd(viewer.socket.as_raw_fd()), output.len() as u32);
        let receive = opcode::Recv::new(socket, request.as_mut_ptr(), REQUEST_BYTES as u32)
            .flags(MSG_WAITALL)
            .build();
        let send = if is_zero_copy {
            opcode::SendZc::new(socket, output.as_ptr(), length)
                .flags(MSG_WAITALL)
                .build()
        } else {
            opcode::Send::new(socket, output.as_ptr(), length)
                .flags(MSG_WAITALL)
                .build()
        };
        // SAFETY: `request` and `outputs` outlive the loop below, which waits for every completion.
        unsafe { ring.submission().push_multiple(&[receive, send])? };
    }
    let mut pending_count = 2 * group.len();
    while pending_count > 0 {
        ring.submit_and_wait(pending_count)?;
        for completion in ring.completion() {
            ensure!(
                completion.result() >= 0,
                "io_uring operation failed with {}",
                completion.result()
            );
            pending_count -= usize::from(!cqueue::more(completion.flags()));
        }
    }
    Ok(())
}

fn encrypt_response(
    plaintext: &[u8],
    viewer: &mut Viewer,
    output: &mut Vec<u8>,
    copies_first: bool,
) -> Result<()> {
    output.clear();
    for record in plaintext.chunks(RECORD_BYTES) {
        let (offset, nonce) = (output.len(), viewer.advance_nonce());
        if copies_first {
            output.extend_from_slice(record);
            let tag = viewer.key.seal_in_place_separate_tag(
                nonce,
                Aad::empty(),
                &mut output[offset..],
            )?;
            output.extend_from_slice(tag.as_ref());
        } else {
            viewer
                .key
                .seal_out_of_place_append(nonce, Aad::empty(), record, &[], output)?;
        }
    }
    Ok(())
}
