//! `livetier publish`.

use std::time::Duration;

use anyhow::Result;
use livetier_node::{Config, TokenScope};
use livetier_publisher::{IngestClient, PublishOptions, publish_streams};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line, print_message},
};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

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
    let settings = ClientSettings::load(&arguments.location, &arguments.origin)?;
    let client = IngestClient::new(&settings.config, &settings.origins, settings.token.clone())?;
    let reload = settings.follow_changes(client.clone(), arguments.location, arguments.origin);
    let _reload_task = AbortOnDropHandle::new(tokio::spawn(reload));
    let stop = CancellationToken::new();
    livetier_node::watch_termination_signals(stop.clone())?;
    let announce_live = |stream: &str| print_message(format_args!("live: {stream}"));
    let report = publish_streams(client, *arguments.options, stop, announce_live).await?;
    if arguments.json {
        print_json(&report)?;
    } else {
        print_line(&report)?;
    }
    Ok(Outcome::from_success(report.wrong_reply_count == 0))
}

/// The content of the files from which the client is built.
struct ClientSettings {
    config: Config,
    origins: Vec<String>,
    token: String,
    authorities: Vec<u8>,
}

impl ClientSettings {
    /// `urls` replace the origins of the configuration, unless they are empty.
    fn load(location: &ClusterLocation, urls: &[reqwest::Url]) -> Result<Self> {
        let access = location.load_access()?;
        Ok(Self {
            origins: match urls {
                [] => access.origin_urls(),
                urls => urls.iter().map(ToString::to_string).collect(),
            },
            token: access.read_token(TokenScope::Ingest)?,
            authorities: std::fs::read(&access.config.ca_certificate).unwrap_or_default(),
            config: access.config,
        })
    }

    /// Applies replaced origins, tokens and authorities to `client`. Invalid files leave it unchanged.
    async fn follow_changes(
        mut self,
        client: IngestClient,
        location: ClusterLocation,
        urls: Vec<reqwest::Url>,
    ) {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            if let Ok(latest) = Self::load(&location, &urls)
                && (&latest.origins, &latest.token, &latest.authorities)
                    != (&self.origins, &self.token, &self.authorities)
                && client.reconfigure(&latest.config, &latest.origins).is_ok()
            {
                client.set_token(latest.token.clone());
                self = latest;
            }
        }
    }
}
