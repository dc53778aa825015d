import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test as base } from "@playwright/test";
import { Cluster, WEB_DIRECTORY } from "./cluster";
import { SMALL_LADDER, startEncoder } from "./encoder";
import { Player, type PlayerKind } from "./player";
import { allocatePorts, ProcessSet } from "./processes";

interface TestFixtures {
  /** Stopped at the end of the test. */
  processes: ProcessSet;
  /** Opens a player in a browser context of its own, and waits until it plays. */
  openPlayer: (kind: PlayerKind, url: string, licenseUrl?: string) => Promise<Player>;
}

interface WorkerFixtures {
  cluster: Cluster;
  /** The name of a stream that ffmpeg is publishing. */
  stream: string;
  /** The URL of a server for the player libraries, on another origin than the edges. */
  siteUrl: string;
}

export const test = base.extend<TestFixtures, WorkerFixtures>({
  cluster: [
    // biome-ignore lint/correctness/noEmptyPattern: Playwright reads dependencies from the pattern.
    async ({}, use) => {
      const cluster = new Cluster();
      try {
        await cluster.start();
        await use(cluster);
      } finally {
        await cluster.stop();
      }
    },
    { scope: "worker" },
  ],
  stream: [
    async ({ cluster }, use) => {
      startEncoder(cluster.processes, cluster, "match", SMALL_LADDER);
      await cluster.waitForSegment("match", 3);
      await use("match");
    },
    { scope: "worker" },
  ],
  siteUrl: [
    async ({ cluster: _ }, use) => {
      const server = createServer(async (request, response) => {
        const { pathname } = new URL(request.url ?? "/", "http://127.0.0.1");
        const isScript = pathname.endsWith(".js");
        response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
        response.end(
          isScript
            ? await readFile(join(WEB_DIRECTORY, pathname))
            : "<!doctype html><meta charset=utf-8><video autoplay width=320></video>",
        );
      });
      const port = await allocatePorts(1);
      await once(server.listen(port, "127.0.0.1"), "listening");
      await use(`http://127.0.0.1:${port}`);
      server.close();
    },
    { scope: "worker" },
  ],
  processes: async ({ cluster: _ }, use) => {
    const processes = new ProcessSet();
    await use(processes);
    await processes.stopAll();
  },
  openPlayer: async ({ browser, siteUrl }, use) => {
    const players: Player[] = [];
    await use(async (kind, url, licenseUrl) => {
      const player = new Player(await browser.newPage());
      players.push(player);
      await player.start(siteUrl, kind, url, licenseUrl);
      return player;
    });
    await Promise.all(players.map((player) => player.page.close()));
  },
});
