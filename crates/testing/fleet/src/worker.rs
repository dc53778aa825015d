//! The event loop of one thread, and the measurement of its own lateness.

use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::bail;
use livetier_history::{History, Worker};
use mio::Events;
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use crate::audience::{GroupPlan, hash_pair, split_range};
use crate::clock::{SECOND_US, get_time_us, to_microseconds};
use crate::driver::Driver;
use crate::net::{Network, PoolEvent};
use crate::shared::Run;
use crate::validator::Validator;

/// The interval of the timer whose lateness is the scheduling lag.
const PROBE_INTERVAL_US: u64 = 5_000;
/// Every player's responses arrive together, and reading them may take this long.
const MAX_READ_BACKLOG_US: u64 = 200_000;
const COMPACTION_INTERVAL_S: u64 = 10;
/// A single process keeps this much freshness evidence even where it can show no violation.
const UNSHARDED_RETENTION_US: u64 = 120 * SECOND_US;

/// Plays the viewers of thread `thread_index`, and returns the history that it has not sent to `spool`.
pub fn run_worker(
    run: &Run,
    thread_index: usize,
    spool: Sender<History>,
) -> anyhow::Result<History> {
    let config = run.config;
    let record = Worker {
        shard_index: config.shard_index,
        shard_count: config.shard_count,
        thread_index: thread_index as u32,
        start_us: run.start_us,
        measure_from_us: run.start_us + to_microseconds(config.warm_up_s),
        end_us: run.start_us + to_microseconds(config.duration_s),
        ..Worker::default()
    };
    let network = Network::new(run.tls.clone(), &config.source_addresses)?;
    let mut driver = Driver::new(network, Validator::default(), record.measure_from_us);
    driver.validator.sites.seed = hash_pair(config.shard_index.into(), thread_index as u64);
    for (index, tokens) in run.tokens.iter().enumerate() {
        let plan = GroupPlan::new(
            config,
            index,
            tokens.clone(),
            run.start_us,
            &mut driver.validator.sites,
        )?;
        let shard = split_range(
            0..plan.config.viewers,
            config.shard_index.into(),
            config.shard_count.into(),
        );
        driver.add_viewers(
            &Rc::new(plan),
            split_range(shard, thread_index as u64, run.thread_count as u64),
        );
    }
    let mut event_loop = EventLoop {
        run,
        driver,
        record,
        spool,
        probe_us: run.start_us,
        second: run.start_us / SECOND_US + 1,
        initial_cpu_us: None,
    };
    event_loop.run_until_end()?;
    Ok(event_loop.finish_history())
}

struct EventLoop<'a> {
    run: &'a Run<'a>,
    driver: Driver,
    record: Worker,
    spool: Sender<History>,
    /// When the next probe of the scheduling lag is due.
    probe_us: u64,
    /// The next second at whose start viewers are counted.
    second: u64,
    /// The thread's CPU time at the end of the warm-up.
    initial_cpu_us: Option<u64>,
}

