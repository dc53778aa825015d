// Lets Shaka play a low-latency HLS stream to its end:
//
//   const player = new shaka.Player();
//   handleCancelledHints(player);
//
// The end cancels the hinted part, which then gets 404. Shaka takes that for a fatal error, and can
// keep the part in its index even after the playlist has dropped it.

/** A `free` box, which a media source ignores. */
const EMPTY_PART_URL = `data:video/mp4;base64,${btoa("\0\0\0\x08free")}`;

/**
 * Answers Shaka's retry of a cancelled part with an empty one.
 * @param {any} player
 */
export function handleCancelledHints(player) {
  /** @type {WeakSet<object>} */
  const cancelledRequests = new WeakSet();
  player.addEventListener("downloadfailed", (/** @type {any} */ { request, httpResponseCode }) => {
    if (httpResponseCode === 404 && /\/p\d+\.m4s(\?|$)/.test(request.uris[0]))
      cancelledRequests.add(request);
  });
  player
    .getNetworkingEngine()
    .registerRequestFilter(
      (/** @type {number} */ _type, /** @type {{ uris: string[] }} */ request) => {
        if (cancelledRequests.has(request)) request.uris = [EMPTY_PART_URL];
      },
    );
}
