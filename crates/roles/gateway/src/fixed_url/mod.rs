//! Assigns the requests of encoders that send no run name to runs.
//!
//! Each track has its senders (`state`), which are known by a section, by media, or by both. `fit` compares
//! a request with the `timeline` and the `clock` of each, and `evidence` collects its candidates.
//! `assignment`, `sections` and `unseen` decide which one has sent it, `doubts` checks that, and `outcomes` applies it.
//! `grouping` decides which senders form a run. A request that several senders can have sent is refused.
//! docs/encoders.md lists the sequences of requests that no rule can tell apart.

mod assignment;
mod clock;
mod doubts;
mod evidence;
mod fit;
mod grouping;
mod manifests;
mod outcomes;
mod sections;
mod state;
#[cfg(test)]
mod tests;
mod timeline;
mod unseen;

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, InitSection};
use livetier_timeline::MAX_TRACKS;
use serde::{Deserialize, Serialize};

use self::{
    clock::{Arrival, Clock, JITTER_US},
    evidence::Evidence,
    fit::{Fit, Request, read_fragment},
    manifests::Manifest,
    outcomes::{Certainty, Decision, Outcome},
    state::{Run, Sender, State},
    timeline::{Position, Relation, Timeline},
};
use crate::{
    declarations::Declarations,
    failure::{Failure, FailureReason},
    paths::{self, SectionFile},
    start_estimates::{StartEstimates, Starts},
};

const MAX_SENDERS_PER_TRACK: usize = 8;
const MAX_SENDERS: usize = 8 * MAX_TRACKS;
const MAX_SECTION_BYTES: usize = 16 << 20;
/// The cluster clock gains more than this on the listening clock only if the gateway was paused.
const MIN_PAUSE_US: i64 = 100_000;

/// The runs of one stream that have no name.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct FixedUrlRuns {
    #[serde(rename = "senders")]
    state: State,
    /// Where each track's latest section was uploaded.
    files: BTreeMap<String, SectionFile>,
    start_estimates: StartEstimates,
    #[serde(skip)]
    requests: BTreeMap<u64, Request>,
    /// The running time and the cluster clock at the latest call.
    #[serde(skip)]
    clocks_us: Option<(i64, i64)>,
    /// When the latest pause ended, and when the value was last stored, on the listening clock.
    #[serde(skip)]
    resumed_us: Option<i64>,
    #[serde(skip)]
    stored_us: i64,
    #[serde(skip)]
    is_changed: bool,
}

pub(crate) struct Context {
    /// The cluster clock.
    pub now_us: i64,
    /// The cluster clock includes the time for which the gateway was down.
    pub is_synchronized: bool,
    pub running_us: i64,
    pub target_duration_us: i64,
    pub process_id: u64,
}

pub(crate) enum Assignment {
    Run {
        run: String,
        track: String,
        init: Box<InitSection>,
        began_at_us: i64,
        /// To be added to the decode times.
        shift_us: i64,
    },
    Wait,
    /// No section of the track can read the fragment.
    Unreadable(CmafError),
    Refuse(Failure),
}

/// The latest media of a track in an older spool format.
pub(crate) struct RestoredPosition {
    pub end_us: i64,
    pub arrived_at_us: i64,
    pub segment_number: Option<u64>,
    /// What was added to the encoder's decode times, if that is known. `end_us` is without it.
    pub shift_us: Option<i64>,
}

impl FixedUrlRuns {
    /// Continues the run `id` of an older spool format, with each track's section and position.
    /// `start_time` is that of the encoder's MPD.
    pub fn restore_run(
        id: &str,
        began_at_us: i64,
        start_time: Option<&str>,
        tracks: Vec<(String, InitSection, Option<RestoredPosition>)>,
    ) -> Self {
        let mut runs = Self {
            is_changed: true,
            ..Self::default()
        };
        let run = Run {
            source: id.into(),
            began_at_us,
            manifests: Vec::from_iter(start_time.map(Manifest::restore)),
            ..Run::default()
        };
        let run_id = runs.state.allocate_id();
        runs.state.runs.insert(run_id, run);
        for (track, init, position) in tracks {
            runs.files
                .insert(track.clone(), SectionFile::new("", &init));
            let id = runs.state.add_sender(&track, Some(init), began_at_us);
            let sender = runs.state.get_sender_mut(id);
            sender.is_observed = false;
            if let Some(position) = position {
                let (at_us, end_us) = (position.arrived_at_us, position.end_us);
                (sender.run, sender.shift_us) = (Some(run_id), position.shift_us.unwrap_or(0));
                sender.has_unknown_shift = position.shift_us.is_none();
                sender.timeline = Timeline::restore(end_us, position.segment_number);
                sender.clock = Some(Clock::new(Arrival { at_us, end_us }));
            }
        }
        runs
    }

