//! One thread's prebuilt error responses.

use std::rc::Rc;

use livetier_http::{RequestId, Responder};
use prometheus_client::metrics::counter::Counter;
use strum::VariantArray;

use crate::{heads::Response, metrics::Metrics, refusal::Refusal};

/// Sends and counts refusals. Clones share the responses.
#[derive(Clone)]
pub struct Refusals(Rc<[(Response, Counter)]>);

impl Refusals {
    pub fn new(metrics: &Metrics) -> Self {
        let create_entry = |&refusal| {
            (
                Response::from_refusal(refusal),
                metrics.get_refusal_counter(refusal),
            )
        };
        Self(Refusal::VARIANTS.iter().map(create_entry).collect())
    }

    /// Sends 416 for a file of `length` bytes.
    pub fn send_unsatisfiable(&self, length: u64, id: RequestId, responder: &mut dyn Responder) {
        if Response::create_unsatisfiable(length).send(id, responder) {
            self.0[Refusal::RangeNotSatisfiable as usize].1.inc();
        }
    }

    pub fn send(&self, refusal: Refusal, id: RequestId, responder: &mut dyn Responder) {
        let (response, counter) = &self.0[refusal as usize];
        if response.send(id, responder) {
            counter.inc();
        }
    }
}
