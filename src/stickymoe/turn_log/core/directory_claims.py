"""A generation's `round` also names the data directory in which its replica may vote.

From the highest bits down, it holds a count of claims, a tag of the claimed directory, and a count
of processes. A process inherits the first two with the fence that it exceeds. So every peer stores
a claim as a fence, and no number of restarts in a former directory exceeds a later claim.
"""

from stickymoe.turn_log.core.fences import Generation

_PROCESS_BITS = 20
_TAG_BITS = 24
_TAG_MASK = (1 << _TAG_BITS) - 1
NO_TAG = 0  # In the generations of learners, and of releases without claims.


def compute_directory_tag(directory_id: int) -> int:
    return directory_id % _TAG_MASK + 1


def get_claim(generation: Generation) -> tuple[int, int]:
    """Return the count of claims, and the tag of the last one."""
    return divmod(generation.round >> _PROCESS_BITS, 1 << _TAG_BITS)


def compute_claim_round(claim_count: int, directory_id: int) -> int:
    return (claim_count << _TAG_BITS | compute_directory_tag(directory_id)) << _PROCESS_BITS
