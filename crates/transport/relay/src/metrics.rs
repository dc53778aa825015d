//! The relay's counters.

use livetier_node::NodeContext;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

/// Clones share the values.
#[derive(Clone, Default)]
pub(crate) struct Metrics {
    pub(crate) hit_lookups: Counter,
    pub(crate) collapsed_lookups: Counter,
    pub(crate) missed_lookups: Counter,
    pub(crate) evictions: Counter,
    pub(crate) fetches: Counter,
    pub(crate) fetched_bytes: Counter,
    pub(crate) hedges: Counter,
    pub(crate) retries: Counter,
    pub(crate) failed_fills: Counter,
    pub(crate) corrupt_fills: Counter,
    pub(crate) cache_bytes: Gauge,
    pub(crate) healthy_upstreams: Gauge,
    pub(crate) is_fresh: Gauge,
}

impl Metrics {
    pub(crate) fn register_all(&self, context: &NodeContext) {
        for (counter, name, help) in [
            (
                &self.hit_lookups,
                "cache_hits",
                "Lookups that found a complete part",
            ),
            (
                &self.collapsed_lookups,
                "cache_collapsed",
                "Lookups that joined a fill",
            ),
            (
                &self.missed_lookups,
                "cache_misses",
                "Lookups that started a fill",
            ),
            (&self.evictions, "cache_evictions", "Parts evicted"),
            (&self.fetches, "fetches", "Fetches sent upstream"),
            (&self.fetched_bytes, "fetched_bytes", "Part bytes received"),
            (&self.hedges, "hedges", "Fetches sent after a slow one"),
            (&self.retries, "retries", "Fetches sent after a failed one"),
            (
                &self.failed_fills,
                "failed_fills",
                "Fills that no upstream supplied",
            ),
            (
                &self.corrupt_fills,
                "corrupt_fills",
                "Fills with a wrong length or checksum",
            ),
        ] {
            context.register_metric(&format!("relay_{name}"), help, counter.clone());
        }
        for (gauge, name, help) in [
            (&self.cache_bytes, "cache_bytes", "Memory of complete parts"),
            (
                &self.healthy_upstreams,
                "healthy_upstreams",
                "Upstreams whose probes succeed",
            ),
            (
                &self.is_fresh,
                "fresh",
                "1 if a recent probe confirms the timeline",
            ),
        ] {
            context.register_metric(&format!("relay_{name}"), help, gauge.clone());
        }
    }
}
