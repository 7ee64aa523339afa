"""Runs the `stickymoe` command as a user does."""

import json
import subprocess

import msgspec

from stickymoe.cluster.process import build_command


def run_command(*arguments, **options):
    command = build_command(*map(str, arguments))
    return subprocess.run(command, capture_output=True, text=True, **options)


def assert_usage_error(result, *expected_fragments):
    """Check that a command failed with one line that contains every fragment."""
    assert result.returncode == 2, result.stderr
    assert len(result.stderr.splitlines()) == 1, result.stderr
    for fragment in expected_fragments:
        assert fragment in result.stderr


def write_topology_file(path, topology):
    fields = msgspec.to_builtins(topology)
    fields = {key: value for key, value in fields.items() if value is not None}
    path.write_text("".join(f"{key} = {_format_toml(value)}\n" for key, value in fields.items()))
    return path


def _format_toml(value):
    if isinstance(value, dict):
        items = (f"{key} = {_format_toml(item)}" for key, item in value.items() if item is not None)
        return "{ " + ", ".join(items) + " }"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_format_toml, value)) + "]"
    return json.dumps(value)


def assert_equal_to_reference(dialogues, backend="numpy"):
    """Recompute the replies and digests of saved dialogues with `stickymoe reference`."""
    lines = msgspec.json.Encoder().encode_lines(dialogues).decode()
    options = ["--model", dialogues[0].model, "--backend", backend]
    result = run_command("reference", *options, "--verify", "-", input=lines)
    assert result.returncode == 0, result.stderr
