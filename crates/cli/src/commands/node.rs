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
    /// The node's name in that file
    #[arg(long)]
    name: String,
}

pub fn run(arguments: Arguments) -> Result<Outcome> {
    livetier_node::run_process(&arguments.config, &arguments.name, run_role)?;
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
