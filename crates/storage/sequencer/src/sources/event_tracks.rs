//! The events of an encoder's event track, which reach the origins apart from its audio and video.

use std::collections::VecDeque;

use livetier_timeline::validate_name;
use serde::{Deserialize, Serialize};

use super::{AppendRequest, MAX_APPEND_EVENTS, SourceEvent, StreamSources, append::check_count};
use crate::{MAX_STREAMS, Outcome, Rejection, RuleVersion, Sequencer, events::MAX_EVENTS};

/// The events of one fragment of an event track. It may be repeated, delayed and reordered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventUpload {
    pub stream: String,
    pub gateway: String,
    /// Without a name, the events belong to the run that `gateway` was receiving when they arrived.
    pub run: Option<String>,
    pub events: Vec<SourceEvent>,
    /// For how long the sender has held the upload.
    pub age_us: i64,
    /// See [`crate::text::TextUpload::arrived_at_us`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrived_at_us: Option<i64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub section: Option<crate::text::TextSection>,
}

/// By [`RuleVersion::V3`], the events that wait for the next append of their run. Oldest first.
pub(super) type UnassignedEvents = VecDeque<UnassignedEvent>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct UnassignedEvent {
    gateway: String,
    run: Option<String>,
    arrived_at_us: i64,
    event: SourceEvent,
}

impl EventUpload {
    /// Checks everything that does not depend on the log's state.
    pub fn validate(&self) -> Result<(), Rejection> {
        validate_name("stream name", &self.stream)?;
        (self.run.iter()).try_for_each(|run| validate_name("run name", run))?;
        check_count("bytes in gateway", self.gateway.len(), 256)?;
        check_count("events of a fragment", self.events.len(), MAX_APPEND_EVENTS)?;
        self.events.iter().try_for_each(SourceEvent::validate)
    }
}

impl Sequencer {
    pub(super) fn record_event_upload(
        &mut self,
        upload: &EventUpload,
        received_at_us: i64,
    ) -> Result<Outcome, Rejection> {
        upload.validate()?;
        if self.rule_version() >= RuleVersion::V4 {
            return self.put_events(upload, received_at_us);
        }
        let streams = &mut self.sources.streams;
        let stream_count = streams.len() + usize::from(!streams.contains_key(&upload.stream));
        check_count("streams with sources", stream_count, MAX_STREAMS)?;
        let events = &mut streams
            .entry(upload.stream.clone())
            .or_default()
            .unassigned_events;
        events.extend(upload.events.iter().map(|event| UnassignedEvent {
            gateway: upload.gateway.clone(),
            run: upload.run.clone(),
            arrived_at_us: received_at_us.saturating_sub(upload.age_us),
            event: event.clone(),
        }));
        events.drain(..events.len().saturating_sub(MAX_EVENTS));
        Ok(Outcome::Applied)
    }
}

impl StreamSources {
    /// Gives the source of `request`, whose parts are stored, the waiting events of its run. They are
    /// then announced by those parts, unless they precede them.
    pub(super) fn assign_events(&mut self, request: &AppendRequest) {
        let parts = request.tracks.iter().flat_map(|append| &append.parts);
        let (Some(source), Some(part)) = (
            self.sources.get_mut(&request.source),
            parts.max_by_key(|part| part.arrived_at_us),
        ) else {
            return;
        };
        self.unassigned_events.retain(|waiting| {
            let is_own = match &waiting.run {
                Some(run) => source.belongs_to_run(&request.source, run),
                None => {
                    request.gateway == waiting.gateway
                        && source.started_at_us <= waiting.arrived_at_us
                }
            };
            // Earlier media may be of the timeline before a jump, or of the previous run.
            let is_assigned = is_own && waiting.arrived_at_us <= part.arrived_at_us;
            if is_assigned {
                source.insert_events(&[SourceEvent {
                    announced_us: waiting.event.announced_us.min(part.start_us),
                    ..waiting.event.clone()
                }]);
            }
            !is_assigned
        });
    }
}
