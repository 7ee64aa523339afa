"""Counts the RPC frames of a process by the method of their first message. A frame is a packet."""

import json
import os
import time
from collections import Counter
from pathlib import Path

from stickymoe.transport.rpc import frames
from stickymoe.transport.rpc.connection import Connection

WRITE_INTERVAL_S = 2.0


def start_counting(path):
    """This process and its later forks append their counts to `path`, every `WRITE_INTERVAL_S`."""
    counts, method_names, written_s = Counter(), {}, time.monotonic()
    write_frame, deliver_frame = Connection._write_frame, Connection._deliver_frame
    node_pid = os.getpid()

    def count_frame(direction, connection, messages):
        nonlocal written_s
        for message in messages:
            if isinstance(message, frames.Request):
                method_names[id(connection), message.call_id] = message.method
        first = messages[0]
        call = id(connection), getattr(first, "call_id", None)
        name = getattr(first, "method", None) or method_names.get(call, "")
        process = "node" if os.getpid() == node_pid else "entries"
        counts[f"{process} {direction} {type(first).__name__} {name}"] += 1
        if (now_s := time.monotonic()) - written_s > WRITE_INTERVAL_S:
            with path.open("a") as file:
                print(json.dumps([now_s, counts]), file=file)
            counts.clear()
            written_s = now_s

    def write_counted_frame(connection, messages):
        count_frame("sent", connection, messages)
        write_frame(connection, messages)

    def deliver_counted_frame(connection, frame):
        count_frame("received", connection, frame.messages)
        deliver_frame(connection, frame)

    Connection._write_frame, Connection._deliver_frame = write_counted_frame, deliver_counted_frame


def print_frame_counts(path, last_s):
    rows, totals = list(map(json.loads, Path(path).read_text().splitlines())), Counter()
    for time_s, counts in rows:
        if time_s > rows[-1][0] - last_s:
            totals.update(counts)
    print(f"\nframes/s: {totals.total() / last_s:.0f} in all")
    for name, count in totals.most_common():
        print(f"{count / last_s:6.1f} {name}")
