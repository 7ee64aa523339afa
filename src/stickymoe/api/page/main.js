// Switches between the views, and asks for the key that the selected view needs.

import { describeError } from "./api.js";
import { fetchTenantDigest, openChat } from "./chat.js";
import { openCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { clearDraft, hasUnsavedText } from "./draft.js";

const VIEWS = [
  {
    name: "chat", keyField: "api_key", keyLabel: "API key", open: openChat,
    checkKey: fetchTenantDigest, // Text must not be typed under a key that may prove to be wrong.
  },
  { name: "cluster", keyField: "admin_key", keyLabel: "Admin key", open: openCluster },
];

let viewController = new AbortController();

const KEY_CHECK_TIMEOUT_MS = 10_000;

/** The fragment is `#VIEW`, or `#chat/DIALOGUE_ID` in a link to a dialogue. */
const parseFragment = () => location.hash.slice(1).split("/");
const getSelectedView = () => VIEWS.find((view) => view.name === parseFragment()[0]) ?? VIEWS[0];

function showView(keyError = "") {
  viewController.abort();
  viewController = new AbortController();
  const selected = getSelectedView();
  const key = sessionStorage.getItem(selected.keyField);
  for (const view of VIEWS) {
    getElement(`${view.name}-view`).hidden = view !== selected || !key;
    document.querySelector(`[href="#${view.name}"]`).ariaCurrent = view === selected ? "page" : null;
  }
  getElement("sign-out").hidden = !key;
  getElement("key-form").hidden = Boolean(key);
  getElement("key-label").textContent = selected.keyLabel;
  getElement("key-field").textContent = selected.keyField;
  getElement("key-error").textContent = keyError;
  if (!key) return getElement("key-input").focus();
  const rejectKey = (error) => {
    sessionStorage.removeItem(selected.keyField);
    showView(describeError(error));
  };
  const [, linkedId] = parseFragment();
  if (linkedId) history.replaceState(null, "", `#${selected.name}`); // A reload must not follow it.
  selected.open({ key, rejectKey, signal: viewController.signal }, linkedId);
}

getElement("key-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [view, key] = [getSelectedView(), getElement("key-input").value.trim()];
  getElement("key-error").textContent = "";
  try {
    await view.checkKey?.(key, AbortSignal.timeout(KEY_CHECK_TIMEOUT_MS));
  } catch (error) {
    getElement("key-error").textContent = describeError(error);
    return;
  }
  sessionStorage.setItem(view.keyField, key);
  event.target.reset();
  showView();
});
getElement("sign-out").addEventListener("click", () => {
  if (hasUnsavedText() && !confirm("Sign out and discard your unsaved message?")) return;
  clearDraft();
  sessionStorage.clear();
  location.reload();
});
// A document from the back/forward cache would have its old key and text, even after a sign-out.
window.addEventListener("pagehide", (event) => event.persisted && document.body.replaceChildren());
window.addEventListener("pageshow", (event) => event.persisted && location.reload());
window.addEventListener("hashchange", () => showView());
showView();