    pub fn handle_manifest(&mut self, file: &str, bytes: &[u8], context: &Context) {
        self.advance_clock(context);
        self.is_changed |= self.state.handle_manifest(file, bytes);
    }

    /// `arrived_at_us` precedes the call if the section has waited for the rest of its request.
    pub fn handle_section(
        &mut self,
        id: u64,
        (file, has_media): (&str, bool),
        (init, arrived_at_us): (InitSection, i64),
        context: &Context,
    ) -> Result<(), Failure> {
        self.advance_clock(context);
        let location = SectionFile::new(file, &init);
        let request = self.requests.entry(id).or_default();
        let track = match &request.track {
            Some(track) => track.clone(),
            None => {
                paths::name_track((&location, has_media), |name| self.files.get(name).cloned())?
            }
        };
        request.track = Some(track.clone());
        if !self.files.contains_key(&track) || track.starts_with(&paths::derive_init_track(file)) {
            self.files.insert(track.clone(), location);
        }
        // Shaka Packager uploads its section again, with the duration, when it exits.
        let is_final = |section: &Sender| {
            self.state.list_senders(&track).any(|(_, other)| {
                other.run.is_some()
                    && other.has_section_of(section)
                    && other.get_init() != section.get_init()
            })
        };
        let obsolete = (self.state.list_senders(&track)).filter(|(_, sender)| {
            sender.request == Some(id) || (sender.is_unused() && is_final(sender))
        });
        for id in Vec::from_iter(obsolete.map(|(id, _)| id)) {
            self.state.senders.remove(&id);
        }
        let sender = self.state.add_sender(&track, Some(init), arrived_at_us);
        let sender = self.state.get_sender_mut(sender);
        sender.opened_us -= context.now_us - arrived_at_us;
        sender.request = Some(id);
        self.remove_excess_state(&track);
        self.is_changed = true;
        Ok(())
    }

    /// Decides on a request's first fragment, and on the first after a section or a jump in its body.
    /// `latest` is the request's newest fragment. Call it again while it returns [`Assignment::Wait`].
    pub fn assign_fragment(
        &mut self,
        id: u64,
        file: &str,
        [(bytes, arrived_at_us), latest]: [(&Bytes, i64); 2],
        context: &Context,
    ) -> Assignment {
        self.advance_clock(context);
        let mut request = self.requests.remove(&id).unwrap_or_default();
        if !request.is_waiting {
            (request.arrived_us, request.position) = (self.state.now_us, None);
            (request.lead_us, request.burst_us) = (0, 0);
        }
        request.arrived_at_us = arrived_at_us;
        let has_section = (self.state.senders.values()).any(|sender| sender.request == Some(id));
        if !has_section && request.sender.is_none() {
            let (track, number) =
                paths::find_segment_track(file, |name| self.files.get(name).cloned())
                    .unwrap_or_else(|| paths::split_segment_number(file));
            (request.track, request.segment_number) = (Some(track), number);
        }
        let assignment = match self.decide_sender(id, &mut request, bytes, latest, context) {
            Ok((decision, is_contested)) => {
                let outcome = (self.state).apply_decision(
                    decision,
                    &request,
                    is_contested,
                    context.process_id,
                );
                self.describe_outcome(outcome, &mut request, file)
            }
            Err(error) => Assignment::Unreadable(error),
        };
        request.is_waiting = matches!(assignment, Assignment::Wait);
        if !request.is_waiting {
            self.remove_excess_state(request.track.as_deref().unwrap_or_default());
        }
        self.requests.insert(id, request);
        assignment
    }

