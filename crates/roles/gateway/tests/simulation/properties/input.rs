//! What each gateway has received, and which of it a correct system can be required to publish.

use std::ops::Range;

use livetier_gateway::core::FailureReason;

use super::output::Output;
use crate::{
    encoder::{Content, Run, Track},
    gateway::REORDER_TIMEOUT_US,
    history::{History, OperationKind},
    media::{SECOND_US, SampleId},
    scenario::{FaultKind, Scenario},
};

/// A gateway has this long to write what it has not confirmed, and to resume its calls.
const REACTION_US: i64 = SECOND_US;
/// A fragment is on time unless later media of its track has arrived this much earlier.
const MAX_REORDERING_US: i64 = REORDER_TIMEOUT_US * 2 / 3;
/// The same for later media of another track.
const MAX_TRACK_LAG_US: i64 = 2 * SECOND_US;

/// A track that is silent for less than this must not get gaps. The origins wait for 6 s, less the
/// interval between two uploads.
const MIN_SILENCE_US: i64 = 4 * SECOND_US;

/// A request without a run name waits for at most this long for another run to show itself.
pub const MAX_WAIT_US: i64 = 7 * SECOND_US;

pub struct Input<'a> {
    scenario: &'a Scenario,
    /// By run and track.
    pub tracks: Vec<Vec<TrackInput>>,
}

#[derive(Default)]
pub struct TrackInput {
    pub section: Vec<Receipt>,
    /// By the index of the fragment, and then in the order of time.
    pub fragments: Vec<Vec<Receipt>>,
    /// Whether each fragment was on time at a connected gateway that had its section, and kept it,
    /// and whether the same holds for the earlier fragments of its segment.
    pub is_publishable: Vec<bool>,
}

/// One arrival of a whole section or fragment.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub gateway: usize,
    pub time_us: i64,
    pub confirmed_at_us: Option<i64>,
    /// With the time of the reply.
    refusal: Option<(FailureReason, i64)>,
}

impl<'a> Input<'a> {
    pub fn new(scenario: &'a Scenario, history: &History) -> Self {
        let create_track = |track: &Track| TrackInput {
            fragments: vec![Vec::new(); track.fragments.len()],
            ..TrackInput::default()
        };
        let runs = scenario.runs.iter();
        let mut input = Self {
            scenario,
            tracks: Vec::from_iter(runs.map(|run| run.tracks.iter().map(create_track).collect())),
        };
        for arrival in &history.arrivals {
            let upload = &scenario.uploads[arrival.upload];
            let reply = history.replies.get(&arrival.upload);
            let receipt = Receipt {
                gateway: upload.gateway,
                time_us: arrival.time_us,
                confirmed_at_us: (reply.filter(|reply| reply.result.is_ok()))
                    .map(|reply| reply.time_us),
                refusal: reply
                    .and_then(|reply| Some((reply.result.as_ref().err()?.reason, reply.time_us))),
            };
            let track = &mut input.tracks[upload.run][upload.track.unwrap_or(0)];
            match arrival.content {
                Content::Section => track.section.push(receipt),
                Content::Fragment(index) => track.fragments[index].push(receipt),
                Content::Other => {}
            }
        }
        input
    }

    /// Sets [`TrackInput::is_publishable`].
    pub fn mark_publishable(&mut self, output: &Output) {
        for (run_index, run) in self.scenario.runs.iter().enumerate() {
            for track_index in 0..run.tracks.len() {
                let flags = self.find_publishable(run, track_index, output);
                self.tracks[run_index][track_index].is_publishable = flags;
            }
        }
    }

    pub fn has_crash(&self, gateway: usize, interval_us: Range<i64>) -> bool {
        let mut crashes = self.scenario.list_crashes(gateway);
        crashes.any(|(times_us, _)| interval_us.contains(&times_us.start))
    }

    /// Whether the section of a track has arrived while its gateway's disk failed.
    pub fn has_unstored_section(&self, run: usize, track: usize) -> bool {
        self.tracks[run][track].section.iter().any(|receipt| {
            let kind = FaultKind::WriteErrors {
                gateway: receipt.gateway,
            };
            let interval_us = receipt.time_us..receipt.time_us + REACTION_US;
            (self.scenario.faults.iter())
                .any(|fault| fault.kind == kind && fault.overlaps(&interval_us))
        })
    }

    /// Returns the arrivals of the fragment that holds the sample `id`.
    pub fn get_receipts(&self, id: SampleId) -> &[Receipt] {
        let index = self.scenario.get_track(id).find_fragment(id.index);
        &self.tracks[id.run][id.track].fragments[index]
    }

