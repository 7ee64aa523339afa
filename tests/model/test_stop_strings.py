import tracemalloc

from hypothesis import given, settings
from hypothesis import strategies as st

from stickymoe.model.stop_strings import StopDecoder
from stickymoe.model.tokenizer import IncrementalDecoder

TOKEN_BYTES = [b"a", b"b", b"ab", b"bba", b"", b"\xc3", b"\xa9", b"\xa9a"]


def decode_without_streaming(token_ids, stop_strings):
    for token_count in range(len(token_ids) + 1):
        decoder = IncrementalDecoder(TOKEN_BYTES)
        text = decoder.decode(token_ids[:token_count])
        if any(stop in text for stop in stop_strings):
            return min((text.split(stop)[0] for stop in stop_strings), key=len), token_count
    return text + decoder.flush(), None


@given(
    st.lists(st.lists(st.integers(0, len(TOKEN_BYTES) - 1), max_size=4), max_size=8),
    st.lists(st.text("abé", min_size=1, max_size=5), max_size=3),
)
@settings(max_examples=1000, derandomize=True, deadline=None, database=None)
def test_streamed_text_ends_before_the_first_stop_string_for_any_chunking(chunks, stop_strings):
    decoder = StopDecoder(IncrementalDecoder(TOKEN_BYTES), stop_strings)
    text = "".join(map(decoder.decode, chunks)) + decoder.flush()
    token_ids = [token_id for chunk in chunks for token_id in chunk]
    assert (text, decoder.stop_token_count) == decode_without_streaming(token_ids, stop_strings)


def test_memory_is_linear_in_the_length_of_the_stop_strings():
    stop_strings = [chr(0x1F600 + index) * 256 for index in range(16)]
    tracemalloc.start()
    try:
        StopDecoder(IncrementalDecoder(TOKEN_BYTES), stop_strings).decode([0, 1])
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 100 * sum(map(len, stop_strings))


def test_the_replacement_of_a_final_incomplete_character_matches_a_stop_string():
    decoder = StopDecoder(IncrementalDecoder(TOKEN_BYTES), ["\ufffd"])
    assert decoder.decode([0, 5]) + decoder.flush() == "a"
