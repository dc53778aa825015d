//! Edges' load reports, which travel up with probes and return as changes to a table of the region.
//!
//! Each probe stream has its own copy of the table, which is empty when the stream opens. So an edge
//! receives nothing about an unchanged edge. See `journal/edge-steering.md`.

mod registry;
#[cfg(test)]
mod tests;
mod version_3;

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

pub(crate) use self::{
    registry::{LoadRegistry, LoadSubscriber},
    version_3::{CompatibleAnswer, CompatibleProbe},
};

/// A report with more numbers in its status or in its load is ignored.
pub const MAX_LOAD_REPORT_NUMBERS: usize = 8;

/// Values that are opaque to shields. A small number is encoded in one byte.
pub type ReportValues = Arc<[u32]>;

/// One edge's report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadReport {
    pub region: Arc<str>,
    /// Each change reaches the other edges with their next update.
    pub status: ReportValues,
    /// Changes share a fixed rate, so they take longer in a larger region.
    pub load: ReportValues,
    /// Only a member of a pool has one. The operator's commands learn of members from the shields.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub port_offset: Option<u16>,
    /// An edge reports to every shield, and requests the table from one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requests_table: bool,
    /// The edge also steers viewers to other regions, so its table has their edges too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub includes_all_regions: bool,
}

/// What is known about one edge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoadEntry {
    pub edge: Arc<str>,
    /// `None` once the edge has stopped reporting. The entry is removed 10 s after its last report.
    pub status: Option<ReportValues>,
    pub load: ReportValues,
}

/// The changes since the previous update of the same probe stream, by the index of the entry.
/// An empty update confirms that the table is current.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LoadUpdate {
    /// A name begins a new entry, and `None` removes one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    names: Vec<(u32, Option<Arc<str>>)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    statuses: Vec<(u32, Option<ReportValues>)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    loads: Vec<(u32, ReportValues)>,
}

/// The table of one probe stream, at its edge.
#[derive(Default)]
pub struct LoadReplica {
    entries_by_index: BTreeMap<u32, LoadEntry>,
    entries: Arc<[LoadEntry]>,
}

impl LoadReplica {
    /// Applies the stream's next `update`, and returns all entries. After an empty update, they are
    /// the same allocation as before.
    pub fn apply_update(&mut self, update: LoadUpdate) -> Arc<[LoadEntry]> {
        if update == LoadUpdate::default() {
            return self.entries.clone();
        }
        let entries = &mut self.entries_by_index;
        for (index, name) in update.names {
            entries.remove(&index);
            entries.extend(name.map(|edge| {
                let (status, load) = Default::default();
                (index, LoadEntry { edge, status, load })
            }));
        }
        for (index, status) in update.statuses {
            entries
                .entry(index)
                .and_modify(|entry| entry.status = status);
        }
        for (index, load) in update.loads {
            entries.entry(index).and_modify(|entry| entry.load = load);
        }
        self.entries = entries.values().cloned().collect();
        self.entries.clone()
    }
}
