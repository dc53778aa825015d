// Lets Shaka cross an encoder's restart and a long absence of the only audio track, and keep all its
// pathways and its steering after a failure. It needs `streaming.lowLatencyMode`.
//
//   const player = new shaka.Player();
//   const stop = addRecovery(player);

/** The absolute URL of a stream's directory. */
const STREAM_URL = /https?:\/\/[^\s"<>]*\/live\/[^/\s"<>]+\/(?=[0-9a-f]{16}\/|<)/g;
/** `shaka.net.NetworkingEngine.RequestType.MANIFEST`. */
const MANIFEST_REQUEST = 0;
const CHECK_INTERVAL_MS = 1000;
/** A stall this close to a gap is caused by it, and this much audio after it has ended it. */
const GAP_TOLERANCE_S = 1;
/** Shaka crosses a shorter gap by itself, and a seek at that moment can make it skip a part. */
const MAX_JUMPED_GAP_S = 5;
/** `shaka.util.Error.Code.SEGMENT_MISSING`. */
const SEGMENT_MISSING = 1011;
/** `shaka.util.Error.Severity.RECOVERABLE`. */
const RECOVERABLE_SEVERITY = 1;
/** The time from one round of a request's attempts at all its pathways to the next. */
const RETRY_INTERVAL_MS = 600;
/** The least timeout once every pathway has failed, which suggests a slow link or a paused encoder. */
const RETRY_TIMEOUT_MS = 2500;
/** How long a pathway is tried last after a failure. */
const PENALTY_MS = 10_000;
/** Shaka removes a larger jump of the dates at a discontinuity. */
const MAX_KEPT_JUMP_S = 1;
/** How far the live edge may be ahead of the newest part, as it is after an encoder's pause. */
const MAX_EDGE_LEAD_S = 2;
/** Covers the listed parts of all loaded tracks many times. */
const MAX_RECENT_PARTS = 2000;
/** The event streams of a DASH manifest, in which each event has an identifier of its own. */
const EVENT_SCHEMES = ["urn:scte:scte35:2014:xml+bin", "urn:livetier:event"];

/**
 * Returns a function that stops the checks of the playback position.
 * @param {any} player
 */
export function addRecovery(player) {
  removePreloadHints(player);
  keepDateJumps(player);
  separateRuns(player);
  reportEventsOnce(player);
  addSteeringFallbacks(player);
  rotatePathways(player);
  resumeAfterGaps(player);
  const timers = [alignLiveEdge(player), crossAudioGaps(player), crossEmptyPeriods(player)];
  return () => timers.forEach(clearInterval);
}

/**
 * Replaces the text of each HLS media playlist with the result of `rewriteText`.
 * @param {any} player
 * @param {(text: string, url: string) => string} rewriteText
 */
function filterMediaPlaylists(player, rewriteText) {
  player
    .getNetworkingEngine()
    .registerResponseFilter(
      (/** @type {number} */ type, /** @type {{ data: ArrayBuffer, uri: string }} */ response) => {
        const text = type === MANIFEST_REQUEST ? new TextDecoder().decode(response.data) : "";
        if (text.includes("#EXT-X-TARGETDURATION:"))
          response.data = new TextEncoder().encode(rewriteText(text, response.uri)).buffer;
      },
    );
}

/**
 * Returns the number of the first segment that the playlist `text` does not skip.
 * @param {string} text
 */
function readFirstMsn(text) {
  const patterns = [/MEDIA-SEQUENCE:(\d+)/, /SKIPPED-SEGMENTS=(\d+)/];
  return patterns.reduce((sum, pattern) => sum + Number(pattern.exec(text)?.[1] ?? 0), 0);
}

/** @param {string} url That of a media playlist. */
function findTrack(url) {
  return /([^/]+)\/[^/]+\.m3u8/.exec(url)?.[1];
}

/**
 * Calls `rewriteUrls` before each attempt of a request, and uses the result as its URLs.
 * @param {any} player
 * @param {(urls: string[]) => string[]} rewriteUrls
 */
function filterUrls(player, rewriteUrls) {
  player
    .getNetworkingEngine()
    .registerRequestFilter(
      (/** @type {number} */ _type, /** @type {{ uris: string[] }} */ request) => {
        request.uris = rewriteUrls(request.uris);
      },
    );
}

/**
 * Shaka gives a hinted part a time and an initialization section before any playlist has. Both are
 * wrong after a restart or a gap. Without hints, its blocking reloads would wait for the next segment,
 * so they are made to name the next part.
 * @param {any} player
 */
