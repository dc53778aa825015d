//! The Prometheus text format.

use prometheus_client::{encoding::text::encode_registry, registry::Registry};

/// Encodes `registry` in the Prometheus text format, version 0.0.4.
///
/// The library writes OpenMetrics, in which a counter's `HELP` and `TYPE` lines lack `_total`.
pub(crate) fn encode_metrics(registry: &Registry) -> Result<String, std::fmt::Error> {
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
