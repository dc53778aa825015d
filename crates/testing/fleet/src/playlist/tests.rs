use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;
use crate::site::{Resolver, Sites, create_test_site};

const MEDIA: &str = r#"#EXTM3U
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=3,CAN-SKIP-UNTIL=12
#EXT-X-PART-INF:PART-TARGET=1
#EXT-X-MEDIA-SEQUENCE:7
#EXT-X-SKIP:SKIPPED-SEGMENTS=3
#EXT-X-PROGRAM-DATE-TIME:2027-05-01T18:00:00.000+0000
#EXT-X-PART:DURATION=1,URI="10.mp4",BYTERANGE="50@100"
#EXTINF:2,title
10.mp4
#EXT-X-PART:DURATION=1,URI="a,b.mp4?c=d",BYTERANGE="100"
#EXT-X-PART:URI="a,b.mp4?c=d",BYTERANGE=20,DURATION=1
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="a,b.mp4",BYTERANGE-START=120
#EXT-X-RENDITION-REPORT:URI="../w/media.m3u8",LAST-MSN=11,LAST-PART=1
"#;

const REDUNDANT: &str = r#"#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="g",URI="first.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="g",DEFAULT=YES,URI="second.m3u8"
#EXT-X-STREAM-INF:AVERAGE-BANDWIDTH=1,BANDWIDTH=400,AUDIO="g"
low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=400
http://b.localhost:2/low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=800,AUDIO="g"
high.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=800
http://b.localhost:2/high.m3u8
"#;

pub fn call_with_resolver<T>(action: impl FnOnce(&mut Resolver) -> T) -> T {
    let mut sites = Sites::default();
    let site = create_test_site(&mut sites);
    action(
        &mut Resolver::new(
            &mut sites,
            &site,
            "/t/secret/live/v/media.m3u8?token=secret",
        )
        .unwrap(),
    )
}

pub fn parse_media(text: &str) -> anyhow::Result<MediaPlaylist> {
    call_with_resolver(|resolver| MediaPlaylist::parse(text, resolver))
}

#[test]
fn delta_with_byte_ranges_parses() {
    let playlist = parse_media(MEDIA).unwrap();
    assert_eq!(playlist.get_last_position().unwrap().to_string(), "11.1");
    assert!(
        playlist.segments[0].parts.is_empty(),
        "the index of a segment's only remaining part is unknown"
    );
    let part = &playlist.segments[1].parts[1].resource;
    assert_eq!(
        (part.get_path(), &*part.range.unwrap().to_string()),
        ("/live/v/a,b.mp4", "bytes=100-119")
    );
    assert_eq!(
        &*playlist.reports[0].0.target,
        "/t/secret/live/w/media.m3u8"
    );
    assert!(playlist.hint.is_none());
}

#[test]
fn error_names_the_line_and_value() {
    let error = parse_media(&MEDIA.replace("SEQUENCE:7", "SEQUENCE:x")).unwrap_err();
    assert_eq!(
        format!("{error:#}"),
        "playlist line 5: \"x\" is not a valid integer"
    );
}

#[test]
fn redundant_variants_become_pathways() {
    let multivariant =
        call_with_resolver(|resolver| Multivariant::parse(REDUNDANT, resolver)).unwrap();
    assert_eq!(multivariant.routes[1].site.authority, "b.localhost:2");
    for variants in &multivariant.pathways {
        assert!(
            variants
                .iter()
                .map(|variant| variant.bandwidth)
                .eq([400, 800])
        );
    }
    assert_eq!(multivariant.pathways[0][0].audio.as_ref().unwrap().0, 1);
}

proptest! {
    #![proptest_config(crate::create_proptest_config())]

    /// No input has a scheme or slashes to make a host name of, so nothing is resolved.
    #[test]
    fn damaged_playlist_is_refused_or_consistent(
        edits in prop::collection::vec(
            (any::<Index>(), 0..4usize, select(vec!["", "\n", "\"", ",", "=", "@", "é", "-1", "NaN", "0", "18446744073709551615"])),
            1..4,
        ),
    ) {
        let mut texts = [MEDIA, &REDUNDANT.replace("http:", "")].map(|text| text.replace('/', "").into_bytes());
        for text in &mut texts {
            for (start, length, replacement) in &edits {
                let start = start.index(text.len() - length);
                text.splice(start..start + length, replacement.bytes());
            }
        }
        if let Ok(playlist) = parse_media(&String::from_utf8_lossy(&texts[0])) {
            prop_assert!(playlist.get_last_position() < Some(playlist.get_next_position()));
        }
        if let Ok(parsed) = call_with_resolver(|resolver| Multivariant::parse(&String::from_utf8_lossy(&texts[1]), resolver)) {
            prop_assert!(parsed.routes.iter().all(|route| !parsed.pathways[route.pathway].is_empty()));
        }
    }
}
