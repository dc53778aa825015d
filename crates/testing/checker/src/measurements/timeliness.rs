//! The share of timely parts in the worst window, for D3 and its gate.

use std::collections::BTreeMap;

const WINDOW_SECONDS: u64 = 10;

/// Takes the due and timely parts of each second, and returns the lowest percentage of timely
/// parts in any 10 s, with the first second of that window.
pub fn find_worst_window(seconds: &BTreeMap<u64, (u64, u64)>) -> Option<(f64, u64)> {
    let mut busy_seconds = seconds
        .iter()
        .filter(|(_, counts)| counts.0 > 0)
        .map(|(second, _)| *second);
    let first = busy_seconds.next()?;
    let last_start = busy_seconds
        .next_back()
        .unwrap_or(first)
        .saturating_sub(WINDOW_SECONDS - 1);
    let windows = (first..=last_start.max(first)).filter_map(|start| {
        let counts = seconds
            .range(start..start + WINDOW_SECONDS)
            .map(|(_, counts)| counts);
        let (due, timely) = counts.fold((0, 0), |sum, counts| (sum.0 + counts.0, sum.1 + counts.1));
        (due > 0).then(|| (100.0 * timely as f64 / due as f64, start))
    });
    windows.min_by(|left, right| left.0.total_cmp(&right.0))
}
