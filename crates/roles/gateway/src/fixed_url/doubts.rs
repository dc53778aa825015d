//! Refuses a request that has one candidate left, if the others were excluded only by a timeout or by an
//! earlier guess.

use super::{
    clock::JITTER_US,
    evidence::{Evidence, MAX_SECTION_DELAY_US, Section},
    fit::Fit,
    outcomes::{Decision, UNSEEN_ENCODER},
    state::{Id, Sender},
    timeline::{Numbering, Relation},
};

/// From this `drift_count` on, arrival times do not tell a sender from another.
pub(super) const MAX_DRIFT_COUNT: u32 = 2;

impl Evidence<'_> {
    /// Returns `decision`, or a refusal if it accepts a request that can be another encoder's.
    pub fn check_decision(&self, decision: Decision, sections: &[Section]) -> Decision {
        let senders = &self.state.senders;
        let find_fit = |id: Id| self.fits.iter().find(|fit| fit.id == id);
        let refusal = match decision {
            Decision::Join(id) if self.own_section.is_some_and(|(own, _)| own == id) => {
                (self.is_late_start(&senders[&id])).then(|| Decision::Refuse(Vec::new()))
            }
            _ if self.own_section.is_some() || self.find_repeated().is_some() => None,
            Decision::Join(id) if senders[&id].run.is_none() => {
                (self.has_other_section(&senders[&id])).then(|| match senders[&id].is_unused() {
                    true => UNSEEN_ENCODER,
                    false => Decision::Refuse(vec![id]),
                })
            }
            Decision::Claim { section, replaced } => find_fit(replaced)
                .filter(|_| self.has_other_section(&senders[&section]))
                .map(|fit| self.refuse(&[fit], &[])),
            Decision::Join(id) | Decision::JoinByManifest(id) => {
                find_fit(id).and_then(|fit| self.find_refusal(fit, sections))
            }
            Decision::Restart(ref ids) => (ids.iter().all(|id| self.has_begun_after(&senders[id])))
                .then(|| Decision::Refuse(ids.clone())),
            Decision::ChangeSection { sender, section } => (self.has_other_owner(sender, section))
                .then(|| Decision::Refuse(vec![section, sender])),
            _ => None,
        };
        refusal.map_or(decision, |refusal| self.wait_for_rivals(refusal))
    }

    /// Returns the senders whose `drift_count` a refusal of the request raises, each with the increment.
    pub fn list_drifting_senders(&self) -> Vec<(Id, u32)> {
        let fits = self.fits.iter().filter(|fit| fit.is_possible());
        // A slight change of pace must not separate two senders that were in step.
        let has_schedule = fits.clone().any(|fit| fit.is_on_schedule);
        let close = (fits.clone())
            .filter(|fit| fit.is_punctual() || (!has_schedule && fit.is_slightly_early()));
        match close.clone().count() {
            0 => fits.map(|fit| (fit.id, 1)).collect(),
            1 => Vec::new(),
            _ => close.map(|fit| (fit.id, MAX_DRIFT_COUNT)).collect(),
        }
    }

    /// Whether the request has exactly the media that precedes the first of a sender with its `section`. A
    /// restarted encoder would send more.
    fn is_late_start(&self, section: &Sender) -> bool {
        self.fits.iter().any(|fit| {
            fit.relation == Relation::Fills
                && fit.sender.has_section_of(section)
                && (fit.sender.timeline).starts_at(self.request.received_end_us)
        })
    }

    /// Whether the request's encoder has begun long after the section of `sender`, or is that late.
    fn has_begun_after(&self, sender: &Sender) -> bool {
        self.request.estimate_age_us() > 0
            && self.request.measure_start_delay_us(sender, self.state) > self.state.get_wait_us()
    }

    /// Whether the request, which would be the first with the section of `sender`, can need another.
    fn has_other_section(&self, sender: &Sender) -> bool {
        let (state, request) = (self.state, self.request);
        let fits_start = request.measure_start_delay_us(sender, state) >= -JITTER_US
            && !self.has_begun_after(sender);
        let is_rival = |(id, other): (Id, &Sender)| {
            // Its arrival time is unknown if it precedes a restart of the gateway.
            let is_unclaimed = other.run.is_none()
                && (0..=MAX_SECTION_DELAY_US).contains(&(sender.opened_us - other.opened_us))
                && !(fits_start && other.is_observed);
            let is_continued = other.run.is_some()
                && request.estimate_age_us() > 0
                && self.fits.iter().any(|fit| {
                    (fit.id, fit.relation) == (id, Relation::Continues)
                        && fit.numbering == Numbering::Consistent
                        && fit.is_late()
                });
            // The request that has got a section with a fitting start can have lost its own. The start
            // of an encoder that is faster than real time, or that counts from a later time, shows nothing.
            let sent_us = other.timeline.last.end_us - other.timeline.first.start_us;
            let distance_us = other.timeline.first.start_us - request.get_position().start_us;
            let max_delay_us = if other.run.is_some() {
                JITTER_US / 3
            } else {
                JITTER_US
            };
            let is_started = request.measure_start_delay_us(other, state).abs() <= max_delay_us
                && (other.timeline.is_empty() || distance_us <= MAX_SECTION_DELAY_US)
                && sent_us <= request.arrived_at_us - other.opened_at_us + state.target_duration_us;
            other.section.is_some()
                && !other.has_section_of(sender)
                && (is_unclaimed || is_continued || is_started)
        };
        // The listening clock hides how long after the request a section has arrived in a pause.
        let follows_pause = sender.opened_us <= request.arrived_us + JITTER_US
            && sender.opened_at_us > request.arrived_at_us + state.get_wait_us();
        let is_stale = self.may_follow_missed_section(sender)
            && (self.others.iter())
                .all(|other| other.measure_start_delay_us(sender, state).abs() > JITTER_US);
        is_stale || follows_pause || state.list_senders(&sender.track).any(is_rival)
    }

    /// Returns the refusal of a request for the sender of `fit`, which has a run, if another explains it too.
    fn find_refusal(&self, fit: &Fit, sections: &[Section]) -> Option<Decision> {
        let is_alone = self.has_replaced_others(fit);
        let mut rivals = self.fits.iter().filter(|other| {
            !is_alone
                && other.id != fit.id
                && other.is_lacking()
                && other.numbering == Numbering::Consistent
        });
        if let Some(other) = rivals.clone().find(|other| self.is_unresolved(fit, other)) {
            return Some(Decision::Refuse(vec![fit.id, other.id]));
        }
        let is_start = !fit.is_punctual()
            && sections.iter().any(|(_, section)| {
                let delay_us = self.request.measure_start_delay_us(section, self.state);
                delay_us >= -JITTER_US && (delay_us <= JITTER_US || !fit.is_late())
            });
        (is_start || rivals.any(|other| self.may_be_late_request(fit, other)))
            .then(|| self.refuse(&[fit], sections))
    }

    /// Whether no other sender of the track has certainly run since that of `fit` began, as after a restart.
    /// Its refusals must then end, whatever its pace.
    pub fn has_replaced_others(&self, fit: &Fit) -> bool {
        let since_us = fit.sender.opened_us + JITTER_US;
        self.state
            .list_senders(&fit.sender.track)
            .all(|(id, other)| {
                id == fit.id
                    || (id < fit.id
                        && other.seen_us <= since_us
                        && !self.state.has_manifest_after(other, since_us))
            })
    }

    /// Whether the request can be a late one of `other`, even if that has expired.
    fn may_be_late_request(&self, fit: &Fit, other: &Fit) -> bool {
        let is_in_backlog = self.request.backlog_us > JITTER_US
            && fit.relation != Relation::Continues
            && fit.delay_us >= -JITTER_US
            && other.is_late();
        self.request.arrived_us - other.sender.sent_us <= MAX_SECTION_DELAY_US
            && (is_in_backlog || (fit.is_early && !other.is_early && other.sender.is_refused()))
    }

    /// Whether only the times of arrival prefer `fit` to `other`, and refusals have made those unreliable.
    fn is_unresolved(&self, fit: &Fit, other: &Fit) -> bool {
        let (state, wait_us) = (self.state, self.state.get_wait_us());
        let since_us = self.request.arrived_us - wait_us;
        let is_rival = other.sender.section.is_some()
            && !other.sender.has_section_of(fit.sender)
            && !other.sender.is_stopped
            && other.sender.sent_us >= since_us - state.get_expiry_us();
        let is_identified = state.has_manifest_after(fit.sender, since_us)
            && !state.has_manifest_after(other.sender, since_us - wait_us)
            && !state.has_new_manifest_after(since_us);
        // A stall can make the burst of a new encoder look steady, and so its next request too early.
        let may_be_burst = other.id > fit.id
            && other.is_early
            && (other.sender.is_refused()
                || (fit.is_late() && self.follows_waiting_request(other)));
        let max_drift_count = if may_be_burst { 1 } else { MAX_DRIFT_COUNT };
        let is_continued = fit.relation == Relation::Continues
            && other.relation != Relation::Continues
            && !fit.sender.is_refused();
        let is_certain = (fit.is_on_schedule && fit.sender.drift_count < max_drift_count)
            || (is_continued && !(may_be_burst && fit.is_late()));
        let has_drifted = other.is_slightly_early() || other.sender.drift_count >= MAX_DRIFT_COUNT;
        is_rival && !is_identified && !is_certain && (may_be_burst || has_drifted)
    }

    /// Whether the request continues one that waits, and that the sender of `fit` can have sent.
    fn follows_waiting_request(&self, fit: &Fit) -> bool {
        self.others.iter().any(|earlier| {
            earlier.is_waiting
                && earlier.candidates.contains(&fit.id)
                && (earlier.received_end_us - fit.position.start_us).abs() <= JITTER_US
        })
    }

    /// Whether `section` can be the late one of another encoder, instead of a change by the sender `id`.
    fn has_other_owner(&self, id: Id, section: Id) -> bool {
        let (state, wait_us) = (self.state, self.state.get_wait_us());
        let (sender, new) = (&state.senders[&id], &state.senders[&section]);
        let is_starting = |(_, other): (Id, &Sender)| match other.is_unused() {
            true => !other.has_section_of(new) && other.opened_us >= new.opened_us - JITTER_US,
            false => other.run.is_none() && other.sent_us >= new.opened_us - wait_us,
        };
        new.opened_us - sender.opened_us <= wait_us
            || state.list_senders(&sender.track).any(is_starting)
    }
}
