//! Reading, validating and rewriting generated configuration files.

use std::fs;

use livetier_cluster::{Topology, provision_directory, testing::TestCluster, write_config};
use livetier_node::{Config, Permission, TokenEntry, TokenScope};
use proptest::{
    prelude::*,
    test_runner::{RngSeed, TestRunner},
};
use reqwest::header::{AUTHORIZATION, HeaderMap};

fn create_cluster() -> (TestCluster, String) {
    let cluster = TestCluster::create("", Topology::new(1, 2), |_| {});
    let text = fs::read_to_string(cluster.config_path()).unwrap();
    (cluster, text)
}

#[test]
fn errors_name_the_file_the_key_and_the_cause() {
    let (cluster, text) = create_cluster();
    let path = cluster.config_path();
    for (original, replacement, expected) in [
        (
            "version = 1",
            "version = 2",
            "version: this release reads version 1, not 2",
        ),
        (
            "role = \"edge\"",
            "role = \"cache\"",
            "nodes[2].role: unknown role \"cache\"",
        ),
        (
            "provider = \"a\"",
            "",
            "nodes[2].provider: required for role edge",
        ),
        (
            "region = ",
            "zone = ",
            "nodes[0].zone: unknown field `zone`",
        ),
        (
            "\"edge-2\"",
            "\"edge-1\"",
            "nodes[3].name: \"edge-1\" is used twice",
        ),
        (
            "\"edge-2\"",
            "\"../x\"",
            "nodes[3].name: expected 1 to 63 lowercase letters",
        ),
        (
            "127.0.0.1",
            "example.com",
            "nodes[0].admin.bind: invalid socket address syntax (line ",
        ),
        (
            "127.0.0.1",
            "0.0.0.0",
            "nodes[0].admin.advertise: required when bind is 0.0.0.0",
        ),
        (
            "[[nodes]]",
            "[edge]\nthreads = 0\n[[nodes]]",
            "edge.threads: invalid value",
        ),
        (
            "[[nodes]]",
            "[edge]\nrevoked_tokens = [\"?token=1.100.viewer\"]\n[[nodes]]",
            "edge.revoked_tokens: \"?token=1.100.viewer\" must be a playback token",
        ),
        (
            "[[nodes]]",
            "[edge]\nrevoked_tokens = [\"1.100.viewer \"]\n[[nodes]]",
            "edge.revoked_tokens: \"1.100.viewer \" must be a playback token",
        ),
    ] {
        fs::write(&path, text.replacen(original, replacement, 1)).unwrap();
        let message = format!("{:#}", Config::load(&path).unwrap_err());
        assert!(
            message.starts_with(&format!("{}: {expected}", path.display())),
            "{message}"
        );
    }
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let (cluster, text) = create_cluster();
    let text = format!(
        "\u{feff}{}",
        text.replace('\n', "\r\n")
            .replace("\"origin\"", "\"Origin\"")
    );
    fs::write(cluster.config_path(), text).unwrap();
    assert_eq!(
        &Config::load(&cluster.config_path()).unwrap(),
        cluster.config()
    );
}

#[test]
fn an_edited_file_is_refused_or_survives_a_round_trip() {
    let (cluster, text) = create_cluster();
    let settings = ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        cases: 1000,
        ..ProptestConfig::default()
    };
    let edits = (0..text.len() - 8, 0..8_usize, "\\PC{0,3}");
    let result = TestRunner::new(settings).run(&edits, |(start, length, insertion)| {
        let mut text = text.clone();
        text.replace_range(start..start + length, &insertion);
        if let Ok(config) = Config::parse(&text) {
            write_config(&cluster.config_path(), &config).unwrap();
            prop_assert_eq!(
                Config::load_unresolved(&cluster.config_path()).unwrap(),
                config
            );
        }
        Ok(())
    });
    result.unwrap();
}

#[test]
fn rewriting_keeps_the_comments_of_unchanged_tables() {
    let (cluster, text) = create_cluster();
    let path = cluster.config_path();
    let table = "# One per core.\n[edge]\nthreads = 8 # Measured.\n";
    fs::write(&path, text + table).unwrap();
    let mut config = Config::load_unresolved(&path).unwrap();
    config.nodes.pop();
    config
        .tokens
        .push(TokenEntry::new(TokenScope::Admin, "second"));
    write_config(&path, &config).unwrap();
    assert!(fs::read_to_string(&path).unwrap().contains(table));
    assert_eq!(Config::load_unresolved(&path).unwrap(), config);
}

#[test]
fn provisioning_does_not_restore_a_revoked_token() {
    let (cluster, text) = create_cluster();
    let [ingest_token, admin_token] =
        [TokenScope::Ingest, TokenScope::Admin].map(|scope| cluster.read_token(scope));
    let mut config = Config::parse(&text).unwrap();
    config
        .tokens
        .retain(|entry| entry.scope == TokenScope::Admin);
    let config = provision_directory(cluster.directory(), config).unwrap();
    assert!(
        !config
            .tokens
            .iter()
            .any(|entry| entry.matches_token(&ingest_token))
    );
    assert_eq!(cluster.read_token(TokenScope::Admin), admin_token);
}

#[test]
fn a_token_grants_only_its_scope_and_streams() {
    let limited = TokenEntry {
        streams: Some(vec!["final".to_owned()]),
        ..TokenEntry::new(TokenScope::Ingest, "limited")
    };
    let tokens = vec![
        TokenEntry::new(TokenScope::Admin, "admin"),
        TokenEntry::new(TokenScope::Ingest, "ingest"),
        limited,
    ];
    let config = Config {
        tokens,
        ..Config::default()
    };
    let permissions = [
        Permission::Admin,
        Permission::Ingest { stream: "final" },
        Permission::Ingest { stream: "final-2" },
    ];
    for (authorization, expected) in [
        ("Bearer admin", [true, false, false]),
        ("bearer ingest", [false, true, true]),
        ("Bearer limited", [false, true, false]),
        ("Basic dXNlcjpsaW1pdGVk", [false, true, false]),
        ("Basic admin", [false; 3]),
        ("Bearer ", [false; 3]),
        ("admin", [false; 3]),
        (
            &format!("Bearer {}", hex::encode(config.tokens[0].sha256)),
            [false; 3],
        ),
    ] {
        let headers = HeaderMap::from_iter([(AUTHORIZATION, authorization.parse().unwrap())]);
        let granted =
            permissions.map(|permission| config.authorize_request(&headers, permission).is_ok());
        assert_eq!(granted, expected, "{authorization}");
    }
}
