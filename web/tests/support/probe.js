// Runs in the page: starts a player library, and observes the video element independently of it.

import { createPathwayLoader } from "../../pathway-loader.js";
import { handleCancelledHints } from "../../shaka-preload-hints.js";
import { addRecovery } from "../../shaka-recovery.js";

/** @typedef {"hls.js" | "hls.js with loader" | "hls.js with credentials" | "Shaka" | "Shaka with config" | "Shaka with recovery" | "dash.js"} PlayerKind */

const SAMPLE_INTERVAL_MS = 25;
/** A playback position that stands still for longer than this is a stall. */
const STALL_THRESHOLD_MS = 100;

export class PlaybackProbe {
  #video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  #state = createState();
  /** @type {() => number | undefined} Seconds from the date of the displayed frame to now. */
  #getLatency = () => undefined;
  /** @param {number} seconds */
  seekBy = (seconds) => {
    this.#video.currentTime += seconds;
  };
  /** @type {(index: number) => void} Leaves the buffer intact, as adaptive switching does. */
  selectRendition = () => {};
  /** @type {string | undefined} */
  #licenseUrl;
  /** Displays the first subtitle track. */
  selectSubtitles = () => {};
  #position = 0;
  #advancedAt = 0;
  /** The earliest time that has been buffered. A seek can empty the buffer. */
  #bufferStart = Number.POSITIVE_INFINITY;

