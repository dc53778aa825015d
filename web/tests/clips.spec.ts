// Start-over and clips in unmodified players.

import { expect } from "@playwright/test";
import type { Cluster } from "./support/cluster";
import { test } from "./support/fixtures";
import { Player } from "./support/player";
import { type ProcessSet, runProgram } from "./support/processes";
import { startPrefixProxy } from "./support/proxies";

const PLAYERS = [
  { kind: "hls.js", file: "master.m3u8" },
  { kind: "Shaka", file: "master.m3u8" },
  { kind: "Shaka", file: "manifest.mpd" },
  { kind: "dash.js", file: "manifest.mpd" },
] as const;

/** The duration of the five segments before a live HLS clip, which a player may load but must not play. */
const LEAD_IN_SECONDS = 10;

/** Publishes 120 s of history and continues. Returns the Unix time in the middle of a segment. */
async function publishHistory(cluster: Cluster, processes: ProcessSet, stream: string) {
  cluster.startCommand(processes, `publish --stream ${stream} --demo --prefill 120`);
  await cluster.waitForSegment(stream, 61);
  const url = `${cluster.getNode("edge-1").http_url}/live/${stream}/dvr.m3u8`;
  const variantUri = (await (await fetch(url)).text()).trim().split("\n").at(-1) ?? "";
  const playlist = await (await fetch(new URL(variantUri, url))).text();
  const startSeconds = Date.parse(/DATE-TIME:(.*)/.exec(playlist)?.[1] ?? "") / 1000;
  const firstMsn = Number(/MEDIA-SEQUENCE:(\d+)/.exec(playlist)?.[1]);
  return (msn: number) => startSeconds + 2 * (msn - firstMsn) + 1;
}

/** Returns the numbers of the whole segments that `player` has requested, in ascending order. */
async function listSegments(player: Player) {
  const { urls } = await player.getState();
  const msns = urls.flatMap((url) => /s(\d+)\.m4s/.exec(url)?.[1] ?? []).map(Number);
  return [...new Set(msns)].sort((first, second) => first - second);
}

for (const [index, { kind, file }] of PLAYERS.entries()) {
  test(`${kind} starts over and plays clips from ${file}`, async ({
    cluster,
    processes,
    openPlayer,
  }) => {
    const stream = `clip-${index}`;
    // See the limit of Shaka in docs/start-over.md.
    const canEnd = kind !== "Shaka" || file === "manifest.mpd";
    const getTime = await publishHistory(cluster, processes, stream);
    const openRange = (query: string) =>
      openPlayer(kind, cluster.buildPlaybackUrl(stream, `${file}?${query}`));
    const isHls = file === "master.m3u8";
    const expectPlaybackFromStart = async (player: Player) => {
      const { playedFromSeconds, bufferedFromSeconds } = await player.getState();
      const startSeconds = isHls ? LEAD_IN_SECONDS : bufferedFromSeconds;
      expect(Math.abs(playedFromSeconds - startSeconds)).toBeLessThan(0.5);
    };
    const expectStartOver = async (player: Player) => {
      const msns = (await listSegments(player)).filter((msn) => !isHls || msn !== 19);
      expect(msns.slice(0, 3)).toEqual([20, 21, 22]);
      await expectPlaybackFromStart(player);
    };

    await test.step("start-over", async () => {
      const date = new Date(1000 * getTime(20)).toISOString();
      const player = await openRange(`start=${date}&steering=true`);
      await player.playFor(6);
      await expectStartOver(player);
      const { latencies, playbackRate } = await player.getState();
      // The start is 80 s before the end of the history. The upper bound only excludes wrong dates.
      expect(latencies.at(-1)).toBeGreaterThan(75);
      expect(latencies.at(-1)).toBeLessThan(1000);
      expect(playbackRate).toBe(1);
      await player.page.close();
    });
    await test.step("finished clip", async () => {
      const player = await openRange(`start=${getTime(30)}&end=${getTime(32)}`);
      await player.waitUntil(({ playedSeconds, hasEnded }) =>
        canEnd ? hasEnded : playedSeconds > 5,
      );
      expect(await listSegments(player)).toEqual([30, 31, 32]);
      expect((await player.getState()).durationSeconds).toBeCloseTo(6, 0);
      await player.page.close();
    });
    await test.step("behind a path prefix", async () => {
      const baseUrl = `${await startPrefixProxy(cluster, processes)}/live/${stream}/${file}`;
      const clip = await openPlayer(kind, `${baseUrl}?start=${getTime(30)}&end=${getTime(32)}`);
      const startOver = await openPlayer(kind, `${baseUrl}?start=${getTime(20)}`);
      await clip.waitUntil(({ playedSeconds }) => playedSeconds > 5);
      await startOver.playFor(5);
      expect(await listSegments(clip)).toEqual([30, 31, 32]);
      await expectStartOver(startOver);
      for (const player of [clip, startOver]) {
        const urls = (await player.getState()).urls.filter((url) => /\/(live\/|time)/.test(url));
        expect(urls.filter((url) => !new URL(url).pathname.startsWith("/video/"))).toEqual([]);
        await player.page.close();
      }
    });
    await test.step("scheduled end", async () => {
      const nowSeconds = Date.now() / 1000;
      const player = await openRange(`start=${nowSeconds - 8}&end=${nowSeconds + 6}`);
      await player.waitUntil(
        ({ playedSeconds, hasEnded }) => playedSeconds > 10 && (hasEnded || !canEnd),
      );
      await expectPlaybackFromStart(player);
    });
  });
}

