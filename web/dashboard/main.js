// Polls the cluster report, and operates the player and the steering and drain controls.

/** @import { ClusterReport, NodeReport, NodeStatus, Rates } from "./report" */

import {
  createElement,
  createTable,
  formatPercent,
  formatQuantity,
  getElement,
  getInput,
} from "./elements.js";
import * as panels from "./panels.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const SHARE_TOTAL = 10_000;

/** @type {ClusterReport} */
let report = {
  origin: location.host,
  has_quorum: false,
  effective_shares: {},
  warnings: [],
  viewers: {},
  streams: [],
  stream_figures: {},
  live_streams: [],
  outages: [],
  steering: null,
  nodes: [],
};
let selectedName = "";
/** Whether the weight inputs have edits that a new report must not overwrite. */
let hasEditedWeights = false;
/** Whether the operator has chosen the player's stream. */
let hasSelectedStream = false;

async function pollReport() {
  try {
    const response = await fetch("dashboard/report", {
      signal: AbortSignal.timeout(POLL_TIMEOUT_MS),
    });
    if (!response.ok) throw new Error(`it answers with status ${response.status}`);
    const nextReport = await response.json();
    document.body.classList.remove("stale");
    applyReport(nextReport);
  } catch (error) {
    document.body.classList.add("stale");
    panels.renderMissingReport(report, error);
    selectNode(selectedName);
  }
  setTimeout(pollReport, POLL_INTERVAL_MS);
}

/** @param {ClusterReport} nextReport */
function applyReport(nextReport) {
  const previous = report;
  report = nextReport;
  const previousNodes = new Map(previous.nodes.map((node) => [node.name, node]));
  for (const node of report.nodes) {
    node.rates = computeRates(node.status, previousNodes.get(node.name));
  }
  if (describeMembership(report) !== describeMembership(previous)) {
    panels.buildTopology(report.nodes, selectNode);
    buildProviderTable();
  }
  if (String(listStreams(report)) !== String(listStreams(previous))) buildStreamOptions();
  panels.renderSummary(report);
  panels.renderIndicators(report);
  panels.renderReplication(report);
  panels.renderStreams(report);
  panels.renderEncoders(report);
  renderProviders();
  selectNode(selectedName);
}

/**
 * Returns the names of the streams, those with media first and the ended ones last.
 * @param {ClusterReport} report
 */
function listStreams({ streams, live_streams }) {
  const playableStreams = live_streams.filter((stream) => stream.has_parts);
  return [
    ...new Set([...playableStreams, ...live_streams].map(({ name }) => name).concat(streams)),
  ];
}

function buildStreamOptions() {
  const selectedStream = hasSelectedStream ? getInput("stream").value : "";
  getElement("stream").replaceChildren(
    ...listStreams(report).map((name) =>
      createElement("option", [name], { selected: name === selectedStream }),
    ),
  );
}

/** @param {ClusterReport} report */
function describeMembership({ nodes }) {
  return String(nodes.map(({ name, role, region, provider }) => [name, role, region, provider]));
}

/**
 * @param {NodeStatus | null} status
 * @param {NodeReport | undefined} previous
 * @returns {Rates | undefined}
 */
function computeRates(status, previous) {
  const earlier = previous?.status;
  if (!status || !earlier || status.pid !== earlier.pid) return undefined;
  const elapsedSeconds = (status.uptime_ms - earlier.uptime_ms) / 1000;
  if (elapsedSeconds <= 0) return previous.rates;
  /** @param {(status: NodeStatus) => number | null | undefined} getCounter */
  const computeRate = (getCounter) =>
    ((getCounter(status) ?? 0) - (getCounter(earlier) ?? 0)) / elapsedSeconds;
  return {
    requests: computeRate(({ requests }) => requests),
    shed: computeRate(({ shed_requests }) => shed_requests),
    shedViewers: computeRate(({ shed_viewers }) => shed_viewers),
    sentBytes: computeRate(({ sent_bytes }) => sent_bytes),
    hits: computeRate(({ cache }) => cache?.hits),
    collapsed: computeRate(({ cache }) => cache?.collapsed),
    fills: computeRate(({ cache }) => cache?.fills),
  };
}

/** @param {string} name */
function selectNode(name) {
  const node =
    report.nodes.find((node) => node.name === name) ??
    report.nodes.find((node) => node.role === "edge") ??
    report.nodes[0];
  if (!node) return;
  selectedName = node.name;
  const isStale = document.body.classList.contains("stale");
  panels.renderTopology(report.nodes, selectedName);
  panels.renderNodeDetails(node, isStale);
  if (isStale) panels.renderUnknownHealth(report.nodes);
  getElement("drain").hidden = node.role !== "edge";
  getElement("drain").textContent = isSelectionDrained() ? "Return to service" : "Drain";
  updatePlayer();
}

