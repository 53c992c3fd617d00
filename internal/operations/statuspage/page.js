"use strict";

const refreshIntervalMs = 2000;
// A node needs up to about 3 s for a page while other nodes hang.
const requestTimeoutMs = 5000;
// A page that says "healthy" is marked as stale once a response takes this long, and twice as long as the last one.
const minSlowResponseMs = 1000;
let lastResponseMs = 0;

let updateTime = new Date();

/** @param {Node} node @returns {boolean} */
function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(node);
}

/** @param {Node} node @returns {string} what a node must share with the one that it is updated from */
function getIdentity(node) {
  return node instanceof Element ? `${node.nodeName}#${node.id}#${node.getAttribute("data-key") ?? ""}` : node.nodeName;
}

/**
 * Makes current look like next. It keeps every node that it can, and with it the scroll
 * positions, the open disclosures and the selection. Selected text stays as it is, and is marked if it is outdated.
 * The verdict and the nodes' states, which have data-live, always change.
 * @param {Node} current @param {Node} next
 */
function updateNode(current, next) {
  if (!(current instanceof Element)) {
    if (current.nodeValue === next.nodeValue) return;
    if (isSelected(current) && !current.parentElement.hasAttribute("data-live")) {
      current.parentElement.setAttribute("data-frozen", "");
    } else {
      current.nodeValue = next.nodeValue;
    }
    return;
  }
  for (const name of new Set([...current.getAttributeNames(), ...next.getAttributeNames()])) {
    if (next.hasAttribute(name)) {
      if (current.getAttribute(name) !== next.getAttribute(name)) current.setAttribute(name, next.getAttribute(name));
    } else if (name !== "open") {
      current.removeAttribute(name);
    }
  }
  updateChildren(current, next);
}

/** @param {Element} current @param {Element} next */
function updateChildren(current, next) {
  const unused = Map.groupBy(current.childNodes, getIdentity);
  const children = [...next.childNodes].map((nextChild) => {
    const child = unused.get(getIdentity(nextChild))?.shift();
    if (child) updateNode(child, nextChild);
    return child ?? nextChild;
  });
  for (const child of [...unused.values()].flat()) {
    if (child.dataset?.key && isSelected(child)) {
      child.setAttribute("data-frozen", "");
    } else {
      child.remove();
    }
  }
  // Moving a node would end its selection, so the others move around it.
  let previous = null;
  for (const child of children) {
    const expected = previous ? previous.nextSibling : current.firstChild;
    if (child !== expected && (child.parentNode !== current || !isSelected(child))) current.insertBefore(child, expected);
    previous = child;
  }
}

/** @param {string} reason */
function showStale(reason) {
  const since = updateTime.toDateString() === new Date().toDateString() ? updateTime.toLocaleTimeString() : updateTime.toLocaleString();
  const next = document.getElementById("stale").cloneNode(true);
  next.hidden = false;
  next.querySelector("h1").textContent = document.title = `Stale since ${since}`;
  next.querySelector("#stale-reason").textContent = reason;
  next.querySelector("nav").replaceChildren(...document.getElementById("other-pages")?.cloneNode(true).childNodes ?? []);
  updateNode(document.getElementById("stale"), next);
}

async function refreshPage() {
  const startMs = performance.now();
  const slowTimer = setTimeout(() => document.querySelector("main h1.settled") && showStale("is slow to answer."), Math.max(minSlowResponseMs, 2 * lastResponseMs));
  try {
    const response = await fetch(location.pathname, { signal: AbortSignal.timeout(requestTimeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (response.ok) {
      updateNode(document.querySelector("main"), page.querySelector("main"));
      [document.title, document.getElementById("stale").hidden, updateTime] = [page.title, true, new Date()];
    } else if (!document.getElementById("failure")) {
      showStale(`has no status: ${page.getElementById("failure")?.textContent ?? `HTTP ${response.status}`}.`);
    }
  } catch {
    showStale("does not answer.");
  }
  clearTimeout(slowTimer);
  lastResponseMs = performance.now() - startMs;
  setTimeout(refreshPage, refreshIntervalMs);
}

setTimeout(refreshPage, refreshIntervalMs);
