"""JSON Lines input, and the errors that name an invalid value."""

import re
from typing import Literal

import msgspec
import pytest

from stickymoe.documents import parse_json_lines
from stickymoe.errors import UsageError


class Item(msgspec.Struct):
    seed: int = 0
    actions: tuple[Literal["kill", "pause"], ...] = ()


def test_bom_blank_lines_and_integral_floats_are_accepted():
    lines = [b'\xef\xbb\xbf{"seed": 4.0}\r\n', b" \n", b"{}"]
    assert list(parse_json_lines(lines, Item)) == [(1, {"seed": 4.0}, Item(4)), (3, {}, Item())]


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        (b'{"actions": ["KILL"]}', "actions[0] = 'KILL': Expected one of 'kill', 'pause'"),
        (b'{"seed": "N/A"}', "seed = 'N/A'"),
        (b'{"seed": 4.5}', "seed = 4.5"),
        (b'{"seed": 1.2345678901234567e+18}', "seed = 1.23"),
        (b'{"seed": NaN}', "'NaN}'"),
        (b'{"seed": 1, "seed": 2}', "duplicate key 'seed'"),
        (b"[", "expected one JSON object per line"),
        ('{"seed": 1}'.encode("utf-16"), "in UTF-8"),
    ],
)
def test_error_names_the_line_and_the_value(line, expected):
    with pytest.raises(UsageError, match=f"line 2: .*{re.escape(expected)}"):
        list(parse_json_lines([b"{}", line], Item))
