//! Recognizes the requests of a restarted encoder that sends faster than real time. They can reach
//! the previous run's timestamps while the first one still waits for that run to fall silent.

use livetier_cmaf::Fragment;

use super::{
    Context,
    attribution::{Candidate, Owner, TrackInput},
    ordering::MAX_DROPPED_FRAMES_US,
    run::MIN_BURST_LEAD_US,
};
use crate::clock::Time;

impl TrackInput {
    /// Decides on a candidate that continues both the current run and a burst of the announced run's
    /// waiting requests. It is the announced run's if the burst goes on after it. Otherwise the burst
    /// is from a second encoder, and the current one is still running.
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
        let is_running =
            current.arrival.running_us - first_arrival.running_us > context.reorder_timeout_us;
        if pause_us > MIN_BURST_LEAD_US || is_running {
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
        let continues_current = |(_, candidate): &(Fragment, &mut Candidate)| {
            candidate.owner == Owner::CurrentRun
                && current.is_before(&candidate.fragment)
                && current.measure_hole(&candidate.fragment) <= MAX_DROPPED_FRAMES_US
        };
        let Some(index) = successors.iter().position(continues_current) else {
            return;
        };
        // Two requests for the same time show that both encoders are running.
        let has_rival = successors[index + 1..].iter().any(continues_current);
        let arrivals = Vec::from_iter(
            (successors.iter()).map(|(fragment, candidate)| (fragment.start_us, candidate.arrival)),
        );
        let follows_early = |(start_us, arrival): (i64, Time),
                             (next_us, next_arrival): (i64, Time)| {
            next_us - start_us - next_arrival.measure_since(arrival) > MIN_BURST_LEAD_US
        };
        // A request can overtake its predecessor, so one may be missing.
        let is_near = |start_us: i64, next_us: i64| next_us - start_us <= 2 * context.get_hold_us();
        let (own, earlier) = (arrivals[index], &arrivals[..index]);
        if !earlier.last().is_some_and(|&previous| {
            follows_early((first_start_us, first_arrival), previous) && is_near(previous.0, own.0)
        }) {
            return;
        }
        let (fragment, candidate) = successors.swap_remove(index);
        if !has_rival
            && (arrivals[index + 1..].iter())
                .any(|&next| is_near(own.0, next.0) && follows_early(own, next))
        {
            (candidate.owner, candidate.is_contested) = (Owner::NewRun, false);
            (candidate.init, candidate.fragment) = (init.clone(), fragment);
            return;
        }
        let waited_us = context.now.running_us - own.1.running_us;
        candidate.is_suspended = !has_rival && waited_us < context.target_us / 2;
        for claimant in candidates
            .iter_mut()
            .filter(|other| other.owner == Owner::NewRun)
        {
            claimant.is_suspended = waited_us < context.target_us;
        }
    }
}
