// A live captioner posts dated cues beside ffmpeg.

import { expect } from "@playwright/test";
import { startEncoder } from "./support/encoder";
import { test } from "./support/fixtures";
import { stopProcess } from "./support/processes";

const STREAM = "subtitled";
const PLAYERS = [
  ["hls.js", "master.m3u8"],
  ["Shaka with recovery", "master.m3u8"],
  ["Shaka", "manifest.mpd"],
  ["dash.js", "manifest.mpd"],
  ["Shaka", "master.m3u8"],
] as const;

test("all players display subtitles across a move between providers and an encoder restart", async ({
  cluster,
  processes,
  openPlayer,
}) => {
  const sendRequest = (method: string, path: string, body: string) =>
    fetch(`${cluster.getNode("origin-1").http_url}/v1/streams/${STREAM}/tracks/${path}`, {
      method,
      body,
      headers: { authorization: `Bearer ${cluster.file.ingest_token}` },
    });
  const encoder = startEncoder(processes, cluster, STREAM, "160x90:80");
  await cluster.waitForSegment(STREAM, 2);
  const track = { name: "english", kind: "text", bandwidth: 1000, codecs: "wvtt", language: "en" };
  expect((await sendRequest("PUT", "english", JSON.stringify(track))).status).toBe(201);
  await cluster.steerTo("a", STREAM);
  const players = await Promise.all(
    PLAYERS.map(([kind, file]) =>
      openPlayer(kind, cluster.buildPlaybackUrl(STREAM, `${file}?steering=true`)),
    ),
  );
  await Promise.all(players.map((player) => player.selectSubtitles()));
  const displayCue = async (text: string) => {
    const file = `WEBVTT\n\n00:00.000 --> 10:00.000\n${text}\n`;
    const path = `english/cues?date=${new Date().toISOString()}`;
    await expect.poll(async () => (await sendRequest("POST", path, file)).status).toBe(201);
    await Promise.all(players.map((player) => player.waitUntil(({ cues }) => cues.includes(text))));
  };
  await displayCue("Kick-off");

  await cluster.steerTo("b", STREAM);
  await Promise.all(players.map((player) => player.waitForPathway("edge-2")));
  await displayCue("Corner");

  // Stock Shaka with HLS freezes at this restart, also in a stream without subtitles (V22).
  await players.pop()?.page.close();
  await stopProcess(encoder, "SIGKILL");
  await new Promise((resolve) => setTimeout(resolve, 2000));
  startEncoder(processes, cluster, STREAM, "192x108:80");
  await Promise.all(
    players.map((player) => player.waitUntil((state) => state.videoHeight === 108)),
  );
  await displayCue("Goal");
});
