//! Publishes one stream on an open-loop schedule: a part is due when its media time has passed.
//!
//! History is the same schedule with a start date in the past, so it joins the live media with no
//! discontinuity.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use livetier_synthetic::{
    InitRecord, PayloadHeader, StreamRecord, TrackRecord, UploadEvent, compute_hash,
    get_unix_time_us,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio_util::task::TaskTracker;

use crate::{
    IngestClient, IngestError, PublishOptions,
    api::{ConflictReason, PartUpload, StreamDefinition, StreamStatus, TrackKind},
    options::convert_to_us,
    source::{MediaSource, PartLayout},
    uploader::{PreparedPart, Uploader, retry_while_unavailable},
};

const DEFAULT_WINDOW_S: u32 = 7200;
/// With `--duration`, the publisher fails if parts are unacknowledged this long after the end.
const DRAIN_TIMEOUT_S: f64 = 60.0;
/// Batches of history stay small, so that they do not delay the live parts of other streams.
const MAX_BATCH_PARTS: usize = 256;
const MAX_BATCH_BYTES: usize = 4 << 20;

pub(crate) struct StreamPublisher {
    pub name: String,
    /// Differs in each run, so that two runs never use each other's initialization sections.
    pub writer: String,
    /// Set once the stream's epoch is known.
    pub bound_client: OnceLock<IngestClient>,
    pub seed: u64,
    pub options: Arc<PublishOptions>,
    pub source: Arc<dyn MediaSource>,
    pub uploader: Arc<Uploader>,
    /// Repeated and conflicting uploads, which must not delay the next part.
    pub fault_tasks: TaskTracker,
}

/// The media between two discontinuities. Times are in microseconds since the Unix epoch.
#[derive(Clone, Copy)]
struct Period {
    first_msn: u64,
    date_us: u64,
    /// How far the earlier media of the stream was ahead of the clock. Stated dates include it.
    date_lead_us: u64,
    /// The date of the run's first live media. `None` while history is written.
    live_start_us: Option<u64>,
}

struct TrackCursor {
    track: usize,
    name: String,
    /// The number of parts published in the period, and in the run.
    ordinal: u64,
    index: u64,
    random: StdRng,
}

#[derive(Clone, Copy, PartialEq)]
enum UploadFault {
    Cut,
    Repeated,
    Conflicting,
}

impl StreamPublisher {
    /// Publishes until `--duration` has passed. Calls `on_live` once each track has a live part.
    pub async fn publish_stream(&self, on_live: impl FnOnce(&str)) -> Result<()> {
        let (definition, mut period) = self.open_stream().await?;
        let tracks = definition.tracks.iter().enumerate();
        let mut cursors =
            try_join_all(tracks.map(|(index, track)| self.open_track(index, &track.name))).await?;
        let date_us = period.date_us;
        let step_us = compute_history_step_us(&definition, self.options.get_size_scale(None));
        let live_start_us = self.write_history(period, &mut cursors, step_us).await?;
        period.live_start_us = Some(live_start_us);

        let end_us = self.options.duration.map_or(u64::MAX, |duration_s| {
            live_start_us + convert_to_us(duration_s)
        });
        let publish_live = async {
            let first_parts_end_us = cursors
                .iter()
                .map(|cursor| self.describe_next_part(cursor).end_us)
                .max();
            self.publish_until(
                period,
                &mut cursors,
                end_us.min(date_us + first_parts_end_us.unwrap_or(0)),
            )
            .await?;
            on_live(&self.name);
            let mut times_us: Vec<_> = self
                .options
                .discontinuity_at
                .iter()
                .map(|&at_s| live_start_us + convert_to_us(at_s))
                .collect();
            times_us.sort_unstable();
            for time_us in times_us.into_iter().filter(|&time_us| time_us < end_us) {
                self.publish_live_until(&mut period, &mut cursors, time_us)
                    .await?;
                self.begin_period(&mut period, &mut cursors, time_us)
                    .await?;
            }
            self.publish_live_until(&mut period, &mut cursors, end_us)
                .await
        };
        let stall_s: f64 = self.options.stall.iter().map(|stall| stall.value).sum();
        let timeout = self.options.duration.map_or(Duration::MAX, |duration_s| {
            Duration::from_secs_f64(duration_s + stall_s + DRAIN_TIMEOUT_S)
        });
        tokio::time::timeout(timeout, publish_live)
            .await
            .with_context(|| {
                format!("parts were still unacknowledged {DRAIN_TIMEOUT_S} s after --duration")
            })?
    }

    pub async fn end_stream(&self) -> Result<()> {
        let sent_us = get_unix_time_us();
        self.get_client().end_stream(&self.name).await?;
        self.uploader.record_event(&UploadEvent::End {
            stream: self.name.clone(),
            sent_us,
            reply_us: get_unix_time_us(),
        });
        Ok(())
    }