function removePreloadHints(player) {
  /** @type {Map<string | undefined, string>} For each track that has an open segment. */
  const directives = new Map();
  filterMediaPlaylists(player, (text, url) => {
    const pieces = text.split("#EXTINF:");
    const msn = readFirstMsn(text) + pieces.length - 1;
    const partCount = pieces.at(-1)?.match(/^#EXT-X-PART:/gm)?.length;
    directives.set(findTrack(url), partCount ? `_HLS_msn=${msn}&_HLS_part=${partCount}` : "$&");
    return text.replace(/^#EXT-X-PRELOAD-HINT:.*\n/m, "");
  });
  filterUrls(player, (urls) =>
    urls.map((url) =>
      url.replace(/_HLS_msn=\d+&_HLS_part=0/, directives.get(findTrack(url)) ?? "$&"),
    ),
  );
}

/**
 * Shaka removes the jump of the dates at a discontinuity from each track by itself, not from a playlist
 * that it loads after the discontinuity has expired, and twice from some deltas. So the segment before
 * it is extended to the next date, which leaves a hole in the buffer, as in DASH. Dates that step back
 * cannot be hidden, so Shaka gets full playlists for as long as those have such a step.
 * @param {any} player
 */
function keepDateJumps(player) {
  let hasStepBack = false;
  filterMediaPlaylists(player, (text) => {
    // A delta that was already requested may have skipped the step.
    hasStepBack &&= text.includes("#EXT-X-SKIP:");
    const lines = text.split("\n");
    let [startS, durationS, durationIndex] = [Number.NaN, Number.NaN, 0];
    let [nextStartS, isDiscontinuous] = [Number.NaN, false];
    for (const [index, line] of lines.entries()) {
      const value = line.slice(line.indexOf(":") + 1);
      if (line === "#EXT-X-DISCONTINUITY") {
        isDiscontinuous = true;
      } else if (line.startsWith("#EXT-X-PROGRAM-DATE-TIME:")) {
        nextStartS = Date.parse(value) / 1000;
        const jumpS = isDiscontinuous ? nextStartS - startS - durationS : 0;
        if (jumpS > 0) lines[durationIndex] = `#EXTINF:${(durationS + jumpS).toFixed(3)},`;
        hasStepBack ||= jumpS < -MAX_KEPT_JUMP_S;
      } else if (line.startsWith("#EXTINF:")) {
        [startS, durationS, durationIndex] = [nextStartS, Number.parseFloat(value), index];
        [nextStartS, isDiscontinuous] = [startS + durationS, false];
      }
    }
    return lines.join("\n");
  });
  filterUrls(player, (urls) =>
    hasStepBack ? urls.map((url) => url.replace(/(?<=[?&])_HLS_skip=\w+&?/, "")) : urls,
  );
}

/**
 * Once the order of the pathways has changed, Shaka no longer knows the timescale of the initialization
 * section that it has loaded. It then misplaces a later run with the same section. So each run's section
 * gets a URL fragment of its own.
 *
 * Shaka also keeps one time offset of the subtitles for each discontinuity sequence number, but gives
 * parts none, and miscounts those of deltas. So each requested file gets its run's first number as that.
 * @param {any} player
 */
function separateRuns(player) {
  /** @type {Set<number>} A delta does not say which discontinuities it skips. */
  const firstMsns = new Set();
  /** @type {Map<string, number>} The segment of each recent part, by its track and file name. */
  const partMsns = new Map();
  /** @param {number} msn */
  const findFirstMsn = (msn) => Math.max(0, ...[...firstMsns].filter((first) => first <= msn));
  const tagPattern = /^#(?:EXTINF:|EXT-X-PART:.*|EXT-X-MAP:.*\n|EXT-X-DISCONTINUITY\n)/gm;
  filterMediaPlaylists(player, (text, url) => {
    let [msn, mapTag] = [readFirstMsn(text), ""];
    return text.replace(tagPattern, (tag) => {
      if (tag === "#EXTINF:") {
        msn++;
        return tag;
      }
      if (tag.startsWith("#EXT-X-PART:")) {
        partMsns.set(`${findTrack(url)}/${/URI="([^"]*)/.exec(tag)?.[1]}`, msn);
        if (partMsns.size > MAX_RECENT_PARTS) partMsns.delete(partMsns.keys().next().value ?? "");
        return tag;
      }
      const isMap = tag.startsWith("#EXT-X-MAP:");
      if (isMap) mapTag = tag;
      else firstMsns.add(msn);
      return (isMap ? "" : tag) + mapTag.replace(/"\n$/, `#${findFirstMsn(msn)}"\n`);
    });
  });
  /** @type {(type: number, request: { uris: string[] }, context?: any) => void} */
  const numberReference = (_type, { uris }, context) => {
    if (!context?.segment || player.getManifestType() !== "HLS") return;
    const path = /[^/]+\/[^/]+$/.exec(uris[0]?.split("?")[0] ?? "")?.[0] ?? "";
    const msn = partMsns.get(path) ?? Number(/s(\d+)\.(?:m4s|vtt)$/.exec(path)?.[1]);
    if (!Number.isNaN(msn)) context.segment.discontinuitySequence = findFirstMsn(msn);
  };
  player.getNetworkingEngine().registerRequestFilter(numberReference);
}

/**
 * Shaka takes a DASH event for a new one when an encoder's restart cuts it at the end of its period, or
 * moves it to the next. Of such versions, only the first that is added, entered or left is reported.
 * @param {any} player
 */
function reportEventsOnce(player) {
  /** @type {Map<string, string>} The times of the reported version, by event type and identifier. */
  const versions = new Map();
  player.addEventListener("unloading", () => versions.clear());
  const dispatchEvent = player.dispatchEvent.bind(player);
  player.dispatchEvent = (/** @type {{ type: string, detail?: any }} */ event) => {
    if (!EVENT_SCHEMES.includes(event.detail?.schemeIdUri) || player.getManifestType() === "HLS")
      return dispatchEvent(event);
    const { schemeIdUri, id, startTime, endTime } = event.detail;
    const key = `${event.type.replace(/exit$/, "enter")} ${schemeIdUri} ${id}`;
    const version = `${startTime} ${endTime}`;
    if (!versions.has(key)) versions.set(key, version);
    return versions.get(key) === version && dispatchEvent(event);
  };
}

/**
 * Shaka derives the live edge of HLS from its clock and the longest segment, and the window's start
 * from that edge. This keeps the edge near the newest part, and a playlist's start in the window until
 * it expires. Returns the timer of the checks.
 * @param {any} player
 */
function alignLiveEdge(player) {
  const alignTimeline = () => {
    if (player.getManifestType() !== "HLS" || !player.isLive()) return;
    const timeline = player.getManifest().presentationTimeline;
    if (!timeline.isStartTimeLocked()) return;
    const endS = timeline.getMaxSegmentEndTime();
    const edgeS = Math.min(
      Math.max(timeline.getSegmentAvailabilityEnd(), endS),
      endS + MAX_EDGE_LEAD_S,
    );
    const clockS = timeline.getPresentationStartTime() + timeline.getMaxSegmentDuration() + edgeS;
    timeline.setClockOffset(1000 * clockS - Date.now());
    // The parser sets the duration again at each reload.
    if (endS - timeline.getSegmentAvailabilityDuration() < MAX_EDGE_LEAD_S)
      timeline.setSegmentAvailabilityDuration(Number.POSITIVE_INFINITY);
  };
  player.addEventListener("canupdatestarttime", alignTimeline);
  player.addEventListener("manifestupdated", alignTimeline);
  return setInterval(alignTimeline, CHECK_INTERVAL_MS);
}

/**
 * Shaka repeats a failed steering request at one URL for ever. Any pathway can answer it.
 * @param {any} player
 */
function addSteeringFallbacks(player) {
  /** @type {string[]} */
  let streamUrls = [];
  const engine = player.getNetworkingEngine();
  engine.registerResponseFilter(
    (/** @type {number} */ type, /** @type {{ data: ArrayBuffer }} */ { data }) => {
      const urls = type === MANIFEST_REQUEST && new TextDecoder().decode(data).match(STREAM_URL);
      if (urls) streamUrls = [...new Set(urls)];
    },
  );
  filterUrls(player, (urls) => {
    const file = /\/(steering\.json\?.*)/.exec(urls[0] ?? "")?.[1];
    return file ? [...new Set([...urls, ...streamUrls.map((url) => url + file)])] : urls;
  });
}

/**
 * Shaka does not use a host for 60 s once it has retried a request at the next URL, so an encoder's
 * pause would take all but one pathway from it. It therefore gets one URL for each attempt, and a failed
 * pathway only comes last. A constant interval replaces its exponential backoff.
 * @param {any} player
 */
function rotatePathways(player) {
  /** @type {Map<string | undefined, number>} The end of each pathway's penalty. */
  const penalties = new Map();
  /** @type {WeakMap<object, { url: string, dueTime: number }[]>} From the latest attempt on. */
  const queues = new WeakMap();
  /** @param {string | undefined} url */
  const findPathway = (url) => /^https?:.*(?=\/live\/)/.exec(url ?? "")?.[0];
  /** @param {{ uris: string[], attempt: number, retryParameters: Record<string, number> }} request */
  const selectUrl = async (request) => {
    const now = performance.now();
    /** @param {string} url */
    const getUsableTime = (url) => Math.max(now, penalties.get(findPathway(url)) ?? 0);
    let queue = request.attempt > 0 ? queues.get(request) : undefined;
    if (queue) {
      penalties.set(findPathway(queue[0]?.url), now + PENALTY_MS);
      queue.push(...queue.splice(0, 1));
    } else {
      const urls = [...request.uris].sort(
        (first, second) => getUsableTime(first) - getUsableTime(second),
      );
      queue = urls.map((url) => ({ url, dueTime: now }));
      queues.set(request, queue);
    }
    for (const name of request.attempt === queue.length
      ? ["connectionTimeout", "stallTimeout"]
      : []) {
      const timeoutMs = request.retryParameters[name];
      if (timeoutMs) request.retryParameters[name] = Math.max(timeoutMs, RETRY_TIMEOUT_MS);
    }
    const [next] = queue;
    if (!next) return;
    request.uris = [next.url];
    const delayMs = Math.max(next.dueTime - now, 0);
    next.dueTime = now + delayMs + RETRY_INTERVAL_MS;
    if (delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
  };
  // Shaka also applies this backoff to each gap, and never resets it.
  player.configure("streaming.retryParameters.backoffFactor", 1);
  player.configure("manifest.retryParameters.backoffFactor", 1);
  player
    .getNetworkingEngine()
    .registerRequestFilter((/** @type {number} */ _type, /** @type {any} */ request) =>
      findPathway(request.uris[0]) ? selectUrl(request) : undefined,
    );
  player
    .getNetworkingEngine()
    .registerResponseFilter(
      (/** @type {number} */ _type, /** @type {{ uri: string }} */ { uri }) => {
        penalties.delete(findPathway(uri));
      },
    );
}

/**
 * Shaka stops loading a track whose playlist ends with a gap. This lets it try again after each reload.
 * @param {any} player
 */
function resumeAfterGaps(player) {
  let hasStopped = false;
  player.addEventListener("error", (/** @type {any} */ { detail }) => {
    if (detail.code !== SEGMENT_MISSING || !player.isLive()) return;
    detail.severity = RECOVERABLE_SEVERITY;
    hasStopped = true;
  });
  player.addEventListener("manifestupdated", () => {
    if (hasStopped) player.retryStreaming(0);
    hasStopped = false;
  });
}

/**
 * Shaka jumps only to a range that has both tracks, and loads no more video than `bufferingGoal`. So
 * after it has reported a gap, this steps through the video until it plays.
 * Returns the timer of the checks.
 * @param {any} player
 */
function crossAudioGaps(player) {
  /** Where the audio ends before the gap that Shaka has reported, until it plays audio after that. */
  let gapStart = Number.POSITIVE_INFINITY;
  let position = Number.NaN;
  // Shaka reports a gap when it would load it, which can be long before the position reaches it.
  player.addEventListener("error", (/** @type {any} */ { detail }) => {
    if (detail.code !== SEGMENT_MISSING) return;
    const audioEnd = player.getBufferedInfo().audio.at(-1)?.end;
    gapStart = Math.min(gapStart, audioEnd ?? player.getMediaElement().currentTime);
  });
  return setInterval(() => {
    /** @type {HTMLMediaElement | null} */
    const element = player.getMediaElement();
    if (!element || element.paused || gapStart === Number.POSITIVE_INFINITY) return;
    /** @type {Record<"audio" | "video", { start: number, end: number }[]>} */
    const { audio, video } = player.getBufferedInfo();
    const time = element.currentTime;
    const nextAudio = audio.find(({ end }) => end > Math.max(time, gapStart) + GAP_TOLERANCE_S);
    if (nextAudio && nextAudio.start <= time) {
      gapStart = Number.POSITIVE_INFINITY;
      return;
    }
    const target = nextAudio?.start ?? video.at(-1)?.end ?? 0;
    if (
      time === position &&
      time > gapStart - GAP_TOLERANCE_S &&
      target > Math.max(time, gapStart + MAX_JUMPED_GAP_S)
    )
      element.currentTime = target;
    position = element.currentTime;
  }, CHECK_INTERVAL_MS);
}

/**
 * Shaka reports no gap for a DASH period that lacks the audio or the video, and stalls before one that
 * outlasts `bufferingGoal`. It has then loaded the missing kind after that period, so this seeks there.
 * Returns the timer of the checks.
 * @param {any} player
 */
function crossEmptyPeriods(player) {
  let position = Number.NaN;
  return setInterval(() => {
    /** @type {HTMLMediaElement | null} */
    const element = player.getMediaElement();
    if (!element || element.paused || player.getManifestType() !== "DASH") return;
    const time = element.currentTime;
    /** @type {Record<"audio" | "video", { start: number, end: number }[]>} */
    const { audio, video } = player.getBufferedInfo();
    for (const ranges of time === position && !element.seeking ? [audio, video] : []) {
      const index = ranges.findIndex(({ end }) => Math.abs(end - time) < GAP_TOLERANCE_S);
      const target = index < 0 ? 0 : (ranges[index + 1]?.start ?? 0);
      if (target > time + MAX_JUMPED_GAP_S) element.currentTime = target;
    }
    position = element.currentTime;
  }, CHECK_INTERVAL_MS);
}
