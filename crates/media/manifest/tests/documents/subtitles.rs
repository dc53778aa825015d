//! Text tracks and labels in both formats.

use livetier_manifest::{
    Clip, ClipEnd, Delivery, Pathway, Span, StreamListing, render_multivariant_playlist,
};
use livetier_sequencer::{Command, RuleVersion, Sequencer};
use livetier_timeline::Epoch;
use serde_json::{Value, json};

use crate::{
    dash_parser::{parse_periods, render_manifest},
    fixture::{Fixture, START_DATE_US, render_playlist},
};

const DELIVERY: Delivery = Delivery::Direct {
    base_url: String::new(),
};

fn describe_text(codecs: &str, fields: Value) -> Value {
    let mut track = json!({"kind": "text", "codecs": codecs, "resolution": null});
    (track.as_object_mut().unwrap()).extend(fields.as_object().unwrap().clone());
    track
}

/// Publishes `v0` and `a0` with a restart and with a dead audio track.
fn create_listing(track_names: &[&str], track_fields: &[Value]) -> StreamListing {
    let mut fixture = Fixture::with_track_fields(track_names, 60, track_fields);
    fixture.publish_segments(&["v0", "a0"], 2);
    fixture.insert_discontinuity();
    fixture.publish_segments(&["v0", "a0"], 1);
    fixture.publish_segments(&["v0"], 5);
    fixture.publish_segments(&["v0", "a0"], 1);
    // The text trails the video by one part.
    fixture.publish_parts("v0", 1);
    fixture.extend_listing(0)
}

