"""The tests of released_data.py on the data of 4ef07f7."""

from tests.upgrade.released_data import *  # noqa: F403

RELEASE = "4ef07f7"

# This release had no end users.
del test_end_users_are_listed_and_erasure_deletes_exactly_their_dialogues  # noqa: F821
