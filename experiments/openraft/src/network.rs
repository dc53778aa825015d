//! Calls between nodes, with a delay and silent cuts.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use openraft::{
    EmptyNode, RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, v2::RaftNetworkV2},
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse},
    type_config::alias::{SnapshotOf, VoteOf},
};

use crate::{Raft, Types};

type CallResult<T> = Result<T, RPCError<Types>>;

#[derive(Clone, Default)]
pub struct Network {
    nodes: Arc<Mutex<Vec<Raft>>>,
    cuts: Arc<Mutex<BTreeSet<(u64, u64)>>>,
    delay: Duration,
    source: u64,
    target: u64,
}

impl Network {
    pub fn new(delay: Duration) -> Self {
        Self {
            delay,
            ..Self::default()
        }
    }

    pub fn with_source(&self, source: u64) -> Self {
        Self {
            source,
            ..self.clone()
        }
    }

    pub fn add_node(&self, node: Raft) {
        self.nodes.lock().unwrap().push(node);
    }

    pub fn get_node(&self, id: u64) -> Raft {
        self.nodes.lock().unwrap()[id as usize].clone()
    }

    pub fn cut_node(&self, id: u64, cuts_outgoing: bool) {
        let mut cuts = self.cuts.lock().unwrap();
        cuts.extend((0..3).map(|peer| (peer, id)));
        cuts.extend((0..3).map(|peer| (id, peer)).filter(|_| cuts_outgoing));
    }

    async fn cross_link(&self, from: u64, to: u64) {
        if self.cuts.lock().unwrap().contains(&(from, to)) {
            std::future::pending::<()>().await;
        }
        tokio::time::sleep(self.delay).await;
    }

    async fn call_target<T, E: std::error::Error + 'static>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> CallResult<T> {
        self.cross_link(self.source, self.target).await;
        let result = call.await;
        self.cross_link(self.target, self.source).await;
        result.map_err(|error| Unreachable::new(&error).into())
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Self;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Self {
        Self {
            target,
            ..self.clone()
        }
    }
}

impl RaftNetworkV2<Types> for Network {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> CallResult<AppendResult<Types>> {
        self.call_target(self.get_node(self.target).append_entries(request))
            .await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<Types>> {
        self.call_target(self.get_node(self.target).vote(request))
            .await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<Types>> {
        self.call_target(self.get_node(self.target).pre_vote(request))
            .await
    }

    async fn full_snapshot(
        &mut self,
        _: VoteOf<Types>,
        _: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        unreachable!("snapshots are disabled")
    }
}
