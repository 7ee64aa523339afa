"""The commands' `--help` in a terminal of 80 columns."""

import pytest
from rich.text import Text
from typer.main import get_command
from typer.testing import CliRunner

from stickymoe.cli.main import app


def list_commands(command, path=()):
    yield pytest.param(path, command, id=" ".join(path))
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from list_commands(subcommand, (*path, name))


@pytest.mark.parametrize(("path", "command"), list(list_commands(get_command(app))))
def test_help_truncates_no_option_or_environment_variable(path, command):
    result = CliRunner().invoke(app, [*path, "--help"], env={"COLUMNS": "80"})
    help_text = Text.from_ansi(result.output).plain
    for parameter in command.params:
        if parameter.param_type_name == "option" and not parameter.hidden:
            for name in [*parameter.opts, *parameter.secondary_opts, parameter.envvar or ""]:
                assert name in help_text
