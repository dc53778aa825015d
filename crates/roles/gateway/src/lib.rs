//! The gateway role: takes CMAF from stock encoders, and records each encoder run on the origins,
//! whose log chooses the run to publish.
//!
//! [`core`] makes every decision, without I/O. `server` connects it to the encoders' requests, the
//! disk and the origins.

pub mod core;
mod declarations;
mod failure;
mod fixed_url;
mod paths;
mod server;
mod start_estimates;

pub use server::run;
