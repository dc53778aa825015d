// The dashboard that origins serve.

import { join } from "node:path";
import { expect } from "@playwright/test";
import { WEB_DIRECTORY } from "./support/cluster";
import { test } from "./support/fixtures";

test.beforeEach(async ({ cluster, page }) => {
  await page.route("https://cdn.jsdelivr.net/**", (route) =>
    route.fulfill({
      path: join(WEB_DIRECTORY, "node_modules/hls.js/dist/hls.min.js"),
      headers: { "access-control-allow-origin": "*" },
    }),
  );
  await page.goto(cluster.getNode("origin-2").admin_url);
});

test("the dashboard plays a stream, and shows a dead node and a rejected encoder", async ({
  cluster,
  processes,
  page,
}) => {
  cluster.startCommand(processes, "publish --stream dashboard --demo");
  await expect(page.locator("#summary")).toContainText("7 of 7 nodes ready");
  await expect(page.locator("#replication")).toContainText("leader");
  await page.getByLabel("Stream").selectOption("dashboard");
  await expect(page.frameLocator("#player").locator("#latency")).toHaveText(/^\d+\.\d\d s$/);
  await expect(page.locator("#topology")).toContainText(/Provider a: [1-9]\d* viewers/);
  const streamRow = page.locator("#streams tr", { hasText: "dashboard" });
  await expect(streamRow.locator("td").nth(1)).toHaveText(/^[1-9]/);

  await expect(page.locator("#node-details")).toContainText(/Utilization\d+%.*Viewers shed\d/);

  await cluster.killNode("edge-2");
  await expect(page.getByLabel("Problems")).toContainText("edge-2 unreachable");
  await cluster.startNode("edge-2");
  await expect(page.locator("#tile-edge-2")).toHaveAttribute("data-health", "ready");

  await expect(async () => {
    await fetch(`${cluster.getNode("gateway-1").http_url}/v1/cmaf/rejected/manifest.mpd`, {
      method: "PUT",
      headers: { authorization: "Bearer invalid" },
    });
    expect(await page.getByLabel("Problems").textContent()).toMatch(/gateway-1 .*token/);
  }).toPass();
});

test("the controls steer and drain, with the admin token only", async ({ cluster, page }) => {
  const readPolicy = async () => JSON.parse(await cluster.runCommand("status --json")).steering;
  await page.getByLabel("Weight of provider a").fill("30");
  await page.getByLabel("Weight of provider b").fill("70");
  await page.getByLabel("Admin token").fill(cluster.file.ingest_token);
  await page.getByRole("button", { name: "Steer" }).click();
  await expect(page.locator("#control-result")).toContainText("lacks the required permission");

  await page.getByLabel("Admin token").fill(cluster.file.admin_token);
  await page.getByRole("button", { name: "Steer" }).click();
  await expect(page.locator("#share-b")).toHaveText("70%");

  await page.locator("#tile-edge-2").click();
  await page.getByRole("button", { name: "Drain", exact: true }).click();
  await expect.poll(readPolicy).toMatchObject({ weights: { a: 30, b: 70 }, drained: ["edge-2"] });
  await page.getByRole("button", { name: "Return to service" }).click();
  await expect.poll(readPolicy).toMatchObject({ drained: [] });
});

