//! Finds the encoder run, and so the initialization section, to which a fragment belongs.
//!
//! All runs use the same paths, and their requests can arrive in any order. So the evidence is the
//! fragment's own request, then its bytes, then its timestamps, and last the times of arrival.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, InitSection};

use super::{
    Context, RequestId,
    ordering::describe_fragment,
    run::{FragmentId, Run},
    session::ROUNDING_TOLERANCE_US,
};
use crate::{
    clock::Time,
    health::{Failure, FailureReason},
    receipt::Receipt,
};

/// No run has this identifier, so all later fragments of a request that is bound to it are refused.
const UNKNOWN_RUN_ID: i64 = i64::MIN;
const MAX_OTHER_RUNS: usize = 3;
const MAX_REFUSED_REQUESTS: usize = 64;
/// A fragment that would be later than this in a replaced run is more likely from a newer one.
pub(super) const MAX_REQUEST_DELAY_US: i64 = 15_000_000;
/// The waits of refused requests make their run's clock late by up to this much.
const CLOCK_TOLERANCE_US: i64 = 1_000_000;
/// A section that no new run has claimed after this time no longer announces a restart.
pub(super) const ANNOUNCEMENT_TIMEOUT_US: i64 = 5_000_000;

/// The runs and the open requests of one track.
pub(super) struct TrackInput {
    /// The run that is published.
    pub current: Option<Run>,
    /// Replaced and refused runs.
    pub other_runs: VecDeque<Run>,
    pub announcement: Announcement,
    /// The upload time of `announcement`, if it was stored in format version 1, without its run.
    pub version_1_upload_us: Option<i64>,
    /// The arrival of the newest stored part. Version 1 would have stored the section of a run that
    /// began before it.
    pub version_1_part_us: Option<i64>,
    pub requests: BTreeMap<RequestId, Request>,
}

/// The latest initialization section.
#[derive(Clone)]
pub(super) struct Announcement {
    pub init: InitSection,
    pub arrival: Time,
    /// No run has claimed the section yet.
    pub is_pending: bool,
}

#[derive(Default)]
pub(super) struct Request {
    pub path_number: Option<u64>,
    /// A section in this request that no fragment has followed yet.
    pub announcement: Option<Announcement>,
    /// The run of the previous fragment, unless a section has followed it.
    pub run_id: Option<i64>,
    /// The hash of the previous fragment, if that was accepted or a repetition.
    pub previous_hash: Option<u64>,
    pub latest_receipt: Option<Receipt>,
    /// A fragment has had its verdict, so the request has waited for its predecessors.
    pub has_waited: bool,
    pub waiting: Option<WaitingFragment>,
    pub verdict: Option<Result<Receipt, Failure>>,
}

pub(super) struct WaitingFragment {
    pub bytes: Bytes,
    pub hash: u64,
    pub arrival: Time,
    pub receipt: Receipt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Owner {
    CurrentRun,
    /// The fragment follows the current run, but so does a changed section in another request.
    Ambiguous,
    /// The current encoder continues with a changed section.
    ReconfiguredRun,
    /// The first fragment of the run that a section has announced.
    NewRun,
    OtherRun(i64),
    /// The current run, in a hole that it has passed.
    SkippedRange,
    /// A run whose section has not arrived.
    UnknownRun,
}

/// A waiting fragment, read with the section of its run.
pub(super) struct Candidate {
    pub request_id: RequestId,
    pub owner: Owner,
    /// It fits its owner, and also the missing media of an earlier run with another section.
    pub is_contested: bool,
    /// It waits until the pace of the track's requests shows whether the current run has ended.
    pub is_suspended: bool,
    pub init: InitSection,
    pub fragment: Fragment,
    pub hash: u64,
    pub arrival: Time,
}

impl Candidate {
    pub fn get_id(&self) -> FragmentId {
        FragmentId {
            start_us: self.fragment.start_us,
            end_us: self.fragment.end_us,
            hash: self.hash,
        }
    }
}

impl TrackInput {
    pub fn new(announcement: Announcement) -> Self {
        Self {
            current: None,
            other_runs: VecDeque::new(),
            announcement,
            version_1_upload_us: None,
            version_1_part_us: None,
            requests: BTreeMap::new(),
        }
    }

