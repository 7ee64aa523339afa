"""Compares where an entry node paces tokens and writes them to its clients. Needs two CPUs.

    python -m benchmarks.alternatives.token_writers [--streams N] [--https]

loop            The product: the event loop paces, encodes and writes.
kernel-writes   A thread without the GIL makes the system calls. The loop still encrypts.
kernel-paces    That thread also paces, and takes each event from a table. It has no TLS.
gateway-writes  Another process owns the connections, and gets each slot's events in one message.
gateway-paces   That process gets token ids, and does all the rest.

The rivals omit slow readers, disconnects and the end of a reply. See journal/event-loop.md.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import random
import select
import socket
import ssl
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numba
import numpy as np
import uvloop

from stickymoe.cluster.process import raise_open_file_limit
from stickymoe.dialogues.events import Tokens
from stickymoe.dialogues.relay.pacer import SLOT_NS, SlotTimer
from stickymoe.dialogues.relay.reply_stream import ReplyStream
from stickymoe.model.registry import load_model
from stickymoe.native.libc import declare_function, get_monotonic_ns, usleep
from tests.support.configs import create_node_configs

SLOTS_PER_BATCH, RING_SIZE = 20, 64
LEAD_IN_S, DURATION_S = 2, 4
SEND_FLAGS = int(socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
CALL = SimpleNamespace(starting_after=0, is_resumable=False, turn_input=SimpleNamespace(stop=()))
TOKENIZER = load_model("synthetic-small").tokenizer
PROCESSES = multiprocessing.get_context("fork")

send = declare_function("send")


def encode_event(text, token_count):
    event = b'event: token\ndata: {"text":%b,"token_count":%d}\n\n' % (
        msgspec.json.encode(text),
        token_count,
    )
    return b"%x\r\n%b\r\n" % (len(event), event)


def create_streams(writers):
    """Return a function that passes a batch of items to the product's pacer."""
    timer = SlotTimer()

    def write_text(write, text, token_count):
        write(encode_event(text, token_count))

    streams = [ReplyStream(CALL, TOKENIZER, partial(write_text, write), timer) for write in writers]

    def handle_items(items):
        for index, token_ids in items:
            streams[index].handle_event(Tokens(len(streams[index].token_ids), token_ids, True))

    return handle_items


def create_batching_writers(count, flush):
    """Return writers whose output of one event loop iteration goes to `flush`."""
    batch, loop = [], asyncio.get_running_loop()

    def flush_batch():
        flush(batch.copy())
        batch.clear()

    def write(index, data):
        if not batch:
            loop.call_soon(flush_batch)
        batch.append((index, data))

    return [partial(write, index) for index in range(count)]


async def open_writers(clients, context):
    connect = partial(asyncio.get_running_loop().connect_accepted_socket, ssl=context)
    return [(await connect(asyncio.Protocol, client))[0].write for client in clients]


async def start_loop(clients, context):
    return create_streams(await open_writers(clients, context))


@numba.njit(nogil=True)
def send_events(descriptors, lengths, data):
    address = data.ctypes.data
    for index in range(len(descriptors)):
        send(descriptors[index], address, lengths[index], SEND_FLAGS)
        address += lengths[index]


