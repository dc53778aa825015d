//! Receives SRT or RTMP, and pushes each connection to a gateway as one run of CMAF.
//!
//! A listener yields an [`input::Input`] for each sender. `probe` finds its tracks, `outputs` chooses
//! ffmpeg's options for them, `run` connects ffmpeg to `upload`, and that holds each fragment in
//! the `backlog` until a gateway has confirmed it.

mod backlog;
mod engine;
mod flv;
mod gateway;
mod input;
mod listener;
mod outputs;
mod probe;
mod rtmp;
mod run;
mod srt;
mod upload;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
pub use listener::Listener;
use tokio::{
    sync::{Semaphore, mpsc, watch},
    task::JoinSet,
    time::timeout,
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
    let start_runs = async {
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
    };
    // Dropping the listener ends each input, so the runs finish by themselves.
    tokio::select! {
        result = listener.accept_inputs(input_sender) => result?,
        () = start_runs => {}
        () = stop.cancelled() => {}
    }
    let is_drained = timeout(DRAIN_TIMEOUT, runs.join_all()).await.is_ok();
    ensure!(
        is_drained,
        "no gateway confirmed the last media within {DRAIN_TIMEOUT:?} of the stop, so it is lost"
    );
    Ok(())
}
