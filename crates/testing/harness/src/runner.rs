//! The phases of a scenario: start, play under faults, audit.

use std::{fs, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::{join, join_all, try_join_all};
use livetier_checker::{
    Evidence,
    observation::Observation,
    publication::Publication,
    report,
    run::{RUN_FILE_NAME, Role},
    selector::Selector,
};
use livetier_cluster::{Signal, write_config};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::timeout;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    AuditOptions, RunOptions, audit_publication,
    faults::{resolve_selector, run_schedule},
    ingest::Ingest,
    monitor::Monitors,
    network::NamedLink,
    packets::record_byte_counts,
    scenario::Scenario,
    testbed::{Testbed, get_unix_time_s},
    workload::{Client, LEAD_S},
};

/// Marks a directory whose contents an earlier run wrote, and the next may replace.
const MARKER_FILE_NAME: &str = ".livetier-scenario";
const OUTPUT_NAMES: [&str; 3] = ["evidence", "logs", RUN_FILE_NAME];
const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// Allows for a backward step of the system's clock just after the fleet has exited.
const END_TOLERANCE_S: f64 = 1.0;

/// Runs `scenario` and returns its evidence. Cancelling `interrupt` ends the run early, and fails it.
pub async fn run_scenario(
    scenario: &Scenario,
    options: &RunOptions,
    interrupt: CancellationToken,
) -> Result<Evidence> {
    prepare_output_directory(options)
        .with_context(|| format!("output directory {}", options.output_directory.display()))?;
    let state_directory = fs::create_dir_all(&options.state_directory)
        .and_then(|()| {
            tempfile::Builder::new()
                .prefix("state-")
                .tempdir_in(&options.state_directory)
        })
        .with_context(|| format!("state directory {}", options.state_directory.display()))?;
    let mut testbed = Testbed::create(scenario, options, state_directory.path())?;
    let create_ingest = |spec| {
        let configs = &testbed.network.get_mut().ingest_configs;
        Ingest::create(
            spec,
            &scenario.stream,
            options,
            &mut testbed.cluster,
            configs,
        )
    };
    let ingest = scenario.ingest.as_ref().map(create_ingest).transpose()?;
    testbed.spawn_successors(scenario)?;
    let testbed = Arc::new(testbed);
    let result = tokio::select! {
        result = run_phases(&testbed, ingest.as_ref(), scenario, options, &interrupt) => result,
        result = testbed.recorder.flush_periodically() => result,
    };
    let run_path = options.output_directory.join(RUN_FILE_NAME);
    let run = testbed.run.lock().clone();
    fs::write(&run_path, toml::to_string(&run)?)?;
    result?;
    testbed.recorder.finish_file().await?;
    drop((ingest, testbed));
    Evidence::read_directory(&options.evidence_directory(), Some(&run_path))
}

async fn run_phases(
    testbed: &Arc<Testbed>,
    ingest: Option<&Ingest>,
    scenario: &Scenario,
    options: &RunOptions,
    interrupt: &CancellationToken,
) -> Result<()> {
    const INTERRUPTED: &str = "interrupted before the players started";
    let origins = testbed.list_names(Role::Origin);
    let (tier_links, counting) = (
        testbed.network.lock().list_tier_links(&origins),
        CancellationToken::new(),
    );
    let byte_counts = (!tier_links.is_empty()).then(|| {
        let recorder = testbed.recorder.clone();
        AbortOnDropHandle::new(tokio::spawn(record_byte_counts(
            tier_links,
            recorder,
            counting.clone(),
        )))
    });
    interrupt
        .run_until_cancelled(start_nodes(testbed))
        .await
        .context(INTERRUPTED)??;
    let monitors = Monitors::start(testbed);
    let publisher = interrupt
        .run_until_cancelled(start_stream(testbed, ingest, scenario, options))
        .await
        .context(INTERRUPTED)??;
    play_under_faults(testbed, ingest, scenario, options, interrupt).await?;
    if let Some(publisher) = publisher {
        let has_exited = publisher.process.try_wait()?.is_some();
        if !publisher.process.terminate(STOP_TIMEOUT).await?.success() || has_exited {
            testbed.record_failure(format!("{:#}", publisher.describe_exit()));
        }
    }
    if let Some(ingest) = ingest {
        ingest.stop_encoders(testbed).await?;
    }
    // The origins keep the proxies between them. The audit's traffic must pass no tap.
    let is_tapped = |link: &mut NamedLink<_>| !origins.contains(&link.client);
    let links: Vec<_> = testbed
        .network
        .lock()
        .proxies
        .extract_if(.., is_tapped)
        .collect();
    join_all(links.into_iter().map(|link| link.link.stop())).await;
    counting.cancel();
    if let Some(byte_counts) = byte_counts {
        byte_counts.await??;
    }
    monitors.stop().await?;
    if let Some(ingest) = ingest {
        ingest.audit_stream(testbed)?;
    }
    match interrupt
        .run_until_cancelled(run_audit(testbed, scenario, options))
        .await
    {
        Some(Ok(())) => {}
        Some(Err(error)) => testbed.record_failure(format!("The audit could not run: {error:#}")),
        None => testbed.record_failure("The run was interrupted.".into()),
    }
    Ok(())
}