def accept_tls(client, context):
    """Return a function that encrypts one record."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = context.wrap_bio(incoming, outgoing, server_side=True)

    def encrypt(data):
        session.write(data)
        return outgoing.read()

    while True:
        try:
            session.do_handshake()
            return encrypt
        except ssl.SSLWantReadError:
            client.sendall(outgoing.read())
            incoming.write(client.recv(1 << 16))


async def start_kernel_writes(clients, context):
    encrypters = [accept_tls(client, context) if context else bytes for client in clients]
    descriptors, executor = np.array([client.fileno() for client in clients]), ThreadPoolExecutor(1)

    def flush(batch):
        events = [encrypters[index](data) for index, data in batch]
        arrays = descriptors[[index for index, _ in batch]], np.array(list(map(len, events)))
        executor.submit(send_events, *arrays, np.frombuffer(b"".join(events), np.uint8))

    send_events(descriptors[:0], descriptors[:0], np.frombuffer(b"", np.uint8))
    return create_streams(create_batching_writers(len(clients), flush))


@numba.njit(nogil=True)
def pace_events(
    descriptors, rings, received_counts, released_counts, next_slots, events, slot_count
):
    for _ in range(slot_count):
        usleep((SLOT_NS - get_monotonic_ns() % SLOT_NS) // 1000 + 1)
        slot = get_monotonic_ns() // SLOT_NS
        for index in range(len(descriptors)):
            held_count = received_counts[index] - released_counts[index]
            if held_count and next_slots[index] <= slot:
                event = events[rings[index, released_counts[index] % RING_SIZE]]
                send(descriptors[index], event.ctypes.data, len(event), SEND_FLAGS)
                released_counts[index] += 1 + max(0, held_count - 12) // 2
                next_slots[index] = slot + 9 + (held_count <= 5)


async def start_kernel_paces(clients, _context):
    rings = np.zeros((len(clients), RING_SIZE), np.int64)
    counts = np.zeros((3, len(clients)), np.int64)
    events = np.array([list(encode_event("a", 1))] * 256, np.uint8)
    arguments = np.array([client.fileno() for client in clients]), rings, *counts, events
    pace_events(*arguments, 0)
    threading.Thread(target=pace_events, args=(*arguments, 1 << 30), daemon=True).start()
    ring_view, count_view = rings.reshape(-1).data, counts[0].data

    def handle_items(items):
        for index, token_ids in items:
            for position, token_id in enumerate(token_ids, count_view[index]):
                ring_view[index * RING_SIZE + position % RING_SIZE] = token_id
            count_view[index] += len(token_ids)

    return handle_items


async def serve_gateway(clients, context, pipe, is_pacing):
    writers = await open_writers(clients, context)

    def write_events(batch):
        for index, data in batch:
            writers[index](data)

    handle = create_streams(writers) if is_pacing else write_events
    loop = asyncio.get_running_loop()
    loop.add_reader(pipe.fileno(), lambda: handle(msgspec.msgpack.decode(pipe.recv_bytes())))
    os.set_blocking(pipe.fileno(), True)
    pipe.send(None)
    await asyncio.Event().wait()


async def start_gateway(is_pacing, clients, context):
    pipe, other_end = PROCESSES.Pipe()
    arguments = clients, context, other_end, is_pacing
    PROCESSES.Process(target=lambda: uvloop.run(serve_gateway(*arguments)), daemon=True).start()
    pipe.recv()

    def send_batch(batch):
        pipe.send_bytes(msgspec.msgpack.encode(batch))

    return (
        send_batch
        if is_pacing
        else create_streams(create_batching_writers(len(clients), send_batch))
    )


VARIANTS = {
    "loop": start_loop,
    "kernel-writes": start_kernel_writes,
    "kernel-paces": start_kernel_paces,
    "gateway-writes": partial(start_gateway, False),
    "gateway-paces": partial(start_gateway, True),
}


def read_cpu_seconds():
    """Return the time of the event loop, and that of all threads and gateways."""
    paths = (Path(f"/proc/{child.pid}/schedstat") for child in PROCESSES.active_children())
    gateway_s = sum(int(path.read_text().split()[0]) for path in paths) / 1e9
    return np.array([time.thread_time(), time.process_time() + gateway_s])


async def measure_variant(name, clients, context):
    handle_items = await VARIANTS[name](clients, context)
    batches = [
        [
            (index, [97] * random.randint(2, 3))
            for index in range(slot % SLOTS_PER_BATCH, len(clients), SLOTS_PER_BATCH)
        ]
        for slot in range(16 * SLOTS_PER_BATCH)
    ]

    async def send_items():
        start_s = time.monotonic()
        for slot, batch in enumerate(itertools.cycle(batches)):
            await asyncio.sleep(start_s + slot * SLOT_NS / 1e9 - time.monotonic())
            handle_items(batch)

    task = asyncio.create_task(send_items())
    await asyncio.sleep(LEAD_IN_S)
    start_cpu_s = read_cpu_seconds()
    await asyncio.sleep(DURATION_S)
    loop_cores, all_cores = (read_cpu_seconds() - start_cpu_s) / DURATION_S
    print(f"{name:15} event loop {loop_cores:.3f} of a core, in all {all_cores:.3f}", flush=True)
    task.cancel()


def run_server(name, listener, stream_count, config, cpu_id):
    os.sched_setaffinity(0, [cpu_id])
    context = None
    if config is not None:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(config.certificate_file, config.key_file)
    clients = [listener.accept()[0] for _ in range(stream_count)]
    for client in clients:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    uvloop.run(measure_variant(name, clients, context))


def read_streams(address, stream_count, config, server):
    """Discard the events. Polling, unlike sleeping, costs the server no wakeups."""
    connections = [socket.create_connection(address) for _ in range(stream_count)]
    if config is not None:
        context = ssl.create_default_context(cafile=config.ca_file)
        context.check_hostname = False
        connections = list(map(context.wrap_socket, connections))
    with select.epoll() as poller:
        for connection in connections:
            poller.register(connection, select.EPOLLIN)
        while server.is_alive():
            for descriptor, _ in poller.poll(0):
                os.read(descriptor, 1 << 16)
            time.sleep(0.002)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=1800)
    parser.add_argument("--https", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    raise_open_file_limit()
    server_cpu, client_cpu, *_ = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [client_cpu])
    names = [name for name in VARIANTS if not (options.https and name == "kernel-paces")]
    with tempfile.TemporaryDirectory() as root:
        config = create_node_configs(Path(root))[0] if options.https else None
        for name in names * options.repeats:
            with socket.create_server(("127.0.0.1", 0), backlog=options.streams) as listener:
                arguments = name, listener, options.streams, config, server_cpu
                (server := PROCESSES.Process(target=run_server, args=arguments)).start()
                read_streams(listener.getsockname(), options.streams, config, server)


if __name__ == "__main__":
    main()
