//! Feeds a scenario from ffmpeg through gateways, with a tap on each side of every gateway, and
//! one on each origin's timeline.

mod audit;
mod encoder;
mod faults;
mod fragment_tap;
mod record;
mod timeline_tap;
mod upload_tap;

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use axum::Router;
use livetier_checker::{gates::Metric, run::FaultKind, selector::PUBLISHER};
use livetier_cluster::{LocalCluster, Process, Signal};
use livetier_history::History;
use livetier_node::{Config, HttpServer, Listener, ServerLimits, TokenScope};
use livetier_synthetic::{UploadRecorder, get_unix_time_us};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_rustls::rustls::ServerConfig;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::{
    audit::IngestAudit, encoder::EncoderRun, fragment_tap::FragmentTap, record::IngestRecord,
    timeline_tap::start_timeline_taps, upload_tap::start_upload_taps,
};
use crate::{
    RunOptions,
    network::ANY_LOOPBACK_PORT,
    scenario::{IngestSpec, Stream},
    testbed::Testbed,
    workload::STREAM_NAME,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The gateways have emptied their spools once no part was acknowledged for this long.
const DRAIN_DURATION: Duration = Duration::from_secs(1);

/// The encoders of a scenario, and the taps around their gateways.
pub struct Ingest {
    spec: IngestSpec,
    stream: Stream,
    options: RunOptions,
    gateways: Vec<String>,
    record: Arc<Mutex<IngestRecord>>,
    recorder: Arc<UploadRecorder>,
    /// Every ffmpeg process so far.
    runs: Mutex<Vec<(EncoderRun, Arc<Process>)>>,
    /// The encoders and gateways that the harness has killed.
    killed_pids: Mutex<HashSet<u32>>,
    taps: DropGuard,
}

impl Ingest {
    /// Starts a tap in front of each origin in each gateway's `ingest_configs`, and directs the gateway to those.
    pub fn create(
        spec: &IngestSpec,
        stream: &Stream,
        options: &RunOptions,
        cluster: &mut LocalCluster,
        ingest_configs: &[Config],
    ) -> Result<Self> {
        let ingest = Self {
            spec: spec.clone(),
            stream: stream.clone(),
            options: options.clone(),
            gateways: spec.list_gateways().collect(),
            record: Arc::default(),
            recorder: Arc::new(UploadRecorder::create(&options.evidence_directory())?),
            runs: Mutex::default(),
            killed_pids: Mutex::default(),
            taps: CancellationToken::new().drop_guard(),
        };
        start_timeline_taps(&ingest, cluster.config())?;
        for (name, config) in ingest.gateways.iter().zip(ingest_configs) {
            cluster.set_node_config(name, &start_upload_taps(&ingest, config)?)?;
            cluster.spec_mut(name)?.log_path = options.build_log_path(name);
        }
        Ok(ingest)
    }

    /// Starts the first encoder, and the standby encoders once its stream is live.
    pub async fn start_encoders(&self, testbed: &Testbed) -> Result<()> {
        self.start_encoder(testbed, 0, false)?;
        while !self.record.lock().parts.keys().any(|key| key.msn > 0) {
            self.check_processes(testbed, 0)?;
            sleep(POLL_INTERVAL).await;
        }
        for index in 1..self.spec.encoders {
            self.start_encoder(testbed, index, false)?;
            while !self
                .record
                .lock()
                .fragments
                .values()
                .any(|fragment| fragment.encoder == index)
            {
                self.check_processes(testbed, index)?;
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns when the gateways have published what the encoders sent.
    pub async fn stop_encoders(&self, testbed: &Testbed) -> Result<()> {
        self.record.lock().end_us = get_unix_time_us();
        for index in 0..self.spec.encoders {
            self.check_processes(testbed, index)?;
            self.kill_encoder(index)?;
        }
        let mut part_count = 0;
        while std::mem::replace(&mut part_count, self.record.lock().parts.len()) != part_count {
            sleep(DRAIN_DURATION).await;
        }
        Ok(())
    }

    /// Fails the run for each difference between the encoders' media and the stream.
    pub fn audit_stream(&self, testbed: &Testbed) -> Result<()> {
        let mut faults = testbed.run.lock().faults.clone();
        faults.retain(|fault| fault.kind != FaultKind::EncoderStall);
        // A limit for p99 that allows for faults would be too wide for the undisturbed parts.
        let get_limit = |metric| testbed.run.lock().gates.get_limit(metric);
        let limits_ms = [
            get_limit(Metric::AckP99Ms),
            get_limit(Metric::AckP50Ms).map(|limit_ms| 2.0 * limit_ms),
        ];
        let ack_limit_ms = limits_ms.into_iter().flatten().reduce(f64::min);
        let audit = IngestAudit {
            record: &self.record.lock(),
            discontinuities: audit::list_discontinuities(&History::read_directory(
                &self.options.evidence_directory(),
            )?),
            cluster_faults: faults.iter().map(|fault| fault.to_interval()).collect(),
            max_publication_delay_us: ack_limit_ms
                .map_or(u64::MAX, |limit_ms| (limit_ms * 1e3) as u64),
            promises_only: self.options.promises_only,
        };
        tracing::info!("{}", audit.summarize_record());
        audit
            .list_failures()
            .into_iter()
            .for_each(|message| testbed.record_failure(message));
        Ok(())
    }

    fn start_encoder(
        &self,
        testbed: &Testbed,
        encoder: usize,
        change_resolution: bool,
    ) -> Result<()> {
        let was_resized = self
            .find_latest_run(encoder)
            .is_some_and(|(run, _)| run.is_resized);
        let run = EncoderRun {
            encoder,
            number: self.runs.lock().len(),
            is_resized: was_resized != change_resolution,
        };
        let config = testbed.cluster.config();
        let gateway_url = config
            .find_node(&self.gateways[encoder])?
            .http_url()
            .unwrap_or_default();
        let tap = FragmentTap {
            run,
            record: self.record.clone(),
            client: testbed.cluster.client().clone(),
            url: format!("{gateway_url}/v1/cmaf/{STREAM_NAME}/run={}", run.number),
            token: config.read_token(TokenScope::Ingest)?,
        };
        let address = self.start_server(tap.into_router(), None)?;
        let process = Arc::new(run.build_command(self, &address).spawn()?);
        if encoder == 0 {
            testbed.clients.lock().insert(PUBLISHER, process.clone());
        }
        self.runs.lock().push((run, process));
        Ok(())
    }

    fn kill_encoder(&self, encoder: usize) -> Result<()> {
        let run = self.find_latest_run(encoder);
        run.map_or(Ok(()), |(_, process)| {
            self.killed_pids.lock().insert(process.pid());
            process.send_signal(Signal::KILL)
        })
    }

    fn find_latest_run(&self, encoder: usize) -> Option<(EncoderRun, Arc<Process>)> {
        self.runs
            .lock()
            .iter()
            .rfind(|(run, _)| run.encoder == encoder)
            .cloned()
    }

    /// Fails if the encoder or its gateway has exited, other than by a fault.
    fn check_processes(&self, testbed: &Testbed, encoder: usize) -> Result<()> {
        let gateway = testbed.cluster.process(&self.gateways[encoder])?;
        let ffmpeg = self
            .find_latest_run(encoder)
            .map(|(_, process)| ("encoder", process));
        for (role, process) in ffmpeg.into_iter().chain([("gateway", gateway)]) {
            let path = self
                .options
                .build_log_path(&format!("{role}-{}", encoder + 1));
            let is_expected =
                process.try_wait()?.is_none() || self.killed_pids.lock().contains(&process.pid());
            ensure!(is_expected, "the {role} has exited; see {}", path.display());
        }
        Ok(())
    }

    /// Serves `router` until `self` is dropped, and returns its address.
    fn start_server(&self, router: Router, tls: Option<ServerConfig>) -> Result<String> {
        let server = HttpServer {
            listener: Listener::from(ANY_LOOPBACK_PORT).bind_socket()?,
            tls: tls.map(Arc::new),
            limits: ServerLimits::default(),
        };
        let address = server.listener.local_addr()?;
        tokio::spawn(server.serve(router, self.taps.token().clone()));
        Ok(address.to_string())
    }
}