async fn start_nodes(testbed: &Testbed) -> Result<()> {
    tracing::info!("starting {} nodes", testbed.nodes.len());
    testbed.cluster.start_all(START_TIMEOUT).await?;
    for (name, disk) in &testbed.disks {
        disk.check_loaded(testbed.cluster.process(name)?.pid())?;
    }
    Ok(())
}

/// Returns the publisher, unless encoders replace it.
async fn start_stream(
    testbed: &Testbed,
    ingest: Option<&Ingest>,
    scenario: &Scenario,
    options: &RunOptions,
) -> Result<Option<Client>> {
    if let Some(ingest) = ingest {
        timeout(START_TIMEOUT, ingest.start_encoders(testbed))
            .await
            .with_context(|| format!("the encoder is not live after {START_TIMEOUT:?}"))??;
        return Ok(None);
    }
    tracing::info!("publishing {} s of history", scenario.stream.prefill_s);
    let prefill_timeout = START_TIMEOUT + Duration::from_secs_f64(scenario.stream.prefill_s);
    let publisher = timeout(
        prefill_timeout,
        Client::start_publisher(testbed, scenario, options),
    );
    publisher
        .await
        .with_context(|| format!("the publisher is not live after {prefill_timeout:?}"))?
        .map(Some)
}

async fn play_under_faults(
    testbed: &Testbed,
    ingest: Option<&Ingest>,
    scenario: &Scenario,
    options: &RunOptions,
    interrupt: &CancellationToken,
) -> Result<()> {
    let start = *testbed.start.get_or_init(|| get_unix_time_s() + LEAD_S);
    let fleet = Client::start_fleet(testbed, scenario, options, start)?;
    tracing::info!(
        "playing for {} s; progress is in {}",
        scenario.duration_s,
        options.build_log_path("fleet").display()
    );
    let finished = CancellationToken::new();
    let wait_for_fleet = async {
        let _guard = finished.drop_guard_ref();
        if interrupt
            .run_until_cancelled(fleet.process.wait())
            .await
            .is_none()
        {
            fleet.process.send_signal(Signal::TERM)?;
        }
        let status = fleet.process.wait().await;
        let elapsed_s = get_unix_time_s() - start;
        if elapsed_s + END_TOLERANCE_S < scenario.duration_s {
            testbed.record_failure(format!(
                "The fleet stopped after {elapsed_s:.1} of {} s.",
                scenario.duration_s
            ));
        }
        status
    };
    let ingest_faults = ingest.map(|ingest| ingest.run_faults(testbed, start, &finished));
    let schedule = run_schedule(testbed, scenario, start, &finished);
    let faults = interrupt.run_until_cancelled(join(schedule, join_all(ingest_faults)));
    let (status, _) = tokio::join!(wait_for_fleet, faults);
    // Statuses 1 and 3 are the fleet's own verdict, which knows nothing of the faults.
    match status?.code() {
        Some(0 | 1 | 3) => Ok(()),
        _ => Err(fleet.describe_exit()),
    }
}

/// Kills the leading origin and every cache, and reads the window back through one new shield and
/// one new edge.
async fn run_audit(testbed: &Testbed, scenario: &Scenario, options: &RunOptions) -> Result<()> {
    tracing::info!("auditing the acknowledged parts");
    let cluster = &testbed.cluster;
    let mut rng = StdRng::seed_from_u64(scenario.seed.into());
    let names = resolve_selector(
        testbed,
        &Selector::new("edges, shields, leader"),
        1,
        &[],
        &mut rng,
    )
    .await;
    try_join_all(names.iter().map(|name| cluster.kill_node(name))).await?;
    let [shield, edge] = [Role::Shield, Role::Edge].map(|role| testbed.list_names(role).remove(0));
    for name in [&shield, &edge] {
        fs::remove_dir_all(testbed.find_data_directory(name)?)?;
        write_config(
            &cluster.directory().join(format!("{name}.node.toml")),
            cluster.config(),
        )?;
        cluster.start_node(name)?;
        cluster.wait_until_ready(name, START_TIMEOUT).await?;
    }
    let edge_url = cluster
        .config()
        .find_node(&edge)?
        .https_url()
        .unwrap_or_default()
        .parse()?;
    let audit_options = AuditOptions {
        edge_url,
        max_parts: scenario.audit_parts,
    };
    let publication = Publication::read_directory(&options.evidence_directory())?;
    let audit = audit_publication(cluster.client(), &publication, &audit_options).await?;
    testbed.recorder.record(Observation::Audit(audit));
    Ok(())
}

/// Removes the output of an earlier run, which would otherwise be merged with the new evidence.
fn prepare_output_directory(options: &RunOptions) -> Result<()> {
    let marker_path = options.output_directory.join(MARKER_FILE_NAME);
    for name in OUTPUT_NAMES.into_iter().chain(report::FILE_NAMES) {
        let path = options.output_directory.join(name);
        ensure!(
            !path.exists() || marker_path.exists(),
            "it has a {name:?} that no scenario wrote"
        );
        if path.is_dir() {
            fs::remove_dir_all(path)?;
        } else if path.exists() {
            fs::remove_file(path)?;
        }
    }
    fs::create_dir_all(&options.output_directory)?;
    Ok(fs::write(marker_path, "")?)
}
