// The cluster view. It polls `/admin/cluster`, and derives rates from successive responses.

import { describeError, sendRequest, waitSeconds } from "./api.js";
import {
  createElement, formatCount, formatDuration, formatPercent, getElement, sumValues,
} from "./dom.js";
import { showHeatMap } from "./heat_map.js";
import { replaceFailedNode } from "./nodes.js";

const POLL_INTERVAL_S = 2;
const POLL_TIMEOUT_MS = 10_000;
// The node waits 1.5 s for its peers.
const LATE_RESPONSE_MS = 3000;
const RATE_WINDOW_S = 10;
const MIB = 2 ** 20;

export async function openCluster({ key, rejectKey, signal }) {
  let samples = [];
  for (; !signal.aborted; await waitSeconds(POLL_INTERVAL_S, signal)) {
    if (document.hidden) continue;
    const timerId = setTimeout(showStaleness, LATE_RESPONSE_MS, "the node has not answered");
    try {
      const latest = await fetchSample(key, signal);
      samples = [...samples.filter((sample) => isComparable(sample, latest)), latest];
      showCluster(samples[0], latest);
    } catch (error) {
      if (signal.aborted) return;
      if (error.code === "unauthorized") return rejectKey(error);
      showStaleness(describeError(error));
      if (error.name === "TimeoutError") await replaceFailedNode();
    } finally {
      clearTimeout(timerId);
    }
  }
}

function showStaleness(reason) {
  getElement("cluster-error").textContent = `This view is out of date: ${reason}`;
}

async function fetchSample(key, signal) {
  const requestSignal = AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MS)]);
  const response = await sendRequest("GET", "admin/cluster", key, requestSignal);
  return { ...(await response.json()), timeS: performance.now() / 1000 };
}

/** Counters can be subtracted only while no node has stopped or restarted. */
function isComparable(earlier, latest) {
  const getBusyNs = (node) => node?.snapshot?.statistics.busy_ns;
  const isContinuous = (node, index) => {
    const [earlierNs, latestNs] = [earlier.nodes[index], node].map(getBusyNs);
    return earlierNs === latestNs || earlierNs < latestNs;
  };
  return latest.timeS - earlier.timeS <= RATE_WINDOW_S && latest.nodes.every(isContinuous);
}

function showCluster(earlier, latest) {
  const rows = latest.nodes.map((node) => createNodeRow(node, latest.min_good_fraction));
  getElement("cluster-error").textContent = "";
  getElement("cluster-caption").textContent =
    `${latest.model} · latencies of the last minute, at the entry node`;
  getElement("totals").replaceChildren(...createTotals(earlier, latest));
  getElement("nodes").replaceChildren(...rows);
  showHeatMap(earlier, latest);
}

function sumOverNodes(sample, getValue) {
  return sumValues(sample.nodes.map(({ snapshot }) => (snapshot ? getValue(snapshot) : 0)));
}

const countTurns = (snapshot) => sumValues(Object.values(snapshot.recent_turns.outcome_counts));
const countGoodTurns = (snapshot) => snapshot.recent_turns.outcome_counts.good ?? 0;

function createGoodFraction(fraction, minFraction) {
  const color = fraction >= minFraction ? "good" : fraction < minFraction ? "bad" : "";
  return createElement("span", color, formatPercent(fraction));
}

function createTotals(earlier, latest) {
  const getTotal = (getValue) => sumOverNodes(latest, getValue);
  const getRate = (name) => {
    const getValue = (snapshot) => snapshot.statistics[name];
    return (getTotal(getValue) - sumOverNodes(earlier, getValue)) / (latest.timeS - earlier.timeS);
  };
  const [liveCount, nodeCount] = [getTotal(() => 1), latest.nodes.length];
  const turnCount = getTotal(countTurns);
  return [
    createTotal(
      "Turns within the SLO",
      createGoodFraction(getTotal(countGoodTurns) / turnCount, latest.min_good_fraction),
      `of ${formatCount(turnCount)} in 60 s · target ${formatPercent(latest.min_good_fraction)}`,
    ),
    createTotal(
      "Nodes reachable",
      createElement("span", liveCount < nodeCount ? "bad" : "", `${liveCount} / ${nodeCount}`),
      `in ${new Set(latest.nodes.map((node) => node.site)).size} sites`,
    ),
    createTotal(
      "Active dialogues",
      formatCount(getTotal((snapshot) => snapshot.active_dialogues)),
      `${formatCount(getTotal((snapshot) => snapshot.load.running_count))} with a running turn`,
    ),
    createTotal(
      "Output tokens/s",
      formatCount(getRate("decode_tokens")),
      `${formatCount(getRate("prefill_tokens"))} prefill tokens/s`,
    ),
    createTotal(
      "Remote expert calls",
      formatPercent(getRate("remote_expert_calls") / getRate("expert_calls")),
      `${formatCount(getRate("hedged_requests"))} hedged requests/s`,
    ),
  ];
}

function createTotal(label, value, caption) {
  return createElement(
    "div",
    "card",
    createElement("span", "muted", label),
    createElement("strong", "", value),
    createElement("small", "", caption),
  );
}

function createNodeRow({ name, kind, zone, cores, snapshot }, minGoodFraction) {
  const state = snapshot?.state ?? "unreachable";
  const color = { ready: "good", unreachable: "bad" }[state] ?? "warning";
  const description = `${kind} · ${zone} · ${cores} ${cores === 1 ? "core" : "cores"}`;
  const cells = [
    createElement("div", "", name, createElement("small", "", description)),
    createElement("span", `badge ${color}`, state),
    ...(snapshot ? createMeasurements(snapshot, minGoodFraction) : []),
  ].map((content) => createElement("td", "", content));
  cells.at(-1).colSpan = document.querySelectorAll("th").length - cells.length + 1;
  return createElement("tr", "", ...cells);
}

function createMeasurements(snapshot, minGoodFraction) {
  const { load, kv_cache: cache, recent_turns: turns } = snapshot;
  return [
    createMeter(load.utilization, formatPercent(load.utilization)),
    createSizeMeter(cache.memory_used_bytes, cache.memory_bytes),
    createSizeMeter(cache.disk_used_bytes, cache.disk_bytes),
    ...[load.running_count, snapshot.active_dialogues, snapshot.expert_count].map(formatCount),
    createGoodFraction(countGoodTurns(snapshot) / countTurns(snapshot), minGoodFraction),
    ...[turns.ttft_p95_s, turns.tail_gap_p95_s].map(formatDuration),
  ];
}

function createSizeMeter(usedBytes, totalBytes) {
  const label = `${formatCount(usedBytes / MIB)} / ${formatCount(totalBytes / MIB)} MiB`;
  return createMeter(usedBytes / totalBytes || 0, label);
}

function createMeter(fraction, label) {
  const bar = createElement("div", "");
  bar.style.width = `${100 * Math.min(fraction, 1)}%`;
  const meter = createElement("div", "meter", bar);
  return createElement("div", "", createElement("small", "", label), meter);
}
