import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { promisify } from "node:util";

/** Below the ephemeral range, so that no outgoing connection takes a port before it is bound. */
const FIRST_PORT = Number(process.env.LIVETIER_BASE_PORT ?? 16_000);
const PORTS_PER_WORKER = 100;
let nextPort = FIRST_PORT + PORTS_PER_WORKER * Number(process.env.TEST_PARALLEL_INDEX ?? 0);

/** Every request of the tests goes to loopback. */
const environment = { ...process.env, http_proxy: undefined, https_proxy: undefined };

/** Runs a program to its end and returns its output. Rejects if it fails. */
export function runProgram(program: string, args: string[]) {
  return promisify(execFile)(program, args, { env: environment, timeout: 120_000 });
}

/** Owns background processes. */
export class ProcessSet {
  #children: ChildProcess[] = [];

  start(
    program: string,
    args: string[],
    stderr: "inherit" | "ignore" = "inherit",
    stdin: "pipe" | "ignore" = "ignore",
  ) {
    const child = spawn(program, args, { env: environment, stdio: [stdin, "ignore", stderr] });
    this.#children.push(child);
    return child;
  }

  async stopAll() {
    for (const child of this.#children.splice(0).reverse()) await stopProcess(child);
  }
}

export async function stopProcess(child: ChildProcess, signal: NodeJS.Signals = "SIGTERM") {
  child.stdin?.destroy();
  if (child.kill(signal)) await once(child, "exit");
}

/** Returns the first of `count` consecutive free loopback ports. */
export async function allocatePorts(count: number) {
  for (let freeCount = 0; freeCount < count; nextPort++) {
    freeCount = (await isPortFree(nextPort)) ? freeCount + 1 : 0;
  }
  return nextPort - count;
}

export function isPortFree(port: number) {
  return new Promise<boolean>((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** Returns the status of a GET request, or 0 if there is no response. */
export async function fetchStatus(url: string) {
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(10_000) });
    await response.arrayBuffer();
    return response.status;
  } catch {
    return 0;
  }
}
