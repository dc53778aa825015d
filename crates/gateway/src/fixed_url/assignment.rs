//! Decides which run has sent a request. A request joins the only live run that it fits.

use std::collections::BTreeSet;

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, FragmentReader, InitSection};

use super::{
    state::{Run, Section, State, Track},
    timeline::{JITTER_US, Relation},
};

/// An encoder that reconnects repeats up to this many segments.
const REPEATED_SEGMENTS: i64 = 2;
/// A request that skips more than this, and is faster than real time, has other timestamps.
const MAX_SKIP_US: i64 = 60_000_000;

/// A request's first fragment, and what else is known about the request.
pub(super) struct Query<'a> {
    pub request: u64,
    pub track: &'a str,
    pub segment_number: Option<u64>,
    pub bytes: &'a Bytes,
    pub arrived_at_us: i64,
    pub arrived_us: i64,
    /// Another request had other samples for the same time.
    pub is_contested: bool,
    /// The cluster clock includes the time for which the gateway was down.
    pub is_synchronized: bool,
    /// The candidates of the refused request that this one follows.
    pub previous_senders: BTreeSet<i64>,
    /// The run of the request's earlier fragments.
    pub previous_run: Option<usize>,
    /// The runs to which another open request of this track is assigned.
    pub busy_runs: Vec<usize>,
    /// The arrival and the end of the track's latest fragment that had no section.
    pub foreign_clock: Option<(i64, i64)>,
}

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
    /// The run's encoder continues with other timestamps.
    Jump(usize),
    Wait,
    /// Holds the `opened_us` of each track and section that can have sent the request.
    Ambiguous(BTreeSet<i64>),
    MissingSection,
    Invalid(CmafError),
}

/// Of the runs that a request fits, only those with the first rank count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// A live run lacks the media, and can have produced it by now.
    Timely,
    /// It continues a live run that starts a burst.
    Accelerated,
    Repeated,
    /// An expired run lacks the media.
    Delayed,
    /// It is ahead of a live run's clock.
    Early,
}

struct Fit<'a> {
    index: usize,
    run: &'a Run,
    track: &'a Track,
    fragment: Fragment,
    relation: Relation,
    rank: Option<Rank>,
}

struct Assignment<'a> {
    state: &'a State,
    query: &'a Query<'a>,
    /// One for each run whose section can read the fragment.
    fits: Vec<Fit<'a>>,
}

/// Returns the first fragment that `bytes` gives with `init`, or `None` if it has no samples.
pub(super) fn read_fragment(
    bytes: &Bytes,
    init: &InitSection,
) -> Result<Option<Fragment>, CmafError> {
    let fragments = FragmentReader::default().read_fragments(bytes.clone(), init)?;
    Ok(fragments.into_iter().next())
}

pub(super) fn decide_run(state: &State, query: &Query) -> Decision {
    let fits = state.list_tracks(query.track);
    let fits = fits.filter_map(|(index, track)| Fit::new(state, query, index, track));
    let assignment = Assignment {
        state,
        query,
        fits: fits.collect(),
    };
    let mut sections = state.sections.iter().enumerate();
    match sections.rfind(|(_, section)| section.request == Some(query.request)) {
        Some((index, section)) => assignment.decide_with_own_section(index, section),
        None => assignment.check_sender(assignment.decide_without_section()),
    }
}

impl<'a> Fit<'a> {
    fn new(state: &'a State, query: &Query, index: usize, track: &'a Track) -> Option<Self> {
        let (timeline, init) = (&track.timeline, &track.init.0);
        let fragment = read_fragment(query.bytes, init).ok()??;
        let fragment = fragment
            .extend_wrapped_time(init, timeline.get_end_us())
            .ok()?;
        let relation = match timeline.classify_fragment(&fragment, state.get_expiry_us()) {
            Relation::Fills if Some(fragment.start_us) < track.init_start_us => Relation::Conflicts,
            relation => relation,
        };
        let skip_us = fragment.start_us - timeline.get_end_us();
        let is_early = timeline.is_early(&fragment, query.arrived_at_us)
            || (skip_us > state.get_expiry_us()
                && fragment.start_us > timeline.estimate_time_us(query.arrived_at_us));
        let rank = match (
            relation,
            state.is_track_expired(query.track, index),
            is_early,
        ) {
            (Relation::Conflicts, ..) | (Relation::Skips, true, true) => None,
            (Relation::Repeats, ..) => Some(Rank::Repeated),
            (_, true, _) => Some(Rank::Delayed),
            _ if query.previous_senders.contains(&track.opened_us) => Some(Rank::Timely),
            (Relation::Continues, _, true) => Some(Rank::Accelerated),
            (Relation::Skips, _, true) => Some(Rank::Early),
            _ => Some(Rank::Timely),
        };
        Some(Self {
            index,
            run: &state.runs[index],
            track,
            fragment,
            relation,
            rank,
        })
    }

