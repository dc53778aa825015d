// Prints the CPU time of a player's main thread in ms per second of playback.
// Usage, from the project's root: node experiments/playlists/measure_players.mjs hls.js|shaka URL
import { createRequire } from "node:module";

const DURATION_S = 20;
const WEB_DIRECTORY = `${process.cwd()}/web`;
const LIBRARIES = { "hls.js": "hls.js/dist/hls.min.js", shaka: "shaka-player/dist/shaka-player.compiled.js" };
const [kind, url] = process.argv.slice(2);
const { chromium } = createRequire(`${WEB_DIRECTORY}/`)("playwright-core");
const browser = await chromium.launch({ executablePath: "/usr/bin/chromium", args: ["--disable-gpu"] });
const page = await browser.newPage();
const session = await page.context().newCDPSession(page);
await session.send("Performance.enable", { timeDomain: "threadTicks" });
await page.goto(new URL("/time", url).href);
await page.addScriptTag({ path: `${WEB_DIRECTORY}/node_modules/${LIBRARIES[kind]}` });
await page.evaluate(async ([kind, url]) => {
  const video = Object.assign(document.createElement("video"), { muted: true, autoplay: true });
  document.body.append(video);
  if (kind === "hls.js") {
    const hls = new Hls();
    hls.loadSource(url);
    hls.attachMedia(video);
  } else {
    const player = new shaka.Player();
    player.configure({ streaming: { lowLatencyMode: true } });
    await player.attach(video);
    await player.load(url);
  }
}, [kind, url]);
const readTotals = async () => {
  const { metrics } = await session.send("Performance.getMetrics");
  const frameCount = await page.evaluate("document.querySelector('video').getVideoPlaybackQuality().totalVideoFrames");
  return [1000 * metrics.find(({ name }) => name === "TaskDuration").value, frameCount];
};
await page.waitForTimeout(6000);
const before = await readTotals();
await page.waitForTimeout(1000 * DURATION_S);
const [cpuMs, frameCount] = (await readTotals()).map((value, index) => (value - before[index]) / DURATION_S);
console.log(`${kind} ${url.split("/").at(-1)}: ${cpuMs.toFixed(1)} ms/s, ${frameCount.toFixed(0)} frames/s`);
await browser.close();
