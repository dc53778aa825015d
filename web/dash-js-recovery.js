// Lets dash.js continue without a skip or a needless wait after an outage, and end with its stream:
//
//   const player = dashjs.MediaPlayer().create();
//   player.initialize(video, url, true);
//   const stop = addRecovery(player, video);
//
// An encoder's outage is a hole between two periods. In a live stream, dash.js waits through a hole in
// real time. Its other remedy, a seek to the end of the period, keeps the last period from ending.

const CHECK_INTERVAL_MS = 250;
/** A shorter stall can be a late part. */
const STALL_DURATION_MS = 1000;
/** A stall this close to the end of a period, in seconds, is caused by the hole after it. */
const MAX_HOLE_DISTANCE_S = 3;
/** A target that has not played after this long may be left again. */
const SEEK_TIMEOUT_MS = 4000;
/** Browsers round a position to microseconds. */
const SEEK_TOLERANCE_S = 0.001;
/** The event streams of a manifest, in which each event has an identifier of its own. */
const EVENT_SCHEMES = ["urn:scte:scte35:2014:xml+bin", "urn:livetier:event"];

/**
 * Seeks across the holes between periods, restarts the decoder after a stall, and loads audio or video
 * that has joined its period late. Returns a function that stops this.
 * @param {any} player
 * @param {HTMLVideoElement} video
 */
export function addRecovery(player, video) {
  player.updateSettings({ streaming: { gaps: { smallGapLimit: 0 } } });
  let position = video.currentTime;
  let dueTime = Number.POSITIVE_INFINITY;
  /** No media segment has been requested since the latest seek across a hole. */
  let awaitsRequest = false;
  const recordRequest = (/** @type {any} */ { request }) => {
    awaitsRequest &&= request.type !== "MediaSegment";
  };
  player.on("fragmentLoadingStarted", recordRequest);
  const timer = setInterval(() => {
    if (!player.isReady()) return;
    if (lacksMediaType(player)) return player.attachSource(player.getSource());
    const now = performance.now();
    if (video.currentTime !== position || video.paused || video.ended) {
      position = video.currentTime;
      dueTime = now + STALL_DURATION_MS;
    }
    if (now < dueTime) return;
    const target = findNextPeriodStart(player.getDashAdapter().getStreamsInfo(), position);
    if (target !== undefined) {
      // In a start-over, the limit of a seek can lie before the position.
      if (player.isDynamic() && player.getDvrWindow().end - player.getTargetLiveDelay() <= position)
        return;
      awaitsRequest = true;
      player.seekToPresentationTime(target);
      position = video.currentTime;
      // dash.js seeks no further than its live edge.
      dueTime = now + (position < target - SEEK_TOLERANCE_S ? STALL_DURATION_MS : SEEK_TIMEOUT_MS);
    } else if (awaitsRequest) {
      // A seek into a period that dash.js has begun to preload can stop its requests for good.
      awaitsRequest = false;
      player.attachSource(player.getSource(), `posix:${position}`);
    }
  }, CHECK_INTERVAL_MS);
  // After a cut response, dash.js appends the whole segment over the frames that are playing. Chromium
  // then shows none before the next key frame, unless a seek restarts its decoder.
  let waitingTime = Number.POSITIVE_INFINITY;
  const controller = new AbortController();
  const recordWait = () => {
    waitingTime = video.seeking ? Number.POSITIVE_INFINITY : performance.now();
  };
  const restartDecoder = () => {
    if (performance.now() > waitingTime + STALL_DURATION_MS) video.currentTime += 0;
    waitingTime = Number.POSITIVE_INFINITY;
  };
  video.addEventListener("waiting", recordWait, controller);
  video.addEventListener("playing", restartDecoder, controller);
  const stopEventFilter = startEventsOnce(player);
  return () => {
    clearInterval(timer);
    stopEventFilter();
    player.off("fragmentLoadingStarted", recordRequest);
    controller.abort();
  };
}

/**
 * dash.js keeps the events of each period, so it would start one twice that an encoder's restart has moved
 * to the next. The later copy is marked as started. Returns a function that stops this.
 * @param {any} player
 */
function startEventsOnce(player) {
  /** @type {Map<string, string>} The period in which each event was received first. */
  const periodIds = new Map();
  const markCopy = (/** @type {any} */ { event }) => {
    const { schemeIdUri, period } = event.eventStream;
    const key = `${schemeIdUri} ${event.id}`;
    if ((periodIds.get(key) ?? period.id) === period.id) return void periodIds.set(key, period.id);
    event.triggeredStartEvent = true;
    // After a rewind, dash.js receives the event again, and has no earlier copy.
    periodIds.delete(key);
  };
  const clearEvents = () => periodIds.clear();
  for (const scheme of EVENT_SCHEMES)
    player.on(scheme, markCopy, null, { mode: "eventModeOnReceive" });
  player.on("streamTeardownComplete", clearEvents);
  return () => {
    for (const scheme of EVENT_SCHEMES) player.off(scheme, markCopy, null);
    player.off("streamTeardownComplete", clearEvents);
  };
}

/**
 * Whether the current period has gained audio or video since dash.js initialized it.
 * @param {any} player
 */
function lacksMediaType(player) {
  const stream = player.getActiveStream();
  if (!stream?.getStreamProcessors().length) return false;
  const isLoaded = { audio: stream.getHasAudioTrack(), video: stream.getHasVideoTrack() };
  const isListed = (/** @type {string} */ type) =>
    player.getDashAdapter().getAllMediaInfoForType(stream.getStreamInfo(), type).length > 0;
  return Object.entries(isLoaded).some(([type, hasTrack]) => !hasTrack && isListed(type));
}

/**
 * Returns the start of the next period, if `position` is at or after the end of the one before it.
 * @param {{ start: number, duration: number }[]} periods
 * @param {number} position
 */
export function findNextPeriodStart(periods, position) {
  const index = periods.findIndex(({ start }) => start > position);
  const previous = periods[index - 1];
  const isAtHole = previous && position > previous.start + previous.duration - MAX_HOLE_DISTANCE_S;
  return isAtHole ? periods[index]?.start : undefined;
}
