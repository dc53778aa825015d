//! Property 8: each confirmed cue and event of a published run appears once, on its own run.

use std::collections::BTreeSet;

use super::{Checker, Verdict, require};
use crate::{
    history::OperationKind,
    media::SECOND_US,
    scenario::FaultKind,
    signals::{Signal, TEXT_TRACK, list_signals},
};

/// The tracks of one segment, and the two sides of a locked switch, differ by less.
const DATE_TOLERANCE_US: u64 = 250_000;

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
        let mut cue_starts = BTreeSet::new();
        let text = stream.definition.find_track(TEXT_TRACK);
        for segment in
            (text.iter()).flat_map(|&track| stream.tracks[usize::from(track)].segments().iter())
        {
            for cue in segment.cues().iter().filter(|cue| *cue.text == label) {
                let media =
                    (samples.clone()).filter(|sample| sample.header.msn == segment.header.msn);
                let runs = BTreeSet::from_iter(media.map(|sample| sample.id.run));
                require!(
                    runs.is_empty() || runs.contains(&signal.sample.run),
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

        let published = samples.clone().find(|sample| sample.id == signal.sample);
        let stored_at_us = self.history.signal_times_us.get(&label);
        let Some(sample) = published
            .filter(|sample| stored_at_us.is_some_and(|&time_us| time_us < sample.time_us))
        else {
            return Ok(false);
        };
        let header = sample.header;
        let date_us =
            header.date_us + signal.decode_time_us - header.decode_time_us.unwrap() as i64;
        require!(
            !dates_us.is_empty(),
            "8: event lost",
            "{signal:?}, {sample:?}"
        );
        require!(
            dates_us[0].abs_diff(date_us) <= DATE_TOLERANCE_US,
            "8: event at another time",
            "{signal:?} is {} us after {sample:?}",
            dates_us[0] - date_us
        );
        // Text awaits the rest of the stream's last segment.
        let is_last = samples.clone().all(|other| other.header.msn <= header.msn);
        require!(
            is_last || !cue_starts.is_empty(),
            "8: cue lost",
            "{signal:?}, {sample:?}"
        );
        Ok(true)
    }
}
