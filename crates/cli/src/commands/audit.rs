//! `livetier audit`.

use std::{num::NonZeroUsize, path::PathBuf};

use anyhow::{Context, Result};
use livetier_checker::{
    observation::{Observation, ObservationWriter},
    publication::Publication,
};
use livetier_harness::{AuditOptions, audit_publication};
use livetier_node::Role;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

/// Read a publisher's acknowledged parts and segments back through an edge
#[derive(clap::Args)]
pub struct Arguments {
    /// The publisher's --output-dir. The result is added to it, for `livetier check`
    directory: PathBuf,
    #[command(flatten)]
    location: ClusterLocation,
    /// The edge to read through [default: the first]
    #[arg(long, value_name = "NAME")]
    edge: Option<String>,
    /// Read a sample of about this many parts, with the oldest and the newest [default: all]
    #[arg(long, value_name = "N")]
    max_parts: Option<NonZeroUsize>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let config = arguments.location.load_access()?.config;
    let mut edges = config.nodes_with_role(Role::Edge);
    let name = arguments.edge.unwrap_or_default();
    let edge = edges.find(|edge| name.is_empty() || edge.name.eq_ignore_ascii_case(&name));
    let edge_url = edge.and_then(|edge| edge.https_url());
    let options = AuditOptions {
        edge_url: edge_url
            .with_context(|| format!("the configuration has no edge {name}"))?
            .parse()?,
        max_parts: arguments.max_parts.unwrap_or(NonZeroUsize::MAX).get(),
    };
    let publication = Publication::read_directory(&arguments.directory)?;
    let audit = audit_publication(
        &config.create_client_builder()?.build()?,
        &publication,
        &options,
    )
    .await?;
    let mut writer = ObservationWriter::create(&arguments.directory, "audit")?;
    writer.append_batch(&[Observation::Audit(audit.clone())])?;
    writer.finish_file()?;
    if arguments.json {
        print_json(&audit)?;
    } else {
        audit.failures.iter().try_for_each(|failure| {
            print_line(format_args!("{}: {}", failure.predicate, failure.message))
        })?;
        print_line(format_args!(
            "{} failures in {} of {} parts and in {} segments",
            audit.failures.len(),
            audit.audited_parts,
            audit.window_parts,
            audit.audited_segments
        ))?;
    }
    Ok(Outcome::from_success(audit.failures.is_empty()))
}
