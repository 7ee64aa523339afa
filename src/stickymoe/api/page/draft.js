// Typed text that is not known to be saved: the message of the running turn, and the input's text.
// Session storage has a copy of both, which becomes the input's text after a reload.

import { getElement } from "./dom.js";

const SEPARATOR = "\n\n";
const WITHHELD_DRAFT_ITEM = "withheld_draft";

const input = getElement("message");
const maxTokensInput = getElement("max-tokens");
let sentMessage = "";

export const getUnsavedText = () => [sentMessage, input.value].filter(Boolean).join(SEPARATOR);
export const hasUnsavedText = () =>
  Boolean(getUnsavedText() || sessionStorage.getItem(WITHHELD_DRAFT_ITEM));

/** Empty the input and return its text, which is kept until it is confirmed or restored. */
export function takeMessage() {
  setDraft(input.value, "");
  return sentMessage;
}

export const confirmMessage = () => setDraft("", input.value);
export const restoreMessage = () => setDraft("", getUnsavedText());
export const clearDraft = () => setDraft("", "");

/** Move the text out of the input until `releaseDraft` or `discardWithheldDraft`. */
export function withholdDraft() {
  releaseDraft();
  storeDraft(WITHHELD_DRAFT_ITEM);
  clearDraft();
  input.replaceWith(input); // Chromium keeps an element's undo history until it leaves the DOM.
}

export function releaseDraft() {
  const texts = [sessionStorage.getItem(WITHHELD_DRAFT_ITEM), getUnsavedText()];
  discardWithheldDraft();
  setDraft("", texts.filter(Boolean).join(SEPARATOR));
}

export const discardWithheldDraft = () => sessionStorage.removeItem(WITHHELD_DRAFT_ITEM);

/** Remove a restored `message` whose turn was saved after all, unless it has been edited. */
export function removeSavedMessage(message) {
  const prefix = message + SEPARATOR;
  if ((input.value + SEPARATOR).startsWith(prefix)) setDraft("", input.value.slice(prefix.length));
}

function setDraft(newSentMessage, inputText) {
  sentMessage = newSentMessage;
  if (input.value !== inputText) input.value = inputText; // An assignment ends an IME composition.
  storeDraft();
}

function storeDraft(itemName = "draft") {
  try {
    sessionStorage.setItem(itemName, getUnsavedText());
  } catch {
    sessionStorage.removeItem(itemName); // It exceeds the quota, so only `beforeunload` guards it.
  }
}

input.value = sessionStorage.getItem("draft") ?? "";
input.addEventListener("input", () => storeDraft());
maxTokensInput.value = sessionStorage.getItem("max_tokens") ?? "";
maxTokensInput.addEventListener("input", () => {
  sessionStorage.setItem("max_tokens", maxTokensInput.value);
});
window.addEventListener("beforeunload", (event) => {
  // Closing the tab deletes its session storage.
  if (input.isConnected && hasUnsavedText()) event.preventDefault();
});
