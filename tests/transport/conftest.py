from tests.support.dns import dns  # noqa: F401