    fn get_client(&self) -> &IngestClient {
        self.bound_client.get().unwrap_or(&self.uploader.client)
    }

    async fn fetch_status(&self) -> Result<StreamStatus> {
        let status =
            retry_while_unavailable(&self.name, || self.get_client().get_stream(&self.name));
        status.await?.context("the stream has been deleted")
    }

    /// Creates or continues the stream. Returns its definition and the first period of this run.
    async fn open_stream(&self) -> Result<(StreamDefinition, Period)> {
        let client = &self.uploader.client;
        let status = client.get_stream(&self.name).await?;
        ensure!(
            !status.as_ref().is_some_and(|status| status.ended),
            "the stream has ended: delete it, or use another name"
        );
        let window_s = self
            .options
            .window
            .or(status.as_ref().map(|status| status.definition.window_s));
        let definition = self
            .source
            .create_definition(window_s.unwrap_or(DEFAULT_WINDOW_S));
        client.create_stream(&self.name, &definition).await?;
        let tracks = definition.tracks.iter().map(|track| TrackRecord {
            name: track.name.clone(),
            is_video: track.kind == TrackKind::Video,
            bandwidth: track.bandwidth,
        });
        self.uploader
            .record_event(&UploadEvent::Stream(StreamRecord {
                stream: self.name.clone(),
                seed: definition
                    .segment_duration_us
                    .is_none()
                    .then_some(self.seed),
                target_duration_s: definition.target_duration_s,
                part_target_s: definition.part_target_s,
                window_s: definition.window_s,
                tracks: tracks.collect(),
            }));
        let mut status = self.fetch_status().await?;
        self.bound_client
            .get_or_init(|| client.bind_epoch(&status.original_epoch));
        let mut first_msn = self.options.first_msn;
        if status.started || status.writer.is_some() {
            let next_msn = self.insert_discontinuity().await?;
            status = self.fetch_status().await?;
            if status.started {
                first_msn = next_msn;
            }
        }
        let now_us = get_unix_time_us();
        let history_start_us = now_us.saturating_sub(convert_to_us(self.options.prefill));
        let end_date_us = u64::try_from(status.end_date_us.unwrap_or(0))?;
        let date_us = end_date_us.clamp(history_start_us, now_us);
        if date_us > history_start_us {
            let prefill_s = (now_us - date_us) as f64 / 1e6;
            tracing::info!(
                stream = self.name,
                prefill_s,
                "--prefill is limited to the time since the stream's last media"
            );
        }
        let period = Period {
            first_msn,
            date_us,
            date_lead_us: end_date_us.saturating_sub(now_us),
            live_start_us: None,
        };
        Ok((definition, period))
    }

    async fn open_track(&self, track: usize, name: &str) -> Result<TrackCursor> {
        let header = PayloadHeader {
            seed: self.seed,
            track: track as u8,
            init: true,
            ..PayloadHeader::default()
        };
        let bytes = self
            .source
            .create_bytes(header, 0, self.options.size_scale)?;
        self.uploader.record_event(&UploadEvent::Init(InitRecord {
            stream: self.name.clone(),
            track: name.into(),
            length: bytes.len() as u32,
            hash: compute_hash(&bytes),
            sent_us: get_unix_time_us(),
        }));
        self.get_client()
            .put_init(&self.name, name, Some(&self.writer), bytes)
            .await?;
        let random = StdRng::seed_from_u64(self.seed.rotate_left(8) ^ track as u64);
        Ok(TrackCursor {
            track,
            name: name.into(),
            ordinal: 0,
            index: 0,
            random,
        })
    }

    async fn insert_discontinuity(&self) -> Result<u64> {
        let (stream, request_id) = (&self.name, rand::random());
        let next_msn = retry_while_unavailable(stream, || {
            self.get_client()
                .insert_discontinuity(stream, request_id, Some(&self.writer))
        })
        .await?;
        self.uploader.record_event(&UploadEvent::Discontinuity {
            stream: stream.clone(),
            next_msn,
            reply_us: get_unix_time_us(),
        });
        Ok(next_msn)
    }

    /// Inserts a discontinuity, after which the media starts at `date_us`.
    async fn begin_period(
        &self,
        period: &mut Period,
        cursors: &mut [TrackCursor],
        date_us: u64,
    ) -> Result<()> {
        (period.first_msn, period.date_us) = (self.insert_discontinuity().await?, date_us);
        cursors.iter_mut().for_each(|cursor| cursor.ordinal = 0);
        Ok(())
    }

