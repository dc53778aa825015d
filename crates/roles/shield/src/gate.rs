//! Runs an [`Admission`] on the Tokio clock.

use std::{sync::Arc, time::Instant};

use livetier_relay::{
    admission::{Admission, Decision, Demand, PermitId},
    read_clock,
};
use livetier_wire::Priority;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout_at};

pub(crate) struct Gate(Mutex<Admission<oneshot::Sender<()>>>);

/// A request's share of the window, released on drop.
pub(crate) struct Permit {
    gate: Arc<Gate>,
    id: PermitId,
}

impl Gate {
    pub(crate) fn new(window: u64) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Admission::new(window))))
    }

    pub(crate) fn is_refusing(&self, caller: &Arc<str>, priority: Priority) -> bool {
        self.0.lock().is_refusing(caller, priority, read_clock())
    }

    /// Returns `None` if the request is refused, as it is if it still waits when `expiry` completes.
    pub(crate) async fn acquire_permit(
        self: &Arc<Self>,
        demand: Demand,
        expiry: impl Future<Output = ()>,
    ) -> Option<Permit> {
        let ((sender, mut decision), deadline) = (oneshot::channel(), demand.deadline);
        let permit = Permit {
            gate: self.clone(),
            id: self.update_admission(|queue, now| queue.submit_request(sender, demand, now)),
        };
        tokio::select! {
            biased;
            result = &mut decision => return result.ok().and(Some(permit)),
            _ = timeout_at(deadline.into(), expiry) => {}
        }
        self.update_admission(|admission, _| drop(admission.expire_request(permit.id)));
        decision.await.ok().and(Some(permit))
    }

    fn update_admission<R>(
        &self,
        update: impl FnOnce(&mut Admission<oneshot::Sender<()>>, Instant) -> R,
    ) -> R {
        let mut admission = self.0.lock();
        let now = read_clock();
        let result = update(&mut admission, now);
        while let Some((sender, decision)) = admission.poll_decision(now) {
            if decision != Decision::Refuse {
                // A cancelled request is completed by the drop of its `Permit`.
                let _ = sender.send(());
            }
        }
        result
    }
}

impl Permit {
    pub(crate) fn set_cost(&self, cost: u64) {
        self.gate
            .update_admission(|admission, _| admission.set_cost(self.id, cost));
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.gate
            .update_admission(|admission, _| admission.complete_request(self.id));
    }
}
