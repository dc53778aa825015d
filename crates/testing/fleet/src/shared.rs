//! What the threads of one worker process share, and their supervision.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use livetier_history::{History, Merge};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::clock::{SECOND_US, get_time_us, to_microseconds};
use crate::net::TlsConfigs;
use crate::validator::Validator;
use crate::{FleetConfig, Group, Progress};

const DEFAULT_VIEWERS_PER_THREAD: u64 = 250;
/// Lets the threads start before the first viewer is due.
const START_DELAY_US: u64 = 100_000;
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(50);
const MAX_TOKEN_BYTES: usize = 1024;

/// What the threads of a run share.
pub(crate) struct Run<'a> {
    pub config: &'a FleetConfig,
    pub tls: TlsConfigs,
    /// The lines of each group's token file.
    pub tokens: Vec<Arc<[String]>>,
    pub thread_count: usize,
    pub start_us: u64,
    pub is_stopping: AtomicBool,
    status: Mutex<Status>,
}

#[derive(Default)]
struct Status {
    /// By thread.
    progress: Vec<Progress>,
    has_playlist: bool,
    /// The start of the second in which the first viewer arrived.
    first_arrival_us: Option<u64>,
    setup_error: Option<String>,
}

impl<'a> Run<'a> {
    /// Shares the state of thread `thread_index` with the supervising thread.
    pub fn publish_status(&self, thread_index: usize, validator: &Validator, now_us: u64) {
        let progress = validator.summarize_progress(now_us);
        let mut status = self.status.lock();
        status.progress[thread_index] = progress;
        status.has_playlist |= validator.has_playlist;
        if !validator.cohorts.is_empty() {
            status
                .first_arrival_us
                .get_or_insert(self.start_us.max(now_us - SECOND_US));
        }
        status.setup_error = validator.setup_error.clone().or(status.setup_error.take());
    }

    pub fn new(config: &'a FleetConfig) -> anyhow::Result<Self> {
        let viewer_count = config
            .groups
            .iter()
            .map(|group| group.viewers)
            .sum::<u64>()
            .div_ceil(config.shard_count.into());
        let thread_count = match config.threads {
            0 => thread::available_parallelism()?
                .get()
                .min(viewer_count.div_ceil(DEFAULT_VIEWERS_PER_THREAD) as usize),
            count => count,
        };
        check_file_limit(config)?;
        let tls = TlsConfigs::load(config.ca_certificate.as_deref())?;
        let tokens = config
            .groups
            .iter()
            .map(read_tokens)
            .collect::<Result<_, _>>()?;
        let start_us = config
            .start_at
            .map_or(get_time_us() + START_DELAY_US, to_microseconds);
        let lateness_s = get_time_us().saturating_sub(start_us) as f64 / 1e6;
        ensure!(
            lateness_s < config.duration_s,
            "start_at was {lateness_s:.0} s ago, so the run is already over"
        );
        let status = Mutex::new(Status {
            progress: vec![Progress::default(); thread_count],
            ..Status::default()
        });
        Ok(Self {
            config,
            tls,
            tokens,
            thread_count,
            start_us,
            is_stopping: AtomicBool::new(false),
            status,
        })
    }

    /// Fails if viewers have arrived, but none has got a playlist.
    pub fn check_setup(&self, history: &History) -> anyhow::Result<()> {
        let status = self.status.lock();
        if self.config.setup_timeout_s > Some(0.0)
            && !status.has_playlist
            && !history.cohorts.is_empty()
        {
            bail!(
                "cannot play the stream: {}",
                status
                    .setup_error
                    .as_deref()
                    .unwrap_or("the server did not answer")
            );
        }
        Ok(())
    }

    fn has_setup_timed_out(&self) -> bool {
        let status = self.status.lock();
        let timeout_s = self.config.setup_timeout_s.filter(|&seconds| seconds > 0.0);
        !status.has_playlist
            && status
                .first_arrival_us
                .zip(timeout_s)
                .is_some_and(|(arrival_us, timeout_s)| {
                    get_time_us() >= arrival_us.saturating_add(to_microseconds(timeout_s))
                })
    }

    /// Reports progress until `is_finished` or the set-up timeout, and then stops the threads.
    pub fn supervise_threads(
        &self,
        is_finished: impl Fn() -> bool,
        mut report_progress: impl FnMut(&Progress),
    ) {
        // Threads publish at the start of each second, so reports are made in its middle.
        let mut report_us = (self.start_us / SECOND_US + 1) * SECOND_US + SECOND_US / 2;
        while !is_finished() && !self.has_setup_timed_out() {
            thread::sleep(SUPERVISION_INTERVAL);
            if get_time_us() >= report_us {
                let mut total = Progress {
                    elapsed_s: (report_us - self.start_us) / SECOND_US,
                    ..Progress::default()
                };
                self.status
                    .lock()
                    .progress
                    .iter()
                    .for_each(|progress| total.merge_from(progress.clone()));
                report_progress(&total);
                report_us += SECOND_US;
            }
        }
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}

/// Fails if one group alone is certain to exhaust this process's file descriptors.
fn check_file_limit(config: &FleetConfig) -> anyhow::Result<()> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    for group in &config.groups {
        let connection_count =
            group.viewers / u64::from(config.shard_count) / u64::from(group.players_per_connection);
        ensure!(
            connection_count < limit,
            "{connection_count} connections exceed the limit of {limit} open files: \
             run several shards, or raise players_per_connection"
        );
    }
    Ok(())
}

fn read_tokens(group: &Group) -> anyhow::Result<Arc<[String]>> {
    let Some(path) = &group.token_file else {
        return Ok(Arc::default());
    };
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read token_file {}", path.display()))?;
    let escape_token =
        |token: &str| url::form_urlencoded::byte_serialize(token.as_bytes()).collect::<String>();
    let tokens: Arc<[String]> = text
        .trim_start_matches('\u{feff}')
        .split_whitespace()
        .map(escape_token)
        .collect();
    let has_valid_length = |token: &String| (8..=MAX_TOKEN_BYTES).contains(&token.len());
    ensure!(
        !tokens.is_empty() && tokens.iter().all(has_valid_length),
        "token_file {} must hold tokens of 8 to {MAX_TOKEN_BYTES} bytes",
        path.display()
    );
    Ok(tokens)
}
