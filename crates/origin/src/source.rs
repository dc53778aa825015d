//! What an origin offers to shields: records, probes and parts.

use std::sync::Arc;

use livetier_timeline::Timeline;
use livetier_wire::{
    Backlog, Caller, ClusterId, Commit, Cursor, FetchError, FetchRequest, PartBody, Priority,
    ProbeError, Source, Tier, wait_for_record,
};
use tokio::time::timeout;

use crate::{Origin, peers::Urgency};

pub(crate) struct OriginSource(pub Arc<Origin>);

impl Source for OriginSource {
    const TIER: Tier = Tier::Origin;

    fn backlog(&self) -> &Backlog {
        &self.0.log.backlog
    }

    fn read_timeline<T>(&self, read: impl FnOnce(ClusterId, &Timeline) -> T) -> Option<T> {
        let state = self
            .0
            .log
            .is_synchronized()
            .then(|| self.0.log.read_state())?;
        Some(read(state.cluster?, state.sequencer.timeline()))
    }

    async fn probe_commit(&self, _caller: &Caller, _urgent: bool) -> Commit {
        let log = &self.0.log;
        let barrier = timeout(log.get_status().election_timeout, log.wait_until_current());
        barrier.await.map_err(|_| ProbeError::NoLeader)?;
        self.read_timeline(|cluster, timeline| Cursor {
            cluster,
            sequence: timeline.sequence(),
        })
        .ok_or(ProbeError::NoLeader)
    }

    async fn fetch_part(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        let origin = &self.0;
        let part = wait_for_record(self, request.key).await?;
        let urgency = match request.priority {
            Priority::Live | Priority::Join => Urgency::Live,
            Priority::Rewind => Urgency::Bulk,
        };
        let bytes = match origin.read_local_part(part.checksum, urgency).await {
            Ok(Some(bytes)) => bytes,
            Ok(None) | Err(_) => origin
                .fetch_from_peers(part.checksum, urgency)
                .await
                .map_err(|_| FetchError::UNAVAILABLE)?,
        };
        origin
            .metrics
            .record_fetch(&caller.name, part.length.saturating_sub(request.offset));
        Ok(PartBody::from_bytes(&part, bytes))
    }
}
