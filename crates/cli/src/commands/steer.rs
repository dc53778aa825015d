//! `livetier steer`.

use anyhow::{Result, bail};

use super::Outcome;

#[derive(clap::Args)]
pub struct Arguments {}

pub async fn run(_arguments: Arguments) -> Result<Outcome> {
    bail!("steer is not implemented")
}
