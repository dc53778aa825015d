//! Adds a late track to the stream on the origins, and corrects the descriptions there.

use std::collections::HashMap;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};
use livetier_publisher::{
    IngestError,
    api::{StreamStatus, TrackDefinition},
};

use crate::{
    acquisition::parse_writer,
    batch::Batch,
    clock::get_time,
    definition,
    description::TrackDescriber,
    segmenter::PartInfo,
    stream::{Stream, StreamState},
};

/// The measurements of each track's uploaded parts.
#[derive(Default)]
pub(crate) struct TrackUpdates(HashMap<String, MeasuredTrack>);

struct MeasuredTrack {
    describer: TrackDescriber,
    run_id: u64,
    /// That of the latest measured part. An upload can be repeated.
    position: Option<(u64, i64, u32)>,
    /// The latest description that was sent, and its writer. The stream's status may be older.
    sent: Option<(Option<String>, TrackDefinition)>,
}

impl Stream {
    /// Measures `batch`. If it starts a segment that its track's description does not fit, replaces
    /// that description first. A refusal is reported, but costs no media.
    pub async fn update_description(&self, batch: &Batch) -> Result<(), IngestError> {
        let Some(description) = measure_batch(&mut self.state.lock(), batch) else {
            return Ok(());
        };
        let writer = &batch.parts[0].1.writer;
        let client = self.services.client.bind_epoch(&batch.epoch);
        match client
            .put_track(
                &self.name,
                &description,
                None,
                writer.as_deref().unwrap_or_default(),
            )
            .await
        {
            Err(error @ IngestError::Rejected { status: 400, .. }) => {
                self.services.report_origin_error(&self.name, &error)
            }
            result => result?,
        }
        if let Some(track) = self.state.lock().track_updates.0.get_mut(&description.name) {
            track.sent = Some((writer.clone(), description));
        }
        Ok(())
    }

    /// Adds the track `name` to the stream if that lacks it, `fragment` can start it, and this
    /// gateway is the stream's writer. Returns `None` if the stream is unchanged.
    pub async fn add_track(&self, name: &str, fragment: &Bytes) -> Option<()> {
        let (status, description) = {
            let state = self.state.lock();
            let status = self.find_writable_status(&state)?;
            let init = state.segmenter.get_init(name)?;
            let fragment = Fragment::parse(fragment.clone(), init).ok()?;
            // A track of a second encoder would outlast that encoder's refusal.
            if !fragment.independent
                || state.segmenter.has_second_encoder(name, get_time())
                || find_description(&state, name).is_some()
            {
                return None;
            }
            let mut describer = TrackDescriber::new(name, init.clone());
            let part = PartInfo {
                duration_us: fragment.duration_us(),
                sample_count: fragment.sample_count,
                ..PartInfo::default()
            };
            describer.record_part(&part, fragment.bytes.len());
            definition::check_duration(status, name, part.duration_us).ok()?;
            (
                status.clone(),
                describer.describe_track(&state.declarations, None),
            )
        };
        self.put_new_track(&status, &description)
            .await
            .inspect_err(|error| self.services.report_origin_error(&self.name, error))
            .ok()
    }

    /// Fetches the stream's status, and adds the tracks that were spooled while it had none.
    pub async fn refresh_status_with_spooled_tracks(&self) -> Result<(), IngestError> {
        self.refresh_status().await?;
        let (status, descriptions) = {
            let state = self.state.lock();
            let Some(status) = self.find_writable_status(&state) else {
                return Ok(());
            };
            let names = state.spool.list_heads().map(|part| &part.info().track);
            let descriptions = names
                .filter(|name| definition::find_track(status, name).is_none())
                .filter_map(|name| definition::describe_spooled_track(&state, name));
            (status.clone(), Vec::from_iter(descriptions))
        };
        for description in &descriptions {
            match self.put_new_track(&status, description).await {
                Err(error @ IngestError::Rejected { status: 400, .. }) => {
                    self.services.report_origin_error(&self.name, &error)
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Returns the stream's status, unless it has ended or has another writer.
    fn find_writable_status<'a>(&self, state: &'a StreamState) -> Option<&'a StreamStatus> {
        let status = state.spool.get_status().filter(|status| !status.ended)?;
        if status.started || status.writer.is_some() {
            let node_name = &self.services.context.node().name;
            parse_writer(node_name, &state.spool, status.writer.as_ref()?)?;
        }
        Some(status)
    }

    async fn put_new_track(
        &self,
        status: &StreamStatus,
        description: &TrackDefinition,
    ) -> Result<(), IngestError> {
        let client = self.services.client.bind_epoch(&status.original_epoch);
        let writer = status.writer.as_deref().unwrap_or_default();
        client
            .put_track(&self.name, description, None, writer)
            .await?;
        tracing::info!(
            stream = self.name,
            track = description.name,
            "added a track"
        );
        self.refresh_status().await.map(drop)
    }
}

fn find_description<'a>(state: &'a StreamState, name: &str) -> Option<&'a TrackDefinition> {
    definition::find_track(state.spool.get_status()?, name)
}

/// Returns the description that must precede `batch`, if it differs from the published one.
fn measure_batch(state: &mut StreamState, batch: &Batch) -> Option<TrackDefinition> {
    let (first, upload) = (batch.parts[0].0.info(), &batch.parts[0].1);
    let tracks = &mut state.track_updates.0;
    if let Some(bytes) = &first.init
        && tracks.get(&first.track).is_none_or(|track| {
            track.run_id != first.get_run_id() || track.describer.init.bytes != bytes
        })
    {
        let describer = TrackDescriber::new(&first.track, InitSection::parse(bytes).ok()?);
        let sent = tracks.remove(&first.track).and_then(|track| track.sent);
        tracks.retain(|name, _| state.segmenter.get_init(name).is_some());
        tracks.insert(
            first.track.clone(),
            MeasuredTrack {
                describer,
                run_id: first.get_run_id(),
                position: None,
                sent,
            },
        );
    }
    let track = tracks.get_mut(&first.track)?;
    for (part, _) in &batch.parts {
        let position = Some((part.info().period, part.info().segment, part.info().part));
        if position > track.position {
            track.position = position;
            track.describer.record_part(part.info(), part.header.length);
        }
    }
    let track = state
        .track_updates
        .0
        .get(&first.track)
        .filter(|_| first.part == 0)?;
    let sent = track
        .sent
        .as_ref()
        .filter(|(writer, _)| *writer == upload.writer);
    let published = sent
        .map(|(_, description)| description)
        .or(find_description(state, &first.track))?;
    Some(
        track
            .describer
            .describe_track(&state.declarations, Some(published)),
    )
    .filter(|description| description != published)
}
