//! Decides which sender has sent a request.
//!
//! The candidates are the senders for which delays and losses explain the request, the unused sections,
//! and an encoder that the gateway has not seen. A single candidate gets the request. Otherwise it waits
//! for one target duration, in which every running encoder shows itself, and is refused if several remain.

use super::{
    clock::JITTER_US,
    evidence::{BATCH_US, Evidence, MAX_SECTION_DELAY_US, Section},
    fit::Fit,
    outcomes::{Decision, UNSEEN_ENCODER},
    state::Id,
    timeline::{Numbering, Relation},
};

impl<'a> Evidence<'a> {
    /// Also returns the candidates.
    pub fn decide_sender(&self) -> (Decision, Vec<Id>) {
        let fits = self.list_candidates();
        let sections = self.list_live_sections(!fits.is_empty());
        let ids = (fits.iter().map(|fit| fit.id)).chain(sections.iter().map(|(id, _)| *id));
        let ids = Vec::from_iter(ids);
        let decision = match (self.own_section, self.find_repeated(), &fits[..]) {
            // The decision on the previous segment changes which senders this one fits.
            _ if self
                .others
                .iter()
                .any(|other| self.follows(other, &fits, &ids)) =>
            {
                Decision::Wait
            }
            (Some(section), repeated, _) => self.decide_with_own_section(section, repeated, &fits),
            (_, Some(repeated), []) => self.decide_repetition(repeated, &sections),
            (_, Some(repeated), _)
                if !fits.iter().any(|fit| self.has_same_input(fit, repeated)) =>
            {
                self.wait_for_rivals(match fits[..] {
                    // A late copy can be on time for a sender that has stopped.
                    [fit]
                        if fit.is_punctual()
                            && fit.relation != Relation::Continues
                            && !fit.sender.is_refused() =>
                    {
                        Decision::Refuse(vec![fit.id])
                    }
                    [fit] if fit.is_punctual() => self.decide_for_sender(fit, &sections),
                    _ => Decision::Refuse(Vec::new()),
                })
            }
            (.., []) if sections.is_empty() => self.decide_without_candidate(),
            (.., []) => self.claim_section(&sections),
            _ => match self.select_interchangeable(&fits) {
                Some(fit) => self.decide_for_sender(fit, &sections),
                None => self.decide_between_senders(&fits, &sections),
            },
        };
        let decision = self.check_decision(decision, &sections);
        match self.is_resuming {
            true => (self.wait_after_arrival(JITTER_US, decision), ids),
            false => (decision, ids),
        }
    }

    /// Whether the request is early, and has arrived before the burst of `fit` that would explain that.
    fn is_overtaken(&self, fit: &Fit) -> bool {
        fit.delay_us < -JITTER_US
            && (fit.sender.clock.as_ref())
                .is_some_and(|clock| clock.is_overtaken(self.request.arrived_at_us))
    }

    /// `fit` is the only sender with media that can have sent the request.
    pub fn decide_for_sender(&self, fit: &Fit, sections: &[Section]) -> Decision {
        let rivals = sections.iter().copied();
        let rivals = Vec::from_iter(rivals.filter(|(_, section)| self.is_rival(fit, section)));
        if !rivals.is_empty() {
            let is_starting =
                |(_, section): &Section| !self.is_rival(fit, section) && self.starts_with(section);
            if !fit.is_punctual() && sections.iter().any(is_starting) {
                return self.wait_for_rivals(self.refuse(&[fit], sections));
            }
            return self.decide_between_sender_and_sections(fit, &rivals);
        }
        // The sender must stay a candidate for the encoder whose requests were refused.
        let is_first = self.request.estimate_age_us() == 0;
        if fit.sender.is_pending()
            && is_first
            && sections
                .iter()
                .any(|(_, section)| self.starts_with(section))
        {
            return self.claim_section(sections);
        }
        let others = (self.fits.iter()).filter(|other| {
            other.id != fit.id && other.is_lacking() && other.is_expired && !other.is_early
        });
        let others = Vec::from_iter(others.filter(|other| {
            other.numbering == Numbering::Consistent
                && other.get_skip_us() <= self.state.get_expiry_us()
        }));
        let has_unseen_rival = self.has_unseen_rival(Some(fit.id));
        let is_taken = (fit.sender.refusals.iter()).any(|other| other.contests(&fit.position));
        let is_overtaken = self.is_overtaken(fit);
        if is_overtaken && fit.sender.run.is_some() {
            return self.wait_for_rivals(UNSEEN_ENCODER);
        }
        // A burst that has passed a running encoder stays in doubt until it ends.
        let is_passing = fit.delay_us < -JITTER_US
            && fit.sender.refused_since_us.is_some()
            && (self.fits.iter()).any(|other| {
                other.id != fit.id && other.is_possible() && other.sender.run.is_some()
            });
        let has_pending_rival = (self.fits.iter()).any(|other| {
            other.id != fit.id
                && other.sender.is_pending()
                && other.is_lacking()
                && !other.is_expired
        });
        // The first request of a section that has expired can be as late as that of the sender.
        let has_expired_rival = fit.sender.is_pending()
            && (self.sections.iter()).any(|(_, section)| {
                !section.has_section_of(fit.sender)
                    && self.request.arrived_us - section.opened_us <= MAX_SECTION_DELAY_US
                    && self.may_start_with(section)
            });
        let is_doubtful = is_passing
            || has_expired_rival
            || has_pending_rival
            || (fit.is_early && !(others.is_empty() && sections.is_empty()))
            || (fit.relation == Relation::Fills && !others.is_empty());
        if (fit.sender.is_pending() && fit.sender.is_disputed)
            || !fit.is_punctual() && (has_unseen_rival || is_taken || is_overtaken || is_doubtful)
        {
            return self.wait_for_rivals(self.refuse(&[fit], sections));
        }
        // A second encoder with the same section can be in step, and have lost its first request.
        let may_be_second = !fit.position.has_epoch_time()
            && sections
                .iter()
                .any(|(_, section)| self.may_start_with(section));
        let is_shared = self.list_contestants().any(|other| {
            other.candidates.contains(&fit.id)
                && other
                    .get_arrival()
                    .measure_delay_us(self.request.get_arrival())
                    <= JITTER_US
                && (other.is_waiting || self.is_in_step())
        });
        if is_shared && may_be_second {
            return self.wait_for_rivals(self.refuse(&[fit], sections));
        }
        let is_interchangeable = self.list_candidates().len() > 1;
        if (is_shared && !is_interchangeable)
            || (self.list_contestants()).any(|other| other.candidates == [fit.id])
        {
            // Two encoders have sent this segment, and either can be the known one.
            return self.wait_for_rivals(match others.is_empty() {
                true => UNSEEN_ENCODER,
                false => Decision::Refuse(others.iter().chain([&fit]).map(|fit| fit.id).collect()),
            });
        }
        if fit.sender.section.is_none() {
            return self.wait_for_rivals(Decision::Refuse(vec![fit.id]));
        }
        let join = Decision::Join(fit.id);
        if self.may_be_unseen(fit, sections) {
            self.decide_late_request(fit, sections)
        } else if !others.is_empty() || may_be_second {
            // The requests of a sender that has expired can still be on their way.
            self.wait_after_arrival(JITTER_US, join)
        } else if fit.relation == Relation::Continues && !fit.is_late() && self.is_alone(fit) {
            join
        } else {
            self.wait_after_arrival(BATCH_US, join)
        }
    }

