from tokenizers import Tokenizer

from tests.support.commands import assert_usage_error, run_command


def test_exported_tokenizer_encodes_bytes_and_replaces_no_other(tmp_path):
    for _ in range(2):
        assert run_command("export-tokenizer", tmp_path / "tokenizer").returncode == 0
    path, text = tmp_path / "tokenizer" / "tokenizer.json", " a\n\0é歪🙂"
    assert list(Tokenizer.from_str(path.read_text()).compile().encode(text).ids) == list(
        text.encode()
    )
    path.write_text("{}")
    assert_usage_error(run_command("export-tokenizer", path.parent), "another tokenizer")
