//! Decides on the requests that an unused section can belong to: a start, a change or a reconnection.

use super::{
    clock::JITTER_US,
    evidence::{BATCH_US, Evidence, MAX_SECTION_DELAY_US, Section},
    fit::Fit,
    outcomes::{Decision, UNSEEN_ENCODER},
    state::Sender,
    timeline::Relation,
};

/// An encoder that reconnects repeats up to this many segments.
const REPEATED_SEGMENTS: i64 = 2;
/// A section that seems older than this was stored before the gateway knew the time.
const MAX_DOWNTIME_US: i64 = 365 * 86_400_000_000;

impl Evidence<'_> {
    /// The section is certain, so a request that does not clearly continue a sender starts its own.
    pub fn decide_with_own_section(
        &self,
        (id, section): Section,
        repeated: Option<&Fit>,
        fits: &[&Fit],
    ) -> Decision {
        let join = |fit: &Fit| Decision::ChangeSection {
            sender: fit.id,
            section: id,
        };
        // The fragments that follow the first show which other tracks are in step with it.
        let claim = self.wait_after_arrival(BATCH_US, Decision::Join(id));
        let is_busy = |fit: &Fit| {
            (self.others.iter()).any(|other| other.sender == Some(fit.id) && !other.is_closed)
        };
        let fits = (fits.iter().copied()).filter(|fit| fit.sender.run.is_some());
        let previous = (self.fits.iter())
            .find(|fit| Some(fit.id) == self.request.sender && fit.relation == Relation::Continues);
        let fit = previous.or(fits.min_by_key(|fit| fit.delay_us.abs()));
        let Some(fit) = fit
            .filter(|fit| fit.relation == Relation::Continues)
            .or(repeated)
            .or(fit)
        else {
            return claim;
        };
        let has_section = fit.sender.has_section_of(section);
        let has_rival = previous.is_none() && (self.fits.len() > 1 || self.sections.len() > 1);
        match fit.relation {
            // The sender's previous request is still open, or belongs to a second encoder.
            Relation::Continues | Relation::Skips if is_busy(fit) => {
                self.wait_for_rivals(Decision::Join(id))
            }
            Relation::Continues | Relation::Fills if has_rival && !fit.is_punctual() => claim,
            Relation::Continues if fit.sender.can_change_to(section) => join(fit),
            Relation::Fills if has_section && fit.delay_us <= self.state.get_expiry_us() => {
                match fit.position.start_us < fit.sender.timeline.first.start_us {
                    true => claim,
                    false => join(fit),
                }
            }
            Relation::Repeats if has_section => {
                self.decide_reconnection(fit, section, join(fit), Decision::Join(id))
            }
            _ => claim,
        }
    }

    /// Whether the unused `section` can be that of the request, and gives it another meaning than `fit`.
    pub fn is_rival(&self, fit: &Fit, section: &Sender) -> bool {
        let (sender, is_equal) = (fit.sender, fit.sender.has_section_of(section));
        match fit.relation {
            _ if sender.run.is_none() => !is_equal,
            Relation::Skips if is_equal => {
                !fit.is_punctual() && sender.timeline.last.sequence_number == 0
            }
            _ if is_equal => false,
            Relation::Fills => self.may_start_with(section),
            _ if section.is_stopped
                || section.opened_us < sender.opened_us
                || !sender.can_change_to(section) =>
            {
                !fit.is_punctual() && self.may_start_with(section)
            }
            _ => true,
        }
    }

    /// The request follows the media of `fit`, and `sections` that no other request claims in time.
    pub fn decide_between_sender_and_sections(&self, fit: &Fit, sections: &[Section]) -> Decision {
        let (state, sender, (id, section)) = (self.state, fit.sender, sections[sections.len() - 1]);
        let is_unique = (sections.iter()).all(|(_, other)| other.has_section_of(section));
        let may_start = self.may_start_with(section);
        let claim = Decision::Claim {
            section: id,
            replaced: fit.id,
        };
        // The section can be the late one of another sender, or a late copy of that.
        let has_other_owner = state.list_senders(&sender.track).any(|(other_id, other)| {
            other_id != fit.id
                && other.clock.is_some()
                && section.opened_us - other.opened_us <= MAX_SECTION_DELAY_US
                && match sender.section {
                    Some(_) => other.section.is_none() || other.has_section_of(section),
                    None => other.section.is_none() && other.idle_us <= state.get_expiry_us(),
                }
        });
        let refuse_all =
            || Decision::Refuse(sections.iter().map(|(id, _)| *id).chain([fit.id]).collect());
        let waiting = self
            .others
            .iter()
            .filter(|other| other.is_waiting && !other.is_repetition);
        let has_contest = waiting.clone().any(|first| {
            waiting
                .clone()
                .any(|second| first.get_position().contests(&second.get_position()))
        });
        let has_other_encoder = has_contest
            || fit.is_punctual()
                && self.others.iter().any(|other| {
                    other.is_waiting
                        && other.candidates.contains(&id)
                        && other
                            .get_arrival()
                            .measure_delay_us(self.request.get_arrival())
                            < -JITTER_US
                });
        // The segment can be the last before a restart, unless the run's other tracks go on.
        let may_be_last = sender.run.is_some_and(|run| {
            (state.is_run_replaced(run, section)
                || (fit.is_late()
                    && !state.has_run_continued(run, &sender.track, section.opened_us)))
                && !(sender.refused_since_us).is_some_and(|time_us| {
                    time_us >= section.opened_us && self.request.arrived_us - time_us > JITTER_US
                })
        });
        let is_identified = state.has_manifest_after(sender, self.request.arrived_us);
        let decision = match fit.relation {
            _ if self.is_contested() || self.has_rival_claimant((id, section)) => {
                self.refuse(&[fit], sections)
            }
            _ if is_identified && (fit.is_punctual() || !may_start) => {
                return self.wait_for_rivals(Decision::JoinByManifest(fit.id));
            }
            _ if sender.is_pending() => self.refuse(&[fit], sections),
            _ if !is_unique || has_other_owner || section.request.is_some() => refuse_all(),
            _ if sender.section.is_none() && fit.is_late() && fit.relation == Relation::Fills => {
                refuse_all()
            }
            _ if sender.section.is_none() => claim,
            Relation::Fills => self.refuse(&[fit], sections),
            _ if has_other_encoder => refuse_all(),
            _ if !fit.is_punctual()
                && self.request.estimate_age_us() > 0
                && self.starts_with(section) =>
            {
                self.refuse(&[fit], sections)
            }
            Relation::Skips
                if !fit.is_punctual()
                    || (fit.position.has_epoch_time() && sender.refused_since_us.is_none()) =>
            {
                claim
            }
            _ if may_be_last || !sender.can_change_to(section) => self.refuse(&[fit], sections),
            _ => Decision::ChangeSection {
                sender: fit.id,
                section: id,
            },
        };
        self.wait_for_owner(section, decision)
    }

    /// The request has samples that `fit` has had.
    pub fn decide_repetition(&self, fit: &Fit, sections: &[Section]) -> Decision {
        let join = Decision::Join(fit.id);
        match sections.last() {
            _ if self.is_recent(fit) => join,
            Some((_, section))
                if self.request.estimate_age_us() > 0 && !self.starts_with(section) =>
            {
                join
            }
            Some(&(id, section)) if fit.sender.has_decoder_of(section) => {
                let join = Decision::ChangeSection {
                    sender: fit.id,
                    section: id,
                };
                self.decide_reconnection(fit, section, join, self.claim_section(sections))
            }
            // The section of a restart on the same content may still be in flight.
            _ => self.wait_after_arrival(JITTER_US, join),
        }
    }

    /// Gives the request to one of `sections`, unless they differ or it may not be the request's.
    pub fn claim_section(&self, sections: &[Section]) -> Decision {
        let (state, request) = (self.state, self.request);
        let measure_delay_us = |section| request.measure_start_delay_us(section, state);
        let &(id, section) = (sections.iter().rev())
            .min_by_key(|(_, section)| {
                (
                    measure_delay_us(section).abs(),
                    !state.has_simultaneous_track(section),
                )
            })
            .expect("the caller has a section");
        let is_unique = (sections.iter()).all(|(_, other)| other.has_section_of(section));
        // Nothing would show which of two encoders in step has sent which track.
        let may_be_mixed = sections.len() > 1 && !request.get_position().has_epoch_time();
        let is_exact = (request.arrived_at_us
            - request.get_duration_us()
            - request.estimate_age_us()
            - section.opened_at_us)
            .abs()
            <= JITTER_US;
        // The section's own request may still bring media.
        if !is_unique
            || section.request.is_some()
            || (may_be_mixed && (self.is_in_step() || (!is_exact && self.is_contested())))
        {
            self.wait_for_rivals(self.refuse(&[], sections))
        } else if may_be_mixed && state.now_us < request.arrived_us + state.get_wait_us() {
            Decision::Wait
        } else if (sections.len() == 1 && self.has_rival_claimant((id, section)))
            || ((measure_delay_us(section) < -JITTER_US || request.estimate_age_us() > 0)
                && self.has_unseen_rival(None))
        {
            self.wait_for_rivals(UNSEEN_ENCODER)
        } else if measure_delay_us(section) < -JITTER_US {
            // The request's encoder was running before the section came, which can be that of the next one.
            self.wait_for_owner(section, Decision::Join(id))
        } else if measure_delay_us(section) <= JITTER_US {
            self.wait_after_arrival(BATCH_US, Decision::Join(id))
        } else if self.may_follow_missed_section(section) {
            // The request of the section's own encoder may still show that this one is late.
            self.wait_for_rivals(Decision::Join(id))
        } else {
            self.wait_after_arrival(JITTER_US, Decision::Join(id))
        }
    }

    /// Whether a reconnecting encoder repeats this fragment, and a restarted one does not start with it.
    fn is_recent(&self, fit: &Fit) -> bool {
        fit.position.start_us > fit.sender.timeline.first.start_us
            && -fit.get_skip_us() <= REPEATED_SEGMENTS * self.state.get_wait_us()
    }

    /// The request repeats the start of `fit`, or old media of it, after `section`. Returns `join` for
    /// a reconnection, and `claim` for a restart on the same content.
    fn decide_reconnection(
        &self,
        fit: &Fit,
        section: &Sender,
        join: Decision,
        claim: Decision,
    ) -> Decision {
        let (state, sender, wait_us) = (self.state, fit.sender, self.state.get_wait_us());
        let has_continued = (sender.run)
            .is_some_and(|run| state.has_run_continued(run, "", section.opened_us + JITTER_US));
        let has_one_segment =
            sender.timeline.last.end_us - sender.timeline.first.start_us <= wait_us;
        // A restart on the same content would not have the same epoch timestamps, nor a second request.
        let is_other_start = self.others.iter().any(|other| {
            other.arrived_us >= section.opened_us && other.get_position().contests(&fit.position)
        });
        if self.is_recent(fit) || fit.position.has_epoch_time() || is_other_start {
            match self.own_section {
                Some(_) => join,
                None => Decision::Join(fit.id),
            }
        } else if (state.has_manifest_after(sender, i64::MIN)
            && state.has_new_manifest_after(sender.opened_us))
            || state.find_sibling_run(section, self.request).is_some()
        {
            match sender.has_section_of(section) && section.opened_us <= self.request.arrived_us {
                true => claim,
                false => self.wait_for_rivals(claim),
            }
        } else if !sender.has_section_of(section) {
            self.wait_for_rivals(claim)
        } else if has_continued || state.has_manifest_after(sender, section.opened_us + JITTER_US) {
            join
        } else if section.opened_us - sender.sent_us > wait_us
            || -fit.get_skip_us() > REPEATED_SEGMENTS * wait_us
        {
            self.wait_after_arrival(BATCH_US, claim)
        } else {
            self.wait_for_rivals(if has_one_segment { join } else { claim })
        }
    }

    /// Whether a request of another encoder has as good a claim to the unused section.
    fn has_rival_claimant(&self, (id, section): Section) -> bool {
        let (request, position) = (self.request, self.request.get_position());
        let delay_us = request.measure_start_delay_us(section, self.state);
        let has_successor = (self.others.iter()).any(|other| other.follows_in_real_time(request));
        let mut others = (self.others.iter()).filter(|other| {
            other.sender.is_none() && !other.is_repetition && other.candidates.contains(&id)
        });
        others.any(|other| {
            let other_us = other.measure_start_delay_us(section, self.state).abs();
            if other.get_position().contests(&position) {
                return other_us <= delay_us.abs() + JITTER_US
                    && (other.candidates.len() == 1 || other_us <= JITTER_US);
            }
            if other.get_position().sequence_number == 1
                && position.sequence_number > 1
                && other_us <= JITTER_US
            {
                return true;
            }
            // Epoch timestamps show which of two first requests is late.
            if position.has_epoch_time()
                && other.get_position().sequence_number == 1
                && other.get_position().start_us > position.start_us
            {
                return other_us <= JITTER_US
                    && other.get_arrival().measure_delay_us(request.get_arrival())
                        < -self.state.get_wait_us();
            }
            // A later request can be one of the same encoder, which has overtaken this one.
            let may_be_own =
                other.get_position().start_us > position.start_us && delay_us > 0 && !has_successor;
            other_us <= JITTER_US && delay_us.abs() > JITTER_US && !may_be_own
        })
    }

    /// Whether the request is late for a `section` that the gateway has stored before it was down, and
    /// its encoder can have begun in that downtime.
    pub fn may_follow_missed_section(&self, section: &Sender) -> bool {
        let request = self.request;
        let began_us = request.arrived_us - request.get_duration_us() - request.estimate_age_us();
        let delay_us = request.measure_start_delay_us(section, self.state);
        !section.is_observed
            && (JITTER_US + 1..MAX_DOWNTIME_US).contains(&delay_us)
            && began_us - request.backlog_us <= self.state.started_us + JITTER_US
    }
}
