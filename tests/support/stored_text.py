"""Searches the files of an in-process cluster."""

import contextlib

from benchmarks.audit.stored_text import append_decompressed_text


def count_stored_copies(cluster, text):
    copy_count = 0
    for node in cluster.nodes:
        for path in node.config.data_dir.rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                copy_count += append_decompressed_text(path.read_bytes()).count(text.encode())
    return copy_count
