use livetier_cluster::Topology;
use livetier_node::Config;
use livetier_timeline::SteeringPolicy;
use livetier_wire::LoadEntry;

use super::*;

mod failover;
mod hosts;

const CONTEXT: UrlContext = UrlContext {
    stream_path: "/live/final/",
    is_tls: true,
    span: Span::From(0),
    has_ended: false,
    is_dash_reload: false,
};
const VIEWER_COUNT: u64 = 2000;

/// Provider `a` has `edge-1` and `edge-3`; provider `b` has `edge-2` and `edge-4`.
fn build_directory(shares: [u32; 2], impaired: &[(&str, Availability)]) -> Directory {
    build_configured_directory(shares, impaired, |_| {})
}

fn build_configured_directory(
    shares: [u32; 2],
    impaired: &[(&str, Availability)],
    configure: impl FnOnce(&mut Config),
) -> Directory {
    let mut config = Topology::new(1, 4).build_local_config(|| Ok(8443)).unwrap();
    configure(&mut config);
    let create_entry = |name: &str| {
        let availability = impaired
            .iter()
            .find(|edge| edge.0 == name)
            .map_or(Availability::Accepting, |edge| edge.1);
        let health = Health {
            availability,
            steering_rate: 250,
            is_silent: availability == Availability::Unreachable,
            ..Health::UNKNOWN
        };
        create_load_entry(name, health)
    };
    let table: Vec<_> = config
        .nodes
        .iter()
        .map(|node| create_entry(&node.name))
        .collect();
    let policy = SteeringPolicy {
        shares: ["a", "b"]
            .map(String::from)
            .into_iter()
            .zip(shares)
            .collect(),
        ..Default::default()
    };
    let mut roster = create_roster(config);
    roster.apply_table(&table);
    Directory::build(&roster, &policy)
}

/// Returns the roster of a node in the region of the origins.
fn create_roster(config: Config) -> Roster {
    let local = config.nodes[0].clone();
    Roster::new(config.into(), local)
}

fn create_load_entry(name: &str, health: Health) -> LoadEntry {
    let (status, load) = health.encode();
    LoadEntry {
        edge: name.into(),
        status: Some(status.into()),
        load: load.into(),
    }
}

/// Returns each viewer's host under `before`, and after a steering request under `after`.
fn steer_viewers(before: &Directory, after: &Directory) -> Vec<(String, String)> {
    let steer_viewer = |viewer| {
        let initial = Assignment::create(before, viewer);
        let query = initial.to_query(Span::From(0));
        let revised = Assignment::revise(after, &query, 0.0).unwrap();
        let next_query = revised.to_query(Span::From(0));
        let repeated = Assignment::revise(after, &next_query, 0.0).unwrap();
        assert_eq!(
            repeated.to_manifest(CONTEXT),
            revised.to_manifest(CONTEXT),
            "the assignment is not stable"
        );
        (
            initial.choices[0].host.name.to_string(),
            revised.choices[0].host.name.to_string(),
        )
    };
    (0..VIEWER_COUNT).map(steer_viewer).collect()
}

#[test]
fn change_of_shares_moves_only_the_difference() {
    let moves = steer_viewers(
        &build_directory([50, 50], &[]),
        &build_directory([20, 80], &[]),
    );
    let moved: Vec<_> = moves
        .iter()
        .filter(|(before, after)| before != after)
        .collect();
    assert!(
        (540..660).contains(&moved.len()),
        "{} of {VIEWER_COUNT} viewers moved",
        moved.len()
    );
    assert!(
        moved
            .iter()
            .all(|(_, after)| after == "edge-2" || after == "edge-4")
    );
}

#[test]
fn draining_edge_loses_its_viewers_and_nobody_else_moves() {
    for shares in [[50, 50], [100, 0]] {
        let draining = build_directory(shares, &[("edge-1", Availability::Draining)]);
        for (before, after) in steer_viewers(&build_directory(shares, &[]), &draining) {
            assert_eq!(before == "edge-1", before != after);
            assert!(shares[1] > 0 || after == "edge-3");
        }
    }
}

#[test]
fn arrivals_equalize_utilization() {
    let count_first_host_viewers = |reports: [(u32, u32); 2]| {
        let mut directory = build_directory([100, 0], &[]);
        for (host, report) in directory.providers[0].hosts.iter_mut().zip(reports) {
            (host.health.idle_percent, host.health.capacity_percent) = report;
        }
        steer_viewers(&directory, &directory)
            .iter()
            .filter(|(host, _)| host == "edge-1")
            .count()
    };
    let empty_edge_count = count_first_host_viewers([(400, 400), (200, 400)]);
    assert!(
        empty_edge_count > 1900,
        "an empty edge got {empty_edge_count} viewers"
    );
    let large_edge_count = count_first_host_viewers([(600, 1200), (200, 400)]);
    assert!(
        (1400..1600).contains(&large_edge_count),
        "an edge with 75% of the capacity got {large_edge_count} viewers"
    );
}

#[test]
fn full_edge_keeps_its_viewers_and_gets_no_new_ones() {
    let full = build_directory([50, 50], &[("edge-1", Availability::Full)]);
    assert!(
        steer_viewers(&build_directory([50, 50], &[]), &full)
            .iter()
            .all(|(before, after)| before == after)
    );
    assert!(
        steer_viewers(&full, &full)
            .iter()
            .all(|(before, _)| before != "edge-1")
    );
}

