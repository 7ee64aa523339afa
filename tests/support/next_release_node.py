"""Runs `stickymoe` as a later release would: with newer protocol versions and more fields.

The first argument is how many of the current release's versions it still speaks.
"""

import sys

import msgspec

from stickymoe.experts.wire import frames as expert_frames
from stickymoe.transport.rpc import frames

encode_current_value = frames.encode_value


def add_field(value):
    """Return a top-level struct's encoding as a list or dict, with one more field."""
    if not isinstance(value, msgspec.Struct):
        return value
    fields = msgspec.msgpack.decode(encode_current_value(value))
    if isinstance(fields, dict):
        return fields | {"later_field": "value"}
    return fields if value.__struct_config__.omit_defaults else [*fields, "value"]


def encode_later_value(value):
    is_list = isinstance(value, list)
    return encode_current_value(list(map(add_field, value)) if is_list else add_field(value))


if __name__ == "__main__":
    kept_count = int(sys.argv.pop(1))
    for module in (frames, expert_frames):
        next_version = module.PROTOCOL_VERSIONS.stop
        module.PROTOCOL_VERSIONS = range(next_version - kept_count, next_version + 1)
    frames.encode_value = encode_later_value

    from stickymoe.cli.main import main

    main()
