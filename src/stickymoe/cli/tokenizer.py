"""`stickymoe export-tokenizer`: the synthetic models' tokenizer in the Hugging Face format."""

import json
from pathlib import Path
from typing import Annotated

import typer

from stickymoe.errors import UsageError


def export_tokenizer(
    output_directory: Annotated[Path, typer.Argument(file_okay=False, help="Created if missing.")],
) -> None:
    """Write the synthetic models' byte tokenizer, for load generators such as aiperf."""
    from stickymoe.model.checkpoint_tokenizer import build_byte_tokenizer_definition

    files = {
        "tokenizer.json": build_byte_tokenizer_definition(),
        "tokenizer_config.json": {"tokenizer_class": "PreTrainedTokenizerFast"},
    }
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, fields in files.items():
        path, content = output_directory / name, json.dumps(fields).encode()
        if path.exists() and path.read_bytes() != content:
            raise UsageError(f"{path} exists and belongs to another tokenizer")
        path.write_bytes(content)
