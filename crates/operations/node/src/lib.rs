//! What every node has, whatever its role: configuration, TLS, tokens, metrics, logs, the admin
//! listener and the process lifecycle.
//!
//! A role exports `async fn run(context: NodeContext)`, which [`run_process`] calls.

mod admin;
mod certificate;
mod client;
mod config;
mod context;
mod error_streak;
mod files;
mod log_queue;
mod metrics;
mod process;
mod progress_body;
mod reload;
mod server;
pub mod settings;
mod socket;
pub mod status;
mod tcp_options;
pub mod tls;
mod token_entry;
mod tokens;

pub use certificate::is_host_in_certificate;
pub use client::ClusterAccess;
pub use config::{
    CONFIG_FILE_NAME, CONFIG_VERSION, Config, Listener, NodeConfig, Role, read_text_file,
};
pub use context::{DRAINED_BODY, NodeContext};
pub use error_streak::ErrorStreak;
pub use files::{Durability, inherit_owner, replace_file};
pub use log_queue::flush_logs;
pub use process::{
    initialize_process, raise_open_file_limit, run_process, watch_hangup_signal,
    watch_termination_signals,
};
pub use server::{HttpServer, ServerLimits, build_error_response};
pub use tcp_options::{
    SegmentCounts, configure_node_socket, count_segments, restart_congestion_control,
};
pub use token_entry::{Permission, TokenEntry, TokenScope};
pub use tokens::{InvalidToken, extract_token};
