//! A fleet of simulated LL-HLS players that verifies every response.
//!
//! Threads share nothing while they run. In each, an event loop (`worker`) serves sockets (`net`)
//! and timers (`driver`). Every response goes to the `validator` first, and then to its `player`.

mod audience;
mod clock;
mod config;
mod driver;
mod exchange;
mod leases;
mod net;
mod player;
mod playlist;
mod progress;
mod run;
mod shared;
mod site;
mod spool;
mod validator;
mod worker;

pub use config::{Endpoint, FleetConfig, Group, HttpVersion};
pub use progress::Progress;
pub use run::run_fleet;

#[cfg(test)]
fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        cases: 2000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    }
}
