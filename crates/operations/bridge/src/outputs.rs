//! Chooses the published tracks of an input, and ffmpeg's options for each.

use anyhow::{Result, bail, ensure};

use crate::{input::TrackKey, jitter, probe::InputTrack};

/// The height and the kbit/s of each rendition of `--ladder`.
const LADDER: [(u32, u32); 5] = [
    (1080, 6000),
    (720, 3000),
    (540, 1600),
    (360, 800),
    (234, 300),
];
/// A stream has up to 64 tracks.
const MAX_AUDIO_TRACK_COUNT: usize = 32;
/// The offset keeps the decode times of reordered frames positive, and is the same in all tracks.
const MUXER_OPTIONS: &str = "-f mp4 -frag_duration 333000 -flush_packets 1 -use_editlist 0 \
    -avoid_negative_ts disabled -output_ts_offset 2 \
    -movflags +cmaf+empty_moov+delay_moov+default_base_moof+frag_discont+skip_trailer";
/// Converts HDR to BT.709, because no player shows 8-bit H.264 as HDR.
const TONE_MAPPING: &str = "setparams=colorspace=bt2020nc:color_primaries=bt2020,\
    zscale=t=linear:npl=100,format=gbrpf32le,zscale=p=bt709,tonemap=hable:desat=0,\
    zscale=t=bt709:m=bt709:r=tv,";
/// Browsers play samples back to back, so lost ones are replaced by silence to keep lip sync. Other
/// layouts would need a program config element, which Chromium refuses.
const AUDIO_FILTERS: &str =
    "aresample=async=1:min_hard_comp=0.01,aformat=channel_layouts=mono|stereo|5.1";

/// One track of the run.
#[derive(Debug)]
pub(crate) struct Output {
    pub name: String,
    pub source: TrackKey,
    /// What happens to the track, for the log.
    pub description: String,
    /// Separated by spaces. No option has text of the sender.
    pub options: String,
}

/// Returns the outputs for the first video track and each audio track that has media.
pub(crate) fn plan_outputs(
    tracks: &[InputTrack],
    audio_names: &[(TrackKey, String)],
    copies_audio: bool,
    encodes_ladder: bool,
) -> Result<Vec<Output>> {
    let mut outputs = match tracks.iter().find(|track| track.codec_type == "video") {
        Some(video) if video.codec_name.is_empty() => bail!("ffmpeg does not know its video codec"),
        Some(video) if video.height == 0 && video.codec_name == "flashsv" => {
            bail!("its video is probably enhanced RTMP, which needs ffmpeg 6.1 or later")
        }
        Some(video) if video.height == 0 => bail!(
            "its {} video has no key frame that ffmpeg can read",
            video.codec_name
        ),
        Some(video) if encodes_ladder => plan_ladder(video),
        Some(video) => vec![plan_video_copy(video)?],
        None => Vec::new(),
    };
    let audio_tracks = tracks.iter().filter(|track| track.codec_type == "audio");
    for (index, audio) in audio_tracks.enumerate() {
        ensure!(
            index < MAX_AUDIO_TRACK_COUNT,
            "it has over {MAX_AUDIO_TRACK_COUNT} audio tracks"
        );
        match audio_names.iter().find(|(key, _)| *key == audio.get_key()) {
            Some((_, name)) if audio.channels > 0 => {
                outputs.push(plan_audio(audio, name, copies_audio));
            }
            _ => tracing::warn!(
                "track {} is left out, because it began without usable audio",
                audio.index
            ),
        }
    }
    for track in tracks
        .iter()
        .filter(|track| !["video", "audio"].contains(&&*track.codec_type))
    {
        tracing::warn!(
            "track {} ({}) is left out, because it is neither video nor audio",
            track.index,
            track.codec_name
        );
    }
    ensure!(!outputs.is_empty(), "it has neither video nor audio");
    Ok(outputs)
}

fn plan_video_copy(video: &InputTrack) -> Result<Output> {
    let tag = match &*video.codec_name {
        "h264" => "avc1",
        // With `hvc1`, newer versions of ffmpeg remove the parameter sets from the samples.
        "hevc" => "hev1",
        "av1" => "av01",
        "vp9" => "vp09",
        codec => bail!("browsers cannot play its {codec} video; send H.264, or add --ladder"),
    };
    Ok(Output {
        name: "video".into(),
        source: video.get_key(),
        description: format!("{} {}p, copied", video.codec_name, video.height),
        options: format!(
            "-map 0:{} -c copy -tag:v {tag} {MUXER_OPTIONS}+frag_keyframe",
            video.index
        ),
    })
}

