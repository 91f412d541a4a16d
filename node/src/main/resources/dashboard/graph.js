// @ts-check
// Places the vertices of a graph in a grid, and draws its edges.

import { updateChildren } from "./dom.js";

/** @typedef {import("./model.js").Stage} Stage */

/**
 * Puts each vertex in the last column before all its successors, which keeps most edges short.
 * @param {Stage[]} stages in topological order
 * @returns {Map<string, number>}
 */
function assignColumns(stages) {
  const heights = new Map(stages.map(({ name }) => [name, 0]));
  for (const { name, predecessors } of stages.toReversed()) {
    predecessors.forEach((other) => heights.set(other, Math.max(heights.get(other) ?? 0, (heights.get(name) ?? 0) + 1)));
  }
  const maxHeight = Math.max(...heights.values());
  return new Map([...heights].map(([name, height]) => [name, maxHeight - height + 1]));
}

/**
 * An edge that skips a column runs in the gap below its origin's row.
 * @param {HTMLElement} from
 * @param {HTMLElement} to
 * @returns {string} SVG path data
 */
function createEdgePath(from, to) {
  const [startX, startY] = [from.offsetLeft + from.offsetWidth, from.offsetTop + from.offsetHeight / 2];
  const [endX, endY] = [to.offsetLeft, to.offsetTop + to.offsetHeight / 2];
  const route = endX - startX < from.offsetWidth
    ? `C${endX - 8} ${startY} ${startX + 8} ${endY} ${endX} ${endY}`
    : `h10V${from.offsetTop + from.offsetHeight + 8}H${endX - 16}V${endY}H${endX}`;
  return `M${startX} ${startY}${route}m-6 -4l6 4l-6 4`;
}

/**
 * @param {HTMLElement} grid
 * @param {Element} edgePath
 * @param {Stage[]} stages
 * @param {HTMLElement[]} newCards one per stage
 * @returns {void}
 */
export function renderGraph(grid, edgePath, stages, newCards) {
  updateChildren(grid, newCards);
  const cards = /** @type {HTMLElement[]} */ ([...grid.children]);
  const columns = assignColumns(stages);
  stages.forEach(({ name }, index) => (cards[index].style.gridColumn = `${columns.get(name)}`));
  const paths = stages.flatMap(({ predecessors }, index) =>
    predecessors.map((name) => createEdgePath(cards[stages.findIndex((stage) => stage.name === name)], cards[index])));
  edgePath.setAttribute("d", paths.join(""));
}
