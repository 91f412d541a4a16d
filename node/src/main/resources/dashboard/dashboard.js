// @ts-check
// Polls GET /cluster and renders it. Text from the cluster enters the page only as text nodes.
import { renderGraph } from "./graph.js";
import { CONDITIONS, SIGNALS, NodeView, createNodeViews, formatCount, formatSeconds } from "./model.js";

const HISTORY_MILLIS = 120_000;
const REQUEST_TIMEOUT_MILLIS = 10_000;
const MAX_TABLE_ROW_COUNT = 25;
const REPLICA_COUNT = 3;

/** @type {NodeView[]} */
let nodes = [];
/** @type {Record<string, number>[]} */
let loadHistory = [];
/** @type {number | undefined} */
let selectedNodeId;

/** @type {(id: string) => HTMLElement} */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @type {(selector: string) => number} */
const sumValues = (selector) => nodes.reduce((sum, node) => sum + node.getValue(selector), 0);
/** @type {(selector: string) => number} */
const sumRates = (selector) => nodes.reduce((sum, node) => sum + node.getRate(selector), 0);
/** @type {(selector: string) => string} */
const formatSum = (selector) => formatCount(sumValues(selector));
/** @type {(selector: string) => string} */
const formatMaxSeconds = (selector) => formatSeconds(Math.max(...nodes.map((node) => node.getValue(selector))));

/**
 * @param {string} tagName
 * @param {(Node | string)[]} children
 * @param {object} properties
 * @returns {HTMLElement}
 */
function createElement(tagName, children, properties = {}) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** @param {Record<string, string>} values @returns {HTMLElement[]} */
function createDefinitions(values) {
  return Object.entries(values).flatMap(([term, value]) => [createElement("dt", [term]), createElement("dd", [value])]);
}

/** @param {import("./model.js").Stage} stage @returns {[number, Record<string, string>]} its rate and its details */
function describeStage({ name, kind }) {
  const label = `{stage=${name}}`;
  switch (kind) {
    case "source":
      return [sumRates(`source_committed_requests${label}`), {
        "In flight": formatSum("admission_in_flight_requests"),
        "Admission window": formatSum("admission_window_requests"),
        "Target delay": formatMaxSeconds("admission_target_delay_seconds"),
        "Hedged appends/s": formatCount(sumRates("log_hedged_appends")),
      }];
    case "stateless":
      return [sumRates(`stage_processed_items${label}`), {
        "Max queue delay": formatMaxSeconds(`stage_queue_delay_seconds${label}`),
        "Max service time": formatMaxSeconds(`stage_service_seconds${label}`),
        "Concurrency limit": formatSum(`stage_concurrency_limit${label}`),
        "To other nodes/s": formatCount(sumRates(`stage_remote_items${label}`)),
      }];
    case "keyed":
      return [sumRates(`keyed_applied_items${label}`) / REPLICA_COUNT, {
        "In outboxes": formatSum(`keyed_outbox_items${label}`),
        "At writers": formatSum("delivery_queued_items"),
        "Oldest": formatMaxSeconds("source_oldest_undelivered_seconds"),
        "Batch size": (sumRates("keyed_applied_items") / REPLICA_COUNT / (sumRates("delivery_requests") || 1)).toFixed(1),
        "Retries/s": formatCount(sumRates("raft_request_retries")),
      }];
    default:
      return [sumRates(`deferred_processed_items${label}`), {
        "Backlog": formatSum(`deferred_backlog_items${label}`),
        "Oldest": formatMaxSeconds(`deferred_backlog_age_seconds${label}`),
        "Failed": formatSum(`deferred_failed_items${label}`),
      }];
  }
}

/** @param {import("./model.js").Stage[]} stages @returns {void} */
function renderStages(stages) {
  renderGraph(getElement("stages"), getElement("edges"), stages, stages.map((stage) => {
    const [rate, details] = describeStage(stage);
    return createElement("li", [
      createElement("h3", [`${stage.name} `, createElement("small", [stage.kind])]),
      createElement("strong", [`${formatCount(rate)}/s`]),
      createElement("dl", createDefinitions(details)),
    ]);
  }));
}

/** @returns {void} */
function renderLoad() {
  const nowMillis = Date.now();
  const accepted = sumRates("source_accepted_requests");
  const refused = nodes.reduce((sum, node) => sum + node.getRefusalRate(), 0);
  const rates = { offered: accepted + refused, accepted, refused };
  loadHistory = [...loadHistory.filter((sample) => nowMillis - sample.millis < HISTORY_MILLIS), { millis: nowMillis, ...rates }];
  const maxRate = Math.max(1, ...loadHistory.map((sample) => sample.offered));
  for (const series of Object.keys(rates)) {
    const points = loadHistory.map((sample) => [
      100 - (100 * (nowMillis - sample.millis)) / HISTORY_MILLIS,
      100 - (100 * sample[series]) / maxRate,
    ]);
    getElement(series).setAttribute("points", points.join(" "));
  }
  getElement("load-maximum").textContent = `${formatCount(maxRate)}/s`;
  renderLegend("load-legend", Object.entries(rates));
}

