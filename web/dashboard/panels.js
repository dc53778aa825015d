// Renders the read-only panels from a cluster report.

/** @import { ClusterReport, NodeReport, Rates } from "./report" */

import {
  createElement,
  createSparkline,
  createTable,
  formatDuration,
  formatPercent,
  formatQuantity,
  getElement,
} from "./elements.js";

const LAG_WARNING_MS = 700;
const ENCODER_IDLE_WARNING_MS = 3000;
const HISTORY_LENGTH = 120;

/** @type {Map<string, number[]>} */
const indicatorHistory = new Map();

/** @param {ClusterReport} report */
export function renderSummary(report) {
  const readyCount = report.nodes.filter((node) => node.health === "ready").length;
  const problems = report.nodes.flatMap((node) => {
    const causes = node.health === "unready" ? ["not ready", ...node.problems] : node.problems;
    return causes.map((cause) =>
      createElement("li", [createElement("strong", [node.name]), ` ${cause}`]),
    );
  });
  const outages = report.outages.map((outage) => createElement("li", [createFailure(outage)]));
  problems.unshift(...report.warnings.map((warning) => createElement("li", [warning])));
  getElement("problems").replaceChildren(...outages, ...problems);
  const readiness = `${readyCount} of ${report.nodes.length} nodes ready`;
  const summary = getElement("summary");
  summary.textContent = outages.length > 0 ? `Outage: ${readiness}` : readiness;
  summary.dataset.health = problems.length > 0 ? "warning" : "ready";
  if (outages.length > 0) summary.dataset.health = "outage";
  getElement("update-time").textContent = `Updated ${new Date().toLocaleTimeString()}`;
}

/**
 * Says that this origin sends no report, and links the dashboards of the others.
 * @param {ClusterReport} report The last one.
 * @param {unknown} error
 */
export function renderMissingReport({ origin, nodes }, error) {
  const summary = getElement("summary");
  // `fetch` rejects with a TypeError if the connection fails, and with a DOMException at the timeout.
  const hasAnswer = !(error instanceof TypeError || error instanceof DOMException);
  const cause = hasAnswer && error instanceof Error ? error.message : "it does not answer";
  summary.textContent = `No report from ${origin}: ${cause}`;
  // The links must survive each failed poll, so that a click is not lost.
  if (summary.dataset.health === "unreachable") return;
  summary.dataset.health = "unreachable";
  const links = nodes
    .filter((node) => node.role === "origin" && node.name !== origin)
    .flatMap(({ name, admin_url }) => [" ", createElement("a", [name], { href: `${admin_url}/` })]);
  getElement("problems").replaceChildren(
    createElement("li", ["Every origin serves this dashboard.", ...links]),
  );
}

/** @param {ClusterReport} report */
export function renderIndicators(report) {
  const edges = report.nodes.filter((node) => node.role === "edge");
  const shields = report.nodes.filter((node) => node.role === "shield");
  getElement("indicators").replaceChildren(
    createIndicator("Viewers", countViewers(edges), formatQuantity),
    createIndicator("Edge egress", 8 * sumRates(edges, "sentBytes"), (rate) =>
      formatQuantity(rate, "bit/s"),
    ),
    createIndicator("Edge requests/s", sumRates(edges, "requests"), formatQuantity),
    createIndicator(
      "Worst edge lag",
      Math.max(...edges.flatMap((edge) => edge.status?.lag_ms ?? [])),
      formatDuration,
    ),
    createIndicator(
      "Busiest edge",
      Math.max(...edges.flatMap((edge) => edge.status?.utilization_percent ?? [])) / 100,
      formatPercent,
    ),
    createIndicator("Viewers shed/s", sumRates(edges, "shedViewers"), formatQuantity),
    createIndicator("Edge hit ratio", computeHitRatio(edges), formatPercent),
    createIndicator("Shield collapse ratio", computeCollapseRatio(shields), formatPercent),
    createIndicator("Edges shed/s", sumRates(edges, "shed"), formatQuantity),
    createIndicator("Shields shed/s", sumRates(shields, "shed"), formatQuantity),
  );
}

/**
 * Creates an empty tile per node. Tiles persist between reports, so that they keep the focus.
 * @param {NodeReport[]} nodes
 * @param {(name: string) => void} selectNode
 */
export function buildTopology(nodes, selectNode) {
  /** @param {NodeReport[]} members */
  const createGroups = (members) =>
    [...Map.groupBy(members, getGroupId)].flatMap(([id, group]) => {
      const tiles = group.map(({ name }) =>
        createElement("button", [], { id: `tile-${name}`, onclick: () => selectNode(name) }),
      );
      const className = group[0]?.role === "edge" ? "tiles" : "tiles wide";
      return [createElement("h4", [], { id }), createElement("div", tiles, { className })];
    });
  const caches = nodes
    .filter((node) => !isIngestNode(node))
    .sort((left, right) => (left.provider ?? "").localeCompare(right.provider ?? ""));
  const regions = [...Map.groupBy(caches, (node) => node.region)].map(([region, members]) =>
    createElement("div", [createElement("h3", [region]), ...createGroups(members)], {
      className: "region",
    }),
  );
  getElement("topology").replaceChildren(
    ...createGroups(nodes.filter(isIngestNode)),
    createElement("div", regions, { className: "row" }),
  );
}

