//! Copies a stream from the origins to a directory or to S3, as static HLS and DASH.
//!
//! Media files are written first. A checkpoint then writes the timeline of those files, from which
//! a later process resumes, and the manifests, which are rendered from it.

mod checkpoint;
mod manifests;
mod media;
mod origins;
mod output;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use livetier_timeline::{Epoch, Excerpt, Track, TrackId};
use serde::Serialize;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    checkpoint::{Checkpoint, CheckpointStore},
    media::{LostSegments, MediaCopier},
    origins::OriginClient,
    output::Output,
};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// The time after which the copying of an excerpt stops, so that a checkpoint can follow.
const COPY_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What is archived, and how.
#[derive(Clone, Debug)]
pub struct ArchiveOptions {
    pub stream: String,
    /// A path, or an `s3://` URL.
    pub output: String,
    /// Whether to continue until the stream ends, or to stop at its newest complete segment.
    pub follows_stream: bool,
    pub max_bytes_per_s: u64,
}

/// The state of an archive at a checkpoint.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Progress {
    /// The number of segments of each track.
    pub segment_count: u64,
    pub duration_s: f64,
    /// The size of the audio and video.
    pub bytes: u64,
    /// The segments of all tracks that are gaps, because no origin had their bytes.
    pub lost_segment_count: u64,
    /// Whether the stream has ended, and the archive reaches its last segment.
    pub is_complete: bool,
    /// Whether a signal has stopped the command.
    #[serde(skip)]
    pub is_interrupted: bool,
}

struct Archiver<'a> {
    origins: &'a OriginClient,
    output: &'a Output,
    checkpoints: CheckpointStore<'a>,
    /// The segments whose files are written. `None` before the first.
    archived: Option<Excerpt>,
    lost_segments: &'a LostSegments,
    /// The epoch of the latest excerpt. A recovery can give the same media another one.
    continued_epoch: Option<Epoch>,
    /// The time of the latest checkpoint, and the end of its segments.
    checkpoint: Option<(Instant, u64)>,
}

/// Creates or continues an archive, and passes each checkpoint to `report_progress`. What was copied
/// before an error or `stop` is a playable archive too.
pub async fn archive_stream(
    config_path: &Path,
    options: &ArchiveOptions,
    stop: CancellationToken,
    report_progress: impl Fn(Progress),
) -> Result<Progress> {
    livetier_timeline::validate_name("the stream name", &options.stream)?;
    let origins = OriginClient::load(config_path, &options.stream)?;
    let describe_output = || format!("cannot use --output {}", options.output);
    let output = Output::open(&options.output).with_context(describe_output)?;
    let (checkpoints, stored) = CheckpointStore::open(&output, &options.stream)
        .await
        .with_context(describe_output)?;
    let lost_segments = stored.as_ref().map(|stored| stored.lost_segments.clone());
    let lost_segments = LostSegments::new(lost_segments.unwrap_or_default());
    let mut archiver = Archiver {
        origins: &origins,
        output: &output,
        checkpoints,
        archived: stored.map(|stored| stored.archived),
        lost_segments: &lost_segments,
        continued_epoch: None,
        checkpoint: None,
    };
    let result = stop
        .run_until_cancelled(archiver.copy_stream(options, &report_progress))
        .await;
    output.disable_retries();
    let progress = archiver.write_checkpoint().await;
    let is_interrupted = result.transpose()?.is_none();
    let progress = progress?.with_context(|| match is_interrupted {
        true => "a signal has stopped the command before its first segment".into(),
        false => format!("stream {:?} has no complete segment", options.stream),
    })?;
    Ok(Progress {
        is_interrupted,
        ..progress
    })
}

