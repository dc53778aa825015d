//! The checks that the simulation's tests share.

mod outages;
mod property;
mod redundancy;

use std::{collections::BTreeSet, fs, ops::Range};

use livetier_publisher::api::StreamLookup;
use livetier_sequencer::Command;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    Fault::{self, *},
    PARTS_PER_SEGMENT, SECOND_US, STEP_US, Simulation, TRACKS, Tag,
    origins::STREAM,
};
use crate::{forwarder::Request, health::FailureReason, segmenter::PartInfo};

const VIDEO: usize = 0;
const AUDIO: usize = 1;
const END_S: f64 = 1e6;

impl Simulation {
    /// Returns for example `a0-4 a5(2) | _ b7-9`: the gateway and its segments, the part count of an
    /// incomplete one, `_` for a gap and `|` for a discontinuity.
    fn format_track(&self, track: usize) -> String {
        let (mut words, mut sequence, mut range_start) = (Vec::<String>::new(), 0, None);
        for segment in self.origins.list_segments(track) {
            if std::mem::replace(&mut sequence, segment.discontinuity_sequence) != sequence {
                words.push("|".into());
                range_start = None;
            }
            let start = range_start.take();
            let Some(tag) = segment.tags.first() else {
                words.push("_".into());
                continue;
            };
            let name = format!("{}{}", ["a", "b"][tag.gateway], tag.get_segment());
            if segment.tags.len() < PARTS_PER_SEGMENT as usize {
                words.push(format!("{name}({})", segment.tags.len()));
            } else if let Some(start) = start {
                *words.last_mut().unwrap() = format!("{start}-{}", tag.get_segment());
                range_start = Some(start);
            } else {
                words.push(name.clone());
                range_start = Some(name);
            }
        }
        words.join(" ")
    }

    /// Checks that each time is published once, in order, with its own initialization section, at
    /// the same number in all tracks, and that a gap or a discontinuity declares each hole.
    fn check_timeline(&self) -> anyhow::Result<()> {
        let tracks = [VIDEO, AUDIO].map(|track| self.origins.list_segments(track));
        for (track, segments) in tracks.iter().enumerate() {
            let tags = segments.iter().flat_map(|segment| &segment.tags);
            anyhow::ensure!(
                tags.is_sorted_by(|a, b| a.index < b.index),
                "track {track} repeats or reorders media"
            );
            for segment in segments {
                for (tag, number) in segment.tags.iter().zip(0..) {
                    let first = segment.tags[0];
                    let expected = Tag {
                        index: first.get_segment() * PARTS_PER_SEGMENT + number,
                        track,
                        ..first
                    };
                    anyhow::ensure!(*tag == expected, "{tag:?} has the position of {expected:?}");
                    anyhow::ensure!(
                        segment.init == Some(tag.get_init()),
                        "{tag:?} has another initialization section"
                    );
                }
            }
            for pair in segments
                .windows(2)
                .filter(|pair| pair[0].discontinuity_sequence == pair[1].discontinuity_sequence)
            {
                if let Some((last, next)) = pair[0].tags.last().zip(pair[1].tags.first()) {
                    anyhow::ensure!(
                        *next
                            == Tag {
                                index: last.index + 1,
                                ..*last
                            },
                        "undeclared break after {last:?}"
                    );
                }
            }
        }
        for (video, audio) in tracks[VIDEO].iter().zip(&tracks[AUDIO]) {
            if let Some((video, audio)) = video.tags.first().zip(audio.tags.first()) {
                anyhow::ensure!(
                    *audio
                        == Tag {
                            track: AUDIO,
                            ..*video
                        },
                    "{video:?} has the number of {audio:?}"
                );
            }
        }
        Ok(())
    }

    /// Checks that each confirmed part is published, unless its loss has a `LossCause`.
    fn check_confirmed_parts(&self) -> anyhow::Result<()> {
        for (tag, cause) in self.list_losses() {
            anyhow::ensure!(
                cause.is_some(),
                "{tag:?} was confirmed and is not published"
            );
        }
        Ok(())
    }

    /// Checks that either gateway has published the `track` and `index` of each confirmed part.
    fn check_confirmed_parts_strictly(&self) -> anyhow::Result<()> {
        if let Some((tag, cause)) = self.list_losses().first() {
            anyhow::bail!(
                "no gateway published the track and index of the confirmed part {tag:?}: {cause:?}, {:?}",
                [VIDEO, AUDIO].map(|track| self.format_track(track))
            );
        }
        Ok(())
    }

    #[track_caller]
    fn assert_tracks(&self, video: &str, audio: &str) {
        assert_eq!(
            [self.format_track(VIDEO), self.format_track(AUDIO)],
            [video, audio]
        );
        self.check_timeline().unwrap();
    }

    /// Asserts that either gateway has published each of the first `count` segments.
    #[track_caller]
    fn assert_segment_count(&self, count: i64) {
        self.check_timeline().unwrap();
        let segments = BTreeSet::from_iter(
            self.list_published_tags()
                .iter()
                .map(|tag| tag.get_segment()),
        );
        assert!(
            segments.into_iter().eq(0..count),
            "{}",
            self.format_track(VIDEO)
        );
    }

    fn list_refused_segments(&self, reason: FailureReason) -> Vec<i64> {
        let replies = self.gateways[0]
            .replies
            .iter()
            .filter(|(_, reply)| *reply == Err(reason));
        Vec::from_iter(BTreeSet::from_iter(
            replies.map(|(tag, _)| tag.get_segment()),
        ))
    }
}

/// Runs 60 s of media, and checks that none that was confirmed is lost.
#[track_caller]
fn simulate_faults(gateway_count: usize, faults: &[(Range<f64>, Fault)]) -> Simulation {
    let mut simulation = Simulation::new(gateway_count, faults);
    simulation.finish_at(60);
    simulation.check_confirmed_parts().unwrap();
    simulation
}
