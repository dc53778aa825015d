//! The reasons for which an edge refuses a request.

use livetier_http::StatusCode;

/// An error response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    InvalidDirective,
    InvalidTime,
    TooFarAhead,
    InvalidToken,
    InvalidCacheToken,
    NotFound,
    OutsideWindow,
    MethodNotAllowed,
    RangeNotSatisfiable,
    Stale,
    HoldTimeout,
    CancelledName,
    DeadTrack,
    UpstreamUnavailable,
    Overloaded,
}

impl Refusal {
    /// Returns the status code and the body.
    pub fn describe(self) -> (StatusCode, &'static str) {
        let unavailable = StatusCode::SERVICE_UNAVAILABLE;
        match self {
            Self::InvalidDirective => (
                StatusCode::BAD_REQUEST,
                "_HLS_msn and _HLS_part must be decimal integers, and _HLS_part requires _HLS_msn\n",
            ),
            Self::InvalidTime => (
                StatusCode::BAD_REQUEST,
                "start and end must be RFC 3339 dates or Unix seconds, and end must be after start\n",
            ),
            Self::TooFarAhead => (
                StatusCode::BAD_REQUEST,
                "_HLS_msn or _HLS_part is too far ahead of the live edge\n",
            ),
            Self::InvalidToken => (
                StatusCode::FORBIDDEN,
                "the playback token is missing, invalid or expired\n",
            ),
            Self::InvalidCacheToken => (
                StatusCode::FORBIDDEN,
                "Livetier-Cache-Token is not a cache token for this stream\n",
            ),
            Self::NotFound => (StatusCode::NOT_FOUND, "no such stream, track or file\n"),
            Self::OutsideWindow => (
                StatusCode::NOT_FOUND,
                "the rewind window has no media between start and end\n",
            ),
            Self::MethodNotAllowed => (
                StatusCode::METHOD_NOT_ALLOWED,
                "the method must be GET, HEAD or OPTIONS\n",
            ),
            Self::RangeNotSatisfiable => (
                StatusCode::RANGE_NOT_SATISFIABLE,
                "Range selects no byte of the file\n",
            ),
            Self::Stale => (
                unavailable,
                "this edge cannot confirm that it is at the live edge\n",
            ),
            Self::HoldTimeout => (
                unavailable,
                "the requested media did not arrive within three target durations\n",
            ),
            Self::CancelledName => (
                unavailable,
                "cancelled_name: the origins have restarted, and this file has another name; reload the playlist\n",
            ),
            Self::DeadTrack => (unavailable, "the track has stopped; reload its playlist\n"),
            Self::UpstreamUnavailable => (
                unavailable,
                "no shield can supply the requested media now\n",
            ),
            Self::Overloaded => (
                unavailable,
                "this edge has no capacity for another viewer\n",
            ),
        }
    }
}
