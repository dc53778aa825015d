//! Converts files with the real ffmpeg, without any timeout.

use livetier_cmaf::{Fragment, InitSection, Item, Splitter};
use tokio::{io::AsyncReadExt, sync::mpsc};

use super::*;
use crate::{
    feed::{Feed, InputSink},
    input::Container,
    ts::TsReader,
};

const H264: &str = "-c:v libx264 -preset ultrafast -g 20";

/// Encodes a transport stream with `arguments`, and returns the section and the fragments of each output.
async fn convert_source(
    arguments: &str,
    encodes_ladder: bool,
) -> Vec<(InitSection, Vec<Fragment>)> {
    let mut encoder = build_command("ffmpeg").unwrap();
    let source = encoder
        .args(arguments.split(' '))
        .args(["-f", "mpegts", "-"])
        .output()
        .await
        .unwrap();
    assert!(
        source.status.success(),
        "{}",
        String::from_utf8_lossy(&source.stderr)
    );
    let (inputs, mut receiver) = mpsc::channel(1);
    let sink = InputSink {
        inputs,
        decodes_video: encodes_ladder,
        stop: CancellationToken::new(),
    };
    let (mut reader, mut feed) = (TsReader::default(), Feed::new(Container::MpegTs, &sink));
    feed.write_events(reader.read_bytes(&source.stdout).unwrap())
        .await
        .unwrap();
    feed.finish(reader.finish()).await.unwrap();

    let mut input = receiver.recv().await.unwrap();
    assert!(!input.copies_audio);
    let (tracks, chunks) = probe_input(&mut input).await.unwrap();
    let outputs = plan_outputs(
        &tracks,
        &input.audio_names,
        input.copies_audio,
        encodes_ladder,
    )
    .unwrap();
    assert!(
        outputs
            .iter()
            .all(|output| chunks.iter().any(|chunk| chunk.track == output.source))
    );
    let directory = tempfile::tempdir().unwrap();
    let bind_socket =
        |output: &Output| UnixListener::bind(directory.path().join(&output.name)).unwrap();
    let listeners = Vec::from_iter(outputs.iter().map(bind_socket));
    let ffmpeg = spawn_converter(&input, &outputs, directory.path()).unwrap();
    let read_tracks = try_join_all(listeners.iter().map(read_track));
    tokio::try_join!(feed_converter(ffmpeg, chunks, input, |_| {}), read_tracks)
        .unwrap()
        .1
}

async fn read_track(listener: &UnixListener) -> Result<(InitSection, Vec<Fragment>)> {
    let mut bytes = Vec::new();
    listener.accept().await?.0.read_to_end(&mut bytes).await?;
    let items = Splitter::split_bytes(&bytes)?.into_iter();
    let mut items = items.map(|(Item::Init(bytes) | Item::Fragment(bytes))| bytes);
    let init = InitSection::parse(&items.next().context("no section")?)?;
    let fragments = items
        .map(|bytes| Fragment::parse(bytes, &init))
        .collect::<Result<_, _>>()?;
    Ok((init, fragments))
}

#[tokio::test]
async fn track_keeps_its_time_after_a_long_pause() {
    for pause in [
        "-vf select=not(between(t\\,2\\,15.99)) -fps_mode vfr",
        "-af aselect=not(between(t\\,2\\,16))",
    ] {
        let sources = "-f lavfi -i testsrc2=s=32x32:r=10:d=20 -f lavfi -i sine=r=8000:d=20";
        let tracks = convert_source(&format!("{sources} {H264} -c:a aac {pause}"), false).await;
        let [video_end_us, audio_end_us] =
            [0, 1].map(|index| tracks[index].1.last().unwrap().end_us);
        assert!(
            video_end_us.abs_diff(audio_end_us) < 300_000,
            "{video_end_us} {audio_end_us}"
        );
    }
}

#[tokio::test]
async fn surround_audio_gets_a_standard_channel_configuration() {
    for codec in ["ac3 -ac 6", "s302m -strict -2 -sample_fmt s16 -ac 8"] {
        let tracks =
            convert_source(&format!("-f lavfi -i sine=r=48000:d=1 -c:a {codec}"), false).await;
        // Tag 5 is the DecoderSpecificInfo. AAC-LC at 48 kHz with the configuration 6 follows its length.
        let section = &tracks[0].0.bytes;
        let offset = memchr::memmem::find(section, b"\x05\x80\x80\x80").unwrap() + 5;
        assert_eq!(section[offset..offset + 2], [0x11, 0xb0], "{codec}");
    }
}

#[tokio::test]
async fn ladder_keeps_every_frame_when_the_frame_rate_rises() {
    let times = "settb=1/90000,setpts=(min(N\\,120)/6+max(N-120\\,0)/30)/TB";
    let source = format!("-f lavfi -i testsrc2=s=32x32:r=6:d=40 -vf {times}");
    let arguments = format!("{source} -fps_mode passthrough -enc_time_base 1:90000 {H264}");
    let tracks = convert_source(&arguments, true).await;
    let frame_count: u64 = tracks[0]
        .1
        .iter()
        .map(|fragment| fragment.sample_count)
        .sum();
    assert_eq!(frame_count, 20 * 6 + 4 * 30);
}

#[tokio::test]
async fn ladder_converts_hdr_to_bt709() {
    for transfer in ["smpte2084", "arib-std-b67"] {
        let source = format!("-f lavfi -i testsrc2=s=32x32:d=1,setparams=color_trc={transfer}");
        let tracks = convert_source(&format!("{source} {H264} -color_trc {transfer}"), true).await;
        assert_eq!(tracks[0].0.transfer_characteristics, Some(1));
    }
}

#[tokio::test]
async fn hevc_keeps_its_run_and_its_changing_picture_parameter_sets() {
    let source =
        "-f lavfi -i testsrc2=s=64x64:r=10:d=6,noise=alls=80:allf=t:enable=lt(mod(t\\,2)\\,1)";
    let parameters =
        "log-level=none:pools=none:keyint=10:min-keyint=10:repeat-headers=1:opt-qp-pps=1";
    let arguments = format!("{source} -c:v libx265 -x265-params {parameters}");
    let (init, fragments) = convert_source(&arguments, false).await.remove(0);
    let frame_count: u64 = fragments.iter().map(|fragment| fragment.sample_count).sum();
    assert_eq!(frame_count, 60);
    // The header of a picture parameter set, after the lowest bytes of its length.
    let has_picture_set = |fragment: &&Fragment| {
        (fragment.bytes.array_windows()).any(|bytes| matches!(bytes, [0, 0, 0, _, 0x44, 1]))
    };
    assert_eq!(fragments.iter().filter(has_picture_set).count(), 6);
    let section = livetier_cmaf::convert_hev1_to_hvc1(&init.bytes).unwrap();
    assert!(
        InitSection::parse(&section)
            .unwrap()
            .codecs
            .starts_with("hvc1.")
    );
    // Each array of parameter sets is complete, and has one entry.
    for header in [0xa0, 0xa1, 0xa2] {
        assert!(memchr::memmem::find(&section, &[header, 0, 1]).is_some());
    }
}
