//! The ingest API over the real state machine of the origins.

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_publisher::{
    IngestError,
    api::{self, ConflictReason, StreamLookup},
};
use livetier_sequencer::{Command, PartUpload, Rejection, Sequencer, get_next_position};
use livetier_timeline::{Checksum, Epoch, Part, Position, Segment};
use serde_json::{Value, json};

use super::{START_DATE_US, TRACKS, Tag};
use crate::forwarder::Request;

pub const STREAM: &str = "final";

#[derive(Clone, Default)]
pub struct Origins {
    sequencer: Sequencer,
    /// Since the start of the event.
    pub time_us: i64,
    tags: BTreeMap<Checksum, Tag>,
    /// Since the start of the event.
    pub commit_times_us: BTreeMap<Tag, i64>,
    /// For each new writer: its name, and the highest published segment at that time.
    pub leases: Vec<(String, i64)>,
}

#[derive(Debug)]
pub struct PublishedSegment {
    pub discontinuity_sequence: u64,
    pub init: Option<Bytes>,
    /// Empty in a gap.
    pub tags: Vec<Tag>,
}

impl Origins {
    pub fn lookup_stream(&self) -> StreamLookup {
        let revision = Some(self.sequencer.revision());
        let deletions = api::Deletions {
            time_us: self
                .sequencer
                .get_deletion_time_us(STREAM)
                .map(|time_us| START_DATE_US + time_us),
            original_epochs: self
                .sequencer
                .list_deleted_epochs(STREAM)
                .iter()
                .map(Epoch::to_string)
                .collect(),
            age_us: (self.sequencer.get_deletion_time_us(STREAM))
                .map(|time_us| self.time_us - time_us),
        };
        let stream = match self.sequencer.find_incarnation(STREAM, None) {
            Ok(stream) => stream,
            Err(Rejection::DeletedStream(_, tombstone)) => {
                return StreamLookup::Deleted {
                    original_epoch: tombstone.epoch.to_string(),
                    revision,
                    deletions,
                };
            }
            Err(_) => return StreamLookup::Unknown,
        };
        let lease = self.sequencer.get_writer_lease(stream.epoch).unwrap();
        let progress = self.sequencer.get_progress(stream.epoch).unwrap();
        let mut definition = create_definition();
        for id in stream.definition.track_ids() {
            let next = get_next_position(stream, id).unwrap_or_default();
            let track = &mut definition["tracks"][usize::from(id)];
            (track["next_msn"], track["next_part"]) = (json!(next.msn), json!(next.part));
            track["codecs"] = json!(stream.definition.tracks[usize::from(id)].codecs);
            let newest_segment = stream.tracks[usize::from(id)].segments().back();
            track["in_gap"] = json!(newest_segment.is_some_and(Segment::is_gap));
            let parts = newest_segment.map_or(&[][..], |segment| &segment.parts);
            track["first_part_checksum"] =
                json!(parts.first().map(|part| part.checksum.to_string()));
            track["last_part_checksum"] = json!(parts.last().map(|part| part.checksum.to_string()));
        }
        StreamLookup::Found(api::StreamStatus {
            definition: serde_json::from_value(definition).unwrap(),
            started: progress.end_date_us.is_some(),
            ended: stream.ended,
            writer: lease.writer.clone(),
            writer_term: lease.writer_term,
            writer_first_msn: progress.writer_first_msn,
            original_epoch: progress.original_epoch.to_string(),
            end_date_us: progress.end_date_us,
            idle_ms: progress.idle_ms,
            time_us: None,
            revision,
            deletions,
        })
    }

