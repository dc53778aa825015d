//! Logs the duration of each step of an upload, with `LIVETIER_LOG=upload_phases=trace`.
//! `bench/origin/acknowledgements.py` summarizes these events.

use tokio::time::Instant;

/// Logs that `phase` has taken the time since `start`, for parts of `byte_count` bytes.
pub(crate) fn trace_phase(phase: &str, byte_count: usize, start: Instant) {
    tracing::trace!(
        target: "upload_phases",
        byte_count,
        duration_us = start.elapsed().as_micros() as u64,
        "{phase}"
    );
}