test("text from a node is not markup, and a lost origin is reported", async ({ cluster, page }) => {
  const report = await (await page.request.get(`${page.url()}dashboard/report`)).json();
  const text = "<img src=x><b>disk</b>";
  report.nodes[0].problems = [text];
  await page.route("**/dashboard/report", (route) => route.fulfill({ json: report }));
  await expect(page.getByLabel("Problems")).toContainText(text);
  await page.route("**/dashboard/report", (route) => route.abort());
  await expect(page.locator("#summary")).toContainText(
    "No report from origin-2: it does not answer",
  );
  await expect(page.locator("#tile-origin-2")).toHaveAttribute("data-health", "unknown");
  await page.locator("#tile-edge-2").click();
  // No retry, because the next failed poll would hide a wrong state.
  expect(await page.locator("#tile-origin-2").getAttribute("data-health")).toBe("unknown");
  await expect(page.locator("#node-details")).toContainText("unknown");
  await expect(page.getByRole("link")).toHaveText(["origin-1", "origin-3"]);
  await expect(page.getByRole("link", { name: "origin-3" })).toHaveAttribute(
    "href",
    `${cluster.getNode("origin-3").admin_url}/`,
  );
  await page.unroute("**/dashboard/report");
  await expect(page.locator("#tile-origin-2")).toHaveAttribute("data-health", "ready");
});

test("an out-of-range weight is refused with its cause", async ({ cluster, page }) => {
  await page.getByLabel("Weight of provider a").fill("99999999999");
  await page.getByLabel("Admin token").fill(cluster.file.admin_token);
  await page.getByRole("button", { name: "Steer" }).click();
  await expect(page.locator("#control-result")).toContainText(/weights\.a.*99999999999/);
});

test("the summary shows an outage when every edge is drained", async ({ cluster, page }) => {
  for (const name of ["edge-1", "edge-2"]) await cluster.runCommand(`drain ${name}`);
  await expect(page.getByLabel("Problems")).toContainText("Every edge is drained.");
  await expect(page.locator("#summary")).toHaveAttribute("data-health", "outage");
  for (const name of ["edge-1", "edge-2"]) await cluster.runCommand(`drain ${name} --undo`);
  await expect(page.getByLabel("Problems")).not.toContainText("Every edge is drained.");
});

test("the share of a drained provider and the player move to the other provider", async ({
  cluster,
  processes,
  page,
}) => {
  cluster.startCommand(processes, "publish --stream drained --demo");
  await cluster.runCommand("steer --weights a=0,b=100");
  await cluster.runCommand("drain edge-2");
  await page.locator("#tile-edge-2").click();
  await expect(page.locator("#share-b")).toHaveText("0% (set to 100%)");
  await expect(page.locator("#share-a")).toHaveText("100% (set to 0%)");
  await expect(page.getByLabel("Problems")).toContainText("Provider b has no edge in service");
  // It is an outage if an earlier test has left a stopped stream in the cluster.
  await expect(page.locator("#summary")).toHaveAttribute("data-health", /warning|outage/);
  await expect(page.locator("#player-source")).toContainText("edge-1, because edge-2 is drained");
  await cluster.runCommand("drain edge-2 --undo");
  await cluster.runCommand("steer --weights a=50,b=50");
});

test("ended streams come last, and none looks active without a quorum", async ({ page }) => {
  const report = await (await page.request.get(`${page.url()}dashboard/report`)).json();
  const figures = { viewers: 0, sent_bytes: 0, stalls: 0 };
  Object.assign(report, {
    has_quorum: false,
    streams: ["earlier", "final"],
    stream_figures: { earlier: figures, final: figures },
    live_streams: [{ name: "final", idle_ms: 500, max_idle_ms: 10_000, has_parts: true }],
  });
  for (const node of report.nodes) Object.assign(node.status ?? {}, { encoders: [] });
  await page.route("**/dashboard/report", (route) => route.fulfill({ json: report }));
  await expect(page.locator("#streams tr", { hasText: "final" })).toContainText("no quorum");
  await expect(page.locator("#encoders")).toHaveText("Unknown without a quorum.");
  await expect(page.getByLabel("Stream")).toHaveValue("final");

  await page.setViewportSize({ width: 1280, height: 720 });
  const excessWidth = await page.evaluate(() => {
    const value = document.querySelectorAll("#indicators strong")[1] as HTMLElement;
    value.textContent = "88.8 Mbit/s";
    return value.scrollWidth - value.clientWidth;
  });
  expect(excessWidth).toBe(0);
});
