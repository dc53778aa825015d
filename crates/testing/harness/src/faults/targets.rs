//! Resolves `leader`, `follower`, `busiest` and `random` when a fault starts.

use std::{cmp::Reverse, time::Duration};

use futures::future::join_all;
use livetier_checker::selector::Selector;
use livetier_node::status::NodeStatus;
use rand::{prelude::*, rngs::StdRng};

use crate::{
    scenario::{RUN_TIME_TERMS, list_candidates},
    testbed::{Hold, Testbed},
};

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the names that `selector` selects now. Each run-time term but `leader` picks `count`
/// nodes, none of them in `taken`. During an election, `leader` is any origin.
pub async fn resolve_selector(
    testbed: &Testbed,
    selector: &Selector,
    count: usize,
    taken: &[String],
    rng: &mut StdRng,
) -> Vec<String> {
    let mut selected = Vec::new();
    for terms in selector.split_alternatives() {
        let alternative = Selector::new(terms.join(" "));
        let mut names = list_candidates(&alternative).select_names(&testbed.nodes);
        names.retain(|name| !selected.contains(name));
        if !RUN_TIME_TERMS
            .iter()
            .any(|(term, _)| alternative.has_term(term))
        {
            selected.extend(names);
            continue;
        }
        names.retain(|name| !taken.contains(name));
        names.shuffle(rng);
        let statuses = join_all(names.iter().map(|name| fetch_status(testbed, name))).await;
        let candidates = names.into_iter().zip(statuses).collect();
        selected.extend(pick_candidates(&alternative, candidates, count));
    }
    selected
}

/// Applies the run-time term of `alternative` to `candidates`. A node that did not answer has no status.
fn pick_candidates(
    alternative: &Selector,
    mut candidates: Vec<(String, Option<NodeStatus>)>,
    count: usize,
) -> Vec<String> {
    let (rank, count): (fn(&NodeStatus) -> u64, _) = if alternative.has_term("leader") {
        (|status| is_leader(status).into(), 1)
    } else if alternative.has_term("follower") {
        candidates.retain(|(_, status)| !status.as_ref().is_some_and(is_leader));
        (|_| 1, count)
    } else if alternative.has_term("busiest") {
        (|status| status.viewers.unwrap_or(status.sent_bytes), count)
    } else {
        (|_| 0, count)
    };
    candidates.sort_by_key(|(_, status)| Reverse(status.as_ref().map_or(0, rank)));
    let names = candidates.into_iter().map(|(name, _)| name);
    names.take(count).collect()
}

async fn fetch_status(testbed: &Testbed, name: &str) -> Option<NodeStatus> {
    if testbed.has_hold(name, &[Hold::Stopped, Hold::Paused]) {
        return None;
    }
    let url = testbed.cluster.config().find_node(name).ok()?.admin_url() + "/v1/status";
    let request = testbed.cluster.client().get(url).timeout(STATUS_TIMEOUT);
    request.send().await.ok()?.json().await.ok()
}

fn is_leader(status: &NodeStatus) -> bool {
    status
        .replication
        .as_ref()
        .is_some_and(|replication| replication.state == "leader")
}

#[cfg(test)]
mod tests {
    use livetier_node::status::ReplicationStatus;

    use super::*;

    #[test]
    fn follower_prefers_an_origin_that_answers_and_is_never_the_leader() {
        let create_status = |state: &str| NodeStatus {
            replication: Some(ReplicationStatus {
                state: state.into(),
                ..ReplicationStatus::default()
            }),
            ..NodeStatus::default()
        };
        let candidates = vec![
            ("origin-1".into(), Some(create_status("leader"))),
            ("origin-2".into(), None),
            ("origin-3".into(), Some(create_status("follower"))),
        ];
        let names = pick_candidates(&Selector::new("follower"), candidates, 2);
        assert_eq!(names, ["origin-3", "origin-2"]);
    }
}
