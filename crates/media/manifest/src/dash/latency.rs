//! The low-latency signalling of an adaptation set.

use super::periods::{Period, Presentation};
use crate::{Date, StreamListing};

/// What `Latency@referenceId` names.
pub(super) const REFERENCE_ID: u32 = 0;

/// Writes `ProducerReferenceTime` and `Resync`, which follow `Label` in the schema.
///
/// The manifest's clock follows the media, so on that clock a sample is produced at its presentation
/// time. With any other time here, dash.js would move its latency target by the difference. The element
/// does not repeat the manifest's `UTCTiming`, whose URL differs between the requests that share a period.
pub(super) fn write_latency_signalling(text: &mut String, stream: &StreamListing, period: &Period) {
    if period.presentation == Presentation::Replay {
        return;
    }
    append!(
        text,
        "   <ProducerReferenceTime id=\"{REFERENCE_ID}\" type=\"encoder\" wallClockTime=\"{}\" \
         presentationTime=\"{}\"/>\n   <Resync type=\"0\" dT=\"{}\"/>\n",
        Date(period.start_us),
        period.decode_time_us,
        stream.definition.part_target_us(),
    );
}