/**
 * @param {NodeReport[]} nodes
 * @param {string | undefined} selectedName
 */
export function renderTopology(nodes, selectedName) {
  for (const [id, group] of Map.groupBy(nodes, getGroupId)) {
    const provider = group[0]?.provider;
    const tier = group.some(isIngestNode) ? "Origins and gateways" : "Shields";
    getElement(id).textContent = provider
      ? `Provider ${provider}: ${formatQuantity(countViewers(group))} viewers`
      : tier;
  }
  for (const node of nodes) {
    const hasWarning =
      node.health === "ready" &&
      (node.problems.length > 0 || (node.status?.lag_ms ?? 0) > LAG_WARNING_MS);
    const tile = getElement(`tile-${node.name}`);
    tile.dataset.health = hasWarning ? "warning" : node.health;
    tile.ariaPressed = String(node.name === selectedName);
    tile.title = `${node.name}: ${node.role === "edge" ? "viewers · lag" : node.role}`;
    tile.replaceChildren(
      createElement("strong", [`${hasWarning ? "! " : ""}${node.name}`]),
      createElement("small", [describeTile(node)]),
    );
  }
}

/**
 * Replaces the state of each tile while the origin sends no report.
 * @param {NodeReport[]} nodes
 */
export function renderUnknownHealth(nodes) {
  for (const { name } of nodes) {
    const tile = document.getElementById(`tile-${name}`);
    tile?.setAttribute("data-health", "unknown");
    tile?.replaceChildren(createElement("strong", [name]), createElement("small", ["unknown"]));
  }
}

/**
 * @param {NodeReport} node
 * @param {boolean} isStale Whether the origin has stopped sending reports.
 */
export function renderNodeDetails(node, isStale) {
  const { status, rates } = isStale ? { status: null, rates: undefined } : node;
  const upstreams = status?.upstreams
    .filter((upstream) => upstream.active || !upstream.healthy)
    .map(
      ({ name, healthy, round_trip_ms }) =>
        `${name} (${healthy ? formatDuration(round_trip_ms) : "no answer"})`,
    );
  const details = {
    Health: isStale ? "unknown" : [node.health, ...node.problems].join("\n"),
    Location: node.provider ? `${node.region}, provider ${node.provider}` : node.region,
    Process: status && `version ${status.version}, up ${formatDuration(status.uptime_ms)}`,
    Viewers: status?.viewers?.toLocaleString(),
    Utilization: status?.utilization_percent != null && `${status.utilization_percent}%`,
    "Viewer limit": status?.viewer_limit?.toLocaleString(),
    "Viewers shed": status?.shed_viewers?.toLocaleString(),
    Lag: status?.lag_ms != null && formatDuration(status.lag_ms),
    Load:
      rates && `${formatQuantity(rates.requests)} requests/s, ${formatQuantity(rates.shed)} shed/s`,
    Egress: status?.cache && rates && formatQuantity(8 * rates.sentBytes, "bit/s"),
    Cache:
      status?.cache &&
      `${formatQuantity(status.cache.used_bytes, "B")}, hit ${formatPercent(computeHitRatio([node]))}, collapse ${formatPercent(computeCollapseRatio([node]))}`,
    Upstreams: upstreams?.join(", "),
  };
  getElement("node-name").textContent = node.name;
  getElement("node-details").replaceChildren(
    ...Object.entries(details).flatMap(([label, text]) =>
      text ? [createElement("dt", [label]), createElement("dd", [text])] : [],
    ),
  );
}

/** @param {ClusterReport} report */
export function renderReplication(report) {
  const rows = report.nodes
    .filter((node) => node.role === "origin")
    .map(({ name, health, status }) => [
      name,
      status?.replication?.state ?? createFailure(health),
      status?.sequence?.toLocaleString() ?? formatQuantity(null),
      formatQuantity(status?.replication?.stored_bytes, "B"),
      formatQuantity(status?.replication?.missing_parts),
      formatQuantity(status?.replication?.repaired_parts),
    ]);
  getElement("replication").replaceChildren(
    createTable(["Origin", "State", "Record", "Stored", "To repair", "Repaired"], rows),
  );
}

