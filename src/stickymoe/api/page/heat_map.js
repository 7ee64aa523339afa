// The expert heat map: a canvas with one pixel per layer and expert.

import { formatCount, formatPercent, getElement, sumValues } from "./dom.js";

const ARROW_STEPS = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] };

const canvas = getElement("heat-map");
let values = null;
let selectedCell = null;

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
  if (selectedCell) selectCell(...selectedCell);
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

function selectPointedCell({ offsetX, offsetY }) {
  const layer = Math.floor((offsetY / canvas.clientHeight) * canvas.height);
  selectCell(layer, Math.floor((offsetX / canvas.clientWidth) * canvas.width));
}

function selectAdjacentCell(event) {
  const steps = ARROW_STEPS[event.key];
  if (!steps) return;
  event.preventDefault();
  selectCell(...(selectedCell?.map((index, axis) => index + steps[axis]) ?? [0, 0]));
}

function selectCell(layer, expert) {
  const callCount = values?.calls[layer]?.[expert];
  if (callCount === undefined) return;
  selectedCell = [layer, expert];
  const [width, height] = [100 / canvas.width, 100 / canvas.height];
  getElement("heat-marker").hidden = false;
  Object.assign(getElement("heat-marker").style, {
    left: `${expert * width}%`, top: `${layer * height}%`, width: `${width}%`, height: `${height}%`,
  });
  const share = formatPercent(callCount / sumValues(values.calls[layer]));
  getElement("heat-detail").textContent =
    `Layer ${layer}, expert ${expert}: ${formatCount(callCount)} calls (${share} of the layer), ` +
    `replicas: ${values.replicas[layer][expert]}`;
}

const legendColors = Array.from({ length: 21 }, (_, step) => getColor(step / 20));
document.querySelector(".gradient").style.background = `linear-gradient(90deg, ${legendColors})`;
getElement("heat-mode").addEventListener("change", drawHeatMap);
canvas.addEventListener("pointermove", selectPointedCell);
canvas.addEventListener("pointerdown", selectPointedCell);
canvas.addEventListener("keydown", selectAdjacentCell);
// The counts change every few seconds, which only a user of the map wants to hear.
canvas.addEventListener("focus", () => (getElement("heat-detail").ariaLive = "polite"));
canvas.addEventListener("blur", () => (getElement("heat-detail").ariaLive = "off"));
