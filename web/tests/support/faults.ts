import type { Cluster } from "./cluster";
import type { Player } from "./player";

export const FAULTS = ["steered away", "killed", "refusing", "silent"] as const;

/** Runs `body` while provider a, whose only edge is edge-1, has `fault`. */
export async function runWithFault(
  fault: (typeof FAULTS)[number],
  cluster: Cluster,
  players: Player[],
  body: () => Promise<unknown>,
) {
  const { pid } = cluster.getNode("edge-1");
  if (fault === "steered away") await cluster.runCommand("steer --weights a=0,b=100");
  if (fault === "killed") await cluster.killNode("edge-1");
  if (fault === "refusing") await Promise.all(players.map(refuseRequests));
  if (fault === "silent") process.kill(pid, "SIGSTOP");
  try {
    await body();
  } finally {
    if (fault === "killed") await cluster.startNode("edge-1");
    if (fault === "silent") process.kill(pid, "SIGCONT");
  }
}

/** Answers in the browser's network layer as an edge without a path does. */
function refuseRequests({ page }: Player) {
  const headers = { "retry-after": "1", "access-control-allow-origin": "*" };
  return page.route(/^https:\/\/edge-1\.localhost/, (route) =>
    route.fulfill({ status: 503, headers }),
  );
}
