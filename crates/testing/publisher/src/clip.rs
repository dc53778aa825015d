//! Loops CMAF files with continuous timestamps.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection, Item, Splitter, shift_decode_time};
use livetier_synthetic::PayloadHeader;

use crate::{
    api::StreamDefinition,
    derive::{TrackSample, derive_definition},
    source::{MediaSource, PartLayout},
};

/// In a file without `styp` boxes, the first key frame after this duration starts a segment.
const MIN_SEGMENT_DURATION_US: i64 = 1_900_000;
/// Players bridge a hole or an overlap of this size where the loop restarts.
const MAX_LENGTH_DIFFERENCE_US: u64 = 100_000;

/// The output of `crates/media/cmaf/demo/generate.sh`.
const DEMO_FILES: [&[u8]; 3] = [
    include_bytes!("../../../media/cmaf/demo/video-360p.mp4"),
    include_bytes!("../../../media/cmaf/demo/video-180p.mp4"),
    include_bytes!("../../../media/cmaf/demo/audio.mp4"),
];

/// The first video track, or else the first track, sets the segment boundaries and the loop's length.
pub(crate) struct Clip {
    tracks: Vec<ClipTrack>,
    segment_count: u64,
    loop_ticks: u64,
    loop_timescale: u32,
}

struct ClipTrack {
    init: InitSection,
    fragments: Vec<Fragment>,
    /// The layout of each fragment in the first iteration.
    layouts: Vec<PartLayout>,
}

impl Clip {
    pub fn load_demo() -> Result<Self> {
        Self::new(
            DEMO_FILES
                .into_iter()
                .map(ClipTrack::parse)
                .collect::<Result<_>>()?,
        )
    }

    pub fn load_files(paths: &[PathBuf]) -> Result<Self> {
        let load_track = |path| ClipTrack::parse(&std::fs::read(path)?);
        let tracks = paths
            .iter()
            .map(|path| load_track(path).with_context(|| path.display().to_string()));
        Self::new(tracks.collect::<Result<_>>()?)
    }

    fn new(mut tracks: Vec<ClipTrack>) -> Result<Self> {
        let reference = tracks
            .iter()
            .min_by_key(|track| !track.init.is_video())
            .context("no CMAF file")?;
        let boundaries_us = reference.find_boundaries();
        let loop_ticks = reference
            .fragments
            .iter()
            .map(|fragment| fragment.duration_ticks)
            .sum();
        let loop_timescale = reference.init.timescale;
        for (index, track) in tracks.iter_mut().enumerate() {
            track
                .assign_layouts(&boundaries_us)
                .with_context(|| format!("CMAF file {}", index + 1))?;
        }
        Ok(Self {
            tracks,
            segment_count: boundaries_us.len() as u64 - 1,
            loop_ticks,
            loop_timescale,
        })
    }

    /// Returns the duration of `iteration_count` loops, rounded once so that no error accumulates.
    fn compute_offset(&self, iteration_count: u64, timescale: u32) -> u64 {
        let ticks = u128::from(iteration_count) * u128::from(self.loop_ticks);
        (ticks * u128::from(timescale) / u128::from(self.loop_timescale)) as u64
    }

    /// Returns the track, the iteration of the loop and the index of the fragment.
    fn locate_fragment(&self, track: usize, ordinal: u64) -> (&ClipTrack, u64, usize) {
        let track = &self.tracks[track];
        let count = track.layouts.len() as u64;
        (track, ordinal / count, (ordinal % count) as usize)
    }
}

impl MediaSource for Clip {
    fn create_definition(&self, window_s: u32) -> StreamDefinition {
        let mut samples = Vec::new();
        for (index, track) in self.tracks.iter().enumerate() {
            let is_video = track.init.is_video();
            let number = self.tracks[..index]
                .iter()
                .filter(|other| other.init.is_video() == is_video)
                .count();
            let name = format!("{}{number}", if is_video { 'v' } else { 'a' });
            let mut sample = TrackSample::new(&name, track.init.clone());
            for (fragment, layout) in track.fragments.iter().zip(&track.layouts) {
                sample.add_fragment(
                    fragment.bytes.len(),
                    (layout.end_us - layout.start_us) as i64,
                    fragment.sample_count,
                );
            }
            samples.push(sample);
        }
        let mean_duration_us = self.compute_offset(1, 1_000_000) / self.segment_count;
        let mut definition = derive_definition(&samples, mean_duration_us as i64, window_s);
        for segment in self
            .tracks
            .iter()
            .flat_map(|track| track.layouts.split_inclusive(|layout| layout.last))
        {
            let duration_us: u64 = segment
                .iter()
                .map(|layout| layout.end_us - layout.start_us)
                .sum();
            definition.target_duration_s = definition
                .target_duration_s
                .max(((duration_us + 500_000) / 1_000_000) as u32);
        }
        definition
    }

    fn describe_part(&self, track: usize, ordinal: u64) -> PartLayout {
        let (track, iteration, index) = self.locate_fragment(track, ordinal);
        let (layout, offset_us) = (
            track.layouts[index],
            self.compute_offset(iteration, 1_000_000),
        );
        PartLayout {
            segment: layout.segment + iteration * self.segment_count,
            start_us: layout.start_us + offset_us,
            end_us: layout.end_us + offset_us,
            decode_time_us: Some(offset_us.saturating_add_signed(track.fragments[index].start_us)),
            ..layout
        }
    }

    fn create_bytes(&self, header: PayloadHeader, ordinal: u64, _: f64) -> Result<Bytes> {
        let (track, iteration, index) = self.locate_fragment(header.track.into(), ordinal);
        if header.init {
            return Ok(track.init.bytes.clone());
        }
        let offset_ticks = self.compute_offset(iteration, track.init.timescale);
        Ok(shift_decode_time(&track.fragments[index].bytes, offset_ticks)?.into())
    }
}

