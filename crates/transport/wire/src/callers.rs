//! The limits of one caller, over all of its connections.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::precedence::RewindPause;

/// Enough for two held fetches on each of 64 tracks of 1,024 streams.
pub(crate) const MAX_REQUESTS: usize = 150_000;
/// A node uses three, and three more while it replaces them.
const MAX_CONNECTIONS: usize = 24;

#[derive(Default)]
pub(crate) struct CallerRegistry {
    callers: HashMap<Arc<str>, CallerState>,
    rewind_pauses: HashMap<Arc<str>, RewindPause>,
}

struct CallerState {
    requests: Arc<Semaphore>,
    connections: VecDeque<CancellationToken>,
}

impl CallerRegistry {
    pub(crate) fn get_rewind_pause(&mut self, name: &Arc<str>) -> RewindPause {
        self.rewind_pauses.entry(name.clone()).or_default().clone()
    }

    /// Adds a connection whose `token` is cancelled when it ends, and cancels the caller's oldest
    /// one beyond the limit. Returns the caller's request permits.
    pub(crate) fn register_connection(
        &mut self,
        name: &Arc<str>,
        token: CancellationToken,
    ) -> Arc<Semaphore> {
        let state = self
            .callers
            .entry(name.clone())
            .or_insert_with(|| CallerState {
                requests: Arc::new(Semaphore::new(MAX_REQUESTS)),
                connections: VecDeque::new(),
            });
        state.connections.retain(|token| !token.is_cancelled());
        state.connections.push_back(token);
        if state.connections.len() > MAX_CONNECTIONS {
            state.connections[0].cancel();
        }
        state.requests.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_beyond_the_limit_closes_only_the_callers_oldest() {
        let mut registry = CallerRegistry::default();
        let tokens: Vec<_> = (0..MAX_CONNECTIONS + 2)
            .map(|_| CancellationToken::new())
            .collect();
        for (index, token) in tokens.iter().enumerate() {
            let name = if index == 0 { "edge-1" } else { "edge-2" };
            registry.register_connection(&name.into(), token.clone());
        }
        let closed_indices: Vec<_> = (0..tokens.len())
            .filter(|&index| tokens[index].is_cancelled())
            .collect();
        assert_eq!(closed_indices, [1]);
    }
}
