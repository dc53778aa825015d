import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import type { Cluster } from "./cluster";
import { allocatePorts, type ProcessSet, stopProcess } from "./processes";

/** Shaka Packager, from `npm install shaka-packager`. */
const PACKAGER = process.env.PACKAGER ?? "packager";
const KEY_ID = "000102030405060708090a0b0c0d0e0f";
const KEY = "00112233445566778899aabbccddeeff";

/** Starts the encrypting encoder of docs/encryption.md, and returns a function that kills it. */
export async function startEncryptingEncoder(
  processes: ProcessSet,
  cluster: Cluster,
  stream: string,
  encryptionFlags: string,
) {
  const input = `udp://127.0.0.1:${await allocatePorts(1)}`;
  const url = new URL(cluster.getNode("gateway-1").http_url);
  Object.assign(url, { username: "encoder", password: cluster.file.ingest_token });
  url.pathname = `/v1/cmaf/${stream}/run=${crypto.randomUUID()}`;
  const tracks = ["video", "audio"].map(
    (kind) =>
      `in=${input},stream=${kind},init_segment=${url}/${kind}/init.mp4,segment_template=${url}/${kind}/$Number$.m4s`,
  );
  const packagerFlags = `--segment_duration 2 --low_latency_dash_mode=true --io_block_size 4096
    --utc_timings urn:mpeg:dash:utc:direct:2014=unused --mpd_output ${url}/manifest.mpd
    --enable_raw_key_encryption --keys label=:key_id=${KEY_ID}:key=${KEY}
    --protection_systems CommonSystem,Widevine,PlayReady ${encryptionFlags}`;
  const ffmpegFlags = `-nostdin -loglevel fatal -filter_threads 1 -re -f lavfi
    -i testsrc2=s=320x180:r=30[out0];sine=r=48000[out1] -c:v libx264 -preset ultrafast
    -tune zerolatency -b:v 300k -g 60 -sc_threshold 0 -threads 1 -c:a aac -f mpegts -muxdelay 0
    ${input}?pkt_size=1316`;
  const children = [
    processes.start(PACKAGER, [...tracks, ...packagerFlags.split(/\s+/)], "ignore"),
    processes.start("ffmpeg", ffmpegFlags.split(/\s+/)),
  ];
  return () => Promise.all(children.map((child) => stopProcess(child, "SIGKILL")));
}

/** Starts a ClearKey licence server. A GET request returns all keys if `hasRotation`, or else null. */
export async function startLicenseServer(hasRotation: boolean) {
  // Shaka Packager derives each later key and identifier by rotating the bytes of the first.
  const rotateBytes = (hex: string, count: number) =>
    Buffer.from(hex.slice(2 * count) + hex.slice(0, 2 * count), "hex").toString("base64url");
  const allKeys = Object.fromEntries(
    Array.from({ length: 16 }, (_, count) => [rotateBytes(KEY_ID, count), rotateBytes(KEY, count)]),
  );
  const server = createServer(async (request, response) => {
    response.setHeader("access-control-allow-origin", "*");
    response.setHeader("access-control-allow-headers", "*");
    if (request.method !== "POST")
      return response.end(JSON.stringify(hasRotation ? allKeys : null));
    const { kids } = (await json(request)) as { kids: string[] };
    const keys = kids.map((kid) => ({ kty: "oct", kid, k: allKeys[kid] }));
    return response.end(JSON.stringify({ keys }));
  });
  const port = await allocatePorts(1);
  await once(server.listen(port, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${port}/`;
}
