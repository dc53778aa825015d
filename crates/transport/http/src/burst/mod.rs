//! Sizes the bursts in which the kernel sends a connection's output.
//!
//! Each burst costs a pacing timer and a pass through the network stack. By default a burst is 1 ms at the pacing
//! rate, and bursts then take most of an edge's CPU time. `deploy/systemd/61-livetier-edge.conf` allows 64 KiB on
//! every connection, which overflows the queue of a slow link. So each write is divided into messages that end
//! with MSG_EOR, which the kernel never merges, and their length follows the connection's rate and losses.
//! `journal/burst-size.md` has the measurements.

use std::io::{self, IoSlice, Write};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};

use crate::socket_progress::{SocketProgress, read_path_rate};

/// The kernel's own limit, less the headers.
const MAX_BURST_BYTES: u32 = 63 * 1024;
/// Two segments of a usual path. It bounds the number of messages in a write.
const MIN_BURST_BYTES: u32 = 2400;

/// The time that a burst takes on the path. At first it fits in a short queue beside BBR's probes.
const INITIAL_DURATION_MS: f32 = 6.0;
/// The kernel's default, so that a path that keeps losing packets is no worse off than without the sysctl.
const MIN_DURATION_MS: f32 = 1.0;
/// A longer burst would delay the other traffic of a slow link.
const MAX_DURATION_MS: f32 = 32.0;
const UPDATE_INTERVAL: Duration = Duration::from_millis(600);
/// The factor at each update without loss. The first burst that is too long then loses only its end.
const GROWTH_FACTOR: f32 = 1.3;
/// Retransmissions beyond this share halve the duration, and stop its growth for [`HOLD_UPDATE_COUNT`] updates.
const MAX_LOSS_SHARE: f32 = 0.01;
const HOLD_UPDATE_COUNT: u8 = 32;

/// The burst size of one connection.
pub struct BurstSizer {
    /// `None` leaves the size to the kernel.
    max_bytes: Option<u32>,
    duration_ms: f32,
    /// `None` if two segments already fill a burst, as on loopback, or if the socket has no statistics.
    update_time: Option<Instant>,
    /// The remaining updates without growth after a loss.
    hold_count: u8,
    /// The low bits of the socket's counters at the last update.
    acknowledged_bytes: u32,
    retransmitted_bytes: u32,
}

/// A socket that sends in the bursts of a [`BurstSizer`].
pub struct BurstSocket<'a, S> {
    pub socket: &'a mut S,
    pub sizer: &'a mut BurstSizer,
}

impl BurstSizer {
    pub fn new(now: Instant) -> Self {
        Self {
            max_bytes: None,
            duration_ms: INITIAL_DURATION_MS,
            update_time: Some(now),
            hold_count: 0,
            acknowledged_bytes: 0,
            retransmitted_bytes: 0,
        }
    }

    /// Whether the path divides a write into many packets, unlike loopback. It is true until the first large write.
    pub fn has_small_segments(&self) -> bool {
        self.update_time.is_some()
    }

    fn update_if_due(&mut self, socket: &impl AsFd) {
        let now = Instant::now();
        if self.update_time.take_if(|time| *time <= now).is_some()
            && let Some(progress) = SocketProgress::read_from(socket)
            && 2 * progress.max_segment_bytes < u64::from(MAX_BURST_BYTES)
        {
            self.update_size(&progress, read_path_rate(socket, &progress));
            self.update_time = Some(now + UPDATE_INTERVAL);
        }
    }

