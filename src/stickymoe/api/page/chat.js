// The chat view. The history comes from the turn log.
//
// A turn that ends without `complete` may still be saved. Its message returns to the input, and
// `turnCount` passes its index only by a `complete` or by a history load, which removes the message
// from the input if it was saved. Until then, sending it again conflicts instead of repeating it.

import {
  describeError, isRetryable, readJson, readTurnEvents, runWithSilenceTimeout, sendRequest,
  waitSeconds,
} from "./api.js";
import { getDialogueLink, getEndUser, resetDialogueList } from "./dialogue_list.js";
import { getElement } from "./dom.js";
import {
  confirmMessage, discardWithheldDraft, releaseDraft, removeSavedMessage, restoreMessage,
  takeMessage, withholdDraft,
} from "./draft.js";
import { resolveUrl } from "./nodes.js";
import {
  appendTurn, createDetails, scrollToEnd, showFinishReason, showSavedTurns, updateAndScroll,
} from "./transcript.js";

const UNSAVED_STATUS = "Not saved yet";

let session = null;
let dialogue = JSON.parse(sessionStorage.getItem("dialogue"));
let isHistoryLoaded = false;
let requestController = new AbortController();

const getDialoguePath = () => `v1/dialogues/${encodeURIComponent(dialogue.id)}`;
const focusInput = () => getElement("message").focus({ preventScroll: true });

export function openChat(newSession, linkedId) {
  const hasSameKey = session?.key === newSession.key;
  session = newSession;
  resetDialogueList(session.key);
  if (linkedId && linkedId !== dialogue?.id) {
    return replaceDialogue((signal) => openSavedDialogue(linkedId, signal));
  }
  if (hasSameKey && isHistoryLoaded) return; // A turn continues while the other view is shown.
  if (dialogue) runExclusively(loadHistory);
  else replaceDialogue(startDialogue);
}

function replaceDialogue(operation) {
  if (!dialogue || dialogue.wasKeyRejected) {
    updateDialogue({ tenantDigest: null }); // It is unknown, or still the rejected key's.
    checkKey();
  }
  resetDialogueList();
  runExclusively(operation);
}

async function checkKey() {
  const { key } = session;
  try {
    const tenantDigest = await fetchTenantDigest(key);
    if (key === session.key) updateDialogue({ tenantDigest });
  } catch (error) {
    if (error.code === "unauthorized" && key === session.key) rejectKey(error);
  }
}

export async function fetchTenantDigest(key, signal) {
  return (await sendRequest("GET", "v1/models", key, signal)).headers.get("X-Tenant-Digest");
}

/** Hide all text until the next key has proved to be the same tenant's. */
function rejectKey(error) {
  isHistoryLoaded = false;
  showSavedTurns([]);
  resetDialogueList(null);
  withholdDraft();
  updateDialogue({ wasKeyRejected: true });
  session.rejectKey(error);
}

/** Abort the previous operation, and run `operation(signal)` with Stop shown and Send hidden. */
async function runExclusively(operation) {
  requestController.abort();
  const controller = (requestController = new AbortController());
  getElement("chat-error").textContent = getElement("chat-notice").textContent = "";
  focusInput();
  try {
    await operation(controller.signal);
  } catch (error) {
    if (error.code === "unauthorized") rejectKey(error);
    else if (!controller.signal.aborted) showError(error);
  }
  if (controller === requestController) showState({ isBusy: false });
}

function showError(error) {
  getElement("chat-error").textContent = describeError(error);
}

function showState({ isBusy }) {
  const isSaved = isHistoryLoaded && dialogue.turnCount > 0;
  getElement("dialogue-id").textContent = dialogue.id;
  getElement("dialogue-link").href = resolveUrl(getDialogueLink(dialogue.id));
  getElement("dialogue-link").hidden = getElement("delete-dialogue").hidden = !isSaved;
  getElement("chat-placeholder").hidden = !isHistoryLoaded;
  getElement("history-loading").hidden = isHistoryLoaded || !isBusy;
  getElement("history-failure").hidden = isHistoryLoaded || isBusy;
  getElement("send").disabled = isBusy || !isHistoryLoaded;
  getElement("send").hidden = isBusy;
  getElement("stop").hidden = !isBusy;
}

function updateDialogue(fields) {
  dialogue = { ...dialogue, ...fields };
  sessionStorage.setItem("dialogue", JSON.stringify(dialogue));
}

function startDialogue() {
  const [randomId] = crypto.getRandomValues(new BigUint64Array(1));
  const id = `page-${randomId.toString(16)}`;
  updateDialogue({ id, turnCount: 0, unconfirmedSeeds: [], wasKeyRejected: false });
  discardWithheldDraft();
  isHistoryLoaded = true;
  showSavedTurns([]);
}

function openSavedDialogue(id, signal) {
  updateDialogue({ id, turnCount: 1, unconfirmedSeeds: [], wasKeyRejected: false });
  discardWithheldDraft();
  showSavedTurns([]);
  return loadHistory(signal);
}

async function deleteDialogue(signal) {
  showState({ isBusy: true });
  await runWithSilenceTimeout(signal, (requestSignal) =>
    sendRequest("DELETE", getDialoguePath(), session.key, requestSignal),
  );
  signal.throwIfAborted();
  startDialogue();
  getElement("chat-notice").textContent = "The dialogue was deleted.";
}

