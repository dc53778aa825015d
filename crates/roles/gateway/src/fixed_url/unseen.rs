//! Decides on the requests that can come from an encoder whose section the gateway has missed.

use super::{
    clock::JITTER_US,
    evidence::{BATCH_US, Evidence, MAX_SECTION_DELAY_US, Section},
    fit::{Fit, Request},
    outcomes::{Decision, UNSEEN_ENCODER},
    state::State,
    timeline::{Numbering, Relation},
};

/// A request that skips more than this, and is faster than real time, has other timestamps.
const MAX_SKIP_US: i64 = 60_000_000;

impl State {
    /// No sender of the request's track has a section, so only the number in its path is known.
    pub fn decide_unreadable_request(&self, request: &Request) -> Decision {
        let mut senders = self.list_senders(request.track.as_deref().unwrap_or_default());
        let previous = senders.rfind(|(_, sender)| {
            request.segment_number.is_none()
                || sender.timeline.last.segment_number < request.segment_number
        });
        match previous {
            _ if self.now_us < request.arrived_us + self.get_wait_us() => Decision::Wait,
            Some((id, _)) => Decision::Refuse(vec![id]),
            None => UNSEEN_ENCODER,
        }
    }
}

impl Evidence<'_> {
    /// Whether an encoder that began after the sender can have reached the request's decode time, while the
    /// gateway has seen none of its media. That takes the loss of one request, or a downtime.
    pub fn may_be_unseen(&self, fit: &Fit, sections: &[Section]) -> bool {
        let timeline = &fit.sender.timeline;
        let age_us =
            (fit.position.start_us - timeline.first.start_us).max(self.request.estimate_age_us());
        let is_later = fit.is_late() && !fit.position.has_epoch_time();
        is_later
            && (age_us == 0
                || (age_us <= MAX_SECTION_DELAY_US
                    && self.state.has_new_manifest_after(fit.sender.sent_us))
                || (self.follows_downtime(fit) && age_us <= self.measure_unseen_us(fit))
                || sections
                    .iter()
                    .any(|(_, section)| self.may_start_with(section)))
    }

    /// The request is late for `fit`, or on time for an encoder whose earlier requests were missed.
    pub fn decide_late_request(&self, fit: &Fit, sections: &[Section]) -> Decision {
        let (state, request, sender) = (self.state, self.request, fit.sender);
        let is_punctual = |other: &&&Request| {
            (sender.clock.as_ref())
                .is_some_and(|clock| clock.measure_delay_us(other.get_arrival()).abs() <= JITTER_US)
                && other.arrived_us + JITTER_US >= request.arrived_us
        };
        let mut punctual = self.others.iter().filter(is_punctual).peekable();
        let has_continued = punctual.peek().is_some();
        let is_burst = punctual.any(|other| other.arrived_us <= request.arrived_us + BATCH_US);
        let has_new_manifest =
            state.has_new_manifest_after(request.arrived_us - state.get_wait_us());
        let since_us = (request.arrived_us - state.target_duration_us).max(state.started_us - 1);
        let is_identified =
            state.has_manifest_after(sender, since_us.max(sender.sent_us - BATCH_US));
        let has_successor = (self.others.iter()).any(|other| other.follows_in_real_time(request));
        let section = sections
            .iter()
            .find(|(_, section)| self.starts_with(section));
        let join = Decision::Join(fit.id);
        if (is_identified || (is_burst && section.is_none())) && !has_new_manifest {
            return self.wait_after_arrival(BATCH_US, join);
        }
        let is_unseen = match has_continued {
            true => has_successor,
            false => {
                self.follows_downtime(fit)
                    || (has_new_manifest && state.has_manifest_after(sender, i64::MIN))
            }
        };
        self.wait_for_rivals(match section {
            Some((id, _)) if is_unseen || !has_continued => Decision::Refuse(vec![*id]),
            None if is_unseen => UNSEEN_ENCODER,
            _ => join,
        })
    }

    /// No delay or loss explains the request, and no live section is unused.
    pub fn decide_without_candidate(&self) -> Decision {
        let (state, request) = (self.state, self.request);
        if let Some(fit) = self.fits.iter().find(|fit| Some(fit.id) == request.sender) {
            return Decision::Jump(fit.id);
        }
        let is_far_ahead =
            |fit: &Fit| fit.relation != Relation::Continues && -fit.delay_us > state.get_wait_us();
        let distant = self.fits.iter().filter(|fit| {
            let is_known = match fit.numbering {
                Numbering::Consistent => true,
                Numbering::Foreign => false,
                Numbering::Irregular
                    if fit.position.start_us < fit.sender.timeline.first.start_us =>
                {
                    false
                }
                Numbering::Irregular => {
                    !(fit.position.has_epoch_time()
                        && (fit.is_expired || self.follows_downtime(fit)))
                }
                Numbering::Contradictory => {
                    let timeline = &fit.sender.timeline;
                    let is_only = (self.fits.iter())
                        .all(|other| other.id == fit.id || other.is_expired || !other.is_lacking());
                    // Some encoders number segments, or count from 1 in each segment or each loop of their input.
                    // Only with epoch timestamps does a run that restarts look like that.
                    let may_renumber = !fit.position.has_epoch_time()
                        || (fit.relation == Relation::Continues
                            && (timeline.is_numbered.is_none()
                                || fit.position.sequence_number == timeline.last.sequence_number));
                    is_only && may_renumber
                }
            };
            fit.is_lacking()
                && !(fit.sender.is_stopped && fit.sender.is_pending())
                && !(fit.is_expired && fit.is_early)
                && is_known
                && (!is_far_ahead(fit)
                    || (!fit.is_expired
                        && fit.sender.run.is_some()
                        && fit.get_skip_us() <= MAX_SKIP_US
                        && fit.sender.sent_us <= request.arrived_us + JITTER_US))
        });
        let has_live = distant.clone().any(|fit| !fit.is_expired);
        let distant = Vec::from_iter(distant.filter(|fit| fit.is_expired != has_live));
        let jumped = Vec::from_iter(self.fits.iter().filter(|fit| {
            let follows_latest = match fit.sender.is_observed {
                true => fit.has_next_number(self.fragment.start_ticks),
                false => {
                    let mut tracks =
                        (fit.sender.run.iter()).flat_map(|&run| state.list_run_tracks(run));
                    // An encoder that began during the downtime has earlier decode times.
                    fit.sender.has_unknown_shift
                        && fit.position.start_us > self.measure_unseen_us(fit)
                        && tracks.any(|other| other.is_observed)
                }
            };
            !fit.is_expired
                && follows_latest
                && fit.sender.run.is_some()
                && !self.is_contested()
                && !fit.is_punctual()
                && fit.sender.sent_us <= request.arrived_us + JITTER_US
        }));
        // A sender for which the request is on time may have accepted another encoder's in its stead.
        let displaced = (self.fits.iter()).filter(|fit| {
            fit.relation == Relation::Conflicts && fit.is_punctual() && !fit.is_expired
        });
        match (&distant[..], &jumped[..]) {
            ([fit], [jumped]) if is_far_ahead(fit) => {
                self.wait_for_rivals(Decision::Jump(jumped.id))
            }
            ([fit], _) if !fit.is_expired => {
                let delay_us = match fit.numbering {
                    _ if is_far_ahead(fit) => state.get_wait_us(),
                    Numbering::Consistent => 0,
                    _ if fit.is_early => state.get_wait_us(),
                    _ => JITTER_US,
                };
                self.wait_after_arrival(delay_us, self.decide_for_sender(fit, &[]))
            }
            (_, [fit]) => self.wait_for_rivals(Decision::Jump(fit.id)),
            ([fit], _) if displaced.clone().next().is_none() && !self.is_contested() => {
                self.wait_after_arrival(JITTER_US, self.decide_for_sender(fit, &[]))
            }
            ([_, ..], _) => self.wait_for_rivals(self.refuse(&distant, &[])),
            _ => self.decide_for_unseen_encoder(),
        }
    }

    /// Returns the longest time for which an encoder can have run that the stored state lacks.
    fn measure_unseen_us(&self, fit: &Fit) -> i64 {
        self.request.arrived_at_us - fit.sender.stored_at_us + JITTER_US
    }

    /// The request's section is late or lost, or its encoder has waited for input long after sending it.
    fn decide_for_unseen_encoder(&self) -> Decision {
        let request = self.request;
        let doubtful = self.fits.iter().filter(|fit| {
            fit.sender.section.is_some()
                && fit.relation == Relation::Conflicts
                && request.estimate_age_us() <= self.state.get_wait_us()
                && self.starts_with(fit.sender)
        });
        let doubtful = Vec::from_iter(doubtful.map(|fit| fit.id));
        let is_first = request.estimate_age_us() == 0;
        let sections = Vec::from_iter(self.sections.iter().copied().filter(|(_, section)| {
            section.opened_us > request.arrived_us || (is_first && section.is_observed)
        }));
        match sections.last() {
            _ if !doubtful.is_empty() => self.wait_after_arrival(
                JITTER_US,
                Decision::RefuseUnknown {
                    candidates: Vec::new(),
                    doubtful,
                },
            ),
            Some((_, section)) if !self.is_contested() => {
                self.wait_for_owner(section, self.claim_section(&sections))
            }
            _ => self.wait_for_rivals(Decision::RefuseUnknown {
                candidates: Vec::new(),
                doubtful,
            }),
        }
    }
}
