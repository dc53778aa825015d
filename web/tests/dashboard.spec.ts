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
  await expect(page.locator("#summary")).toContainText("No report from this origin");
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