    pub fn find_run(&self, id: i64) -> Option<&Run> {
        self.current
            .iter()
            .chain(&self.other_runs)
            .find(|run| run.id == id)
    }

    /// Whether a run other than the current one has recently sent a section or a fragment.
    pub fn has_unpublished_run(&self, now: Time) -> bool {
        let refused = self
            .other_runs
            .iter()
            .filter(|run| run.refused_since_us.is_some());
        let announced_at = (self.announcement.is_pending && self.current.is_some())
            .then_some(self.announcement.arrival);
        let mut arrivals = refused.map(|run| run.arrival).chain(announced_at);
        arrivals.any(|arrival| now.running_us - arrival.running_us <= ANNOUNCEMENT_TIMEOUT_US)
    }

    /// Returns the section of the next fragment of the request `id`, unless that depends on its run.
    pub fn find_certain_init(&self, id: RequestId) -> Option<&InitSection> {
        let request = &self.requests[&id];
        match (request.run_id, &request.announcement) {
            (Some(run_id), _) => Some(&self.find_run(run_id)?.init),
            (None, Some(own)) => Some(&own.init),
            (None, None) => Some(&self.announcement.init)
                .filter(|init| self.current.as_ref().is_none_or(|run| run.init == **init)),
        }
    }

    /// Returns the section that a new run in `request` would have.
    fn find_announcement<'a>(&'a self, request: &'a Request) -> Option<&'a Announcement> {
        let pending = Some(&self.announcement).filter(|announcement| announcement.is_pending);
        request.announcement.as_ref().or(pending)
    }

    /// Attributes each waiting fragment, and refuses those that cannot be parsed.
    pub fn list_candidates(
        &mut self,
        only_request: Option<RequestId>,
        context: &Context,
    ) -> Vec<Candidate> {
        let requests = self
            .requests
            .range(only_request.map_or(0..=RequestId::MAX, |id| id..=id));
        let results = Vec::from_iter(requests.filter_map(|(&id, request)| {
            Some((
                id,
                self.create_candidate(id, request.waiting.as_ref()?, context),
            ))
        }));
        let filter = |(id, result): (_, Result<_, CmafError>)| {
            result
                .map_err(|error| self.set_verdict(id, Err(error.into())))
                .ok()
        };
        let mut candidates = Vec::from_iter(results.into_iter().filter_map(filter));
        self.attribute_burst(&mut candidates, context);
        self.refuse_conflicting_candidates(&mut candidates, context);
        candidates
    }

    /// Refuses the contested requests that have different bytes for one media time. Only one of them
    /// is from the current run, and nothing shows which.
    fn refuse_conflicting_candidates(
        &mut self,
        candidates: &mut Vec<Candidate>,
        context: &Context,
    ) {
        let contested = candidates.iter().filter(|candidate| candidate.is_contested);
        let ids = Vec::from_iter(contested.map(Candidate::get_id));
        let has_conflict = |candidate: &mut Candidate| {
            let own = candidate.get_id();
            candidate.is_contested
                && ids.iter().any(|other| {
                    let overlap_us =
                        own.end_us.min(other.end_us) - own.start_us.max(other.start_us);
                    own.hash != other.hash && overlap_us > ROUNDING_TOLERANCE_US
                })
        };
        for candidate in candidates.extract_if(.., has_conflict) {
            let failure = FailureReason::OtherEncoder.with_message(format!(
                "{} arrived from two encoder runs with different initialization sections",
                describe_fragment(&candidate, context)
            ));
            self.bind_request(candidate.request_id, UNKNOWN_RUN_ID);
            self.set_verdict(candidate.request_id, Err(failure));
        }
    }

    pub fn set_verdict(&mut self, id: RequestId, verdict: Result<Receipt, Failure>) {
        let request = self.requests.entry(id).or_default();
        let waiting = request.waiting.take().filter(|_| verdict.is_ok());
        request.previous_hash = waiting.map(|waiting| waiting.hash);
        request.latest_receipt = verdict.clone().ok().or(request.latest_receipt.take());
        (request.verdict, request.has_waited) = (Some(verdict), true);
    }

