// The page that `livetier scenario` writes.

import { readFile, writeFile } from "node:fs/promises";
import { pathToFileURL } from "node:url";
import { expect, test } from "@playwright/test";
import { BINARY } from "./support/cluster";
import { runProgram } from "./support/processes";

const SCENARIO = `
duration_s = 8
stream.size_scale = 0.01
audience = [{ viewers = 4, ramp_s = 0.1 }]
fault = [{ kind = "pause", target = "shield-1", at_s = 3, duration_s = 2 }]
gates.limits.joined_viewers = 5
`;
const CHARTS = ["Lag", "Stalls", "Viewers per provider", "Fetches from the origins", "Shed load"];

test("the report shows every verdict, and plots with the faults marked", async ({ page }, info) => {
  const path = info.outputPath("scenario.toml");
  await writeFile(path, SCENARIO);
  const run = runProgram(BINARY, ["scenario", path, "--output-dir", info.outputPath("run")]);
  // The missed gate fails the run, unless a busy machine voids it.
  const exitStatus = await run.catch((error: { code: number }) => error.code);
  const { verdict, is_machine_behind: isMachineBehind } = JSON.parse(
    await readFile(info.outputPath("run/report.json"), "utf8"),
  );
  expect(exitStatus).toBe(verdict === "void" ? 3 : 1);

  const url = pathToFileURL(info.outputPath("run/report.html")).href;
  const requestedUrls: string[] = [];
  page.on("request", (request) => requestedUrls.push(request.url()));
  await page.goto(url);
  expect(requestedUrls).toEqual([url]);
  await expect(page.locator("section", { hasText: "Promises" }).locator(".status")).toHaveCount(18);
  await expect(page.locator("section tr", { hasText: "joined_viewers" })).toContainText(
    isMachineBehind ? "void" : "failed",
  );
  for (const title of CHARTS) {
    const chart = page.getByRole("img", { name: title });
    for (const shape of [chart.locator("polyline"), chart.locator("rect", { hasText: "pause" })]) {
      const box = await shape.first().boundingBox();
      expect(box?.width, title).toBeGreaterThan(20);
    }
  }

  await page.setViewportSize({ width: 360, height: 740 });
  const rightEdges = await page
    .locator("td .status, svg")
    .evaluateAll((verdicts) => verdicts.map((item) => item.getBoundingClientRect().right));
  expect.soft(Math.max(...rightEdges)).toBeLessThanOrEqual(360);
  const labelSizes = await page
    .locator("svg text")
    .evaluateAll((labels: SVGTextElement[]) =>
      labels.map(
        (label) =>
          Number.parseFloat(getComputedStyle(label).fontSize) * (label.getScreenCTM()?.a ?? 0),
      ),
    );
  expect(Math.min(...labelSizes)).toBeGreaterThanOrEqual(9);
});
