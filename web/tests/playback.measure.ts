// Stalls and latency of each player: `npm run measure`. Prints one line per case.

import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "@playwright/test";
import { FULL_LADDER, startEncoder } from "./support/encoder";
import { FAULTS, prepareFaults, runWithFault } from "./support/faults";
import { test } from "./support/fixtures";
import type { Player, PlayerKind } from "./support/player";

const STEADY_DURATION_MS = 60_000;
const MAX_LATENCY_S = 2.5;
/** Each round injects the fault once, at a random point of a segment. */
const ROUND_COUNT = Number(process.env.ROUND_COUNT ?? 20);
const FAULT_DURATION_MS = 12_000;
const CONFIGURED_KINDS: PlayerKind[] = ["hls.js with loader", "Shaka with config"];
const ALL_KINDS: PlayerKind[] = [...CONFIGURED_KINDS, "hls.js", "Shaka", "dash.js"];
const KINDS = ALL_KINDS.filter((kind) => kind === (process.env.PLAYER ?? kind));

test.beforeAll(({ cluster }) => prepareFaults(cluster));

test("steady playback", async ({ cluster, processes, openPlayer }) => {
  startEncoder(processes, cluster, "steady", FULL_LADDER);
  await cluster.waitForSegment("steady", 3);
  const players: Player[] = [];
  for (const kind of KINDS)
    players.push(await openPlayer(kind, cluster.buildPlaybackUrl("steady", selectFile(kind))));
  await Promise.all(players.map((player) => player.resetState()));
  await sleep(STEADY_DURATION_MS);
  for (const [index, result] of (await Promise.all(players.map(summarizePlayback))).entries()) {
    console.log(KINDS[index], JSON.stringify(result));
    expect.soft(result, KINDS[index]).toMatchObject({ isSmooth: true });
    expect.soft(result.maxLatencyS, KINDS[index]).toBeLessThanOrEqual(MAX_LATENCY_S);
  }
});

for (const fault of FAULTS) {
  test(`provider ${fault}`, async ({ cluster, stream, openPlayer }) => {
    const rounds: Awaited<ReturnType<typeof summarizePlayback>>[][] = [];
    for (let round = 0; round < ROUND_COUNT; round++) {
      await cluster.steerTo("a", stream);
      const players = await Promise.all(
        KINDS.map((kind) =>
          openPlayer(kind, cluster.buildPlaybackUrl(stream, `${selectFile(kind)}?steering=true`)),
        ),
      );
      await sleep(2000 + 2000 * Math.random());
      await Promise.all(players.map((player) => player.waitForPathway("edge-1")));
      await Promise.all(players.map((player) => player.resetState()));
      await runWithFault(fault, cluster, stream, async () => {
        await sleep(FAULT_DURATION_MS);
        rounds.push(await Promise.all(players.map(summarizePlayback)));
        await Promise.all(players.map((player) => player.page.close()));
      });
    }
    for (const [index, kind] of KINDS.entries()) {
      const failures = rounds
        .flatMap((results) => results[index] ?? [])
        .filter((result) => !result.isSmooth);
      const details = failures.map(
        ({ stallMs, errors }) => `${stallMs} ms${errors.length > 0 ? " (error)" : ""}`,
      );
      console.log(
        `${fault}, ${kind}: ${failures.length} of ${rounds.length} runs stalled or skipped`,
        details.join(", "),
      );
      if (CONFIGURED_KINDS.includes(kind)) expect.soft(failures, kind).toEqual([]);
    }
  });
}

function selectFile(kind: string) {
  return kind === "dash.js" ? "manifest.mpd" : "master.m3u8";
}

async function summarizePlayback(player: Player) {
  const { latencies, waitingCount, skippedSeconds, errors, videoHeight, ...state } =
    await player.getState();
  const stallMs = state.stallMs + state.ongoingStallMs;
  const sorted = latencies
    .map((latency) => Number(latency.toFixed(2)))
    .sort((first, second) => first - second);
  return {
    isSmooth: stallMs + waitingCount + skippedSeconds + errors.length === 0,
    stallMs,
    waitingCount,
    skippedSeconds,
    medianLatencyS: sorted[sorted.length >> 1],
    maxLatencyS: sorted.at(-1),
    videoHeight,
    errors,
  };
}
