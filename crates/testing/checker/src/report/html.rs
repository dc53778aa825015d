//! The report as one page, with no script and no external resource.

use std::collections::BTreeSet;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{
    Report, Status,
    plot::render_chart,
    text::{HEADLINE_METRICS, VOID_EXPLANATION, format_number},
};
use crate::run::Fault;

/// A table with more rows than this starts collapsed.
const MAX_OPEN_ROWS: usize = 24;

pub fn render_page(report: &Report) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                link rel="icon" href="data:,";
                title { (report.name) ": " (report.verdict.to_label(true)) }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                (render_summary(report))
                div.columns { (render_promises(report)) (render_gates(report)) }
                h2 { "Over time" }
                p.muted { "Orange marks are the faults listed below. Hover over one for its name." }
                div.columns { @for chart in &report.charts { (render_chart(report, chart)) } }
                (render_faults(report))
                (render_violations(report))
                (render_groups(report))
                (render_measurements(report))
                (render_processes(report))
            }
        }
    };
    page.into_string()
}

fn render_summary(report: &Report) -> Markup {
    html! {
        header {
            h1 { (report.name) " " (render_status(report.verdict, true)) }
            p { (report.description) }
            p.muted {
                "livetier report · " (format_number(report.duration_s.round())) " s"
                @for (role, count) in &report.node_counts {
                    " · " (count) " " (role.as_str()) @if *count != 1 { "s" }
                }
                @if let Some(seed) = report.seed { " · seed " (seed) }
                " · clock error " (format_number(report.clock_error_ms)) " ms"
            }
            @for reason in &report.reasons { p.notice.failed { (reason) } }
            @if !report.void_findings.is_empty() {
                div.notice.void {
                    (VOID_EXPLANATION)
                    ul { @for finding in &report.void_findings { li { (finding) } } }
                }
            }
            @for note in report.exclusions.iter().chain(&report.notes) { p.notice { (note) } }
            ul.headlines {
                @for (metric, label) in HEADLINE_METRICS {
                    @if let Some(&value) = report.measurements.get(&metric) {
                        li title=(metric.description()) { b { (format_number(value)) } (label) }
                    }
                }
            }
        }
    }
}

fn render_promises(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Promises" }
            table {
                tr { th colspan="2" { "Predicate" } th.number { "Checks" } th.number { "Violations" } th { "Verdict" } }
                @for promise in &report.promises {
                    tr {
                        td { code { (promise.id) } }
                        td { (promise.title) }
                        (render_number(Some(promise.check_count as f64)))
                        td.number {
                            @if promise.proofs.is_empty() { "0" } @else {
                                a href={ "#" (promise.id) } { (format_number(promise.violation_count as f64)) }
                            }
                        }
                        td { (render_status(promise.status, promise.required)) }
                    }
                }
            }
        }
    }
}

fn render_gates(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Gates" }
            table {
                tr { th { "Gate" } th.number { "Measured" } th.number { "Limit" } th { "Verdict" } }
                @for gate in &report.gates {
                    tr {
                        td { code { (gate.format_name()) } br; small.muted { (gate.metric.description()) } }
                        (render_number(gate.value))
                        td.number { (gate.bound) " " (format_number(gate.limit)) }
                        td { (render_status(report.get_gate_status(gate), gate.required)) }
                    }
                }
            }
        }
    }
}

fn render_violations(report: &Report) -> Markup {
    html! {
        @for promise in report.promises.iter().filter(|promise| !promise.proofs.is_empty()) {
            details id=(promise.id) open[promise.required] {
                summary { "Earliest violations of " (promise.id) "; all are in " (super::proofs::FILE_NAME) }
                @for proof in &promise.proofs { pre { b { (format!("{:.2} s", proof.time_s)) } " " (proof.text) } }
            }
        }
    }
}

fn render_faults(report: &Report) -> Markup {
    let render_row = |(index, fault): (usize, &Fault)| {
        html! {
            td { (index + 1) }
            td { code { (fault.kind) } }
            td { (fault.target) @if !fault.peers.is_empty() { " ↔ " (fault.peers) } }
            td { (fault.detail) }
            (render_number(Some(fault.start - report.start)))
            (render_number(fault.end.map(|end| end - fault.start)))
            (render_number(fault.ready.zip(fault.end).map(|(ready, end)| ready - end)))
        }
    };
    let rows = report.faults.iter().enumerate().map(render_row).collect();
    let numbers = ["Start (s)", "Duration (s)", "Then ready in (s)"];
    render_table("Faults", &["", "Kind", "Target", "Detail"], &numbers, rows)
}

fn render_groups(report: &Report) -> Markup {
    let metrics: BTreeSet<_> = report
        .groups
        .values()
        .flat_map(|values| values.keys())
        .collect();
    let rows = metrics.into_iter().map(|metric| {
        html! {
            td { code { (metric) } }
            @for values in report.groups.values() { (render_number(values.get(metric).copied())) }
        }
    });
    let names: Vec<_> = report.groups.keys().map(String::as_str).collect();
    render_table("Audience groups", &["Metric"], &names, rows.collect())
}

fn render_measurements(report: &Report) -> Markup {
    let rows = report.measurements.iter().map(|(metric, &value)| {
        html! {
            td { code { (metric) } } td { (metric.description()) } (render_number(Some(value)))
        }
    });
    render_table(
        "All measurements",
        &["Metric", "Meaning"],
        &["Value"],
        rows.collect(),
    )
}

fn render_processes(report: &Report) -> Markup {
    let rows = report.processes.iter().map(|process| html! {
        td { (process.name) }
        @for value in [process.cpu_cores, process.peak_memory_mib, process.peak_descriptors as f64, process.peak_disk_mib] {
            (render_number(Some(value)))
        }
    });
    let numbers = [
        "CPU (cores)",
        "Peak memory (MiB)",
        "Peak descriptors",
        "Peak disk (MiB)",
    ];
    render_table("Processes", &["Name"], &numbers, rows.collect())
}

fn render_table(
    title: &str,
    text_columns: &[&str],
    number_columns: &[&str],
    rows: Vec<Markup>,
) -> Markup {
    html! {
        @if !rows.is_empty() {
            details open[rows.len() <= MAX_OPEN_ROWS] {
                summary { (title) }
                table {
                    tr {
                        @for column in text_columns { th { (column) } }
                        @for column in number_columns { th.number { (column) } }
                    }
                    @for row in rows { tr { (row) } }
                }
            }
        }
    }
}

fn render_number(value: Option<f64>) -> Markup {
    html! { td.number { (value.map_or("–".into(), format_number)) } }
}

fn render_status(status: Status, is_required: bool) -> Markup {
    let label = status.to_label(is_required).to_lowercase();
    html! { span class={ "status " (label.replace(' ', "-")) } { (label) } }
}
