"""Scripted and random schedules of `recover`, and the mutations that remove its rules."""

from contextlib import suppress
from unittest.mock import patch

from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core.recovery import inventory, merge, messages, participant
from stickymoe.turn_log.core.recovery.coordinator import Recovery
from tests.turn_log.simulation.history_races import (
    BOTH,
    LOSS,
    _abandon_history,
    _delete_key,
    catch_up_all_nodes,
    move_directories,
    split_members,
)
from tests.turn_log.simulation.membership_races import KEYS, register_race
from tests.turn_log.simulation.mutations import MUTATIONS, register_mutation
from tests.turn_log.simulation.process import CALL_TIMEOUT_MS, MessageFaults

NO_REFUSAL = "no refusal"


async def _do_nothing(*_arguments):
    pass


def _freeze_and_verify(store, request, verify_store=participant._verify_store):
    store.commit_metadata(replace(store.metadata, attempt=request.attempt))
    verify_store(store, request)


MUTATIONS |= {
    "freeze_only_at_verification": patch.multiple(
        participant,
        _freeze_store=lambda *_: None,
        _check_attempt=lambda *_: None,
        _verify_store=_freeze_and_verify,
    ),
    "accept_any_attempt": patch.object(participant, "_check_attempt", lambda *_: None),
    "overwrite_unmerged_file": patch.object(Recovery, "_quarantine_files", _do_nothing),
    "merge_conflicts_silently": patch.object(merge, "_is_superseded", lambda *_: True),
    "confirm_any_history": patch.object(merge, "_is_confirmed", lambda *_: True),
    "count_outdated_files": patch.object(inventory, "_is_outdated", lambda *_: False),
    "ignore_missing_quorums": patch.object(
        inventory.Inventory, "count_incomplete_shards", lambda _: 0
    ),
}


@register_mutation(participant, "_verify_store")
def omit_verification(original, store, request):
    return original(store, messages.Verify(request.attempt, request.shard_map, {}))


@register_mutation(inventory, "_list_files")
def ignore_unfinished_commit(_original, disks):
    return [
        inventory.SourceFile(node, summary.name, summary)
        for node, disk in disks.items()
        for summary in disk.files
    ]


async def assert_refusal(cluster, flag, **options):
    try:
        await cluster.run_recovery(**options)
    except UsageError as error:
        assert flag in str(error), f"{NO_REFUSAL} names {flag}"
    else:
        raise AssertionError(NO_REFUSAL)


async def recover_without_flags(cluster):
    try:
        await cluster.run_recovery()
    except UsageError as error:
        raise AssertionError(f"needless refusal: {error}") from None


def start_recovery(cluster):
    async def run_until_failure():
        with suppress(UnavailableError):
            await recover_without_flags(cluster)

    return cluster.scheduler.spawn_task(run_until_failure())


async def wait_for_message(cluster, deliveries):
    while not deliveries:
        await cluster.scheduler.sleep(1)


