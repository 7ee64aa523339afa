"""`busy` promises that a request applied nothing, so it must not follow a turn's append."""

import contextlib
from collections.abc import Iterator

from stickymoe.errors import BusyError, UnavailableError


@contextlib.contextmanager
def report_busy_as_unavailable() -> Iterator[None]:
    try:
        yield
    except BusyError as error:
        raise UnavailableError(error.message, error.retry_after_s) from None
