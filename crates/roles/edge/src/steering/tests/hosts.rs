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

#[test]
fn viewer_of_a_pool_waits_for_the_first_table() {
    let mut config = Topology::new(1, 2).build_local_config(|| Ok(8443)).unwrap();
    let mut pool = config.nodes.pop().unwrap();
    (pool.name, pool.provider) = ("pool".into(), Some("b".into()));
    config.pools.push(pool);
    let mut roster = create_roster(config);
    let queries = [
        "hosts=a.edge-1&active=a",
        "hosts=b.pool-1*a.edge-1&active=b",
        "hosts=a.edge-1&active=b.pool-1",
        "hosts=a.edge-1*a.pool-2&active=a",
    ];
    let list_waits = |roster: &Roster| {
        let directory = Directory::build(roster, &SteeringPolicy::default());
        queries.map(|query| awaits_host(&directory, query))
    };
    assert_eq!(list_waits(&roster), [false, true, true, true]);
    roster.apply_table(&[create_load_entry("edge-1", Health::UNKNOWN)]);
    assert_eq!(list_waits(&roster), [false; 4]);
}

/// Returns the viewers of 10 edges of 8 threads after 60 equal steps of arrivals. The first two edges start
/// at `start_step`, and reports are two steps old.
fn simulate_join_wave(start_step: usize, final_utilization: f64) -> [u32; 10] {
    const STEP_VIEWER_COUNT: u32 = 500;
    let mut config = Topology::new(1, 10)
        .build_local_config(|| Ok(8443))
        .unwrap();
    for edge in config
        .nodes
        .iter_mut()
        .filter(|node| node.provider.is_some())
    {
        edge.provider = Some("a".into());
    }
    let names: [_; 10] = std::array::from_fn(|index| format!("edge-{}", index + 1));
    let (mut roster, mut history) = (create_roster(config), vec![[0; 10]; 3]);
    for step in 0..60 {
        let create_entry = |(name, viewer_count): (&String, u32)| {
            let load = f64::from(viewer_count) / f64::from(6 * STEP_VIEWER_COUNT);
            let health = Health {
                idle_percent: 10 * (80.0 * (1.0 - final_utilization * load)).ceil() as u32,
                capacity_percent: 800,
                viewer_count,
                ..Health::UNKNOWN
            };
            create_load_entry(name, health)
        };
        let reports = names.iter().zip(history[step]);
        let running = reports.skip(if step < start_step { 2 } else { 0 });
        roster.apply_table(&Vec::from_iter(running.map(create_entry)));
        let directory = Directory::build(&roster, &SteeringPolicy::default());
        let mut counts = history[step + 2];
        for viewer in (step as u64 * 1000..).take(STEP_VIEWER_COUNT as usize) {
            let host = Assignment::create(&directory, viewer).choices[0].host;
            counts[names.iter().position(|name| **name == *host.name).unwrap()] += 1;
        }
        history.push(counts);
    }
    history.pop().unwrap()
}

#[test]
fn arrivals_fill_edges_that_start_late_at_any_load() {
    for utilization in [0.02, 0.1, 0.3, 0.7] {
        for start_step in [0, 20, 30, 40] {
            let counts = simulate_join_wave(start_step, utilization);
            let [min, max] = [counts.iter().min(), counts.iter().max()].map(|count| count.unwrap());
            assert!(
                4 * min >= 3 * max,
                "{utilization}, {start_step}: {counts:?}"
            );
        }
    }
}
