//! Copies a stream from the origins to a directory or to S3, as static HLS and DASH.
//!
//! Media files are written first. A checkpoint then writes the timeline of those files, from which
//! a later process resumes, and the manifests, which are rendered from it.

mod manifests;
mod media;
mod origins;
mod output;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use livetier_encoding::{decode_frame, encode_frame};
use livetier_timeline::{Epoch, Excerpt, Track, TrackId};
use object_store::PutMode;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    manifests::{DASH_PATH, MULTIVARIANT_PATH, Manifest},
    media::{LostSegments, MediaCopier},
    origins::OriginClient,
    output::Output,
};

/// One checksummed frame with the [`Excerpt`] of the whole archive, and one with its [`LostSegments`] if it has any.
const TIMELINE_PATH: &str = "timeline.v3";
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
    /// The segments whose files are written. `None` before the first.
    archived: Option<Excerpt>,
    lost_segments: &'a LostSegments,
    /// No checkpoint exists, so the first must replace no file.
    is_new: bool,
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
    let lost_segments = LostSegments::default();
    let archived = read_timeline(&output, &options.stream, &lost_segments)
        .await
        .with_context(describe_output)?;
    let mut archiver = Archiver {
        origins: &origins,
        output: &output,
        is_new: archived.is_none(),
        archived,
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

async fn read_timeline(
    output: &Output,
    stream_name: &str,
    lost_segments: &LostSegments,
) -> Result<Option<Excerpt>> {
    let Some(encoded) = output.read_file(TIMELINE_PATH).await? else {
        for path in [MULTIVARIANT_PATH, DASH_PATH] {
            let existing = output.read_file(path).await?;
            ensure!(
                existing.is_none(),
                "it has a {path} that is not an archive's"
            );
        }
        return Ok(None);
    };
    let (mut frames, describe_error) = (&encoded[..], || format!("its {TIMELINE_PATH} is corrupt"));
    let archived: Excerpt = decode_frame(&mut frames).with_context(describe_error)?;
    if !frames.is_empty() {
        *lost_segments.lock() = decode_frame(&mut frames).with_context(describe_error)?;
    }
    let name = &archived.stream.name;
    ensure!(
        **name == *stream_name,
        "it is the archive of stream {name:?}"
    );
    Ok(Some(archived))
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
        // A complete archive is compared too, because the name may have a new stream.
        loop {
            let new_count = self.copy_excerpt(&mut copier).await?;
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
        let mut encoded = Vec::new();
        encode_frame(archived, &mut encoded);
        let mut lost_segments = self.lost_segments.lock().clone();
        // A later run requests the others again.
        lost_segments.retain(|&(id, msn)| {
            (archived.stream.tracks.get(usize::from(id)))
                .is_some_and(|track| track.get_segment(msn).is_some())
        });
        if !lost_segments.is_empty() {
            encode_frame(&lost_segments, &mut encoded);
        }
        let archived = &archived.replace_with_gaps(&lost_segments);
        let timeline = Manifest {
            path: TIMELINE_PATH.into(),
            content_type: "application/octet-stream",
            bytes: encoded.into(),
        };
        for file in [timeline]
            .into_iter()
            .chain(manifests::render_manifests(archived))
        {
            let mode = match self.is_new {
                true => PutMode::Create,
                false => PutMode::Overwrite,
            };
            (self.output)
                .put_file(&file.path, file.content_type, file.bytes, mode)
                .await?;
        }
        self.is_new = false;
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
