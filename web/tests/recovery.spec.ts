// The recovery modules against scripted players, without a browser or a cluster.

import { mock } from "node:test";
import { expect, test } from "@playwright/test";
import { addRecovery as addDashRecovery, findNextPeriodStart } from "../dash-js-recovery.js";
import { addRecovery } from "../shaka-recovery.js";

test("dash.js seeks to the next period only from the end of its own", () => {
  const periods = [
    { start: 100, duration: 20 },
    { start: 165, duration: Number.POSITIVE_INFINITY },
  ];
  const targets = [110, 119.5, 130, 166].map((time) => findNextPeriodStart(periods, time));
  expect(targets).toEqual([undefined, 165, 165, undefined]);
});

test("dash.js never seeks back, repeats a seek that fell short, and reloads if it then requests nothing", () => {
  mock.timers.enable({ apis: ["setInterval", "Date"] });
  mock.method(performance, "now", () => Date.now());
  for (const isLoading of [true, false]) {
    const video = Object.assign(new EventTarget(), { currentTime: 119 }) as HTMLVideoElement;
    const periods = [
      { start: 100, duration: 20 },
      { start: 122, duration: Number.POSITIVE_INFINITY },
    ];
    let liveEdge = 117;
    const attachSource = mock.fn();
    let reportRequest = (_event: object) => {};
    const stop = addDashRecovery(
      {
        updateSettings() {},
        on(name: string, listener: typeof reportRequest) {
          if (name === "fragmentLoadingStarted") reportRequest = listener;
        },
        off() {},
        isReady: () => true,
        isDynamic: () => true,
        getDvrWindow: () => ({ end: liveEdge + 30 }),
        getTargetLiveDelay: () => 30,
        getActiveStream() {},
        getDashAdapter: () => ({ getStreamsInfo: () => periods }),
        getSource: () => "manifest.mpd",
        attachSource,
        seekToPresentationTime(time: number) {
          video.currentTime = Math.min(time, liveEdge);
          reportRequest({
            request: { type: isLoading ? "MediaSegment" : "InitializationSegment" },
          });
        },
      },
      video,
    );
    const advanceClock = (durationMs: number) => {
      for (let timeMs = 0; timeMs < durationMs; timeMs += 250) mock.timers.tick(250);
    };
    video.currentTime = 119.9;
    for (const [edge, expectedTime] of [
      [117, 119.9],
      [121.9, 121.9],
      [123, 122],
    ] as const) {
      liveEdge = edge;
      advanceClock(1250);
      expect(video.currentTime).toBe(expectedTime);
    }
    advanceClock(20_000);
    const reloads = attachSource.mock.calls.map((call) => call.arguments);
    expect(reloads).toEqual(isLoading ? [] : [["manifest.mpd", "posix:122"]]);
    stop();
  }
});

const STREAM_URLS = ["https://a.invalid/tv/live/final/", "https://b.invalid/live/final/"];
const PLAYLIST_URL = `${STREAM_URLS[0]}0123456789abcdef/v0/live.m3u8`;

/** Adds the recovery to a scripted Shaka that has `methods`. */
function createShaka(methods: object = {}) {
  const responseFilters: ((type: number, response: object) => void)[] = [];
  const requestFilters: ((type: number, request: object, context?: object) => Promise<void>)[] = [];
  const engine = {
    registerResponseFilter: responseFilters.push.bind(responseFilters),
    registerRequestFilter: requestFilters.push.bind(requestFilters),
  };
  const events = new EventTarget();
  mock.timers.enable({ apis: ["setInterval", "Date"] });
  const player = {
    dispatchEvent: events.dispatchEvent.bind(events),
    getNetworkingEngine: () => engine,
    addEventListener: events.addEventListener.bind(events),
    configure() {},
    getManifestType: () => "DASH",
    getMediaElement() {},
    isLive: () => true,
    ...methods,
  };
  addRecovery(player);
  return {
    events,
    /** Returns the discontinuity sequence number that the reference of `url` gets. */
    async numberReference(url: string) {
      const segment = { discontinuitySequence: -1 };
      for (const filter of requestFilters)
        await filter(1, { uris: [url], attempt: 0 }, { segment });
      return segment.discontinuitySequence;
    },
    dispatchEvent: (name: string, detail = {}) =>
      player.dispatchEvent(new CustomEvent(name, { detail })),
    filterResponse(text: string, uri = PLAYLIST_URL) {
      const response = { uri, data: new TextEncoder().encode(text).buffer };
      for (const filter of responseFilters) filter(0, response);
      return new TextDecoder().decode(response.data);
    },
    /** Returns the URLs of the first `count` attempts of a request for `uris`. */
    async listAttempts(uris: string[], count = 1, retryParameters = {}) {
      const [request, urls] = [{ uris, attempt: 0, retryParameters }, [] as string[]];
      for (; request.attempt < count; request.attempt++) {
        for (const filter of requestFilters) await filter(0, request);
        urls.push(...request.uris);
      }
      return urls;
    },
  };
}

