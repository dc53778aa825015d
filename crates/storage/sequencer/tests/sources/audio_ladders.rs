//! The track that each numbered audio track continues after a restart with another ladder.

use livetier_timeline::{Role, TrackKind};

use crate::{
    encoder::{Encoder, SECOND},
    fixture::Fixture,
    ladders::create_ladder,
};

/// The audio tracks before and after a restart. A capital letter is a track's content, which the
/// planner cannot see, `6` means six channels, and a role follows a colon. Content of both ladders
/// must stay in its track, and other content must get a new one.
const LADDER_CHANGES: &[(&str, &str)] = &[
    // The order decides between equal tracks.
    ("A B", "A B"),
    ("A B", "A"),
    ("A B", "A B C"),
    // A track can change its channels.
    ("A B", "A6 B"),
    ("A6 B", "A B"),
    ("A B6", "A B6"),
    ("A", "A6 B"),
    ("A B", "A6 B C"),
    ("A B C6", "A6 B C6"),
    // A track can gain, change or stop stating its role.
    ("A B", "A:description B"),
    ("A B", "A B:description"),
    ("A B", "A B:commentary C"),
    ("A B C", "A B:commentary C"),
    ("A", "A:main B"),
    ("A B:commentary", "A:commentary B:commentary"),
    ("A:commentary B:commentary", "A B:commentary"),
    ("A B:commentary", "A B:dub"),
    ("A:description B", "A B"),
    ("A:main B:description", "A B"),
    // Roles identify the tracks that move. The main audio need not state one.
    ("A:description B", "A:description B"),
    ("A:description B", "B"),
    ("A:description B:main", "B:main"),
    ("A:description B:main", "B"),
    ("A:description B", "B A:description"),
    ("A B:description", "B:description A"),
    ("A B:description", "B:description"),
    ("A:main B", "B A:main"),
    ("A", "B:description A"),
    ("A B", "C:description A B"),
    ("A:description B C", "B C"),
    ("A:description B C", "B"),
    ("A B:description C D", "A C D"),
    ("A:description B", "B6"),
    ("A B:description", "A C:commentary B:description"),
    ("A B:commentary", "B:commentary C:dub"),
    ("A B:commentary C:commentary", "B:commentary C:commentary"),
    ("A B:commentary C:commentary", "B:commentary"),
    (
        "A:main B:commentary C:description",
        "A:main C:description D:dub",
    ),
];
/// Channels alone move no track.
const CHANGES_WITH_EQUAL_RENDITIONS: &[(&str, &str)] = &[("A B6", "A6 B"), ("A6 B", "A")];
/// If the numbers have shifted, the channels identify tracks that the stream already has.
const CHANGES_WITH_OTHER_RENDITIONS: &[(&str, &str)] = &[("A6 B", "B"), ("A B6", "B6 A")];

/// The bit rate of each audio track is its letter's code.
fn create_run(id: &'static str, start_ms: i64, video_count: usize, ladder: &str) -> Encoder {
    let audio_tracks = Vec::from_iter(ladder.split(' '));
    let videos = &["640x360", "1280x720"][..video_count];
    let formats = [videos, &vec!["eng"; audio_tracks.len()]].concat();
    let mut encoder = create_ladder(id, start_ms, &formats);
    for (track, text) in encoder.tracks[video_count..].iter_mut().zip(audio_tracks) {
        let role = text.split_once(':').map(|(_, role)| role);
        let role = role.map(|role| serde_json::from_value::<Role>(role.into()).unwrap());
        track.description.roles = Vec::from_iter(role);
        track.description.channels = Some(if text.contains('6') { 6 } else { 2 });
        track.description.bandwidth = text.as_bytes()[0].into();
    }
    encoder
}

/// Returns the letters that each audio track has published, if some track has several or two share one.
fn find_mixed_content(fixture: &Fixture) -> Option<Vec<String>> {
    let tracks = fixture.get_stream().definition.tracks.iter();
    let contents = (tracks.filter(|track| track.kind == TrackKind::Audio)).map(|track| {
        let uploads = fixture.list_published(&track.name).into_iter();
        let mut letters = Vec::from_iter(uploads.map(|upload| upload.description.bandwidth as u8));
        letters.dedup();
        String::from_utf8(letters).unwrap()
    });
    let contents = Vec::from_iter(contents);
    let is_mixed = (contents.iter().enumerate())
        .any(|(index, letters)| letters.len() != 1 || contents[..index].contains(letters));
    (is_mixed || fixture.count_unpublished() > 0).then_some(contents)
}

#[test]
fn audio_tracks_keep_their_content_across_ladder_changes() {
    let mut failures = Vec::new();
    for (old_count, new_count) in [(1, 1), (1, 2), (2, 1)] {
        let further_changes = match old_count == new_count {
            true => CHANGES_WITH_EQUAL_RENDITIONS,
            false => CHANGES_WITH_OTHER_RENDITIONS,
        };
        for &(old, new) in LADDER_CHANGES.iter().chain(further_changes) {
            for is_manifest_late in [false, true] {
                let mut fixture = Fixture::new(&[
                    create_run("first", 0, old_count, old),
                    create_run("second", 13_000, new_count, new),
                    create_run("third", 26_000, new_count, new),
                ]);
                if is_manifest_late {
                    fixture.append_editor = Some(|upload, append| {
                        if upload.part.start_us == 0 {
                            let description = append.description.as_mut().unwrap();
                            (description.language, description.roles) = (None, Vec::new());
                        }
                    });
                }
                fixture.run_until(39 * SECOND);
                failures.extend(find_mixed_content(&fixture).map(|contents| {
                    format!(
                        "[{old}] to [{new}], {old_count} to {new_count} renditions, \
                         is_manifest_late={is_manifest_late}: {contents:?}"
                    )
                }));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn roles_that_follow_the_first_segment_decide_without_a_language() {
    for new in ["B A:description", "B", "A:description"] {
        let runs = [("first", 0, "A:description B"), ("second", 13_000, new)];
        let mut fixture = Fixture::new(&runs.map(|(id, start_ms, ladder)| {
            create_run(id, start_ms, 1, ladder)
                .edit_tracks("", |track| track.description.language = None)
        }));
        fixture.append_editor = Some(|upload, append| {
            if upload.part.start_us == 0 {
                append.description.as_mut().unwrap().roles.clear();
            }
        });
        fixture.run_until(26 * SECOND);
        assert_eq!(find_mixed_content(&fixture), None, "{new}");
    }
}

#[test]
fn role_that_a_run_has_dropped_identifies_no_track() {
    for ladders in [
        ["A:commentary", "A", "A B:commentary"],
        ["A:alternate B", "A B", "A B:alternate"],
    ] {
        let mut fixture = Fixture::new(&[
            create_run("first", 0, 1, ladders[0]),
            create_run("second", 13_000, 1, ladders[1]),
            create_run("third", 26_000, 1, ladders[2]),
        ]);
        fixture.run_until(39 * SECOND);
        assert_eq!(find_mixed_content(&fixture), None, "{ladders:?}");
    }
}
