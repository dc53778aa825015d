//! Derives runs and track names from the paths that encoders upload to.

use std::path::Path;

use livetier_cmaf::InitSection;
use livetier_timeline::validate_name;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, FailureReason};

const MANIFEST_EXTENSIONS: [&str; 2] = ["mpd", "m3u8"];
const VIDEO_EXTENSIONS: [&str; 3] = ["cmfv", "m4v", "ismv"];
const AUDIO_EXTENSIONS: [&str; 3] = ["cmfa", "m4a", "isma"];
const OTHER_MEDIA_EXTENSIONS: [&str; 5] = ["m4s", "mp4", "m4f", "fmp4", "cmaf"];
const TEXT_EXTENSIONS: [&str; 7] = ["cmft", "cmfm", "ismt", "vtt", "webvtt", "srt", "ttml"];
/// Words that tell an initialization section from a segment, and not one track from another.
const SECTION_WORDS: [&str; 2] = ["init", "header"];
const SEGMENT_WORDS: [&str; 3] = ["chunk", "segment", "seg"];
const ROLE_WORDS: [&[&str]; 3] = [&SECTION_WORDS, &SEGMENT_WORDS, &["media", "streams"]];

/// Where a track's initialization section was uploaded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct SectionFile {
    /// Empty if it was uploaded to another gateway.
    pub file: String,
    pub is_video: bool,
}

impl SectionFile {
    pub fn new(file: &str, init: &InitSection) -> Self {
        Self {
            file: file.into(),
            is_video: init.is_video(),
        }
    }
}

/// Returns the run name of a request to `path`, which follows `/v1/cmaf/STREAM/`, and its file.
pub(crate) fn split_run(path: &str) -> Result<(Option<&str>, &str), Failure> {
    let prefixes = ["run=", "run%3D", "run%3d"];
    let rest = prefixes
        .iter()
        .find_map(|prefix| path.trim_start_matches('/').strip_prefix(prefix));
    let (run, file) = match rest.map(|rest| rest.split_once('/').unwrap_or((rest, ""))) {
        Some((run, file)) => (Some(run), file),
        None => (None, path),
    };
    if file.split('/').any(|name| name.starts_with("run=")) {
        return Err(describe_invalid(
            "run=NAME must directly follow the stream's name in the path",
        ));
    }
    run.map(|run| validate_name("run name", run))
        .transpose()
        .map_err(describe_invalid)?;
    Ok((run, file))
}

/// Whether `file` holds no media of its own: the encoder's manifest, or a part file such as
/// `video_7.m4s.2`. An LL-HLS packager uploads each chunk of a segment a second time in such a file.
pub(crate) fn is_auxiliary_file(file: &str) -> bool {
    let (stem, extension) = split_extension(file);
    let is_part_number =
        !extension.is_empty() && extension.bytes().all(|byte| byte.is_ascii_digit());
    has_extension(file, &MANIFEST_EXTENSIONS) || (is_part_number && strip_extension(stem) != stem)
}

/// Whether the extension of `file` is one of subtitles or of an event track.
pub(crate) fn is_text_file(file: &str) -> bool {
    has_extension(file, &TEXT_EXTENSIONS)
}

/// Whether the extension of `file` is one of audio or of video.
pub(crate) fn has_media_extension(file: &str) -> bool {
    has_extension(file, &AUDIO_EXTENSIONS) || has_extension(file, &VIDEO_EXTENSIONS)
}

/// Returns the track of the initialization section at `section`, which media follows if `has_media`. `find_section` returns the section
/// of a known track. If audio and video differ only in their extensions, the later one gets a suffix.
pub(crate) fn name_track(
    (section, has_media): (&SectionFile, bool),
    find_section: impl Fn(&str) -> Option<SectionFile>,
) -> Result<String, Failure> {
    let mut name = match has_media && is_segment_file(section, &find_section) {
        true => derive_segment_track(&section.file),
        false => derive_init_track(&section.file),
    };
    if find_section(&name).is_some_and(|other| {
        other.is_video != section.is_video
            && split_extension(&other.file).1 != split_extension(&section.file).1
    }) {
        name = append_media_type(&name, section.is_video);
    }
    validate_name("track", &name).map_err(describe_invalid)?;
    Ok(name)
}

