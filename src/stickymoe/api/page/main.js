// Switches between the views, and asks for the key that the selected view needs.

import { openChat } from "./chat.js";
import { openCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { clearDraft, hasUnsavedText } from "./draft.js";

const VIEWS = [
  { name: "chat", keyField: "api_key", keyLabel: "API key", open: openChat },
  { name: "cluster", keyField: "admin_key", keyLabel: "Admin key", open: openCluster },
];

let viewController = new AbortController();

const getSelectedView = () => VIEWS.find((view) => location.hash === `#${view.name}`) ?? VIEWS[0];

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
    showView(error.message);
  };
  selected.open({ key, rejectKey, signal: viewController.signal });
}

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(getSelectedView().keyField, getElement("key-input").value.trim());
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
