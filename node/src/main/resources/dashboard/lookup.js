// @ts-check
// The lookups: mail events, the trace of a message, undelivered requests and senders.
import { createElement, createRow, fetchJson, getElement } from "./dom.js";
import { formatCount, formatSeconds } from "./model.js";

/** @typedef {{headings: string[], rows: (Node | string)[][], silentNodeIds: number[], note?: string}} Table */

const TIMEOUT_MILLIS = 40_000;
const DAY_MILLIS = 86_400_000;

/** @type {(id: string) => string} */
const getValue = (id) => /** @type {HTMLInputElement} */ (getElement(id)).value.trim();
/** @type {(queueId: string) => HTMLElement} */
const createTraceButton = (queueId) => createElement("button", [`Trace ${queueId}`], { onclick: () => runLookup(() => fetchTrace(queueId)) });

/** @returns {Promise<Table>} */
async function fetchEvents() {
  const until = new Date(getValue("until") || Date.now() + 60_000);
  const listing = await fetchJson(`events?${new URLSearchParams({
    sender: getValue("sender"),
    recipient: getValue("recipient"),
    client: getValue("client"),
    since: new Date(getValue("since") || until.getTime() - DAY_MILLIS).toISOString(),
    until: until.toISOString(),
  })}`, TIMEOUT_MILLIS);
  return {
    headings: ["time", "event", "client", "sender", "recipients", "result"],
    rows: listing.events.toReversed().map((/** @type {any} */ event) => [
      new Date(event.epoch_millis).toLocaleString(),
      event.kind.toLowerCase().replace("_", " "),
      event.client,
      event.sender,
      event.recipients.join(", "),
      event.result.startsWith("Queued as ") ? createTraceButton(event.result.split(" ").at(-1)) : event.result,
    ]),
    silentNodeIds: listing.silent_node_ids,
    note: listing.omitted_count + listing.unreadable_file_count > 0
      ? `${formatCount(listing.omitted_count)} events exceeded a rate limit, and ${listing.unreadable_file_count} files are damaged.`
      : "",
  };
}

/** @param {string} queueId @returns {Promise<Table>} */
async function fetchTrace(queueId) {
  const [trace] = await fetchJson(`trace?${new URLSearchParams({ queue_id: queueId })}`, TIMEOUT_MILLIS);
  return {
    headings: ["queue id", "stored on nodes", "mailbox", "state"],
    rows: (trace?.mailboxes ?? []).map((/** @type {any} */ state) => [
      trace.queue_id,
      trace.stored_on_node_ids.join(", ") || "archived",
      state.mailbox,
      state.copies.map((/** @type {any} */ copy) => `in ${copy.folder} as UID ${copy.uid}`).join("; ")
        || (state.error ?? trace.waits_for ?? "expunged, or not delivered yet"),
    ]),
    silentNodeIds: trace?.silent_node_ids ?? [],
  };
}

/** @returns {Promise<Table>} */
async function fetchQueue() {
  const listing = await fetchJson("queue");
  return {
    headings: ["id", "age", "for", "reason"],
    rows: listing.requests.map((/** @type {any} */ entry) => [entry.id, formatSeconds(entry.age_seconds), entry.keys.join(", "), entry.reason]),
    silentNodeIds: listing.silent_node_ids,
  };
}

/** @returns {Promise<Table>} */
async function fetchSenders() {
  const listing = await fetchJson("senders");
  return {
    headings: ["sender", "admitted", "refused", "good verdicts", "spam verdicts", "class"],
    rows: listing.senders.map((/** @type {any} */ entry) => [
      entry.sender,
      ...[entry.admitted_count, entry.refused_count, entry.ham_count, entry.spam_count].map(formatCount),
      entry.sender_class.toLowerCase(),
    ]),
    silentNodeIds: listing.unreachable_node_ids,
  };
}

/** @param {() => Promise<Table>} fetchTable @returns {Promise<void>} */
async function runLookup(fetchTable) {
  getElement("lookup-status").textContent = "Searching…";
  getElement("lookup-result").replaceChildren();
  try {
    const { headings, rows, silentNodeIds, note = "" } = await fetchTable();
    getElement("lookup-result").replaceChildren(createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
    getElement("lookup-status").textContent =
      `${rows.length} listed. ${note} ${silentNodeIds.length > 0 ? `Nodes that did not answer: ${silentNodeIds.join(", ")}.` : ""}`;
  } catch (error) {
    getElement("lookup-status").textContent = `The lookup failed: ${/** @type {Error} */ (error).message}.`;
  }
}

/** @returns {void} */
export function addLookupHandlers() {
  const lookups = { "find-events": fetchEvents, "find-trace": () => fetchTrace(getValue("queue-id")), "find-queue": fetchQueue, "find-senders": fetchSenders };
  for (const [id, fetchTable] of Object.entries(lookups)) {
    getElement(id).onsubmit = (event) => {
      event.preventDefault();
      runLookup(fetchTable);
    };
  }
}
