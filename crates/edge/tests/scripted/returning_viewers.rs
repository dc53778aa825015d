//! A playlist starts no later than the segment at which its viewer continues.

use livetier_cluster::testing::wait_until;
use reqwest::Version;

use crate::fixture::{TestEdge, create_client};

test_both_versions!(
    reload_that_names_an_old_segment_gets_every_segment_from_there,
    returning_viewer_gets_the_remaining_parts_of_its_segment,
    plain_reload_on_a_new_connection_continues_where_an_outage_began,
    plain_reload_after_a_restart_continues_where_the_edge_stopped,
);

/// Returns the numbers of the segments that `playlist` lists.
fn parse_segment_numbers(playlist: &str) -> Vec<u64> {
    let parse_line = |line: &str| line.strip_prefix('s')?.strip_suffix(".m4s")?.parse().ok();
    playlist.lines().filter_map(parse_line).collect()
}

fn format_part_line(index: u64) -> String {
    let suffix = if index.is_multiple_of(6) {
        ",INDEPENDENT=YES"
    } else {
        ""
    };
    format!("#EXT-X-PART:DURATION=0.333333,URI=\"p{index}.m4s\"{suffix}\n")
}

async fn reload_that_names_an_old_segment_gets_every_segment_from_there(version: Version) {
    let mut edge = TestEdge::start(version, 1800).await;
    let rewind_playlist = edge.fetch_text("dvr.m3u8").await;
    for (path, expected_first_msn) in [
        ("live.m3u8?_HLS_msn=0&_HLS_part=2", 0),
        ("live.m3u8?_HLS_msn=67&_HLS_part=0", 64),
        ("live.m3u8?_HLS_msn=130", 127),
        ("live.m3u8?_HLS_msn=284&_HLS_part=5", 281),
        ("live.m3u8?_HLS_msn=290&_HLS_part=0", 284),
        ("live.m3u8?_HLS_msn=100&_HLS_part=1&_HLS_skip=YES", 97),
        ("dvr.m3u8?_HLS_msn=10&_HLS_part=1&_HLS_skip=YES", 10),
        ("dvr.m3u8?_HLS_msn=290&_HLS_skip=YES", 290),
    ] {
        edge.client = create_client(&edge.context);
        let playlist = edge
            .fetch_text(&format!("{path}&CMCD=sid%3D%22{expected_first_msn}%22"))
            .await;
        let expected: Vec<u64> = (expected_first_msn..300).collect();
        assert_eq!(parse_segment_numbers(&playlist), expected, "{path}");
        // Segment 284 is in the short playlist, so a viewer inside it also gets older parts.
        let first_part_index = 6 * if path.contains("=284&") { 284 } else { 296 };
        let part_lines = playlist
            .split_inclusive('\n')
            .filter(|line| line.starts_with("#EXT-X-PART:"));
        assert_eq!(
            Vec::from_iter(part_lines),
            Vec::from_iter((first_part_index..1800).map(format_part_line)),
            "{path}"
        );
        let playlist = (first_part_index..6 * 296).fold(playlist, |text, index| {
            text.replace(&format_part_line(index), "")
        });
        let first_uri_offset = playlist
            .find(&format!("s{expected_first_msn}.m4s"))
            .unwrap();
        assert!(
            rewind_playlist.ends_with(&playlist[first_uri_offset..]),
            "{path}"
        );
    }
    edge.end_stream();
    wait_until("the stream has ended", async || {
        edge.fetch_text("dvr.m3u8").await.contains("ENDLIST")
    })
    .await;
    let playlist = edge.fetch_text("live.m3u8?_HLS_msn=20&_HLS_part=1").await;
    assert!(playlist.contains("MEDIA-SEQUENCE:17\n"), "{playlist}");
}

async fn plain_reload_on_a_new_connection_continues_where_an_outage_began(version: Version) {
    let mut edge = TestEdge::start(version, 63).await;
    edge.fetch_text("live.m3u8").await;
    edge.upstream.set_running(false);
    edge.wait_until_refused("live.m3u8").await;
    edge.publish_parts(63..300);
    edge.upstream.set_running(true);
    edge.client = create_client(&edge.context);
    let expected: Vec<u64> = (7..50).collect();
    let started_at = std::time::Instant::now();
    assert_eq!(
        parse_segment_numbers(&edge.fetch_text("live.m3u8").await),
        expected
    );
    // Behind a cache, the next viewer uses the same connection. The outage counts for 10 s.
    let numbers = parse_segment_numbers(&edge.fetch_text("live.m3u8").await);
    assert!(
        numbers == expected || started_at.elapsed().as_secs() >= 5,
        "{numbers:?}"
    );
}

async fn plain_reload_after_a_restart_continues_where_the_edge_stopped(version: Version) {
    let downtime = std::time::Duration::from_secs(10);
    // A backlog of 200 s was published during the downtime.
    let edge = TestEdge::start_after_downtime(version, 6 * 200, Some(downtime)).await;
    let text = edge.fetch_text("live.m3u8").await;
    assert!(
        text.contains("\ns97.m4s") && !text.contains("\ns96.m4s"),
        "{text}"
    );
    let marker = edge.context.node().data_dir.join("last-ready");
    wait_until("the edge records its readiness", async || {
        let age = marker.metadata().unwrap().modified().unwrap().elapsed();
        age.is_ok_and(|age| age < downtime)
    })
    .await;
    let text = std::fs::read_to_string(marker).unwrap();
    let format_marker = |msn| format!("[[[{},0],{msn}]]", edge.epoch.0);
    assert!([100, 200].map(format_marker).contains(&text), "{text}");
}

async fn returning_viewer_gets_the_remaining_parts_of_its_segment(version: Version) {
    let edge = TestEdge::start(version, 120).await;
    let playlist = edge.fetch_text("live.m3u8?_HLS_msn=10&_HLS_part=1").await;
    for index in 60..120 {
        assert!(
            playlist.contains(&format!("\"p{index}.m4s\"")),
            "{playlist}"
        );
    }
    let playlist = edge.fetch_text("live.m3u8?_HLS_msn=19&_HLS_part=5").await;
    assert_eq!(playlist.matches("#EXT-X-PART:").count(), 24, "{playlist}");
}

/// An open bug: nothing in this reload differs from a new viewer's first request.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the playlist starts after the viewer's next segment")]
async fn plain_reload_on_a_new_connection_continues_without_an_outage() {
    let earlier_edge = TestEdge::start(Version::HTTP_11, 63).await;
    let numbers = parse_segment_numbers(&earlier_edge.fetch_text("live.m3u8").await);
    let next_msn = numbers.last().unwrap() + 1;
    let later_edge = TestEdge::start(Version::HTTP_11, 300).await;
    assert!(
        parse_segment_numbers(&later_edge.fetch_text("live.m3u8").await).contains(&next_msn),
        "the playlist starts after the viewer's next segment"
    );
}