const formatPlaylist = (...lines: string[]) =>
  ["#EXTM3U", "#EXT-X-TARGETDURATION:2", "#EXT-X-MEDIA-SEQUENCE:7", ...lines, ""].join("\n");
const formatDate = (seconds: number) =>
  `#EXT-X-PROGRAM-DATE-TIME:${new Date(1000 * seconds).toISOString()}`;
const SEGMENT = "#EXTINF:2.000,\ns.m4s";
const PART = '#EXT-X-PART:DURATION=0.333,URI="p.m4s"';

test.afterEach(() => mock.reset());

test("Shaka gets no hint, and its reload waits for the next part", async () => {
  const shaka = createShaka();
  const lines = ["#EXT-X-SKIP:SKIPPED-SEGMENTS=3", PART, SEGMENT, PART, PART];
  const text = shaka.filterResponse(formatPlaylist(...lines, '#EXT-X-PRELOAD-HINT:URI="p1.m4s"'));
  expect(text).toBe(formatPlaylist(...lines));
  const url = `${PLAYLIST_URL}?_HLS_msn=12&_HLS_part=0`;
  expect(await shaka.listAttempts([url])).toEqual([`${PLAYLIST_URL}?_HLS_msn=11&_HLS_part=2`]);
  shaka.filterResponse(formatPlaylist(...lines, SEGMENT));
  expect(await shaka.listAttempts([url])).toEqual([url]);
});

test("Shaka sees no jump of the dates at a discontinuity, and no delta after a step back", async () => {
  const shaka = createShaka();
  const formatRestart = (lastSegment: string, seconds: number) =>
    formatPlaylist(
      formatDate(100),
      SEGMENT,
      lastSegment,
      "#EXT-X-DISCONTINUITY",
      formatDate(seconds),
      PART,
    );
  expect(shaka.filterResponse(formatRestart(SEGMENT, 107.5))).toBe(
    formatRestart("#EXTINF:5.500,\ns.m4s", 107.5),
  );
  for (const [playlist, isDelta] of [
    [formatRestart(SEGMENT, 103.5), true],
    [formatRestart(SEGMENT, 50), false],
    [formatPlaylist("#EXT-X-SKIP:SKIPPED-SEGMENTS=2", SEGMENT), false],
    [formatPlaylist(SEGMENT), true],
  ] as const) {
    expect(shaka.filterResponse(playlist)).toBe(playlist);
    expect(await shaka.listAttempts(["live.m3u8?_HLS_skip=YES&_HLS_msn=3"])).toEqual([
      `live.m3u8?${isDelta ? "_HLS_skip=YES&" : ""}_HLS_msn=3`,
    ]);
  }
});

test("Shaka gets another initialization section for each run, also in a delta", () => {
  const shaka = createShaka();
  const formatMap = (fragment = "") => `#EXT-X-MAP:URI="i.mp4${fragment}"`;
  const [tag, skip] = ["#EXT-X-DISCONTINUITY", "#EXT-X-SKIP:SKIPPED-SEGMENTS=2"];
  expect(shaka.filterResponse(formatPlaylist(formatMap(), SEGMENT, tag, SEGMENT))).toBe(
    formatPlaylist(formatMap("#0"), SEGMENT, tag, formatMap("#8"), SEGMENT),
  );
  expect(shaka.filterResponse(formatPlaylist(skip, formatMap(), SEGMENT))).toBe(
    formatPlaylist(skip, formatMap("#8"), SEGMENT),
  );
});

test("Shaka keeps a failed pathway as its last one, and can poll any for steering", async () => {
  const shaka = createShaka();
  shaka.filterResponse(STREAM_URLS.map((url) => `${url}0123456789abcdef/v0/live.m3u8`).join("\n"));
  const urls = STREAM_URLS.map((url) => `${url}steering.json?viewer=1`);
  expect(await shaka.listAttempts(urls.slice(0, 1), 2)).toEqual(urls);
  expect(await shaka.listAttempts(urls)).toEqual(urls.slice(1));
  shaka.filterResponse("", urls[0]);
  const timeouts = { connectionTimeout: 600, stallTimeout: 0 };
  expect(await shaka.listAttempts(urls, 3, timeouts)).toEqual([...urls, urls[0]]);
  expect(timeouts).toEqual({ connectionTimeout: 2500, stallTimeout: 0 });
});

