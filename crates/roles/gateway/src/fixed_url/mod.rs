//! Assigns the requests of encoders that send no run name to runs.
//!
//! An initialization section opens a run once media follows it. `assignment` decides which run has sent
//! a request, by the `timeline` of each run's track, and `grouping` decides which tracks form a run.
//! A request that several runs can have sent is refused. docs/encoders.md lists the sequences of requests
//! that no rule can tell apart.

mod assignment;
mod fit;
mod grouping;
mod manifests;
mod refusals;
mod state;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use livetier_timeline::MAX_TRACKS;
use serde::{Deserialize, Serialize};

use self::{
    assignment::{Decision, decide_run},
    fit::{Query, read_fragment},
    grouping::{Group, decide_group},
    state::{Manifest, Position, Predecessors, Refusal, Run, Section, State, StoredSection, Track},
    timeline::{FragmentId, JITTER_US, Relation, Timeline},
};
use crate::{
    declarations::Declarations,
    failure::{Failure, FailureReason},
    paths::{self, SectionFile},
    start_estimates::{StartEstimates, Starts},
};

const MAX_RUNS: usize = 8;
const MAX_TRACK_NAMES: usize = 2 * MAX_TRACKS;
const MAX_PENDING_SECTIONS_PER_TRACK: usize = 4;
const MAX_SECTION_BYTES: usize = 16 << 20;

/// The runs of one stream that have no name.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct FixedUrlRuns {
    state: State,
    /// Where each track's latest section was uploaded.
    files: BTreeMap<String, SectionFile>,
    start_estimates: StartEstimates,
    /// The requests that are open, or can still contest another.
    #[serde(skip)]
    requests: BTreeMap<u64, Request>,
    #[serde(skip)]
    running_us: Option<i64>,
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
        init: InitSection,
        began_at_us: i64,
        /// To be added to the decode times.
        shift_us: i64,
    },
    Wait,
    Refuse(Failure),
}

/// The latest media of a track in an older spool format.
pub(crate) struct RestoredPosition {
    pub end_us: i64,
    pub arrived_at_us: i64,
    pub segment_number: Option<u64>,
}

