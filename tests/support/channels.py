"""Makes an entry in its node's process see what an entry process would, at the same instants."""

from msgspec.msgpack import encode

from stickymoe.dialogues.relay.channel import DirectChannel, decode_failure, encode_failure
from stickymoe.errors import ServiceError, UsageError


class EncodingChannel(DirectChannel):
    """Encodes and decodes each value and each error, as `SocketChannel` does."""

    async def call(self, method, request, on_item=None):
        def copy_item(item):
            on_item(method.item_decoder.decode(encode(item)))

        request = method.request_decoder.decode(encode(request))
        try:
            response = await super().call(method, request, on_item and copy_item)
        except (ServiceError, UsageError) as error:
            raise decode_failure(encode_failure(error)) from None
        return method.response_decoder.decode(encode(response))

    def send_notification(self, method, value):
        super().send_notification(method, method.request_decoder.decode(encode(value)))
