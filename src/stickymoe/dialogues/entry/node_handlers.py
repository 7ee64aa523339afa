"""The node's handlers of `node_methods.py`."""

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.entry import node_methods
from stickymoe.dialogues.entry.home_resolver import HomeResolver
from stickymoe.dialogues.entry.node_methods import FoundTurn, LogState
from stickymoe.dialogues.entry.turn_server import TurnServer
from stickymoe.dialogues.erasure.deletion import DialogueDeleter
from stickymoe.dialogues.erasure.end_users import EndUserService
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.keys import DialogueKey
from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.relay.channel import HandlerTable
from stickymoe.dialogues.relay.rpc import RUN_TURN
from stickymoe.dialogues.storage.index_rebuild import IndexRebuilder
from stickymoe.dialogues.storage.key_aliases import is_alias
from stickymoe.dialogues.storage.records import HistoryCodec, decode_record
from stickymoe.errors import NotFoundError
from stickymoe.turn_log.service import DialogueLog


class NodeHandlers:
    def __init__(
        self,
        home: Home,
        balancer: HomeBalancer,
        resolver: HomeResolver,
        turn_server: TurnServer,
        deleter: DialogueDeleter,
        rebuilder: IndexRebuilder,
    ) -> None:
        self._home = home
        self._balancer = balancer
        self._finder = deleter.finder
        end_users = EndUserService(home, deleter)
        self.table = table = HandlerTable()
        table.register_stream(RUN_TURN, turn_server.serve_local_turn)
        table.register(node_methods.READ_LOG, self._read_log)
        table.register(node_methods.READ_SAVED_TURN, home.read_saved_turn)
        table.register(node_methods.FIND_TURN, lambda request: self._find_turn(*request))
        table.register(node_methods.COUNT_PROMPT_TOKENS, home.count_prompt_tokens)
        table.register(node_methods.CONVERT_CLAIM, rebuilder.ensure_converted)
        table.register(
            node_methods.DELETE_DIALOGUE, lambda request: deleter.delete_public_id(*request)
        )
        table.register(node_methods.LIST_INDEXED_IDS, self._list_indexed_ids)
        table.register(
            node_methods.LIST_USER_DIALOGUES, lambda request: end_users.list_dialogues(*request)
        )
        table.register(
            node_methods.ERASE_USER_DIALOGUES, lambda request: end_users.erase_dialogues(*request)
        )
        table.register(node_methods.SELECT_ROUTE, resolver.select_route)
        table.register(node_methods.SELECT_FALLBACK, resolver.select_fallback)
        table.register_notification(node_methods.RECORD_ROUTE, resolver.record_route)
        table.register_notification(node_methods.REPORT_FAILED_HOME, resolver.record_failure)
        table.register(node_methods.HAS_EXPERT_COVERAGE, self._has_expert_coverage)
        table.register(node_methods.HAS_ADMITTING_NODE, self._has_admitting_node)

    async def _read_log(self, key: DialogueKey) -> LogState:
        view = self._home.open_view(key)
        await view.read()
        return LogState(view.payloads, view.is_deleted, view.saved_on, view.home)

    async def _find_turn(self, key: DialogueKey, index: int) -> FoundTurn:
        view = self._home.open_view(key)
        await view.read()
        if index == len(view.payloads) and view.home is not None:
            if (call := await self._finder.fetch_call(key, view)) is not None:
                return FoundTurn(call, None)
            await view.read()  # The turn may have been saved meanwhile.
        return _find_saved_turn(self._home.codec, view, key, index)

    async def _list_indexed_ids(self, index_key: str) -> list[str]:
        return [
            dialogue_id
            async for buckets in self._home.user_index.read_buckets(index_key)
            for bucket in buckets
            for dialogue_id in bucket.list_dialogue_ids()
        ]

    async def _has_expert_coverage(self, node: str) -> bool:
        return self._balancer.has_expert_coverage(node)

    async def _has_admitting_node(self, excluded_nodes: frozenset[str]) -> bool:
        return self._balancer.has_admitting_node(excluded_nodes)


def _find_saved_turn(
    codec: HistoryCodec, view: DialogueLog, key: DialogueKey, index: int
) -> FoundTurn:
    payloads = view.payloads
    if index >= len(payloads) or is_alias(payloads):
        raise NotFoundError(f"turn {index} is neither saved nor running")
    record = decode_record(payloads[index])
    call = TurnCall(key, index, record.turn_input, True, record.origin)
    return FoundTurn(call, codec.to_complete_event(record, index, view.saved_on))
