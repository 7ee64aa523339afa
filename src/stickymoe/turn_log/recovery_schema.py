"""The bodies of `POST /admin/shards/recover`."""

import msgspec

from stickymoe.turn_log.core.recovery.coordinator import RecoveryProgress

RECOVER_PATH = "/admin/shards/recover"
FINISH_UPGRADE_PATH = "/admin/shards/finish-upgrade"


class RecoveryOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An equal body joins the recovery that runs. Any other replaces it."""

    id: str
    lost: tuple[str, ...] = ()
    excluded: tuple[str, ...] = ()
    accept_conflicts: bool = False
    accept_data_loss: bool = False
    only_if_blocked: bool = False


class RecoveryStatus(msgspec.Struct, frozen=True):
    is_finished: bool
    progress: RecoveryProgress
    error: str | None = None
