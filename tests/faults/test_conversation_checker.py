"""The audit's checks of conversations, end users and purged files report each planted violation."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from benchmarks.audit.openai_checker import convert_posts
from benchmarks.audit.purge import check_purge, find_kv_chunks, read_kv_chunks
from benchmarks.audit.record import Operation
from stickymoe.schema import Exchange, Usage
from tests.faults.records import (
    EDITED,
    FIRST,
    SECOND,
    check_sequence,
    compute_history,
    create_delete,
    create_get,
    create_put,
)


def create_post(conversation, dialogue_id, *requests, cached_tokens=0, **fields):
    """Return the completed POST of the last of `requests`."""
    put = create_put(*requests)
    history = tuple(Exchange(turn.message, turn.reply) for turn in compute_history(*requests)[:-1])
    return replace(
        put,
        method="POST",
        conversation=conversation,
        dialogue_id=dialogue_id,
        request=replace(put.request, history=history),
        event=replace(put.event, usage=Usage(30, cached_tokens, 8)),
        **fields,
    )


def remove_response(post, outcome):
    return replace(post, dialogue_id="", index=0, event=None, streamed_text="", outcome=outcome)


def create_read(dialogue_id, *requests):
    return replace(create_get(*requests), dialogue_id=dialogue_id)


def create_deletion(dialogue_id):
    return replace(create_delete(), dialogue_id=dialogue_id)


def create_listing(*dialogue_ids, user="ann"):
    return Operation("LIST", "", "node", outcome="ok", user=user, listed_ids=dialogue_ids)


def create_user_deletion(user="ann"):
    return Operation("DELETE_USER", "", "node", outcome="ok", user=user)


def test_conversations_with_equal_text_must_have_their_own_dialogues():
    first, reads = create_post("a", "d", FIRST), [create_read(name, FIRST) for name in "de"]
    assert not check_sequence(first, create_post("b", "e", FIRST), *reads)
    assert check_sequence(first, create_post("b", "d", FIRST), reads[0]) == {"not_isolated"}


@pytest.mark.parametrize(
    ("conversation", "expected_kinds"), [("a", set()), ("b", {"changed", "uncaused"})]
)
def test_turn_without_a_response_may_be_saved_only_in_its_own_conversation(
    conversation, expected_kinds
):
    attempt = remove_response(create_post(conversation, "", FIRST, SECOND), "no_response")
    read = create_read("d", FIRST, SECOND)
    assert check_sequence(create_post("a", "d", FIRST), attempt, read) == expected_kinds


def test_deletion_must_not_remove_or_break_another_conversation():
    record = [create_post("a", "d", FIRST), create_post("b", "e", FIRST)]
    record += [create_read("d", FIRST), create_deletion("d"), create_read("d")]
    assert not check_sequence(*record, create_read("e", FIRST))
    assert "lost" in check_sequence(*record, create_read("e"))
    refusal = remove_response(record[1], "not_found")
    assert "rejected" in check_sequence(*record, refusal, create_read("e", FIRST))


def test_unkeyed_retry_may_leave_a_copy_with_the_same_reply_in_another_dialogue():
    post, copy = create_post("a", "d", FIRST), create_post("a", "e", FIRST)
    reads = [create_read(name, FIRST) for name in "de"]
    assert not check_sequence(post, remove_response(post, "busy"), copy, *reads)
    other_reply = replace(create_post("a", "e", replace(FIRST, seed=3)), request=FIRST)
    assert "lost" in check_sequence(
        post, other_reply, reads[0], create_read("e", replace(FIRST, seed=3))
    )
    appended = replace(create_post("a", "d", FIRST, FIRST), request=FIRST)
    assert "wrong" in check_sequence(post, appended, create_read("d", FIRST, FIRST))


def test_keyed_retry_is_never_busy_and_is_not_found_after_a_deletion():
    post = create_post("a", "d", FIRST, idempotency_key="key")
    record = [post, create_read("d", FIRST), create_deletion("d"), create_read("d")]
    assert not check_sequence(*record, remove_response(post, "not_found"))
    assert check_sequence(*record, post) == {"stale"}
    assert "doubled" in check_sequence(
        *record, replace(post, dialogue_id="e"), create_read("e", FIRST)
    )
    assert check_sequence(post, remove_response(post, "not_found"), record[1]) == {"uncaused"}
    assert check_sequence(post, remove_response(post, "busy"), record[1]) == {"rejected"}


@pytest.mark.parametrize(("key", "expected_kinds"), [("", set()), ("key", {"changed", "uncaused"})])
def test_only_an_unkeyed_attempt_may_leave_a_copy_that_no_response_named(key, expected_kinds):
    post = create_post("a", "d", FIRST, user="ann", idempotency_key=key)
    record = [remove_response(post, "no_response"), post, create_listing("d", "e")]
    assert check_sequence(*record, *(create_read(name, FIRST) for name in "de")) == expected_kinds


@pytest.mark.parametrize("has_seed", [True, False])
@pytest.mark.parametrize(
    ("seeds", "is_valid"), [((5, 6), True), ((5, 5), False), ((5, -1), False), ((0, 6), False)]
)
def test_each_request_for_a_fresh_seed_must_save_a_new_one(has_seed, seeds, is_valid):
    record = []
    for name, seed in zip("de", seeds, strict=True):
        saved = replace(FIRST, seed=seed)
        post = create_post(
            "a", name, saved, has_seed=has_seed, idempotency_key="" if has_seed else name
        )
        record += [
            replace(post, request=replace(FIRST, seed=-1 if has_seed else 0)),
            create_read(name, saved),
        ]
    assert check_sequence(*record) == (set() if is_valid else {"not_fresh"})
    if is_valid:  # Only a request with a key may be replayed.
        assert ("not_fresh" in check_sequence(record[0], *record[:2])) == has_seed


def test_message_that_only_another_conversation_sent_must_not_be_cached():
    def find_kinds(first_cached_tokens, second_cached_tokens):
        return check_sequence(
            create_post("a", "d", FIRST),
            create_post("a", "d", FIRST, SECOND),
            create_post("b", "e", FIRST, cached_tokens=first_cached_tokens),
            create_post("b", "e", FIRST, SECOND, cached_tokens=second_cached_tokens),
            *(create_read(name, FIRST, SECOND) for name in "de"),
        )

    assert not find_kinds(0, 20)
    assert find_kinds(4, 20) == find_kinds(0, 29) == {"not_isolated"}


@pytest.mark.parametrize(
    ("listed_ids", "expected_kinds"),
    [
        ("d", set()),
        ("", {"lost"}),
        ("dd", {"doubled"}),
        ("de", {"stale"}),
        ("df", {"not_isolated"}),
        ("dg", {"uncaused"}),
    ],
)
def test_list_must_have_exactly_the_users_live_dialogues(listed_ids, expected_kinds):
    record = []
    for name, user in zip("def", ["ann", "ann", "bob"], strict=True):
        record += [create_post(name, name, FIRST, user=user), create_read(name, FIRST)]
    record += [
        create_deletion("e"),
        create_listing(*listed_ids),
        create_read("e"),
        create_read("g"),
    ]
    assert check_sequence(*record) == expected_kinds


def test_deleting_a_user_must_delete_the_earlier_dialogues_of_that_user_only():
    record = [create_post("a", "d", FIRST, user="ann"), create_read("d", FIRST)]
    assert not check_sequence(*record, create_user_deletion(), create_read("d"))
    assert check_sequence(*record, create_user_deletion(), record[1]) == {"stale"}
    assert "lost" in check_sequence(*record, create_user_deletion("bob"), create_read("d"))
    assert "lost" in check_sequence(create_user_deletion(), *record, create_read("d"))
    concurrent = replace(create_user_deletion(), end_s=2.7)
    assert not check_sequence(concurrent, *record, create_read("d"))
    assert not check_sequence(concurrent, *record, record[1])


@pytest.mark.parametrize(
    ("name", "encoding"), [("turn-log.sqlite", "utf-8"), ("a.kv", "utf-32-le")]
)
async def test_text_and_token_ids_of_deleted_dialogues_and_users_are_found(
    tmp_path, name, encoding
):
    async def count_findings(*operations):
        nodes = [SimpleNamespace(name="node", data_dir=tmp_path)]
        return len(await check_purge(nodes, operations, "", timeout_s=0))

    marked_id = "0123456789ab"
    (tmp_path / name).write_bytes(b"\1" * 200_000 + f"<default:{marked_id}>text".encode(encoding))
    post = create_post(marked_id, "d", EDITED, user="ann")
    assert await count_findings(post, create_deletion("e"), create_user_deletion("bob")) == 0
    assert await count_findings(create_deletion(marked_id)) == 1
    assert await count_findings(post, create_user_deletion()) == 1


def test_kv_is_found_in_another_spill_file_but_padding_is_not(tmp_path):
    rng, nodes = random.Random(1), [SimpleNamespace(data_dir=tmp_path)]
    kv, path = rng.randbytes(4096), tmp_path / "a.kv"
    path.write_bytes(kv + bytes(4096))
    chunks = read_kv_chunks(path)
    path.write_bytes(rng.randbytes(1024) + bytes(4096))
    assert not find_kv_chunks(nodes, chunks, 0)
    path.write_bytes(rng.randbytes(1024) + kv[1024:])
    assert len(find_kv_chunks(nodes, chunks, 0)) == 0.75 * len(chunks) > 0


def test_copies_of_an_unkeyed_request_are_compared_although_no_get_saw_them():
    post, copy = create_post("a", "d", FIRST), create_post("a", "e", FIRST)
    other_reply = replace(create_post("a", "e", replace(FIRST, seed=3)), request=post.request)
    deletions = [item for name in "de" for item in (create_deletion(name), create_read(name))]
    assert not convert_posts([post, copy, *deletions])[1]
    assert [item.kind for item in convert_posts([post, other_reply, *deletions])[1]] == ["wrong"]


def test_a_refused_request_excuses_a_key_conflict_only_while_it_runs():
    post = create_post("a", "d", FIRST, idempotency_key="key")
    refusal = remove_response(create_post("a", "d", EDITED, idempotency_key="key"), "busy")
    record = remove_response(post, "turn_conflict"), post, create_read("d", FIRST)
    assert not check_sequence(replace(refusal, end_s=1.7), *record)
    assert "rejected" in check_sequence(refusal, *record)


def test_a_later_or_unsent_request_excuses_no_key_conflict():
    post = create_post("a", "d", FIRST, idempotency_key="key")
    rival = remove_response(create_post("a", "d", EDITED, idempotency_key="key"), "no_response")
    rival = replace(rival, end_s=1.7)
    unsent = replace(rival, error_message="Cannot connect to host node:1")
    conflict, record = remove_response(post, "turn_conflict"), (post, create_read("d", FIRST))
    assert not check_sequence(rival, conflict, *record)
    assert "rejected" in check_sequence(conflict, rival, *record)
    assert "rejected" in check_sequence(unsent, conflict, *record)


def test_a_refused_request_excuses_no_key_conflict_after_the_turn_is_saved():
    post = create_post("a", "d", FIRST, idempotency_key="key")
    refusal = remove_response(create_post("a", "d", EDITED, idempotency_key="key"), "busy")
    record = post, remove_response(post, "turn_conflict"), create_read("d", FIRST)
    assert "rejected" in check_sequence(replace(refusal, end_s=2.7), *record)