    /// Makes the later fragments of the request `id` belong to the run `run_id`.
    pub fn bind_request(&mut self, id: RequestId, run_id: i64) {
        let request = self.requests.entry(id).or_default();
        (request.run_id, request.announcement) = (Some(run_id), None);
    }

    /// Makes the run of `candidate` the current one, and `candidate` its latest fragment.
    pub fn accept_candidate(
        &mut self,
        candidate: &Candidate,
        context: &Context,
    ) -> (&Run, Receipt) {
        let waiting = self.requests[&candidate.request_id].waiting.as_ref();
        let receipt = waiting.expect("a candidate is waiting").receipt.clone();
        let mut run = self.take_advanced_run(candidate, context);
        run.record_accepted(candidate.get_id(), receipt.clone());
        (run.refused_since_us, run.replaced_at_us) = (None, None);
        let announcement_age_us =
            candidate.arrival.running_us - self.announcement.arrival.running_us;
        if announcement_age_us > ANNOUNCEMENT_TIMEOUT_US && self.announcement.init == run.init {
            self.announcement.is_pending = false;
        }
        if let Some(mut replaced) = self.current.take() {
            replaced.replaced_at_us = Some(self.announcement.arrival.wall_us);
            self.insert_other_run(replaced);
        }
        self.set_verdict(candidate.request_id, Ok(receipt.clone()));
        (self.current.insert(run), receipt)
    }

    /// Follows a refused run, so that its next request is not taken for the current run's.
    pub fn refuse_candidate(&mut self, candidate: &Candidate, failure: Failure, context: &Context) {
        match (candidate.owner, &self.current) {
            (Owner::CurrentRun, Some(current)) => {
                self.bind_request(candidate.request_id, current.id)
            }
            (Owner::SkippedRange, _) => {}
            (Owner::OtherRun(id), _) if self.find_run(id).is_none() => {}
            // The run begins at its next key frame.
            (Owner::NewRun, _) if failure.reason == FailureReason::MissingKeyFrame => {}
            _ => {
                let starts_request = self.requests[&candidate.request_id].run_id.is_none();
                let mut run = self.take_advanced_run(candidate, context);
                if starts_request {
                    run.refused_hashes.truncate(MAX_REFUSED_REQUESTS - 1);
                    run.refused_hashes.push_front(candidate.hash);
                }
                run.refused_since_us.get_or_insert(context.now.running_us);
                // The run of an ambiguous request ends with that request.
                if candidate.owner != Owner::Ambiguous {
                    self.insert_other_run(run);
                }
            }
        }
        self.set_verdict(candidate.request_id, Err(failure));
    }

    fn insert_other_run(&mut self, run: Run) {
        self.other_runs.push_front(run);
        self.other_runs.truncate(MAX_OTHER_RUNS);
    }

    /// Removes or creates the run of `candidate`, and advances it to that fragment.
    fn take_advanced_run(&mut self, candidate: &Candidate, context: &Context) -> Run {
        let (fragment, arrival) = (&candidate.fragment, candidate.arrival);
        let existing = match candidate.owner {
            Owner::CurrentRun => self.current.take(),
            Owner::OtherRun(id) => {
                let index = self.other_runs.iter().position(|run| run.id == id);
                index.and_then(|index| self.other_runs.remove(index))
            }
            _ => None,
        };
        let mut run = existing.unwrap_or_else(|| self.create_run(candidate, context));
        let request = &self.requests[&candidate.request_id];
        if request.run_id.is_none() {
            // An encoder that uploads whole segments is silent between its requests.
            let silence_us = arrival.running_us - run.arrival.running_us;
            run.interval_us = if run.is_continued_by(fragment) {
                // Another run's burst may have suspended the previous request, which shortens the silence.
                let min_interval_us = i64::from(self.announcement.is_pending) * run.interval_us;
                silence_us.max(min_interval_us).min(context.target_us)
            } else {
                0
            };
        }
        run.interval_us = run.interval_us.max(fragment.duration_us());
        (run.sequence_number, run.advanced_at_us) =
            (fragment.sequence_number, context.now.running_us);
        (run.path_number, run.is_restored) = (request.path_number, false);
        run.record_arrival(candidate.get_id(), arrival);
        self.bind_request(candidate.request_id, run.id);
        run
    }

