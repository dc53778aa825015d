//! Measures how long a task waits for the CPU on the runtime that serves rewinds.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A peak halves in about a second.
const DECAY_PER_SAMPLE: f64 = 0.96;
/// A request has been read late, and its refusal is decided late and written late.
const WAITS_PER_REFUSAL: u32 = 3;
/// Leaves a request time to wait in a queue.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(400);

pub(crate) struct LatenessMeter {
    peak: Arc<Mutex<Duration>>,
    _task: AbortOnDropHandle<()>,
}

impl LatenessMeter {
    pub(crate) fn start(runtime: &Handle) -> Self {
        let peak = Arc::<Mutex<Duration>>::default();
        let recorded_peak = peak.clone();
        let task = runtime.spawn(async move {
            loop {
                let due_at = Instant::now() + SAMPLE_INTERVAL;
                sleep_until(due_at).await;
                let mut peak = recorded_peak.lock();
                *peak =
                    (peak.mul_f64(DECAY_PER_SAMPLE).max(due_at.elapsed())).min(MAX_REFUSAL_DELAY);
            }
        });
        Self {
            peak,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Returns how much later than its timeout a refusal would reach the socket.
    pub(crate) fn estimate_refusal_delay(&self) -> Duration {
        (*self.peak.lock() * WAITS_PER_REFUSAL).min(MAX_REFUSAL_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn late_timer_raises_the_delay_for_some_seconds() {
        let meter = LatenessMeter::start(&Handle::current());
        sleep(Duration::from_secs(1)).await;
        assert_eq!(meter.estimate_refusal_delay(), Duration::ZERO);
        advance(Duration::from_secs(5)).await;
        sleep(Duration::from_millis(1)).await;
        assert_eq!(meter.estimate_refusal_delay(), MAX_REFUSAL_DELAY);
        sleep(Duration::from_secs(6)).await;
        assert!(meter.estimate_refusal_delay() < Duration::from_millis(20));
    }
}
