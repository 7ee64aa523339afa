// The elements that show a dialogue's turns.

import { createElement, formatCount, formatDuration, getElement } from "./dom.js";

export function showSavedTurns(turns) {
  getElement("turns").replaceChildren();
  for (const { message, reply, finish_reason } of turns) {
    showFinishReason(appendTurn(message, reply, "Loaded from the turn log"), finish_reason);
  }
}

export function showFinishReason(turn, finishReason) {
  const text = { length: "Cut off at the token limit.", cancelled: "Stopped." }[finishReason];
  if (!text) return;
  const notice = createElement("p", "finish-reason warning", text);
  updateAndScroll(() => turn.reply.after(notice));
}

export function appendTurn(message, replyText, status) {
  const reply = createElement("div", "reply", replyText);
  const details = createElement("div", "details", status);
  const card = createElement("div", "card", reply, details);
  const root = createElement("article", "turn", createElement("div", "message", message), card);
  updateAndScroll(() => getElement("turns").append(root));
  return { root, reply, details };
}

/** Follow the end of the dialogue, unless the reader has scrolled up. */
export function updateAndScroll(update) {
  const page = document.documentElement;
  const isAtEnd = page.scrollHeight - page.scrollTop - page.clientHeight < 80;
  update();
  if (isAtEnd) scrollToEnd();
}

export function scrollToEnd() {
  document.documentElement.scrollTop = document.documentElement.scrollHeight;
}

export function createDetails(event, ttftS) {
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
