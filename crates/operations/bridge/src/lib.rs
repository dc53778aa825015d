//! Receives SRT or RTMP, and pushes it to a gateway as runs of CMAF.
//!
//! A listener reads each sender's frames with `flv` or `ts`. `run_splitter` divides them into runs, and
//! `feed` writes an [`input::Input`] for each. `probe` finds its tracks, `outputs` chooses ffmpeg's options
//! for them, and `run` connects ffmpeg to `upload`. That holds each fragment in the `backlog` until a
//! gateway has confirmed it.

mod backlog;
mod clock;
mod engine;
mod feed;
mod flv;
mod frame;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod gateway;
mod input;
mod jitter;
mod listener;
mod outputs;
mod probe;
mod progress;
mod report;
mod rtmp;
mod run;
mod run_splitter;
mod srt;
mod ts;
mod upload;
mod video;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail};
pub use listener::Listener;
use tokio::{
    sync::{Semaphore, mpsc, watch},
    task::JoinSet,
    time::sleep,
};
use tokio_util::sync::CancellationToken;

/// Limits the runs whose ffmpeg is running.
const MAX_CONVERTER_COUNT: usize = 8;
/// No run starts while the earlier ones hold more.
const MAX_BACKLOG_BYTES: usize = MAX_CONVERTER_COUNT * upload::MAX_QUEUED_BYTES;
/// How long the uploads may take after a stop.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Where and how the received media is published.
#[derive(Clone, Debug)]
pub struct BridgeOptions {
    pub config_path: PathBuf,
    pub stream: String,
    /// The name of the gateway to try first.
    pub gateway: Option<String>,
    /// Whether to encode the standard ladder instead of copying the video.
    pub encodes_ladder: bool,
}

/// Publishes every sender of `listener` until `stop` is cancelled.
pub async fn run_bridge(
    listener: Listener,
    options: BridgeOptions,
    stop: CancellationToken,
) -> Result<()> {
    engine::check_programs().await?;
    gateway::GatewayClient::load(&options)?
        .check_token()
        .await?;
    let (options, mut runs) = (Arc::new(options), JoinSet::new());
    let backlog = watch::Sender::new(backlog::Backlog::default());
    let converters = Arc::new(Semaphore::new(MAX_CONVERTER_COUNT));
    let (input_sender, mut inputs) = mpsc::channel(1);
    let sink = feed::InputSink {
        inputs: input_sender,
        decodes_video: options.encodes_ladder,
        stop: stop.clone(),
    };
    let publish_inputs = async {
        while let Some(input) = inputs.recv().await {
            while runs.try_join_next().is_some() {}
            if backlog.borrow().count_bytes() > MAX_BACKLOG_BYTES {
                tracing::error!(
                    "refused a sender, because over {MAX_BACKLOG_BYTES} bytes wait for a gateway"
                );
            } else if let Ok(permit) = converters.clone().try_acquire_owned() {
                runs.spawn(run::Run::add(&input, &options, &backlog).publish_input(input, permit));
            } else {
                tracing::error!(
                    "refused a sender, because {MAX_CONVERTER_COUNT} runs are in progress"
                );
            }
        }
        runs.join_all().await;
        Ok(())
    };
    // After a stop the listener ends each input, so the runs finish by themselves.
    let publish = async { tokio::try_join!(listener.accept_inputs(sink), publish_inputs) };
    let expire = async {
        stop.cancelled().await;
        sleep(DRAIN_TIMEOUT).await;
    };
    tokio::select! {
        result = publish => result.map(drop),
        () = expire => bail!(
            "no gateway confirmed the last media within {DRAIN_TIMEOUT:?} of the stop, so it is lost"
        ),
    }
}
