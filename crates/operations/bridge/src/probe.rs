//! Finds the tracks of an input.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::Deserialize;
use tokio::io::AsyncWriteExt;

use crate::{engine::build_command, input::Input};

/// One of ffprobe's streams.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct InputTrack {
    pub index: usize,
    pub codec_type: String,
    pub codec_name: String,
    /// 0 if no header of the codec has arrived, as is the next.
    pub height: u32,
    pub channels: u32,
    pub tags: Tags,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct Tags {
    pub language: String,
}

#[derive(Deserialize)]
struct Report {
    streams: Vec<InputTrack>,
}

/// Returns the tracks, and the chunks that it has taken from `input`.
pub(crate) async fn probe_input(input: &mut Input) -> Result<(Vec<InputTrack>, Vec<Bytes>)> {
    let mut ffprobe = build_command("ffprobe")?
        .args("-show_streams -of json -fpsprobesize 0".split(' '))
        .args(input.container.get_input_options())
        .spawn()?;
    let (mut stdin, mut chunks) = (ffprobe.stdin.take().expect("stdin is a pipe"), Vec::new());
    let write_chunks = async {
        while let Some(chunk) = input.chunks.recv().await {
            chunks.push(chunk.clone());
            if stdin.write_all(&chunk).await.is_err() {
                break;
            }
        }
        drop(stdin);
        std::future::pending().await
    };
    let output = tokio::select! {
        output = ffprobe.wait_with_output() => output?,
        output = write_chunks => output,
    };
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "it is not {}: {}",
        input.container.get_name(),
        errors.lines().last().unwrap_or_default()
    );
    let report: Report =
        serde_json::from_slice(&output.stdout).context("invalid output of ffprobe")?;
    Ok((report.streams, chunks))
}
