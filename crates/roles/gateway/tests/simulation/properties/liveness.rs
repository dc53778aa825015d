//! Properties 4 to 7: what can be published is published.

use std::collections::BTreeSet;

use super::{Checker, Verdict, output::PublishedSample, require};
use crate::{
    encoder::{EncodedFragment, Run},
    history::OperationKind,
    media::{SECOND_US, SampleId},
    scenario::Topology,
};

/// A fragment that arrives this much after it was due has been delayed by a fault.
const MAX_JITTER_US: i64 = 1000;
/// After a fault of a node, the origins wait this long for the gateways' backlogs.
const RECONNECTION_US: i64 = 3 * SECOND_US;

impl Checker<'_> {
    /// Property 4: with one encoder, everything that reaches a connected gateway on time is published.
    pub(super) fn check_completeness(&self) -> Verdict<u64> {
        if let Topology::UnlockedEncoders | Topology::LockedEncoders = self.scenario.topology {
            return Ok(0);
        }
        let mut sample_count = 0;
        for run in &self.scenario.runs {
            let Some(end_us) = self.find_stream_end(run) else {
                continue;
            };
            for &id in run.tracks.iter().flat_map(|track| &track.samples) {
                let receipts = self.input.get_receipts(id);
                if self.input.is_publishable(id) && receipts.last().unwrap().time_us < end_us {
                    sample_count += 1;
                    require!(
                        self.output.published_at_us[id].is_some(),
                        "4: on time and not published",
                        "{id:?}, {receipts:?}"
                    );
                }
            }
        }
        Ok(sample_count)
    }

    /// Returns the time before which media of `run` must have arrived to be owed to the viewers, or
    /// `None` if a deletion may remove it unpublished, or the origins could not know of it.
    fn find_stream_end(&self, run: &Run) -> Option<i64> {
        let start_us = run.settings.capture_us.start + run.settings.input_delay_us;
        let mut end_us = i64::MAX;
        for operation in &self.history.operations {
            match operation.kind {
                OperationKind::Discontinuity => {}
                OperationKind::End => end_us = end_us.min(operation.requested_at_us),
                OperationKind::Delete if self.is_provably_later(run, operation.committed_at_us) => {
                    end_us = i64::MAX;
                }
                OperationKind::Delete => return None,
            }
        }
        let samples = run.tracks.iter().flat_map(|track| &track.samples);
        let known_at_us = samples.flat_map(|id| self.output.recorded_at_us[*id]).min();
        let is_known = end_us == i64::MAX || known_at_us.is_some_and(|time_us| time_us < end_us);
        (is_known && start_us < end_us).then(|| end_us - self.get_clock_error_us())
    }

    /// Whether the gateways' clocks show that `run` began after `time_us`. A gateway that restarts
    /// before it has had a reply knows only a lower bound for the start.
    fn is_provably_later(&self, run: &Run, time_us: i64) -> bool {
        let start_us = run.settings.capture_us.start + run.settings.input_delay_us;
        let interval_us = start_us - SECOND_US..start_us + SECOND_US;
        let mut faults = self.scenario.faults.iter();
        start_us > time_us + self.get_clock_error_us()
            && !faults.any(|fault| fault.delays_clock() && fault.overlaps(&interval_us))
    }

    /// Property 5: a switch skips under one segment of a reachable source, plus the difference of the delays.
    pub(super) fn check_switches(&self) -> Verdict<u64> {
        let mut switch_count = 0;
        let pairs = (self.output.tracks.iter()).flat_map(|samples| samples.array_windows());
        let get_encoder = |id: SampleId| self.scenario.runs[id.run].settings.encoder;
        for [previous, first] in pairs {
            if first.id.track != 0 || get_encoder(previous.id) == get_encoder(first.id) {
                continue;
            }
            switch_count += 1;
            let (last, end_us) = self.find_newest_sample(first);
            // A late request of the new source does not make its media newer.
            let delay_difference_us = self.find_largest_delay_us(first)
                - self.scenario.runs[first.id.run].settings.input_delay_us;
            let limit_us =
                self.scenario.segment_us + delay_difference_us.max(0) + self.get_clock_error_us();
            let earlier = &self.scenario.get_track(first.id).samples[..first.id.index];
            let skipped = earlier.iter().rev().take_while(|id| {
                id.capture_time_us >= end_us
                    && self.input.is_publishable(**id)
                    && self.output.published_at_us[**id].is_none()
            });
            let skipped_us =
                (skipped.last()).map_or(0, |id| first.id.capture_time_us - id.capture_time_us);
            require!(
                skipped_us < limit_us,
                "5: switch skips too much",
                "{skipped_us} us before {first:?}, limit {limit_us} us, after {last:?}"
            );
        }
        Ok(switch_count)
    }

    /// Returns the sample of another run with the latest end that precedes `next` in any track, and that end.
    fn find_newest_sample(&self, next: &PublishedSample) -> (SampleId, i64) {
        let samples = self.output.tracks.iter().flatten();
        let earlier =
            samples.filter(|sample| sample.id.run != next.id.run && sample.time_us <= next.time_us);
        let ends = earlier.map(|PublishedSample { id, .. }| {
            let duration_us = self.scenario.get_track(*id).get_sample_duration_us();
            (*id, id.capture_time_us + duration_us)
        });
        ends.max_by_key(|(_, end_us)| *end_us).unwrap()
    }

    /// Returns the largest delay among the samples that end each track before the switch to `next`.
    fn find_largest_delay_us(&self, next: &PublishedSample) -> i64 {
        let last_samples = self.output.tracks.iter().filter_map(|samples| {
            (samples.iter())
                .rfind(|sample| sample.id.run != next.id.run && sample.time_us <= next.time_us)
        });
        last_samples
            .map(|sample| self.get_delay_us(sample.id))
            .max()
            .unwrap()
    }

    /// Returns the run's input delay, plus the delay of the request with the sample `id`.
    fn get_delay_us(&self, id: SampleId) -> i64 {
        let track = self.scenario.get_track(id);
        let due_time_us = track.fragments[track.find_fragment(id.index)].due_time_us;
        let input_delay_us = self.scenario.runs[id.run].settings.input_delay_us;
        input_delay_us + self.input.get_receipts(id)[0].time_us - due_time_us
    }

    /// Property 6: each track resumes within three target durations after the faults end, and from then on
    /// it skips nothing and has no backlog.
    pub(super) fn check_resumption(&self) -> Verdict<u64> {
        let timeout_us = 3 * self
            .history
            .target_duration_us
            .max(self.scenario.segment_us);
        let operations = self.history.operations.iter();
        let faults_end_us = (operations.map(|operation| operation.committed_at_us))
            .fold(self.scenario.get_faults_end_us(), i64::max);
        let deadline_us = faults_end_us + timeout_us;
        let is_live = |run: &&Run| {
            let samples = run.tracks.iter().flat_map(|track| &track.samples);
            let mut later = samples.filter(|id| {
                id.capture_time_us > faults_end_us + self.scenario.segment_us + SECOND_US
            });
            run.settings.is_final
                && self.find_stream_end(run) > Some(self.scenario.end_us)
                && later.all(|id| self.input.is_publishable(*id))
        };
        let Some(run) = self.scenario.runs.iter().find(is_live) else {
            return Ok(0);
        };
        // Only one run is published. If another delivers a track that `run` lacks, that may be the one.
        let list_roles = |other: &Run| {
            let tracks = other.tracks.iter().filter(|track| {
                (track.samples.last()).is_some_and(|id| self.input.is_publishable(*id))
            });
            BTreeSet::from_iter(tracks.map(|track| track.role))
        };
        let own_roles = BTreeSet::from_iter(run.tracks.iter().map(|track| track.role));
        let final_runs = self
            .scenario
            .runs
            .iter()
            .filter(|other| other.settings.is_final);
        let rivals = (final_runs.clone())
            .map(list_roles)
            .filter(|roles| !roles.is_subset(&own_roles));
        let roles = (rivals.clone()).fold(own_roles.clone(), |roles, other| &roles & &other);
        let times_us = (faults_end_us, deadline_us);
        // A gateway may use a section that it has failed to store. If that gives a run a track that `run`
        // lacks, all tracks of that run whose section has arrived may be published instead.
        let mut alternatives = final_runs.filter(|other| {
            (other.tracks.iter().enumerate()).any(|(index, track)| {
                !own_roles.contains(track.role)
                    && self.input.has_unstored_section(other.settings.id, index)
            })
        });
        // If the runs have no common track, all tracks of one of them resume.
        let result = match roles.is_empty() {
            true => rivals.fold(
                self.check_roles_resume(&own_roles, times_us),
                |result, roles| {
                    result.or_else(|violation| {
                        self.check_roles_resume(&roles, times_us)
                            .map_err(|_| violation)
                    })
                },
            ),
            false => self.check_roles_resume(&roles, times_us),
        };
        if result.is_err()
            && alternatives.any(|other| {
                let tracks = other
                    .tracks
                    .iter()
                    .zip(&self.input.tracks[other.settings.id]);
                let decodable = tracks.filter(|(_, input)| !input.section.is_empty());
                let roles = BTreeSet::from_iter(decodable.map(|(track, _)| track.role));
                self.check_roles_resume(&roles, times_us).is_ok()
            })
        {
            return Ok(1);
        }
        result.map(|()| 1)
    }

    fn check_roles_resume(
        &self,
        roles: &BTreeSet<&str>,
        (faults_end_us, deadline_us): (i64, i64),
    ) -> Verdict {
        for &role in roles {
            let samples = self.output.tracks.iter().flatten();
            let samples = samples.filter(|sample| self.scenario.get_track(sample.id).role == role);
            let samples = Vec::from_iter(samples.filter(|sample| sample.time_us > faults_end_us));
            let resumed_at_us = samples.iter().map(|sample| sample.time_us).min();
            require!(
                resumed_at_us.is_some_and(|time_us| time_us <= deadline_us),
                "6: not resumed",
                "track {role} resumes at {resumed_at_us:?}, and the faults end at {faults_end_us}"
            );
            let mut covered_us = deadline_us;
            for sample in samples {
                let (id, track) = (sample.id, self.scenario.get_track(sample.id));
                if id.capture_time_us <= covered_us + 1 {
                    covered_us =
                        covered_us.max(id.capture_time_us + track.get_sample_duration_us());
                }
                // At the end, a standby's last samples follow those of the selected run.
                if id.capture_time_us > self.scenario.end_us - self.scenario.segment_us {
                    continue;
                }
                let arrived_at_us = self.input.get_receipts(id)[0].time_us;
                require!(
                    sample.time_us
                        <= deadline_us.max(arrived_at_us + self.scenario.segment_us + SECOND_US),
                    "6: lasting backlog",
                    "{sample:?} arrived at {arrived_at_us}, and the faults end at {faults_end_us}"
                );
            }
            require!(
                covered_us >= self.scenario.end_us - SECOND_US / 5,
                "6: skip after the faults",
                "track {role} skips at capture time {covered_us}, and the faults end at {faults_end_us}"
            );
        }
        Ok(())
    }

    /// Property 7: while some run sends usable media, the stream advances within three target durations.
    pub(super) fn check_advance(&self) -> Verdict<u64> {
        let timeout_us = 3 * (self.history.target_duration_us).max(self.scenario.segment_us);
        let samples = self.output.tracks.iter().flatten();
        let times_us = BTreeSet::from_iter(samples.map(|sample| sample.time_us));
        let mut interval_count = 0;
        for (run, track) in (self.scenario.runs.iter())
            .flat_map(|run| run.tracks.iter().map(move |track| (run, track)))
        {
            for (index, fragment) in track.fragments.iter().enumerate() {
                let interval_us = fragment.due_time_us..fragment.due_time_us + timeout_us;
                let is_punctual = |fragment: &EncodedFragment| {
                    let id = track.samples[fragment.samples.start];
                    self.input.is_publishable(id)
                        && self.input.get_receipts(id)[0].time_us
                            < fragment.due_time_us + MAX_JITTER_US
                };
                let mut later = (track.fragments[index..].iter())
                    .take_while(|later| later.due_time_us <= interval_us.end);
                let affected_us = interval_us.start - RECONNECTION_US..interval_us.end;
                if track.samples[fragment.samples.start].is_key_frame
                    && run.get_stop_time_us() >= interval_us.end
                    && self.find_stream_end(run) >= Some(interval_us.end)
                    && !(self.scenario.faults.iter()).any(|fault| fault.overlaps(&affected_us))
                    && later.all(is_punctual)
                {
                    interval_count += 1;
                    require!(
                        times_us.range(interval_us.clone()).next().is_some(),
                        "7: no advance",
                        "nothing is published in {interval_us:?}, while run {} sends track {}",
                        run.settings.id,
                        track.role
                    );
                }
            }
        }
        Ok(interval_count)
    }
}
