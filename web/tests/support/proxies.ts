// Starts proxies on loopback. Those of deploy/ have only their addresses, paths and token replaced.

import { chmod, mkdtemp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { type Cluster, WEB_DIRECTORY } from "./cluster";
import { allocatePorts, fetchStatus, type ProcessSet } from "./processes";

/** The address from which HAProxy connects, so that direct requests need no PROXY header. */
export const HAPROXY_SOURCE = "127.0.0.2";

/** Returns the port. Its first backend is edge-1. */
export async function startHaproxy(cluster: Cluster, processes: ProcessSet) {
  const port = await allocatePorts(1);
  const formatServer = (name: string) =>
    `${new URL(cluster.getNode(name).url).host} source ${HAPROXY_SOURCE}`;
  const { path } = await writeConfig(cluster, "haproxy/haproxy.cfg", {
    "bind :443": `bind 127.0.0.1:${port}`,
    "10.0.2.1:443": formatServer("edge-1"),
    "10.0.3.1:443": formatServer("edge-2"),
  });
  processes.start("haproxy", ["-db", "-q", "-n", "256", "-f", path]);
  return port;
}

/** Returns the URL of a proxy that serves edge-1 under a path prefix, and answers other paths with 404. */
export async function startPrefixProxy(cluster: Cluster, processes: ProcessSet) {
  const port = await allocatePorts(1);
  const path = join(await mkdtemp(join(cluster.directory, "proxy-")), "haproxy.cfg");
  await writeFile(
    path,
    `listen prefix
      mode http
      bind 127.0.0.1:${port}
      timeout connect 5s
      timeout client 60s
      timeout server 60s
      http-request deny deny_status 404 unless { path_beg /video/ }
      http-request replace-path /video(/.*) \\1
      server edge ${new URL(cluster.getNode("edge-1").http_url).host}\n`,
  );
  processes.start("haproxy", ["-db", "-q", "-n", "256", "-f", path]);
  const url = `http://127.0.0.1:${port}/video`;
  await expect.poll(() => fetchStatus(`${url}/time`)).toBe(200);
  return url;
}

/** Each returns its port. The backend is edge-1. */
export const CDN_STARTERS = {
  async Varnish(cluster: Cluster, processes: ProcessSet, cacheToken: string) {
    const port = await allocatePorts(1);
    const { path, directory } = await writeConfig(cluster, "varnish/livetier.vcl", {
      "10.0.2.1:8431": new URL(cluster.getNode("edge-1").http_url).host,
      CACHE_TOKEN: cacheToken,
    });
    const flags = `-F -T none -j none -a 127.0.0.1:${port} -f ${path} -n ${directory}/state`;
    processes.start("varnishd", flags.split(" "), "ignore");
    return port;
  },
  async nginx(cluster: Cluster, processes: ProcessSet, cacheToken: string) {
    const port = await allocatePorts(1);
    const { path, directory } = await writeConfig(cluster, "nginx/livetier.conf", {
      "10.0.2.1:8431": new URL(cluster.getNode("edge-1").http_url).host,
      "listen 80": `listen 127.0.0.1:${port}`,
      "/var/cache/nginx/livetier": "cache",
      CACHE_TOKEN: cacheToken,
    });
    const temporaryPaths = ["client_body", "fastcgi", "proxy", "scgi", "uwsgi"].map(
      (name) => `${name}_temp_path temp;`,
    );
    await writeFile(
      join(directory, "nginx.conf"),
      `daemon off; master_process off; pid nginx.pid; events { worker_connections 2048; }
      http { access_log off; ${temporaryPaths.join(" ")} include ${path}; }`,
    );
    processes.start("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "stderr"]);
    return port;
  },
};

async function writeConfig(cluster: Cluster, name: string, replacements: Record<string, string>) {
  let text = await readFile(join(WEB_DIRECTORY, "../deploy", name), "utf8");
  for (const [placeholder, value] of Object.entries(replacements))
    text = text.replaceAll(placeholder, value);
  const directory = await mkdtemp(join(cluster.directory, "proxy-"));
  await chmod(directory, 0o755);
  const path = join(directory, "livetier.conf");
  await writeFile(path, text);
  return { path, directory };
}
