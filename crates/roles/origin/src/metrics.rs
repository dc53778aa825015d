//! The origin's Prometheus metrics.

use http::StatusCode;
use livetier_node::NodeContext;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Metric,
};

type LabelledCounter = Family<[(&'static str, String); 1], Counter>;

pub(crate) struct Metrics {
    part_fetches: LabelledCounter,
    ingest_responses: LabelledCounter,
    pub requests: Counter,
    pub sent_bytes: Counter,
    pub shed_uploads: Counter,
    pub acknowledgement_seconds: Histogram,
    pub leader_changes: Counter,
    pub is_leader: Gauge,
    pub has_leader: Gauge,
    pub stored_bytes: Gauge,
    pub missing_parts: Gauge,
    pub lost_parts: Gauge,
    pub repaired_parts: Counter,
    pub corrupt_parts: Counter,
    pub write_errors: Counter,
}

impl Metrics {
    pub fn register(context: &NodeContext) -> Self {
        let metrics = Self {
            part_fetches: register_default(context, "part_fetches", "Parts sent to each shield"),
            ingest_responses: register_default(
                context,
                "ingest_responses",
                "Ingest responses by status",
            ),
            requests: register_default(context, "requests", "Ingest requests and part fetches"),
            sent_bytes: register_default(context, "sent_bytes", "Part bytes sent to shields"),
            shed_uploads: register_default(
                context,
                "shed_uploads",
                "Uploads refused for lack of memory, or in favour of older streams",
            ),
            acknowledgement_seconds: context.register_metric(
                "origin_acknowledgement_seconds",
                "Time from a part's last byte to its acknowledgement",
                Histogram::new(exponential_buckets(0.001, 2.0, 14)),
            ),
            leader_changes: register_default(
                context,
                "leader_changes",
                "Times that a new leader was seen",
            ),
            is_leader: register_default(context, "is_leader", "1 if this origin leads"),
            has_leader: register_default(
                context,
                "has_leader",
                "1 if this origin is part of a quorum",
            ),
            stored_bytes: register_default(context, "stored_bytes", "Size of the part files"),
            missing_parts: register_default(
                context,
                "missing_parts",
                "Committed parts without a local copy",
            ),
            lost_parts: register_default(context, "lost_parts", "Committed parts without any copy"),
            repaired_parts: register_default(
                context,
                "repaired_parts",
                "Parts copied from peers by repair",
            ),
            corrupt_parts: register_default(
                context,
                "corrupt_parts",
                "Reads that found a bad local copy",
            ),
            write_errors: register_default(context, "write_errors", "Failed writes of parts"),
        };
        for shield in context
            .config()
            .nodes_with_role(livetier_node::Role::Shield)
        {
            drop(
                metrics
                    .part_fetches
                    .get_or_create(&[("shield", shield.name.clone())]),
            );
        }
        metrics
    }

    pub fn record_fetch(&self, shield: &str, length: u32) {
        self.part_fetches
            .get_or_create(&[("shield", shield.into())])
            .inc();
        self.sent_bytes.inc_by(length.into());
        self.requests.inc();
    }

    pub fn record_response(&self, status: StatusCode) {
        self.ingest_responses
            .get_or_create(&[("status", status.as_str().into())])
            .inc();
        self.requests.inc();
    }
}

fn register_default<M: Metric + Clone + Default>(
    context: &NodeContext,
    name: &str,
    help: &str,
) -> M {
    context.register_metric(&format!("origin_{name}"), help, M::default())
}
