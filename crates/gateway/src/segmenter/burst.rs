//! Recognizes the requests of a restarted encoder that sends faster than real time. They can reach
//! the previous run's timestamps while the first one still waits for that run to fall silent.

use livetier_cmaf::Fragment;

use super::{
    Context,
    attribution::{Candidate, Owner, TrackInput},
    run::MIN_BURST_LEAD_US,
};

impl TrackInput {
    /// Gives the announced run each candidate that follows a burst of that run's waiting requests.
    pub fn attribute_burst(&self, candidates: &mut [Candidate], context: &Context) {
        let Some(current) = self
            .current
            .as_ref()
            .filter(|_| self.announcement.is_pending)
        else {
            return;
        };
        let claimants = candidates
            .iter()
            .filter(|other| other.owner == Owner::NewRun);
        let Some(first) = claimants.min_by_key(|other| other.fragment.start_us) else {
            return;
        };
        let (first_start_us, first_arrival) = (first.fragment.start_us, first.arrival);
        // After a pause of the gateway, the backlog of the current run arrives as a burst too.
        let pause_us = first_arrival.measure_since(current.arrival)
            - (first_arrival.running_us - current.arrival.running_us);
        if pause_us > MIN_BURST_LEAD_US {
            return;
        }
        let init = &self.announcement.init;
        let mut successors = Vec::from_iter(candidates.iter_mut().filter_map(|candidate| {
            let request = &self.requests[&candidate.request_id];
            let fragment = Fragment::parse(candidate.fragment.bytes.clone(), init).ok()?;
            (request.run_id.is_none()
                && request.announcement.is_none()
                && candidate.arrival >= first_arrival
                && fragment.start_us > first_start_us)
                .then_some((fragment, candidate))
        }));
        successors.sort_by_key(|(fragment, _)| fragment.start_us);
        let (mut previous_start_us, mut is_burst) = (first_start_us, false);
        for (fragment, candidate) in successors {
            // A request can overtake its predecessor, so one may be missing.
            if fragment.start_us - previous_start_us > 2 * context.get_hold_us() {
                return;
            }
            previous_start_us = fragment.start_us;
            let lead_us =
                fragment.start_us - first_start_us - candidate.arrival.measure_since(first_arrival);
            if !is_burst {
                is_burst = lead_us > MIN_BURST_LEAD_US && !current.is_before(&candidate.fragment);
            } else if current.find_receipt(candidate.hash).is_none() {
                (candidate.owner, candidate.is_contested) = (Owner::NewRun, false);
                (candidate.init, candidate.fragment) = (init.clone(), fragment);
            }
        }
    }
}