/** @param {ClusterReport} report */
export function renderEncoders(report) {
  const stoppedStreams = new Set(
    report.live_streams
      .filter((stream) => stream.has_parts && stream.idle_ms >= stream.max_idle_ms)
      .map((stream) => stream.name),
  );
  const rows = report.nodes
    .flatMap(({ name, status }) => status?.encoders.map((encoder) => ({ name, ...encoder })) ?? [])
    .sort((left, right) => Number(!left.last_error) - Number(!right.last_error))
    .map((encoder) => {
      const isLive = (encoder.idle_ms ?? Infinity) < ENCODER_IDLE_WARNING_MS;
      const liveText = encoder.is_standby ? "standby" : "live";
      const idleText = `idle ${formatDuration(encoder.idle_ms)}`;
      const activity = stoppedStreams.has(encoder.stream) ? createFailure(idleText) : idleText;
      return [
        encoder.stream,
        encoder.name,
        encoder.last_error ? createFailure("rejected") : isLive ? liveText : activity,
        formatQuantity(encoder.pending_parts),
        formatQuantity(encoder.rejected_requests),
      ];
    });
  // Only the leader reports the encoders that upload to the origins.
  const emptyText = report.has_quorum ? "No encoder is publishing." : "Unknown without a quorum.";
  getElement("encoders").replaceChildren(
    rows.length > 0
      ? createTable(["Stream", "Node", "State", "Pending", "Rejected"], rows)
      : createElement("p", [emptyText], { className: "muted" }),
  );
}

/** @param {ClusterReport} report */
export function renderStreams(report) {
  const idleTimesMs = new Map(report.live_streams.map(({ name, idle_ms }) => [name, idle_ms]));
  /** @param {string} name */
  const describeActivity = (name) => {
    if (!idleTimesMs.has(name)) return "ended";
    return report.has_quorum ? formatDuration(idleTimesMs.get(name)) : createFailure("no quorum");
  };
  const rows = Object.entries(report.stream_figures)
    .sort(([, left], [, right]) => right.viewers - left.viewers)
    .map(([name, figures]) => [
      name,
      formatQuantity(figures.viewers),
      formatQuantity(figures.sent_bytes, "B"),
      formatQuantity(figures.stalls),
      describeActivity(name),
    ]);
  getElement("streams").replaceChildren(
    rows.length > 0
      ? createTable(["Stream", "Viewers", "Sent", "Stalls", "Idle"], rows)
      : createElement("p", ["There is no stream."], { className: "muted" }),
  );
}

/** @param {NodeReport[]} nodes */
export function countViewers(nodes) {
  return nodes.reduce((total, node) => total + (node.status?.viewers ?? 0), 0);
}

/**
 * Appends `value` to the history of the indicator `label`, and returns its element.
 * @param {string} label
 * @param {number} value
 * @param {(value: number) => string} formatValue
 */
function createIndicator(label, value, formatValue) {
  const history = [
    ...(indicatorHistory.get(label) ?? []),
    Number.isFinite(value) ? value : 0,
  ].slice(-HISTORY_LENGTH);
  indicatorHistory.set(label, history);
  return createElement("section", [
    createElement("span", [label], { className: "muted" }),
    createElement("strong", [formatValue(value)]),
    createSparkline(history),
  ]);
}

/** @param {string} text */
function createFailure(text) {
  return createElement("strong", [text], { className: "failure" });
}

/** @param {NodeReport} node */
function describeTile({ role, health, status }) {
  if (!status) return "down";
  if (health === "unready") return health;
  if (role === "origin") return status.replication?.state ?? health;
  if (role === "gateway")
    return `encoders: ${status.encoders.filter((encoder) => !encoder.has_stopped).length}`;
  if (role === "shield") return `lag ${formatDuration(status.lag_ms)}`;
  return `${formatQuantity(status.viewers)} · ${health === "drained" ? health : formatDuration(status.lag_ms)}`;
}

/** @param {NodeReport} node */
function isIngestNode(node) {
  return node.role === "origin" || node.role === "gateway";
}

/** @param {NodeReport} node */
function getGroupId(node) {
  return isIngestNode(node) ? "group" : `group.${node.region}.${node.provider ?? ""}`;
}

/**
 * @param {NodeReport[]} nodes
 * @param {keyof Rates} key
 */
function sumRates(nodes, key) {
  return nodes.reduce((total, node) => total + (node.rates?.[key] ?? 0), 0);
}

/**
 * The fraction of lookups that caused no upstream fetch.
 * @param {NodeReport[]} nodes
 */
function computeHitRatio(nodes) {
  const hitRate = sumRates(nodes, "hits") + sumRates(nodes, "collapsed");
  return hitRate / (hitRate + sumRates(nodes, "fills"));
}

/**
 * The fraction of misses that joined a fill in progress.
 * @param {NodeReport[]} nodes
 */
function computeCollapseRatio(nodes) {
  const collapsedRate = sumRates(nodes, "collapsed");
  return collapsedRate / (collapsedRate + sumRates(nodes, "fills"));
}