#[derive(Default)]
struct Request {
    track: Option<String>,
    /// On the listening clock.
    arrived_us: i64,
    /// The fragment to assign and its end, once a section has read it.
    fragment: Option<Position>,
    run: Option<String>,
    /// The assigned fragment is not recorded yet.
    is_starting: bool,
    is_waiting: bool,
    is_contested: bool,
    is_closed: bool,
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
        let mut runs = Self::default();
        let mut run = Run {
            id: id.into(),
            began_at_us,
            manifests: Vec::from_iter(start_time.map(Manifest::restore)),
            ..Run::default()
        };
        for (name, init, position) in tracks {
            runs.files.insert(name.clone(), SectionFile::new("", &init));
            let section = Section::new(&name, StoredSection(init), began_at_us, 0);
            let Some(RestoredPosition {
                end_us,
                arrived_at_us,
                segment_number,
            }) = position
            else {
                runs.state.sections.push(section);
                continue;
            };
            let track = Track {
                segment_number,
                timeline: Timeline::restore(end_us, arrived_at_us),
                is_observed: false,
                ..Track::new(&section, 0, 0)
            };
            run.tracks.insert(name, track);
        }
        runs.state.runs.push(run);
        runs
    }

    pub fn handle_manifest(&mut self, file: &str, bytes: &[u8], context: &Context) {
        self.advance_clock(context);
        self.is_changed |= self.state.handle_manifest(file, bytes);
    }

    pub fn handle_section(
        &mut self,
        id: u64,
        file: &str,
        init: InitSection,
        context: &Context,
    ) -> Result<(), Failure> {
        self.advance_clock(context);
        let (location, request) = (
            SectionFile::new(file, &init),
            self.requests.entry(id).or_default(),
        );
        let track = match &request.track {
            Some(track) => track.clone(),
            None => paths::name_track(&location, |name| self.files.get(name).cloned())?,
        };
        request.track = Some(track.clone());
        self.files.insert(track.clone(), location);
        self.state
            .sections
            .retain(|section| section.request != Some(id));
        self.state.sections.push(Section {
            request: Some(id),
            ..Section::new(
                &track,
                StoredSection(init),
                context.now_us,
                self.state.now_us,
            )
        });
        self.remove_excess_state(&track);
        self.is_changed = true;
        Ok(())
    }

    /// Decides on a request's first fragment, and on the first after a section or a jump in its body.
    /// Call it again while it returns [`Assignment::Wait`].
    pub fn assign_fragment(
        &mut self,
        id: u64,
        file: &str,
        bytes: &Bytes,
        arrived_at_us: i64,
        context: &Context,
    ) -> Assignment {
        self.advance_clock(context);
        let now_us = self.state.now_us;
        let request = self.requests.entry(id).or_default();
        if !std::mem::replace(&mut request.is_waiting, true) {
            (request.arrived_us, request.fragment, request.is_contested) = (now_us, None, false);
        }
        let location = match &request.track {
            Some(track)
                if self
                    .state
                    .sections
                    .iter()
                    .any(|section| section.request == Some(id))
                    || request.run.is_some() =>
            {
                Some((track.clone(), None))
            }
            _ => paths::find_segment_track(file, |name| self.files.get(name).cloned()),
        };
        let has_waited = now_us - request.arrived_us >= self.state.get_wait_us();
        let assignment = match location {
            Some((track, number)) => {
                self.assign_to_track(id, (&track, number), bytes, arrived_at_us, context)
            }
            None if has_waited => {
                let (track, segment_number) = paths::split_segment_number(file);
                let candidates = Predecessors {
                    unknown_distance_us: Some(0),
                    ..Predecessors::default()
                };
                let arrived_us = request.arrived_us;
                self.state.refusals.push(Refusal {
                    track,
                    position: None,
                    segment_number,
                    arrived_us,
                    candidates,
                });
                Assignment::Refuse(self.describe_unknown_track(file))
            }
            None => Assignment::Wait,
        };
        self.requests.entry(id).or_default().is_waiting = matches!(assignment, Assignment::Wait);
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
        let Some(request) = self.requests.get_mut(&id) else {
            return;
        };
        let mut runs = self
            .state
            .runs
            .iter_mut()
            .filter(|run| Some(&run.id) == request.run.as_ref());
        let Some(track) = runs.find_map(|run| run.tracks.get_mut(request.track.as_ref()?)) else {
            return;
        };
        // A late repetition does not show that its encoder still runs.
        if track.timeline.classify_fragment(fragment, 0) == Relation::Repeats {
            return;
        }
        let starts_request = std::mem::take(&mut request.is_starting);
        track
            .timeline
            .record_fragment(fragment, starts_request, arrived_at_us);
        track.sequence_number = fragment.sequence_number;
        // A fragment that has waited shows that its encoder ran when it arrived, and not since.
        let waited_us = context.now_us - arrived_at_us;
        track.sent_us = (self.state.now_us - waited_us)
            .max(request.arrived_us)
            .max(track.sent_us);
        self.is_changed |= (starts_request && self.state.claim_manifest())
            || self.state.now_us - self.stored_us >= self.state.target_duration_us;
    }

    pub fn close_request(&mut self, id: u64) {
        if let Some(request) = self.requests.get_mut(&id) {
            (request.is_closed, request.is_waiting) = (true, false);
        }
        for section in &mut self.state.sections {
            section.request.take_if(|request| *request == id);
        }
    }

    pub fn get_declarations(&self, id: &str) -> Option<&Declarations> {
        Some(
            &self
                .state
                .runs
                .iter()
                .find(|run| run.id == id)?
                .declarations,
        )
    }

    /// Returns the highest stored reading of the cluster clock.
    pub fn find_latest_time_us(&self) -> Option<i64> {
        let tracks = self.state.runs.iter().flat_map(|run| run.tracks.values());
        let sections = self
            .state
            .sections
            .iter()
            .map(|section| section.arrived_at_us);
        tracks
            .map(|track| track.timeline.latest_at_us)
            .chain(sections)
            .max()
    }

    /// Returns the starts of the runs, and of those that a section may still open.
    pub fn borrow_starts(&mut self) -> Starts<'_> {
        let State { runs, sections, .. } = &mut self.state;
        let arrivals_us = (sections.iter_mut()).map(|section| &mut section.arrived_at_us);
        let starts_us = runs.iter_mut().map(|run| &mut run.began_at_us);
        Starts {
            times_us: starts_us.chain(arrivals_us).collect(),
            estimates: &mut self.start_estimates,
            is_changed: &mut self.is_changed,
        }
    }

    /// Adds `delta_us` to the readings of the cluster clock from `from_us` on.
    pub fn shift_times(&mut self, from_us: i64, delta_us: i64) {
        let sections = self
            .state
            .sections
            .iter_mut()
            .map(|section| &mut section.arrived_at_us);
        let runs = self.state.runs.iter_mut().flat_map(|run| {
            let tracks = run.tracks.values_mut();
            tracks
                .flat_map(|track| track.timeline.list_times_mut())
                .chain([&mut run.began_at_us])
        });
        for at_us in sections.chain(runs).filter(|at_us| **at_us >= from_us) {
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
        let previous_us = self.running_us.replace(context.running_us);
        self.state.now_us += previous_us.map_or(1, |previous_us| context.running_us - previous_us);
        self.state.target_duration_us = context.target_duration_us;
        let waiting = self.requests.values().filter(|request| request.is_waiting);
        let deadlines_us = waiting.map(|request| request.arrived_us + self.state.get_wait_us());
        self.state.decided_us = deadlines_us.fold(self.state.now_us, i64::min);
        self.state.expire_sections();
        let oldest_us = self.state.now_us - self.state.get_wait_us();
        self.requests.retain(|_, request| {
            !request.is_closed || (request.fragment.is_some() && request.arrived_us >= oldest_us)
        });
        let oldest_us = self.state.now_us - self.state.get_expiry_us() - self.state.get_wait_us();
        self.state
            .refusals
            .retain(|refusal| refusal.arrived_us >= oldest_us);
    }

    fn assign_to_track(
        &mut self,
        id: u64,
        (track, segment_number): (&str, Option<u64>),
        bytes: &Bytes,
        arrived_at_us: i64,
        context: &Context,
    ) -> Assignment {
        self.describe_request(id, track, bytes);
        let request = &self.requests[&id];
        let find_run = |request: &Request| {
            self.state
                .runs
                .iter()
                .position(|run| Some(&run.id) == request.run.as_ref())
        };
        let others = self.requests.iter().filter(|(other_id, other)| {
            **other_id != id && other.track == request.track && !other.is_closed
        });
        let query = Query {
            request: id,
            track,
            segment_number,
            bytes,
            arrived_at_us,
            arrived_us: request.arrived_us,
            is_contested: request.is_contested,
            is_synchronized: context.is_synchronized,
            predecessors: (self.state).find_predecessors(
                track,
                request.fragment,
                segment_number,
                request.arrived_us,
            ),
            previous_run: find_run(request),
            busy_runs: others
                .clone()
                .filter_map(|(_, other)| find_run(other))
                .collect(),
        };
        // The decision on the previous segment changes which runs this one fits.
        let reorder_us = 2 * self.state.get_wait_us();
        let is_predecessor = |other: &Request| {
            let starts_us = other
                .fragment
                .zip(request.fragment)
                .map(|(other, own)| own.0.start_us - other.0.start_us);
            other.is_waiting
                && other.arrived_us <= request.arrived_us + JITTER_US
                && starts_us.is_some_and(|distance_us| (1..=reorder_us).contains(&distance_us))
        };
        if others.clone().any(|(_, other)| is_predecessor(other)) {
            return Assignment::Wait;
        }
        let decision = decide_run(&self.state, &query);
        let run_index = match self.apply_decision(decision, &query, context) {
            Ok(Some(run_index)) => run_index,
            Ok(None) => return Assignment::Wait,
            Err(failure) => return Assignment::Refuse(failure),
        };
        let run = &mut self.state.runs[run_index];
        let request = self.requests.entry(id).or_default();
        (request.run, request.is_starting, run.is_stopped) = (Some(run.id.clone()), true, false);
        let own = run
            .tracks
            .get_mut(track)
            .expect("a decision names a run with the track");
        (own.is_observed, own.segment_number) = (true, segment_number);
        let assignment = Assignment::Run {
            run: run.id.clone(),
            track: track.into(),
            init: own.init.0.clone(),
            began_at_us: run.began_at_us,
            shift_us: own.shift_us,
        };
        self.remove_excess_state(track);
        assignment
    }

    /// Stores the time of the request's fragment, and marks the requests that have other samples for it.
    fn describe_request(&mut self, id: u64, track: &str, bytes: &Bytes) {
        let request = self.requests.entry(id).or_default();
        request.track = Some(track.into());
        if request.fragment.is_some() {
            return;
        }
        let Some(fragment) = self
            .state
            .list_inits(track)
            .find_map(|init| read_fragment(bytes, init).ok()?)
        else {
            return;
        };
        let (own, arrived_us) = (FragmentId::compute(&fragment), request.arrived_us);
        request.fragment = Some((own, fragment.end_us));
        let mut is_contested = false;
        for other in self
            .requests
            .values_mut()
            .filter(|other| other.track.as_deref() == Some(track))
        {
            if other.fragment.is_some_and(|(other, _)| {
                other != own && 2 * (other.start_us - own.start_us).abs() < fragment.duration_us()
            }) && (arrived_us - other.arrived_us).abs() <= self.state.get_wait_us()
            {
                (other.is_contested, is_contested) = (true, true);
            }
        }
        self.requests.entry(id).or_default().is_contested = is_contested;
    }

    /// Returns the index of the request's run, or `None` while it waits.
    fn apply_decision(
        &mut self,
        decision: Decision,
        query: &Query,
        context: &Context,
    ) -> Result<Option<usize>, Failure> {
        let (state, name) = (&mut self.state, query.track);
        match decision {
            Decision::Join(run) => Ok(Some(run)),
            Decision::JoinByManifest(run) => {
                state.record_identification(name, query.arrived_us);
                Ok(Some(run))
            }
            Decision::ChangeSection { run, section } => {
                let init = state.sections.remove(section).init;
                let track = state.runs[run]
                    .tracks
                    .get_mut(name)
                    .expect("the request fits this track");
                if !track.init.0.is_equivalent(&init.0) {
                    (track.init, track.init_start_us) = (init, Some(track.timeline.get_end_us()));
                }
                self.is_changed = true;
                Ok(Some(run))
            }
            Decision::Claim(index) => {
                let section = state.sections[index].clone();
                let run = self.start_track(&section, query, context)?;
                Ok(run.inspect(|_| drop(self.state.sections.remove(index))))
            }
            Decision::Jump(run) => {
                // The runs that the encoder may have been are replaced by the new one.
                for run in &mut state.runs {
                    let senders = &query.predecessors.senders;
                    run.is_stopped |= run
                        .tracks
                        .get(name)
                        .is_some_and(|track| senders.contains(&track.opened_us));
                }
                state.refusals.retain(|refusal| refusal.track != name);
                let run = &state.runs[run];
                let section = Section::new(
                    name,
                    run.tracks[name].init.clone(),
                    run.began_at_us,
                    query.arrived_us,
                );
                self.start_track(&section, query, context)
            }
            Decision::Wait => Ok(None),
            Decision::Refuse(candidates) => {
                let is_missing = candidates.unknown_distance_us.is_some()
                    && (candidates.senders.is_empty() || !query.is_contested);
                state.record_refusal(query, self.requests[&query.request].fragment, candidates);
                Err(if is_missing {
                    describe_missing_section(name)
                } else {
                    describe_ambiguity(name)
                })
            }
            Decision::Invalid(error) => Err(error.into()),
        }
    }

    /// Adds the track of `section` to a run, and returns the run's index unless it has to wait.
    fn start_track(
        &mut self,
        section: &Section,
        query: &Query,
        context: &Context,
    ) -> Result<Option<usize>, Failure> {
        let fragment = read_fragment(query.bytes, &section.init.0)?;
        let state = &mut self.state;
        let (index, shift_us) =
            match decide_group(state, query, section, &fragment.unwrap_or_default()) {
                Group::Wait => return Ok(None),
                Group::Existing { run, shift_us } => (run, shift_us),
                Group::New => {
                    state.run_count += 1;
                    state.runs.push(Run {
                        id: format!("{:016x}-{}", context.process_id, state.run_count),
                        began_at_us: section.arrived_at_us,
                        opened_us: section.opened_us,
                        declarations: state.list_unclaimed_declarations(section.opened_us),
                        ..Run::default()
                    });
                    (state.runs.len() - 1, 0)
                }
            };
        let track = Track::new(section, query.arrived_us, shift_us);
        state.runs[index]
            .tracks
            .insert(section.track.clone(), track);
        self.is_changed = true;
        Ok(Some(index))
    }

    fn describe_unknown_track(&self, file: &str) -> Failure {
        let sections = self.state.sections.iter();
        let unused_tracks = Vec::from_iter(sections.map(|section| &*section.track));
        paths::describe_unknown_track(file, &unused_tracks)
    }

    /// Forgets the oldest sections, runs and track names beyond the limits.
    fn remove_excess_state(&mut self, track: &str) {
        let State { runs, sections, .. } = &mut self.state;
        let is_own = |section: &Section| section.track == track && section.request.is_none();
        if sections.iter().filter(|section| is_own(section)).count()
            > MAX_PENDING_SECTIONS_PER_TRACK
        {
            sections.remove(sections.iter().position(is_own).unwrap_or(0));
        }
        loop {
            let tracks = runs
                .iter()
                .flat_map(|run| &run.tracks)
                .map(|(name, track)| (name, &track.init));
            let inits = tracks.chain(
                sections
                    .iter()
                    .map(|section| (&section.track, &section.init)),
            );
            self.files
                .retain(|name, _| inits.clone().any(|(other, _)| other == name));
            let is_full = self.files.len() > MAX_TRACK_NAMES
                || inits.map(|(_, init)| init.0.bytes.len()).sum::<usize>() > MAX_SECTION_BYTES;
            let oldest = runs
                .iter()
                .enumerate()
                .min_by_key(|(_, run)| run.get_sent_us());
            match oldest.map(|(index, _)| index) {
                Some(index) if runs.len() > MAX_RUNS => drop(runs.remove(index)),
                _ if is_full && !sections.is_empty() => drop(sections.remove(0)),
                Some(index) if is_full => drop(runs.remove(index)),
                _ => return,
            }
        }
    }
}

fn describe_ambiguity(track: &str) -> Failure {
    FailureReason::AmbiguousRun.with_message(format!(
        "several encoder runs can have sent this segment of track {track:?}; add a run name to each encoder's URL, as in /v1/cmaf/STREAM/run=NAME/..."
    ))
}

fn describe_missing_section(track: &str) -> Failure {
    FailureReason::MissingInit.with_message(format!(
        "this encoder run has sent no initialization section for track {track:?}; restart the encoder so that it sends one"
    ))
}
