// One address for all edges, credentials, and tokens that are bound to an address or revoked.

import { expect } from "@playwright/test";
import { test } from "./support/fixtures";
import { fetchStatus } from "./support/processes";
import { HAPROXY_SOURCE, startHaproxy } from "./support/proxies";

test("viewers join through HAProxy, with their own address, while its first edge is dead", async ({
  cluster,
  processes,
  openPlayer,
  request,
}) => {
  await cluster.configureEdges("protected_streams", ["door"]);
  await cluster.configureEdges("proxy_protocol_peers", [HAPROXY_SOURCE]);
  cluster.startCommand(processes, "publish --stream door --demo --prefill 8");
  await cluster.waitForSegment("door", 4);
  const baseUrl = `https://127.0.0.1:${await startHaproxy(cluster, processes)}/live/door`;
  const createToken = (address: string) =>
    cluster.runCommand(`playback-token create --stream door --networks ${address}`);
  const token = await createToken("127.0.0.1");
  const fetchMasterStatus = async (candidate: string) => {
    const response = request.get(`${baseUrl}/master.m3u8?token=${candidate}`);
    return (await response.catch(() => undefined))?.status();
  };
  await expect.poll(() => fetchMasterStatus(token)).toBe(200);
  expect(await fetchMasterStatus(await createToken(HAPROXY_SOURCE))).toBe(403);

  await cluster.killNode("edge-1");
  try {
    // At once, so HAProxy's checks have not noticed yet.
    const players = await Promise.all([
      openPlayer("hls.js", `${baseUrl}/master.m3u8?token=${token}`),
      openPlayer("Shaka", `${baseUrl}/master.m3u8?token=${token}`),
      openPlayer("dash.js", `${baseUrl}/manifest.mpd?token=${token}`),
    ]);
    await Promise.all(players.map((player) => player.playFor(3)));
  } finally {
    await cluster.startNode("edge-1");
  }
});

test("a listed page sends credentials, and its viewer stops when its token is revoked", async ({
  cluster,
  processes,
  openPlayer,
  siteUrl,
}) => {
  await cluster.configureEdges("protected_streams", ["leak"]);
  await cluster.configureEdges("credential_origins", [siteUrl]);
  cluster.startCommand(processes, "publish --stream leak --demo --prefill 8");
  await cluster.waitForSegment("leak", 4);
  const createPath = async () =>
    `master.m3u8?token=${await cluster.runCommand("playback-token create --stream leak")}`;
  const [leakedPath, otherPath] = [await createPath(), await createPath()];
  const [leaked, other] = await Promise.all([
    openPlayer("hls.js with credentials", cluster.buildPlaybackUrl("leak", leakedPath)),
    openPlayer("hls.js with credentials", cluster.buildPlaybackUrl("leak", otherPath)),
  ]);

  await cluster.runCommand(`playback-token revoke ${leakedPath.split("=")[1]}`);
  await expect.poll(async () => (await leaked.getState()).errors.join()).toContain("403");
  const url = `${cluster.getNode("edge-2").http_url}/live/leak/${leakedPath}`;
  await expect.poll(() => fetchStatus(url)).toBe(403);
  await other.playFor(2);
});
