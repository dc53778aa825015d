//! The initialization sections of the runs that have a name in their URL.

use std::{cmp::Ordering, collections::BTreeMap};

use bytes::Bytes;
use livetier_cmaf::InitSection;
use livetier_sequencer::sources::{SourceStatus, format_derived_prefix};
use livetier_timeline::MAX_TRACKS;
use serde::{Deserialize, Serialize};

use super::{
    clock::TimeShift,
    generations::{Generations, format_source},
    position::{Order, Placement},
    sources::Sources,
    spool::FragmentInfo,
    types::Context,
};
use crate::{
    declarations::Declarations,
    failure::{Failure, FailureReason},
    fixed_url::Assignment,
    paths::{self, SectionFile},
    start_estimates::{StartEstimates, Starts},
};

/// Beyond these limits, the least recently used run is forgotten. The origins keep its sections.
const MAX_RUNS: usize = 16;
const MAX_SECTION_BYTES: usize = 16 << 20;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct NamedRuns {
    runs: BTreeMap<String, NamedRun>,
    start_estimates: StartEstimates,
    #[serde(skip)]
    is_changed: bool,
    /// A track has advanced since the latest write.
    #[serde(skip)]
    has_progress: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct NamedRun {
    started_at_us: i64,
    used_at_us: i64,
    /// By track.
    sections: BTreeMap<String, Section>,
    declarations: Declarations,
    generations: Generations,
    /// This process has compared `generations` with the origins' sources.
    #[serde(skip)]
    is_looked_up: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Section {
    bytes: Bytes,
    location: SectionFile,
    /// The track has had another section too, so a segment without its own may need either.
    is_ambiguous: bool,
    /// The track has had two samples for one decode time.
    has_conflict: bool,
    /// A request without media has brought the section since the track's latest key frame.
    is_repeated: bool,
    /// The end of the track's recording at the latest lookup.
    recorded_until_us: Option<i64>,
}

impl NamedRuns {
    /// Records a request of the run `name`, and returns when the run started.
    pub fn record_use(&mut self, name: &str, now_us: i64) -> i64 {
        self.get_run(name, now_us).started_at_us
    }

    /// Returns the track of a section that the run `name` has uploaded to `file`.
    pub fn name_track(
        &self,
        name: &str,
        (file, has_media): (&str, bool),
        init: &InitSection,
    ) -> Result<String, Failure> {
        let find_section = |track: &str| self.runs.get(name)?.find_location(track);
        paths::name_track((&SectionFile::new(file, init), has_media), find_section)
    }

    pub fn has_section(&self, name: &str, init: &InitSection) -> bool {
        (self.runs.get(name)).is_some_and(|run| {
            run.sections
                .values()
                .any(|section| section.bytes == init.bytes)
        })
    }

    /// Stores the section of `track`. Fails if the run has had another.
    pub fn insert_section(
        &mut self,
        (name, track): (&str, &str),
        file: &str,
        init: &InitSection,
        now_us: i64,
    ) -> Result<(), Failure> {
        let sections = &mut self.get_run(name, now_us).sections;
        let track_count = sections.len();
        match sections.get_mut(track) {
            Some(section)
                if InitSection::parse(&section.bytes)
                    .is_ok_and(|known| known.is_equivalent(init)) =>
            {
                return Ok(());
            }
            Some(section) => {
                self.is_changed |= !std::mem::replace(&mut section.is_ambiguous, true);
                return Err(describe_reuse(name, track));
            }
            None if track_count >= MAX_TRACKS => {
                return Err(FailureReason::InvalidInput
                    .with_message(format!("a run can have at most {MAX_TRACKS} tracks")));
            }
            None => {}
        }
        let section = Section {
            bytes: init.bytes.clone(),
            location: SectionFile::new(file, init),
            ..Section::default()
        };
        sections.insert(track.into(), section);
        self.is_changed = true;
        self.remove_old_runs(name);
        Ok(())
    }

    /// Returns the source about which the origins must be asked for the run `name`, if any.
    pub fn find_lookup_source(&self, name: &str, lacks_section: bool) -> Option<String> {
        let run = self.runs.get(name)?;
        match run.is_looked_up {
            false => Some(name.into()),
            true => lacks_section.then(|| format_source(name, run.generations.get_newest())),
        }
    }

    /// Adds the generation, the sections and the shifts that the origins have in `source`, and the run
    /// `name` lacks.
    pub fn restore_run(
        &mut self,
        (name, source): (&str, &str),
        status: &SourceStatus,
        now_us: i64,
    ) {
        let run = self.get_run(name, now_us);
        if !std::mem::replace(&mut run.is_looked_up, true) {
            self.is_changed |= (run.generations).restore_newest(name, &status.derived_sources);
        }
        for (track, status) in &status.tracks {
            let generations = &mut self.get_run(name, now_us).generations;
            if let Some(numbering) = status.numbering
                && source == format_source(name, generations.get_newest())
            {
                generations.restore_shift(track, numbering.last.shift_us);
            }
            if !self.get_run(name, now_us).sections.contains_key(track)
                && let Some(Ok(init)) = status
                    .section
                    .as_ref()
                    .map(|bytes| InitSection::parse(bytes))
            {
                self.insert_section((name, track), "", &init, now_us).ok();
            }
            if let Some(section) = self.get_run(name, now_us).sections.get_mut(track) {
                section.recorded_until_us = status.ranges.last().map(|range| range.end);
            }
        }
    }

    /// An encoder can send a manifest for each track.
    pub fn add_declarations(&mut self, name: &str, declarations: Declarations, now_us: i64) {
        let run = self.get_run(name, now_us);
        let previous = run.declarations.clone();
        run.declarations.extend(declarations);
        if run.declarations.len() > MAX_TRACKS {
            run.declarations
                .retain(|track, _| run.sections.contains_key(track));
        }
        let is_changed = run.declarations != previous;
        self.is_changed |= is_changed;
    }

    pub fn get_declarations(&self, source: &str) -> Option<&Declarations> {
        Some(&self.runs[self.find_generation(source)?.0].declarations)
    }

    pub fn has_restarted_numbers(&self, name: &str) -> bool {
        (self.runs.get(name)).is_some_and(|run| run.generations.has_restarted_numbers)
    }

    /// Returns the name of the run of which `source` is a generation, and the number of that.
    pub fn find_generation(&self, source: &str) -> Option<(&str, i32)> {
        if let Some((name, _)) = self.runs.get_key_value(source) {
            return Some((name, 0));
        }
        let mut runs =
            (self.runs.iter()).filter(|(name, _)| source.starts_with(&format_derived_prefix(name)));
        runs.find_map(|(name, run)| {
            let mut generations = run.generations.list_numbers();
            let generation = generations.rfind(|&number| format_source(name, number) == source)?;
            Some((&**name, generation))
        })
    }

    /// Handles a fragment of `track` that belongs before or after the generation `source`, as `order` says.
    /// Returns the new source for the fragments of each affected one.
    pub fn correct_generation(
        &mut self,
        source: &str,
        track: &str,
        order: Ordering,
    ) -> BTreeMap<String, String> {
        let Some((name, generation)) = self.find_generation(source) else {
            return BTreeMap::new();
        };
        let name = name.to_owned();
        let run = self.runs.get_mut(&name).expect("it has the generation");
        self.is_changed = true;
        let numbers = (run.generations).renumber_generations(track, generation, order as i32);
        let format_change =
            |number| [number, number + order as i32].map(|number| format_source(&name, number));
        BTreeMap::from_iter(numbers.map(|number| format_change(number).into()))
    }

    /// Returns the source and the shift of the latest fragment of `track` in the run `name`.
    pub fn get_source(&self, name: &str, track: &str) -> (String, i64) {
        let span = self
            .runs
            .get(name)
            .map(|run| run.generations.get_span(track));
        let span = span.unwrap_or_default();
        (format_source(name, span.generation), span.shift_us)
    }

    /// Returns the encoder's decode time near which the next fragment of `track` is expected.
    pub fn find_expected_us(&self, name: &str, track: &str) -> Option<i64> {
        let run = self.runs.get(name)?;
        (run.generations.find_expected_us(track)).or(run.sections.get(track)?.recorded_until_us)
    }

    /// Returns the source and the shift of the fragment `info` of the run `name`, which has the shift
    /// of [`Self::get_source`]. Returns `None` while it waits for the other tracks.
    pub fn assign_source(
        &mut self,
        name: &str,
        (info, order): (&FragmentInfo, &Order),
        sources: &Sources,
        context: &Context,
    ) -> Option<(String, i64)> {
        let (current, _) = self.get_source(name, &info.track);
        let track = sources.find_track(&current, &info.track);
        let run = self.get_run(name, context.now_us);
        let placement = track.map_or(Placement::Newest, |track| {
            track.place_fragment(info, run.may_have_two_encoders())
        });
        let generations = &mut run.generations;
        let span = generations.assign_fragment(&info.track, order, placement, context)?;
        self.is_changed |= generations.take_change();
        self.has_progress = true;
        Some((format_source(name, span.generation), span.shift_us))
    }

    /// Returns the track and the section of the segment at `file`, or `Wait` if the run has none.
    pub fn assign_segment(&mut self, name: &str, file: &str, now_us: i64) -> Assignment {
        // A segment that precedes its section starts the run too.
        let run = self.get_run(name, now_us);
        let Some((track, _)) = paths::find_segment_track(file, |track| run.find_location(track))
        else {
            return Assignment::Wait;
        };
        let section = &run.sections[&track];
        match InitSection::parse(&section.bytes) {
            Ok(_) if section.is_ambiguous => Assignment::Refuse(describe_reuse(name, &track)),
            Ok(init) => Assignment::Run {
                run: name.into(),
                track,
                init: Box::new(init),
                began_at_us: run.started_at_us,
                shift_us: 0,
            },
            Err(error) => Assignment::Refuse(error.into()),
        }
    }

    /// Remembers that two encoders have sent `track` of `source`, if that belongs to a named run.
    pub fn record_conflict(&mut self, source: &str, track: &str) {
        for (name, run) in &mut self.runs {
            if format_source(name, run.generations.get_span(track).generation) == source
                && let Some(section) = run.sections.get_mut(track)
            {
                self.is_changed |= !std::mem::replace(&mut section.has_conflict, true);
            }
        }
    }

    /// Records whether the section of `track` has arrived without media since its latest key frame.
    /// That is how a second encoder with the same settings begins.
    pub fn set_section_repeated(&mut self, name: &str, track: &str, is_repeated: bool) {
        let run = self.runs.get_mut(name);
        if let Some(section) = run.and_then(|run| run.sections.get_mut(track)) {
            self.is_changed |=
                std::mem::replace(&mut section.is_repeated, is_repeated) != is_repeated;
        }
    }

    pub fn is_section_repeated(&self, name: &str, track: &str) -> bool {
        let section = self.runs.get(name).and_then(|run| run.sections.get(track));
        section.is_some_and(|section| section.is_repeated)
    }

    pub fn has_conflict(&self, name: &str, track: &str) -> bool {
        let section = self.runs.get(name).and_then(|run| run.sections.get(track));
        section.is_some_and(|section| section.has_conflict)
    }

    /// Whether `source` is a generation of a run, and nothing suggests a second encoder under its name.
    pub fn has_one_encoder(&self, source: &str) -> bool {
        (self.find_generation(source))
            .is_some_and(|(name, _)| !self.runs[name].may_have_two_encoders())
    }

    pub fn has_ambiguous_section(&self) -> bool {
        let mut sections = self.runs.values().flat_map(|run| run.sections.values());
        sections.any(|section| section.is_ambiguous)
    }

    pub fn describe_missing_section(&self, name: &str, file: &str) -> Failure {
        let tracks = self
            .runs
            .get(name)
            .into_iter()
            .flat_map(|run| run.sections.keys());
        paths::describe_unknown_track(file, &Vec::from_iter(tracks.map(String::as_str)))
    }

    pub fn borrow_starts(&mut self) -> Starts<'_> {
        Starts {
            times_us: (self.runs.values_mut().map(|run| &mut run.started_at_us)).collect(),
            estimates: &mut self.start_estimates,
            is_changed: &mut self.is_changed,
        }
    }

    pub fn shift_times(&mut self, shift: TimeShift) {
        for run in self.runs.values_mut() {
            self.is_changed |= run.started_at_us >= shift.from_us;
            shift.apply_to(&mut run.started_at_us);
            shift.apply_to(&mut run.used_at_us);
            run.generations.shift_times(shift);
        }
    }

    /// Returns the highest reading of the cluster clock.
    pub fn find_latest_time_us(&self) -> Option<i64> {
        self.runs.values().map(|run| run.used_at_us).max()
    }

    /// Returns whether the value must be stored again.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_changed)
    }

    /// Returns whether the stored positions of the tracks are out of date.
    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }

    fn get_run(&mut self, name: &str, now_us: i64) -> &mut NamedRun {
        if !self.runs.contains_key(name) {
            let run = self.runs.entry(name.into()).or_default();
            (run.started_at_us, self.is_changed) = (now_us, true);
            self.remove_old_runs(name);
        }
        let run = self.runs.entry(name.into()).or_default();
        run.used_at_us = now_us;
        run
    }

    fn remove_old_runs(&mut self, kept_name: &str) {
        loop {
            let sections = self.runs.values().flat_map(|run| run.sections.values());
            let byte_count: usize = sections.map(|section| section.bytes.len()).sum();
            let others = self.runs.iter().filter(|(name, _)| *name != kept_name);
            match others.min_by_key(|(_, run)| run.used_at_us) {
                Some((name, _)) if self.runs.len() > MAX_RUNS || byte_count > MAX_SECTION_BYTES => {
                    self.runs.remove(&name.clone());
                }
                _ => return,
            }
        }
    }
}

impl NamedRun {
    fn may_have_two_encoders(&self) -> bool {
        (self.sections.values())
            .any(|section| section.is_repeated || section.is_ambiguous || section.has_conflict)
    }

    fn find_location(&self, track: &str) -> Option<SectionFile> {
        Some(self.sections.get(track)?.location.clone())
    }
}

fn describe_reuse(name: &str, track: &str) -> Failure {
    FailureReason::RunReused.with_message(format!(
        "run {name:?} has had two initialization sections for track {track:?}; give each start of an encoder a new run name"
    ))
}
