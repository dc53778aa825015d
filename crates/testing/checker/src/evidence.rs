//! Loads and merges the output directories of a run.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, ensure};
use livetier_history::History;
use rayon::prelude::*;
use walkdir::WalkDir;

use crate::{
    document::Document,
    observation::{
        Audit, FILE_SUFFIX, Observation, ResourceSample, Traffic, Transfer, read_observations,
    },
    publication::Publication,
    run::{RUN_FILE_NAME, Run},
    time::Interval,
};

/// Everything that was recorded in one run.
#[derive(Debug, Default)]
pub struct Evidence {
    pub run: Run,
    pub publication: Publication,
    pub history: History,
    pub transfers: Vec<Transfer>,
    pub traffic: Vec<Traffic>,
    pub audits: Vec<Audit>,
    pub resources: Vec<ResourceSample>,
}

impl Evidence {
    /// Reads `directory` and its subdirectories. The nodes and faults come from `run_path`, or
    /// else from `run.toml` in `directory` if it exists.
    pub fn read_directory(directory: &Path, run_path: Option<&Path>) -> Result<Self> {
        ensure!(
            directory.is_dir(),
            "{} is not a directory",
            directory.display()
        );
        let default_path = directory.join(RUN_FILE_NAME);
        let run_path = run_path.or(default_path.exists().then_some(&default_path));
        let mut evidence = Self {
            run: run_path.map(Run::load).transpose()?.unwrap_or_default(),
            publication: Publication::read_directory(directory)?,
            history: History::read_directory(directory)?,
            ..Self::default()
        };
        let entries = WalkDir::new(directory)
            .follow_links(true)
            .sort_by_file_name();
        let mut entries = entries.into_iter().collect::<Result<Vec<_>, _>>()?;
        entries.retain(|entry| entry.path().to_string_lossy().ends_with(FILE_SUFFIX));
        let files = entries.par_iter().map(|entry| {
            read_observations(entry.path()).with_context(|| entry.path().display().to_string())
        });
        let files = files.collect::<Result<Vec<_>>>()?;
        for (entry, (observations, is_truncated)) in entries.iter().zip(files) {
            if is_truncated {
                evidence.run.failures.push(format!(
                    "{} is truncated, or its writer has not stopped cleanly.",
                    entry.file_name().display()
                ));
            }
            for observation in observations {
                evidence.add_observation(observation);
            }
        }
        evidence
            .validate()
            .with_context(|| directory.display().to_string())?;
        Ok(evidence)
    }

    /// Adds one record of a tap, an audit or the resource sampler.
    pub fn add_observation(&mut self, observation: Observation) {
        match observation {
            Observation::Transfer(transfer) => self.transfers.push(transfer),
            Observation::Traffic(traffic) => self.traffic.push(traffic),
            Observation::Audit(audit) => self.audits.push(audit),
            Observation::Resources(sample) => self.resources.push(sample),
        }
    }

    /// Whether the fleet or the harness fell behind, so that times prove nothing.
    pub(crate) fn is_void(&self) -> bool {
        self.history.is_void() || !self.run.void_reasons.is_empty()
    }

    /// Returns the time for which players ran, or else for which the publisher was live.
    pub(crate) fn compute_span(&self) -> Interval {
        let workers = self.history.workers.iter();
        let mut times: Vec<_> = workers
            .flat_map(|worker| [worker.start_us, worker.end_us])
            .collect();
        if times.is_empty() {
            times.extend(
                self.publication
                    .list_live_parts()
                    .map(|(_, part)| part.first_sent_us),
            );
        }
        let (start_us, end_us) = (times.iter().min(), times.iter().max());
        Interval::new(start_us.copied().unwrap_or(0), end_us.copied().unwrap_or(0))
    }

    /// Returns the shards of the fleet that left no history.
    pub(crate) fn find_missing_shards(&self) -> Vec<u32> {
        let workers = self.history.workers.iter();
        let shard_count = workers
            .clone()
            .map(|worker| worker.shard_count)
            .max()
            .unwrap_or(0);
        let present: BTreeSet<_> = workers.map(|worker| worker.shard_index).collect();
        (0..shard_count)
            .filter(|index| !present.contains(index))
            .collect()
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            !self.history.workers.is_empty() || !self.publication.tracks.is_empty(),
            "found no history of a fleet (*.history) and no record of a publisher (uploads-*.jsonl.gz)"
        );
        let mut threads = BTreeSet::new();
        for worker in &self.history.workers {
            let is_new = threads.insert((
                worker.start_us,
                worker.shard_index,
                worker.thread_index,
                worker.cpu_us,
            ));
            ensure!(
                is_new,
                "the history of shard {} is present twice",
                worker.shard_index
            );
        }
        let ends = self
            .transfers
            .iter()
            .flat_map(|transfer| [&transfer.client, &transfer.server]);
        for name in ends.collect::<BTreeSet<_>>() {
            ensure!(
                self.run.find_node(name).is_some(),
                "a tap observed {name:?}, but {RUN_FILE_NAME} has no [[node]] of that name"
            );
        }
        Ok(())
    }
}
