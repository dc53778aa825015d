//! Converts one input to CMAF, and uploads it as one run.

use std::{fs::Permissions, os::unix::fs::PermissionsExt, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::{io::AsyncWriteExt, net::UnixListener, process::Child};
use tokio_util::sync::CancellationToken;

use crate::{
    BridgeOptions,
    engine::{build_command, log_errors},
    gateway::GatewayClient,
    input::Input,
    outputs::{Output, plan_outputs},
    probe::probe_input,
    upload::upload_track,
};

/// Returns when the input has ended and all of it is confirmed, or after it has logged a failure.
pub(crate) async fn publish_input(input: Input, options: Arc<BridgeOptions>) {
    let run_name = format!("bridge-{:016x}", rand::random::<u64>());
    match convert_and_upload(input, &run_name, &options).await {
        Ok(()) => tracing::info!("run {run_name} has ended, and a gateway has all its media"),
        Err(error) => tracing::error!("run {run_name} has failed: {error:#}"),
    }
}

async fn convert_and_upload(
    mut input: Input,
    run_name: &str,
    options: &BridgeOptions,
) -> Result<()> {
    let (tracks, probed_chunks) = probe_input(&mut input)
        .await
        .context("the input is unusable")?;
    let outputs = plan_outputs(&tracks, input.container, options.encodes_ladder)
        .context("the input is unusable")?;
    // Only this user can open the directory, and ffmpeg never sees the ingest token.
    let socket_directory = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o700))
        .tempdir()?;
    let exited = CancellationToken::new();
    let mut uploads = Vec::new();
    for Output {
        name, description, ..
    } in &outputs
    {
        tracing::info!("run {run_name} has the track {name}: {description}");
        let listener = UnixListener::bind(socket_directory.path().join(name))?;
        let (client, exited) = (GatewayClient::load(options)?, &exited);
        uploads.push(async move {
            let socket = tokio::select! {
                biased;
                accepted = listener.accept() => accepted?.0,
                () = exited.cancelled() => return Ok(()),
            };
            let path = format!("run={run_name}/Streams({name}.mp4)");
            upload_track(socket, client, &path)
                .await
                .with_context(|| format!("track {name}"))
        });
    }
    let ffmpeg = spawn_converter(&input, &outputs, socket_directory.path())?;
    // The uploads finish even if ffmpeg fails.
    let convert = async {
        let result = feed_converter(ffmpeg, probed_chunks, input).await;
        exited.cancel();
        Ok(result)
    };
    tokio::try_join!(convert, try_join_all(uploads))?.0
}

fn spawn_converter(input: &Input, outputs: &[Output], socket_directory: &Path) -> Result<Child> {
    let mut command = build_command("ffmpeg")?;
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
    probed_chunks: Vec<Bytes>,
    mut input: Input,
) -> Result<()> {
    let mut stdin = ffmpeg.stdin.take().expect("stdin is a pipe");
    let stderr = ffmpeg.stderr.take().expect("stderr is a pipe");
    let write_chunks = async move {
        for chunk in probed_chunks {
            stdin.write_all(&chunk).await?;
        }
        while let Some(chunk) = input.chunks.recv().await {
            stdin.write_all(&chunk).await?;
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
