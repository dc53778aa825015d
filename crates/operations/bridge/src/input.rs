//! The bytes of one run.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use bytes::Bytes;
use tokio::{
    sync::mpsc::{self, error::TrySendError},
    time::Instant,
};

/// Each chunk is one frame, so this is many seconds of media.
const MAX_QUEUED_CHUNKS: usize = 2048;

/// The container of an input.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Container {
    Flv,
    MpegTs,
}

/// Names a track of an input, both in its chunks and in ffprobe's report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TrackKey {
    pub is_video: bool,
    /// FLV has none.
    pub pid: Option<u16>,
}

/// One frame in the container's form.
#[derive(Clone)]
pub(crate) struct Chunk {
    pub track: TrackKey,
    pub time: Option<i64>,
    pub bytes: Bytes,
}

/// One run of a connection. It ends when `chunks` is closed, and dropping it disconnects the sender.
pub(crate) struct Input {
    pub container: Container,
    /// Its audio is AAC that browsers play, without holes or overlaps.
    pub copies_audio: bool,
    /// The name under which each audio track is published.
    pub audio_names: Vec<(TrackKey, String)>,
    pub period: InputPeriod,
    pub chunks: mpsc::Receiver<Chunk>,
}

/// When the first and the last chunk of an input arrived. Clones share the end.
#[derive(Clone)]
pub(crate) struct InputPeriod {
    pub started_at: Instant,
    ended_at: Arc<OnceLock<Instant>>,
}

/// The listener's end of an [`Input`].
pub(crate) struct InputWriter {
    chunks: mpsc::Sender<Chunk>,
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
            Self::Flv => "-f flv",
            Self::MpegTs => "-f mpegts -scan_all_pmts 0",
        };
        // The probe ends once it knows each track. The video's key frame can follow 12 s of audio.
        options
            .split(' ')
            .chain("-analyzeduration 14000000 -probesize 128M -i pipe:0".split(' '))
    }
}

impl Input {
    pub fn create(
        container: Container,
        copies_audio: bool,
        audio_names: Vec<(TrackKey, String)>,
    ) -> (InputWriter, Self) {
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
                copies_audio,
                audio_names,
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
    pub async fn write_chunk(&mut self, chunk: Chunk) -> Result<()> {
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
