//! The request and the response of a fetch.

use std::{fmt, str::FromStr, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use http::Uri;
use livetier_timeline::{Checksum, MAX_PART_BYTES, Part, PartKey, PartLookup, Timeline, TrackId};
use serde::{Deserialize, Serialize};

use crate::ClusterId;

/// The most parts that one request asks for on the wire.
pub const MAX_FETCH_PARTS: u16 = 64;

/// The order in which requests are served under overload, most important first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// The live tail. Never shed.
    Live,
    /// Recent parts, for a viewer who joins.
    Join,
    /// The remainder of the window.
    Rewind,
}

/// Asks for consecutive parts of one segment. The source holds the request until the first is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FetchRequest {
    /// That of the first part.
    pub key: PartKey,
    /// At least 1. The source may answer with fewer parts, and the requester then asks for the rest.
    pub part_count: u16,
    /// The cluster of the requester's timeline, if that lacks the part's checksum.
    pub cluster: Option<ClusterId>,
    /// The number of leading bytes of the first part that the requester already has.
    pub offset: u32,
    pub priority: Priority,
    /// The requester needs the first byte or a refusal to be sent within this time.
    pub timeout_ms: Option<u32>,
    /// The requester is a shield that reaches no origin, so it cannot fetch what its peer has lost.
    pub lacks_origin: bool,
}

/// The length and the checksum of a whole part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartHeader {
    pub length: u32,
    pub checksum: Checksum,
}

/// A source's answer to a fetch.
pub struct PartBody {
    pub header: PartHeader,
    /// Those of the further parts in `chunks`.
    pub following_headers: Vec<PartHeader>,
    /// The whole parts from byte 0; the server skips the request's offset. An error, or an early
    /// end, resets the response. A chunk is dropped once the connection has written it.
    pub chunks: BoxStream<'static, Result<Bytes, FetchError>>,
}

/// The reason for which a source does not supply a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    /// Status 410.
    #[error("the part has left the window, or its stream was deleted or ended before it")]
    Gone,
    /// Status 503.
    #[error("the part is unavailable; retry after {retry_after:?}")]
    Unavailable { retry_after: Duration },
    /// Status 503 from a shield's admission control.
    #[error("the shield is overloaded; retry after {retry_after:?}")]
    Overloaded { retry_after: Duration },
}

impl Priority {
    /// The name in URLs and metric labels.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Join => "join",
            Self::Rewind => "rewind",
        }
    }
}

impl FetchRequest {
    /// Asks for the whole of one part, without a timeout.
    pub fn new(key: PartKey, priority: Priority) -> Self {
        Self {
            key,
            part_count: 1,
            cluster: None,
            offset: 0,
            priority,
            timeout_ms: None,
            lacks_origin: false,
        }
    }

    /// Returns the records of the requested parts that are in the segment of the first one. It is
    /// empty if `timeline` lacks that record.
    pub fn find_parts<'a>(&self, timeline: &'a Timeline) -> &'a [Part] {
        let find_remaining_parts = || {
            let track = timeline.get_track(self.key.epoch, self.key.track)?;
            let PartLookup::Found { position, .. } = track.find_part(self.key.index) else {
                return None;
            };
            let segment = track.get_segment(position.msn)?;
            segment.parts.get(position.part as usize..)
        };
        let parts = find_remaining_parts().unwrap_or_default();
        &parts[..parts.len().min(self.part_count.into())]
    }

    pub(crate) fn parse_uri(uri: &Uri) -> Option<Self> {
        #[derive(Deserialize)]
        struct Query {
            count: Option<u16>,
            cluster: Option<ClusterId>,
            offset: u32,
            priority: Priority,
            timeout_ms: Option<u32>,
            #[serde(default)]
            lacks_origin: bool,
        }

        let mut fields = uri.path().strip_prefix("/v1/parts/")?.splitn(3, '/');
        let key = PartKey {
            epoch: fields.next()?.parse().ok()?,
            track: TrackId(fields.next()?.parse().ok()?),
            index: fields.next()?.parse().ok()?,
        };
        let Query {
            count,
            cluster,
            offset,
            priority,
            timeout_ms,
            lacks_origin,
        } = serde_urlencoded::from_str(uri.query()?).ok()?;
        Some(Self {
            key,
            part_count: count.unwrap_or(1).clamp(1, MAX_FETCH_PARTS),
            cluster,
            offset,
            priority,
            timeout_ms,
            lacks_origin,
        })
    }
}

