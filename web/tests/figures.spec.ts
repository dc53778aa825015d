// The figures for each stream, from a real player.

import { expect } from "@playwright/test";
import { test } from "./support/fixtures";
import { Player } from "./support/player";

test("a viewer, its bytes and its stall count for its stream", async ({
  cluster,
  processes,
  page,
  siteUrl,
}) => {
  const publisher = cluster.startCommand(processes, "publish --stream counted --demo --prefill 8");
  await cluster.waitForSegment("counted", 4);
  const url = cluster.buildPlaybackUrl("counted", "master.m3u8");
  await page.route("**/hls.min.js", async (route) => {
    const library = await (await route.fetch()).text();
    await route.fulfill({ body: `${library}\nHls.DefaultConfig.cmcd = {};` });
  });
  const player = new Player(page);
  await player.start(siteUrl, "hls.js", url);
  const fetchMetrics = async () =>
    (await fetch(`${cluster.getNode("edge-1").admin_url}/metrics`)).text();
  await expect.poll(fetchMetrics).toContain('livetier_edge_stream_viewers{stream="counted"} 1\n');

  publisher.kill("SIGSTOP");
  try {
    await player.waitUntil(({ ongoingStallMs }) => ongoingStallMs > 1000);
  } finally {
    publisher.kill("SIGCONT");
  }
  await expect
    .poll(() => cluster.runCommand("status"))
    .toMatch(/Stream counted: idle [\d.]+ s, viewers 1, sent (?!0\.0)[\d.]+ MB, stalls [1-9]/);
});
