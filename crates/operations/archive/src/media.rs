//! Writes the segments and the initialization sections of an archive.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use livetier_manifest::{MediaFile, MediaName};
use livetier_subtitles::{render_chunk, render_section, render_webvtt_file};
use livetier_timeline::{
    Epoch, InitId, Segment, Stream, TextFormat, Track, TrackDefinition, TrackId, TrackKind,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use crate::{origins::OriginClient, output::Output};

const CONCURRENT_SEGMENT_COUNT: usize = 8;

/// Copies media at a limited rate, which its clones share.
#[derive(Clone)]
pub(crate) struct MediaCopier<'a> {
    origins: &'a OriginClient,
    output: &'a Output,
    max_bytes_per_s: u64,
    /// The earliest start of the next download.
    next_start: Arc<Mutex<Instant>>,
    written_sections: BTreeSet<(String, InitId)>,
    lost_segments: &'a LostSegments,
}

/// The segments whose bytes no origin has. The archive has gaps in their place.
pub(crate) type LostSegments = parking_lot::Mutex<BTreeSet<(TrackId, u64)>>;

/// One track, and where its files go.
#[derive(Clone, Copy)]
struct TrackOutput<'a> {
    output: &'a Output,
    epoch: Epoch,
    definition: &'a TrackDefinition,
    track: &'a Track,
}

impl<'a> MediaCopier<'a> {
    pub fn new(
        origins: &'a OriginClient,
        output: &'a Output,
        lost_segments: &'a LostSegments,
        max_bytes_per_s: u64,
    ) -> Self {
        Self {
            origins,
            output,
            max_bytes_per_s,
            next_start: Mutex::new(Instant::now()).into(),
            written_sections: BTreeSet::new(),
            lost_segments,
        }
    }

    /// Writes the segments `msns` of the tracks `ids` into the directory of `epoch`, oldest first.
    /// It begins no number but the first after `deadline`. `end_msn` follows the numbers that are
    /// written whole, also if this fails.
    pub async fn copy_segments(
        &mut self,
        (stream, ids): (&Stream, &[TrackId]),
        epoch: Epoch,
        msns: Range<u64>,
        deadline: Option<Instant>,
        end_msn: &mut u64,
    ) -> Result<()> {
        let tracks = Vec::from_iter(ids.iter().map(|&id| TrackOutput {
            output: self.output,
            epoch,
            definition: &stream.definition.tracks[usize::from(id)],
            track: &stream.tracks[usize::from(id)],
        }));
        for target in &tracks {
            target
                .write_sections(msns.clone(), &mut self.written_sections)
                .await?;
        }
        let (copier, first_msn) = (&*self, msns.start);
        let is_due =
            |msn: &u64| *msn == first_msn || deadline.is_none_or(|end| Instant::now() < end);
        let copy_track = async |(msn, index): (u64, usize)| {
            let target = tracks[index];
            if let Some(segment) = target.track.get_segment(msn).filter(|it| !it.is_gap()) {
                copier.copy_segment(ids[index], target, segment).await?;
            }
            anyhow::Ok(msn + u64::from(index + 1 == tracks.len()))
        };
        let items = (msns.take_while(is_due))
            .flat_map(|msn| (0..tracks.len()).map(move |index| (msn, index)));
        let mut copies = stream::iter(items.map(copy_track)).buffered(CONCURRENT_SEGMENT_COUNT);
        while let Some(msn) = copies.try_next().await? {
            *end_msn = msn;
        }
        Ok(())
    }

    /// Writes a segment without cues for each gap of the text track `id`. DASH declares no such gaps.
    pub async fn write_text_gaps(&self, stream: &Stream, id: TrackId) -> Result<()> {
        let (definition, track) = (
            &stream.definition.tracks[usize::from(id)],
            &stream.tracks[usize::from(id)],
        );
        let Some(format) = definition.get_text_format() else {
            return Ok(());
        };
        let target = TrackOutput {
            output: self.output,
            epoch: stream.epoch,
            definition,
            track,
        };
        let write_gap = |gap: &Segment| {
            let start_us = gap.header.decode_time_us.unwrap_or(gap.start_us) as i64;
            let bytes = render_chunk(
                format,
                0,
                &[],
                start_us..start_us + i64::from(gap.duration_us),
            );
            target.write_file(MediaFile::Segment(gap.header.msn), false, bytes)
        };
        stream::iter(track.segments().iter().filter(|segment| segment.is_gap()))
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_SEGMENT_COUNT, write_gap)
            .await
    }

    /// Asks the origins once more for the lost segments of `archived`, which a restore may have returned.
    pub async fn copy_lost_segments(&self, archived: &Stream) -> Result<()> {
        let copy_lost_segment = async |(id, msn): (TrackId, u64)| {
            let target = TrackOutput {
                output: self.output,
                epoch: archived.epoch,
                definition: &archived.definition.tracks[usize::from(id)],
                track: &archived.tracks[usize::from(id)],
            };
            if let Some(segment) = target.track.get_segment(msn)
                && let Some(bytes) = (self
                    .origins
                    .refetch_segment(&target.definition.name, segment))
                .await
            {
                self.wait_for_rate_limit(segment).await;
                (target.write_file(MediaFile::Segment(msn), false, bytes)).await?;
                self.lost_segments.lock().remove(&(id, msn));
            }
            Ok(())
        };
        let keys = self.lost_segments.lock().clone();
        stream::iter(keys.into_iter().map(Ok))
            .try_for_each_concurrent(CONCURRENT_SEGMENT_COUNT, copy_lost_segment)
            .await
    }

    async fn wait_for_rate_limit(&self, segment: &Segment) {
        let start = {
            let mut next_start = self.next_start.lock().await;
            let start = Instant::now().max(*next_start);
            *next_start = start
                + Duration::from_secs_f64(segment.length() as f64 / self.max_bytes_per_s as f64);
            start
        };
        sleep_until(start).await;
    }

    async fn copy_segment(
        &self,
        id: TrackId,
        target: TrackOutput<'_>,
        segment: &Segment,
    ) -> Result<()> {
        if let Some(format) = target.definition.get_text_format() {
            return target.write_text_segment(format, segment).await;
        }
        self.wait_for_rate_limit(segment).await;
        let bytes = self
            .origins
            .fetch_segment(&target.definition.name, segment)
            .await?;
        let Some(bytes) = bytes else {
            self.lost_segments.lock().insert((id, segment.header.msn));
            return Ok(());
        };
        target
            .write_file(MediaFile::Segment(segment.header.msn), false, bytes)
            .await
    }
}

