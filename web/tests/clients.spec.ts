// Clients outside the browser.

import { stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "@playwright/test";
import type { Cluster } from "./support/cluster";
import { test } from "./support/fixtures";
import { allocatePorts, fetchStatus, runProgram } from "./support/processes";

/** More than the 3 segments behind the live edge at which plain HLS clients start. */
const DURATION_S = 8;
const FRAME_COUNT = 30 * DURATION_S;

test("ffmpeg, mpv and GStreamer decode the stream as plain HLS", async ({ cluster, stream }) => {
  const url = buildUrl(cluster, stream);
  await Promise.all([
    decodeWithFfmpeg(url),
    decodeWithMpv(url, cluster.directory),
    decodeWithGstreamer(url),
  ]);
});

test("MediaMTX relays the stream as an LL-HLS client", async ({ cluster, processes, stream }) => {
  const program = process.env.MEDIAMTX_BINARY;
  if (!program) return test.skip(true, "MEDIAMTX_BINARY is not set; Debian does not package it");
  const [port, configPath] = [await allocatePorts(1), join(cluster.directory, "mediamtx.yml")];
  const listeners = {
    rtsp: false,
    rtmp: false,
    webrtc: false,
    srt: false,
    hlsAddress: `127.0.0.1:${port}`,
  };
  await writeFile(
    configPath,
    JSON.stringify({ ...listeners, paths: { relay: { source: buildUrl(cluster, stream) } } }),
  );
  processes.start(program, [configPath]);
  const relayUrl = `http://127.0.0.1:${port}/relay/index.m3u8`;
  await expect.poll(() => fetchStatus(relayUrl)).toBe(200);
  await decodeWithFfmpeg(relayUrl);
});

function buildUrl(cluster: Cluster, stream: string) {
  return `${cluster.getNode("edge-1").http_url}/live/${stream}/master.m3u8`;
}

async function decodeWithFfmpeg(url: string) {
  const flags = `-nostdin -loglevel error -xerror -i ${url} -t ${DURATION_S + 1} -f framecrc -`;
  const { stdout } = await runProgram("ffmpeg", flags.split(" "));
  for (const framePattern of [/^0,/gm, /^1,/gm]) {
    expect(stdout.match(framePattern)?.length).toBeGreaterThanOrEqual(FRAME_COUNT);
  }
}

async function decodeWithMpv(url: string, directory: string) {
  const path = join(directory, "mpv.gray");
  const flags = `--no-config --ytdl=no --audio=no --frames=${FRAME_COUNT} --vf=scale=4:4,format=gray --of=rawvideo --ovc=rawvideo`;
  await runProgram("mpv", [...flags.split(" "), `--o=${path}`, url]);
  expect((await stat(path)).size).toBe(4 * 4 * FRAME_COUNT);
}

async function decodeWithGstreamer(url: string) {
  const sinks = [`video-sink=checksumsink`, "audio-sink=fakesink"];
  const filter = `video-filter="identity eos-after=${FRAME_COUNT + 1}"`;
  const { stdout } = await runProgram("gst-launch-1.0", [
    "-q",
    "playbin3",
    `uri=${url}`,
    "flags=video+native-video",
    filter,
    ...sinks,
  ]);
  expect(stdout.trim().split("\n").length).toBeGreaterThanOrEqual(FRAME_COUNT);
}
