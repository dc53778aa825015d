//! The names of media playlists after a target duration has risen.

use livetier_edge::PlaybackKeys;
use livetier_relay::testing::build_definition;
use livetier_sequencer::{
    Command,
    sources::{Action, AppendRequest, Plan, SourceCommand, StreamLimits},
};
use reqwest::Version;

use crate::fixture::{PROTECTED_STREAM, STREAM, TestEdge};

test_both_versions!(
    no_playlist_name_has_two_target_durations,
    redirect_of_a_held_reload_keeps_its_token
);

fn raise_target_duration(edge: &TestEdge, stream: &str, target_duration_s: u32) {
    let apply_command = |command| {
        let command = Command::Source(Box::new(command));
        edge.upstream.apply_command(command).unwrap();
    };
    apply_command(SourceCommand::Append {
        request: AppendRequest {
            stream: stream.into(),
            source: "run".into(),
            gateway: "gateway".into(),
            ..AppendRequest::default()
        },
        received_at_us: 0,
    });
    apply_command(SourceCommand::Plan(Plan {
        stream: stream.into(),
        condition: edge.upstream.copy_state().get_plan_condition(stream),
        actions: vec![Action::SetLimits(StreamLimits {
            target_duration_s,
            part_target_us: 400_000,
            segment_duration_us: 2_000_000,
        })],
    }));
}

/// Returns the name and the query at which the request for `path` ends.
async fn fetch_final_name(edge: &TestEdge, path: &str) -> String {
    let response = edge.fetch_response(path).await.error_for_status().unwrap();
    response.url().as_str().rsplit('/').next().unwrap().into()
}

async fn no_playlist_name_has_two_target_durations(version: Version) {
    let edge = TestEdge::start(version, 8).await;
    let held = edge.hold_request("live.m3u8?_HLS_msn=1&_HLS_part=2").await;
    raise_target_duration(&edge, STREAM, 4);
    edge.publish_parts(8..9);
    edge.upstream.publish_next_part(STREAM, "v1", "part".into());
    let response = held.await.unwrap();
    assert!(response.url().path().ends_with("/v0/t4-400000-live.m3u8"));
    let playlist = response.text().await.unwrap();
    assert!(playlist.contains("TARGETDURATION:4\n"), "{playlist}");

    raise_target_duration(&edge, STREAM, 6);
    let multivariant = edge.fetch_text(&format!("/live/{STREAM}/dvr.m3u8")).await;
    assert!(
        multivariant.contains("/v0/t6-400000-dvr.m3u8"),
        "{multivariant}"
    );
    let playlist = edge.fetch_text("t6-400000-dvr.m3u8").await;
    assert!(playlist.contains("../v1/t6-400000-dvr.m3u8"), "{playlist}");
    for prefix in ["", "t4-400000-", "t6-400000-"] {
        let name = fetch_final_name(&edge, &format!("{prefix}dvr.m3u8?_HLS_msn=0")).await;
        assert_eq!(name, "t6-400000-dvr.m3u8?_HLS_msn=0");
    }
    let name = fetch_final_name(&edge, "t8-400000-dvr.m3u8").await;
    assert_eq!(name, "t6-400000-dvr.m3u8");
    for name in ["t6-400000-p0.m4s", "t6-dvr.m3u8", "t256-400000-dvr.m3u8"] {
        assert_eq!(edge.fetch_status(name).await, 404, "{name}");
    }
}

async fn redirect_of_a_held_reload_keeps_its_token(version: Version) {
    let edge = TestEdge::start(version, 1).await;
    let epoch = (edge.upstream).create_stream(PROTECTED_STREAM, build_definition(1));
    let publish_part = || (edge.upstream).publish_next_part(PROTECTED_STREAM, "v0", "part".into());
    publish_part();
    let keys = PlaybackKeys::load(&edge.context.config().playback_keys_path()).unwrap();
    let token = keys
        .create_token(PROTECTED_STREAM, "viewer", u64::MAX)
        .unwrap();
    let path = format!("/live/{PROTECTED_STREAM}/{epoch}/v0/live.m3u8?token={token}");
    edge.fetch_text(&path).await;
    let held = edge
        .hold_request(&format!("{path}&_HLS_msn=0&_HLS_part=1"))
        .await;
    raise_target_duration(&edge, PROTECTED_STREAM, 4);
    publish_part();
    let response = held.await.unwrap();
    assert!(response.url().path().ends_with("/v0/t4-400000-live.m3u8"));
    assert_eq!(response.status(), 200);
}