impl TrackOutput<'_> {
    /// Writes the sections that the segments `msns` use, unless `written` has them.
    async fn write_sections(
        self,
        msns: Range<u64>,
        written: &mut BTreeSet<(String, InitId)>,
    ) -> Result<()> {
        let mut ids = BTreeSet::from_iter(
            msns.filter_map(|msn| self.track.get_segment(msn)?.header.init)
                .filter(|&id| self.track.get_init(id).is_some()),
        );
        let format = self.definition.get_text_format();
        // A DASH manifest gives all sections of a text track this one name.
        ids.extend(format.map(|_| InitId::compute(&[])));
        ids.retain(|&id| written.insert((self.definition.name.clone(), id)));
        for id in ids {
            let stored = || self.track.get_init(id).cloned().unwrap_or_default();
            let bytes = format.map_or_else(stored, render_section);
            self.write_file(MediaFile::Init(id), false, bytes).await?;
        }
        Ok(())
    }

    /// DASH uses the CMAF form of WebVTT, and HLS the plain one.
    async fn write_text_segment(self, format: TextFormat, segment: &Segment) -> Result<()> {
        let (file, cues) = (MediaFile::Segment(segment.header.msn), segment.cues());
        let chunks = (segment.part_indices().zip(segment.iter_part_ranges()))
            .map(|(index, range_us)| render_chunk(format, index, cues, range_us));
        self.write_file(file, false, Vec::from_iter(chunks).concat().into())
            .await?;
        if format == TextFormat::WebVtt
            && let Some(range_us) = segment
                .iter_part_ranges()
                .reduce(|first, last| first.start..last.end)
        {
            let definitions = segment.header.init.and_then(|id| self.track.get_init(id));
            let bytes =
                render_webvtt_file(definitions.map_or(&[][..], |bytes| bytes), cues, range_us);
            self.write_file(file, true, bytes).await?;
        }
        Ok(())
    }

    async fn write_file(self, file: MediaFile, is_webvtt: bool, bytes: Bytes) -> Result<()> {
        let name = MediaName {
            incarnation: None,
            file,
            is_webvtt,
        };
        let content_type = match self.definition.kind {
            _ if is_webvtt => "text/vtt",
            TrackKind::Video => "video/mp4",
            TrackKind::Audio => "audio/mp4",
            TrackKind::Text => "application/mp4",
        };
        let path = format!("{}/{}/{name}", self.epoch, self.definition.name);
        self.output.write_file(&path, content_type, bytes).await
    }
}

#[cfg(test)]
mod tests {
    use livetier_relay::testing::{ScriptedUpstream, build_definition};

    use super::*;
    use crate::origins::tests::{Reply, start_origins};

    #[tokio::test]
    async fn lost_segment_is_copied_once_an_origin_has_it_again() {
        let upstream = ScriptedUpstream::new();
        upstream.create_stream("final", build_definition(1));
        for _ in 0..7 {
            upstream.publish_next_part("final", "v0", "p".into());
        }
        let state = upstream.copy_state();
        let stream = state.timeline().find_stream("final").unwrap();
        let replies = [
            Reply::Status(410),
            Reply::Body("other!"),
            Reply::CutBody,
            Reply::Body("pppppp"),
        ];
        let (origins, output) = (start_origins(replies.into()).await, Output::open_memory());
        let lost_segments = LostSegments::new([(TrackId(0), 0)].into());
        let copier = MediaCopier::new(&origins, &output, &lost_segments, u64::MAX);
        for is_copied in [false, false, true] {
            copier.copy_lost_segments(stream).await.unwrap();
            let path = format!("{}/v0/s0.m4s", stream.epoch);
            assert_eq!(output.read_file(&path).await.unwrap().is_some(), is_copied);
            assert_eq!(lost_segments.lock().is_empty(), is_copied);
        }
    }
}
