"""Lets `stickymoe recover` and `stickymoe upgrade --finish` act through a node."""

import asyncio
import reprlib

from stickymoe.api.admin.forwarding import AdminHandlers, AdminRequest
from stickymoe.api.http.request_decoding import decode_request
from stickymoe.config.node_config import NodeConfig
from stickymoe.errors import InvalidRequestError, UnavailableError, UsageError
from stickymoe.turn_log.core.recovery.coordinator import Recovery
from stickymoe.turn_log.recovery_schema import (
    FINISH_UPGRADE_PATH,
    RECOVER_PATH,
    RecoveryOptions,
    RecoveryStatus,
)
from stickymoe.turn_log.service import TurnLog

RESPONSE_TIMEOUT_S = 2.0


class RecoveryRoutes:
    def __init__(self, config: NodeConfig, turn_log: TurnLog) -> None:
        self._names = {name for node in config.nodes for name in (node.name, node.site)}
        self._turn_log = turn_log
        self._service = turn_log.recovery
        self._latest: tuple[RecoveryOptions, Recovery, asyncio.Task[str | None]] | None = None

    def list_handlers(self) -> AdminHandlers:
        return {
            ("POST", RECOVER_PATH): self._advance_recovery,
            ("POST", FINISH_UPGRADE_PATH): self._finish_upgrade,
        }

    async def _advance_recovery(self, request: AdminRequest) -> object:
        options = decode_request(request.body, RecoveryOptions)
        locations = self._turn_log.shard_map.locations  # A restored map can name a removed site.
        mapped_names = {*locations, *(location.site for location in locations.values())}
        if unknown_names := set(options.lost) - self._names - mapped_names:
            raise InvalidRequestError(f"unknown site or node {reprlib.repr(min(unknown_names))}")
        if self._latest is not None and self._latest[0] != options:
            self._latest[2].cancel()
            self._latest = None
        if self._latest is None:
            recovery = self._service.create_recovery(
                options.lost,
                options.excluded,
                options.accept_conflicts,
                options.accept_data_loss,
                lambda inventory: not options.only_if_blocked or inventory.is_blocked(),
            )
            self._latest = options, recovery, asyncio.create_task(_run_recovery(recovery))
        _, recovery, task = self._latest
        await asyncio.wait([task], timeout=RESPONSE_TIMEOUT_S)
        error = None
        if task.done():
            error = "another recovery has replaced this one" if task.cancelled() else task.result()
        return RecoveryStatus(task.done(), recovery.progress, error)

    async def _finish_upgrade(self, _request: AdminRequest) -> object:
        try:
            await self._service.finish_upgrade()
        except UsageError as error:
            raise InvalidRequestError(str(error)) from None
        return {}


async def _run_recovery(recovery: Recovery) -> str | None:
    """Return the reason for a refusal or a failure."""
    try:
        await recovery.run_phases()
    except UsageError as error:
        return str(error)
    except UnavailableError as error:
        return f"{error.message}. A recovery needs every node that --lost does not name"
    return None