fn assert_contains(text: &str, expected_texts: &[&str]) {
    for expected in expected_texts {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
}

#[test]
fn renditions_declare_their_formats_and_roles() {
    let fields = [
        describe_text("wvtt", json!({"language": "en"})),
        describe_text("wvtt", json!({"language": "en", "default": true})),
        describe_text("stpp", json!({"language": "en", "roles": ["caption"]})),
        describe_text("wvtt", json!({"roles": ["forced-subtitle"]})),
    ];
    let listing = create_listing(&["t0", "t1", "t2", "t3", "v0", "a0"], &fields);
    assert_contains(
        &render_multivariant_playlist(&listing, Span::Dvr, &DELIVERY),
        &[
            r#"TYPE=SUBTITLES,GROUP-ID="subtitles",NAME="t0",DEFAULT=NO,AUTOSELECT=NO,FORCED=NO"#,
            r#"NAME="t1",DEFAULT=YES,AUTOSELECT=YES"#,
            r#"AUTOSELECT=YES,FORCED=NO,LANGUAGE="en",CODECS="stpp.ttml.im1t",CHARACTERISTICS="#,
            r#"FORCED=YES,LANGUAGE="und""#,
            r#"CODECS="avc1.64001e,mp4a.40.2",RESOLUTION=640x360,AUDIO="audio",SUBTITLES="subtitles""#,
        ],
    );
    assert_contains(
        &render_manifest(&listing, &DELIVERY, false).unwrap(),
        &[
            r#"<AdaptationSet id="1" contentType="text" mimeType="application/mp4""#,
            r#"role:2011" value="subtitle""#,
            r#"role:2011" value="caption""#,
            r#"role:2011" value="forced-subtitle""#,
        ],
    );
}

#[test]
fn steered_rendition_names_its_pathway() {
    let listing = create_listing(&["t0", "v0", "a0"], &[describe_text("wvtt", json!({}))]);
    let delivery = Delivery::Steered {
        server_uri: "steering.json".into(),
        pathways: Vec::from(["a", "b"].map(|id| Pathway {
            id: id.into(),
            base_url: format!("https://{id}.example/"),
        })),
    };
    assert_contains(
        &render_multivariant_playlist(&listing, Span::Dvr, &delivery),
        &[
            r#"PATHWAY-ID="b",STABLE-RENDITION-ID="t0",URI="https://b.example/"#,
            r#"SUBTITLES="subtitles-b""#,
        ],
    );
}

#[test]
fn only_imsc_has_an_initialization_section_and_a_codec_in_hls() {
    for (codecs, is_imsc) in [("wvtt", false), ("stpp.ttml.im1t", true)] {
        let listing = create_listing(&["t0", "v0", "a0"], &[describe_text(codecs, json!({}))]);
        let text = render_playlist(&listing, Span::Dvr, false).unwrap();
        assert_eq!(text.contains("#EXT-X-MAP"), is_imsc);
        assert_eq!(text.contains("\ns108.vtt\n"), !is_imsc);
        assert!(text.contains("#EXT-X-DISCONTINUITY\n") && !text.contains("#EXT-X-GAP"));
        let text = render_multivariant_playlist(&listing, Span::Dvr, &DELIVERY);
        assert_eq!(text.contains("mp4a.40.2,stpp.ttml.im1t\""), is_imsc);
    }
}

#[test]
fn text_is_in_every_period_and_changes_nothing_else_in_dash() {
    let fields = [json!({}), json!({}), describe_text("wvtt", json!({}))];
    let [expected, text] = [&["v0", "a0"][..], &["v0", "a0", "t0"]]
        .map(|names| render_manifest(&create_listing(names, &fields), &DELIVERY, false).unwrap());
    let mut pieces = text.split("  <AdaptationSet id=\"2\"");
    let mut remainder = String::from(pieces.next().unwrap());
    remainder.extend(pieces.map(|piece| piece.split_once("</AdaptationSet>\n").unwrap().1));
    assert_eq!(remainder, expected);
    assert_eq!(
        text.matches("contentType=\"text\"").count(),
        text.matches("<Period ").count()
    );
}

#[test]
fn label_stays_text_and_names_stay_distinct() {
    let label = json!({"label": "\"Live\",URI={$x} <&> 字幕"});
    let fields = [
        describe_text("wvtt", label.clone()),
        describe_text("wvtt", label.clone()),
        label,
    ];
    let listing = create_listing(&["t0", "t1", "a0", "v0"], &fields);
    let name = "NAME=\"\u{201d}Live\u{201d},URI={\u{2060}$x} <&> 字幕";
    assert_contains(
        &render_multivariant_playlist(&listing, Span::Dvr, &DELIVERY),
        &[
            &format!("GROUP-ID=\"audio\",{name}\","),
            &format!("GROUP-ID=\"subtitles\",{name}\","),
            &format!("GROUP-ID=\"subtitles\",{name} (t1)\","),
        ],
    );
    assert_contains(
        &render_manifest(&listing, &DELIVERY, false).unwrap(),
        &["<Label>&quot;Live&quot;,URI={$x} &lt;&amp;&gt; 字幕</Label>"],
    );
    let mut track = listing.definition.tracks[0].clone();
    for label in ["a\n#EXT-X-ENDLIST", "a\u{2028}b", " ", &"x".repeat(129)] {
        track.label = Some(label.into());
        assert!(track.validate().unwrap_err().to_string().contains("label"));
    }
}

#[test]
fn each_live_period_has_a_reference_time_at_its_start() {
    let ntp_time = (1_800_000_004u64 + 2_208_988_800) << 32;
    let text = render_manifest(&create_listing(&["v0", "a0"], &[]), &DELIVERY, false).unwrap();
    assert_contains(
        &text,
        &[
            r#"<Latency referenceId="1""#,
            r#"start="PT1800000004.000S""#,
            &format!(r#"wallClockTime="{ntp_time}" presentationTime="4000000""#),
            r#"presentationTimeOffset="4000000""#,
            r#"<Resync type="0" dT="1000000"/>"#,
        ],
    );
}

#[test]
fn manifest_of_an_ended_stream_lists_only_text_segments_that_exist() {
    for (rule_version, last_msn) in [(RuleVersion::V3, 101), (RuleVersion::V4, 102)] {
        let fields = [describe_text("wvtt", json!({}))];
        let mut fixture = Fixture::with_track_fields(&["t0", "v0"], 60, &fields);
        let definition = (*fixture.stream().definition).clone();
        fixture.sequencer = Sequencer::with_rule_version(rule_version);
        fixture.apply_command(Command::CreateStream {
            stream: "final".into(),
            definition,
            epoch: Epoch(1),
        });
        fixture.put_init("v0", "first");
        fixture.publish_segments(&["v0"], 2);
        fixture.part_duration_us = 100_000;
        fixture.publish_parts("v0", 1);
        fixture.end_stream();
        let periods = parse_periods(&fixture.extend_listing(0), false).unwrap();
        let mut representations = periods[0].representations.iter();
        let text = representations.find(|text| text.id == "t0").unwrap();
        assert_eq!(text.segments.last().unwrap().msn, last_msn);
    }
}

#[test]
fn text_of_a_scheduled_clip_waits_for_the_listing_of_the_media() {
    let fields = [describe_text("wvtt", json!({"language": "en"}))];
    let mut fixture = Fixture::with_track_fields(&["t0", "v0", "a0"], 60, &fields);
    fixture.publish_segments(&["v0", "a0"], 6);
    let span = Span::Clip(Clip {
        first_msn: 100,
        end: ClipEnd::Scheduled(START_DATE_US as u64 / 1000 + 60_000),
    });
    let listing = fixture.extend_listing(0);
    assert_contains(&render_playlist(&listing, span, false).unwrap(), &["s104"]);

    let text_only = vec![
        listing.tracks[0].clone(),
        Default::default(),
        Default::default(),
    ];
    let listing = StreamListing::new(fixture.stream(), text_only);
    assert_eq!(render_playlist(&listing, span, false), None);
}
