"""The tests of released_data.py on the data of 21ed652."""

from tests.upgrade.released_data import *  # noqa: F403

RELEASE = "21ed652"
