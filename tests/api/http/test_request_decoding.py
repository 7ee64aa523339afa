import json

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stickymoe.api.http.request_decoding import decode_query, decode_request
from stickymoe.errors import InvalidRequestError
from stickymoe.schema import PageQuery, TurnRequest


@pytest.mark.parametrize(
    ("body", "fragment"),
    [
        (b"", "not JSON"),
        (b"[" * 10_000, "not JSON"),
        (b"[1]", "not a JSON object"),
        (b"{}", "message"),
        (b'{"message": 5}', "message=5"),
        (b'{"message": "a\xff"}', "message has invalid Unicode"),
        (b'{"message": "\\ud800"}', "\\ud800"),
        (b'{"message": "", "max_token": 5}', "'max_token'=5"),
        (b'{"message": "", "max_tokens": 0}', "max_tokens=0"),
        (b'{"message": "", "max_tokens": 1.5}', "max_tokens=1.5"),
        (b'{"message": "", "temperature": -0.5}', "temperature=-0.5"),
        (b'{"message": "", "temperature": NaN}', "temperature=nan"),
        (b'{"message": "", "temperature": 1e999}', "temperature=inf"),
        (b'{"message": "", "top_p": 0}', "top_p=0"),
        (b'{"message": "", "seed": 18446744073709551616}', "seed=18446744073709551616"),
        (b'{"message": "", "stream": "yes"}', "stream='yes'"),
    ],
    ids=lambda value: repr(value)[:50],
)
def test_error_names_the_field_and_value(body, fragment):
    with pytest.raises(InvalidRequestError) as error:
        decode_request(body, TurnRequest)
    assert fragment in error.value.message


def test_byte_order_mark_and_surrogate_pairs_are_accepted():
    body = b'\xef\xbb\xbf{"message": "\\ud83d\\ude42\\u0000"}\r\n'
    assert decode_request(body, TurnRequest) == TurnRequest(message="🙂\0")


ANY_TEXT = st.text(st.characters(exclude_categories=()))
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | ANY_TEXT, st.lists, max_leaves=3
)
BODIES = st.binary() | st.dictionaries(
    st.sampled_from(TurnRequest.__struct_fields__) | ANY_TEXT, JSON_VALUES, max_size=2
).map(lambda fields: json.dumps({"message": ""} | fields).encode())


QUERY_PARTS = st.sampled_from(["user=", "&user=", "&limit=", "&after=", "1", "%FF", "%", "+"])


@given(st.lists(QUERY_PARTS | ANY_TEXT).map("".join))
@settings(max_examples=500, derandomize=True, deadline=None, database=None)
def test_any_query_gives_a_storable_query_or_a_sendable_error(suffix):
    try:
        query = decode_query(f"user={suffix}", PageQuery)
    except InvalidRequestError as error:
        assert len(error.message.encode()) < 1000
    else:
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(query), type=PageQuery) == query


@given(BODIES)
@settings(max_examples=500, derandomize=True, deadline=None, database=None)
def test_any_body_gives_a_storable_request_or_a_sendable_error(body):
    try:
        request = decode_request(body, TurnRequest)
    except InvalidRequestError as error:
        assert len(error.message.encode()) < 1000
    else:
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=TurnRequest) == request
