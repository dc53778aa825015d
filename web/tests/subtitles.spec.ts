// A live captioner posts dated cues beside ffmpeg.

import { expect } from "@playwright/test";
import type { Cluster } from "./support/cluster";
import { prepareEncoder, startEncoder } from "./support/encoder";
import { test } from "./support/fixtures";
import { stopProcess } from "./support/processes";

const STREAM = "subtitled";
const PLAYERS = [
  ["hls.js with loader", "master.m3u8"],
  ["Shaka with recovery", "master.m3u8"],
  ["Shaka", "manifest.mpd"],
  ["dash.js", "manifest.mpd"],
  ["hls.js", "master.m3u8"],
  ["Shaka", "master.m3u8"],
] as const;
const TEXT_TRACK = {
  name: "english",
  kind: "text",
  bandwidth: 1000,
  codecs: "wvtt",
  language: "en",
};

function sendTrackRequest(
  cluster: Cluster,
  stream: string,
  method: string,
  path: string,
  body: string,
) {
  return fetch(`${cluster.getNode("origin-1").http_url}/v1/streams/${stream}/tracks/${path}`, {
    method,
    body,
    headers: { authorization: `Bearer ${cluster.file.ingest_token}` },
  });
}

test("all players display subtitles across a move between providers and an encoder restart", async ({
  cluster,
  processes,
  openPlayer,
}) => {
  const sendRequest = (method: string, path: string, body: string) =>
    sendTrackRequest(cluster, STREAM, method, path, body);
  const encoder = startEncoder(processes, cluster, STREAM, "160x90:80");
  const startSecondEncoder = prepareEncoder(processes, cluster, STREAM, "192x108:80");
  await cluster.waitForSegment(STREAM, 2);
  expect((await sendRequest("PUT", "english", JSON.stringify(TEXT_TRACK))).status).toBe(201);
  await cluster.steerTo("a", STREAM);
  const players = await Promise.all(
    PLAYERS.map(([kind, file]) =>
      openPlayer(kind, cluster.buildPlaybackUrl(STREAM, `${file}?steering=true`)),
    ),
  );
  const steeredPlayers = [...players];
  players.unshift(await openPlayer("hls.js", cluster.buildPlaybackUrl(STREAM, "master.m3u8")));
  await Promise.all(players.map((player) => player.selectSubtitles()));
  const displayCue = async (text: string) => {
    const file = `WEBVTT\n\n00:00.000 --> 10:00.000\n${text}\n`;
    const path = `english/cues?date=${new Date().toISOString()}`;
    await expect.poll(async () => (await sendRequest("POST", path, file)).status).toBe(201);
    await Promise.all(players.map((player) => player.waitUntil(({ cues }) => cues.includes(text))));
  };
  await displayCue("Kick-off");

  await cluster.steerTo("b", STREAM);
  await Promise.all(steeredPlayers.map((player) => player.waitForPathway("edge-2")));
  await displayCue("Corner");

  // Stock Shaka with HLS freezes at this restart, also in a stream without subtitles (V22).
  await players.pop()?.page.close();
  await stopProcess(encoder, "SIGKILL");
  await new Promise((resolve) => setTimeout(resolve, 2000));
  startSecondEncoder();
  await Promise.all(
    players.map((player) => player.waitUntil((state) => state.videoHeight === 108)),
  );
  await displayCue("Goal");
});

test("hls.js with subtitles plays through pauses that outlast its blocking reloads", async ({
  cluster,
  processes,
  openPlayer,
}) => {
  const encoder = startEncoder(processes, cluster, "paused", "160x90:80");
  await cluster.waitForSegment("paused", 2);
  const track = JSON.stringify(TEXT_TRACK);
  expect((await sendTrackRequest(cluster, "paused", "PUT", "english", track)).status).toBe(201);
  const player = await openPlayer("hls.js", cluster.buildPlaybackUrl("paused", "master.m3u8"));
  await player.selectSubtitles();
  for (let index = 0; index < 4; index++) {
    await player.resetState();
    await player.waitUntil(({ urls }) => urls.some((url) => /english.*_HLS_part/.test(url)));
    encoder.kill("SIGSTOP");
    await new Promise((resolve) => setTimeout(resolve, 2800));
    encoder.kill("SIGCONT");
    await player.playFor(4);
  }
});
