"""A request without a response excuses a 409 only if a disk shows that it released the key."""

from pathlib import Path

import openai
import pytest
from msgspec.structs import replace

from benchmarks.audit.disks import merge_claim_logs, read_site_disk
from benchmarks.audit.openai_checker import list_conflicting_claim_keys
from stickymoe.dialogues.request_claims import Claim, build_claim_key
from stickymoe.errors import BusyError
from tests.faults.records import EDITED, FIRST, check_sequence
from tests.faults.test_conversation_checker import create_post, create_read, remove_response
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import TurnSender

CLAIM_KEY = build_claim_key("default", b"key")
CONNECT_ERROR = "http://node:1: Cannot connect to host node:1 ssl:default"
OTHER_CLAIM, SAVED_CLAIM = Claim("other digest", "other"), Claim("saved digest", "saved")
RELEASED_LOG = [OTHER_CLAIM, replace(OTHER_CLAIM, is_released=True), SAVED_CLAIM]


def check_attempts(names, claims, other_end_s=1.7):
    """Run the named attempts of two requests with one key. `lost` ends at `other_end_s`."""
    saved, other = (create_post("a", "d", item, idempotency_key="key") for item in (FIRST, EDITED))
    attempts = {
        "saved": saved,
        "conflict": remove_response(saved, "turn_conflict"),
        "lost": replace(remove_response(other, "no_response"), end_s=other_end_s),
        "unavailable": replace(remove_response(other, "unavailable"), end_s=other_end_s),
        "earlier_lost": remove_response(other, "no_response"),
        "unsent": replace(remove_response(other, "no_response"), error_message=CONNECT_ERROR),
        "too_long": remove_response(other, "context_length_exceeded"),
        "busy": remove_response(other, "busy"),
    }
    record = [attempts[name] for name in names.split()]
    assert list_conflicting_claim_keys(record) == {CLAIM_KEY}
    return check_sequence(*record, create_read("d", FIRST), claim_logs={CLAIM_KEY: claims})


@pytest.mark.parametrize("names", ["lost conflict saved", "lost conflict unsent saved"])
def test_lost_refusal_excuses_a_key_conflict(names):
    assert not check_attempts(names, RELEASED_LOG)


@pytest.mark.parametrize(
    "claims",
    [
        pytest.param([], id="no_log"),
        pytest.param([SAVED_CLAIM], id="claim_lost_in_a_crash"),
        pytest.param([OTHER_CLAIM, SAVED_CLAIM], id="claim_overwritten"),
        pytest.param([replace(SAVED_CLAIM, is_released=True), SAVED_CLAIM], id="own_release"),
    ],
)
def test_lost_response_excuses_no_key_conflict_without_a_release(claims):
    assert "rejected" in check_attempts("lost conflict saved", claims)


@pytest.mark.parametrize(
    ("names", "other_end_s"),
    [
        pytest.param("lost conflict saved", 0.5, id="ended_before_the_conflict"),
        pytest.param("conflict lost saved", 1.7, id="started_after_the_conflict"),
        pytest.param("lost saved conflict", 2.7, id="conflict_after_the_turn_is_saved"),
        pytest.param("busy lost conflict saved", 2.7, id="release_of_an_earlier_refusal"),
        pytest.param("too_long lost conflict saved", 2.7, id="release_of_a_400"),
        pytest.param("earlier_lost lost conflict saved", 2.7, id="release_of_another_lost_attempt"),
        pytest.param("unavailable conflict saved", 1.7, id="answered_without_a_refusal"),
    ],
)
def test_release_excuses_no_other_key_conflict(names, other_end_s):
    assert "rejected" in check_attempts(names, RELEASED_LOG, other_end_s)


async def test_release_is_read_from_the_disks(tmp_path):
    sender, headers = TurnSender("responses", is_streamed=False), {"Idempotency-Key": "key"}
    async with run_dialogue_cluster(tmp_path) as cluster:
        cluster.configure_engines(refusal=BusyError("at capacity"))
        with pytest.raises(openai.RateLimitError):
            await sender.send(cluster.nodes[0], "refused", headers=headers)
        cluster.configure_engines(refusal=None)
        await sender.send(cluster.nodes[0], "saved", headers=headers)
    claim_key = build_claim_key("alice", b"key")
    disks = [
        read_site_disk([Path(node.config.data_dir)], (), False, [claim_key])
        for node in cluster.nodes
    ]
    assert not check_attempts("lost conflict saved", merge_claim_logs(disks)[claim_key])
