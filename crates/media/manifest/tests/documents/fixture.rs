//! A stream with 1 s parts, and listings of it.

use std::{io::Read, sync::Arc};

use livetier_manifest::{Encoding, PlaylistRequest, Span, StreamListing, TrackListing};
use livetier_sequencer::{Command, PartUpload, Sequencer};
use livetier_timeline::{Checksum, Epoch, Part, Position, Stream, TrackId};
use serde_json::json;

const STREAM: &str = "final";
/// 2027-01-15T08:00:00Z.
pub const START_DATE_US: i64 = 1_800_000_000_000_000;

pub struct Fixture {
    pub sequencer: Sequencer,
    pub first_msn: u64,
    pub part_duration_us: u32,
    pub parts_per_segment: u32,
    pub has_decode_times: bool,
    /// Added to the decode time of each published part.
    pub decode_offset_us: u64,
    pub received_at_us: i64,
    /// The date that the next published part states.
    pub next_date_us: Option<i64>,
    /// The position of the next published part, if it skips segments.
    pub next_position: Option<Position>,
    /// Extended by every call of [`Self::extend_listing`], as on a running edge.
    listings: Vec<Arc<TrackListing>>,
}

impl Fixture {
    /// A track whose name starts with `a` is audio.
    pub fn new(track_names: &[&str], window_s: u32) -> Self {
        Self::with_track_fields(track_names, window_s, &[])
    }

    /// Like [`Self::new`], with further fields for the definitions of the first tracks.
    pub fn with_track_fields(
        track_names: &[&str],
        window_s: u32,
        track_fields: &[serde_json::Value],
    ) -> Self {
        let define_track = |name: &&str| match name.starts_with('a') {
            true => {
                json!({"name": name, "kind": "audio", "bandwidth": 128, "codecs": "mp4a.40.2", "language": "en"})
            }
            false => {
                json!({"name": name, "kind": "video", "bandwidth": 1000, "codecs": "avc1.64001e", "resolution": "640X360"})
            }
        };
        let mut tracks: Vec<_> = track_names.iter().map(define_track).collect();
        for (track, fields) in tracks.iter_mut().zip(track_fields) {
            track
                .as_object_mut()
                .unwrap()
                .extend(fields.as_object().unwrap().clone());
        }
        let definition = json!({
            "target_duration_s": 2, "part_target_s": 1, "segment_duration_us": 2_000_000,
            "window_s": window_s, "tracks": tracks,
        });
        let listings = track_names.iter().map(|_| Arc::default()).collect();
        let mut fixture = Self {
            sequencer: Sequencer::default(),
            first_msn: 100,
            part_duration_us: 1_000_000,
            parts_per_segment: 2,
            has_decode_times: true,
            decode_offset_us: 0,
            received_at_us: START_DATE_US,
            next_date_us: None,
            next_position: None,
            listings,
        };
        let definition = serde_json::from_value(definition).unwrap();
        fixture.apply_command(Command::CreateStream {
            stream: STREAM.into(),
            definition,
            epoch: Epoch(1),
        });
        track_names
            .iter()
            .for_each(|name| fixture.put_init(name, "first"));
        fixture
    }

    pub fn stream(&self) -> &Stream {
        self.sequencer.timeline().find_stream(STREAM).unwrap()
    }

    /// Adds a track with the definition of the first one.
    pub fn add_track(&mut self, name: &str) {
        let mut description = Box::new(self.stream().definition.tracks[0].clone());
        description.name = name.into();
        self.apply_command(Command::PutTrack {
            stream: STREAM.into(),
            description,
            from_msn: None,
            writer: String::new(),
        });
        self.listings.push(Arc::default());
        self.put_init(name, "first");
    }

    pub fn put_init(&mut self, track: &str, content: &str) {
        let (stream, track, bytes) = (STREAM.into(), track.into(), content.to_owned().into());
        self.apply_command(Command::PutInit {
            stream,
            track,
            writer: String::new(),
            bytes,
        });
    }

