//! Derives track names from the paths that encoders upload to.

const MANIFEST_EXTENSIONS: [&str; 2] = [".mpd", ".m3u8"];
const MEDIA_EXTENSIONS: [&str; 11] = [
    "m4s", "mp4", "m4v", "m4a", "m4f", "fmp4", "cmfv", "cmfa", "cmaf", "ismv", "isma",
];
/// Words that tell an initialization section from a segment, and not one track from another.
const ROLE_WORDS: [&str; 7] = [
    "init", "header", "chunk", "segment", "seg", "media", "streams",
];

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
}
