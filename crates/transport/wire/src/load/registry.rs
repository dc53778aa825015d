//! A shield's newest report of each edge.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use super::{LoadReport, LoadUpdate, MAX_LOAD_REPORT_NUMBERS};

/// An edge reports at least every 450 ms, so one that was silent for this long has failed.
const MAX_REPORT_AGE: Duration = Duration::from_millis(800);
const REPORT_LIFETIME: Duration = Duration::from_secs(10);
/// An edge requests an update about every 200 ms.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// About 30 kbit/s. Further changed loads take turns in later updates.
pub(super) const MAX_LOADS_PER_UPDATE: usize = 64;
/// A longer time without any report of a region means that this shield was paused or cut off.
const MAX_REPORT_GAP: Duration = Duration::from_millis(500);
/// After such a gap the table would show working edges as silent. It is withheld for as long as
/// the gap lasted, up to this limit, while the edges reconnect.
const MAX_WARM_UP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LoadRegistry {
    /// An edge keeps its index until its report expires.
    edges: Vec<Option<EdgeState>>,
    indices: HashMap<Arc<str>, usize>,
    regions: HashMap<Arc<str>, RegionState>,
    /// The last version that was assigned. Versions start at 1.
    version: u64,
    next_expiry_at: Option<Instant>,
}

/// What one probe stream has received.
#[derive(Default)]
pub(crate) struct LoadSubscriber {
    /// By the index of the edge.
    sent_versions: Vec<Versions>,
    /// The index at which the previous update ran out of loads.
    next_load_index: usize,
    next_update_at: Option<Instant>,
}

struct RegionState {
    name: Arc<str>,
    received_at: Instant,
    complete_at: Instant,
}

struct EdgeState {
    name: Arc<str>,
    /// Its region is the allocation in [`RegionState::name`], which makes equal names compare quickly.
    report: LoadReport,
    received_at: Instant,
    versions: Versions,
}

/// 0 means that there is no entry, or no status.
#[derive(Clone, Copy, Default, PartialEq)]
struct Versions {
    name: u64,
    status: u64,
    load: u64,
}

impl LoadRegistry {
    pub(crate) fn record_report(&mut self, name: &Arc<str>, mut report: LoadReport, now: Instant) {
        if report.status.len().max(report.load.len()) > MAX_LOAD_REPORT_NUMBERS {
            return;
        }
        self.remove_expired_reports(now);
        report.region = self.record_region_report(report.region, now);
        let index = *self.indices.entry(name.clone()).or_insert_with(|| {
            let free_index = self.edges.iter().position(Option::is_none);
            free_index.unwrap_or_else(|| {
                self.edges.push(None);
                self.edges.len() - 1
            })
        });
        self.version += 1;
        let previous = self.edges[index].as_ref();
        let versions = Versions {
            name: previous.map_or(self.version, |edge| edge.versions.name),
            status: (previous.filter(|edge| edge.report.status == report.status))
                .map_or(self.version, |edge| edge.versions.status),
            load: (previous.filter(|edge| edge.report.load == report.load))
                .map_or(self.version, |edge| edge.versions.load),
        };
        self.edges[index] = Some(EdgeState {
            name: name.clone(),
            report,
            received_at: now,
            versions,
        });
    }

    /// Returns what has changed for `subscriber`, a probe stream of the edge `name`. `None` if no
    /// update is due, or if a working edge of its region may not have had time to report.
    pub(crate) fn create_update(
        &self,
        name: &str,
        subscriber: &mut LoadSubscriber,
        now: Instant,
    ) -> Option<LoadUpdate> {
        let request = &self.edges[*self.indices.get(name)?].as_ref()?.report;
        let region = self.regions.get(&request.region)?;
        let is_complete = now >= region.complete_at && now <= region.received_at + MAX_REPORT_GAP;
        if !is_complete || Some(now) < subscriber.next_update_at {
            return None;
        }
        subscriber.next_update_at = Some(now + MIN_UPDATE_INTERVAL);
        (subscriber.sent_versions).resize(self.edges.len(), Versions::default());
        let (mut update, mut load_count) = (LoadUpdate::default(), 0);
        let (first_index, oldest_time) = (subscriber.next_load_index, now - MAX_REPORT_AGE);
        for index in (first_index..self.edges.len()).chain(0..first_index) {
            let (sent, key) = (&mut subscriber.sent_versions[index], index as u32);
            let is_included = |edge: &&EdgeState| {
                request.includes_all_regions || edge.report.region == request.region
            };
            let Some(edge) = self.edges[index].as_ref().filter(is_included) else {
                let was_listed = std::mem::take(sent) != Versions::default();
                update.names.extend(was_listed.then_some((key, None)));
                continue;
            };
            let is_new = sent.name != edge.versions.name;
            if is_new {
                update.names.push((key, Some(edge.name.clone())));
                (sent.name, sent.status) = (edge.versions.name, 0);
            }
            let is_reporting = edge.received_at >= oldest_time;
            let status_version = edge.versions.status * u64::from(is_reporting);
            if std::mem::replace(&mut sent.status, status_version) != status_version {
                let status = is_reporting.then(|| edge.report.status.clone());
                update.statuses.push((key, status));
            }
            if is_new || (sent.load != edge.versions.load && load_count < MAX_LOADS_PER_UPDATE) {
                update.loads.push((key, edge.report.load.clone()));
                sent.load = edge.versions.load;
                if !is_new {
                    (load_count, subscriber.next_load_index) = (load_count + 1, index + 1);
                }
            }
        }
        Some(update)
    }

    /// Returns the members of pools that still report, each with its port offset.
    pub(crate) fn list_pool_members(&self, now: Instant) -> BTreeMap<String, u16> {
        let edges = self.edges.iter().flatten();
        edges
            .filter(|edge| now <= edge.received_at + MAX_REPORT_AGE)
            .filter_map(|edge| Some((edge.name.to_string(), edge.report.port_offset?)))
            .collect()
    }

    fn remove_expired_reports(&mut self, now: Instant) {
        if Some(now) < self.next_expiry_at {
            return;
        }
        self.next_expiry_at = Some(now + MAX_REPORT_GAP);
        for entry in &mut self.edges {
            if let Some(edge) = entry.take_if(|edge| now >= edge.received_at + REPORT_LIFETIME) {
                self.indices.remove(&edge.name);
            }
        }
        self.regions
            .retain(|_, region| now < region.received_at + MAX_WARM_UP);
    }

    /// Returns the shared allocation of `name`.
    fn record_region_report(&mut self, name: Arc<str>, now: Instant) -> Arc<str> {
        let region = self.regions.entry(name.clone()).or_insert(RegionState {
            name,
            received_at: now,
            complete_at: now + MAX_WARM_UP,
        });
        let gap = now - std::mem::replace(&mut region.received_at, now);
        if gap > MAX_REPORT_GAP {
            region.complete_at = region.complete_at.max(now + gap.min(MAX_WARM_UP));
        }
        region.name.clone()
    }
}