    fn create_run(&mut self, candidate: &Candidate, context: &Context) -> Run {
        let runs = self.current.iter().chain(&self.other_runs);
        let id = runs
            .map(|run| run.id + 1)
            .fold(context.now.wall_us, i64::max);
        let mut run = Run::new(
            id,
            candidate.init.clone(),
            candidate.fragment.start_us,
            candidate.arrival,
        );
        if let (Owner::ReconfiguredRun, Some(current)) = (candidate.owner, &self.current) {
            run.first_id = current.first_id;
        }
        if candidate.owner == Owner::NewRun
            && self.current.is_none()
            && self.announcement.arrival.wall_us == 0
        {
            // The section is of version 1, so the encoder is that of the parts which name no run.
            run.first_id = 0;
        }
        run.has_own_init = matches!(candidate.owner, Owner::NewRun | Owner::ReconfiguredRun);
        if run.has_own_init && self.announcement.init == run.init {
            let age_us = candidate.arrival.wall_us - self.announcement.arrival.wall_us;
            // Encoders seldom start before time 0, and often send their section early.
            run.origin_us = (run.first_start_us - age_us).max(0).min(run.first_start_us);
            self.announcement.is_pending = false;
        }
        run
    }

    fn create_candidate(
        &self,
        request_id: RequestId,
        waiting: &WaitingFragment,
        context: &Context,
    ) -> Result<Candidate, CmafError> {
        let request = &self.requests[&request_id];
        let owner = match (&self.current, request.run_id) {
            (Some(current), Some(id)) if current.id == id => Owner::CurrentRun,
            (_, Some(id)) => Owner::OtherRun(id),
            (Some(current), None) => match self.find_owner(current, request, waiting, context)? {
                owner
                    if self.lacks_init(owner)
                        && self.is_latest_announced_run(current, waiting, context)? =>
                {
                    Owner::NewRun
                }
                owner => owner,
            },
            (None, None) if self.is_newer_than_stored_init(waiting, context)? => Owner::UnknownRun,
            (None, None) => Owner::NewRun,
        };
        let run = match owner {
            Owner::NewRun | Owner::ReconfiguredRun => None,
            Owner::OtherRun(id) => self.find_run(id).or(self.current.as_ref()),
            _ => self.current.as_ref(),
        };
        let (init, fragment) = match run {
            Some(run) => (&run.init, run.parse_fragment(&waiting.bytes)?),
            None => {
                let init = &request
                    .announcement
                    .as_ref()
                    .unwrap_or(&self.announcement)
                    .init;
                (init, Fragment::parse(waiting.bytes.clone(), init)?)
            }
        };
        let is_contested = request.run_id.is_none()
            && request.announcement.is_none()
            && self.current.as_ref().is_some_and(|current| match owner {
                Owner::CurrentRun => {
                    current.is_before(&fragment)
                        && (self.other_runs.iter())
                            .any(|other| other.init != *init && may_be_delayed(other, waiting))
                }
                Owner::NewRun => {
                    current.init != *init && may_be_lost_start(current, &fragment, waiting)
                }
                _ => false,
            });
        Ok(Candidate {
            request_id,
            owner,
            is_contested,
            is_suspended: false,
            init: init.clone(),
            fragment,
            hash: waiting.hash,
            arrival: waiting.arrival,
        })
    }