function isSelectionDrained() {
  return report.steering?.drained.includes(selectedName);
}

/** Plays the selected stream from the selected edge, or else from the first ready edge. */
function updatePlayer() {
  const edges = report.nodes.filter((node) => node.role === "edge" && node.health === "ready");
  const edge = edges.find(({ name }) => name === selectedName) ?? edges[0];
  const stream = getInput("stream").value;
  if (!edge?.url || !stream) {
    getElement("player-source").textContent = stream ? "No edge is ready." : "";
    return;
  }
  const selection = report.nodes.find(({ name, role }) => name === selectedName && role === "edge");
  const cause =
    selection && selection !== edge ? `, because ${selection.name} is ${selection.health}` : "";
  getElement("player-source").textContent =
    `Playing from ${edge.name}${cause}. This player counts as one of its viewers.`;
  // Browsers do not trust a generated certificate, so use cleartext where it has the same host.
  const hasCleartext =
    edge.http_url && new URL(edge.http_url).hostname === new URL(edge.url).hostname;
  const source = `${hasCleartext ? edge.http_url : edge.url}/?${new URLSearchParams({ stream, embed: "true" })}`;
  if (getElement("player").getAttribute("src") !== source)
    getElement("player").setAttribute("src", source);
}

function buildProviderTable() {
  const rows = Object.keys(report.viewers).map((provider) => [
    provider,
    createElement("span", [], { id: `viewers-${provider}` }),
    createElement("span", [], { id: `share-${provider}` }),
    createElement("input", [], {
      id: `weight-${provider}`,
      type: "number",
      min: "0",
      required: true,
      ariaLabel: `Weight of provider ${provider}`,
    }),
  ]);
  getElement("providers").replaceChildren(
    createTable(["Provider", "Viewers", "Share", "Weight"], rows),
  );
  hasEditedWeights = false;
}

function renderProviders() {
  const providers = Object.keys(report.viewers);
  const { shares = {}, weights = {} } = report.steering ?? {};
  const isEqual = Object.keys(shares).length === 0;
  for (const provider of providers) {
    const edges = report.nodes.filter((node) => node.provider === provider);
    const steeredShare = isEqual ? 1 / providers.length : (shares[provider] ?? 0) / SHARE_TOTAL;
    const shareText = formatPercent(report.effective_shares[provider] ?? NaN);
    const steeredText = formatPercent(report.steering ? steeredShare : NaN);
    getElement(`viewers-${provider}`).textContent = formatQuantity(panels.countViewers(edges));
    getElement(`share-${provider}`).textContent =
      report.warnings.length > 0 && shareText !== steeredText
        ? `${shareText} (set to ${steeredText})`
        : shareText;
    if (!hasEditedWeights)
      getInput(`weight-${provider}`).valueAsNumber = isEqual ? 50 : (weights[provider] ?? 0);
  }
}

/**
 * @param {object} update The body of `PUT /v1/steering`.
 * @param {string} confirmation
 */
async function sendUpdate(update, confirmation) {
  if (!getInput("token").reportValidity()) return;
  try {
    if (!isSecureContext)
      throw new Error("The controls send the admin token only to localhost or over HTTPS.");
    showControlResult("Sending", false);
    const response = await fetch("dashboard/steering", {
      method: "PUT",
      headers: {
        authorization: `Bearer ${getInput("token").value}`,
        "content-type": "application/json",
      },
      body: JSON.stringify(update),
    });
    if (!response.ok) throw new Error((await response.json()).error);
    hasEditedWeights = false;
    showControlResult(confirmation, false);
  } catch (error) {
    showControlResult(String(error), true);
  }
}

/**
 * @param {string} textContent
 * @param {boolean} isFailure
 */
function showControlResult(textContent, isFailure) {
  Object.assign(getElement("control-result"), {
    textContent,
    className: isFailure ? "failure" : "",
  });
}

getElement("stream").addEventListener("change", () => {
  hasSelectedStream = true;
  updatePlayer();
});
getElement("providers").addEventListener("input", () => {
  hasEditedWeights = true;
});
getElement("steering").addEventListener("submit", (event) => {
  event.preventDefault();
  const weights = Object.keys(report.viewers).map((provider) => [
    provider,
    getInput(`weight-${provider}`).valueAsNumber,
  ]);
  void sendUpdate(
    { weights: Object.fromEntries(weights), duration_s: getInput("duration").valueAsNumber },
    "The weights are committed.",
  );
});
getElement("drain").addEventListener("click", () => {
  if (isSelectionDrained())
    void sendUpdate({ undrain: [selectedName] }, `${selectedName} is back in service.`);
  else void sendUpdate({ drain: [selectedName] }, `${selectedName} is draining.`);
});
void pollReport();
