// The player page that edges serve.

import { createRequire } from "node:module";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { WEB_DIRECTORY } from "./support/cluster";
import { test } from "./support/fixtures";
import { stopProcess } from "./support/processes";

const packageFile = createRequire(import.meta.url)("../package.json");
const LIBRARY_URL = `https://cdn.jsdelivr.net/npm/hls.js@${packageFile.devDependencies["hls.js"]}/dist/hls.min.js`;
const LIBRARY_PATH = join(WEB_DIRECTORY, "node_modules/hls.js/dist/hls.min.js");

test("the page plays the demo from the pinned or a local hls.js", async ({
  cluster,
  processes,
  page,
}) => {
  const url = `${cluster.getNode("edge-1").http_url}/player?stream=demo`;
  const headers = { "access-control-allow-origin": "*" };
  await page.route(LIBRARY_URL, (route) => route.fulfill({ body: "// altered", headers }));
  await page.goto(url);
  await expect(page.getByRole("status")).toContainText(/Cannot load.*livetier\.toml.*restart/);

  await page.route(LIBRARY_URL, (route) => route.fulfill({ path: LIBRARY_PATH, headers }));
  await page.goto(url);
  await expect(page.getByRole("status")).toContainText("does not exist");
  cluster.startCommand(processes, "publish --stream demo --demo");
  await expect(page.locator("#latency")).toHaveText(/^\d+\.\d\d s$/);
  await expect(page.getByRole("status")).toBeEmpty();

  await cluster.configureEdges("hls_js_path", LIBRARY_PATH);
  await page.route(LIBRARY_URL, (route) => route.abort());
  await page.goto(`${url}&steering`);
  await expect(page.locator("#pathway")).toHaveText(/^[ab]$/);
});

test("the page keeps a rewound position across a fatal error", async ({
  cluster,
  processes,
  page,
}) => {
  cluster.startCommand(processes, "publish --stream rewound --demo --prefill 1200");
  await cluster.waitForSegment("rewound", 601);
  await cluster.configureEdges("hls_js_path", LIBRARY_PATH);
  await page.goto(`${cluster.getNode("edge-1").http_url}/player?stream=rewound&dvr`);
  const readLatencySeconds = async () =>
    Number.parseFloat(await page.locator("#latency").innerText());
  // hls.js undoes a seek before the start of playback.
  await page.waitForFunction(() => document.querySelector("video")?.played.length, null, {
    timeout: 0,
  });
  await page.locator("video").evaluate((video: HTMLVideoElement) => {
    video.currentTime -= 900;
  });
  await expect.poll(readLatencySeconds).toBeGreaterThan(800);

  await page.route(/\.m3u8/, (route) => route.fulfill({ status: 404 }));
  await expect(page.getByRole("status")).toContainText("Retrying");
  await expect(page.locator("#stalls")).not.toHaveText("0");
  await page.unroute(/\.m3u8/);
  await expect(page.getByRole("status")).toBeEmpty();
  await page.locator("#latency").evaluate((element) => element.replaceChildren());
  await expect.poll(readLatencySeconds).not.toBeNaN();
  expect(await readLatencySeconds()).toBeGreaterThan(800);
});

test("the page rewinds, returns to the live edge, and says when it waits", async ({
  cluster,
  processes,
  page,
}) => {
  // The live playlist then starts at segment 256, about 40 s before the live edge.
  const publisher = cluster.startCommand(processes, "publish --stream steps --demo --prefill 550");
  await cluster.waitForSegment("steps", 276);
  await cluster.configureEdges("hls_js_path", LIBRARY_PATH);
  const url = `${cluster.getNode("edge-1").http_url}/player?stream=steps`;
  const pollLatency = () =>
    expect.poll(async () => Number.parseFloat(await page.locator("#latency").innerText()));
  const waitForPlayback = () =>
    page.waitForFunction(() => document.querySelector("video")?.played.length, null, {
      timeout: 0,
    });
  await page.goto(url);
  for (const minimumSeconds of [29, 59, 89]) {
    await waitForPlayback();
    await page.getByRole("button", { name: "Back 30 s" }).click();
    await pollLatency().toBeGreaterThan(minimumSeconds);
    await pollLatency().toBeLessThan(minimumSeconds + 25);
  }
  await page.getByRole("button", { name: "Live" }).click();
  await pollLatency().toBeLessThan(20);

  await page.goto(`${url}&start=${Math.round(Date.now() / 1000) - 300}`);
  await pollLatency().toBeGreaterThan(295);
  await page.getByRole("button", { name: "Live" }).click();
  await pollLatency().toBeLessThan(20);
  await waitForPlayback();
  await stopProcess(publisher, "SIGKILL");
  await expect(page.getByRole("status")).toContainText("Waiting");

  await cluster.endStream("steps");
  await expect(page.getByRole("status")).toHaveText("The stream has ended.");
  await expect(page.locator("#latency")).toHaveText("–");
});
