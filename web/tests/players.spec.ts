// Unmodified player libraries against ffmpeg, through all three tiers.

import { expect } from "@playwright/test";
import { startEncoder } from "./support/encoder";
import { test } from "./support/fixtures";
import { fetchStatus, stopProcess } from "./support/processes";

const PLAYERS = [
  { kind: "hls.js", liveFile: "master.m3u8", rewindFile: "dvr.m3u8" },
  { kind: "Shaka", liveFile: "master.m3u8", rewindFile: "dvr.m3u8" },
  { kind: "dash.js", liveFile: "manifest.mpd", rewindFile: "manifest.mpd" },
] as const;

for (const { kind, liveFile, rewindFile } of PLAYERS) {
  test(`${kind} plays and follows steering`, async ({ cluster, stream, openPlayer }) => {
    await cluster.steerTo("a", stream);
    const player = await openPlayer(
      kind,
      cluster.buildPlaybackUrl(stream, `${liveFile}?steering=true`),
    );
    await player.playFor(4);
    await player.waitForPathway("edge-1");
    if (kind !== "dash.js")
      await player.waitUntil(({ urls }) => urls.some((url) => url.includes("_HLS_part=")));
    await cluster.steerTo("b", stream);
    await player.waitForPathway("edge-2");
    await player.playFor(3);
  });

  test(`${kind} rewinds`, async ({ cluster, processes, openPlayer }) => {
    const stream = `rewind-${kind}`;
    cluster.startCommand(processes, `publish --stream ${stream} --demo --prefill 90`);
    await cluster.waitForSegment(stream, 46);
    const player = await openPlayer(kind, cluster.buildPlaybackUrl(stream, rewindFile));
    await player.seekBy(-60);
    await player.playFor(2);
    expect((await player.getState()).latencies.at(-1)).toBeGreaterThan(55);
  });
}

test("all players cross an encoder restart with another resolution", async ({
  cluster,
  processes,
  openPlayer,
}) => {
  const encoder = startEncoder(processes, cluster, "restart", "160x90:80");
  await cluster.waitForSegment("restart", 3);
  const players = await Promise.all(
    PLAYERS.map(({ kind, liveFile }) =>
      openPlayer(kind, cluster.buildPlaybackUrl("restart", liveFile)),
    ),
  );
  // A segment that only one track has begun becomes a gap in the other, which dash.js reports as an error.
  await cluster.waitForCommonSegment("restart");
  await stopProcess(encoder, "SIGKILL");
  startEncoder(processes, cluster, "restart", "192x108:80");
  for (const [index, player] of players.entries()) {
    await test.step(`${PLAYERS[index]?.kind}`, async () => {
      await player.waitUntil(({ videoHeight }) => videoHeight === 108);
      await player.playFor(2);
    });
  }
});

test("all players carry a playback token across pathways", async ({
  cluster,
  processes,
  stream,
  openPlayer,
}) => {
  await cluster.configureEdges("protected_streams", ["paid"]);
  cluster.startCommand(processes, "publish --stream paid --demo --prefill 8");
  await cluster.waitForSegment("paid", 4);
  await cluster.steerTo("a", stream);
  expect(await fetchStatus(`${cluster.getNode("edge-1").http_url}/live/paid/master.m3u8`)).toBe(
    403,
  );

  const query = `?steering=true&token=${await cluster.runCommand("playback-token create --stream paid")}`;
  const players = await Promise.all(
    PLAYERS.map(({ kind, liveFile }) =>
      openPlayer(kind, cluster.buildPlaybackUrl("paid", liveFile + query)),
    ),
  );
  await cluster.steerTo("b", stream);
  await Promise.all(players.map((player) => player.waitForPathway("edge-2")));
  await Promise.all(players.map((player) => player.playFor(3)));
});
