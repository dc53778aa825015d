//! Observes and steers a running cluster, for the commands and for the dashboard.

mod client;
mod dashboard;
mod node_report;
mod origins;
mod outages;
mod providers;
mod replies;
mod report;
mod streams;
mod window;

pub use client::ControlClient;
pub use dashboard::add_dashboard;
pub use node_report::{Health, NodeReport};
pub use report::ClusterReport;
pub use streams::StreamSummary;
