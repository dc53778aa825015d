//! `livetier steer`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use livetier_control::ControlClient;
use livetier_node::TokenScope;
use livetier_timeline::SteeringUpdate;
use serde_json::json;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

/// Set the providers' shares of the viewers
#[derive(clap::Args)]
pub struct Arguments {
    /// Relative weights, such as a=0,b=100. A provider that is not named gets 0
    #[arg(long, value_name = "PROVIDER=N,...", required = true, value_delimiter = ',', value_parser = parse_weight)]
    weights: Vec<(String, u32)>,
    /// Move the viewers gradually over this time
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    duration: u32,
    #[command(flatten)]
    location: ClusterLocation,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let weights = BTreeMap::from_iter(arguments.weights.iter().cloned());
    ensure!(
        weights.len() == arguments.weights.len(),
        "--weights names a provider twice"
    );
    let total_weight: f64 = weights.values().copied().map(f64::from).sum();
    ensure!(
        total_weight > 0.0,
        "--weights needs at least one weight above 0"
    );
    let update = SteeringUpdate {
        weights: Some(weights.clone()),
        duration_s: arguments.duration,
        ..SteeringUpdate::default()
    };
    let access = arguments.location.load_access()?;
    let token = access.read_token(TokenScope::Admin)?;
    ControlClient::new(access.config.into())?
        .update_steering(&update, &token)
        .await?;

    if arguments.json {
        print_json(&json!({ "weights": weights, "duration_s": arguments.duration }))?;
    } else {
        let shares: Vec<_> = weights
            .iter()
            .map(|(provider, &weight)| {
                format!(
                    "{provider} {:.1}%",
                    100.0 * f64::from(weight) / total_weight
                )
            })
            .collect();
        let time = match arguments.duration {
            0 => "now".to_owned(),
            seconds => format!("after {seconds} s"),
        };
        print_line(format_args!("Shares {time}: {}", shares.join(", ")))?;
    }
    Ok(Outcome::Success)
}

fn parse_weight(text: &str) -> Result<(String, u32)> {
    let (provider, weight) = text.split_once('=').context("expected PROVIDER=N")?;
    let weight = weight
        .trim()
        .parse()
        .context("the weight must be an integer from 0 to 4294967295")?;
    Ok((provider.trim().to_lowercase(), weight))
}
