//! Subtitles through a gateway and through the ingest API, judged by the files that an edge serves.

use livetier_cluster::testing::wait_until;
use livetier_node::TokenScope;
use livetier_subtitles::TextInput;
use reqwest::{Method, Url};
use serde_json::json;

use crate::{
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY},
    playback::list_rendition_urls,
};

/// Each has an initialization section, and cues from 0 to 1.5 s and from 2 to 3.5 s.
const WVTT: &[u8] = include_bytes!("../../../media/subtitles/tests/clips/wvtt.mp4");
const STPP: &[u8] = include_bytes!("../../../media/subtitles/tests/clips/stpp.mp4");
const WINDOWS_FILE: &str = "\u{feff}WEBVTT\r\n\r\n1\r\n00:01.000 --> 00:03.000\r\nGrüße\r\n";

/// Splits a clip into its initialization section and its segments.
fn split_clip(clip: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let offset = clip.windows(4).position(|kind| kind == b"styp").unwrap() - 4;
    (clip[..offset].into(), clip[offset..].into())
}

async fn fetch_body(fixture: &Fixture, url: Url) -> Vec<u8> {
    let response = fixture.client().get(url).send().await.unwrap();
    response
        .error_for_status()
        .unwrap()
        .bytes()
        .await
        .unwrap()
        .into()
}

/// Returns the cues in the HLS segments of `track` of the ended stream, as `START_MS-END_MS TEXT`.
async fn download_cues(fixture: &Fixture, track: &str) -> Vec<String> {
    let urls = list_rendition_urls(fixture.client(), fixture.build_dvr_url(STREAM)).await;
    let url = urls
        .into_iter()
        .find(|url| url.path().contains(&format!("/{track}/")))
        .unwrap();
    let mut playlist = String::new();
    wait_until("the playlist ends", async || {
        playlist = String::from_utf8(fetch_body(fixture, url.clone()).await).unwrap();
        playlist.ends_with("#EXT-X-ENDLIST\n")
    })
    .await;
    let mut section = None;
    if let Some((_, rest)) = playlist.split_once("#EXT-X-MAP:URI=\"") {
        section =
            Some(fetch_body(fixture, url.join(rest.split('"').next().unwrap()).unwrap()).await);
    }
    let mut cues = Vec::new();
    for name in playlist.lines().filter(|line| !line.starts_with('#')) {
        let body = fetch_body(fixture, url.join(name).unwrap()).await;
        for cue in TextInput::parse(&body, section.as_deref()).unwrap().cues {
            cues.push(match cue.text.split_once("<p ") {
                Some((_, paragraph)) => paragraph.split(['>', '<']).nth(1).unwrap().into(),
                None => format!("{}-{} {}", cue.start_us / 1000, cue.end_us / 1000, cue.text),
            });
        }
    }
    cues.dedup();
    cues
}

