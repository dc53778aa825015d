// Stock caches in front of an edge, as at a commercial CDN.

import { chmod, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { test } from "./support/fixtures";
import { allocatePorts, fetchStatus, type ProcessSet } from "./support/processes";

let directory = "";

const CACHES = {
  nginx: {
    async start(processes: ProcessSet, port: number, edgeUrl: string) {
      const template = await readFile(new URL("support/nginx.conf", import.meta.url), "utf8");
      await writeFile(
        join(directory, "nginx.conf"),
        template.replace("LISTEN_PORT", `${port}`).replace("EDGE_URL", edgeUrl),
      );
      processes.start("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "stderr"]);
    },
    isHit: (headers: Headers) => headers.get("x-cache") === "HIT",
  },
  Varnish: {
    async start(processes: ProcessSet, port: number, edgeUrl: string) {
      const flags = `-F -T none -j none -a 127.0.0.1:${port} -b ${new URL(edgeUrl).host} -n`;
      processes.start("varnishd", [...flags.split(" "), join(directory, "varnish")], "ignore");
    },
    isHit: (headers: Headers) => headers.get("x-varnish")?.includes(" "),
  },
};

test.beforeAll(async () => {
  directory = await mkdtemp(join(tmpdir(), "livetier-cache-"));
  // nginx's workers drop root.
  await chmod(directory, 0o755);
});

test.afterAll(() => rm(directory, { recursive: true }));

for (const [name, cache] of Object.entries(CACHES)) {
  test(`all players play through ${name}, which caches the media`, async ({
    cluster,
    processes,
    stream,
    openPlayer,
  }) => {
    const port = await allocatePorts(1);
    const baseUrl = `http://127.0.0.1:${port}/live/${stream}`;
    await cache.start(processes, port, cluster.getNode("edge-1").http_url);
    await expect.poll(() => fetchStatus(`${baseUrl}/master.m3u8`)).toBe(200);
    const players = await Promise.all([
      openPlayer("hls.js", `${baseUrl}/master.m3u8`),
      openPlayer("Shaka", `${baseUrl}/master.m3u8`),
      openPlayer("dash.js", `${baseUrl}/manifest.mpd`),
    ]);
    await Promise.all(players.map((player) => player.playFor(6)));

    // A request that the player has aborted may not have reached the cache.
    const { successfulUrls } = await players[0].getState();
    const partUrl = successfulUrls.findLast((url) => url.endsWith(".m4s")) ?? "";
    const cached = await fetch(partUrl);
    const direct = await fetch(cluster.getNode("edge-1").http_url + new URL(partUrl).pathname);
    expect(cache.isHit(cached.headers)).toBe(true);
    expect(Buffer.from(await cached.arrayBuffer())).toEqual(
      Buffer.from(await direct.arrayBuffer()),
    );
  });
}
