//! The running jobs and their timers. A job is changed only while it is taken out of the table,
//! which keeps the timers consistent.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
    time::Instant,
};

use livetier_timeline::PartKey;
use livetier_wire::Priority;

use super::{AttemptId, job::Job};

#[derive(Default)]
pub(super) struct JobTable {
    jobs: BTreeMap<PartKey, Box<Job>>,
    /// The `check_at` of every job.
    timers: BTreeSet<(Instant, PartKey)>,
    /// The `due_at` of every live job that has one.
    live_due_times: BTreeSet<(Instant, PartKey)>,
}

impl JobTable {
    pub(super) fn get_next_timer(&self) -> Option<(Instant, PartKey)> {
        self.timers.first().copied()
    }

    pub(super) fn iter_keys(
        &self,
        range: Range<PartKey>,
        priority: Priority,
    ) -> impl Iterator<Item = PartKey> {
        self.jobs
            .range(range)
            .filter(move |(_, job)| job.priority == priority)
            .map(|(key, _)| *key)
    }

    pub(super) fn get_job(&self, key: PartKey) -> Option<&Job> {
        self.jobs.get(&key).map(Box::as_ref)
    }

    /// Iterates over the live jobs whose parts are committed, in the order of `due_at`.
    pub(super) fn iter_due_jobs(&self) -> impl Iterator<Item = &Job> {
        (self.live_due_times.iter()).filter_map(|(_, key)| self.get_job(*key))
    }

    pub(super) fn insert_job(&mut self, job: Box<Job>) {
        let key = job.fill.key();
        self.timers
            .extend(job.check_at.map(|instant| (instant, key)));
        self.live_due_times
            .extend(get_live_due_time(&job).map(|instant| (instant, key)));
        self.jobs.insert(key, job);
    }

    pub(super) fn take_job(&mut self, key: PartKey) -> Option<Box<Job>> {
        let job = self.jobs.remove(&key)?;
        if let Some(instant) = job.check_at {
            self.timers.remove(&(instant, key));
        }
        if let Some(instant) = get_live_due_time(&job) {
            self.live_due_times.remove(&(instant, key));
        }
        Some(job)
    }

    #[expect(clippy::vec_box, reason = "most of the jobs return to the table")]
    pub(super) fn take_jobs(
        &mut self,
        range: impl RangeBounds<PartKey>,
        predicate: impl Fn(&Job) -> bool,
    ) -> Vec<Box<Job>> {
        let keys: Vec<_> = self
            .jobs
            .range(range)
            .filter(|(_, job)| predicate(job))
            .map(|(key, _)| *key)
            .collect();
        keys.into_iter()
            .filter_map(|key| self.take_job(key))
            .collect()
    }

    /// Takes the job of an open attempt, with the attempt's index.
    pub(super) fn take_attempt(&mut self, id: AttemptId) -> Option<(Box<Job>, usize)> {
        let index = self
            .jobs
            .get(&id.key)?
            .attempts
            .iter()
            .position(|attempt| attempt.serial == id.serial)?;
        Some((self.take_job(id.key)?, index))
    }
}

fn get_live_due_time(job: &Job) -> Option<Instant> {
    job.due_at.filter(|_| job.priority == Priority::Live)
}
