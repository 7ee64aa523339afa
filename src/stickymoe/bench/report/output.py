"""Report and shard files."""

import os
from pathlib import Path

import msgspec

from stickymoe.bench.report.html_report import render_html
from stickymoe.bench.report.json_report import Report
from stickymoe.errors import UsageError


def prepare_output_path(path: Path) -> None:
    """Create the parent directory, and fail before a long run if `path` cannot be written."""
    if path.suffix == ".html":
        raise UsageError(f"--output={path} names the JSON report; the HTML is written beside it")
    if path.is_dir():
        raise UsageError(f"--output={path} is a directory")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise UsageError(
            f"--output={path}: cannot create its directory: {error.strerror}"
        ) from None
    if not os.access(path.parent, os.W_OK):
        raise UsageError(f"--output={path}: its directory is not writable")


def write_report(report: Report, json_path: Path) -> Path:
    """Write the JSON report and, beside it, the HTML report, whose path is returned."""
    json_path.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    html_path = json_path.with_suffix(".html")
    html_path.write_text(render_html(report), encoding="utf-8")
    return html_path
