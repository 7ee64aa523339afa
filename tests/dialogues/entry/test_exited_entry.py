"""A node finishes its turns after an entry process has exited, and its peers still ask it."""

import socket

import pytest

from stickymoe.dialogues.relay.channel import HandlerTable, SocketChannel
from stickymoe.errors import NotFoundError


async def test_exited_entry_fails_no_request_at_another_node(cluster):
    home, other, _ = cluster.nodes
    assert (await home.put_turn("d", 0)).home == home.site
    node_socket, entry_socket = socket.socketpair()
    channel = await SocketChannel.attach_socket(node_socket, HandlerTable())
    home.entries._add_channel(channel)
    entry_socket.close()
    await channel.closed_event.wait()
    with pytest.raises(NotFoundError, match="neither saved nor running"):
        await other.client.follow_turn("d", 1)
