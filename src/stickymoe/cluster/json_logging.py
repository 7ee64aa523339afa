"""Structured logs: one JSON object per line on stderr."""

import logging
from datetime import UTC, datetime
from json import dumps

from stickymoe.stderr import install_queued_stderr

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Formats a record, with its `extra=` fields, as one line of JSON."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_ATTRIBUTES:
                entry[f"extra_{name}" if name in entry else name] = value
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return dumps(entry, default=str)


def configure_logging(node_name: str, level: str) -> None:
    """Starts a thread, so call it in each process after the forks."""
    install_queued_stderr()
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("stickymoe").setLevel(level.upper())
    logging.captureWarnings(True)
