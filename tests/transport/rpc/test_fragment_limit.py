import asyncio

from stickymoe.transport.rpc import frames
from stickymoe.transport.rpc.methods import Method
from tests.support.transports import start_transports

ECHO = Method("echo", bytes, bytes)


async def test_concurrent_payloads_never_overflow_the_receiver(tmp_path, monkeypatch):
    async def echo_request(_peer, request):
        return request

    monkeypatch.setattr(frames, "MAX_PAYLOAD_BYTES", 1 << 20)
    monkeypatch.setattr(frames.FragmentBuffer.__init__, "__defaults__", (4 << 20,))
    async with start_transports(tmp_path) as (client, server, _):
        server.register(ECHO, echo_request)
        payloads = [bytes([index]) * 500_000 for index in range(20)]
        calls = [
            asyncio.create_task(client.call(server.config.name, ECHO, payload, 60))
            for payload in payloads
        ]
        await asyncio.sleep(0)
        for call in calls[::4]:
            call.cancel()
        del calls[::4], payloads[::4]
        assert await asyncio.gather(*calls) == payloads
