//! The shields that edges prefer, and how they change with the other edges.

use std::{collections::BTreeMap, path::Path};

use livetier_cluster::parse_host_list;
use livetier_node::{Config, Role};

/// Returns 3 origins, `shield_count` shields, the pool `auto` and the edges with `numbers`.
fn build_config(shield_count: usize, numbers: impl IntoIterator<Item = usize>) -> Config {
    let mut lines = vec!["auto-* edge *.example.com provider=a".to_owned()];
    lines.extend((1..=3).map(|number| format!("origin-{number} origin o{number}")));
    lines.extend((1..=shield_count).map(|number| format!("shield-{number} shield s{number}")));
    lines.extend(numbers.into_iter().map(|number| {
        let provider = ["a", "b"][number % 2];
        format!("edge-{number} edge e{number} provider={provider}")
    }));
    let config = parse_host_list(&lines.join("\n"), Path::new("data")).unwrap();
    config.validate().unwrap();
    config
}

fn list_shields(config: &Config, edge: &str) -> Vec<String> {
    let mut shields = Vec::from_iter(config.nodes_with_role(Role::Shield));
    config.sort_shields(&config.resolve_node(edge, 0).unwrap(), &mut shields);
    shields.iter().map(|shield| shield.name.clone()).collect()
}

/// Returns the lowest and the highest number of `edges` whose first shield is the same, not counting `failed`.
fn count_edges(
    config: &Config,
    edges: impl Iterator<Item = String>,
    failed: Option<&str>,
) -> (usize, usize) {
    let mut counts = BTreeMap::new();
    for edge in edges {
        let mut shields = list_shields(config, &edge).into_iter();
        let first = shields.find(|shield| Some(&**shield) != failed);
        *counts.entry(first).or_insert(0) += 1;
    }
    let counts = counts.into_values();
    let (min, max) = counts.fold((usize::MAX, 0), |(min, max), count| {
        (min.min(count), max.max(count))
    });
    (min, max)
}

#[test]
fn configured_edges_and_numbered_members_spread_exactly() {
    let config = build_config(8, 1..=120);
    for prefix in ["edge", "auto"] {
        let edges = (1..=120).map(|number| format!("{prefix}-{number}"));
        assert_eq!(count_edges(&config, edges.clone(), None), (15, 15));
        assert_eq!(count_edges(&config, edges, Some("shield-1")), (17, 18));
    }
}

#[test]
fn members_with_other_names_use_every_shield() {
    let edges = (1..=1000).map(|number| format!("auto-i-{number:08x}"));
    let (min_count, max_count) = count_edges(&build_config(8, []), edges, None);
    assert!(
        min_count >= 90 && max_count <= 160,
        "{min_count} to {max_count}"
    );
}

#[test]
fn changed_host_list_moves_no_remaining_edge_and_fills_the_emptiest_shields() {
    let before = build_config(8, 1..=120);
    let is_kept = |number: &usize| !number.is_multiple_of(5);
    let numbers = (121..=144).chain((1..=120).filter(is_kept));
    let mut after = build_config(8, numbers.clone());
    after.inherit_shield_indices(&before);
    let mut repeated = build_config(8, numbers.clone());
    repeated.inherit_shield_indices(&after);
    assert_eq!(repeated, after);
    for edge in (1..=120)
        .filter(is_kept)
        .map(|number| format!("edge-{number}"))
    {
        assert_eq!(list_shields(&after, &edge), list_shields(&before, &edge));
    }
    let (min_count, max_count) =
        count_edges(&after, numbers.map(|number| format!("edge-{number}")), None);
    assert!(
        min_count >= 14 && max_count <= 16,
        "{min_count} to {max_count}"
    );
}

#[test]
fn unchanged_host_list_gets_no_shield_index() {
    let mut config = build_config(2, 1..=5);
    config.inherit_shield_indices(&build_config(2, 1..=5));
    assert_eq!(config, build_config(2, 1..=5));
}
