//! The run, track and section of a request's fragments, and the times that those get.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, FragmentReader, InitSection};
use livetier_sequencer::sources::Fingerprint;

use super::{
    position::Order,
    request::Target,
    runs::Runs,
    sources::Sources,
    spool::{FragmentInfo, Media},
};
use crate::failure::Failure;

pub(crate) struct Binding {
    pub run: Option<String>,
    pub source: String,
    pub track: String,
    pub segment_number: Option<u64>,
    pub init: Arc<InitSection>,
    pub started_at_us: i64,
    /// Added to the decode times of a track whose timestamps have stepped alone.
    pub shift_us: i64,
    /// `None` before the first readable fragment.
    pub reader: Option<FragmentReader>,
    /// The fragments of the request's current item that have no source yet, with the encoder's times.
    pub unassigned: VecDeque<Fragment>,
    /// The start of the latest fragment's last sample, and its end.
    pub latest_us: Option<(i64, i64)>,
    pub latest_sample: Option<Fingerprint>,
    /// The latest fragment was accepted, so the next one follows it without a loss.
    pub is_continuous: bool,
    /// The latest fragment precedes a step that its track has had.
    pub is_before_step: bool,
    /// The reachable time since which the next fragment waits. That counts as a wait for its hole too.
    pub held_since_us: Option<i64>,
}

impl Binding {
    /// Reads the item `bytes` into `unassigned`.
    pub fn read_fragments(
        &mut self,
        bytes: &Bytes,
        runs: &Runs,
        sources: &Sources,
    ) -> Result<(), CmafError> {
        let was_continuous = std::mem::take(&mut self.is_continuous);
        if let Some(run) = &self.run {
            (self.source, self.shift_us) = runs.named.get_source(run, &self.track);
        }
        let track = sources.find_track(&self.source, &self.track);
        let expected_us = (track.and_then(|track| track.get_received_end_us()))
            .map(|end_us| end_us - self.shift_us)
            .or_else(|| runs.named.find_expected_us(self.run.as_ref()?, &self.track));
        let init = self.init.clone();
        let read = |reader: &mut FragmentReader| {
            let fragments = reader.read_fragments(bytes.clone(), &init)?.into_iter();
            let extend_time = |fragment: Fragment| {
                let start_ticks = fragment.start_ticks;
                let extended = fragment.extend_wrapped_time(&init, expected_us.unwrap_or(0))?;
                Ok((extended.start_ticks - start_ticks, extended))
            };
            fragments
                .map(extend_time)
                .collect::<Result<Vec<_>, CmafError>>()
        };
        let sample_duration = track.and_then(|track| track.sample_duration);
        let create_reader = || {
            sample_duration
                .map(FragmentReader::with_sample_duration)
                .unwrap_or_default()
        };
        let is_first = self.reader.is_none();
        let mut fragments = read(self.reader.get_or_insert_with(create_reader))?;
        if let (Some(track), Some((wrapped_ticks, first)), true) =
            (track, fragments.first(), is_first)
        {
            let (info, _) = self.describe_fragment(first.clone(), 0)?;
            if let Some(times_us) = track.find_overlapped_fragment(&info)
                && !(self.run.as_ref()).is_some_and(|run| runs.named.has_conflict(run, &self.track))
            {
                let [start_ticks, end_ticks] = <[_; 2]>::from(times_us)
                    .map(|time_us| init.convert_to_ticks(time_us - self.shift_us) - wrapped_ticks);
                let reader = self.reader.insert(create_reader());
                reader.set_previous_sample(start_ticks, end_ticks);
                fragments = read(reader)?;
            }
        }
        self.unassigned = fragments
            .into_iter()
            .map(|(_, fragment)| fragment)
            .collect();
        self.is_continuous = was_continuous;
        Ok(())
    }

    /// Whether the next fragment does not start after the request's previous sample.
    pub fn steps_back(&self) -> bool {
        (self.unassigned.front().zip(self.latest_us))
            .is_some_and(|(next, (last_us, _))| next.start_us + self.shift_us <= last_us)
    }