/** @param {string} id @param {[string, number][]} entries @returns {void} */
function renderLegend(id, entries) {
  getElement(id).replaceChildren(
    ...entries.map(([className, count]) => createElement("span", [`${formatCount(count)} ${className}`], { className })));
}

/** @param {number} groupCount @returns {void} */
function renderHealth(groupCount) {
  getElement("health").replaceChildren(...createDefinitions({
    "Accepted, not delivered": formatSum("source_undelivered_requests"),
    "Oldest undelivered": formatMaxSeconds("source_oldest_undelivered_seconds"),
    "Oldest deferred": formatMaxSeconds("deferred_backlog_age_seconds"),
    "Raft groups with a leader": `${formatSum("raft_replicas{phase=leader}")} of ${formatCount(groupCount)}`,
    "Followers in service": `${formatSum("raft_replicas{phase=follower}")} of ${formatCount((REPLICA_COUNT - 1) * groupCount)}`,
    "Copyset members under repair": formatSum("log_unrepaired_copysets"),
    "Streams awaiting a seal": formatSum("takeover_unsealed_streams"),
    "Deferred results without two copies": formatSum("deferred_under_replicated_items"),
    "Checksum failures": formatSum("log_corrupt_batches"),
  }));
}

/** @param {NodeView} node @returns {HTMLElement} */
function createNodeRow(node) {
  const measurements = [
    formatCount(node.getRate("source_accepted_requests")),
    node.getRate("process_cpu_seconds").toFixed(2),
    ...SIGNALS.map((signal) => formatSeconds(signal.getSeconds(node))),
    formatCount(node.getValue("raft_replicas{phase=leader}")),
    `${formatCount(node.getValue("disk_free_bytes") / 2 ** 30)} GiB`,
  ].map((text) => (node.hasAnswered() ? text : ""));
  const cells = [`${node.status.node_id}`, node.status.address, ...measurements, node.describeCondition()];
  return createElement("tr", cells.map((text) => createElement("td", [text])), { className: node.getCondition() });
}

/** @param {NodeView} node @returns {HTMLElement} */
function createHeatMapCell(node) {
  const nodeId = node.status.node_id;
  return createElement("button", [`${nodeId}`], {
    id: `node-${nodeId}`,
    className: node.getCondition(),
    title: `Node ${nodeId} in ${node.status.failure_domain} is ${node.describeCondition()}`,
    ariaPressed: `${nodeId === selectedNodeId}`,
    onclick: () => {
      selectedNodeId = nodeId === selectedNodeId ? undefined : nodeId;
      renderNodes();
    },
  });
}

/** The table lists the selected node first, then the most urgent ones. @returns {void} */
function renderNodes() {
  renderLegend("node-legend", CONDITIONS.map((name) => [name, nodes.filter((node) => node.getCondition() === name).length]));
  const focusedId = document.activeElement?.id ?? "";
  getElement("heat-map").classList.toggle("dense", nodes.length > 100);
  getElement("heat-map").replaceChildren(...nodes.map(createHeatMapCell));
  document.getElementById(focusedId)?.focus({ preventScroll: true });
  /** @type {(node: NodeView) => number} */
  const getRank = (node) => (node.status.node_id === selectedNodeId ? -1 : CONDITIONS.indexOf(node.getCondition()));
  const headings = ["node", "address", "accepted/s", "cores used", ...SIGNALS.map(({ name }) => name), "leads", "free disk", "condition"];
  getElement("nodes").replaceChildren(
    createElement("tr", headings.map((text) => createElement("th", [text]))),
    ...nodes.toSorted((left, right) => getRank(left) - getRank(right)).slice(0, MAX_TABLE_ROW_COUNT).map(createNodeRow));
}

/** @returns {Promise<import("./model.js").ClusterStatus>} */
async function fetchCluster() {
  const response = await fetch("cluster", {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  getElement("login").hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** @returns {Promise<void>} */
async function pollCluster() {
  try {
    const cluster = await fetchCluster();
    const hasRates = nodes.length > 0;
    nodes = createNodeViews(cluster, nodes);
    Object.assign(getElement("panels"), { hidden: !hasRates, className: "" });
    renderStages(cluster.stages);
    if (hasRates) renderLoad();
    renderHealth(cluster.partition_count + 1);
    renderNodes();
    getElement("summary").textContent =
      `${formatCount(nodes.length)} nodes, ${formatCount(cluster.partition_count)} partitions, map epoch ${cluster.map_epoch}`;
  } catch (error) {
    getElement("panels").className = "stale";
    getElement("summary").textContent = `No current data. ${error}`;
  }
  // Each poll queries every node, so large clusters poll less often. A hidden tab gets no animation frames.
  setTimeout(() => requestAnimationFrame(pollCluster), 1000 + 5 * nodes.length);
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (getElement("token")).value.trim());
};
pollCluster();
