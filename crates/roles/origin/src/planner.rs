//! Runs the sequencer's planner while this origin leads, and proposes its plans.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use jiff::Timestamp;
use livetier_consensus::Phase;
use livetier_sequencer::{
    Command,
    sources::{Plan, PlannerInput, SourceCommand, plan_stream},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{MissedTickBehavior, interval},
};

use crate::{Origin, log::Operation};

/// The resolution of the planner's timeouts.
const PLANNING_INTERVAL: Duration = Duration::from_millis(50);

/// The names of the streams that have changed since the planner last ran.
#[derive(Default)]
pub(crate) struct PlannerQueue {
    streams: Mutex<BTreeSet<String>>,
    change: Notify,
}

impl PlannerQueue {
    pub fn add_stream(&self, name: &str) {
        self.streams.lock().insert(name.into());
        self.change.notify_one();
    }
}

/// A stream has at most one plan in progress. A plan states what it has read, so one that a deposed
/// or lagging leader proposes is rejected.
pub(crate) async fn run_planner(origin: Arc<Origin>) {
    let mut timer = interval(PLANNING_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut proposals, mut busy_streams) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let mut includes_all_streams = false;
        tokio::select! {
            biased;
            Some((name, is_applied)) = proposals.next() => {
                let name: String = name;
                busy_streams.remove(&name);
                if is_applied {
                    origin.planner.add_stream(&name);
                }
            }
            _ = timer.tick() => includes_all_streams = true,
            () = origin.planner.change.notified() => {}
        }
        let mut names = mem::take(&mut *origin.planner.streams.lock());
        if origin.log.get_status().phase != Phase::Leader || !origin.log.is_writable() {
            continue;
        }
        if includes_all_streams {
            let sequencer = &origin.log.read_state().sequencer;
            names.extend(sequencer.list_source_streams().map(String::from));
        }
        for name in names {
            if !busy_streams.contains(&name)
                && let Some(plan) = create_plan(&origin, &name)
            {
                busy_streams.insert(name.clone());
                let commit = commit_plan(&origin, plan);
                proposals.push(async move { (name, commit.await) });
            }
        }
    }
}

fn create_plan(origin: &Origin, name: &str) -> Option<Plan> {
    let input = PlannerInput {
        now_us: origin.read_cluster_time_us()?,
        wall_us: Timestamp::now().as_microsecond(),
        random: origin.log.generate_proposal_id().nonce,
    };
    plan_stream(&origin.log.read_state().sequencer, name, &input)
}

/// Returns whether `plan` is known to have been accepted.
async fn commit_plan(origin: &Origin, plan: Plan) -> bool {
    let command = Command::Source(Box::new(SourceCommand::Plan(plan)));
    let commit = origin.log.commit_operation(Operation::Command(command));
    let result = origin.log.run_with_quorum_timeout(commit).await;
    if let Some(Err(rejection)) = &result {
        tracing::debug!(%rejection, "a plan was rejected");
    }
    matches!(result, Some(Ok(_)))
}
