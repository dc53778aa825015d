// An hls.js loader that changes provider without a stall:
//
//   const hls = new Hls({ loader: createPathwayLoader() });
//   hls.loadSource("https://HOST/live/STREAM/master.m3u8?steering=true");
//
// A path names the same bytes on every edge, so any request can go to any pathway. The loader sends
// it to the preferred one, and also to the next if that fails or is silent. hls.js itself sees one
// constant pathway, because its own pathway switch can stall for seconds.

/** @import { Loader, LoaderCallbacks, LoaderConfiguration, LoaderContext } from "hls.js" */

const PENALTY_MS = 10_000;
/** A pathway that lost a hedge is excused if it answers within this time after the winner. */
const GRACE_MS = 300;
/** Added to the expected response time before a request is hedged. */
const HEDGE_MARGIN_MS = 120;
/** The edges' `Retry-After`. It also applies after a failure that has none. */
const RETRY_DELAY_MS = 1000;

/** The part of a path that is the same on every pathway. A proxy can put a prefix before it. */
const STREAM_PATH = /(\/t\/[^/]+)?\/live\/[^/]+(\/[0-9a-f]{16}\/[^/]+)?\/[^/]+$/;

/**
 * Returns the origin of `url`, with the path prefix of its proxy.
 * @param {URL} url
 */
function getRoot(url) {
  return url.origin + url.pathname.slice(0, STREAM_PATH.exec(url.pathname)?.index ?? 0);
}

/** The pathways of one playback session, with their priority and health. */
export class Pathways {
  /** @type {Map<string, string>} The root URL of each pathway identifier. */
  #roots = new Map();
  /** @type {string[]} */
  #priority = [];
  /** @type {Map<string, number>} The end of each root URL's penalty. */
  #penalties = new Map();
  /** @type {string | undefined} */
  #initialId;
  #partTargetMs = 1000;
  #responseTimeMs = 50;

  /** Returns the identifier of the pathway that new requests use. */
  getActiveId() {
    return this.#sortIds()[0];
  }

