//! Connects a fragment with the parts that hold its samples.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{buffer::BufferPermit, spool::SpooledPart};

/// A request may confirm a fragment, or a repetition of it, only through its receipt.
#[derive(Clone, Default)]
pub(crate) struct Receipt(Arc<Mutex<ReceiptState>>);

#[derive(Default)]
struct ReceiptState {
    /// Present until all samples are in the spool.
    permit: Option<Arc<BufferPermit>>,
    unconfirmed_parts: Vec<Arc<SpooledPart>>,
    retry_requested_at_us: Option<i64>,
}

impl Receipt {
    pub fn new(permit: BufferPermit) -> Self {
        let receipt = Self::default();
        receipt.0.lock().permit = Some(Arc::new(permit));
        receipt
    }

    pub fn get_permit(&self) -> Option<Arc<BufferPermit>> {
        self.0.lock().permit.clone()
    }

    /// `is_final` says that `part` has the fragment's last sample.
    pub fn add_part(&self, part: &Arc<SpooledPart>, is_final: bool) {
        let mut state = self.0.lock();
        state.unconfirmed_parts.push(part.clone());
        state.permit.take_if(|_| is_final);
    }

    pub fn record_durable_part(&self, part: &Arc<SpooledPart>) {
        self.0
            .lock()
            .unconfirmed_parts
            .retain(|other| !Arc::ptr_eq(other, part));
    }

    /// Records the time of the fragment's latest reply, if that asks the encoder to repeat it.
    pub fn set_retry_request_time(&self, time_us: Option<i64>) {
        self.0.lock().retry_requested_at_us = time_us;
    }

    pub fn get_retry_request_time(&self) -> Option<i64> {
        self.0.lock().retry_requested_at_us
    }

    /// Whether all samples are in the spool.
    pub fn is_queued(&self) -> bool {
        self.0.lock().permit.is_none()
    }

    pub fn list_unconfirmed_parts(&self) -> Vec<Arc<SpooledPart>> {
        self.0.lock().unconfirmed_parts.clone()
    }
}

impl PartialEq for Receipt {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
