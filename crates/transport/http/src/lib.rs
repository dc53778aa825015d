//! The edge's HTTP server: GET, HEAD and OPTIONS over HTTP/2 and HTTP/1.1, with or without TLS.
//!
//! Each worker thread owns its connections and one [`Handler`]. The handler is synchronous. It
//! answers a request through a [`Responder`] at once, or keeps the [`RequestId`] and answers when
//! a message or a timer arrives. [`ResponseHead`] and [`Chunk`] are built once per thread and
//! shared by any number of responses. This crate knows nothing of HLS.

mod acceptor;
mod batch;
mod burst;
mod connection;
mod exchange;
mod extra_headers;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod handler;
mod http1;
mod http2;
mod limits;
pub mod prefetch;
mod proxy_protocol;
mod rejection;
mod request;
mod response;
mod scheduler;
mod server;
mod session;
mod socket_progress;
mod table;
#[cfg(test)]
mod testing;
mod tls;
mod worker;
mod writer;

pub use extra_headers::{ExtraHeader, ExtraHeaders};
pub use handler::{
    Applicant, ConnectionInfo, Handler, Load, Responder, Round, STARTUP_DURATION, SendState,
    Seniority,
};
pub use http::{HeaderName, HeaderValue, StatusCode, header};
pub use limits::Limits;
pub use rejection::Rejection;
pub use request::{Method, Request, RequestId, UserAgent};
pub use response::{Chunk, HeadRewrite, ResponseHead};
pub use server::{Mailbox, Server, ServerConfig, Statistics};
pub use tls::{SharedTicketer, TicketSecret, TlsConfig};
