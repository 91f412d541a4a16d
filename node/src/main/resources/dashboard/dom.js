// @ts-check
// Builds and updates elements, and calls the admin API. Text from the cluster enters the page only as text nodes.

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {string} tagName
 * @param {(Node | string)[]} children
 * @param {object} properties
 * @returns {HTMLElement}
 */
export function createElement(tagName, children, properties = {}) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** @type {(tagName: string, cells: (Node | string)[], properties?: object) => HTMLElement} */
export const createRow = (tagName, cells, properties) =>
  createElement("tr", cells.map((cell) => createElement(tagName, [cell])), properties);

/**
 * Changes only what differs, so that the selection, the focus and a held key survive a refresh.
 * @param {Element} parent
 * @param {Node[]} children
 * @returns {void}
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(child);
    } else if (existing instanceof Element && child instanceof Element && existing.tagName === child.tagName) {
      existing.getAttributeNames().filter((name) => !child.hasAttribute(name)).forEach((name) => existing.removeAttribute(name));
      [...child.attributes].forEach(({ name, value }) => existing.setAttribute(name, value));
      updateChildren(existing, [...child.childNodes]);
    } else if (!existing.isEqualNode(child)) {
      existing.replaceWith(child);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((node) => node.remove());
}

/** @param {string} path @param {number} timeoutMillis @returns {Promise<any>} */
export async function fetchJson(path, timeoutMillis = 10_000) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(timeoutMillis),
  }).catch(() => Promise.reject(new Error("this node does not answer")));
  if (response.status === 401) getElement("login").hidden = false;
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}
