//! What an origin offers to shields: records, probes and parts.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use livetier_timeline::{Part, Timeline};
use livetier_wire::{
    AppliedPrefix, Backlog, Caller, ClusterId, Commit, Cursor, FetchError, FetchRequest, PartBody,
    Priority, ProbeError, Source, Tier, wait_for_record,
};
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Origin, log::Operation, peers::Urgency, rewind::RewindThreads,
    rewind_budget::find_large_segment,
};

const QUORUM_CHECK_INTERVAL: Duration = Duration::from_millis(250);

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
        let part = tokio::select! {
            biased;
            part = wait_for_record(&self, request.key) => part?,
            () = self.wait_for_quorum_loss(), if request.priority != Priority::Live => {
                return Err(FetchError::UNAVAILABLE);
            }
        };
        let bytes = match request.priority {
            Priority::Live | Priority::Join => self.read_any_copy(&part, Urgency::Live).await?,
            Priority::Rewind => {
                let large_segment = find_large_segment(
                    self.origin.log.read_state().sequencer.timeline(),
                    request.key,
                );
                let budget = self.rewinds.get_budget(caller.connection_id);
                let reservation = budget.reserve_memory(part.length, large_segment).await;
                reservation.attach_to_bytes(self.read_for_rewind(&part).await?)
            }
        };
        self.origin
            .metrics
            .record_fetch(&caller.name, part.length.saturating_sub(request.offset));
        Ok(PartBody::from_bytes(&part, bytes))
    }

    /// Without a quorum, no record will arrive, and another origin may have it.
    async fn wait_for_quorum_loss(&self) {
        sleep(QUORUM_CHECK_INTERVAL).await;
        while self.origin.log.has_quorum() {
            sleep(QUORUM_CHECK_INTERVAL).await;
        }
    }

    async fn read_for_rewind(&self, part: &Part) -> Result<Bytes, FetchError> {
        if let Some(copy) = self.origin.parts.store.find_copy(part.checksum)
            && let Some(bytes) = self.rewinds.read_copy(copy).await
        {
            return Ok(bytes);
        }
        self.read_any_copy(part, Urgency::Rewind).await
    }

    async fn read_any_copy(&self, part: &Part, urgency: Urgency) -> Result<Bytes, FetchError> {
        let bytes = self.origin.read_any_copy(part.checksum, urgency).await;
        bytes.ok_or(FetchError::UNAVAILABLE)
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
            .is_readable()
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

    fn report_lost_records(
        &self,
        cluster: ClusterId,
        applied: AppliedPrefix,
    ) -> Result<(), ProbeError> {
        tracing::warn!(
            sequence = applied.cursor.sequence,
            "a cache has records that the origins have lost, so each live stream gets a new epoch"
        );
        let origin = self.origin.clone();
        self.main_runtime.spawn(async move {
            let renewal = origin
                .log
                .commit_operation(Operation::RenewTimeline(cluster));
            origin.log.run_with_quorum_timeout(renewal).await
        });
        Err(ProbeError::LostRecords)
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