    /// Attributes the first fragment of a request, or the first after a section.
    fn find_owner(
        &self,
        current: &Run,
        request: &Request,
        waiting: &WaitingFragment,
        context: &Context,
    ) -> Result<Owner, CmafError> {
        let fragment = current.parse_fragment(&waiting.bytes)?;
        if let Some(own) = &request.announcement {
            let is_changed = own.init != current.init;
            if request.previous_hash == Some(current.latest.hash)
                && (is_changed || fragment.start_us == current.first_start_us)
            {
                return Ok(Owner::ReconfiguredRun);
            }
            if is_changed {
                let other = self
                    .find_other_run(waiting)
                    .filter(|run| run.init == own.init && fragment.start_us != run.first_start_us);
                return Ok(other.map_or(Owner::NewRun, |run| Owner::OtherRun(run.id)));
            }
        }
        // Only the start of a run can overtake its section by more than the reorder timeout.
        let announcement = self.find_announcement(request).filter(|announcement| {
            announcement.arrival.running_us - waiting.arrival.running_us
                <= context.reorder_timeout_us
                || fragment.start_us <= current.origin_us
        });
        let is_announced_start = |run: &Run, fragment: &Fragment| {
            announcement.is_some_and(|announcement| {
                let age_us = (waiting.arrival.wall_us - announcement.arrival.wall_us).max(0);
                fragment.start_us - run.origin_us <= age_us + fragment.duration_us() / 2
            })
        };
        // The run has been refused from its start, and has now reached the timestamps of `current`.
        let follows_silence = announcement.is_some_and(|announcement| {
            current.arrival < announcement.arrival
                && waiting.arrival.running_us - announcement.arrival.running_us
                    > context.get_hold_us()
        });
        if follows_silence
            && is_announced_start(current, &fragment)
            && current.is_before(&fragment)
            && !self.has_reconnected(current, context)
        {
            return Ok(Owner::NewRun);
        }
        if current.find_receipt(waiting.hash).is_some() {
            if let Some(second) = self.find_second_encoder(waiting, context) {
                return Ok(Owner::OtherRun(second.id));
            }
            let is_restart = is_announced_start(current, &fragment)
                && self.excludes_reconnection(current, &fragment, waiting.hash, context);
            return Ok(if is_restart {
                Owner::NewRun
            } else {
                Owner::CurrentRun
            });
        }

        // A live encoder cannot lose more media than the time for which it was silent.
        let excess_us =
            current.measure_hole(&fragment) - waiting.arrival.measure_since(current.arrival);
        let is_forward = current.is_before(&fragment);
        let closer_run = self.find_closer_run(current, request, waiting, context);
        if let Some(other) = closer_run.or_else(|| self.find_other_run(waiting)) {
            let other_fragment = other.parse_fragment(&waiting.bytes)?;
            let delay_us = current.measure_delay(&fragment, waiting.arrival);
            let other_delay_us = other.measure_delay(&other_fragment, waiting.arrival);
            let continues_other = other.is_continued_by(&other_fragment);
            let fits_current = if closer_run.is_some() || !is_forward {
                false
            } else if repeats_content(current, other)
                || (other.init.timescale != current.init.timescale
                    && current.is_continued_by(&fragment)
                    && (!continues_other || is_next_request(current, request, &fragment)))
            {
                true
            } else if has_outlived(other, current, context) {
                delay_us.abs() <= other_delay_us.abs() + context.reorder_timeout_us
            } else {
                delay_us >= -context.reorder_timeout_us
                    || (current.is_in_burst(waiting.arrival) && current.is_continued_by(&fragment))
            };
            if !fits_current && (continues_other || !is_announced_start(other, &other_fragment)) {
                // A section can arrive after the first fragments of its run.
                let has_late_init = !other.has_own_init
                    && announcement.is_some_and(|announcement| {
                        announcement.arrival.wall_us - other.id <= context.get_hold_us()
                            || (other.is_before(&other_fragment)
                                && waiting.arrival.running_us - announcement.arrival.running_us
                                    >= context.get_hold_us())
                            || request.announcement.is_some()
                    });
                return Ok(if has_late_init {
                    Owner::NewRun
                } else {
                    Owner::OtherRun(other.id)
                });
            }
        }
        if !is_forward
            && current.lacks_media(&fragment, waiting.arrival.wall_us)
            && !is_announced_start(current, &fragment)
            && (announcement.is_none() || !current.has_overlap(&fragment))
        {
            return Ok(Owner::SkippedRange);
        }
        let numbers = request.path_number.zip(current.path_number);
        let has_lower_number = numbers.is_some_and(|(number, latest)| number < latest);
        let is_current = if current.is_continued_by(&fragment) {
            true
        } else if is_forward
            && (excess_us <= context.target_us
                || current.measure_delay(&fragment, waiting.arrival) >= -context.reorder_timeout_us)
        {
            let has_restarted_counter = has_lower_number
                || (1..current.sequence_number).contains(&fragment.sequence_number);
            match announcement {
                Some(_) => !has_restarted_counter,
                None => {
                    !(self.may_have_missed_restart(current)
                        && (has_lower_number
                            || (fits_missed_restart(current, &fragment, waiting, context)
                                && !self.has_caught_up(current, context))))
                }
            }
        } else if announcement.is_some() {
            false
        } else if is_next_request(current, request, &fragment) {
            true
        } else if let Some(other) = (self.find_nearby_run(waiting, context))
            .filter(|other| !(is_forward && repeats_content(current, other)))
        {
            return Ok(if other.is_before(&other.parse_fragment(&waiting.bytes)?) {
                Owner::OtherRun(other.id)
            } else {
                Owner::UnknownRun
            });
        } else {
            numbers.map_or(is_forward, |(number, latest)| number > latest)
        };
        Ok(match announcement {
            Some(_) if !is_current => Owner::NewRun,
            None if !is_current => Owner::UnknownRun,
            Some(announcement) if may_reconfigure(current, announcement, &fragment, context) => {
                self.resolve_ambiguity(current, context)
            }
            _ => Owner::CurrentRun,
        })
    }

