//! The conditions of a whole cluster under which viewers cannot play.

use livetier_node::{Role, status::LiveStreamStatus};

use crate::{Health, NodeReport};

const QUORUM_SIZE: usize = 2;

/// Returns one sentence for each outage.
pub(crate) fn list_outages(nodes: &[NodeReport], live_streams: &[LiveStreamStatus]) -> Vec<String> {
    let stream_outages = live_streams
        .iter()
        .filter_map(|stream| describe_stream_outage(nodes, stream));
    [describe_quorum_outage(nodes), describe_edge_outage(nodes)]
        .into_iter()
        .flatten()
        .chain(stream_outages)
        .collect()
}

/// An origin that repairs its parts is not ready, but is part of the quorum.
fn describe_quorum_outage(nodes: &[NodeReport]) -> Option<String> {
    let replications = nodes
        .iter()
        .filter_map(|node| node.status.as_ref()?.replication.as_ref());
    let member_count = replications
        .filter(|replication| replication.has_quorum)
        .count();
    (member_count < QUORUM_SIZE).then(|| {
        format!(
            "Fewer than {QUORUM_SIZE} origins report a quorum. Without one, ingest and live playlists stop."
        )
    })
}

fn describe_edge_outage(nodes: &[NodeReport]) -> Option<String> {
    let mut edges = nodes.iter().filter(|node| node.role == Role::Edge);
    if edges.clone().any(|edge| edge.health == Health::Ready) {
        return None;
    }
    edges.clone().next()?;
    Some(match edges.all(|edge| edge.health == Health::Drained) {
        true => "Every edge is drained.".into(),
        false => "No edge takes new viewers.".into(),
    })
}

fn describe_stream_outage(nodes: &[NodeReport], stream: &LiveStreamStatus) -> Option<String> {
    let failing_node = nodes.iter().find(|node| {
        let mut encoders = node.status.iter().flat_map(|status| &status.encoders);
        encoders.any(|encoder| encoder.stream == stream.name && encoder.last_error.is_some())
    });
    let remedy = match failing_node {
        Some(node) if stream.is_overdue() => format!("Its ingest at {} has an error.", node.name),
        _ if stream.has_stopped() => "Restart its encoder, or end the stream.".into(),
        _ => return None,
    };
    Some(format!(
        "Stream {:?} has had no part for {} s. {remedy}",
        stream.name,
        stream.idle_ms / 1000
    ))
}
