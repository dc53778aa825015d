//! The client of the origins' ingest API, and the publisher behind `livetier publish`.
//!
//! [`IngestClient`] hides origin faults through retries and hedging. [`publish_streams`] drives it
//! in real time with synthetic media or looped CMAF files.

pub mod api;
mod client;
mod clip;
pub mod derive;
mod exchange;
mod generation;
mod hedging;
mod ladder;
mod options;
mod publish;
mod report;
mod source;
mod stream;
mod uploader;

pub use client::{IngestClient, IngestError};
pub use options::{PublishOptions, TimedValue};
pub use publish::publish_streams;
pub use report::{Percentiles, PublishReport};
