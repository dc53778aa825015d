//! What an origin offers to shields: records, probes and parts.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::try_join_all, stream};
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
    Origin,
    log::Operation,
    peers::Urgency,
    rewind::{RewindThreads, join_parts},
    rewind_budget::split_into_batches,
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
    async fn load_parts(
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
        if request.priority == Priority::Live {
            let bytes = self.read_any_copy(&part, Urgency::Live).await?;
            self.record_fetches(&caller, &[part], request.offset);
            return Ok(PartBody::from_bytes(&part, bytes));
        }
        let parts = self.read_timeline(|_, timeline| request.find_parts(timeline).to_vec());
        let parts = parts.filter(|parts| parts.first() == Some(&part));
        let parts = parts.unwrap_or_else(|| vec![part]);
        let following_headers = parts[1..].iter().map(Into::into).collect();
        if request.priority == Priority::Join {
            let reads = parts
                .iter()
                .map(|part| self.read_any_copy(part, Urgency::Live));
            let chunks = try_join_all(reads).await?;
            self.record_fetches(&caller, &parts, request.offset);
            return Ok(PartBody {
                header: (&part).into(),
                following_headers,
                chunks: stream::iter(chunks).map(Ok).boxed(),
            });
        }
        let mut batches = split_into_batches(&parts).into_iter();
        let first_batch = batches.next().unwrap_or_default();
        let first_bytes = (self
            .clone()
            .read_batch(caller.clone(), first_batch, request.offset))
        .await?;
        let read_later_batch = move |batch| {
            self.run_on_main_runtime(self.clone().read_batch(caller.clone(), batch, 0))
        };
        Ok(PartBody {
            header: (&part).into(),
            following_headers,
            chunks: stream::iter([Ok(first_bytes)])
                .chain(stream::iter(batches).then(read_later_batch))
                .boxed(),
        })
    }

    /// Returns the joined bytes of `parts`, of which `caller` already has `offset`. It must run on the
    /// main runtime.
    async fn read_batch(
        self,
        caller: Caller,
        parts: Vec<Part>,
        offset: u32,
    ) -> Result<Bytes, FetchError> {
        let budget = self.rewinds.get_budget(caller.connection_id);
        let reservation = budget
            .reserve_memory(parts.iter().map(|part| part.length).sum())
            .await;
        let find_copy = |part: &Part| self.origin.parts.store.find_copy(part.checksum);
        let read_local_copies = async {
            let copies = parts.iter().map(find_copy).collect::<Option<_>>()?;
            self.rewinds.read_copies(copies).await
        };
        let bytes = match read_local_copies.await {
            Some(bytes) => bytes,
            None => {
                let reads = parts
                    .iter()
                    .map(|part| self.read_any_copy(part, Urgency::Rewind));
                join_parts(try_join_all(reads).await?)
            }
        };
        self.record_fetches(&caller, &parts, offset);
        Ok(reservation.attach_to_bytes(bytes))
    }

    fn record_fetches(&self, caller: &Caller, parts: &[Part], mut offset: u32) {
        for part in parts {
            let byte_count = part.length.saturating_sub(std::mem::take(&mut offset));
            self.origin.metrics.record_fetch(&caller.name, byte_count);
        }
    }

    fn run_on_main_runtime<
        T: Send + 'static,
        F: Future<Output = Result<T, FetchError>> + Send + 'static,
    >(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T, FetchError>> + use<T, F> {
        AbortOnDropHandle::new(self.main_runtime.spawn(work))
            .map(|result| result.unwrap_or(Err(FetchError::UNAVAILABLE)))
    }

    /// Without a quorum, no record will arrive, and another origin may have it.
    async fn wait_for_quorum_loss(&self) {
        sleep(QUORUM_CHECK_INTERVAL).await;
        while self.origin.log.has_quorum() {
            sleep(QUORUM_CHECK_INTERVAL).await;
        }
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
        let renewal = Operation::RenewTimeline(cluster);
        (self.main_runtime).spawn(self.origin.clone().commit_for_probe(renewal));
        Err(ProbeError::LostRecords)
    }

    fn review_answer(&self, commit: Commit, applied: Option<AppliedPrefix>) -> Commit {
        let (answer, operation) = self.origin.review_probe(commit, applied);
        if let Some(operation) = operation {
            (self.main_runtime).spawn(self.origin.clone().commit_for_probe(operation));
        }
        answer
    }

    async fn fetch_part(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        self.run_on_main_runtime(self.clone().load_parts(caller.clone(), request))
            .await
    }

    fn get_rewind_runtime(&self) -> Option<&Handle> {
        Some(&self.rewinds.runtime)
    }
}
