//! Receives SRT through ffmpeg, which passes the payload on unchanged. It takes one sender at a time.

mod relay;

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use socket2::SockRef;
use tokio::{
    net::UdpSocket,
    process::{ChildStdout, Command},
    time::timeout,
};
use tokio_util::{io::ReaderStream, task::AbortOnDropHandle};

use crate::{
    engine::{build_command, log_errors},
    feed::{Feed, InputSink},
    input::Container,
    ts::TsReader,
};

/// A sender that sends nothing for this long is disconnected.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits the rate of restarts if ffmpeg fails at once.
const RESTART_DELAY: Duration = Duration::from_millis(50);
/// As much as libsrt asks for. The kernel can limit it.
const RECEIVE_BUFFER_BYTES: usize = 12 << 20;

/// Returns when the sink has stopped, and the sender's run has ended.
pub(crate) async fn accept_inputs(
    address: SocketAddr,
    passphrase: Option<String>,
    latency_ms: u32,
    sink: InputSink,
) -> Result<()> {
    let protocols = build_command("ffmpeg")?.arg("-protocols").output().await?;
    let protocols = String::from_utf8_lossy(&protocols.stdout);
    ensure!(
        protocols.split_whitespace().any(|name| name == "srt"),
        "this ffmpeg was built without libsrt"
    );
    let socket = Arc::new(UdpSocket::bind(address).await?);
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    while !sink.stop.is_cancelled() {
        let local_address = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
            .await?
            .local_addr()?;
        let mut receiver =
            build_receiver(local_address, passphrase.as_deref(), latency_ms)?.spawn()?;
        let latency = Duration::from_millis(latency_ms.into());
        let relay = relay::relay_datagrams(socket.clone(), local_address, latency);
        // Its own task keeps it from waiting for the parser.
        let mut relay = AbortOnDropHandle::new(tokio::spawn(relay));
        tracing::info!("listening on srt://{address}");
        let stdout = receiver.stdout.take().expect("stdout is a pipe");
        let stderr = receiver.stderr.take().expect("stderr is a pipe");
        tokio::spawn(log_errors(stderr, describe_error));
        tokio::select! {
            error = &mut relay => return Err(error?.into()),
            result = receive_media(stdout, &sink) => if let Err(error) = result {
                tracing::warn!("closed the sender's connection: {error:#}");
            },
        }
        receiver.kill().await?;
        tokio::time::sleep(RESTART_DELAY).await;
    }
    Ok(())
}

async fn receive_media(stdout: ChildStdout, sink: &InputSink) -> Result<()> {
    let chunks = ReaderStream::with_capacity(stdout, 64 << 10).take_until(sink.stop.cancelled());
    let mut chunks = std::pin::pin!(chunks);
    let Some(mut chunk) = chunks.next().await else {
        return Ok(());
    };
    tracing::info!("a sender has connected");
    let (mut reader, mut feed) = (TsReader::default(), Feed::new(Container::MpegTs, sink));
    loop {
        let events = reader
            .read_bytes(&chunk?)
            .context("the input is unusable")?;
        feed.write_events(events).await?;
        match timeout(IDLE_TIMEOUT, chunks.next()).await {
            Ok(Some(next)) => chunk = next,
            Ok(None) | Err(_) => break,
        }
    }
    tracing::info!("the sender is disconnected");
    feed.finish(reader.finish()).await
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
