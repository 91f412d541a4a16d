// @ts-check
// Draws the last hour of GET /history.
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount } from "./model.js";

/**
 * @typedef {{epoch_second: number, accepted_count: number, refused_count: number}} Bucket
 * @typedef {{epoch_second: number, condition: string, started: boolean}} HistoryEvent
 */

const BUCKET_SECONDS = 10;
const MIN_SPAN_SECONDS = 300;

/** @type {(epochSecond: number) => string} */
const formatTime = (epochSecond) => new Date(1000 * epochSecond).toLocaleTimeString();

/** @param {{buckets: Bucket[], events: HistoryEvent[]}} history @returns {void} */
export function renderHistory({ buckets, events }) {
  const endSecond = buckets.at(-1)?.epoch_second ?? Date.now() / 1000;
  const spanSeconds = Math.max(MIN_SPAN_SECONDS, endSecond - (buckets[0]?.epoch_second ?? endSecond));
  /** @type {Record<string, (bucket: Bucket) => number>} */
  const series = {
    offered: (bucket) => bucket.accepted_count + bucket.refused_count,
    accepted: (bucket) => bucket.accepted_count,
    refused: (bucket) => bucket.refused_count,
  };
  const maxCount = Math.max(BUCKET_SECONDS, ...buckets.map(series.offered));
  for (const [id, getCount] of Object.entries(series)) {
    const points = buckets.map((bucket) => [100 - (100 * (endSecond - bucket.epoch_second)) / spanSeconds, 100 - (100 * getCount(bucket)) / maxCount]);
    getElement(id).setAttribute("points", points.join(" "));
  }
  getElement("load-maximum").textContent = `${formatCount(maxCount / BUCKET_SECONDS)}/s`;
  updateChildren(getElement("load-times"), [endSecond - spanSeconds, endSecond].map((second) => createElement("span", [formatTime(second)])));
  const items = events.toReversed().map((event) => `${formatTime(event.epoch_second)} ${event.started ? "Started" : "Ended"}: ${event.condition}`);
  updateChildren(getElement("events"), (items.length > 0 ? items : ["None"]).map((text) => createElement("li", [text])));
}
