//! Players compare the keys and the date ranges of all playlists of a track.

use livetier_history::Predicate;

use crate::predicates::assert_proof;
use crate::server::Server;
use crate::stream::Stream;
use crate::{create_config, create_group, play_until, play_without_violations};

const KEY: &str = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://first\"\n";
/// It starts at the live edge of [`Stream::new`].
const DATE_RANGE: &str =
    "#EXT-X-DATERANGE:ID=\"break\",START-DATE=\"1970-01-01T00:10:00Z\",PLANNED-DURATION=30\n";

/// Starts a server whose full playlists have `full_tags`, and whose deltas have `delta_tags`.
fn start_server(name: &str, stream: Stream, full_tags: &str, delta_tags: &str) -> Server {
    let (full_text, delta_text) = (
        format!("{full_tags}#EXT-X-MAP"),
        format!("{delta_tags}#EXT-X-SKIP"),
    );
    Server::start(name, stream, move |_, reply| {
        reply.replace_text("#EXT-X-MAP", &full_text);
        reply.replace_text("#EXT-X-SKIP", &delta_text);
    })
}

#[test]
fn equal_tags_are_accepted_and_a_delta_may_skip_the_key() {
    let (stream, tags) = (Stream::new(), format!("{KEY}{DATE_RANGE}"));
    let servers = [
        &start_server("first", stream, &tags, &tags),
        &start_server("second", stream, &tags, DATE_RANGE),
    ];
    let start_count = stream.count_parts();
    play_without_violations(&create_config(&servers, create_group(2)), |_| {
        stream.count_parts() > start_count + 8
    });
}

#[test]
fn tag_that_differs_between_edges_or_is_missing_in_a_delta_breaks_p2b() {
    let (other_key, other_range) = (
        KEY.replace("first", "other"),
        DATE_RANGE.replace("30", "31"),
    );
    for (tags, full_tags, delta_tags, expected) in [
        (KEY, &*other_key, "", "other EXT-X-KEY tags"),
        (KEY, "", "", "other EXT-X-KEY tags"),
        (
            DATE_RANGE,
            &other_range,
            &other_range,
            "has PLANNED-DURATION=3",
        ),
        (DATE_RANGE, DATE_RANGE, "", "\"break\" lacks"),
    ] {
        let stream = Stream::new();
        let servers = [
            &start_server("correct", stream, tags, tags),
            &start_server("faulty", stream, full_tags, delta_tags),
        ];
        let config = create_config(&servers, create_group(2));
        let history = play_until(&config, |progress| progress.violations > 0);
        assert_proof(&history, Predicate::P2b, expected);
    }
}
