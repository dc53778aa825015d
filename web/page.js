// The player page. Query parameters: stream, token, dvr, start, end, steering and embed.

import { createPathwayLoader, Pathways } from "./pathway-loader.js";

/** @import Hls from "hls.js" */

const HLS_JS_URL = "https://cdn.jsdelivr.net/npm/hls.js@1.7.5/dist/hls.min.js";
const HLS_JS_INTEGRITY = "sha384-OYXwUsBNRex9vwWB4Qxhv5BJQXmysScivKT6Q/AC3xiCOcczxtUcVMrTZ4DbM7M2";
const OFFLINE_INSTRUCTIONS =
  "Copy dist/hls.min.js of the npm package hls.js to the edge, set hls_js_path under [edge] " +
  "in livetier.toml to that file, and restart the edge.";
const RETRY_DELAY_MS = 2000;
const REFRESH_INTERVAL_MS = 250;
const LADDER_CHECK_INTERVAL_MS = 5000;
const DEAD_TRACK_GAP_COUNT = 3;
const REWIND_STEP_S = 30;
/** This close to the live edge, hls.js loads parts. */
const MAX_LIVE_SEEK_S = 3;
const TIME_PARAMETERS = ["start", "end"];

const parameters = new URLSearchParams(location.search);
const streamName = parameters.get("stream") ?? "demo";
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
/** Outlives a restart, which can then load the multivariant playlist from any pathway. */
const pathways = new Pathways();
let stallCount = 0;
let isStalled = false;
/** The date in milliseconds at which a restart continues, unless the viewer is at the live edge. */
let resumeDateMs = Number.NaN;
/** @type {Hls | undefined} Absent where the browser plays HLS itself, and before a retry. */
let player;
/** Loads the playlist that `parameters` select. */
let restartPlayback = () => {};

document.body.classList.toggle("embed", isEnabled("embed"));
showText("stream", streamName);
video.addEventListener("playing", () => {
  isStalled = false;
  showText("message", "");
});
video.addEventListener("waiting", () => {
  if (!video.seeking) recordStall();
  if (video.played.length > 0) showText("message", "Waiting for the stream…");
});
video.addEventListener("ended", () => {
  // Playback waits at the last part until the playlist has ended.
  if (isStalled) showText("stalls", String(--stallCount));
  isStalled = false;
  showText("message", `The ${parameters.has("end") ? "clip" : "stream"} has ended.`);
});
document.getElementById("back")?.addEventListener("click", rewind);
document.getElementById("live")?.addEventListener("click", returnToLiveEdge);
loadLibrary().then(startPlayback, (error) => showText("message", error.message));

/** `master.m3u8` may not reach back far enough. The page then changes to `dvr.m3u8`. */
function rewind() {
  const position = video.currentTime - REWIND_STEP_S;
  const firstPosition = player?.latestLevelDetails?.fragmentStart ?? 0;
  const date = player?.playingDate;
  if (position >= firstPosition || isTimeShifted() || !date) {
    video.currentTime = Math.max(position, firstPosition);
    return;
  }
  parameters.set("dvr", "true");
  resumeDateMs = date.getTime() - 1000 * REWIND_STEP_S;
  restartPlayback();
}

/**
 * After a seek to the live edge, hls.js can wait for 5 s at the end of a segment that it has loaded whole.
 * So a viewer who has rewound gets a new player.
 */
function returnToLiveEdge() {
  resumeDateMs = Number.NaN;
  const position = player?.liveSyncPosition;
  if (position && position - video.currentTime < MAX_LIVE_SEEK_S && !hasTimeRange()) {
    video.currentTime = position;
    video.play();
    return;
  }
  for (const name of TIME_PARAMETERS) parameters.delete(name);
  restartPlayback();
}

/** @returns {Promise<typeof Hls>} */
function loadLibrary() {
  const source =
    document.documentElement.dataset.localHlsJs === "true"
      ? { src: new URL("hls.js", import.meta.url).href }
      : { src: HLS_JS_URL, integrity: HLS_JS_INTEGRITY, crossOrigin: "anonymous" };
  return new Promise((resolve, reject) => {
    const script = Object.assign(document.createElement("script"), source);
    script.onload = () => resolve(Reflect.get(window, "Hls"));
    script.onerror = () => reject(new Error(`Cannot load ${source.src}. ${OFFLINE_INSTRUCTIONS}`));
    document.head.append(script);
  });
}

