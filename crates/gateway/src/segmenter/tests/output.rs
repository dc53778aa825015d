//! The replies and the published parts of one simulation, and the invariants between them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection, Item, Splitter};

use super::encoder::{SampleId, Upload, build_init, convert_to_us};
use crate::{health::FailureReason, segmenter::PartInfo};

#[derive(Default)]
pub struct Output {
    pub replies: Vec<Reply>,
    pub tracks: BTreeMap<String, Vec<PublishedPart>>,
}

pub struct Reply {
    pub upload: Upload,
    pub failure: Option<FailureReason>,
}

pub struct PublishedPart {
    pub info: PartInfo,
    pub bytes: Bytes,
    pub samples: Vec<SampleId>,
    /// The published timestamp minus the encoder's.
    pub shift_us: i64,
}

impl Output {
    /// Checks the part's position, section and description. Like an origin, it ignores the same
    /// bytes at a position that it has.
    pub fn publish_part(&mut self, info: PartInfo, bytes: Bytes) {
        let get_position = |info: &PartInfo| (info.period, info.segment, info.part);
        let (track, position) = (&info.track, get_position(&info));
        let parts = self.tracks.entry(track.clone()).or_default();
        if let Some(previous) = parts.last().map(|part| &part.info) {
            if position <= get_position(previous) {
                let is_duplicate = parts
                    .iter()
                    .any(|part| get_position(&part.info) == position && part.bytes == bytes);
                return assert!(
                    is_duplicate,
                    "{track}: the position {position:?} at {} µs has other bytes",
                    info.start_us
                );
            }
            if info.part > 0 {
                assert_eq!(
                    (position, previous.last),
                    (
                        (previous.period, previous.segment, previous.part + 1),
                        false
                    )
                );
                assert!(
                    (previous.start_us + previous.duration_us - info.start_us).abs() <= 50_000,
                    "{track}: a hole before {position:?}"
                );
            }
        }
        let init_bytes = parts
            .iter()
            .map(|part| &part.info)
            .chain([&info])
            .rfind(|info| info.part == 0)
            .unwrap()
            .init
            .clone()
            .unwrap();
        let fragments = Vec::from_iter(Splitter::split_bytes(&bytes).unwrap().into_iter().map(
            |(Item::Init(bytes) | Item::Fragment(bytes))| {
                Fragment::parse(bytes, &InitSection::parse(&init_bytes).unwrap()).unwrap()
            },
        ));
        let samples = Vec::from_iter(fragments.iter().flat_map(|fragment| {
            let data = &fragment.bytes
                [fragment.bytes.len() - fragment.sample_count as usize * SampleId::BYTES..];
            data.chunks(SampleId::BYTES).map(SampleId::decode)
        }));
        assert!(
            samples
                .iter()
                .all(|sample| sample.width == samples[0].width || track.starts_with('a'))
                && init_bytes == build_init(track, samples[0].width),
            "{track}: {:?} has the section of another run",
            samples[0]
        );
        assert_eq!(
            (info.start_us, info.independent),
            (fragments[0].start_us, fragments[0].independent)
        );
        let shift_us = info.start_us - convert_to_us(samples[0].ticks);
        parts.push(PublishedPart {
            info,
            bytes,
            samples,
            shift_us,
        });
    }

    pub fn list_samples(&self, track: &str) -> Vec<SampleId> {
        let parts = self.tracks.get(track).into_iter().flatten();
        parts.flat_map(|part| part.samples.clone()).collect()
    }

    /// Checks that each confirmed sample is published, and that no sample is repeated or out of
    /// order. Later encoders must have a higher `content`.
    pub fn check_samples(self) -> Self {
        for track in BTreeSet::from_iter(self.replies.iter().map(|reply| reply.upload.track)) {
            let published = self.list_samples(track);
            for [first, second] in published.array_windows() {
                assert!(
                    first < second,
                    "{track}: {second:?} is published after {first:?}"
                );
            }
            let confirmed = self
                .replies
                .iter()
                .filter(|reply| reply.upload.track == track && reply.failure.is_none());
            for sample in confirmed
                .flat_map(|reply| &reply.upload.items)
                .flat_map(|item| &item.samples)
            {
                assert!(
                    published.binary_search(sample).is_ok(),
                    "{track}: {sample:?} is confirmed and not published"
                );
            }
        }
        self
    }

    /// Also checks that no request was refused.
    pub fn check_complete(self) -> Self {
        assert_eq!(self.list_refusals(), []);
        self.check_samples()
    }

    /// Returns the track, segment number and cause of each refused request.
    pub fn list_refusals(&self) -> Vec<(&str, u64, FailureReason)> {
        let replies = self.replies.iter();
        replies
            .filter_map(|Reply { upload, failure }| {
                Some((upload.track, upload.number.unwrap_or(0), (*failure)?))
            })
            .collect()
    }

    pub fn list_parts(&self, track: &str) -> impl Iterator<Item = &PartInfo> + Clone {
        self.tracks[track].iter().map(|part| &part.info)
    }

    /// Returns the track's segment numbers, grouped by period.
    pub fn list_segments(&self, track: &str) -> Vec<Vec<i64>> {
        let starts = Vec::from_iter(self.list_parts(track).filter(|part| part.part == 0));
        let periods = starts.chunk_by(|first, second| first.period == second.period);
        periods
            .map(|parts| parts.iter().map(|part| part.segment).collect())
            .collect()
    }

    pub fn count_periods(&self) -> usize {
        BTreeSet::from_iter(self.tracks.values().flatten().map(|part| part.info.period)).len()
    }

    /// Returns the successive shifts of the track's timestamps, rounded to milliseconds.
    pub fn list_shifts_ms(&self, track: &str) -> Vec<i64> {
        let mut shifts_ms = Vec::from_iter(
            self.tracks[track]
                .iter()
                .map(|part| (part.shift_us + 500).div_euclid(1000)),
        );
        shifts_ms.dedup();
        shifts_ms
    }
}
