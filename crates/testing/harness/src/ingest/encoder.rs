//! The command line of ffmpeg, with the muxer options that docs/encoders.md recommends.

use livetier_cluster::ProcessSpec;

use super::Ingest;

const FRAME_RATE: f64 = 30.0;
const MIN_KBPS: f64 = 16.0;

/// One ffmpeg process.
#[derive(Clone, Copy)]
pub struct EncoderRun {
    pub encoder: usize,
    /// Unique in the scenario. It changes the picture and the sound, so no two runs share a fragment.
    pub number: usize,
    pub is_resized: bool,
}

impl EncoderRun {
    /// Sends the stream of `ingest` to `address` in real time.
    pub fn build_command(&self, ingest: &Ingest, address: &str) -> ProcessSpec {
        let (stream, number) = (&ingest.stream, self.number);
        let segment_s = stream.segment_duration_s;
        let part_s = (segment_s / f64::from(stream.parts_per_segment) * 1e3).floor() / 1e3;
        let segment_frames = (segment_s * FRAME_RATE).round() as u32;
        let cycle_frames = match ingest.spec.short_segment_every {
            Some(count) => count * segment_frames - segment_frames / 2,
            None => segment_frames,
        };
        let command = format!(
            "-nostdin -loglevel warning -re -f lavfi \
             -i testsrc2=s=160x96:r={FRAME_RATE},hue=h={hue}[out0];anoisesrc=r=48000:a=0.1:seed={number}[out1] \
             -filter_threads 1 {ladder} -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 \
             -nal-hrd cbr -sc_threshold 0 -g 100000 -c:a aac -aac_coder fast \
             -force_key_frames expr:eq(mod(mod(n,{cycle_frames}),{segment_frames}),0) \
             -f dash -streaming 1 -ldash 1 -seg_duration {segment_s} -frag_type duration \
             -frag_duration {part_s} -use_timeline 0 -format_options movflags=+cmaf -method PUT \
             -ignore_io_errors 1 -adaptation_sets",
            hue = number * 37,
            ladder = self.format_ladder(ingest),
        );
        // With a short nominal duration, each key frame starts a video segment.
        let video_set = format!("id=0,seg_duration={},streams=v", segment_s / 4.0);
        let sets = [
            (&stream.video_kbps, &*video_set),
            (&stream.audio_kbps, "id=1,streams=a"),
        ];
        let sets = sets.iter().filter(|(rates, _)| !rates.is_empty());
        let sets = Vec::from_iter(sets.map(|(_, set)| *set)).join(" ");
        let url = format!("http://{address}/manifest.mpd");
        let arguments = command.split_whitespace().chain([&*sets, &url]);
        ProcessSpec {
            program: "ffmpeg".into(),
            arguments: arguments.map(Into::into).collect(),
            environment: vec![("no_proxy".into(), "*".into())],
            log_path: ingest
                .options
                .build_log_path(&format!("encoder-{}", self.encoder + 1)),
            ..ProcessSpec::default()
        }
    }

    /// The pictures are small, to save CPU time. Filler data brings them to their bitrates.
    fn format_ladder(&self, ingest: &Ingest) -> String {
        let stream = &ingest.stream;
        let scale_rate = |kbps: &u32| (f64::from(*kbps) * stream.size_scale).max(MIN_KBPS).round();
        let video = stream.video_kbps.iter().map(scale_rate).enumerate();
        let video = video.map(|(index, kbps)| {
            let (width, height) = (64 + 16 * index, if self.is_resized { 64 } else { 48 });
            let rates =
                ["b", "maxrate", "bufsize"].map(|option| format!("-{option}:v:{index} {kbps}k"));
            format!(
                "-map 0:v -s:v:{index} {width}x{height} {} ",
                rates.join(" ")
            )
        });
        let audio = stream.audio_kbps.iter().map(scale_rate).enumerate();
        let audio =
            audio.map(|(index, kbps)| format!("-map 0:a -b:a:{index} {}k ", kbps + index as f64));
        video.chain(audio).collect()
    }
}