    /// Records a fragment of an assigned request, with the encoder's own decode times.
    pub fn record_fragment(
        &mut self,
        id: u64,
        fragment: &Fragment,
        arrived_at_us: i64,
        context: &Context,
    ) {
        self.advance_clock(context);
        let state = &mut self.state;
        let Some(request) = self.requests.get_mut(&id) else {
            return;
        };
        let Some(sender_id) = request.sender.filter(|id| state.senders.contains_key(id)) else {
            return;
        };
        let position = Position::new(fragment, request.segment_number);
        let sender = state.get_sender_mut(sender_id);
        let is_first = std::mem::take(&mut request.is_starting);
        // A late repetition does not show that its encoder still runs.
        if sender.timeline.classify_fragment(&position, 0) == Relation::Repeats {
            return;
        }
        let is_new = sender.timeline.is_empty();
        sender.timeline.record_fragment(position, is_first);
        let arrival = Arrival {
            at_us: arrived_at_us,
            end_us: position.end_us,
        };
        state.record_arrival(sender_id, request, arrival, Certainty::Certain);
        self.is_changed |= (is_first && state.claim_manifest())
            || is_new
            || state.now_us - self.stored_us >= state.target_duration_us;
    }

    /// Returns the source and the start of another run, if the track of the request `id` continues there from
    /// its latest fragment on. A decoder must be able to start at that one.
    pub fn regroup_track(
        &mut self,
        id: u64,
        fragment: &Fragment,
        process_id: u64,
    ) -> Option<(String, i64)> {
        let sender_id = self.requests.get(&id)?.sender?;
        let sender = self.state.senders.get(&sender_id)?;
        (sender.timeline.last.start_us == fragment.start_us).then_some(())?;
        let run = self.state.regroup_sender(sender_id, process_id)?;
        self.is_changed = true;
        let run = &self.state.runs[&run];
        Some((run.source.clone(), run.began_at_us))
    }

    pub fn close_request(&mut self, id: u64) {
        if let Some(request) = self.requests.get_mut(&id) {
            (request.is_closed, request.is_waiting) = (true, false);
        }
        for sender in self.state.senders.values_mut() {
            sender.request.take_if(|request| *request == id);
        }
    }

    pub fn get_declarations(&self, source: &str) -> Option<&Declarations> {
        let run = self.state.runs.values().find(|run| run.source == source)?;
        Some(&run.declarations)
    }

    /// Returns the arrival of the oldest fragment that waits for its run.
    pub fn find_waiting_time_us(&self) -> Option<i64> {
        let waiting = self.requests.values().filter(|request| request.is_waiting);
        waiting.map(|request| request.arrived_at_us).min()
    }

    /// Returns the highest stored reading of the cluster clock.
    pub fn find_latest_time_us(&self) -> Option<i64> {
        (self.state.senders.values().map(Sender::get_latest_at_us)).max()
    }

