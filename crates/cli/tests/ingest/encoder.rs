//! A scripted encoder that sends the looped demo clip as ffmpeg's DASH muxer would, at any speed.

use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use livetier_cmaf::{InitSection, Item, Splitter, shift_decode_time};
use livetier_node::TokenScope;

use crate::{fixture::Fixture, playback::split_fragments};

pub const STREAM: &str = "final";
pub const ALL_TRACKS: &[usize] = &[0, 1, 2];

const CLIP_SECONDS: u64 = 8;
const CLIP_SEGMENTS: usize = 4;
const PARTS_PER_SEGMENT: usize = 6;

pub struct ScriptedEncoder {
    /// The CMAF file of each track.
    pub files: [&'static [u8]; 3],
    client: reqwest::Client,
    url: String,
    token: String,
}

impl ScriptedEncoder {
    pub fn new(fixture: &Fixture, gateway: &str) -> Self {
        Self {
            files: [
                include_bytes!("../../../media/cmaf/demo/video-360p.mp4"),
                include_bytes!("../../../media/cmaf/demo/video-180p.mp4"),
                include_bytes!("../../../media/cmaf/demo/audio.mp4"),
            ],
            client: fixture.client().clone(),
            url: fixture.build_cmaf_url(gateway, STREAM),
            token: fixture.read_token(TokenScope::Ingest),
        }
    }

    /// Returns an encoder that names its run.
    pub fn with_run(fixture: &Fixture, gateway: &str, run: &str) -> Self {
        let mut encoder = Self::new(fixture, gateway);
        encoder.url += &format!("/run={run}");
        encoder
    }

    /// Sends the initialization sections and segments 0 and 1, and waits until they are published.
    pub async fn start(fixture: &Fixture, gateway: &str) -> Self {
        let encoder = Self::new(fixture, gateway);
        encoder.send_inits().await;
        encoder.send_segments(ALL_TRACKS, 0..2).await;
        fixture.wait_for_position(STREAM, (1, 6)).await;
        encoder
    }

    pub async fn send_inits(&self) {
        let paths = ALL_TRACKS
            .iter()
            .map(|&track| (format!("init-stream{track}.m4s"), track));
        join_all(
            paths.map(|(path, track)| self.send_valid_file(path, self.get_init(track).into())),
        )
        .await;
    }

    pub async fn send_segments(&self, tracks: &[usize], numbers: Range<usize>) {
        for number in numbers {
            self.send_parts(tracks, number, PARTS_PER_SEGMENT).await;
        }
    }

    /// Sends only the first `part_count` parts of segment `number`.
    pub async fn send_parts(&self, tracks: &[usize], number: usize, part_count: usize) {
        let requests = tracks.iter().map(|&track| {
            let body = self.create_parts(track, number)[..part_count].concat();
            self.send_valid_file(format!("chunk-stream{track}-{:05}.m4s", number + 1), body)
        });
        join_all(requests).await;
    }

    /// Returns the status and the body of the reply.
    pub async fn send_file(&self, path: &str, body: Vec<u8>) -> (u16, String) {
        let request = self
            .client
            .put(format!("{}/{path}", self.url))
            .bearer_auth(&self.token);
        let response = request
            .header("connection", "close")
            .body(body)
            .send()
            .await
            .unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }

    pub fn get_init(&self, track: usize) -> Bytes {
        match Splitter::split_bytes(self.files[track]).unwrap().remove(0) {
            Item::Init(bytes) => bytes,
            Item::Fragment(_) => panic!("the file starts with a fragment"),
        }
    }

    pub fn create_parts(&self, track: usize, number: usize) -> Vec<Vec<u8>> {
        let init = self.get_init(track);
        let timescale = u64::from(InitSection::parse(&init).unwrap().timescale);
        let offset_ticks = (number / CLIP_SEGMENTS) as u64 * CLIP_SECONDS * timescale;
        let fragments = split_fragments(&init, self.files[track]);
        let segment = fragments
            .chunks(PARTS_PER_SEGMENT)
            .nth(number % CLIP_SEGMENTS)
            .unwrap();
        segment
            .iter()
            .map(|fragment| shift_decode_time(&fragment.bytes, offset_ticks).unwrap())
            .collect()
    }

    /// Returns the track's initialization section, followed by the segments `numbers`.
    pub fn create_file(&self, track: usize, numbers: impl Iterator<Item = usize>) -> Vec<u8> {
        let parts = numbers.flat_map(|number| self.create_parts(track, number));
        (self.get_init(track).into_iter().chain(parts.flatten())).collect()
    }

    async fn send_valid_file(&self, path: String, body: Vec<u8>) {
        assert_eq!(
            self.send_file(&path, body).await,
            (200, String::new()),
            "{path}"
        );
    }
}