async function loadHistory(signal) {
  isHistoryLoaded = false;
  showState({ isBusy: true });
  const turns = await fetchTurns(signal);
  if (dialogue.wasKeyRejected) {
    const tenantDigest = await runWithSilenceTimeout(signal, (requestSignal) =>
      fetchTenantDigest(session.key, requestSignal),
    );
    const isSameTenant = turns.length > 0 || (tenantDigest && tenantDigest === dialogue.tenantDigest);
    updateDialogue({ tenantDigest });
    if (!isSameTenant) return startDialogue();
    releaseDraft();
    if (turns.length === 0) return startDialogue();
  }
  // Each request has a random seed, which tells this tab's turn from another's with equal text.
  const nextTurn = turns[dialogue.turnCount];
  if (dialogue.unconfirmedSeeds?.includes(nextTurn?.seed)) removeSavedMessage(nextTurn.message);
  updateDialogue({ turnCount: turns.length, wasKeyRejected: false });
  isHistoryLoaded = true;
  showSavedTurns(turns);
}

async function fetchTurns(signal) {
  try {
    return await runWithSilenceTimeout(signal, async (requestSignal, onData) => {
      const response = await sendRequest("GET", getDialoguePath(), session.key, requestSignal);
      return (await readJson(response, onData)).turns;
    });
  } catch (error) {
    if (error.code !== "not_found") throw error;
    if (dialogue.turnCount === 0) return []; // A dialogue exists only once turn 0 is saved.
    if (dialogue.wasKeyRejected) return [];
    throw new Error("This dialogue was deleted or has expired.");
  }
}

async function sendMessage(signal) {
  showState({ isBusy: true });
  const request = {
    message: takeMessage(),
    max_tokens: getElement("max-tokens").valueAsNumber || undefined,
    seed: crypto.getRandomValues(new Uint32Array(1))[0],
    resumable: true,
    user: dialogue.turnCount ? undefined : getEndUser(session.key), // A linked one keeps its owner.
  };
  updateDialogue({ unconfirmedSeeds: [...(dialogue.unconfirmedSeeds ?? []), request.seed] });
  const turn = appendTurn(request.message, "", UNSAVED_STATUS);
  turn.root.ariaBusy = "true";
  resetDialogueList();
  scrollToEnd();
  try {
    await runTurnWithRetries(request, turn, signal);
    turn.root.ariaBusy = "false";
    confirmMessage();
    updateDialogue({ turnCount: dialogue.turnCount + 1, unconfirmedSeeds: [] });
  } catch (error) {
    turn.root.remove();
    restoreMessage();
    if (!["turn_conflict", "turn_out_of_order"].includes(error.code)) throw error;
    await loadHistory(signal); // Another tab, or an unconfirmed turn, has decided this index.
    getElement("chat-notice").textContent = getElement("message").value
      ? "The dialogue had more saved turns, which are now shown. The text below was not sent."
      : "That message was already saved. Its reply is now shown.";
  }
}

async function runTurnWithRetries(request, turn, signal) {
  const path = `${getDialoguePath()}/turns/${dialogue.turnCount}`;
  const startMs = performance.now();
  let ttftS = null;
  let tokenCount = 0;
  const appendToken = ({ text, token_count }) => {
    tokenCount += token_count;
    ttftS ??= (performance.now() - startMs) / 1000;
    updateAndScroll(() => turn.reply.append(text));
  };
  for (;;) {
    try {
      const event = await runWithSilenceTimeout(signal, async (requestSignal, onData) => {
        const headers = { "Last-Event-ID": tokenCount };
        const response = await sendRequest(
          "PUT", path, session.key, requestSignal, request, headers,
        );
        turn.details.textContent = UNSAVED_STATUS;
        return readTurnEvents(response, appendToken, onData);
      });
      signal.throwIfAborted(); // Buffered events can arrive after `dialogue` has been replaced.
      // A node that resumes a stream cannot check the text that was sent before.
      if (turn.reply.textContent !== event.reply) turn.reply.replaceChildren(event.reply);
      showFinishReason(turn, event.finish_reason);
      return updateAndScroll(() => turn.details.replaceChildren(...createDetails(event, ttftS)));
    } catch (error) {
      if (signal.aborted || !isRetryable(error)) throw error;
      turn.details.textContent = `Retrying: ${describeError(error)}`;
      await waitSeconds(error.retryAfterS ?? 1, signal);
    }
  }
}

getElement("message-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (!getElement("send").disabled) runExclusively(sendMessage);
});
getElement("message").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  if (!event.repeat) getElement("message-form").requestSubmit();
});
getElement("stop").addEventListener("click", (event) => {
  requestController.abort();
  if (event.detail) focusInput(); // After a keyboard click, a second Enter would send the draft.
});
getElement("new-dialogue").addEventListener("click", () => replaceDialogue(startDialogue));
getElement("delete-dialogue").addEventListener("click", () => {
  if (confirm("Delete this dialogue from every site?")) replaceDialogue(deleteDialogue);
});
getElement("load-history").addEventListener("click", () => runExclusively(loadHistory));
