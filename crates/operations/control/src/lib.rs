//! Observes and steers a running cluster, for the commands and for the dashboard.

mod client;
mod dashboard;
mod origins;
mod outages;
mod providers;
mod replies;
mod report;
mod streams;

pub use client::ControlClient;
pub use dashboard::add_dashboard;
pub use report::{ClusterReport, Health, NodeReport};
pub use streams::StreamSummary;