/// Formats the request's path and query.
impl fmt::Display for FetchRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            key,
            part_count,
            cluster,
            offset,
            priority,
            timeout_ms,
            lacks_origin,
        } = self;
        let priority = priority.as_str();
        write!(
            formatter,
            "/v1/parts/{key}?offset={offset}&priority={priority}"
        )?;
        if *part_count > 1 {
            write!(formatter, "&count={part_count}")?;
        }
        if let Some(ClusterId(cluster)) = cluster {
            write!(formatter, "&cluster={cluster}")?;
        }
        if *lacks_origin {
            formatter.write_str("&lacks_origin=true")?;
        }
        timeout_ms.map_or(Ok(()), |ms| write!(formatter, "&timeout_ms={ms}"))
    }
}

impl From<&Part> for PartHeader {
    fn from(part: &Part) -> Self {
        Self {
            length: part.length,
            checksum: part.checksum,
        }
    }
}

/// Formats `LENGTH:CHECKSUM`.
impl fmt::Display for PartHeader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.length, self.checksum)
    }
}

impl FromStr for PartHeader {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (length, checksum) = text.split_once(':').ok_or(())?;
        let header = Self {
            length: length.parse().or(Err(()))?,
            checksum: checksum.parse().or(Err(()))?,
        };
        (1..=MAX_PART_BYTES)
            .contains(&header.length)
            .then_some(header)
            .ok_or(())
    }
}

impl PartBody {
    /// Wraps a part that is complete in memory.
    pub fn from_bytes(header: impl Into<PartHeader>, bytes: Bytes) -> Self {
        Self {
            header: header.into(),
            following_headers: Vec::new(),
            chunks: stream::iter([Ok(bytes)]).boxed(),
        }
    }
}

impl FetchError {
    /// [`Self::Unavailable`] with the shortest delay that `Retry-After` can express.
    pub const UNAVAILABLE: Self = Self::Unavailable {
        retry_after: Duration::from_secs(1),
    };
    /// The same for [`Self::Overloaded`].
    pub const OVERLOADED: Self = Self::Overloaded {
        retry_after: Duration::from_secs(1),
    };
}

#[cfg(test)]
mod tests {
    use livetier_timeline::Epoch;
    use proptest::{prelude::*, sample::select, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn request_round_trips_through_its_uri(
            cluster: Option<u64>, epoch: u64, track: u8, index: u64, offset: u32, timeout_ms: Option<u32>, lacks_origin: bool,
            part_count in 1..=MAX_FETCH_PARTS,
            priority in select(vec![Priority::Live, Priority::Join, Priority::Rewind]),
        ) {
            let key = PartKey { epoch: Epoch(epoch), track: TrackId(track), index };
            let request = FetchRequest { key, part_count, cluster: cluster.map(ClusterId), offset, priority, timeout_ms, lacks_origin };
            let uri = request.to_string().parse().unwrap();
            prop_assert_eq!(FetchRequest::parse_uri(&uri), Some(request));
        }

        #[test]
        fn path_with_a_fourth_field_is_rejected(fields in "([0-9a-z]{0,20}/){3}[0-9a-z]{0,20}") {
            let uri = format!("/v1/parts/{fields}?offset=0&priority=live").parse().unwrap();
            prop_assert_eq!(FetchRequest::parse_uri(&uri), None);
        }
    }
}
