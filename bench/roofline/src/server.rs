//! The measured loop.

use std::{
    io::{Read, Write},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use aws_lc_rs::aead::Aad;
use rustix::time::{ClockId, clock_gettime};

use crate::workload::{PART_INTERVAL, PARTS_PER_SEGMENT, RECORD_BYTES, REQUEST_BYTES, Viewer};

/// Lets congestion windows and socket buffers grow before the measurement.
const WARM_UP_SEGMENTS: usize = 2;
pub const WARM_UP_DURATION: Duration =
    PART_INTERVAL.saturating_mul((WARM_UP_SEGMENTS * PARTS_PER_SEGMENT) as u32);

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
    let largest_size = viewers
        .iter()
        .map(|viewer| viewer.get_response_size(0))
        .max()
        .unwrap_or(0);
    let media: Vec<u8> = (0..=u8::MAX).cycle().take(largest_size).collect();
    let (mut output, mut measurement) = (Vec::new(), Measurement::default());
    for interval in 0..(WARM_UP_SEGMENTS + segment_count) * PARTS_PER_SEGMENT {
        if interval == WARM_UP_SEGMENTS * PARTS_PER_SEGMENT {
            measurement = Measurement::default();
        }
        thread::sleep(
            (start + PART_INTERVAL * interval as u32).saturating_duration_since(Instant::now()),
        );
        let initial_cpu_time = get_thread_cpu_time()?;
        for viewer in &mut viewers {
            read_request(viewer)?;
            encrypt_response(
                &media[..viewer.get_response_size(interval)],
                viewer,
                &mut output,
            )?;
            viewer.socket.write_all(&output)?;
            measurement.byte_count += output.len();
        }
        measurement.cpu_time += get_thread_cpu_time()? - initial_cpu_time;
        measurement.write_count += viewers.len();
    }
    // The last requests show that the clients have verified every response.
    viewers.iter().try_for_each(read_request)?;
    Ok(measurement)
}

fn read_request(viewer: &Viewer) -> Result<()> {
    Ok((&viewer.socket).read_exact(&mut [0; REQUEST_BYTES])?)
}

fn encrypt_response(plaintext: &[u8], viewer: &mut Viewer, output: &mut Vec<u8>) -> Result<()> {
    output.clear();
    for record in plaintext.chunks(RECORD_BYTES) {
        let nonce = viewer.advance_nonce();
        (viewer.key).seal_out_of_place_append(nonce, Aad::empty(), record, &[], output)?;
    }
    Ok(())
}

fn get_thread_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}
