//! The protocol between tiers: HTTP/2 over mutual TLS. `docs/relay.md` lists its requests.
//!
//! An origin or a shield implements [`Source`] and passes it to a [`Server`]. A shield or an edge
//! reaches a server through [`client::Connection`].

mod backlog;
mod callers;
pub mod client;
mod congestion;
mod connection_map;
mod demand;
mod feed;
mod fetch;
mod framing;
mod load;
mod message;
mod mirror;
mod padding;
mod precedence;
mod progress;
mod quic;
mod receipts;
mod server;
mod session;
mod source;
mod tails;

pub use backlog::Backlog;
pub use connection_map::ConnectionMap;
pub use demand::Demand;
pub use feed::Feed;
pub use fetch::{FetchError, FetchRequest, MAX_FETCH_PARTS, PartBody, PartHeader, Priority};
pub use load::{LoadEntry, LoadReplica, LoadReport, LoadUpdate, MAX_LOAD_REPORT_NUMBERS};
pub use message::{
    AppliedPrefix, ClusterId, Commit, Cursor, FeedMessage, FeedRequest, HistoryRequest, Probe,
    ProbeAnswer, ProbeError, Selection, Subscription,
};
pub use padding::is_keepalive;
pub use precedence::RewindPause;
pub use quic::QuicTransport;
pub use receipts::Receipts;
pub use server::Server;
pub use source::{Caller, CallerRole, Source, Tier, wait_for_record};

/// The [`PartHeader`] of each part of a response, separated by commas.
const PARTS_HEADER: &str = "livetier-parts";
/// Marks a 503 as [`FetchError::Overloaded`].
const OVERLOAD_HEADER: &str = "livetier-overloaded";
/// Marks a 200 on a TCP connection that loses packets, if the server accepts [`QuicTransport`].
const LOSS_HEADER: &str = "livetier-packet-loss";

/// The reason for which a request or a connection failed.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Http2(#[from] h2::Error),
    #[error(transparent)]
    Http(#[from] http::Error),
    #[error(transparent)]
    Version(#[from] livetier_encoding::protocol::VersionError),
    #[error("invalid message: {0}")]
    Encoding(String),
    #[error("status {status}: {message}")]
    Status {
        status: http::StatusCode,
        message: String,
    },
    #[error("the response has no valid {0} header")]
    MissingHeader(&'static str),
    #[error("the stream was closed")]
    Closed,
}