impl EventLoop<'_> {
    fn run_until_end(&mut self) -> anyhow::Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut now_us = self.update_time();
        while now_us < self.record.end_us && !self.run.is_stopping.load(Ordering::Relaxed) {
            let deadline_us = self
                .probe_us
                .min(self.driver.get_deadline_us())
                .min(now_us + PROBE_INTERVAL_US);
            self.driver
                .network
                .wait_for_events(&mut events, now_us, deadline_us)?;
            let polled_us = self.update_time().min(deadline_us.max(now_us));
            let read_deadline_us = polled_us + MAX_READ_BACKLOG_US;
            for event in &events {
                let Driver {
                    network, exchanges, ..
                } = &mut self.driver;
                network.handle_event(event, exchanges.now_us, exchanges);
                exchanges.finish_read(get_time_us());
                self.driver.deliver_responses();
                self.serve_timers(read_deadline_us);
            }
            now_us = self.serve_timers(read_deadline_us);
            self.handle_pool_events()?;
        }
        Ok(())
    }

    fn update_time(&mut self) -> u64 {
        self.driver.exchanges.now_us = get_time_us();
        self.driver.exchanges.now_us
    }

    /// Serves the timers that are due, and returns the time. Those due after `read_deadline_us`
    /// wait for the next poll, so no player times out on a response that is waiting to be read,
    /// and a longer backlog of sockets shows as scheduling lag.
    fn serve_timers(&mut self, read_deadline_us: u64) -> u64 {
        let mut now_us = self.update_time();
        let due_us = now_us.min(read_deadline_us);
        while self.driver.get_deadline_us() <= due_us {
            self.driver.fire_timer();
            self.driver.exchanges.finish_read(get_time_us());
            self.driver.deliver_responses();
            now_us = self.update_time();
        }
        self.serve_probes(due_us, now_us);
        now_us
    }

    fn handle_pool_events(&mut self) -> anyhow::Result<()> {
        let Driver {
            network,
            validator,
            exchanges,
            ..
        } = &mut self.driver;
        for pool_event in network.pool_events.drain(..) {
            match pool_event {
                PoolEvent::Connecting(site) => {
                    validator
                        .get_edge_second(site.edge, exchanges.now_us)
                        .connections += 1
                }
                PoolEvent::Failed(site, error) => {
                    tracing::debug!("the connection to {} failed: {error}", site.authority);
                    let local_errors = [
                        Errno::MFILE,
                        Errno::NFILE,
                        Errno::ADDRNOTAVAIL,
                        Errno::ADDRINUSE,
                        Errno::NOBUFS,
                    ];
                    let is_local = Errno::from_io_error(&error)
                        .is_some_and(|errno| local_errors.contains(&errno));
                    self.record.local_error_count += u64::from(is_local);
                    if is_local && self.record.local_error_count == 1 {
                        tracing::warn!(
                            "the run is void: {error}; use more shards or source addresses, or share connections"
                        );
                    }
                    validator.record_setup_error(|| {
                        format!("the connection to {} failed: {error}", site.authority)
                    });
                }
                PoolEvent::StreamLimit(site, limit) => bail!(
                    "{} allows {limit} concurrent streams, so players_per_connection must be at most {}",
                    site.authority,
                    (limit / 5).max(1)
                ),
            }
        }
        Ok(())
    }

    /// Records the lateness of every probe that is due, and does the work of each new second.
    fn serve_probes(&mut self, due_us: u64, now_us: u64) {
        while self.probe_us <= due_us {
            self.record.scheduling_lag_us.record(now_us - self.probe_us);
            if self.probe_us >= self.record.measure_from_us {
                self.initial_cpu_us.get_or_insert_with(get_thread_cpu_us);
            }
            self.probe_us += PROBE_INTERVAL_US;
        }
        while self.second * SECOND_US <= now_us {
            self.driver.count_viewers(self.second * SECOND_US);
            self.run.publish_status(
                self.record.thread_index as usize,
                &self.driver.validator,
                now_us,
            );
            let elapsed_s = self.second - self.run.start_us / SECOND_US;
            let should_spool =
                elapsed_s.is_multiple_of(self.run.config.spool_interval_s.get().into());
            if should_spool || elapsed_s.is_multiple_of(COMPACTION_INTERVAL_S) {
                self.compact_state(now_us);
            }
            if should_spool {
                let history = self.driver.validator.take_old_evidence(now_us);
                self.spool
                    .send(history)
                    .expect("the spool outlives the workers");
            }
            self.second += 1;
        }
    }

    fn compact_state(&mut self, now_us: u64) {
        let retention_us = if self.record.shard_count == 1 {
            UNSHARDED_RETENTION_US
        } else {
            0
        };
        self.driver.validator.compact_state(now_us - retention_us);
    }

    fn finish_history(mut self) -> History {
        let now_us = self.driver.exchanges.now_us;
        let interrupted_shard = (now_us < self.record.end_us).then_some(self.record.shard_index);
        self.record.end_us = self.record.end_us.min(now_us).max(self.record.start_us);
        self.record.measure_from_us = self.record.measure_from_us.min(self.record.end_us);
        self.record.cpu_us = self
            .initial_cpu_us
            .map_or(0, |initial_us| get_thread_cpu_us() - initial_us);
        self.driver.remove_all_players();
        self.run.publish_status(
            self.record.thread_index as usize,
            &self.driver.validator,
            now_us,
        );
        self.compact_state(now_us);
        History {
            workers: vec![self.record],
            interrupted_shards: interrupted_shard.into_iter().collect(),
            ..self.driver.validator.finish_history()
        }
    }
}

fn get_thread_cpu_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))
        .map_or(0, |time| time.as_micros() as u64)
}