    pub fn is_publishable(&self, id: SampleId) -> bool {
        let index = self.scenario.get_track(id).find_fragment(id.index);
        let flags = &self.tracks[id.run][id.track].is_publishable;
        flags.get(index) == Some(&true)
    }

    /// Lists the arrivals of all fragments of `run`.
    pub fn list_receipts(&self, run: usize) -> impl Iterator<Item = &Receipt> + Clone {
        (self.tracks[run].iter()).flat_map(|track| track.fragments.iter().flatten())
    }

    /// Returns when a gateway returned with a disk that precedes the confirmation of `receipt`.
    pub fn find_disk_loss(&self, receipt: &Receipt) -> Option<i64> {
        let confirmed_at_us = receipt.confirmed_at_us?;
        let mut crashes = self.scenario.list_crashes(receipt.gateway);
        crashes.find_map(|(times_us, backup_time_us)| {
            ((backup_time_us?..=times_us.start).contains(&confirmed_at_us))
                .then_some(times_us.start)
        })
    }

    fn find_publishable(&self, run: &Run, track_index: usize, output: &Output) -> Vec<bool> {
        let track = &run.tracks[track_index];
        let input = &self.tracks[run.settings.id][track_index];
        let deadlines_us = self.list_deadlines(run, track_index);
        let get_record_time = |id: &SampleId| output.recorded_at_us[*id].unwrap_or(i64::MAX);
        let first_record_us = track.samples.iter().map(get_record_time).min();
        let has_section = |fragment: &Receipt| {
            input.section.iter().any(|section| {
                // The origins return the section of a named run.
                let is_recorded = |time_us| {
                    run.settings.has_name
                        && first_record_us < Some(time_us)
                        && self.can_look_up_section(fragment)
                };
                section.gateway == fragment.gateway
                    && section.time_us <= fragment.time_us
                    && !self.is_rightly_refused(section, run, track_index)
                    && (self.find_loss(section))
                        .is_none_or(|time_us| time_us > fragment.time_us || is_recorded(time_us))
            })
        };
        let mut flags = Vec::<bool>::new();
        for (index, fragment) in track.fragments.iter().enumerate() {
            let samples = track.samples[fragment.samples.clone()].iter();
            let is_lost = samples.clone().any(|id| output.is_lost[*id]);
            let is_lost = is_lost
                || samples
                    .clone()
                    .any(|id| self.expires_during_fault(run, output.expired_at_us[*id]));
            let recorded_at_us = samples.map(get_record_time).max().unwrap();
            let is_late =
                |receipt: &Receipt| receipt.time_us > fragment.due_time_us + MAX_REORDERING_US;
            let is_usable = |receipt: &Receipt| {
                receipt.time_us <= deadlines_us[index]
                    && (self.find_loss(receipt)).is_none_or(|time_us| recorded_at_us < time_us)
                    && self.is_connected(receipt)
                    && has_section(receipt)
                    && !(is_late(receipt)
                        && [receipt.time_us, fragment.due_time_us + MAX_REORDERING_US]
                            .into_iter()
                            .any(|time_us| self.is_silent(run.settings.id, track_index, time_us)))
                    && !self.is_rightly_refused(receipt, run, track_index)
            };
            let has_predecessors = index == 0
                || flags[index - 1]
                || track.fragments[index - 1].segment_number != fragment.segment_number;
            flags
                .push(has_predecessors && !is_lost && input.fragments[index].iter().any(is_usable));
        }
        flags
    }

    /// Returns the time until which each fragment of a track is on time.
    fn list_deadlines(&self, run: &Run, track_index: usize) -> Vec<i64> {
        let settings = &run.settings;
        let successors = (self.scenario.runs[settings.id + 1..].iter())
            .filter(|other| other.settings.encoder == settings.encoder);
        let receipts = successors.flat_map(|other| self.list_receipts(other.settings.id));
        let restart_us = receipts.map(|receipt| receipt.time_us).min();
        let fragments = &run.tracks[track_index].fragments;
        let mut deadlines_us = vec![restart_us.unwrap_or(i64::MAX); fragments.len()];
        for (index, other) in run.tracks.iter().enumerate() {
            let timeout_us = match index == track_index {
                true => MAX_REORDERING_US,
                false => MAX_TRACK_LAG_US,
            };
            let receipts = &self.tracks[settings.id][index].fragments;
            let mut later = other.fragments.iter().zip(receipts).rev().peekable();
            let mut earliest_us = i64::MAX;
            for (fragment, deadline_us) in fragments.iter().zip(&mut deadlines_us).rev() {
                let start_us = run.tracks[track_index].samples[fragment.samples.start];
                while let Some((_, receipts)) = later.next_if(|(later, _)| {
                    other.samples[later.samples.start].capture_time_us > start_us.capture_time_us
                }) {
                    let time_us = receipts.first().map_or(i64::MAX, |first| first.time_us);
                    earliest_us = earliest_us.min(time_us);
                }
                *deadline_us = earliest_us.saturating_add(timeout_us).min(*deadline_us);
            }
        }
        deadlines_us
    }

