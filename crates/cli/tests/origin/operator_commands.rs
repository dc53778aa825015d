//! `livetier recover` and `livetier replace-origin`.

use std::{fs, process::Command};

use livetier_cluster::{ProcessSpec, testing::wait_until};
use livetier_control::ControlClient;
use livetier_node::{Config, settings::OriginSettings};

use crate::fixture::{NAMES, Origins};

async fn start_with_parts() -> Origins {
    let origins = Origins::create(OriginSettings::default())
        .start_nodes()
        .await;
    origins.publish_parts(&NAMES, 0..6).await;
    // A restarted origin is ready only when it holds every part.
    origins.kill_node(NAMES[0]).await.unwrap();
    origins.restart_node(NAMES[0]).await;
    origins
}

async fn assert_command_output(
    origins: &Origins,
    arguments: &[&str],
    exit_code: i32,
    expected_text: &str,
) {
    let output = origins.run_command(arguments).await;
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{text}");
    assert!(text.contains(expected_text), "{text}");
}

#[tokio::test]
async fn loss_of_two_origins_needs_a_confirmed_recovery() {
    let origins = start_with_parts().await;
    assert_command_output(&origins, &["recover"], 0, "No origin needs").await;
    for name in &NAMES[1..] {
        origins.kill_and_wipe(name).await;
    }
    assert_command_output(&origins, &["recover"], 2, "recovery needs 2").await;
    NAMES[1..]
        .iter()
        .for_each(|name| origins.start_node(name).unwrap());
    wait_until("the loss is reported", async || {
        origins.has_state(NAMES[1], "majority_lost").await
    })
    .await;
    assert_command_output(&origins, &["recover"], 2, "The risks").await;
    assert!(origins.has_state(NAMES[1], "majority_lost").await);

    assert_command_output(
        &origins,
        &["recover", "--accept-data-loss"],
        0,
        "have a quorum",
    )
    .await;
    origins.assert_parts_served(&NAMES, 0..6).await;
    let stream = origins.get_stream(NAMES[0]).await;
    assert_eq!(stream["epoch"], origins.epoch.to_string());
    origins.publish_parts(&NAMES, 6..9).await;
    origins.assert_parts_served(&NAMES, 0..9).await;
}

#[tokio::test]
async fn replacement_at_another_address_refills_and_joins_the_quorum() {
    let origins = start_with_parts().await;
    origins.kill_node(NAMES[2]).await.unwrap();
    assert_command_output(
        &origins,
        &["replace-origin", NAMES[1], "127.0.0.2"],
        2,
        "is not ready",
    )
    .await;
    assert_replacement_joins(origins, NAMES[2]).await;
}

#[tokio::test]
async fn peers_leave_a_replaced_origin_that_still_runs() {
    assert_replacement_joins(start_with_parts().await, NAMES[2]).await;
}

async fn assert_replacement_joins(mut origins: Origins, replaced: &str) {
    let host = "127.0.0.2";
    let base_port = format!(
        "base_port={}",
        origins.cluster.ports.allocate_range(5).unwrap()
    );
    let arguments = ["replace-origin", replaced, host, &base_port];
    wait_until("the command succeeds", async || {
        origins.run_command(&arguments).await.status.success()
    })
    .await;
    let config_path = origins
        .directory()
        .join("hosts")
        .join(host)
        .join("livetier.toml");
    let spec = ProcessSpec {
        arguments: [
            "node",
            "--config",
            config_path.to_str().unwrap(),
            "--name",
            replaced,
        ]
        .map(Into::into)
        .into(),
        ..origins.spec(replaced).unwrap().clone()
    };
    let _process = spec.spawn().unwrap();
    let config = Config::load(&config_path).unwrap();
    let client = ControlClient::new(config.clone().into()).unwrap();
    wait_until("the replacement has copied every part", async || {
        let status = client
            .fetch_status(config.find_node(replaced).unwrap())
            .await;
        status.is_ok_and(|status| status.ready && status.replication.unwrap().repaired_parts == 6)
    })
    .await;
    origins.kill_node(NAMES[1]).await.unwrap();
    origins.publish_parts(&NAMES[..1], 6..8).await;
}

#[tokio::test]
async fn replacement_keeps_the_ports_of_the_origin() {
    let origins = Origins::create(OriginSettings::default());
    let read_ports = || {
        let config = Config::load(&origins.directory().join("livetier.toml")).unwrap();
        let listeners = config.find_node(NAMES[0]).unwrap().listeners();
        Vec::from_iter(listeners.map(|(_, listener)| listener.bind.port()))
    };
    let arguments = ["replace-origin", NAMES[0], "127.0.0.2", "--force"];
    let options = ["base_port=9000", "https_port=9443"];
    let first_arguments = [&arguments[..], &options].concat();
    assert_command_output(&origins, &first_arguments, 0, "127.0.0.2").await;
    let expected = read_ports();
    assert_command_output(&origins, &arguments, 0, &options.join(" ")).await;
    assert_eq!(read_ports(), expected);
}

#[tokio::test]
async fn recovery_is_refused_while_an_origin_opens_its_disk() {
    let origins = start_with_parts().await;
    origins.kill_and_wipe(NAMES[1]).await;
    for name in [NAMES[0], NAMES[2]] {
        origins.kill_node(name).await.unwrap();
    }
    // The origin blocks when it opens this pipe, which has no writer.
    let path = origins.node(NAMES[0]).data_dir.join("log/commit.v3");
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
    for name in NAMES {
        origins.start_node(name).unwrap();
    }
    wait_until("all admin listeners answer", async || {
        origins.fetch_status(NAMES[0]).await.is_some()
            && origins.has_state(NAMES[1], "awaiting_peers").await
            && origins.fetch_status(NAMES[2]).await.is_some()
    })
    .await;
    let arguments = ["recover", "--accept-data-loss"];
    assert_command_output(&origins, &arguments, 2, "origin-1 runs, but").await;
    assert!(origins.has_state(NAMES[1], "awaiting_peers").await);
}
