// Builds DOM elements and formats numbers. Strings always become text nodes, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const MISSING_VALUE = "–";
const SI_PREFIXES = ["", "k", "M", "G", "T", "P"];

/** @typedef {Node | string} Content */

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {keyof HTMLElementTagNameMap} tag
 * @param {Content[]} children
 * @param {Record<string, unknown>} properties
 */
export function createElement(tag, children = [], properties = {}) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * @param {string[]} header
 * @param {Content[][]} rows
 */
export function createTable(header, rows) {
  /** @type {(tag: "th" | "td", cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      cells.map((cell) => createElement(tag, [cell])),
    );
  return createElement("table", [
    createRow("th", header),
    ...rows.map((row) => createRow("td", row)),
  ]);
}

/** @param {number[]} values */
export function createSparkline(values) {
  const maximum = Math.max(...values) || 1;
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  line.setAttribute(
    "points",
    values.map((value, index) => `${index},${1 - value / maximum}`).join(" "),
  );
  const image = document.createElementNS(SVG_NAMESPACE, "svg");
  image.setAttribute("viewBox", `0 0 ${Math.max(values.length - 1, 1)} 1`);
  image.setAttribute("preserveAspectRatio", "none");
  image.append(line);
  return image;
}

/**
 * Formats `value` with three significant digits and an SI prefix.
 * @param {number | null | undefined} value
 */
export function formatQuantity(value, unit = "") {
  if (value == null) return MISSING_VALUE;
  const rounded = Number(Math.round(value).toPrecision(3));
  const exponent = Math.min(
    Math.floor(Math.log10(Math.max(rounded, 1)) / 3),
    SI_PREFIXES.length - 1,
  );
  return `${rounded / 1000 ** exponent}${unit && " "}${SI_PREFIXES[exponent]}${unit}`;
}

/** @param {number} ratio */
export function formatPercent(ratio) {
  return Number.isFinite(ratio) ? `${Number((100 * ratio).toFixed(1))}%` : MISSING_VALUE;
}

/** @param {number | null | undefined} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds == null || !Number.isFinite(milliseconds)) return MISSING_VALUE;
  if (milliseconds < 1000) return `${Math.round(milliseconds)}ms`;
  if (milliseconds < 120_000) return `${(milliseconds / 1000).toFixed(1)}s`;
  if (milliseconds < 7_200_000) return `${Math.round(milliseconds / 60_000)}min`;
  return `${Math.round(milliseconds / 3_600_000)}h`;
}
