//! Runs the sequencer's planner while this origin leads, and proposes its plans.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use jiff::Timestamp;
use livetier_consensus::Phase;
use livetier_node::status::NodeStatus;
use livetier_sequencer::{
    Command,
    sources::{Plan, PlannerInput, SourceCommand, plan_stream},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, MissedTickBehavior, interval},
};

use crate::{Origin, log::Operation};

/// The resolution of the planner's timeouts.
const PLANNING_INTERVAL: Duration = Duration::from_millis(50);
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// Keeps a status reply within its size limit.
const MAX_WARNINGS: usize = 32;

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
    let source = Arc::downgrade(&origin);
    origin.context.add_status_source(move |report| {
        if let Some(origin) = source.upgrade() {
            report_plan_failures(&origin, report);
        }
    });
    let mut timer = interval(PLANNING_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut proposals, mut busy_streams) = (FuturesUnordered::new(), BTreeSet::new());
    let mut logged_times = BTreeMap::new();
    loop {
        let mut includes_all_streams = false;
        tokio::select! {
            biased;
            Some((name, is_applied)) = proposals.next() => {
                let name: String = name;
                busy_streams.remove(&name);
                log_failure(&origin, &name, &mut logged_times);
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

/// Logs the failed step of the stream `name`, if it has one. `logged_times` limits the rate.
fn log_failure(origin: &Origin, name: &str, logged_times: &mut BTreeMap<String, Instant>) {
    logged_times.retain(|_, time| time.elapsed() < FAILURE_LOG_INTERVAL);
    if !logged_times.contains_key(name)
        && let Some(failure) = (origin.log.read_state().sequencer).describe_plan_failure(name)
    {
        tracing::warn!(stream = name, "{failure}");
        logged_times.insert(name.into(), Instant::now());
    }
}

/// Adds a warning for each stream with a failed step, or without room for events, to the leader's status.
fn report_plan_failures(origin: &Origin, report: &mut NodeStatus) {
    if origin.log.get_status().phase != Phase::Leader {
        return;
    }
    let sequencer = &origin.log.read_state().sequencer;
    let warnings = sequencer.list_source_streams().flat_map(|name| {
        let limit = (sequencer.describe_event_limit(name))
            .map(|cause| format!("further events of the encoder may not be signalled: {cause}"));
        let failures = sequencer
            .describe_plan_failure(name)
            .into_iter()
            .chain(limit);
        failures.map(move |failure| format!("In stream {name}, {failure}."))
    });
    report.warnings.extend(warnings.take(MAX_WARNINGS));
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
