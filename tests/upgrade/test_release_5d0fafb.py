"""The tests of released_data.py on the data of 5d0fafb."""

from tests.upgrade.released_data import *  # noqa: F403

RELEASE = "5d0fafb"
