//! Observes and steers a running cluster, for the commands and for the dashboard.

mod client;
mod dashboard;
mod outages;
mod providers;
mod report;
mod spools;

pub use client::ControlClient;
pub use dashboard::add_dashboard;
pub use report::{ClusterReport, Health, NodeReport};
