//! What a stock player needs to leave a failed edge.

use super::*;

const QUERY: &str = "viewer=0000000000000001&hosts=a.edge-1*b.edge-2*a.edge-3*b.edge-4&active=a";

fn create_manifest(directory: &Directory, query: &str) -> SteeringManifest {
    Assignment::revise(directory, query, 0.0)
        .unwrap()
        .to_manifest(CONTEXT)
}

#[test]
fn playlist_and_manifest_name_a_spare_edge_of_each_provider() {
    let directory = build_directory([50, 50], &[]);
    let assignment = Assignment::create(&directory, 1);
    let Delivery::Steered { pathways, .. } = assignment.to_delivery(CONTEXT) else {
        panic!("the delivery is not steered");
    };
    let urls =
        std::collections::BTreeSet::from_iter(pathways.iter().map(|pathway| &pathway.base_url));
    assert_eq!(urls.len(), 4);
    let manifest = create_manifest(&directory, &assignment.to_query(Span::From(0)));
    assert_eq!(
        manifest.priority,
        Vec::from_iter(pathways.iter().map(|pathway| &*pathway.id))
    );
    assert_eq!(manifest.clones, []);
}

#[test]
fn viewer_of_the_last_provider_polls_its_spare_edge() {
    let directory = build_directory(
        [50, 50],
        &[
            ("edge-2", Availability::Down),
            ("edge-4", Availability::Down),
        ],
    );
    let uri = create_manifest(&directory, QUERY).reload_uri;
    assert!(uri.starts_with("https://edge-3.localhost"), "{uri}");
}

#[test]
fn clone_has_a_port_only_for_dash_js() {
    let directory = build_directory([100, 0], &[("edge-1", Availability::Draining)]);
    for (pathway, expected) in [
        ("_DASH_pathway=%22a%2Ca%22", "edge-3.localhost:8443"),
        ("_DASH_pathway=a", "edge-3.localhost"),
        ("_HLS_pathway=a", "edge-3.localhost"),
    ] {
        let query = format!("viewer=0000000000000001&hosts=a.edge-1*b.edge-2&active=a&{pathway}");
        assert_eq!(create_manifest(&directory, &query).clones[0].host, expected);
    }
}

#[test]
fn full_edge_keeps_a_viewer_that_reports_several_pathways() {
    let directory = build_directory([10_000, 1], &[("edge-1", Availability::Full)]);
    let query = format!("{QUERY}&_DASH_pathway=%22b%2Ca%22");
    assert_eq!(create_manifest(&directory, &query).priority[0], "a");
}

#[test]
fn provider_that_was_added_later_becomes_a_clone() {
    let directory = build_directory([0, 100], &[("edge-4", Availability::Down)]);
    let manifest = create_manifest(
        &directory,
        "viewer=0000000000000001&hosts=a.edge-1&active=a",
    );
    assert_eq!(manifest.priority, ["b.edge-2", "a"]);
    assert_eq!(manifest.clones[0].base_id, "a");
}

#[test]
fn probe_is_one_redirect_and_never_the_first_poll() {
    let directory = build_directory([50, 50], &[("edge-3", Availability::Unreachable)]);
    let select_url =
        |uri: &str| select_probe_url(&directory, uri.split_once('?').unwrap().1, CONTEXT, 0.0);
    let Delivery::Steered { server_uri, .. } =
        Assignment::create(&directory, 1).to_delivery(CONTEXT)
    else {
        panic!("the delivery is not steered");
    };
    assert_eq!(select_url(&server_uri), None);
    let reload_uri = create_manifest(&directory, QUERY).reload_uri;
    assert!(!reload_uri.starts_with("https://edge-3"), "{reload_uri}");
    let probe_url = select_url(&reload_uri).unwrap();
    assert!(probe_url.starts_with("https://edge-3"), "{probe_url}");
    assert_eq!(select_url(&probe_url), None);
}

#[test]
fn shaka_polls_neither_of_its_first_two_pathways() {
    let directory = build_directory([10_000, 1], &[]);
    for (first_parameters, expected) in [
        ("", "https://edge-4"),
        ("&_HLS_pathway=a", "https://edge-2"),
    ] {
        let first_uri =
            create_manifest(&directory, &format!("{QUERY}{first_parameters}")).reload_uri;
        let query = format!("{}&_HLS_pathway=a", first_uri.split_once('?').unwrap().1);
        assert_eq!(create_manifest(&directory, &query).reload_uri, first_uri);
        assert!(first_uri.starts_with(expected), "{first_uri}");
    }
}

#[test]
fn failed_edge_is_no_spare() {
    let directory = build_directory([50, 50], &[("edge-3", Availability::Down)]);
    let query = Assignment::create(&directory, 1).to_query(Span::From(0));
    assert!(!query.contains("edge-3"), "{query}");
}

#[test]
fn dash_js_polls_the_host_of_its_manifest_while_it_reloads_that() {
    let directory = build_directory([10_000, 1], &[]);
    for (pathway, has_ended, expected_prefix) in [
        ("_DASH_pathway=%22a%22", false, "steering.json?"),
        ("_DASH_pathway=%22a%22", true, "https://edge-2."),
        ("_DASH_pathway=a", false, "https://edge-2."),
        ("_HLS_pathway=%22a%22", false, "https://edge-2."),
    ] {
        let query = format!("{QUERY}&{pathway}");
        let assignment = Assignment::revise(&directory, &query, 0.0).unwrap();
        let uri = assignment
            .to_manifest(UrlContext {
                has_ended,
                ..CONTEXT
            })
            .reload_uri;
        assert!(uri.starts_with(expected_prefix), "{pathway}: {uri}");
    }
}

#[test]
fn dash_js_polls_a_standby_without_a_share_instead_of_its_only_edge() {
    let query = "viewer=0000000000000001&hosts=a.edge-1*b.edge-2&active=b";
    let down = ["edge-1", "edge-3"].map(|name| (name, Availability::Down));
    for (impaired, expected_prefix) in [(&[][..], "https://edge-1."), (&down, "https://edge-2.")] {
        let uri = get_dash_server_uri(&build_directory([0, 100], impaired), query);
        assert!(uri.starts_with(expected_prefix), "{uri}");
    }
}
