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
}

struct CallerState {
    requests: Arc<Semaphore>,
    rewind_pause: RewindPause,
    connections: VecDeque<CancellationToken>,
}

impl CallerRegistry {
    /// Adds a connection whose `token` is cancelled when it ends, and cancels the caller's oldest
    /// one beyond the limit. Returns the caller's request permits and its pause.
    pub(crate) fn register_connection(
        &mut self,
        name: &Arc<str>,
        token: CancellationToken,
    ) -> (Arc<Semaphore>, RewindPause) {
        // Members of pools never return under the same name. Each session holds the permits.
        if self.callers.len() == self.callers.capacity() && !self.callers.contains_key(name) {
            (self.callers).retain(|_, state| Arc::strong_count(&state.requests) > 1);
        }
        let state = self
            .callers
            .entry(name.clone())
            .or_insert_with(|| CallerState {
                requests: Arc::new(Semaphore::new(MAX_REQUESTS)),
                rewind_pause: RewindPause::default(),
                connections: VecDeque::new(),
            });
        state.connections.retain(|token| !token.is_cancelled());
        state.connections.push_back(token);
        if state.connections.len() > MAX_CONNECTIONS {
            state.connections[0].cancel();
        }
        (state.requests.clone(), state.rewind_pause.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_without_a_session_are_forgotten() {
        let mut registry = CallerRegistry::default();
        let mut register =
            |name: &str| registry.register_connection(&name.into(), Default::default());
        let (permits, _) = register("edge-1");
        (0..1000).for_each(|index| drop(register(&format!("pool-{index}"))));
        assert!(Arc::ptr_eq(&permits, &register("edge-1").0));
        assert!(registry.callers.len() < 10);
    }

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
