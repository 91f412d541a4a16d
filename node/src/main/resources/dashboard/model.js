// @ts-check
// Derives rates and the condition of each node from consecutive responses of GET /cluster.

/**
 * @typedef {{node_id: number, address: string, failure_domain: string, state: string, running: boolean, ready: boolean,
 *   problems: string[], response_seconds: number, metrics: Record<string, number>}} NodeStatus
 * @typedef {{name: string, kind: string}} Stage
 * @typedef {{map_epoch: number, partition_count: number, unavailable_partition_count: number,
 *   stages: Stage[], nodes: NodeStatus[]}} ClusterStatus
 * @typedef {{name: string, getSeconds: (node: NodeView) => number}} Signal
 */

/** In order of urgency. */
export const CONDITIONS = ["down", "slow", "recovering", "leaving", "healthy"];

/** Each node reports whether it is slow. The first signal above this is the cause: a lack of CPU also lengthens the others. */
const SLOW_SECONDS = 0.02;

/** @type {Signal[]} */
export const SIGNALS = [
  { name: "CPU wait", getSeconds: (node) => node.getValue("event_loop_delay_seconds") },
  { name: "fsync", getSeconds: (node) => node.getValue("node_disk_delay_seconds") },
  { name: "round trip", getSeconds: (node) => node.getValue("node_network_delay_seconds") },
];

/**
 * @param {NodeStatus} status
 * @param {string} selector a metric name, optionally followed by the start of its labels
 * @returns {number}
 */
function sumMetric(status, selector) {
  const prefix = selector.includes("{") ? selector : `${selector}{`;
  return status.metrics[selector]
    ?? Object.entries(status.metrics).reduce((sum, [name, value]) => (name.startsWith(prefix) ? sum + value : sum), 0);
}

export class NodeView {
  /**
   * @param {NodeStatus} status
   * @param {NodeStatus} previous
   */
  constructor(status, previous) {
    this.status = status;
    this.previous = previous;
  }

  /** The nodes of one machine share the host of their addresses. @returns {string} */
  getMachine() {
    return this.status.address.replace(/:\d+$/, "");
  }

  /** @returns {boolean} */
  hasAnswered() {
    return "node_uptime_seconds" in this.status.metrics;
  }

  /** @param {string} selector @returns {number} */
  getValue(selector) {
    return sumMetric(this.status, selector);
  }

  /** Returns 0 without two samples of one process. @param {string} selector @returns {number} */
  getRate(selector) {
    const seconds = this.status.metrics.node_uptime_seconds - this.previous.metrics.node_uptime_seconds;
    return seconds > 0 ? Math.max(0, this.getValue(selector) - sumMetric(this.previous, selector)) / seconds : 0;
  }

  /** A front end that refuses on its own counts all refusals itself. @returns {number} */
  getRefusalRate() {
    return this.getRate("front_end_refusals" in this.status.metrics ? "front_end_refusals" : "source_refusals");
  }

  /** Whether a gauge is set in both samples. @param {string} selector @returns {boolean} */
  hasLastingFlag(selector) {
    return this.getValue(selector) > 0 && sumMetric(this.previous, selector) > 0;
  }

  /** @returns {string} */
  getCondition() {
    if (!this.hasAnswered()) return this.status.running ? "slow" : "down";
    if (this.hasLastingFlag("raft_node_slow") || this.hasLastingFlag("node_cpu_starved")) return "slow";
    if (this.status.problems.length > 0) return "recovering";
    return this.status.state === "ACTIVE" ? "healthy" : "leaving";
  }

  /** @returns {string} */
  describeCondition() {
    const causes = SIGNALS.filter(({ getSeconds }) => this.getCondition() === "slow" && getSeconds(this) > SLOW_SECONDS)
      .map(({ name, getSeconds }) => `${name} ${formatSeconds(getSeconds(this))}`);
    const details = [...causes.slice(0, 1), ...this.status.problems].join("; ");
    return this.getCondition() + (details && `: ${details}`);
  }
}

/**
 * @param {ClusterStatus} cluster
 * @param {NodeView[]} previousNodes
 * @returns {NodeView[]}
 */
export function createNodeViews(cluster, previousNodes) {
  const previousStatuses = new Map(previousNodes.map((node) => [node.status.node_id, node.status]));
  return cluster.nodes.map((status) => new NodeView(status, previousStatuses.get(status.node_id) ?? status));
}

/** @param {NodeView[]} nodes @returns {Map<string, NodeView[]>} the nodes of each zone, then of each machine */
export function groupNodes(nodes) {
  return new Map([
    ...Map.groupBy(nodes, (node) => `zone ${node.status.failure_domain}`),
    ...Map.groupBy(nodes, (node) => `machine ${node.getMachine()}`),
  ]);
}

/** @param {number} seconds @returns {string} */
export function formatSeconds(seconds) {
  if (seconds === 0) return "0";
  if (seconds >= 1) return `${seconds.toFixed(1)} s`;
  return seconds >= 0.001 ? `${Math.round(seconds * 1e3)} ms` : `${Math.round(seconds * 1e6)} µs`;
}

/** @param {number} value @returns {string} */
export function formatCount(value) {
  return Math.round(value).toLocaleString("en-US");
}
