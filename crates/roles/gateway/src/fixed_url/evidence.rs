//! What is known about one request: its candidates, and the requests around it.

use livetier_cmaf::Fragment;

use super::{
    clock::JITTER_US,
    fit::{Fit, Request},
    outcomes::Decision,
    state::{Id, Sender, State},
    timeline::Relation,
};

/// Requests that a stall has held up together are read within this time, in any order.
pub(super) const BATCH_US: i64 = 20_000;
/// A section may be the late copy of one that was sent this long ago.
pub(super) const MAX_SECTION_DELAY_US: i64 = 30_000_000;

pub(super) type Section<'a> = (Id, &'a Sender);

/// Everything that is known about one request.
pub(super) struct Evidence<'a> {
    pub state: &'a State,
    pub request: &'a Request,
    pub fragment: &'a Fragment,
    /// The other recent requests of the track.
    pub others: Vec<&'a Request>,
    pub fits: Vec<Fit<'a>>,
    /// The unused sections that can read the fragment, oldest first.
    pub sections: Vec<Section<'a>>,
    /// The one that the request itself has carried.
    pub own_section: Option<Section<'a>>,
    /// The gateway does not know the time, or is reading what has arrived during its pause.
    pub is_resuming: bool,
}

impl<'a> Evidence<'a> {
    /// Lists the requests that have other samples for the same time, and no sender.
    pub fn list_contestants(&self) -> impl Iterator<Item = &'a Request> {
        let position = self.request.get_position();
        (self.others.iter().copied()).filter(move |other| {
            other.sender.is_none()
                && !other.is_repetition
                && other.get_position().contests(&position)
        })
    }

    /// Whether a sender without a section is running, other than `own`.
    pub fn has_unseen_rival(&self, own: Option<Id>) -> bool {
        (self.fits.iter())
            .any(|fit| fit.sender.section.is_none() && !fit.is_expired && Some(fit.id) != own)
    }

    /// Whether a request without a sender has arrived around this one with another delay, as that of a
    /// second running encoder does.
    pub fn has_interleaved_request(&self) -> bool {
        let request = self.request;
        self.others.iter().any(|other| {
            other.sender.is_none()
                && (other.arrived_us - request.arrived_us).abs() <= self.state.get_wait_us()
                && (other.get_arrival().measure_delay_us(request.get_arrival())).abs() > JITTER_US
        })
    }

    pub fn is_contested(&self) -> bool {
        self.list_contestants().next().is_some()
    }

    /// Whether a second encoder has sent the same segment with about the same delay.
    pub fn is_in_step(&self) -> bool {
        let arrival = self.request.get_arrival();
        (self.list_contestants())
            .any(|other| other.get_arrival().measure_delay_us(arrival).abs() <= JITTER_US)
    }

    pub fn list_candidates(&self) -> Vec<&Fit<'a>> {
        let repeated = self.find_repeated();
        let fits = self.fits.iter().filter(|fit| {
            // A sender takes the samples of another only if it would send the same bytes.
            repeated.is_none_or(|repeated| repeated.sender.has_decoder_of(fit.sender))
        });
        // A request that was refused for lack of its section is sent again.
        let retried = (self.fits.iter())
            .find(|fit| fit.relation == Relation::Repeats && fit.sender.run.is_none());
        match retried {
            Some(fit) if repeated.is_none() => vec![fit],
            _ => {
                // An early request of one sender is no less likely than a late one of another.
                let has_punctual = (fits.clone())
                    .any(|fit| fit.is_possible() && !fit.is_early && fit.is_punctual());
                let is_explained = fits.clone().any(|fit| {
                    fit.is_possible() && fit.is_punctual() && fit.relation == Relation::Continues
                });
                let is_timely = |fit: &&Fit| {
                    let is_continued = fit.relation == Relation::Continues;
                    let is_near = -fit.delay_us <= self.state.get_wait_us();
                    // The only request of a sender without a section can have been late.
                    let has_no_pace = fit.sender.section.is_none() && !fit.sender.is_steady();
                    // The burst of a newer encoder passes this one, whose own request is on time.
                    let is_passed = (self.list_contestants())
                        .any(|other| other.punctual_senders == [fit.id])
                        && fits.clone().any(|other| {
                            other.id > fit.id
                                && other.relation == Relation::Continues
                                && other.is_possible()
                                && !other.is_early
                                && other.delay_us < -JITTER_US
                        });
                    !fit.is_early
                        || (!has_punctual && !is_passed && (is_continued || is_near))
                        || (is_near
                            && (has_no_pace || (is_continued && !is_explained && !is_passed)))
                };
                fits.clone()
                    .filter(|fit| fit.is_possible())
                    .filter(is_timely)
                    .collect()
            }
        }
    }

    /// An expired section counts for as long as a second copy of the request can show that it is in use.
    pub fn list_live_sections(&self, has_candidate: bool) -> Vec<Section<'a>> {
        let (state, request) = (self.state, self.request);
        let deadline_us = request.arrived_us + state.get_wait_us();
        let sections = self.sections.iter().copied().filter(|(id, section)| {
            let until_us = if self.was_excluded(*id) {
                state.now_us.min(deadline_us)
            } else {
                request.arrived_us
            };
            let age_us = until_us - section.opened_us;
            let is_replaced = age_us > state.get_expiry_us()
                && !self.starts_with(section)
                && (state.list_senders(&section.track)).any(|(_, other)| {
                    other.section.is_some() && other.opened_us > section.opened_us
                });
            let may_return = !has_candidate
                && age_us <= MAX_SECTION_DELAY_US
                && (state.now_us < deadline_us
                    || self.is_contested()
                    || request.backlog_us > JITTER_US);
            section.opened_us <= request.arrived_us + JITTER_US
                && section.idle_us <= state.get_expiry_us()
                && (!is_replaced || may_return)
        });
        sections.collect()
    }

    pub fn find_repeated(&self) -> Option<&Fit<'a>> {
        let fits = (self.fits.iter()).filter(|fit| fit.relation == Relation::Repeats);
        (fits.filter(|fit| fit.sender.run.is_some())).max_by_key(|fit| fit.sender.sent_us)
    }

    /// Whether `other` waits, and can be an earlier request of the same sender.
    pub fn follows(&self, other: &Request, fits: &[&Fit], candidates: &[Id]) -> bool {
        let (request, position) = (self.request, other.get_position());
        let distance_us = request.get_position().start_us - position.start_us;
        let is_exact = |fit: &&Fit| fit.relation == Relation::Continues && fit.is_punctual();
        if other.is_waiting
            && other.arrived_us < request.arrived_us
            && other.position == request.position
        {
            return true;
        }
        let is_foreign = |fit: &&Fit| is_exact(fit) && !other.punctual_senders.contains(&fit.id);
        let delay_us = request.get_arrival().measure_delay_us(other.get_arrival());
        let is_related = match other.fits_media {
            _ if !other.punctual_senders.is_empty() && fits.iter().any(is_foreign) => false,
            _ if (other.arrived_us - request.arrived_us).abs() <= BATCH_US
                && self.fragment.sequence_number != 1 =>
            {
                true
            }
            true => {
                fits.iter().any(|fit| other.candidates.contains(&fit.id))
                    || (request.follows_in_real_time(other) && !fits.iter().any(is_exact))
            }
            false if request.estimate_age_us() == 0 && self.fragment.sequence_number == 1 => false,
            false => {
                request.follows_in_real_time(other)
                    || (other.candidates.is_empty() && delay_us.abs() <= self.state.get_wait_us())
                    || (!fits.iter().any(is_exact)
                        && (other.candidates.is_empty()
                            || other.arrived_us + JITTER_US >= request.arrived_us
                            || other.candidates.iter().any(|id| candidates.contains(id))))
            }
        };
        other.is_waiting
            && other.arrived_us <= request.arrived_us + JITTER_US
            && (1..=2 * self.state.get_expiry_us()).contains(&distance_us)
            && !position.contests(&request.get_position())
            && is_related
    }

    pub fn has_same_input(&self, fit: &Fit, other: &Fit) -> bool {
        (fit.sender.timeline).shares_samples_after(&other.sender.timeline, i64::MIN)
    }

    /// Whether the track has had no other sender for long.
    pub fn is_alone(&self, fit: &Fit) -> bool {
        let since_us = self.request.arrived_us - MAX_SECTION_DELAY_US;
        (self.state.list_senders(&fit.sender.track))
            .all(|(id, other)| id == fit.id || other.sent_us < since_us)
    }

    pub fn may_start_with(&self, section: &Sender) -> bool {
        self.request.measure_start_delay_us(section, self.state) >= -self.state.get_wait_us()
    }

    pub fn starts_with(&self, section: &Sender) -> bool {
        let delay_us = self.request.measure_start_delay_us(section, self.state);
        delay_us.abs() <= JITTER_US
    }

    /// Whether the request can be the first that its encoder has sent since the gateway was down.
    pub fn follows_downtime(&self, fit: &Fit) -> bool {
        let state = self.state;
        fit.sender.opened_us < state.started_us
            && (!fit.sender.is_observed
                || self.request.arrived_us - state.started_us <= 2 * state.get_wait_us())
    }

    /// A refusal hides which candidate is running. Those for which the request is on time count as
    /// running, or all if it is on time for none, or if a second encoder is in step with its own.
    pub fn refuse(&self, fits: &[&Fit], sections: &[Section]) -> Decision {
        let (request, is_in_step) = (self.request, self.is_in_step());
        // The delay of a request that fits one sender must not become that of another which it is ahead of.
        let is_explained = fits.iter().any(|fit| {
            fit.is_on_schedule
                || (fit.relation == Relation::Continues
                    && fit.delay_us.abs() <= self.state.get_wait_us())
        });
        let fits = Vec::from_iter(
            (fits.iter().copied())
                .filter(|fit| !(is_explained && fit.is_ahead() && !fit.sender.is_refused())),
        );
        // Epoch timestamps are on time for a run that has stopped too.
        let is_replaced = |fit: &Fit| {
            fit.position.has_epoch_time()
                && fit.sender.run.is_some()
                && !self.is_contested()
                && (fits.iter()).any(|other| {
                    other.sender.run.is_some() && other.sender.opened_us > fit.sender.sent_us
                })
        };
        let punctual = fits.iter().filter(|fit| {
            (!fit.is_late() && !is_replaced(fit))
                || (fit.sender.is_pending()
                    && request.estimate_age_us() == 0
                    && self.starts_with(fit.sender))
        });
        let starting = sections
            .iter()
            .filter(|(id, section)| self.starts_with(section) && !self.was_excluded(*id));
        let punctual =
            Vec::from_iter((punctual.map(|fit| fit.id)).chain(starting.map(|(id, _)| *id)));
        let is_burst = |id: &Id| {
            fits.iter()
                .any(|fit| fit.id == *id && fit.delay_us < -JITTER_US)
        };
        if !punctual.iter().all(is_burst) && !is_in_step && request.backlog_us <= JITTER_US {
            return Decision::Refuse(punctual);
        }
        let sections = (sections.iter())
            .filter(|(_, section)| is_in_step || fits.is_empty() || self.may_start_with(section));
        let candidates =
            Vec::from_iter((fits.iter().map(|fit| fit.id)).chain(sections.map(|(id, _)| *id)));
        let is_steady = |id: &Id| self.state.senders[id].is_steady();
        // Of two encoders that start in step with one section, the other has not been seen.
        let lacks_section =
            is_in_step && matches!(punctual[..], [id] if self.state.senders[&id].is_unused());
        let is_ahead = |fit: &&Fit| {
            fit.is_ahead()
                && (fit.is_early || !fit.sender.is_refused())
                && !self.has_replaced_others(fit)
        };
        let is_unexplained = (punctual.is_empty() && candidates.iter().any(is_steady))
            || (!fits.is_empty() && fits.iter().all(is_ahead));
        match lacks_section || is_unexplained {
            true => Decision::RefuseUnknown {
                candidates,
                doubtful: Vec::new(),
            },
            false => Decision::Refuse(candidates),
        }
    }

    /// Returns `decision` once the encoder of `section` has had the time to send its second request.
    pub fn wait_for_owner(&self, section: &Sender, decision: Decision) -> Decision {
        let boundary_us =
            self.state.target_duration_us * i64::from(self.request.get_position().has_epoch_time());
        let due_us = section.opened_us
            + boundary_us
            + self
                .request
                .get_duration_us()
                .min(self.state.target_duration_us);
        let delay_us = (due_us - self.request.arrived_us).max(0) + self.state.get_wait_us();
        self.wait_after_arrival(delay_us, decision)
    }

    /// Returns `decision` once every running encoder has had the time to contradict it.
    pub fn wait_for_rivals(&self, decision: Decision) -> Decision {
        self.wait_after_arrival(self.state.get_wait_us(), decision)
    }

    pub fn wait_after_arrival(&self, delay_us: i64, decision: Decision) -> Decision {
        match self.state.now_us < self.request.arrived_us + delay_us {
            true => Decision::Wait,
            false => decision,
        }
    }

    /// Whether the request's predecessor was refused, and the unused section `id` did not count as its sender.
    fn was_excluded(&self, id: Id) -> bool {
        self.fragment.sequence_number != 1
            && self.others.iter().any(|other| {
                !other.is_waiting
                    && other.candidates.contains(&id)
                    && self.request.follows_in_real_time(other)
                    && (self.request.get_position()).is_numbered_after(&other.get_position())
            })
    }
}