    /// Whether `waiting` is from a run that began after the upload of a section of version 1. Its
    /// timestamp is then nearer to 0 than to the age of that section.
    fn is_newer_than_stored_init(
        &self,
        waiting: &WaitingFragment,
        context: &Context,
    ) -> Result<bool, CmafError> {
        let Some(uploaded_at_us) = self.version_1_upload_us else {
            return Ok(false);
        };
        let end_us = Fragment::parse(waiting.bytes.clone(), &self.announcement.init)?.end_us;
        let delay_us = waiting.arrival.wall_us - uploaded_at_us - end_us;
        let may_be_new = (self.version_1_part_us)
            .is_none_or(|time_us| end_us <= waiting.arrival.wall_us - time_us + context.target_us);
        Ok(may_be_new
            && delay_us > 2 * context.get_hold_us()
            && (delay_us > end_us || !self.other_runs.is_empty()))
    }

    fn lacks_init(&self, owner: Owner) -> bool {
        match owner {
            Owner::OtherRun(id) => self.find_run(id).is_some_and(|run| !run.has_own_init),
            _ => owner == Owner::UnknownRun,
        }
    }

    /// Whether `waiting` is from a run that began with the latest section, although a stray fragment
    /// has claimed that section for `current`.
    fn is_latest_announced_run(
        &self,
        current: &Run,
        waiting: &WaitingFragment,
        context: &Context,
    ) -> Result<bool, CmafError> {
        let end_us = Fragment::parse(waiting.bytes.clone(), &self.announcement.init)?.end_us;
        let age_us = waiting.arrival.wall_us - self.announcement.arrival.wall_us;
        Ok(
            waiting.arrival.measure_since(current.arrival) > context.get_hold_us()
                && (age_us - end_us).abs() <= context.get_hold_us(),
        )
    }

    /// Returns the other run that `waiting` repeats or continues exactly, or else one that could have
    /// produced it.
    fn find_other_run(&self, waiting: &WaitingFragment) -> Option<&Run> {
        let ranked = self.other_runs.iter().filter_map(|run| {
            let fragment = run.parse_fragment(&waiting.bytes).ok()?;
            let delay_us = run.measure_delay(&fragment, waiting.arrival);
            let has_outlived_current =
                (self.current.as_ref()).is_some_and(|current| run.arrival > current.arrival);
            let evidence = [
                run.find_receipt(waiting.hash).is_some()
                    || run.refused_hashes.contains(&waiting.hash),
                run.is_continued_by(&fragment),
                delay_us <= MAX_REQUEST_DELAY_US
                    && run
                        .replaced_at_us
                        .is_some_and(|time_us| run.lacks_media(&fragment, time_us)),
                has_outlived_current && run.is_before(&fragment) && delay_us >= -CLOCK_TOLERANCE_US,
                // A late request of a run whose section is missing.
                has_outlived_current
                    && !run.has_own_init
                    && (run.first_start_us..run.latest.start_us).contains(&fragment.start_us)
                    && delay_us <= MAX_REQUEST_DELAY_US,
            ];
            Some((evidence.iter().position(|&holds| holds)?, run))
        });
        ranked.min_by_key(|(rank, _)| *rank).map(|(_, run)| run)
    }