    /// Returns the time of the crash after which the gateway need not have `receipt`.
    pub fn find_loss(&self, receipt: &Receipt) -> Option<i64> {
        let crashes = self.scenario.list_crashes(receipt.gateway);
        let losses_us = crashes.filter_map(|(times_us, backup_time_us)| {
            let disk_time_us = backup_time_us.unwrap_or(times_us.start);
            let is_written = receipt
                .confirmed_at_us
                .is_some_and(|at_us| at_us < disk_time_us)
                || (receipt.time_us + REACTION_US < disk_time_us
                    && self.can_write(receipt.gateway, receipt.time_us..disk_time_us));
            (receipt.time_us <= times_us.start && !is_written).then_some(times_us.start)
        });
        losses_us.min()
    }

    fn can_write(&self, gateway: usize, interval_us: Range<i64>) -> bool {
        let kinds = [
            FaultKind::Pause { gateway },
            FaultKind::WriteErrors { gateway },
        ];
        let mut faults = self.scenario.faults.iter();
        !faults.any(|fault| kinds.contains(&fault.kind) && fault.overlaps(&interval_us))
    }

    /// Whether the gateway reaches the origins at the arrival, and at the end of each outage that
    /// follows it. A single gateway counts as connected, since no other can overtake it.
    fn is_connected(&self, receipt: &Receipt) -> bool {
        let faults = self.scenario.faults.iter();
        let mut time_us = receipt.time_us;
        loop {
            let interval_us = time_us - REACTION_US..time_us + REACTION_US;
            let current = faults.clone().filter(|fault| fault.overlaps(&interval_us));
            if (current.clone()).any(|fault| fault.get_gateway() == Some(receipt.gateway)) {
                return self.scenario.gateway_count == 1;
            }
            let outages = current.filter(|fault| fault.kind == FaultKind::Outage);
            match outages.map(|fault| fault.interval_us.end).max() {
                Some(end_us) if end_us > time_us => time_us = end_us,
                _ => return true,
            }
        }
    }

    /// Whether the track has been silent for long at `time_us`, while another track continued.
    /// The origins may then have declared gaps up to the newest segment.
    fn is_silent(&self, run: usize, track_index: usize, time_us: i64) -> bool {
        let interval_us = time_us - MIN_SILENCE_US..time_us - MAX_REORDERING_US;
        let has_input = |track: &TrackInput| {
            (track.fragments.iter().flatten()).any(|other| interval_us.contains(&other.time_us))
        };
        !has_input(&self.tracks[run][track_index]) && self.tracks[run].iter().any(has_input)
    }

    /// A fragment waits in memory for a section from the origins, so a crash before their reply loses it.
    fn can_look_up_section(&self, fragment: &Receipt) -> bool {
        let mut time_us = fragment.time_us;
        while let Some(end_us) = (self.scenario.faults.iter())
            .filter(|fault| {
                fault.get_gateway() == Some(fragment.gateway) || fault.kind == FaultKind::Outage
            })
            .filter(|fault| fault.interval_us.start < time_us + REACTION_US)
            .map(|fault| fault.interval_us.end)
            .find(|&end_us| end_us > time_us)
        {
            time_us = end_us;
        }
        !self.has_crash(fragment.gateway, fragment.time_us..time_us + REACTION_US)
    }

    /// Whether media expires while a gateway of `run` has been cut off for most of
    /// the window.
    fn expires_during_fault(&self, run: &Run, expired_at_us: Option<i64>) -> bool {
        let Some(expired_at_us) = expired_at_us else {
            return false;
        };
        let window_s = i64::from(self.scenario.window_s);
        let disconnected_s = (1..=window_s).filter(|age_s| {
            let time_us = expired_at_us - age_s * SECOND_US;
            self.scenario.faults.iter().any(|fault| {
                (fault
                    .get_gateway()
                    .is_some_and(|gateway| run.settings.gateways.contains(&gateway))
                    || fault.kind == FaultKind::Outage)
                    && fault.interval_us.contains(&time_us)
            })
        });
        2 * disconnected_s.count() as i64 > window_s
    }

