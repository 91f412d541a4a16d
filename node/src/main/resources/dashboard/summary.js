// @ts-check
// The summary at the top of the page: what is wrong, whether accepted data is safe, and what to do.
import { createElement, getElement, updateChildren } from "./dom.js";
import { NodeView, formatCount, formatSeconds, groupNodes } from "./model.js";

const MAX_NAMED_NODE_COUNT = 12;
const MAX_NAMED_GROUP_COUNT = 3;
const MAX_DELIVERY_SECONDS = 30;

/** @param {NodeView[]} nodes @returns {string} */
function formatSubject(nodes) {
  const ids = nodes.slice(0, MAX_NAMED_NODE_COUNT).map((node) => `${node.status.node_id}`);
  const names = new Intl.ListFormat("en").format(nodes.length > ids.length ? [...ids, `${nodes.length - ids.length} more`] : ids);
  return nodes.length === 1 ? `Node ${names} is` : `Nodes ${names} are`;
}

/** @param {string} className @param {string} headline @param {(Node | string)[]} details @returns {void} */
function renderBanner(className, headline, details) {
  getElement("summary").className = className;
  updateChildren(getElement("summary"), [createElement("strong", [headline]), createElement("p", details)]);
}

/** @param {import("./model.js").ClusterStatus} cluster @param {NodeView[]} nodes @returns {void} */
export function renderSummary(cluster, nodes) {
  const [down, slow, recovering] = ["down", "slow", "recovering"].map((name) => nodes.filter((node) => node.getCondition() === name));
  const overloaded = nodes.filter((node) => node.hasLastingFlag("admission_overloaded"));
  const oldestSeconds = Math.max(...nodes.map((node) => node.getValue("source_oldest_undelivered_seconds")));
  const isMinority = 2 * down.length > nodes.length;
  const hasLoss = nodes.some((node) => node.getValue("data_loss_found") > 0);
  const hasOutage = cluster.unavailable_partition_count > 0;
  const unavailableShare = `${formatCount(cluster.unavailable_partition_count)} of ${formatCount(cluster.partition_count)}`;
  const downGroupNames = [...groupNodes(nodes)]
    .filter(([, members]) => members.length > 1 && members.every((node) => node.getCondition() === "down"))
    .map(([name]) => name);
  const findings = [
    hasLoss && "Accepted data is lost.",
    hasOutage && `${unavailableShare} partitions are unavailable.`,
    down.length > 0 && `${formatSubject(down)} ${isMinority ? "down, or unreachable from this node" : "down"}.`,
    downGroupNames.length > 0 && `That includes all of ${downGroupNames.slice(0, MAX_NAMED_GROUP_COUNT).join(", ")}.`,
    slow.length > 0 && `${formatSubject(slow)} slow.`,
    overloaded.length > 0 && `${formatSubject(overloaded)} overloaded.`,
    recovering.length > 0 && `${formatSubject(recovering)} not fully in service.`,
    oldestSeconds > MAX_DELIVERY_SECONDS && `A delivery has waited ${formatSeconds(oldestSeconds)}.`,
  ].filter(Boolean);
  const advice = [
    hasLoss && "`cluster list-lost` lists it, and `cluster acknowledge-loss` ends this notice.",
    hasOutage && "Their senders are told to retry.",
    hasOutage && down.length > 0 &&
      "Accepted data is safe only while the disks of the absent nodes survive. Start them, and do not replace their disks.",
    isMinority && "If they are running, check the network, and open the dashboard of one of them.",
    down.length > 0 && !hasOutage &&
      "Every partition is in service. Start what is down, and stop no other node without `node check-stop`.",
    slow.length > 0 && "Work avoids slow nodes; the table names their delays.",
    overloaded.length > 0 && "Excess requests are told to retry, lowest priority first.",
    recovering.length > 0 && "The table names the reasons.",
  ].filter(Boolean);
  renderBanner(
    down.length > 0 || hasOutage || hasLoss ? "down" : findings.length > 0 ? "slow" : "healthy",
    findings.join(" ") || `All ${formatCount(nodes.length)} nodes are in service.`,
    [advice.join(" ")]);
}

/** @param {string} reason @param {NodeView[]} nodes the last known ones @returns {void} */
export function renderStaleSummary(reason, nodes) {
  const links = nodes.filter((node) => node.hasAnswered()).flatMap((node) => {
    const host = node.status.address.replace(/\d+$/, `${node.getValue("admin_port")}`);
    return host === location.host ? [] : [createElement("a", [`node ${node.status.node_id}`], { href: `//${host}/` })];
  });
  renderBanner("down", `No current data: ${reason}.`,
    links.slice(0, MAX_NAMED_NODE_COUNT).flatMap((link, index) => [index === 0 ? "Try " : ", ", link]));
}
