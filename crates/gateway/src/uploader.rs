//! The task that sends a stream's [`Forwarder`] requests to the origins.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use livetier_publisher::{IngestError, api::PartUpload};
use tokio::sync::watch;

use crate::{
    batch::Batch,
    clock::{convert_to_date_us, get_time_us},
    definition, files,
    forwarder::{Forwarder, ForwarderContext, POLL_INTERVAL_US, Request, RequestError},
    health::FailureReason,
    monitor::Monitor,
    period::get_silence_limit_us,
    spool::Spool,
    stream::Stream,
};

const POLL_INTERVAL: Duration = Duration::from_micros(POLL_INTERVAL_US as u64);
const METADATA_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A stream with an empty spool is not polled after this long without input.
const ACTIVE_US: i64 = 30_000_000;

/// The number of changes to the spool's metadata, and how many of them a write has been tried for.
#[derive(Clone, Copy, Default)]
struct MetadataVersions {
    current: u64,
    stored: u64,
}

pub(crate) async fn forward_stream(stream: Arc<Stream>) {
    let versions = watch::Sender::default();
    tokio::join!(
        send_requests(&stream, &versions),
        store_metadata(&stream, &versions)
    );
}

async fn send_requests(stream: &Stream, versions: &watch::Sender<MetadataVersions>) {
    let health = &stream.services.health;
    let mut forwarder = Forwarder::new(&stream.services.context.node().name);
    let (mut monitor, mut replies, mut reply) = (Monitor::default(), FuturesUnordered::new(), None);
    let mut was_active = false;
    loop {
        let changed = stream.changed.notified();
        let (was_standby, period_count) = (forwarder.is_standby(), forwarder.period_count);
        let (report, is_active) = {
            let state = &mut *stream.state.lock();
            let context = read_context(stream, &state.spool);
            let has_input = state
                .get_idle_us()
                .is_some_and(|idle_us| idle_us < ACTIVE_US);
            let spool = &mut state.spool;
            let is_active = has_input || spool.count_parts() > 0;
            if let Some((request, result)) = reply.take() {
                forwarder.handle_reply(spool, &request, result, context);
            }
            if is_active {
                let requests = forwarder.poll_requests(spool, context).into_iter();
                replies.extend(requests.map(|request| complete_request(stream, request, versions)));
            } else {
                forwarder.require_status();
                spool.retained.clear_parts();
            }
            if spool.take_metadata_change() {
                versions.send_modify(|versions| versions.current += 1);
            }
            let mut report = spool.take_report();
            if report.has_progress {
                monitor.record_progress();
            }
            report
                .failures
                .extend(monitor.check_spool(spool, context.now_us));
            state.is_degraded = is_active && monitor.is_degraded;
            state.publish_delay_us = forwarder.get_publish_delay_us().filter(|_| is_active);
            (report, is_active)
        };
        match (std::mem::replace(&mut was_active, is_active), is_active) {
            (false, true) => _ = stream.services.stream_count.fetch_add(1, Ordering::Relaxed),
            (true, false) => _ = stream.services.stream_count.fetch_sub(1, Ordering::Relaxed),
            _ => {}
        }
        if report.has_progress {
            health.report_progress(&stream.name);
        }
        for failure in &report.failures {
            health.report_failure(&stream.name, failure);
        }
        health
            .standby_streams
            .inc_by(i64::from(forwarder.is_standby()) - i64::from(was_standby));
        if forwarder.is_standby() && !was_standby {
            tracing::info!(
                stream = stream.name,
                "another writer is active: this gateway is the standby"
            );
        }
        if forwarder.period_count > period_count {
            health.periods.inc();
            tracing::info!(stream = stream.name, "publishing a new period");
        }
        tokio::select! {
            Some(next) = replies.next() => reply = Some(next),
            () = changed => {}
            () = tokio::time::sleep(POLL_INTERVAL), if is_active => {}
        }
    }
}

/// Writes the spool's metadata after each change, and again after a failed write.
async fn store_metadata(stream: &Stream, versions: &watch::Sender<MetadataVersions>) {
    let mut receiver = versions.subscribe();
    let mut has_failed = false;
    loop {
        if has_failed {
            tokio::time::sleep(METADATA_RETRY_INTERVAL).await;
        } else {
            receiver
                .wait_for(|versions| versions.stored < versions.current)
                .await
                .ok();
        }
        let version = versions.borrow().current;
        let (metadata, directory) = (
            stream.state.lock().spool.get_metadata().clone(),
            stream.directory.clone(),
        );
        let write = stream
            .services
            .writes
            .track_future(files::run_blocking(move || metadata.store(&directory)));
        let result = write.await;
        if let Err(error) = &result
            && !has_failed
        {
            stream.report_failure(
                FailureReason::Storage,
                format!("cannot write to the spool: {error}"),
            );
        }
        has_failed = result.is_err();
        versions.send_modify(|versions| versions.stored = version);
    }
}

