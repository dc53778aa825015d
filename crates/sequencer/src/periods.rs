//! Confines a request to the stream's current period.
//!
//! Log entries that were written without these rules replay through [`Sequencer::apply_request`].

use livetier_timeline::Record;

use crate::{Command, Outcome, Precondition, Rejection, Sequencer};

impl Sequencer {
    /// Like [`Self::apply_request`], but a new track starts no earlier than the current period. With
    /// `is_revision_stated`, a request whose sender missed the latest discontinuity is rejected.
    pub fn apply_request_in_period(
        &mut self,
        precondition: Precondition,
        is_revision_stated: bool,
        mut commands: Vec<Command>,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        for command in &mut commands {
            let name = command.get_stream_name().unwrap_or_default();
            let Ok(stream) = self.find_incarnation(name, precondition.epoch) else {
                continue;
            };
            let state = &self.streams[&stream.epoch];
            // Any other writer gets a conflict, which its client does not retry.
            let has_lease = |writer| {
                state
                    .lease
                    .writer
                    .as_ref()
                    .is_none_or(|holder| holder == writer)
            };
            let can_change_period = match &*command {
                Command::PutPart { upload, .. } => has_lease(&upload.writer),
                Command::InsertGaps { writer, .. } | Command::PutTrack { writer, .. } => {
                    has_lease(writer)
                }
                Command::Discontinuity {
                    request_id: Some(request_id),
                    ..
                } => (state.discontinuity_requests.iter()).all(|(id, _)| id != request_id),
                Command::EndStream { .. } => !stream.ended,
                _ => false,
            };
            if is_revision_stated
                && can_change_period
                && self.has_discontinuity_after(name, precondition.revision)
            {
                return Err(Rejection::StaleRequest);
            }
            if let Command::PutTrack {
                description,
                from_msn: Some(from_msn),
                ..
            } = command
                && (stream.definition.tracks.iter()).all(|track| track.name != description.name)
            {
                *from_msn = state.lease.first_msn.unwrap_or(0).max(*from_msn);
            }
        }
        self.apply_request(precondition, &commands, records)
    }
}
