//! Decodes the published and the recorded parts into samples.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use livetier_timeline::{Epoch, SegmentHeader};

use super::{Verdict, Violation};
use crate::{
    history::{Entry, History},
    media::{SECOND_US, SampleId},
    scenario::Scenario,
};

/// Records the first violation and continues, so that retrieval is checked whatever else is wrong.
macro_rules! expect {
    ($decoder:expr, $condition:expr, $kind:expr, $($argument:tt)*) => {
        let is_met: bool = $condition;
        if !is_met {
            $decoder.violation.get_or_insert_with(|| Violation {
                kind: $kind,
                message: format!($($argument)*),
            });
        }
    };
}

/// A value for each sample, by run, track and index.
pub struct SampleTable<T>(Vec<Vec<Vec<T>>>);

pub struct Output {
    /// The tracks of each epoch of the stream.
    pub tracks: Vec<Vec<PublishedSample>>,
    pub published_at_us: SampleTable<Option<i64>>,
    /// When a recording first had the sample.
    pub recorded_at_us: SampleTable<Option<i64>>,
    /// The index of that part in [`History::appends`].
    pub append_index: SampleTable<Option<usize>>,
    pub expired_at_us: SampleTable<Option<i64>>,
    /// Whether a recovery has removed the sample.
    pub is_lost: SampleTable<bool>,
    /// Whether a recording has the sample at the end, or has had it for the whole window.
    pub is_retrievable: SampleTable<bool>,
    /// By run, track and index.
    sources: BTreeMap<(usize, usize, usize), BTreeSet<String>>,
}

#[derive(Clone, Copy)]
pub struct PublishedSample {
    pub id: SampleId,
    pub time_us: i64,
    pub epoch: Epoch,
    pub header: SegmentHeader,
    pub starts_part: bool,
    pub follows_gap: bool,
}

impl Output {
    /// Also returns the first sample that is not as its encoder sent it, or is published twice.
    pub fn decode(scenario: &Scenario, history: &History) -> Verdict<(Self, Option<Violation>)> {
        let mut output = Self {
            tracks: Vec::new(),
            published_at_us: SampleTable::new(scenario),
            recorded_at_us: SampleTable::new(scenario),
            append_index: SampleTable::new(scenario),
            expired_at_us: SampleTable::new(scenario),
            is_lost: SampleTable::new(scenario),
            is_retrievable: SampleTable::new(scenario),
            sources: BTreeMap::new(),
        };
        let mut decoder = Decoder {
            scenario,
            section: None,
            violation: None,
        };
        let mut published = BTreeSet::new();
        let mut repeated = Vec::new();
        for ((epoch, _), entries) in &history.timelines {
            let samples = decoder.decode_track(*epoch, entries)?;
            for sample in &samples {
                output.published_at_us[sample.id] = Some(sample.time_us);
                // Without a name, a section that reaches a gateway after a deletion opens a run.
                let stream = (!scenario.has_run_names).then_some(*epoch);
                if !published.insert((stream, sample.id.run, sample.id.track, sample.id.index)) {
                    repeated.push(*sample);
                }
            }
            output.tracks.push(samples);
        }
        let kind = "1: recorded with another section";
        for (index, part) in history.appends.iter().enumerate() {
            for id in decoder.decode_part(&part.section, &part.bytes, kind)? {
                output.recorded_at_us[id].get_or_insert(part.time_us);
                output.record_source(scenario, id, &part.source);
                output.append_index[id].get_or_insert(index);
                let expiry_us = part.time_us + i64::from(scenario.window_s) * SECOND_US;
                output.expired_at_us[id] = part.removed_at_us.filter(|&at_us| at_us >= expiry_us);
                output.is_retrievable[id] |= part.removed_at_us >= Some(expiry_us);
            }
        }
        for part in &history.lost_appends {
            for id in decoder.decode_part(&part.section, &part.bytes, kind)? {
                output.is_lost[id] = true;
                output.record_source(scenario, id, &part.source);
            }
        }
        for part in &history.recordings {
            for id in decoder.decode_part(&part.section, &part.bytes, kind)? {
                output.is_retrievable[id] = true;
            }
        }
        for sample in &repeated {
            let count = 1 + repeated
                .iter()
                .filter(|other| other.id == sample.id)
                .count();
            expect!(
                decoder,
                (output.get_unrelated_sources(sample.id))
                    .is_some_and(|sources| count <= sources.len()),
                "3: published twice",
                "{sample:?}"
            );
        }
        Ok((output, decoder.violation))
    }

    /// Returns the sources that have the sample `id`, if a run can be in several that only the real planner
    /// knows for one. Two gateways, or one that has lost its disk, make them of a run without a name. To
    /// the log they equal two encoders with one test pattern, which may follow each other.
    pub fn get_unrelated_sources(&self, id: SampleId) -> Option<&BTreeSet<String>> {
        self.sources.get(&(id.run, id.track, id.index))
    }

    fn record_source(&mut self, scenario: &Scenario, id: SampleId, source: &str) {
        let mut gateways = scenario.runs[id.run].settings.gateways.iter();
        let may_split = gateways.len() > 1
            || gateways.any(|&gateway| {
                scenario
                    .list_crashes(gateway)
                    .any(|crash| crash.1.is_some())
            });
        if scenario.has_random_planner && !scenario.has_run_names && may_split {
            (self
                .sources
                .entry((id.run, id.track, id.index))
                .or_default())
            .insert(source.into());
        }
    }
}

