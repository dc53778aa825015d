//! `livetier playback-token`.

use std::{
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use livetier_cluster::{lock_configuration, write_private_file};
use livetier_edge::{Claims, PlaybackKeys};
use livetier_node::{Config, settings::Networks};

use super::{Outcome, token::edit_config};
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

/// Create and revoke playback tokens for protected streams, and rotate the keys that sign them
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a token, signed with the newest key. Append it to a playback URL as ?token=TOKEN
    Create(CreateArguments),
    /// Stop a token before it expires, also for viewers who are playing
    Revoke {
        token: String,
        #[command(flatten)]
        location: ClusterLocation,
    },
    /// Add a key. Copy the key file to every edge before you create tokens with it
    AddKey(ClusterLocation),
    /// Remove the oldest key, which invalidates the tokens that it signed
    RetireKey(ClusterLocation),
}

#[derive(clap::Args)]
struct CreateArguments {
    #[command(flatten)]
    location: ClusterLocation,
    /// The stream that the token allows
    #[arg(long, value_name = "NAME")]
    stream: String,
    /// The time until the token expires. Playback stops then, so it must cover the whole event
    #[arg(long, value_name = "SECONDS", default_value_t = 6 * 3600)]
    ttl: u32,
    /// An identifier of the viewer, visible in the token [default: random]
    #[arg(long, value_name = "ID")]
    viewer: Option<String>,
    /// The only address ranges in which the token is valid, such as 192.0.2.0/24,2001:db8::/32
    #[arg(long, value_name = "RANGE,...")]
    networks: Option<Networks>,
    /// Print the token and its expiry as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<Outcome> {
    match arguments.action {
        Action::Create(arguments) => create_token(arguments)?,
        Action::Revoke { token, location } => revoke_token(&location.config_path(), &token)?,
        Action::AddKey(location) => edit_keys(&location.config_path(), PlaybackKeys::add_key)?,
        Action::RetireKey(location) => {
            edit_keys(&location.config_path(), PlaybackKeys::retire_key)?
        }
    }
    Ok(Outcome::Success)
}

fn create_token(arguments: CreateArguments) -> Result<()> {
    let path = Config::load(&arguments.location.config_path())?.playback_keys_path();
    let keys = PlaybackKeys::load(&path)
        .context("no usable key; see `livetier playback-token add-key`")?;
    let viewer = arguments
        .viewer
        .unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
    let expiry_s = read_unix_time_s()? + u64::from(arguments.ttl);
    let token = keys.create_restricted_token(
        &arguments.stream,
        &viewer,
        expiry_s,
        arguments.networks.as_ref(),
    )?;
    if arguments.json {
        return print_json(&serde_json::json!({"token": token, "expiry_unix_s": expiry_s}));
    }
    print_line(token)
}

/// Also removes the revocations of tokens that expired over a day ago, by any edge's clock.
fn revoke_token(config_path: &Path, token: &str) -> Result<()> {
    let claims = (token.rsplit_once('.'))
        .filter(|(_, signature)| signature.len() == 22)
        .and_then(|(text, _)| Claims::parse(text))
        .context("the argument must be a whole playback token")?;
    let min_expiry_s = read_unix_time_s()? - 24 * 3600;
    let _lock = lock_configuration(config_path)?;
    edit_config(config_path, |config| {
        let revoked = &mut config.edge.revoked_tokens;
        revoked.retain(|text| Claims::parse(text).is_some_and(|old| old.expiry_s > min_expiry_s));
        revoked.insert(claims.text.into());
    })?;
    print_line(format!(
        "Revoked {}. An edge refuses it within a second of getting the configuration.",
        claims.text
    ))
}

fn read_unix_time_s() -> Result<u64> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs())
}

fn edit_keys(config_path: &Path, edit: fn(&mut PlaybackKeys) -> Result<()>) -> Result<()> {
    let config = Config::load(config_path)?;
    let _lock = lock_configuration(config_path)?;
    let path = config.playback_keys_path();
    let mut keys = if path.try_exists()? {
        PlaybackKeys::load(&path)?
    } else {
        PlaybackKeys::default()
    };
    edit(&mut keys)?;
    write_private_file(&path, keys.to_text())?;
    print_line(format!(
        "Updated {}. An edge reloads its copy within a second.",
        path.display()
    ))
}
