//! Readiness, and the status report on the admin listener.

use std::{sync::Arc, time::Duration};

use livetier_consensus::{PeerConflict, Phase, ReplicaStatus};
use livetier_node::status::{NodeStatus, ReplicationStatus};
use serde_json::json;
use tokio::time::sleep;

use crate::{Origin, encoders::list_live_streams, peers::describe_upgrade};

pub(crate) const WAITING_PHASES: [Phase; 2] = [Phase::AwaitingPeers, Phase::MajorityLost];
const READINESS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_WRITE_TIME: Duration = Duration::from_secs(5);

/// Whether the origin that reported `status` waits for a peer's state.
pub fn needs_forced_recovery(status: &ReplicationStatus) -> bool {
    WAITING_PHASES
        .map(format_phase)
        .contains(&status.state.as_str())
}

/// Whether the origin that reported `status` has had no answer from one of its peers.
pub fn is_awaiting_peers(status: &ReplicationStatus) -> bool {
    status.state == format_phase(Phase::AwaitingPeers)
}

/// Whether the origin that reported `status` reaches only peers with another history.
pub fn has_diverged(status: &ReplicationStatus) -> bool {
    status.state == format_phase(Phase::Diverged)
}

pub(crate) fn register_reports(origin: &Arc<Origin>) {
    let source = origin.clone();
    origin
        .context
        .add_status_source(move |report| fill_report(&source, report));
}

/// An origin is ready when it is part of a quorum, and has caught up on the log and on the bytes.
pub(crate) async fn update_readiness(origin: Arc<Origin>) {
    loop {
        let status = origin.log.get_status();
        origin.context.set_ready(
            origin.repairs.is_complete()
                && origin.log.has_quorum()
                && origin.log.is_writable()
                && can_write_log(&status)
                && is_committing(&status),
        );
        origin
            .metrics
            .is_leader
            .set((status.phase == Phase::Leader).into());
        origin
            .metrics
            .has_leader
            .set(status.leader.is_some().into());
        origin
            .metrics
            .stored_bytes
            .set(origin.parts.store.get_usage().disk_bytes as i64);
        let corruption_count = origin.parts.store.take_scan_corruption_count();
        origin.metrics.corrupt_parts.inc_by(corruption_count);
        sleep(READINESS_INTERVAL).await;
    }
}

fn can_write_log(status: &ReplicaStatus) -> bool {
    !status.has_disk_failed && status.write_age < MAX_WRITE_TIME
}

/// The leader proposes a tick every 500 ms. Reads need no disk, so they succeed while nothing commits.
fn is_committing(status: &ReplicaStatus) -> bool {
    status.commit_age < MAX_WRITE_TIME
}

fn fill_report(origin: &Origin, report: &mut NodeStatus) {
    let (status, metrics) = (origin.log.get_status(), &origin.metrics);
    let state = origin.log.read_state();
    let timeline = state.sequencer.timeline();
    report.sequence = Some(timeline.sequence());
    report.steering = json!(timeline.steering()).into();
    report.streams = timeline
        .streams()
        .filter(|stream| !timeline.is_superseded(stream))
        .map(|stream| stream.name.to_string())
        .collect();
    report.encoders = origin
        .encoders
        .list_encoders(timeline, status.phase == Phase::Leader);
    report.live_streams = list_live_streams(&state.sequencer);
    drop(state);
    report.requests = metrics.requests.get();
    report.shed_requests = metrics.shed_uploads.get();
    report.sent_bytes = metrics.sent_bytes.get();
    report.replication = Some(ReplicationStatus {
        state: format_phase(status.phase).into(),
        leader: status.leader.map(|id| origin.peers.get_name(id).into()),
        has_quorum: origin.log.has_quorum(),
        missing_parts: metrics.missing_parts.get() as u64,
        repaired_parts: metrics.repaired_parts.get(),
        stored_bytes: metrics.stored_bytes.get() as u64,
    });
    report.warnings.extend(list_warnings(origin, &status));
    report.notes.extend(describe_upgrade(origin, &status));
}

fn format_phase(phase: Phase) -> &'static str {
    match phase {
        Phase::AwaitingPeers => "awaiting_peers",
        Phase::MajorityLost => "majority_lost",
        Phase::Diverged => "diverged",
        Phase::CatchingUp => "catching_up",
        Phase::Follower => "follower",
        Phase::Candidate => "candidate",
        Phase::Leader => "leader",
    }
}

fn list_warnings(origin: &Origin, status: &ReplicaStatus) -> Vec<String> {
    let mut warnings = Vec::new();
    for id in origin.peers.local_id.peers() {
        let (peer, name) = (origin.peers.get_peer(id), origin.peers.get_name(id));
        warnings.push(match status.conflicts[id.index()] {
            Some(PeerConflict::OtherCluster) => format!(
                "The data_dir of {name} belongs to another cluster. Empty the one that is wrong."
            ),
            Some(PeerConflict::Diverged) => format!(
                "The history of {name} has diverged from that of another origin. Choose one with `livetier recover --keep ORIGIN`."
            ),
            Some(PeerConflict::DuplicateProcess) => format!(
                "A second process claims to be {name}, and is ignored. Stop it on the replaced machine."
            ),
            None if status.is_reachable[id.index()] => continue,
            None => match peer.get_connection_error() {
                Some(error) => format!("Peer {name} does not answer: {error}."),
                None => format!("Peer {name} does not answer."),
            },
        });
    }
    match status.phase {
        Phase::AwaitingPeers if !status.has_diverged() => warnings.push(
            "After a reboot or with a replaced disk, both peers must answer. If one is lost, see `livetier recover`.".into(),
        ),
        Phase::MajorityLost => {
            warnings.push("Two origins have empty or old disks. See `livetier recover`.".into())
        }
        _ => {}
    }
    if status.is_log_unreadable {
        warnings.push(
            "The data_dir has data, but no readable log. Unless a peer has one, restore a backup, or empty the data_dir to begin a new cluster.".into(),
        );
    }
    if status.is_fenced {
        warnings.push(
            "A recovery has abandoned this origin's history. It is replacing its log.".into(),
        );
    }
    if !can_write_log(status) {
        warnings.push("The replicated log cannot be written.".into());
    } else if status.leader.is_some() && origin.log.has_quorum() && !is_committing(status) {
        warnings.push(format!(
            "The replicated log has a leader, but has committed nothing for {} s.",
            status.commit_age.as_secs()
        ));
    }
    if let Some(error) = &*origin.parts.write_error.lock() {
        warnings.push(format!("Parts cannot be written: {error}."));
    }
    if let count @ 1.. = origin.metrics.lost_parts.get() {
        warnings.push(format!(
            "{count} committed parts have no copy on any origin."
        ));
    }
    warnings
}
