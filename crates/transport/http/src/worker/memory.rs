//! Frees the memory that unsent responses hold, when it is needed for others.

use super::Worker;
use crate::connection::CloseReason;
use crate::response::NEW_DOCUMENT_BYTES;
use crate::{Handler, Rejection};

impl<H: Handler> Worker<H> {
    /// Drops the documents of the connections that hold the most, until the others are within the limit.
    /// One that has not had its turn is replaced with 503, and any other closes its connection.
    pub(super) fn limit_document_bytes(&mut self) {
        let max_bytes = self.setup.limits.max_document_bytes;
        if NEW_DOCUMENT_BYTES.get() < max_bytes / 4 {
            return;
        }
        NEW_DOCUMENT_BYTES.set(0);
        let slots = self.table.slots.iter();
        let mut sizes: Vec<_> = slots
            .map(|(index, slot)| (slot.connection.count_document_bytes(), index))
            .collect();
        sizes.sort_unstable();
        let mut total_bytes = 0;
        for (bytes, index) in sizes {
            total_bytes += bytes;
            if total_bytes <= max_bytes {
                continue;
            }
            let connection = &mut self.table.slots[index].connection;
            connection.session.visit_exchanges(|exchange| {
                if exchange.is_unsent_document() {
                    let context = &mut self.buffers.context;
                    exchange.replace_response(context.reject_request(Rejection::Shed, false));
                }
            });
            if connection.count_document_bytes() > 0 {
                self.close_connection(index, CloseReason::SlowReader);
            }
        }
    }

    /// See [`crate::Responder::reset_revoked_responses`].
    pub(super) fn release_revoked_chunks(&mut self) {
        if !std::mem::take(&mut self.table.has_revoked_chunks) {
            return;
        }
        for index in 0..self.handler_states.len() {
            let slot = self.table.slots.get_mut(index);
            match slot.map(|slot| slot.connection.reset_revoked_responses()) {
                None | Some(Ok(0)) => {}
                Some(Ok(count)) => {
                    self.statistics.slow_reader_disconnects += count;
                    (self.table.scheduler).schedule_output(index, self.table.step_time);
                }
                Some(Err(reason)) => self.close_connection(index, reason),
            }
        }
    }
}
