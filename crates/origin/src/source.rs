//! What an origin offers to shields: records, probes and parts.

use std::{io, sync::Arc};

use bytes::Bytes;
use livetier_timeline::{Part, Timeline};
use livetier_wire::{
    Backlog, Caller, ClusterId, Commit, Cursor, FetchError, FetchRequest, PartBody, Priority,
    ProbeError, Source, Tier, wait_for_record,
};
use tokio::{runtime::Handle, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{Origin, peers::Urgency, rewind::RewindThreads};

#[derive(Clone)]
pub(crate) struct OriginSource {
    origin: Arc<Origin>,
    main_runtime: Handle,
    rewinds: Arc<RewindThreads>,
}

impl OriginSource {
    pub fn start(origin: Arc<Origin>) -> io::Result<Self> {
        Ok(Self {
            origin,
            main_runtime: Handle::current(),
            rewinds: Arc::new(RewindThreads::start()?),
        })
    }

    /// Takes locks that ingest needs, so it must run on the main runtime.
    async fn load_part(
        self,
        caller: Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        let part = wait_for_record(&self, request.key).await?;
        let bytes = match request.priority {
            Priority::Live | Priority::Join => self.read_any_copy(&part, Urgency::Live).await?,
            Priority::Rewind => {
                let reservation = self
                    .rewinds
                    .reserve_memory(caller.connection_id, part.length)
                    .await;
                reservation.attach_to_bytes(self.read_for_rewind(&part).await?)
            }
        };
        self.origin
            .metrics
            .record_fetch(&caller.name, part.length.saturating_sub(request.offset));
        Ok(PartBody::from_bytes(&part, bytes))
    }

    async fn read_for_rewind(&self, part: &Part) -> Result<Bytes, FetchError> {
        if let Some(copy) = self.origin.parts.store.find_copy(part.checksum)
            && let Some(bytes) = self.rewinds.read_copy(copy).await
        {
            return Ok(bytes);
        }
        self.read_any_copy(part, Urgency::Bulk).await
    }

    async fn read_any_copy(&self, part: &Part, urgency: Urgency) -> Result<Bytes, FetchError> {
        if let Ok(Some(bytes)) = self.origin.read_local_part(part.checksum, urgency).await {
            return Ok(bytes);
        }
        let fetch = self.origin.fetch_from_peers(part.checksum, urgency);
        fetch.await.map_err(|_| FetchError::UNAVAILABLE)
    }
}

impl Source for OriginSource {
    const TIER: Tier = Tier::Origin;

    fn backlog(&self) -> &Backlog {
        &self.origin.log.backlog
    }

    fn read_timeline<T>(&self, read: impl FnOnce(ClusterId, &Timeline) -> T) -> Option<T> {
        let state = self
            .origin
            .log
            .is_synchronized()
            .then(|| self.origin.log.read_state())?;
        Some(read(state.cluster?, state.sequencer.timeline()))
    }

    async fn probe_commit(&self, _caller: &Caller, _urgent: bool) -> Commit {
        let log = &self.origin.log;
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
        let load = self.clone().load_part(caller.clone(), request);
        let task = AbortOnDropHandle::new(self.main_runtime.spawn(load));
        task.await.unwrap_or(Err(FetchError::UNAVAILABLE))
    }

    fn get_rewind_runtime(&self) -> Option<&Handle> {
        Some(&self.rewinds.runtime)
    }
}
