//! Decides which run a starting track belongs to. Each track has requests of its own, and only the
//! times of their arrival connect them.

use std::collections::BTreeSet;

use super::{
    clock::{Arrival, JITTER_US},
    fit::Request,
    state::{Id, Sender, State},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Group {
    /// A run, and the time to add to the track's decode times.
    Existing {
        run: Id,
        shift_us: i64,
    },
    New,
    Wait,
}

impl State {
    /// `request` is the first of `sender`. A track that starts alone joins the run whose other tracks
    /// continue. It waits for them to do so, or to restart too.
    pub fn decide_group(&self, sender: &Sender, request: &Request) -> Group {
        if let Some(run) = self.find_sibling_run(sender, request) {
            return Group::Existing { run, shift_us: 0 };
        }
        let (track, opened_us, wait_us) = (&*sender.track, sender.opened_us, self.get_wait_us());
        let candidates = Vec::from_iter(self.runs.keys().copied().filter(|&run| {
            let is_free = match self.find_run_track(run, track) {
                Some(own) => {
                    own.sent_us <= opened_us + JITTER_US
                        && own.opened_us + JITTER_US < opened_us.min(request.arrived_us)
                        && !(request.busy_senders.iter()).any(|id| {
                            self.senders
                                .get(id)
                                .is_some_and(|busy| busy.run == Some(run))
                        })
                }
                None => !self.has_closer_sender(run, sender, -JITTER_US),
            };
            is_free
                && self.has_run_continued(run, track, opened_us - wait_us - JITTER_US)
                && !self.is_run_replaced(run, sender)
        }));
        let has_waited = self.now_us - request.arrived_us >= wait_us;
        // An encoder that sends one request at a time cannot continue the other tracks during the wait.
        let is_lone = has_waited
            && request.sender.is_none()
            && !self.has_new_manifest_after(opened_us - JITTER_US);
        let since_us = opened_us - if is_lone { JITTER_US } else { 0 };
        let mut running =
            (candidates.iter()).filter(|&&run| self.has_run_continued(run, track, since_us));
        match (running.next(), running.next()) {
            (Some(&run), None) => match self.compute_shift_us(run, track, request) {
                Some(0)
                    if self.find_run_track(run, track).is_none()
                        && !self.has_closer_sender(run, sender, wait_us) =>
                {
                    Group::Existing { run, shift_us: 0 }
                }
                _ if !has_waited => Group::Wait,
                // A late request would give a wrong shift, and one of another encoder a wrong run.
                Some(..0 | 1..)
                    if self.find_run_track(run, track).is_none()
                        && (self.list_senders(track).count() > 1
                            || self.runs.len() > 1
                            || (!request.is_paced
                                && request.measure_start_delay_us(sender, self).abs()
                                    > JITTER_US)) =>
                {
                    Group::New
                }
                // The track can be that of a second encoder.
                Some(..0 | 1..)
                    if self.runs.keys().any(|&other| {
                        other != run
                            && self.get_run_sent_us(other) >= opened_us - self.get_expiry_us()
                    }) =>
                {
                    Group::New
                }
                Some(shift_us) => Group::Existing { run, shift_us },
                None => Group::New,
            },
            _ if has_waited || candidates.is_empty() => Group::New,
            _ => Group::Wait,
        }
    }

    /// Requests that a pause has delayed can put the tracks of one encoder into several runs, of which
    /// viewers get only one. Moves the sender `id` to the run that can take them all, and returns that.
    pub fn regroup_sender(&mut self, id: Id, process_id: u64) -> Option<Id> {
        let (sender, since_us) = (&self.senders[&id], self.now_us - self.get_wait_us());
        let (own_run, reference) = (sender.run?, sender.clock.as_ref()?.reference);
        let running = (self.senders.values()).filter(|other| other.sent_us >= since_us);
        let is_split = running.clone().any(|other| other.run != sender.run);
        let is_one_encoder = || {
            let mut tracks = BTreeSet::new();
            running.clone().all(|other| {
                let is_in_step = other.clock.as_ref().is_some_and(|clock| {
                    clock.is_steady
                        && reference.measure_delay_us(clock.reference).abs() <= JITTER_US
                });
                is_in_step
                    && other.run.is_some()
                    && other.shift_us == sender.shift_us
                    && tracks.insert(&other.track)
            })
        };
        if !is_split || !is_one_encoder() {
            return None;
        }
        let has_room = |&run: &Id| {
            (running.clone()).all(|other| {
                other.run == Some(run) || self.find_run_track(run, &other.track).is_none()
            })
        };
        let runs = running.clone().filter_map(|other| other.run);
        let began_at_us = runs.clone().map(|run| self.runs[&run].began_at_us).min()?;
        let run = match runs.filter(has_room).min() {
            Some(run) if run == own_run => return None,
            Some(run) => run,
            None => self.add_run(began_at_us, self.now_us, process_id),
        };
        let old = &self.runs[&own_run];
        let (mut declarations, manifests) = (old.declarations.clone(), old.manifests.clone());
        let new = self.runs.get_mut(&run)?;
        declarations.extend(std::mem::take(&mut new.declarations));
        new.declarations = declarations;
        if new.manifests.is_empty() {
            new.manifests = manifests;
            self.runs.get_mut(&own_run)?.manifests.clear();
        }
        self.get_sender_mut(id).run = Some(run);
        Some(run)
    }

    /// Returns the run that started together with `sender`, and lacks its track.
    pub fn find_sibling_run(&self, sender: &Sender, request: &Request) -> Option<Id> {
        let siblings = self.runs.iter().filter_map(|(&id, run)| {
            let distance_us = (run.opened_us - sender.opened_us).abs();
            let delay_us = self
                .measure_run_delay_us(id, &sender.track, request.get_arrival())?
                .abs();
            let has_epoch_time = request.get_position().has_epoch_time();
            let is_in_step = delay_us <= JITTER_US && !has_epoch_time;
            let is_simultaneous = distance_us <= self.get_wait_us()
                && self.get_run_sent_us(id) >= sender.opened_us
                && !self.is_run_replaced(id, sender)
                && !self.has_closer_sender(
                    id,
                    sender,
                    if has_epoch_time {
                        -JITTER_US
                    } else {
                        JITTER_US
                    },
                );
            (self.find_run_track(id, &sender.track).is_none() && (is_in_step || is_simultaneous))
                .then_some((!is_in_step, distance_us, id))
        });
        siblings.min().map(|(.., id)| id)
    }

    /// Whether the track of `sender` has another sender without a run that began closer to the start of
    /// `run`, or at most `margin_us` further from it.
    fn has_closer_sender(&self, run: Id, sender: &Sender, margin_us: i64) -> bool {
        let measure_distance =
            |sender: &Sender| (sender.opened_us - self.runs[&run].opened_us).abs();
        self.list_senders(&sender.track).any(|(_, other)| {
            let is_copy = other.is_unused()
                && other.has_section_of(sender)
                && other.opened_us > sender.opened_us;
            let is_close = other.section.is_some()
                && !is_copy
                && measure_distance(other)
                    <= (measure_distance(sender) + margin_us).min(self.get_wait_us());
            let is_in_step = (other.clock.as_ref()).is_some_and(|clock| {
                let delay_us = self.measure_run_delay_us(run, &sender.track, clock.reference);
                delay_us.is_some_and(|delay_us| delay_us.abs() <= JITTER_US)
                    && !other.timeline.last.has_epoch_time()
                    && other.section.is_none()
            });
            !std::ptr::eq(other, sender) && other.run.is_none() && (is_close || is_in_step)
        })
    }

    /// Whether the section of another track has arrived together with that of `sender`.
    pub fn has_simultaneous_track(&self, sender: &Sender) -> bool {
        let mut others = (self.senders.values()).filter(|other| other.track != sender.track);
        others.any(|other| (other.opened_us - sender.opened_us).abs() <= JITTER_US / 3)
    }

    pub fn find_run_track(&self, run: Id, track: &str) -> Option<&Sender> {
        self.list_run_tracks(run).find(|own| own.track == track)
    }

    /// Returns how late `arrival` is on the clock of the tracks of `run` other than `track`.
    fn measure_run_delay_us(&self, run: Id, track: &str, arrival: Arrival) -> Option<i64> {
        let others = self.list_run_tracks(run).filter(|own| own.track != track);
        let other = others.max_by_key(|other| other.sent_us)?;
        Some(other.clock.as_ref()?.measure_delay_us(arrival) + other.shift_us)
    }

    /// Timestamps that agree with the run's clock are kept. Others are aligned by their arrival.
    /// Returns `None` if epoch timestamps overlap those that the run has for `track`.
    fn compute_shift_us(&self, run: Id, track: &str, request: &Request) -> Option<i64> {
        let (own, position) = (self.find_run_track(run, track), request.get_position());
        let previous_shift_us = own.map_or(0, |own| own.shift_us);
        let measure_delay_us = |arrival| self.measure_run_delay_us(run, track, arrival);
        // An encoder that keeps counting its fragments also keeps its delay against the other tracks.
        let usual_delay_us = own
            .filter(|own| position.sequence_number > own.timeline.last.sequence_number)
            .and_then(|own| measure_delay_us(own.clock.as_ref()?.reference))
            .map_or(0, |delay_us| delay_us - previous_shift_us);
        let offset_us =
            measure_delay_us(request.get_earliest_arrival()).unwrap_or(0) - usual_delay_us;
        let min_shift_us =
            own.map_or(0, |own| own.timeline.last.end_us + own.shift_us) - position.start_us;
        let has_epoch_times = position.has_epoch_time()
            && (self.list_run_tracks(run)).all(|other| other.timeline.last.has_epoch_time());
        let agrees = (offset_us - previous_shift_us).abs() <= self.get_wait_us() || has_epoch_times;
        match agrees && previous_shift_us >= min_shift_us {
            true => Some(previous_shift_us),
            false => (!has_epoch_times).then_some(offset_us.max(min_shift_us)),
        }
    }
}
