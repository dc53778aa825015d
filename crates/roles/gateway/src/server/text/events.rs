//! Forwards the SCTE-35 events of an event track.

use std::sync::Arc;

use bytes::Bytes;
use livetier_cmaf::{InitSection, SCTE35_SCHEME};
use livetier_sequencer::sources::{EventUpload, MAX_APPEND_EVENTS};
use livetier_timeline::SpliceSignal;

use super::outbox::{Outbox, Upload};
use crate::core::{Failure, FailureReason, signals::convert_message};

/// Sends the events of the fragment `bytes` in `upload`. An unusable event does not keep the others back.
pub(super) async fn forward_events(
    outbox: &Arc<Outbox>,
    mut upload: EventUpload,
    bytes: &Bytes,
    init: &InitSection,
) -> Result<(), Failure> {
    let mut cause = None;
    for (sample_us, message) in init.read_event_samples(bytes)? {
        match convert_message(&message, sample_us) {
            _ if message.scheme != SCTE35_SCHEME => {
                let scheme = message.scheme;
                cause = Some(format!(
                    "its scheme is {scheme:?}, but must be {SCTE35_SCHEME}"
                ));
            }
            Ok(event) => upload.events.extend(event),
            Err(error) => cause = Some(error),
        }
    }
    upload.events.dedup_by(|next, event| next.is_copy_of(event));
    // The origins limit other messages apart from those of breaks, and refuse an upload as a whole.
    let (others, breaks): (Vec<_>, Vec<_>) = (std::mem::take(&mut upload.events).into_iter())
        .partition(|event| event.content.get_signal() == Some(SpliceSignal::Other));
    let mut result = Ok(());
    for events in [breaks, others]
        .iter()
        .flat_map(|events| events.chunks(MAX_APPEND_EVENTS))
    {
        let upload = EventUpload {
            events: events.into(),
            ..upload.clone()
        };
        result = result.and(outbox.send_upload(Upload::Events(upload)).await);
    }
    result?;
    cause.map_or(Ok(()), |cause| {
        Err(FailureReason::InvalidInput.with_message(format!(
            "an event of the event track is not signalled: {cause}"
        )))
    })
}