  /**
   * @param {PlayerKind} kind
   * @param {string} url
   * @param {object} shakaConfig
   * @param {string} [licenseUrl] A ClearKey licence server.
   */
  async startPlayer(kind, url, shakaConfig, licenseUrl) {
    this.#licenseUrl = licenseUrl;
    const observer = new PerformanceObserver((list) => {
      for (const entry of /** @type {PerformanceResourceTiming[]} */ (list.getEntries())) {
        this.#state.urls.push(entry.name);
        if (entry.responseStatus === 200) this.#state.successfulUrls.push(entry.name);
      }
    });
    observer.observe({ type: "resource" });
    this.#video.addEventListener("error", () =>
      this.#state.errors.push(`${this.#video.error?.message}`),
    );
    this.#video.addEventListener("waiting", () => this.#state.waitingCount++);
    setInterval(() => this.#samplePosition(), SAMPLE_INTERVAL_MS);
    if (kind === "dash.js") return this.#startDashJs(url);
    if (kind === "Shaka") return this.#startShaka(url, { streaming: { lowLatencyMode: true } });
    if (kind === "Shaka with config")
      return this.#startShaka(url, shakaConfig, handleCancelledHints);
    if (kind === "Shaka with recovery") return this.#startShaka(url, shakaConfig, addRecovery);
    if (kind === "hls.js with credentials")
      return this.#startHlsJs(url, {
        xhrSetup: (request) => {
          request.withCredentials = true;
        },
      });
    return this.#startHlsJs(url, kind === "hls.js" ? {} : { loader: createPathwayLoader() });
  }

  getState() {
    return {
      ...this.#state,
      ongoingStallMs: this.#getStallMs(),
      hasEnded: this.#video.ended,
      cues: Array.from(this.#video.textTracks)
        .flatMap((track) => Array.from(track.activeCues ?? []))
        .map((cue) => String(Reflect.get(cue, "text"))),
      bufferedFromSeconds: this.#bufferStart,
      playedFromSeconds: this.#findPlayedStart(),
      playbackRate: this.#video.playbackRate,
      durationSeconds: this.#video.duration,
      videoHeight: this.#video.videoHeight,
      videoFrames: this.#video.getVideoPlaybackQuality().totalVideoFrames,
      audioBytes: Number(Reflect.get(this.#video, "webkitAudioDecodedByteCount")),
    };
  }

  resetState() {
    this.#state = createState();
  }

  /**
   * @param {string} url
   * @param {Partial<import("hls.js").HlsConfig>} config
   */
  async #startHlsJs(url, config) {
    /** @type {typeof import("hls.js").default} */
    const Hls = await loadLibrary("hls.js/dist/hls.min.js", "Hls");
    const licenseUrl = this.#licenseUrl;
    const drmConfig = licenseUrl && {
      emeEnabled: true,
      drmSystems: { "org.w3.clearkey": { licenseUrl, generateRequest: requestPlaylistKey } },
    };
    const hls = new Hls({ ...config, ...drmConfig });
    const markerIds = new Set();
    hls.on(Hls.Events.LEVEL_UPDATED, (_event, { details }) => {
      for (const id of Object.keys(details.dateRanges)) {
        if (!markerIds.has(id)) this.#state.markers.push(id);
        markerIds.add(id);
      }
    });
    hls.on(Hls.Events.ERROR, (_event, { fatal, details, error }) => {
      if (fatal) this.#state.errors.push(`${details}: ${error.message}`);
    });
    this.#getLatency = () => computeAge(hls.playingDate);
    this.selectRendition = (index) => {
      hls.loadLevel = index;
    };
    this.selectSubtitles = () => {
      hls.subtitleTrack = 0;
    };
    hls.loadSource(url);
    hls.attachMedia(this.#video);
  }

  /**
   * @param {string} url
   * @param {object} config
   * @param {(player: object) => void} [extendPlayer]
   */
  async #startShaka(url, config, extendPlayer) {
    const shaka = await loadLibrary("shaka-player/dist/shaka-player.compiled.js", "shaka");
    const player = new shaka.Player();
    player.configure(config);
    // Subtitles that are first selected after a change of pathway are not displayed.
    player.configure({ preferredText: [{ language: "en" }] });
    if (this.#licenseUrl) {
      player.configure("drm.servers", { "org.w3.clearkey": this.#licenseUrl });
      // Shaka knows no ClearKey format of EXT-X-KEY, apart from one that holds the key.
      player.configure("manifest.ignoreDrmInfo", url.includes(".m3u8"));
    }
    player.addEventListener("scte35enter", (/** @type {CustomEvent} */ { detail }) =>
      this.#state.markers.push(detail.id),
    );
    extendPlayer?.(player);
    player.addEventListener("error", (/** @type {CustomEvent} */ { detail }) => {
      const isFatal = detail.severity === shaka.util.Error.Severity.CRITICAL;
      if (isFatal) this.#state.errors.push(`Shaka error ${detail.code}: ${detail.data}`);
    });
    this.selectRendition = (index) => {
      player.configure("abr.enabled", false);
      /** @type {{ bandwidth: number }[]} */
      const tracks = player.getVariantTracks();
      player.selectVariantTrack(
        tracks.sort((first, second) => first.bandwidth - second.bandwidth)[index],
      );
    };
    this.selectSubtitles = () => player.selectTextTrack(player.getTextTracks()[0]);
    await player.attach(this.#video);
    await player
      .load(url)
      .catch((/** @type {object} */ error) => this.#state.errors.push(JSON.stringify(error)));
    this.#getLatency = () => computeAge(player.getPlayheadTimeAsDate());
  }

  /** @param {string} url */
  async #startDashJs(url) {
    const dashjs = await loadLibrary("dashjs/dist/modern/umd/dash.all.min.js", "dashjs");
    const player = dashjs.MediaPlayer().create();
    player.on("error", (/** @type {{ error: Error }} */ { error }) =>
      this.#state.errors.push(error.message),
    );
    const onStart = { mode: dashjs.MediaPlayer.events.EVENT_MODE_ON_START };
    const addMarker = (/** @type {{ event: { id: number } }} */ { event }) =>
      this.#state.markers.push(`${event.id}`);
    player.on("urn:scte:scte35:2014:xml+bin", addMarker, null, onStart);
    if (this.#licenseUrl) {
      // dash.js cannot request a ClearKey licence with a pssh box, so it needs rotating keys in advance.
      const clearkeys = await (await fetch(this.#licenseUrl)).json();
      const source = clearkeys ? { clearkeys } : { serverURL: this.#licenseUrl };
      player.setProtectionData({ "org.w3.clearkey": source });
      player.updateSettings({ streaming: { protection: { ignoreEmeEncryptedEvent: true } } });
    }
    player.initialize(this.#video, url, true);
    this.#getLatency = () => player.getCurrentLiveLatency();
    this.selectRendition = (index) => {
      player.updateSettings({ streaming: { abr: { autoSwitchBitrate: { video: false } } } });
      player.setRepresentationForTypeByIndex("video", index);
    };
    this.selectSubtitles = () => player.setTextTrack(0);
    // dash.js undoes a seek on the element, to keep its latency target.
    this.seekBy = (seconds) => player.seekToPresentationTime(this.#video.currentTime + seconds);
  }

  /** Returns the position at which the playback since the latest skip began. */
  #findPlayedStart() {
    const { played } = this.#video;
    return played.length === 0 ? Number.NaN : played.start(played.length - 1);
  }

  #samplePosition() {
    const { buffered } = this.#video;
    if (buffered.length > 0) this.#bufferStart = Math.min(this.#bufferStart, buffered.start(0));
    const stepSeconds = this.#video.currentTime - this.#position;
    if (stepSeconds === 0) return;
    const elapsedSeconds = (performance.now() - this.#advancedAt) / 1000;
    if (stepSeconds > 0 && stepSeconds < 1.5 * elapsedSeconds + 0.1 && !this.#video.seeking) {
      this.#state.playedSeconds += stepSeconds;
      this.#state.stallMs += this.#getStallMs(1000 * stepSeconds);
    } else {
      this.#state.skippedSeconds += Math.abs(stepSeconds);
      this.#state.stallMs += this.#getStallMs();
    }
    const latency = this.#getLatency();
    if (latency) this.#state.latencies.push(latency);
    this.#position += stepSeconds;
    this.#advancedAt = performance.now();
  }

  #getStallMs(playedMs = 0) {
    const durationMs = performance.now() - this.#advancedAt - playedMs;
    return durationMs > STALL_THRESHOLD_MS ? Math.round(durationMs) : 0;
  }
}

function createState() {
  return {
    playedSeconds: 0,
    skippedSeconds: 0,
    stallMs: 0,
    waitingCount: 0,
    latencies: /** @type {number[]} */ ([]),
    urls: /** @type {string[]} */ ([]),
    successfulUrls: /** @type {string[]} */ ([]),
    /** The identifiers of the SCTE-35 events that the player has reported. */
    markers: /** @type {string[]} */ ([]),
    errors: /** @type {string[]} */ ([]),
  };
}

/**
 * Makes hls.js request the ClearKey licence that the playlist names. By default it pairs a key with
 * the next pssh box of any track, which with key rotation can be that of another key.
 * @param {string} _initDataType
 * @param {ArrayBuffer | null} _initData
 * @param {{ decryptdata: { keyId: Uint8Array | null } }} context
 */
function requestPlaylistKey(_initDataType, _initData, { decryptdata }) {
  const keyId = btoa(String.fromCharCode(...(decryptdata.keyId ?? [])));
  const kids = [keyId.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")];
  return {
    initDataType: "keyids",
    initData: new TextEncoder().encode(JSON.stringify({ kids })).buffer,
  };
}

/** @param {Date | null} date */
function computeAge(date) {
  return date ? (Date.now() - date.getTime()) / 1000 : undefined;
}

/**
 * @param {string} path
 * @param {string} globalName
 */
async function loadLibrary(path, globalName) {
  await new Promise((onload, onerror) => {
    const script = document.createElement("script");
    document.head.append(Object.assign(script, { src: `/node_modules/${path}`, onload, onerror }));
  });
  return Reflect.get(window, globalName);
}

Reflect.set(window, "probe", new PlaybackProbe());
