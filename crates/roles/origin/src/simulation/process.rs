//! One lifetime of an origin, which can be paused and killed.

use std::{future::poll_fn, path::PathBuf, pin::pin, sync::Arc, task::ready, time::Duration};

use parking_lot::Mutex;
use rand::RngExt;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{Random, disk::Disk, network::Network, system_calls::run_on_disk};
use crate::{host::Host, peers::Connection};

/// The scheduling state that all tasks of a process share.
#[derive(Clone, Default)]
pub struct Process {
    pub killed: CancellationToken,
    paused_until: Arc<Mutex<Option<Instant>>>,
}

pub struct SimulatedHost {
    pub index: usize,
    pub process: Process,
    pub disk: Arc<Mutex<Disk>>,
    /// The longest wait of a blocking job.
    pub max_job_delay: Arc<Mutex<Duration>>,
    pub network: Arc<Network>,
    pub random: Random,
    pub runtime_directory: PathBuf,
    /// The instant of Unix time 0.
    pub epoch: Instant,
    pub clock_error_s: u32,
}

impl Process {
    pub fn pause_for(&self, duration: Duration) {
        *self.paused_until.lock() = Some(Instant::now() + duration);
    }

    pub fn is_running(&self) -> bool {
        !self.killed.is_cancelled() && *self.paused_until.lock() < Some(Instant::now())
    }

    /// The result is `None` if the process is killed first.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        let process = self.clone();
        tokio::spawn(async move {
            let (mut task, mut pause) = (pin!(task), pin!(sleep(Duration::ZERO)));
            let pausable = poll_fn(|context| {
                let paused_until = *process.paused_until.lock();
                if let Some(deadline) = paused_until.filter(|&time| time > Instant::now()) {
                    pause.as_mut().reset(deadline);
                    ready!(pause.as_mut().poll(context));
                }
                task.as_mut().poll(context)
            });
            tokio::select! {
                biased;
                () = process.killed.cancelled() => None,
                value = pausable => Some(value),
            }
        })
    }
}

impl Host for SimulatedHost {
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>) {
        let delay = self
            .max_job_delay
            .lock()
            .mul_f64(self.random.lock().random());
        let disk = self.disk.clone();
        self.process.spawn_task(async move {
            sleep(delay).await;
            run_on_disk(&disk, job);
        });
    }

    fn open_connection(&self, peer_name: &str) -> Box<dyn Connection> {
        Box::new(self.network.connect_to(self.index, peer_name))
    }

    fn generate_seed(&self) -> u64 {
        self.random.lock().random()
    }

    fn get_unix_time_us(&self) -> i64 {
        self.epoch.elapsed().as_micros() as i64 + i64::from(self.clock_error_s) * 1_000_000
    }

    fn get_runtime_directory(&self) -> PathBuf {
        self.runtime_directory.clone()
    }
}
