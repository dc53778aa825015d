//! A fleet of simulated LL-HLS players that verifies every response.

mod config;

pub use config::{Endpoint, FleetConfig, Group, HttpVersion};
