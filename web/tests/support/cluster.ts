import { existsSync } from "node:fs";
import { mkdtemp, readdir, readFile, readlink, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { expect } from "@playwright/test";
import { allocatePorts, fetchStatus, isPortFree, ProcessSet, runProgram } from "./processes";

export const WEB_DIRECTORY = resolve(fileURLToPath(import.meta.url), "../../..");
export const BINARY =
  process.env.LIVETIER_BINARY ?? join(WEB_DIRECTORY, "../target/release/livetier");

/** An entry of cluster.json. */
export interface ClusterNode {
  name: string;
  role: string;
  provider: string;
  pid: number;
  url: string;
  http_url: string;
  admin_url: string;
  command: [string, ...string[]];
}

interface TrackStatus {
  next_msn: number;
  next_part: number;
}

interface ClusterFile {
  ingest_token: string;
  admin_token: string;
  nodes: ClusterNode[];
}

/** `livetier up` with edge-1 at provider a and edge-2 at provider b. */
export class Cluster {
  readonly processes = new ProcessSet();
  directory = "";
  file: ClusterFile = { ingest_token: "", admin_token: "", nodes: [] };

  async start() {
    this.directory = await mkdtemp(join(tmpdir(), "livetier-browser-"));
    const flags = `up --no-demo --shields 1 --edges 2 --edge-threads 1 --base-port ${await allocatePorts(30)}`;
    const up = this.processes.start(BINARY, [...flags.split(" "), "--state-dir", this.directory]);
    const path = join(this.directory, "cluster.json");
    await expect.poll(() => existsSync(path) || up.exitCode !== null).toBe(true);
    this.file = JSON.parse(await readFile(path, "utf8"));
    // Tests share the cluster, which allows only four keys.
    await this.runCommand("playback-token add-key");
  }

  async stop() {
    await this.processes.stopAll();
    await rm(this.directory, { recursive: true });
  }

  getNode(name: string) {
    const node = this.file.nodes.find((candidate) => candidate.name === name);
    if (!node) throw new Error(`cluster.json has no node ${name}`);
    return node;
  }

  /** Runs `livetier COMMAND` on this cluster, and returns its standard output. */
  async runCommand(command: string) {
    const { stdout } = await runProgram(BINARY, [
      ...command.split(" "),
      "--state-dir",
      this.directory,
    ]);
    return stdout.trim();
  }

  /** Starts `livetier COMMAND` on this cluster as one of `processes`. */
  startCommand(processes: ProcessSet, command: string) {
    return processes.start(
      BINARY,
      [...command.split(" "), "--state-dir", this.directory],
      "ignore",
    );
  }

  async killNode(name: string) {
    const node = this.getNode(name);
    process.kill(node.pid, "SIGKILL");
    for (const url of [node.admin_url, node.url, node.http_url]) {
      await expect.poll(() => isPortFree(Number(new URL(url).port))).toBe(true);
    }
  }

  async startNode(name: string) {
    const node = this.getNode(name);
    const { pid } = this.processes.start(node.command[0], node.command.slice(1), "ignore");
    if (!pid) throw new Error(`cannot start ${name}`);
    node.pid = pid;
    await expect.poll(() => fetchStatus(`${node.admin_url}/readyz`)).toBe(200);
  }

  /** Restarts all origins without the position files that a reboot erases. */
  async cutPowerOfOrigins() {
    const origins = this.file.nodes.filter((node) => node.role === "origin");
    for (const { pid } of origins) {
      for (const descriptor of await readdir(`/proc/${pid}/fd`)) {
        const path = await readlink(`/proc/${pid}/fd/${descriptor}`).catch(() => "");
        if (/^\/dev\/shm\/livetier-\d+\//.test(path)) await rm(path);
      }
    }
    await Promise.all(origins.map(({ name }) => this.killNode(name)));
    await Promise.all(origins.map(({ name }) => this.startNode(name)));
  }

  /** Sets a key of the `[edge]` table, and restarts the edges. */
  async configureEdges(key: string, value: number | string | string[]) {
    const path = join(this.directory, "livetier.toml");
    const text = (await readFile(path, "utf8")).replace(new RegExp(`^${key} = .*\n`, "m"), "");
    const [head, tail = ""] = text.split("\n[edge]\n");
    await writeFile(path, `${head}\n[edge]\n${key} = ${JSON.stringify(value)}\n${tail}`);
    for (const name of ["edge-1", "edge-2"]) {
      await this.killNode(name);
      await this.startNode(name);
    }
  }

  /** Sends all viewers to `provider`, and waits until new ones start there with a standby. */
  async steerTo(provider: string, stream: string) {
    await this.runCommand(`steer --weights ${provider === "a" ? "a=100,b=0" : "a=0,b=100"}`);
    const url = `${this.getNode("edge-1").http_url}/live/${stream}/master.m3u8?steering=true`;
    const pattern = new RegExp(
      `STEERING:.*PATHWAY-ID="${provider}"[^]*PATHWAY-ID="[^${provider}]"`,
    );
    await expect.poll(async () => (await fetch(url)).text()).toMatch(pattern);
  }

  /** Waits until every track of `stream` has begun segment `msn`. */
  waitForSegment(stream: string, msn: number) {
    return this.#waitForTracks(stream, (track) => track.next_msn >= msn);
  }

  /** Waits until every track of `stream` has one or two parts of the same segment. */
  waitForCommonSegment(stream: string) {
    return this.#waitForTracks(
      stream,
      (track, _index, [first]) =>
        track.next_msn === first?.next_msn && [1, 2].includes(track.next_part),
    );
  }

  async #waitForTracks(
    stream: string,
    condition: (track: TrackStatus, index: number, tracks: TrackStatus[]) => boolean,
  ) {
    const url = `${this.getNode("origin-1").http_url}/v1/streams/${stream}`;
    const headers = { authorization: `Bearer ${this.file.ingest_token}` };
    const checkTracks = async () => {
      const status: { tracks?: TrackStatus[] } = await (await fetch(url, { headers })).json();
      return status.tracks?.every(condition);
    };
    await expect.poll(checkTracks, { intervals: [100] }).toBe(true);
  }

  async endStream(stream: string) {
    const url = `${this.getNode("origin-1").http_url}/v1/streams/${stream}/end`;
    const headers = new Headers({ authorization: `Bearer ${this.file.ingest_token}` });
    const sendRequest = async () => {
      const response = await fetch(url, { method: "POST", headers });
      headers.set("livetier-revision", response.headers.get("livetier-revision") ?? "0");
      return response.ok;
    };
    await expect.poll(sendRequest).toBe(true);
  }

  buildPlaybackUrl(stream: string, file: string) {
    return `${this.getNode("edge-1").url}/live/${stream}/${file}`;
  }
}
