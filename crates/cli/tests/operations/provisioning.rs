//! The documented procedures on the operator's directory. No node runs.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Output},
};

use livetier_node::Config;
use tempfile::TempDir;

use crate::{PROGRAM, assert_usage_error};

const INIT: &str = "livetier init hosts.txt --output-dir cluster";
const ADD_KEY: &str = "livetier playback-token add-key --config cluster/livetier.toml";
const PROTECT_STREAM: &str =
    r#"printf '\n[edge]\nprotected_streams = ["final"]\n' >> cluster/livetier.toml"#;

struct Workspace(TempDir);

impl Workspace {
    fn new() -> Self {
        let workspace = Self(TempDir::new().unwrap());
        let hosts = include_str!("../../../../deploy/hosts.example");
        fs::write(
            workspace.get_path("hosts.txt"),
            hosts.replace(" 10.0.", " 127.78."),
        )
        .unwrap();
        workspace.require_success(INIT);
        workspace
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn run_script(&self, script: &str) -> Output {
        Command::new("sh")
            .args(["-ec", &format!("PATH=$PROGRAM_DIRECTORY:$PATH\n{script}")])
            .env("PROGRAM_DIRECTORY", Path::new(PROGRAM).parent().unwrap())
            .current_dir(&self.0)
            .output()
            .unwrap()
    }

    fn require_success(&self, script: &str) {
        let output = self.run_script(script);
        assert!(output.status.success(), "{script}: {output:?}");
    }
}

#[test]
fn init_keeps_restored_secrets_and_names_the_missing_file() {
    let workspace = Workspace::new();
    workspace.require_success("mv cluster backup; mkdir cluster; cp -r backup/secrets cluster");
    for name in ["livetier.toml", "ca.pem"] {
        assert_usage_error(workspace.run_script(INIT), &format!("{name} is missing"));
        workspace.require_success(&format!("set -- backup/hosts/*; cp $1/{name} cluster"));
    }
    workspace.require_success(&format!("{INIT}; diff -r backup cluster"));
}

#[test]
fn each_documented_rotation_of_the_authority_invalidates_the_old_identities() {
    let blocks = include_str!("../../../../docs/security.md").split("```");
    let mut scripts = blocks.filter_map(|block| block.strip_prefix("sh\n"));
    let script = scripts.find(|script| script.contains("# Apply")).unwrap();
    let workspace = Workspace::new();
    let verification = "openssl verify -CAfile cluster/ca.pem leaked.pem";
    for _ in 0..2 {
        workspace.require_success("cp cluster/secrets/origin-1.identity.pem leaked.pem");
        workspace.require_success(verification);
        workspace.require_success(&script.replace("# Apply", &format!("; {INIT} #")));
        assert!(!workspace.run_script(verification).status.success());
    }
}

#[test]
fn commands_that_write_the_directory_wait_for_its_lock() {
    let workspace = Workspace::new();
    let lock = File::create(workspace.get_path("cluster/livetier.lock")).unwrap();
    lock.lock().unwrap();
    for command in [
        INIT,
        ADD_KEY,
        "livetier token create --config cluster/livetier.toml",
    ] {
        let output = workspace.run_script(&format!("timeout 1 {command}"));
        assert_eq!(output.status.code(), Some(124), "{command}");
    }
}

#[test]
fn init_refuses_protected_streams_without_a_key() {
    let workspace = Workspace::new();
    workspace.require_success(PROTECT_STREAM);
    assert_usage_error(workspace.run_script(INIT), "protected_streams needs a key");
}

#[test]
fn no_prefix_of_the_configuration_unprotects_a_stream() {
    let workspace = Workspace::new();
    workspace.require_success(&[PROTECT_STREAM, ADD_KEY, INIT].join("\n"));
    let text = fs::read_to_string(workspace.get_path("cluster/livetier.toml")).unwrap();
    let prefixes = (0..=text.len()).map(|length| &text[..length]);
    let configs: Vec<_> = prefixes.flat_map(Config::parse).collect();
    assert!(!configs.is_empty());
    assert!(
        configs
            .iter()
            .all(|config| config.edge.protected_streams == ["final"])
    );
}

#[test]
fn each_prefix_of_the_configuration_is_invalid_or_has_all_nodes() {
    let workspace = Workspace::new();
    for script in ["true", INIT] {
        workspace.require_success(script);
        let text = fs::read_to_string(workspace.get_path("cluster/livetier.toml")).unwrap();
        let expected = Config::parse(&text).unwrap().nodes.len();
        for length in 0..text.len() {
            let result = Config::parse(&text[..length]);
            assert!(
                result
                    .ok()
                    .is_none_or(|config| config.nodes.len() == expected),
                "length={length}"
            );
        }
    }
}

#[test]
fn init_distributes_no_expired_ticket_secret() {
    let workspace = Workspace::new();
    let oldest_hour = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 - 6;
    let text = format!("2 {} {}=", oldest_hour - 100, "A".repeat(43));
    fs::write(workspace.get_path("cluster/secrets/a.ticket.key"), text).unwrap();
    workspace.require_success(INIT);
    workspace.require_success("cat cluster/hosts/*/secrets/a.ticket.key > exported");
    let exported = fs::read_to_string(workspace.get_path("exported")).unwrap();
    let hour: u64 = exported.split(' ').nth(1).unwrap().parse().unwrap();
    assert!(hour >= oldest_hour);
}

#[test]
fn init_refuses_other_ports_for_an_origin() {
    let workspace = Workspace::new();
    workspace.require_success("sed -i '/^origin-2/s/$/ base_port=9000/' hosts.txt");
    assert_usage_error(workspace.run_script(INIT), "another base_port for origin-2");
}

#[test]
fn shield_refuses_the_data_directory_of_another_node() {
    let workspace = Workspace::new();
    let command = "livetier node --config cluster/livetier.toml --name shield-1";
    workspace.require_success("mkdir -p cluster/data/shield-1");
    let lock = File::open(workspace.get_path("cluster/data/shield-1")).unwrap();
    lock.lock().unwrap();
    assert_usage_error(workspace.run_script(command), "cannot lock data_dir");
    drop(lock);
    workspace.require_success("mkdir cluster/data/shield-1/log");
    assert_usage_error(workspace.run_script(command), "has an origin's log");
}

#[test]
fn replace_origin_refuses_the_ports_of_another_node() {
    let command =
        "livetier replace-origin origin-2 127.78.0.1 --force --config cluster/livetier.toml";
    assert_usage_error(
        Workspace::new().run_script(command),
        "origin-1 already uses",
    );
}