    /// Returns a refused run with another timescale that is due to send `waiting`, and has stronger
    /// evidence for it than `current`. The fragment's times depend on each run's timescale.
    fn find_closer_run(
        &self,
        current: &Run,
        request: &Request,
        waiting: &WaitingFragment,
        context: &Context,
    ) -> Option<&Run> {
        let rank_run = |run: &Run, other: &Run| {
            let fragment = run.parse_fragment(&waiting.bytes).ok()?;
            let is_continued = run.is_continued_by(&fragment);
            Some((
                is_continued,
                is_next_request(run, request, &fragment),
                !has_outlived(other, run, context),
                (!is_continued).then(|| -run.measure_delay(&fragment, waiting.arrival).abs()),
            ))
        };
        self.other_runs.iter().find(|run| {
            run.refused_since_us.is_some()
                && run.init.timescale != current.init.timescale
                && is_due(run, waiting, 2 * context.get_hold_us())
                && rank_run(run, current) > rank_run(current, run)
        })
    }

    /// Returns the refused encoder that is due to send `waiting`. It may have the same content as the
    /// current one, so equal bytes prove nothing.
    fn find_second_encoder(&self, waiting: &WaitingFragment, context: &Context) -> Option<&Run> {
        (self.other_runs.iter())
            .find(|run| run.replaced_at_us.is_none() && is_due(run, waiting, context.get_hold_us()))
    }

    /// Returns the other run that could have reached the time of `waiting` by now.
    fn find_nearby_run(&self, waiting: &WaitingFragment, context: &Context) -> Option<&Run> {
        self.other_runs.iter().find(|run| {
            let limit_us =
                run.latest.end_us + waiting.arrival.measure_since(run.arrival) + context.target_us;
            run.parse_fragment(&waiting.bytes)
                .is_ok_and(|fragment| (run.first_start_us..=limit_us).contains(&fragment.start_us))
        })
    }

    /// Whether one of the newest requests is on time for `run`, so that the others are its backlog.
    fn has_caught_up(&self, run: &Run, context: &Context) -> bool {
        const NEWEST_REQUEST_COUNT: usize = 8;
        let newest = self
            .requests
            .values()
            .rev()
            .filter_map(|request| request.waiting.as_ref());
        newest.take(NEWEST_REQUEST_COUNT).any(|waiting| {
            run.parse_fragment(&waiting.bytes).is_ok_and(|fragment| {
                run.is_before(&fragment)
                    && run.measure_delay(&fragment, waiting.arrival).abs() <= context.get_hold_us()
            })
        })
    }

    pub fn may_have_missed_restart(&self, current: &Run) -> bool {
        let mut unknown_runs = self.other_runs.iter().filter(|run| !run.has_own_init);
        current.is_restored || unknown_runs.any(|run| run.arrival > current.arrival)
    }

