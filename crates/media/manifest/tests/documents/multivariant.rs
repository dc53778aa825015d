use livetier_manifest::{Delivery, Pathway, Span, render_multivariant_playlist};

use crate::fixture::Fixture;

fn render_lines(track_names: &[&str], delivery: &Delivery) -> Vec<String> {
    let playlist = render_multivariant_playlist(
        &Fixture::new(track_names, 60).extend_listing(0),
        Span::From(0),
        delivery,
    );
    playlist.lines().skip(2).map(str::to_owned).collect()
}

#[test]
fn audio_is_a_group_beside_video_and_a_variant_without_it() {
    let direct = Delivery::Direct {
        base_url: String::new(),
    };
    assert_eq!(
        render_lines(&["a0", "v0"], &direct),
        [
            r#"#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="a0",DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="en",URI="0000000000000001/a0/live.m3u8""#,
            r#"#EXT-X-STREAM-INF:BANDWIDTH=1128,AVERAGE-BANDWIDTH=1128,CODECS="avc1.64001e,mp4a.40.2",RESOLUTION=640x360,AUDIO="audio",CLOSED-CAPTIONS=NONE"#,
            "0000000000000001/v0/live.m3u8",
        ]
    );
    assert_eq!(
        render_lines(&["a0"], &direct)[0],
        r#"#EXT-X-STREAM-INF:BANDWIDTH=128,AVERAGE-BANDWIDTH=128,CODECS="mp4a.40.2",CLOSED-CAPTIONS=NONE"#
    );
    assert!(!render_lines(&["v0"], &direct).concat().contains("AUDIO"));
}

#[test]
fn each_pathway_has_its_own_variants_and_audio_group() {
    let pathways = ["b", "a"].map(|id| Pathway {
        id: id.into(),
        base_url: format!("https://{id}/"),
    });
    let lines = render_lines(
        &["v0", "a0"],
        &Delivery::Steered {
            server_uri: "steering".into(),
            pathways: pathways.into(),
        },
    );
    assert_eq!(
        lines[0],
        r#"#EXT-X-CONTENT-STEERING:SERVER-URI="steering",PATHWAY-ID="b""#
    );
    for (lines, id) in [(&lines[1..], "b"), (&lines[4..], "a")] {
        assert!(lines[0].contains(&format!(r#"GROUP-ID="audio-{id}""#)));
        assert!(lines[1].contains(&format!(
            r#"AUDIO="audio-{id}",CLOSED-CAPTIONS=NONE,PATHWAY-ID="{id}""#
        )));
        assert_eq!(
            lines[2],
            format!("https://{id}/0000000000000001/v0/live.m3u8")
        );
    }
}

#[test]
fn open_gop_is_not_declared_independent() {
    for open_gop in [false, true] {
        let fields = [serde_json::json!({"open_gop": open_gop})];
        let mut fixture = Fixture::with_track_fields(&["v0"], 60, &fields);
        fixture.publish_segments(&["v0"], 2);
        let (listing, base_url) = (fixture.extend_listing(0), String::new());
        let delivery = Delivery::Direct { base_url };
        let playlist = render_multivariant_playlist(&listing, Span::Dvr, &delivery);
        assert_eq!(playlist.contains("INDEPENDENT-SEGMENTS"), !open_gop);
        let manifest = crate::dash_parser::render_manifest(&listing, &delivery, false).unwrap();
        assert_eq!(manifest.contains(r#"startWithSAP="1""#), !open_gop);
    }
}
