//! Decides which run has sent a request.
//!
//! The candidates are the runs that the request fits, the pending sections, and an encoder whose
//! section the gateway has missed. A single candidate gets the request at once. Otherwise it waits for one
//! target duration, in which every running encoder shows itself, and is refused if several remain.

use livetier_cmaf::CmafError;

use super::{
    fit::{Fit, MAX_SKIP_US, Query, REORDERED_SEGMENTS, list_candidates, list_fits, read_fragment},
    state::{Predecessors, Section, State},
    timeline::{JITTER_US, Relation},
};

/// Holds indices of `State::runs` and `State::sections`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Join(usize),
    /// The run's MPD has shown that it sent the request, and that no pending section is its own.
    JoinByManifest(usize),
    ChangeSection {
        run: usize,
        section: usize,
    },
    /// The request is the first of this section.
    Claim(usize),
    /// The request starts a timeline with the section of this run.
    Jump(usize),
    Wait,
    /// Holds the request's candidates.
    Refuse(Predecessors),
    Invalid(CmafError),
}

type IndexedSection<'a> = (usize, &'a Section);

struct Assignment<'a> {
    state: &'a State,
    query: &'a Query<'a>,
    fits: &'a [Fit<'a>],
    runs: Vec<&'a Fit<'a>>,
}

pub(super) fn decide_run(state: &State, query: &Query) -> Decision {
    let results = (state.list_inits(query.track)).map(|init| read_fragment(query.bytes, init));
    if let Some(Err(error)) = results.reduce(Result::or) {
        return Decision::Invalid(error);
    }
    let fits = &list_fits(state, query);
    let runs = list_candidates(state, query, fits);
    let assignment = Assignment {
        state,
        query,
        fits,
        runs,
    };
    let mut sections = state.sections.iter().enumerate();
    match sections.rfind(|(_, section)| section.request == Some(query.request)) {
        Some(section) => assignment.decide_with_own_section(section),
        None => assignment.decide_without_section(),
    }
}

