//! Recognizes the request with which a low-latency viewer leaves the live edge.
//!
//! The viewer then fills a buffer of several segments once, which says as little about a thread's
//! capacity as a join does. See `journal/edge-admission.md`.

use livetier_manifest::MediaFile;

/// The history of one connection. Only its first seek counts, because a proxy's connection
/// alternates between parts and segments all the time.
#[derive(Clone, Copy, Debug, Default)]
pub enum SeekDetector {
    #[default]
    NoPartRequested,
    PartRequested,
    SeekDetected,
}

impl SeekDetector {
    /// Returns whether `file` is the first segment after a part.
    #[inline]
    pub fn detect_seek(&mut self, file: MediaFile) -> bool {
        match (*self, file) {
            (Self::NoPartRequested, MediaFile::Part(_)) => *self = Self::PartRequested,
            (Self::PartRequested, MediaFile::Segment(_)) => {
                *self = Self::SeekDetected;
                return true;
            }
            _ => {}
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_segment_after_a_part_is_a_seek() {
        let (mut detector, segment, part) = (
            SeekDetector::default(),
            MediaFile::Segment(1),
            MediaFile::Part(6),
        );
        let results = [segment, segment, part, segment, segment, part, segment]
            .map(|file| detector.detect_seek(file));
        assert_eq!(results, [false, false, false, true, false, false, false]);
    }
}
