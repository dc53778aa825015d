//! `livetier status`.

use anyhow::{Result, ensure};
use livetier_control::{ClusterReport, ControlClient, Health, NodeReport};
use livetier_node::status::{CacheStatus, NodeStatus};

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{escape_controls, print_json, print_line, print_table},
};

const HEADER: [&str; 10] = [
    "NODE", "ROLE", "REGION", "PROVIDER", "HEALTH", "LAG_MS", "VIEWERS", "HIT", "SHED", "DETAIL",
];

/// Show the health and load of every node
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    location: ClusterLocation,
    /// Exit with status 1 unless every node is ready or drained, some edge takes viewers, and every live stream advances
    #[arg(long)]
    check: bool,
    /// Like --check, but judge only the nodes, as a rolling restart needs
    #[arg(long, conflicts_with = "check")]
    check_nodes: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let config = arguments.location.load_access()?.config;
    // Only the operator's machine and the edges have this file.
    let playback_keys = livetier_edge::PlaybackKeys::load_required(&config).ok();
    let mut client = ControlClient::new(config.into())?;
    client.expect_own_files(playback_keys.map(|keys| keys.compute_checksum()));
    let report = client.collect_report_with_providers().await;
    if arguments.json {
        print_json(&report)?;
    } else {
        print_table(HEADER, report.nodes.iter().map(format_node))?;
        print_line("")?;
        summarize_report(&report)
            .iter()
            .map(|line| escape_controls(line))
            .try_for_each(print_line)?;
    }
    ensure!(
        report
            .nodes
            .iter()
            .any(|node| node.health != Health::Unreachable),
        "no node in {} is reachable",
        arguments.location.config_path().display()
    );
    Ok(Outcome::from_success(
        (report.is_healthy() || !arguments.check)
            && (report.has_healthy_nodes() || !arguments.check_nodes),
    ))
}

fn format_node(node: &NodeReport) -> [String; HEADER.len()] {
    let status = node.status.as_ref();
    let format_number = |select: fn(&NodeStatus) -> Option<u64>| Some(select(status?)?.to_string());
    [
        Some(node.name.clone()),
        Some(node.role.to_string()),
        Some(node.region.clone()),
        node.provider.clone(),
        Some(node.health.to_string()),
        format_number(|status| status.lag_ms),
        format_number(|status| status.viewers),
        status.and_then(|status| format_hit_ratio(status.cache.as_ref()?)),
        format_number(|status| Some(status.shed_requests)),
        status.map(format_detail),
    ]
    .map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
}

/// A collapsed miss counts as a hit, since it causes no upstream fetch.
fn format_hit_ratio(cache: &CacheStatus) -> Option<String> {
    let hit_count = cache.hits as f64 + cache.collapsed as f64;
    let lookup_count = hit_count + cache.fills as f64;
    (lookup_count > 0.0).then(|| format!("{:.1}%", 100.0 * hit_count / lookup_count))
}

fn format_detail(status: &NodeStatus) -> String {
    let upstreams: Vec<_> = status
        .upstreams
        .iter()
        .filter(|upstream| upstream.active)
        .map(|upstream| upstream.name.as_str())
        .collect();
    if let Some(replication) = &status.replication {
        format!(
            "{}, parts to repair: {}",
            replication.state, replication.missing_parts
        )
    } else if status.upstreams.is_empty() {
        let (stopped, running): (Vec<_>, Vec<_>) =
            (status.encoders.iter()).partition(|encoder| encoder.has_stopped);
        let standby_count = running.iter().filter(|encoder| encoder.is_standby).count();
        format!(
            "encoders: {} running, {standby_count} of them standby, {} stopped",
            running.len(),
            stopped.len()
        )
    } else {
        format!("follows {}", upstreams.join(", "))
    }
}

fn summarize_report(report: &ClusterReport) -> Vec<String> {
    let ready_count = report
        .nodes
        .iter()
        .filter(|node| node.health == Health::Ready)
        .count();
    let streams = Vec::from_iter(report.streams.iter().cloned());
    let mut lines = vec![
        format!("Nodes ready: {ready_count} of {}", report.nodes.len()),
        format!("Streams ({}): {}", streams.len(), streams.join(", ")),
    ];
    for (name, figures) in &report.stream_figures {
        let live = report.live_streams.iter().find(|live| live.name == *name);
        let activity = match live {
            None => "ended".into(),
            Some(_) if !report.has_quorum => "stopped without a quorum".into(),
            Some(live) => format!("idle {:.1} s", live.idle_ms as f64 / 1e3),
        };
        lines.push(format!(
            "Stream {name}: {activity}, viewers {}, sent {:.1} MB, stalls {}",
            figures.viewers,
            figures.sent_bytes as f64 / 1e6,
            figures.stalls
        ));
    }
    for (provider, regions) in &report.viewers {
        let share = (report.effective_shares.get(provider)).map_or("unknown".to_owned(), |share| {
            format!("{:.0}%", 100.0 * share)
        });
        let viewers: Vec<_> = regions
            .iter()
            .map(|(region, count)| format!("{count} in {region}"))
            .collect();
        lines.push(format!(
            "Provider {provider}: share {share}, viewers {}",
            viewers.join(", ")
        ));
    }
    lines.extend((report.outages.iter()).map(|outage| format!("Outage: {outage}")));
    lines.extend((report.warnings.iter()).map(|warning| format!("Warning: {warning}")));
    for node in &report.nodes {
        lines.extend(
            node.problems
                .iter()
                .map(|problem| format!("Problem on {}: {problem}", node.name)),
        );
        let notes = node.status.iter().flat_map(|status| &status.notes);
        lines.extend(notes.map(|note| format!("Note on {}: {note}", node.name)));
    }
    lines
}

#[cfg(test)]
mod tests {
    use livetier_node::status::EncoderStatus;

    use super::*;

    #[test]
    fn stopped_encoder_does_not_count_as_running() {
        let encoders =
            [(false, false), (false, true), (true, false)].map(|(has_stopped, is_standby)| {
                EncoderStatus {
                    has_stopped,
                    is_standby,
                    ..EncoderStatus::default()
                }
            });
        let status = NodeStatus {
            encoders: encoders.into(),
            ..NodeStatus::default()
        };
        assert_eq!(
            format_detail(&status),
            "encoders: 2 running, 1 of them standby, 1 stopped"
        );
    }
}
