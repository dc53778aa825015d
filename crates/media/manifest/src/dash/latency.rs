//! The low-latency signalling of an adaptation set.

use super::periods::{Period, Presentation};
use crate::StreamListing;

/// What `Latency@referenceId` names. dash.js takes 0 for no identifier.
pub(super) const REFERENCE_ID: u32 = 1;
/// The time from 1900 to the Unix epoch.
const NTP_EPOCH_OFFSET_US: i128 = 2_208_988_800_000_000;

/// Writes `ProducerReferenceTime` and `Resync`, which follow `Label` in the schema.
///
/// The manifest's clock follows the media, so on that clock a sample is produced at its presentation
/// time. The element has no `UTCTiming`, so its time is an NTP timestamp. Shaka would misdate the stream
/// by any time that it can parse. See `journal/bugs/pl6-shaka-dash-dates.md`.
pub(super) fn write_latency_signalling(text: &mut String, stream: &StreamListing, period: &Period) {
    if period.presentation == Presentation::Replay {
        return;
    }
    append!(
        text,
        "   <ProducerReferenceTime id=\"{REFERENCE_ID}\" type=\"encoder\" wallClockTime=\"{}\" \
         presentationTime=\"{}\"/>\n   <Resync type=\"0\" dT=\"{}\"/>\n",
        convert_to_ntp(period.start_us),
        period.decode_time_us,
        stream.definition.part_target_us(),
    );
}

/// Returns the 64-bit NTP timestamp of a Unix time. Its seconds wrap at the end of an era.
fn convert_to_ntp(date_us: i64) -> u64 {
    (((i128::from(date_us) + NTP_EPOCH_OFFSET_US) << 32) / 1_000_000) as u64
}
