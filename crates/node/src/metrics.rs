//! The metrics of every role, and the Prometheus text format.

use prometheus_client::{
    encoding::text::encode_registry, metrics::gauge::ConstGauge, registry::Registry,
};

use crate::NodeContext;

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
        ("ready", "Whether /readyz succeeds", status.ready.into()),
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
