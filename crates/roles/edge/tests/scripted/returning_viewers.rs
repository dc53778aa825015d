//! A playlist depends on no earlier request, so any viewer inside the window continues without a gap.
//! Time is virtual.

use crate::playback::Playback;

/// Returns the file name of the media playlist that a new viewer gets.
async fn join_stream(playback: &mut Playback, connection: u64) -> String {
    let text = playback.fetch_text(connection, "/master.m3u8").await;
    text.trim_end().rsplit('/').next().unwrap().to_owned()
}

/// Returns the numbers of the segments that `playlist` lists.
fn parse_segment_numbers(playlist: &str) -> Vec<u64> {
    let parse_line = |line: &str| line.strip_prefix('s')?.strip_suffix(".m4s")?.parse().ok();
    playlist.lines().filter_map(parse_line).collect()
}

#[tokio::test(start_paused = true)]
async fn playlist_keeps_its_start_on_any_connection_and_at_a_cold_edge() {
    for uses_http1 in [false, true] {
        let mut playback = Playback::start(uses_http1).await;
        playback.publish_backlog(260).await;
        let file = join_stream(&mut playback, 0).await;
        assert_eq!(file, "live-256.m3u8");
        playback.publish_backlog(300).await;
        assert_eq!(join_stream(&mut playback, 1).await, "live-512.m3u8");
        for is_cold in [false, true] {
            if is_cold {
                playback.replace_edge();
            }
            // Neither the downloads nor the directives of these connections move the start.
            for (connection, query) in (0..).zip(["", "?_HLS_msn=3", "?_HLS_msn=579", ""]) {
                playback.fetch_file(connection, "s5.m4s").await;
                let path = format!("{file}{query}");
                let text = playback.fetch_text(connection, &path).await;
                assert!(text.contains("#EXT-X-MEDIA-SEQUENCE:256\n"), "{path}");
                assert_eq!(parse_segment_numbers(&text), Vec::from_iter(256..580));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn playlist_without_a_start_in_its_name_spans_the_window() {
    let mut playback = Playback::start(false).await;
    playback.publish_backlog(300).await;
    let text = playback.fetch_text(0, "live.m3u8").await;
    assert_eq!(parse_segment_numbers(&text), Vec::from_iter(0..320));
}

#[tokio::test(start_paused = true)]
async fn delta_skips_only_segments_of_every_playlist_that_its_viewer_can_hold() {
    let mut playback = Playback::start(false).await;
    let fetch_first_written_msn = async |playback: &mut Playback, directive: &str| {
        let path = format!("live.m3u8?_HLS_skip=YES{directive}");
        parse_segment_numbers(&playback.fetch_text(0, &path).await)[0]
    };
    assert_eq!(fetch_first_written_msn(&mut playback, "").await, 13);
    assert_eq!(
        fetch_first_written_msn(&mut playback, "&_HLS_msn=5").await,
        5
    );
    // A playlist from now may be the base of a delta for 6 s.
    playback.publish_backlog(30).await;
    for _ in 0..3 {
        playback.publish_segments(1).await;
        // After a change of rendition, the directive comes from another playlist.
        for directive in ["", "&_HLS_msn=50&_HLS_part=0"] {
            assert!(fetch_first_written_msn(&mut playback, directive).await <= 20);
        }
    }
    playback.publish_segments(2).await;
    assert_eq!(fetch_first_written_msn(&mut playback, "").await, 48);
    // A cold edge does not know whether there has just been a backlog.
    playback.replace_edge();
    assert_eq!(fetch_first_written_msn(&mut playback, "").await, 0);
}

#[tokio::test(start_paused = true)]
async fn returning_viewer_gets_the_remaining_parts_of_its_segment() {
    let mut playback = Playback::start(false).await;
    for skip in ["", "&_HLS_skip=YES"] {
        let path = format!("live.m3u8?_HLS_msn=10&_HLS_part=1{skip}");
        let playlist = playback.fetch_text(0, &path).await;
        for index in 54..120 {
            assert!(
                playlist.contains(&format!("\"p{index}.m4s\"")),
                "{playlist}"
            );
        }
    }
    let playlist = (playback.fetch_text(0, "live.m3u8?_HLS_msn=19&_HLS_part=5")).await;
    assert_eq!(playlist.matches("#EXT-X-PART:").count(), 24, "{playlist}");
}

#[tokio::test(start_paused = true)]
async fn steering_url_carries_the_start_of_the_playlists() {
    let mut playback = Playback::start(false).await;
    playback.publish_backlog(260).await;
    let text = playback.fetch_text(0, "/master.m3u8?steering=true").await;
    assert!(text.contains("&span=256\""), "{text}");
    playback.publish_backlog(300).await;
    let text = playback.fetch_text(0, "/steering.json?span=256").await;
    assert!(text.contains("&span=256&"), "{text}");
}
