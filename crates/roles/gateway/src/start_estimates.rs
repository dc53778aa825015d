//! Corrects the starts of runs that began while the origins were unreachable, after a restart.
//!
//! Such a start is a lower bound on the cluster clock, so it may precede a deletion that the run has
//! followed. The boot clock continues across processes and never steps, so it gives the true start.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Must be stored in the same file as the starts, so that a crash cannot apply a correction twice.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct StartEstimates {
    boot_id: String,
    /// For each estimated start, the time of the boot clock at which the estimating clock was 0.
    zero_times_us: BTreeMap<i64, i64>,
}

/// The starts of runs, with the estimates among them.
pub(crate) struct Starts<'a> {
    pub times_us: Vec<&'a mut i64>,
    pub estimates: &'a mut StartEstimates,
    /// Set if the file must be written again.
    pub is_changed: &'a mut bool,
}

impl Starts<'_> {
    /// Records the starts from `from_us` on as readings of a clock that was 0 at `zero_us` of the boot
    /// `boot_id`.
    pub fn record_estimates(self, from_us: i64, boot_id: &str, zero_us: i64) {
        if self.estimates.boot_id != boot_id {
            self.estimates.boot_id = boot_id.into();
            self.estimates.zero_times_us.clear();
        }
        let known = std::mem::take(&mut self.estimates.zero_times_us);
        let estimates = self.times_us.into_iter().filter_map(|&mut time_us| {
            let own_us = (time_us >= from_us).then_some(zero_us);
            Some((time_us, known.get(&time_us).copied().or(own_us)?))
        });
        self.estimates.zero_times_us = estimates.collect();
    }

    /// Corrects the estimates before `from_us`, which earlier processes have made, and forgets all. The
    /// synchronized clock was 0 at `zero_us`. Returns each old start and its replacement.
    pub fn correct_estimates(self, from_us: i64, boot_id: &str, zero_us: i64) -> Vec<(i64, i64)> {
        let known = std::mem::take(&mut self.estimates.zero_times_us);
        let mut corrections = Vec::new();
        for time_us in self.times_us {
            if let Some(old_zero_us) = known.get(time_us)
                && *time_us < from_us
                && self.estimates.boot_id == boot_id
            {
                let corrected_us = *time_us + (old_zero_us - zero_us).max(0);
                corrections.push((std::mem::replace(time_us, corrected_us), corrected_us));
                *self.is_changed = true;
            }
        }
        corrections
    }
}
