//! Encrypted media and advert markers, from a gateway or the ingest API to an edge's manifests.

use base64::prelude::{BASE64_STANDARD, Engine};
use livetier_cluster::Signal;
use livetier_cmaf::{Fragment, InitSection, SCTE35_SCHEME};
use livetier_node::TokenScope;
use serde_json::{Value, json};

use crate::{
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY},
    playback::{fetch_playlist, list_rendition_urls},
};

const CLEAR: &[u8] = include_bytes!("../../../media/cmaf/tests/clips/h264.mp4");
const CBCS: &[u8] = include_bytes!("../../../media/cmaf/tests/clips/h264-cbcs.mp4");
const ROTATION: &[u8] = include_bytes!("../../../media/cmaf/tests/clips/h264-cenc-rotation.mp4");
/// Five samples of 2 s. The last two have `SPLICE_INSERT` at 6 s.
const EVENTS: &[u8] = include_bytes!("../../../media/cmaf/tests/clips/events.mp4");
/// Starts break 1, of 10 s.
const SPLICE_INSERT: &str = "/DAgAAAAAAAAAP/wDwUAAAABf//+AA27oAABAAAAANwB3tE=";

/// Returns the ended stream's first media playlist and its DASH manifest.
async fn fetch_manifests(fixture: &Fixture) -> (String, String) {
    let url = fixture.build_dvr_url(STREAM);
    let playlist_url = &list_rendition_urls(fixture.client(), url.clone()).await[0];
    (
        fetch_playlist(fixture.client(), playlist_url, "#EXT-X-ENDLIST").await,
        fetch_playlist(
            fixture.client(),
            &url.join("manifest.mpd").unwrap(),
            "static",
        )
        .await,
    )
}

async fn post_event(fixture: &Fixture, body: &Value) -> (u16, Value) {
    let origin_url = fixture.node("origin-2").http_url().unwrap();
    let url = format!("{origin_url}/v1/streams/{STREAM}/events");
    loop {
        let request =
            (fixture.client().post(&url)).bearer_auth(fixture.read_token(TokenScope::Ingest));
        let response = request.json(body).send().await.unwrap();
        if response.status() != 503 {
            return (response.status().as_u16(), response.json().await.unwrap());
        }
    }
}

/// Builds a version 1 box whose time and duration are in seconds.
fn build_emsg(scheme: &str, value: &str, time_s: u32, data: &[u8]) -> Vec<u8> {
    let fields = [1 << 24, 1, 0, time_s, 1, 7].map(u32::to_be_bytes).concat();
    let content = [&fields, format!("{scheme}\0{value}\0").as_bytes(), data].concat();
    [
        &(content.len() as u32 + 8).to_be_bytes()[..],
        b"emsg",
        &content,
    ]
    .concat()
}

#[tokio::test]
async fn encrypted_runs_keep_their_samples_and_each_key_is_signalled() {
    let fixture = Fixture::start_with_config(|config| {
        config.gateway.fairplay_key_uri = Some("skd://{stream}/{key_id}".into());
    })
    .await;
    let mut expected_samples = Vec::new();
    for (run, file) in [("cbcs", CBCS), ("rotation", ROTATION), ("clear", CLEAR)] {
        let encoder = ScriptedEncoder::with_run(&fixture, GATEWAY, run);
        assert_eq!(encoder.send_file("video.mp4", file.into()).await.0, 200);
        let fragments = Fragment::parse_all(file, &InitSection::parse(file).unwrap()).unwrap();
        expected_samples.extend(fragments.into_iter().flat_map(|fragment| fragment.samples));
        fixture.wait_for_empty_spool(GATEWAY, STREAM).await;
    }
    let segments = fixture.finish_stream(STREAM).await.remove(0).segments;
    let fragments = segments
        .iter()
        .flat_map(|segment| segment.parse_fragments());
    assert!(
        fragments
            .flat_map(|fragment| fragment.samples)
            .eq(expected_samples)
    );

    let (playlist, mpd) = fetch_manifests(&fixture).await;
    let tags = playlist.lines().filter_map(|line| {
        let line = line.strip_prefix("#EXT-X-KEY:METHOD=")?;
        let is_selected = ["skd:", "org.w3.clearkey", "NONE"]
            .iter()
            .any(|text| line.contains(text));
        line.split(",KEY").next().filter(|_| is_selected)
    });
    assert_eq!(
        Vec::from_iter(tags),
        [
            "SAMPLE-AES,URI=\"skd://final/0123456789abcdef0123456789abcdef\"",
            "SAMPLE-AES,URI=\"data:text/plain;base64,ASNFZ4mrze8BI0VniavN7w==\"",
            "NONE",
            "SAMPLE-AES-CTR,URI=\"data:text/plain;base64,ASNFZ4mrze8BI0VniavN7w==\"",
            "SAMPLE-AES-CTR,URI=\"data:text/plain;base64,I0VniavN7wEjRWeJq83vAQ==\"",
            "NONE",
        ],
        "{playlist}"
    );
    let periods = mpd.split("<Period ").skip(1);
    let counts = periods.map(|period| {
        ["<ContentProtection ", "default_KID", "<cenc:pssh"]
            .map(|text| period.matches(text).count())
    });
    assert_eq!(
        Vec::from_iter(counts),
        [[4, 1, 2], [4, 0, 0], [0; 3]],
        "{mpd}"
    );
}

