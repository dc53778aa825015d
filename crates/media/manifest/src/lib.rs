//! HLS playlists, DASH manifests and steering manifests, as pure functions of the timeline.
//!
//! A [`StreamListing`] is an immutable copy of the prefix of a stream that an edge shows to
//! players. It renders and compresses each playlist on first use, once, at a cost that does not
//! depend on the length of the rewind window. This crate performs no I/O.

/// Appends formatted text to a `String`, which cannot fail.
macro_rules! append {
    ($output:expr, $($argument:tt)*) => {{
        use std::fmt::Write as _;
        let _ = write!($output, $($argument)*);
    }};
}

mod clip;
mod dash;
mod date_ranges;
mod document;
mod encryption;
mod extent;
mod format;
mod leading_gaps;
mod listing;
mod media_playlist;
mod multivariant;
mod paths;
mod raised_limits;
mod renditions;
mod steering;
mod subtitles;

pub use clip::{Clip, ClipEnd, ClipError, TimeRange};
pub use dash::{
    DASH_DURATION_PARAMETER, DashOptions, DurationRequest, get_dash_version, needs_several_periods,
    render_dash_manifest,
};
pub use document::{Document, Encoding};
pub use extent::{Extent, PART_WINDOW, PlaylistRequest, SKIP_BOUNDARY, Span};
pub use format::Date;
pub use listing::{MAX_CACHED_PLAYLISTS, StreamListing, TrackListing};
pub use multivariant::render_multivariant_playlist;
pub use paths::{
    MediaFile, MediaName, NameStatus, TrackFile, format_media_path, format_part_path,
    parse_decimal, parse_identifier,
};
pub use raised_limits::RaisedLimits;
pub use steering::{Delivery, Pathway, PathwayClone, SteeringManifest};
