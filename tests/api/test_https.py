"""Connections that never finish their TLS handshake."""

import asyncio
import contextlib

from msgspec.structs import replace

from stickymoe.config.node_config import HttpsConfig
from tests.cluster.test_deployment import write_self_signed_certificate
from tests.support.waiting import wait_until


async def test_unfinished_handshakes_leave_half_of_the_descriptors(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (20, 20))
    node, https = cluster.nodes[0], HttpsConfig(tmp_path / "https.pem", tmp_path / "key.pem")
    write_self_signed_certificate(https.certificate_file, https.key_file)
    await node.stop()
    node.config = replace(node.config, https=https)
    await node.start()
    address, readers = node.config.address, []
    with contextlib.ExitStack() as stack:
        for _ in range(30):
            reader, writer = await asyncio.open_connection(address.host, address.http_port)
            stack.callback(writer.close)
            readers.append(reader)
        # The event loop's own handshake timeout is 60 s.
        await wait_until(lambda: sum(r.at_eof() or bool(r.exception()) for r in readers) >= 20, 40)
        url = f"https://{address.host}:{address.http_port}/v1/models"
        options = {"headers": {"Authorization": "Bearer alice"}, "ssl": False}
        async with cluster.session.get(url, **options) as response:
            assert response.status == 200
