// The recovery modules against scripted players, without a browser or a cluster.

import { mock } from "node:test";
import { expect, test } from "@playwright/test";
import { findNextPeriodStart } from "../dash-js-recovery.js";
import { addRecovery } from "../shaka-recovery.js";

test("dash.js seeks to the next period only from the end of its own", () => {
  const periods = [
    { start: 100, duration: 20 },
    { start: 165, duration: Number.POSITIVE_INFINITY },
  ];
  const targets = [110, 119.5, 130, 166].map((time) => findNextPeriodStart(periods, time));
  expect(targets).toEqual([undefined, 165, 165, undefined]);
});

test("Shaka gets no hint, no delta after a discontinuity, and can poll any pathway for steering", () => {
  const responseFilters: ((type: number, response: object) => void)[] = [];
  const requestFilters: ((type: number, request: object) => void)[] = [];
  const engine = {
    registerResponseFilter: responseFilters.push.bind(responseFilters),
    registerRequestFilter: requestFilters.push.bind(requestFilters),
  };
  addRecovery({ getNetworkingEngine: () => engine, addEventListener: () => {} })();
  const filterPlaylist = (text: string) => {
    const response = { data: new TextEncoder().encode(text).buffer };
    for (const filter of responseFilters) filter(0, response);
    return new TextDecoder().decode(response.data);
  };
  const urls = ["https://a.invalid/tv/live/final/", "https://b.invalid/live/final/"];
  filterPlaylist(urls.map((url) => `${url}0123456789abcdef/v0/live.m3u8`).join("\n"));
  expect(filterPlaylist('#EXTM3U\n#EXT-X-PRELOAD-HINT:URI="p1.m4s"\n')).toBe("#EXTM3U\n");
  for (const [playlist, isDelta] of [
    ["#EXT-X-SKIP:SKIPPED-SEGMENTS=1\n#EXT-X-DISCONTINUITY\n#EXTINF:2,\n", false],
    ["#EXT-X-SKIP:SKIPPED-SEGMENTS=2\n#EXTINF:2,\n", false],
    ["#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXTINF:2,\n", true],
  ] as const) {
    filterPlaylist(playlist);
    const reload = { uris: ["live.m3u8?_HLS_skip=YES&_HLS_msn=3"] };
    for (const filter of requestFilters) filter(0, reload);
    expect(reload.uris).toEqual([`live.m3u8?${isDelta ? "_HLS_skip=YES&" : ""}_HLS_msn=3`]);
  }
  const request = { uris: [`${urls[1]}steering.json?viewer=1`] };
  for (const filter of requestFilters) filter(8, request);
  expect(request.uris).toEqual([urls[1], urls[0]].map((url) => `${url}steering.json?viewer=1`));
});

test("Shaka crosses an audio gap that it has reported before its position reached it", () => {
  mock.timers.enable({ apis: ["setInterval"] });
  const element = { currentTime: 17, paused: false };
  const buffered = { audio: [{ start: 6, end: 20 }], video: [{ start: 6, end: 28 }] };
  const events = new EventTarget();
  const retryStreaming = mock.fn();
  const stop = addRecovery({
    getNetworkingEngine: () => ({ registerResponseFilter() {}, registerRequestFilter() {} }),
    addEventListener: events.addEventListener.bind(events),
    getMediaElement: () => element,
    getBufferedInfo: () => buffered,
    retryStreaming,
  });
  const stallAt = (time: number) => {
    element.currentTime = time;
    mock.timers.tick(2000);
    return element.currentTime;
  };
  events.dispatchEvent(new CustomEvent("error", { detail: { code: 1011 } }));
  expect([17, 19.9].map(stallAt)).toEqual([17, 28]);
  buffered.audio = [{ start: 34, end: 38 }];
  expect(stallAt(28)).toBe(34);
  expect(retryStreaming.mock.callCount()).toBeGreaterThan(0);
  buffered.video = [{ start: 34, end: 44 }];
  expect([35, 37.9].map(stallAt)).toEqual([35, 37.9]);
  stop();
  mock.timers.reset();
});
