//! Follows the origins' feeds, to learn at which position each appended part is published. It
//! writes the record that `livetier publish` would, so the checker judges a gateway's stream like
//! any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result};
use livetier_manifest::format_part_path;
use livetier_node::{Config, NodeConfig, Role, tls::NodeTls};
use livetier_synthetic::{
    InitRecord, StreamRecord, TrackRecord, Upload, UploadEvent, UploadRecorder, compute_hash,
    get_unix_time_us,
};
use livetier_timeline::{InitId, Part, PartLookup, Position, Stream, Timeline, TrackId, TrackKind};
use livetier_wire::{FeedMessage, FeedRequest, client::Connection};
use parking_lot::Mutex;
use tokio::{net::TcpStream, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Ingest, POLL_INTERVAL,
    record::{AcknowledgedPart, IngestRecord, PartKey},
};
use crate::workload::STREAM_NAME;

/// Shared by the feeds of all origins, so the first that has a part records it.
struct TimelineTap {
    recorder: Arc<UploadRecorder>,
    record: Arc<Mutex<IngestRecord>>,
    /// The index of each track's first part that is not recorded.
    next_indices: BTreeMap<usize, u64>,
    recorded_sections: BTreeSet<(usize, InitId)>,
}

/// Connects to each origin of `config` as its first shield, until `ingest` is dropped.
pub fn start_timeline_taps(ingest: &Ingest, config: &Config) -> Result<()> {
    let shield = config.nodes_with_role(Role::Shield).next();
    let tls = NodeTls::load(config, shield.context("the scenario has no shield")?)?;
    let tap = Arc::new(Mutex::new(TimelineTap {
        recorder: ingest.recorder.clone(),
        record: ingest.record.clone(),
        next_indices: BTreeMap::new(),
        recorded_sections: BTreeSet::new(),
    }));
    for origin in config.nodes_with_role(Role::Origin).cloned() {
        let (tls, tap) = (tls.clone(), tap.clone());
        let follow = async move {
            while let Err(error) = follow_feed(&origin, &tls, &tap).await {
                tracing::debug!(origin.name, "the feed has ended: {error:#}");
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::spawn(
            ingest
                .taps
                .token()
                .clone()
                .run_until_cancelled_owned(follow),
        );
    }
    Ok(())
}

async fn follow_feed(origin: &NodeConfig, tls: &NodeTls, tap: &Mutex<TimelineTap>) -> Result<()> {
    let listener = origin.internal.as_ref();
    let stream = TcpStream::connect(listener.context("no internal listener")?.bind).await?;
    let transport = tls.connect_peer(stream, &origin.identity()).await?;
    let (connection, future) = Connection::perform_handshake(transport).await?;
    let _connection_task = AbortOnDropHandle::new(tokio::spawn(future));
    let (mut feed, mut timeline) = (
        connection.open_feed(&FeedRequest::default()).await?,
        Timeline::default(),
    );
    loop {
        match feed.read_message().await? {
            FeedMessage::Tail { timeline: tail, .. } => timeline = *tail,
            FeedMessage::Records { records, .. } => {
                (records.iter()).try_for_each(|record| timeline.apply_record(record))?
            }
            message => anyhow::bail!("a feed without a subscription has sent {message:?}"),
        }
        if let Some(stream) = timeline.find_stream(STREAM_NAME) {
            tap.lock().record_new_parts(stream)?;
        }
    }
}

impl TimelineTap {
    fn record_new_parts(&mut self, stream: &Stream) -> Result<()> {
        if self.next_indices.is_empty() {
            self.recorder.append_event(&describe_stream(stream))?;
        }
        for (track_index, track) in stream.tracks.iter().enumerate() {
            let next_index = *self.next_indices.entry(track_index).or_default();
            for index in next_index..track.part_indices().end {
                self.next_indices.insert(track_index, index + 1);
                if let PartLookup::Found { position, part } = track.find_part(index) {
                    self.record_part(stream, (track_index, index), position, part)?;
                }
            }
        }
        Ok(())
    }

    /// Records nothing of a part that no gateway has sent, so the checker rejects its delivery.
    fn record_part(
        &mut self,
        stream: &Stream,
        (track_index, index): (usize, u64),
        Position { msn, part: number }: Position,
        part: &Part,
    ) -> Result<()> {
        let (name, now_us) = (
            &stream.definition.tracks[track_index].name,
            get_unix_time_us(),
        );
        let mut record = self.record.lock();
        let appended = *(record.appended.get(&part.checksum)).context("an unknown part")?;
        if self
            .recorded_sections
            .insert((track_index, appended.section))
        {
            let bytes = (record.sections.get(&appended.section)).context("an unknown section")?;
            self.recorder.append_event(&UploadEvent::Init(InitRecord {
                stream: STREAM_NAME.into(),
                track: name.clone(),
                length: bytes.len() as u32,
                hash: compute_hash(bytes),
                sent_us: appended.sent_us,
            }))?;
        }
        let key = PartKey {
            track: name.trim_start_matches("stream").parse()?,
            msn,
            part: number,
        };
        let published = AcknowledgedPart {
            fragment_hash: appended.fragment_hash,
            ack_us: now_us,
            publication_delay_us: now_us.saturating_sub(appended.sent_us),
        };
        record.parts.insert(key, published);
        // The time for which a stored part waits for a plan is no latency of its upload. The audit
        // holds the whole delay to the same gate, except after the stream's start or a fault.
        let waited_us = (appended.reply_us).map_or(0, |reply_us| now_us.saturating_sub(reply_us));
        let fragment = record.fragments.get(&appended.fragment_hash);
        Ok(self.recorder.append_event(&UploadEvent::Upload(Upload {
            stream: STREAM_NAME.into(),
            track: name.clone(),
            msn,
            part: number,
            duration_us: part.duration_us,
            decode_time_us: appended.decode_time_us,
            independent: part.independent,
            last: part.last,
            length: appended.length,
            hash: appended.hash,
            scheduled_us: fragment.map_or(appended.sent_us, |fragment| fragment.encoded_us),
            first_byte_us: appended.sent_us + waited_us,
            last_byte_us: Some(appended.sent_us),
            status: Some(201),
            reply_us: Some(now_us),
            location: Some(format_part_path(stream, TrackId(track_index as u8), index)),
            ..Upload::default()
        }))?)
    }
}

fn describe_stream(stream: &Stream) -> UploadEvent {
    let definition = &stream.definition;
    let tracks = definition.tracks.iter().map(|track| TrackRecord {
        name: track.name.clone(),
        is_video: track.kind == TrackKind::Video,
        bandwidth: track.bandwidth,
    });
    UploadEvent::Stream(StreamRecord {
        stream: STREAM_NAME.into(),
        seed: None,
        target_duration_s: definition.target_duration_s,
        part_target_s: definition.part_target_s,
        window_s: definition.window_s,
        tracks: tracks.collect(),
    })
}
