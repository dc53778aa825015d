import { readFile, rename, rm, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "@playwright/test";
import type { Cluster } from "./cluster";
import { fetchStatus } from "./processes";

export const FAULTS = ["steered away", "killed", "refusing", "silent"] as const;

/** Restarts edge-1 with a configuration path of its own, which the `refusing` fault edits. */
export async function prepareFaults(cluster: Cluster) {
  await restoreConfig(cluster);
  const { command } = cluster.getNode("edge-1");
  command[command.indexOf("--config") + 1] = getConfigPath(cluster);
  await cluster.killNode("edge-1");
  await cluster.startNode("edge-1");
}

/** Runs `body` while provider a, whose only edge is edge-1, has `fault`. */
export async function runWithFault(
  fault: (typeof FAULTS)[number],
  cluster: Cluster,
  stream: string,
  body: () => Promise<unknown>,
) {
  const { pid, http_url: url } = cluster.getNode("edge-1");
  const masterUrl = `${url}/live/${stream}/master.m3u8`;
  const variantUri = (await (await fetch(masterUrl)).text()).trim().split("\n").at(-1) ?? "";
  if (fault === "steered away") await cluster.runCommand("steer --weights a=0,b=100");
  if (fault === "killed") await cluster.killNode("edge-1");
  if (fault === "refusing") await disconnectShield(cluster);
  if (fault === "silent") process.kill(pid, "SIGSTOP");
  const pollStatus = () => expect.poll(() => fetchStatus(new URL(variantUri, masterUrl).href));
  try {
    if (fault === "refusing") await pollStatus().toBe(503);
    await body();
  } finally {
    if (fault === "killed") await cluster.startNode("edge-1");
    if (fault === "refusing") await restoreConfig(cluster);
    if (fault === "silent") process.kill(pid, "SIGCONT");
    await pollStatus().toBe(200);
  }
}

/** Gives edge-1 a shield that does not exist. An edge without a path answers 503. */
async function disconnectShield(cluster: Cluster) {
  const path = getConfigPath(cluster);
  const text = (await readFile(path, "utf8")).replace('name = "shield-1"', 'name = "absent"');
  await writeFile(`${path}.new`, text);
  await rename(`${path}.new`, path);
}

async function restoreConfig(cluster: Cluster) {
  await rm(getConfigPath(cluster), { force: true });
  await symlink("livetier.toml", getConfigPath(cluster));
}

function getConfigPath(cluster: Cluster) {
  return join(cluster.directory, "edge-1.toml");
}