impl Assignment<'_> {
    /// The section is certain, so a wrong run could cost only a discontinuity.
    fn decide_with_own_section(&self, (index, section): IndexedSection) -> Decision {
        let (claim, init) = (Decision::Claim(index), &section.init.0);
        let Some(fit) = self.runs.iter().max_by_key(|fit| {
            (
                Some(fit.index) == self.query.previous_run,
                fit.relation == Relation::Continues,
                fit.track.sent_us,
            )
        }) else {
            return claim;
        };
        let join = Decision::ChangeSection {
            run: fit.index,
            section: index,
        };
        match fit.relation {
            // The run's previous request is still open, or belongs to a second encoder.
            Relation::Continues | Relation::Skips if self.query.busy_runs.contains(&fit.index) => {
                self.wait_for(claim)
            }
            Relation::Continues if fit.can_change_to(init) => join,
            Relation::Fills if fit.has_section(init) && !fit.is_expired => join,
            Relation::Repeats if fit.has_section(init) => {
                self.decide_repetition(fit, section, join, claim)
            }
            _ => claim,
        }
    }

    fn decide_without_section(&self) -> Decision {
        let sections = self.list_sections(false);
        let fit = match (&self.runs[..], self.select_interchangeable_run()) {
            ([], _) if sections.is_empty() => return self.decide_without_candidate(),
            ([], _) => return self.claim_section(&sections),
            (_, Some(fit)) => fit,
            (_, None) => return self.decide_between_runs(),
        };
        let join = Decision::Join(fit.index);
        if fit.relation == Relation::Repeats {
            return match sections.last() {
                _ if fit.is_recent(self.state) => join,
                Some((_, section)) if fit.has_same_decoder(&section.init.0) => {
                    self.decide_repetition(fit, section, join, self.claim_section(&sections))
                }
                // The section of a restart on the same content may still be in flight.
                _ => self.wait_until(self.query.arrived_us + JITTER_US, join),
            };
        }
        let sections = Vec::from_iter(
            sections
                .into_iter()
                .filter(|(_, section)| self.is_rival_section(fit, section)),
        );
        let has_unknown_rival = self.has_unknown_rival(fit);
        // The requests of a run that has expired can still be on their way.
        let has_delayed_rival = self.fits.iter().any(|other| {
            other.index != fit.index
                && other.is_expired
                && other.relation == Relation::Continues
                && !other.has_section(&fit.track.init.0)
        });
        let is_identified = fit.run.has_sent_manifest_after(self.query.arrived_us);
        let has_other_predecessor = {
            let senders = &self.query.predecessors.senders;
            !senders.is_empty() && !senders.contains(&fit.track.opened_us)
        };
        if has_other_predecessor {
            return self.wait_for(self.refuse(has_unknown_rival));
        }
        if sections.is_empty() && !has_unknown_rival {
            let is_unsynchronized = !fit.track.is_observed && !self.query.is_synchronized;
            return match has_delayed_rival || fit.is_expired {
                true if self.query.is_contested => self.refuse(false),
                _ if has_delayed_rival || is_unsynchronized => {
                    self.wait_until(self.query.arrived_us + JITTER_US, join)
                }
                _ => join,
            };
        }
        match sections.last() {
            _ if self.query.is_contested
                || sections
                    .iter()
                    .any(|(_, section)| self.state.is_section_in_doubt(section)) =>
            {
                self.wait_for(self.refuse(has_unknown_rival))
            }
            _ if is_identified => self.wait_for(Decision::JoinByManifest(fit.index)),
            Some(&section) if !has_unknown_rival || fit.relation == Relation::Skips => {
                self.decide_between_run_and_section(fit, section, &sections)
            }
            _ => self.wait_for(self.refuse(has_unknown_rival)),
        }
    }

    /// Returns the only candidate, or one of several that no viewer could tell apart. The first copy
    /// of a segment goes to the oldest run that still sends, and the second then conflicts with that.
    fn select_interchangeable_run(&self) -> Option<&Fit<'_>> {
        let latest = self.runs.iter().max_by_key(|fit| fit.track.sent_us)?;
        let is_interchangeable = |fit: &&Fit| {
            fit.index == latest.index
                || (fit.has_section(&latest.track.init.0)
                    && fit
                        .track
                        .timeline
                        .is_interchangeable(&latest.track.timeline))
        };
        let newest_opened_us = self.runs.iter().map(|fit| fit.track.opened_us).max();
        let oldest = self
            .runs
            .iter()
            .find(|fit| Some(fit.track.sent_us) >= newest_opened_us);
        let previous = self
            .runs
            .iter()
            .find(|fit| Some(fit.index) == self.query.previous_run);
        let selected = self
            .runs
            .iter()
            .all(is_interchangeable)
            .then_some(oldest.unwrap_or(latest));
        previous.or(selected).copied()
    }

    fn decide_between_runs(&self) -> Decision {
        let (state, query) = (self.state, self.query);
        // The last segment of an encoder is followed by no manifest, but preceded by one.
        let since_us = query.arrived_us - state.target_duration_us;
        let restarted_us = self
            .runs
            .iter()
            .map(|fit| fit.track.opened_us)
            .max()
            .unwrap_or(0);
        let has_stopped = |fit: &Fit| {
            let is_due = (-JITTER_US..=state.get_wait_us()).contains(&fit.delay_us);
            let since_us = if is_due {
                since_us
            } else {
                since_us.max(restarted_us - 1)
            };
            // A run that ends in its first segment has had no MPD.
            let is_replaced = fit.run.get_sent_us() < restarted_us && fit.delay_us > 2 * JITTER_US;
            (is_replaced || !fit.run.manifests.is_empty())
                && !fit.run.has_sent_manifest_after(since_us)
        };
        let running = Vec::from_iter(self.runs.iter().filter(|fit| !has_stopped(fit)));
        let has_other_candidate = query.is_contested
            || query.predecessors.unknown_distance_us.is_some()
            || self
                .list_sections(false)
                .iter()
                .any(|(_, section)| state.is_section_in_doubt(section));
        // With equal sections, the encoder that is left can continue as a new run.
        let is_left = query
            .predecessors
            .contested_us
            .is_some_and(|time_us| query.arrived_us - time_us > state.get_expiry_us())
            && self
                .runs
                .iter()
                .all(|fit| fit.has_section(&self.runs[0].track.init.0));
        self.wait_for(match running[..] {
            [fit] if !has_other_candidate && !fit.is_early && !fit.run.manifests.is_empty() => {
                Decision::JoinByManifest(fit.index)
            }
            _ if !has_other_candidate && is_left => Decision::Jump(self.runs[0].index),
            _ => self.refuse(query.predecessors.unknown_distance_us.is_some()),
        })
    }

    /// The request follows the media of `fit`, and a section that no other request claims in time.
    fn decide_between_run_and_section(
        &self,
        fit: &Fit,
        (index, section): IndexedSection,
        sections: &[IndexedSection],
    ) -> Decision {
        let (state, claim) = (self.state, self.claim_section(sections));
        let is_restart = state.is_run_replaced(fit.run, section);
        let is_change = !fit.has_section(&section.init.0)
            && fit.can_change_to(&section.init.0)
            && claim == Decision::Claim(index)
            && (fit.relation == Relation::Continues
                || fit
                    .run
                    .has_continued_after(self.query.track, section.opened_us));
        let decision = match fit.relation {
            Relation::Fills if !fit.has_section(&section.init.0) => self.refuse(false),
            // With new sections for the other tracks too, the segment can be the last before a restart.
            Relation::Continues
                if is_change && is_restart && !state.has_new_manifest_after(fit.track.sent_us) =>
            {
                Decision::Refuse(Predecessors::default())
            }
            _ if is_change => Decision::ChangeSection {
                run: fit.index,
                section: index,
            },
            _ => claim,
        };
        // An encoder that uploads whole segments sends its first one that much after its section.
        let due_us = section.opened_us
            + i64::from(!fit.has_section(&section.init.0)) * fit.fragment.duration_us();
        self.wait_until(
            due_us.max(self.query.arrived_us) + state.get_wait_us(),
            decision,
        )
    }

    /// The request repeats the start of `fit`, or old media of it, after `section`. Returns `join` for
    /// a reconnection, and `claim` for a restart on the same content.
    fn decide_repetition(
        &self,
        fit: &Fit,
        section: &Section,
        join: Decision,
        claim: Decision,
    ) -> Decision {
        let (state, timeline) = (self.state, &fit.track.timeline);
        if fit.is_recent(state) {
            return join;
        }
        if (!fit.run.manifests.is_empty() && state.has_new_manifest_after(fit.track.opened_us))
            || state.find_sibling_run(section).is_some()
            || !fit.has_section(&section.init.0)
            || -fit.skip_us > REORDERED_SEGMENTS * state.get_wait_us()
            || section.opened_us - fit.track.sent_us > state.get_wait_us()
        {
            return claim;
        }
        if (fit.run).has_continued_after(self.query.track, section.opened_us) {
            return join;
        }
        let has_one_segment =
            timeline.get_end_us() - timeline.get_start_us() <= state.get_wait_us();
        self.wait_for(if has_one_segment { join } else { claim })
    }

    /// The request is ahead of every live run, or behind it, and no live section is pending.
    fn decide_without_candidate(&self) -> Decision {
        let (state, query) = (self.state, self.query);
        if let Some(run) = query.previous_run {
            return Decision::Jump(run);
        }
        if query.predecessors != Predecessors::default() {
            return self.refuse(query.predecessors.unknown_distance_us.is_some());
        }
        let jumped = self.fits.iter().filter(|fit| {
            !fit.is_expired
                && fit.track.is_observed
                && !query.is_contested
                && (fit.relation == Relation::Skips || !fit.is_recent(state))
                && fit.has_next_number(query)
                && fit.track.sent_us <= query.arrived_us + JITTER_US
        });
        let ahead = self.fits.iter().filter(|fit| {
            fit.relation == Relation::Skips
                && !(fit.is_early && (fit.is_expired || fit.skip_us > MAX_SKIP_US))
                && !fit.may_be_missed_restart(state, query)
        });
        let has_live = ahead.clone().any(|fit| !fit.is_expired);
        let ahead = ahead.filter(|fit| fit.is_expired != has_live);
        // An encoder can wait for its input long after it has sent its sections.
        let sections = self.list_sections(true);
        match (&Vec::from_iter(ahead)[..], &Vec::from_iter(jumped)[..]) {
            ([fit], _) if !fit.is_expired && -fit.delay_us <= state.get_wait_us() => {
                Decision::Join(fit.index)
            }
            (_, [fit]) => self.wait_for(Decision::Jump(fit.index)),
            ([fit], _) if !query.is_contested => self.wait_for(Decision::Join(fit.index)),
            _ if !sections.is_empty() && self.fits.iter().all(|fit| fit.track.is_observed) => {
                self.wait_for(self.claim_section(&sections))
            }
            _ => self.wait_for(self.refuse(true)),
        }
    }

    /// Returns the claim of the newest of `sections`, unless they differ or it may not be the request's.
    fn claim_section(&self, sections: &[IndexedSection]) -> Decision {
        let (query, (index, newest)) = (self.query, sections[sections.len() - 1]);
        let (senders, has_unknown) = (
            &query.predecessors.senders,
            query.predecessors.unknown_distance_us.is_some(),
        );
        let is_unique = sections
            .iter()
            .all(|(_, other)| other.init.0.is_equivalent(&newest.init.0));
        let has_live_predecessor = (self.state.list_tracks(query.track)).any(|(index, track)| {
            senders.contains(&track.opened_us)
                && (query.predecessors.contested_us.is_some() || !track.timeline.has_epoch_times())
                && !self.state.is_track_expired(query.track, index)
                && !self.has_conflict(index)
        });
        // The section's own request may still bring media.
        if !is_unique || has_live_predecessor || newest.request.is_some() {
            return self.wait_for(self.refuse(has_unknown));
        }
        if newest.opened_us > query.arrived_us && query.predecessors != Predecessors::default() {
            return self.refuse(has_unknown);
        }
        if newest.opened_us <= query.arrived_us + JITTER_US && !has_unknown {
            return Decision::Claim(index);
        }
        // The request's encoder was sending before the section came, which can be that of the next one.
        let has_later_run = self
            .state
            .list_tracks(query.track)
            .any(|(_, track)| track.opened_us > query.arrived_us);
        let due_us = newest.opened_us + self.state.target_duration_us + self.state.get_wait_us();
        self.wait_until(
            due_us,
            if query.is_contested || has_later_run {
                self.refuse(true)
            } else {
                Decision::Claim(index)
            },
        )
    }

    fn has_conflict(&self, run: usize) -> bool {
        (self.fits.iter()).any(|fit| (fit.index, fit.relation) == (run, Relation::Conflicts))
    }

    /// Whether the request can be the first of `section` rather than one of `fit`. A section that the run
    /// has is its own repetition, unless something else shows a restart.
    fn is_rival_section(&self, fit: &Fit, section: &Section) -> bool {
        let state = self.state;
        let has_restarted = || {
            state.find_sibling_run(section).is_some()
                && state.now_us - section.opened_us >= state.get_wait_us()
                && fit.run.tracks.len() > 1
                && !fit
                    .run
                    .has_continued_after(self.query.track, section.opened_us)
        };
        let has_new_manifest =
            fit.delay_us > JITTER_US && state.has_new_manifest_after(fit.track.sent_us);
        match fit.relation {
            _ if state.is_section_in_doubt(section) => true,
            _ if section.is_foreign => false,
            Relation::Skips => true,
            Relation::Fills
                if fit.fragment.start_us < fit.track.timeline.get_start_us()
                    && fit.delay_us > JITTER_US =>
            {
                true
            }
            _ if fit.has_section(&section.init.0) => {
                fit.relation == Relation::Continues && (has_new_manifest || has_restarted())
            }
            relation => {
                relation == Relation::Fills
                    || fit.can_change_to(&section.init.0)
                    || fit.delay_us > JITTER_US
            }
        }
    }

    /// Whether an encoder whose section the gateway has missed can have sent the request.
    fn has_unknown_rival(&self, fit: &Fit) -> bool {
        let predecessors = &self.query.predecessors;
        let is_contested = (predecessors.contested_us)
            .is_some_and(|time_us| self.query.arrived_us - time_us <= self.state.get_expiry_us());
        let is_closer = |distance_us| distance_us + JITTER_US < fit.delay_us.abs();
        (predecessors.unknown_distance_us)
            .is_some_and(|distance_us| is_contested || is_closer(distance_us))
            || (fit.may_be_missed_restart(self.state, self.query)
                && !fit.run.has_sent_manifest_after(
                    fit.track
                        .sent_us
                        .max(self.query.arrived_us - self.state.target_duration_us),
                ))
    }

    /// Returns the track's sections that can read the fragment, oldest first. A section in doubt has had
    /// its first request, so it counts only for those that follow that one.
    fn list_sections(&self, is_expired: bool) -> Vec<IndexedSection<'_>> {
        let (state, query) = (self.state, self.query);
        let sections = state.sections.iter().enumerate().filter(|(_, section)| {
            (&*section.track, section.is_expired) == (query.track, is_expired)
                && (!state.is_section_in_doubt(section)
                    || query.predecessors.senders.contains(&section.opened_us))
                && read_fragment(query.bytes, &section.init.0).is_ok()
        });
        let (earlier, later): (Vec<_>, _) =
            sections.partition(|(_, section)| section.opened_us <= query.arrived_us + JITTER_US);
        if earlier.is_empty() && self.runs.is_empty() {
            later
        } else {
            earlier
        }
    }

    fn refuse(&self, has_unknown: bool) -> Decision {
        let mut candidates = self.query.predecessors.clone();
        let may_be_first = self.query.is_contested
            || (candidates.senders.is_empty()
                && self
                    .runs
                    .iter()
                    .all(|fit| fit.relation != Relation::Continues));
        let sections = self
            .list_sections(false)
            .into_iter()
            .filter(|(_, section)| {
                may_be_first
                    && section.opened_us <= self.query.arrived_us + JITTER_US
                    && !self.runs.iter().any(|fit| fit.has_section(&section.init.0))
            });
        (candidates.senders).extend(sections.map(|(_, section)| section.opened_us));
        (candidates.senders).extend(self.runs.iter().map(|fit| fit.track.opened_us));
        candidates.unknown_distance_us = has_unknown.then_some(0);
        Decision::Refuse(candidates)
    }

    /// Returns `decision` once other requests have had the time to contradict it.
    fn wait_for(&self, decision: Decision) -> Decision {
        self.wait_until(self.query.arrived_us + self.state.get_wait_us(), decision)
    }

    fn wait_until(&self, time_us: i64, decision: Decision) -> Decision {
        match self.state.now_us < time_us {
            true => Decision::Wait,
            false => decision,
        }
    }
}
