//! The publisher behind `livetier publish`. [`publish_streams`] drives an [`IngestClient`] in real
//! time with synthetic media or looped CMAF files.

mod clip;
mod ladder;
mod options;
mod publish;
mod report;
mod source;
mod stream;
mod uploader;

pub use livetier_ingest_client::{IngestClient, IngestError, api, derive};
pub use options::{PublishOptions, TimedValue};
pub use publish::publish_streams;
pub use report::{Percentiles, PublishReport};