/// The highest rendition has the input's height, up to that of the ladder.
///
/// The frame rate can rise after the probe. With a time base from that rate ffmpeg would drop frames,
/// and with `force-cfr` x264 would exceed the bit rate.
fn plan_ladder(video: &InputTrack) -> Vec<Output> {
    let top_index = LADDER
        .iter()
        .rposition(|&(height, _)| height >= video.height & !1);
    let tone_mapping = match &*video.color_transfer {
        "smpte2084" | "arib-std-b67" => TONE_MAPPING,
        _ => "",
    };
    let plan_rendition = |&(height, kbit_per_s): &(u32, u32)| {
        let height = height.min(video.height) & !1;
        Output {
            name: format!("{height}p"),
            source: video.get_key(),
            description: format!("{} to h264 at {kbit_per_s} kbit/s", video.codec_name),
            options: format!(
                "-map 0:{} -vf yadif=deint=interlaced,scale=-2:{height},{tone_mapping}format=yuv420p \
                 -fps_mode vfr -enc_time_base 1:90000 -x264-params force-cfr=0 \
                 -c:v libx264 -preset veryfast -tune zerolatency -b:v {kbit_per_s}k \
                 -maxrate {kbit_per_s}k -bufsize {kbit_per_s}k -g 1000 -sc_threshold 0 \
                 -force_key_frames expr:gte(t,if(n_forced,prev_forced_t+1.999,0)) {MUXER_OPTIONS}+frag_keyframe",
                video.index
            ),
        }
    };
    LADDER[top_index.unwrap_or(0)..]
        .iter()
        .map(plan_rendition)
        .collect()
}

fn plan_audio(audio: &InputTrack, name: &str, copies_audio: bool) -> Output {
    let kbit_per_s = (96 * audio.channels).min(384);
    // Any frame in MPEG-TS can change the channels or the sample rate, which CMAF states only once.
    let (treatment, codec_options) = match copies_audio {
        true => ("copied", "-c copy -tag:a mp4a".into()),
        false => (
            "encoded as aac",
            format!(
                "-af {},{AUDIO_FILTERS} -c:a aac -b:a {kbit_per_s}k",
                jitter::format_filter()
            ),
        ),
    };
    Output {
        name: name.into(),
        source: audio.get_key(),
        description: format!("{}, {treatment}", audio.codec_name),
        options: format!("-map 0:{} {codec_options} {MUXER_OPTIONS}", audio.index),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn list_names(tracks: Value, encodes_ladder: bool) -> Result<Vec<String>> {
        let tracks: Vec<InputTrack> = serde_json::from_value(tracks).unwrap();
        let outputs = plan_outputs(&tracks, &[], false, encodes_ladder)?;
        Ok(outputs.into_iter().map(|output| output.name).collect())
    }

    #[test]
    fn ladder_begins_at_the_height_of_the_input() {
        for (height, expected_names) in [
            (2160, "1080p 720p 540p 360p 234p"),
            (720, "720p 540p 360p 234p"),
            (577, "576p 540p 360p 234p"),
            (361, "360p 234p"),
            (96, "96p"),
        ] {
            let tracks =
                json!([{"codec_type": "video", "codec_name": "mpeg2video", "height": height}]);
            assert_eq!(list_names(tracks, true).unwrap().join(" "), expected_names);
        }
    }

    #[test]
    fn aac_is_copied_only_if_the_input_allows_it() {
        let track = json!({"codec_type": "audio", "codec_name": "aac", "channels": 2});
        let tracks: [InputTrack; 1] = [serde_json::from_value(track).unwrap()];
        let names = [(tracks[0].get_key(), "audio".into())];
        for copies_audio in [true, false] {
            let outputs = plan_outputs(&tracks, &names, copies_audio, false).unwrap();
            assert_eq!(outputs[0].options.contains("-c copy"), copies_audio);
        }
    }

    /// Returns the samples of 5 s of a tone whose frames of 20 ms have the times `expression` in seconds.
    async fn filter_tone(expression: &str) -> Vec<u8> {
        let filters = format!(
            "asetpts='round(({expression})/TB)',{},{AUDIO_FILTERS}",
            jitter::format_filter()
        );
        let mut ffmpeg = crate::engine::build_command("ffmpeg").unwrap();
        ffmpeg.args(["-f", "lavfi", "-i", "sine=r=8000:d=5:samples_per_frame=160"]);
        let output = ffmpeg.args(["-af", &filters, "-f", "s16le", "-"]).output();
        output.await.unwrap().stdout
    }

    #[tokio::test]
    async fn silence_replaces_lost_audio_but_no_audio_that_is_stamped_late() {
        let exact = filter_tone("15+T").await;
        assert_eq!(exact.len(), 2 * 5 * 8000);
        for expression in ["15+T+0.05*random(0)", "15+max(T,floor(T)+0.3*gte(T,1))"] {
            assert!(filter_tone(expression).await == exact, "{expression}");
        }
        for loss_ms in [100, 500, 3000] {
            let samples = filter_tone(&format!("15+T+gte(T,2)*{loss_ms}/1000")).await;
            assert_eq!(samples.len() - exact.len(), 2 * 8 * loss_ms);
        }
    }

    #[test]
    fn unusable_input_names_its_cause() {
        for (tracks, expected_error) in [
            (json!([{"codec_type": "data"}]), "neither video nor audio"),
            (
                json!([{"codec_type": "video", "codec_name": "flashsv"}]),
                "ffmpeg 6.1",
            ),
            (
                json!([{"codec_type": "video", "codec_name": "h264"}]),
                "no key frame",
            ),
            (
                json!([{"codec_type": "video", "codec_name": "mpeg2video", "height": 576}]),
                "add --ladder",
            ),
        ] {
            let error = list_names(tracks, false).unwrap_err().to_string();
            assert!(error.contains(expected_error), "{error}");
        }
    }
}
