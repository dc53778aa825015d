//! Injects the faults of encoders and gateways.

use anyhow::{Result, ensure};
use futures::future::join_all;
use livetier_checker::{
    run::{Fault, FaultKind},
    selector::Selector,
    time::Interval,
};
use livetier_cluster::Signal;
use livetier_control::ControlClient;
use livetier_node::TokenScope;
use livetier_synthetic::{UploadEvent, get_unix_time_us};
use tokio_util::sync::CancellationToken;

use super::Ingest;
use crate::{
    faults::{NOT_INJECTED_MESSAGE, sleep_unless_finished},
    scenario::{IngestFault, IngestFaultKind},
    testbed::{Testbed, get_unix_time_s},
    workload::STREAM_NAME,
};

impl Ingest {
    /// Runs the faults from `start` (Unix seconds). When it returns, each has been undone.
    pub async fn run_faults(&self, testbed: &Testbed, start: f64, finished: &CancellationToken) {
        let run_fault = async |fault: &IngestFault| {
            sleep_unless_finished(Some(start + fault.at_s - get_unix_time_s()), finished).await;
            if let Err(error) = self.record_and_inject(testbed, fault, finished).await {
                let IngestFault { kind, at_s, .. } = fault;
                testbed.record_failure(format!("The {kind} fault at {at_s:.1} s: {error:#}"));
            }
        };
        join_all(self.spec.faults.iter().map(run_fault)).await;
    }

    async fn record_and_inject(
        &self,
        testbed: &Testbed,
        fault: &IngestFault,
        finished: &CancellationToken,
    ) -> Result<()> {
        ensure!(!finished.is_cancelled(), NOT_INJECTED_MESSAGE);
        let track = fault
            .track
            .map(|track| format!(", track {track}"))
            .unwrap_or_default();
        let fault_id = testbed.record_fault(Fault {
            detail: format!(
                "{} (encoder {}{track})",
                fault.kind,
                fault.get_encoder_index() + 1
            ),
            ..Fault::new(
                FaultKind::EncoderStall,
                Selector::default(),
                get_unix_time_s(),
            )
        });
        let index = {
            let faults = &mut self.record.lock().faults;
            faults.push((fault.clone(), Interval::new(get_unix_time_us(), u64::MAX)));
            faults.len() - 1
        };
        let result = self.inject_fault(testbed, fault, finished).await;
        self.record.lock().faults[index].1.end_us = get_unix_time_us();
        testbed.update_fault(fault_id, |fault| fault.end = Some(get_unix_time_s()));
        result
    }

    async fn inject_fault(
        &self,
        testbed: &Testbed,
        fault: &IngestFault,
        finished: &CancellationToken,
    ) -> Result<()> {
        let (cluster, encoder) = (&testbed.cluster, fault.get_encoder_index());
        let (gateway, end) = (
            &self.gateways[encoder],
            sleep_unless_finished(fault.duration_s, finished),
        );
        self.check_processes(testbed, encoder)?;
        match fault.kind {
            IngestFaultKind::KillEncoder => {
                self.kill_encoder(encoder)?;
                end.await;
                self.start_encoder(testbed, encoder, fault.change_resolution)
            }
            IngestFaultKind::KillGateway => {
                self.killed_pids
                    .lock()
                    .insert(cluster.process(gateway)?.pid());
                cluster.kill_node(gateway).await?;
                end.await;
                cluster.start_node(gateway)
            }
            IngestFaultKind::PauseGateway => {
                cluster.signal_node(gateway, Signal::STOP)?;
                end.await;
                cluster.signal_node(gateway, Signal::CONT)
            }
            // The fragment tap applies these.
            IngestFaultKind::Discard | IngestFaultKind::Delay => {
                end.await;
                Ok(())
            }
            IngestFaultKind::EndStream => self.end_stream(testbed).await,
        }
    }

    async fn end_stream(&self, testbed: &Testbed) -> Result<()> {
        let (config, sent_us) = (testbed.cluster.config(), get_unix_time_us());
        let token = config.read_token(TokenScope::Ingest)?;
        (ControlClient::new(config.clone().into())?.end_stream(STREAM_NAME, false, &token)).await?;
        Ok(self.recorder.append_event(&UploadEvent::End {
            stream: STREAM_NAME.into(),
            sent_us,
            reply_us: get_unix_time_us(),
        })?)
    }
}