/// Whether `file` ends with a number, and is not called an initialization section.
pub(crate) fn may_be_segment(file: &str) -> bool {
    split_segment_number(file).1.is_some() && !has_word(file, &SECTION_WORDS)
}

/// Whether the digits at the end of a file that starts with a section are a segment number, as in
/// `hd/5.m4s`. In `audio2.mp4`, `video_360.m4s` and `init-stream1.m4s` they belong to the track's name.
fn is_segment_file(
    section: &SectionFile,
    find_section: impl Fn(&str) -> Option<SectionFile>,
) -> bool {
    let (file, track) = (&*section.file, derive_segment_track(&section.file));
    let prefix =
        strip_extension(file).trim_end_matches(|character: char| character.is_ascii_digit());
    let has_own_word = !prefix.ends_with(|character: char| character.is_ascii_alphabetic());
    let is_beside_section = find_section(&track).is_some_and(|known| {
        known.is_video == section.is_video
            && has_word(&known.file, &SECTION_WORDS)
            && Path::new(&known.file).parent() == Path::new(file).parent()
    });
    let is_bare_number =
        has_extension(file, &["m4s"]) && (prefix.is_empty() || prefix.ends_with('/'));
    may_be_segment(file)
        && find_section(&derive_init_track(file)).is_none()
        && (has_word(prefix, &SEGMENT_WORDS)
            || (has_own_word && (is_beside_section || is_bare_number)))
}

/// Returns the known track of a request that starts with a fragment, and its segment number.
pub(crate) fn find_segment_track(
    file: &str,
    find_section: impl Fn(&str) -> Option<SectionFile>,
) -> Option<(String, Option<u64>)> {
    let is_audio = has_extension(file, &AUDIO_EXTENSIONS);
    let has_media_type = has_media_extension(file);
    let select_track = |name: &str| {
        let suffixed = append_media_type(name, !is_audio);
        let has_suffix = |section: &SectionFile| match &*section.file {
            "" => has_media_type,
            file => derive_init_track(file) == name,
        };
        if let Some(section) = find_section(&suffixed).filter(has_suffix) {
            return Some((suffixed, section));
        }
        let has_other_type = |section: &SectionFile| {
            has_media_type
                && section.is_video == is_audio
                && split_extension(&section.file).1 != split_extension(file).1
        };
        Some((
            name.to_owned(),
            find_section(name).filter(|section| !has_other_type(section))?,
        ))
    };
    let stem = strip_extension(file);
    let digits = &stem[stem
        .trim_end_matches(|character: char| character.is_ascii_digit())
        .len()..];
    // Digits at the end are a segment number, unless they belong to the track's name.
    let unnumbered = select_track(&derive_init_track(file));
    if digits.is_empty()
        || unnumbered
            .as_ref()
            .is_some_and(|(_, section)| section.file == file)
    {
        return unnumbered.map(|(name, _)| (name, None));
    }
    let numbered =
        select_track(&derive_segment_track(file)).map(|(name, _)| (name, digits.parse().ok()));
    let is_beside_section = |section: &SectionFile| {
        section.file.is_empty() || Path::new(&section.file).parent() == Path::new(file).parent()
    };
    numbered.or(unnumbered
        .filter(|(_, section)| is_beside_section(section))
        .map(|(name, _)| (name, None)))
}

/// Returns the failure of a segment at `file` whose track has no section, while `other_tracks` have one.
pub(crate) fn describe_unknown_track(file: &str, other_tracks: &[&str]) -> Failure {
    let remedy = match other_tracks {
        [] => "restart the encoder so that it sends one".into(),
        _ => format!(
            "the tracks {other_tracks:?} have one; name the files like TRACK/init.mp4 and TRACK/1.m4s"
        ),
    };
    let track = derive_segment_track(file);
    FailureReason::MissingInit.with_message(format!(
        "track {track:?} has no initialization section; {remedy}"
    ))
}

