"""The tests of released_data.py on the data of 29e2305."""

from tests.upgrade.released_data import *  # noqa: F403

RELEASE = "29e2305"
