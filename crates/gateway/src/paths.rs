//! Derives track names from the paths that encoders upload to.

use std::path::Path;

use livetier_timeline::validate_name;

use crate::failure::{Failure, FailureReason};

const MANIFEST_EXTENSIONS: [&str; 2] = [".mpd", ".m3u8"];
const MEDIA_EXTENSIONS: [&str; 11] = [
    "m4s", "mp4", "m4v", "m4a", "m4f", "fmp4", "cmfv", "cmfa", "cmaf", "ismv", "isma",
];
/// Words that tell an initialization section from a segment, and not one track from another.
const ROLE_WORDS: [&str; 7] = [
    "init", "header", "chunk", "segment", "seg", "media", "streams",
];

/// Returns the run name of a request to `path`, which follows `/v1/cmaf/STREAM/`, and its file.
pub(crate) fn split_run(path: &str) -> Result<(Option<&str>, &str), Failure> {
    let Some(rest) = path.strip_prefix("run=") else {
        return Ok((None, path));
    };
    let (run, file) = rest.split_once('/').unwrap_or((rest, ""));
    validate_name("run name", run)
        .map_err(|error| FailureReason::InvalidInput.with_message(error))?;
    Ok((Some(run), file))
}

/// Whether `path` is the encoder's own manifest, which the gateway does not need.
pub(crate) fn is_manifest(path: &str) -> bool {
    let path = path.to_ascii_lowercase();
    MANIFEST_EXTENSIONS
        .iter()
        .any(|extension| path.ends_with(extension))
}

/// Returns the track of a request that starts with an initialization section.
pub(crate) fn derive_init_track(path: &str) -> String {
    join_words(strip_extension(path))
}

/// Returns the track of a request whose path ends with a segment number.
pub(crate) fn derive_segment_track(path: &str) -> String {
    join_words(strip_extension(path).trim_end_matches(|character: char| character.is_ascii_digit()))
}

/// Returns the tracks that a request which starts with a fragment may belong to, the most likely
/// first, each with the request's segment number. `init_path` is where the track that `path` names
/// with its digits received its section, if that is known.
pub(crate) fn list_segment_tracks(
    path: &str,
    init_path: Option<&str>,
) -> Vec<(String, Option<u64>)> {
    let stem = strip_extension(path);
    let digit_count = stem.bytes().rev().take_while(u8::is_ascii_digit).count();
    let unnumbered = (derive_init_track(path), None);
    if digit_count == 0 || init_path == Some(path) {
        return vec![unnumbered];
    }
    let mut tracks = vec![(
        derive_segment_track(path),
        stem[stem.len() - digit_count..].parse().ok(),
    )];
    let get_directory = |path| Path::new(path).parent();
    if init_path.is_none_or(|init_path| get_directory(init_path) == get_directory(path)) {
        tracks.push(unnumbered);
    }
    tracks
}

fn strip_extension(path: &str) -> &str {
    match path.trim_end_matches(')').rsplit_once('.') {
        Some((stem, extension)) if contains_word(&MEDIA_EXTENSIONS, extension) => stem,
        _ => path,
    }
}

fn join_words(text: &str) -> String {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric());
    let words: Vec<_> = words
        .filter(|word| !word.is_empty() && !contains_word(&ROLE_WORDS, word))
        .collect();
    if words.is_empty() {
        "main".into()
    } else {
        words.join("-")
    }
}

fn contains_word(words: &[&str], word: &str) -> bool {
    words
        .iter()
        .any(|candidate| candidate.eq_ignore_ascii_case(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn init_and_segment_paths_give_the_same_track() {
        for (init_path, segment_path, expected) in [
            ("init-stream10.m4s", "chunk-stream10-00007.m4s", "stream10"),
            ("video/720/INIT.MP4", "video/720/seg12.m4s", "video-720"),
            ("a_init.cmfa", "a_1700000000.cmfa", "a"),
            ("init.mp4", "5.m4s", "main"),
            ("../../x/init.mp4", "../../x/1.m4s", "x"),
        ] {
            assert_eq!(derive_init_track(init_path), expected);
            assert_eq!(derive_segment_track(segment_path), expected);
        }
        assert_eq!(derive_init_track("Streams(video1.cmfv)"), "video1");
    }

    #[test]
    fn segment_number_does_not_select_another_track() {
        let (numbered, unnumbered) = (
            ("video".to_owned(), Some(720)),
            ("video-720".to_owned(), None),
        );
        for (path, init_path, expected) in [
            (
                "video/720.m4s",
                Some("video-720/init.mp4"),
                vec![numbered.clone()],
            ),
            ("video/720.m4s", None, vec![numbered, unnumbered.clone()]),
            ("video-720.mp4", Some("video-720.mp4"), vec![unnumbered]),
        ] {
            assert_eq!(list_segment_tracks(path, init_path), expected);
        }
    }
}
