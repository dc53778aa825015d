//! `livetier stream`.

use anyhow::Result;
use livetier_control::{ControlClient, StreamSummary};
use livetier_node::TokenScope;
use serde_json::json;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line, print_table},
};

/// List, change, end and delete streams
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    location: ClusterLocation,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the streams and their states
    List,
    /// Lengthen the rewind window of a stream
    Set {
        /// The name of the stream
        name: String,
        /// The new window, of up to 86400 s
        #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=86_400))]
        window: u32,
        /// Set it even if the origins' disks may not hold it
        #[arg(long)]
        force: bool,
    },
    /// End a stream. It stays playable for its window
    End {
        /// The name of the stream
        name: String,
        /// End it even if a gateway may still hold media of it
        #[arg(long)]
        force: bool,
    },
    /// Delete a stream and all its media
    Delete {
        /// The name of the stream
        name: String,
    },
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let access = arguments.location.load_access()?;
    let token = access.read_token(match arguments.action {
        Action::End { .. } => TokenScope::Ingest,
        Action::List | Action::Set { .. } | Action::Delete { .. } => TokenScope::Admin,
    })?;
    let client = ControlClient::new(access.config.into())?;
    match arguments.action {
        Action::List => print_streams(&client.list_streams(&token).await?, arguments.json),
        Action::Set {
            name,
            window,
            force,
        } => {
            let stream = client.extend_window(&name, window, force, &token).await?;
            match arguments.json {
                true => {
                    print_json(&json!({ "name": name, "epoch": stream.epoch, "window_s": window }))
                }
                false => print_line(format_args!("Stream {name} has a window of {window} s")),
            }
        }
        Action::End { name, force } => print_change(
            &client.end_stream(&name, force, &token).await?,
            "ended",
            arguments.json,
        ),
        Action::Delete { name } => print_change(
            &client.delete_stream(&name, &token).await?,
            "deleted",
            arguments.json,
        ),
    }?;
    Ok(Outcome::Success)
}

fn print_streams(streams: &[StreamSummary], is_json: bool) -> Result<()> {
    if is_json {
        return print_json(&json!({ "streams": streams }));
    }
    let format_row = |stream: &StreamSummary| {
        let state = match (stream.ended, stream.started) {
            (true, _) => "ended",
            (false, true) => "started",
            (false, false) => "created",
        };
        [
            stream.name.clone(),
            state.into(),
            format!("{} s", stream.idle_ms / 1000),
            stream.tracks.len().to_string(),
            format!("{} s", stream.window_s),
            stream.epoch.clone(),
        ]
    };
    let header = ["NAME", "STATE", "IDLE", "TRACKS", "WINDOW", "EPOCH"];
    print_table(header, streams.iter().map(format_row))
}

fn print_change(stream: &StreamSummary, change: &str, is_json: bool) -> Result<()> {
    let StreamSummary { name, epoch, .. } = stream;
    match is_json {
        true => print_json(&json!({ "name": name, "epoch": epoch, change: true })),
        false => print_line(format_args!("Stream {name} (epoch {epoch}) is {change}")),
    }
}