/// Returns the name that the path of an initialization section gives.
pub(crate) fn derive_init_track(file: &str) -> String {
    join_words(strip_extension(file))
}

/// Returns the name that a path with a segment number gives.
pub(crate) fn derive_segment_track(file: &str) -> String {
    split_segment_number(file).0
}

/// Returns the name and the number of a path that ends with a segment number.
pub(crate) fn split_segment_number(file: &str) -> (String, Option<u64>) {
    let stem = strip_extension(file);
    let name = stem.trim_end_matches(|character: char| character.is_ascii_digit());
    (join_words(name), stem[name.len()..].parse().ok())
}

fn append_media_type(name: &str, is_video: bool) -> String {
    format!("{name}-{}", if is_video { "video" } else { "audio" })
}

/// DASH-IF ingest puts the extension inside `Streams(...)`.
fn split_extension(file: &str) -> (&str, &str) {
    file.trim_end_matches(')')
        .rsplit_once('.')
        .unwrap_or((file, ""))
}

fn has_extension(file: &str, extensions: &[&str]) -> bool {
    contains_word(extensions, split_extension(file).1)
}

fn strip_extension(file: &str) -> &str {
    let lists = [
        &VIDEO_EXTENSIONS[..],
        &AUDIO_EXTENSIONS,
        &OTHER_MEDIA_EXTENSIONS,
        &TEXT_EXTENSIONS,
    ];
    match lists
        .iter()
        .any(|extensions| has_extension(file, extensions))
    {
        true => split_extension(file).0,
        false => file,
    }
}

fn join_words(text: &str) -> String {
    let words: Vec<_> = split_words(text)
        .filter(|word| !ROLE_WORDS.iter().any(|words| contains_word(words, word)))
        .collect();
    if words.is_empty() {
        "main".into()
    } else {
        words.join("-")
    }
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric());
    words.filter(|word| !word.is_empty())
}

/// Whether the last component of `file` has one of `words`.
fn has_word(file: &str, words: &[&str]) -> bool {
    let name = file.rsplit('/').next().unwrap_or(file);
    split_words(name).any(|word| contains_word(words, word))
}

fn contains_word(words: &[&str], word: &str) -> bool {
    words
        .iter()
        .any(|candidate| candidate.eq_ignore_ascii_case(word))
}

