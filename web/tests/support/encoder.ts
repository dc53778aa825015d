import type { Cluster } from "./cluster";
import type { ProcessSet } from "./processes";

/** The resolution and kbit/s of each rendition. */
export const FULL_LADDER =
  "1280x720:3000 960x540:2000 768x432:1100 640x360:730 480x270:365 416x234:145";
export const SMALL_LADDER = "320x180:300 288x162:240 256x144:190 224x126:150 192x108:110 160x90:80";

/** Starts the ffmpeg command of docs/encoders.md. */
export function startEncoder(
  processes: ProcessSet,
  cluster: Cluster,
  stream: string,
  ladder: string,
) {
  return prepareEncoder(processes, cluster, stream, ladder)();
}

/** Loads ffmpeg, which waits for its source. The returned function starts the encoding without that delay. */
export function prepareEncoder(
  processes: ProcessSet,
  cluster: Cluster,
  stream: string,
  ladder: string,
) {
  const renditions = ladder.split(" ").map((rendition) => rendition.split(":"));
  const outputs = renditions.map(
    ([size, kbps], index) => `-map 0:v -s:v:${index} ${size} -b:v:${index} ${kbps}k`,
  );
  const options = `-nostdin -loglevel fatal -filter_threads 1 -re -f lavfi
    -graph_file pipe:0 -i source ${outputs.join(" ")}
    -c:v libx264 -preset ultrafast -tune zerolatency -g 60 -sc_threshold 0 -threads 1
    -map 0:a -c:a aac -f dash -streaming 1 -ldash 1 -seg_duration 2
    -frag_type duration -frag_duration 0.333 -use_timeline 0
    -format_options movflags=+cmaf -method PUT -ignore_io_errors 1 -http_opts`;
  const args = [
    ...options.split(/\s+/),
    `headers='Authorization: Bearer ${cluster.file.ingest_token}'`,
    `${cluster.getNode("gateway-1").http_url}/v1/cmaf/${stream}/run=${crypto.randomUUID()}/manifest.mpd`,
  ];
  const encoder = processes.start("ffmpeg", args, "inherit", "pipe");
  return () => {
    encoder.stdin?.end(`testsrc2=s=${renditions[0]?.[0]}:r=30[out0];sine=r=48000[out1]`);
    return encoder;
  };
}