impl ClipTrack {
    fn parse(bytes: &[u8]) -> Result<Self> {
        let mut items = Splitter::split_bytes(bytes)?.into_iter();
        let Some(Item::Init(init)) = items.next() else {
            bail!("the file does not start with an initialization section");
        };
        let init = InitSection::parse(&init)?;
        let fragments = items.map(|item| match item {
            Item::Fragment(bytes) => Ok(Fragment::parse(bytes, &init)?),
            Item::Init(_) => bail!("the file has more than one initialization section"),
        });
        let fragments = fragments.collect::<Result<Vec<_>>>()?;
        ensure!(!fragments.is_empty(), "the file has no fragments");
        ensure!(
            fragments.is_sorted_by(|first, second| first.end_us == second.start_us),
            "the file's decode times are not contiguous"
        );
        Ok(Self {
            init,
            fragments,
            layouts: Vec::new(),
        })
    }

    /// Returns the start of each segment and the end of the last, relative to the first fragment.
    fn find_boundaries(&self) -> Vec<i64> {
        let has_marks = self.fragments[1..]
            .iter()
            .any(|fragment| fragment.starts_segment);
        let (mut boundaries_us, mut time_us, mut elapsed_us) = (vec![0], 0, 0);
        for fragment in &self.fragments {
            let is_due = if has_marks {
                fragment.starts_segment
            } else {
                elapsed_us >= MIN_SEGMENT_DURATION_US
            };
            if is_due && fragment.independent && time_us > 0 {
                boundaries_us.push(time_us);
                elapsed_us = 0;
            }
            time_us += fragment.duration_us();
            elapsed_us += fragment.duration_us();
        }
        boundaries_us.push(time_us);
        boundaries_us
    }

    /// Puts each fragment into the segment that contains its midpoint.
    fn assign_layouts(&mut self, boundaries_us: &[i64]) -> Result<()> {
        let (segment_count, mut time_us) = (boundaries_us.len() - 1, 0);
        let loop_us = boundaries_us[segment_count];
        for fragment in &self.fragments {
            let start_us = time_us;
            time_us += fragment.duration_us();
            if start_us >= loop_us {
                continue;
            }
            let segment = boundaries_us[1..segment_count]
                .partition_point(|&boundary_us| boundary_us <= start_us.midpoint(time_us));
            self.layouts.push(PartLayout {
                segment: segment as u64,
                start_us: start_us as u64,
                end_us: time_us as u64,
                independent: fragment.independent,
                ..PartLayout::default()
            });
        }
        ensure!(
            time_us.abs_diff(loop_us) <= MAX_LENGTH_DIFFERENCE_US,
            "the track lasts {time_us} µs, but the first video track lasts {loop_us} µs"
        );
        if let Some(layout) = self.layouts.last_mut() {
            layout.end_us = loop_us as u64;
        }
        let mut aligned_count = 0;
        for segment in self
            .layouts
            .chunk_by_mut(|first, second| first.segment == second.segment)
        {
            aligned_count += usize::from(segment[0].independent);
            let part_count = segment.len();
            for (part, layout) in segment.iter_mut().enumerate() {
                (layout.part, layout.last) = (part as u16, part + 1 == part_count);
            }
        }
        ensure!(
            aligned_count == segment_count,
            "the track's key frames are not aligned with those of the first video track"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demo_timestamps_and_positions_are_continuous_across_loops() {
        let clip = Clip::load_demo().unwrap();
        for (index, track) in clip.tracks.iter().enumerate() {
            let (mut expected_start_us, mut expected_position) = (0, (0, 0));
            for ordinal in 0..72 {
                let header = PayloadHeader {
                    track: index as u8,
                    ..PayloadHeader::default()
                };
                let fragment = Fragment::parse(
                    clip.create_bytes(header, ordinal, 1.0).unwrap(),
                    &track.init,
                )
                .unwrap();
                let layout = clip.describe_part(index, ordinal);
                assert_eq!(fragment.start_us, expected_start_us);
                assert_eq!(
                    (layout.start_us, layout.end_us),
                    (fragment.start_us as u64, fragment.end_us as u64)
                );
                assert_eq!((layout.segment, layout.part), expected_position);
                expected_start_us = fragment.end_us;
                expected_position = if layout.last {
                    (layout.segment + 1, 0)
                } else {
                    (layout.segment, layout.part + 1)
                };
            }
            assert_eq!(
                (expected_start_us, expected_position),
                (24_000_000, (12, 0))
            );
        }
    }

    #[test]
    fn demo_definition_is_derived_from_its_files() {
        let definition = Clip::load_demo().unwrap().create_definition(60);
        assert_eq!(
            (definition.target_duration_s, definition.part_target_s),
            (2, 0.342)
        );
        assert_eq!(definition.segment_duration_us, Some(2_000_000));
        let names: Vec<_> = definition.tracks.iter().map(|track| &track.name).collect();
        assert_eq!(names, ["v0", "v1", "a0"]);
        assert_eq!(definition.tracks[0].frame_rate, Some(30.0));
    }

    #[test]
    fn tracks_of_different_length_are_refused() {
        let mut tracks = DEMO_FILES.map(|bytes| ClipTrack::parse(bytes).unwrap());
        tracks[2].fragments.truncate(20);
        let message = format!("{:#}", Clip::new(tracks.into()).err().unwrap());
        assert!(
            message.contains("CMAF file 3: the track lasts"),
            "{message}"
        );
    }
}
