// The chat view. The history comes from the turn log.
//
// A turn that ends without `complete` may still be saved. Its message returns to the input, and
// `turnCount` passes its index only by a `complete` or by a history load, which removes the message
// from the input if it was saved. Until then, sending it again conflicts instead of repeating it.

import { isRetryable, readTurnEvents, sendRequest, waitSeconds } from "./api.js";
import { getElement } from "./dom.js";
import { confirmMessage, removeSavedMessage, restoreMessage, takeMessage } from "./draft.js";
import { appendTurn, createDetails, showSavedTurns, updateAndScroll } from "./transcript.js";

let session = null;
let dialogue = JSON.parse(sessionStorage.getItem("dialogue"));
let isHistoryLoaded = false;
let requestController = new AbortController();

const getDialoguePath = () => `v1/dialogues/${dialogue.id}`;

export function openChat(newSession) {
  const hasSameKey = session?.key === newSession.key;
  session = newSession;
  if (hasSameKey && isHistoryLoaded) return; // A turn continues while the other view is shown.
  runExclusively(dialogue ? loadHistory : startDialogue);
}

/** Abort the previous operation, and run `operation(signal)` with Stop in place of Send. */
async function runExclusively(operation) {
  requestController.abort();
  const controller = (requestController = new AbortController());
  getElement("chat-error").textContent = getElement("chat-notice").textContent = "";
  try {
    await operation(controller.signal);
  } catch (error) {
    if (error.code === "unauthorized") session.rejectKey(error);
    else if (!controller.signal.aborted) getElement("chat-error").textContent = error.message;
  }
  if (controller === requestController) showState({ isBusy: false });
}

function showState({ isBusy }) {
  getElement("dialogue-id").textContent = dialogue.id;
  getElement("chat-placeholder").hidden = !isHistoryLoaded;
  getElement("history-loading").hidden = isHistoryLoaded || !isBusy;
  getElement("history-failure").hidden = isHistoryLoaded || isBusy;
  getElement("send").disabled = isBusy || !isHistoryLoaded;
  getElement("send").hidden = isBusy;
  getElement("stop").hidden = !isBusy;
  getElement("message").focus({ preventScroll: true });
}

function updateDialogue(fields) {
  dialogue = { ...dialogue, ...fields };
  sessionStorage.setItem("dialogue", JSON.stringify(dialogue));
}

function startDialogue() {
  const [randomId] = crypto.getRandomValues(new BigUint64Array(1));
  updateDialogue({ id: `page-${randomId.toString(16)}`, turnCount: 0, hasUnconfirmedTurn: false });
  isHistoryLoaded = true;
  showSavedTurns([]);
}

async function loadHistory(signal) {
  isHistoryLoaded = false;
  showState({ isBusy: true });
  const turns = await fetchTurns(signal);
  if (dialogue.hasUnconfirmedTurn && turns.length > dialogue.turnCount) {
    removeSavedMessage(turns[dialogue.turnCount].message);
    updateDialogue({ hasUnconfirmedTurn: false });
  }
  updateDialogue({ turnCount: turns.length });
  isHistoryLoaded = true;
  showSavedTurns(turns);
}

async function fetchTurns(signal) {
  try {
    const response = await sendRequest("GET", getDialoguePath(), session.key, signal);
    return (await response.json()).turns;
  } catch (error) {
    if (error.code !== "not_found") throw error;
    if (dialogue.turnCount === 0) return []; // A dialogue exists only once turn 0 is saved.
    throw new Error("This dialogue was deleted, has expired, or belongs to another key.");
  }
}

async function sendMessage(signal) {
  showState({ isBusy: true });
  updateDialogue({ hasUnconfirmedTurn: true });
  const request = {
    message: takeMessage(),
    max_tokens: getElement("max-tokens").valueAsNumber || undefined,
    seed: crypto.getRandomValues(new Uint32Array(1))[0],
  };
  const turn = appendTurn(request.message, "", "Not saved yet");
  turn.root.ariaBusy = "true";
  try {
    await runTurnWithRetries(request, turn, signal);
    turn.root.ariaBusy = "false";
    confirmMessage();
    updateDialogue({ turnCount: dialogue.turnCount + 1, hasUnconfirmedTurn: false });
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
  const appendText = (text) => {
    ttftS ??= (performance.now() - startMs) / 1000;
    updateAndScroll(() => turn.reply.append(text));
  };
  for (;;) {
    try {
      const response = await sendRequest("PUT", path, session.key, signal, request);
      turn.reply.replaceChildren(); // A retry streams the reply from its start.
      const event = await readTurnEvents(response, appendText);
      signal.throwIfAborted(); // Buffered events can arrive after `dialogue` has been replaced.
      return updateAndScroll(() => turn.details.replaceChildren(...createDetails(event, ttftS)));
    } catch (error) {
      if (signal.aborted || !isRetryable(error)) throw error;
      turn.details.textContent = `Retrying: ${error.message}`;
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
  getElement("message-form").requestSubmit();
});
getElement("stop").addEventListener("click", () => requestController.abort());
getElement("new-dialogue").addEventListener("click", () => runExclusively(startDialogue));
getElement("load-history").addEventListener("click", () => runExclusively(loadHistory));
