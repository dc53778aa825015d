//! The interface between the publisher and its media.

use anyhow::Result;
use bytes::Bytes;
use livetier_synthetic::PayloadHeader;

use crate::api::StreamDefinition;

/// An endless sequence of parts for each track. `track` is an index into the definition's tracks,
/// and `ordinal` counts a track's parts from 0. All tracks have the same number of segments in any
/// span of media time.
pub(crate) trait MediaSource: Send + Sync {
    fn create_definition(&self, window_s: u32) -> StreamDefinition;

    fn describe_part(&self, track: usize, ordinal: u64) -> PartLayout;

    /// Returns the bytes of a part, or of the initialization section if `header.init` is set.
    /// `header.length` is ignored.
    fn create_bytes(&self, header: PayloadHeader, ordinal: u64, size_scale: f64) -> Result<Bytes>;
}

/// The position of a part, relative to the start of the source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PartLayout {
    pub segment: u64,
    pub part: u16,
    pub start_us: u64,
    pub end_us: u64,
    pub independent: bool,
    pub last: bool,
    pub decode_time_us: Option<u64>,
}
