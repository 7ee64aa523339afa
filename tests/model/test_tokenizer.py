import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from stickymoe.model.registry import load_model
from stickymoe.model.tokenizer import ByteTokenizer, decode_reply
from tests.support.checkpoints import CONFIGS, write_checkpoint

parametrize_kind = pytest.mark.parametrize("kind", ["bytes", *CONFIGS])
seeded = settings(derandomize=True, deadline=None)


@pytest.fixture(scope="module")
def tokenizers(tmp_path_factory):
    return {"bytes": ByteTokenizer()} | {
        kind: load_model(str(write_checkpoint(tmp_path_factory.mktemp(kind), kind))).tokenizer
        for kind in CONFIGS
    }


@parametrize_kind
def test_character_that_spans_tokens_is_emitted_whole(tokenizers, kind):
    decoder = tokenizers[kind].create_decoder()
    chunks = [decoder.decode([token_id]) for token_id in tokenizers[kind].encode_text("é歪🙂")]
    assert chunks[-9:] == ["", "é", "", "", "歪", "", "", "", "🙂"]
    assert decoder.flush() == ""


@parametrize_kind
def test_reply_that_ends_inside_a_character_is_valid_text(tokenizers, kind):
    token_ids = tokenizers[kind].encode_text("é🙂")[:-1]
    assert decode_reply(tokenizers[kind], token_ids).endswith("é\ufffd")


@seeded
@given(st.lists(st.binary(max_size=4)))
def test_decoded_text_is_independent_of_chunking(chunks):
    decoder = ByteTokenizer().create_decoder()
    text = "".join(map(decoder.decode, chunks)) + decoder.flush()
    assert text == b"".join(chunks).decode(errors="replace")


@pytest.mark.parametrize("kind", ["bytes", "granitemoe"])
@seeded
@given(text=st.text())
@example(text="".join(map(chr, range(256))))
def test_text_round_trips(tokenizers, kind, text):
    assert decode_reply(tokenizers[kind], tokenizers[kind].encode_text(text)) == text


@pytest.mark.parametrize("kind", CONFIGS)
def test_special_token_text_and_braces_stay_text(tokenizers, kind):
    message = "<|end_of_text|><|start_of_role|></s><s>{system}{0}"
    token_ids = tokenizers[kind].encode_prompt(message, message, is_first_turn=True)
    assert decode_reply(tokenizers[kind], token_ids).count(message) == 2


def test_granite_framing(tokenizers):
    tokenizer = tokenizers["granitemoe"]
    encode = tokenizer.encode_text
    suffix = [0, *encode("\n")]
    turn = [1, *encode("user"), 2, *encode("hi"), *suffix, 1, *encode("assistant"), 2]
    system = [1, *encode("system"), 2, *encode("Be brief."), *suffix]
    assert tokenizer.encode_prompt("hi", "Be brief.", True).tolist() == system + turn
    assert tokenizer.encode_prompt("hi", None, False).tolist() == turn
    assert tokenizer.reply_suffix_token_ids.tolist() == suffix
    assert decode_reply(tokenizer, tokenizer.encode_prompt("hi", None, True)[: -len(turn)]) == (
        "systemYou are Granite, developed by IBM. You are a helpful AI assistant.\n"
    )


def test_mixtral_framing(tokenizers):
    tokenizer = tokenizers["mixtral"]
    first_turn = [1, *tokenizer.encode_text("[INST] Be brief.\n\nhi [/INST]")]
    later_turn = tokenizer.encode_text("[INST] hi [/INST]").tolist()
    assert tokenizer.encode_prompt("hi", "Be brief.", True).tolist() == first_turn
    assert tokenizer.encode_prompt("hi", None, False).tolist() == later_turn
    assert tokenizer.reply_suffix_token_ids.tolist() == [0]
