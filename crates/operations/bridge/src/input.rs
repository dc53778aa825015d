//! The bytes of one sender.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use bytes::Bytes;
use tokio::{
    sync::mpsc::{self, error::TrySendError},
    time::Instant,
};

/// Each chunk is one read from the sender, so this is many seconds of media.
const MAX_QUEUED_CHUNKS: usize = 8192;

/// The container of an input.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Container {
    Flv,
    MpegTs,
}

/// One connection. It ends when `chunks` is closed, and dropping it disconnects the sender.
pub(crate) struct Input {
    pub container: Container,
    pub period: InputPeriod,
    pub chunks: mpsc::Receiver<Bytes>,
}

/// When the first and the last chunk of an input arrived. Clones share the end.
#[derive(Clone)]
pub(crate) struct InputPeriod {
    pub started_at: Instant,
    ended_at: Arc<OnceLock<Instant>>,
}

/// The listener's end of an [`Input`].
pub(crate) struct InputWriter {
    chunks: mpsc::Sender<Bytes>,
    period: InputPeriod,
    written_at: Instant,
}

impl Container {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Flv => "FLV",
            Self::MpegTs => "MPEG-TS",
        }
    }

    /// Returns the options with which ffmpeg and ffprobe read this container from standard input.
    pub fn get_input_options(self) -> impl Iterator<Item = &'static str> {
        let options = match self {
            // The codec headers come first. The whole duration passes only without audio or video.
            Self::Flv => "-f flv -analyzeduration 2000000",
            // A sender can connect between two key frames.
            Self::MpegTs => "-f mpegts -scan_all_pmts 0 -analyzeduration 12000000",
        };
        options
            .split(' ')
            .chain("-probesize 128M -i pipe:0".split(' '))
    }
}

impl Input {
    pub fn create(container: Container) -> (InputWriter, Self) {
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let period = InputPeriod::start(Instant::now());
        let writer = InputWriter {
            chunks: sender,
            written_at: period.started_at,
            period: period.clone(),
        };
        (
            writer,
            Self {
                container,
                period,
                chunks,
            },
        )
    }
}

impl InputPeriod {
    pub fn start(started_at: Instant) -> Self {
        Self {
            started_at,
            ended_at: Arc::default(),
        }
    }

    /// Returns `None` while further chunks can arrive.
    pub fn get_end(&self) -> Option<Instant> {
        self.ended_at.get().copied()
    }

    pub fn set_end(&self, ended_at: Instant) {
        self.ended_at.get_or_init(|| ended_at);
    }
}

impl InputWriter {
    /// Waits while the queue is full. Fails if the run has ended.
    pub async fn write_chunk(&mut self, chunk: Bytes) -> Result<()> {
        self.written_at = Instant::now();
        let is_queued = match self.chunks.try_send(chunk) {
            Ok(()) => true,
            Err(TrySendError::Full(chunk)) => {
                tracing::warn!("ffmpeg is slower than the sender; it may need more CPU time");
                // Waiting for half of the queue limits the rate of that warning.
                drop(self.chunks.reserve_many(MAX_QUEUED_CHUNKS / 2).await);
                self.chunks.send(chunk).await.is_ok()
            }
            Err(TrySendError::Closed(_)) => false,
        };
        if !is_queued {
            bail!("its run has failed");
        }
        Ok(())
    }
}

impl Drop for InputWriter {
    fn drop(&mut self) {
        self.period.set_end(self.written_at);
    }
}
