import { createRequire } from "node:module";
import { expect, type Page } from "@playwright/test";
import type { PlaybackProbe, PlayerKind } from "./probe.js";

export type { PlayerKind };

declare const probe: PlaybackProbe;

const shakaConfig: object = createRequire(import.meta.url)("../../shaka-config.json");

/** Controls a player in a page. */
export class Player {
  constructor(readonly page: Page) {}

  async start(siteUrl: string, kind: PlayerKind, url: string, licenseUrl?: string) {
    await this.page.goto(siteUrl);
    await this.page.addScriptTag({ url: "/tests/support/probe.js", type: "module" });
    await this.page.evaluate((args) => probe.startPlayer(...args), [
      kind,
      url,
      shakaConfig,
      licenseUrl,
    ] as const);
    await this.playFor(1);
  }

  getState() {
    return this.page.evaluate(() => probe.getState());
  }

  resetState() {
    return this.page.evaluate(() => probe.resetState());
  }

  /** Switches to the rendition with the `index`-th lowest bitrate. */
  selectRendition(index: number) {
    return this.page.evaluate((argument) => probe.selectRendition(argument), index);
  }

  selectSubtitles() {
    return this.page.evaluate(() => probe.selectSubtitles());
  }

  seekBy(seconds: number) {
    return this.page.evaluate((offset) => probe.seekBy(offset), seconds);
  }

  /** Waits until `seconds` more of media have played and been decoded, without a fatal error. */
  async playFor(seconds: number) {
    const start = await this.getState();
    await this.waitUntil(
      (state) =>
        state.playedSeconds >= start.playedSeconds + seconds &&
        state.videoFrames !== start.videoFrames &&
        state.audioBytes !== start.audioBytes,
    );
  }

  async waitUntil(condition: (state: ReturnType<PlaybackProbe["getState"]>) => boolean) {
    const checkState = async () => {
      const state = await this.getState();
      return (
        condition(state) ||
        state.errors.length > 0 || {
          ...state,
          urls: state.urls.slice(-6),
          successfulUrls: state.successfulUrls.length,
          latencies: state.latencies.at(-1),
        }
      );
    };
    await expect.poll(checkState, { intervals: [250] }).toBe(true);
    expect((await this.getState()).errors).toEqual([]);
  }

  /** Waits until the latest media requests all went to `edge` as a pathway. */
  waitForPathway(edge: string) {
    return this.waitUntil(({ urls }) => {
      const latest = urls.filter((url) => url.includes(".m4s")).slice(-4);
      return latest.length > 0 && latest.every((url) => url.includes(`//${edge}.localhost`));
    });
  }
}