async def _move_members_to_last_nodes(cluster):
    """The map of a recovery then gives the shard back to a and b, which have erased it."""
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal(retiring="ab"))
    await catch_up_all_nodes(cluster)
    members = cluster.processes["e"].shard_map.get_members(KEYS[0])
    return "".join(sorted(members, key=lambda node: node not in "de"))[: len(members) // 2 + 1]


@register_race("freeze_only_at_verification", violation=LOSS)
async def append_between_copy_and_commit(cluster):
    quorum = await _move_members_to_last_nodes(cluster)
    with cluster.hold_messages(messages.Verify, "a") as deliveries:
        recovery = start_recovery(cluster)
        await wait_for_message(cluster, deliveries)
        append = cluster.scheduler.spawn_task(_try_append(cluster, quorum))
        await cluster.scheduler.sleep(CALL_TIMEOUT_MS / 2)
    deliveries[0]()
    await recovery.ended
    await append.ended


async def _try_append(cluster, nodes):
    with suppress(UnavailableError):
        await cluster.save_turn_on(nodes)


@register_race("accept_any_attempt", violation=LOSS, replica_counts=BOTH)
async def deliver_write_of_an_earlier_attempt(cluster):
    members, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(quorum)
    with cluster.hold_messages(messages.WriteLogs, members[-1]) as deliveries:
        await start_recovery(cluster).ended
    await recover_without_flags(cluster)
    await catch_up_all_nodes(cluster)
    await cluster.save_turn_on(members[-len(quorum) :])
    deliveries[0]()
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    cluster.checker.check_voters()


@register_race("omit_verification", violation=LOSS)
async def revert_members_between_copy_and_verification(cluster):
    quorum = await _move_members_to_last_nodes(cluster)
    await cluster.save_turn_on(quorum)
    with cluster.hold_messages(messages.WriteLogs, "abc") as writes:
        recovery = start_recovery(cluster)
        await wait_for_message(cluster, writes)
    snapshots = cluster.take_snapshots("abc")
    with cluster.hold_messages(messages.Verify, "a") as verifications:
        writes[0]()
        await wait_for_message(cluster, verifications)
        cluster.restore_images(snapshots)
    verifications[0]()
    await recovery.ended
    if any(process.replica.is_frozen for process in cluster.processes.values()):
        await recover_without_flags(cluster)


@register_race("ignore_unfinished_commit", violation="needless refusal", replica_counts=BOTH)
async def interrupt_commit_after_one_node(cluster):
    await cluster.save_turn_on(split_members(cluster)[1])
    with cluster.hold_messages(messages.Commit, cluster.nodes[1:]):
        await start_recovery(cluster).ended
    await recover_without_flags(cluster)


@register_race("ignore_missing_quorums", violation=NO_REFUSAL, replica_counts=BOTH)
async def declare_quorum_lost(cluster):
    _, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(quorum)
    await assert_refusal(cluster, "--accept-data-loss", lost=quorum)
    await cluster.assert_available()


@register_race("count_outdated_files", violation=NO_REFUSAL, replica_counts=BOTH)
async def recover_from_old_copies_of_a_quorum(cluster):
    _, quorum, _ = split_members(cluster)
    snapshots = cluster.take_snapshots(quorum)
    await cluster.save_turn_on(quorum)
    await cluster.sync_node("d", quorum)
    latest_images = cluster.take_snapshots(quorum)
    cluster.restore_images(snapshots)
    await assert_refusal(cluster, "--accept-data-loss")
    cluster.restore_images(latest_images)


@register_race("merge_conflicts_silently", violation=f"{NO_REFUSAL}|{LOSS}", replica_counts=BOTH)
async def recover_beside_abandoned_deletion(cluster):
    images = await _abandon_history(cluster, _delete_key(cluster))
    cluster.restore_images({"a": images["a"]})
    await assert_refusal(cluster, "--accept-conflicts", accept_data_loss=True)
    await cluster.run_recovery(accept_conflicts=True)


@register_race("confirm_any_history", violation=NO_REFUSAL, replica_counts=BOTH)
async def recover_beside_longer_abandoned_history(cluster):
    await cluster.save_turn_on(split_members(cluster)[0])
    backups = cluster.take_snapshots(cluster.nodes)
    with (
        patch.object(cluster, "checkers", []),
        patch.object(cluster.network, "response_callbacks", []),
    ):
        await (proposer := cluster.create_proposer()).read()
        await proposer.append(1, b"abandoned")
        await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    abandoned_image = cluster.take_snapshots("a")
    cluster.restore_images(backups)
    await catch_up_all_nodes(cluster)
    cluster.restore_images(abandoned_image)
    await assert_refusal(cluster, "--accept-data-loss")
    await cluster.run_recovery(excluded_labels=["a"])


@register_race("overwrite_unmerged_file", violation="text was destroyed", replica_counts=BOTH)
async def accept_conflict_with_a_main_file(cluster):
    """a is frozen, so that it does not quarantine the file itself."""

    async def append_turn():
        await (proposer := cluster.create_proposer()).read()
        await proposer.append(1, b"abandoned")

    images = await _abandon_history(cluster, append_turn)
    metadata = replace(images["a"].metadata, attempt=1)
    cluster.restore_images({"a": images["a"]._replace(metadata=metadata)})
    await cluster.run_recovery(accept_conflicts=True)
    files = cluster.processes["a"].store.quarantined.values()
    assert images["a"].logs in [image.logs for image in files], "text was destroyed"


@register_race(replica_counts=BOTH)
async def recover_at_random_under_faults(cluster):
    """Recoveries overlap with each other, with appends and with restarts, and never need a flag."""
    rng, scheduler = cluster.rng, cluster.scheduler
    members, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(quorum)
    if rng.random() < 0.3:
        move_directories(cluster, cluster.nodes)
    cluster.syncs_in_background = True
    cluster.network.faults.default_factory = lambda: MessageFaults(0.002, 0.05, 0.02)

    async def append_turns():
        while True:
            with suppress(UnavailableError):
                await cluster.checker.run_read(proposer := cluster.create_proposer("d"))
                await cluster.checker.run_append(proposer)
            await scheduler.sleep(rng.random() * 20)

    async def recover_log():
        with suppress(UnavailableError, UsageError):  # An overlap can cause a harmless refusal.
            await cluster.run_recovery()

    cluster.network.faults.clear()
    client = cluster.processes["d"].spawn_task(append_turns())
    recoveries = []
    for _ in range(8):
        if rng.random() < 0.5:
            recoveries.append(scheduler.spawn_task(recover_log()))
        elif rng.random() < 0.5:
            cluster.restart_node(rng.choice(members))
        await scheduler.sleep(rng.random() * rng.choice([20, 300]))
    client.cancel()
    for task in recoveries:
        await task.ended
    cluster.network.heal_links()
    await scheduler.sleep(3 * CALL_TIMEOUT_MS)
    cluster.syncs_in_background = False
    await recover_without_flags(cluster)
