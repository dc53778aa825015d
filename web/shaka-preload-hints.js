// Lets Shaka play a low-latency stream to its end, and through a power cut of the origins:
//
//   const player = new shaka.Player();
//   handleCancelledHints(player);
//
// The end cancels the hinted part, which then gets 404. Shaka takes that for a fatal error, and can
// keep the part in its index even after the playlist has dropped it. A power cut renames the hinted
// part and the open segment. Shaka would retry the old names instead of reading the new ones.

/** A `free` box, which a media source ignores. */
const EMPTY_PART_URL = `data:video/mp4;base64,${btoa("\0\0\0\x08free")}`;
/** `shaka.util.Error.Severity.RECOVERABLE`. */
const RECOVERABLE_SEVERITY = 1;

/** @param {{ data?: unknown[] } | null} error */
function isRenamedFile(error) {
  const [, status, body] = error?.data ?? [];
  return status === 503 && String(body).startsWith("cancelled_name");
}

/**
 * Answers Shaka's retry of a cancelled part with an empty one, and ends its retries of a renamed file.
 * @param {any} player
 */
export function handleCancelledHints(player) {
  /** @type {WeakSet<object>} */
  const cancelledRequests = new WeakSet();
  player.addEventListener("downloadfailed", (/** @type {any} */ { request, httpResponseCode }) => {
    if (httpResponseCode === 404 && /[/-]p\d+\.m4s(\?|$)/.test(request.uris[0]))
      cancelledRequests.add(request);
  });
  player.getNetworkingEngine().addEventListener("retry", (/** @type {any} */ event) => {
    if (isRenamedFile(event.error)) event.preventDefault();
  });
  // Shaka reports the error as critical, and then continues with the new name.
  player.addEventListener("error", (/** @type {any} */ { detail }) => {
    if (isRenamedFile(detail)) detail.severity = RECOVERABLE_SEVERITY;
  });
  player
    .getNetworkingEngine()
    .registerRequestFilter(
      (/** @type {number} */ _type, /** @type {{ uris: string[] }} */ request) => {
        if (cancelledRequests.has(request)) request.uris = [EMPTY_PART_URL];
      },
    );
}
