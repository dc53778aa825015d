// Runs stock players in headless Chromium for browser.py. Reads one JSON command per line.
// Arguments: the project's web/ directory, and the port of the test page.

const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const http = require("node:http");
const path = require("node:path");
const readline = require("node:readline");

const [webDirectory, sitePort] = [path.resolve(process.argv[2]), Number(process.argv[3])];
const { chromium } = require(path.join(webDirectory, "node_modules", "playwright-core"));

/** Runs in the page. Samples the frame number that the encoder draws as 20 vertical bars. */
function installObserver() {
  const observation = (window.observation = { samples: [], errors: [], warnings: [] });
  const context = new OffscreenCanvas(20, 1).getContext("2d", { willReadFrequently: true });
  context.imageSmoothingEnabled = false;
  setInterval(() => {
    const video = document.querySelector("video");
    if (!video) return;
    let frameNumber = null;
    if (video.readyState >= 2 && video.videoWidth) {
      context.drawImage(video, 0, 0, 20, 1);
      const pixels = context.getImageData(0, 0, 20, 1).data;
      frameNumber = 0;
      for (let bit = 0; bit < 20; bit++) frameNumber += (pixels[4 * bit] > 127) << bit;
    }
    observation.samples.push([Date.now() / 1000, frameNumber, video.currentTime]);
    observation.hasEnded = video.ended;
    observation.mediaError = video.error?.message;
  }, 100);
}

/** Runs in the page. Starts a player with the settings of docs/players.md. */
async function startPlayer({ kind, url }) {
  const video = document.querySelector("video");
  const record = (isFatal, text) =>
    observation[isFatal ? "errors" : "warnings"].push([Date.now() / 1000, text]);
  const loadScript = (src) =>
    new Promise((onload, onerror) =>
      document.head.append(Object.assign(document.createElement("script"), { src, onload, onerror })),
    );
  if (kind.startsWith("hls.js")) {
    await loadScript("/node_modules/hls.js/dist/hls.min.js");
    const { createPathwayLoader } = await import("/pathway-loader.js");
    const config = kind === "hls.js" ? {} : { loader: createPathwayLoader(), maxLiveSyncPlaybackRate: 1.1 };
    window.player = new Hls(config);
    player.on(Hls.Events.ERROR, (_event, data) => record(data.fatal, `${data.details}: ${data.error?.message}`));
    player.loadSource(url);
    player.attachMedia(video);
  } else if (kind.startsWith("shaka")) {
    await loadScript("/node_modules/shaka-player/dist/shaka-player.compiled.js");
    window.player = new shaka.Player();
    player.configure(
      kind === "shaka" ? { streaming: { lowLatencyMode: true } } : await (await fetch("/shaka-config.json")).json(),
    );
    if (kind === "shaka+helpers") {
      (await import("/shaka-preload-hints.js")).handleCancelledHints(player);
      (await import("/shaka-recovery.js")).addRecovery(player);
    }
    const recordError = (error) => record(error.severity === 2, `Shaka ${error.code}: ${error.data}`.slice(0, 250));
    player.addEventListener("error", (event) => recordError(event.detail));
    await player.attach(video);
    player.load(url).catch(recordError);
  } else {
    await loadScript("/node_modules/dashjs/dist/modern/umd/dash.all.min.js");
    window.player = dashjs.MediaPlayer().create();
    player.on("error", (event) => record(true, `dash.js ${event.error?.code}: ${event.error?.message}`));
    player.initialize(video, url, true);
    if (kind !== "dash.js") (await import("/dash-js-recovery.js")).addRecovery(player, video);
  }
}

function serveSite(request, response) {
  const file = path.join(webDirectory, new URL(request.url, "http://localhost").pathname);
  if (request.url === "/") {
    response.writeHead(200, { "content-type": "text/html" });
    return response.end("<!doctype html><video autoplay muted></video>");
  }
  if (!fs.existsSync(file)) return response.writeHead(404).end();
  response.writeHead(200, { "content-type": file.endsWith(".json") ? "application/json" : "text/javascript" });
  response.end(fs.readFileSync(file));
}

async function runDriver() {
  const server = http.createServer(serveSite).listen(sitePort, "127.0.0.1");
  // Port 80 and port 443 map to the closed port after the page's, so no request leaves the test's ports.
  const closedAddress = `127.0.0.1:${sitePort + 1}`;
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: [
      "--autoplay-policy=no-user-gesture-required",
      "--disable-gpu",
      "--disable-quic",
      "--no-proxy-server",
      `--host-resolver-rules=MAP *.localhost:80 ${closedAddress}, MAP *.localhost:443 ${closedAddress}, ` +
        "MAP second-host.localhost 127.0.0.2, MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, " +
        "EXCLUDE 127.0.0.1, EXCLUDE 127.0.1.*",
    ],
  });
  const pages = [];
  const handlers = {
    async open({ kind, url }) {
      const page = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
      const entry = { page, requests: [] };
      const index = pages.push(entry) - 1;
      page.on("response", (response) => entry.requests.push([Date.now() / 1000, response.url(), response.status()]));
      page.on("requestfailed", (request) =>
        entry.requests.push([Date.now() / 1000, request.url(), request.failure()?.errorText]),
      );
      await page.addInitScript(installObserver);
      await page.goto(kind === "page" ? url : `http://127.0.0.1:${sitePort}/`);
      if (kind !== "page") await page.evaluate(startPlayer, { kind, url });
      return index;
    },
    evaluate: ({ index, expression }) => pages[index].page.evaluate(expression),
    observe: async ({ index }) => ({
      ...(await pages[index].page.evaluate("observation")),
      requests: pages[index].requests,
    }),
    close: ({ index }) => pages[index].page.context().close(),
  };
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const command = JSON.parse(line);
    handlers[command.name](command).then(
      (result) => console.log(JSON.stringify({ id: command.id, result })),
      (error) => console.log(JSON.stringify({ id: command.id, error: String(error) })),
    );
  }
  await browser.close();
  server.close();
  process.exit(0);
}

runDriver();