test("Shaka's live edge follows the newest part, and its window keeps a start that is listed", () => {
  const state = { endS: 60, maxDurationS: 2, windowS: 59.9, offsetMs: 0 };
  const getEdge = () => (Date.now() + state.offsetMs) / 1000 - state.maxDurationS + 62;
  const presentationTimeline = {
    isStartTimeLocked: () => true,
    getPresentationStartTime: () => -62,
    getMaxSegmentEndTime: () => state.endS,
    getMaxSegmentDuration: () => state.maxDurationS,
    getSegmentAvailabilityEnd: getEdge,
    getSegmentAvailabilityDuration: () => state.windowS,
    setSegmentAvailabilityDuration: (windowS: number) => Object.assign(state, { windowS }),
    setClockOffset: (offsetMs: number) => Object.assign(state, { offsetMs }),
  };
  const shaka = createShaka({
    getManifestType: () => "HLS",
    getManifest: () => ({ presentationTimeline }),
  });
  mock.timers.tick(30_000);
  expect([getEdge(), state.windowS]).toEqual([62, Number.POSITIVE_INFINITY]);
  Object.assign(state, { endS: 91, maxDurationS: 32, windowS: 80 });
  shaka.dispatchEvent("manifestupdated");
  expect([getEdge(), state.windowS]).toEqual([91, 80]);
});

test("Shaka crosses an audio gap that it has reported before its position reached it", () => {
  const element = { currentTime: 17, paused: false };
  const buffered = { audio: [{ start: 6, end: 20 }], video: [{ start: 6, end: 22 }] };
  const retryStreaming = mock.fn();
  const shaka = createShaka({
    getMediaElement: () => element,
    getBufferedInfo: () => buffered,
    retryStreaming,
  });
  const stallAt = (time: number) => {
    element.currentTime = time;
    mock.timers.tick(2000);
    return element.currentTime;
  };
  const error = { code: 1011, severity: 2 };
  shaka.dispatchEvent("error", error);
  expect(stallAt(19.9)).toBe(19.9);
  buffered.video = [{ start: 6, end: 28 }];
  expect([17, 19.9].map(stallAt)).toEqual([17, 28]);
  buffered.audio = [{ start: 34, end: 38 }];
  expect(stallAt(28)).toBe(34);
  shaka.dispatchEvent("manifestupdated");
  shaka.dispatchEvent("manifestupdated");
  expect([retryStreaming.mock.callCount(), error.severity]).toEqual([1, 1]);
  buffered.video = [{ start: 34, end: 44 }];
  expect([35, 37.9].map(stallAt)).toEqual([35, 37.9]);
});

test("Shaka's parts and segments get the number of their run, also in a delta", async () => {
  const shaka = createShaka({ getManifestType: () => "HLS" });
  const formatPart = (index: number) => `#EXT-X-PART:DURATION=0.333,URI="p${index}.vtt"`;
  shaka.filterResponse(formatPlaylist(formatPart(1), SEGMENT, "#EXT-X-DISCONTINUITY", SEGMENT));
  shaka.filterResponse(formatPlaylist("#EXT-X-SKIP:SKIPPED-SEGMENTS=2", formatPart(9)));
  const urls = ["p1.vtt", "p9.vtt", "s7.vtt", "s9.vtt"].map(
    (name) => new URL(name, PLAYLIST_URL).href,
  );
  expect(await Promise.all(urls.map(shaka.numberReference))).toEqual([0, 8, 0, 8]);
});

test("Shaka reports one version of an event, again after a rewind", () => {
  const [shaka, endTimes] = [createShaka(), [] as number[]];
  shaka.events.addEventListener("scte35enter", (event) =>
    endTimes.push((event as CustomEvent).detail.endTime),
  );
  const schemeIdUri = "urn:scte:scte35:2014:xml+bin";
  for (const [id, endTime] of [
    [1, 30],
    [1, 12],
    [2, 40],
    [1, 30],
  ])
    shaka.dispatchEvent("scte35enter", { schemeIdUri, id, startTime: 10, endTime });
  expect(endTimes).toEqual([30, 40, 30]);
});

test("dash.js does not start the copy of an event in a later period", () => {
  const listeners = new Map<string, (data: object) => void>();
  const player = { updateSettings() {}, on: listeners.set.bind(listeners), off() {} };
  const stop = addDashRecovery(player, new EventTarget() as HTMLVideoElement);
  const schemeIdUri = "urn:livetier:event";
  const flags = ["first", "second", "second"].map((id) => {
    const event = {
      id: 1,
      eventStream: { schemeIdUri, period: { id } },
      triggeredStartEvent: false,
    };
    listeners.get(schemeIdUri)?.({ event });
    return event.triggeredStartEvent;
  });
  stop();
  expect(flags).toEqual([false, true, false]);
});

test("Shaka seeks across a period without audio once it has stalled there", () => {
  const element = { currentTime: 5, paused: false };
  const audio = [
    { start: 0, end: 8 },
    { start: 24, end: 26 },
  ];
  createShaka({
    getMediaElement: () => element,
    getBufferedInfo: () => ({ audio, video: [{ start: 0, end: 18 }] }),
  });
  mock.timers.tick(2000);
  expect(element.currentTime).toBe(5);
  element.currentTime = 7.9;
  mock.timers.tick(2000);
  expect(element.currentTime).toBe(24);
});
