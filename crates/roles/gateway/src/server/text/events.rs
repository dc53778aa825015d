//! Forwards the SCTE-35 events of an event track.

use std::sync::Arc;

use bytes::Bytes;
use livetier_cmaf::{InitSection, SCTE35_SCHEME};
use livetier_sequencer::sources::EventUpload;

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
    if !upload.events.is_empty() {
        outbox.send_upload(Upload::Events(upload)).await?;
    }
    cause.map_or(Ok(()), |cause| {
        Err(FailureReason::InvalidInput.with_message(format!(
            "an event of the event track is not signalled: {cause}"
        )))
    })
}
