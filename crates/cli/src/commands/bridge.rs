//! `livetier bridge`.

use anyhow::Result;
use livetier_bridge::{BridgeOptions, Listener, run_bridge};
use livetier_node::{NodeConfig, Role};
use tokio_util::sync::CancellationToken;

use super::Outcome;
use crate::{location::ClusterLocation, output::print_line};

/// Receive SRT or RTMP, and publish it through a gateway. Needs ffmpeg
#[derive(clap::Args)]
pub struct Arguments {
    /// Where to listen: srt://HOST:PORT or rtmp://HOST[:PORT]
    #[arg(long, value_name = "URL")]
    listen: reqwest::Url,
    /// The name of the stream
    #[arg(long, value_name = "NAME")]
    stream: String,
    /// The passphrase of SRT, of 10 to 79 bytes
    #[arg(long, env = "LIVETIER_BRIDGE_PASSPHRASE", hide_env_values = true)]
    passphrase: Option<String>,
    /// The stream key of RTMP
    #[arg(long, env = "LIVETIER_BRIDGE_STREAM_KEY", hide_env_values = true)]
    stream_key: Option<String>,
    /// How long SRT waits for a retransmission. Use four times the round trip to the sender
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 120)]
    srt_latency: u32,
    /// Encode up to five H.264 renditions with 2 s segments, instead of copying the video
    #[arg(long)]
    ladder: bool,
    /// The gateway to try first. The default is the first in the configuration
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    #[command(flatten)]
    location: ClusterLocation,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let Arguments {
        listen,
        stream,
        passphrase,
        stream_key,
        location,
        ..
    } = arguments;
    let listener = Listener::new(&listen, passphrase, stream_key, arguments.srt_latency)?;
    livetier_timeline::validate_name("--stream", &stream)?;
    let config = location.load_access()?.config;
    let get_url = |edge: &NodeConfig| edge.http_url().or_else(|| edge.https_url());
    if let Some(url) = config.nodes_with_role(Role::Edge).find_map(get_url) {
        print_line(format_args!("Player: {url}/player?stream={stream}"))?;
    }
    let options = BridgeOptions {
        config_path: location.config_path(),
        stream,
        gateway: arguments.gateway,
        encodes_ladder: arguments.ladder,
    };
    let stop = CancellationToken::new();
    livetier_node::watch_termination_signals(stop.clone())?;
    run_bridge(listener, options, stop).await?;
    Ok(Outcome::Success)
}
