//! The certificate authority changes while a gateway runs.

use std::fs;

use livetier_cluster::{Authority, testing::TEST_TIMEOUT};

use crate::{
    encoder::{STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY},
};

#[tokio::test]
async fn running_gateway_reconnects_to_origins_under_a_new_authority() {
    let fixture = Fixture::start().await;
    let (config, encoder) = (fixture.config(), ScriptedEncoder::new(&fixture, GATEWAY));
    encoder
        .send_file("init-stream0.m4s", encoder.get_init(0).into())
        .await;
    encoder.send_segments(&[0], 0..2).await;
    fixture.wait_for_position(STREAM, (1, 6)).await;

    fs::remove_file(&config.ca_certificate).unwrap();
    fs::remove_file(config.secrets_dir.join("ca.key")).unwrap();
    let authority = Authority::load_or_create(config).unwrap();
    for node in &config.nodes {
        authority.update_certificates(config, node).unwrap();
    }
    let origins = ["origin-1", "origin-2", "origin-3"];
    for name in origins {
        fixture.kill_node(name).await.unwrap();
        fixture.start_node(name).unwrap();
    }
    for name in origins {
        fixture.wait_until_ready(name, TEST_TIMEOUT).await.unwrap();
    }
    let urls = origins.map(|name| fixture.node(name).https_url().unwrap());
    fixture.ingest.reconfigure(config, &urls).unwrap();
    encoder.send_segments(&[0], 2..4).await;
    fixture.wait_for_position(STREAM, (3, 6)).await;
}
