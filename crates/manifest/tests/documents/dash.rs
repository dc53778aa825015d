use livetier_manifest::{DashOptions, Delivery, StreamListing, render_dash_manifest};

use crate::fixture::Fixture;

fn render_manifest(listing: &StreamListing, is_reload: bool) -> Option<String> {
    let delivery = &Delivery::Direct {
        base_url: String::new(),
    };
    let options = DashOptions {
        delivery,
        time_url: "/time",
        reload_url: "?a&b",
        is_reload,
    };
    render_dash_manifest(listing, options)
}

/// Renders the manifest as an edge does before it has loaded the history.
fn render_from_tail(fixture: &Fixture) -> Option<String> {
    let tail = fixture.sequencer.timeline().to_tail();
    render_manifest(&fixture.create_listing(tail.streams().next()?), false)
}

/// Returns the lines of the manifest that start an element called `name`.
fn render_elements(fixture: &mut Fixture, name: &str, is_reload: bool) -> Vec<String> {
    let manifest = render_manifest(&fixture.extend_listing(0), is_reload).unwrap();
    manifest
        .lines()
        .map(str::trim)
        .filter(|line| line[1..].starts_with(name))
        .map(str::to_owned)
        .collect()
}

#[test]
fn period_keeps_its_timing_while_the_window_moves() {
    let mut fixture = Fixture::new(&["v0"], 20);
    for part_count in [1, 500] {
        fixture.publish_parts("v0", part_count);
        assert_eq!(
            render_elements(&mut fixture, "Period", false),
            [r#"<Period id="0-100" start="PT1800000000.000S">"#]
        );
        let template = render_elements(&mut fixture, "SegmentTemplate", false).concat();
        assert!(
            template.contains(r#"duration="2000000" startNumber="100" presentationTimeOffset="0""#),
            "{template}"
        );
        assert!(
            template.contains(r#"availabilityTimeOffset="1.000" availabilityTimeComplete="false""#),
            "{template}"
        );
    }
    assert_eq!(
        render_elements(&mut fixture, "Location", false),
        ["<Location>?a&amp;b</Location>"]
    );
}

#[test]
fn ended_stream_is_static_for_new_players_and_keeps_its_timing_for_others() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 3);
    fixture.insert_discontinuity();
    fixture.publish_parts("v0", 2);
    let live_periods = render_elements(&mut fixture, "Period", false);
    fixture.end_stream();
    assert_eq!(render_elements(&mut fixture, "Period", true), live_periods);
    assert_eq!(
        render_elements(&mut fixture, "Period", false),
        [
            r#"<Period id="0-100" start="PT0.000S">"#,
            r#"<Period id="1-102" start="PT3.000S">"#
        ]
    );
    assert!(
        render_elements(&mut fixture, "MPD", false)[0]
            .ends_with(r#"type="static" mediaPresentationDuration="PT5.000S">"#)
    );
}

#[test]
fn later_period_keeps_its_attributes_when_it_becomes_the_oldest() {
    let mut fixture = Fixture::new(&["v0"], 20);
    fixture.publish_parts("v0", 10);
    fixture.insert_discontinuity();
    for part_count in [2, 100] {
        fixture.publish_parts("v0", part_count);
        fixture.advance_clock(20);
        let periods = render_elements(&mut fixture, "Period", false);
        assert_eq!(
            periods.last().unwrap(),
            r#"<Period id="1-105" start="PT1800000010.000S">"#
        );
    }
    assert_eq!(fixture.stream().tracks[0].period_starts().len(), 1);
}

#[test]
fn cold_edge_renders_the_whole_window_or_nothing() {
    let mut fixture = Fixture::new(&["v0"], 7200);
    fixture.publish_parts("v0", 10);
    fixture.insert_discontinuity();
    fixture.publish_parts("v0", 100);
    let expected = render_manifest(&fixture.extend_listing(0), false).unwrap();
    assert_eq!(render_from_tail(&fixture), Some(expected));
    fixture.end_stream();
    assert_eq!(render_from_tail(&fixture), None);
}
