//! The edge: serves LL-HLS and LL-DASH to viewers from a relay's timeline and cache.
//!
//! One task lists each part that the relay holds, and sends one publication to each worker thread.
//! A worker owns its connections, its view of the streams and its held requests, so a request
//! takes no lock. `docs/playback-api.md` describes the behaviour.

mod access_log;
mod audience;
mod environment_builder;
mod heads;
mod health_meter;
mod key_loader;
mod listing_publisher;
mod metrics;
mod player;
mod range;
mod refusal;
mod round_trip;
mod route;
mod rules;
mod service;
mod sessions;
mod steering;
#[cfg(feature = "testing")]
pub mod testing;
mod ticket_key;
mod time_range;
mod token;
mod traffic;
mod usage;
mod worker;

use livetier_node::NodeContext;
use livetier_relay::{Relay, RelayOptions};
pub use service::Edge;
pub use ticket_key::advance_ticket_keys;
pub use token::{Claims, PlaybackKeys};

/// Runs an edge until the node shuts down.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let cache_bytes = u64::from(context.config().edge.cache_mib) << 20;
    let (relay, events) =
        Relay::start_on_node(&context, RelayOptions::from_context(&context, cache_bytes));
    Edge::start(context, relay, events)?.run().await
}

#[cfg(test)]
fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    }
}
