// After a power cut of all origins, the hinted part and the open segment have new names.
// A busy machine can prolong the outage until a player gives up, so this is a measurement.

import { expect } from "@playwright/test";
import { test } from "./support/fixtures";
import type { PlayerKind } from "./support/player";

const NAME_WITH_INCARNATION = /\/[0-9a-f]{16}-[ps]\d+\.m4s/;
/** Each with whether the player reports the 503 for an old name as an error, before it continues. */
const CASES: [PlayerKind, string, boolean][] = [
  ["hls.js", "master.m3u8", false],
  ["Shaka", "master.m3u8", true],
  ["Shaka with config", "master.m3u8", false],
  ["Shaka with config", "manifest.mpd", false],
  ["dash.js", "manifest.mpd", true],
];

for (const [kind, file, mayReportErrors] of CASES) {
  test(`${kind} plays ${file} through a power cut of all origins`, async ({
    cluster,
    stream,
    openPlayer,
  }) => {
    const player = await openPlayer(kind, cluster.buildPlaybackUrl(stream, file));
    await player.resetState();
    await cluster.cutPowerOfOrigins();
    // More than a player buffers at the live edge.
    await expect.poll(async () => (await player.getState()).playedSeconds).toBeGreaterThan(10);
    const { urls, errors } = await player.getState();
    expect(urls.some((url) => NAME_WITH_INCARNATION.test(url))).toBe(true);
    if (!mayReportErrors) expect(errors).toEqual([]);
  });
}
