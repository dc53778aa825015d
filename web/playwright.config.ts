import { execFileSync } from "node:child_process";
import { defineConfig } from "@playwright/test";

export default defineConfig({
  testDir: "tests",
  workers: 1,
  timeout: 400_000,
  // Above the 60 s for which Shaka avoids a pathway after a timeout.
  expect: { timeout: 120_000 },
  reporter: "list",
  use: {
    ignoreHTTPSErrors: true,
    launchOptions: {
      executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
      args: [
        "--autoplay-policy=no-user-gesture-required",
        "--disable-gpu",
        "--disable-quic",
        "--no-proxy-server",
        "--host-resolver-rules=MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
      ],
    },
  },
  projects: [
    // Judges behaviour only, so that it passes on a busy machine.
    { name: "test", testMatch: "*.spec.ts" },
    // Depends on the load that an edge measures, so a busy machine can fail it.
    { name: "timed", testMatch: "*.timed.ts" },
    // Judges stalls and latency, and needs idle cores.
    { name: "measure", testMatch: "*.measure.ts", timeout: 900_000 },
  ],
});
