//! Turns the media of one connection into an input for each of its runs.

use std::sync::Arc;

use anyhow::Result;
use tokio::{sync::mpsc, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    flv::FlvWriter,
    frame::{Frame, MediaEvent, TICKS_PER_SECOND, Track},
    input::{Chunk, Container, Input, InputWriter, TrackKey},
    run_splitter::{RunEvent, RunSplitter},
    ts::TsWriter,
};

/// Where the listeners send their inputs.
#[derive(Clone)]
pub(crate) struct InputSink {
    pub inputs: mpsc::Sender<Input>,
    pub decodes_video: bool,
    /// Tells the listeners to end their inputs.
    pub stop: CancellationToken,
}

pub(crate) struct Feed {
    container: Container,
    inputs: mpsc::Sender<Input>,
    splitter: RunSplitter,
    started_at: Instant,
    run: Option<(Muxer, InputWriter)>,
}

pub(crate) enum Muxer {
    Flv(FlvWriter),
    MpegTs(TsWriter),
}

impl Feed {
    pub fn new(container: Container, sink: &InputSink) -> Self {
        Self {
            container,
            inputs: sink.inputs.clone(),
            splitter: RunSplitter::new(sink.decodes_video),
            started_at: Instant::now(),
            run: None,
        }
    }

    /// Fails if the current run has failed.
    pub async fn write_events(&mut self, events: Vec<MediaEvent>) -> Result<()> {
        let now = self.started_at.elapsed().as_secs_f64() * TICKS_PER_SECOND as f64;
        for event in events {
            self.splitter.handle_event(event, now as i64);
        }
        self.write_runs().await
    }

    /// Writes `last_events`, and ends the current run.
    pub async fn finish(mut self, last_events: Vec<MediaEvent>) -> Result<()> {
        self.write_events(last_events).await?;
        self.splitter.finish();
        self.write_runs().await?;
        if self.run.is_none() {
            tracing::error!(
                "nothing is published, because the sender had no audio and no key frame"
            );
        }
        Ok(())
    }

    async fn write_runs(&mut self) -> Result<()> {
        while let Some(event) = self.splitter.poll_event() {
            match (event, &mut self.run) {
                (RunEvent::Start(tracks), run) => {
                    // The previous input must end before the next one starts.
                    *run = None;
                    let muxer = Muxer::new(self.container, tracks.clone());
                    let audio_names = (tracks.iter().filter(|track| !track.is_video))
                        .map(|track| (muxer.get_key(track), track.name.clone()));
                    let copies_audio = matches!(&muxer, Muxer::Flv(writer) if writer.fills_audio());
                    let (writer, input) =
                        Input::create(self.container, copies_audio, audio_names.collect());
                    self.inputs.send(input).await?;
                    *run = Some((muxer, writer));
                }
                (RunEvent::Frame(frame, time), Some((muxer, writer))) => {
                    writer.write_chunk(muxer.write_frame(&frame, time)).await?;
                }
                (RunEvent::Frame(..), None) => unreachable!("a start precedes the frames"),
            }
        }
        Ok(())
    }
}

impl Muxer {
    pub fn new(container: Container, tracks: Vec<Arc<Track>>) -> Self {
        match container {
            Container::Flv => Self::Flv(FlvWriter::new(&tracks)),
            Container::MpegTs => Self::MpegTs(TsWriter::new(tracks)),
        }
    }

    fn get_key(&self, track: &Track) -> TrackKey {
        let pid = match self {
            Self::Flv(_) => None,
            Self::MpegTs(writer) => Some(writer.get_pid(track)),
        };
        let is_video = track.is_video;
        TrackKey { is_video, pid }
    }

    pub fn write_frame(&mut self, frame: &Frame, time: Option<i64>) -> Chunk {
        let bytes = match self {
            Self::Flv(writer) => writer.write_frame(frame, time.unwrap_or_default()),
            Self::MpegTs(writer) => writer.write_frame(frame, time),
        };
        let track = self.get_key(&frame.track);
        Chunk { track, time, bytes }
    }
}