#[test]
fn provider_without_a_share_takes_over_from_one_that_is_down() {
    let down = build_directory(
        [100, 0],
        &[
            ("edge-1", Availability::Down),
            ("edge-3", Availability::Down),
        ],
    );
    assert!(
        steer_viewers(&build_directory([100, 0], &[]), &down)
            .iter()
            .all(|(_, after)| after == "edge-2" || after == "edge-4")
    );
}

/// Returns the steering URL in the live DASH manifest that is reloaded with `query`.
fn get_dash_server_uri(directory: &Directory, query: &str) -> String {
    let context = UrlContext {
        is_dash_reload: true,
        ..CONTEXT
    };
    match Assignment::revise(directory, query, 0.0)
        .unwrap()
        .to_delivery(context)
    {
        Delivery::Steered { server_uri, .. } => server_uri,
        Delivery::Direct { .. } => panic!("the delivery is not steered"),
    }
}

#[test]
fn manifest_replaces_a_failed_standby_by_a_clone_and_polls_it() {
    let directory = build_directory([50, 50], &[("edge-2", Availability::Down)]);
    let query = "viewer=0000000000000001&hosts=a.edge-1*b.edge-2&active=b&_DASH_pathway=%22a%22";
    let manifest = Assignment::revise(&directory, query, 0.0)
        .unwrap()
        .to_manifest(UrlContext {
            has_ended: true,
            ..CONTEXT
        });
    assert_eq!(manifest.priority, ["a", "b.edge-4"]);
    // A live dash.js gets the same manifest, and takes the host from its DASH manifest.
    let mut live_manifest = Assignment::revise(&directory, query, 0.0)
        .unwrap()
        .to_manifest(CONTEXT);
    let server_uri = get_dash_server_uri(&directory, query.split_once("&_DASH").unwrap().0);
    live_manifest
        .reload_uri
        .insert_str(0, server_uri.split_once("steering.json").unwrap().0);
    assert_eq!(live_manifest, manifest);
    assert_eq!(
        (&*manifest.clones[0].base_id, &*manifest.clones[0].host),
        ("b", "edge-4.localhost:8443")
    );
    assert!(
        manifest
            .reload_uri
            .starts_with("https://edge-4.localhost:8443/live/final/steering.json?")
    );
}

#[test]
fn pathway_is_an_edge_in_the_region_or_the_public_address_of_its_provider() {
    let mut config = Topology::new(1, 4).build_local_config(|| Ok(8443)).unwrap();
    config
        .nodes
        .iter_mut()
        .find(|node| node.name == "edge-3")
        .unwrap()
        .region = "far".into();
    config
        .edge
        .provider_urls
        .insert("b".into(), "https://b.example.com/".into());
    let directory = Directory::build(&create_roster(config), &SteeringPolicy::default());
    let origins: Vec<_> = directory
        .providers
        .iter()
        .flat_map(|provider| &provider.hosts)
        .map(|host| host.get_origin(true))
        .collect();
    assert_eq!(
        origins,
        ["https://edge-1.localhost:8443", "https://b.example.com"]
    );
}

#[test]
fn large_audience_moves_at_the_rate_of_the_idle_capacity_unless_its_edge_is_down() {
    let count_moves = |impaired: &[_]| {
        let mut directory = build_directory([0, 100], impaired);
        directory.providers[0].health.viewer_count = 8000;
        let query = "viewer=0000000000000001&hosts=a.edge-1*b.edge-2&active=a";
        let assignments = (0..100).map(|percent| {
            Assignment::revise(&directory, query, f64::from(percent) / 100.0).unwrap()
        });
        assignments
            .filter(|assignment| assignment.to_manifest(CONTEXT).priority == ["b", "a"])
            .count()
    };
    assert_eq!(count_moves(&[]), 10);
    assert_eq!(
        count_moves(&[
            ("edge-1", Availability::Down),
            ("edge-3", Availability::Down)
        ]),
        100
    );
}

#[test]
fn unreachable_edge_gets_probes_but_no_viewer() {
    let impaired = [("edge-1", Availability::Unreachable)];
    let directory = build_directory([50, 50], &impaired);
    for viewer in 0..VIEWER_COUNT {
        let choices = Assignment::create(&directory, viewer).choices;
        assert!(choices.iter().all(|choice| &*choice.host.name != "edge-1"));
    }
    let list_probes = |directory: &Directory| -> Vec<_> {
        let hosts =
            (0..1000).filter_map(|poll| directory.select_probed_host(f64::from(poll) / 1e3));
        hosts.map(|host| host.name.to_string()).collect()
    };
    assert_eq!(list_probes(&directory), ["edge-1"; 5]);
    assert!(list_probes(&build_directory([0, 100], &impaired)).is_empty());
}

#[test]
fn viewers_do_not_return_to_an_edge_with_far_more_than_its_share() {
    let find_first_pathway = |shares, viewer_count| {
        let mut directory = build_directory(shares, &[]);
        directory.providers[0].hosts[0].health.viewer_count = viewer_count;
        directory.providers[0].health.viewer_count = viewer_count + 1000;
        let query = "viewer=0000000000000001&hosts=a.edge-1*b.edge-2&active=b";
        let assignment = Assignment::revise(&directory, query, 0.0).unwrap();
        assignment.to_manifest(CONTEXT).priority.remove(0)
    };
    assert_eq!(find_first_pathway([10_000, 1], 1200), "a");
    assert_eq!(find_first_pathway([10_000, 1], 2000), "b");
    assert_eq!(find_first_pathway([100, 0], 2000), "a");
}
