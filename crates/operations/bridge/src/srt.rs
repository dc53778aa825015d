//! Receives SRT through ffmpeg, which passes the payload on unchanged. It takes one sender at a time.

use std::{
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::StreamExt;
use tokio::{process::Command, sync::mpsc, time::timeout};
use tokio_util::io::ReaderStream;

use crate::{
    engine::{build_command, log_errors},
    input::{Container, Input},
};

/// A sender that sends nothing for this long is disconnected.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits the rate of restarts if ffmpeg fails at once.
const RESTART_DELAY: Duration = Duration::from_millis(50);

pub(crate) async fn accept_inputs(
    address: SocketAddr,
    passphrase: Option<String>,
    latency_ms: u32,
    inputs: mpsc::Sender<Input>,
) -> Result<()> {
    let protocols = build_command("ffmpeg")?.arg("-protocols").output().await?;
    let protocols = String::from_utf8_lossy(&protocols.stdout);
    ensure!(
        protocols.split_whitespace().any(|name| name == "srt"),
        "this ffmpeg was built without libsrt"
    );
    loop {
        drop(UdpSocket::bind(address)?);
        let mut receiver = build_receiver(address, passphrase.as_deref(), latency_ms)?.spawn()?;
        tracing::info!("listening on srt://{address}");
        let stdout = receiver.stdout.take().expect("stdout is a pipe");
        let mut chunks = ReaderStream::with_capacity(stdout, 64 << 10);
        let stderr = receiver.stderr.take().expect("stderr is a pipe");
        tokio::spawn(log_errors(stderr, describe_error));
        if let Some(mut chunk) = chunks.next().await {
            tracing::info!("a sender has connected");
            let (mut writer, input) = Input::create(Container::MpegTs);
            inputs.send(input).await?;
            while writer.write_chunk(chunk?).await.is_ok()
                && let Ok(Some(next)) = timeout(IDLE_TIMEOUT, chunks.next()).await
            {
                chunk = next;
            }
            tracing::info!("the sender is disconnected");
        }
        receiver.kill().await?;
        tokio::time::sleep(RESTART_DELAY).await;
    }
}

fn build_receiver(
    address: SocketAddr,
    passphrase: Option<&str>,
    latency_ms: u32,
) -> Result<Command> {
    let mut command = build_command("ffmpeg")?;
    command
        .args("-nostdin -f data -raw_packet_size 1316 -probesize 32 -mode listener".split(' '))
        .args(["-latency", &(u64::from(latency_ms) * 1000).to_string()])
        .args(["-rw_timeout", &IDLE_TIMEOUT.as_micros().to_string()])
        .args(
            passphrase
                .into_iter()
                .flat_map(|text| ["-passphrase", text]),
        )
        .args(["-i", &format!("srt://{address}")])
        .args("-map 0 -c copy -flush_packets 1 -f data pipe:1".split(' '));
    Ok(command)
}

/// libsrt writes several lines for one refusal, and ffmpeg reports each disconnection as an I/O error.
fn describe_error(line: &str) -> Option<&str> {
    if line.contains("declares encryption") {
        Some("refused a sender, because only one side has a passphrase")
    } else if line.contains("enforced encryption") {
        Some("refused a sender whose passphrase differs from --passphrase")
    } else {
        (!line.contains("SRT.cn:") && !line.ends_with("Input/output error")).then_some(line)
    }
}
