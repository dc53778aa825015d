//! Synthetic media that verifies itself, and the record of what a publisher uploaded.
//!
//! A payload is a [`PayloadHeader`] followed by pseudorandom bytes that the header determines. So a
//! player can check every byte of a part, a prefix or a whole segment with a [`Verifier`] alone.

mod keystream;
mod payload;
mod record;
mod verifier;

pub use payload::{HEADER_BYTES, PayloadError, PayloadHeader, is_synthetic};
pub use record::{
    InitRecord, RECORD_VERSION, StreamRecord, TrackRecord, Upload, UploadEvent, UploadRecorder,
    compute_hash, get_unix_time_us, read_upload_events,
};
pub use verifier::{Verifier, verify_payloads};
