//! Finds the tracks of an input.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tokio::io::AsyncWriteExt;

use crate::{
    engine::build_command,
    input::{Chunk, Input, TrackKey},
};

/// One of ffprobe's streams.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct InputTrack {
    pub index: usize,
    /// The PID, such as `0x100`.
    pub id: String,
    pub codec_type: String,
    pub codec_name: String,
    /// 0 if no header of the codec has arrived, as is the next.
    pub height: u32,
    pub channels: u32,
    pub color_transfer: String,
}

#[derive(Deserialize)]
struct Report {
    streams: Vec<InputTrack>,
}

impl InputTrack {
    pub fn get_key(&self) -> TrackKey {
        TrackKey {
            is_video: self.codec_type == "video",
            pid: u16::from_str_radix(self.id.trim_start_matches("0x"), 16).ok(),
        }
    }
}

/// Returns the tracks, and the chunks that it has taken from `input`.
pub(crate) async fn probe_input(input: &mut Input) -> Result<(Vec<InputTrack>, Vec<Chunk>)> {
    let mut ffprobe = build_command("ffprobe")?
        .args("-show_streams -of json -fpsprobesize 0".split(' '))
        .args(input.container.get_input_options())
        .spawn()?;
    let (mut stdin, mut chunks) = (ffprobe.stdin.take().expect("stdin is a pipe"), Vec::new());
    let write_chunks = async {
        while let Some(chunk) = input.chunks.recv().await {
            chunks.push(chunk.clone());
            if stdin.write_all(&chunk.bytes).await.is_err() {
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