    /// Publishes `count` parts, in segments of `parts_per_segment`. Decode time is the track time.
    pub fn publish_parts(&mut self, track: &str, count: usize) {
        for _ in 0..count {
            let id = self.stream().definition.find_track(track).unwrap();
            let first = Position {
                msn: self.first_msn,
                part: 0,
            };
            let position = (self.next_position.take())
                .or(livetier_sequencer::get_next_position(self.stream(), id))
                .unwrap_or(first);
            let upload = PartUpload {
                position,
                part: Part {
                    duration_us: self.part_duration_us,
                    length: 1,
                    checksum: Checksum([0; 16]),
                    independent: position.part == 0,
                    last: position.part + 1 == self.parts_per_segment,
                },
                writer: String::new(),
                date_us: self.next_date_us.take(),
                decode_time_us: self.has_decode_times.then(|| {
                    self.stream().tracks[usize::from(id)].end_us() + self.decode_offset_us
                }),
                received_at_us: self.received_at_us,
            };
            self.apply_command(Command::PutPart {
                stream: STREAM.into(),
                track: track.into(),
                upload,
            });
        }
    }

    /// Completes `count` segments of each of `tracks`, in real time.
    pub fn publish_segments(&mut self, tracks: &[&str], count: usize) {
        for _ in 0..count {
            tracks.iter().for_each(|track| self.publish_parts(track, 1));
            self.advance_clock(1);
            tracks.iter().for_each(|track| self.publish_parts(track, 1));
            self.advance_clock(1);
        }
    }

    pub fn insert_discontinuity(&mut self) {
        self.apply_command(Command::Discontinuity {
            stream: STREAM.into(),
            request_id: None,
            writer: None,
            explicit_gaps: false,
        });
    }

    /// Pads `track` with gaps up to segment `next_msn`.
    pub fn insert_gaps(&mut self, track: &str, next_msn: u64) {
        self.apply_command(Command::InsertGaps {
            stream: STREAM.into(),
            track: track.into(),
            next_msn,
            writer: String::new(),
        });
    }

    pub fn end_stream(&mut self) {
        self.apply_command(Command::EndStream {
            stream: STREAM.into(),
        });
    }

    pub fn advance_clock(&mut self, seconds: usize) {
        (0..seconds).for_each(|_| self.apply_command(Command::Tick { elapsed_ms: 1000 }));
    }

    /// Lists all but the last `withheld_count` parts of each track, without removing a listed one.
    pub fn extend_listing(&mut self, withheld_count: u64) -> StreamListing {
        let stream = self.sequencer.timeline().find_stream(STREAM).unwrap();
        for (track, listing) in stream.tracks.iter().zip(&mut self.listings) {
            let indices = track.part_indices();
            let part_end = indices
                .end
                .saturating_sub(withheld_count)
                .max(listing.part_end())
                .max(indices.start);
            Arc::make_mut(listing).extend(track, part_end, &stream.definition);
        }
        StreamListing::new(stream, self.listings.clone())
    }

    /// Lists the same parts of `stream` as [`Self::extend_listing`] did, as a cold edge would.
    pub fn create_listing(&self, stream: &Stream) -> StreamListing {
        let tracks = stream
            .tracks
            .iter()
            .zip(&self.listings)
            .map(|(track, extended)| {
                let mut listing = TrackListing::default();
                listing.extend(track, extended.part_end(), &stream.definition);
                Arc::new(listing)
            });
        StreamListing::new(stream, tracks.collect())
    }

    pub fn apply_command(&mut self, command: Command) {
        self.sequencer
            .apply_command(&command, &mut Vec::new())
            .unwrap();
    }
}

/// Creates the request of a viewer who has every segment that a delta can skip.
pub fn create_request(span: Span, is_delta: bool) -> PlaylistRequest {
    PlaylistRequest {
        span,
        skip_end_msn: if is_delta { u64::MAX } else { 0 },
        next_position: None,
    }
}

/// Returns a playlist of the first track, and checks that its compressed forms have the same text.
pub fn render_playlist(listing: &StreamListing, span: Span, is_delta: bool) -> Option<String> {
    let extent = listing.find_extent(TrackId(0), create_request(span, is_delta))?;
    let document = listing.get_playlist(extent);
    let mut text = String::new();
    flate2::read::GzDecoder::new(&document.to_chunks(Encoding::Gzip).concat()[..])
        .read_to_string(&mut text)
        .unwrap();
    assert_eq!(
        text.as_bytes(),
        document.to_chunks(Encoding::Identity).concat()
    );
    let mut decoded = Vec::new();
    let chunks = document.to_chunks(Encoding::Brotli);
    brotli::BrotliDecompress(&mut &chunks.concat()[..], &mut decoded).unwrap();
    assert_eq!(decoded, text.as_bytes());
    Some(text)
}