struct Decoder<'a> {
    scenario: &'a Scenario,
    /// The section of the previous part.
    section: Option<InitSection>,
    violation: Option<Violation>,
}

impl Decoder<'_> {
    fn decode_track(&mut self, epoch: Epoch, entries: &[Entry]) -> Verdict<Vec<PublishedSample>> {
        let (mut samples, mut follows_gap, mut error_us) = (Vec::new(), false, 0);
        let mut hole_us = 0;
        for entry in entries {
            let Some(media) = &entry.media else {
                follows_gap = true;
                continue;
            };
            let kind = "2: published with another section";
            let ids = self.decode_part(&media.section, &media.bytes, kind)?;
            expect!(
                self,
                ids[0].is_key_frame || !media.part.independent,
                "2: declared independent",
                "{:?}",
                ids[0]
            );
            let track = self.scenario.get_track(ids[0]);
            // A later part of the segment may declare what exceeds the part target.
            if samples
                .last()
                .is_none_or(|last: &PublishedSample| last.header.msn != entry.header.msn)
            {
                (error_us, hole_us) = (0, 0);
            } else if let Some(last) = samples.last().filter(|last| last.id.run == ids[0].run) {
                // A segment may declare the time of the run's jump. It may declare that of a hole only if
                // one of several renditions rejoins it at a key frame.
                let video_count = self.scenario.runs[ids[0].run].settings.video_track_count;
                let is_rejoined =
                    video_count > 1 && ids[0].track < video_count && ids[0].is_key_frame;
                let count = match is_rejoined {
                    true => 1,
                    false => ids[0].index as i64 - last.id.index as i64,
                };
                let [from, to] = [last.id, ids[0]].map(|id| track.get_decode_ticks(id.index));
                hole_us +=
                    (to - from - count * track.sample_ticks).max(0) * SECOND_US / track.timescale;
            }
            let overlap_us = track.overlap_ticks * SECOND_US / track.timescale;
            error_us += ids.len() as i64 * track.sample_ticks * SECOND_US / track.timescale
                - i64::from(media.part.duration_us);
            expect!(
                self,
                error_us.max(-error_us - hole_us) <= track.get_sample_duration_us() + overlap_us
                    || self.scenario.has_random_planner,
                "2: wrong duration",
                "{error_us} us are undeclared after the part from {:?}",
                ids[0]
            );
            let ids = ids.into_iter().enumerate();
            samples.extend(ids.map(|(index, id)| PublishedSample {
                id,
                time_us: entry.time_us,
                epoch,
                header: entry.header,
                starts_part: index == 0,
                follows_gap: follows_gap && index == 0,
            }));
            follows_gap = false;
        }
        Ok(samples)
    }

    /// Records `kind` unless `section` is that of each sample.
    fn decode_part(
        &mut self,
        section: &Bytes,
        bytes: &Bytes,
        kind: &'static str,
    ) -> Verdict<Vec<SampleId>> {
        let create_violation = |error| Violation {
            kind: "2: unreadable part",
            message: format!("{error}"),
        };
        let init = match self.section.take().filter(|init| init.bytes == section) {
            Some(init) => init,
            None => InitSection::parse(section).map_err(create_violation)?,
        };
        let fragments = Fragment::parse_all(bytes, self.section.insert(init));
        let mut ids = Vec::new();
        for sample in (fragments.map_err(create_violation)?.iter()).flat_map(|item| &item.samples) {
            let id = SampleId::decode(&sample.data).expect("the gateway keeps a sample's bytes");
            let track = self.scenario.get_track(id);
            expect!(self, track.section == section, kind, "{id:?}");
            expect!(
                self,
                sample.decode_time + i64::from(sample.composition_offset)
                    == track.get_decode_ticks(id.index)
                    && (-track.overlap_ticks..=0).contains(&sample.composition_offset.into())
                    && sample.is_independent == id.is_key_frame
                    && track.samples[id.index] == id,
                "2: altered sample",
                "{id:?} is {sample:?}"
            );
            ids.push(id);
        }
        Ok(ids)
    }
}

impl fmt::Debug for PublishedSample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, header) = (self.id, self.header);
        write!(
            formatter,
            "{id:?} published at {} in msn {} of period {}",
            self.time_us, header.msn, header.discontinuity_sequence
        )
    }
}

impl<T: Clone + Default> SampleTable<T> {
    fn new(scenario: &Scenario) -> Self {
        let runs = scenario.runs.iter().map(|run| {
            let tracks = run.tracks.iter();
            Vec::from_iter(tracks.map(|track| vec![T::default(); track.samples.len()]))
        });
        Self(runs.collect())
    }
}

impl<T> std::ops::Index<SampleId> for SampleTable<T> {
    type Output = T;

    fn index(&self, id: SampleId) -> &T {
        &self.0[id.run][id.track][id.index]
    }
}

impl<T> std::ops::IndexMut<SampleId> for SampleTable<T> {
    fn index_mut(&mut self, id: SampleId) -> &mut T {
        &mut self.0[id.run][id.track][id.index]
    }
}
