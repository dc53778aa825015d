// Shaka's own networking engine against a part that gets 404.

import { expect } from "@playwright/test";
import { test } from "./support/fixtures";

test("Shaka gets an empty box for a cancelled part, but not for a segment", async ({
  page,
  siteUrl,
}) => {
  await page.route(/\.m4s/, (route) => route.fulfill({ status: 404 }));
  await page.goto(siteUrl);
  await page.addScriptTag({ url: "/node_modules/shaka-player/dist/shaka-player.compiled.js" });
  const results = await page.evaluate(async (moduleUrl) => {
    const { Player, net } = Reflect.get(window, "shaka");
    const player = new Player();
    (await import(moduleUrl)).handleCancelledHints(player);
    const { makeRequest, defaultRetryParameters, RequestType } = net.NetworkingEngine;
    const fetchLength = (url: string) =>
      player
        .getNetworkingEngine()
        .request(RequestType.SEGMENT, makeRequest([url], defaultRetryParameters()))
        .promise.then(
          ({ data }: { data: ArrayBuffer }) => data.byteLength,
          () => "error",
        );
    return Promise.all(["/p7.m4s", "/0123456789abcdef-p7.m4s", "/s7.m4s"].map(fetchLength));
  }, "/shaka-preload-hints.js");
  expect(results).toEqual([8, 8, "error"]);
});
