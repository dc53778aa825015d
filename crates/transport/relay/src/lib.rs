//! The part of a shield or an edge that faces upstream.
//!
//! A [`Relay`] follows the timeline, confirms its freshness with probes, prefetches the live tail
//! and fills a bounded cache. All decisions are made by [`engine::Engine`], which performs no I/O;
//! one task drives it over the network. `docs/relay.md` describes the behaviour.

mod cache;
mod driver;
pub mod engine;
mod event;
mod fill;
mod handle;
mod link;
mod memory;
mod metrics;
mod node;
mod quic_choice;
mod shared;
#[cfg(feature = "testing")]
pub mod testing;

pub use driver::{PartDisk, RelayOptions};
pub use engine::RelayRole;
pub use event::{Confirmation, Event, Freshness, LoadTable, PathState, RelayState};
pub use fill::{Fill, FillError, FillReader};
pub use handle::Relay;
pub use link::{Connector, Transport};
pub use livetier_wire::{ClusterId, LoadEntry, LoadReport, Priority};
pub use shared::{Requester, Shared};

/// Reads the clock of every relay: the monotonic clock, or Tokio's virtual clock in a paused test.
pub fn read_clock() -> std::time::Instant {
    tokio::time::Instant::now().into_std()
}
