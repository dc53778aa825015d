// The configurations of deploy/ for Varnish and nginx, in front of a protected stream.

import { once } from "node:events";
import { get } from "node:http";
import { expect } from "@playwright/test";
import { test } from "./support/fixtures";
import { fetchStatus } from "./support/processes";
import { CDN_STARTERS } from "./support/proxies";

async function fetchStatusFrom(localAddress: string, url: string, headers = {}) {
  const [response] = await once(get(url, { localAddress, headers, agent: false }), "response");
  response.resume();
  return response.statusCode;
}

for (const [name, startCdn] of Object.entries(CDN_STARTERS)) {
  test(`${name} shares a protected stream among viewers, and checks their tokens on a hit`, async ({
    cluster,
    processes,
    openPlayer,
  }) => {
    const stream = `paid-${name}`;
    const cacheToken = await cluster.runCommand("token create --scope cache");
    await cluster.configureEdges("protected_streams", ["paid-*"]);
    await cluster.configureEdges("trusted_proxies", ["127.0.0.1"]);
    cluster.startCommand(processes, `publish --stream ${stream} --demo --prefill 8`);
    await cluster.waitForSegment(stream, 4);
    const origin = `http://127.0.0.1:${await startCdn(cluster, processes, cacheToken)}`;
    const createToken = (flags = `--stream ${stream}`) =>
      cluster.runCommand(`playback-token create ${flags}`);
    const buildUrl = async (file: string) =>
      `${origin}/live/${stream}/${file}?token=${await createToken()}`;
    await expect.poll(async () => fetchStatus(await buildUrl("master.m3u8"))).toBe(200);
    const players = await Promise.all([
      openPlayer("hls.js", await buildUrl("master.m3u8")),
      openPlayer("Shaka", await buildUrl("master.m3u8")),
      openPlayer("dash.js", await buildUrl("manifest.mpd")),
    ]);
    await Promise.all(players.map((player) => player.playFor(6)));

    const { successfulUrls } = await players[0].getState();
    const partUrl = successfulUrls.findLast((url) => url.endsWith(".m4s")) ?? "";
    const path = partUrl.slice(partUrl.indexOf("/live/"));
    const token = await createToken();
    const hit = await fetch(`${origin}/t/${token}${path}?CMCD=bl%3D1`);
    const direct = await fetch(`${cluster.getNode("edge-1").http_url}/t/${token}${path}`);
    expect(Buffer.from(await hit.arrayBuffer())).toEqual(Buffer.from(await direct.arrayBuffer()));
    expect(hit.headers.get("x-cache") ?? hit.headers.get("x-varnish")).toMatch(/HIT|\d \d/);
    expect(hit.headers.get("cache-control")).toContain("private");

    const localToken = await createToken(`--stream ${stream} --networks 127.0.0.2`);
    const localUrl = `${origin}${path}?token=${localToken}`;
    expect(await fetchStatusFrom("127.0.0.2", localUrl)).toBe(200);
    expect(await fetchStatusFrom("127.0.0.3", localUrl)).toBe(403);
    expect(await fetchStatusFrom("127.0.0.3", localUrl, { "x-forwarded-for": "127.0.0.2" })).toBe(
      403,
    );

    const invalidTokens = [
      `${token}x`,
      await createToken("--stream other"),
      await createToken(`--stream ${stream} --ttl 0`),
    ];
    const invalidPaths = invalidTokens.flatMap((invalid) => [
      `/t/${invalid}${path}`,
      `${path}?token=${invalid}`,
    ]);
    for (const invalidPath of [path, ...invalidPaths]) {
      const response = await fetch(origin + invalidPath, {
        headers: { "livetier-file": path, "livetier-token": token },
      });
      expect([invalidPath, response.status]).toEqual([invalidPath, 403]);
      expect(response.headers.get("access-control-allow-origin")).toBe("*");
    }
  });
}
