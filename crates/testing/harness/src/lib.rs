//! Runs a cluster, a publisher and a fleet on one machine, injects faults from outside, and
//! collects the evidence for the checker.

mod audit;
pub mod disk;
mod faults;
mod ingest;
pub mod link;
mod monitor;
mod network;
mod options;
mod packets;
mod recorder;
mod runner;
pub mod scenario;
mod testbed;
mod workload;

pub use audit::{AuditOptions, audit_publication};
pub use options::RunOptions;
pub use packets::enter_private_network;
pub use recorder::Recorder;
pub use runner::run_scenario;
