// Serves an archive on loopback, plays it in headless Chromium, and prints one JSON line for each player.
// Arguments: WEB_DIRECTORY ARCHIVE_DIRECTORY PORT TIMEOUT_S PLAYER...
const [webDirectory, root, port, timeoutS, ...players] = process.argv.slice(2);
const fs = require("node:fs");
const { chromium } = require(`${webDirectory}/node_modules/playwright-core`);
const SCRIPTS = {
  "hls.js": "hls.js/dist/hls.min.js",
  "shaka-hls": "shaka-player/dist/shaka-player.compiled.js",
  "shaka-dash": "shaka-player/dist/shaka-player.compiled.js",
  "dash.js": "dashjs/dist/modern/umd/dash.all.min.js",
};
const server = require("node:http").createServer((request, response) => {
  const path = request.url.split("?")[0];
  if (path === "/") return response.setHeader("content-type", "text/html").end("<video muted></video>");
  fs.readFile(root + path, (error, bytes) => response.writeHead(error ? 404 : 200).end(bytes));
});

async function playArchive([player, timeoutMs]) {
  const video = document.querySelector("video");
  const errors = [];
  if (player === "hls.js") {
    const hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, data) => errors.push(data.details + (data.fatal ? " (fatal)" : "")));
    hls.loadSource("/master.m3u8");
    hls.attachMedia(video);
  } else if (player === "dash.js") {
    const dash = dashjs.MediaPlayer().create();
    dash.on("error", (event) => errors.push(event.error?.message));
    dash.initialize(video, "/manifest.mpd", true);
  } else {
    const shakaPlayer = new shaka.Player();
    await shakaPlayer.attach(video);
    shakaPlayer.addEventListener("error", (event) => errors.push(event.detail.code));
    shakaPlayer.load(player === "shaka-hls" ? "/master.m3u8" : "/manifest.mpd").catch((error) => errors.push(error.code));
  }
  for (const start = Date.now(); Date.now() - start < timeoutMs && !video.ended; ) {
    video.play().catch(() => {});
    video.playbackRate = 2;
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  const ranges = Array.from({ length: video.played.length }, (_, index) => [video.played.start(index), video.played.end(index)]);
  const played_s = ranges.reduce((sum, [start, end]) => sum + end - start, 0);
  return { player, ended: video.ended, duration: video.duration, time: video.currentTime, played_s, ranges, errors: [...new Set(errors)] };
}

server.listen(Number(port), "127.0.0.1", async () => {
  const executablePath = process.env.CHROMIUM ?? require("node:child_process").execSync("command -v chromium").toString().trim();
  const browser = await chromium.launch({ executablePath, args: ["--autoplay-policy=no-user-gesture-required"] });
  await Promise.all(
    players.map(async (player) => {
      const page = await (await browser.newContext()).newPage();
      await page.goto(`http://127.0.0.1:${port}/`);
      await page.addScriptTag({ path: `${webDirectory}/node_modules/${SCRIPTS[player]}` });
      console.log(JSON.stringify(await page.evaluate(playArchive, [player, timeoutS * 1000])));
    }),
  );
  await browser.close();
  process.exit(0);
});
