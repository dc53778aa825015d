//! The decisions on a request, and how each changes the senders and the runs.

use super::{
    clock::{Arrival, Clock, JITTER_US},
    doubts::MAX_DRIFT_COUNT,
    fit::Request,
    grouping::Group,
    state::{Id, Sender, State},
    timeline::Timeline,
};

const MAX_REFUSALS: usize = 16;

pub(super) const UNSEEN_ENCODER: Decision = Decision::RefuseUnknown {
    candidates: Vec::new(),
    doubtful: Vec::new(),
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Join(Id),
    /// The MPD of the sender's run has shown that the other candidates have stopped.
    JoinByManifest(Id),
    /// The sender continues with the unused `section`.
    ChangeSection {
        sender: Id,
        section: Id,
    },
    /// The request is the first of `section`, and `replaced` was the same encoder.
    Claim {
        section: Id,
        replaced: Id,
    },
    /// The sender's timestamps have jumped, so the request starts a timeline with its section.
    Jump(Id),
    /// One of these senders with equal sections is left, and continues as a new run.
    Restart(Vec<Id>),
    /// Each of these senders may have sent the request, and so counts as running.
    Refuse(Vec<Id>),
    /// An unseen encoder or one of `candidates` has sent the request. The sections of the senders
    /// `doubtful` may be that encoder's.
    RefuseUnknown {
        candidates: Vec<Id>,
        doubtful: Vec<Id>,
    },
    Wait,
}

/// How sure it is that a sender has sent a request.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Certainty {
    Certain,
    /// The request is late for all other candidates.
    Likely,
    Possible,
}

pub(super) enum Outcome {
    Accepted(Id),
    Wait,
    Ambiguous,
    MissingSection,
}

impl State {
    /// `is_contested` says that another request has other samples for the time of `request`.
    pub fn apply_decision(
        &mut self,
        decision: Decision,
        request: &Request,
        is_contested: bool,
        process_id: u64,
    ) -> Outcome {
        let track = request.track.as_deref().unwrap_or_default();
        let rivals =
            (self.senders.values_mut()).filter(|sender| is_contested && sender.track == track);
        rivals.for_each(|sender| sender.seen_us = sender.seen_us.max(request.arrived_us));
        for &(id, increment) in &request.drifting_senders {
            let drift_count = &mut self.get_sender_mut(id).drift_count;
            *drift_count = match &decision {
                Decision::Refuse(_) => (*drift_count + increment).min(MAX_DRIFT_COUNT),
                Decision::RefuseUnknown { candidates, .. } if !candidates.is_empty() => {
                    MAX_DRIFT_COUNT
                }
                _ => *drift_count,
            };
        }
        match decision {
            Decision::Join(id) => self.start_sender(id, request, process_id),
            Decision::JoinByManifest(id) => {
                let stopped = self.list_senders(track).filter(|(other_id, other)| {
                    *other_id != id
                        && other.opened_us <= request.arrived_us
                        && !self.has_manifest_after(other, request.arrived_us)
                        && (other.is_unused() || request.candidates.contains(other_id))
                });
                for id in Vec::from_iter(stopped.map(|(id, _)| id)) {
                    self.get_sender_mut(id).is_stopped = true;
                }
                Outcome::Accepted(id)
            }
            Decision::ChangeSection {
                sender: id,
                section,
            } => {
                let section = self.senders.remove(&section).unwrap_or_default();
                let sender = self.get_sender_mut(id);
                if !sender.has_section_of(&section) {
                    sender.section = section.section;
                    sender.section_start_us = Some(sender.timeline.last.end_us);
                }
                Outcome::Accepted(id)
            }
            Decision::Claim { section, replaced } => {
                let outcome = self.start_sender(section, request, process_id);
                if let Outcome::Accepted(_) = outcome {
                    match self.senders[&replaced].run {
                        Some(_) => self.get_sender_mut(replaced).is_stopped = true,
                        None => drop(self.senders.remove(&replaced)),
                    }
                }
                outcome
            }
            Decision::Jump(previous_id) => {
                let previous = &self.senders[&previous_id];
                let began_at_us =
                    (previous.run).map_or(previous.opened_at_us, |run| self.runs[&run].began_at_us);
                let id = self.add_sender(track, previous.get_init().cloned(), began_at_us);
                let sender = self.get_sender_mut(id);
                (sender.opened_us, sender.sent_us) = (request.arrived_us, request.arrived_us);
                let outcome = self.start_sender(id, request, process_id);
                match outcome {
                    Outcome::Wait => drop(self.senders.remove(&id)),
                    _ => self.get_sender_mut(previous_id).is_stopped = true,
                }
                outcome
            }
            Decision::Restart(ids) => {
                // The other tracks of these runs cannot stay with the media before the refusals either.
                let runs = Vec::from_iter(ids.iter().filter_map(|id| self.senders[id].run));
                for sender in self.senders.values_mut() {
                    if sender.run.take_if(|run| runs.contains(run)).is_some() {
                        (sender.timeline, sender.opened_us) =
                            (Timeline::default(), request.arrived_us);
                    }
                }
                (ids[1..].iter()).for_each(|&id| self.get_sender_mut(id).is_stopped = true);
                let sender = self.get_sender_mut(ids[0]);
                (sender.clock, sender.opened_us) =
                    (Some(Clock::new(request.get_arrival())), request.arrived_us);
                self.start_sender(ids[0], request, process_id)
            }
            Decision::Refuse(ids) => {
                let certainty = if ids.len() == 1 {
                    Certainty::Likely
                } else {
                    Certainty::Possible
                };
                (ids.iter())
                    .for_each(|&id| self.record_refusal(id, request, is_contested, certainty));
                let is_missing = |id| self.senders.get(id).is_none_or(|own| own.section.is_none());
                match !ids.is_empty() && ids.iter().all(is_missing) {
                    true => Outcome::MissingSection,
                    false => Outcome::Ambiguous,
                }
            }
            Decision::RefuseUnknown {
                candidates,
                doubtful,
            } => {
                (candidates.iter()).for_each(|&id| {
                    self.record_refusal(id, request, is_contested, Certainty::Possible)
                });
                for &id in &doubtful {
                    let sender = self.get_sender_mut(id);
                    (sender.section, sender.run) = (None, None);
                }
                let id = self.add_sender(track, None, request.arrived_at_us);
                let sender = self.get_sender_mut(id);
                (sender.opened_us, sender.sent_us) = (request.arrived_us, request.arrived_us);
                self.record_refusal(id, request, is_contested, Certainty::Certain);
                match is_contested || !candidates.is_empty() {
                    true => Outcome::Ambiguous,
                    false => Outcome::MissingSection,
                }
            }
            Decision::Wait => Outcome::Wait,
        }
    }

