//! The manifests describe the tracks as their definitions do.

use livetier_manifest::{Delivery, Span, render_multivariant_playlist};
use serde_json::{Value, json};

use crate::{dash_parser::render_manifest, fixture::Fixture};

/// Checks that the multivariant playlist or the DASH manifest has each of `expected_texts`.
fn assert_described(track_names: &[&str], track_fields: &[Value], expected_texts: &[&str]) {
    let mut fixture = Fixture::with_track_fields(track_names, 60, track_fields);
    fixture.publish_segments(track_names, 1);
    let (listing, delivery) = (
        fixture.extend_listing(0),
        Delivery::Direct {
            base_url: String::new(),
        },
    );
    let text = render_multivariant_playlist(&listing, Span::From(0), &delivery)
        + &render_manifest(&listing, &delivery, false).unwrap();
    for expected in expected_texts {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
}

#[test]
fn each_audio_codec_has_its_own_group() {
    assert_described(
        &["a0", "a1", "v0"],
        &[json!({}), json!({"codecs": "ac-3"})],
        &[
            r#"CODECS="avc1.64001e,mp4a.40.2",RESOLUTION=640x360,AUDIO="audio""#,
            r#"CODECS="avc1.64001e,ac-3",RESOLUTION=640x360,AUDIO="audio2""#,
            r#"GROUP-ID="audio2",NAME="a0",DEFAULT=YES"#,
        ],
    );
}

#[test]
fn languages_without_video_are_renditions() {
    assert_described(
        &["a0", "a1"],
        &[json!({}), json!({"language": "es"})],
        &[
            r#"LANGUAGE="en""#,
            r#"LANGUAGE="es""#,
            r#"BANDWIDTH=128,CODECS="mp4a.40.2",AUDIO="audio""#,
        ],
    );
}

#[test]
fn audio_description_is_not_the_default() {
    assert_described(
        &["a0", "a1", "v0"],
        &[json!({"roles": ["description"]})],
        &[
            r#"NAME="a1",DEFAULT=YES"#,
            "public.accessibility.describes-video",
            r#"role:2011" value="description""#,
            r#"<AdaptationSet id="1""#,
        ],
    );
}

#[test]
fn captions_video_range_and_average_bandwidth_are_declared() {
    let fields = json!({"captions": [{"instream_id": "CC1"}], "video_range": "pq", "average_bandwidth": 700});
    assert_described(
        &["v0"],
        &[fields],
        &[
            "#EXT-X-INDEPENDENT-SEGMENTS",
            r#"INSTREAM-ID="CC1""#,
            r#"VIDEO-RANGE=PQ,CLOSED-CAPTIONS="captions""#,
            "AVERAGE-BANDWIDTH=700",
            r#"cea-608:2015" value="CC1=und""#,
            r#"TransferCharacteristics" value="16""#,
        ],
    );
}