    /// Takes the next fragment, and gives it its source and its times. Returns `None` while it waits
    /// at a step. `latest` is the request's newest item, with its arrival.
    pub fn assign_next_fragment(
        &mut self,
        arrived_at_us: i64,
        latest: Option<(&Bytes, i64)>,
        target: &mut Target,
    ) -> Option<Result<(FragmentInfo, Media), CmafError>> {
        let fragment = self.unassigned.pop_front()?;
        let Some(run) = &self.run else {
            return Some(self.describe_fragment(fragment, arrived_at_us));
        };
        let named = &mut target.runs.named;
        (_, self.shift_us) = named.get_source(run, &self.track);
        let (mut info, media) = match self.describe_fragment(fragment.clone(), arrived_at_us) {
            Ok(described) => described,
            Err(error) => return Some(Err(error)),
        };
        let later_delay_us = latest.and_then(|(bytes, latest_at_us)| {
            let later = Fragment::parse(bytes.clone(), &self.init).ok()?;
            let lead_us = later.end_us - fragment.end_us;
            (lead_us >= 0).then_some(latest_at_us - info.end_us - lead_us)
        });
        let order = Order {
            start_us: info.start_us,
            end_us: info.end_us,
            arrived_at_us,
            delay_us: (arrived_at_us - info.end_us).min(later_delay_us.unwrap_or(i64::MAX)),
            segment_number: self.segment_number,
            sequence_number: info.sequence_number,
            previous_us: self.latest_us.filter(|_| !self.is_before_step),
            is_independent: fragment.independent,
        };
        let assignment = named.assign_source(run, (&info, &order), target.sources, &target.context);
        let Some((source, shift_us)) = assignment else {
            self.unassigned.push_front(fragment);
            (self.held_since_us).get_or_insert(target.context.reachable_us);
            return None;
        };
        let (current, current_shift_us) = named.get_source(run, &self.track);
        self.is_before_step = (&source, shift_us) != (&current, current_shift_us);
        info.source.clone_from(&source);
        self.source = source;
        Some(
            match std::mem::replace(&mut self.shift_us, shift_us) == shift_us {
                true => Ok((info, media)),
                false => self.describe_fragment(fragment, arrived_at_us),
            },
        )
    }

    /// Makes `info` the request's latest fragment, and adds what the previous one shows about it.
    pub fn record_fragment(&mut self, info: &mut FragmentInfo) {
        let previous_us = self.latest_us.replace((info.last_sample_us, info.end_us));
        let previous_end_us = previous_us.map(|(_, end_us)| end_us);
        let was_continuous = std::mem::take(&mut self.is_continuous);
        info.previous_end_us = previous_end_us.filter(|_| was_continuous);
        info.previous_sample = (self.latest_sample.replace(info.get_last_sample()))
            .filter(|_| self.run.is_some() && previous_end_us == Some(info.start_us));
    }

    /// Returns why the latest fragment is only recorded.
    pub fn check_publication(&self, sources: &Sources) -> Result<(), Failure> {
        sources.check_track(&self.source, &self.track)?;
        if let Some((last_us, _)) = self.latest_us {
            sources.check_gap(&self.source, &self.track, last_us)?;
        }
        (self.latest_us.filter(|_| self.run.is_some())).map_or(Ok(()), |(_, end_us)| {
            sources.check_progress(&self.source, &self.track, end_us)
        })
    }

    fn describe_fragment(
        &self,
        fragment: Fragment,
        arrived_at_us: i64,
    ) -> Result<(FragmentInfo, Media), CmafError> {
        let media = Media {
            init: self.init.clone(),
            fragment: Arc::new(fragment.shift_time(&self.init, self.shift_us)?),
        };
        let info = FragmentInfo {
            source: self.source.clone(),
            track: self.track.clone(),
            segment_number: self.segment_number,
            shift_us: self.run.is_some().then_some(self.shift_us),
            started_at_us: self.started_at_us,
            arrived_at_us,
            ..FragmentInfo::describe_media(&media)
        };
        Ok((info, media))
    }
}
