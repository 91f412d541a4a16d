// @ts-check
// Polls GET /cluster and renders it.
import { createElement, createRow, fetchJson, getElement, updateChildren } from "./dom.js";
import { renderGraph } from "./graph.js";
import { renderHistory } from "./history.js";
import { addLookupHandlers } from "./lookup.js";
import { renderStaleSummary, renderSummary } from "./summary.js";
import { CONDITIONS, SIGNALS, NodeView, createNodeViews, formatCount, formatSeconds, groupNodes } from "./model.js";

const HISTORY_INTERVAL_MILLIS = 10_000;
const LIVENESS_INTERVAL_MILLIS = 500;
const LIVENESS_TIMEOUT_MILLIS = 2000;
const MAX_TABLE_ROW_COUNT = 25;
const REPLICA_COUNT = 3;

/** @type {NodeView[]} */
let nodes = [];
/** @type {number | undefined} */
let selectedNodeId;

/** @type {(selector: string) => number} */
const sumValues = (selector) => nodes.reduce((sum, node) => sum + node.getValue(selector), 0);
/** @type {(selector: string) => number} */
const sumRates = (selector) => nodes.reduce((sum, node) => sum + node.getRate(selector), 0);
/** @type {(selector: string) => string} */
const formatSum = (selector) => formatCount(sumValues(selector));
/** @type {(selector: string) => string} */
const formatMaxSeconds = (selector) => formatSeconds(Math.max(...nodes.map((node) => node.getValue(selector))));

/** @type {(selector: string) => string} */
const formatLowerBound = (selector) => (nodes.every((node) => node.hasAnswered()) ? "" : "at least ") + formatSum(selector);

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
  const accepted = sumRates("source_accepted_requests");
  const refused = nodes.reduce((sum, node) => sum + node.getRefusalRate(), 0);
  renderLegend("load-legend", Object.entries({ offered: accepted + refused, accepted, refused }));
  const names = [...new Set(nodes.flatMap((node) => Object.keys(node.status.metrics)))];
  const isMail = names.some((name) => name.startsWith("smtp_"));
  const reasons = names.filter((name) => name.startsWith(isMail ? "smtp_refusals{" : "source_refusals{") && sumRates(name) > 0);
  updateChildren(getElement("refusals"), createDefinitions(Object.fromEntries(
    reasons.map((name) => [name.replace(/^.*{|\w+=|}/g, "").replace(/[_,]/g, " "), `${formatCount(sumRates(name))} replies/s`]))));
  document.querySelectorAll("form.mail").forEach((form) => form.toggleAttribute("hidden", !isMail));
}

/** @param {string} id @param {[string, number][]} entries @returns {void} */
function renderLegend(id, entries) {
  updateChildren(getElement(id),
    entries.map(([className, count]) => createElement("span", [`${formatCount(count)} ${className}`], { className })));
}