    /// `uploads` are those of an `UploadParts` request.
    pub fn handle_request(
        &mut self,
        request: &Request,
        uploads: &[api::PartUpload],
        now_us: i64,
    ) -> Result<(), IngestError> {
        let stream = String::from(STREAM);
        match request {
            Request::FetchStatus => Ok(()),
            Request::CreateStream => self.apply_command(Command::CreateStream {
                stream,
                definition: serde_json::from_value(create_definition()).unwrap(),
                epoch: Epoch(now_us as u64),
            }),
            Request::BeginPeriod {
                epoch,
                request_id,
                writer,
                end_date_us,
            } => {
                self.check_epoch(epoch)?;
                if let &Some(end_date_us) = end_date_us {
                    self.apply_command(Command::CheckEndDate {
                        stream: stream.clone(),
                        end_date_us,
                    })?;
                }
                let newest_tag = self.commit_times_us.keys().next_back();
                self.leases
                    .extend(newest_tag.map(|tag| (writer.clone(), tag.get_segment())));
                self.apply_command(Command::Discontinuity {
                    stream,
                    request_id: Some(*request_id),
                    writer: Some(writer.clone()),
                    explicit_gaps: true,
                })
            }
            Request::InsertGaps {
                epoch,
                writer,
                track,
                next_msn,
            } => {
                self.check_epoch(epoch)?;
                self.apply_command(Command::InsertGaps {
                    stream,
                    track: track.clone(),
                    next_msn: *next_msn,
                    writer: writer.clone(),
                })
            }
            Request::UploadParts(batch) | Request::CompleteSegment(batch) => {
                self.check_epoch(&batch.epoch)?;
                if batch.status_revision.is_some_and(|revision| {
                    api::has_recovery_between(revision, self.sequencer.revision())
                }) {
                    return Err(IngestError::Conflict {
                        reason: ConflictReason::StaleRequest,
                        message: Rejection::StaleRequest.to_string(),
                    });
                }
                if let Some(bytes) = batch.init.clone() {
                    let (track, writer) =
                        (uploads[0].track.clone(), uploads[0].writer.clone().unwrap());
                    self.apply_command(Command::PutInit {
                        stream,
                        track,
                        writer,
                        bytes,
                    })?;
                }
                uploads
                    .iter()
                    .try_for_each(|upload| self.put_part(upload, now_us))
            }
        }
    }

    /// Continues from the state `backup`, as `livetier recover` does.
    pub fn force_recovery(&mut self, backup: Self) {
        *self = backup;
        self.sequencer.renew_epochs(0);
    }

    pub fn delete_stream(&mut self) {
        self.apply_command(Command::RecordDeletionTime {
            stream: STREAM.into(),
            time_us: self.time_us,
        })
        .unwrap();
        self.apply_command(Command::DeleteStream {
            stream: STREAM.into(),
        })
        .unwrap();
    }

    pub fn apply_command(&mut self, command: Command) -> Result<(), IngestError> {
        let Err(rejection) = self.sequencer.apply_command(&command, &mut Vec::new()) else {
            return Ok(());
        };
        let message = rejection.to_string();
        Err(match rejection {
            Rejection::Conflict { .. } => IngestError::Conflict {
                reason: ConflictReason::Unspecified,
                message,
            },
            _ => panic!("the gateway sent an invalid request: {message}"),
        })
    }

    pub fn list_segments(&self, track: usize) -> Vec<PublishedSegment> {
        let Some(stream) = self.sequencer.timeline().find_stream(STREAM) else {
            return Vec::new();
        };
        let track = &stream.tracks[track];
        let segments = track.segments().iter().map(|segment| PublishedSegment {
            discontinuity_sequence: segment.header.discontinuity_sequence,
            init: segment
                .header
                .init
                .and_then(|id| track.get_init(id))
                .cloned(),
            tags: segment
                .parts
                .iter()
                .map(|part| self.tags[&part.checksum])
                .collect(),
        });
        segments.collect()
    }

    fn check_epoch(&self, epoch: &str) -> Result<(), IngestError> {
        match self.lookup_stream() {
            StreamLookup::Found(status) if status.original_epoch == epoch => Ok(()),
            _ => Err(IngestError::Rejected {
                status: 404,
                message: "the stream does not exist".into(),
            }),
        }
    }

    fn put_part(&mut self, upload: &api::PartUpload, now_us: i64) -> Result<(), IngestError> {
        let checksum = Checksum::compute(&upload.bytes);
        let tag = Tag::from_bytes(&upload.bytes);
        self.tags.insert(checksum, tag);
        self.apply_command(Command::PutPart {
            stream: STREAM.into(),
            track: upload.track.clone(),
            upload: PartUpload {
                position: Position {
                    msn: upload.msn,
                    part: upload.part,
                },
                part: Part {
                    duration_us: upload.duration_us,
                    length: upload.bytes.len() as u32,
                    checksum,
                    independent: upload.independent,
                    last: upload.last,
                },
                writer: upload.writer.clone().unwrap(),
                date_us: upload.date_us,
                decode_time_us: upload.decode_time_us,
                received_at_us: now_us,
            },
        })?;
        self.commit_times_us
            .entry(tag)
            .or_insert(now_us - START_DATE_US);
        Ok(())
    }
}

pub fn create_definition() -> Value {
    json!({
        "target_duration_s": 2, "part_target_s": 0.5, "window_s": 7200, "segment_duration_us": 2_000_000,
        "tracks": [
            { "name": TRACKS[0], "kind": "video", "bandwidth": 1000, "codecs": "avc1.64001e", "resolution": "640x360" },
            { "name": TRACKS[1], "kind": "audio", "bandwidth": 1000, "codecs": "mp4a.40.2" },
        ],
    })
}