fn describe_invalid(message: impl ToString) -> Failure {
    FailureReason::InvalidInput.with_message(message)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Uploads the sections `files` in order. One with `a` in its extension is audio.
    fn name_tracks(files: &[&str]) -> BTreeMap<String, SectionFile> {
        let mut tracks = BTreeMap::new();
        for file in files {
            let section = SectionFile {
                file: file.to_string(),
                is_video: !split_extension(file).1.contains('a'),
            };
            let name = name_track((&section, true), |name| tracks.get(name).cloned()).unwrap();
            tracks.insert(name, section);
        }
        tracks
    }

    fn find_track(section_files: &[&str], file: &str) -> Option<(String, Option<u64>)> {
        let tracks = name_tracks(section_files);
        find_segment_track(file, |name| tracks.get(name).cloned())
    }

    #[test]
    fn init_and_segment_paths_give_the_same_track() {
        for (init_file, file, name, number) in [
            (
                "init-stream10.m4s",
                "chunk-stream10-00007.m4s",
                "stream10",
                Some(7),
            ),
            (
                "video/720/INIT.MP4",
                "video/720/seg12.m4s",
                "video-720",
                Some(12),
            ),
            ("a_init.cmfa", "a_1700000000.cmfa", "a", Some(1_700_000_000)),
            ("init.mp4", "5.m4s", "main", Some(5)),
            ("../../x/init.mp4", "../../x/1.m4s", "x", Some(1)),
            (
                "Streams(video1.cmfv)",
                "Streams(video1.cmfv)",
                "video1",
                None,
            ),
        ] {
            assert_eq!(find_track(&[init_file], file), Some((name.into(), number)));
        }
    }

    #[test]
    fn segment_that_starts_with_a_section_belongs_to_its_track() {
        for (files, expected) in [
            (&["hd/init.mp4", "hd/5.m4s", "hd/6.m4s"][..], &["hd"][..]),
            (&["hd_init.mp4", "hd_5.mp4"], &["hd"]),
            (&["hd/1.m4s", "hd/2.m4s"], &["hd"]),
            (&["hd/seg1.mp4", "hd/seg2.mp4"], &["hd"]),
            (
                &["init-stream0.m4s", "chunk-stream0-00005.m4s"],
                &["stream0"],
            ),
            (&["init-0.m4s", "init-1.m4s"], &["0", "1"]),
            (&["hd.mp4", "hd2.mp4", "hd-3.mp4"], &["hd", "hd-3", "hd2"]),
            (&["hd_360.m4s", "hd_720.m4s"], &["hd-360", "hd-720"]),
            (&["hd/720.mp4", "hd/1080.mp4"], &["hd-1080", "hd-720"]),
        ] {
            assert_eq!(Vec::from_iter(name_tracks(files).into_keys()), expected);
        }
    }

    #[test]
    fn segment_number_does_not_select_another_track() {
        let numbered = Some(("video".to_owned(), Some(720)));
        assert_eq!(
            find_track(&["video/init.mp4", "video-720/init.mp4"], "video/720.m4s"),
            numbered
        );
        assert_eq!(find_track(&["video-720/init.mp4"], "video/720.m4s"), None);
        let unnumbered = Some(("video-720".to_owned(), None));
        assert_eq!(
            find_track(&["video.mp4", "video-720.mp4"], "video-720.mp4"),
            unnumbered
        );
    }

    #[test]
    fn paths_that_differ_only_in_their_extensions_give_two_tracks() {
        for [video_init, audio_init, video_file, audio_file] in [
            [
                "Streams(news.cmfv)",
                "Streams(news.cmfa)",
                "Streams(news.cmfv)",
                "Streams(news.cmfa)",
            ],
            ["news/init.mp4", "news/init.m4a", "news/1.m4s", "news/1.m4a"],
        ] {
            for (sections, expected) in [
                (
                    [video_init, audio_init, video_init, audio_init],
                    ["news", "news-audio"],
                ),
                (
                    [audio_init, video_init, audio_init, video_init],
                    ["news-video", "news"],
                ),
            ] {
                let names =
                    [video_file, audio_file].map(|file| find_track(&sections, file).unwrap().0);
                assert_eq!(names, expected);
            }
            assert_eq!(find_track(&[video_init], audio_file), None);
        }
        assert_eq!(
            find_track(&["news/init.m4a", "news-video/init.mp4"], "news/1.m4s")
                .unwrap()
                .0,
            "news"
        );
    }

    #[test]
    fn part_files_and_manifests_hold_no_media_of_their_own() {
        let files = [
            "v_7.m4s.2",
            "a/7.CMFA.10",
            "live.mpd",
            "v.m3u8",
            "v_7.m4s",
            "video.7",
            "v.m4s.",
        ];
        assert_eq!(
            files.map(is_auxiliary_file),
            [true, true, true, true, false, false, false]
        );
    }

    #[test]
    fn run_name_is_the_first_directory() {
        assert_eq!(split_run("run=a-1/v/1.m4s"), Ok((Some("a-1"), "v/1.m4s")));
        assert_eq!(split_run("run%3Da/1.m4s"), Ok((Some("a"), "1.m4s")));
        assert_eq!(split_run("rerun/1.m4s"), Ok((None, "rerun/1.m4s")));
        for (path, expected) in [
            ("run=/1.m4s", "run name"),
            ("v/run=a/1.m4s", "must directly follow"),
        ] {
            let failure = split_run(path).unwrap_err();
            assert!(failure.message.contains(expected), "{failure}");
        }
    }
}
