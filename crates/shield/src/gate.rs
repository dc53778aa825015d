//! Runs [`Admission`] on the Tokio clock.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_relay::{
    admission::{Admission, Decision, PermitId},
    read_clock,
};
use livetier_wire::Priority;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::{sync::oneshot, time::timeout};

/// How often a waiting request checks the queue's timeouts, in case no other event does.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SHORT_QUEUE_BYTES_PER_S: f64 = 125e6;

pub(crate) struct Gate {
    admission: Mutex<Admission<oneshot::Sender<PermitId>>>,
    pub(crate) queued_bytes: Gauge,
    pub(crate) window_bytes: Gauge,
}

/// A request's share of the window, released on drop.
pub(crate) struct Permit {
    gate: Arc<Gate>,
    decision: oneshot::Receiver<PermitId>,
    id: Option<PermitId>,
    latency: Option<Duration>,
}

impl Gate {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self {
            admission: Mutex::new(Admission::new(read_clock())),
            queued_bytes: Gauge::default(),
            window_bytes: Gauge::default(),
        })
    }

    /// Whether there is no overload, and the queue would drain in `round_trip` at 1 Gbit/s.
    pub(crate) fn has_short_queue(&self, round_trip: Duration) -> bool {
        let admission = self.admission.lock();
        !admission.is_overloaded(read_clock())
            && (admission.get_queued_bytes() as f64)
                < SHORT_QUEUE_BYTES_PER_S * round_trip.as_secs_f64()
    }

    /// Returns `None` if the request is refused.
    pub(crate) async fn acquire_permit(
        self: &Arc<Self>,
        caller: &Arc<str>,
        priority: Priority,
        length: u32,
    ) -> Option<Permit> {
        let (sender, decision) = oneshot::channel();
        let mut permit = Permit {
            gate: self.clone(),
            decision,
            id: None,
            latency: None,
        };
        self.update_admission(|admission, now| {
            admission.submit_request(sender, caller, priority, length, now)
        });
        while permit.id.is_none() {
            match timeout(POLL_INTERVAL, &mut permit.decision).await {
                Ok(decision) => permit.id = Some(decision.ok()?),
                Err(_) => self.update_admission(|_, _| {}),
            }
        }
        Some(permit)
    }

    fn update_admission(
        &self,
        update: impl FnOnce(&mut Admission<oneshot::Sender<PermitId>>, Instant),
    ) {
        let mut admission = self.admission.lock();
        let now = read_clock();
        update(&mut admission, now);
        while let Some((sender, decision)) = admission.poll_decision(now) {
            if let Decision::Admit(id) = decision
                && sender.send(id).is_err()
            {
                admission.complete_request(id, None, now);
            }
        }
        self.queued_bytes.set(admission.get_queued_bytes() as i64);
        self.window_bytes.set(admission.get_window_bytes() as i64);
    }
}

impl Permit {
    /// Ends a delivered request, with the `latency` of [`Admission::complete_request`].
    pub(crate) fn record_delivery(mut self, latency: Duration) {
        self.latency = Some(latency);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.decision.close();
        if let Some(id) = self.id.or_else(|| self.decision.try_recv().ok()) {
            self.gate.update_admission(|admission, now| {
                admission.complete_request(id, self.latency, now)
            });
        }
    }
}
