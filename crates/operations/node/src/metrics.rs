//! The metrics of every role, and the Prometheus text format.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    encoding::text::encode_registry,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};

use crate::{
    NodeContext,
    status::{LiveStreamStatus, NodeStatus},
};

/// Returns the body of `/metrics`.
pub(crate) fn encode_metrics(context: &NodeContext) -> Result<String, std::fmt::Error> {
    let common_text = encode_text(&collect_common_metrics(context))?;
    Ok(common_text + &encode_text(&context.lock_registry())?)
}

fn collect_common_metrics(context: &NodeContext) -> Registry {
    let (node, status) = (context.node(), context.collect_status());
    let mut registry = Registry::with_prefix("livetier");
    let rejected_count = status
        .encoders
        .iter()
        .filter(|encoder| encoder.last_error.is_some() && !encoder.is_outage)
        .count();
    for (name, help, value) in [
        ("ready", "Whether the node can serve", status.ready.into()),
        (
            "warnings",
            "Conditions in the node's status that need an operator",
            status.warnings.len() as i64,
        ),
        (
            "rejected_encoders",
            "Streams whose encoder is being rejected",
            rejected_count as i64,
        ),
        (
            "certificate_expiry_timestamp_seconds",
            "The earliest expiry of a certificate in use",
            context.tls().expiry_timestamp(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    register_stream_metrics(&mut registry, &status.live_streams);
    if status.viewers.is_some() && !status.streams.is_empty() {
        register_audience_metrics(&mut registry, &status);
    }
    let labels = [
        ("name", node.name.clone()),
        ("role", node.role.to_string()),
        ("region", node.region.clone()),
        ("provider", node.provider.clone().unwrap_or_default()),
        ("version", status.version),
    ];
    registry
        .sub_registry_with_labels(
            labels
                .into_iter()
                .map(|(key, value)| (key.into(), value.into())),
        )
        .register(
            "node_info",
            "The node's identity, in labels",
            ConstGauge::new(1),
        );
    registry
}

fn register_stream_metrics(registry: &mut Registry, streams: &[LiveStreamStatus]) {
    let idle_seconds = Family::<_, Gauge<f64, AtomicU64>>::default();
    let [stopped, gateways] = [(); 2].map(|()| Family::<_, Gauge>::default());
    for stream in streams {
        let labels = [("stream", stream.name.clone())];
        (idle_seconds.get_or_create(&labels)).set(stream.idle_ms as f64 / 1e3);
        (stopped.get_or_create(&labels)).set(stream.has_stopped().into());
        (gateways.get_or_create(&labels)).set(stream.gateway_count as i64);
    }
    if !streams.is_empty() {
        registry.register(
            "stream_idle_seconds",
            "The time since the last part of a stream that has not ended",
            idle_seconds,
        );
        registry.register(
            "stream_stopped",
            "1 if a stream that has not ended no longer gets parts",
            stopped,
        );
        registry.register(
            "stream_gateways",
            "The gateways that are receiving a stream that has not ended",
            gateways,
        );
    }
}

/// Each stream of the edge has a label, also before its first viewer.
fn register_audience_metrics(registry: &mut Registry, status: &NodeStatus) {
    let viewers = Family::<_, Gauge>::default();
    let [sent_bytes, stalls] = [(); 2].map(|()| Family::<_, Counter>::default());
    for name in &status.streams {
        let figures = status.stream_figures.get(name).copied().unwrap_or_default();
        let labels = [("stream", name.clone())];
        viewers.get_or_create(&labels).set(figures.viewers as i64);
        sent_bytes.get_or_create(&labels).inc_by(figures.sent_bytes);
        stalls.get_or_create(&labels).inc_by(figures.stalls);
    }
    registry.register("edge_stream_viewers", "Viewers of a stream", viewers);
    registry.register(
        "edge_stream_sent_bytes",
        "Bytes written to the sockets of a stream's viewers",
        sent_bytes,
    );
    registry.register(
        "edge_stream_stalls",
        "Stalls that a stream's players have reported by CMCD",
        stalls,
    );
}

/// Encodes `registry` in the Prometheus text format, version 0.0.4.
///
/// The library writes OpenMetrics, in which a counter's `HELP` and `TYPE` lines lack `_total`.
fn encode_text(registry: &Registry) -> Result<String, std::fmt::Error> {
    let mut open_metrics = String::from("\n");
    encode_registry(&mut open_metrics, registry)?;
    let convert_family = |family: &str| {
        let (name, rest) = family.trim_end().split_once(' ').unwrap_or_default();
        match rest.split_once(&format!("\n# TYPE {name} counter")) {
            Some((help, samples)) => {
                format!("# HELP {name}_total {help}\n# TYPE {name}_total counter{samples}\n")
            }
            None => format!("# HELP {name} {rest}\n"),
        }
    };
    Ok(open_metrics
        .split("\n# HELP ")
        .skip(1)
        .map(convert_family)
        .collect())
}