test("Shaka begins an HLS start-over at its start although its playlists arrive late", async ({
  cluster,
  processes,
  page,
  siteUrl,
}) => {
  const getTime = await publishHistory(cluster, processes, "late-reload");
  const query = `start=${getTime(20)}`;
  const url = `${cluster.getNode("edge-1").http_url}/live/late-reload/master.m3u8?${query}`;
  const master = await (await fetch(url)).text();
  // Shaka's window starts as far into the playlist as one track's is behind the other's, and advances
  // by one more segment until a reload brings a part. Here the audio is two segments behind for good.
  for (const [uri] of master.matchAll(/[\w/-]+\/clip-\d+\.m3u8/g)) {
    const playlistUrl = new URL(uri, url);
    const text = await (await fetch(playlistUrl)).text();
    const end = text.indexOf(uri.includes("/a0/") ? "\ns58.m4s\n" : "\ns60.m4s\n");
    const body = text.slice(0, text.indexOf("\n", end + 1) + 1).replace(/^#EXT-X-PART:.*\n/gm, "");
    await page.route(
      ({ pathname }) => pathname === playlistUrl.pathname,
      (route) => route.fulfill({ body, headers: { "access-control-allow-origin": "*" } }),
    );
  }
  const player = new Player(page);
  await player.start(siteUrl, "Shaka", url);
  await player.playFor(3);
  expect((await player.getState()).playedFromSeconds).toBeCloseTo(LEAD_IN_SECONDS, 0);
});

test("ffmpeg copies a protected clip in both formats", async ({ cluster, processes }) => {
  const getTime = await publishHistory(cluster, processes, "goal");
  await cluster.configureEdges("protected_streams", ["goal"]);
  const token = await cluster.runCommand("playback-token create --stream goal");
  const baseUrl = `${cluster.getNode("edge-1").http_url}/live/goal`;
  const decodeVideo = async (path: string, inputFlags = "") => {
    const flags = `-nostdin -loglevel error ${inputFlags}-i ${baseUrl}/${path}&token=${token} -map 0:v:0 -t 10 -f framecrc -`;
    const { stdout } = await runProgram("ffmpeg", flags.split(" "));
    return stdout.match(/0x[0-9a-f]{8}$/gm) ?? [];
  };
  const range = `start=${getTime(10)}&end=${getTime(13)}`;
  const frames = await decodeVideo(`master.m3u8?${range}`);
  expect(frames).toHaveLength(240);
  expect(await decodeVideo(`manifest.mpd?${range}`)).toEqual(frames);
  const startOver = await decodeVideo(`master.m3u8?start=${getTime(10)}`, "-prefer_x_start 1 ");
  expect(startOver.slice(0, 240)).toEqual(frames);
});