/** @param {import("./model.js").ClusterStatus} cluster @returns {void} */
function renderHealth({ partition_count: partitionCount, unavailable_partition_count: unavailableCount }) {
  updateChildren(getElement("health"), createDefinitions({
    "Accepted, not delivered": formatLowerBound("source_undelivered_requests"),
    "Oldest undelivered": formatMaxSeconds("source_oldest_undelivered_seconds"),
    "Oldest deferred work": formatMaxSeconds("deferred_backlog_age_seconds"),
    "Partitions in service": `${formatCount(partitionCount - unavailableCount)} of ${formatCount(partitionCount)}`,
    "Bytes left to repair": formatLowerBound("log_repair_remaining_bytes"),
    "Damaged batches found": formatLowerBound("log_corrupt_batches"),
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
  const cells = [`${node.status.node_id}`, node.status.address, node.status.failure_domain, ...measurements, node.describeCondition()];
  return createRow("td", cells, { className: node.getCondition() });
}

/** @param {NodeView} node @returns {HTMLElement} */
function createHeatMapCell(node) {
  const nodeId = node.status.node_id;
  return createElement("button", [`${nodeId}`], {
    id: `node-${nodeId}`,
    className: node.getCondition(),
    title: `Node ${nodeId} in ${node.status.failure_domain} is ${node.describeCondition()}`,
    ariaPressed: `${nodeId === selectedNodeId}`,
    value: nodeId,
  });
}

/** Lists the zones and machines, and returns the nodes of the selected one. @returns {NodeView[]} */
function filterNodes() {
  const filter = /** @type {HTMLSelectElement} */ (getElement("node-filter"));
  const groups = groupNodes(nodes);
  const selectedName = groups.has(filter.value) ? filter.value : "";
  updateChildren(filter, [
    createElement("option", ["all nodes"], { value: "" }),
    ...[...groups.keys()].map((name) => createElement("option", [name], { value: name })),
  ]);
  filter.value = selectedName;
  return groups.get(selectedName) ?? nodes;
}

/** The table lists the selected node first, then the most urgent ones. @returns {void} */
function renderNodes() {
  const shownNodes = filterNodes();
  renderLegend("node-legend", CONDITIONS.map((name) => [name, shownNodes.filter((node) => node.getCondition() === name).length]));
  getElement("heat-map").classList.toggle("dense", shownNodes.length > 100);
  updateChildren(getElement("heat-map"), shownNodes.map(createHeatMapCell));
  /** @type {(node: NodeView) => number} */
  const getRank = (node) => (node.status.node_id === selectedNodeId ? -1 : CONDITIONS.indexOf(node.getCondition()));
  const headings = ["node", "address", "zone", "accepted/s", "cores used", ...SIGNALS.map(({ name }) => name), "leads", "free disk", "condition"];
  updateChildren(getElement("nodes"), [
    createRow("th", headings),
    ...shownNodes.toSorted((left, right) => getRank(left) - getRank(right)).slice(0, MAX_TABLE_ROW_COUNT).map(createNodeRow),
  ]);
}

/** @param {string} reason @returns {void} */
function markStale(reason) {
  getElement("panels").className = "stale";
  renderStaleSummary(reason, nodes);
}

/** A poll waits for silent nodes, so only a separate request shows quickly that this node has stopped. @returns {Promise<void>} */
async function checkLiveness() {
  await fetch("dashboard.css", { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(LIVENESS_TIMEOUT_MILLIS) })
    .catch(() => markStale("this node does not answer"));
  setTimeout(() => requestAnimationFrame(checkLiveness), LIVENESS_INTERVAL_MILLIS);
}

/** pollCluster reports the failures. @returns {Promise<void>} */
async function pollHistory() {
  await fetchJson("history").then(renderHistory, () => {});
  setTimeout(() => requestAnimationFrame(pollHistory), HISTORY_INTERVAL_MILLIS + 100 * nodes.length);
}

/** @returns {Promise<void>} */
async function pollCluster() {
  try {
    const cluster = await fetchJson("cluster");
    const hasRates = nodes.length > 0;
    nodes = createNodeViews(cluster, nodes);
    Object.assign(getElement("panels"), { hidden: !hasRates, className: "" });
    renderSummary(cluster, nodes);
    // Changing figures would otherwise end a selection that covers them.
    if (!getSelection()?.toString() || !getElement("panels").contains(getSelection()?.anchorNode ?? null)) {
      renderStages(cluster.stages);
      renderLoad();
      renderHealth(cluster);
      renderNodes();
    }
  } catch (error) {
    markStale(/** @type {Error} */ (error).message);
  }
  // Each poll queries every node, so large clusters poll less often. A hidden tab gets no animation frames.
  setTimeout(() => requestAnimationFrame(pollCluster), 1000 + 5 * nodes.length);
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (getElement("token")).value.trim());
  getElement("login").hidden = true;
};
getElement("heat-map").onclick = ({ target }) => {
  if (target instanceof HTMLButtonElement) {
    selectedNodeId = Number(target.value) === selectedNodeId ? undefined : Number(target.value);
    renderNodes();
  }
};
getElement("node-filter").onchange = renderNodes;
addLookupHandlers();
pollCluster();
pollHistory();
checkLiveness();
