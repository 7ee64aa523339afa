"""The files beside `tokenizer.json` that transformers applies on top of it."""

from pathlib import Path

import msgspec
from tokenizers import CompiledTokenizer

from stickymoe.errors import UsageError
from stickymoe.model.checkpoint_settings import read_optional_file, refuse_settings


class _Token(msgspec.Struct):
    content: str
    special: bool = False

    def __str__(self) -> str:
        return self.content


class _NamedTemplate(msgspec.Struct):
    name: str
    template: str


class TokenizerSettings(msgspec.Struct):
    """Contents of `tokenizer_config.json` or `special_tokens_map.json`."""

    chat_template: str | list[_NamedTemplate] | None = None
    bos_token: str | _Token | None = None
    eos_token: str | _Token | None = None
    additional_special_tokens: list[str | _Token] | None = None
    added_tokens_decoder: dict[int, _Token] = {}
    add_prefix_space: bool | None = None

    def get_template(self) -> str | None:
        if not isinstance(self.chat_template, list):
            return self.chat_template
        templates = sorted(self.chat_template, key=lambda item: item.name != "default")
        return templates[0].template if templates else None


def read_tokenizer_settings(
    directory: Path, tokenizer: CompiledTokenizer, has_prefix_space: bool
) -> TokenizerSettings:
    """Raise UsageError if any file would make transformers tokenize unlike `tokenizer`."""

    def check_setting(path: Path, key: str, value: object, is_consistent: bool) -> None:
        if not is_consistent:
            raise UsageError(f"{path}: {key}={value!r} disagrees with tokenizer.json")

    added_tokens = {
        token_id: _Token(token.content, token.special)
        for token_id, token in tokenizer.added_tokens.items()
    }
    special_tokens = {token.content for token in added_tokens.values() if token.special}
    path = directory / "added_tokens.json"
    for content, token_id in read_optional_file(path, dict[str, int]).items():
        check_setting(path, content, token_id, tokenizer.token_to_id(content) == token_id)
    for path in directory / "special_tokens_map.json", directory / "tokenizer_config.json":
        settings = read_optional_file(path, TokenizerSettings)
        for content in map(str, settings.additional_special_tokens or ()):
            check_setting(path, "additional_special_tokens", content, content in special_tokens)
    refuse_settings(
        path, {"auto_map": (), "fast_tokenizer_files": (), "fix_mistral_regex": (False,)}
    )
    for token_id, token in settings.added_tokens_decoder.items():
        key = f"added_tokens_decoder[{token_id}]"
        check_setting(path, key, token.content, added_tokens.get(token_id) == token)
    value = settings.add_prefix_space
    check_setting(path, "add_prefix_space", value, value in (None, has_prefix_space))
    return settings
