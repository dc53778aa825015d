//! `livetier bridge`, with stock ffmpeg as the sender.

use std::{fs, path::Path, process::Output};

use livetier_cluster::{
    PortAllocator, Process, ProcessSpec, Signal,
    testing::{TEST_TIMEOUT, wait_until},
};
use tokio::process::Command;

use crate::{
    fixture::{Fixture, STANDBY_GATEWAY},
    playback::{Rendition, Segment},
};

const FRAME_COUNT: u64 = 300;
const SECRET: &str = "a long secret";

struct Bridge {
    process: Process,
    url: String,
    directory: tempfile::TempDir,
    _ports: PortAllocator,
}

impl Bridge {
    async fn start(fixture: &Fixture, scheme: &str, flags: &[&str]) -> Self {
        let (mut ports, directory) = (PortAllocator::default(), tempfile::tempdir().unwrap());
        // The UDP port at the start of a block is the allocator's lock.
        let url = format!(
            "{scheme}://127.0.0.1:{}",
            ports.allocate_range(2).unwrap() + 1
        );
        let config_path = fixture.config_path();
        let arguments = [
            "bridge",
            "--stream",
            "news",
            "--listen",
            &url,
            "--config",
            config_path.to_str().unwrap(),
        ];
        let spec = ProcessSpec {
            program: env!("CARGO_BIN_EXE_livetier").into(),
            arguments: arguments.iter().chain(flags).map(Into::into).collect(),
            log_path: directory.path().join("log"),
            ..ProcessSpec::default()
        };
        let process = spec.spawn().unwrap();
        let bridge = Self {
            process,
            url,
            directory,
            _ports: ports,
        };
        bridge.wait_for_log("listening on", 1).await;
        bridge
    }

    async fn wait_for_log(&self, expected: &str, count: usize) {
        wait_until(
            &format!("the log has {expected:?} {count} times"),
            async || {
                let log = fs::read_to_string(self.directory.path().join("log")).unwrap();
                log.matches(expected).count() == count
            },
        )
        .await;
    }

    /// Encodes 10 s, with audio that starts 0.5 s after the video.
    async fn encode_source(&self, codecs: &str) {
        let arguments = format!(
            "-f lavfi -i testsrc2=s=160x96:r=30:d=10 -itsoffset 0.5 -f lavfi -i sine=r=48000:d=9.5 {codecs} -y source.ts"
        );
        let output = run_ffmpeg(self.directory.path(), &arguments, &[]).await;
        assert!(output.status.success(), "{output:?}");
    }

    async fn send_source(&self, options: &str, last_arguments: &[&str]) -> Output {
        let arguments = format!("-readrate 8 -i source.ts -c copy {options}");
        run_ffmpeg(self.directory.path(), &arguments, last_arguments).await
    }

    async fn send_rtmp(&self, stream_key: &str) -> Output {
        let url = format!("{}/live/{stream_key}", self.url);
        self.send_source("-f flv", &[&url]).await
    }
}

async fn run_ffmpeg(directory: &Path, arguments: &str, last_arguments: &[&str]) -> Output {
    let mut command = Command::new("ffmpeg");
    command
        .args(["-nostdin", "-loglevel", "error"])
        .args(arguments.split(' '))
        .args(last_arguments);
    command
        .current_dir(directory)
        .kill_on_drop(true)
        .output()
        .await
        .unwrap()
}

fn count_samples(rendition: &Rendition) -> u64 {
    let fragments = rendition.segments.iter().flat_map(Segment::parse_fragments);
    fragments.map(|fragment| fragment.sample_count).sum()
}

/// x264's defaults are those of OBS: reordered frames, and a key frame every 250 frames.
#[tokio::test]
async fn rtmp_needs_the_stream_key_and_loses_no_frame_while_no_gateway_answers() {
    let fixture = Fixture::create(|_| {});
    let bridge = Bridge::start(&fixture, "rtmp", &["--stream-key", "right"]).await;
    bridge
        .encode_source("-c:v libx264 -preset veryfast -c:a aac")
        .await;
    assert!(!bridge.send_rtmp("wrong").await.status.success());
    bridge.wait_for_log("its stream key differs", 1).await;

    let output = bridge.send_rtmp("right").await;
    assert!(output.status.success(), "{output:?}");
    fixture.start_node(STANDBY_GATEWAY).unwrap();
    bridge.wait_for_log("has all its media", 1).await;
    bridge.process.send_signal(Signal::TERM).unwrap();
    assert!(bridge.process.wait().await.unwrap().success());

    // The origins start last, so that a busy machine cannot make one track late.
    fixture.stop_node(STANDBY_GATEWAY).await.unwrap();
    fixture.start_all(TEST_TIMEOUT).await.unwrap();
    fixture.wait_for_position("news", (1, 1)).await;
    let renditions = fixture.finish_stream("news").await;
    assert_eq!(count_samples(&renditions[0]), FRAME_COUNT);
    assert_eq!(renditions[0].list_discontinuities(), [0; 0]);
    let [video_start_us, audio_start_us] =
        [0, 1].map(|index| renditions[index].segments[0].parse_fragments()[0].start_us);
    // The AAC encoder adds 21 ms before its input.
    let audio_delay_us = audio_start_us - video_start_us;
    assert!(
        (470_000..490_000).contains(&audio_delay_us),
        "{audio_delay_us}"
    );
}

/// SRT drops the packets that a busy machine delays.
#[tokio::test]
async fn timed_srt_reports_unusable_senders_and_listens_again() {
    let fixture = Fixture::start().await;
    let bridge = Bridge::start(&fixture, "srt", &["--passphrase", SECRET]).await;
    let send_srt = async |passphrase| {
        let options = "-f mpegts -passphrase";
        bridge
            .send_source(options, &[passphrase, &bridge.url])
            .await
    };
    bridge.encode_source("-c:v mpeg2video -c:a mp2").await;
    assert!(!send_srt("another secret").await.status.success());
    bridge.wait_for_log("passphrase differs", 1).await;
    send_srt(SECRET).await;
    bridge
        .wait_for_log("browsers cannot play its mpeg2video video", 1)
        .await;

    bridge.encode_source("-c:v libx264 -g 60 -c:a mp2").await;
    for run_count in 1..=2 {
        bridge.wait_for_log("listening on", run_count + 1).await;
        assert!(send_srt(SECRET).await.status.success());
        bridge.wait_for_log("has all its media", run_count).await;
    }
    fixture.wait_for_position("news", (8, 1)).await;
    let renditions = fixture.finish_stream("news").await;
    assert_eq!(renditions[0].list_discontinuities().len(), 1);
    // The sender's libsrt discards what it has not yet sent when it disconnects.
    let frame_count = count_samples(&renditions[0]);
    assert!(
        (2 * (FRAME_COUNT - 45)..=2 * FRAME_COUNT).contains(&frame_count),
        "{frame_count}"
    );
}
