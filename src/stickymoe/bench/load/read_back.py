"""Reads every dialogue back after a run, checks it, and draws the sample to verify."""

import math
import random
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import aiohttp
import msgspec

from stickymoe.bench.concurrency import run_bounded
from stickymoe.bench.conversations import check_reply
from stickymoe.bench.history import Violation, check_history
from stickymoe.bench.load.sender import LiveDialogue
from stickymoe.bench.results import Audit
from stickymoe.client import ClusterClient, ConnectionFailedError
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import NotFoundError, ServiceError
from stickymoe.schema import Dialogue
from stickymoe.slo import LONG_CONTEXT_TOKENS

READ_RETRY_TIMEOUT_S = 120.0


def draw_verification_sample(dialogues: Sequence[LiveDialogue], fraction: float) -> set[str]:
    """Draw `fraction`, rounded up, of the long, the recovered and the other dialogues' ids.

    The draw does not use the workload's seed, so it cannot be known before the run ends.
    """
    strata = defaultdict(list)
    for dialogue in dialogues:
        is_long = dialogue.context_tokens > LONG_CONTEXT_TOKENS
        strata[is_long, dialogue.is_recovered].append(dialogue.record.dialogue_id)
    return {
        dialogue_id
        for ids in strata.values()
        for dialogue_id in random.sample(ids, math.ceil(fraction * len(ids)))
    }


async def audit_dialogues(
    session: aiohttp.ClientSession,
    cluster: ClusterFile,
    dialogues: Sequence[LiveDialogue],
    verify_fraction: float,
    sample_path: Path,
    concurrency: int,
) -> Audit:
    """Check every history, and write the sampled dialogues to `sample_path` as JSON Lines."""
    audit = Audit()
    sample_ids = draw_verification_sample(dialogues, verify_fraction)
    urls = [node.url for node in cluster.nodes]
    retry_timeout_s = READ_RETRY_TIMEOUT_S

    async def read_dialogue(dialogue_id: str, is_sampled: bool) -> Dialogue | None:
        nonlocal retry_timeout_s
        shuffled_urls = random.sample(urls, len(urls))
        client = ClusterClient(session, shuffled_urls, cluster.api_key, retry_timeout_s)
        try:
            saved = await client.get_dialogue(dialogue_id)
        except NotFoundError:
            saved = Dialogue(dialogue_id, cluster.model, [])
        except (ServiceError, ConnectionFailedError) as error:
            # The cluster has had its time to recover: do not wait again for each dialogue.
            retry_timeout_s = 0
            audit.violations.append(Violation("unreadable", dialogue_id, 0, str(error)))
            return None
        audit.checked_dialogues += 1
        audit.saved_turns += len(saved.turns)
        if is_sampled:
            audit.sampled_turns += len(saved.turns)
            sample_file.write(msgspec.json.encode(saved) + b"\n")
        return saved

    async def check_dialogue(dialogue: LiveDialogue) -> None:
        record, conversation = dialogue.record, dialogue.conversation
        is_sampled = record.dialogue_id in sample_ids
        if not record.requests:  # The OpenAI endpoints choose the ids.
            audit.violations += check_history(record, [])
        elif saved := await read_dialogue(record.dialogue_id, is_sampled):
            audit.violations += check_history(record, saved.turns)
        replies = conversation.list_replies()
        for dialogue_id in {reply.dialogue_id for _, reply in replies}:
            if saved := await read_dialogue(dialogue_id, is_sampled):
                for index, reply in replies:
                    if reply.dialogue_id == dialogue_id:
                        audit.violations += check_reply(conversation, index, reply, saved.turns)

    with sample_path.open("wb") as sample_file:
        await run_bounded(check_dialogue, dialogues, concurrency)
    return audit
