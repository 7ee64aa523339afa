// The chat view. It keeps only the dialogue id; the history comes from the turn log.

import { isRetryable, readTurnEvents, sendRequest, waitSeconds } from "./api.js";
import { createElement, formatCount, formatDuration, getElement } from "./dom.js";

let session = null;
let turnCount = 0;
let requestController = new AbortController();

const getDialoguePath = () => `v1/dialogues/${sessionStorage.getItem("dialogue_id")}`;

export function openChat(newSession) {
  const hasSameKey = session?.key === newSession.key;
  session = newSession;
  if (hasSameKey) return; // A running turn continues while the other view is shown.
  if (sessionStorage.getItem("dialogue_id")) runExclusively(loadDialogue);
  else runExclusively(startDialogue);
}

/** Abort the previous operation, and run `operation(signal)` with Stop in place of Send. */
async function runExclusively(operation) {
  requestController.abort();
  const controller = (requestController = new AbortController());
  getElement("chat-error").textContent = "";
  setBusy(true);
  try {
    await operation(controller.signal);
  } catch (error) {
    if (error.code === "unauthorized") session.rejectKey(error);
    else if (!controller.signal.aborted) getElement("chat-error").textContent = error.message;
  }
  if (controller === requestController) setBusy(false);
}

function setBusy(isBusy) {
  getElement("send").hidden = isBusy;
  getElement("stop").hidden = !isBusy;
  getElement("message").focus({ preventScroll: true });
}

function startDialogue() {
  const [randomId] = crypto.getRandomValues(new BigUint64Array(1));
  sessionStorage.setItem("dialogue_id", `page-${randomId.toString(16)}`);
  showSavedTurns([]);
}

async function loadDialogue(signal) {
  try {
    const response = await sendRequest("GET", getDialoguePath(), session.key, signal);
    showSavedTurns((await response.json()).turns);
  } catch (error) {
    showSavedTurns([]);
    if (error.code !== "not_found") throw error;
  }
}

function showSavedTurns(turns) {
  getElement("dialogue-id").textContent = sessionStorage.getItem("dialogue_id");
  getElement("turns").replaceChildren();
  turnCount = turns.length;
  for (const turn of turns) appendTurn(turn.message, turn.reply, "Loaded from the turn log");
}

function appendTurn(message, replyText, status) {
  const reply = createElement("div", "reply", replyText);
  const details = createElement("div", "details", status);
  const card = createElement("div", "card", reply, details);
  const root = createElement("article", "turn", createElement("div", "message", message), card);
  updateAndScroll(() => getElement("turns").append(root));
  return { root, reply, details };
}

/** Follow the end of the dialogue, unless the reader has scrolled up. */
function updateAndScroll(update) {
  const page = document.documentElement;
  const isAtEnd = page.scrollHeight - page.scrollTop - page.clientHeight < 80;
  update();
  if (isAtEnd) page.scrollTop = page.scrollHeight;
}

async function sendMessage(signal) {
  const input = getElement("message");
  const request = {
    message: input.value,
    max_tokens: getElement("max-tokens").valueAsNumber || undefined,
    seed: crypto.getRandomValues(new Uint32Array(1))[0],
  };
  input.value = "";
  const turn = appendTurn(request.message, "", "Not saved yet");
  turn.root.ariaBusy = "true";
  try {
    await runTurnWithRetries(request, turn, signal);
    turn.root.ariaBusy = "false";
    turnCount += 1;
  } catch (error) {
    turn.root.remove();
    input.value ||= request.message;
    if (!["turn_conflict", "turn_out_of_order"].includes(error.code)) throw error;
    await loadDialogue(signal); // Another tab, or a stopped turn, has decided this index.
    throw new Error("The dialogue had more saved turns, which are now shown. Send again.");
  }
}

async function runTurnWithRetries(request, turn, signal) {
  const path = `${getDialoguePath()}/turns/${turnCount}`;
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
      return updateAndScroll(() => turn.details.replaceChildren(...createDetails(event, ttftS)));
    } catch (error) {
      if (signal.aborted || !isRetryable(error)) throw error;
      turn.details.textContent = `Retrying: ${error.message}`;
      await waitSeconds(error.retryAfterS ?? 1, signal);
    }
  }
}

function createDetails(event, ttftS) {
  const { prompt_tokens, cached_tokens, completion_tokens } = event.usage;
  const usage = [
    `${formatCount(completion_tokens)} tokens`,
    `first after ${formatDuration(ttftS)}`,
    `${formatCount(cached_tokens)} of ${formatCount(prompt_tokens)} context tokens cached`,
  ];
  return [
    createSiteList("home", "Home", "accent", [event.home]),
    createSiteList("expert-sites", "Experts", "warning", event.expert_sites),
    createSiteList("saved-on", "Saved on", "good", event.saved_on),
    createElement("span", "usage", usage.join(" · ")),
  ];
}

function createSiteList(className, label, color, sites) {
  const badges = sites.map((site) => createElement("span", `badge ${color}`, site));
  return createElement("span", className, label, ...badges);
}

getElement("message-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (!getElement("send").hidden) runExclusively(sendMessage);
});
getElement("message").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  getElement("message-form").requestSubmit();
});
getElement("stop").addEventListener("click", () => requestController.abort());
getElement("new-dialogue").addEventListener("click", () => runExclusively(startDialogue));
