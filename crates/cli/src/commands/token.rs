//! `livetier token`.

use std::path::Path;

use anyhow::{Result, ensure};
use livetier_cluster::{
    HOSTS_DIRECTORY_NAME, generate_token, lock_configuration, write_config, write_private_file,
};
use livetier_node::{Config, TokenEntry, TokenScope};
use livetier_timeline::validate_name;
use serde_json::json;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line, print_table},
};

/// Create, list and revoke ingest, admin and cache tokens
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
    /// Add a token to the configuration and print it
    Create(CreateArguments),
    /// List the accepted tokens
    List,
    /// Remove a token from the configuration
    Revoke {
        /// The identifier that `list` prints
        id: String,
    },
}

#[derive(clap::Args)]
struct CreateArguments {
    /// `ingest`, `admin`, or `cache` for a CDN in front of protected streams
    #[arg(long, default_value_t = TokenScope::Ingest)]
    scope: TokenScope,
    /// Limit an ingest or a cache token to this stream; may be repeated
    #[arg(long = "stream", value_name = "NAME")]
    streams: Vec<String>,
    /// Also store it as the token that commands and gateways use
    #[arg(long, conflicts_with = "streams")]
    save: bool,
}

pub fn run(arguments: Arguments) -> Result<Outcome> {
    let config = arguments.location.load_access()?.config;
    let path = arguments.location.config_path();
    match arguments.action {
        Action::Create(options) => {
            let (id, token) = create_token(&path, options)?;
            if arguments.json {
                print_json(&json!({ "id": id, "token": token }))
            } else {
                print_line(token)
            }
        }
        Action::List => print_tokens(&config, arguments.json),
        Action::Revoke { id } => {
            revoke_token(&path, &id.to_lowercase())?;
            print_tokens(&Config::load(&path)?, arguments.json)
        }
    }?;
    Ok(Outcome::Success)
}

fn create_token(path: &Path, options: CreateArguments) -> Result<(String, String)> {
    for stream in &options.streams {
        validate_name("stream name", stream)?;
    }
    let _lock = lock_configuration(path)?;
    let config = Config::load(path)?;
    let token = generate_token();
    let mut entry = TokenEntry::new(options.scope, &token);
    entry.streams = Some(options.streams).filter(|streams| !streams.is_empty());
    let id = entry.id();
    edit_tokens(path, |tokens| tokens.push(entry))?;
    if options.save {
        write_private_file(&config.token_path(options.scope), format!("{token}\n"))?;
    }
    Ok((id, token))
}

fn revoke_token(path: &Path, id: &str) -> Result<()> {
    let _lock = lock_configuration(path)?;
    let config = &Config::load(path)?;
    let entry = config.tokens.iter().find(|entry| entry.id() == id);
    ensure!(
        entry.is_some(),
        "{} has no token with the identifier {id:?}",
        path.display()
    );
    ensure!(
        !entry.is_some_and(|entry| is_saved(config, entry)),
        "commands and gateways use the token {id}; first replace it with `livetier token create --save`"
    );
    edit_tokens(path, |tokens| tokens.retain(|entry| entry.id() != id))
}

fn edit_tokens(path: &Path, edit: impl FnOnce(&mut Vec<TokenEntry>)) -> Result<()> {
    edit_config(path, |config| edit(&mut config.tokens))
}

/// The caller must hold the lock of the configuration at `path`.
pub fn edit_config(path: &Path, edit: impl FnOnce(&mut Config)) -> Result<()> {
    let mut config = Config::load_unresolved(path)?;
    edit(&mut config);
    config.validate()?;
    write_config(path, &config)?;
    if path.with_file_name(HOSTS_DIRECTORY_NAME).exists() {
        tracing::warn!(
            "the change takes effect once you run `livetier init` again and copy the host directories"
        );
    }
    Ok(())
}

fn print_tokens(config: &Config, is_json: bool) -> Result<()> {
    let tokens = config
        .tokens
        .iter()
        .map(|entry| (entry, is_saved(config, entry)));
    if is_json {
        let objects = tokens.map(|(entry, saved)| json!({ "id": entry.id(), "scope": entry.scope, "streams": entry.streams, "saved": saved }));
        return print_json(&objects.collect::<Vec<_>>());
    }
    let rows = tokens.map(|(entry, saved)| {
        let streams = entry
            .streams
            .as_ref()
            .map_or("(all)".to_owned(), |names| names.join(","));
        [
            entry.id(),
            entry.scope.to_string(),
            saved.to_string(),
            streams,
        ]
    });
    print_table(["ID", "SCOPE", "SAVED", "STREAMS"], rows)
}

fn is_saved(config: &Config, entry: &TokenEntry) -> bool {
    config
        .read_token(entry.scope)
        .is_ok_and(|token| entry.matches_token(&token))
}
