//! The addresses, health and shares in the directory.

use super::*;

fn move_provider_b_to_another_region(config: &mut Config) {
    let edges = config
        .nodes
        .iter_mut()
        .filter(|node| node.provider.as_deref() == Some("b"));
    edges.for_each(|edge| edge.region = "far".into());
}

fn list_first_hosts(directory: &Directory) -> std::collections::BTreeSet<String> {
    steer_viewers(directory, directory)
        .into_iter()
        .map(|(host, _)| host)
        .collect()
}

#[test]
fn dead_edge_of_another_region_gets_no_viewer() {
    let impaired = [
        ("edge-1", Availability::Draining),
        ("edge-3", Availability::Draining),
        ("edge-2", Availability::Down),
    ];
    let directory =
        build_configured_directory([50, 50], &impaired, move_provider_b_to_another_region);
    assert_eq!(Vec::from_iter(list_first_hosts(&directory)), ["edge-4"]);
}

#[test]
fn remote_provider_gets_viewers_only_if_no_local_one_has_a_share() {
    for (shares, expected) in [
        ([50, 50], ["edge-1", "edge-3"]),
        ([0, 100], ["edge-2", "edge-4"]),
    ] {
        let directory = build_configured_directory(shares, &[], move_provider_b_to_another_region);
        assert_eq!(Vec::from_iter(list_first_hosts(&directory)), expected);
    }
}

#[test]
fn cleartext_listener_is_not_offered_to_the_viewers_of_a_proxy() {
    let find_cleartext_origin = |configure: fn(&mut Config)| {
        let directory = build_configured_directory([50, 50], &[], configure);
        directory.providers[1].hosts[0].get_origin(false).to_owned()
    };
    assert_eq!(
        find_cleartext_origin(|_| {}),
        "http://edge-2.localhost:8443"
    );
    let add_tls_cache = |config: &mut Config| {
        config
            .edge
            .provider_urls
            .insert("a".into(), "https://a.example.com".into());
    };
    assert_eq!(
        find_cleartext_origin(add_tls_cache),
        "https://edge-2.localhost:8443"
    );
    let advertise_public_names = |config: &mut Config| {
        let listeners = config
            .nodes
            .iter_mut()
            .filter_map(|node| node.https.as_mut());
        listeners.for_each(|listener| listener.advertise = Some("b.example.com:443".into()));
    };
    assert_eq!(
        find_cleartext_origin(advertise_public_names),
        "https://b.example.com:443"
    );
}

#[test]
fn running_edge_keeps_its_ports_when_the_configuration_changes() {
    let config = Topology::new(1, 1).build_local_config(|| Ok(8443)).unwrap();
    let mut health = Health::UNKNOWN;
    (health.ports.https, health.ports.http) = (Some(9443), Some(9080));
    let mut roster = create_roster(config);
    roster.apply_table(&[create_load_entry("edge-1", health)]);
    let directory = Directory::build(&roster, &SteeringPolicy::default());
    let origins = [true, false].map(|is_tls| directory.providers[0].hosts[0].get_origin(is_tls));
    assert_eq!(
        origins,
        [
            "https://edge-1.localhost:9443",
            "http://edge-1.localhost:9080"
        ]
    );
}

#[test]
fn changed_provider_url_becomes_a_clone() {
    let [before, after] = ["https://old.example.com", "https://new.example.com"].map(|url| {
        build_configured_directory([100, 0], &[], |config| {
            config.edge.provider_urls.insert("a".into(), url.into());
        })
    });
    let query = Assignment::create(&before, 1).to_query(Span::From(0));
    let manifest = Assignment::revise(&after, &query, 0.0)
        .unwrap()
        .to_manifest(CONTEXT);
    assert_eq!(manifest.clones[0].host, "new.example.com");
    assert_eq!(manifest.priority[0], manifest.clones[0].pathway.id);
}

#[test]
fn dead_edge_gets_no_viewer_after_the_table_has_expired() {
    let mut roster = create_roster(Topology::new(1, 4).build_local_config(|| Ok(8443)).unwrap());
    let working_edges = ["edge-1", "edge-2", "edge-4"];
    roster.apply_table(&working_edges.map(|name| create_load_entry(name, Health::UNKNOWN)));
    roster.expire_table();
    let directory = Directory::build(&roster, &SteeringPolicy::default());
    assert_eq!(Vec::from_iter(list_first_hosts(&directory)), working_edges);
}