    /// Records that the sender `id` has sent the fragment with `arrival` in `request`, or may have.
    pub fn record_arrival(
        &mut self,
        id: Id,
        request: &Request,
        arrival: Arrival,
        certainty: Certainty,
    ) {
        let sender = self.get_sender_mut(id);
        let clock = sender.clock.get_or_insert_with(|| Clock::new(arrival));
        let delay_us = clock.measure_delay_us(arrival);
        match certainty {
            Certainty::Certain => clock.record_fragment(arrival),
            _ => clock.record_alternative(arrival, certainty == Certainty::Likely),
        }
        if sender.section.is_some()
            && request.estimate_age_us() == 0
            && certainty != Certainty::Possible
        {
            // A live encoder sends its section when its media starts.
            let (at_us, end_us) = (sender.opened_at_us, request.get_position().start_us);
            clock.confirm_pace(Arrival { at_us, end_us });
        }
        // A fragment that has waited shows that its encoder ran when it arrived, and not since.
        let arrived_us = request.arrived_us + (arrival.at_us - request.arrived_at_us);
        self.record_activity(id, arrived_us.min(self.now_us), delay_us);
    }

    fn record_refusal(
        &mut self,
        id: Id,
        request: &Request,
        is_contested: bool,
        certainty: Certainty,
    ) {
        let sender = self.get_sender_mut(id);
        let since_us = sender.refused_since_us.filter(|_| !is_contested);
        sender.refused_since_us = since_us.or(Some(request.arrived_us));
        let Some(position) = request.position else {
            sender.timeline.last.segment_number = request.segment_number;
            return self.record_activity(id, request.arrived_us, 0);
        };
        // The request that contests one on schedule is another encoder's.
        if is_contested
            && request.drifting_senders.is_empty()
            && (sender.clock.as_ref())
                .is_some_and(|clock| clock.is_on_schedule(request.get_arrival()))
        {
            sender.drift_count = 0;
        }
        sender.is_disputed |= sender.is_pending()
            && sender
                .refusals
                .iter()
                .any(|other| other.contests(&position));
        sender.refusals.truncate(MAX_REFUSALS - 1);
        sender.refusals.insert(0, position);
        // A sender without a section is known only by its refused requests.
        let is_own = sender.section.is_none()
            && certainty != Certainty::Possible
            && (sender.clock.as_ref()).is_none_or(|clock| {
                clock.measure_delay_us(request.get_arrival()).abs() <= JITTER_US
            });
        if is_own || (sender.section.is_none() && sender.timeline.is_empty()) {
            // It has sent the earlier media too, which no section could read.
            if sender.timeline.is_empty() && sender.timeline.last.segment_number.is_some() {
                sender.section_start_us = Some(position.start_us);
            }
            sender.timeline.record_fragment(position, true);
        }
        self.record_arrival(
            id,
            request,
            request.get_arrival(),
            if is_own {
                Certainty::Certain
            } else {
                certainty
            },
        );
    }

    /// Gives the sender `id` a run, unless it has one.
    fn start_sender(&mut self, id: Id, request: &Request, process_id: u64) -> Outcome {
        let sender = &self.senders[&id];
        if sender.run.is_some() {
            return Outcome::Accepted(id);
        }
        let (track, opened_us) = (sender.track.clone(), sender.opened_us);
        let (run, shift_us) = match self.decide_group(sender, request) {
            Group::Wait => return Outcome::Wait,
            Group::Existing { run, shift_us } => (run, shift_us),
            Group::New => {
                let began_at_us = sender.opened_at_us.min(request.arrived_at_us);
                (self.add_run(began_at_us, opened_us, process_id), 0)
            }
        };
        let is_replaced = |other: &&mut Sender| other.run == Some(run) && other.track == track;
        for other in self.senders.values_mut().filter(is_replaced) {
            (other.section, other.run, other.is_stopped) = (None, None, true);
        }
        let is_unnumbered =
            (self.list_senders(&track)).any(|(_, other)| other.timeline.is_numbered == Some(false));
        let sender = self.get_sender_mut(id);
        sender.is_disputed = false;
        // An encoder that has restarted numbers its fragments as it did before.
        sender.timeline.is_numbered = is_unnumbered.then_some(false);
        (sender.run, sender.shift_us, sender.request) = (Some(run), shift_us, None);
        // The section can have arrived after the requests that wait for it.
        sender.opened_us = opened_us.min(request.arrived_us);
        Outcome::Accepted(id)
    }
}
