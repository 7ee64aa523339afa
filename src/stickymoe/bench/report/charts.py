"""Line and scatter charts as inline SVG or as files, styled by `report.css`."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from html import escape
from pathlib import Path

WIDTH, HEIGHT = 520, 250
LEFT, RIGHT, TOP, BOTTOM = 48, 506, 18, 208
TARGET_TICK_COUNT = 6
HEADING_HEIGHT, LEGEND_ITEM_WIDTH = 22, 70
STYLE_PATH = Path(__file__).with_name("report.css")
_SVG_SELECTORS = ":root", "svg", ".grid", ".span", ".limit", ".series"


@dataclass(frozen=True)
class Series:
    label: str
    values: Sequence[float | None]
    """One per x value; None leaves a gap."""


@dataclass(frozen=True)
class Span:
    """A shaded range of the x axis."""

    label: str
    start: float
    end: float


@dataclass(frozen=True)
class XAxis:
    label: str
    values: Sequence[float]
    spans: Sequence[Span] = ()
    connects_points: bool = True


@dataclass(frozen=True)
class _Scale:
    low: float
    high: float
    low_pixel: float
    high_pixel: float

    def to_pixel(self, value: float) -> float:
        fraction = min(max((value - self.low) / (self.high - self.low), 0), 1)
        return round(self.low_pixel + fraction * (self.high_pixel - self.low_pixel), 1)

    def list_ticks(self) -> list[float]:
        min_step = (self.high - self.low) / TARGET_TICK_COUNT
        magnitude = 10.0 ** math.floor(math.log10(min_step))
        step = next(size * magnitude for size in (1, 2, 5, 10) if size * magnitude >= min_step)
        indices = range(math.ceil(self.low / step), math.floor(self.high / step) + 1)
        return [index * step for index in indices]


def render_chart(
    title: str, x_axis: XAxis, series: Sequence[Series], slo_limit: float | None = None
) -> str:
    legend = [
        f'<span class="series-{index}">&#9679; {escape(item.label)}</span>'
        for index, item in enumerate(series)
    ]
    legend += ["<span>- - SLO</span>"] * (slo_limit is not None)
    return (
        f"<figure><figcaption><b>{escape(title)}</b>{''.join(legend)}</figcaption>"
        f'<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{escape(title)}">'
        f"{_render_plot(x_axis, series, slo_limit)}</svg></figure>"
    )


def render_svg_file(
    title: str,
    x_axis: XAxis,
    series: Sequence[Series],
    slo_limit: float | None = None,
    max_value: float = math.inf,
) -> str:
    """Values over `max_value` are drawn at the top edge."""
    lines = STYLE_PATH.read_text().splitlines()
    rules = [line for line in lines if line.startswith(_SVG_SELECTORS)]
    heading = [_render_text(LEFT, -8, "start", title)]
    for index, item in enumerate(series):
        x = RIGHT - LEGEND_ITEM_WIDTH * (len(series) - index)
        heading.append(f'<circle class="series-{index}" cx="{x}" cy="-12" r="4"/>')
        heading.append(_render_text(x + 8, -8, "start", item.label))
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" role="img" color="#7a828c" '
        f'viewBox="0 -{HEADING_HEIGHT} {WIDTH} {HEIGHT + HEADING_HEIGHT}" font-family="sans-serif">'
        f"<title>{escape(title)}</title><style>{''.join(rules)}</style>{''.join(heading)}"
        f"{_render_plot(x_axis, series, slo_limit, max_value)}</svg>\n"
    )


def _render_plot(
    x_axis: XAxis, series: Sequence[Series], slo_limit: float | None, max_value: float = math.inf
) -> str:
    y_values = [value for item in series for value in item.values if value is not None]
    x_margin = 0.03 * (max(x_axis.values) - min(x_axis.values)) or 1
    x_scale = _Scale(min(x_axis.values) - x_margin, max(x_axis.values) + x_margin, LEFT, RIGHT)
    y_scale = _Scale(0, min(max_value, 1.05 * max([*y_values, slo_limit or 0])) or 1, BOTTOM, TOP)
    elements = [
        *_render_spans(x_axis.spans, x_scale),
        *_render_axes(x_axis.label, x_scale, y_scale),
    ]
    for index, item in enumerate(series):
        shapes = "".join(_render_series(item, x_axis, x_scale, y_scale))
        elements.append(f'<g class="series-{index}">{shapes}</g>')
    if slo_limit is not None:
        elements.append(f'<path class="limit" d="M{LEFT} {y_scale.to_pixel(slo_limit)}H{RIGHT}"/>')
    return "".join(elements)


def _render_text(x: float, y: float, anchor: str, text: str) -> str:
    return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}">{escape(text)}</text>'


def _render_spans(spans: Sequence[Span], x_scale: _Scale) -> Iterator[str]:
    for span in spans:
        start, end = x_scale.to_pixel(span.start), x_scale.to_pixel(span.end)
        yield f'<path class="span" d="M{start} {TOP}H{end}V{BOTTOM}H{start}Z"/>'
        yield _render_text((start + end) / 2, TOP - 5, "middle", span.label)


def _render_axes(x_label: str, x_scale: _Scale, y_scale: _Scale) -> Iterator[str]:
    for tick in y_scale.list_ticks():
        yield f'<path class="grid" d="M{LEFT} {y_scale.to_pixel(tick)}H{RIGHT}"/>'
        yield _render_text(LEFT - 6, y_scale.to_pixel(tick) + 4, "end", f"{tick:g}")
    for tick in x_scale.list_ticks():
        yield _render_text(x_scale.to_pixel(tick), BOTTOM + 16, "middle", f"{tick:g}")
    yield _render_text((LEFT + RIGHT) / 2, HEIGHT - 6, "middle", x_label)


def _render_series(
    series: Series, x_axis: XAxis, x_scale: _Scale, y_scale: _Scale
) -> Iterator[str]:
    points = zip(x_axis.values, series.values, strict=True)
    for _, segment in itertools.groupby(points, key=lambda point: point[1] is None):
        pixels = [
            (x_scale.to_pixel(x), y_scale.to_pixel(y), y) for x, y in segment if y is not None
        ]
        if x_axis.connects_points and pixels:
            coordinates = " ".join(f"{x},{y}" for x, y, _ in pixels)
            yield f'<polyline points="{coordinates}"/>'
        for x, y, value in pixels:
            yield f'<circle cx="{x}" cy="{y}" r="2.5"><title>{value:.1f}</title></circle>'
