//! The client of the origins' ingest API. [`IngestClient`] hides origin faults through retries and
//! hedging.

pub mod api;
mod client;
pub mod derive;
pub mod exchange;
mod generation;
mod hedging;
mod proximity;
mod transfer;
mod transport;

pub use client::{IngestClient, IngestError};
