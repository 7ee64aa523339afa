// The expert heat map: a canvas with one pixel per layer and expert.

import { formatCount, formatPercent, getElement, sumValues } from "./dom.js";

const canvas = getElement("heat-map");
let values = null;
let pointerPosition = null;

/** The square root keeps rarely called experts distinguishable beside the hottest ones. */
function getColor(fraction) {
  const level = Math.sqrt(fraction);
  return `oklch(${0.24 + 0.68 * level} ${0.08 + 0.1 * level} ${275 + 180 * level})`;
}

export function showHeatMap(earlier, latest) {
  const recentCalls = latest.routing_counts.map((counts, layer) =>
    counts.map((count, expert) => Math.max(0, count - earlier.routing_counts[layer][expert])),
  );
  const hasRecentCalls = recentCalls.flat().some(Boolean);
  const calls = hasRecentCalls ? recentCalls : latest.routing_counts;
  const period = hasRecentCalls
    ? `in the last ${formatCount(latest.timeS - earlier.timeS)} s`
    : "since the nodes started";
  getElement("heat-caption").textContent = `${formatCount(sumValues(calls.flat()))} calls ${period}`;
  values = { calls, replicas: latest.replica_counts };
  drawHeatMap();
  if (pointerPosition) describeCell(pointerPosition);
}

function drawHeatMap() {
  if (!values) return;
  const rows = values[getElement("heat-mode").value];
  const maxValue = Math.max(1, ...rows.flat());
  [canvas.width, canvas.height] = [rows[0].length, rows.length];
  const context = canvas.getContext("2d");
  for (const [layer, row] of rows.entries()) {
    for (const [expert, value] of row.entries()) {
      context.fillStyle = getColor(value / maxValue);
      context.fillRect(expert, layer, 1, 1);
    }
  }
  getElement("heat-max").textContent = formatCount(maxValue);
}

function describeCell({ offsetX, offsetY }) {
  pointerPosition = { offsetX, offsetY };
  const layer = Math.floor((offsetY / canvas.clientHeight) * canvas.height);
  const expert = Math.floor((offsetX / canvas.clientWidth) * canvas.width);
  const callCount = values?.calls[layer]?.[expert];
  if (callCount === undefined) return;
  const share = formatPercent(callCount / sumValues(values.calls[layer]));
  getElement("heat-detail").textContent =
    `Layer ${layer}, expert ${expert}: ${formatCount(callCount)} calls (${share} of the layer), ` +
    `replicas: ${values.replicas[layer][expert]}`;
}

const legendColors = Array.from({ length: 21 }, (_, step) => getColor(step / 20));
document.querySelector(".gradient").style.background = `linear-gradient(90deg, ${legendColors})`;
getElement("heat-mode").addEventListener("change", drawHeatMap);
canvas.addEventListener("pointermove", describeCell);
