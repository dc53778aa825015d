//! Uploads parts until they are acknowledged, and records and measures every attempt.

use std::{
    io,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use hdrhistogram::Histogram;
use livetier_ingest_client::exchange::{Attempt, Request};
use livetier_synthetic::{
    PayloadHeader, Upload, UploadEvent, UploadRecorder, compute_hash, get_unix_time_us,
};
use parking_lot::Mutex;

use crate::{IngestClient, IngestError, Percentiles, PublishReport, api::PartUpload};

const MAX_LATENCY_US: u64 = 86_400_000_000;

/// Shared by all streams of one run.
pub(crate) struct Uploader {
    pub client: IngestClient,
    recorder: Option<UploadRecorder>,
    record_error: OnceLock<io::Error>,
    statistics: Mutex<Statistics>,
}

/// An upload and its schedule. For CMAF, `header` is not in the bytes.
pub(crate) struct PreparedPart {
    /// Bound to the epoch of the stream.
    pub client: IngestClient,
    pub header: PayloadHeader,
    pub upload: PartUpload,
}

struct Statistics {
    report: PublishReport,
    acknowledgement_us: Histogram<u64>,
    scheduled_to_acknowledged_us: Histogram<u64>,
}

/// Repeats `send` for as long as the origins are unavailable.
pub(crate) async fn retry_while_unavailable<T, F>(
    stream: &str,
    send: impl Fn() -> F,
) -> Result<T, IngestError>
where
    F: Future<Output = Result<T, IngestError>>,
{
    loop {
        match send().await {
            Err(error @ IngestError::Unavailable(_)) => tracing::warn!(stream, %error, "retrying"),
            result => return result,
        }
    }
}

impl Uploader {
    pub fn new(client: IngestClient, output_directory: Option<&Path>) -> Result<Self> {
        let recorder = output_directory.map(|directory| {
            UploadRecorder::create(directory).with_context(|| {
                format!("cannot create the upload record in {}", directory.display())
            })
        });
        let histogram = Histogram::new_with_max(MAX_LATENCY_US, 3)?;
        Ok(Self {
            client,
            recorder: recorder.transpose()?,
            record_error: OnceLock::new(),
            statistics: Mutex::new(Statistics {
                report: PublishReport::default(),
                acknowledgement_us: histogram.clone(),
                scheduled_to_acknowledged_us: histogram,
            }),
        })
    }

    /// A write error fails the next upload.
    pub fn record_event(&self, event: &UploadEvent) {
        if let Some(Err(error)) = self
            .recorder
            .as_ref()
            .map(|recorder| recorder.append_event(event))
        {
            self.record_error.get_or_init(|| error);
        }
    }

    pub fn record_prefill_duration(&self, duration: Duration) {
        let report = &mut self.statistics.lock().report;
        report.prefill_duration_s = report.prefill_duration_s.max(duration.as_secs_f64());
    }

    /// Uploads one or more consecutive parts of one track.
    pub async fn upload_parts(self: &Arc<Self>, parts: &[PreparedPart]) -> Result<()> {
        let (request, start_us) = (self.create_request(parts, true), get_unix_time_us());
        let PartUpload {
            stream,
            track,
            msn,
            part,
            ..
        } = &parts[0].upload;
        retry_while_unavailable(stream, || parts[0].client.send_request(request.clone()))
            .await
            .with_context(|| format!("part {msn}.{part} of track {track}"))?;
        let (end_us, mut statistics) = (get_unix_time_us(), self.statistics.lock());
        for PreparedPart { header, upload, .. } in parts {
            statistics.report.part_count += 1;
            statistics.report.byte_count += upload.bytes.len() as u64;
            if header.prefill {
                statistics.report.prefill_part_count += 1;
            } else {
                statistics
                    .acknowledgement_us
                    .saturating_record(end_us.saturating_sub(start_us));
                statistics
                    .scheduled_to_acknowledged_us
                    .saturating_record(end_us.saturating_sub(header.scheduled_us));
            }
        }
        self.check_record()
    }

    /// Sends the first half of the body, then aborts the request.
    pub async fn send_cut_upload(self: &Arc<Self>, part: &PreparedPart) {
        let mut request = self.create_request(std::slice::from_ref(part), false);
        request.cut_offset = Some(part.upload.bytes.len() / 2);
        part.client.send_once(request).await;
    }

    /// Uploads to a committed position, and counts the reply if it is not the expected one.
    pub async fn send_second_upload(self: Arc<Self>, part: PreparedPart, expects_success: bool) {
        let is_wrong = match part
            .client
            .clone()
            .send_request(self.create_request(&[part], false))
            .await
        {
            Err(IngestError::Unavailable(_)) => false,
            result => result.is_ok() != expects_success,
        };
        self.statistics.lock().report.wrong_reply_count += u64::from(is_wrong);
    }

    pub fn create_report(&self, seed: u64) -> Result<PublishReport> {
        self.check_record()?;
        let statistics = self.statistics.lock();
        Ok(PublishReport {
            seed,
            acknowledgement_ms: Percentiles::from_histogram(&statistics.acknowledgement_us),
            scheduled_to_acknowledged_ms: Percentiles::from_histogram(
                &statistics.scheduled_to_acknowledged_us,
            ),
            ..statistics.report
        })
    }

    fn check_record(&self) -> Result<()> {
        match self.record_error.get() {
            Some(error) => bail!("cannot write the upload record: {error}"),
            None => Ok(()),
        }
    }

    /// `may_commit` is false for injected faults, which are not recorded as pending.
    fn create_request(self: &Arc<Self>, parts: &[PreparedPart], may_commit: bool) -> Request {
        let templates: Vec<_> = parts
            .iter()
            .filter(|_| self.recorder.is_some())
            .map(describe_upload)
            .collect();
        for template in templates.iter().filter(|_| may_commit) {
            self.record_event(&UploadEvent::Pending(Upload {
                first_byte_us: get_unix_time_us(),
                ..template.clone()
            }));
        }
        let uploads: Vec<_> = parts.iter().map(|part| &part.upload).collect();
        let (uploader, mut request) = (self.clone(), Request::from_uploads(&uploads));
        request.is_history &= parts[0].header.prefill;
        request.observer = Some(Arc::new(move |attempt: &Attempt| {
            uploader.statistics.lock().report.attempt_count += 1;
            for (index, template) in templates.iter().enumerate() {
                uploader.record_event(&UploadEvent::Upload(Upload {
                    origin: attempt.origin.clone(),
                    first_byte_us: attempt.first_byte_us,
                    last_byte_us: attempt.last_byte_us.get().copied(),
                    status: attempt.status,
                    reply_us: attempt.reply_us,
                    location: attempt.locations.get(index).cloned(),
                    ..template.clone()
                }));
            }
        }));
        request
    }
}

fn describe_upload(PreparedPart { header, upload, .. }: &PreparedPart) -> Upload {
    Upload {
        stream: upload.stream.clone(),
        track: upload.track.clone(),
        msn: upload.msn,
        part: upload.part,
        index: header.index,
        duration_us: upload.duration_us,
        independent: upload.independent,
        last: upload.last,
        prefill: header.prefill,
        length: upload.bytes.len() as u32,
        hash: compute_hash(&upload.bytes),
        seed: PayloadHeader::parse(&upload.bytes)
            .ok()
            .map(|header| header.seed),
        scheduled_us: header.scheduled_us,
        ..Upload::default()
    }
}
