// Element and number helpers. Strings become text nodes and are never parsed as HTML.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const sumValues = (values) => values.reduce((total, value) => total + value, 0);

function formatNumber(value, unit, maximumFractionDigits) {
  return Number.isFinite(value) ? value.toLocaleString("en", { maximumFractionDigits }) + unit : "–";
}

export const formatCount = (count) => formatNumber(count, "", 0);
export const formatPercent = (fraction) => formatNumber(100 * fraction, "%", 1);
export const formatDuration = (seconds) => formatNumber(1000 * (seconds ?? NaN), " ms", 0);
