//! Renders a DASH manifest, and resolves the segments that it addresses.

use livetier_manifest::{
    DashOptions, Delivery, DurationRequest, Encoding, StreamListing, render_dash_manifest,
};
use roxmltree::{Document, Node};

#[derive(Debug, PartialEq)]
pub struct Period {
    /// Without the stream's epoch.
    pub id: String,
    pub start_s: f64,
    pub duration_s: Option<f64>,
    pub representations: Vec<Representation>,
}

#[derive(Debug, PartialEq)]
pub struct Representation {
    pub id: String,
    pub init_file: String,
    pub time_offset_us: u64,
    pub segments: Vec<Segment>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Segment {
    pub msn: u64,
    pub time_us: u64,
    pub duration_us: u64,
}

pub fn render_manifest(
    listing: &StreamListing,
    delivery: &Delivery,
    is_reload: bool,
) -> Option<String> {
    render_with_duration(listing, delivery, is_reload, DurationRequest::None)
}

pub fn render_with_duration(
    listing: &StreamListing,
    delivery: &Delivery,
    is_reload: bool,
    duration: DurationRequest,
) -> Option<String> {
    let chunks = render_chunks(listing, delivery, is_reload, duration)?;
    Some(String::from_utf8(chunks.concat()).unwrap())
}

pub fn render_chunks(
    listing: &StreamListing,
    delivery: &Delivery,
    is_reload: bool,
    duration: DurationRequest,
) -> Option<Vec<bytes::Bytes>> {
    let options = DashOptions {
        duration,
        ..create_options(delivery, is_reload)
    };
    Some(render_dash_manifest(listing, options)?.to_chunks(Encoding::Identity))
}

pub fn create_options(delivery: &Delivery, is_reload: bool) -> DashOptions<'_> {
    DashOptions {
        delivery,
        time_url: "../final/time",
        reload_url: "manifest.mpd?a&b",
        is_reload,
        has_seen_end: true,
        duration: DurationRequest::None,
        clock_us: 0,
        reads_live_timeline: true,
    }
}

/// Returns the periods of the manifest without steering.
pub fn parse_periods(listing: &StreamListing, is_reload: bool) -> Option<Vec<Period>> {
    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    let text = render_manifest(listing, &delivery, is_reload)?;
    let document = Document::parse(&text).unwrap();
    let parse_seconds = |text: &str| text.trim_matches(['P', 'T', 'S']).parse().unwrap();
    let periods = find_elements(document.root(), "Period").map(|period| Period {
        id: period
            .attribute("id")
            .unwrap()
            .replace(&format!("{}-", listing.epoch), ""),
        start_s: period.attribute("start").map(parse_seconds).unwrap(),
        duration_s: period.attribute("duration").map(parse_seconds),
        representations: find_elements(period, "Representation")
            .map(parse_representation)
            .collect(),
    });
    Some(periods.collect())
}

fn parse_representation(representation: Node) -> Representation {
    let template = find_elements(representation, "SegmentTemplate")
        .next()
        .unwrap();
    let parse_number = |node: Node, name| {
        node.attribute(name)
            .map(|text| text.parse::<u64>().unwrap())
    };
    assert_eq!(parse_number(template, "timescale"), Some(1_000_000));
    let (mut msn, mut time_us) = (parse_number(template, "startNumber").unwrap(), 0);
    let mut segments = Vec::new();
    for entry in find_elements(template, "S") {
        time_us = parse_number(entry, "t").unwrap_or(time_us);
        let duration_us = parse_number(entry, "d").unwrap();
        for _ in 0..=parse_number(entry, "r").unwrap_or(0) {
            segments.push(Segment {
                msn,
                time_us,
                duration_us,
            });
            (msn, time_us) = (msn + 1, time_us + duration_us);
        }
    }
    let init_url = template.attribute("initialization").unwrap();
    Representation {
        id: representation.attribute("id").unwrap().into(),
        init_file: init_url.rsplit('/').next().unwrap().into(),
        time_offset_us: parse_number(template, "presentationTimeOffset").unwrap(),
        segments,
    }
}

fn find_elements<'a>(parent: Node<'a, 'a>, name: &'a str) -> impl Iterator<Item = Node<'a, 'a>> {
    parent
        .descendants()
        .filter(move |node| node.has_tag_name(("urn:mpeg:dash:schema:mpd:2011", name)))
}
