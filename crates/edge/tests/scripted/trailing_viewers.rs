//! The playlist of a viewer that is refused, or whose downloads trail, has no gap. Time is virtual.

use livetier_edge::testing::Load;
use livetier_relay::testing::build_definition;
use livetier_timeline::StreamDefinition;

use crate::playback::Playback;

#[tokio::test(start_paused = true)]
async fn reload_at_the_live_edge_keeps_the_segment_that_its_viewer_is_loading() {
    for (uses_http1, download_connection) in [(false, 0), (true, 1)] {
        let mut playback = Playback::start(uses_http1).await;
        // The viewer loads at a third of real time, and alternates between parts and segments.
        for msn in 16..36 {
            let file = [format!("p{}.m4s", 6 * msn), format!("s{msn}.m4s")];
            let response = playback.fetch_file(download_connection, &file[msn as usize % 2]);
            assert_eq!(response.await.status, Some(200));
            playback.publish_segments(3).await;
            let live_msn = 3 * msn - 26;
            let file = format!("live.m3u8?_HLS_msn={live_msn}&_HLS_part=5");
            assert_eq!(
                playback.fetch_first_msn(0, &file).await,
                (msn - 12).max(21).min(live_msn - 15)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_directive_does_not_lower_the_start_for_another_viewer_of_its_address() {
    for old_msn in [0, 20, 24, 25, 26, 27] {
        let mut playback = Playback::start(true).await;
        playback.publish_segments(20).await;
        let live_reload = "live.m3u8?_HLS_msn=39&_HLS_part=5";
        assert_eq!(playback.fetch_first_msn(0, live_reload).await, 24);
        let old_reload = format!("live.m3u8?_HLS_msn={old_msn}&_HLS_part=0");
        assert!(playback.fetch_first_msn(1, &old_reload).await <= old_msn);
        playback.publish_segments(1).await;
        let first_msn = playback.fetch_first_msn(0, live_reload).await;
        assert_eq!(first_msn, 25, "old_msn={old_msn}");
        playback.publish_segments(1).await;
        assert!(
            playback.fetch_first_msn(0, live_reload).await >= 25,
            "old_msn={old_msn}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn old_directive_leaves_the_later_answers_of_its_connection_alone() {
    for uses_http1 in [false, true] {
        let mut playback = Playback::start(uses_http1).await;
        playback.publish_segments(20).await;
        assert_eq!(playback.fetch_first_msn(0, "live.m3u8").await, 24);
        for (msn, expected_msn) in [
            (0, 0),
            (10, 7),
            (20, 17),
            (24, 21),
            (30, 24),
            (5, 2),
            (39, 24),
        ] {
            let reload = format!("live.m3u8?_HLS_msn={msn}&_HLS_part=0");
            assert_eq!(
                playback.fetch_first_msn(0, &reload).await,
                expected_msn,
                "{reload}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn returning_viewer_keeps_its_playback_position_until_it_seeks_to_the_live_edge() {
    let mut playback = Playback::start(false).await;
    let format_reload = |msn| format!("live.m3u8?_HLS_msn={msn}&_HLS_part=0");
    playback.fetch_first_msn(0, "live.m3u8").await;
    playback.publish_segments(25).await;
    for msn in [20, 44] {
        assert_eq!(playback.fetch_first_msn(0, &format_reload(msn)).await, 17);
    }
    // The player has filled its buffer at once.
    for (live_msn, download_msn, expected_msn) in [(45, 27, 17), (46, 31, 19), (47, 46, 32)] {
        playback
            .fetch_file(0, &format!("s{download_msn}.m4s"))
            .await;
        playback.publish_segments(1).await;
        assert_eq!(
            playback.fetch_first_msn(0, &format_reload(live_msn)).await,
            expected_msn
        );
    }
}

#[tokio::test(start_paused = true)]
async fn viewer_that_was_refused_from_its_first_request_continues_where_it_was() {
    for (uses_http1, refused_file) in [
        (false, "live.m3u8"),
        (false, "p100.m4s"),
        (true, "s16.m4s"),
        (true, "live.m3u8"),
    ] {
        let mut playback = Playback::start(uses_http1).await;
        playback.fill_edge().await;
        for _ in 0..30 {
            for connection in 100..200 {
                playback.fetch_file(connection, "s0.m4s").await;
            }
            assert_eq!(playback.fetch_file(0, refused_file).await.status, Some(503));
            playback.publish_segments(1).await;
        }
        playback.edge.set_load(Load::default());
        playback.publish_segments(1).await;
        for file in ["live.m3u8", "live.m3u8?_HLS_msn=50&_HLS_part=5"] {
            let first_msn = playback.fetch_first_msn(uses_http1.into(), file).await;
            assert!(
                (16..=17).contains(&first_msn),
                "{refused_file}, {file}: {first_msn}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn second_reload_of_a_viewer_from_another_edge_may_precede_its_first_download() {
    let mut playback = Playback::start(false).await;
    playback.publish_segments(30).await;
    for file in ["live.m3u8?_HLS_msn=10", "live.m3u8?_HLS_msn=48"] {
        assert_eq!(playback.fetch_first_msn(0, file).await, 7);
    }
}

#[tokio::test(start_paused = true)]
async fn position_outlives_the_connections_of_a_viewer_for_the_time_of_a_retry() {
    let query = "?CMCD=sid%3D%22a%22";
    for uses_http1 in [true, false] {
        let mut playback = Playback::start(uses_http1).await;
        playback.fetch_file(0, &format!("s16.m4s{query}")).await;
        playback.publish_segments(30).await;
        for (connection, segment_count, expected_msn) in [(1, 4, 16), (2, 6, 44)] {
            playback.edge.close_connection(connection - 1);
            playback.publish_segments(segment_count).await;
            let file = format!("live.m3u8{query}");
            assert_eq!(
                playback.fetch_first_msn(connection, &file).await,
                expected_msn
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn playlist_stays_short_for_a_paused_viewer_after_a_rewind_and_beside_a_trailing_viewer() {
    let mut playback = Playback::start(false).await;
    playback.fetch_file(0, "s17.m4s").await;
    for live_msn in 19..60 {
        playback.fetch_file(0, "s0.m4s").await;
        playback.fetch_file(1, "s17.m4s").await;
        assert_eq!(
            playback.fetch_first_msn(0, "live.m3u8").await,
            live_msn - 15
        );
        playback.publish_segments(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn viewer_that_has_played_at_another_edge_loses_its_earlier_position() {
    for (uses_http1, downloads_first) in [(false, false), (true, false), (true, true)] {
        let later_msn = if downloads_first { 16 } else { 17 };
        for (next_msn, expected_msns) in [(49, [34, 34]), (19, [16, later_msn])] {
            let mut playback = Playback::start(uses_http1).await;
            playback.fetch_file(0, "live.m3u8").await;
            playback.fetch_file(0, "p119.m4s").await;
            playback.publish_segments(30).await;
            if downloads_first {
                playback
                    .fetch_file(1, &format!("p{}.m4s", 6 * next_msn))
                    .await;
            }
            for (msn, expected_msn) in [next_msn, 49].into_iter().zip(expected_msns) {
                let file = format!("live.m3u8?_HLS_msn={msn}&_HLS_part=5&_HLS_skip=YES");
                assert_eq!(playback.fetch_first_msn(0, &file).await, expected_msn);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn media_sequence_number_does_not_fall_between_the_connections_of_a_trailing_viewer() {
    let mut playback = Playback::start(true).await;
    let mut first_msns = Vec::new();
    for msn in 16..28 {
        playback.fetch_file(0, &format!("s{msn}.m4s")).await;
        playback.publish_segments(3).await;
        for connection in [msn, 1] {
            first_msns.push(playback.fetch_first_msn(connection, "live.m3u8").await);
        }
    }
    assert!(first_msns.is_sorted(), "{first_msns:?}");
}

#[tokio::test(start_paused = true)]
async fn plain_reload_continues_where_its_connection_stopped() {
    for uses_http1 in [false, true] {
        let mut playback = Playback::start(uses_http1).await;
        playback.fetch_first_msn(0, "live.m3u8").await;
        playback.publish_segments(30).await;
        assert_eq!(playback.fetch_first_msn(0, "live.m3u8").await, 17);
        // The last is a rewind, which must not lower the media sequence number.
        for (file, expected_msn) in [("s32.m4s", 20), ("s49.m4s", 34), ("s5.m4s", 34)] {
            playback.fetch_file(0, file).await;
            assert_eq!(playback.fetch_first_msn(0, "live.m3u8").await, expected_msn);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn trailing_viewer_does_not_lengthen_the_playlist_of_a_live_viewer_at_its_address() {
    let mut playback = Playback::start(true).await;
    for live_msn in 20..60 {
        playback
            .fetch_file(0, &format!("s{}.m4s", live_msn - 1))
            .await;
        // One viewer loads at half of real time, and another seeks to the playlist's start.
        playback
            .fetch_file(1, &format!("s{}.m4s", live_msn / 2))
            .await;
        playback
            .fetch_file(2, &format!("s{}.m4s", live_msn - 16))
            .await;
        playback.publish_segments(1).await;
        // The new connection is that of a viewer from another edge.
        for connection in [0, live_msn] {
            let file = format!("live.m3u8?_HLS_msn={live_msn}&_HLS_part=5");
            assert_eq!(
                playback.fetch_first_msn(connection, &file).await,
                live_msn - 15
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn new_connection_does_not_get_the_position_of_a_viewer_that_has_left_its_address() {
    let mut playback = Playback::start(true).await;
    playback.fetch_file(0, "live.m3u8").await;
    playback.fetch_file(0, "p119.m4s").await;
    playback.publish_segments(30).await;
    assert_eq!(playback.fetch_first_msn(1, "live.m3u8").await, 34);
}

#[tokio::test(start_paused = true)]
async fn viewer_that_has_only_polled_for_steering_loses_its_earlier_position() {
    let mut playback = Playback::start(false).await;
    playback.fetch_file(0, "live.m3u8").await;
    playback.fetch_file(0, "p119.m4s").await;
    for _ in 0..30 {
        playback.publish_segments(1).await;
        playback.fetch_file(0, "/steering.json").await;
    }
    assert_eq!(playback.fetch_first_msn(0, "live.m3u8").await, 34);
}

#[tokio::test(start_paused = true)]
async fn fastest_viewer_of_an_address_leaves_a_backlog_listed_for_the_others() {
    let mut playback = Playback::start(true).await;
    for connection in [0, 1] {
        playback.fetch_file(connection, "live.m3u8").await;
    }
    playback.publish_backlog(30).await;
    for (segment_count, live_msn, expected_msn) in [(0, 49, 17), (4, 53, 17), (2, 55, 40)] {
        playback.publish_segments(segment_count).await;
        playback.fetch_file(0, &format!("s{live_msn}.m4s")).await;
        assert_eq!(playback.fetch_first_msn(1, "live.m3u8").await, expected_msn);
    }
}

#[tokio::test(start_paused = true)]
async fn playlist_that_starts_before_the_short_one_is_no_delta() {
    let mut playback = Playback::start(false).await;
    playback.fetch_file(0, "live.m3u8").await;
    playback.publish_backlog(30).await;
    for query in ["_HLS_skip=YES", "_HLS_msn=49&_HLS_part=5&_HLS_skip=YES"] {
        let response = playback.fetch_file(0, &format!("live.m3u8?{query}")).await;
        let playlist = String::from_utf8(response.body).unwrap();
        assert!(
            playlist.contains("\ns17.m4s") && !playlist.contains("EXT-X-SKIP"),
            "{playlist}"
        );
    }
}

/// An open bug: nothing in this reload differs from the retry of a viewer that the outage has held back.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the media sequence number fell")]
async fn plain_reload_from_another_edge_after_an_outage_keeps_its_media_sequence_number() {
    let (mut other, mut playback) = (Playback::start(false).await, Playback::start(false).await);
    other.publish_segments(30).await;
    let previous_msn = other.fetch_first_msn(0, "live.m3u8").await;
    playback.upstream.set_running(false);
    playback.publish_segments(28).await;
    playback.upstream.set_running(true);
    playback.publish_segments(2).await;
    let first_msn = playback.fetch_first_msn(0, "live.m3u8").await;
    assert!(first_msn >= previous_msn, "the media sequence number fell");
}

#[tokio::test(start_paused = true)]
async fn backlog_between_two_downloads_does_not_end_the_position() {
    let mut playback = Playback::start(false).await;
    playback.fetch_file(0, "s19.m4s").await;
    for live_msn in 20..42 {
        playback.publish_backlog(1).await;
        let file = format!("live.m3u8?_HLS_msn={live_msn}&_HLS_part=5");
        assert!(playback.fetch_first_msn(0, &file).await <= 17, "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn plain_delta_after_a_backlog_skips_only_segments_of_the_last_playlist() {
    for name in ["live.m3u8", "dvr.m3u8"] {
        for (downloads, connection) in [(false, 0), (true, 0), (true, 1)] {
            let mut playback = Playback::start(true).await;
            playback.fetch_file(0, name).await;
            for (segment_count, file) in [(10, "s18.m4s"), (1, "s19.m4s")] {
                playback.publish_backlog(segment_count).await;
                if downloads {
                    playback.fetch_file(0, file).await;
                }
            }
            let file = format!("{name}?_HLS_skip=YES");
            let body = playback.fetch_file(connection, &file).await.body;
            let playlist = String::from_utf8(body).unwrap();
            assert!(playlist.contains("\ns20.m4s"), "{playlist}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_silence_does_not_end_the_position_with_a_long_target_duration() {
    let definition = StreamDefinition {
        target_duration_s: 10,
        ..build_definition(1)
    };
    let mut playback = Playback::start_with_definition(false, definition).await;
    playback.fetch_file(0, "s17.m4s").await;
    playback.publish_backlog(200).await;
    let first_msn = playback.fetch_first_msn(0, "live.m3u8").await;
    playback.publish_segments(11).await;
    assert_eq!(playback.fetch_first_msn(0, "live.m3u8").await, first_msn);
}

#[tokio::test(start_paused = true)]
async fn reload_that_a_stale_edge_refuses_does_not_let_the_next_delta_skip_more() {
    let mut playback = Playback::start(false).await;
    playback.fetch_file(0, "dvr.m3u8").await;
    playback.publish_backlog(3).await;
    playback.upstream.set_running(false);
    playback.publish_segments(1).await;
    assert_eq!(playback.fetch_file(0, "dvr.m3u8").await.status, Some(503));
    playback.publish_backlog(8).await;
    playback.upstream.set_running(true);
    playback.publish_segments(2).await;
    let body = playback.fetch_file(0, "dvr.m3u8?_HLS_skip=YES").await.body;
    let playlist = String::from_utf8(body).unwrap();
    assert!(playlist.contains("\ns20.m4s"), "{playlist}");
}

#[tokio::test(start_paused = true)]
async fn returning_viewer_has_the_whole_timeout_for_its_first_download() {
    let mut playback = Playback::start(false).await;
    playback.fetch_file(0, "s19.m4s").await;
    playback.publish_segments(25).await;
    playback
        .fetch_file(0, "live.m3u8?_HLS_msn=20&_HLS_part=0")
        .await;
    for live_msn in 45..54 {
        playback.publish_segments(1).await;
        let file = format!("live.m3u8?_HLS_msn={live_msn}&_HLS_part=5");
        assert_eq!(playback.fetch_first_msn(0, &file).await, 17, "{file}");
    }
}
