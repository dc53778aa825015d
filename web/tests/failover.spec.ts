// The hls.js loader and the Shaka configuration. playback.measure.ts judges their stalls.

import { FAULTS, prepareFaults, runWithFault } from "./support/faults";
import { test } from "./support/fixtures";

test.beforeAll(({ cluster }) => prepareFaults(cluster));

for (const fault of FAULTS) {
  test(`configured players leave a provider that is ${fault}`, async ({
    cluster,
    stream,
    openPlayer,
  }) => {
    await cluster.steerTo("a", stream);
    const url = cluster.buildPlaybackUrl(stream, "master.m3u8?steering=true");
    const players = await Promise.all([
      openPlayer("hls.js with loader", url),
      openPlayer("Shaka with config", url),
      openPlayer("Shaka with recovery", url),
    ]);
    await runWithFault(fault, cluster, stream, async () => {
      await Promise.all(players.map((player) => player.waitForPathway("edge-2")));
      await Promise.all(players.map((player) => player.playFor(3)));
    });
  });
}