    /// A changed section belongs to the current encoder only if no other run claims it in time.
    fn resolve_ambiguity(&self, current: &Run, context: &Context) -> Owner {
        let announced_at_us = self.announcement.arrival.running_us;
        let deadline_us = announced_at_us + context.get_hold_us();
        let unbound = self
            .requests
            .values()
            .filter(|request| request.run_id.is_none());
        let mut is_encoder_alive = context.now.running_us >= deadline_us
            && context
                .peers
                .iter()
                .any(|peer| announced_at_us - peer.announced_at.running_us > context.get_hold_us());
        for waiting in unbound.filter_map(|request| request.waiting.as_ref()) {
            let successor = current
                .parse_fragment(&waiting.bytes)
                .ok()
                .filter(|fragment| {
                    current.is_before(fragment)
                        && current.measure_hole(fragment)
                            <= waiting.arrival.measure_since(current.arrival) + context.target_us
                });
            if successor.is_none() && current.find_receipt(waiting.hash).is_none() {
                return Owner::CurrentRun;
            }
            // Media that is older than the section can be a late request of an encoder that has exited.
            is_encoder_alive |= waiting.arrival.running_us >= deadline_us
                && successor.is_some_and(|fragment| {
                    current.measure_delay(&fragment, self.announcement.arrival) <= 0
                });
        }
        if is_encoder_alive {
            Owner::ReconfiguredRun
        } else {
            Owner::Ambiguous
        }
    }
}

/// Whether `current` has replaced `other` with the same bytes, so that it will send that run's later ones too.
fn repeats_content(current: &Run, other: &Run) -> bool {
    other.replaced_at_us.is_some() && other.find_receipt(current.latest.hash).is_some()
}

/// Whether `run` has continued to send after `other` had stopped.
fn has_outlived(run: &Run, other: &Run, context: &Context) -> bool {
    run.arrival.running_us - other.arrival.running_us > context.get_hold_us()
        || (other.is_restored && !run.is_restored)
}

/// Whether `run` has its own section, and `waiting` follows it with less than `max_delay_us`.
fn is_due(run: &Run, waiting: &WaitingFragment, max_delay_us: i64) -> bool {
    run.has_own_init
        && run.parse_fragment(&waiting.bytes).is_ok_and(|fragment| {
            run.is_before(&fragment)
                && (-CLOCK_TOLERANCE_US..max_delay_us)
                    .contains(&run.measure_delay(&fragment, waiting.arrival))
        })
}

/// Whether `fragment` can be from a delayed request with which `run` began.
fn may_be_lost_start(run: &Run, fragment: &Fragment, waiting: &WaitingFragment) -> bool {
    (fragment.end_us..MAX_REQUEST_DELAY_US).contains(&run.first_start_us)
        && run.measure_delay(fragment, waiting.arrival) <= 2 * MAX_REQUEST_DELAY_US
}

/// Whether `waiting` can be a delayed request of `run`, if that has been replaced.
fn may_be_delayed(run: &Run, waiting: &WaitingFragment) -> bool {
    run.parse_fragment(&waiting.bytes).is_ok_and(|fragment| {
        run.replaced_at_us
            .is_some_and(|time_us| run.lacks_media(&fragment, time_us))
            && (run.is_continued_by(&fragment)
                || run.measure_delay(&fragment, waiting.arrival) <= MAX_REQUEST_DELAY_US)
    })
}

/// Whether the encoder's counters show that no request lies between `run` and `request`.
pub(super) fn is_next_request(run: &Run, request: &Request, fragment: &Fragment) -> bool {
    match request.path_number.zip(run.path_number) {
        Some((number, latest)) if number.wrapping_sub(latest) == 1 => true,
        Some((number, latest)) if number < latest => false,
        _ => is_next_in_sequence(run, fragment),
    }
}

pub(super) fn is_next_in_sequence(run: &Run, fragment: &Fragment) -> bool {
    run.sequence_number > 0 && fragment.sequence_number.wrapping_sub(run.sequence_number) == 1
}

/// Whether `fragment` is too late for the clock of `run`, but not for a run that began at
/// time 0 while the gateway was down.
fn fits_missed_restart(
    run: &Run,
    fragment: &Fragment,
    waiting: &WaitingFragment,
    context: &Context,
) -> bool {
    let silence_us = waiting.arrival.measure_since(run.arrival);
    silence_us - (fragment.end_us - run.latest.end_us) > context.target_us
        && fragment.start_us
            <= silence_us.min(waiting.arrival.wall_us - run.listened_until_us) + context.target_us
}

/// An encoder sends a changed section when it has produced all media of the previous one.
fn may_reconfigure(
    run: &Run,
    announcement: &Announcement,
    fragment: &Fragment,
    context: &Context,
) -> bool {
    let announced_at_us = run.clock.estimate_media_time(announcement.arrival.wall_us);
    announcement.init != run.init
        && fragment.independent
        && run.latest.end_us <= announced_at_us + context.reorder_timeout_us
        && (context.check_media)(&announcement.init, 0).is_ok()
}
