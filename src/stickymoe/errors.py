"""Exceptions that cross package boundaries: API errors and unusable user input."""

from typing import ClassVar


class UsageError(Exception):
    """A file, option or environment that the user must fix. The CLI prints only its message."""


class IntegrityError(Exception):
    """This process's kernels or weights are wrong, so none of its results can be trusted."""


class ServiceError(Exception):
    """An error of the dialogue API. Each subclass has one `code` and one HTTP `status`."""

    code: ClassVar[str]
    status: ClassVar[int]

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.message = message


class RetryableError(ServiceError):
    """The same request may succeed after `retry_after_s` seconds."""

    def __init__(self, message: str, retry_after_s: float = 1.0) -> None:
        super().__init__(message)
        self.retry_after_s = retry_after_s


class InvalidRequestError(ServiceError):
    code, status = "invalid_request", 400


class ContextLengthExceededError(ServiceError):
    code, status = "context_length_exceeded", 400


class UnauthorizedError(ServiceError):
    code, status = "unauthorized", 401


class NotFoundError(ServiceError):
    code, status = "not_found", 404


class TurnConflictError(ServiceError):
    code, status = "turn_conflict", 409


class TurnOutOfOrderError(ServiceError):
    code, status = "turn_out_of_order", 409


class RequestTooLargeError(ServiceError):
    code, status = "request_too_large", 413


class BusyError(RetryableError):
    code, status = "busy", 429


class UnavailableError(RetryableError):
    code, status = "unavailable", 503


class LogQueueError(BusyError, UnavailableError):
    """Clients get `busy`. Callers that tolerate an unavailable log also tolerate this error."""


ERROR_TYPES: dict[str, type[ServiceError]] = {
    error_type.code: error_type
    for error_type in (*ServiceError.__subclasses__(), *RetryableError.__subclasses__())
    if error_type is not RetryableError
}
