//! Reports and tables in protocol version 3, so that edges of both versions see each other.
//!
//! That version has an edge's values in one byte string, and sends the whole table each time.

use std::sync::Arc;

use bytes::Buf;
use serde::{Deserialize, Serialize};

use super::{LoadEntry, LoadReport, LoadUpdate, ReportValues};
use crate::{Probe, ProbeAnswer};

const PAYLOAD_VERSION: u8 = 1;
/// An edge with an older report has stopped reporting.
const MAX_REPORT_AGE_MS: u16 = 800;

/// A probe that a server of either version understands.
#[derive(Serialize, Deserialize)]
pub(crate) struct CompatibleProbe {
    #[serde(flatten)]
    probe: Probe,
    load: Option<Report>,
}

/// An answer of either version.
#[derive(Serialize, Deserialize)]
pub(crate) struct CompatibleAnswer {
    #[serde(flatten)]
    answer: ProbeAnswer,
    load_table: Option<Vec<Entry>>,
}

#[derive(Serialize, Deserialize)]
struct Report {
    region: Arc<str>,
    payload: Vec<u8>,
    requests_table: bool,
    includes_all_regions: bool,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    edge: Arc<str>,
    age_ms: u16,
    payload: Vec<u8>,
}

impl From<Probe> for CompatibleProbe {
    fn from(probe: Probe) -> Self {
        let load = probe.load.as_ref().map(|report| Report {
            region: report.region.clone(),
            payload: encode_payload(&report.status, &report.load).unwrap_or_default(),
            requests_table: report.requests_table,
            includes_all_regions: report.includes_all_regions,
        });
        Self { probe, load }
    }
}

impl From<CompatibleProbe> for Probe {
    fn from(CompatibleProbe { probe, load }: CompatibleProbe) -> Self {
        let load = load.map(|report| {
            let (status, load) = decode_payload(&report.payload).unwrap_or_default();
            LoadReport {
                region: report.region,
                status,
                load,
                port_offset: None,
                requests_table: report.requests_table,
                includes_all_regions: report.includes_all_regions,
            }
        });
        Self { load, ..probe }
    }
}

impl CompatibleAnswer {
    /// `table` takes the place of the update of `answer`.
    pub fn new(answer: ProbeAnswer, table: Option<&[LoadEntry]>) -> Self {
        let convert_entry = |entry: &LoadEntry| {
            Some(Entry {
                edge: entry.edge.clone(),
                age_ms: 0,
                payload: encode_payload(entry.status.as_ref()?, &entry.load).unwrap_or_default(),
            })
        };
        let load_table = table.map(|table| table.iter().filter_map(convert_entry).collect());
        Self { answer, load_table }
    }

    /// Turns the table into an update. `entry_count` is the length of the stream's previous table.
    pub fn into_answer(self, entry_count: &mut u32) -> ProbeAnswer {
        let load_update = self.load_table.map(|table| {
            let (mut update, count) = (LoadUpdate::default(), table.len() as u32);
            for (index, entry) in (0..).zip(table) {
                let (status, load) = decode_payload(&entry.payload).unwrap_or_default();
                let is_reporting = entry.age_ms <= MAX_REPORT_AGE_MS;
                update.names.push((index, Some(entry.edge)));
                (update.statuses).push((index, is_reporting.then_some(status)));
                update.loads.push((index, load));
            }
            let removed_indices = count..std::mem::replace(entry_count, count);
            (update.names).extend(removed_indices.map(|index| (index, None)));
            update
        });
        ProbeAnswer {
            load_update,
            ..self.answer
        }
    }
}

fn encode_payload(status: &[u32], load: &[u32]) -> Option<Vec<u8>> {
    let &[
        availability,
        is_silent,
        capacity_percent,
        https_port,
        http_port,
    ] = status.first_chunk()?;
    let &[idle_percent, viewer_count, steering_rate] = load.first_chunk()?;
    let numbers = [idle_percent, viewer_count, capacity_percent, steering_rate];
    let ports = [https_port, http_port].map(|port| (port as u16).to_le_bytes());
    let fields = [
        &[PAYLOAD_VERSION, availability as u8],
        numbers.map(u32::to_le_bytes).as_flattened(),
        &[is_silent as u8],
        ports.as_flattened(),
    ]
    .concat();
    Some(fields)
}

/// Returns the status and the load.
fn decode_payload(payload: &[u8]) -> Option<(ReportValues, ReportValues)> {
    let mut fields = payload.strip_prefix(&[PAYLOAD_VERSION])?;
    let availability = fields.try_get_u8().ok()?.into();
    let [idle_percent, viewer_count, capacity_percent, steering_rate] =
        [(); 4].map(|()| fields.try_get_u32_le().ok());
    let is_silent = fields.try_get_u8().ok()?.into();
    let [https_port, http_port] = [(); 2].map(|()| fields.try_get_u16_le().ok().map(u32::from));
    Some((
        [
            availability,
            is_silent,
            capacity_percent?,
            https_port?,
            http_port?,
        ]
        .into(),
        [idle_percent?, viewer_count?, steering_rate?].into(),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_has_the_layout_of_release_0_3_0() {
        let payload = [
            1, 2, 90, 0, 0, 0, 0, 1, 0, 0, 200, 0, 0, 0, 7, 0, 0, 0, 1, 187, 1, 80, 0,
        ];
        let (status, load) = ([2, 1, 200, 443, 80], [90, 256, 7]);
        assert_eq!(encode_payload(&status, &load), Some(payload.into()));
        assert_eq!(decode_payload(&payload), Some((status.into(), load.into())));
    }
}
