//! Downloads a stream from an edge, and checks its timeline against its media.

use bytes::Bytes;
use livetier_cluster::testing::wait_until;
use livetier_cmaf::{Fragment, InitSection, Item, Splitter};
use reqwest::{Client, Url};

#[derive(Debug)]
pub struct Rendition {
    pub segments: Vec<Segment>,
}

#[derive(Clone, Debug, Default)]
pub struct Segment {
    pub msn: u64,
    pub date_us: i64,
    pub duration_us: i64,
    pub follows_discontinuity: bool,
    pub is_gap: bool,
    pub init: Bytes,
    pub bytes: Bytes,
}

/// Returns the video renditions of an ended stream in the order of the definition, then the audio.
pub async fn fetch_renditions(client: &Client, url: Url) -> Vec<Rendition> {
    let mut renditions = Vec::new();
    for url in list_rendition_urls(client, url).await {
        renditions.push(fetch_rendition(client, url).await);
    }
    renditions
}

pub async fn list_rendition_urls(client: &Client, url: Url) -> Vec<Url> {
    let text = fetch_playlist(client, &url, "#EXTM3U").await;
    let variants = text
        .lines()
        .filter(|line| !line.is_empty() && !line.starts_with('#'));
    let uris = variants.chain(text.lines().filter_map(find_uri_attribute));
    uris.map(|uri| url.join(uri).unwrap()).collect()
}

pub fn split_fragments(init: &[u8], bytes: &[u8]) -> Vec<Fragment> {
    let init = InitSection::parse(init).unwrap();
    let items = Splitter::split_bytes(bytes).unwrap().into_iter();
    let fragments = items.filter_map(|item| match item {
        Item::Fragment(bytes) => Some(Fragment::parse(bytes, &init).unwrap()),
        Item::Init(_) => None,
    });
    fragments.collect()
}

/// Asserts that all renditions have the same numbers and discontinuities, that each segment starts
/// with a key frame and lasts as long as it declares, and that between discontinuities all
/// renditions have one offset from media time to date.
pub fn assert_aligned(renditions: &[Rendition]) {
    let reference = &renditions[0];
    for rendition in renditions {
        assert_eq!(
            rendition.list_discontinuities(),
            reference.list_discontinuities()
        );
        let mut period_offset_us = 0;
        for (index, (segment, expected)) in rendition
            .segments
            .iter()
            .zip(&reference.segments)
            .enumerate()
        {
            let (msn, expected_start_us) = (expected.msn, expected.parse_fragments()[0].start_us);
            if index == 0 || expected.follows_discontinuity {
                period_offset_us = expected.date_us - expected_start_us;
            }
            assert_eq!(segment.msn, msn);
            if segment.is_gap {
                continue;
            }
            let fragments = segment.parse_fragments();
            let (start_us, end_us) = (fragments[0].start_us, fragments.last().unwrap().end_us);
            let is_video = InitSection::parse(&segment.init).unwrap().is_video();
            // Dates have 1 ms resolution. Audio is cut at a fragment, and its frames last 21 ms.
            let (start_tolerance_us, date_tolerance_us) = if is_video {
                (0, 2000)
            } else {
                (342_000, 44_000)
            };
            assert!(fragments[0].independent, "key frame of segment {msn}");
            assert!(
                (end_us - start_us - segment.duration_us).abs() <= 1000,
                "duration of segment {msn}"
            );
            assert!(
                (start_us - expected_start_us).abs() <= start_tolerance_us,
                "start of segment {msn}"
            );
            assert!(
                (segment.date_us - start_us - period_offset_us).abs() <= date_tolerance_us,
                "date of segment {msn}"
            );
        }
    }
}

impl Rendition {
    pub fn list_discontinuities(&self) -> Vec<u64> {
        let segments = self
            .segments
            .iter()
            .filter(|segment| segment.follows_discontinuity);
        segments.map(|segment| segment.msn).collect()
    }

    /// Returns the media time of each segment in whole seconds, or -1 for a gap.
    pub fn list_start_times(&self) -> Vec<i64> {
        let get_start_s = |segment: &Segment| {
            segment
                .parse_fragments()
                .first()
                .map_or(-1, |first| (first.start_us + 500_000) / 1_000_000)
        };
        self.segments.iter().map(get_start_s).collect()
    }
}

impl Segment {
    pub fn parse_fragments(&self) -> Vec<Fragment> {
        split_fragments(&self.init, &self.bytes)
    }
}

async fn fetch_rendition(client: &Client, url: Url) -> Rendition {
    let fetch_media = async |uri| fetch_bytes(client, &url.join(uri).unwrap()).await.unwrap();
    let (mut segments, mut next) = (Vec::new(), Segment::default());
    let text = fetch_playlist(client, &url, "#EXT-X-ENDLIST").await;
    for line in text.lines() {
        match line.split_once(':').unwrap_or((line, "")) {
            ("#EXT-X-MEDIA-SEQUENCE", msn) => next.msn = msn.parse().unwrap(),
            ("#EXT-X-PROGRAM-DATE-TIME", date) => {
                next.date_us = date.parse::<jiff::Timestamp>().unwrap().as_microsecond()
            }
            ("#EXTINF", duration) => {
                next.duration_us =
                    (duration.trim_end_matches(',').parse::<f64>().unwrap() * 1e6).round() as i64
            }
            ("#EXT-X-MAP", _) => next.init = fetch_media(find_uri_attribute(line).unwrap()).await,
            ("#EXT-X-DISCONTINUITY", _) => next.follows_discontinuity = true,
            ("#EXT-X-GAP", _) => next.is_gap = true,
            _ if line.is_empty() || line.starts_with('#') => {}
            _ => {
                if !next.is_gap {
                    next.bytes = fetch_media(line).await;
                }
                segments.push(next.clone());
                next = Segment {
                    msn: next.msn + 1,
                    date_us: next.date_us + next.duration_us,
                    init: next.init,
                    ..Segment::default()
                };
            }
        }
    }
    Rendition { segments }
}

pub async fn fetch_playlist(client: &Client, url: &Url, expected_tag: &str) -> String {
    let mut text = String::new();
    wait_until(&format!("{url} has {expected_tag}"), async || {
        text =
            String::from_utf8(fetch_bytes(client, url).await.unwrap_or_default().into()).unwrap();
        text.contains(expected_tag)
    })
    .await;
    text
}

/// Repeats the request while the edge answers 503.
async fn fetch_bytes(client: &Client, url: &Url) -> reqwest::Result<Bytes> {
    let mut response = None;
    wait_until(&format!("{url} is served"), async || {
        response
            .insert(client.get(url.clone()).send().await.unwrap())
            .status()
            != 503
    })
    .await;
    response.unwrap().error_for_status()?.bytes().await
}

fn find_uri_attribute(line: &str) -> Option<&str> {
    line.split_once("URI=\"")?.1.split('"').next()
}