    fn update_size(&mut self, progress: &SocketProgress, bytes_per_s: u64) {
        let advance_counter = |counter: &mut u32, total: u64| {
            (total as u32).wrapping_sub(std::mem::replace(counter, total as u32))
        };
        let acknowledged_bytes =
            advance_counter(&mut self.acknowledged_bytes, progress.acknowledged_bytes);
        let lost_bytes =
            advance_counter(&mut self.retransmitted_bytes, progress.retransmitted_bytes);
        let segment_bytes = (progress.max_segment_bytes as u32).max(1);
        let bytes_per_ms = bytes_per_s as f32 / 1000.0;
        // A late acknowledgement alone makes TCP repeat one segment.
        if lost_bytes.saturating_sub(segment_bytes) as f32
            > MAX_LOSS_SHARE * acknowledged_bytes as f32
        {
            self.duration_ms = (self.duration_ms.min(MAX_BURST_BYTES as f32 / bytes_per_ms) / 2.0)
                .max(MIN_DURATION_MS);
            self.hold_count = HOLD_UPDATE_COUNT;
        } else if self.hold_count > 0 {
            self.hold_count -= 1;
        } else if self
            .max_bytes
            .is_some_and(|max_bytes| acknowledged_bytes > max_bytes)
        {
            self.duration_ms = (self.duration_ms * GROWTH_FACTOR).min(MAX_DURATION_MS);
        }
        let max_bytes = ((self.duration_ms * bytes_per_ms) as u32 / segment_bytes * segment_bytes)
            .max(MIN_BURST_BYTES.next_multiple_of(segment_bytes));
        self.max_bytes = (max_bytes < MAX_BURST_BYTES).then_some(max_bytes);
    }
}

impl<S: Write + AsFd> Write for BurstSocket<'_, S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.get_max_bytes(bytes.len()) {
            Some(max_bytes) => send_bursts(self.socket, &[IoSlice::new(bytes)], max_bytes),
            None => self.socket.write(bytes),
        }
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match self.get_max_bytes(slices.iter().map(|slice| slice.len()).sum()) {
            Some(max_bytes) => send_bursts(self.socket, slices, max_bytes),
            None => self.socket.write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<S: AsFd> BurstSocket<'_, S> {
    /// Returns the burst size for a write of `length` bytes.
    fn get_max_bytes(&mut self, length: usize) -> Option<usize> {
        if length > MIN_BURST_BYTES as usize {
            self.sizer.update_if_due(self.socket);
        }
        self.sizer.max_bytes.map(|max_bytes| max_bytes as usize)
    }
}

/// Sends `slices` in messages of `max_bytes`, with one system call. Returns the length of the prefix that was
/// sent: since 4.9, Linux stops at the first message that it takes only in part.
fn send_bursts(socket: &impl AsFd, slices: &[IoSlice], max_bytes: usize) -> io::Result<usize> {
    let (mut pieces, mut boundaries, mut space) = (Vec::new(), Vec::new(), 0);
    for mut rest in slices.iter().map(|slice| &**slice) {
        while !rest.is_empty() {
            if space == 0 {
                boundaries.push(pieces.len());
                space = max_bytes;
            }
            let piece;
            (piece, rest) = rest.split_at(space.min(rest.len()));
            pieces.push(IoSlice::new(piece));
            space -= piece.len();
        }
    }
    boundaries.push(pieces.len());
    let mut controls = Vec::from_iter(boundaries.iter().map(|_| SendAncillaryBuffer::default()));
    let mut messages: Vec<_> = (boundaries.windows(2).zip(&mut controls))
        .map(|(range, control)| MMsgHdr::new(&pieces[range[0]..range[1]], control))
        .collect();
    let count = sendmmsg(socket, &mut messages, SendFlags::EOR | SendFlags::NOSIGNAL)?;
    let sent_bytes: usize = messages[..count].iter().map(MMsgHdr::bytes_sent).sum();
    let last_bytes = messages[..count].last().map_or(0, MMsgHdr::bytes_sent);
    match sent_bytes - last_bytes == count.saturating_sub(1) * max_bytes {
        true => Ok(sent_bytes),
        false => Err(io::Error::other(
            "sendmmsg continued after a partial message",
        )),
    }
}

#[cfg(test)]
mod tests;