    /// Returns the starts of the runs, and of those that a section may still open.
    pub fn borrow_starts(&mut self) -> Starts<'_> {
        let State { runs, senders, .. } = &mut self.state;
        let arrivals_us = (senders.values_mut()).map(|sender| &mut sender.opened_at_us);
        let starts_us = runs.values_mut().map(|run| &mut run.began_at_us);
        Starts {
            times_us: starts_us.chain(arrivals_us).collect(),
            estimates: &mut self.start_estimates,
            is_changed: &mut self.is_changed,
        }
    }

    /// Adds `delta_us` to the readings of the cluster clock from `from_us` on.
    pub fn shift_times(&mut self, from_us: i64, delta_us: i64) {
        let senders = self.state.senders.values_mut().flat_map(|sender| {
            let times = sender.clock.iter_mut().flat_map(Clock::list_times_mut);
            times.chain([&mut sender.opened_at_us])
        });
        let runs = (self.state.runs.values_mut()).map(|run| &mut run.began_at_us);
        let requests = (self.requests.values_mut()).map(|request| &mut request.arrived_at_us);
        for at_us in (senders.chain(runs).chain(requests)).filter(|at_us| **at_us >= from_us) {
            *at_us += delta_us;
            self.is_changed = true;
        }
    }

    /// Returns whether the value must be stored again.
    pub fn take_change(&mut self) -> bool {
        if self.is_changed {
            self.stored_us = self.state.now_us;
        }
        std::mem::take(&mut self.is_changed)
    }

    fn advance_clock(&mut self, context: &Context) {
        let state = &mut self.state;
        state.target_duration_us = context.target_duration_us;
        match self.clocks_us.replace((context.running_us, context.now_us)) {
            Some((running_us, at_us)) => {
                let elapsed_us = context.running_us - running_us;
                state.now_us += elapsed_us;
                if context.now_us - at_us - elapsed_us > MIN_PAUSE_US && !state.runs.is_empty() {
                    self.resumed_us = Some(state.now_us);
                }
            }
            None => {
                // Nothing from before the downtime counts as simultaneous with what follows it.
                state.now_us += JITTER_US + 1;
                state.started_us = state.now_us;
                for sender in state.senders.values_mut() {
                    sender.stored_at_us = sender.get_latest_at_us();
                }
            }
        }
        let oldest_us = state.now_us - state.get_expiry_us();
        self.requests.retain(|_, request| {
            !request.is_closed || (request.position.is_some() && request.arrived_us >= oldest_us)
        });
    }

    /// Also returns whether another request has other samples for the same time.
    fn decide_sender(
        &self,
        id: u64,
        request: &mut Request,
        bytes: &Bytes,
        (latest_bytes, latest_at_us): (&Bytes, i64),
        context: &Context,
    ) -> Result<(Decision, bool), CmafError> {
        let (state, track) = (&self.state, request.track.clone().unwrap_or_default());
        let senders = state.list_senders(&track);
        let own_section = (senders.clone()).find(|(_, sender)| sender.request == Some(id));
        let readers = own_section.into_iter().chain(senders.clone().rev());
        let results = readers.filter_map(|(_, sender)| {
            let init = sender.get_init()?;
            Some(read_fragment(bytes, init).map(|fragment| (fragment.unwrap_or_default(), init)))
        });
        let Some((fragment, init)) = results.reduce(Result::or).transpose()? else {
            request.drifting_senders.clear();
            return Ok((state.decide_unreadable_request(request), false));
        };
        let position = *(request.position)
            .get_or_insert_with(|| Position::new(&fragment, request.segment_number));
        let latest = read_fragment(latest_bytes, init).ok().flatten();
        let following_us = latest.map_or(0, |latest| latest.end_us - fragment.end_us);
        request.received_end_us = position.end_us + following_us;
        if (1..=2 * state.get_expiry_us()).contains(&following_us) {
            request.record_arrival(Arrival {
                at_us: latest_at_us,
                end_us: request.received_end_us,
            });
        }

        let (unused, used): (Vec<_>, Vec<_>) = senders.partition(|(_, sender)| sender.is_unused());
        let fits = (used.into_iter())
            .filter(|(_, sender)| sender.opened_us <= request.arrived_us + JITTER_US)
            .filter_map(|sender| Fit::new(state, sender, request, bytes, context.is_synchronized));
        let fits = Vec::from_iter(fits);
        let continued = fits.iter().filter(|fit| {
            fit.is_possible() && fit.sender.run.is_some() && !position.has_epoch_time()
        });
        let ages_us =
            continued.map(|fit| fit.position.start_us - fit.sender.timeline.first.start_us);
        request.known_age_us = ages_us.min().unwrap_or(0).max(0);
        let sections = unused.into_iter().filter(|(_, sender)| {
            (sender.get_init()).is_some_and(|init| read_fragment(bytes, init).is_ok())
        });
        let others = (self.requests.values())
            .filter(|other| other.track == request.track && other.position.is_some());
        let evidence = Evidence {
            state,
            request,
            fragment: &fragment,
            others: others.collect(),
            fits,
            sections: sections.collect(),
            own_section,
            is_resuming: self.resumed_us >= Some(request.arrived_us - JITTER_US)
                || (!context.is_synchronized
                    && !state.runs.is_empty()
                    && request.arrived_us - state.started_us <= state.get_wait_us()),
        };
        let (decision, candidates) = evidence.decide_sender();
        let is_contested = evidence.list_contestants().next().is_some();
        let is_repetition = evidence.find_repeated().is_some();
        let punctual = (evidence.fits.iter()).filter(|fit| fit.is_possible() && fit.is_punctual());
        let retried = (evidence.fits.iter())
            .filter(|fit| fit.relation == Relation::Repeats && fit.sender.section.is_none());
        let retry_delay_us = retried.map(|fit| fit.delay_us).fold(0, i64::max);
        let waiting = evidence.others.iter().filter(|other| other.is_waiting);
        let drifting_senders = evidence.list_drifting_senders();
        (request.punctual_senders, request.busy_senders) = (
            punctual.map(|fit| fit.id).collect(),
            waiting
                .flat_map(|other| other.punctual_senders.clone())
                .collect(),
        );
        request.drifting_senders = drifting_senders;
        request.is_repetition =
            is_repetition && candidates.iter().all(|id| state.senders[id].is_unused());
        request.fits_media = candidates.iter().any(|id| !state.senders[id].is_unused());
        let successors = self.requests.values().filter(|other| {
            other.is_waiting
                && other.arrived_us + JITTER_US >= request.arrived_us
                && other.track == request.track
                && other.candidates == candidates
                && other.get_position().start_us > position.start_us
        });
        request.is_paced |= successors
            .clone()
            .any(|other| other.follows_in_real_time(request));
        let leads_us =
            successors.map(|other| request.get_arrival().measure_delay_us(other.get_arrival()));
        request.backlog_us = leads_us.fold(retry_delay_us, i64::max);
        request.candidates = candidates;
        Ok((decision, is_contested))
    }

    fn describe_outcome(
        &mut self,
        outcome: Outcome,
        request: &mut Request,
        file: &str,
    ) -> Assignment {
        let track = request.track.clone().unwrap_or_default();
        self.is_changed |= matches!(outcome, Outcome::Ambiguous | Outcome::MissingSection);
        match outcome {
            Outcome::Accepted(id) => {
                (request.sender, request.is_starting) = (Some(id), true);
                let sender = self.state.get_sender_mut(id);
                (sender.is_observed, sender.refused_since_us) = (true, None);
                (sender.has_unknown_shift, sender.drift_count) = (false, 0);
                sender.seen_us = sender.seen_us.max(request.arrived_us);
                self.is_changed |= sender.section_start_us == Some(sender.timeline.last.end_us);
                let (run, init) = (sender.run.zip(sender.get_init().cloned()))
                    .expect("only a sender with a section and a run accepts a request");
                let (shift_us, run) = (sender.shift_us, &self.state.runs[&run]);
                Assignment::Run {
                    run: run.source.clone(),
                    track,
                    init: Box::new(init),
                    began_at_us: run.began_at_us,
                    shift_us,
                }
            }
            Outcome::Wait => Assignment::Wait,
            Outcome::Ambiguous => Assignment::Refuse(FailureReason::AmbiguousRun.with_message(format!(
                "several encoder runs can have sent this segment of track {track:?}; add a run name to each encoder's URL, as in /v1/cmaf/STREAM/run=NAME/..."
            ))),
            Outcome::MissingSection if request.position.is_none() => {
                let unused = self.state.senders.values().filter(|sender| sender.is_unused());
                let tracks = Vec::from_iter(unused.map(|sender| &*sender.track));
                Assignment::Refuse(paths::describe_unknown_track(file, &tracks))
            }
            Outcome::MissingSection => Assignment::Refuse(FailureReason::MissingInit.with_message(format!(
                "this encoder run has sent no initialization section for track {track:?}; restart the encoder so that it sends one"
            ))),
        }
    }

    /// Forgets the senders beyond the limits: first those without a run, and then the longest silent.
    fn remove_excess_state(&mut self, track: &str) {
        let state = &mut self.state;
        loop {
            let inits = state.senders.values().filter_map(Sender::get_init);
            let is_full = state.senders.len() > MAX_SENDERS
                || inits.map(|init| init.bytes.len()).sum::<usize>() > MAX_SECTION_BYTES;
            if !is_full && state.list_senders(track).count() <= MAX_SENDERS_PER_TRACK {
                break;
            }
            let senders =
                (state.senders.iter()).filter(|(_, sender)| is_full || sender.track == track);
            let oldest = senders.min_by_key(|(_, sender)| {
                let is_running = state.now_us - sender.sent_us <= state.get_expiry_us();
                (is_running && sender.run.is_some(), sender.sent_us)
            });
            let Some((&id, _)) = oldest else { break };
            state.senders.remove(&id);
        }
        let senders = state.senders.values();
        (state.runs).retain(|id, _| senders.clone().any(|sender| sender.run == Some(*id)));
        self.files
            .retain(|track, _| senders.clone().any(|sender| sender.track == *track));
    }
}
