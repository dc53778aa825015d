//! The parts of one upload to the origins.

use std::{io, sync::Arc};

use bytes::Bytes;
use livetier_publisher::api::{PartUpload, StreamStatus};

use crate::{part::SpooledPart, segmenter::PartInfo};

/// A larger body is among the first that an origin refuses when it is short of memory.
pub(crate) const MAX_BATCH_BYTES: usize = 2 << 20;
pub(crate) const MAX_BATCH_PARTS: usize = 256;

/// Consecutive parts of one segment.
#[derive(Clone)]
pub(crate) struct Batch {
    pub epoch: String,
    /// The revision of the status from which the positions follow.
    pub status_revision: Option<u64>,
    /// Must be sent before the parts.
    pub init: Option<Bytes>,
    /// The `bytes` of each upload are only those that precede the part's, and `stream` is empty.
    pub parts: Vec<(Arc<SpooledPart>, PartUpload)>,
}

impl Batch {
    /// Returns the uploads to `stream`. Blocks if a part is on disk.
    pub fn read_uploads(&self, stream: &str) -> io::Result<Vec<PartUpload>> {
        let read_upload = |(part, upload): &(Arc<SpooledPart>, PartUpload)| {
            let mut bytes = part.read_bytes()?;
            if !upload.bytes.is_empty() {
                bytes = [&upload.bytes[..], &bytes].concat().into();
            }
            Ok(PartUpload {
                stream: stream.into(),
                bytes,
                ..upload.clone()
            })
        };
        self.parts.iter().map(read_upload).collect()
    }
}

/// Returns the upload of the part `info` to segment `msn` by the writer of `status`, without date and bytes.
pub(crate) fn describe_upload(status: &StreamStatus, info: &PartInfo, msn: u64) -> PartUpload {
    PartUpload {
        track: info.track.clone(),
        msn,
        part: info.part,
        duration_us: info
            .duration_us
            .clamp(1, status.definition.part_target_us()) as u32,
        independent: info.independent,
        writer: status.writer.clone(),
        decode_time_us: Some(info.start_us.max(0) as u64),
        last: info.last,
        ..PartUpload::default()
    }
}
