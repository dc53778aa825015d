//! Alternates the bursts of parts to a distant peer between two connections.
//!
//! Under packet loss, BBR's estimate for a connection with bursts falls towards the mean bitrate, and
//! a burst then takes as long as a part lasts. A restart corrects that, but is harmful during a loss
//! recovery. With two connections, one is idle when a burst begins. See `journal/three-sites.md`.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Connection;

/// Longer than the tracks of one instant are apart, and shorter than a part.
const MIN_TURN_DURATION: Duration = Duration::from_millis(200);

pub(super) struct Rotation {
    /// Each write in progress holds a reference to its connection.
    connections: [Arc<dyn Connection>; 2],
    /// The index of the current connection, and when its turn began.
    turn: Mutex<(usize, Instant)>,
}

impl Rotation {
    pub fn new(connections: [Box<dyn Connection>; 2]) -> Self {
        Self {
            connections: connections.map(Arc::from),
            turn: Mutex::new((0, Instant::now())),
        }
    }

    /// Returns the connection for reads, and for writes to a near peer.
    pub fn get_first(&self) -> &(dyn Connection + 'static) {
        &*self.connections[0]
    }

    /// Returns the connection for a write, which counts as in progress until the result is dropped.
    pub fn select_connection(&self, is_distant: bool) -> Arc<dyn Connection> {
        let (index, started_at) = &mut *self.turn.lock();
        let other = &self.connections[1 - *index];
        if !is_distant || self.connections[1].get_error().is_some() {
            *index = 0;
        } else if started_at.elapsed() >= MIN_TURN_DURATION && Arc::strong_count(other) == 1 {
            other.restart_congestion_control();
            (*index, *started_at) = (1 - *index, Instant::now());
        }
        self.connections[*index].clone()
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use axum::body::Body;
    use futures::future::BoxFuture;
    use http::{Request, Response};

    use super::*;

    /// Records its index at each restart.
    struct RecordingConnection(usize, Arc<Mutex<Vec<usize>>>);

    impl Connection for RecordingConnection {
        fn wait_until_open(&self) -> BoxFuture<'_, ()> {
            Box::pin(async {})
        }

        fn exchange_request(&self, _: Request<Body>) -> BoxFuture<'_, io::Result<Response<Body>>> {
            Box::pin(std::future::pending())
        }

        fn restart_congestion_control(&self) {
            self.1.lock().push(self.0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_idle_connection_to_a_distant_peer_is_restarted() {
        let restarts = Arc::<Mutex<Vec<usize>>>::default();
        let create_connection = |index| Box::new(RecordingConnection(index, restarts.clone())) as _;
        let rotation = Rotation::new([0, 1].map(create_connection));
        let start_burst = async |is_distant| {
            tokio::time::sleep(MIN_TURN_DURATION).await;
            [(); 3].map(|()| rotation.select_connection(is_distant))
        };
        start_burst(false).await;
        assert!(restarts.lock().is_empty());
        let unfinished_burst = start_burst(true).await;
        start_burst(true).await;
        start_burst(true).await;
        assert_eq!(*restarts.lock(), [1, 0]);
        drop(unfinished_burst);
        start_burst(true).await;
        assert_eq!(*restarts.lock(), [1, 0, 1]);
    }
}