    /// How much later than the run's fastest request this one is.
    fn measure_delay_us(&self, query: &Query) -> i64 {
        self.track.timeline.estimate_time_us(query.arrived_at_us) - self.fragment.end_us
    }

    /// Whether the same samples decode in the same way with `init`.
    fn has_same_decoder(&self, init: &InitSection) -> bool {
        let own = &self.track.init.0;
        own.is_equivalent(init)
            || (!own.is_video()
                && (&own.codecs, own.format, own.timescale)
                    == (&init.codecs, init.format, init.timescale))
    }
}

impl Assignment<'_> {
    /// The section is certain, so only the run is in question.
    fn decide_with_own_section(&self, index: usize, section: &Section) -> Decision {
        if let Err(error) = read_fragment(self.query.bytes, &section.init.0) {
            return Decision::Invalid(error);
        }
        let Some(fit) = self.select_fits().into_iter().max_by_key(|fit| {
            (
                Some(fit.index) == self.query.previous_run,
                fit.relation == Relation::Continues,
                fit.track.sent_us,
            )
        }) else {
            return Decision::Claim(index);
        };
        let change = Decision::ChangeSection {
            run: fit.index,
            section: index,
        };
        let is_equivalent = fit.track.init.0.is_equivalent(&section.init.0);
        match fit.relation {
            Relation::Continues if self.query.busy_runs.contains(&fit.index) => {
                self.wait_for(Decision::Claim(index))
            }
            Relation::Continues if can_replace(&fit.track.init.0, &section.init.0) => change,
            Relation::Fills if is_equivalent && fit.rank == Some(Rank::Timely) => change,
            Relation::Repeats if is_equivalent => match self.decide_repetition(fit, index) {
                Decision::Join(_) => change,
                decision => decision,
            },
            // The request may have overtaken the previous one.
            Relation::Skips
                if fit.rank == Some(Rank::Timely) && self.query.busy_runs.contains(&fit.index) =>
            {
                self.wait_for(Decision::Claim(index))
            }
            _ => Decision::Claim(index),
        }
    }

    fn decide_without_section(&self) -> Decision {
        let fits = self.select_fits();
        let sections = self.list_sections(false);
        let section = match &sections[..] {
            [] => None,
            [.., (index, newest)] => {
                let is_unique = sections
                    .iter()
                    .all(|(_, other)| other.init.0.is_equivalent(&newest.init.0));
                Some(if is_unique { Ok(*index) } else { Err(()) })
            }
        };
        let claim = match section {
            Some(Ok(index)) if self.state.sections[index].request.is_none() => {
                Decision::Claim(index)
            }
            // The section's own request may still bring media.
            Some(Ok(_)) => self.wait_for(Decision::MissingSection),
            Some(Err(())) => self.wait_for(self.refuse()),
            None => Decision::MissingSection,
        };
        let fit = match self.select_one_fit(&fits) {
            Ok(fit) => fit,
            Err(Decision::MissingSection) if section.is_none() => return self.decide_without_fit(),
            Err(Decision::MissingSection) => return claim,
            Err(decision) => return decision,
        };
        if sections.is_empty() {
            return self.confirm_fit(fit);
        }
        let mut other_sections = sections.iter().filter(|(_, section)| {
            !fit.track.init.0.is_equivalent(&section.init.0)
                && !section.is_foreign
                && (fit.relation == Relation::Fills
                    || can_replace(&fit.track.init.0, &section.init.0))
        });
        let other_section = other_sections.next_back();
        let (index, newest) = sections[sections.len() - 1];
        match (fit.relation, fit.rank) {
            (Relation::Repeats, _)
                if !matches!(claim, Decision::Claim(_)) && !self.is_recent(fit) =>
            {
                claim
            }
            (Relation::Repeats, _) if fit.has_same_decoder(&newest.init.0) => {
                self.decide_repetition(fit, index)
            }
            (Relation::Repeats, _) => self.wait_for(Decision::Join(fit.index)),
            (Relation::Continues, _)
                if other_section.is_none() && self.has_run_restarted(fit, newest) =>
            {
                claim
            }
            (Relation::Continues | Relation::Fills, _) if other_section.is_none() => {
                self.confirm_fit(fit)
            }
            (_, Some(Rank::Early)) if -fit.measure_delay_us(self.query) > MAX_SKIP_US => claim,
            // The request is either the run's or the section's first. The other one shows itself within the wait.
            _ if fit.run.has_sent_manifest_after(self.query.arrived_us)
                && !self.query.is_contested =>
            {
                self.wait_for(Decision::JoinByManifest(fit.index))
            }
            _ if self.query.is_contested => self.wait_for(self.refuse()),
            (Relation::Continues | Relation::Skips, Some(Rank::Timely))
                if let (Decision::Claim(section), Some(_)) = (&claim, other_section)
                    && (fit.relation == Relation::Continues
                        || fit
                            .run
                            .has_continued_after(self.query.track, newest.opened_us)) =>
            {
                self.decide_section_change(fit, *section)
            }
            (Relation::Skips, _) => self.wait_for(claim),
            _ => self.wait_for(self.refuse()),
        }
    }

    /// Returns the fits of the best rank. A run that lacks the fragment takes it from one that has it
    /// only if it would send the same bytes.
    fn select_fits(&self) -> Vec<&Fit<'_>> {
        let repeated = self
            .fits
            .iter()
            .find(|fit| fit.relation == Relation::Repeats);
        let fits = self.fits.iter().filter(|fit| {
            fit.rank.is_some()
                && repeated.is_none_or(|repeated| {
                    fit.relation == Relation::Repeats
                        || repeated.has_same_decoder(&fit.track.init.0)
                })
        });
        let rank = fits.clone().filter_map(|fit| fit.rank).min();
        // A late request is no more likely than an early one.
        let is_late = |fit: &Fit| {
            fit.rank != Some(Rank::Timely) || fit.measure_delay_us(self.query) > JITTER_US
        };
        let rank = rank.max(fits.clone().all(is_late).then_some(Rank::Accelerated));
        // The first requests of a burst overtake each other before the burst is recognized.
        let (state, query) = (self.state, self.query);
        let is_overdue =
            |fit: &Fit| fit.rank > rank || fit.measure_delay_us(query) > state.get_wait_us();
        let is_starting = |fit: &Fit| {
            fit.rank == Some(Rank::Early)
                && query.arrived_us - fit.track.opened_us <= state.get_wait_us()
                && fit.fragment.start_us - fit.track.timeline.get_end_us()
                    <= REPEATED_SEGMENTS * state.target_duration_us
        };
        let may_be_burst = repeated.is_none() && fits.clone().all(is_overdue);
        fits.filter(|fit| fit.rank <= rank || (may_be_burst && is_starting(fit)))
            .collect()
    }

    fn select_one_fit<'f>(&self, fits: &[&'f Fit<'f>]) -> Result<&'f Fit<'f>, Decision> {
        let latest = *fits
            .iter()
            .max_by_key(|fit| fit.track.sent_us)
            .ok_or(Decision::MissingSection)?;
        let mut previous = fits
            .iter()
            .filter(|fit| Some(fit.index) == self.query.previous_run);
        if let Some(fit) = previous
            .next()
            .or((fits.len() == 1 || latest.relation == Relation::Repeats).then_some(&latest))
        {
            return Ok(fit);
        }
        let is_interchangeable = |fit: &&Fit| {
            fit.index == latest.index
                || (fit.track.init.0.is_equivalent(&latest.track.init.0)
                    && fit
                        .track
                        .timeline
                        .is_interchangeable(&latest.track.timeline))
        };
        if fits.iter().all(is_interchangeable) {
            // The first copy goes to the oldest run that still sends, and the second then conflicts with that.
            let newest_opened_us = fits.iter().map(|fit| fit.track.opened_us).max();
            let oldest = fits
                .iter()
                .find(|fit| Some(fit.track.sent_us) >= newest_opened_us);
            return Ok(oldest.unwrap_or(&latest));
        }
        if fits.iter().all(|fit| fit.rank == Some(Rank::Delayed)) {
            let mut exact = fits.iter().filter(|fit| fit.relation != Relation::Skips);
            match (exact.next(), exact.next()) {
                (Some(fit), None) => return Ok(fit),
                (None, _) if !self.list_sections(false).is_empty() => {
                    return Err(Decision::MissingSection);
                }
                _ => {}
            }
        }
        // The last segment of an encoder is followed by no manifest, but preceded by one.
        let since_us = self.query.arrived_us - self.state.target_duration_us;
        let mut identified = fits
            .iter()
            .filter(|fit| fit.run.has_sent_manifest_after(since_us));
        let all_have_manifests = fits.iter().all(|fit| !fit.run.manifests.is_empty());
        Err(self.wait_for(match (identified.next(), identified.next()) {
            (Some(fit), None)
                if all_have_manifests
                    && fit.run.has_sent_manifest_after(self.query.arrived_us)
                    && !self.query.is_contested =>
            {
                Decision::JoinByManifest(fit.index)
            }
            _ => self.refuse(),
        }))
    }

    /// Checks the only fit against encoders that the gateway knows little or nothing about.
    fn confirm_fit(&self, fit: &Fit) -> Decision {
        let (query, join) = (self.query, Decision::Join(fit.index));
        if fit.relation == Relation::Repeats {
            return match self.is_recent(fit) {
                true => join,
                // The section of a restart on the same content may still be in flight.
                false => self.wait_for(self.claim_expired_section().unwrap_or(join)),
            };
        }
        if !fit.track.is_observed
            && !query.is_synchronized
            && self.state.now_us - query.arrived_us < JITTER_US
        {
            return Decision::Wait;
        }
        // After a restart without the origins, the gateway does not know for how long it was down.
        if fit.rank == Some(Rank::Early) && (fit.track.is_observed || query.is_synchronized) {
            let skip_us = fit.fragment.start_us - fit.track.timeline.get_end_us();
            return match -fit.measure_delay_us(query) > self.state.get_wait_us() {
                true if skip_us <= MAX_SKIP_US
                    && !self.has_next_number(fit)
                    && query.foreign_clock.is_none() =>
                {
                    self.wait_for(join)
                }
                true => self.decide_without_fit(),
                false => join,
            };
        }
        if self.may_be_unknown_encoder(fit) {
            return match fit.run.has_sent_manifest_after(query.arrived_us) {
                true => join,
                false => self.wait_for(
                    self.claim_expired_section()
                        .unwrap_or(Decision::MissingSection),
                ),
            };
        }
        let mut others = self.fits.iter().filter(|other| {
            other.index != fit.index && !other.track.init.0.is_equivalent(&fit.track.init.0)
        });
        let is_due = |other: &Fit| match other.relation {
            // A request that an expired run never delivered has the same timestamps.
            Relation::Continues => other.rank == Some(Rank::Delayed),
            // The requests of a burst overtake each other.
            Relation::Skips => {
                fit.relation != Relation::Continues
                    && self.state.now_us - other.track.opened_us < self.state.get_wait_us()
            }
            _ => false,
        };
        let has_rival = others.any(is_due);
        if query.is_contested && (has_rival || fit.rank == Some(Rank::Delayed)) {
            return self.refuse();
        }
        if has_rival && self.state.now_us - query.arrived_us < JITTER_US {
            return Decision::Wait;
        }
        join
    }

    /// The request repeats media of `fit`, after a section with which it can also start a run.
    fn decide_repetition(&self, fit: &Fit, section_index: usize) -> Decision {
        let (state, section) = (self.state, &self.state.sections[section_index]);
        let (join, claim) = (Decision::Join(fit.index), Decision::Claim(section_index));
        let timeline = &fit.track.timeline;
        if self.is_recent(fit) {
            return join;
        }
        if (!fit.run.manifests.is_empty() && state.has_new_manifest_after(fit.track.opened_us))
            || state.find_sibling_run(section).is_some()
            || !fit.track.init.0.is_equivalent(&section.init.0)
            || timeline.get_end_us() - fit.fragment.start_us
                > REPEATED_SEGMENTS * state.get_wait_us()
            || section.opened_us - fit.track.sent_us > state.get_wait_us()
        {
            return claim;
        }
        if fit
            .run
            .has_continued_after(self.query.track, section.opened_us)
        {
            return join;
        }
        let has_one_segment =
            timeline.get_end_us() - timeline.get_start_us() <= state.get_wait_us();
        self.wait_for(if has_one_segment { join } else { claim })
    }

    /// The request follows the media of `fit`, and another section that no request has claimed.
    fn decide_section_change(&self, fit: &Fit, section_index: usize) -> Decision {
        let (state, section) = (self.state, &self.state.sections[section_index]);
        // An encoder that uploads whole segments sends its first one that much after its section.
        if state.now_us < section.opened_us + fit.fragment.duration_us() + state.get_wait_us() {
            return Decision::Wait;
        }
        // With new sections for the other tracks too, the segment can be the last before a restart.
        let may_be_last = fit.relation == Relation::Continues
            && state.is_run_replaced(fit.run, section)
            && !state.has_new_manifest_after(fit.track.sent_us);
        self.wait_for(match may_be_last {
            true => Decision::Ambiguous(BTreeSet::new()),
            false => Decision::ChangeSection {
                run: fit.index,
                section: section_index,
            },
        })
    }

    /// No run fits, and no live section is pending.
    fn decide_without_fit(&self) -> Decision {
        let (state, query) = (self.state, self.query);
        if let Some(run) = query.previous_run {
            return Decision::Jump(run);
        }
        let results = state
            .list_inits(query.track)
            .map(|init| read_fragment(query.bytes, init));
        if let Some(Err(error)) = results.reduce(Result::or) {
            return Decision::Invalid(error);
        }
        let mut jumps = self.fits.iter().filter(|fit| {
            self.has_next_number(fit)
                && fit.track.sent_us <= query.arrived_us + JITTER_US
                && !state.is_track_expired(query.track, fit.index)
        });
        match (self.claim_expired_section(), jumps.next(), jumps.next()) {
            (_, Some(fit), None) if query.foreign_clock.is_none() => {
                self.wait_for(Decision::Jump(fit.index))
            }
            (Some(claim), ..) => self.wait_for(claim),
            // Only the first request waits for a section that it has overtaken.
            _ if query.foreign_clock.is_some() => Decision::MissingSection,
            _ => self.wait_for(Decision::MissingSection),
        }
    }

    /// Whether an encoder whose section the gateway has missed can be at the time of the fragment.
    fn may_be_unknown_encoder(&self, fit: &Fit) -> bool {
        let (query, timeline) = (self.query, &fit.track.timeline);
        let delay_us = fit.measure_delay_us(query);
        let is_foreign = query.foreign_clock.is_some_and(|(at_us, end_us)| {
            let distance_us = (end_us + (query.arrived_at_us - at_us) - fit.fragment.end_us).abs();
            distance_us + JITTER_US < delay_us.min(self.state.get_wait_us())
        });
        let has_missed_requests = fit.relation == Relation::Skips || !fit.track.is_observed;
        let silence_us = query.arrived_at_us - timeline.latest_at_us;
        is_foreign
            || (has_missed_requests
                && delay_us > self.state.get_wait_us()
                && fit.fragment.start_us - timeline.get_start_us() <= silence_us + JITTER_US)
    }

    /// Whether the run's other tracks have gone on as the run that started with `section`.
    fn has_run_restarted(&self, fit: &Fit, section: &Section) -> bool {
        self.state.find_sibling_run(section).is_some()
            && self.state.now_us - section.opened_us >= self.state.get_wait_us()
            && fit.run.tracks.len() > 1
            && !fit
                .run
                .has_continued_after(self.query.track, section.opened_us)
    }

    /// Whether the fragment is one that a reconnecting encoder repeats, and a restarted one does not start with.
    fn is_recent(&self, fit: &Fit) -> bool {
        let (timeline, start_us) = (&fit.track.timeline, fit.fragment.start_us);
        start_us > timeline.get_start_us()
            && timeline.get_end_us() - start_us <= REPEATED_SEGMENTS * self.state.get_wait_us()
    }

    fn has_next_number(&self, fit: &Fit) -> bool {
        match (self.query.segment_number, fit.track.segment_number) {
            // A number that is a time jumps with the timestamps.
            (Some(number), Some(previous))
                if fit.relation == Relation::Skips
                    && number == fit.fragment.start_ticks.unsigned_abs() =>
            {
                number > previous
            }
            (Some(number), Some(previous)) => Some(number) == previous.checked_add(1),
            _ => Some(fit.fragment.sequence_number) == fit.track.sequence_number.checked_add(1),
        }
    }

    /// An encoder can wait for its input long after it has sent its sections.
    fn claim_expired_section(&self) -> Option<Decision> {
        let sections = self.list_sections(true);
        let (index, newest) = sections.last()?;
        let is_unique = sections
            .iter()
            .all(|(_, other)| other.init.0.is_equivalent(&newest.init.0));
        let is_observed = self.fits.iter().all(|fit| fit.track.is_observed);
        (is_unique && is_observed && self.query.foreign_clock.is_none())
            .then_some(Decision::Claim(*index))
    }

    /// Returns the track's sections that can read the fragment, oldest first.
    fn list_sections(&self, is_expired: bool) -> Vec<(usize, &Section)> {
        let sections = self.state.sections.iter().enumerate().filter(|(_, section)| {
            section.track == self.query.track
                && section.is_expired == is_expired
                // A section in doubt has had its first request, which this one does not follow.
                && (!self.state.is_section_in_doubt(section) || self.query.previous_senders.contains(&section.opened_us))
                && read_fragment(self.query.bytes, &section.init.0).is_ok()
        });
        sections.collect()
    }

    /// A request that follows a refused one stays ambiguous until only one of that one's candidates is
    /// left, or an MPD identifies it.
    fn check_sender(&self, decision: Decision) -> Decision {
        let (state, name, senders) = (self.state, self.query.track, &self.query.previous_senders);
        let tracks = state.list_tracks(name).filter(|&(index, _)| {
            let is_punctual = |fit: &Fit| {
                fit.index == index
                    && !fit.run.is_stopped
                    && fit.measure_delay_us(self.query).abs() <= JITTER_US
            };
            !state.is_track_expired(name, index) || self.fits.iter().any(is_punctual)
        });
        let tracks = tracks.map(|(_, track)| track.opened_us);
        let sections = self
            .list_sections(false)
            .into_iter()
            .map(|(_, section)| section.opened_us);
        let is_repetition = |run| {
            self.fits
                .iter()
                .any(|fit| (fit.index, fit.relation) == (run, Relation::Repeats))
        };
        let (sender, rivals) = match decision {
            _ if senders.is_empty() => return decision,
            Decision::Join(run) if is_repetition(run) => return decision,
            Decision::JoinByManifest(run) => (
                state.runs[run].tracks[name].opened_us,
                Vec::from_iter(sections),
            ),
            Decision::Join(run) | Decision::Jump(run) | Decision::ChangeSection { run, .. } => (
                state.runs[run].tracks[name].opened_us,
                tracks.chain(sections).collect(),
            ),
            Decision::Claim(section) => (
                state.sections[section].opened_us,
                tracks.chain(sections).collect(),
            ),
            Decision::MissingSection => return self.refuse(),
            Decision::Wait | Decision::Ambiguous(_) | Decision::Invalid(_) => return decision,
        };
        let has_rival = rivals.iter().any(|&rival| {
            rival != sender && senders.contains(&rival) && !self.has_other_media(rival)
        });
        match senders.contains(&sender) && !has_rival {
            true => decision,
            false => self.wait_for(self.refuse()),
        }
    }

    fn has_other_media(&self, opened_us: i64) -> bool {
        (self.fits.iter())
            .any(|fit| fit.track.opened_us == opened_us && fit.relation == Relation::Conflicts)
    }

    fn refuse(&self) -> Decision {
        let fits = self
            .fits
            .iter()
            .filter(|fit| fit.rank.is_some_and(|rank| rank < Rank::Early));
        let fits = fits.chain(self.select_fits());
        let has_predecessor = fits.clone().any(|fit| fit.relation == Relation::Continues);
        let sections = self
            .list_sections(false)
            .into_iter()
            .filter(|(_, section)| {
                !has_predecessor
                    && self.query.previous_senders.is_empty()
                    && !fits
                        .clone()
                        .any(|fit| fit.track.init.0.is_equivalent(&section.init.0))
            });
        let senders = fits
            .clone()
            .map(|fit| fit.track.opened_us)
            .chain(sections.map(|(_, section)| section.opened_us));
        Decision::Ambiguous(
            senders
                .chain(self.query.previous_senders.iter().copied())
                .collect(),
        )
    }

    /// Returns `decision` once other requests have had the time to contradict it.
    fn wait_for(&self, decision: Decision) -> Decision {
        match self.state.now_us - self.query.arrived_us < self.state.get_wait_us() {
            true => Decision::Wait,
            false => decision,
        }
    }
}

/// Whether a running encoder can change from the section `init` to `next`.
fn can_replace(init: &InitSection, next: &InitSection) -> bool {
    init.codecs.get(..3) == next.codecs.get(..3) && init.timescale == next.timescale
}