async fn end_stream(fixture: &Fixture) {
    wait_until("the stream ends", async || {
        fixture.ingest.end_stream(STREAM).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn gateway_publishes_each_format_with_and_without_a_run_name() {
    for has_run_name in [true, false] {
        let fixture = Fixture::start_with_long_reorder_timeout().await;
        let encoder = match has_run_name {
            true => ScriptedEncoder::with_run(&fixture, GATEWAY, "first"),
            false => ScriptedEncoder::new(&fixture, GATEWAY),
        };
        encoder.send_inits().await;
        let ((section, segments), label) =
            (split_clip(WVTT), "label=%22A%22%20%3C%26%3E&language=de");
        for (path, body) in [
            ("english/init.mp4", section),
            ("english/1.m4s", segments),
            ("Streams(stream0.cmft)", STPP.into()),
            (&format!("german/1.vtt?{label}"), WINDOWS_FILE.into()),
        ] {
            assert_eq!(
                encoder.send_file(path, body).await,
                (200, String::new()),
                "{path}"
            );
        }
        let mut damaged = WVTT.to_vec();
        let offset = damaged
            .windows(8)
            .position(|text| text == b"Cue at 0")
            .unwrap();
        damaged[offset] = 0xff;
        let (status, reply) = encoder.send_file("Streams(damaged.cmft)", damaged).await;
        assert!(status == 400 && reply.contains("UTF-8"), "{reply}");
        encoder.send_segments(ALL_TRACKS, 0..4).await;
        fixture.wait_for_position(STREAM, (3, 6)).await;
        end_stream(&fixture).await;
        assert_eq!(
            download_cues(&fixture, "english").await,
            ["0-1500 Cue at 0 s", "2000-3500 Cue at 2 s"]
        );
        assert_eq!(
            download_cues(&fixture, "stream0-text").await,
            ["Cue at 0 s", "Cue at 2 s"]
        );
        assert_eq!(download_cues(&fixture, "german").await, ["1000-3000 Grüße"]);
        assert_eq!(
            download_cues(&fixture, "damaged").await,
            ["2000-3500 Cue at 2 s"]
        );
        let url = fixture.build_dvr_url(STREAM).join("manifest.mpd").unwrap();
        let manifest = String::from_utf8(fetch_body(&fixture, url).await).unwrap();
        assert!(
            manifest.contains("lang=\"de\">\n   <Label>&quot;A&quot; &lt;&amp;&gt;</Label>"),
            "{manifest}"
        );
    }
}

#[tokio::test]
async fn confirmed_subtitles_survive_an_outage_of_the_origins_and_a_crash_of_the_gateway() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let origins = ["origin-1", "origin-2", "origin-3"];
    for name in origins {
        fixture.kill_node(name).await.unwrap();
    }
    let (encoder, (section, segments)) = (
        ScriptedEncoder::with_run(&fixture, GATEWAY, "first"),
        split_clip(WVTT),
    );
    for (path, body) in [
        ("english/init.mp4", section),
        ("german/1.vtt", WINDOWS_FILE.into()),
    ] {
        assert_eq!(encoder.send_file(path, body).await.0, 200);
    }
    fixture.kill_node(GATEWAY).await.unwrap();
    fixture.restart_node(GATEWAY).await;
    assert_eq!(encoder.send_file("english/1.m4s", segments).await.0, 200);
    // The first upload is being repeated, and a read of the second fails until the file is back.
    let directory = fixture.node(GATEWAY).data_dir.join("text").join(STREAM);
    let (path, moved_path) = (directory.join("1.upload"), directory.join("moved"));
    std::fs::rename(&path, &moved_path).unwrap();
    std::fs::create_dir(&path).unwrap();
    for name in origins {
        fixture.start_node(name).unwrap();
    }
    fixture.wait_for_error(STREAM, "1.upload").await;
    let (base, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(base, &moved_path, base, &path, flags).unwrap();
    std::fs::remove_dir(moved_path).unwrap();
    wait_until("the spool has only the sections", async || {
        directory.read_dir().unwrap().count() == 1
    })
    .await;
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..3).await;
    fixture.wait_for_position(STREAM, (2, 6)).await;
    end_stream(&fixture).await;
    assert_eq!(
        download_cues(&fixture, "english").await,
        ["0-1500 Cue at 0 s", "2000-3500 Cue at 2 s"]
    );
    assert_eq!(download_cues(&fixture, "german").await, ["1000-3000 Grüße"]);
}

#[tokio::test]
async fn direct_writer_posts_cues_and_learns_why_others_are_refused() {
    let fixture = Fixture::start().await;
    let send_request = async |method, path: &str, body: Vec<u8>| {
        let url = format!(
            "{}/v1/streams/{STREAM}{path}",
            fixture.node("origin-1").http_url().unwrap()
        );
        let mut response = None;
        wait_until("the origin answers", async || {
            let request = fixture
                .client()
                .request(Method::clone(&method), &url)
                .body(body.clone());
            let request = request.bearer_auth(fixture.read_token(TokenScope::Ingest));
            response.insert(request.send().await.unwrap()).status() != 503
        })
        .await;
        let response = response.unwrap();
        format!(
            "{} {}",
            response.status().as_u16(),
            response.text().await.unwrap()
        )
    };
    let definition = json!({"target_duration_s": 2, "part_target_s": 1, "tracks": [
        {"name": "v0", "kind": "video", "bandwidth": 1000, "codecs": "avc1.64001e"},
        {"name": "plain", "kind": "text", "bandwidth": 1000, "codecs": "wvtt"},
        {"name": "imsc", "kind": "text", "bandwidth": 1000, "codecs": "stpp.ttml.im1t"}]});
    let (section, segments) = split_clip(STPP);
    let part = |position| {
        format!("/tracks/v0/parts/{position}?duration_us=1000000&date=2030-01-01T00:00:00Z")
    };
    for (method, path, body, expected) in [
        (Method::PUT, "", definition.to_string().into_bytes(), "201"),
        (Method::PUT, "/tracks/v0/init", b"init".into(), "201"),
        (
            Method::POST,
            "/tracks/imsc/cues",
            segments.clone(),
            "no initialization section",
        ),
        (Method::PUT, "/tracks/imsc/init", section, "201"),
        (Method::POST, "/tracks/imsc/cues", segments, "201"),
        (
            Method::POST,
            "/tracks/plain/cues?date=2030-01-01T00:00:00.5Z",
            WINDOWS_FILE.into(),
            "201",
        ),
        (Method::POST, "/tracks/plain/cues", STPP.into(), "has wvtt"),
        (
            Method::POST,
            "/tracks/plain/cues",
            b"WEBVTT\n\n1 --> 2\nx".into(),
            "line 3",
        ),
        (
            Method::POST,
            "/tracks/v0/cues",
            WINDOWS_FILE.into(),
            "takes no cues",
        ),
        (
            Method::PUT,
            "/tracks/plain/parts/0/0?duration_us=1",
            b"x".into(),
            "tracks/plain/cues",
        ),
        (
            Method::PUT,
            "/tracks/plain/label",
            br#"{"label": "a\nb"}"#.into(),
            "one line",
        ),
        (
            Method::PUT,
            "/tracks/plain/label",
            br#"{"label": "Plain"}"#.into(),
            "201",
        ),
        (
            Method::PUT,
            "/tracks/plain/label",
            br#"{"label": "Other"}"#.into(),
            "428",
        ),
        (Method::GET, "", Vec::new(), r#""label":"Plain""#),
        (Method::PUT, &part("0/0"), b"part".into(), "201"),
        (Method::PUT, &part("0/1"), b"part".into(), "201"),
        (Method::PUT, &part("1/0"), b"part".into(), "201"),
        (Method::POST, "/end", Vec::new(), "20"),
        (
            Method::POST,
            "/tracks/plain/cues",
            WINDOWS_FILE.into(),
            "stream_ended",
        ),
    ] {
        let reply = send_request(method, path, body).await;
        assert!(reply.contains(expected), "{path}: {reply}");
    }
    assert_eq!(download_cues(&fixture, "plain").await, ["1500-3500 Grüße"]);
    assert_eq!(
        download_cues(&fixture, "imsc").await,
        ["Cue at 0 s", "Cue at 2 s"]
    );
}

#[tokio::test]
async fn spooled_video_does_not_pass_the_subtitles_that_arrived_before_it() {
    let fixture = Fixture::start_with_long_reorder_timeout().await;
    let encoder = ScriptedEncoder::with_run(&fixture, GATEWAY, "first");
    let send_file =
        async |text: &str| assert_eq!(encoder.send_file("english.vtt", text.into()).await.0, 200);
    send_file("WEBVTT").await;
    encoder.send_inits().await;
    encoder.send_segments(ALL_TRACKS, 0..2).await;
    fixture.wait_for_position(STREAM, (1, 6)).await;
    let origins = ["origin-1", "origin-2", "origin-3"];
    for name in origins {
        fixture.kill_node(name).await.unwrap();
    }
    // These take far longer to upload than the video.
    for _ in 0..300 {
        send_file("WEBVTT").await;
    }
    send_file("WEBVTT\n\n00:13.000 --> 00:14.000\nPunctual\n").await;
    encoder.send_segments(ALL_TRACKS, 2..8).await;
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    // A restart makes the gateway form its requests from the whole spool.
    fixture.kill_node(GATEWAY).await.unwrap();
    for name in origins {
        fixture.start_node(name).unwrap();
    }
    fixture.restart_node(GATEWAY).await;
    fixture.wait_for_position(STREAM, (7, 6)).await;
    end_stream(&fixture).await;
    assert_eq!(
        download_cues(&fixture, "english").await,
        ["13000-14000 Punctual"]
    );
}