fn read_context(stream: &Stream, spool: &Spool) -> ForwarderContext {
    let max_idle_us = spool.get_status().map_or(ACTIVE_US, get_silence_limit_us);
    let config = stream.services.context.config();
    ForwarderContext {
        now_us: get_time_us(),
        may_have_standby: stream
            .services
            .peers
            .may_have_standby(&stream.name, max_idle_us),
        writer_delay_us: stream.services.peers.get_writer_delay_us(&stream.name),
        date_offset_us: convert_to_date_us(0),
        takeover_delay_us: i64::from(config.gateway.takeover_delay_ms) * 1000,
    }
}

async fn complete_request(
    stream: &Stream,
    request: Request,
    versions: &watch::Sender<MetadataVersions>,
) -> (Request, Result<(), RequestError>) {
    if matches!(
        request,
        Request::BeginPeriod { .. } | Request::InsertGaps { .. }
    ) {
        // The positions that the request closes stay closed after a restart. A slow or failed disk
        // must not stop the stream, so the wait is short.
        let (version, mut receiver) = (versions.borrow().current, versions.subscribe());
        let write = receiver.wait_for(|versions| versions.stored >= version);
        tokio::time::timeout(POLL_INTERVAL, write).await.ok();
    }
    let result = send_request(stream, &request).await;
    // The forwarder resolves a conflict or a deletion with the next status.
    if let Err(RequestError::Origin(error)) = &result
        && !matches!(
            error,
            IngestError::Conflict { .. } | IngestError::Rejected { status: 404, .. }
        )
    {
        stream.services.report_origin_error(&stream.name, error);
    }
    (request, result)
}

async fn send_request(stream: &Stream, request: &Request) -> Result<(), RequestError> {
    let client = &stream.services.client;
    let result = match request {
        Request::FetchStatus => stream.refresh_status_with_spooled_tracks().await,
        Request::CreateStream => return create_stream(stream).await,
        Request::BeginPeriod {
            epoch,
            request_id,
            writer,
            end_date_us,
        } => client
            .bind_epoch(epoch)
            .insert_discontinuity(&stream.name, *request_id, Some(writer), true, *end_date_us)
            .await
            .map(drop),
        Request::InsertGaps {
            epoch,
            writer,
            track,
            next_msn,
        } => {
            client
                .bind_epoch(epoch)
                .insert_gaps(&stream.name, track, *next_msn, Some(writer))
                .await
        }
        Request::UploadParts(batch) => {
            let uploads = read_batch(stream, batch).await?;
            stream
                .update_description(batch)
                .await
                .map_err(RequestError::Origin)?;
            upload_batch(stream, batch, &uploads).await
        }
        Request::CompleteSegment(batch) => {
            upload_batch(stream, batch, &read_batch(stream, batch).await?).await
        }
    };
    result.map_err(RequestError::Origin)
}

async fn create_stream(stream: &Stream) -> Result<(), RequestError> {
    let window_s = stream.services.context.config().gateway.window_s;
    let derived = {
        let state = &mut *stream.state.lock();
        definition::derive_from_spool(state, window_s).inspect(|derived| {
            state
                .segmenter
                .assume_durations(definition::get_defined_durations(derived))
        })
    };
    let Some(definition) = derived else {
        return Err(RequestError::NoDefinition);
    };
    stream
        .services
        .client
        .create_stream(&stream.name, &definition)
        .await
        .map_err(RequestError::Origin)?;
    tracing::info!(
        stream = stream.name,
        track_count = definition.tracks.len(),
        definition.part_target_s,
        "created the stream"
    );
    Ok(())
}

async fn read_batch(stream: &Stream, batch: &Batch) -> Result<Vec<PartUpload>, RequestError> {
    let uploads = if batch
        .parts
        .iter()
        .all(|(part, _)| part.get_buffered_bytes().is_some())
    {
        batch.read_uploads(&stream.name)
    } else {
        let (batch, name) = (batch.clone(), stream.name.clone());
        files::run_blocking(move || batch.read_uploads(&name)).await
    };
    uploads.map_err(RequestError::Spool)
}

async fn upload_batch(
    stream: &Stream,
    batch: &Batch,
    uploads: &[PartUpload],
) -> Result<(), IngestError> {
    let client = stream
        .services
        .client
        .bind_epoch(&batch.epoch)
        .bind_status(batch.status_revision);
    if let Some(init) = batch.init.clone() {
        let request = client.put_init(
            &stream.name,
            &uploads[0].track,
            uploads[0].writer.as_deref(),
            init,
        );
        request.await?;
    }
    client.put_parts(uploads).await
}