    /// A request may be refused while the disk fails, and one without a run name also while its
    /// gateway has another live run.
    fn is_rightly_refused(&self, receipt: &Receipt, run: &Run, track_index: usize) -> bool {
        if let Some((FailureReason::Storage, time_us)) = receipt.refusal {
            return !self.can_write(receipt.gateway, time_us - REACTION_US..time_us);
        }
        let reason = receipt.refusal.map(|(reason, _)| reason);
        // A request that waits for its run gets no reply from a gateway that crashes, and misses an end.
        let is_refused = match reason {
            Some(FailureReason::StreamEnded) => self.scenario.faults.iter().any(|fault| {
                fault.kind == FaultKind::Operation(OperationKind::End)
                    && fault.interval_us.start <= receipt.time_us + MAX_WAIT_US
            }),
            Some(reason) => reason == FailureReason::AmbiguousRun,
            None => {
                receipt.confirmed_at_us.is_none()
                    && self.has_crash(
                        receipt.gateway,
                        receipt.time_us..receipt.time_us + MAX_WAIT_US,
                    )
            }
        };
        if !is_refused || run.settings.has_name {
            return false;
        }
        // A run expires after three target durations, and a request waits for one.
        let target_duration_us = self.scenario.segment_us.max(2 * SECOND_US);
        let mut interval_us =
            receipt.time_us - 4 * target_duration_us..receipt.time_us + target_duration_us;
        // A silence does not count while the gateway is down or paused.
        let mut stops = Vec::from_iter(self.scenario.faults.iter().filter(|fault| {
            matches!(
                fault.kind,
                FaultKind::Crash { .. } | FaultKind::Pause { .. }
            ) && fault.get_gateway() == Some(receipt.gateway)
        }));
        stops.sort_by_key(|fault| -fault.interval_us.end);
        for fault in stops {
            if (interval_us.start..=receipt.time_us).contains(&fault.interval_us.end) {
                interval_us.start -= fault.interval_us.end - fault.interval_us.start;
            }
        }
        let others =
            (self.scenario.runs.iter()).filter(|other| other.settings.id != run.settings.id);
        others.into_iter().any(|other| {
            let sections = (self.tracks[other.settings.id].iter()).flat_map(|track| &track.section);
            let mut receipts = self.list_receipts(other.settings.id).chain(sections);
            receipts.any(|other| {
                other.gateway == receipt.gateway && interval_us.contains(&other.time_us)
            }) || (reason.is_some() && self.is_lasting_rival(other, run, track_index, receipt))
        })
    }

    /// Whether nothing will ever show that `run` has sent `receipt` rather than `other`, whose section
    /// differs. Either the two have run in step, or a section of `other` has had no accepted media.
    fn is_lasting_rival(
        &self,
        other: &Run,
        run: &Run,
        track_index: usize,
        receipt: &Receipt,
    ) -> bool {
        let list_sections = |run: &Run| {
            let sections = self.tracks[run.settings.id][track_index].section.iter();
            let sections = sections.filter(|section| section.gateway == receipt.gateway);
            sections
                .map(|section| section.time_us)
                .filter(|&time_us| time_us <= receipt.time_us)
        };
        let Some((own_us, other_us)) = list_sections(run).min().zip(list_sections(other).max())
        else {
            return false;
        };
        let fragments = self.tracks[other.settings.id][track_index]
            .fragments
            .iter()
            .flatten();
        let mut later =
            fragments.filter(|later| later.gateway == receipt.gateway && later.time_us >= other_us);
        let get_zero_us = |run: &Run| {
            run.settings.input_delay_us
                + run.settings.capture_us.start * i64::from(!run.settings.is_locked)
        };
        let is_in_step = (get_zero_us(run) - get_zero_us(other)).abs() <= MAX_REORDERING_US * 2
            && other.settings.encoder != run.settings.encoder
            && (run.settings.is_locked || !run.settings.has_manifest);
        let is_unused = (own_us - MAX_WAIT_US..=own_us + 30 * SECOND_US).contains(&other_us)
            && !later.any(|later| later.confirmed_at_us.is_some());
        run.tracks[track_index].section != other.tracks[track_index].section
            && (is_in_step || is_unused)
    }
}
