//! A model of a network path and of TCP on it, on the Tokio clock.

use std::{ops::Range, sync::Arc, time::Duration};

use livetier_relay::Transport;
use parking_lot::Mutex;
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split},
    sync::{Semaphore, mpsc},
    time::{Instant, sleep, sleep_until},
};

const INITIAL_WINDOW_BYTES: usize = 14_600;
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// Timers have this resolution.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// The properties of a path. Times count from [`Path::start_clock`].
#[derive(Clone, Debug, Default)]
pub struct PathSpec {
    pub round_trip_ms: u64,
    /// From this time on, the round trip is this much longer.
    pub delay_step_ms: Option<(u64, u64)>,
    pub jitter_ms: u64,
    /// Nothing passes during this time.
    pub pause_ms: Range<u64>,
    pub has_slow_start: bool,
    /// Shared by the responses of all connections.
    pub bytes_per_s: Option<f64>,
}

pub struct Path {
    spec: PathSpec,
    started_at: Mutex<Option<Instant>>,
    idle_at: Mutex<Instant>,
    byte_count: Mutex<usize>,
    random: Mutex<Xoshiro256PlusPlus>,
}

impl Path {
    pub fn new(spec: PathSpec) -> Arc<Self> {
        Arc::new(Self {
            spec,
            started_at: Mutex::default(),
            idle_at: Mutex::new(Instant::now()),
            byte_count: Mutex::default(),
            random: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(1)),
        })
    }

    pub fn start_clock(&self) {
        *self.started_at.lock() = Some(Instant::now());
    }

    /// Returns the bytes that have passed the limit of `bytes_per_s`.
    pub fn count_bytes(&self) -> usize {
        *self.byte_count.lock()
    }

    /// Returns the client's end of a connection that reaches `server` over this path.
    pub fn wrap_transport(self: &Arc<Self>, server: Box<dyn Transport>) -> Box<dyn Transport> {
        let (client_end, client) = duplex(256 << 10);
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (split(client), split(server));
        let path = self.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = path.forward_bytes(client_reader, server_writer, None) => {}
                _ = path.forward_bytes(server_reader, client_writer, path.spec.bytes_per_s) => {}
            }
        });
        Box::new(client_end)
    }

    async fn forward_bytes(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        bytes_per_s: Option<f64>,
    ) -> Option<()> {
        let mut window_bytes = match self.spec.has_slow_start {
            true => INITIAL_WINDOW_BYTES,
            false => MAX_WINDOW_BYTES,
        };
        let window = Arc::new(Semaphore::new(window_bytes));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let send = async {
            loop {
                let mut bytes = Vec::with_capacity(INITIAL_WINDOW_BYTES);
                let length = reader.read_buf(&mut bytes).await.ok();
                let length = length.filter(|length| *length > 0)?;
                window.acquire_many(length as u32).await.ok()?.forget();
                self.wait_for_transmitter(length, bytes_per_s).await;
                let delay = self.draw_one_way_delay();
                let growth = length.min(MAX_WINDOW_BYTES - window_bytes);
                window_bytes += growth;
                let window = window.clone();
                tokio::spawn(async move {
                    sleep(2 * delay).await;
                    window.add_permits(length + growth);
                });
                sender.send((Instant::now() + delay, bytes)).ok()?;
            }
        };
        let deliver = async {
            loop {
                let (arrival, bytes): (_, Vec<u8>) = receiver.recv().await?;
                sleep_until(arrival).await;
                writer.write_all(&bytes).await.ok()?;
            }
        };
        tokio::select! {
            biased;
            result = send => result,
            result = deliver => result,
        }
    }

    async fn wait_for_transmitter(&self, length: usize, bytes_per_s: Option<f64>) {
        while self
            .get_elapsed_ms()
            .is_some_and(|ms| self.spec.pause_ms.contains(&ms))
        {
            sleep(TIMER_RESOLUTION).await;
        }
        if let Some(bytes_per_s) = bytes_per_s {
            *self.byte_count.lock() += length;
            let start = (*self.idle_at.lock()).max(Instant::now() - TIMER_RESOLUTION);
            let end = start + Duration::from_secs_f64(length as f64 / bytes_per_s);
            *self.idle_at.lock() = end;
            if end > Instant::now() {
                sleep_until(end).await;
            }
        }
    }

    fn draw_one_way_delay(&self) -> Duration {
        let step = self.spec.delay_step_ms;
        let step = step.filter(|(start_ms, _)| self.get_elapsed_ms() >= Some(*start_ms));
        let jitter_ms = self.random.lock().random_range(0..=self.spec.jitter_ms);
        Duration::from_millis(self.spec.round_trip_ms + step.map_or(0, |step| step.1) + jitter_ms)
            / 2
    }

    fn get_elapsed_ms(&self) -> Option<u64> {
        Some(self.started_at.lock().as_ref()?.elapsed().as_millis() as u64)
    }
}
