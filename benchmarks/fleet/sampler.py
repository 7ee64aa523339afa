"""Appends a machine's counters, and its bare UDP round trips to its zone's machines, to a file.

python -m benchmarks.fleet.sampler LAYOUT_FILE MACHINE_INDEX OUTPUT_FILE
"""

import asyncio
import contextlib
import fcntl
import itertools
import json
import socket
import struct
import sys
import time
from pathlib import Path

from stickymoe.api.admin.process_status import read_cpu_times

SAMPLE_INTERVAL_S = 5.0
ECHO_INTERVAL_S = 0.2
_DATAGRAM = struct.Struct("?d")
_SIOCGIFADDR = 0x8915
_IFREQ = struct.Struct("16s4x4s16x")
"""The interface's name and its IPv4 address."""


class EchoProtocol(asyncio.DatagramProtocol):
    def __init__(self) -> None:
        self.round_trips_ms: list[float] = []

    def connection_made(self, transport) -> None:
        self.transport = transport

    def datagram_received(self, data: bytes, address) -> None:
        if len(data) != _DATAGRAM.size:
            return
        is_echo, send_time = _DATAGRAM.unpack(data)
        if is_echo:
            self.round_trips_ms.append(round(1000 * (time.monotonic() - send_time), 1))
        else:
            self.transport.sendto(_DATAGRAM.pack(True, send_time), address)

    async def send_probes(self, addresses: list[tuple[str, int]]) -> None:
        for address in itertools.cycle(addresses):
            self.transport.sendto(_DATAGRAM.pack(False, time.monotonic()), address)
            await asyncio.sleep(ECHO_INTERVAL_S)


def find_interface(ip_address: str) -> str:
    """Return the interface that has `ip_address`. A tunnel's traffic also crosses another one."""
    with socket.socket() as query_socket:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # The interface has no IPv4 address.
                reply = fcntl.ioctl(query_socket, _SIOCGIFADDR, _IFREQ.pack(name.encode(), b""))
                if _IFREQ.unpack(reply)[1] == socket.inet_aton(ip_address):
                    return name
    return "lo"


def read_machine_counters(interface: str) -> dict[str, float]:
    directory = Path("/sys/class/net", interface, "statistics")
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return read_cpu_times() | {
        "sent_bytes": int((directory / "tx_bytes").read_text()),
        "sent_packets": int((directory / "tx_packets").read_text()),
        "disk_busy_s": max((int(fields[12]) for fields in disks), default=0) / 1000,
    }


async def write_samples(machines: list[dict], index: int, output_path: Path) -> None:
    def resolve_address(machine: dict) -> tuple[str, int]:
        return socket.gethostbyname(machine["host"]), machine["echo_port"]

    own = machines[index]
    interface = find_interface(resolve_address(own)[0])
    peers = [item for item in machines if item["zone"] == own["zone"] and item is not own]
    _, protocol = await asyncio.get_running_loop().create_datagram_endpoint(
        EchoProtocol, resolve_address(own)
    )
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(protocol.send_probes(list(map(resolve_address, peers))))
        while True:
            round_trips_ms, protocol.round_trips_ms = protocol.round_trips_ms, []
            sample = {
                "time": time.time(),
                "nodes": own["nodes"],
                "counters": {
                    name: round(value, 2)
                    for name, value in read_machine_counters(interface).items()
                },
                "round_trips_ms": round_trips_ms,
            }
            with output_path.open("a") as file:
                print(json.dumps(sample, separators=(",", ":")), file=file)
            await asyncio.sleep(SAMPLE_INTERVAL_S)


if __name__ == "__main__":
    layout = json.loads(Path(sys.argv[1]).read_text())
    asyncio.run(write_samples(layout["machines"], int(sys.argv[2]), Path(sys.argv[3])))
