// The node that gets the page's requests: the one that served it, until that fails.

import { getElement } from "./dom.js";
import fallbackOrigins from "./fallback_origins.js";

const HEALTH_TIMEOUT_MS = 2000;
const ownBaseUrl = new URL(".", location.href).href;

let baseUrl = ownBaseUrl;
let replacement = null;

export const resolveUrl = (path) => new URL(path, baseUrl).href;

/** Resolve to whether the node is unhealthy, and another has replaced it. */
export function replaceFailedNode() {
  replacement ??= selectHealthyNode().finally(() => (replacement = null));
  return replacement;
}

async function selectHealthyNode() {
  if (fallbackOrigins.length === 0) return false;
  if (await checkHealth(baseUrl).catch(() => null)) return false;
  const candidates = [ownBaseUrl, ...fallbackOrigins.map((origin) => `${origin}/`)];
  const otherUrls = candidates.filter((url) => url !== baseUrl);
  const healthyUrl = await Promise.any(otherUrls.map(checkHealth)).catch(() => null);
  if (!healthyUrl) return false;
  baseUrl = healthyUrl;
  getElement("dialogue-link").href = resolveUrl(getElement("dialogue-link").hash);
  getElement("node-notice").hidden = baseUrl === ownBaseUrl;
  Object.assign(getElement("node-link"), { href: baseUrl, textContent: new URL(baseUrl).host });
  return true;
}

/** Sends no key. Only a node of this cluster lets the page read its response. */
async function checkHealth(url) {
  const options = { signal: AbortSignal.timeout(HEALTH_TIMEOUT_MS), cache: "no-store" };
  const response = await fetch(`${url}health`, options);
  if (!response.ok) throw new Error(`${url} is not healthy`);
  return url;
}