    /// Returns the only candidate, or the oldest of several that no viewer could tell apart. The second
    /// copy of the segment then conflicts with that one.
    fn select_interchangeable<'b>(&self, fits: &[&'b Fit<'a>]) -> Option<&'b Fit<'a>> {
        let newest = fits.last()?.sender;
        let is_interchangeable = |fit: &&Fit| {
            let (own, other) = (&fit.sender.timeline, &newest.timeline);
            let start_us = own.first.start_us.max(other.first.start_us);
            fit.sender.has_section_of(newest)
                && self.fragment.independent
                && (fit.position.has_epoch_time() || own.shares_samples_after(other, start_us))
        };
        let previous = fits.iter().find(|fit| Some(fit.id) == self.request.sender);
        let oldest = (fits
            .iter()
            .filter(|fit| fit.sender.sent_us >= newest.opened_us))
        .min_by_key(|fit| {
            let mut requests = fit.sender.timeline.requests.iter();
            let has_same_duration = requests.any(|other| {
                (other.get_duration_us() - fit.position.get_duration_us()).abs() <= JITTER_US / 10
            });
            let run = fit.sender.run.unwrap_or(Id::MAX);
            (fit.relation != Relation::Continues, !has_same_duration, run)
        });
        let is_unique = fits[..fits.len() - 1].iter().all(is_interchangeable);
        previous.or(oldest.filter(|_| is_unique)).copied()
    }

    fn decide_between_senders(&self, fits: &[&Fit], sections: &[Section]) -> Decision {
        let (state, arrived_us) = (self.state, self.request.arrived_us);
        let restarted_us = fits
            .iter()
            .map(|fit| fit.sender.opened_us)
            .max()
            .unwrap_or(0);
        // The last segment of an encoder is followed by no manifest, but preceded by one.
        let has_stopped = |fit: &Fit| {
            let mut since_us = arrived_us - state.target_duration_us;
            if !(-JITTER_US..=state.get_wait_us()).contains(&fit.delay_us) {
                since_us = since_us.max(restarted_us - 1);
            }
            match state.has_manifest_after(fit.sender, i64::MIN) {
                true => !state.has_manifest_after(fit.sender, since_us),
                // A run that ends in its first segment has had no MPD.
                false => !state.may_have_manifest_after(fit.sender, since_us),
            }
        };
        let running = Vec::from_iter(fits.iter().filter(|fit| !has_stopped(fit)));
        // With equal sections, the encoder that is left can continue as a new run.
        let is_left = fits.iter().all(|fit| {
            fit.sender.has_section_of(fits[0].sender)
                && (fit.sender.refused_since_us)
                    .is_some_and(|time_us| arrived_us - time_us > state.get_expiry_us())
        });
        self.wait_for_rivals(match running[..] {
            _ if self.is_contested() => self.refuse(fits, sections),
            [fit]
                if !fit.is_late()
                    && (!fit.is_early || self.has_replaced_others(fit))
                    && !self.is_overtaken(fit)
                    && state
                        .has_manifest_after(fit.sender, arrived_us - state.target_duration_us) =>
            {
                Decision::JoinByManifest(fit.id)
            }
            _ if is_left && sections.is_empty() && !self.has_interleaved_request() => {
                Decision::Restart(fits.iter().map(|fit| fit.id).collect())
            }
            _ => self.refuse(fits, sections),
        })
    }
}
