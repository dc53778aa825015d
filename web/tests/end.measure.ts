// The end of a stream cancels the hinted part, which Shaka has already requested.

import { startEncoder } from "./support/encoder";
import { test } from "./support/fixtures";
import { stopProcess } from "./support/processes";

test("Shaka with the configuration plays a stream to its end", async ({
  cluster,
  processes,
  openPlayer,
}) => {
  const encoder = startEncoder(processes, cluster, "ending", "160x90:80");
  await cluster.waitForSegment("ending", 3);
  const player = await openPlayer(
    "Shaka with config",
    cluster.buildPlaybackUrl("ending", "master.m3u8"),
  );
  await stopProcess(encoder, "SIGTERM");
  await player.page.waitForTimeout(1000);
  await cluster.endStream("ending");
  await player.waitUntil(({ hasEnded }) => hasEnded);
});
