"""A damaged quarantined file is salvaged, so that deletions and recoveries still reach it."""

import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log import head_table
from stickymoe.turn_log.data_directory import QUARANTINED_COPY_FILE_NAME
from stickymoe.turn_log.disk_reserve import PAGE_BYTES
from tests.support.log_histories import recover_cluster, start_joining_nodes
from tests.support.log_stores import create_log_file, dump_logs, write_payload
from tests.support.waiting import wait_until
from tests.turn_log.test_damage import KEY, save_on_all_replicas
from tests.turn_log.test_replaced_directories import (
    TIMEOUT_S,
    list_kept_files,
    move_directories,
    require_birth_times,  # noqa: F401 (an autouse fixture)
)

NAME = "turn-log.quarantined-1"
KEYS = [f"tenant/{index}" for index in range(20)]


def destroy_root_page(path, table):
    with closing(sqlite3.connect(path)) as connection:
        root_pages = dict(connection.execute("SELECT name, rootpage FROM sqlite_master"))
    offset = ((root_pages | {"sqlite_master": 1})[table] - 1) * PAGE_BYTES
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"\xff" * 8, offset)


@pytest.fixture(autouse=True)
def shorten_passes(timeouts):
    timeouts.log.quarantine_interval_s = 0.05


@pytest.fixture
def log_file(tmp_path):
    log_file = create_log_file(tmp_path / "data")
    yield log_file
    log_file.close_quarantined()


@pytest.fixture
def expected(log_file):
    store = log_file.open_store()
    for key in KEYS:
        write_payload(store, key, key.encode())
    store.commit()
    logs = dump_logs(store, KEYS)
    destroy_root_page(log_file.path.with_name(log_file.quarantine_store(store)), "sqlite_master")
    return logs


@pytest.mark.parametrize(
    ("table", "is_large"),
    [("sqlite_master", False), ("key_hashes", False), ("heads", True), ("entries", False)],
)
async def test_deletion_reaches_a_damaged_quarantined_file(
    cluster, monkeypatch, caplog, table, is_large
):
    moved, _, survivor = await save_on_all_replicas(cluster, KEY, [b"secret text"])
    await moved.stop()
    await survivor.log.open_dialogue(KEY).delete()
    path = shutil.copy(moved.config.data_dir / "turn-log.sqlite", moved.config.data_dir / NAME)
    destroy_root_page(path, table)
    assert b"secret text" in path.read_bytes()
    if is_large:
        monkeypatch.setattr(head_table.HeadTable, "verify_small_log", lambda store: None)

    await moved.start()

    await wait_until(lambda: not path.exists(), 30)
    await wait_until(lambda: b"secret text" not in moved.read_disk_bytes(), 30)
    await wait_until(lambda: not list_kept_files(moved), 30)
    assert "turn log is corrupt" in caplog.text
    assert "turn log is unreadable" not in caplog.text


async def test_recovery_merges_salvaged_quarantined_files(cluster):
    replicas = await save_on_all_replicas(cluster, KEY, [b"first"])
    await cluster.stop()
    await move_directories(cluster.nodes)
    await cluster.stop()
    paths = [node.config.data_dir / NAME for node in replicas]
    for path in paths:
        destroy_root_page(path, "sqlite_master")
    await start_joining_nodes(cluster.nodes)
    await wait_until(lambda: all(path.read_bytes()[:6] == b"SQLite" for path in paths), TIMEOUT_S)

    await recover_cluster(cluster, accept_data_loss=True)

    assert (await replicas[0].read_dialogue(KEY)).payloads == [b"first"]


def test_salvage_in_steps_keeps_every_record_and_marks_the_file(log_file, expected):
    step_count = 0
    while log_file.salvage_quarantined(NAME, duration_s=0):
        step_count += 1
        with pytest.raises(UnavailableError, match="retry after its salvage"):
            log_file.open_quarantined(NAME)

    store = log_file.open_quarantined(NAME)
    assert step_count > len(KEYS)
    assert dump_logs(store, KEYS) == expected
    assert store.metadata.is_salvaged()
    assert log_file.list_kept_files() == [NAME]


def test_start_deletes_the_copy_of_an_interrupted_salvage(log_file, expected, tmp_path):
    assert log_file.salvage_quarantined(NAME, duration_s=0)
    crashed = create_log_file(shutil.copytree(log_file.path.parent, tmp_path / "image"))
    assert crashed.path.with_name(QUARANTINED_COPY_FILE_NAME).exists()

    crashed.open_store().close()

    assert not crashed.path.with_name(QUARANTINED_COPY_FILE_NAME).exists()
    assert not crashed.salvage_quarantined(NAME)
    with closing(crashed.open_quarantined(NAME)) as store:
        assert dump_logs(store, KEYS) == expected


def test_unrecognized_quarantined_file_is_kept(log_file, expected):
    log_file.path.with_name(NAME).write_bytes(b"?" * PAGE_BYTES)

    assert not log_file.salvage_quarantined(NAME)

    assert log_file.list_kept_files() == ["turn-log.unreadable-1"]
