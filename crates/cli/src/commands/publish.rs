//! `livetier publish`.

use anyhow::Result;
use livetier_node::TokenScope;
use livetier_publisher::{IngestClient, PublishOptions, publish_streams};
use tokio_util::sync::CancellationToken;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

/// Publish synthetic media, or loop CMAF files, in real time
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    location: ClusterLocation,
    /// The base URL of an origin, instead of those in the configuration. Repeat it for each origin
    #[arg(long, value_name = "URL")]
    origin: Vec<reqwest::Url>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    options: Box<PublishOptions>,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let access = arguments.location.load_access()?;
    let origins = match &arguments.origin[..] {
        [] => access.origin_urls(),
        urls => urls.iter().map(ToString::to_string).collect(),
    };
    let token = access.read_token(TokenScope::Ingest)?;
    let client = IngestClient::new(access.config.create_client_builder()?, &origins, token)?;
    let stop = CancellationToken::new();
    livetier_node::watch_termination_signals(stop.clone())?;
    let announce_live = |stream: &str| eprintln!("live: {stream}");
    let report = publish_streams(client, *arguments.options, stop, announce_live).await?;
    if arguments.json {
        print_json(&report)?;
    } else {
        print_line(&report)?;
    }
    Ok(Outcome::from_success(report.wrong_reply_count == 0))
}