/** @param {typeof Hls} HlsClass */
function startPlayback(HlsClass) {
  if (!HlsClass.isSupported()) {
    video.src = buildPlaylistUrl();
    restartPlayback = () => startPlayback(HlsClass);
    return;
  }
  const hls = new HlsClass({
    loader: createPathwayLoader(pathways),
    maxLiveSyncPlaybackRate: 1.1,
    backBufferLength: 60,
  });
  player = hls;
  hls.once(HlsClass.Events.LEVEL_UPDATED, (_event, { details }) => {
    if (Number.isNaN(resumeDateMs)) return;
    const fragment = details.fragments.findLast(
      ({ programDateTime }) => Number(programDateTime) <= resumeDateMs,
    );
    hls.startLoad(
      fragment
        ? fragment.start + (resumeDateMs - Number(fragment.programDateTime)) / 1000
        : details.fragmentStart,
    );
  });
  let timer = setInterval(() => showStatistics(hls), REFRESH_INTERVAL_MS);
  // hls.js reads the multivariant playlist once, and a restarted encoder can have only other renditions.
  const ladderTimer = setInterval(() => {
    const fragments = hls.latestLevelDetails?.fragments.slice(-DEAD_TRACK_GAP_COUNT);
    const isFrozen = isStalled && hls.latestLevelDetails?.live && !isTimeShifted();
    if (isFrozen && fragments?.every(({ gap }) => gap)) restartPlayback();
  }, LADDER_CHECK_INTERVAL_MS);
  const stopPlayback = () => {
    clearInterval(timer);
    clearInterval(ladderTimer);
    player?.destroy();
    player = undefined;
  };
  restartPlayback = () => {
    stopPlayback();
    startPlayback(HlsClass);
  };
  hls.on(HlsClass.Events.ERROR, (_event, { fatal, details, response }) => {
    if (!fatal) return;
    recordStall();
    showText(
      "message",
      `${describeStatus(response?.code) ?? `Playback failed: ${details}.`} Retrying…`,
    );
    if (isTimeShifted() && video.currentTime > 0)
      resumeDateMs = hls.playingDate?.getTime() ?? resumeDateMs;
    stopPlayback();
    timer = setTimeout(startPlayback, RETRY_DELAY_MS, HlsClass);
  });
  hls.loadSource(buildPlaylistUrl());
  hls.attachMedia(video);
}

function recordStall() {
  if (isStalled || video.played.length === 0) return;
  isStalled = true;
  showText("stalls", String(++stallCount));
}

function buildPlaylistUrl() {
  const name = isEnabled("dvr") ? "dvr" : "master";
  const url = new URL(`../live/${encodeURIComponent(streamName)}/${name}.m3u8`, import.meta.url);
  if (isEnabled("steering")) url.searchParams.set("steering", "true");
  for (const parameter of ["token", ...TIME_PARAMETERS]) {
    // `URLSearchParams` decodes the plus sign of a time zone offset as a space.
    const value = parameters.get(parameter)?.replace(" ", "+");
    if (value) url.searchParams.set(parameter, value);
  }
  return url.href;
}

function hasTimeRange() {
  return TIME_PARAMETERS.some((name) => parameters.has(name));
}

function isTimeShifted() {
  return isEnabled("dvr") || hasTimeRange();
}

/** @param {string} name */
function isEnabled(name) {
  return ["", "1", "true"].includes(parameters.get(name)?.toLowerCase() ?? "false");
}

/** @param {number | undefined} status */
function describeStatus(status) {
  if (status === 400 && hasTimeRange()) return "The start or the end is not a valid time.";
  if (status === 404 && hasTimeRange()) return "The stream has no media at that time.";
  if (status === 404) return "The stream does not exist.";
  if (status === 503) return "The edge is busy, or the stream is interrupted.";
  if (status === 401 || status === 403) return "The playback token is missing, invalid or expired.";
  return undefined;
}

/**
 * The latency is from the date of the displayed frame to this device's clock.
 * @param {Hls} hls
 */
function showStatistics(hls) {
  const date = hls.playingDate;
  if (!date) return;
  showText("latency", video.ended ? "–" : `${((Date.now() - date.getTime()) / 1000).toFixed(2)} s`);
  showText("buffer", `${(hls.mainForwardBufferInfo?.len ?? 0).toFixed(2)} s`);
  showText("rendition", video.videoHeight ? `${video.videoWidth}×${video.videoHeight}` : "audio");
  showText("pathway", pathways.getActiveId() ?? location.host);
}

/**
 * @param {string} id
 * @param {string} text
 */
function showText(id, text) {
  document.getElementById(id)?.replaceChildren(text);
}
