"""Assembles the dialogue components of an entry, which has no engine and no log."""

from stickymoe.dialogues.entry.chat_service import ChatService
from stickymoe.dialogues.entry.router import TurnRouter
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.entry.shedding import TurnShedder
from stickymoe.dialogues.entry.tenant_usage import TenantUsageTable
from stickymoe.dialogues.entry.turn_control import TurnControl
from stickymoe.dialogues.relay.channel import Channel
from stickymoe.dialogues.storage.records import HistoryCodec
from stickymoe.model.registry import Model
from stickymoe.tasks import TaskSet
from stickymoe.transport.transport import Transport


class EntryLayer:
    """It only makes calls over `transport`, and serves none."""

    def __init__(
        self,
        model: Model,
        transport: Transport,
        node: Channel,
        shedder: TurnShedder,
        usage_table: TenantUsageTable,
    ) -> None:
        config = transport.config
        codec = HistoryCodec(model, config.topology.max_context_tokens, config.first_model or None)
        self.node = node
        self.shedder = shedder
        self.usage_table = usage_table
        self.tasks = TaskSet()
        self._router = TurnRouter(node, shedder, transport, model.tokenizer)
        self.routed_turns = self._router.routed_turns
        self.service = DialogueService(node, codec, self._router, shedder, usage_table)
        self.chat_service = ChatService(self.service, codec)
        self.turn_control = TurnControl(self.service, node, self.tasks)