  /**
   * Returns the URLs to try for a request, best first.
   * @param {LoaderContext} context
   */
  listUrls(context) {
    const url = new URL(context.url, location.href);
    const root = getRoot(url);
    const roots = this.#sortIds().flatMap((id) => this.#roots.get(id) ?? []);
    if (context.type === "steering-manifest") {
      url.searchParams.set("_HLS_pathway", this.getActiveId() ?? "");
      roots.unshift(root);
    } else if (context.type === "manifest") {
      roots.unshift(root);
    } else if (![...this.#roots.values()].includes(root)) {
      return [url];
    }
    const path = (url.origin + url.pathname).slice(root.length);
    return [...new Set(roots)].map((other) => new URL(other + path + url.search));
  }

  /**
   * Returns how long a request for `url` may make no progress before it is hedged.
   * @param {URL} url
   */
  getHedgeDelayMs(url) {
    const holdMs = url.searchParams.has("_HLS_msn") ? this.#partTargetMs : 0;
    return Math.max(holdMs, 3 * this.#responseTimeMs) + HEDGE_MARGIN_MS;
  }

  /** @param {number} durationMs The time to the headers of a media response. */
  recordResponseTime(durationMs) {
    this.#responseTimeMs += (durationMs - this.#responseTimeMs) / 16;
  }

  /**
   * @param {URL} url
   * @param {boolean} isHealthy
   */
  recordHealth(url, isHealthy) {
    this.#penalties.set(getRoot(url), isHealthy ? 0 : performance.now() + PENALTY_MS);
  }

  /**
   * Reads the pathways of a multivariant playlist, or the part target of a media playlist.
   * @param {string} playlist
   * @param {string} playlistUrl
   */
  readPlaylist(playlist, playlistUrl) {
    const partTarget = /PART-TARGET=([\d.]+)/.exec(playlist)?.[1];
    if (partTarget) {
      this.#partTargetMs = Number(partTarget) * 1000;
      return;
    }
    if (!playlist.includes("#EXT-X-STREAM-INF")) return;
    this.#roots.clear();
    const variants = /^#EXT-X-STREAM-INF:.*PATHWAY-ID="([^"]+)".*\r?\n(.+)/gm;
    for (const [, id = "", uri = ""] of playlist.matchAll(variants)) {
      this.#roots.set(id, getRoot(new URL(uri, playlistUrl)));
    }
    const ids = [...this.#roots.keys()];
    this.#initialId =
      /^#EXT-X-CONTENT-STEERING:.*PATHWAY-ID="([^"]+)"/m.exec(playlist)?.[1] ?? ids[0];
    this.#priority = this.#initialId ? [this.#initialId, ...ids] : [];
  }

  /**
   * Applies a steering manifest, and returns the one that hls.js gets instead.
   * @param {import("hls.js").SteeringManifest} manifest
   */
  applySteering(manifest) {
    const { "PATHWAY-CLONES": clones = [], "PATHWAY-PRIORITY": priority = [], ...rest } = manifest;
    for (const { ID: id, "BASE-ID": baseId, "URI-REPLACEMENT": replacement } of clones) {
      const variantUri = Object.values(replacement["PER-VARIANT-URIS"] ?? {})[0];
      const base = variantUri ?? this.#roots.get(baseId);
      if (!base) continue;
      const url = new URL(base);
      if (!variantUri && replacement.HOST) url.hostname = replacement.HOST;
      this.#roots.set(id, variantUri ? getRoot(url) : url.href.replace(/\/$/, ""));
    }
    const knownIds = priority.filter((id) => this.#roots.has(id));
    this.#priority = [...new Set([...knownIds, ...this.#priority])];
    return { ...rest, "PATHWAY-PRIORITY": [this.#initialId] };
  }

  /** Healthy pathways come first by priority, then the others by the age of their penalty. */
  #sortIds() {
    const now = performance.now();
    /** @param {string} id */
    const getUsableTime = (id) =>
      Math.max(now, this.#penalties.get(this.#roots.get(id) ?? "") ?? 0);
    return [...this.#priority].sort(
      (first, second) => getUsableTime(first) - getUsableTime(second),
    );
  }
}

/**
 * Returns a class for the `loader` setting of one hls.js instance.
 * @param {Pathways} pathways
 * @returns {new () => Loader<LoaderContext>}
 */
export function createPathwayLoader(pathways = new Pathways()) {
  return class extends PathwayLoader {
    constructor() {
      super(pathways);
    }
  };
}

/** @implements {Loader<LoaderContext>} */
class PathwayLoader {
  /** @type {LoaderContext | null} */
  context = null;
  stats = {
    aborted: false,
    loaded: 0,
    retry: 0,
    total: 0,
    chunkCount: 0,
    bwEstimate: 0,
    loading: { start: 0, first: 0, end: 0 },
    parsing: { start: 0, end: 0 },
    buffering: { start: 0, first: 0, end: 0 },
  };
  #pathways;
  #controller = new AbortController();
  /** @type {LoaderCallbacks<LoaderContext> | undefined} Defined until the request has a result. */
  #callbacks;
  /** @type {URL[]} */
  #untriedUrls = [];
  /** @type {URL[]} In the order in which the attempts started. */
  #pendingUrls = [];
  /** @type {Response | undefined} */
  #response;
  #hedgeTimer = 0;
  #timeoutTimer = 0;
  #timeoutMs = 0;
  /** Not 0 if an attempt of this round failed in a way that can be temporary. */
  #retryDelayMs = 0;

  /** @param {Pathways} pathways */
  constructor(pathways) {
    this.#pathways = pathways;
  }

  /**
   * @param {LoaderContext} context
   * @param {LoaderConfiguration} config
   * @param {LoaderCallbacks<LoaderContext>} callbacks
   */
  load(context, config, callbacks) {
    this.context = context;
    this.#callbacks = callbacks;
    this.stats.loading.start = performance.now();
    this.#timeoutMs = config.loadPolicy.maxLoadTimeMs;
    this.#restartTimeout(0, context);
    this.#startRound(context);
  }

  abort() {
    const callbacks = this.#finishRequest(0);
    if (!callbacks || !this.context) return;
    this.stats.aborted = true;
    callbacks.onAbort?.(this.stats, this.context, null);
  }

  destroy() {
    this.#finishRequest(0);
  }

  getCacheAge() {
    const age = this.#response?.headers.get("age");
    return age ? Number(age) : null;
  }

  /**
   * @param {number} delayMs The time until the next attempt.
   * @param {LoaderContext} context
   */
  #restartTimeout(delayMs, context) {
    self.clearTimeout(this.#timeoutTimer);
    this.#timeoutTimer = self.setTimeout(
      () => this.#finishRequest(0)?.onTimeout(this.stats, context, null),
      delayMs + this.#timeoutMs,
    );
  }

  /**
   * Tries each pathway once.
   * @param {LoaderContext} context
   */
  #startRound(context) {
    this.#retryDelayMs = 0;
    this.#untriedUrls = this.#pathways.listUrls(context);
    this.#startAttempt(context);
  }

  /** @param {LoaderContext} context */
  async #startAttempt(context) {
    const url = this.#untriedUrls.shift();
    if (!url || !this.#callbacks) return;
    this.#pendingUrls.push(url);
    let status = 0;
    let retryAfterMs = 0;
    try {
      const start = performance.now();
      const response = await this.#sendRequest(url, context);
      const first = performance.now();
      if (!response.ok) {
        status = response.status;
        retryAfterMs = 1000 * Number(response.headers.get("retry-after")) || 0;
        throw new Error(`HTTP status ${status}`);
      }
      if (context.responseType === "arraybuffer") this.#pathways.recordResponseTime(first - start);
      this.stats.loading.first ||= first;
      const body = await this.#readBody(response, url, context);
      // A late success shows that the delay was the encoder's, not this pathway's.
      if (!this.#callbacks) return this.#pathways.recordHealth(url, true);
      this.#response = response;
      Object.assign(this.stats.loading, { start, first, end: performance.now() });
      this.#deliverBody(body, url, context);
    } catch (error) {
      if (!this.#callbacks) return;
      if (status === 0 || status >= 500)
        this.#retryDelayMs = Math.max(this.#retryDelayMs, retryAfterMs, RETRY_DELAY_MS);
      // An edge that asks for a retry is working, so the request does not time out meanwhile.
      if (retryAfterMs) this.#restartTimeout(this.#retryDelayMs, context);
      this.#handleFailure(url, { code: status, text: String(error) }, context);
    }
  }

  /**
   * @param {URL} url
   * @param {LoaderContext} context
   */
  #sendRequest(url, context) {
    this.#scheduleHedge(url, context);
    const headers = new Headers(context.headers);
    if (context.rangeEnd)
      headers.set("Range", `bytes=${context.rangeStart}-${context.rangeEnd - 1}`);
    return fetch(url, { headers, signal: this.#controller.signal });
  }

  /**
   * @param {Response} response
   * @param {URL} url
   * @param {LoaderContext} context
   */
  #readBody(response, url, context) {
    const total = Number(response.headers.get("content-length"));
    let loaded = 0;
    /** @type {TransformStream<Uint8Array, Uint8Array>} */
    const progress = new TransformStream({
      transform: (chunk, controller) => {
        controller.enqueue(chunk);
        loaded += chunk.length;
        if (!this.#callbacks || loaded <= this.stats.loaded) return;
        Object.assign(this.stats, { loaded, total });
        this.#scheduleHedge(url, context);
      },
    });
    return new Response(response.body?.pipeThrough(progress)).arrayBuffer();
  }

  /**
   * @param {URL} url
   * @param {LoaderContext} context
   */
  #scheduleHedge(url, context) {
    self.clearTimeout(this.#hedgeTimer);
    this.#hedgeTimer = self.setTimeout(
      () => this.#startAttempt(context),
      this.#pathways.getHedgeDelayMs(url),
    );
  }

  /**
   * @param {ArrayBuffer} body
   * @param {URL} url
   * @param {LoaderContext} context
   */
  #deliverBody(body, url, context) {
    for (const overtakenUrl of this.#pendingUrls.slice(0, this.#pendingUrls.indexOf(url))) {
      this.#penalizePathway(overtakenUrl);
    }
    const baseUrl = this.#response?.redirected
      ? this.#response.url
      : new URL(context.url, url).href;
    const data = this.#decodeBody(body, baseUrl, context);
    this.stats.loaded = this.stats.total = body.byteLength;
    const callbacks = this.#finishRequest(GRACE_MS);
    if (data instanceof ArrayBuffer) callbacks?.onProgress?.(this.stats, context, data, null);
    callbacks?.onSuccess(
      { url: baseUrl, data, code: this.#response?.status },
      this.stats,
      context,
      null,
    );
  }

  /**
   * @param {ArrayBuffer} body
   * @param {string} baseUrl
   * @param {LoaderContext} context
   * @returns {ArrayBuffer | string | object}
   */
  #decodeBody(body, baseUrl, context) {
    if (context.responseType === "arraybuffer") return body;
    const text = new TextDecoder().decode(body);
    if (context.type === "steering-manifest") return this.#pathways.applySteering(JSON.parse(text));
    if (context.responseType === "json") return JSON.parse(text);
    if (text.startsWith("#EXTM3U")) this.#pathways.readPlaylist(text, baseUrl);
    // With parts, hls.js never ends if one track's last part lies beyond the end of another track.
    return text.endsWith("#EXT-X-ENDLIST\n") ? text.replace(/^#EXT-X-PART:.*\n/gm, "") : text;
  }

  /**
   * @param {URL} url
   * @param {{ code: number, text: string }} error
   * @param {LoaderContext} context
   */
  #handleFailure(url, error, context) {
    this.#penalizePathway(url);
    this.#pendingUrls = this.#pendingUrls.filter((pendingUrl) => pendingUrl !== url);
    this.#startAttempt(context);
    if (this.#pendingUrls.length > 0) return;
    if (!this.#retryDelayMs)
      return this.#finishRequest(0)?.onError(error, context, null, this.stats);
    self.clearTimeout(this.#hedgeTimer);
    this.#hedgeTimer = self.setTimeout(() => this.#startRound(context), this.#retryDelayMs);
  }

  /**
   * A steering request shows nothing about its pathway, because it can be redirected to another edge.
   * @param {URL} url
   */
  #penalizePathway(url) {
    if (this.context?.type !== "steering-manifest") this.#pathways.recordHealth(url, false);
  }

  /**
   * Returns the callbacks, unless the request already has a result.
   * @param {number} abortDelayMs The time after which the remaining attempts are aborted.
   */
  #finishRequest(abortDelayMs) {
    const callbacks = this.#callbacks;
    if (!callbacks) return undefined;
    this.#callbacks = undefined;
    self.clearTimeout(this.#hedgeTimer);
    self.clearTimeout(this.#timeoutTimer);
    self.setTimeout(() => this.#controller.abort(), abortDelayMs);
    return callbacks;
  }
}
