// Requests to the cluster, and their errors.

import { replaceFailedNode, resolveUrl } from "./nodes.js";

const SILENCE_TIMEOUT_S = 30;
const ERROR_SUMMARIES = {
  busy: "The cluster is busy.",
  context_length_exceeded: "The dialogue is too long. Lower Max tokens, or start a new one.",
  not_found: "This dialogue was deleted or has expired.",
  request_too_large: "The message is too large.",
  unauthorized: "The key was not accepted.",
  unavailable: "The cluster cannot answer at the moment.",
};

export class ApiError extends Error {
  constructor({ code, message }, retryAfterS) {
    super(message);
    this.code = code;
    this.retryAfterS = Number(retryAfterS) || 1;
  }
}

/** Say what happened and what to do, before the server's technical cause. */
export function describeError(error) {
  if (error instanceof TypeError) return "No node can be reached."; // From `fetch` or its body.
  const summary = ERROR_SUMMARIES[error.code];
  return summary ? `${summary} Cause: ${error.message}` : error.message;
}

/** A failed connection is retryable too, because every request of the API is idempotent. */
export function isRetryable(error) {
  return !(error instanceof ApiError) || ["busy", "unavailable"].includes(error.code);
}

/** Never resolve in a document that `main.js` has emptied: its key and its state are outdated. */
const stopIfEmptied = (value) => (document.body.hasChildNodes() ? value : new Promise(() => {}));

export async function sendRequest(method, path, key, signal, body, extraHeaders = {}) {
  await stopIfEmptied();
  const headers = {
    Authorization: `Bearer ${key}`, "Content-Type": "application/json", ...extraHeaders,
  };
  // A history navigation would accept a stale response that an earlier release left in the cache.
  const options = { method, headers, signal, body: JSON.stringify(body), cache: "no-store" };
  try {
    return await fetchResponse(path, options);
  } catch (error) {
    const hasNodeFailed = error.name === "TypeError" || error.code === "unavailable";
    if (!(hasNodeFailed && (await replaceFailedNode().then(stopIfEmptied)))) throw error;
    return fetchResponse(path, options);
  }
}

async function fetchResponse(path, options) {
  const response = await fetch(resolveUrl(path), options).then(stopIfEmptied);
  if (response.ok) return response;
  const detail = await readErrorDetail(response).then(stopIfEmptied);
  throw new ApiError(detail, response.headers.get("Retry-After"));
}

/** Run `operation(signal, onData)`, and abort it after `SILENCE_TIMEOUT_S` without `onData()`. */
export async function runWithSilenceTimeout(signal, operation) {
  const controller = new AbortController();
  const error = new Error(`the node sent nothing for ${SILENCE_TIMEOUT_S} s`);
  let timerId;
  const restartTimer = () => {
    clearTimeout(timerId);
    timerId = setTimeout(() => controller.abort(error), 1000 * SILENCE_TIMEOUT_S);
  };
  restartTimer();
  try {
    return await operation(AbortSignal.any([signal, controller.signal]), restartTimer);
  } catch (cause) {
    if (!controller.signal.aborted) throw cause;
    await replaceFailedNode();
    throw error;
  } finally {
    clearTimeout(timerId);
  }
}

async function* readTextChunks(response, onData) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const readChunk = () => reader.read().then(stopIfEmptied);
  for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
    onData();
    yield chunk.value;
  }
}

export async function readJson(response, onData) {
  let text = "";
  for await (const chunk of readTextChunks(response, onData)) text += chunk;
  return JSON.parse(text);
}

/** An error response from a proxy has no `error` object, and usually no JSON. */
async function readErrorDetail(response) {
  const body = await response.json().catch(() => null);
  if (body?.error?.code) return body.error;
  const { status, statusText } = response;
  const code = status >= 500 || status === 429 ? "unavailable" : "invalid_request";
  return { code, message: `HTTP ${status} ${statusText}` };
}

/** Pass each `token` event to `onToken`, and return the `complete` event. */
export async function readTurnEvents(response, onToken, onData) {
  let partialEvent = "";
  for await (const chunk of readTextChunks(response, onData)) {
    const events = (partialEvent + chunk).split("\n\n");
    partialEvent = events.pop();
    for (const event of events) {
      const [, name, data] = event.match(/^event: (\w+)\n(?:id: \d+\n)?data: (.*)$/s) ?? [];
      if (name === "token") onToken(JSON.parse(data));
      if (name === "complete") return JSON.parse(data);
      if (name === "error") throw new ApiError(JSON.parse(data).error);
    }
  }
  throw new Error("the stream ended before its complete event");
}

/** Resolve after `seconds`, or as soon as `signal` aborts. */
export function waitSeconds(seconds, signal) {
  return new Promise((resolve) => {
    const finishWait = () => {
      signal.removeEventListener("abort", finishWait);
      resolve();
    };
    signal.addEventListener("abort", finishWait);
    setTimeout(finishWait, 1000 * seconds);
  });
}
