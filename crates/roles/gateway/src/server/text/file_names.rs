//! Notices two subtitle files whose names differ only in their last digits, which count as a segment number.

use std::collections::VecDeque;

use livetier_timeline::Cue;

use crate::core::{Failure, FailureReason};

/// The least recently used track is forgotten beyond this count.
const MAX_TRACKS: usize = 256;
/// Two segments of one track share only the cues at their boundary, which start within this time.
const MAX_OVERLAP_US: i64 = 30_000_000;

/// The latest WebVTT file of each run and track, oldest first, with its first start and its last cue.
#[derive(Default)]
pub(super) struct RecentFiles(VecDeque<(TextFile, Option<(i64, Cue)>)>);

pub(super) struct TextFile {
    pub run: Option<String>,
    pub track: String,
    pub path: String,
    pub number: Option<u64>,
    pub language: Option<String>,
}

impl RecentFiles {
    /// Fails if `file`, whose `cues` are ordered by their start, cannot be a segment of the track to which
    /// the previous file of its name belongs.
    pub fn insert_file(&mut self, file: TextFile, cues: &[Cue]) -> Result<(), Failure> {
        let index =
            (self.0.iter()).position(|(old, _)| (&old.run, &old.track) == (&file.run, &file.track));
        if let Some((old, old_cues)) = index.map(|index| &self.0[index])
            && old.number != file.number
            && (has_other_language(old, &file)
                || old_cues
                    .as_ref()
                    .is_some_and(|old| has_other_cues(old, cues)))
        {
            return Err(FailureReason::Incompatible.with_message(format!(
                "{:?} has another language than {:?}, or other cues for its times, but both would be segments of track {:?}; end the name of a whole file with a letter",
                file.path, old.path, file.track
            )));
        }
        index.and_then(|index| self.0.remove(index));
        let outer_cues = cues.first().zip(cues.last());
        (self.0).push_back((
            file,
            outer_cues.map(|(first, last)| (first.start_us, last.clone())),
        ));
        self.0.drain(..self.0.len().saturating_sub(MAX_TRACKS));
        Ok(())
    }

    /// The next encoder without a run name may use the same paths for other tracks.
    pub fn forget_unnamed_files(&mut self) {
        self.0.retain(|(file, _)| file.run.is_some());
    }
}

fn has_other_language(old: &TextFile, new: &TextFile) -> bool {
    (old.language.as_ref().zip(new.language.as_ref()))
        .is_some_and(|(old, new)| !old.eq_ignore_ascii_case(new))
}

/// A growing file repeats the previous one's last cue, and may have a new number each time.
fn has_other_cues((first_us, last): &(i64, Cue), cues: &[Cue]) -> bool {
    let starts_us = cues.iter().map(|cue| cue.start_us);
    let mut shared_us = starts_us.filter(|start_us| (*first_us..=last.start_us).contains(start_us));
    (shared_us.next().zip(shared_us.next_back()))
        .is_some_and(|(first_us, last_us)| last_us - first_us > MAX_OVERLAP_US)
        && !cues.contains(last)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[test]
    fn only_segments_of_one_track_may_differ_in_their_digits() {
        let insert_file = |files: &mut RecentFiles,
                           number,
                           language: &str,
                           (text, starts_s): (&str, Range<i64>)| {
            let file = TextFile {
                run: None,
                track: "cc".into(),
                path: String::new(),
                number: Some(number),
                language: Some(language.into()),
            };
            let cues = starts_s.map(|start_s| Cue {
                start_us: start_s * 1_000_000,
                text: text.into(),
                ..Cue::default()
            });
            files.insert_file(file, &Vec::from_iter(cues)).is_ok()
        };
        for (number, language, cues, expected) in [
            (2, "en", ("a", 59..120), true),
            (2, "en", ("a", 0..120), true),
            (1, "es", ("b", 0..60), true),
            (3, "en", ("b", 0..60), false),
            (3, "es", ("b", 70..71), false),
        ] {
            let mut files = RecentFiles::default();
            assert!(insert_file(&mut files, 1, "en", ("a", 0..60)));
            assert_eq!(insert_file(&mut files, number, language, cues), expected);
        }
    }
}