impl Archiver<'_> {
    async fn copy_stream(
        &mut self,
        options: &ArchiveOptions,
        report_progress: impl Fn(Progress),
    ) -> Result<()> {
        let mut copier = MediaCopier::new(
            self.origins,
            self.output,
            self.lost_segments,
            options.max_bytes_per_s,
        );
        let Some(archived) =
            (self.archived.clone()).filter(|_| !self.lost_segments.lock().is_empty())
        else {
            return (self.copy_new_segments(&mut copier, options, report_progress)).await;
        };
        // Each lost segment can take a timeout, which must not delay the new ones.
        let repairer = copier.clone();
        let copy_new_segments = async {
            (self.copy_new_segments(&mut copier, options, report_progress)).await?;
            self.write_checkpoint().await
        };
        tokio::try_join!(
            copy_new_segments,
            repairer.copy_lost_segments(&archived.stream)
        )
        .map(drop)
    }

    async fn copy_new_segments(
        &mut self,
        copier: &mut MediaCopier<'_>,
        options: &ArchiveOptions,
        report_progress: impl Fn(Progress),
    ) -> Result<()> {
        // A complete archive is compared too, because the name may have a new stream.
        loop {
            let new_count = self.copy_excerpt(copier).await?;
            let is_due =
                (self.checkpoint).is_none_or(|(time, _)| time.elapsed() >= CHECKPOINT_INTERVAL);
            let end_msn = self.archived.as_ref().map(|archived| archived.msns.end);
            if is_due
                && end_msn != self.checkpoint.map(|(_, msn)| msn)
                && let Some(progress) = self.write_checkpoint().await?
            {
                report_progress(progress);
            }
            match new_count {
                _ if self
                    .archived
                    .as_ref()
                    .is_some_and(|archived| archived.stream.ended) =>
                {
                    break;
                }
                Some(0) if !options.follows_stream => break,
                Some(0) => sleep(POLL_INTERVAL).await,
                Some(_) => {}
                None => break,
            }
        }
        Ok(())
    }

    /// Returns the number of segments added to each track, or `None` if the stream has ended without any.
    async fn copy_excerpt(&mut self, copier: &mut MediaCopier<'_>) -> Result<Option<u64>> {
        let end_msn = self.archived.as_ref().map(|archived| archived.msns.end);
        let excerpt = self
            .origins
            .fetch_excerpt(end_msn.map(|msn| msn - 1))
            .await?;
        let describe_error = "the archive cannot be continued; write the rest to another --output";
        let epoch = excerpt.stream.epoch;
        if let Some(archived) = &self.archived {
            // A track that has just been added is still catching up with the others.
            let is_known = epoch == archived.stream.epoch || Some(epoch) == self.continued_epoch;
            if is_known && excerpt.msns.end < archived.msns.end && !excerpt.stream.ended {
                return Ok(Some(0));
            }
            archived
                .check_continuation(&excerpt)
                .context(describe_error)?;
        } else if excerpt.msns.is_empty() {
            return Ok((!excerpt.stream.ended).then_some(0));
        }
        self.continued_epoch = Some(epoch);
        let mut extended = self.archived.clone();
        if let Some(extended) = &mut extended {
            let ids = extended.find_late_tracks(&excerpt);
            self.backfill_tracks(copier, extended, &ids).await?;
        }
        let stream = match &extended {
            Some(extended) => extended.select_new_segments(&excerpt),
            None => excerpt.stream.clone(),
        };
        let start_msn = end_msn.unwrap_or(excerpt.msns.start);
        let track_ends = stream.tracks.iter().filter_map(Track::next_segment_msn);
        let msns = start_msn..track_ends.fold(excerpt.msns.end, u64::max);
        let epoch = self.archived.as_ref().unwrap_or(&excerpt).stream.epoch;
        let ids = Vec::from_iter(stream.definition.track_ids());
        let (deadline, mut end_msn) = (Instant::now() + COPY_INTERVAL, start_msn);
        let result = copier
            .copy_segments(
                (&stream, &ids),
                epoch,
                msns.clone(),
                Some(deadline),
                &mut end_msn,
            )
            .await;
        let excerpt = match end_msn {
            _ if end_msn == msns.end => excerpt,
            _ if end_msn == start_msn => return result.map(|()| Some(0)),
            _ => excerpt.copy_prefix(end_msn),
        };
        let has_begun = |excerpt: &Excerpt, id| {
            (excerpt.stream.tracks.get(usize::from(id)))
                .is_some_and(|track| track.first_msn().is_some())
        };
        let new_text_tracks =
            Vec::from_iter(excerpt.stream.definition.text_track_ids().filter(|&id| {
                has_begun(&excerpt, id)
                    && !(self.archived.as_ref()).is_some_and(|archived| has_begun(archived, id))
            }));
        let mut extended = extended.unwrap_or_else(|| excerpt.clone());
        extended.append_excerpt(&excerpt)?;
        for id in new_text_tracks {
            copier
                .write_text_gaps(&extended.to_ended_stream(), id)
                .await?;
        }
        self.archived = Some(extended);
        result.map(|()| Some(excerpt.msns.end - start_msn))
    }

    /// Copies the segments that the tracks `ids` have got at numbers which `archived` already has.
    async fn backfill_tracks(
        &self,
        copier: &mut MediaCopier<'_>,
        archived: &mut Excerpt,
        ids: &[TrackId],
    ) -> Result<()> {
        let mut next_msn = archived.msns.start;
        while !ids.is_empty() && next_msn < archived.msns.end {
            let excerpt = self.origins.fetch_excerpt(Some(next_msn)).await?;
            ensure!(
                Some(excerpt.stream.epoch) == self.continued_epoch,
                "the stream has changed its epoch; run the command again"
            );
            // A further track has been added, and is catching up.
            if excerpt.msns.end <= next_msn {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let msns = excerpt.msns.start..excerpt.msns.end.min(archived.msns.end);
            let epoch = archived.stream.epoch;
            (copier.copy_segments((&excerpt.stream, ids), epoch, msns, None, &mut 0)).await?;
            for &id in ids {
                archived.backfill_track(id, &excerpt)?;
            }
            next_msn = excerpt.msns.end;
        }
        Ok(())
    }

    /// Returns `None` if the archive has no segment.
    async fn write_checkpoint(&mut self) -> Result<Option<Progress>> {
        let Some(archived) = &self.archived else {
            return Ok(None);
        };
        let mut checkpoint = Checkpoint {
            archived: archived.clone(),
            lost_segments: Default::default(),
        };
        // The others follow the checkpoint, and are requested again.
        let known_losses = self.lost_segments.lock().clone();
        let listed_losses = known_losses
            .iter()
            .filter(|key| checkpoint.has_segment(key));
        checkpoint.lost_segments = listed_losses.copied().collect();
        let Checkpoint {
            archived,
            lost_segments,
        } = self.checkpoints.write_checkpoint(checkpoint).await?;
        {
            // A segment that has been copied during the write stays removed.
            let mut current_losses = self.lost_segments.lock();
            current_losses.retain(|key| lost_segments.contains(key));
            current_losses.extend(lost_segments.difference(&known_losses));
        }
        let archived = &(self.archived.insert(archived)).replace_with_gaps(&lost_segments);
        self.checkpoint = Some((Instant::now(), archived.msns.end));
        let stream = &archived.stream;
        let tracks = stream
            .definition
            .media_track_ids()
            .map(|id| &stream.tracks[usize::from(id)]);
        Ok(Some(Progress {
            segment_count: archived.msns.end - archived.msns.start,
            duration_s: stream
                .tracks
                .iter()
                .map(|track| track.end_us())
                .max()
                .unwrap_or(0) as f64
                / 1e6,
            bytes: tracks
                .flat_map(|track| track.segments().iter())
                .map(|segment| segment.length())
                .sum(),
            lost_segment_count: lost_segments.len() as u64,
            is_complete: stream.ended,
            is_interrupted: false,
        }))
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::get};
    use livetier_relay::testing::{ScriptedUpstream, build_definition};

    use super::*;
    use crate::origins::tests::serve_origins;

    #[tokio::test]
    async fn unanswered_request_for_a_lost_segment_delays_no_new_segment() {
        let upstream = ScriptedUpstream::new();
        upstream.create_stream("final", build_definition(1));
        for _ in 0..19 {
            upstream.publish_next_part("final", "v0", "p".into());
        }
        let state = upstream.copy_state();
        let stream = state.timeline().find_stream("final").unwrap();
        let excerpt = livetier_encoding::encode(&stream.copy_excerpt(Some(0), 64));
        let router = Router::new()
            .route("/{origin}/excerpt", get(excerpt))
            .route(
                "/{origin}/tracks/v0/segments/0",
                get(std::future::pending::<()>),
            )
            .fallback("pppppp");
        let output = Output::open_memory();
        let mut archiver = Archiver {
            origins: &serve_origins(router).await,
            output: &output,
            checkpoints: CheckpointStore::open(&output, "final").await.unwrap().0,
            archived: Some(stream.copy_excerpt(Some(0), 1)),
            lost_segments: &LostSegments::new([(TrackId(0), 0)].into()),
            continued_epoch: None,
            checkpoint: None,
        };
        let options = ArchiveOptions {
            stream: "final".into(),
            output: String::new(),
            follows_stream: true,
            max_bytes_per_s: u64::MAX,
        };
        let stop = CancellationToken::new();
        let copy = archiver.copy_stream(&options, |_| stop.cancel());
        let result = tokio::time::timeout(Duration::from_secs(60), stop.run_until_cancelled(copy));
        assert!(result.await.unwrap().is_none());
        assert!(archiver.archived.unwrap().msns.end > 1);
    }
}
