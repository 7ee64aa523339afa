"""Searches the files of an in-process cluster."""

import contextlib


def count_stored_copies(cluster, text):
    copy_count = 0
    for node in cluster.nodes:
        for path in node.config.data_dir.rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                copy_count += path.read_bytes().count(text.encode())
    return copy_count
