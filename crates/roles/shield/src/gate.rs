//! An [`Admission`] for asynchronous tasks.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::admission::{Admission, PermitId, PermitRequest};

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

    /// See [`Admission::with_window_per_priority`].
    pub(crate) fn with_window_per_priority(window: u64) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Admission::with_window_per_priority(
            window,
        ))))
    }

    /// Waits without a timeout. Dropping the future cancels the request.
    pub(crate) async fn acquire_permit(self: &Arc<Self>, request: PermitRequest) -> Permit {
        let (sender, admitted) = oneshot::channel();
        let permit = Permit {
            gate: self.clone(),
            id: self.update_admission(|admission| admission.submit_request(sender, request)),
        };
        // Only the drop of `permit` discards the sender.
        let _ = admitted.await;
        permit
    }

    pub(crate) fn set_window(&self, window: u64) {
        self.update_admission(|admission| admission.set_window(window));
    }

    /// See [`Admission::set_request_limit`].
    pub(crate) fn set_request_limit(&self, limit: Option<u32>) {
        self.update_admission(|admission| admission.set_request_limit(limit));
    }

    fn update_admission<R>(
        &self,
        update: impl FnOnce(&mut Admission<oneshot::Sender<()>>) -> R,
    ) -> R {
        let mut admission = self.0.lock();
        let result = update(&mut admission);
        while let Some(sender) = admission.admit_request() {
            let _ = sender.send(());
        }
        result
    }
}

impl Permit {
    pub(crate) fn set_cost(&self, cost: u64) {
        self.gate
            .update_admission(|admission| admission.set_cost(self.id, cost));
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.gate
            .update_admission(|admission| admission.complete_request(self.id));
    }
}
