// Players whose connection an edge has shed continue once it has room again.

import { setTimeout } from "node:timers/promises";
import { expect } from "@playwright/test";
import { test } from "./support/fixtures";

const CASES = [
  ["hls.js", "master.m3u8"],
  ["Shaka", "master.m3u8"],
  ["dash.js", "manifest.mpd"],
] as const;
const SENIOR_CONNECTION_COUNT = 8;
const OVERLOAD_MS = 10_000;

test.beforeAll(({ cluster }) => cluster.configureEdges("link_mbit_per_s", 2));
test.afterAll(({ cluster }) => cluster.configureEdges("link_mbit_per_s", 100_000));

for (const [kind, file] of CASES) {
  test(`${kind} continues after it was shed`, async ({ cluster, stream, openPlayer }) => {
    const edge = cluster.getNode("edge-1");
    const countShedViewers = async () => {
      const metrics = await (await fetch(`${edge.admin_url}/metrics`)).text();
      return Number(metrics.match(/^livetier_edge_shed_viewers_total (\d+)/m)?.[1]);
    };
    const directory = `${edge.http_url}/live/${stream}/`;
    const multivariant = await (await fetch(`${directory}master.m3u8`)).text();
    const playlistUrl = new URL(multivariant.match(/^[^#].*\.m3u8/m)?.[0] ?? "", directory);
    const playlist = await (await fetch(playlistUrl)).text();
    const sectionUrl = new URL(playlist.match(/MAP:URI="(.*?)"/)?.[1] ?? "", playlistUrl);

    // These clients are admitted before the player, and fill the link while `delayMs` is 0.
    let delayMs: number | null = 500;
    const seniorClients = Array.from({ length: SENIOR_CONNECTION_COUNT }, async () => {
      while (delayMs !== null) {
        await (await fetch(sectionUrl)).arrayBuffer();
        if (delayMs) await setTimeout(delayMs);
      }
    });
    const player = await openPlayer(kind, cluster.buildPlaybackUrl(stream, file));
    await player.playFor(2);
    const initialCount = await countShedViewers();
    const refusal = player.page.waitForResponse((response) => response.status() === 503, {
      timeout: 0,
    });
    delayMs = 0;
    await refusal;
    await setTimeout(OVERLOAD_MS);
    delayMs = null;
    await Promise.all(seniorClients);
    expect(await countShedViewers()).toBeGreaterThan(initialCount);
    await player.playFor(6);
  });
}
