"""The tests of released_data.py on the data of 8a7cc97."""

from tests.upgrade.released_data import *  # noqa: F403

RELEASE = "8a7cc97"
