//! `livetier node`.

use std::path::PathBuf;

use anyhow::Result;
use livetier_node::{NodeContext, Role};

use super::Outcome;

/// Run one node of a cluster
#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The node's name in that file, or POOL-SUFFIX for an edge that joins a pool
    #[arg(long)]
    name: String,
    /// Add this to each port of the pool, to run several of its edges on one host
    #[arg(long, value_name = "N", default_value_t = 0)]
    port_offset: u16,
}

pub fn run(arguments: Arguments) -> Result<Outcome> {
    livetier_node::run_process(
        &arguments.config,
        &arguments.name,
        arguments.port_offset,
        run_role,
    )?;
    Ok(Outcome::Success)
}

async fn run_role(context: NodeContext) -> Result<()> {
    match context.node().role {
        Role::Origin => {
            livetier_control::add_dashboard(&context)?;
            livetier_origin::run(context).await
        }
        Role::Shield => livetier_shield::run(context).await,
        Role::Edge => livetier_edge::run(context).await,
        Role::Gateway => livetier_gateway::run(context).await,
    }
}