#[tokio::test]
async fn event_track_marks_a_break_once_with_and_without_a_run_name() {
    for has_run_name in [true, false] {
        let fixture = Fixture::start().await;
        let encoder = match has_run_name {
            true => ScriptedEncoder::with_run(&fixture, GATEWAY, "events"),
            false => ScriptedEncoder::new(&fixture, GATEWAY),
        };
        encoder.send_inits().await;
        encoder.send_segments(ALL_TRACKS, 0..1).await;
        let reply = encoder
            .send_file("Streams(scte35.cmfm)", EVENTS.into())
            .await;
        assert_eq!(reply, (200, String::new()));
        encoder.send_segments(ALL_TRACKS, 1..5).await;
        assert_eq!(fixture.finish_stream(STREAM).await.len(), 3);
        let (playlist, mpd) = fetch_manifests(&fixture).await;
        assert_eq!(playlist.matches("SCTE35-OUT=0xFC").count(), 1, "{playlist}");
        assert!(
            mpd.contains("presentationTime=\"6000000\" duration=\"10000000\""),
            "{mpd}"
        );
    }
}

#[tokio::test]
async fn spooled_event_stays_with_its_run_although_its_request_is_delayed() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let signal_origins = |signal| {
        for name in ["origin-1", "origin-2", "origin-3"] {
            fixture.signal_node(name, signal).unwrap();
        }
    };
    signal_origins(Signal::STOP);
    let encoder = ScriptedEncoder::with_run(&fixture, GATEWAY, "events");
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..3).await;
    let reply = (encoder.send_file("Streams(scte35.cmfm)", EVENTS.into())).await;
    assert_eq!(reply, (200, String::new()));
    encoder.send_segments(ALL_TRACKS, 3..5).await;
    // The origins receive each request at least this long after the run's last media has arrived.
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    signal_origins(Signal::CONT);
    fixture.finish_stream(STREAM).await;
    let (playlist, _) = fetch_manifests(&fixture).await;
    assert_eq!(playlist.matches("SCTE35-OUT=0xFC").count(), 1, "{playlist}");
}

#[tokio::test]
async fn markers_from_emsg_and_from_requests_reach_both_manifests() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::with_run(&fixture, GATEWAY, "markers");
    let section = BASE64_STANDARD.decode(SPLICE_INSERT).unwrap();
    let boxes = [
        build_emsg(SCTE35_SCHEME, "", 5, &section),
        build_emsg(SCTE35_SCHEME, "", 1, &section[1..]),
        build_emsg("https://aomedia.org/emsg/ID3", "<\"&>", 3, b"ID3"),
    ];
    let mut file = encoder.create_file(0, 0..1);
    for number in 1..3 {
        file.extend([boxes.concat(), encoder.create_parts(0, number).concat()].concat());
    }
    assert_eq!(encoder.send_file("video.mp4", file).await.0, 200);
    fixture.wait_for_error(STREAM, "table_id").await;
    fixture.wait_for_position(STREAM, (2, 6)).await;

    let body =
        json!({"id": "half-time", "duration_s": 30, "asset_list": "https://ads.example/?a=1&b=2"});
    let (status, reply) = post_event(&fixture, &body).await;
    assert_eq!(status, 201, "{reply}");
    assert_eq!(post_event(&fixture, &body).await, (200, reply.clone()));
    for (body, expected_status, expected) in [
        (json!({"id": "half-time"}), 409, "exists with"),
        (json!({"id": "a", "scte35": "0xFC30"}), 400, "scte35: "),
        (json!({"id": "a", "scte35": "?"}), 400, "Base64"),
        (json!({"id": "a", "start_date": "noon"}), 400, "start_date"),
        (json!({"id": "a", "duration_s": -1}), 400, "duration_s"),
        (json!({"id": "a", "duration": 1}), 400, "unknown field"),
    ] {
        let (status, reply) = post_event(&fixture, &body).await;
        let has_cause = reply["error"].as_str().unwrap().contains(expected);
        assert!(status == expected_status && has_cause, "{status} {reply}");
    }
    let last_segment = encoder.create_parts(0, 3).concat();
    let file = [&encoder.get_init(0)[..], &last_segment].concat();
    assert_eq!(encoder.send_file("video.mp4", file).await.0, 200);
    let first_date_us = fixture.finish_stream(STREAM).await[0].segments[0].date_us;

    let (playlist, mpd) = fetch_manifests(&fixture).await;
    let [break_date, interstitial_date] = [5, 6].map(|time_s| {
        let date = jiff::Timestamp::from_microsecond(first_date_us + time_s * 1_000_000);
        format!("{:.3}", date.unwrap())
    });
    assert_eq!(reply["start_date"], interstitial_date);
    let tags = playlist
        .lines()
        .filter_map(|line| line.strip_prefix("#EXT-X-DATERANGE:"));
    assert_eq!(
        Vec::from_iter(tags),
        [
            format!(
                "ID=\"scte35:1\",START-DATE=\"{break_date}\",PLANNED-DURATION=10.000,SCTE35-OUT=\
                 0xFC302000000000000000FFF00F05000000017FFFFE000DBBA0000100000000DC01DED1"
            ),
            format!(
                "ID=\"half-time\",START-DATE=\"{interstitial_date}\",DURATION=30.000,\
                 CLASS=\"com.apple.hls.interstitial\",\
                 X-ASSET-LIST=\"https://ads.example/?a=1&b=2\",X-PLAYOUT-LIMIT=30.000"
            ),
        ]
    );
    for expected in [
        "<Event id=\"1\" presentationTime=\"5000000\" duration=\"10000000\"><Signal",
        &format!("<Binary>{SPLICE_INSERT}</Binary>"),
        "<Event id=\"2\" presentationTime=\"6000000\" duration=\"30000000\">{",
        "schemeIdUri=\"https://aomedia.org/emsg/ID3\" value=\"&lt;&quot;&amp;&gt;\"/>",
    ] {
        assert_eq!(mpd.matches(expected).count(), 1, "{expected} in {mpd}");
    }
}