    /// Like [`Self::publish_until`], but begins a period if a forced recovery has lost parts.
    async fn publish_live_until(
        &self,
        period: &mut Period,
        cursors: &mut [TrackCursor],
        end_us: u64,
    ) -> Result<()> {
        while let Err(error) = self.publish_until(*period, cursors, end_us).await {
            if !is_conflict(&error, ConflictReason::PositionAhead) {
                return Err(error);
            }
            tracing::warn!(
                stream = self.name,
                "a forced recovery has lost parts, so the stream continues after a discontinuity"
            );
            self.begin_period(period, cursors, get_unix_time_us().min(end_us))
                .await?;
        }
        Ok(())
    }

    /// Publishes parts until none is overdue, and returns the date from which the media is live.
    async fn write_history(
        &self,
        period: Period,
        cursors: &mut [TrackCursor],
        step_us: u64,
    ) -> Result<u64> {
        let (start_time, mut written_until_us) = (Instant::now(), period.date_us);
        // If a commit takes longer than a part lasts, some part is always overdue.
        let mut remaining_catch_up_steps = 4;
        loop {
            let next = cursors
                .iter()
                .map(|cursor| self.describe_next_part(cursor))
                .min_by_key(|layout| layout.end_us);
            let (next, now_us) = (next.unwrap_or_default(), get_unix_time_us());
            if self.options.prefill == 0.0
                || remaining_catch_up_steps == 0
                || period.date_us + next.end_us > now_us
            {
                return Ok(period.date_us + next.start_us);
            }
            written_until_us = now_us.min(written_until_us + step_us);
            remaining_catch_up_steps -= u32::from(written_until_us == now_us);
            self.publish_until(period, cursors, written_until_us)
                .await?;
            self.uploader.record_prefill_duration(start_time.elapsed());
        }
    }

    /// Publishes the parts that are due by `end_us`.
    async fn publish_until(
        &self,
        period: Period,
        cursors: &mut [TrackCursor],
        end_us: u64,
    ) -> Result<()> {
        let tracks = cursors
            .iter_mut()
            .map(|cursor| self.publish_track(period, cursor, end_us));
        try_join_all(tracks).await.map(drop)
    }

