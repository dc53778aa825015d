//! The bytes of one sender.

use anyhow::{Result, bail};
use bytes::Bytes;
use tokio::sync::mpsc::{self, error::TrySendError};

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
    pub chunks: mpsc::Receiver<Bytes>,
}

/// The listener's end of an [`Input`].
pub(crate) struct InputWriter(mpsc::Sender<Bytes>);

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
        (InputWriter(sender), Self { container, chunks })
    }
}

impl InputWriter {
    /// Waits while the queue is full. Fails if the run has ended.
    pub async fn write_chunk(&self, chunk: Bytes) -> Result<()> {
        let is_queued = match self.0.try_send(chunk) {
            Ok(()) => true,
            Err(TrySendError::Full(chunk)) => {
                tracing::warn!("ffmpeg is slower than the sender; it may need more CPU time");
                // Waiting for half of the queue limits the rate of that warning.
                drop(self.0.reserve_many(MAX_QUEUED_CHUNKS / 2).await);
                self.0.send(chunk).await.is_ok()
            }
            Err(TrySendError::Closed(_)) => false,
        };
        if !is_queued {
            bail!("its run has failed");
        }
        Ok(())
    }
}
