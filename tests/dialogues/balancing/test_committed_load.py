from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S, CommittedLoad
from stickymoe.kv_cache.shared_prefix import SharedPrefix


def test_committed_load_counts_each_active_dialogue_once():
    now = 0
    load = CommittedLoad(lambda: now)
    for key in ("renewed", "expired", "removed"):
        load.record(key, 100)
    load.remove("removed")
    assert (load.dialogue_count, load.context_tokens) == (2, 200)
    now += ACTIVE_WINDOW_S + 1
    load.record("renewed", 700)
    load.remove_expired()
    assert (load.dialogue_count, load.context_tokens) == (1, 700)


def test_committed_load_expires_a_dialogue_that_was_recorded_as_idle():
    now = 0
    load = CommittedLoad(lambda: now)
    load.record("recent", 100)
    load.record("idle", 200, idle_s=ACTIVE_WINDOW_S - 1)
    now += 2
    load.remove_expired()
    assert load.context_tokens == 100


def test_a_shared_prefix_is_stored_once():
    load, prefix = CommittedLoad(), SharedPrefix(200, (b"hash",))
    for key in "abc":
        load.record(key, 300, prefix=prefix)
    load.record("a", 350)
    load.remove("b")
    assert (load.context_tokens, load.stored_tokens) == (650, 450)