    async fn publish_track(
        &self,
        period: Period,
        cursor: &mut TrackCursor,
        end_us: u64,
    ) -> Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while period.date_us + self.describe_next_part(cursor).end_us <= end_us {
            let part = self.prepare_part(period, cursor)?;
            cursor.ordinal += 1;
            cursor.index += 1;
            if !part.header.prefill {
                let parts = self.add_overdue_parts(part, period, cursor, end_us)?;
                let (first_index, first_ordinal) =
                    (parts[0].header.index, cursor.ordinal - parts.len() as u64);
                if let Err(error) = self.publish_live_parts(parts, &mut cursor.random).await {
                    (cursor.index, cursor.ordinal) = (first_index, first_ordinal);
                    self.skip_gaps(period, cursor, error).await?;
                }
                continue;
            }
            batch_bytes += part.upload.bytes.len();
            if !batch.is_empty()
                && (batch_bytes > MAX_BATCH_BYTES || batch.len() == MAX_BATCH_PARTS)
            {
                self.uploader
                    .upload_parts(&std::mem::take(&mut batch))
                    .await?;
                batch_bytes = part.upload.bytes.len();
            }
            batch.push(part);
        }
        if !batch.is_empty() {
            self.uploader.upload_parts(&batch).await?;
        }
        Ok(())
    }

    /// Returns `first` and the following parts of its segment that are due already. They share one
    /// commit, so a track keeps real time even if a commit takes longer than a part lasts.
    fn add_overdue_parts(
        &self,
        first: PreparedPart,
        period: Period,
        cursor: &mut TrackCursor,
        end_us: u64,
    ) -> Result<Vec<PreparedPart>> {
        let (now_us, mut total_bytes) = (get_unix_time_us(), first.upload.bytes.len());
        let mut parts = vec![first];
        while parts.len() < MAX_BATCH_PARTS
            && let next = self.describe_next_part(cursor)
            && next.part > 0
            && period.date_us + next.end_us <= end_us.min(now_us)
        {
            let part = self.prepare_part(period, cursor)?;
            total_bytes += part.upload.bytes.len();
            if part.header.scheduled_us > now_us || total_bytes > MAX_BATCH_BYTES {
                break;
            }
            cursor.ordinal += 1;
            cursor.index += 1;
            parts.push(part);
        }
        Ok(parts)
    }

    /// Moves `cursor` past the gaps with which the origins have padded its trailing track. Returns
    /// `error` if the latest upload has failed for another reason.
    async fn skip_gaps(
        &self,
        period: Period,
        cursor: &mut TrackCursor,
        error: anyhow::Error,
    ) -> Result<()> {
        if !is_conflict(&error, ConflictReason::PositionPassed) {
            return Err(error);
        }
        let status = self.fetch_status().await?;
        if status.writer_first_msn > Some(period.first_msn) {
            return Err(error.context("another encoder has inserted a discontinuity"));
        }
        let next_msn = status.definition.tracks[cursor.track].next_msn;
        tracing::warn!(
            stream = self.name,
            track = cursor.name,
            next_msn,
            "the track trails the others, and continues after a gap"
        );
        cursor.ordinal += 1;
        while self.describe_next_part(cursor).segment < next_msn.saturating_sub(period.first_msn) {
            cursor.ordinal += 1;
        }
        Ok(())
    }

    /// Only the first of `parts` can get an injected fault.
    async fn publish_live_parts(
        &self,
        mut parts: Vec<PreparedPart>,
        random: &mut StdRng,
    ) -> Result<()> {
        let part = &parts[0];
        if let Some(delay_us) = part.header.scheduled_us.checked_sub(get_unix_time_us()) {
            tokio::time::sleep(Duration::from_micros(delay_us)).await;
        }
        let has_fault = random.random_bool(self.options.upload_fault_fraction);
        let faults = [
            UploadFault::Cut,
            UploadFault::Repeated,
            UploadFault::Conflicting,
        ];
        let fault = has_fault.then(|| faults[random.random_range(0..faults.len())]);
        if fault == Some(UploadFault::Cut) {
            self.uploader.send_cut_upload(part).await;
        }
        self.uploader.upload_parts(&parts).await?;
        let mut part = parts.swap_remove(0);
        match fault {
            Some(UploadFault::Repeated) => {}
            Some(UploadFault::Conflicting) => {
                part.header.seed = !part.header.seed;
                part.header.length = part.upload.bytes.len() as u32;
                part.upload.bytes = part.header.generate_payload().into();
            }
            _ => return Ok(()),
        }
        let expects_success = fault == Some(UploadFault::Repeated);
        self.fault_tasks.spawn(
            self.uploader
                .clone()
                .send_second_upload(part, expects_success),
        );
        Ok(())
    }

    fn prepare_part(&self, period: Period, cursor: &TrackCursor) -> Result<PreparedPart> {
        let layout = self.describe_next_part(cursor);
        let due_us = period.date_us + layout.end_us;
        let live_time_s = period
            .live_start_us
            .map(|start_us| due_us.saturating_sub(start_us) as f64 / 1e6);
        let stall_s = live_time_s.map_or(0.0, |time_s| self.options.get_stall_delay_s(time_s));
        let header = PayloadHeader {
            seed: self.seed,
            track: cursor.track as u8,
            msn: period
                .first_msn
                .checked_add(layout.segment)
                .context("the media sequence number exceeds 64 bits")?,
            part: layout.part,
            index: cursor.index,
            duration_us: (layout.end_us - layout.start_us) as u32,
            scheduled_us: due_us + convert_to_us(stall_s),
            independent: layout.independent,
            last: layout.last,
            prefill: live_time_s.is_none(),
            ..PayloadHeader::default()
        };
        let upload = PartUpload {
            stream: self.name.clone(),
            track: cursor.name.clone(),
            msn: header.msn,
            part: header.part.into(),
            duration_us: header.duration_us,
            independent: header.independent,
            last: header.last,
            writer: Some(self.writer.clone()),
            date_us: (cursor.ordinal == 0).then_some((period.date_us + period.date_lead_us) as i64),
            decode_time_us: layout.decode_time_us,
            bytes: self.source.create_bytes(
                header,
                cursor.ordinal,
                self.options.get_size_scale(live_time_s),
            )?,
        };
        Ok(PreparedPart {
            client: self.get_client().clone(),
            header,
            upload,
        })
    }

    fn describe_next_part(&self, cursor: &TrackCursor) -> PartLayout {
        self.source.describe_part(cursor.track, cursor.ordinal)
    }
}

fn is_conflict(error: &anyhow::Error, expected: ConflictReason) -> bool {
    matches!(error.downcast_ref(), Some(IngestError::Conflict { reason, .. }) if *reason == expected)
}

/// Returns the media time that fits into one batch of every track. Tracks advance together in such
/// steps, because the origin pads a track that is silent while the others advance.
fn compute_history_step_us(definition: &StreamDefinition, size_scale: f64) -> u64 {
    let bandwidth = definition
        .tracks
        .iter()
        .map(|track| track.bandwidth)
        .max()
        .unwrap_or(0);
    let bytes_per_us = bandwidth as f64 * size_scale / 8e6;
    let part_target_us = definition.part_target_us() as u64;
    let step_us = (MAX_BATCH_BYTES as f64 / 2.0 / bytes_per_us) as u64;
    step_us.clamp(
        part_target_us,
        part_target_us * MAX_BATCH_PARTS as u64 * 9 / 10,
    )
}
