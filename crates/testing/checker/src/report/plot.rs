//! Draws a chart as inline SVG, with the faults marked.

use maud::{Markup, html};

use super::{Chart, Report, text::format_number};
use crate::time::convert_to_seconds;

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 210.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 18.0;
const TOP: f64 = 18.0;
const BOTTOM: f64 = HEIGHT - 22.0;
/// The number of series colours in the style sheet.
const COLOR_COUNT: usize = 8;
/// With more faults than this, their numbers would overlap.
const MAX_NUMBERED_FAULTS: usize = 24;

const LABEL_WIDTH: f64 = 22.0;

/// Returns the figure for `chart`.
pub fn render_chart(report: &Report, chart: &Chart) -> Markup {
    let values = chart
        .series
        .iter()
        .flat_map(|series| &series.points)
        .map(|point| point.1);
    let peak = Some(values.fold(0.0, f64::max))
        .filter(|peak| *peak > 0.0)
        .unwrap_or(1.0);
    let y_step = choose_tick_step(peak / 4.0);
    let y_tick_count = (peak / y_step).ceil();
    let to_y =
        |value: f64| round_coordinate(BOTTOM - (BOTTOM - TOP) * value / (y_step * y_tick_count));
    let (x_unit_s, x_unit) = if report.duration_s > 600.0 {
        (60.0, "min")
    } else {
        (1.0, "s")
    };
    let x_step = choose_tick_step(report.duration_s.max(1.0) / x_unit_s / 8.0);
    html! {
        figure {
            figcaption { (chart.title) " " span.muted { "(" (chart.unit) ")" } }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(chart.title) {
                (render_fault_marks(report))
                @for value in (0..=y_tick_count as u32).map(|tick| f64::from(tick) * y_step) {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(to_y(value)) y2=(to_y(value)) {}
                    text x=(LEFT - 6.0) y=(to_y(value) + 4.0) text-anchor="end" { (format_number(value)) }
                }
                @for tick in 0..=(report.duration_s / x_unit_s / x_step) as u32 {
                    @let time = f64::from(tick) * x_step;
                    text x=(to_x(report, time * x_unit_s)) y=(HEIGHT - 5.0) text-anchor="middle" {
                        (format_number(time)) " " (x_unit)
                    }
                }
                @for (index, series) in chart.series.iter().enumerate() {
                    polyline class={ "color" (index % COLOR_COUNT) } points={
                        @for &(time_s, value) in &series.points { (to_x(report, time_s)) "," (to_y(value)) " " }
                    } { title { (series.name) } }
                }
            }
            ul.legend {
                @for (index, series) in chart.series.iter().enumerate() {
                    li class={ "color" (index % COLOR_COUNT) } { (series.name) }
                }
            }
        }
    }
}

fn render_fault_marks(report: &Report) -> Markup {
    html! {
        @if report.faults.len() <= MAX_NUMBERED_FAULTS {
            @for (x, label) in build_fault_labels(report) {
                text.fault x=(x) y=(TOP - 6.0) text-anchor="middle" { (label) }
            }
        }
        @for (index, fault) in report.faults.iter().enumerate() {
            @let left = to_x(report, fault.start - report.start);
            @let right = to_x(report, convert_to_seconds(fault.to_interval().end_us) - report.start);
            @if report.faults.len() <= MAX_NUMBERED_FAULTS {
                rect.fault x=(left) y=(TOP) width=(round_coordinate(right - left)) height=(BOTTOM - TOP) {
                    title { (fault.kind) " " (fault.target) }
                }
                line.fault x1=(left) x2=(left) y1=(TOP - 3.0) y2=(BOTTOM) {}
            } @else {
                rect.fault.brief x=(left) y=(TOP - 14.0 + 4.0 * (index % 3) as f64) width=(round_coordinate(right - left).max(1.5)) height="3" {
                    title { (fault.kind) " " (fault.target) }
                }
            }
        }
    }
}

/// Returns the position and the text of each label. Faults too close for their own get a `+`.
fn build_fault_labels(report: &Report) -> Vec<(f64, String)> {
    let mut labels: Vec<(f64, String)> = Vec::new();
    for (fault, number) in report.faults.iter().zip(1..) {
        let x = to_x(report, fault.start - report.start);
        match labels
            .iter_mut()
            .find(|(other_x, _)| (x - other_x).abs() < LABEL_WIDTH)
        {
            Some((_, label)) if label.ends_with('+') => {}
            Some((_, label)) => label.push('+'),
            None => labels.push((x, format!("{number}"))),
        }
    }
    labels
}

fn to_x(report: &Report, time_s: f64) -> f64 {
    round_coordinate(LEFT + (RIGHT - LEFT) * (time_s / report.duration_s.max(1.0)).clamp(0.0, 1.0))
}

/// Returns the lowest of 1, 2 or 5 times a power of ten that is at least `minimum`.
fn choose_tick_step(minimum: f64) -> f64 {
    let power = 10f64.powf(minimum.log10().floor());
    let mut steps = [1.0, 2.0, 5.0].into_iter().map(|factor| factor * power);
    steps.find(|step| *step >= minimum).unwrap_or(10.0 * power)
}

fn round_coordinate(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}
