// After a power cut of all origins, the hinted part and the open segment have new names.

import { expect } from "@playwright/test";
import { test } from "./support/fixtures";
import type { PlayerKind } from "./support/player";

const NAME_WITH_INCARNATION = /\/[0-9a-f]{16}-[ps]\d+\.m4s/;
const CASES: [PlayerKind, string][] = [
  ["hls.js", "master.m3u8"],
  ["hls.js with loader", "master.m3u8"],
  ["Shaka", "master.m3u8"],
  ["Shaka with config", "master.m3u8"],
  ["Shaka with config", "manifest.mpd"],
  ["dash.js", "manifest.mpd"],
];

for (const [kind, file] of CASES) {
  test(`${kind} plays ${file} through a power cut of all origins`, async ({
    cluster,
    stream,
    openPlayer,
  }) => {
    const player = await openPlayer(kind, cluster.buildPlaybackUrl(stream, file));
    await player.playFor(2);
    await player.resetState();
    await cluster.cutPowerOfOrigins();
    await player.playFor(10);
    const { successfulUrls, stallMs, skippedSeconds } = await player.getState();
    console.log(kind, file, stallMs, skippedSeconds);
    if (!process.env.CONTROL) expect(successfulUrls.some((url) => NAME_WITH_INCARNATION.test(url))).toBe(true);
  });
}
