// Lets Shaka cross an encoder's restart and a long absence of the only audio track, and follow steering
// after its steering host has failed:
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
/** `shaka.util.Error.Code.SEGMENT_MISSING`. */
const SEGMENT_MISSING = 1011;

/**
 * Returns a function that stops the checks of the playback position.
 * @param {any} player
 */
export function addRecovery(player) {
  removePreloadHints(player);
  avoidDeltasAfterDiscontinuity(player);
  addSteeringFallbacks(player);
  return crossAudioGaps(player);
}

/**
 * Shaka gives a hinted part a time and an initialization section before any playlist has. Both are
 * wrong after a restart or a gap. Without hints, it waits for each part with a blocking reload.
 * @param {any} player
 */
function removePreloadHints(player) {
  player
    .getNetworkingEngine()
    .registerResponseFilter(
      (/** @type {number} */ type, /** @type {{ data: ArrayBuffer }} */ response) => {
        if (type !== MANIFEST_REQUEST) return;
        const text = new TextDecoder().decode(response.data);
        response.data = new TextEncoder().encode(
          text.replace(/^#EXT-X-PRELOAD-HINT:.*\n/m, ""),
        ).buffer;
      },
    );
}

/**
 * With a delta playlist, Shaka can subtract the jump of the dates at a discontinuity again for each
 * segment. So it gets full playlists for as long as they have a discontinuity.
 * @param {any} player
 */
function avoidDeltasAfterDiscontinuity(player) {
  let hasDiscontinuity = false;
  const engine = player.getNetworkingEngine();
  engine.registerResponseFilter(
    (/** @type {number} */ type, /** @type {{ data: ArrayBuffer }} */ { data }) => {
      const text = type === MANIFEST_REQUEST ? new TextDecoder().decode(data) : "";
      // A delta that was already requested may have skipped it.
      const isFull = text.includes("#EXTINF:") && !text.includes("#EXT-X-SKIP:");
      hasDiscontinuity = text.includes("#EXT-X-DISCONTINUITY\n") || (hasDiscontinuity && !isFull);
    },
  );
  engine.registerRequestFilter(
    (/** @type {number} */ _type, /** @type {{ uris: string[] }} */ request) => {
      if (hasDiscontinuity)
        request.uris = request.uris.map((uri) => uri.replace(/(?<=[?&])_HLS_skip=\w+&?/, ""));
    },
  );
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
  engine.registerRequestFilter(
    (/** @type {number} */ _type, /** @type {{ uris: string[] }} */ request) => {
      const file = /\/(steering\.json\?.*)/.exec(request.uris[0] ?? "")?.[1];
      if (file)
        request.uris = [...new Set([...request.uris, ...streamUrls.map((url) => url + file)])];
    },
  );
}

/**
 * Shaka jumps only to a range that has both tracks, and loads no more video than `bufferingGoal`. So
 * after it has reported a gap, this resumes loading and steps through the video until it plays.
 * Returns a function that stops the checks.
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
  const timer = setInterval(() => {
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
    player.retryStreaming();
    const target = nextAudio?.start ?? video.at(-1)?.end ?? 0;
    if (time === position && time > gapStart - GAP_TOLERANCE_S && target > time)
      element.currentTime = target;
    position = element.currentTime;
  }, CHECK_INTERVAL_MS);
  return () => clearInterval(timer);
}
