// The hls.js loader against a scripted `fetch`, without a browser or a cluster.

import { expect, test } from "@playwright/test";
import type { LoaderConfiguration, LoaderContext } from "hls.js";
import { createPathwayLoader, Pathways } from "../pathway-loader.js";

const originalFetch = fetch;

test.afterEach(() => {
  Object.assign(globalThis, { fetch: originalFetch });
  for (const name of ["self", "location"]) Reflect.deleteProperty(globalThis, name);
});

/** Loads a playlist from an edge that answers with `statuses` in turn. Returns the text or the error status. */
function loadPlaylist(statuses: number[], text = "#EXTM3U", pathways = new Pathways()) {
  const url = "https://edge.invalid/live.m3u8";
  Object.assign(globalThis, {
    self: globalThis,
    location: { href: url },
    fetch: async () =>
      new Response(text, { status: statuses.shift(), headers: { "retry-after": "1" } }),
  });
  return new Promise((resolve) =>
    new (createPathwayLoader(pathways))().load(
      { url, type: "manifest", responseType: "text" } as LoaderContext,
      { loadPolicy: { maxLoadTimeMs: 60_000 } } as LoaderConfiguration,
      {
        onSuccess: ({ data }) => resolve(data),
        onError: ({ code }) => resolve(code),
        onTimeout: () => resolve("timeout"),
      },
    ),
  );
}

test("the loader repeats a refused request after Retry-After", async () => {
  const startTime = performance.now();
  expect(await loadPlaylist([503, 503, 200])).toBe("#EXTM3U");
  expect(performance.now() - startTime).toBeGreaterThan(1900);
});

test("the loader reports a missing file without repeating the request", async () => {
  expect(await loadPlaylist([404, 200])).toBe(404);
});

test("the loader removes the parts of a playlist only after its end", async () => {
  const text = '#EXTM3U\n#EXT-X-PART:URI="p0.m4s"\n#EXTINF:1,\ns0.m4s\n';
  expect(await loadPlaylist([200], text)).toBe(text);
  expect(await loadPlaylist([200], `${text}#EXT-X-ENDLIST\n`)).not.toContain("p0.m4s");
});

test("the loader loads a multivariant playlist from a known pathway", async () => {
  const pathways = new Pathways();
  pathways.readPlaylist('#EXT-X-STREAM-INF:PATHWAY-ID="b"\nlive.m3u8', "https://other.invalid/");
  expect(await loadPlaylist([404, 200], "#EXTM3U", pathways)).toBe("#EXTM3U");
});

test("the loader keeps the path prefix of each pathway", () => {
  Object.assign(globalThis, { location: { href: "https://page.invalid/" } });
  const path = "/t/token/live/live/0123456789abcdef/v0/";
  const roots = ["https://a.invalid/live/tv", "https://b.invalid"];
  const pathways = new Pathways();
  const variants = roots.map(
    (root) => `#EXT-X-STREAM-INF:PATHWAY-ID="${root}"\n${root}${path}live.m3u8`,
  );
  pathways.readPlaylist(variants.join("\n"), "https://a.invalid/");
  for (const root of roots) {
    const urls = pathways.listUrls({ url: `${root}${path}p1.m4s?a` } as LoaderContext);
    expect(urls.map(String)).toEqual(roots.map((other) => `${other}${path}p1.m4s?a`));
  }
});
