//! Property 8: each confirmed cue and event of a published run appears once, on its own run.

use std::collections::BTreeSet;

use super::{Checker, Verdict, output::PublishedSample, require};
use crate::{
    history::OperationKind,
    media::{SECOND_US, SampleId},
    scenario::FaultKind,
    signals::{Signal, TEXT_TRACK, list_signals},
};

/// The tracks of one segment, and the two sides of a locked switch, differ by less.
const DATE_TOLERANCE_US: i64 = 250_000;

impl Checker<'_> {
    /// Judges the stream at the end, so it skips the scenarios that remove a part of it.
    pub(super) fn check_signals(&self) -> Verdict<u64> {
        let has_removal = self.scenario.faults.iter().any(|fault| {
            matches!(
                fault.kind,
                FaultKind::Recovery { .. } | FaultKind::Operation(OperationKind::Delete)
            )
        });
        if has_removal || i64::from(self.scenario.window_s) * SECOND_US < 2 * self.scenario.end_us {
            return Ok(0);
        }
        let mut signal_count = 0;
        for signal in self.scenario.runs.iter().flat_map(list_signals) {
            signal_count += u64::from(self.check_signal(&signal)?);
        }
        Ok(signal_count)
    }

    /// Returns whether `signal` had to appear.
    fn check_signal(&self, signal: &Signal) -> Verdict<bool> {
        let (Some(stream), label) = (&self.history.stream, signal.format_label()) else {
            return Ok(false);
        };
        let samples = self.output.tracks.iter().flatten();
        let published = samples.clone().find(|sample| sample.id == signal.sample);
        let mut cue_starts = BTreeSet::new();
        let text = stream.definition.find_track(TEXT_TRACK);
        for segment in
            (text.iter()).flat_map(|&track| stream.tracks[usize::from(track)].segments().iter())
        {
            for cue in segment.cues().iter().filter(|cue| *cue.text == label) {
                let media =
                    (samples.clone()).filter(|sample| sample.header.msn == segment.header.msn);
                let runs = BTreeSet::from_iter(media.map(|sample| sample.id.run));
                // Locked runs have one timeline, on which a cue lasts across a switch.
                let is_on_timeline = samples
                    .clone()
                    .any(|sample| sample.id.run == signal.sample.run)
                    && self.scenario.runs[signal.sample.run].settings.is_locked
                    && cue.start_us == signal.decode_time_us;
                require!(
                    runs.is_empty() || runs.contains(&signal.sample.run) || is_on_timeline,
                    "8: cue on another run",
                    "{signal:?} is in msn {} of the runs {runs:?}",
                    segment.header.msn
                );
                cue_starts.insert(cue.start_us);
            }
        }
        let events = stream.events.iter().map(|listed| &listed.event);
        let events = events.filter(|event| {
            (event.content.scte35.as_ref()).is_some_and(|message| message.section == label)
        });
        let dates_us = Vec::from_iter(events.map(|event| event.date_us));
        require!(
            cue_starts.len() <= 1,
            "8: cue repeated",
            "{signal:?} starts at {cue_starts:?}"
        );
        require!(
            dates_us.len() <= 1,
            "8: event repeated",
            "{signal:?} has the dates {dates_us:?}"
        );

        let stored_at_us = self.history.signal_times_us.get(&label);
        let Some((sample, &stored_at_us)) =
            (published.zip(stored_at_us)).filter(|(sample, time_us)| **time_us < sample.time_us)
        else {
            return Ok(false);
        };
        require!(
            !dates_us.is_empty(),
            "8: event lost",
            "{signal:?}, {sample:?}"
        );
        // Another track can have had the same instant in an earlier period.
        let mut simultaneous = samples.clone().filter(|other| {
            let duration_us = self.scenario.get_track(other.id).get_sample_duration_us();
            other.id.run == sample.id.run
                && (0..=duration_us)
                    .contains(&(sample.id.capture_time_us - other.id.capture_time_us))
                && (self.compute_decode_time_us(other.id) - signal.decode_time_us).abs()
                    <= duration_us
        });
        let compute_error_us = |PublishedSample { header, .. }: &PublishedSample| {
            dates_us[0]
                - (header.date_us + signal.decode_time_us - header.decode_time_us.unwrap() as i64)
        };
        require!(
            simultaneous.any(|other| compute_error_us(other).abs() <= DATE_TOLERANCE_US),
            "8: event at another time",
            "{signal:?} is {} us after {sample:?}",
            compute_error_us(sample)
        );
        // A published text part never changes. Its period can have passed the cue's time in another track, either
        // before the cue was stored, or with a locked run and so with that run's cues.
        let is_passed = samples.clone().any(|other| {
            other.header.discontinuity_sequence == sample.header.discontinuity_sequence
                && self.compute_decode_time_us(other.id) >= signal.decode_time_us
                && other.time_us
                    <= if other.id.run == sample.id.run {
                        stored_at_us
                    } else {
                        sample.time_us
                    }
        });
        require!(
            is_passed || !cue_starts.is_empty(),
            "8: cue lost",
            "{signal:?}, {sample:?}"
        );
        Ok(true)
    }

    fn compute_decode_time_us(&self, id: SampleId) -> i64 {
        self.scenario.get_track(id).compute_decode_time_us(id.index)
    }
}
