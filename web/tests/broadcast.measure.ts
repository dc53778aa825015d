// Stock players with ClearKey and advert markers. Needs Shaka Packager: see support/packager.ts.

import { expect } from "@playwright/test";
import type { Cluster } from "./support/cluster";
import { test } from "./support/fixtures";
import { startEncryptingEncoder, startLicenseServer } from "./support/packager";
import type { Player, PlayerKind } from "./support/player";

const SPLICE_INSERT = "/DAgAAAAAAAAAP/wDwUAAAABf//+AA27oAABAAAAANwB3tE=";
const BREAKS = ["start", "restart", "takeover", "move"];
const PLAYERS: [PlayerKind, string][] = [
  ["hls.js", "master.m3u8"],
  ["Shaka", "master.m3u8"],
  ["Shaka", "manifest.mpd"],
  ["dash.js", "manifest.mpd"],
];
const ENCRYPTIONS = {
  cenc: "--protection_scheme cenc --clear_lead 0",
  "cbcs-lead": "--protection_scheme cbcs --clear_lead 12",
  "cenc-rotation": "--protection_scheme cenc --clear_lead 0 --crypto_period_duration 6",
  "cbcs-lead-rotation": "--protection_scheme cbcs --clear_lead 12 --crypto_period_duration 6",
};

for (const [stream, flags] of Object.entries(ENCRYPTIONS)) {
  test(`${stream} plays with its markers through a restart, a takeover and a move`, async ({
    cluster,
    processes,
    openPlayer,
  }) => {
    const startEncoder = () => startEncryptingEncoder(processes, cluster, stream, flags);
    const licenseUrl = await startLicenseServer(stream.includes("rotation"));
    const killFirst = await startEncoder();
    await cluster.waitForSegment(stream, 3);
    await cluster.steerTo("a", stream);
    const players = await Promise.all(
      PLAYERS.map(([kind, file]) =>
        openPlayer(kind, cluster.buildPlaybackUrl(stream, `${file}?steering=true`), licenseUrl),
      ),
    );
    await playAdvertBreak(cluster, stream, players, "start");

    await killFirst();
    const killSecond = await startEncoder();
    await Promise.all(players.map((player) => player.playFor(4)));
    await playAdvertBreak(cluster, stream, players, "restart");

    await startEncoder();
    await Promise.all(players.map((player) => player.playFor(14)));
    await killSecond();
    await playAdvertBreak(cluster, stream, players, "takeover");

    await cluster.steerTo("b", stream);
    await Promise.all(players.map((player) => player.waitForPathway("edge-2")));
    await playAdvertBreak(cluster, stream, players, "move");
  });
}

/** Announces a break 6 s ahead, and expects each player to report it and to play on. */
async function playAdvertBreak(cluster: Cluster, stream: string, players: Player[], id: string) {
  const response = await fetch(
    `${cluster.getNode("origin-1").http_url}/v1/streams/${stream}/events`,
    {
      method: "POST",
      headers: { authorization: `Bearer ${cluster.file.ingest_token}` },
      body: JSON.stringify({ id, scte35: SPLICE_INSERT, start_date: new Date(Date.now() + 6000) }),
    },
  );
  expect(response.status).toBe(201);
  await Promise.all(players.map((player) => player.playFor(14)));
  for (const [index, player] of players.entries()) {
    const { markers, stallMs } = await player.getState();
    const name = `${stream}, ${id}, ${PLAYERS[index]?.join(" ")}`;
    console.log(`${name}: stalled ${stallMs} ms so far`);
    // A DASH player can report an event again if an outage shortens it or moves it to another period.
    expect.soft(new Set(markers).size, name).toBe(BREAKS.indexOf(id) + 1);
  }
}
