//! Converts one input to CMAF, and uploads it as one run.

use std::{
    fs::Permissions,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::{
    io::AsyncWriteExt,
    net::UnixListener,
    process::Child,
    sync::{OwnedSemaphorePermit, watch},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    BridgeOptions,
    backlog::{Backlog, RunId, TrackId},
    engine::{build_command, log_errors},
    gateway::{GatewayClient, Refusal},
    input::{Chunk, Input},
    outputs::{Output, plan_outputs},
    probe::probe_input,
    progress::{OUTPUT_TIMEOUT_S, Progress},
    upload::{Reasons, TrackUpload},
};

pub(crate) struct Run {
    id: RunId,
    name: String,
    options: Arc<BridgeOptions>,
    backlog: watch::Sender<Backlog>,
}

impl Run {
    /// Gives the run of `input` the last position in `backlog`.
    pub fn add(
        input: &Input,
        options: &Arc<BridgeOptions>,
        backlog: &watch::Sender<Backlog>,
    ) -> Self {
        let mut id = 0;
        backlog.send_modify(|backlog| id = backlog.add_run(input.period.clone()));
        Self {
            id,
            name: format!("bridge-{:016x}", rand::random::<u64>()),
            options: options.clone(),
            backlog: backlog.clone(),
        }
    }

    /// Returns when the input has ended and all of it is confirmed, or after it has logged a failure.
    /// Holds `permit` until ffmpeg exits.
    pub async fn publish_input(self, input: Input, permit: OwnedSemaphorePermit) {
        let name = &self.name;
        match self.convert_and_upload(input, permit).await {
            Ok(reasons) if reasons.is_empty() => {
                tracing::info!("run {name} has ended, and a gateway has all its media");
            }
            Ok(reasons) => tracing::warn!("run {name} has ended, {}", describe_refusals(&reasons)),
            Err(error) => tracing::error!("run {name} has failed: {error:#}"),
        }
        let mut handover_delay = Duration::ZERO;
        (self.backlog).send_modify(|backlog| handover_delay = backlog.finish_run(self.id));
        sleep(handover_delay).await;
    }

    async fn convert_and_upload(
        &self,
        mut input: Input,
        permit: OwnedSemaphorePermit,
    ) -> Result<Reasons> {
        let (tracks, probed_chunks) = probe_input(&mut input)
            .await
            .context("the input is unusable")?;
        let outputs = plan_outputs(
            &tracks,
            &input.audio_names,
            input.copies_audio,
            self.options.encodes_ladder,
        )
        .context("the input is unusable")?;
        // Only this user can open the directory, and ffmpeg never sees the ingest token.
        let socket_directory = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o700))
            .tempdir()?;
        let (exited, usable_track_count) = (CancellationToken::new(), outputs.len().into());
        let output_flags = Vec::from_iter(outputs.iter().map(|_| AtomicBool::default()));
        let mut uploads = Vec::new();
        for (
            index,
            Output {
                name, description, ..
            },
        ) in outputs.iter().enumerate()
        {
            tracing::info!("run {} has the track {name}: {description}", self.name);
            let listener = UnixListener::bind(socket_directory.path().join(name))?;
            let (client, exited) = (GatewayClient::load(&self.options)?, &exited);
            let upload = TrackUpload {
                backlog: &self.backlog,
                track_id: TrackId {
                    run_id: self.id,
                    index,
                },
                path: format!("run={}/Streams({name}.mp4)", self.name),
                usable_track_count: &usable_track_count,
                has_output: &output_flags[index],
            };
            uploads.push(async move {
                let socket = tokio::select! {
                    biased;
                    accepted = listener.accept() => accepted?.0,
                    () = exited.cancelled() => return Ok(Ok(Reasons::new())),
                };
                let result = upload.upload_track(socket, client).await;
                let describe_track = || format!("track {name}");
                anyhow::Ok(
                    result
                        .with_context(describe_track)?
                        .with_context(describe_track),
                )
            });
        }
        let ffmpeg = spawn_converter(&input, &outputs, socket_directory.path())?;
        let (started_at, mut progress) = (
            Instant::now(),
            Vec::from_iter(output_flags.iter().map(Progress::new)),
        );
        let check_progress = |chunk: &Chunk| {
            for (output, progress) in outputs.iter().zip(&mut progress) {
                if output.source == chunk.track
                    && let Some(time) = chunk.time
                    && progress.detect_stall(time, started_at.elapsed().as_secs())
                {
                    tracing::error!(
                        "track {} ({}) is not published, because ffmpeg has converted none of its \
                         last {OUTPUT_TIMEOUT_S} s; its frames or its timestamps are invalid",
                        output.name,
                        output.description
                    );
                }
            }
        };
        // The uploads finish even if ffmpeg fails.
        let convert = async {
            let result = feed_converter(ffmpeg, probed_chunks, input, check_progress).await;
            exited.cancel();
            drop(permit);
            Ok(result)
        };
        let (result, track_results) = tokio::try_join!(convert, try_join_all(uploads))?;
        let reasons = Result::<Vec<_>>::from_iter(track_results);
        // A track whose backlog is full makes ffmpeg fail.
        match (result, reasons) {
            (Err(error), Err(track_error)) => Err(error.context(format!("{track_error:#}"))),
            (result, reasons) => result.and(Ok(reasons?.into_iter().flatten().collect())),
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.backlog
            .send_modify(|backlog| backlog.remove_run(self.id));
    }
}

fn describe_refusals(reasons: &Reasons) -> String {
    if reasons.iter().all(|reason| reason == Refusal::TIME_PASSED) {
        "and a gateway has all its media, but some came too late and is only recorded".into()
    } else {
        format!("but a gateway has refused some of its media: {reasons:?}")
    }
}

fn spawn_converter(input: &Input, outputs: &[Output], socket_directory: &Path) -> Result<Child> {
    let mut command = build_command("ffmpeg")?;
    // ffmpeg would close each pause of a track by moving it. It must still undo the wrap of MPEG-TS's
    // timestamps, at 95,443 s.
    command.args(["-dts_delta_threshold", "90000"]);
    command.args(input.container.get_input_options());
    for output in outputs {
        command.args(output.options.split_whitespace());
        command.arg(format!(
            "unix:{}",
            socket_directory.join(&output.name).display()
        ));
    }
    Ok(command.spawn()?)
}

/// Writes all of `input` to `ffmpeg`, and waits for its exit.
async fn feed_converter(
    mut ffmpeg: Child,
    probed_chunks: Vec<Chunk>,
    mut input: Input,
    mut inspect_chunk: impl FnMut(&Chunk),
) -> Result<()> {
    let mut stdin = ffmpeg.stdin.take().expect("stdin is a pipe");
    let stderr = ffmpeg.stderr.take().expect("stderr is a pipe");
    let write_chunks = async move {
        for chunk in probed_chunks {
            stdin.write_all(&chunk.bytes).await?;
            inspect_chunk(&chunk);
        }
        while let Some(chunk) = input.chunks.recv().await {
            stdin.write_all(&chunk.bytes).await?;
            inspect_chunk(&chunk);
        }
        std::io::Result::Ok(())
    };
    let (written, ()) = tokio::join!(write_chunks, log_errors(stderr, |line| Some(line)));
    let status = ffmpeg.wait().await?;
    ensure!(
        status.success() && written.is_ok(),
        "ffmpeg stopped early, with {status}"
    );
    Ok(())
}

#[cfg(test)]
mod tests;
