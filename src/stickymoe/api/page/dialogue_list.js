// The list of the dialogues that were started on the page, with the same tenant or client secret.

import { describeError, readJson, runWithSilenceTimeout, sendRequest } from "./api.js";
import { createElement, formatCount, getElement } from "./dom.js";

const PAGE_USER = "stickymoe-page";
const SECRET_PREFIX = "smc-";
const PAGE_SIZE = 50;

const panel = getElement("dialogue-panel");
let key = null;
let nextCursor = null;
let listController = new AbortController();

/** Only an end user's dialogues can be listed. A client secret names its own. */
export const getEndUser = (key) => (key.startsWith(SECRET_PREFIX) ? undefined : PAGE_USER);
export const getDialogueLink = (id) => `#chat/${id}`;

/** Close and empty the list. It is loaded with `newKey` when it is next opened. */
export function resetDialogueList(newKey = key) {
  key = newKey;
  listController.abort();
  panel.open = false;
  getElement("dialogue-list").replaceChildren();
}

async function loadPage(cursor) {
  listController.abort();
  const { signal } = (listController = new AbortController());
  const fields = { user: getEndUser(key), order: "recent", limit: PAGE_SIZE, after: cursor };
  const query = new URLSearchParams(Object.entries(fields).filter(([, value]) => value));
  const [list, status] = ["dialogue-list", "dialogue-list-status"].map(getElement);
  if (!cursor) list.replaceChildren();
  status.textContent = "Loading…";
  getElement("more-dialogues").hidden = true;
  try {
    const page = await runWithSilenceTimeout(signal, async (requestSignal, onData) =>
      readJson(await sendRequest("GET", `v1/dialogues?${query}`, key, requestSignal), onData),
    );
    signal.throwIfAborted();
    nextCursor = page.next_cursor;
    list.append(...page.data.map(createItem));
    status.textContent = list.hasChildNodes() ? "" : "No dialogue has been saved.";
    getElement("more-dialogues").hidden = !page.has_more;
  } catch (error) {
    if (!signal.aborted) status.textContent = describeError(error);
  }
}

function createItem({ id, title, turn_count, updated_at }) {
  const link = createElement("a", "", title || id);
  link.href = getDialogueLink(id);
  const time = new Date(1000 * updated_at).toLocaleString();
  const turns = `${formatCount(turn_count)} ${turn_count === 1 ? "turn" : "turns"}`;
  return createElement("li", "", link, createElement("small", "", `${turns} · ${time}`));
}

panel.addEventListener("toggle", () => panel.open && loadPage(null));
getElement("more-dialogues").addEventListener("click", () => loadPage(nextCursor));
